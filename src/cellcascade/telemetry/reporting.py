"""Sends reports from towers to hubs, and from hubs and core nodes to the core sites, inside the link budgets."""

import asyncio
import contextlib
import itertools
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from msgspec.structs import replace

from cellcascade import __version__
from cellcascade.config.fleet import Fleet
from cellcascade.generation.load_report import LoadReport
from cellcascade.generation.manifest import FLEET_FORMAT
from cellcascade.generation.waiting import consume_event
from cellcascade.link.rpc import CallError, Peer, RejectedError, RetryLaterError, Router, Transport
from cellcascade.model.training.action_costs import Comparisons
from cellcascade.model.training.scores import Scores, summarize_scores
from cellcascade.node.context import NodeContext
from cellcascade.node.site_tasks import run_for_each_site
from cellcascade.telemetry.actions import read_action_counts
from cellcascade.telemetry.decision_messages import DecisionQuery, PendingQueries
from cellcascade.telemetry.escalations import MISS_CAUSES, STAGES, EscalationAccount
from cellcascade.telemetry.messages import (
    COUNTER_NAMES,
    GAUGE_NAMES,
    MAX_CONDITION_COUNT,
    MAX_EXPLANATION_LENGTH,
    MAX_NAME_LENGTH,
    MISS_COUNTERS,
    REPORT_CORE,
    REPORT_HUB,
    REPORT_TOWER,
    NodeReport,
    ShadowScores,
)
from cellcascade.telemetry.metrics import Sample, list_histogram_samples, list_quality_samples
from cellcascade.telemetry.node_index import NodeIndex
from cellcascade.telemetry.report_filter import ReportFilter

TOWER_REPORT_TIMEOUT_S = 1.0
"""Short enough that a tower passes two dead machines before the core counts it as disconnected."""
_LINK_GAUGES = ("link_round_trip_seconds", "link_loss_ratio", "link_mtu_bytes")


class TowerTelemetry:
    """Reports to one machine of the tower's parent, and moves to the next one after a failure."""

    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        get_scores: Callable[[], Scores] = tuple,
        account: EscalationAccount | None = None,
        get_comparisons: Callable[[], Comparisons | None] = lambda: None,
    ) -> None:
        self.on_queries: Callable[[str, list[DecisionQuery]], None] = lambda machine_id, queries: None
        self._context = context
        self._transport = transport
        self.get_drifted_inputs: Callable[[], tuple[str, ...]] = tuple
        self.get_shadow_scores: Callable[[], ShadowScores | None] = lambda: None
        self._get_scores = get_scores
        self._get_comparisons = get_comparisons
        self._account = account or EscalationAccount()
        self._logged_totals = self._account.miss_counts.copy(), self._account.get_histograms()
        self._last_report = NodeReport(0, 0, ())
        self._machine_index = context.random.getrandbits(16)

    async def run(self) -> None:
        try:
            await _send_reports(self._context, self._send_report, self._update_context)
        finally:
            self._log_escalations()

    def get_boot_id(self) -> int:
        return self._last_report.boot_id

    async def list_samples(self) -> list[Sample]:
        """Return the tower's metrics that are not in `NodeContext.metrics`."""
        return [
            *list_quality_samples("", summarize_scores(self._get_scores()), {}),
            *list_histogram_samples("", self._account.get_histograms(), {}),
        ]

    def _update_context(self) -> None:
        context = self._context
        context.metrics.update(zip(MISS_COUNTERS, self._account.miss_counts, strict=True))
        mtu_bytes, configured_bytes = context.metrics.get("link_mtu_bytes", 0), context.fleet.links.mtu_bytes
        explanation = f"the tower limits packets to {mtu_bytes:.0f} bytes, because the path drops larger ones"
        explanation += f"; links.mtu_bytes is {configured_bytes}"
        context.set_condition("path_mtu_reduced", explanation if 0 < mtu_bytes < configured_bytes else None)
        self._log_escalations()

    def _log_escalations(self) -> None:
        """Log the growth of the account since the last such event, after a miss or if there is an audit archive."""
        logged_counts, logged_histograms = self._logged_totals
        if self._account.miss_counts == logged_counts and self._context.archive is None:
            return
        counts, histograms = self._logged_totals = self._account.miss_counts.copy(), self._account.get_histograms()
        misses = {
            name: new - old for name, new, old in zip(MISS_CAUSES, counts, logged_counts, strict=True) if new > old
        }
        times = dict(zip(STAGES, (histograms - logged_histograms).tolist(), strict=True))
        if misses or any(times["link"]):
            gauges = {name: self._context.metrics.get(name) for name in (*_LINK_GAUGES, "hub_utilization_ratio")}
            self._context.log.emit_event("escalation_account", "info", misses=misses, times=times, **gauges)

    async def _send_report(self, report: NodeReport) -> None:
        machines = self._context.get_parent_hub().machines
        machine = machines[self._machine_index % len(machines)]
        round_trip_s, loss_ratio, mtu_bytes = map(self._context.metrics.get, _LINK_GAUGES)
        last = self._last_report
        previous_scores = last.previous_scores
        if last.generation != report.generation:  # A trial reads only their log loss.
            previous_scores = tuple(replace(score, costs=None) for score in last.scores)
        report = self._last_report = replace(
            report,
            scores=self._get_scores(),
            previous_scores=previous_scores,
            replayed_baseline=int(self._context.metrics.get("replayed_baseline", 0)),
            replayed_time_percent=int(self._context.metrics.get("replayed_time_percent", 0)),
            is_baseline_loading=bool(self._context.metrics.get("baseline_loading")),
            cost_comparisons=self._get_comparisons(),
            shadow=self.get_shadow_scores(),
            drifted_inputs=self.get_drifted_inputs(),
            action_counts=read_action_counts(self._context.metrics),
            oldest_retained_base=int(self._context.metrics.get("oldest_retained_base", 0)),
            is_parent_standby=self._context.is_parent_standby,
            is_escalating_to_standby=bool(self._context.metrics.get("is_escalating_to_standby")),
            is_standby_usable=bool(self._context.metrics.get("is_standby_usable")),
            standby_round_trip_ms=_convert_round_trip(self._context.metrics.get("standby_round_trip_seconds")),
            round_trip_ms=_convert_round_trip(round_trip_s),
            loss_ppm=None if loss_ratio is None else round(1e6 * loss_ratio),
            mtu_bytes=int(mtu_bytes or 0),
            histograms=self._account.encode_histograms(),
        )
        try:
            response = await self._transport.call_method(machine.id, REPORT_TOWER, report, TOWER_REPORT_TIMEOUT_S)
            self.on_queries(machine.id, response.queries)
        except CallError:
            self._machine_index += 1


class HubTelemetry:
    """Forwards the towers' newest reports to both core sites, because either may lead."""

    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        router: Router,
        get_load_reports: Callable[[], dict[int, LoadReport]] = dict,
    ) -> None:
        self.queries_by_site: dict[str, list[DecisionQuery]] = {}
        """From each site's last response."""
        self._context = context
        self._transport = transport
        self._get_load_reports = get_load_reports
        self._unsent_by_site: dict[str, dict[str, NodeReport]] = {site_id: {} for site_id in context.fleet.site_ids}
        self._unreachable_site_ids: set[str] = set()
        self._only_site_ids: set[str] = set()
        """The sites whose last response had `is_only_site`."""
        self._index: tuple[Fleet, NodeIndex] | None = None
        router.add_handler(REPORT_TOWER, self._handle_report)

    async def run(self) -> None:
        await run_for_each_site(self._context, self._report_to_site)

    async def _report_to_site(self, site_id: str) -> None:
        self._unsent_by_site.setdefault(site_id, {})
        try:
            await _send_reports(self._context, partial(self._send_report, site_id, ReportFilter()))
        finally:
            del self._unsent_by_site[site_id]
            self.queries_by_site.pop(site_id, None)
            self._unreachable_site_ids.discard(site_id)
            self._only_site_ids.discard(site_id)

    async def _handle_report(self, peer: Peer, report: NodeReport) -> PendingQueries:
        fleet = self._context.fleet
        hub_id = fleet.get_hub(self._context.node_id).id
        if not (fleet.is_tower_of_hub(peer.node_id, hub_id) or fleet.is_guest_of_hub(peer.node_id, hub_id)):
            raise RejectedError(f"{peer.node_id} is not a tower of hub {hub_id}")
        if report.loads:  # Only hub machines have them, and their texts have no size limit.
            report = replace(report, loads={})
        for unsent in self._unsent_by_site.values():
            unsent[peer.node_id] = report
        queries = [item for items in self.queries_by_site.values() for item in items if item.tower_id == peer.node_id]
        # The tower moves on to a machine that may reach every site. That one sends its report in full.
        if self._unreachable_site_ids and not (queries or self._only_site_ids):
            raise RetryLaterError("a core site is unreachable")
        return PendingQueries(queries)

    async def _send_report(self, site_id: str, report_filter: ReportFilter, report: NodeReport) -> None:
        """A failed report is not repeated: the core would take an old report as proof that its tower is connected."""
        towers, self._unsent_by_site[site_id] = self._unsent_by_site[site_id], {}
        worker_count = self._context.fleet.machines_by_id[self._context.node_id].worker_count
        ratios = [self._context.metrics.get(f"worker_utilization_ratio:{index}") for index in range(worker_count)]
        percents = tuple(None if ratio is None else round(100 * ratio) for ratio in ratios)
        report = replace(report, loads=self._get_load_reports(), worker_utilization_percents=percents)
        is_only_site = False
        try:
            response = await self._transport.call_method(
                site_id, REPORT_HUB, report_filter.build_report(report, towers, self._get_index())
            )
            report_filter.handle_response(response)
            self.queries_by_site[site_id], is_only_site = response.queries, response.is_only_site
            self._unreachable_site_ids.discard(site_id)
        except CallError:
            self.queries_by_site.pop(site_id, None)
            self._unreachable_site_ids.add(site_id)
        (self._only_site_ids.add if is_only_site else self._only_site_ids.discard)(site_id)

    def _get_index(self) -> NodeIndex:
        fleet = self._context.fleet
        if self._index is None or self._index[0] is not fleet:
            self._index = fleet, NodeIndex.for_towers(fleet, fleet.get_hub(self._context.node_id).id)
        return self._index[1]


class CoreTelemetry:
    """Reports a core node to both sites. A site passes its own report to `store_own_report`."""

    def __init__(
        self, context: NodeContext, transport: Transport, store_own_report: Callable[[NodeReport], None]
    ) -> None:
        self._context = context
        self._transport = transport
        self._store_own_report = store_own_report

    async def run(self) -> None:
        await run_for_each_site(self._context, self._report_to_site)

    async def _report_to_site(self, site_id: str) -> None:
        await _send_reports(self._context, partial(self._send_report, site_id))

    async def _send_report(self, site_id: str, report: NodeReport) -> None:
        if site_id == self._context.node_id:
            self._store_own_report(report)
            return
        with contextlib.suppress(CallError):
            await self._transport.call_method(site_id, REPORT_CORE, report)


async def _send_reports(
    context: NodeContext,
    send_report: Callable[[NodeReport], Awaitable[None]],
    update_context: Callable[[], None] = lambda: None,
) -> None:
    """Call `send_report` periodically. A random phase spreads the reports of nodes that start together."""
    loop = asyncio.get_running_loop()
    boot_id, start_s = context.random.getrandbits(32), loop.time()
    fleet_changed = context.create_fleet_event()
    await consume_event(fleet_changed, context.random.random() * context.fleet.telemetry.report_interval_s)
    while True:
        update_context()
        await send_report(_build_report(context, boot_id, int((loop.time() - start_s) * 1000)))
        await consume_event(fleet_changed, context.fleet.telemetry.report_interval_s)


def _convert_round_trip(round_trip_s: float | None) -> int:
    """Return milliseconds. Only a missing measurement gives 0."""
    return 0 if round_trip_s is None else max(round(1000 * round_trip_s), 1)


def _build_report(context: NodeContext, boot_id: int, uptime_ms: int) -> NodeReport:
    counters = tuple(int(context.metrics.get(name, 0)) for name in COUNTER_NAMES)
    gauges: dict[str, Any] = {name: int(context.metrics.get(name, 0)) for name in GAUGE_NAMES}
    conditions = itertools.islice(context.conditions.items(), MAX_CONDITION_COUNT)
    return NodeReport(
        boot_id,
        uptime_ms,
        counters,
        **gauges,
        software_version=__version__,
        fleet_format=FLEET_FORMAT,
        settings_version=context.settings_version,
        has_persistent_watermark=context.has_persistent_watermark,
        conditions={name[:MAX_NAME_LENGTH]: text[:MAX_EXPLANATION_LENGTH] for name, text in conditions},
    )
