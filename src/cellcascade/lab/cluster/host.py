"""Starts the relays, load processes and daemons of one host, and removes them afterwards."""

import asyncio
import os
import resource
import statistics
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, closing
from dataclasses import dataclass

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.lab.checker.observer import Observer
from cellcascade.lab.cluster.cleanup import Cleanup
from cellcascade.lab.cluster.daemon import Daemon, HostServices, stop_daemons
from cellcascade.lab.cluster.idle_polling import poll_idle_cpus
from cellcascade.lab.cluster.peers import Peers
from cellcascade.lab.cluster.placement import assign_reserved_cpus, restrict_affinity, sort_cpus
from cellcascade.lab.cluster.quotas import Cgroup, create_run_cgroup
from cellcascade.lab.cluster.shard import Shard, ShardSpec, start_shard
from cellcascade.lab.cluster.sharding import divide_load, divide_relays
from cellcascade.lab.cluster.tracker import EventTracker, LogEvent
from cellcascade.lab.file_appender import FileAppender
from cellcascade.lab.history import FaultRecord
from cellcascade.lab.network.control import NetworkControl
from cellcascade.lab.network.kernel import create_kernel_network
from cellcascade.lab.scenario.plan import HostPaths, Plan, ProcessPlan
from cellcascade.node.process import disable_huge_pages

BACKGROUND_WEIGHT = 0.25
HUB_WEIGHT = 2
"""Relative to a tower process. Many towers depend on a hub machine, but a higher weight delays their decisions."""


@dataclass(frozen=True)
class Host(HostServices):
    plan: Plan
    peers: Peers
    network_round_trips_ms: list[float]
    cpus: set[int]
    relays: list[Shard]
    load_shards: list[Shard]
    tracker: EventTracker
    cpu_quotas: str
    daemons: list[Daemon]

    def record_fault(self, kind: str, node_ids: Sequence[str], start_ns: int, detail: str) -> None:
        """Add a fault or action that ends now to the history."""
        end_ns = time.monotonic_ns()
        record = FaultRecord(kind=kind, node_ids=list(node_ids), start_ns=start_ns, end_ns=end_ns, detail=detail)
        self.appender.append_bytes(self.paths.host_history / "faults.jsonl", msgspec.json.encode(record) + b"\n")


@asynccontextmanager
async def open_host(plan: Plan, paths: HostPaths, cleanup: Cleanup, peers: Peers) -> AsyncIterator[Host]:
    """Yield the host with its links up. The caller starts the daemons."""
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    disable_huge_pages()  # The agent and the core nodes share CPUs with hubs, relays and load processes.
    for name in ("logs", "requests", "decisions", "samples", "links", "archive"):
        (paths.host_history / name).mkdir(parents=True)
    tower_ids, machine_ids = (plan.list_nodes(paths.host_index, role) for role in (Role.TOWER, Role.HUB))
    tracker = EventTracker(tower_ids, machine_ids, paths.host_history / "archive")
    round_trips_ms = await peers.measure_round_trips()
    medians_ms = {node_id: statistics.median(samples) for node_id, samples in round_trips_ms.items()}

    async with AsyncExitStack() as stack:
        cpus = os.sched_getaffinity(0)
        if plan.scenario.quotas.poll_idle_cpus and plan.host_count == 1:
            stack.enter_context(poll_idle_cpus(cpus, cleanup))
        reserved_cpus = assign_reserved_cpus(plan, paths.host_index, sort_cpus(cpus))
        stack.enter_context(restrict_affinity(cpus.difference(*reserved_cpus.values())))
        appender = stack.enter_context(closing(FileAppender()))
        observer = stack.enter_context(closing(Observer(paths.host_history, paths.data)))

        def handle_event(event: LogEvent) -> None:
            observer.handle_event(event)
            tracker.handle_event(event)
            if event["event"] == "leadership_acquired":
                peers.announce_leader(event["node"])

        async def start_shards(kind: str, module: str, node_groups: list[list[str]]) -> list[Shard]:
            directories = str(paths.plan), str(paths.host_history), str(paths.sockets)
            traces = str(paths.traces) if paths.traces else None
            specs = [
                ShardSpec(index, node_ids, *directories, traces, medians_ms)
                for index, node_ids in enumerate(node_groups)
            ]
            return [await stack.enter_async_context(start_shard(kind, module, spec)) for spec in specs]

        kernel = stack.enter_context(create_kernel_network(plan)) if plan.scenario.network.mode == "kernel" else None
        relays = await start_shards(
            "relay", "cellcascade.lab.network.relay", divide_relays(plan, paths.host_index, len(cpus))
        )
        load_shards = await start_shards(
            "load", "cellcascade.lab.load.generator", divide_load(plan, paths.host_index, len(cpus))
        )
        for relay in relays:
            await relay.receive_line()
        has_realtime_shards = all(os.sched_getscheduler(relay.process.pid) == os.SCHED_RR for relay in relays)
        processes = plan.list_processes(paths.host_index)
        # The daemons should match the agent on each CPU, but not at the price of delaying the shards.
        cgroups, cpu_quotas = _create_cgroups(
            processes, cleanup, len(cpus) if has_realtime_shards else BACKGROUND_WEIGHT
        )
        host = Host(
            paths=paths,
            cleanup=cleanup,
            appender=appender,
            network=NetworkControl(relays, kernel),
            handle_event=handle_event,
            reserved_cpus=reserved_cpus,
            errors=[],
            is_core_idle=bool(tower_ids or machine_ids),
            plan=plan,
            peers=peers,
            network_round_trips_ms=[value for samples in round_trips_ms.values() for value in samples],
            cpus=cpus,
            relays=relays,
            load_shards=load_shards,
            tracker=tracker,
            cpu_quotas=cpu_quotas,
            daemons=[],
        )
        for process in processes:
            node_cores = getattr(plan.scenario.quotas, f"{process.role}_cores")
            host.daemons.append(Daemon(process, host, cgroups.get(process.name), node_cores))
        try:
            yield host
        finally:
            await stop_daemons(host.daemons)
        await asyncio.gather(*(shard.finish_output() for shard in relays + load_shards))


def _create_cgroups(processes: list[ProcessPlan], cleanup: Cleanup, weight: float) -> tuple[dict[str, Cgroup], str]:
    """Return the cgroup of each process, and the description of the mechanism for the report."""
    cgroups = {}
    try:
        parent = create_run_cgroup()
        cleanup.register_resource("cgroup", parent.path)
        parent.set_weight(weight)
        for process in processes:
            cleanup.register_resource("cgroup", parent.path / process.name)
            cgroups[process.name] = parent.create_child(process.name)
            if process.role is Role.HUB:
                cgroups[process.name].set_weight(HUB_WEIGHT)
    except OSError as error:
        return {}, f"not applied: {error}"
    return cgroups, f"cgroup v{parent.version}"
