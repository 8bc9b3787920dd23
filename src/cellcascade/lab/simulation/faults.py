"""Draws faults and operator actions from the seed. Each fault is a coroutine that undoes itself when it ends."""

import asyncio
import contextlib
import itertools
import math
from collections.abc import AsyncIterator, Callable, Container, Coroutine, Iterable, Iterator
from typing import Any

from msgspec.structs import replace

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.admin.core_client import CoreClient
from cellcascade.config.fleet import Role
from cellcascade.errors import InputError
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.hub.deltas.replica import RECOVERY_CONDITION
from cellcascade.hub.deltas.store import VERDICTS_NAME
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.lab.simulation.loop import MEAN_THREAD_DELAY_S
from cellcascade.lab.simulation.network import VirtualNetwork, VirtualNode
from cellcascade.lab.simulation.plan import Plan
from cellcascade.lab.simulation.workload import create_model_pair
from cellcascade.link.rpc import CallError

TRIGGER_EVENTS = (
    "delta_stored",
    "delta_saved",
    "delta_acknowledged",
    "batch_submitted",
    "transfer_started",
    "commit_started",
    "generation_committed",
    "generation_activated",
    "recovery_finished",
    "etcd_started",
)


def delete_unreadable_deltas(network: VirtualNetwork, decided_ids: Container[str]) -> None:
    """Follow the runbook for each undecided delta whose only copy the condition of a hub machine names."""
    for node in map(network.nodes.__getitem__, network.fleet.machines_by_id):
        others = [other for other in network.nodes.values() if other is not node]
        explanation = node.context.conditions.get("deltas_unreadable", "")
        names = {
            f"deltas/{delta_id}"
            for delta_id in node.disk.list_files("deltas")
            if delta_id not in decided_ids
            and f"'deltas/{delta_id}'" in explanation
            and not any(other.disk.files.keys() & {f"deltas/{delta_id}", f"outbox/{delta_id}"} for other in others)
        } & node.disk.unreadable_names
        if names:
            node.process.kill()
            for name in sorted(names):
                node.disk.delete_file(name)
            node.restart()


def delete_unreadable_verdicts(network: VirtualNetwork) -> None:
    """Follow the runbook for each unreadable verdict table that a hub machine keeps because a peer is recovering."""
    for hub in network.fleet.hubs:
        nodes = [network.nodes[machine.id] for machine in hub.machines]
        waiting_nodes = [node for node in nodes if RECOVERY_CONDITION in node.context.conditions]
        for node in waiting_nodes:
            if len(waiting_nodes) > 1 and VERDICTS_NAME in node.disk.unreadable_names:
                node.process.kill()
                node.disk.delete_file(VERDICTS_NAME)
                node.restart()


class FaultInjector:
    """The fault model has one limit: while a hub's disk is being recovered, neither that hub nor the core loses one.

    The reverse holds while a core disk is being recovered. The core may lose any number of disks.
    """

    def __init__(self, plan: Plan, network: VirtualNetwork, operator: CoreClient) -> None:
        self.fault_count = 0
        self._plan = plan
        self._network = network
        self._operator = operator
        self._random = network.loop.random
        self._nodes = [node for node in network.nodes.values() if node.identity.role is not Role.OPERATOR]
        self._old_disks: dict[VirtualNode, list[dict[str, bytes]]] = {node: [{}] for node in self._nodes}
        self._damaged_nodes: set[VirtualNode] = set()
        self._backups: list[VirtualDisk] = []
        self._triggers: dict[str, asyncio.Future[VirtualNode]] = {}
        persistent_share = self._random.choice((0, 0, 0.5, 1))
        for node in self._nodes:
            node.has_persistent_watermark = self._random.random() < persistent_share
            node.context.has_persistent_watermark = node.has_persistent_watermark

    async def run(self) -> None:
        """Start faults until cancelled. Each seed weights the kinds differently, so rare combinations occur."""
        kinds: list[Callable[[VirtualNode], Coroutine[Any, Any, None]]] = [
            self._kill_process,
            self._crash_during_write,
            self._cut_group_power,
            self._restart_without_third_node,
            self._restore_core,
            self._pause_process,
            self._slow_process,
            self._fill_disk,
            self._damage_disk,
            self._interrupt_reads,
            self._damage_sectors,
            self._leave_outdated_majority,
            self._partition_node,
            self._partition_group,
            self._degrade_network,
            self._rehome_tower,
            self._run_operator_command,
            self._pause_releases,
            self._back_up_core,
            self._restore_backup,
            self._step_clock,
        ]
        weights = [self._random.expovariate(1) ** 2 for _ in kinds]
        mean_interval_s = self._plan.period_s * self._random.choice((0.25, 0.5, 1))
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(self._random.expovariate(1 / mean_interval_s))
                tasks.create_task(self._run_fault(self._random.choices(kinds, weights)[0]))

    def handle_event(self, event: dict[str, Any]) -> None:
        node = self._network.nodes[event["node"]]
        if event["event"] == "generation_committed":
            self._damaged_nodes -= set(self._list_group(node))
        elif event["event"] == "recovery_finished" and node.identity.role is Role.HUB:
            self._damaged_nodes.discard(node)
        if (trigger := self._triggers.pop(event["event"], None)) and not trigger.done():
            trigger.set_result(node)

    async def _run_fault(self, apply_fault: Callable[[VirtualNode], Coroutine[Any, Any, None]]) -> None:
        """Apply the fault to a random node now, or to the next node that emits a trigger event."""
        node = self._random.choice(self._nodes)
        if self._random.random() < 0.5:
            trigger = self._triggers[self._random.choice(TRIGGER_EVENTS)] = self._network.loop.create_future()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._plan.period_s):
                    node = await trigger
            await asyncio.sleep(self._random.choice((0, self._random.uniform(0, 0.05))))
        for other, old_disks in self._old_disks.items():
            self._old_disks[other] = [*old_disks[-15:], dict(other.disk.files)]
        self.fault_count += 1
        fields = {"node": node.context.node_id, "kind": apply_fault.__name__[1:], "index": self.fault_count}
        self._network.log_sink({"event": "fault_started", **fields})
        await apply_fault(node)
        self._network.log_sink({"event": "fault_ended", **fields})

    async def _wait_random_duration(self) -> None:
        """Wait for a log-uniform time: usually up to 6 periods, and sometimes up to most of the run."""
        max_s = 6 * self._plan.period_s if self._random.random() < 0.9 else self._plan.fault_duration_s
        await asyncio.sleep(math.exp(self._random.uniform(math.log(self._plan.poll_interval_s / 50), math.log(max_s))))

    def _list_group(self, node: VirtualNode) -> list[VirtualNode]:
        """Return the core nodes, or the machines of the node's hub."""
        fleet = self._network.fleet
        members = fleet.cores if node.identity.role is Role.CORE else fleet.get_hub(node.context.node_id).machines
        return [self._network.nodes[member.id] for member in members]

    @contextlib.contextmanager
    def _power_off(self, nodes: Iterable[VirtualNode]) -> Iterator[None]:
        running_nodes = [node for node in nodes if node.process.is_alive]
        for node in running_nodes:
            node.power_off()
        try:
            yield
        finally:
            for node in running_nodes:
                node.restart()

    @contextlib.contextmanager
    def _block_traffic(self, inside: list[VirtualNode], outside: list[VirtualNode]) -> Iterator[None]:
        """Block one direction or both."""
        outbound = [
            (a.context.node_id, b.context.node_id) for a, b in itertools.product(inside, outside) if b not in inside
        ]
        inbound = [(destination_id, source_id) for source_id, destination_id in outbound]
        pairs = self._random.choice((outbound, inbound, outbound + inbound))
        self._network.blocked_pairs.update(pairs)
        try:
            yield
        finally:
            self._network.blocked_pairs.subtract(pairs)

    async def _kill_process(self, node: VirtualNode) -> None:
        if node.process.is_alive:
            node.process.kill()
            try:
                await self._wait_random_duration()
            finally:
                node.restart()

    async def _crash_during_write(self, node: VirtualNode) -> None:
        def crash_at_random() -> None:
            if self._random.random() < 0.2:
                node.disk.before_change = node.watermark.before_change = None
                node.power_off()
                node.restart()

        node.disk.before_change = node.watermark.before_change = crash_at_random
        try:
            await asyncio.sleep(self._plan.period_s)
        finally:
            node.disk.before_change = node.watermark.before_change = None

    async def _cut_group_power(self, node: VirtualNode) -> None:
        with self._power_off(self._list_group(node)):
            await self._wait_random_duration()

    async def _restart_without_third_node(self, node: VirtualNode) -> None:
        """One node of a hub or of the core is down while one or both others restart or reboot."""
        group = self._list_group(node)
        absent, *others = self._random.sample(group, len(group))
        with self._power_off([absent]):
            await asyncio.sleep(self._plan.period_s * self._random.choice((0, 1)))
            for other in others[: self._random.randint(1, 2)]:
                if other.process.is_alive:
                    self._random.choice((other.power_off, other.process.kill))()
                    other.restart()
            await asyncio.sleep(self._plan.period_s * self._random.uniform(1, 4))

    async def _restore_core(self, node: VirtualNode) -> None:
        """Only one hub hears from the core. Then every core disk is damaged, and that hub is the one cut off."""
        fleet, nodes = self._network.fleet, self._network.nodes
        cores, hub = [nodes[core_id] for core_id in fleet.cores_by_id], self._random.choice(fleet.hubs)
        advanced = [nodes[machine.id] for machine in hub.machines]
        with self._block_traffic(cores, [nodes[key] for key in fleet.machines_by_id if nodes[key] not in advanced]):
            await asyncio.sleep(self._plan.period_s * self._random.choice((0, 3)))
            if self._random.random() < 0.3:
                await self._back_up_core(node)
        with self._block_traffic(cores, advanced):
            with self._power_off(cores):
                for core in cores:
                    self._replace_files(core)
            await asyncio.sleep(self._plan.period_s * self._random.uniform(0, 2))
            if self._random.random() < 0.5:
                with contextlib.suppress(CallError):
                    exclusion = Exclusion([hub.id], nodes["operator"].get_unix_time_s())
                    await self._operator.call_leader(EXCLUDE_HUBS, exclusion)
                await asyncio.sleep(self._plan.period_s * self._random.uniform(0, 2))
                if self._random.random() < 0.5:
                    await self._restore_backup(node)

    async def _back_up_core(self, node: VirtualNode) -> None:
        with contextlib.suppress(CallError):
            await write_backup(self._operator, disk := VirtualDisk())
            self._backups.append(disk)

    async def _restore_backup(self, node: VirtualNode) -> None:
        """Restore one of the last backups, and perhaps release one of its generations."""
        async with self._limit_command():
            if self._backups:
                numbers = await restore_backup(self._operator, self._random.choice(self._backups[-3:]))
                if numbers and self._random.random() < 0.5:
                    await self._operator.roll_back(self._random.choice(numbers))

    async def _pause_releases(self, node: VirtualNode) -> None:
        for is_paused in (True, False):
            async with self._limit_command():
                await self._operator.set_paused(is_paused)
            await self._wait_random_duration()

    async def _step_clock(self, node: VirtualNode) -> None:
        """Set the wall clock of a node or of the core to 1970, to the start of the run, or minutes or years off."""
        cores = [self._network.nodes[core_id] for core_id in self._network.fleet.cores_by_id]
        nodes, elapsed_s = self._random.choice(([node], cores)), self._network.loop.time()
        errors_s = (-node.get_unix_time_s(), -elapsed_s, *(self._random.uniform(-1, 1) * max_s for max_s in (100, 1e8)))
        error_s = self._random.choice(errors_s)
        for other in nodes:
            other.clock_error_s = error_s
        try:
            await asyncio.sleep(self._plan.period_s * self._random.uniform(0, 8))
        finally:
            for other in nodes:
                other.clock_error_s = 0.0

    @contextlib.asynccontextmanager
    async def _limit_command(self) -> AsyncIterator[None]:
        """The operator interrupts a command after two periods, and ignores its errors."""
        with contextlib.suppress(CallError, InputError, TimeoutError):
            async with asyncio.timeout(2 * self._plan.period_s):
                yield

    async def _pause_process(self, node: VirtualNode) -> None:
        (process := node.process).pause()
        try:
            await self._wait_random_duration()
        finally:
            process.resume()

    async def _slow_process(self, node: VirtualNode) -> None:
        (process := node.process).mean_thread_delay_s = self._random.uniform(0.02, 1)
        try:
            await self._wait_random_duration()
        finally:
            process.mean_thread_delay_s = MEAN_THREAD_DELAY_S

    async def _fill_disk(self, node: VirtualNode) -> None:
        node.disk.is_full, node.watermark.is_full = True, self._random.random() < 0.5
        try:
            await self._wait_random_duration()
        finally:
            node.disk.is_full = node.watermark.is_full = False

    async def _damage_disk(self, node: VirtualNode) -> None:
        with self._power_off([node]):
            self._replace_files(node)
            await self._wait_random_duration()

    async def _interrupt_reads(self, node: VirtualNode) -> None:
        """Every read of a node, or of its whole hub or core, fails for a while. Some processes restart meanwhile."""
        nodes = self._random.choice(([node], self._list_group(node)))
        for other in nodes:
            other.disk.is_unreadable, other.watermark.is_unreadable = True, self._random.random() < 0.2
            if other.process.is_alive and self._random.random() < 0.5:
                other.restart()
        try:
            await self._wait_random_duration()
        finally:
            for other in nodes:
                other.disk.is_unreadable = other.watermark.is_unreadable = False

    async def _damage_sectors(self, node: VirtualNode) -> None:
        """Some files stay unreadable until they are replaced. In the end, the operator deletes those without a copy."""
        with self._power_off([node]):
            if self._admit_damage(node):
                probability = self._random.random()
                node.disk.unreadable_names |= {
                    name for name in sorted(node.disk.files) if self._random.random() < probability
                }
        try:
            await self._wait_random_duration()
        finally:
            if node.identity.role is not Role.HUB and (names := node.disk.unreadable_names):
                node.disk.unreadable_names = set()
                if self._admit_damage(node):
                    with self._power_off([node]):
                        node.disk.restore_files(
                            {key: data for key, data in node.disk.files.items() if key not in names}
                        )

    def _admit_damage(self, node: VirtualNode) -> bool:
        """Return whether the fault model permits `node` to lose files now. If so, it counts as damaged."""
        if node.identity.role is not Role.TOWER:
            cores = {other for other in self._nodes if other.identity.role is Role.CORE}
            sources = set(self._nodes) - cores if node in cores else {*self._list_group(node), *cores} - {node}
            if sources & self._damaged_nodes:
                return False
            self._damaged_nodes.add(node)
        return True

    def _replace_files(self, node: VirtualNode) -> None:
        """Leave the stopped `node` with an empty, old or corrupt disk, if the fault model permits it."""
        if not self._admit_damage(node):
            return
        damage = self._random.choice(("empty", "old", "old", "corrupt"))
        self._network.log_sink({"event": "disk_damaged", "node": node.context.node_id, "damage": damage})
        if damage == "corrupt":
            probability = self._random.random()
            for name in sorted(node.disk.files):
                if self._random.random() < probability:
                    node.disk.corrupt_file(name, self._random)
        else:
            node.disk.restore_files({} if damage == "empty" else self._random.choice(self._old_disks[node]))

    async def _leave_outdated_majority(self, node: VirtualNode) -> None:
        """One replica misses periods, a second loses its disk, the third stops, and towers repeat old deltas."""
        if len(group := self._list_group(node)) == 1:
            return
        outdated, damaged, current = self._random.sample(group, 3)
        towers = [self._network.nodes[tower.id] for tower in self._network.fleet.towers]
        with self._power_off([outdated]):
            with self._block_traffic(towers, group):
                await asyncio.sleep(self._plan.period_s)
            old_disks = [dict(tower.disk.files) for tower in towers]
            await asyncio.sleep(self._plan.period_s * self._random.uniform(1, 7))
        with self._power_off([current]):
            with self._power_off([damaged, *towers]):
                self._replace_files(damaged)
                for tower, files in zip(towers, old_disks, strict=True):
                    tower.disk.restore_files(files)
            await asyncio.sleep(self._plan.period_s)

    async def _partition_node(self, node: VirtualNode) -> None:
        probability = self._random.choice((0.5, 1))
        with self._block_traffic([node], [other for other in self._nodes if self._random.random() < probability]):
            await self._wait_random_duration()

    async def _partition_group(self, node: VirtualNode) -> None:
        """Separate a hub or the core from all nodes of one role."""
        role = self._random.choice((Role.TOWER, Role.HUB, Role.CORE))
        with self._block_traffic(
            self._list_group(node), [other for other in self._nodes if other.identity.role is role]
        ):
            await self._wait_random_duration()

    async def _degrade_network(self, node: VirtualNode) -> None:
        self._network.fault_probability = self._random.uniform(0.01, 0.3)
        try:
            await self._wait_random_duration()
        finally:
            self._network.fault_probability = 0.0

    async def _rehome_tower(self, node: VirtualNode) -> None:
        """Move a tower to a random hub, and perhaps reboot it. The nodes read the new fleet file at different times."""
        network = self._network
        tower, hub = self._random.choice(network.fleet.towers), self._random.choice(network.fleet.hubs)
        moved = replace(tower, hub=hub.id, rehome_count=tower.rehome_count + 1)
        network.fleet = replace(network.fleet, towers=tuple((network.fleet.towers_by_id | {moved.id: moved}).values()))
        try:
            for reader in self._random.sample(self._nodes, len(self._nodes)):
                reader.context.fleet = network.fleet
                await asyncio.sleep(self._random.uniform(0, self._plan.poll_interval_s / 2))
            with self._power_off([network.nodes[moved.id]] * self._random.randint(0, 1)):
                await asyncio.sleep(self._plan.poll_interval_s)
        finally:
            for reader in self._nodes:
                reader.context.fleet = network.fleet

    async def _run_operator_command(self, node: VirtualNode) -> None:
        async with self._limit_command():
            if self._random.random() < 0.7:
                await self._operator.roll_back()
            else:
                pair = create_model_pair(hidden_width=self._random.randint(8, 40))
                await self._operator.publish_models(pair, skip_validation=True, may_be_first=False)
