"""Measures the quality of models on labelled rows."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.heads import compute_row_losses
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import Floats, Gate, LabelledRows, Model, ModelPair


@dataclass(frozen=True)
class PairQuality:
    tower_log_loss: float
    hub_log_loss: float
    cascade_log_loss: float
    escalation_share: float


def compute_model_losses(model: Model, gates: Sequence[Gate], rows: LabelledRows, for_hub: bool) -> Floats:
    """Return the calibrated log loss of each row, with `model` as the tower model or as the hub model."""
    gate = ConfidenceGate(model.spec.heads, gates)
    logits = compute_all_logits(model, rows.features, for_hub)
    if for_hub:
        return compute_row_losses(gate.compute_hub_probabilities(logits, rows.decision_types), rows.labels)
    return compute_row_losses(gate.evaluate_tower(logits, rows.decision_types)[0], rows.labels)


def evaluate_pair(pair: ModelPair, rows: LabelledRows) -> PairQuality:
    gate = ConfidenceGate(pair.tower.spec.heads, pair.gates)
    probabilities, _, is_low = gate.evaluate_tower(compute_all_logits(pair.tower, rows.features), rows.decision_types)
    tower_losses = compute_row_losses(probabilities, rows.labels)
    hub_losses = compute_model_losses(pair.hub, pair.gates, rows, for_hub=True)
    return PairQuality(
        tower_log_loss=float(tower_losses.mean()),
        hub_log_loss=float(hub_losses.mean()),
        cascade_log_loss=float(np.where(is_low, hub_losses, tower_losses).mean()),
        escalation_share=float(is_low.mean()),
    )
