"""Fits a model pair's gates to labelled rows (journal/learned-gate.md)."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from cellcascade.errors import InputError
from cellcascade.model.format.rows import select_rows
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import Floats, Gate, LabelledRows, Model, ModelPair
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
) -> tuple[Gate, ...]:
    """Return gates that minimize log loss and escalate `escalation_share` of each decision type's weighted rows.

    With fewer than MIN_CALIBRATION_ROWS rows, a previous gate keeps its temperatures and selection. A decision type
    with neither rows nor a previous gate never escalates. Raise InputError if both models answer fewer than
    `min_row_count` rows of a decision type that has rows. Without `previous_gates`, the gates get fallback models.
    """
    fitters, gates = (
        _create_fitters(tower, hub, rows, np.ones(len(rows), np.float32) if weights is None else weights),
        [],
    )
    for gate in previous_gates or create_initial_gates(tower):
        fitter = fitters.get(gate.decision_type)
        if (
            row_count := fitter.row_count if fitter else 0
        ) < min_row_count and gate.decision_type in rows.decision_types:
            raise InputError(
                f"calibration needs {min_row_count} {gate.decision_type.label} rows, but the models answer only "
                f"{row_count}; the others give NaN or infinite outputs, or have an unknown index or category"
            )
        if fitter:
            if not previous_gates or fitter.row_count >= MIN_CALIBRATION_ROWS:
                gate = fitter.fit_selection(fitter.fit_temperatures(gate), escalation_share)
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

    def fit_temperatures(self, gate: Gate) -> Gate:
        return replace(
            gate,
            tower_temperature=self._fit_temperature(gate, for_hub=False),
            hub_temperature=self._fit_temperature(gate, for_hub=True),
        )

    def fit_selection(self, gate: Gate, escalation_share: float) -> Gate:
        tower, hub, _ = self._evaluate_gate(gate)
        rows = DeferralRows(self._rows.features, self._weights, tower, hub, lambda item: self._evaluate_gate(item)[2])
        return fit_deferral(gate, self._schema, rows, escalation_share, self.row_count >= MIN_CALIBRATION_ROWS)

    def estimate_loss_increases(self, gate: Gate) -> dict[float, float]:
        """Return, by hub weight, a pessimistic estimate of what escalation adds to the least confident rows' loss."""
        if self.row_count < MIN_COMPARISON_ROWS:
            return {}
        tower, hub, confidence = self._evaluate_gate(gate)
        indices = confidence.argsort(kind="stable")[: max(int((confidence < gate.threshold).sum()), _MIN_BLEND_ROWS)]
        rows, tower, hub = select_rows(self._rows, indices), tower[indices], hub[indices]
        tower_losses, increases = compute_losses(tower, rows, [gate]), {}
        for weight in HUB_WEIGHTS:
            applied_gate = ConfidenceGate(self._heads, [replace(gate, hub_weight=weight)])
            losses = compute_losses(applied_gate.blend_probabilities(tower, hub, rows.decision_types), rows, [gate])
            increases[weight] = compare_losses(losses, tower_losses, self._weights[indices]).upper_estimate
        return increases

    def _fit_temperature(self, gate: Gate, for_hub: bool) -> float:
        """Return the best temperature, unless sampling noise can explain its gain over that of `gate`."""
        softmax, logits = HeadSoftmax(self._heads), self._hub_logits if for_hub else self._tower_logits
        previous = gate.hub_temperature if for_hub else gate.tower_temperature

        def evaluate_temperature(temperature: float) -> Floats:
            probabilities = softmax.compute_probabilities(logits / np.float32(temperature), self._rows.decision_types)
            return compute_losses(probabilities, self._rows, [gate], for_hub)

        best = min(_TEMPERATURES, key=lambda temperature: float(evaluate_temperature(temperature) @ self._weights))
        comparison = compare_losses(evaluate_temperature(previous), evaluate_temperature(best), self._weights)
        return best if comparison.is_significant else previous

    def _evaluate_gate(self, gate: Gate) -> tuple[Floats, Floats, Floats]:
        """Return the tower's probabilities, the hub's probabilities and the confidence."""
        applied_gate, decision_types = ConfidenceGate(self._heads, [gate]), self._rows.decision_types
        tower, confidence, _ = applied_gate.evaluate_tower(self._tower_logits, decision_types, self._rows.features)
        return tower, applied_gate.compute_hub_probabilities(self._hub_logits, decision_types), confidence
