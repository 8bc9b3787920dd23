"""Fits a model pair's temperatures and thresholds to labelled rows."""

import numpy as np

from cellcascade.model.format.rows import select_rows
from cellcascade.model.serving.heads import HeadSoftmax, compute_row_losses
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import Floats, Gate, LabelledRows, Model

MIN_CALIBRATION_ROWS = 400
"""For each decision type. With 400 rows, a 5% escalation share has a standard error of 1.1 points."""

_TEMPERATURES: list[float] = np.geomspace(0.25, 8, 41).tolist()


def calibrate_gates(tower: Model, hub: Model, rows: LabelledRows, escalation_share: float) -> tuple[Gate, ...]:
    """Return gates that minimize log loss and escalate `escalation_share` of each decision type's rows.

    A decision type without rows gets a gate that never escalates.
    """
    softmax = HeadSoftmax(tower.spec.heads)
    tower_logits = compute_all_logits(tower, rows.features)
    hub_logits = compute_all_logits(hub, rows.features, for_hub=True)
    is_finite = np.isfinite(tower_logits).all(axis=1) & np.isfinite(hub_logits).all(axis=1)
    gates = []
    for head in tower.spec.heads:
        mask = is_finite & (rows.decision_types == head.decision_type)
        if not mask.any():
            gates.append(Gate(head.decision_type, threshold=0.0, tower_temperature=1.0, hub_temperature=1.0))
            continue
        head_rows = select_rows(rows, mask)
        tower_temperature = _fit_temperature(softmax, tower_logits[mask], head_rows)
        hub_temperature = _fit_temperature(softmax, hub_logits[mask], head_rows)
        probabilities = softmax.compute_probabilities(tower_logits[mask] / tower_temperature, head_rows.decision_types)
        threshold = float(np.quantile(np.diff(np.sort(probabilities))[:, -1], escalation_share))
        gates.append(Gate(head.decision_type, threshold, tower_temperature, hub_temperature))
    return tuple(gates)


def _fit_temperature(softmax: HeadSoftmax, logits: Floats, rows: LabelledRows) -> float:
    def compute_loss(temperature: float) -> float:
        probabilities = softmax.compute_probabilities(logits / np.float32(temperature), rows.decision_types)
        return float(compute_row_losses(probabilities, rows.labels).mean())

    return min(_TEMPERATURES, key=compute_loss)
