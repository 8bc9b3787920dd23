"""Turns the hosts' decision counts into shares, percentiles and time series."""

from collections.abc import Iterable, Mapping, Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from cellcascade.client import FallbackReason
from cellcascade.lab.checker.decisions import LATENCY_EDGES_MS, Counts
from cellcascade.lab.report.fields import DriftRecovery, ExpectationRow, IntervalRow, Timeline
from cellcascade.lab.scenario.expectation import Expectation
from cellcascade.telemetry.escalations import MISS_CAUSES, STAGES, summarize_histograms

_SHARES = {
    "on_time_share": ("on_time", "low_confidence"),
    "connected_on_time_share": ("connected_on_time", "connected_low_confidence"),
    "low_confidence_share": ("low_confidence", "decided"),
    "answered_share": ("answered", "requested"),
    "shed_share": ("shed", "requested"),
    "accuracy": ("correct", "decided"),
}
_LATENCIES = {"local_p999_ms": "local_latency", "escalated_p999_ms": "escalated_latency"}
_RATES = {"on_time_rows_per_s": "on_time", "computed_rows_per_s": "computed"}
DECISION_FIGURES = {*_SHARES, *_LATENCIES, *_RATES}


class DecisionFigures:
    def __init__(self, counts: Counts) -> None:
        self._counts = counts
        self._seconds = range(len(counts["decided"]))

    def check_expectation(self, expectation: Expectation) -> ExpectationRow:
        """The figure must be one of DECISION_FIGURES."""
        seconds = slice(expectation.start_s, expectation.end_s)
        if expectation.figure in _SHARES:
            value = self.compute_share(*_SHARES[expectation.figure], seconds)
        elif expectation.figure in _LATENCIES:
            value = self.compute_p999_ms(_LATENCIES[expectation.figure], seconds)
        else:
            value = float(self._counts[_RATES[expectation.figure]][seconds].mean())
        return ExpectationRow(str(expectation), value, expectation.is_met_by(value))

    def list_intervals(self, group: str, edges_s: Sequence[int]) -> list[IntervalRow]:
        """Return the whole load, followed by each interval between `edges_s`."""
        intervals = dict.fromkeys([(0, len(self._seconds)), *pairwise(edges_s)])
        return [self.build_interval(group, start_s, end_s) for start_s, end_s in intervals]

    def build_interval(self, group: str, start_s: int, end_s: int) -> IntervalRow:
        seconds = slice(start_s, end_s)
        return IntervalRow(
            group=group,
            start_s=start_s,
            end_s=end_s,
            low_confidence_count=self.get_total("low_confidence", seconds),
            on_time_count=self.get_total("on_time", seconds),
            on_time_share=self.compute_share("on_time", "low_confidence", seconds),
            escalated_p999_ms=self.compute_p999_ms("escalated_latency", seconds),
            steal_share=self.compute_share("steal_us", "sampled_us", seconds),
            round_trip_s=self.compute_share("round_trip", "gauge_weight", seconds),
            loss_ratio=self.compute_share("loss", "gauge_weight", seconds),
            worker_utilization=self.compute_share("worker_utilization", "gauge_weight", seconds),
            fallback_counts={reason: count for reason, count in self.count_fallbacks(seconds).items() if count},
            miss_causes=self.count_miss_causes(seconds),
            stage_times=summarize_histograms(
                self._get_table("stage_times")[seconds].sum(axis=0).reshape(len(STAGES), -1)
            ),
        )

    def get_total(self, name: str, seconds: slice = slice(None)) -> int:
        return int(self._counts[name][seconds].sum()) if name in self._counts else 0

    def compute_share(self, part: str, whole: str, seconds: slice = slice(None)) -> float | None:
        if whole not in self._counts:  # Virtual time has no steal time and no gauges.
            return None
        return compute_ratio(self.get_total(part, seconds), self.get_total(whole, seconds))

    def compute_series(self, part: str, whole: str) -> list[float | None]:
        return [self.compute_share(part, whole, slice(second, second + 1)) for second in self._seconds]

    def compute_p999_ms(self, name: str, seconds: slice = slice(None)) -> float | None:
        return _compute_p999_ms(self._get_table(name)[seconds].sum(axis=0))

    def count_fallbacks(self, seconds: slice = slice(None)) -> dict[str, int]:
        counts = self._get_table("fallbacks")[seconds].sum(axis=0)
        return {reason.name.lower(): int(counts[reason]) for reason in FallbackReason if reason}

    def count_miss_causes(self, seconds: slice = slice(None)) -> dict[str, int]:
        counts = self._get_table("miss_causes")[seconds].sum(axis=0).tolist()
        return {cause: count for cause, count in zip(MISS_CAUSES, counts, strict=True) if count}

    def measure_drift_recovery(self, drift_times_s: Sequence[float]) -> list[DriftRecovery]:
        starts = [round(time_s) for time_s in drift_times_s]
        recoveries = []
        for start, end in zip(starts, [*starts[1:], len(self._seconds)], strict=False):
            windows = slice(max(start - 5, 0), start), slice(start, start + 2), slice(max(end - 5, start), end)
            recoveries.append(DriftRecovery(start, *(self.compute_share("correct", "decided", w) for w in windows)))
        return recoveries

    def build_timeline(
        self,
        link_ratios: dict[str, list[float]],
        generation_seconds: Iterable[tuple[int, int]],
        groups: Mapping[str, "DecisionFigures"],
    ) -> Timeline:
        generations: dict[int, set[int]] = {}
        for second, generation in generation_seconds:
            generations.setdefault(second, set()).add(generation)
        causes = zip(MISS_CAUSES, self._get_table("miss_causes").T.tolist(), strict=True)
        padding = [0.0] * len(self._seconds)
        return Timeline(
            decision_count=self._counts["decided"].tolist(),
            low_confidence_count=self._counts["low_confidence"].tolist(),
            on_time_count=self._counts["on_time"].tolist(),
            fallback_count=self._get_table("fallbacks").sum(axis=1).tolist(),
            unavailable_count=self._counts["unavailable"].tolist(),
            accuracy=self.compute_series("correct", "decided"),
            local_p999_ms=list(map(_compute_p999_ms, self._get_table("local_latency"))),
            escalated_p999_ms=list(map(_compute_p999_ms, self._get_table("escalated_latency"))),
            min_generation=[min(generations.get(second, ()), default=None) for second in self._seconds],
            max_generation=[max(generations.get(second, ()), default=None) for second in self._seconds],
            on_time_share={name: group.compute_series("on_time", "low_confidence") for name, group in groups.items()},
            miss_causes={cause: counts for cause, counts in causes if any(counts)},
            steal_share=self.compute_series("steal_us", "sampled_us"),
            link_budget_ratio={name: (ratios + padding)[: len(padding)] for name, ratios in link_ratios.items()},
        )

    def _get_table(self, name: str) -> NDArray[np.int64]:
        return self._counts[name].reshape(len(self._seconds), -1)


def compute_ratio(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None


def _compute_p999_ms(histogram: NDArray[np.int64]) -> float | None:
    """Return the upper edge of the bin that holds the 99.9th percentile."""
    totals = np.cumsum(histogram)
    return round(float(LATENCY_EDGES_MS[np.searchsorted(totals, 0.999 * totals[-1])]), 1) if totals[-1] else None
