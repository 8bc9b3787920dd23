"""Starts and stops one daemon process, and reads its log."""

import asyncio
import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import IO, Any

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.lab.cluster.cleanup import Cleanup
from cellcascade.lab.cluster.placement import set_idle_priority
from cellcascade.lab.cluster.quotas import Cgroup
from cellcascade.lab.cluster.resources import ResourceMeter, is_process_running, list_process_groups
from cellcascade.lab.cluster.shard import build_environment
from cellcascade.lab.file_appender import FileAppender
from cellcascade.lab.network.control import NetworkControl
from cellcascade.lab.scenario.plan import HostPaths, ProcessPlan

DRAIN_TIMEOUT_S = 10.0
EXIT_POLL_INTERVAL_S = 0.01
HANDOVER_POLL_INTERVAL_S = 0.5
LOG_READ_BYTES = 65_536
LOG_TAIL_LINES = 25
DEFECT_PATTERN = re.compile(
    rb'File "\S*/cellcascade/(?:\w+/)+\w+\.py"|(?<="event":")(worker_exited|handler_failed|training_failed)'
)
"""Log lines of an unhandled exception in this package that the daemon survived. No fault should cause one."""
NICENESS_INCREMENT = 10
"""Without cgroups, this is what gives the relays and load processes precedence over the daemons."""


@dataclass(frozen=True)
class HostServices:
    """What all daemons of a host share."""

    paths: HostPaths
    cleanup: Cleanup
    appender: FileAppender
    network: NetworkControl
    handle_event: Callable[[dict[str, Any]], None]
    reserved_cpus: dict[str, list[int]]
    errors: list[str]
    is_core_idle: bool
    """No deadline depends on a core node, so beside towers or hubs it gets only the CPU time that they leave."""


class Daemon:
    """A daemon and its child processes form one process group, which stands for one machine."""

    def __init__(self, plan: ProcessPlan, host: HostServices, cgroup: Cgroup | None, node_cores: float | None) -> None:
        self.plan = plan
        self.cgroup = cgroup
        self.quota_cores = node_cores and node_cores * len(plan.node_ids)
        self.environment = build_environment()
        self.meter = ResourceMeter(plan.name, plan.role, [host.paths.data / node_id for node_id in plan.node_ids])
        self.log_path = host.paths.host_history / "logs" / f"{plan.name}.jsonl"
        self.log_tail: deque[bytes] = deque(maxlen=LOG_TAIL_LINES)
        self._host = host
        self._process: subprocess.Popen[bytes] | None = None
        self._is_stopping = False
        if cgroup:
            cgroup.set_quota(self.quota_cores)

    def start_process(self) -> None:
        assert self._process is None, f"{self.plan.name} is already running"
        self._process, self._is_stopping = self._spawn_process(), False
        self.meter.group_id = self._process.pid

    async def replace_process(self) -> None:
        """Start a successor, and wait until one of the two processes has exited."""
        assert self._process is not None, f"{self.plan.name} is not running"
        successor, self._is_stopping = self._spawn_process("--take-over"), True
        while self._process.poll() is None and successor.poll() is None:
            self.meter.update_cpu_seconds(self.meter.select_pids(list_process_groups()))
            await asyncio.sleep(HANDOVER_POLL_INTERVAL_S)
        ended, running = (self._process, successor) if successor.poll() is None else (successor, self._process)
        if ended is successor or ended.returncode:
            self._host.errors.append(f"the handover of {self.plan.name} failed; see {self.log_path}")
        self._host.cleanup.unregister_resource("process_group", ended.pid)
        self._process, self.meter.group_id, self._is_stopping = running, running.pid, False

    def _spawn_process(self, *options: str) -> subprocess.Popen[bytes]:
        with self._host.network.enter_namespace(self.plan.name):
            process = subprocess.Popen(
                [*self._build_command(), *options],
                bufsize=0,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                env=self.environment,
                process_group=0,
                restore_signals=False,  # Under `fill_disk`, SIGXFSZ would kill it before Python ignores that signal.
            )
        self._host.cleanup.register_resource("process_group", process.pid)
        self._set_scheduling(process.pid)
        assert process.stdout is not None
        asyncio.get_running_loop().add_reader(process.stdout, self._read_log, process.stdout, bytearray())
        return process

    async def stop_process(self, pids: list[int], graceful: bool) -> None:
        """Kill the process group, whose members are `pids`, and wait until its ports and files are released."""
        if (process := self._process) is None:
            return
        self._is_stopping = True
        self.meter.update_cpu_seconds(pids)
        if graceful:
            process.terminate()
            deadline = time.monotonic() + DRAIN_TIMEOUT_S
            while process.poll() is None and time.monotonic() < deadline:
                await asyncio.sleep(EXIT_POLL_INTERVAL_S)
        self.send_signal(signal.SIGKILL)
        self._process = self.meter.group_id = None
        self._host.cleanup.unregister_resource("process_group", process.pid)
        while process.poll() is None or any(map(is_process_running, pids)):
            await asyncio.sleep(EXIT_POLL_INTERVAL_S)

    def is_stopped(self) -> bool:
        return self._process is None

    def send_signal(self, signal_number: signal.Signals) -> None:
        if self._process is not None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._process.pid, signal_number)

    def get_crash_status(self) -> int | None:
        """Return the exit status if the process exited without being stopped."""
        return None if self._process is None or self._is_stopping else self._process.poll()

    def _set_scheduling(self, pid: int) -> None:
        if cpus := self._host.reserved_cpus.get(self.plan.name):
            os.sched_setaffinity(pid, cpus)
        if self.cgroup:
            self.cgroup.add_process(pid)
        else:
            os.setpriority(os.PRIO_PROCESS, pid, os.nice(0) + NICENESS_INCREMENT)
        if self.plan.role is Role.CORE and self._host.is_core_idle:
            set_idle_priority(pid)
            if self.cgroup:
                with contextlib.suppress(OSError):
                    self.cgroup.set_idle_priority()

    def _build_command(self) -> list[str]:
        paths = self._host.paths
        options = {"fleet": paths.history / "fleet.toml", "data": paths.data, "credentials": paths.plan / "credentials"}
        if self.plan.role is not Role.HUB:
            options["archive"] = paths.host_history / "archive"
        options |= {"run-directory": paths.sockets, "watermark-directory": paths.watermarks}
        command = [sys.executable, "-m", "cellcascade", self.plan.role.value]
        for name, value in [*options.items(), *(("id", node_id) for node_id in self.plan.node_ids)]:
            command += [f"--{name}", str(value)]
        return command

    def _read_log(self, pipe: IO[bytes], partial_line: bytearray) -> None:
        if not (data := pipe.read(LOG_READ_BYTES)):
            asyncio.get_running_loop().remove_reader(pipe)
            pipe.close()
            return
        complete, newline, partial_line[:] = (bytes(partial_line) + data).rpartition(b"\n")
        self._host.appender.append_bytes(self.log_path, complete + newline)
        for line in complete.splitlines():
            self.log_tail.append(line)
            if defect := DEFECT_PATTERN.search(line):
                self._host.errors.append(
                    f"{self.plan.name} logged an exception ({defect[0].decode()}); see {self.log_path}"
                )
            with contextlib.suppress(msgspec.DecodeError):
                if "event" in (event := msgspec.json.decode(line, type=dict[str, Any])):
                    self._host.handle_event(event)


async def stop_daemons(daemons: list[Daemon], graceful: bool = False) -> None:
    """Stop `daemons` with SIGTERM if `graceful`. Otherwise all halt at the same instant, and are then killed."""
    if not graceful:
        for daemon in daemons:
            daemon.send_signal(signal.SIGSTOP)
    groups = list_process_groups()
    await asyncio.gather(*(daemon.stop_process(daemon.meter.select_pids(groups), graceful) for daemon in daemons))
