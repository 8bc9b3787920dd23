"""A core site's in-memory record of the newest report of every node."""

import asyncio
from collections import OrderedDict

import msgspec

from cellcascade.link.rpc import Empty, Peer, Router
from cellcascade.node.context import NodeContext
from cellcascade.telemetry.messages import COUNTER_NAMES, REPORT_CORE, REPORT_HUB, HubReport, NodeReport
from cellcascade.telemetry.summary import (
    GET_FLEET_SUMMARY,
    LIST_TOWERS,
    FleetSummarizer,
    FleetSummary,
    NodeState,
    TowerList,
    TowerQuery,
)

DISCONNECT_INTERVAL_COUNT = 5
"""A node is disconnected after this many report intervals without a report."""


class _NodeReports(msgspec.Struct, gc=False):
    """Reports of one boot of a node. Rates and totals are computed from them on demand, not for each report."""

    newest: NodeReport
    previous: NodeReport
    counted: NodeReport
    """The newest report that the hub's totals include. The first report of a boot only sets this baseline."""
    received_s: float


class FleetStatus:
    def __init__(self, context: NodeContext, router: Router) -> None:
        self._context = context
        self._reports: dict[str, _NodeReports] = {}
        """Includes disconnected nodes, so that the fallbacks of an outage are counted when it ends."""
        self._connected_towers: OrderedDict[str, _NodeReports] = OrderedDict()
        """Ordered by `received_s`, so that expiry visits no connected node."""
        self._connected_machines: OrderedDict[str, _NodeReports] = OrderedDict()
        """Hub machines and core nodes."""
        self._fleet = context.fleet
        self._totals_by_hub_id: dict[str, dict[str, int]] = {}
        router.add_handler(REPORT_HUB, self._handle_report)
        router.add_handler(REPORT_CORE, self._handle_core_report)
        router.add_handler(GET_FLEET_SUMMARY, self._handle_summary_request)
        router.add_handler(LIST_TOWERS, self._handle_tower_query)

    def count_connected_towers(self) -> int:
        self._expire_nodes()
        return len(self._connected_towers)

    def get_tower_reports(self) -> dict[str, NodeReport]:
        """Return the newest report of each connected tower."""
        self._expire_nodes()
        return {tower_id: reports.newest for tower_id, reports in self._connected_towers.items()}

    def compute_hub_totals(self, hub_id: str) -> dict[str, int]:
        """Return the growth of the hub's towers' counters since this site started. A restart does not lower it."""
        for tower in self._context.fleet.towers_by_hub_id.get(hub_id, ()):
            if reports := self._reports.get(tower.id):
                self._update_totals(hub_id, reports)
        return self._totals_by_hub_id.get(hub_id, {})

    def create_summarizer(self) -> FleetSummarizer:
        """The result holds an immutable snapshot, so another thread may use it."""
        self._expire_nodes()
        connected = {**self._connected_towers, **self._connected_machines}
        states = {node_id: NodeState(reports.newest, reports.previous) for node_id, reports in connected.items()}
        return FleetSummarizer(self._context.fleet, states)

    def store_core_report(self, node_id: str, report: NodeReport) -> None:
        self._store_report(self._connected_machines, node_id, report, asyncio.get_running_loop().time())

    async def _handle_core_report(self, peer: Peer, report: NodeReport) -> Empty:
        self.store_core_report(peer.node_id, report)
        return Empty()

    async def _handle_report(self, peer: Peer, report: HubReport) -> Empty:
        fleet, now_s = self._context.fleet, asyncio.get_running_loop().time()
        hub_id = fleet.get_hub(peer.node_id).id
        self._store_report(self._connected_machines, peer.node_id, report.machine, now_s)
        for tower_id, tower_report in report.towers.items():
            if not fleet.is_tower_of_hub(tower_id, hub_id):
                continue
            if previous_boot := self._store_report(self._connected_towers, tower_id, tower_report, now_s):
                self._update_totals(hub_id, previous_boot)
        return Empty()

    async def _handle_summary_request(self, peer: Peer, request: Empty) -> FleetSummary:
        return await asyncio.to_thread(self.create_summarizer().summarize_fleet)

    async def _handle_tower_query(self, peer: Peer, query: TowerQuery) -> TowerList:
        return self.create_summarizer().list_towers(query.id)

    def _store_report(
        self, connected: OrderedDict[str, _NodeReports], node_id: str, report: NodeReport, now_s: float
    ) -> _NodeReports | None:
        """If `report` is the first of a new boot, return the reports that it replaces."""
        reports, replaced = self._reports.get(node_id), None
        if reports is None or reports.newest.boot_id != report.boot_id:
            replaced = reports
            reports = self._reports[node_id] = _NodeReports(report, report, report, now_s)
        elif report.uptime_ms > reports.newest.uptime_ms:
            reports.previous, reports.newest, reports.received_s = reports.newest, report, now_s
        else:
            return None
        connected[node_id] = reports
        connected.move_to_end(node_id)
        return replaced

    def _update_totals(self, hub_id: str, reports: _NodeReports) -> None:
        if hub_id not in self._totals_by_hub_id:
            self._totals_by_hub_id[hub_id] = dict.fromkeys(COUNTER_NAMES, 0)
        totals = self._totals_by_hub_id[hub_id]
        for name, increment in zip(COUNTER_NAMES, reports.newest.compute_increments(reports.counted), strict=True):
            totals[name] += increment
        reports.counted = reports.newest

    def _expire_nodes(self) -> None:
        """Delete the nodes that the fleet file no longer lists, and disconnect those without a recent report."""
        fleet = self._context.fleet
        if fleet is not self._fleet:
            self._fleet = fleet
            for node_id in [node_id for node_id in self._reports if fleet.get_role(node_id) is None]:
                for table in (self._reports, self._connected_towers, self._connected_machines):
                    table.pop(node_id, None)
        oldest_s = asyncio.get_running_loop().time() - DISCONNECT_INTERVAL_COUNT * fleet.telemetry.report_interval_s
        for connected in (self._connected_towers, self._connected_machines):
            while connected and next(iter(connected.values())).received_s <= oldest_s:
                connected.popitem(last=False)
