"""Measures the quality of models on labelled rows."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.heads import HeadSoftmax, compute_row_losses
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import Floats, Gate, LabelledRows, Model, ModelPair
from cellcascade.model.training.action_costs import Actions, Comparisons, compare_costs
from cellcascade.model.training.class_weights import compute_losses
from cellcascade.model.training.scores import Scores, score_answers

MIN_COMPARISON_ROWS = 32


@dataclass(frozen=True)
class PairQuality:
    tower_log_loss: float
    hub_log_loss: float
    cascade_log_loss: float
    escalation_share: float


class LossComparison(NamedTuple):
    increase: float
    standard_error: float
    """Infinite for fewer than MIN_COMPARISON_ROWS rows."""

    @property
    def upper_estimate(self) -> float:
        return self.increase + self.standard_error

    @property
    def is_significant(self) -> bool:
        return self.increase > 2 * self.standard_error


class PairAnswers:
    """What the tower model, the hub model and the cascade of a pair answer on `rows`."""

    def __init__(self, pair: ModelPair, rows: LabelledRows) -> None:
        self._rows = rows
        self._pair = pair
        gate = self._gate = ConfidenceGate(pair.tower.spec.heads, pair.gates, pair.schema)
        features, decision_types = rows.features, rows.decision_types
        with np.errstate(invalid="ignore", over="ignore"):
            tower, self.confidence, is_low = gate.evaluate_tower(
                compute_all_logits(pair.tower, features), decision_types, features
            )
            hub = gate.compute_hub_probabilities(compute_all_logits(pair.hub, features, for_hub=True), decision_types)
        self.is_escalated: NDArray[np.bool_] = is_low
        self.probabilities: dict[str, Floats] = {"tower": tower, "hub": hub}
        self.probabilities["cascade"] = self._blend_probabilities(is_low)
        self.losses = {
            name: compute_losses(values, rows, pair.gates, for_hub=name == "hub")
            for name, values in self.probabilities.items()
        }

    def choose_actions(self, name: str = "cascade") -> Actions:
        return choose_pair_actions(self._pair, self.probabilities[name], self._rows)

    def compute_scores(self, name: str) -> Scores:
        return score_answers(self._rows, self.losses[name], self.choose_actions(name))

    def compare_escalation(self, is_escalated: NDArray[np.bool_]) -> Comparisons:
        """Compare the cost of escalating the rows in `is_escalated` with that of the tower model alone."""
        actions = choose_pair_actions(self._pair, self._blend_probabilities(is_escalated), self._rows)
        return compare_costs(self._rows, actions, self.choose_actions("tower"))

    def _blend_probabilities(self, is_escalated: NDArray[np.bool_]) -> Floats:
        probabilities, hub = self.probabilities["tower"].copy(), self.probabilities["hub"]
        mask = is_escalated & np.isfinite(hub).all(axis=1)  # A tower keeps its own answer if the hub has none.
        probabilities[mask] = self._gate.blend_probabilities(
            probabilities[mask], hub[mask], self._rows.decision_types[mask]
        )
        return probabilities


def evaluate_pair(pair: ModelPair, rows: LabelledRows) -> PairQuality:
    answers = PairAnswers(pair, rows)
    losses = {f"{name}_log_loss": float(values.mean()) for name, values in answers.losses.items()}
    return PairQuality(**losses, escalation_share=float(answers.is_escalated.mean()))


def compute_model_probabilities(model: Model, gates: Sequence[Gate], rows: LabelledRows, for_hub: bool) -> Floats:
    """Return the calibrated probabilities of `rows`, with `model` as the tower model or as the hub model."""
    temperatures = {gate.decision_type: gate.hub_temperature if for_hub else gate.tower_temperature for gate in gates}
    with np.errstate(invalid="ignore", over="ignore"):
        logits = compute_all_logits(model, rows.features, for_hub)
        return HeadSoftmax(model.spec.heads, temperatures).compute_probabilities(logits, rows.decision_types)


def choose_pair_actions(pair: ModelPair, probabilities: Floats, rows: LabelledRows) -> Actions:
    """Return the actions that follow from `probabilities` under the action costs of `pair`."""
    gate = ConfidenceGate(pair.tower.spec.heads, pair.gates, pair.schema)
    return Actions(gate.choose_actions(probabilities, rows.decision_types), pair.schema, pair.gates)


def mark_held_out_rows(rows: LabelledRows, holdout_interval: int) -> NDArray[np.bool_]:
    """Return a mask of one in `holdout_interval` rows. Rows with equal features get equal values."""
    checksums = np.ascontiguousarray(rows.features).view(np.uint32).sum(axis=1, dtype=np.uint64) % 65521
    return np.asarray(checksums % holdout_interval == 0)


def compare_losses(losses: Floats, reference_losses: Floats, weights: Floats) -> LossComparison:
    """Return how much the weighted mean of `losses` exceeds that of `reference_losses`, which are of the same rows."""
    if len(losses) < MIN_COMPARISON_ROWS:
        return LossComparison(0.0, math.inf)
    differences, shares = losses - reference_losses, weights / weights.sum()
    increase = float(differences @ shares)
    return LossComparison(increase, float(np.linalg.norm((differences - increase) * shares)))


def is_better_than_constant(probabilities: Floats, labels: NDArray[np.uint8]) -> bool:
    """Return whether the log loss or the mean recall is significantly better than that of the best constant answer.

    A model that was trained with class weights has a poor log loss, and one for rare classes may never choose them.
    """
    label_counts = np.bincount(labels)
    constant_losses = -np.log(label_counts[labels] / len(labels)).astype(np.float32)
    if compare_losses(
        constant_losses, compute_row_losses(probabilities, labels), np.ones_like(constant_losses)
    ).is_significant:
        return True
    correct_counts = np.bincount(labels, probabilities.argmax(axis=1) == labels)
    row_counts = label_counts[label_counts > 0]
    recalls = correct_counts[label_counts > 0] / row_counts
    return bool(recalls.sum() - 1 > 2 * np.sqrt((recalls * (1 - recalls) / row_counts).sum()))
