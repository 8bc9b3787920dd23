"""Judges a canary generation from the towers' low-confidence counts. This module does no I/O.

Towers differ, and radio conditions change for all of them at once. The test is therefore a difference in differences:
the rise on the canary towers over their own earlier share, less the rise on the other towers in the same interval.
"""

import math
from collections.abc import Iterable, Mapping
from typing import Literal, NamedTuple

from cellcascade.config.release import ReleaseSettings
from cellcascade.telemetry.messages import NodeReport

MIN_BASELINE_DECISIONS = 200
"""A tower with fewer earlier decisions is compared with the fleet's earlier share."""


class Verdict(NamedTuple):
    action: Literal["wait", "release", "roll_back"]
    decision_count: int
    """Decisions that towers made with the canary generation."""
    increase: float
    """The rise of the low-confidence share that is attributed to the canary generation."""


class _Counts(NamedTuple):
    decisions: int
    low_confidence: int


class CanaryTrial:
    def __init__(self, generation: int, is_learned: bool, default_share: float, now_s: float) -> None:
        """`default_share` is the expected low-confidence share if no tower has reported on an earlier generation."""
        self.generation = generation
        self._is_learned = is_learned
        self._default_share = default_share
        self._started_s = now_s
        self._evidence_since_s: float | None = None
        self._baselines: dict[str, NodeReport] = {}
        """Each tower's first report on an earlier generation."""
        self._canary_counts: dict[str, _Counts] = {}
        self._control_counts: dict[str, _Counts] = {}

    def add_reports(self, reports: Mapping[str, NodeReport]) -> None:
        for tower_id, report in reports.items():
            if report.generation == self.generation:
                self._canary_counts[tower_id] = _get_counts(report)
                self._control_counts.pop(tower_id, None)
                continue
            baseline = self._baselines.get(tower_id)
            if baseline is None or (baseline.boot_id, baseline.generation) != (report.boot_id, report.generation):
                baseline = self._baselines[tower_id] = report
            self._control_counts[tower_id] = _Counts(
                report.generation_decisions - baseline.generation_decisions,
                report.generation_low_confidence - baseline.generation_low_confidence,
            )

    def compute_verdict(self, settings: ReleaseSettings, now_s: float) -> Verdict:
        fleet_share = _compute_share(map(_get_counts, self._baselines.values()), self._default_share)
        decision_count, canary_rise = self._measure_rise(self._canary_counts, fleet_share)
        control_count, control_rise = self._measure_rise(self._control_counts, fleet_share)
        increase = canary_rise - (max(control_rise, 0) if control_count >= settings.canary_min_decisions else 0)
        if decision_count < settings.canary_min_decisions:
            timeout_s = settings.canary_timeout_s
            if self._is_learned:
                timeout_s = min(timeout_s, settings.generation_period_s / 2)
            deadline_s = self._started_s + timeout_s
            margin = 1 / math.sqrt(max(decision_count, 1))  # At least two standard errors of a share.
            # A learned generation is a small validated step. An import can be anything, so it must prove itself.
            if now_s >= deadline_s and (not self._is_learned or increase - margin > settings.canary_max_increase):
                return Verdict("roll_back", decision_count, increase)
        elif increase > settings.canary_max_increase:
            return Verdict("roll_back", decision_count, increase)
        else:
            if self._evidence_since_s is None:
                self._evidence_since_s = now_s
            deadline_s = self._evidence_since_s + min(settings.canary_duration_s, settings.generation_period_s / 4)
        return Verdict("release" if now_s >= deadline_s else "wait", decision_count, increase)

    def _measure_rise(self, counts_by_tower: dict[str, _Counts], fleet_share: float) -> tuple[int, float]:
        """Return the group's decision count, and its low-confidence share less the share that its baselines predict."""
        decision_count, excess = 0, 0.0
        for tower_id, counts in counts_by_tower.items():
            baseline = self._baselines.get(tower_id)
            expected_share = _compute_share([_get_counts(baseline)] if baseline else [], fleet_share)
            decision_count += counts.decisions
            excess += counts.low_confidence - expected_share * counts.decisions
        return decision_count, excess / max(decision_count, 1)


def _get_counts(report: NodeReport) -> _Counts:
    return _Counts(report.generation_decisions, report.generation_low_confidence)


def _compute_share(all_counts: Iterable[_Counts], default: float) -> float:
    decisions = low_confidence = 0
    for counts in all_counts:
        decisions += counts.decisions
        low_confidence += counts.low_confidence
    return low_confidence / decisions if decisions >= MIN_BASELINE_DECISIONS else default
