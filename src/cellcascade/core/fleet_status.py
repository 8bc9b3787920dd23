"""A core site's in-memory record of the newest report of every node (journal/core-scale.md)."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Set

from cellcascade.config.fleet import Fleet, Hub
from cellcascade.core.contacts import Contacts
from cellcascade.generation.waiting import consume_event
from cellcascade.link.rpc import Empty, Peer, Router
from cellcascade.model.training.scores import Scores, merge_scores
from cellcascade.node.context import NodeContext
from cellcascade.telemetry.decision_messages import DecisionQuery
from cellcascade.telemetry.messages import REPORT_CORE, REPORT_HUB, HubReport, NodeReport, ReportResponse, decode_report
from cellcascade.telemetry.node_reports import HubTotals, NodeReports, add_report, sum_scores
from cellcascade.telemetry.state_search import find_by_state, is_state_query
from cellcascade.telemetry.summarizer import FleetSummarizer, HubResult
from cellcascade.telemetry.summary import GET_FLEET_SUMMARY, LIST_TOWERS, FleetSummary, TowerList, TowerQuery

DISCONNECT_INTERVAL_COUNT = 5
"""A node is disconnected after this many report intervals without a report. The site's own delay extends each.

Otherwise a saturated leader would lose its towers, call their machines, and yield to the other site."""
SUMMARY_CACHE_S = 1.0
MAX_ON_DEMAND_TOWER_COUNT = 500
"""A larger fleet is summarized in the background, one hub at a time, so that no request waits for all towers."""
REFRESHED_TOWERS_PER_S = 1000
"""How many unchanged towers a site receives in full and summarizes. A larger fleet has older figures at equal cost."""
MAX_CHANGED_TOWERS_PER_S = 4500
"""A report that times out moves its towers to another machine, so without a limit a slow site would get them all."""
HALVING_DELAY_S = 0.5
"""A site whose reports wait this long asks for half as many changed towers in a call."""
MAX_REFRESH_TIME_SHARE = 0.08
MAX_CONNECTION_CHANGE = 0.02
"""A hub's summary is renewed on demand if a larger share of its towers has connected or disconnected since."""
MAX_ON_DEMAND_S = 0.3
"""After this time, a request gets the old summaries of the remaining hubs."""
MAX_SEARCH_TIME_SHARE = 0.03
"""A search with omitted towers is repeated only this often, although an open dialog asks for it every 2 s."""


class FleetStatus:
    def __init__(self, context: NodeContext, router: Router) -> None:
        self.hub_scores: dict[str, Scores] = {}
        """By tower ID, the hub model's scores on the samples of the last round that this site folded."""
        self.hub_scores_generation: int | None = None
        self.is_generation_healthy: Callable[[int], bool] = lambda generation: True
        """Set by the releaser. A tower's reports of a healthy generation are kept until a newer one is healthy."""
        self.list_served_generations: Callable[[], list[int]] = list
        """The released generation is first."""
        self.watched_ids: Set[str] = frozenset()
        """The towers of which the current trial needs every report."""
        self.list_queries: Callable[[str, HubReport], list[DecisionQuery]] = lambda machine_id, report: []
        self.is_leader: Callable[[], bool] = lambda: False
        self.get_report_delay_s: Callable[[], float] = lambda: 0.0
        """How long the hubs' reports wait in this site's own queue."""
        self.settings_change_count = 0
        """Rises when a node first reports, or reports another `settings_version`."""
        self._context = context
        self._reports: dict[str, NodeReports] = {}
        """Includes disconnected nodes, so that the fallbacks of an outage are counted when it ends."""
        self._connected: dict[str, NodeReports] = {}
        self._contacts = Contacts(context.fleet)
        self._served_ids_by_hub_id: dict[str, set[str]] = {}
        """The towers and guests of each hub that has reported."""
        self._counted_reports: dict[str, bytes] = {}
        """Each tower's newest report that its hub's totals include. The first report of a boot adds nothing."""
        self._fleet = context.fleet
        self._totals_by_hub_id: defaultdict[str, HubTotals] = defaultdict(HubTotals)
        self._results_by_hub_id: dict[str, HubResult] = {}
        self._summary: FleetSummary | None = None
        self._summary_time_s = -math.inf
        self._summary_lock = asyncio.Lock()
        self._searches: dict[str, tuple[float, TowerList]] = {}
        """By query, a large result and the time at which it expires."""
        router.add_handler(REPORT_HUB, self._handle_report)
        router.add_handler(REPORT_CORE, self._handle_core_report)
        router.add_handler(GET_FLEET_SUMMARY, self._handle_summary_request)
        router.add_handler(LIST_TOWERS, self._handle_tower_query)

    async def run(self) -> None:
        """Refresh the hubs of a large fleet in turn. A slow or busy site takes longer, so that its figures age."""
        loop, fleet_changed = asyncio.get_running_loop(), self._context.create_fleet_event()
        while True:
            while not self._is_large():
                await consume_event(fleet_changed)
            fleet, step_s = self._context.fleet, 0.0
            pass_s = max(len(fleet.towers) / REFRESHED_TOWERS_PER_S, fleet.telemetry.report_interval_s)
            for hub in fleet.hubs:
                await consume_event(fleet_changed, max(pass_s / len(fleet.hubs), step_s / MAX_REFRESH_TIME_SHARE))
                if self._context.fleet is not fleet:
                    break
                start_s = loop.time()
                self._refresh_result(hub)
                await asyncio.sleep(0)  # So that `step_s` includes the other work of one loop iteration.
                step_s = min(loop.time() - start_s, MAX_ON_DEMAND_S)

    def count_connected_towers(self) -> int:
        connected, fleet = self.get_connected_nodes(), self._context.fleet
        return len(connected) - sum(key in connected for key in (*fleet.machines_by_id, *fleet.cores_by_id))

    def sum_tower_scores(self, generation: int) -> Scores:
        """Include the towers that have since disconnected, or have moved on to their next generation."""
        if self._is_large():
            return merge_scores(totals.scores.get(generation, ()) for totals in self._totals_by_hub_id.values())
        return sum_scores(self._reports.values(), generation)

    def get_connected_nodes(self) -> Mapping[str, NodeReports]:
        """Return a view that changes with the next report."""
        self._expire_nodes()
        return self._connected

    def get_known_nodes(self) -> Mapping[str, NodeReports]:
        """Like `get_connected_nodes`, but include the nodes that have disconnected since this site started."""
        self._expire_nodes()
        return self._reports

    def compute_hub_totals(self, hub_id: str) -> HubTotals:
        if not self._is_large():
            self._refresh_totals(hub_id)
        return self._totals_by_hub_id[hub_id]

    async def get_summary(self) -> FleetSummary:
        """Compute it in short steps on the event loop. A thread would delay each system call of the loop instead."""
        loop = asyncio.get_running_loop()
        async with self._summary_lock:
            while self._summary is None or loop.time() >= self._summary_time_s + SUMMARY_CACHE_S:
                fleet, end_s = self._context.fleet, loop.time() + MAX_ON_DEMAND_S
                for hub in fleet.hubs:
                    if self._context.fleet is fleet and self._needs_refresh(hub, has_time=loop.time() < end_s):
                        self._refresh_result(hub)
                        await asyncio.sleep(0)
                if self._context.fleet is fleet:
                    results = [self._results_by_hub_id[hub.id] for hub in fleet.hubs]
                    self._summary, self._summary_time_s = self.create_summarizer().summarize_fleet(results), loop.time()
            return self._summary

    def create_summarizer(self) -> FleetSummarizer:
        nodes = self.get_connected_nodes()
        return FleetSummarizer(self._context.fleet, nodes, self.hub_scores, self.hub_scores_generation)

    async def list_towers(self, text: str) -> TowerList:
        loop, query = asyncio.get_running_loop(), text.strip().lower()
        self._expire_nodes()
        self._searches = {key: entry for key, entry in self._searches.items() if entry[0] > loop.time()}
        if query in self._searches:
            return self._searches[query][1]
        is_id = self._fleet.get_role(query) or query in self._fleet.hubs_by_id
        summary = await self.get_summary() if is_state_query(query) and not is_id else None
        summarizer, start_s = self.create_summarizer(), time.thread_time()
        released = next(iter(self.list_served_generations()), 0)
        node_ids = find_by_state(summarizer.fleet, summary, released, query) if summary else summarizer.find_nodes(text)
        steps, busy_s = summarizer.describe_nodes(node_ids), 0.0
        while (result := next(steps)) is None:
            busy_s += time.thread_time() - start_s
            await asyncio.sleep(0)
            start_s = time.thread_time()
        if result.omitted_count:
            self._searches[query] = loop.time() + busy_s / MAX_SEARCH_TIME_SHARE, result
        return result

    def store_core_report(self, node_id: str, report: NodeReport) -> None:
        self._store_report(node_id, report, asyncio.get_running_loop().time())

    def _is_large(self) -> bool:
        return len(self._context.fleet.towers) > MAX_ON_DEMAND_TOWER_COUNT

    def _needs_refresh(self, hub: Hub, has_time: bool) -> bool:
        connected, towers = self.get_connected_nodes(), self._context.fleet.towers_by_hub_id[hub.id]
        if not (self._is_large() and (result := self._results_by_hub_id.get(hub.id))):
            return True
        if not has_time:
            return False
        connected_count = self._contacts.get_tower_group(hub.id).connected_mask.bit_count()
        change = connected_count - result.summary.towers.connected_count
        return abs(change) > MAX_CONNECTION_CHANGE * len(towers) or any(
            (machine.id in connected) == (machine.generation is None) for machine in result.summary.machines
        )

    def _refresh_result(self, hub: Hub) -> None:
        self._results_by_hub_id[hub.id] = self.create_summarizer().summarize_hub(hub)
        if self._is_large():
            self._refresh_totals(hub.id)

    def _refresh_totals(self, hub_id: str) -> None:
        towers, totals = self._context.fleet.towers_by_hub_id.get(hub_id, ()), self._totals_by_hub_id[hub_id]
        known = {tower.id: self._reports[tower.id] for tower in towers if tower.id in self._reports}
        self._count_reports(hub_id, known)
        totals.update_regressions([reports for key, reports in known.items() if key in self._connected])
        totals.scores = {number: sum_scores(known.values(), number) for number in self.list_served_generations()}

    def _count_reports(self, hub_id: str, towers: Mapping[str, NodeReports]) -> None:
        pairs = [(decode_report(self._counted_reports[key]), reports.newest) for key, reports in towers.items()]
        self._totals_by_hub_id[hub_id].add_increments(pairs)
        self._counted_reports |= {key: reports.encoded_newest for key, reports in towers.items()}

    async def _handle_core_report(self, peer: Peer, report: NodeReport) -> Empty:
        self.store_core_report(peer.node_id, report)
        return Empty()

    async def _handle_report(self, peer: Peer, report: HubReport) -> ReportResponse:
        """A large fleet has 30,000 unchanged towers a second, so a mask stands for those that remain connected."""
        self._expire_nodes()
        fleet, now_s = self._context.fleet, asyncio.get_running_loop().time()
        if not (served_ids := self._served_ids_by_hub_id.get(hub_id := fleet.get_hub(peer.node_id).id)):
            towers = *fleet.towers_by_hub_id[hub_id], *fleet.guests_by_hub_id[hub_id]
            served_ids = self._served_ids_by_hub_id[hub_id] = {tower.id for tower in towers}
        self._store_report(peer.node_id, report.machine, now_s)
        for tower_id in filter(served_ids.__contains__, report.towers):
            known = self._reports.get(tower_id)
            self._store_report(tower_id, report.towers[tower_id], now_s)
            if known is None or known.boot_id != report.towers[tower_id].boot_id:
                if known:
                    self._count_reports(fleet.get_hub(tower_id).id, {tower_id: known})
                self._counted_reports[tower_id] = self._reports[tower_id].encoded_newest
        group, unchanged_ids = self._contacts.get_tower_group(hub_id), served_ids.intersection(report.unchanged_ids)
        if report.index_digest == group.index.digest:
            mask = group.index.decode_mask(report.unchanged_mask)
            unchanged_ids.update(group.index.list_ids(mask & ~group.connected_mask))
            self._contacts.record_mask(group, mask & group.connected_mask, now_s)
        known_ids = sorted(filter(self._reports.__contains__, unchanged_ids))
        self._connected |= {key: self._reports[key] for key in known_ids}
        self._contacts.record_nodes(known_ids, now_s)
        requested_ids = unchanged_ids.difference(known_ids) | (served_ids & self.watched_ids)
        queries, interval_s = self.list_queries(peer.node_id, report), len(fleet.towers) / REFRESHED_TOWERS_PER_S
        if interval_s <= fleet.telemetry.report_interval_s:
            return ReportResponse(queries)  # Every report is sent in full, so a tower's moves cost nothing.
        share = MAX_CHANGED_TOWERS_PER_S * fleet.telemetry.report_interval_s / len(fleet.towers)
        share /= 1 + self.get_report_delay_s() / HALVING_DELAY_S
        return ReportResponse(
            queries, round(1000 * interval_s), frozenset(requested_ids), share, self._is_only_site(), group.index.digest
        )

    def _is_only_site(self) -> bool:
        fleet, own_id = self._context.fleet, self._context.node_id
        oldest_s = asyncio.get_running_loop().time() - DISCONNECT_INTERVAL_COUNT / 2 * fleet.telemetry.report_interval_s
        others = (self._reports.get(key) for key in fleet.site_ids if key != own_id)
        return not any(reports and reports.received_s > oldest_s for reports in others) and self.is_leader()

    async def _handle_summary_request(self, peer: Peer, request: Empty) -> FleetSummary:
        return await self.get_summary()

    async def _handle_tower_query(self, peer: Peer, query: TowerQuery) -> TowerList:
        return await self.list_towers(query.id)

    def _store_report(self, node_id: str, report: NodeReport, now_s: float) -> None:
        reports = self._reports.get(node_id)
        if reports is None or reports.boot_id != report.boot_id or report.uptime_ms > reports.uptime_ms:
            self.settings_change_count += reports is None or reports.settings_version != report.settings_version
            reports = add_report(reports, report, now_s, self.is_generation_healthy)
            self._reports[node_id] = self._connected[node_id] = reports
            self._contacts.record_nodes((node_id,), now_s)

    def _expire_nodes(self) -> None:
        """Delete the nodes that the fleet file no longer lists, and disconnect those without a recent report."""
        if (fleet := self._context.fleet) is not self._fleet:
            self._contacts = self._contacts.transfer_contacts(fleet)
            self._results_by_hub_id = {  # Otherwise `status` would wait for all towers after each push.
                key: result for key, result in self._results_by_hub_id.items() if _is_same_hub(self._fleet, fleet, key)
            }
            self._fleet, self._summary, self._searches, self._served_ids_by_hub_id = fleet, None, {}, {}
            for node_id in [node_id for node_id in self._reports if fleet.get_role(node_id) is None]:
                for table in (self._reports, self._counted_reports, self._connected):
                    table.pop(node_id, None)
            for hub_id in self._totals_by_hub_id.keys() - fleet.hubs_by_id.keys():
                del self._totals_by_hub_id[hub_id]
        timeout_s = DISCONNECT_INTERVAL_COUNT * (fleet.telemetry.report_interval_s + self.get_report_delay_s())
        for node_id in self._contacts.expire_contacts(asyncio.get_running_loop().time() - timeout_s):
            del self._connected[node_id]


def _is_same_hub(old: Fleet, new: Fleet, hub_id: str) -> bool:
    """Return whether the hub's summary uses equal settings in both. The set of hubs decides the default standbys."""
    if old.links != new.links or list(old.hubs_by_id) != list(new.hubs_by_id):
        return False
    has_same_towers = old.towers_by_hub_id[hub_id] == new.towers_by_hub_id[hub_id]
    return has_same_towers and old.hubs_by_id[hub_id] == new.hubs_by_id[hub_id]
