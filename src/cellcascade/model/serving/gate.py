"""The confidence gate: calibrated probabilities, and which rows escalate."""

from array import array
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.spec import DecisionType, Floats, Gate, Head


class ConfidenceGate:
    """Applies one generation's gates. Confidence and thresholds are compared as float32, as clients receive them."""

    def __init__(self, heads: Sequence[Head], gates: Sequence[Gate]) -> None:
        self._tower = HeadSoftmax(heads, {gate.decision_type: gate.tower_temperature for gate in gates})
        self._hub = HeadSoftmax(heads, {gate.decision_type: gate.hub_temperature for gate in gates})
        self.class_count = self._tower.class_count
        self.thresholds = np.zeros(len(DecisionType), np.float32)
        for gate in gates:
            self.thresholds[gate.decision_type] = gate.threshold
        self._row_thresholds: list[float] = self.thresholds.tolist()

    def evaluate_tower(
        self, logits: Floats, decision_types: NDArray[np.uint8]
    ) -> tuple[Floats, Floats, NDArray[np.bool_]]:
        """Return each row's probabilities, its confidence, and whether that is below its threshold."""
        probabilities = self._tower.compute_probabilities(logits, decision_types)
        confidence = compute_confidence(probabilities)
        return probabilities, confidence, confidence < self.thresholds.take(decision_types)

    def evaluate_tower_row(self, logits: Sequence[float], decision_type: int) -> tuple[list[float], float, bool]:
        """The form of `evaluate_tower` for a single row."""
        probabilities, confidence = self._tower.compute_row(logits, decision_type)
        threshold = self._row_thresholds[decision_type]
        return probabilities, confidence, confidence < threshold and array("f", (confidence,))[0] < threshold

    def compute_hub_probabilities(self, logits: Floats, decision_types: NDArray[np.uint8]) -> Floats:
        return self._hub.compute_probabilities(logits, decision_types)


def compute_confidence(probabilities: Floats) -> Floats:
    """Return the margin between the two highest probabilities of each row."""
    ranked = np.sort(probabilities, axis=1)
    return ranked[:, -1] - ranked[:, -2]
