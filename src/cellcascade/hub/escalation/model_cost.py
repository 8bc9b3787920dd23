"""Predicts the duration of a hub worker's model calls. This module performs no I/O."""

from collections.abc import Callable, Iterable
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from cellcascade.hub.escalation.request_batch import GenerationRows
from cellcascade.model.serving.served_model import ServedModel

_KERNEL_ROWS = 12
"""ONNX Runtime's matrix kernels take 12, 6 or 4 rows at a time. Any remainder reads the weights once more."""
_CALIBRATION_ROWS = 2 * _KERNEL_ROWS
_CALIBRATION_CALL_COUNT = 3
_MAX_FIXED_COST_ROWS = 100
"""Bounds the error of a calibration during which the CPU changes speed."""
_MIN_ROW_S = 1e-9
_MIN_SLOWDOWN = 0.1
_MAX_ERROR_S = 0.01
"""A longer delay is a stall, which does not predict the next call."""
_DECAY_PER_SAMPLE = 0.8


class ModelCost(NamedTuple):
    fixed_s: float
    """The part of a call that does not depend on its row count, mostly reading the weights."""
    row_s: float

    def count_rows(self, duration_s: float) -> int:
        """Return how many rows one call computes in about `duration_s`."""
        row_count = int((duration_s - self.fixed_s) / self.row_s)
        return round(row_count / _KERNEL_ROWS) * _KERNEL_ROWS if row_count > 2 * _KERNEL_ROWS else row_count


class CostEstimator:
    """Each model's CPU time is measured once. One running factor adds CPU quotas, preemption and changes in speed."""

    def __init__(self, get_cpu_time_s: Callable[[], float]) -> None:
        self._get_cpu_time_s = get_cpu_time_s
        self._cpu_costs: WeakKeyDictionary[ServedModel, ModelCost] = WeakKeyDictionary()
        self._slowdown = 1.0
        self._sampled_cpu_s = 0.0

    def calibrate_model(self, model: ServedModel) -> ModelCost:
        """Return the CPU time of `model`. The first call measures it, and must precede the model's first request."""
        if model not in self._cpu_costs:
            batch_s, single_s = self._time_call(model, _CALIBRATION_ROWS), self._time_call(model, 1)
            row_s = max((batch_s - single_s) / (_CALIBRATION_ROWS - 1), single_s / _MAX_FIXED_COST_ROWS, _MIN_ROW_S)
            self._cpu_costs[model] = ModelCost(max(single_s - row_s, 0), row_s)
        return self._cpu_costs[model]

    def predict_cost(self, groups: Iterable[GenerationRows], row_count: int) -> ModelCost:
        """Return the elapsed time of one call for each of `groups`, and the mean of their `row_count` rows."""
        fixed_s = rows_s = 0.0
        for group in groups:
            if count := len(group.features):
                cost = self._cpu_costs[group.model]
                fixed_s += cost.fixed_s
                rows_s += cost.row_s * count
        return ModelCost(fixed_s * self._slowdown, rows_s * self._slowdown / row_count)

    def record_duration(self, cost: ModelCost, row_count: int, elapsed_s: float) -> None:
        """`cost` is the latest result of `predict_cost`. A sample's weight is proportional to its CPU time."""
        predicted_s = cost.fixed_s + row_count * cost.row_s
        self._sampled_cpu_s = _DECAY_PER_SAMPLE * self._sampled_cpu_s + predicted_s / self._slowdown
        self._slowdown = max(
            self._slowdown + min(elapsed_s - predicted_s, _MAX_ERROR_S) / self._sampled_cpu_s, _MIN_SLOWDOWN
        )

    def _time_call(self, model: ServedModel, row_count: int) -> float:
        """Return the least CPU time of a few calls. The first calls of each size allocate memory."""
        features, durations_s = np.ones((row_count, model.feature_count), np.float32), []
        for _ in range(_CALIBRATION_CALL_COUNT):
            start_s = self._get_cpu_time_s()
            model.compute_logits(features)
            durations_s.append(self._get_cpu_time_s() - start_s)
        return min(durations_s)
