"""What a core site keeps of one node's reports, and of those of a hub's towers. This module performs no I/O."""

from collections.abc import Callable, Collection, Sequence

import msgspec

from cellcascade.model.spec import DecisionType
from cellcascade.model.training.action_costs import find_confirmed_regression
from cellcascade.model.training.scores import Scores, merge_scores
from cellcascade.telemetry.actions import list_action_increments
from cellcascade.telemetry.escalations import Histograms, sum_histogram_increments
from cellcascade.telemetry.messages import (
    COUNTER_NAMES,
    REQUEST_COUNTERS,
    NodeReport,
    compute_increments,
    decode_report,
)
from cellcascade.telemetry.summarizer import NodeState


class NodeReports(NodeState, frozen=True, gc=False, kw_only=True):
    """Reports of one boot and one generation of a node. `previous` equals `newest` if there is only one.

    The values that the core reads for all nodes at once are fields, so that it decodes no report for them.
    """

    boot_id: int
    generation: int
    uptime_ms: int
    settings_version: int
    fleet_format: int
    oldest_retained_base: int
    is_parent_standby: bool
    request_count: int
    requests_per_s: float
    """Since the preceding report."""
    has_decisions: bool
    is_serving: bool
    """Whether the tower has received a request under its generation, or just before."""
    first_request_count: int
    encoded_first: bytes
    encoded_previous: bytes
    report_count: int
    received_s: float
    previous_generation: "NodeReports | None"
    verified_generation: "NodeReports | None"
    """Of the newest healthy generation with traffic before `previous_generation`, else of the first with traffic."""

    @property
    def first(self) -> NodeReport:
        return decode_report(self.encoded_first)

    @property
    def previous(self) -> NodeReport:
        return decode_report(self.encoded_previous)

    def compute_rate(self, counter_names: Sequence[str]) -> float:
        """Return the growth per second of the sum of the counters, since the preceding report."""
        earlier = decode_report(self.encoded_preceding)
        growth = self.newest.sum_counters(counter_names) - earlier.sum_counters(counter_names)
        return 1000 * growth / max(self.newest.uptime_ms - earlier.uptime_ms, 1)


def add_report(
    reports: NodeReports | None, report: NodeReport, now_s: float, is_healthy: Callable[[int], bool]
) -> NodeReports:
    encoded, request_count = msgspec.msgpack.encode(report), report.sum_counters(REQUEST_COUNTERS)
    boot = reports if reports and reports.boot_id == report.boot_id else None
    same = boot if boot and boot.generation == report.generation else None
    before, verified = (reports.previous_generation, reports.verified_generation) if reports else (None, None)
    if reports and not same:
        if reports.generation != report.generation and (reports.generation or before is None):
            if before and before.has_decisions and (verified is None or is_healthy(before.generation)):
                verified = before
            before = msgspec.structs.replace(reports, previous_generation=None, verified_generation=None)
        elif before and before.generation == report.generation:  # The node restarted.
            before = None
    rate = 1000 * (request_count - boot.request_count) / (report.uptime_ms - boot.uptime_ms) if boot else 0.0
    return NodeReports(
        encoded,
        boot.encoded_newest if boot else encoded,
        boot_id=report.boot_id,
        generation=report.generation,
        uptime_ms=report.uptime_ms,
        settings_version=report.settings_version,
        fleet_format=report.fleet_format,
        oldest_retained_base=report.oldest_retained_base,
        is_parent_standby=report.is_parent_standby,
        request_count=request_count,
        requests_per_s=rate,
        has_decisions=report.generation_decisions > 0,
        is_serving=report.generation_decisions > 0 or (request_count > same.first_request_count if same else rate > 0),
        first_request_count=same.first_request_count if same else request_count,
        encoded_first=same.encoded_first if same else encoded,
        encoded_previous=same.encoded_newest if same else encoded,
        report_count=same.report_count + 1 if same else 1,
        received_s=now_s,
        previous_generation=before,
        verified_generation=verified,
    )


def sum_scores(towers: Collection[NodeReports], generation: int) -> Scores:
    """Include the towers that have moved on to their next generation."""
    parts = (part for tower in towers for part in (tower, tower.previous_generation))
    return merge_scores(part.newest.scores for part in parts if part and part.generation == generation)


class HubTotals:
    """The growth of the counters of a hub's towers since this site started. A tower's restart does not lower it."""

    def __init__(self) -> None:
        self.counters = dict.fromkeys(COUNTER_NAMES, 0)
        self.histograms: Histograms = sum_histogram_increments(())
        self.cost_regressions: dict[DecisionType, bool] = {}
        """From the newest comparisons of the connected towers."""
        self.scores: dict[int, Scores] = {}
        """By served generation."""

    def add_increments(self, pairs: Sequence[tuple[NodeReport, NodeReport]]) -> None:
        """Add the growth within each pair of an earlier and a later report of one boot."""
        for name, increment in zip(COUNTER_NAMES, compute_increments(pairs).sum(axis=0).tolist(), strict=True):
            self.counters[name] += increment
        for earlier, later in pairs:
            for name, increment in list_action_increments(earlier.action_counts, later.action_counts):
                self.counters[name] = self.counters.get(name, 0) + increment
        self.histograms += sum_histogram_increments((earlier.histograms, later.histograms) for earlier, later in pairs)

    def update_regressions(self, connected_towers: Collection[NodeReports]) -> None:
        parts = [part for tower in connected_towers if (part := tower.newest.cost_comparisons)]
        self.cost_regressions = {
            decision_type: find_confirmed_regression(parts, decision_type, min_other_row_count=1) is not None
            for decision_type in sorted({item.decision_type for part in parts for item in part})
        }
