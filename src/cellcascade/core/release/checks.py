"""Compares a generation with its baseline on one node. This module does no I/O.

Towers differ, and radio conditions change for many of them at once. A tower's value is therefore compared with its own
value under the baseline, plus the median rise on the control towers, which still run the released generation.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from cellcascade.generation.load_report import LoadReport
from cellcascade.model.serving.cost import HUB_CALL_S
from cellcascade.model.spec import DecisionType
from cellcascade.model.training.action_costs import Comparisons, find_regression
from cellcascade.model.training.scores import Scores
from cellcascade.protocol.labelling import FALLBACK_AGE_NS
from cellcascade.telemetry.messages import FALLBACK_REASONS, NodeReport
from cellcascade.telemetry.node_reports import NodeReports

MIN_SAMPLE_SIZE = 20
MAX_REPLAY_WAIT_REPORT_COUNT = 15
MAX_HUB_LATENCY_MS = 25.0
"""A row waits for the running model call and then for its own. Two such calls leave 10 ms for the round trip."""
MIN_SLOWDOWN_RATIO = 1.5
"""Two measurements of one hub model differ by less."""
FIXED_COST_MARGIN = 2
"""A load report has the fastest of a few calls. Reading the weights takes up to twice as long on a busy memory bus."""
HUB_SLACK_SHARE = 0.75
"""Of the time that the round trip leaves. Batching, transmission and jitter take the remainder."""
MAX_LATE_TOWER_SHARE = 0.05
ESCALATION_FALLBACKS = tuple(f"fallbacks_total:{reason}" for reason in FALLBACK_REASONS if reason != "local_deadline")
HUB_FALLBACKS = tuple(name for name in ESCALATION_FALLBACKS if ":link_" not in name)
"""Excludes the rows that the link could not carry."""


class Sample(NamedTuple):
    total: float
    size: int

    @property
    def mean(self) -> float:
        return self.total / self.size if self.size > 0 else 0.0

    def subtract(self, other: "Sample") -> "Sample":
        return Sample(max(self.total - other.total, 0), self.size - other.size)


class TrialReports(NamedTuple):
    """One tower's reports of the generation in trial, and those with which they are compared."""

    current: NodeReports
    baseline: NodeReports | None
    follows_baseline: bool
    """Whether the tower ran nothing else in between. Only then are its `previous_scores` of the baseline."""
    has_baseline_replay: bool
    """Whether its replay, if it has one, compares the generation with the baseline."""


@dataclass(frozen=True)
class TowerCheck:
    """Limits the rise of a share: the sum of `event_counters` over the sum of `size_counters`."""

    name: str
    max_increase: float
    event_counters: Sequence[str] = ()
    size_counters: Sequence[str] = ()
    max_failed_share: float = 0.5
    """The generation fails if more than this share of the towers fail, and at least two of several."""

    def measure_interval(self, earlier: NodeReport, later: NodeReport) -> Sample:
        """Both reports are of one boot and one generation."""
        return self._read_totals(later).subtract(self._read_totals(earlier))

    def measure_generation(self, reports: NodeReports) -> Sample:
        return self.measure_interval(reports.first, reports.newest)

    def find_regression(self, reports: TrialReports, control: "ControlGroup | None") -> tuple[float, float] | None:
        """Return the actual and the expected value if the tower's generation is significantly worse than allowed."""
        sample, expected = self.measure_generation(reports.current), self._predict_value(reports, control)
        if expected is None or sample.size < MIN_SAMPLE_SIZE:
            return None
        if sample.mean - self.max_increase - _compute_margin(sample) <= expected:
            return None
        return (sample.mean, expected) if self._is_attributable(reports, control, expected) else None

    def _predict_value(self, reports: TrialReports, control: "ControlGroup | None") -> float | None:
        """Return the value that the baseline would have now, or None without a measurement of it."""
        before = reports.baseline
        if before is None or (baseline := self.measure_generation(before)).size < MIN_SAMPLE_SIZE:
            return control.value if control else self._get_default_baseline(reports)
        return max(baseline.mean + (control.rise if control else 0), self._measure_final_interval(before, reports).mean)

    def _read_totals(self, report: NodeReport) -> Sample:
        return Sample(report.sum_counters(self.event_counters), report.sum_counters(self.size_counters))

    def _measure_final_interval(self, before: NodeReports, after: TrialReports) -> Sample:
        return self.measure_interval(before.previous, before.newest)

    def _get_default_baseline(self, reports: TrialReports) -> float | None:
        return 0.0

    def _is_attributable(self, reports: TrialReports, control: "ControlGroup | None", expected: float) -> bool:
        return True


class ControlGroup(NamedTuple):
    """Medians of one check over the control towers."""

    value: float
    rise: float


class DeadlineCheck(TowerCheck):
    """A share of late answers. A stall raises it for one report, and a slow model for all."""

    def _is_attributable(self, reports: TrialReports, control: ControlGroup | None, expected: float) -> bool:
        current = reports.current
        intervals = ((current.first, current.previous), (current.previous, current.newest))
        return all(self.measure_interval(*pair).mean > expected + self.max_increase for pair in intervals)


class SharedWorkerCheck(DeadlineCheck):
    """A slow hub model also delays the towers that do not run it yet, so only a tower's own past is a baseline."""

    def _predict_value(self, reports: TrialReports, control: ControlGroup | None) -> float | None:
        return self.measure_generation(reports.baseline).mean if reports.baseline else 0.0


@dataclass(frozen=True)
class LowConfidenceCheck(TowerCheck):
    event_counters: Sequence[str] = ("low_confidence_total",)
    size_counters: Sequence[str] = ("decisions_total",)
    calibrated_share: float = 0.0
    has_predecessor: bool = True

    def has_risen(self, reports: TrialReports) -> bool:
        """Return whether the tower escalates more than under the baseline, beyond what its replay explains."""
        baseline = self.measure_generation(reports.baseline or reports.current).mean
        baseline += _read_replay(reports.current.newest).mean
        recent = self.measure_interval(reports.current.previous, reports.current.newest)
        return recent.mean - _compute_margin(recent) > max(baseline, self.calibrated_share) + self.max_increase / 2

    def measure_generation(self, reports: NodeReports) -> Sample:
        return _count_since_activation(reports.newest)

    def _predict_value(self, reports: TrialReports, control: ControlGroup | None) -> float | None:
        expected = super()._predict_value(reports, control)
        return None if expected is None else max(expected, self.calibrated_share)

    def _measure_final_interval(self, before: NodeReports, after: TrialReports) -> Sample:
        """This interval ends exactly at the activation."""
        first = after.current.first
        if before.boot_id != first.boot_id or not after.follows_baseline:
            return super()._measure_final_interval(before, after)
        at_activation = self._read_totals(first).subtract(_count_since_activation(first))
        sample = at_activation.subtract(self._read_totals(before.newest))
        return sample if sample.size >= MIN_SAMPLE_SIZE else at_activation.subtract(self._read_totals(before.previous))

    def _get_default_baseline(self, reports: TrialReports) -> float | None:
        return self.calibrated_share if self.has_predecessor else None

    def _is_attributable(self, reports: TrialReports, control: ControlGroup | None, expected: float) -> bool:
        """A replay against the baseline decides. Without one, the rise must be a single step at the activation."""
        current = reports.current
        replay = _read_replay(current.newest)
        if replay.size >= MIN_SAMPLE_SIZE and (replay.mean > self.max_increase / 2 or reports.has_baseline_replay):
            return replay.mean > self.max_increase / 2
        if current.previous.generation_decisions < MIN_SAMPLE_SIZE or is_replay_awaited(current):
            return False  # The replay of the new rows may still follow.
        initial = _count_since_activation(current.first)
        later = self.measure_interval(current.first, current.newest)
        if not later.size or initial.mean + _compute_margin(initial) < expected + 0.75 * (later.mean - expected):
            return False
        if control or not (before := reports.baseline):
            return True
        final = self._measure_final_interval(before, reports)
        return final.mean - _compute_margin(final) <= self.measure_generation(before).mean


@dataclass(frozen=True)
class LossCheck(TowerCheck):
    """The log loss of the tower model on reported outcomes. Its limit is relative to the expected loss."""

    fleet_loss: float | None = None
    """The baseline's loss on all towers, for a tower that has none of its own."""
    needs_own_baseline: bool = False
    """Set if towers vote by region, because one region's loss says nothing about another's."""

    def find_regression(self, reports: TrialReports, control: ControlGroup | None) -> tuple[float, float] | None:
        sample, before = self.measure_generation(reports.current), reports.baseline
        rise, control_loss = (control.rise, control.value) if control else (0.0, 0.0)
        if before and (baseline := self.measure_generation(before)).size >= MIN_SAMPLE_SIZE:
            expected = max(baseline.mean + rise, self._measure_final_interval(before, reports).mean)
            return self.compare_loss(sample, expected, baseline.size)
        baseline = sum_losses(reports.current.newest.previous_scores)
        if reports.follows_baseline and baseline.size >= MIN_SAMPLE_SIZE:
            # A site that has restarted has missed the controls' earlier rise, which their loss includes.
            return self.compare_loss(sample, max(baseline.mean + rise, control_loss), baseline.size)
        other_loss = control.value if control else self.fleet_loss
        return None if other_loss is None or self.needs_own_baseline else self.compare_loss(sample, other_loss)

    def compare_loss(
        self, sample: Sample, expected: float, baseline_size: float = math.inf
    ) -> tuple[float, float] | None:
        """`expected` was measured on `baseline_size` outcomes.

        The variance of a calibrated model's row losses is about their mean. That of a wrong one is larger.
        """
        if min(sample.size, baseline_size) < MIN_SAMPLE_SIZE:
            return None
        means_and_sizes = (sample.mean, sample.size), (expected, baseline_size)
        variance = sum(max(mean * (1 + mean), 0.1) / size for mean, size in means_and_sizes)
        limit = (1 + self.max_increase) * expected + 3 * math.sqrt(variance)
        return (sample.mean, expected) if sample.mean > limit else None

    def measure_generation(self, reports: NodeReports) -> Sample:
        return self._read_totals(reports.newest)

    def _read_totals(self, report: NodeReport) -> Sample:
        return sum_losses(report.scores)


@dataclass(frozen=True)
class CostCheck(TowerCheck):
    """The realized cost of the tower model's actions, against that of the baseline's on the same outcomes."""

    decision_type: DecisionType = DecisionType.HANDOFF
    tower_deviation: float = 0.0

    def measure_interval(self, earlier: NodeReport, later: NodeReport) -> Sample:
        return Sample(0, 0)  # Both generations answer the same rows, so control towers add nothing.

    def find_regression(self, reports: TrialReports, control: ControlGroup | None) -> tuple[float, float] | None:
        comparisons = tuple(
            item for item in read_comparisons(reports, self.tower_deviation) if item.decision_type == self.decision_type
        )
        if (item := find_regression(comparisons, self.max_increase)) is None:
            return None
        return item.cost_sum / max(item.row_count, 1), item.reference_sum / max(item.row_count, 1)


def read_comparisons(reports: TrialReports, tower_deviation: float) -> Comparisons:
    """Return the tower's cost comparisons, if they are with the trial's baseline.

    `tower_deviation` is the sampling error from the choice of the tower, as a share of the baseline's cost.
    """
    comparisons = reports.current.newest.cost_comparisons if reports.has_baseline_replay else None
    return tuple(
        replace(item, variance=item.variance + (tower_deviation * item.reference_sum) ** 2)
        for item in comparisons or ()
    )


def is_comparison_awaited(reports: TrialReports) -> bool:
    """Return whether the tower receives outcomes, and has yet to compare both generations on enough of them."""
    report = reports.current.newest
    has_outcomes = any(sum_losses(scores).size for scores in (report.scores, report.previous_scores))
    if report.cost_comparisons is None or not (has_outcomes and reports.has_baseline_replay):
        return False
    row_count = sum(item.row_count for item in report.cost_comparisons if not item.uses_reference_costs)
    return row_count < MIN_SAMPLE_SIZE and reports.current.report_count <= MAX_REPLAY_WAIT_REPORT_COUNT


def is_replay_awaited(tower: NodeReports) -> bool:
    """Return whether the tower is about to run the baseline on its requests. It neither passes nor fails until then."""
    report = tower.newest
    is_pending = report.is_baseline_loading or (report.replayed_baseline > 0 and report.replayed_rows < MIN_SAMPLE_SIZE)
    return is_pending and tower.report_count <= MAX_REPLAY_WAIT_REPORT_COUNT


def is_slower(load: LoadReport, baseline: LoadReport) -> bool:
    return (
        load.rows_per_s * MIN_SLOWDOWN_RATIO < baseline.rows_per_s
        or load.min_latency_ms > MIN_SLOWDOWN_RATIO * baseline.min_latency_ms + 1
    )


def find_speed_problem(load: LoadReport, escalations_per_s: float) -> str | None:
    """Return why two machines like this one cannot answer a hub's `escalations_per_s` in time, if they cannot."""
    if load.min_latency_ms > MAX_HUB_LATENCY_MS:
        return f"a call of the hub model takes {load.min_latency_ms:.0f} ms; the limit is {MAX_HUB_LATENCY_MS:.0f} ms"
    if 2 * load.rows_per_s < escalations_per_s:
        return (
            f"a machine computes {load.rows_per_s:.0f} rows/s of the hub model; "
            f"two machines must carry {escalations_per_s:.0f} rows/s"
        )
    return None


def find_slack_problem(
    load: LoadReport, baseline: LoadReport | None, escalations_per_s: float, round_trips_ms: Sequence[int]
) -> str | None:
    """Return why towers with `round_trips_ms` would get late answers with `load` and not with `baseline`, if so."""
    required_ms = _predict_response_ms(load, escalations_per_s)
    baseline_ms = _predict_response_ms(baseline, escalations_per_s) if baseline and not baseline.error else 0
    deadline_ms = FALLBACK_AGE_NS / 1e6
    all_slacks_ms = (HUB_SLACK_SHARE * (deadline_ms - round_trip_ms) for round_trip_ms in round_trips_ms)
    slacks_ms = [slack_ms for slack_ms in all_slacks_ms if baseline_ms < slack_ms < required_ms]
    if len(slacks_ms) <= MAX_LATE_TOWER_SHARE * len(round_trips_ms) or len(slacks_ms) < min(2, len(round_trips_ms)):
        return None
    return (
        f"an answer takes up to {required_ms:.0f} ms at {escalations_per_s:.0f} rows/s; "
        f"the links of {len(slacks_ms)} of {len(round_trips_ms)} towers leave at most {max(slacks_ms):.0f} ms"
    )


def _predict_response_ms(load: LoadReport, escalations_per_s: float) -> float:
    """Return the duration of two consecutive large calls while two machines share `escalations_per_s`.

    A call computes the rows that arrived during the previous one. A large call has two standard deviations more.
    """
    row_ms = min(load.row_ms, load.min_latency_ms)
    fixed_ms = load.min_latency_ms - row_ms
    # At `rows_per_s`, the rows take all of a call of HUB_CALL_S except its fixed part.
    utilization = escalations_per_s / 2 / max(load.rows_per_s, 1) * max(1 - fixed_ms / (1000 * HUB_CALL_S), 0)
    if utilization >= 1:
        return math.inf
    mean_call_ms = FIXED_COST_MARGIN * fixed_ms / (1 - utilization)
    return 2 * (mean_call_ms + row_ms + 2 * math.sqrt(max(utilization * mean_call_ms * row_ms, 0)))


def sum_losses(scores: Scores) -> Sample:
    return Sample(sum(head.loss_sum for head in scores), sum(sum(head.label_counts) for head in scores))


def _count_since_activation(report: NodeReport) -> Sample:
    return Sample(report.generation_low_confidence, report.generation_decisions)


def _read_replay(report: NodeReport) -> Sample:
    return Sample(report.replayed_low_confidence_increase, report.replayed_rows)


def _compute_margin(sample: Sample) -> float:
    """Return two standard errors of a share (Agresti and Coull), which stay positive for shares of 0 and 1."""
    size = max(sample.size, 0) + 4
    share = min((sample.total + 2) / size, 1)
    return 2 * math.sqrt(share * (1 - share) / size)
