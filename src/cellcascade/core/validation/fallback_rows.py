"""Chooses the rows on which the core distills a generation's fallback model."""

import numpy as np

from cellcascade.model.format.rows import allocate_rows, decode_rows, has_schema, select_rows
from cellcascade.model.serving.mlp import INPUT_SCALE_NAME
from cellcascade.model.spec import DecisionType, LabelledRows, ModelPair
from cellcascade.model.training.distillation import attach_fallback_models
from cellcascade.model.training.pair import draw_probe_features

_SYNTHETIC_ROW_COUNT = 2048
_MAX_RECENT_ROW_COUNT = 4096
"""Of each decision type. Every round tests them all for masks."""


def complete_fallback_models(pair: ModelPair, recent_rows: LabelledRows, trusted_rows: bytes | None) -> ModelPair:
    """Use the fleet's rows, else the trusted ones, else random rows if the hub model states the scale of its inputs."""
    newest = [np.flatnonzero(recent_rows.decision_types == item)[:_MAX_RECENT_ROW_COUNT] for item in DecisionType]
    pair = attach_fallback_models(pair, select_rows(recent_rows, np.concatenate(newest)))
    if trusted_rows is not None and has_schema(trusted_rows, pair.schema):
        pair = attach_fallback_models(pair, decode_rows(trusted_rows))
    if INPUT_SCALE_NAME in pair.hub.tensors and not any(gate.fallback for gate in pair.gates):
        rows = allocate_rows(_SYNTHETIC_ROW_COUNT, pair.hub.spec.feature_count)
        rows.features[:] = draw_probe_features(pair, len(rows))
        pair = attach_fallback_models(pair, rows)
    return pair
