"""Finds the decision types without outcomes, and keeps each model's answers from when their outcomes ended."""

import contextlib
import dataclasses
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from cellcascade.core.validation.model_cost import compute_row_limit
from cellcascade.core.validation.recent_rows import StoredAnchor
from cellcascade.delta.sample import Sample
from cellcascade.errors import InputError
from cellcascade.model.format.rows import allocate_rows, check_rows, concatenate_rows, decode_rows
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import DecisionType, Floats, LabelledRows, Model, ModelPair
from cellcascade.model.training.action_costs import build_cost_matrix
from cellcascade.model.training.anchors import (
    MAX_ANCHOR_ROWS,
    Anchor,
    compute_anchor_strength,
    extend_anchor,
    select_anchor_features,
)
from cellcascade.model.training.evaluation import MIN_COMPARISON_ROWS

MIN_TYPE_ROWS = 128
"""A step is judged on at least this many rows of each decision type, if the core has them."""

_NEGLIGIBLE_SHARE = 0.01


def mark_missing_outcomes(pair: ModelPair, newest: LabelledRows, recent: LabelledRows) -> ModelPair:
    """Set `lacks_outcomes` for each decision type whose outcomes have ended, or are rare and too few to judge by."""

    def lacks_outcomes(decision_type: DecisionType) -> bool:
        newest_count, recent_count = (int((rows.decision_types == decision_type).sum()) for rows in (newest, recent))
        has_ended = newest_count < min(_NEGLIGIBLE_SHARE * len(newest), MIN_COMPARISON_ROWS)
        return has_ended or (recent_count < MIN_TYPE_ROWS and compute_anchor_strength(recent, decision_type) > 0)

    if len(newest) < MIN_COMPARISON_ROWS:
        return pair
    gates = (replace(gate, lacks_outcomes=lacks_outcomes(gate.decision_type)) for gate in pair.gates)
    return dataclasses.replace(pair, gates=tuple(gates))


def decode_requests(samples: Sequence[Sample], pair: ModelPair) -> LabelledRows:
    """Return the valid requests that `samples` carry."""
    parts = [allocate_rows(0, pair.hub.spec.feature_count)]
    for data in (sample.origin.requests for sample in samples if sample.origin.requests):
        with contextlib.suppress(InputError):
            check_rows(rows := decode_rows(data, pair.schema), pair.hub.spec)
            parts.append(rows)
    return concatenate_rows(parts)


def update_anchors(
    pair: ModelPair, stored: list[StoredAnchor], requests: LabelledRows, new_rows: LabelledRows, for_hub: bool
) -> list[Anchor]:
    """Return an anchor for each decision type that lacks outcomes. Its `stored` rows bound the total change."""
    model, anchors = pair.hub if for_hub else pair.tower, []
    row_limit = min(MAX_ANCHOR_ROWS, compute_row_limit(model))
    for decision_type in (gate.decision_type for gate in pair.gates if gate.lacks_outcomes):
        anchor = next((item.decode_anchor() for item in stored if item.decision_type == decision_type), None)
        own_features = requests.features[requests.decision_types == decision_type]
        if len(features := select_anchor_features(anchor, own_features, new_rows.features, row_limit)):
            anchor = extend_anchor(
                anchor, Anchor(decision_type, features, compute_all_logits(model, features, for_hub))
            )
        if anchor and len(anchor.features):
            anchors.append(anchor)
    return anchors


def measure_anchor_cost(model: Model, anchor: Anchor, pair: ModelPair, for_hub: bool) -> float:
    """Return what the changed actions of `model` are expected to cost, under the probabilities of `anchor`.

    The unit is the cost of the best constant action, so that one limit suits rare classes and accurate models.
    """
    gate = next(gate for gate in pair.gates if gate.decision_type == anchor.decision_type)
    temperatures = {gate.decision_type: gate.hub_temperature if for_hub else gate.tower_temperature}
    softmax, types = HeadSoftmax(model.spec.heads, temperatures), np.full(len(anchor.logits), gate.decision_type)
    choose_actions = ConfidenceGate(model.spec.heads, pair.gates, pair.schema).choose_actions

    def compute_probabilities(logits: Floats) -> Floats:
        with np.errstate(invalid="ignore", over="ignore"):
            return np.nan_to_num(softmax.compute_probabilities(logits, types))

    expected = compute_probabilities(anchor.logits)
    actual = compute_probabilities(compute_all_logits(model, anchor.features, for_hub))
    # The anchor's probabilities include its class weights.
    matrix = build_cost_matrix(pair.schema, replace(gate, tower_class_weights=()))
    costs, indices = expected[:, : len(matrix)] @ matrix, np.arange(len(types))
    increase = (costs[indices, choose_actions(actual, types)] - costs.min(axis=1)).sum()
    return float(increase / max(costs.sum(axis=0).min(), 1e-9))
