"""Decides when the class weights of a pair are measured: at `publish`, and once more on the fleet's first outcomes.

Calibration rows that were resampled show other weights than the fleet's traffic, and some pairs have no such rows.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from cellcascade.model.format.rows import select_rows
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import Gate, LabelledRows, ModelPair
from cellcascade.model.training.calibration import MIN_CALIBRATION_ROWS, Part, create_initial_gates
from cellcascade.model.training.class_weights import MIN_FLEET_SLOPE, count_minority_rows, measure_class_weights

_MIN_IMPORT_SLOPE = 0.1
"""The gates have no fitted temperature yet, so this excludes only a model that predicts almost nothing."""
_MIN_MINORITY_ROWS = 100


def create_weighted_gates(pair: ModelPair, rows: LabelledRows, kept_gates: Mapping[Part, Gate]) -> tuple[Gate, ...]:
    """Return uncalibrated gates with the class weights that the operator's calibration `rows` show.

    A kept model has the weights of its entry in `kept_gates`. Few rows of the rare classes cannot show that a model
    has none.
    """
    gates = []
    for gate in _measure_gates(pair, create_initial_gates(pair.tower), rows, _MIN_IMPORT_SLOPE):
        tower, hub = (kept_gates.get((gate.decision_type, for_hub), gate) for for_hub in (False, True))
        is_provisional = any(
            item.has_provisional_weights
            if item is not gate
            else bool(gate.get_class_weights(for_hub)) or gate.weight_row_count < _MIN_MINORITY_ROWS
            for for_hub, item in ((False, tower), (True, hub))
        )
        gates.append(
            replace(
                gate,
                tower_class_weights=tower.tower_class_weights,
                hub_class_weights=hub.hub_class_weights,
                has_provisional_weights=is_provisional,
                has_confirmed_weights=tower.has_confirmed_weights,
                weight_row_count=max(gate.weight_row_count, tower.weight_row_count),
            )
        )
    return mark_resampled_types(gates, rows)


def mark_resampled_types(gates: Sequence[Gate], rows: LabelledRows) -> tuple[Gate, ...]:
    """Make the weights provisional where all classes have the same number of `rows`, as they do after resampling."""

    def is_resampled(gate: Gate) -> bool:
        counts = np.bincount(rows.labels[rows.decision_types == gate.decision_type], minlength=2)
        return bool(counts.min() == counts.max() > 0)

    return tuple(
        replace(gate, has_provisional_weights=True, weight_row_count=0) if is_resampled(gate) else gate
        for gate in gates
    )


def confirm_weights(pair: ModelPair) -> ModelPair:
    """Make the measured class weights of `pair` count as action costs that the operator has declared."""
    gates = (replace(gate, has_confirmed_weights=bool(gate.tower_class_weights)) for gate in pair.gates)
    return ModelPair(pair.tower, pair.hub, tuple(gates))


def suggest_weight_option(pair: ModelPair) -> str:
    """Return the end of the message that refuses `pair`."""
    if any(gate.tower_class_weights and not gate.has_confirmed_weights for gate in pair.gates):
        return (
            ". The tower model's probabilities are shifted. If it has class weights or resampled classes, pass "
            "--confirm-class-weights, or train it without them and set action_costs"
        )
    if any(gate.has_provisional_weights and not gate.tower_class_weights for gate in pair.gates):
        return (
            ". If a model has class weights or resampled classes, pass --calibration-rows and --confirm-class-weights"
        )
    return ""


def inherit_class_weights(pair: ModelPair, released_gates: Sequence[Gate], outcomes: LabelledRows) -> ModelPair:
    """Assume that an import without measured weights has those of the released generation, unless `outcomes` differ.

    Where that generation has none, a shift counts as an error of the import until calibration rows confirm it.
    """
    gates = {gate.decision_type: gate for gate in pair.gates}
    class_counts = {head.decision_type: head.class_count for head in pair.tower.spec.heads}
    for released in released_gates:
        weights = {name: getattr(released, name) for name in ("tower_class_weights", "hub_class_weights")}
        if max(map(len, weights.values())) == class_counts.get(released.decision_type):
            gate = gates[released.decision_type]
            is_measured = gate.weight_row_count or gate.tower_class_weights or gate.hub_class_weights
            if gate.has_provisional_weights and not is_measured:
                (gates[gate.decision_type],) = _measure_gates(
                    pair, [replace(gate, **weights)], outcomes, MIN_FLEET_SLOPE
                )
    return ModelPair(pair.tower, pair.hub, tuple(gates.values()))


def settle_class_weights(pair: ModelPair, outcomes: LabelledRows, max_row_count: int) -> ModelPair:
    """Correct the provisional class weights of `pair`, and make them final once `outcomes` are enough.

    More than `max_row_count` outcomes are never available, so the weights of a very rare class are final then too.
    """
    if not (provisional := [gate for gate in pair.gates if gate.has_provisional_weights]):
        return pair
    gates = {gate.decision_type: gate for gate in pair.gates}
    outcomes = select_rows(outcomes, slice(max_row_count))
    for gate in _measure_gates(pair, provisional, outcomes, MIN_FLEET_SLOPE):
        is_final = (outcomes.decision_types == gate.decision_type).sum() >= MIN_CALIBRATION_ROWS and (
            count_minority_rows(outcomes, gate.decision_type) >= _MIN_MINORITY_ROWS
        )
        is_final |= len(outcomes) == max_row_count and bool(gate.tower_class_weights)
        # The first weights of a lineage describe what it already serves, so its next trial may use them.
        is_first = bool(gate.tower_class_weights) and not gates[gate.decision_type].tower_class_weights
        gates[gate.decision_type] = replace(
            gate, has_provisional_weights=not is_final, has_confirmed_weights=gate.has_confirmed_weights or is_first
        )
    return ModelPair(pair.tower, pair.hub, tuple(gates.values()))


def has_imprecise_weights(pair: ModelPair) -> bool:
    """Learning must then be slow. A model would follow the error of its weights, and the next measurement the model."""
    return any(
        gate.has_provisional_weights and gate.tower_class_weights and gate.weight_row_count < _MIN_MINORITY_ROWS
        for gate in pair.gates
    )


def _measure_gates(pair: ModelPair, gates: Sequence[Gate], rows: LabelledRows, min_slope: float) -> Sequence[Gate]:
    if not rows:
        return gates
    with np.errstate(invalid="ignore", over="ignore"):
        tower_logits = compute_all_logits(pair.tower, rows.features)
        hub_logits = compute_all_logits(pair.hub, rows.features, for_hub=True)
    heads = pair.tower.spec.heads
    return [
        replace(
            gate,
            tower_class_weights=measure_class_weights(gate, heads, tower_logits, rows, False, min_slope),
            hub_class_weights=measure_class_weights(gate, heads, hub_logits, rows, True, min_slope),
            weight_row_count=max(count_minority_rows(rows, gate.decision_type), gate.weight_row_count),
        )
        for gate in gates
    ]
