"""Turns the hosts' decision counts into shares, percentiles and time series."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from cellcascade.client import FallbackReason
from cellcascade.lab.checker.decisions import LATENCY_EDGES_MS, Counts
from cellcascade.lab.checker.host_summary import HostSummary
from cellcascade.lab.report.fields import DriftRecovery, Timeline
from cellcascade.lab.scenario.expectation import ALL_TOWERS


class DecisionFigures:
    def __init__(self, summaries: Sequence[HostSummary], selection: str = ALL_TOWERS) -> None:
        self._counts: Counts = {}
        self._generations: dict[int, set[int]] = {}
        for summary in summaries:
            selected = summary.counts if selection == ALL_TOWERS else summary.selection_counts.get(selection, {})
            for name, counts in selected.items():
                self._counts[name] = np.array(counts, np.int64) + self._counts.get(name, 0)
            for second, generation in summary.generation_seconds:
                self._generations.setdefault(second, set()).add(generation)
        self._seconds = range(len(self._counts["decided"]))

    def get_total(self, name: str, seconds: slice = slice(None)) -> int:
        return int(self._counts[name][seconds].sum())

    def compute_share(self, part: str, whole: str, seconds: slice = slice(None)) -> float | None:
        return compute_ratio(self.get_total(part, seconds), self.get_total(whole, seconds))

    def compute_rate(self, name: str, seconds: slice) -> float:
        return float(self._counts[name][seconds].mean())

    def compute_series(self, part: str, whole: str) -> list[float | None]:
        return [self.compute_share(part, whole, slice(second, second + 1)) for second in self._seconds]

    def compute_p999_ms(self, name: str, seconds: slice = slice(None)) -> float | None:
        return _compute_p999_ms(self._get_histograms(name)[seconds].sum(axis=0))

    def count_fallbacks(self) -> dict[str, int]:
        return {reason.name.lower(): int(self._counts["fallbacks"][reason]) for reason in FallbackReason if reason}

    def measure_drift_recovery(self, drift_times_s: Sequence[float]) -> list[DriftRecovery]:
        starts = [round(time_s) for time_s in drift_times_s]
        recoveries = []
        for start, end in zip(starts, [*starts[1:], len(self._seconds)], strict=False):
            windows = slice(max(start - 5, 0), start), slice(start, start + 2), slice(max(end - 5, start), end)
            recoveries.append(DriftRecovery(start, *(self.compute_share("correct", "decided", w) for w in windows)))
        return recoveries

    def build_timeline(self, link_ratios: dict[str, list[float]]) -> Timeline:
        padding = [0.0] * len(self._seconds)
        return Timeline(
            decision_count=self._counts["decided"].tolist(),
            low_confidence_count=self._counts["low_confidence"].tolist(),
            on_time_count=self._counts["on_time"].tolist(),
            fallback_count=self._counts.get("fallback", np.zeros(0, np.int64)).tolist(),
            unavailable_count=self._counts["unavailable"].tolist(),
            accuracy=self.compute_series("correct", "decided"),
            local_p999_ms=list(map(_compute_p999_ms, self._get_histograms("local_latency"))),
            escalated_p999_ms=list(map(_compute_p999_ms, self._get_histograms("escalated_latency"))),
            min_generation=[min(self._generations.get(second, ()), default=None) for second in self._seconds],
            max_generation=[max(self._generations.get(second, ()), default=None) for second in self._seconds],
            link_budget_ratio={name: (ratios + padding)[: len(padding)] for name, ratios in link_ratios.items()},
        )

    def _get_histograms(self, name: str) -> NDArray[np.int64]:
        return self._counts[name].reshape(-1, len(LATENCY_EDGES_MS))


def compute_ratio(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None


def _compute_p999_ms(histogram: NDArray[np.int64]) -> float | None:
    """Return the upper edge of the bin that holds the 99.9th percentile."""
    totals = np.cumsum(histogram)
    return round(float(LATENCY_EDGES_MS[np.searchsorted(totals, 0.999 * totals[-1])]), 1) if totals[-1] else None
