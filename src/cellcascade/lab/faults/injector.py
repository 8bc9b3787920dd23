"""Starts each fault at its time or event, and records it in the history."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Sequence

import msgspec

from cellcascade.lab.cluster.daemon import Daemon, stop_daemons
from cellcascade.lab.cluster.host import Host
from cellcascade.lab.cluster.tracker import LogEvent
from cellcascade.lab.faults.effects import FaultEffects, sleep_until
from cellcascade.lab.faults.specs import LEADER, AnyFault, DiskLoss, Fault, NetworkFault, Partition, Restore, StepClock
from cellcascade.lab.scenario.plan import list_hub_machines

MAX_LISTED_PEERS = 4


class FaultInjector:
    """Faults may overlap, with two exceptions, in which the later fault waits.

    A process has one fault at a time. Of the replicas of one hub or of the core, one loses its disk at a time, until
    it has logged `recovery_finished`: two lost disks are outside the fault model.
    """

    def __init__(self, host: Host) -> None:
        self.active_faults: list[AnyFault] = []
        self._host = host
        self._fleet = host.plan.fleet
        self._effects = FaultEffects(host)
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        for fault in host.plan.faults:
            if isinstance(fault, StepClock):
                self._effects.prepare_clocks(self._list_possible_targets(fault))

    async def inject_faults(self, start_s: float) -> None:
        """Run the plan's faults for a load that starts at the monotonic time `start_s`, until all are undone."""
        async with asyncio.TaskGroup() as tasks:
            for index, fault in enumerate(self._host.plan.faults):
                if isinstance(fault, NetworkFault) or self._list_possible_targets(fault):
                    tasks.create_task(self._inject_fault(index, fault, start_s))

    async def restart_daemon(self, daemon: Daemon) -> None:
        """Restart a daemon that crashed, unless a fault holds it."""
        if not (lock := self._locks[daemon.plan.name]).locked():
            async with lock:
                await stop_daemons([daemon])
                daemon.start_process()

    async def _inject_fault(self, index: int, planned: AnyFault, start_s: float) -> None:
        load_end_s = start_s + self._host.plan.scenario.duration_s
        if isinstance(planned, Restore):
            await sleep_until(start_s + planned.at_s - planned.age_s)
            for node_id in self._list_possible_targets(planned):
                await self._take_snapshot(index, node_id)
        await sleep_until(start_s + planned.at_s)
        fault = await self._wait_for_trigger(planned, load_end_s)
        if fault is None:
            self._report_not_started(planned, f"no {planned.on_event} event occurred")
        elif fault.targets:
            async with self._hold_locks(self._list_replica_sets(fault)):
                async with self._hold_locks(self._list_processes(fault)):
                    if time.monotonic() >= load_end_s:
                        self._report_not_started(fault, "an earlier fault or recovery had not ended")
                        return
                    await self._apply_fault(index, fault, min(time.monotonic() + fault.duration_s, load_end_s))
                await self._wait_for_recovery(fault, load_end_s)

    async def _take_snapshot(self, index: int, node_id: str) -> None:
        (daemon,) = self._effects.find_daemons([node_id])
        async with self._locks[daemon.plan.name]:
            start_ns = time.monotonic_ns()
            await self._effects.take_snapshot(index, node_id)
            self._host.record_fault("pause", daemon.plan.node_ids, start_ns, "disk snapshot for a restore fault")

    async def _wait_for_trigger(self, fault: AnyFault, load_end_s: float) -> AnyFault | None:
        """Return the fault with its final targets and peers, or None if its event does not occur."""
        if fault.on_event is None:
            return self._narrow_fault(fault, fault.targets)

        def select_targets(event: LogEvent) -> AnyFault:
            return self._narrow_fault(fault, fault.targets if fault.event_sources else [event["node"]])

        def is_trigger(event: LogEvent) -> bool:
            if event["event"] != fault.on_event or not fault.event_fields.items() <= event.items():
                return False
            if event["node"] not in self._resolve_leader(fault.event_sources or fault.targets):
                return False
            narrowed = select_targets(event)
            lock_names = self._list_replica_sets(narrowed) + self._list_processes(narrowed)
            return not any(self._locks[name].locked() for name in lock_names)

        timeout_s = min(fault.event_timeout_s or float("inf"), load_end_s - time.monotonic())
        try:
            event = await asyncio.wait_for(self._host.tracker.expect_event(is_trigger), timeout_s)
        except TimeoutError:
            return select_targets({"node": fault.targets[0]}) if timeout_s == fault.event_timeout_s else None
        await asyncio.sleep(fault.delay_s)
        return select_targets(event)

    async def _apply_fault(self, index: int, fault: AnyFault, end_s: float) -> None:
        start_ns = time.monotonic_ns()
        self.active_faults.append(fault)
        details = await self._effects.apply_fault(index, fault, end_s)
        self.active_faults.remove(fault)
        if self._effects.find_daemons(fault.targets):
            detail = "; ".join(_describe_parameters(fault) + details)
            self._host.record_fault(fault.kind, self._list_affected_nodes(fault), start_ns, detail)

    async def _wait_for_recovery(self, fault: AnyFault, load_end_s: float) -> None:
        if self._list_replica_sets(fault):
            while self._host.tracker.recovering_ids.intersection(fault.targets) and time.monotonic() < load_end_s:
                await asyncio.sleep(0.05)

    def _narrow_fault(self, fault: AnyFault, targets: Sequence[str]) -> AnyFault:
        """Resolve `leader`. Every host applies a network fault to its relays, but a process fault to its own nodes."""
        targets = self._resolve_leader(targets)
        if isinstance(fault, NetworkFault):
            return msgspec.structs.replace(fault, targets=targets, peers=self._resolve_leader(fault.peers))
        return msgspec.structs.replace(fault, targets=self._select_local(targets))

    def _resolve_leader(self, node_ids: Sequence[str]) -> tuple[str, ...]:
        leader_id = self._host.peers.get_leader_id() or LEADER
        return tuple(leader_id if node_id == LEADER else node_id for node_id in node_ids)

    def _select_local(self, node_ids: Iterable[str]) -> tuple[str, ...]:
        return tuple(node_id for node_id in dict.fromkeys(node_ids) if self._effects.find_daemons([node_id]))

    def _list_possible_targets(self, fault: AnyFault) -> tuple[str, ...]:
        return self._select_local([*fault.targets, *(self._fleet.cores_by_id if LEADER in fault.targets else ())])

    def _list_affected_nodes(self, fault: AnyFault) -> list[str]:
        if not isinstance(fault, NetworkFault):
            return [node_id for daemon in self._effects.find_daemons(fault.targets) for node_id in daemon.plan.node_ids]
        node_ids = list(self._select_local(fault.targets))
        if isinstance(fault, Partition) and fault.peers:
            # The checker treats a listed tower as disconnected, which it is not while it reaches a hub machine.
            for tower_id in self._fleet.towers_by_id.keys() & node_ids:
                if any(machine.id not in fault.peers for machine in list_hub_machines(self._fleet, tower_id)):
                    node_ids.remove(tower_id)
        return node_ids

    def _list_processes(self, fault: AnyFault) -> list[str]:
        daemons = [] if isinstance(fault, NetworkFault) else self._effects.find_daemons(fault.targets)
        return [daemon.plan.name for daemon in daemons]

    def _list_replica_sets(self, fault: AnyFault) -> list[str]:
        if not isinstance(fault, DiskLoss):
            return []
        fleet = self._fleet
        replica_ids = [node_id for node_id in fault.targets if node_id not in fleet.towers_by_id]
        return ["core" if node_id in fleet.cores_by_id else fleet.get_hub(node_id).id for node_id in replica_ids]

    @contextlib.asynccontextmanager
    async def _hold_locks(self, names: list[str]) -> AsyncIterator[None]:
        async with contextlib.AsyncExitStack() as stack:
            for name in sorted(set(names)):
                await stack.enter_async_context(self._locks[name])
            yield

    def _report_not_started(self, fault: AnyFault, cause: str) -> None:
        self._host.errors.append(
            f"the {fault.kind} fault on {fault.targets[0]} at {fault.at_s} s did not start: {cause}"
        )


def _describe_parameters(fault: AnyFault) -> list[str]:
    """Describe the fault's trigger, and the fields that its kind adds."""
    values = msgspec.structs.asdict(fault)
    if peers := values.get("peers"):
        values["peers"] = ", ".join(peers[:MAX_LISTED_PEERS]) + (", ..." if len(peers) > MAX_LISTED_PEERS else "")
    names = [name for name in values if name == "on_event" or name not in Fault.__struct_fields__]
    return [f"{name} = {values[name]}" for name in names if values[name]]
