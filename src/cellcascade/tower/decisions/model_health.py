"""Detects a tower model that cannot answer valid rows. This module performs no I/O."""

import numpy as np

from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import DecisionType

_MAX_CONSECUTIVE_FAILURES = 16
_FAILURE_MEMORY_NS = 10_000_000_000
"""A client that follows readiness stops sending, so failures must expire without a success."""


class ModelHealth:
    """The constructor blocks. It tests each decision type with one row of defaults and zeros."""

    def __init__(self, model: ServedModel) -> None:
        decision_types = np.array(list(model.class_counts), np.uint8)
        features = np.tile(np.nan_to_num(model.schema.default_row), (len(decision_types), 1))
        with np.errstate(invalid="ignore"):
            _, confidence, _ = model.gate.evaluate_tower(model.compute_test_logits(features), decision_types, features)
        self._generation = model.generation
        self._unverified_types = set(decision_types[np.isnan(confidence)].tolist())
        """The decision types that failed the test, and have not answered a request since."""
        self._failures: dict[int, tuple[int, int]] = {}
        """The number of consecutive failures and the time of the last, by decision type."""
        self.suspect_types = set(self._unverified_types)
        """The decision types for which the caller reports a success."""

    def record_success(self, decision_type: int) -> None:
        self._failures.pop(decision_type, None)
        self._unverified_types.discard(decision_type)
        self.suspect_types.discard(decision_type)

    def record_failure(self, decision_type: int, now_ns: int) -> None:
        self.suspect_types.add(decision_type)
        self._failures[decision_type] = self._failures.get(decision_type, (0, 0))[0] + 1, now_ns

    def describe_failures(self, now_ns: int) -> dict[int, str]:
        """Return an explanation for each decision type that the model cannot answer."""
        failing_types = self._unverified_types | {
            decision_type
            for decision_type, (count, time_ns) in self._failures.items()
            if count >= _MAX_CONSECUTIVE_FAILURES and now_ns - time_ns < _FAILURE_MEMORY_NS
        }
        return {
            key: f"the tower model of generation {self._generation} fails on valid {DecisionType(key).label} rows"
            for key in sorted(failing_types)
        }
