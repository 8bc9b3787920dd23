"""Enables this release's formats only once the running nodes that read them are upgraded.

Invariant: no node of an earlier release rewrites a record that has newer fields. The first commit of an upgraded site
raises the state's `format_version`, which an earlier core node refuses to decode. The gate delays that commit while
such a node is connected, so only one that was absent is shut out until its upgrade.
"""

import asyncio
from collections.abc import Container, Iterable

from cellcascade.core.fleet_status import DISCONNECT_INTERVAL_COUNT, FleetStatus
from cellcascade.core.policy.state import STATE_FORMAT_VERSION
from cellcascade.core.polling import repeat_step
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica
from cellcascade.generation.manifest import FLEET_FORMAT, QUORUM_FLEET_FORMAT
from cellcascade.link.rpc import RetryLaterError
from cellcascade.node.context import NodeContext

CONDITION_NAME = "upgrade_incomplete"
MAX_NAMED_NODE_COUNT = 3


class FormatGate:
    def __init__(self, context: NodeContext, replica: Replica, status: FleetStatus) -> None:
        self._context = context
        self._replica = replica
        self._status = status
        self._start_s = asyncio.get_running_loop().time()

    async def run(self, leadership: Leadership) -> None:
        await repeat_step(self._context, lambda: self._raise_fleet_format(leadership), "format_change_failed")

    def can_lead(self) -> bool:
        """Leave the leadership to a site of an earlier release, which can still commit a rollback."""
        return not self._list_blocking_ids(self._context.fleet.site_ids)

    def check_can_commit(self) -> None:
        """Raise RetryLaterError if a running core node could not decode the state that this site would commit."""
        if node_ids := self._list_blocking_ids(self._context.fleet.cores_by_id):
            raise RetryLaterError(f"the core commits nothing until {', '.join(node_ids)} reports that it is upgraded")

    def get_connected_format(self) -> int:
        return min([FLEET_FORMAT, *(node.fleet_format for node in self._status.get_connected_nodes().values())])

    def advise_hub_upgrade(self, hub_ids: Container[str]) -> str | None:
        """Return the remedy if connected machines of `hub_ids` run a release that cannot count in a quorum."""
        fleet, connected = self._context.fleet, self._status.get_connected_nodes()
        machine_ids = (key for key in fleet.machines_by_id if key in connected and fleet.get_hub(key).id in hub_ids)
        if not (older_ids := self._list_older_ids(machine_ids, QUORUM_FLEET_FORMAT)):
            return None
        names = ", ".join(older_ids[:MAX_NAMED_NODE_COUNT])
        return f"upgrade the {len(older_ids)} of their machines that run an earlier release, such as {names}"

    def _list_blocking_ids(self, core_ids: Iterable[str]) -> list[str]:
        if self._replica.snapshot.state.format_version == STATE_FORMAT_VERSION:
            return []
        return self._list_older_ids(core_id for core_id in core_ids if core_id != self._context.node_id)

    def _list_older_ids(self, node_ids: Iterable[str], fleet_format: int = FLEET_FORMAT) -> list[str]:
        """Return those of `node_ids` that report less than `fleet_format`, or that have had no time to report yet."""
        connected = self._status.get_connected_nodes()
        timeout_s = DISCONNECT_INTERVAL_COUNT * self._context.fleet.telemetry.report_interval_s
        is_starting = asyncio.get_running_loop().time() < self._start_s + timeout_s
        return [
            node_id
            for node_id in node_ids
            if (connected[node_id].fleet_format < fleet_format if node_id in connected else is_starting)
        ]

    async def _raise_fleet_format(self, leadership: Leadership) -> None:
        base, fleet, explanation = self._replica.snapshot, self._context.fleet, None
        if base.head and base.state.release.fleet_format < FLEET_FORMAT:
            if node_ids := self._list_older_ids([*fleet.cores_by_id, *fleet.machines_by_id, *fleet.towers_by_id]):
                names = ", ".join(node_ids[:MAX_NAMED_NODE_COUNT])
                explanation = f"new formats are disabled until {len(node_ids)} more nodes are upgraded, such as {names}"
            elif leadership.can_commit():
                await self._replica.commit_state(base, base.state.update_release(fleet_format=FLEET_FORMAT))
                self._context.log.emit_event("fleet_format_raised", fleet_format=FLEET_FORMAT)
        self._context.set_condition(CONDITION_NAME, explanation)
