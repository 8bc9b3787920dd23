"""The rows that one tower's client sends. They are drawn before the load starts."""

import math
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from cellcascade.admin.training_data.radio import CURRENT_FEATURE_COUNT, RadioSimulator
from cellcascade.admin.training_data.traces import TraceWorkload
from cellcascade.admin.training_data.workload import Workload
from cellcascade.errors import InputError
from cellcascade.lab.scenario.file import Scenario
from cellcascade.model.format.rows import concatenate_rows
from cellcascade.protocol.client import Records, build_outcomes, build_requests

MIN_POOL_ROWS = 256
MAX_OUTCOME_POOL_ROWS = 16_384


def create_workload(scenario: Scenario, traces_directory: Path | None) -> Workload:
    feature_count = scenario.load.feature_count
    if scenario.load.source == "radio":
        return RadioSimulator(feature_count, min(feature_count, CURRENT_FEATURE_COUNT), scenario.load.class_count)
    if traces_directory is None:
        raise InputError(f'scenario {scenario.name!r} has load.source = "traces"; pass --traces with their directory')
    if any(phase.drift for phase in scenario.phases):
        raise InputError('a phase sets drift, which needs load.source = "radio"')
    return TraceWorkload(traces_directory)


class RowPool:
    """Request rows and outcome rows for each drift level. The two are disjoint, so no model trains on a request."""

    def __init__(self, workload: Workload, scenario: Scenario, tower_index: int, decisions_per_s: float) -> None:
        settings = scenario.load
        self.feature_count = workload.hub_feature_count
        self._drifts = list(dict.fromkeys(phase.drift for phase in scenario.phases))
        request_count = max(MIN_POOL_ROWS, math.ceil(decisions_per_s * scenario.duration_s))
        self._rows_per_drift = min(settings.pool_row_count, request_count)
        rows = concatenate_rows(
            [
                workload.draw_evaluation_rows(self._rows_per_drift, 2 * scenario.seed, tower_index, drift)
                for drift in self._drifts
            ]
        )
        self.requests = build_requests(0, 0, rows.decision_types, rows.features)
        self.labels = rows.labels
        self.is_low_confidence = np.zeros(len(rows), bool)
        """What the tower's latest decision on each row showed. It follows the generations without a model copy."""
        self._outcomes = {drift: _draw_outcomes(workload, scenario, tower_index, drift) for drift in self._drifts}
        self._outcome_count = 0

    def choose_requests(
        self, random: np.random.Generator, row_count: int, drift: float, low_confidence_share: float | None
    ) -> NDArray[np.int64]:
        """Return the indices of `row_count` request rows."""
        start = self._drifts.index(drift) * self._rows_per_drift
        indices = random.integers(self._rows_per_drift, size=row_count)
        if low_confidence_share is not None:
            is_low = self.is_low_confidence[start : start + self._rows_per_drift]
            should_be_low = random.random(row_count) < low_confidence_share
            for value in (False, True):
                slots = np.flatnonzero(should_be_low == value)
                if len(candidates := np.flatnonzero(is_low == value)):
                    indices[slots] = candidates[random.integers(len(candidates), size=len(slots))]
        return start + indices

    def take_outcomes(self, row_count: int, drift: float) -> Records:
        """Return the next outcome records. They are never chosen by confidence, since the core calibrates on them."""
        indices = self._outcome_count + np.arange(row_count)
        self._outcome_count += row_count
        return self._outcomes[drift].take(indices, mode="wrap")


def _draw_outcomes(workload: Workload, scenario: Scenario, tower_index: int, drift: float) -> Records:
    duration_s = sum(phase.duration_s for phase in scenario.phases if phase.drift == drift)
    row_count = min(MAX_OUTCOME_POOL_ROWS, int(scenario.load.outcomes_per_s * duration_s) + 1)
    if scenario.load.source == "traces":
        rows = workload.draw_training_rows(row_count, (scenario.seed << 20) + tower_index + 1)
    else:
        rows = workload.draw_evaluation_rows(row_count, 2 * scenario.seed + 1, tower_index, drift)
    return build_outcomes(rows.decision_types, rows.labels, rows.features)
