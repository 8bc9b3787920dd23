"""What each kind of fault does to the nodes of this host, and how it is undone."""

import asyncio
import contextlib
import resource
import shutil
import signal
import time
from collections.abc import Sequence
from pathlib import Path
from random import Random

import numpy as np

from cellcascade.config.fleet import Role
from cellcascade.lab.cluster.daemon import Daemon, stop_daemons
from cellcascade.lab.cluster.host import Host
from cellcascade.lab.cluster.quotas import compute_period_us
from cellcascade.lab.cluster.resources import list_process_groups
from cellcascade.lab.faults import specs
from cellcascade.lab.faults.clock import build_clock_environment, set_clock_offset
from cellcascade.lab.faults.disk import copy_directory, corrupt_files
from cellcascade.lab.network.links import create_impairment
from cellcascade.protocol.client import FrameKind, build_requests, encode_frame

DUTY_CYCLE_PERIOD_S = 0.1
PROBE_INTERVAL_S = 0.05
RESTART_TIMEOUT_S = 10.0
MAX_LISTED_FILES = 3


class FaultEffects:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._daemons = {node_id: daemon for daemon in host.daemons for node_id in daemon.plan.node_ids}

    def find_daemons(self, node_ids: Sequence[str]) -> list[Daemon]:
        """Return the processes of this host that run any of `node_ids`."""
        return list(dict.fromkeys(self._daemons[node_id] for node_id in node_ids if node_id in self._daemons))

    def prepare_clocks(self, node_ids: Sequence[str]) -> None:
        """Let a later fault step the wall clocks of `node_ids`. This must precede the start of their processes."""
        for daemon in self.find_daemons(node_ids):
            daemon.environment |= build_clock_environment(self._get_clock_path(daemon))

    async def take_snapshot(self, fault_index: int, node_id: str) -> None:
        """Copy the data directory for a restore fault. The process pauses, so that the copy is of one instant."""
        daemons = self.find_daemons([node_id])
        _send_signals(daemons, signal.SIGSTOP)
        source, target = self._host.paths.data / node_id, self._get_snapshot_path(fault_index, node_id)
        await asyncio.to_thread(copy_directory, source, target)
        _send_signals(daemons, signal.SIGCONT)

    async def apply_fault(self, fault_index: int, fault: specs.AnyFault, end_s: float) -> list[str]:
        """Apply `fault` to its targets, undo it at the monotonic time `end_s`, and return details for the history."""
        daemons = self.find_daemons(fault.targets)
        details = []
        match fault:
            case specs.Partition() | specs.Degrade():
                impairment = create_impairment(fault)
                await self._host.network.add_impairment(impairment)
                await sleep_until(end_s)
                await self._host.network.remove_impairment(impairment)
            case specs.Kill() | specs.Reboot() | specs.DiskLoss():
                await stop_daemons(daemons, graceful=isinstance(fault, specs.Kill) and fault.graceful)
                for node_id in (node_id for daemon in daemons for node_id in daemon.plan.node_ids):
                    is_disk_lost = isinstance(fault, specs.DiskLoss) and node_id in fault.targets
                    self._host.tracker.handle_stop(node_id, is_disk_lost)
                    if isinstance(fault, specs.Reboot) or (isinstance(fault, specs.DiskLoss) and fault.reboot):
                        for directory in (self._host.paths.watermarks, self._host.paths.sockets):
                            shutil.rmtree(directory / node_id, ignore_errors=True)
                    if is_disk_lost:
                        details += await asyncio.to_thread(self._damage_disk, fault_index, fault, node_id)
                await sleep_until(end_s)
                for daemon in daemons:
                    daemon.start_process()
                await self._wait_for_towers(daemons)
            case specs.Restart():
                await asyncio.gather(*(daemon.replace_process() for daemon in daemons))
            case specs.Pause():
                seed = self._host.plan.scenario.seed
                await asyncio.gather(*(_pause_daemon(daemon, fault, seed, end_s) for daemon in daemons))
            case specs.Throttle():
                await asyncio.gather(*(_throttle_daemon(daemon, fault.cores, end_s) for daemon in daemons))
            case specs.FillDisk():
                _limit_file_size(daemons, 0)
                await sleep_until(end_s)
                _limit_file_size(daemons, resource.getrlimit(resource.RLIMIT_FSIZE)[0])
            case specs.StepClock():
                self._set_clock_offsets(daemons, fault.offset_s)
                await sleep_until(end_s)
                self._set_clock_offsets(daemons, 0)
        return details

    def _damage_disk(self, fault_index: int, fault: specs.AnyFault, node_id: str) -> list[str]:
        directory = self._host.paths.data / node_id
        if isinstance(fault, specs.Corrupt):
            random = Random(f"{self._host.plan.scenario.seed}:{fault_index}:{node_id}")
            damage = corrupt_files(directory, fault.file_pattern, fault.file_count, random)
            return [f"{len(damage)} files damaged", *damage[:MAX_LISTED_FILES]]
        shutil.rmtree(directory)
        if isinstance(fault, specs.Restore):
            self._get_snapshot_path(fault_index, node_id).rename(directory)
        else:
            directory.mkdir()  # A later fault may copy it before the node has started.
        return []

    def _set_clock_offsets(self, daemons: list[Daemon], offset_s: int) -> None:
        for daemon in daemons:
            set_clock_offset(self._get_clock_path(daemon), offset_s)

    def _get_clock_path(self, daemon: Daemon) -> Path:
        return self._host.paths.sockets / f"{daemon.plan.name}.clock"

    def _get_snapshot_path(self, fault_index: int, node_id: str) -> Path:
        return self._host.paths.data / "snapshots" / str(fault_index) / node_id

    async def _wait_for_towers(self, daemons: list[Daemon]) -> None:
        """Wait until each restarted tower responds to a request, if only with `not_ready`. That ends its fault."""
        tower_ids = [
            node_id for daemon in daemons if daemon.plan.role is Role.TOWER for node_id in daemon.plan.node_ids
        ]
        await asyncio.gather(*map(self._wait_for_tower, tower_ids))

    async def _wait_for_tower(self, tower_id: str) -> None:
        try:
            async with asyncio.timeout(RESTART_TIMEOUT_S):
                while not await _probe_tower(self._host.paths.sockets / f"{tower_id}.sock"):
                    await asyncio.sleep(PROBE_INTERVAL_S)
        except TimeoutError:
            self._host.errors.append(f"{tower_id} did not respond within {RESTART_TIMEOUT_S:g} s of its restart")


async def sleep_until(monotonic_s: float) -> None:
    await asyncio.sleep(monotonic_s - time.monotonic())


def _send_signals(daemons: list[Daemon], signal_number: signal.Signals) -> None:
    for daemon in daemons:
        daemon.send_signal(signal_number)


def _limit_file_size(daemons: list[Daemon], limit_bytes: int) -> None:
    """A limit of 0 fails every write to a file, as a full disk does, and needs no privileges."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_FSIZE)
    groups = list_process_groups()
    for daemon in daemons:
        for pid in daemon.meter.select_pids(groups):
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(pid, resource.RLIMIT_FSIZE, (limit_bytes, hard_limit))


async def _pause_daemon(daemon: Daemon, fault: specs.Pause, seed: int, end_s: float) -> None:
    start_s = time.monotonic()
    for delay_s, duration_s in fault.list_stalls(f"{seed}:{daemon.plan.name}", end_s - start_s):
        await sleep_until(start_s + delay_s)
        daemon.send_signal(signal.SIGSTOP)
        await sleep_until(start_s + delay_s + duration_s)
        daemon.send_signal(signal.SIGCONT)


async def _throttle_daemon(daemon: Daemon, cores: float, end_s: float) -> None:
    """Lower the quota, or without cgroups, let the process run for that share of each period."""
    if daemon.cgroup:
        daemon.cgroup.set_quota(cores)
        await sleep_until(end_s)
        daemon.cgroup.set_quota(daemon.quota_cores)
        await asyncio.sleep(compute_period_us(cores) / 1e6)  # The new quota applies when the current period ends.
        return
    while time.monotonic() < end_s:
        daemon.send_signal(signal.SIGSTOP)
        await asyncio.sleep(DUTY_CYCLE_PERIOD_S * (1 - cores))
        daemon.send_signal(signal.SIGCONT)
        await asyncio.sleep(DUTY_CYCLE_PERIOD_S * cores)


async def _probe_tower(socket_path: Path) -> bool:
    request = build_requests(0, 0, 0, np.zeros((1, 1), np.float32))
    try:
        reader, writer = await asyncio.open_unix_connection(socket_path)
        with contextlib.closing(writer):
            writer.write(encode_frame(FrameKind.REQUESTS, 1, request.tobytes()))
            return bool(await reader.read(1))
    except OSError:
        return False
