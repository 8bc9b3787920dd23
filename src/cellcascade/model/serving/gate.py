"""The confidence gate: calibrated probabilities, which rows escalate, and the action of each answer.

The logic is in plain loops, which the array methods call. A tower evaluates a few rows with cold CPU caches, where
each NumPy call costs as much as several rows (journal/learned-gate.md).
"""

from array import array
from collections.abc import Iterable, Sequence
from math import exp, inf
from operator import mul
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellcascade.model.schema import Schema
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.spec import DecisionType, Floats, Gate, Head

_SLICE_ROWS = 128  # The lists of many rows would make the garbage collector slow.

TowerAnswer = tuple[list[float], float, int, bool]
"""The probabilities, the confidence, the action, and whether the confidence is below the threshold."""


class _HeadGate(NamedTuple):
    columns: slice
    padding: list[float]
    inverse_temperature: float
    scorer_bias: float
    threshold: float


class ConfidenceGate:
    """Applies one generation's gates. Confidence and thresholds are compared as float32, as clients receive them.

    The confidence is `1 - (1 - margin) * exp(min(score, 0))`. The margin is the difference between the two highest
    tower probabilities. The score is the output of the gate's linear scorer, or 0 without one.
    """

    def __init__(self, heads: Sequence[Head], gates: Sequence[Gate], schema: Schema | None = None) -> None:
        self._hub = HeadSoftmax(heads, {gate.decision_type: gate.hub_temperature for gate in gates})
        self.class_count = self._hub.class_count
        self.thresholds = np.zeros(len(DecisionType), np.float32)
        self._hub_weights = {int(gate.decision_type): gate.hub_weight for gate in gates}
        self._head_gates: dict[int, _HeadGate] = {}
        self._action_costs: dict[int, list[tuple[float, ...]]] = {}
        """By decision type, action and label."""
        scorers = np.zeros((max(1, *(len(gate.scorer) // 4 for gate in gates)), len(DecisionType)), np.float32)
        for gate in gates:
            index, columns = int(gate.decision_type), self._hub.column_slices[gate.decision_type]
            self.thresholds[index] = gate.threshold
            if gate.scorer:
                scorers[:, index] = np.frombuffer(gate.scorer, "<f4")
            padding = [0.0] * (self.class_count - (columns.stop - columns.start))
            self._head_gates[index] = _HeadGate(
                columns, padding, 1 / gate.tower_temperature, float(scorers[-1, index]), float(self.thresholds[index])
            )
            if schema is not None and (costs := schema.get_output(gate.decision_type.label).action_costs):
                self._action_costs[index] = list(zip(*costs, strict=True))
        self._scorer_weights = scorers[:-1] if len(scorers) > 1 else None

    def answer_rows(self, logits: Floats, decision_types: Iterable[int], features: Floats) -> list[TowerAnswer]:
        """Return the tower's answer to each row. The confidence is NaN if the row's logits have no softmax."""
        if self._scorer_weights is None:
            all_scores = [[0.0] * len(self.thresholds)] * len(logits)
        else:
            all_scores = features.dot(self._scorer_weights).tolist()
        answers = []
        for row_logits, decision_type, scores in zip(logits.tolist(), decision_types, all_scores, strict=True):
            columns, padding, scale, scorer_bias, threshold = self._head_gates[decision_type]
            head_logits = row_logits[columns]
            highest = second_highest = -inf
            for logit in head_logits:
                if logit > highest:
                    highest, second_highest = logit, highest
                elif logit > second_highest:
                    second_highest = logit
            total, weights, probabilities = 0.0, [], []  # In Python 3.11, a comprehension costs a function call.
            for logit in head_logits:
                weights.append(weight := exp((logit - highest) * scale))
                total += weight
            for weight in weights:
                probabilities.append(weight / total)
            probabilities += padding
            confidence = (1.0 - exp((second_highest - highest) * scale)) / total
            if (score := scores[decision_type] + scorer_bias) < 0:
                confidence = 1.0 - (1.0 - confidence) * exp(score)
            is_low = confidence < threshold and array("f", (confidence,))[0] < threshold
            answers.append((probabilities, confidence, self.choose_action(probabilities, decision_type), is_low))
        return answers

    def blend_row(self, tower: Sequence[float], hub: Sequence[float], decision_type: int) -> list[float]:
        """Return the probabilities of an escalated decision, from those of both models."""
        hub_weight = self._hub_weights[decision_type]
        return [hub_weight * remote + (1 - hub_weight) * local for local, remote in zip(tower, hub, strict=True)]

    def choose_action(self, probabilities: Sequence[float], decision_type: int) -> int:
        """Return the action of least expected cost. Without action costs, that is the most probable class."""
        if decision_type not in self._action_costs:
            return probabilities.index(max(probabilities))
        expected_costs = [sum(map(mul, costs, probabilities)) for costs in self._action_costs[decision_type]]
        return expected_costs.index(min(expected_costs))

    def compute_hub_probabilities(self, logits: Floats, decision_types: NDArray[np.uint8]) -> Floats:
        return self._hub.compute_probabilities(logits, decision_types)

    def evaluate_tower(
        self, logits: Floats, decision_types: NDArray[np.uint8], features: Floats
    ) -> tuple[Floats, Floats, NDArray[np.bool_]]:
        """Return the columns of `answer_rows`, without the actions."""
        probabilities = np.empty((len(logits), self.class_count), np.float32)
        confidence, is_low = np.empty(len(logits), np.float32), np.empty(len(logits), bool)
        for start in range(0, len(logits), _SLICE_ROWS):
            part = slice(start, start + _SLICE_ROWS)
            answers = self.answer_rows(logits[part], decision_types[part].tolist(), features[part])
            probabilities[part], confidence[part], _, is_low[part] = zip(*answers, strict=True)
        return probabilities, confidence, is_low

    def blend_probabilities(self, tower: Floats, hub: Floats, decision_types: NDArray[np.uint8]) -> Floats:
        rows = list(map(self.blend_row, tower.tolist(), hub.tolist(), decision_types.tolist()))
        return np.array(rows, np.float32).reshape(-1, self.class_count)

    def choose_actions(self, probabilities: Floats, decision_types: NDArray[np.uint8]) -> NDArray[np.uint8]:
        return np.fromiter(map(self.choose_action, probabilities.tolist(), decision_types.tolist()), np.uint8)
