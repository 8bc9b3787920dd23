"""The confidence gate: calibrated probabilities, which rows escalate, and the action of each answer."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from cellcascade.model.schema import Schema
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.spec import DecisionType, Floats, Gate, Head

_ZERO, _ONE = np.zeros((), np.float32), np.ones((), np.float32)  # NumPy converts a Python number on every call.


class ConfidenceGate:
    """Applies one generation's gates. Confidence and thresholds are compared as float32, as clients receive them.

    The confidence is `1 - (1 - margin) * exp(min(score, 0))`. The margin is the difference between the two highest
    tower probabilities. The score is the output of the gate's linear scorer, or 0 without one.
    """

    def __init__(self, heads: Sequence[Head], gates: Sequence[Gate], schema: Schema | None = None) -> None:
        self._tower = HeadSoftmax(heads, {gate.decision_type: gate.tower_temperature for gate in gates})
        self._hub = HeadSoftmax(heads, {gate.decision_type: gate.hub_temperature for gate in gates})
        self.class_count = self._tower.class_count
        self.thresholds = np.zeros(len(DecisionType), np.float32)
        self._tower_weights = np.zeros((len(DecisionType), 1), np.float32)
        scorers = np.zeros((len(DecisionType), max(1, *(len(gate.scorer) // 4 for gate in gates))), np.float32)
        for gate in gates:
            self.thresholds[gate.decision_type] = gate.threshold
            self._tower_weights[gate.decision_type] = 1 - gate.hub_weight
            if gate.scorer:
                scorers[gate.decision_type] = np.frombuffer(gate.scorer, "<f4")
        self._scorer_weights, self._scorer_biases = scorers[:, :-1].copy(), scorers[:, -1].copy()
        self._action_costs = _build_action_costs(heads, schema, self.class_count)

    def evaluate_tower(
        self, logits: Floats, decision_types: NDArray[np.uint8], features: Floats
    ) -> tuple[Floats, Floats, NDArray[np.bool_]]:
        """Return each row's probabilities, its confidence, and whether that is below its threshold.

        The confidence is NaN if the row's logits have no softmax.
        """
        probabilities = self._tower.compute_probabilities(logits, decision_types)
        ranked = probabilities.copy()
        ranked.sort()
        confidence = ranked[:, -1] - ranked[:, -2]
        if self._scorer_weights.size:
            scores = np.vecdot(features, self._scorer_weights.take(decision_types, axis=0))
            scores += self._scorer_biases.take(decision_types)
            confidence -= _ONE
            confidence *= np.exp(np.minimum(scores, _ZERO))
            confidence += _ONE
        return probabilities, confidence, confidence < self.thresholds.take(decision_types)

    def compute_hub_probabilities(self, logits: Floats, decision_types: NDArray[np.uint8]) -> Floats:
        return self._hub.compute_probabilities(logits, decision_types)

    def blend_probabilities(
        self, tower_probabilities: Floats, hub_probabilities: Floats, decision_types: NDArray[np.uint8]
    ) -> Floats:
        """Return the probabilities of escalated decisions."""
        tower_weights = self._tower_weights.take(decision_types, axis=0)
        return hub_probabilities + tower_weights * (tower_probabilities - hub_probabilities)

    def choose_actions(self, probabilities: Floats, decision_types: NDArray[np.uint8]) -> NDArray[np.uint8]:
        """Return each row's action of least expected cost. Without action costs, that is the most probable class."""
        if self._action_costs is None:
            actions: NDArray[np.intp] = probabilities.argmax(axis=1)
        else:
            actions = np.vecdot(self._action_costs.take(decision_types, axis=0), probabilities[:, None]).argmin(axis=1)
        return actions.astype(np.uint8)


def _build_action_costs(heads: Sequence[Head], schema: Schema | None, class_count: int) -> Floats | None:
    """Return the costs by decision type, action and label, or None if `schema` has none."""
    if schema is None or not any(output.action_costs for output in schema.outputs):
        return None
    costs = np.full((len(DecisionType), class_count, class_count), 1e30, np.float32)  # Padding is never chosen.
    for head in heads:
        head_costs = schema.get_output(head.decision_type.label).action_costs or -np.eye(head.class_count)
        costs[head.decision_type, : head.class_count, : head.class_count] = np.transpose(head_costs)
    return costs
