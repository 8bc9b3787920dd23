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

from cellcascade.model.schema import MAX_CLASS_COUNT, Schema
from cellcascade.model.serving.heads import MIN_MASKED_LOGIT_GAP, MIN_UNMASKED_SCORE, HeadSoftmax
from cellcascade.model.spec import DecisionType, Floats, Gate, Head

_SLICE_ROWS = 128  # The lists of many rows would make the garbage collector slow.
_MIN_COST = 1e-30
_MAX_ROUNDING_ERROR = 1e-6  # Of a confidence in float32.
_MIN_UNMASKED_WEIGHT = exp(MIN_UNMASKED_SCORE)
_MIN_UNMASKED_PROBABILITY = 1e-37
"""Only a masked class has less. It is never the action, however cheap."""
_MAX_LOOP_CLASS_COUNT = 8

FAILED_ACTION = MAX_CLASS_COUNT
"""In evaluations, the action of a row on which the model fails. No class has this index."""

ACTION_RAMP_MARGIN = 0.25
"""An action's score counts fully from this margin, and not at all at a tie, where rounding decides the action."""

TowerAnswer = tuple[list[float], float, int, bool]
"""The probabilities, the confidence, the action, and whether the confidence is below the threshold."""


class _HeadGate(NamedTuple):
    columns: slice
    padding: list[float]
    inverse_temperature: float
    threshold: float
    margin_costs: Sequence[Sequence[float]]
    has_served_costs: bool
    """Whether the cheapest action under `margin_costs` is the served one."""
    score_index: int
    """The column of the gate's score. Those of its actions follow."""
    score_biases: list[float]


def split_scorers(gate: Gate) -> list[Floats]:
    """Return the scorer of `gate`, if it has one, and then that of each action."""
    data = gate.scorer + (gate.deferral.action_scorer if gate.deferral else b"")
    return list(np.frombuffer(data, "<f4").reshape(-1, len(gate.scorer) // 4)) if gate.scorer else []


class ConfidenceGate:
    """Applies one generation's gates. Confidence and thresholds are compared as float32, as clients receive them.

    The confidence is `1 - (1 - margin) * exp(min(score, 0))`. With costs in the gate, the margin is the difference of
    the two lowest expected costs, divided by their sum. Otherwise it is the difference of the two highest tower
    probabilities. The score is the output of the gate's linear scorers, or 0 without any.
    """

    def __init__(self, heads: Sequence[Head], gates: Sequence[Gate], schema: Schema | None = None) -> None:
        self._hub = HeadSoftmax(heads, {gate.decision_type: gate.hub_temperature for gate in gates})
        self.class_count = self._hub.class_count
        self.thresholds = np.zeros(len(DecisionType), np.float32)
        self._hub_weights = {int(gate.decision_type): gate.hub_weight for gate in gates}
        self._head_gates: dict[int, _HeadGate] = {}
        self._action_costs: dict[int, tuple[tuple[float, ...], ...]] = {}
        """By decision type, action and label."""
        self._large_costs: dict[int, NDArray[np.float64]] = {}
        scorers: list[Floats] = []
        for gate in gates:
            index, columns = int(gate.decision_type), self._hub.column_slices[gate.decision_type]
            self.thresholds[index] = gate.threshold
            if schema is not None and (costs := schema.get_output(gate.decision_type.label).action_costs):
                self._action_costs[index] = tuple(zip(*costs, strict=True))
                if len(costs) > _MAX_LOOP_CLASS_COUNT:
                    self._large_costs[index] = np.array(self._action_costs[index], np.float64)
            margin_costs, own_scorers = gate.deferral.margin_costs if gate.deferral else (), split_scorers(gate)
            self._head_gates[index] = _HeadGate(
                columns,
                padding=[0.0] * (self.class_count - (columns.stop - columns.start)),
                inverse_temperature=1 / gate.tower_temperature,
                threshold=float(self.thresholds[index]),
                margin_costs=margin_costs,
                has_served_costs=margin_costs == self._action_costs.get(index, ()),
                score_index=len(scorers),
                score_biases=[float(scorer[-1]) for scorer in own_scorers],
            )
            scorers += own_scorers
        self._scorer_weights = np.column_stack(scorers)[:-1] if scorers else None

    def answer_rows(self, logits: Floats, decision_types: Iterable[int], features: Floats) -> list[TowerAnswer]:
        """Return the tower's answer to each row. The confidence is NaN if the row's logits have no softmax."""
        scorer_weights, all_logits, answers, previous_type = self._scorer_weights, logits.tolist(), [], None
        all_scores = [] if scorer_weights is None else features.dot(scorer_weights).tolist()
        for row_index, decision_type in enumerate(decision_types):
            if decision_type != previous_type:
                previous_type, head_gate = decision_type, self._head_gates[decision_type]
                columns, padding, scale, threshold, margin_costs, has_served_costs, score_index, biases = head_gate
            head_logits = all_logits[row_index][columns]
            highest = second_highest = -inf
            for logit in head_logits:
                if logit > highest:
                    highest, second_highest = logit, highest
                elif logit > second_highest:
                    second_highest = logit
            total, weights, probabilities = 0.0, [], []  # In Python 3.11, a comprehension costs a function call.
            for logit in head_logits:
                weight = exp((logit - highest) * scale)
                if weight < _MIN_UNMASKED_WEIGHT and highest - logit < MIN_MASKED_LOGIT_GAP:
                    weight = _MIN_UNMASKED_WEIGHT
                weights.append(weight)
                total += weight
            for weight in weights:
                probabilities.append(weight / total)
            if padding:
                probabilities += padding
            if margin_costs:
                expected_costs = []
                for costs in margin_costs:
                    expected_costs.append(sum(map(mul, costs, probabilities)))
                if len(margin_costs) == len(weights) > 2:  # Otherwise no index is a class, or no masked one is cheap.
                    _exclude_masked_actions(expected_costs, probabilities)
                lowest, second_lowest = sorted(expected_costs)[:2]
                action = expected_costs.index(lowest)
                confidence = 1.0 - 2 * lowest / (lowest + second_lowest + _MIN_COST)
            else:
                action = probabilities.index(1.0 / total) if total >= 1.0 else 0  # The highest weight is 1, or NaN.
                confidence = (1.0 - exp((second_highest - highest) * scale)) / total
            if biases:
                scores = all_scores[row_index]
                score = scores[score_index] + biases[0]
                if len(biases) > 1:
                    ramp = confidence / ACTION_RAMP_MARGIN if confidence < ACTION_RAMP_MARGIN else 1.0
                    score += ramp * (scores[score_index + 1 + action] + biases[1 + action])
                if score < 0.0:
                    confidence = 1.0 - (1.0 - confidence) * exp(score)
            if not has_served_costs:
                action = self.choose_action(probabilities, decision_type)
            is_low = confidence < threshold
            if is_low and confidence > threshold - _MAX_ROUNDING_ERROR:
                is_low = array("f", (confidence,))[0] < threshold
            answers.append((probabilities, confidence, action, is_low))
        return answers

    def blend_row(self, tower: Sequence[float], hub: Sequence[float], decision_type: int) -> list[float]:
        """Return the probabilities of an escalated decision. A class that either model masks stays masked."""
        hub_weight, blended, masked_share = self._hub_weights[decision_type], [], 0.0
        tower_weight = 1.0 - hub_weight
        for index, local in enumerate(tower):  # A comprehension with a strict `zip` takes twice as long.
            remote = hub[index]
            value = hub_weight * remote + tower_weight * local
            if local < _MIN_UNMASKED_PROBABILITY or remote < _MIN_UNMASKED_PROBABILITY:
                masked_share, value = masked_share + value, 0.0
            blended.append(value)
        if not masked_share:
            return blended
        total = sum(blended)
        return [value / total for value in blended] if total else list(tower)

    def choose_action(self, probabilities: Sequence[float], decision_type: int) -> int:
        """Return the unmasked action of least expected cost. Without action costs, that is the most probable class."""
        if decision_type not in self._action_costs:
            return probabilities.index(max(probabilities))
        if (matrix := self._large_costs.get(decision_type)) is None:
            expected_costs = [sum(map(mul, costs, probabilities)) for costs in self._action_costs[decision_type]]
        else:
            expected_costs = matrix.dot(np.fromiter(probabilities, np.float64, len(matrix))).tolist()
        action = expected_costs.index(min(expected_costs))
        if probabilities[action] < _MIN_UNMASKED_PROBABILITY:
            _exclude_masked_actions(expected_costs, probabilities)
            return expected_costs.index(min(expected_costs))
        return action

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
        """A row without probabilities gets FAILED_ACTION."""
        actions: NDArray[np.uint8] = probabilities.argmax(axis=1).astype(np.uint8)
        for decision_type in self._action_costs:
            rows = probabilities[is_selected := decision_types == decision_type].tolist()
            actions[is_selected] = [self.choose_action(row, decision_type) for row in rows]
        actions[np.isnan(probabilities).any(axis=1)] = FAILED_ACTION
        return actions


def _exclude_masked_actions(expected_costs: list[float], probabilities: Sequence[float]) -> None:
    for index in range(len(expected_costs)):
        if probabilities[index] < _MIN_UNMASKED_PROBABILITY:
            expected_costs[index] = inf
