"""A core site's in-memory record of the newest report of every node."""

import asyncio
import itertools
import math
from collections import ChainMap, OrderedDict, defaultdict
from collections.abc import Callable, Mapping, Sequence

import msgspec

from cellcascade.link.rpc import Empty, Peer, Router
from cellcascade.model.training.action_costs import Comparisons
from cellcascade.model.training.scores import Scores, merge_scores
from cellcascade.node.context import NodeContext
from cellcascade.telemetry.actions import list_action_increments
from cellcascade.telemetry.decision_messages import DecisionQuery, PendingQueries
from cellcascade.telemetry.escalations import Histograms, sum_histogram_increments
from cellcascade.telemetry.messages import (
    COUNTER_NAMES,
    REPORT_CORE,
    REPORT_HUB,
    REQUEST_COUNTERS,
    HubReport,
    NodeReport,
    compute_increments,
    decode_report,
)
from cellcascade.telemetry.summarizer import FleetSummarizer, NodeState
from cellcascade.telemetry.summary import (
    GET_FLEET_SUMMARY,
    LIST_TOWERS,
    FleetSummary,
    TowerList,
    TowerQuery,
)

DISCONNECT_INTERVAL_COUNT = 5
"""A node is disconnected after this many report intervals without a report."""
MIN_SUMMARY_CACHE_S = 1.0
CACHE_S_PER_TOWER = 0.001
"""Summaries and sums of scores visit every tower, so they are reused for a time in proportion to their cost."""


class NodeReports(msgspec.Struct, frozen=True, gc=False):
    """Reports of one boot and one generation of a node. `previous` equals `newest` if there is only one."""

    boot_id: int
    generation: int
    uptime_ms: int
    encoded_first: bytes
    encoded_previous: bytes
    encoded_newest: bytes
    report_count: int
    received_s: float
    previous_generation: "NodeReports | None"
    verified_generation: "NodeReports | None" = None
    """Of the newest healthy generation with traffic before `previous_generation`, else of the first with traffic."""

    @property
    def first(self) -> NodeReport:
        return decode_report(self.encoded_first)

    @property
    def previous(self) -> NodeReport:
        return decode_report(self.encoded_previous)

    @property
    def newest(self) -> NodeReport:
        return decode_report(self.encoded_newest)

    @property
    def encoded_preceding(self) -> bytes:
        """The report of this boot before `newest`, of any generation; `newest` if there is none."""
        before = self.previous_generation
        is_continued = self.report_count == 1 and before and before.boot_id == self.boot_id
        return before.encoded_newest if before and is_continued else self.encoded_previous

    def compute_rate(self, counter_names: Sequence[str]) -> float:
        """Return the growth per second of the sum of the counters, since the preceding report."""
        earlier = decode_report(self.encoded_preceding)
        growth = self.newest.sum_counters(counter_names) - earlier.sum_counters(counter_names)
        return 1000 * growth / max(self.newest.uptime_ms - earlier.uptime_ms, 1)

    def is_serving(self) -> bool:
        """Return whether the tower has received a request under its generation, or just before."""
        earlier = self.first if self.report_count > 1 else decode_report(self.encoded_preceding)
        return bool(self.newest.generation_decisions) or (
            self.newest.sum_counters(REQUEST_COUNTERS) > earlier.sum_counters(REQUEST_COUNTERS)
        )


def _add_report(
    reports: NodeReports | None, report: NodeReport, now_s: float, is_healthy: Callable[[int], bool]
) -> NodeReports:
    first = previous = newest = msgspec.msgpack.encode(report)
    count, before, verified = 1, None, None
    if reports is not None:
        before, verified = reports.previous_generation, reports.verified_generation
        if (report.boot_id, report.generation) == (reports.boot_id, reports.generation):
            first, previous, count = reports.encoded_first, reports.encoded_newest, reports.report_count + 1
        elif reports.generation != report.generation and (reports.generation or before is None):
            if before and before.newest.generation_decisions and (verified is None or is_healthy(before.generation)):
                verified = before
            before = msgspec.structs.replace(reports, previous_generation=None, verified_generation=None)
        elif before and before.generation == report.generation:  # The node restarted.
            before = None
    return NodeReports(
        report.boot_id, report.generation, report.uptime_ms, first, previous, newest, count, now_s, before, verified
    )


class HubTotals:
    """The growth of the counters of a hub's towers since this site started. A tower's restart does not lower it."""

    def __init__(self) -> None:
        self.counters = dict.fromkeys(COUNTER_NAMES, 0)
        self.histograms: Histograms = sum_histogram_increments(())
        self.cost_comparisons: list[Comparisons] = []
        """The newest of each connected tower."""

    def add_increments(self, pairs: Sequence[tuple[NodeReport, NodeReport]]) -> None:
        """Add the growth within each pair of an earlier and a later report of one boot."""
        for name, increment in zip(COUNTER_NAMES, compute_increments(pairs).sum(axis=0).tolist(), strict=True):
            self.counters[name] += increment
        for earlier, later in pairs:
            for name, increment in list_action_increments(earlier.action_counts, later.action_counts):
                self.counters[name] = self.counters.get(name, 0) + increment
        self.histograms += sum_histogram_increments((earlier.histograms, later.histograms) for earlier, later in pairs)


class FleetStatus:
    def __init__(self, context: NodeContext, router: Router) -> None:
        self.hub_scores: dict[str, Scores] = {}
        """By tower ID, the hub model's scores on the samples of the last round that this site folded."""
        self.is_generation_healthy: Callable[[int], bool] = lambda generation: True
        """Set by the releaser. A tower's reports of a healthy generation are kept until a newer one is healthy."""
        self.list_queries: Callable[[str, HubReport], list[DecisionQuery]] = lambda machine_id, report: []
        self._context = context
        self._reports: dict[str, NodeReports] = {}
        """Includes disconnected nodes, so that the fallbacks of an outage are counted when it ends."""
        self._connected_towers: OrderedDict[str, NodeReports] = OrderedDict()
        """Ordered by `received_s`, so that expiry visits no connected node."""
        self._connected_machines: OrderedDict[str, NodeReports] = OrderedDict()
        """Hub machines and core nodes."""
        self._counted_reports: dict[str, bytes] = {}
        """Each tower's newest report that its hub's totals include. The first report of a boot adds nothing."""
        self._fleet = context.fleet
        self._totals_by_hub_id: defaultdict[str, HubTotals] = defaultdict(HubTotals)
        self._summary: FleetSummary | None = None
        self._summary_time_s = -math.inf
        self._scores: dict[int, tuple[float, Scores]] = {}
        """By generation, the expiry time and the result of `sum_tower_scores`."""
        self._summary_lock = asyncio.Lock()
        router.add_handler(REPORT_HUB, self._handle_report)
        router.add_handler(REPORT_CORE, self._handle_core_report)
        router.add_handler(GET_FLEET_SUMMARY, self._handle_summary_request)
        router.add_handler(LIST_TOWERS, self._handle_tower_query)

    def count_connected_towers(self) -> int:
        self._expire_nodes()
        return len(self._connected_towers)

    def sum_tower_scores(self, generation: int, allow_cached: bool) -> Scores:
        """Include the towers that have since disconnected, or have moved on to their next generation."""
        now_s = asyncio.get_running_loop().time()
        self._scores = {key: entry for key, entry in self._scores.items() if allow_cached and entry[0] > now_s}
        if generation not in self._scores:
            scores = merge_scores(
                part.newest.scores
                for reports in self._reports.values()
                for part in (reports, reports.previous_generation)
                if part and part.generation == generation
            )
            self._scores[generation] = now_s + CACHE_S_PER_TOWER * len(self._reports), scores
        return self._scores[generation][1]

    def get_connected_nodes(self) -> Mapping[str, NodeReports]:
        """Return a view that changes with the next report."""
        self._expire_nodes()
        return ChainMap(self._connected_towers, self._connected_machines)

    def get_known_nodes(self) -> Mapping[str, NodeReports]:
        """Like `get_connected_nodes`, but include the nodes that have disconnected since this site started."""
        self._expire_nodes()
        return self._reports

    def compute_hub_totals(self, hub_id: str) -> HubTotals:
        towers = self._context.fleet.towers_by_hub_id.get(hub_id, ())
        self._update_totals(hub_id, [tower.id for tower in towers if tower.id in self._reports])
        connected = filter(None, (self._connected_towers.get(tower.id) for tower in towers))
        totals = self._totals_by_hub_id[hub_id]
        totals.cost_comparisons = [item for reports in connected if (item := reports.newest.cost_comparisons)]
        return totals

    async def get_summary(self, max_age_s: float | None = None) -> FleetSummary:
        """Compute it in short steps on the event loop. A thread would delay each system call of the loop instead."""
        loop, max_age_s = asyncio.get_running_loop(), max_age_s or self._get_max_summary_age_s()
        while self._summary is None or loop.time() >= self._summary_time_s + max_age_s:
            previous = self._summary
            if previous and self._summary_lock.locked() and loop.time() < self._summary_time_s + 2 * max_age_s:
                return previous  # On a saturated site, the renewal takes longer than a request's timeout.
            async with self._summary_lock:
                if self._summary is previous:
                    summarizer = self.create_summarizer()
                    while summarizer.summarize_next_hub():
                        await asyncio.sleep(0)
                    self._summary, self._summary_time_s = summarizer.summarize_fleet(), loop.time()
        return self._summary

    async def refresh_summary(self) -> None:
        """Renew the summary of a large fleet before it expires, so that no request waits for it."""
        while True:
            interval_s = self._get_max_summary_age_s() / 2
            await asyncio.sleep(interval_s)
            if interval_s > MIN_SUMMARY_CACHE_S:
                await self.get_summary(MIN_SUMMARY_CACHE_S)

    def _get_max_summary_age_s(self) -> float:
        return max(CACHE_S_PER_TOWER * len(self._reports), MIN_SUMMARY_CACHE_S)

    def create_summarizer(self) -> FleetSummarizer:
        """The result holds a snapshot of the reports."""
        self._expire_nodes()
        connected = itertools.chain(self._connected_towers.items(), self._connected_machines.items())
        states = {node_id: NodeState(item.encoded_newest, item.encoded_preceding) for node_id, item in connected}
        return FleetSummarizer(self._context.fleet, states, self.hub_scores)

    def store_core_report(self, node_id: str, report: NodeReport) -> None:
        self._store_report(self._connected_machines, node_id, report, asyncio.get_running_loop().time())

    async def _handle_core_report(self, peer: Peer, report: NodeReport) -> Empty:
        self.store_core_report(peer.node_id, report)
        return Empty()

    async def _handle_report(self, peer: Peer, report: HubReport) -> PendingQueries:
        fleet, now_s = self._context.fleet, asyncio.get_running_loop().time()
        hub_id = fleet.get_hub(peer.node_id).id
        self._store_report(self._connected_machines, peer.node_id, report.machine, now_s)
        for tower_id, tower_report in report.towers.items():
            if not (fleet.is_tower_of_hub(tower_id, hub_id) or fleet.is_guest_of_hub(tower_id, hub_id)):
                continue
            if (known := self._reports.get(tower_id)) is None or known.boot_id != tower_report.boot_id:
                if known:
                    self._update_totals(fleet.get_hub(tower_id).id, [tower_id])
                self._counted_reports[tower_id] = msgspec.msgpack.encode(tower_report)
            self._store_report(self._connected_towers, tower_id, tower_report, now_s)
        return PendingQueries(self.list_queries(peer.node_id, report))

    async def _handle_summary_request(self, peer: Peer, request: Empty) -> FleetSummary:
        return await self.get_summary()

    async def _handle_tower_query(self, peer: Peer, query: TowerQuery) -> TowerList:
        return self.create_summarizer().list_towers(query.id)

    def _store_report(
        self, connected: OrderedDict[str, NodeReports], node_id: str, report: NodeReport, now_s: float
    ) -> None:
        reports = self._reports.get(node_id)
        if reports is None or reports.boot_id != report.boot_id or report.uptime_ms > reports.uptime_ms:
            connected[node_id] = self._reports[node_id] = _add_report(
                reports, report, now_s, self.is_generation_healthy
            )
            connected.move_to_end(node_id)

    def _update_totals(self, hub_id: str, tower_ids: list[str]) -> None:
        newest = {tower_id: self._reports[tower_id].encoded_newest for tower_id in tower_ids}
        pairs = [(decode_report(self._counted_reports[key]), decode_report(data)) for key, data in newest.items()]
        self._totals_by_hub_id[hub_id].add_increments(pairs)
        self._counted_reports |= newest

    def _expire_nodes(self) -> None:
        """Delete the nodes that the fleet file no longer lists, and disconnect those without a recent report."""
        fleet = self._context.fleet
        if fleet is not self._fleet:
            self._fleet = fleet
            for node_id in [node_id for node_id in self._reports if fleet.get_role(node_id) is None]:
                for table in (self._reports, self._counted_reports, self._connected_towers, self._connected_machines):
                    table.pop(node_id, None)
        oldest_s = asyncio.get_running_loop().time() - DISCONNECT_INTERVAL_COUNT * fleet.telemetry.report_interval_s
        for connected in (self._connected_towers, self._connected_machines):
            while connected and next(iter(connected.values())).received_s <= oldest_s:
                connected.popitem(last=False)
