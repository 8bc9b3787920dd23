"""The limits on simultaneous disk losses, and the steps of which the faults consist."""

import asyncio
import contextlib
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from cellcascade.config.fleet import Hub, Role
from cellcascade.lab.simulation.network import VirtualNetwork, VirtualNode
from cellcascade.lab.simulation.operator import SimulatedOperator
from cellcascade.lab.simulation.plan import Plan

HUB_RECOVERY_EVENTS = ("recovery_finished", "register_refilled")
MIN_REDUNDANT_HUB_COUNT = 3
"""From this number of hubs on, two of them store each record of the core, so one may be lost together with it."""


class FaultModel:
    """While a hub machine's disk is being recovered, neither that hub nor the core loses one, and the reverse.

    The core and the towers may lose any number of disks. One hub site at a time may be destroyed. Until a core
    has read back what it lost, that is one site in total, or none among fewer than MIN_REDUNDANT_HUB_COUNT hubs.
    """

    def __init__(
        self, plan: Plan, network: VirtualNetwork, operator: SimulatedOperator, has_core_read_back: Callable[[], bool]
    ) -> None:
        self.plan = plan
        self.network = network
        self.operator = operator
        self.random = network.loop.random
        self._has_core_read_back = has_core_read_back
        self._is_core_incomplete = False
        """Whether the core has lost a disk, and may lack final folds that it has yet to read back from the hubs."""
        self._has_lost_site = False
        """Whether a hub site was destroyed while the core was incomplete."""
        self._old_disks: dict[VirtualNode, list[dict[str, bytes]]] = {}
        self._damaged_nodes: set[VirtualNode] = set()
        self._destroyed_nodes: set[VirtualNode] = set()
        """The machines of a destroyed site whose replacements have yet to recover and load a generation."""
        self._copying_hub_ids: set[str] = set()
        """The destroyed sites of which no replacement stores the final folds yet."""
        self._restored_nodes: set[VirtualNode] = set()
        """The machines of the last lost site, if it has booted from old images."""
        self._awaited_events: defaultdict[VirtualNode, set[str]] = defaultdict(set)
        """What each hub machine has yet to log since it lost files."""
        self._hub_count = len(plan.fleet.hubs)
        """The size of the smallest set of hubs that the core's release names."""
        self._member_ids = set(plan.fleet.hubs_by_id)
        """The hubs in those sets. A removed one is a lost site until it has left them."""

    def list_nodes(self, role: Role | None = None) -> list[VirtualNode]:
        """Return the nodes in the current fleet file, or those with `role`."""
        nodes = map(self.network.nodes.__getitem__, self.network.fleet.node_ids)
        return [node for node in nodes if role in (None, node.identity.role)]

    def list_machines(self, hubs: Iterable[Hub]) -> list[VirtualNode]:
        return [self.network.nodes[machine.id] for hub in hubs for machine in hub.machines]

    def list_group(self, node: VirtualNode) -> list[VirtualNode]:
        """Return the core nodes, or the machines of the node's hub."""
        if node.identity.role is Role.CORE:
            return self.list_nodes(Role.CORE)
        return self.list_machines([node.context.fleet.get_hub(node.context.node_id)])

    def handle_event(self, event: dict[str, Any]) -> None:
        node = self.network.nodes[event["node"]]
        if event["event"] == "generation_committed":
            self._damaged_nodes -= set(self.list_group(node))
            if self._is_core_incomplete and self._has_core_read_back():
                self._is_core_incomplete = self._has_lost_site = False
        elif event["event"] == "fold_finalized":  # A quorum without the removed hubs stores the core's records.
            self._destroyed_nodes = {
                other for other in self._destroyed_nodes if other.context.node_id in node.context.fleet.machines_by_id
            }
        elif event["event"] == "generations_stored":
            self._copying_hub_ids.discard(node.context.fleet.get_hub(event["node"]).id)
        elif event["event"] == "hub_set_changed":
            self._hub_count = min(map(len, event["hub_sets"]))
            self._member_ids = set().union(*event["hub_sets"])
        elif event["event"] == "operator_command" and event["command"] == "exclude" and "hubs" in event:
            self._hub_count -= len(event["hubs"])
        if event["event"] in (awaited_events := self._awaited_events.get(node, set())):
            awaited_events.remove(event["event"])
            if awaited_events.isdisjoint(HUB_RECOVERY_EVENTS):
                self._damaged_nodes.discard(node)
            if not awaited_events:
                self._destroyed_nodes.discard(node)

    def emit_event(self, name: str, node: VirtualNode, **fields: Any) -> None:
        self.network.log_sink({"event": name, "node": node.context.node_id, **fields})

    def copy_disks(self) -> None:
        """Keep the present files of each node, for later restores."""
        for node in self.list_nodes():
            self._old_disks[node] = [*self._old_disks.get(node, [{}])[-15:], dict(node.disk.files)]

    async def wait_random_duration(self) -> None:
        """Wait for a log-uniform time: usually up to 6 periods, and sometimes up to most of the run."""
        max_s = 6 * self.plan.period_s if self.random.random() < 0.9 else self.plan.fault_duration_s
        await asyncio.sleep(math.exp(self.random.uniform(math.log(self.plan.poll_interval_s / 50), math.log(max_s))))

    async def wait_periods(self, min_count: float, max_count: float) -> None:
        await asyncio.sleep(self.plan.period_s * self.random.uniform(min_count, max_count))

    @contextlib.contextmanager
    def power_off(self, nodes: Iterable[VirtualNode]) -> Iterator[None]:
        running_nodes = [node for node in nodes if node.process.is_alive]
        for node in running_nodes:
            node.power_off()
        try:
            yield
        finally:
            for node in running_nodes:
                node.restart()

    @contextlib.contextmanager
    def block_traffic(self, inside: list[VirtualNode], outside: list[VirtualNode]) -> Iterator[None]:
        """Block one direction or both."""
        outbound = [
            (a.context.node_id, b.context.node_id) for a, b in itertools.product(inside, outside) if b not in inside
        ]
        inbound = [(destination_id, source_id) for source_id, destination_id in outbound]
        pairs = self.random.choice((outbound, inbound, outbound + inbound))
        self.network.blocked_pairs.update(pairs)
        try:
            yield
        finally:
            self.network.blocked_pairs.subtract(pairs)

    def admit_damage(self, node: VirtualNode) -> bool:
        """Return whether the fault model permits `node` to lose files now. If so, it counts as damaged."""
        if node.identity.role is Role.CORE:
            machines = set(self.list_nodes(Role.HUB))
            if machines & self._destroyed_nodes & self._restored_nodes:
                return False
            sources = machines - self._destroyed_nodes
            lacks_site = self._destroyed_nodes or self._copying_hub_ids & self.network.fleet.hubs_by_id.keys()
            if sources & self._damaged_nodes or (lacks_site and not self._has_redundant_hubs()):
                return False
            self._is_core_incomplete = True
            self._has_lost_site |= bool(self._destroyed_nodes)
        elif node.identity.role is Role.HUB:
            sources = {*self.list_group(node), *self.list_nodes(Role.CORE)} - {node}
            if sources & self._damaged_nodes:
                return False
            self._awaited_events[node].update(HUB_RECOVERY_EVENTS)
        self._damaged_nodes.add(node)
        self.emit_event("disk_damaged", node)
        return True

    def admit_destruction(self, hub: Hub) -> bool:
        """Like `admit_damage`, for all machines of `hub`. No copy of their disks survives."""
        if (
            self._destroyed_nodes
            or self._has_lost_site
            or (self._is_core_incomplete and not self._has_redundant_hubs())
        ):
            return False
        self._has_lost_site, self._restored_nodes = self._is_core_incomplete, set()
        self.operator.handle_hub_loss(hub.id)
        self._copying_hub_ids.add(hub.id)
        for node in self.list_machines([hub]):
            self._damaged_nodes.add(node)
            self._destroyed_nodes.add(node)
            self._awaited_events[node].update(HUB_RECOVERY_EVENTS, ["generation_loaded"])
            self._old_disks.pop(node, None)
            self.emit_event("machine_destroyed", node)
        return True

    def admit_hub_restore(self, hub: Hub) -> bool:
        """Like `admit_destruction`. Old images cannot tell that they lack records, so the core must keep its own."""
        machines = self.list_machines([hub])
        if self._is_core_incomplete or self._damaged_nodes & set(machines) or not self.admit_destruction(hub):
            return False
        self._restored_nodes = set(machines)
        for node in machines:  # They log HUB_RECOVERY_EVENTS after copying each other's old records.
            self._awaited_events[node].add("generations_stored")
        return True

    def replace_files(self, node: VirtualNode) -> None:
        """Leave the stopped `node` with an empty, old or corrupt disk, if the fault model permits it."""
        if not self.admit_damage(node):
            return
        damage = self.random.choice(("empty", "old", "old", "image", "corrupt"))
        self.emit_event("files_replaced", node, damage=damage)
        if damage == "corrupt":
            probability = self.random.random()
            for name in sorted(node.disk.files):
                if self.random.random() < probability:
                    node.disk.corrupt_file(name, self.random)
        else:
            node.disk.restore_files({} if damage == "empty" else self.random.choice(self._old_disks.get(node, [{}])))
        if damage == "image":  # The operator empties the watermark of a restored machine image.
            node.watermark.restore_files({})

    def _has_redundant_hubs(self) -> bool:
        return self._hub_count >= MIN_REDUNDANT_HUB_COUNT and self._member_ids <= self.network.fleet.hubs_by_id.keys()
