"""Fits a model pair's gates to labelled rows (journal/learned-gate.md)."""

import math
from collections.abc import Collection, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.format.rows import select_rows
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import DecisionType, Floats, Gate, LabelledRows, Model, ModelPair
from cellcascade.model.training.action_costs import MAX_COST_INCREASE, Actions, CostComparison, compare_costs
from cellcascade.model.training.class_weights import compute_losses
from cellcascade.model.training.deferral import DeferralRows, fit_deferral
from cellcascade.model.training.distillation import attach_fallback_models
from cellcascade.model.training.evaluation import MIN_COMPARISON_ROWS, compare_losses
from cellcascade.model.training.precision import fit_row_encodings
from cellcascade.model.training.row_filter import mark_answered_rows

MIN_CALIBRATION_ROWS = 400
"""For each decision type. With 400 rows, a 5% escalation share has a standard error of 1.1 points."""
HUB_WEIGHTS = (1 / 32, 1 / 8, 1 / 4, 1 / 2, 3 / 4)
"""At the lowest, no hub model can add more than 0.0016 to the log loss while 5% of the rows escalate.
The highest leaves the tower enough weight to limit the harm of drift that the core has not seen yet."""

_TEMPERATURES: list[float] = np.geomspace(0.25, 8, 81).tolist()
_EQUAL_WEIGHT = 1 / 2
"""It applies unless the rows leave harm plausible. A few hundred rows rarely prove a gain, and a low weight changes
almost no action."""
_MIN_BLEND_ROWS = 64
_MAX_ESCALATED_LOSS_INCREASE = 0.01
_PARTIAL_TEMPERATURE_COUNT = 6
_MIN_HARM_STANDARD_ERRORS = 2.0

Part = tuple[DecisionType, bool]
"""One model's answers to a decision type. The second item is true for the hub model."""


def create_initial_gates(tower: Model) -> list[Gate]:
    """Return gates that never escalate, for models without class weights."""
    return [Gate(head.decision_type, 0.0, 1.0, 1.0, has_provisional_weights=False) for head in tower.spec.heads]


def calibrate_gates(
    tower: Model,
    hub: Model,
    rows: LabelledRows,
    escalation_share: float,
    weights: Floats | None = None,
    previous_gates: Sequence[Gate] = (),
    min_row_count: int = 0,
    kept_parts: Collection[Part] = (),
) -> tuple[Gate, ...]:
    """Return gates that minimize log loss and escalate `escalation_share` of each decision type's weighted rows.

    With fewer than MIN_CALIBRATION_ROWS rows, a previous gate keeps its temperatures and selection. A decision type
    with neither rows nor a previous gate never escalates. Raise InputError if both models answer fewer than
    `min_row_count` rows of a decision type that has rows. Without `previous_gates`, the gates get fallback models.
    A model in `kept_parts` keeps its temperature, unless that raises the cost of its actions.
    """
    fitters, gates = (
        _create_fitters(tower, hub, rows, np.ones(len(rows), np.float32) if weights is None else weights),
        [],
    )
    for gate in previous_gates or create_initial_gates(tower):
        fitter = fitters.get(gate.decision_type)
        row_count = fitter.row_count if fitter else 0
        is_kept = all((gate.decision_type, for_hub) in kept_parts for for_hub in (False, True))
        if row_count < min_row_count and gate.decision_type in rows.decision_types and not is_kept:
            raise InputError(
                f"calibration needs {min_row_count} {gate.decision_type.label} rows, but the models answer only "
                f"{row_count}; the others give NaN or infinite outputs, or have an unknown index or category"
            )
        if fitter:
            if not previous_gates or fitter.row_count >= MIN_CALIBRATION_ROWS:
                gate = fitter.fit_selection(fitter.fit_temperatures(gate, kept_parts), escalation_share)
            if increases := fitter.estimate_loss_increases(gate):
                best_weight = min(increases, key=increases.__getitem__)
                gate = replace(gate, hub_weight=max(best_weight, min(_find_safe_weight(increases), _EQUAL_WEIGHT)))
        gates.append(gate)
    pair = ModelPair(tower, hub, fit_row_encodings(ModelPair(tower, hub, tuple(gates)), rows))
    return pair.gates if previous_gates else attach_fallback_models(pair, rows).gates


def limit_hub_weights(pair: ModelPair, rows: LabelledRows, weights: Floats) -> tuple[Gate, ...]:
    """Return the gates of `pair`, with each hub weight lowered until escalation does no harm on `rows`."""
    fitters, gates = _create_fitters(pair.tower, pair.hub, rows, weights), []
    for gate in pair.gates:
        if (fitter := fitters.get(gate.decision_type)) and (increases := fitter.estimate_loss_increases(gate)):
            gate = replace(gate, hub_weight=min(gate.hub_weight, _find_safe_weight(increases)))
        gates.append(gate)
    return tuple(gates)


def _find_safe_weight(loss_increases: dict[float, float]) -> float:
    safe_weights = (weight for weight, value in loss_increases.items() if value <= _MAX_ESCALATED_LOSS_INCREASE)
    return max(safe_weights, default=HUB_WEIGHTS[0])


def _shows_harm(comparison: CostComparison) -> bool:
    return comparison.compute_excess(0, _MIN_HARM_STANDARD_ERRORS) > 0


def _excludes_harm(comparison: CostComparison) -> bool:
    """A few hundred rows often lack the rare, costly labels that would show an increase."""
    increase = comparison.cost_sum - comparison.reference_sum
    upper_bound = increase + _MIN_HARM_STANDARD_ERRORS * math.sqrt(comparison.variance)
    return increase <= 0 and upper_bound <= MAX_COST_INCREASE * comparison.reference_sum


def _create_fitters(tower: Model, hub: Model, rows: LabelledRows, weights: Floats) -> dict[int, "_GateFitter"]:
    """Return a fitter for each decision type that has a row which both models answer."""
    tower_logits = compute_all_logits(tower, rows.features)
    hub_logits = compute_all_logits(hub, rows.features, for_hub=True)
    is_answered = mark_answered_rows(hub.spec.heads, tower_logits, rows.decision_types)
    is_answered &= mark_answered_rows(hub.spec.heads, hub_logits, rows.decision_types)
    return {
        head.decision_type: _GateFitter(
            hub, select_rows(rows, mask), weights[mask], tower_logits[mask], hub_logits[mask]
        )
        for head in hub.spec.heads
        if (mask := is_answered & (rows.decision_types == head.decision_type)).any()
    }


class _GateFitter:
    """Holds both models' logits for the rows of one decision type."""

    def __init__(
        self, hub: Model, rows: LabelledRows, weights: Floats, tower_logits: Floats, hub_logits: Floats
    ) -> None:
        self.row_count = len(rows)
        self._heads = hub.spec.heads
        self._schema = hub.resolve_schema(rows.features.shape[1])
        self._rows = rows
        self._weights = weights / weights.mean()
        self._tower_logits = tower_logits
        self._hub_logits = hub_logits

    def fit_temperatures(self, gate: Gate, kept_parts: Collection[Part]) -> Gate:
        tower, hub = (
            self._fit_temperature(gate, item, (gate.decision_type, item) in kept_parts) for item in (False, True)
        )
        return replace(gate, tower_temperature=tower, hub_temperature=hub)

    def fit_selection(self, gate: Gate, escalation_share: float) -> Gate:
        tower, hub, _ = self._evaluate_gate(gate)
        rows = DeferralRows(self._rows.features, self._weights, tower, hub, lambda item: self._evaluate_gate(item)[2])
        return fit_deferral(gate, self._schema, rows, escalation_share, self.row_count >= MIN_CALIBRATION_ROWS)

    def estimate_loss_increases(self, gate: Gate) -> dict[float, float]:
        """Return, by hub weight, a pessimistic estimate of what escalation adds to the least confident rows' loss.

        It is infinite for a weight that raises the cost of their actions.
        """
        if self.row_count < MIN_COMPARISON_ROWS:
            return {}
        tower, hub, confidence = self._evaluate_gate(gate)
        indices = confidence.argsort(kind="stable")[: max(int((confidence < gate.threshold).sum()), _MIN_BLEND_ROWS)]
        rows, tower, hub = select_rows(self._rows, indices), tower[indices], hub[indices]
        tower_losses, increases = compute_losses(tower, rows, [gate]), {}
        for weight in HUB_WEIGHTS:
            applied_gate = ConfidenceGate(self._heads, [replace(gate, hub_weight=weight)])
            blended = applied_gate.blend_probabilities(tower, hub, rows.decision_types)
            comparison = compare_losses(compute_losses(blended, rows, [gate]), tower_losses, self._weights[indices])
            is_costlier = any(map(_shows_harm, self._compare_costs(gate, blended, tower, indices)))
            increases[weight] = math.inf if is_costlier else comparison.upper_estimate
        return increases

    def _fit_temperature(self, gate: Gate, for_hub: bool, is_kept: bool) -> float:
        """Return the temperature of least log loss that does not raise the cost of the model's actions.

        A temperature moves the probabilities of a rare class across the thresholds that action costs set, so the loss
        alone cannot decide. That of `gate` stays if sampling noise can explain the gain over it, or can hide harm.
        """
        logits = self._hub_logits if for_hub else self._tower_logits

        def compute_probabilities(temperature: float) -> Floats:
            softmax = HeadSoftmax(self._heads, {gate.decision_type: temperature})
            return softmax.compute_probabilities(logits, self._rows.decision_types)

        def evaluate_temperature(temperature: float) -> Floats:
            return compute_losses(compute_probabilities(temperature), self._rows, [gate], for_hub)

        def compare_temperatures(temperature: float, reference: float) -> list[CostComparison]:
            if temperature == reference or not self._schema.get_output(gate.decision_type.label).action_costs:
                return []  # No temperature changes the most probable class.
            return self._compare_costs(gate, compute_probabilities(temperature), compute_probabilities(reference))

        previous = gate.hub_temperature if for_hub else gate.tower_temperature
        previous = 1.0 if any(map(_shows_harm, compare_temperatures(previous, 1.0))) else previous
        if is_kept:
            return previous
        best = min(_TEMPERATURES, key=lambda temperature: float(evaluate_temperature(temperature) @ self._weights))
        for candidate in np.geomspace(best, previous, _PARTIAL_TEMPERATURE_COUNT, endpoint=False).tolist():
            losses = evaluate_temperature(previous), evaluate_temperature(candidate)
            if not compare_losses(*losses, self._weights).is_significant:
                break
            comparisons = (item for other in {previous, 1.0} for item in compare_temperatures(candidate, other))
            if all(map(_excludes_harm, comparisons)):
                return float(candidate)
        return previous

    def _compare_costs(
        self, gate: Gate, probabilities: Floats, reference: Floats, index: slice | NDArray[np.intp] = slice(None)
    ) -> list[CostComparison]:
        """Compare the actions on the rows at `index`. Measured class weights never excuse a higher declared cost."""
        rows, applied_gate = select_rows(self._rows, index), ConfidenceGate(self._heads, [gate], self._schema)
        indices = [applied_gate.choose_actions(item, rows.decision_types) for item in (probabilities, reference)]
        has_costs = self._schema.get_output(gate.decision_type.label).action_costs
        comparisons: list[CostComparison] = []
        for weighted_gate in {gate, replace(gate, tower_class_weights=()) if has_costs else gate}:
            actions, reference_actions = (Actions(item, self._schema, [weighted_gate]) for item in indices)
            comparisons += compare_costs(rows, actions, reference_actions, self._weights[index])
        return comparisons

    def _evaluate_gate(self, gate: Gate) -> tuple[Floats, Floats, Floats]:
        """Return the tower's probabilities, the hub's probabilities and the confidence."""
        applied_gate, decision_types = ConfidenceGate(self._heads, [gate]), self._rows.decision_types
        tower, confidence, _ = applied_gate.evaluate_tower(self._tower_logits, decision_types, self._rows.features)
        return tower, applied_gate.compute_hub_probabilities(self._hub_logits, decision_types), confidence
