"""Decides when the class weights of a pair are measured: at `publish`, and once more on the fleet's first outcomes.

Calibration rows that were resampled show other weights than the fleet's traffic, and some pairs have no such rows.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import Gate, LabelledRows, ModelPair
from cellcascade.model.training.calibration import MIN_CALIBRATION_ROWS
from cellcascade.model.training.class_weights import MIN_FLEET_SLOPE, measure_class_weights

_MIN_IMPORT_SLOPE = 0.1
"""The gates have no fitted temperature yet, so this excludes only a model that predicts almost nothing."""
_MIN_MINORITY_ROWS = 100


def create_weighted_gates(pair: ModelPair, rows: LabelledRows) -> tuple[Gate, ...]:
    """Return uncalibrated gates with the class weights that the operator's calibration `rows` show."""
    gates, initial_gates = [], [Gate(gate.decision_type, 0.0, 1.0, 1.0) for gate in pair.gates]
    for gate in _measure_gates(pair, initial_gates, rows, _MIN_IMPORT_SLOPE):
        gates.append(replace(gate, has_provisional_weights=bool(gate.tower_class_weights or gate.hub_class_weights)))
    return mark_resampled_types(gates, rows)


def mark_resampled_types(gates: Sequence[Gate], rows: LabelledRows) -> tuple[Gate, ...]:
    """Make the weights provisional where all classes have the same number of `rows`, as they do after resampling."""

    def is_resampled(gate: Gate) -> bool:
        counts = np.bincount(rows.labels[rows.decision_types == gate.decision_type], minlength=2)
        return bool(counts.min() == counts.max() > 0)

    return tuple(replace(gate, has_provisional_weights=True) if is_resampled(gate) else gate for gate in gates)


def settle_class_weights(pair: ModelPair, outcomes: LabelledRows) -> ModelPair:
    """Correct the provisional class weights of `pair`, and make them final once `outcomes` are enough."""
    if not (outcomes and (provisional := [gate for gate in pair.gates if gate.has_provisional_weights])):
        return pair
    gates = {gate.decision_type: gate for gate in pair.gates}
    for gate in _measure_gates(pair, provisional, outcomes, MIN_FLEET_SLOPE):
        counts = np.bincount(outcomes.labels[outcomes.decision_types == gate.decision_type], minlength=1)
        is_final = counts.sum() >= MIN_CALIBRATION_ROWS and counts.sum() - counts.max() >= _MIN_MINORITY_ROWS
        gates[gate.decision_type] = replace(gate, has_provisional_weights=not is_final)
    return ModelPair(pair.tower, pair.hub, tuple(gates.values()))


def _measure_gates(pair: ModelPair, gates: Sequence[Gate], rows: LabelledRows, min_slope: float) -> Sequence[Gate]:
    for model, for_hub in ((pair.tower, False), (pair.hub, True)):
        with np.errstate(invalid="ignore", over="ignore"):
            logits = compute_all_logits(model, rows.features, for_hub)
        gates = [measure_class_weights(gate, model.spec.heads, logits, rows, for_hub, min_slope) for gate in gates]
    return gates
