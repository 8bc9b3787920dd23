"""When a site has last heard of each node (journal/core-event-loop.md). This module performs no I/O."""

from collections import deque
from collections.abc import Iterable
from functools import reduce
from operator import or_

from cellcascade.config.fleet import Fleet
from cellcascade.telemetry.node_index import NodeIndex


class ContactGroup:
    """The towers of one hub, or one other node."""

    def __init__(self, index: NodeIndex) -> None:
        self.index = index
        self.masks: deque[int] = deque()
        """Of the unexpired contacts, oldest first."""
        self.connected_mask = 0
        """The union of `masks`."""


class Contacts:
    """A contact and its expiry cost the same for any number of towers, unless those connect or disconnect."""

    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._tower_groups: dict[str, ContactGroup] = {}
        self._node_groups: dict[str, ContactGroup] = {}
        self._entries: deque[tuple[float, ContactGroup]] = deque()
        """The time of each mask of all groups, oldest first."""

    def get_tower_group(self, hub_id: str) -> ContactGroup:
        if hub_id not in self._tower_groups:
            self._tower_groups[hub_id] = ContactGroup(NodeIndex.for_towers(self._fleet, hub_id))
        return self._tower_groups[hub_id]

    def record_mask(self, group: ContactGroup, mask: int, time_s: float) -> None:
        group.connected_mask |= mask
        if self._entries and self._entries[-1] == (time_s, group):
            group.masks[-1] |= mask
        elif mask:
            self._entries.append((time_s, group))
            group.masks.append(mask)

    def record_nodes(self, node_ids: Iterable[str], time_s: float) -> None:
        for node_id in node_ids:
            tower = self._fleet.towers_by_id.get(node_id)
            group = self.get_tower_group(tower.hub) if tower else self._get_node_group(node_id)
            self.record_mask(group, 1 << group.index.bit_indices[node_id], time_s)

    def expire_contacts(self, max_time_s: float) -> list[str]:
        """Delete the contacts up to `max_time_s`, and return the nodes that have no later one."""
        node_ids = []
        while self._entries and self._entries[0][0] <= max_time_s:
            group = self._entries.popleft()[1]
            mask = group.masks.popleft()
            group.connected_mask = reduce(or_, group.masks, 0)
            node_ids += group.index.list_ids(mask & ~group.connected_mask)
        return node_ids

    def transfer_contacts(self, fleet: Fleet) -> "Contacts":
        """Move the last contact of each node that `fleet` lists to a new object."""
        contacts = Contacts(fleet)
        while self._entries:
            time_s = self._entries[0][0]
            contacts.record_nodes(filter(fleet.get_role, self.expire_contacts(time_s)), time_s)
        return contacts

    def _get_node_group(self, node_id: str) -> ContactGroup:
        if node_id not in self._node_groups:
            self._node_groups[node_id] = ContactGroup(NodeIndex([node_id]))
        return self._node_groups[node_id]
