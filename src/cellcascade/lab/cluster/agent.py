"""Takes one host through the stages of a run: start, load with faults, and settling."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np

from cellcascade.config.fleet import Role
from cellcascade.lab.cluster.errors import RunError
from cellcascade.lab.cluster.host import Host
from cellcascade.lab.cluster.monitoring import monitor_nodes
from cellcascade.lab.cluster.placement import set_idle_priority
from cellcascade.lab.cluster.progress import ProgressDisplay
from cellcascade.lab.cluster.resources import ResourceMeter, sample_resources, sum_cpu_seconds
from cellcascade.lab.cluster.shard import Shard
from cellcascade.lab.cluster.steal_time import record_steal_time
from cellcascade.lab.faults.actions import perform_actions, publish_first_generation
from cellcascade.lab.faults.effects import sleep_until
from cellcascade.lab.faults.injector import FaultInjector
from cellcascade.lab.history import HostInfo, PollRecord
from cellcascade.lab.load.recorder import LoadProgress
from cellcascade.lab.workload.model_timing import record_concurrent_timings, record_model_timing

POLL_INTERVAL_S = 0.1
LOAD_START_DELAY_S = 0.5
ANNOUNCEMENT_DELAY_S = 3.0
"""The time for the news that the last host is ready to reach the others."""
RESOURCE_SAMPLE_INTERVAL_S = 2.0
MAX_SAMPLED_NODES_PER_S = 100
RESTART_INTERVAL_S = 1.0


class Agent:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._scenario = host.plan.scenario
        self._is_operator = host.paths.host_index == 0
        self._injector = FaultInjector(host)
        self._display = ProgressDisplay(host, self._injector.active_faults)
        self._is_ready = False

    async def run_stages(self) -> HostInfo:
        """Run the scenario. The load starts as soon as every host is ready."""
        async with asyncio.TaskGroup() as tasks:
            coroutines = self._restart_crashed_daemons(), self._sample_resources(), self._display.run()
            background_tasks = [tasks.create_task(coroutine) for coroutine in coroutines]
            ready_seconds = await self._start_cluster()
            await asyncio.to_thread(record_model_timing, self._host)
            background_tasks.append(tasks.create_task(record_concurrent_timings(self._host)))
            ready_unix_s = await self._host.peers.wait_for_all("ready")
            delay_s = ANNOUNCEMENT_DELAY_S if self._host.plan.host_count > 1 else LOAD_START_DELAY_S
            delay_s -= time.time() - ready_unix_s
            start_ns = time.monotonic_ns() + int(delay_s * 1e9)
            load_end_ns = start_ns + int(self._scenario.duration_s * 1e9)
            hub_cpu_seconds, tower_cpu_seconds, polls = await self._apply_load(start_ns)
            end_ns = await self._wait_until_settled(load_end_ns / 1e9)
            await asyncio.to_thread(record_model_timing, self._host)
            for task in background_tasks:
                task.cancel()
        samples_ms = self._host.network_round_trips_ms
        return HostInfo(
            start_ns=start_ns,
            load_end_ns=load_end_ns,
            end_ns=end_ns,
            ready_seconds=ready_seconds,
            process_count=len(self._host.daemons),
            hub_cpu_seconds=hub_cpu_seconds,
            tower_cpu_seconds=tower_cpu_seconds,
            cpu_quotas=self._host.cpu_quotas,
            link_mode=self._scenario.network.mode,
            network_round_trip_ms=tuple(np.percentile(samples_ms, [50, 99]).tolist()) if samples_ms else None,
            polls=polls,
            errors=list(dict.fromkeys(self._host.errors)),
        )

    async def _start_cluster(self) -> float:
        """Return the seconds from the start of the first daemon until every node has the first generation."""
        start_s = time.monotonic()
        try:
            async with asyncio.timeout(self._scenario.ready_timeout_s), asyncio.TaskGroup() as tasks:
                if self._is_operator:
                    tasks.create_task(publish_first_generation(self._host))
                for daemon in self._host.daemons:
                    daemon.start_process()
                    await asyncio.sleep(0)
                await _wait_until(lambda: self._host.tracker.has_reached(1))
        except TimeoutError:
            raise RunError(
                f"not ready after {self._scenario.ready_timeout_s:g} s: "
                f"{self._host.tracker.count_towers_by_generation()[0]} towers have no generation; "
                f"see {self._host.paths.host_history / 'logs'}"
            ) from None
        ready_seconds = time.monotonic() - start_s
        self._is_ready = True
        for shard in self._host.load_shards:
            await shard.receive_line()
        return ready_seconds

    async def _apply_load(self, start_ns: int) -> tuple[float, float, list[PollRecord]]:
        """Run the load, faults and actions. Return the CPU seconds of the hubs and of the towers, and the polls."""
        start_s = start_ns / 1e9
        self._display.set_stage("load", start_s, self._scenario.duration_s)
        async with asyncio.TaskGroup() as tasks:
            for shard in self._host.load_shards:
                shard.send_message(start_ns)
                tasks.create_task(self._read_load_progress(shard))
            tasks.create_task(self._injector.inject_faults(start_s))
            directory, cpus = self._host.paths.host_history, self._host.cpus
            tasks.create_task(record_steal_time(directory, cpus, start_s, self._scenario.duration_s))
            if self._is_operator:
                tasks.create_task(perform_actions(self._host, start_s))
            return await asyncio.gather(
                self._measure_cpu(Role.HUB, start_s),
                self._measure_cpu(Role.TOWER, start_s),
                monitor_nodes(self._host, start_s),
            )

    async def _read_load_progress(self, shard: Shard) -> None:
        progress = LoadProgress()
        while not progress.is_finished:
            progress = msgspec.json.decode(await shard.receive_line(), type=LoadProgress)
            self._display.load_progress[shard.name] = progress

    async def _measure_cpu(self, role: Role, start_s: float) -> float:
        meters = [daemon.meter for daemon in self._host.daemons if daemon.plan.role is role]
        await sleep_until(start_s)
        initial_seconds = await asyncio.to_thread(sum_cpu_seconds, meters)
        await sleep_until(start_s + self._scenario.duration_s)
        return await asyncio.to_thread(sum_cpu_seconds, meters) - initial_seconds

    async def _wait_until_settled(self, load_end_s: float) -> int:
        """Return the time at which the fleet had settled, or at which the settling timeout had passed."""
        limit_s = (self._scenario.settling_timeout_s or self._scenario.convergence_limit_s) + 1
        self._display.set_stage("settling", load_end_s, limit_s)
        if self._host.plan.host_count > 1:
            # No host knows whether the others still need its hubs and cores.
            await sleep_until(load_end_s + limit_s)
            return time.monotonic_ns()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(limit_s):
                while True:
                    await _wait_until(self._host.tracker.is_settled)
                    settled_ns = time.monotonic_ns()
                    await asyncio.sleep(POLL_INTERVAL_S)  # Events from before that time may still be in the log pipes.
                    if self._host.tracker.is_settled():
                        return settled_ns
        return time.monotonic_ns()

    async def _restart_crashed_daemons(self) -> None:
        """Restart as a service manager would. A crash fails the run, but the rest of the history is still useful."""
        while True:
            await asyncio.sleep(RESTART_INTERVAL_S)
            for daemon in self._host.daemons:
                if (status := daemon.get_crash_status()) is not None:
                    message = f"{daemon.plan.name} exited by itself with status {status}; see {daemon.log_path}"
                    if not self._is_ready:
                        raise RunError(message + "\n" + b"\n".join(daemon.log_tail).decode(errors="replace"))
                    self._host.errors.append(message)
                    await self._injector.restart_daemon(daemon)

    async def _sample_resources(self) -> None:
        host = self._host
        node_count = len(host.plan.list_nodes(host.paths.host_index, *Role))
        meters = [daemon.meter for daemon in host.daemons]
        meters += [ResourceMeter(shard.name, "lab", (), shard.process.pid) for shard in host.relays + host.load_shards]
        with ThreadPoolExecutor(1, initializer=set_idle_priority) as executor:
            while True:
                samples = await asyncio.wrap_future(executor.submit(sample_resources, meters))
                lines = msgspec.json.Encoder().encode_lines(samples)
                host.appender.append_bytes(host.paths.host_history / "resources.jsonl", lines)
                await asyncio.sleep(max(RESOURCE_SAMPLE_INTERVAL_S, node_count / MAX_SAMPLED_NODES_PER_S))


async def _wait_until(is_met: Callable[[], bool]) -> None:
    while not is_met():
        await asyncio.sleep(POLL_INTERVAL_S)
