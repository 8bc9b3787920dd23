"""Chooses the rows on which the core distills a generation's fallback model."""

from cellcascade.model.format.rows import allocate_rows, decode_rows, has_schema
from cellcascade.model.serving.mlp import INPUT_SCALE_NAME
from cellcascade.model.spec import LabelledRows, ModelPair
from cellcascade.model.training.distillation import attach_fallback_models
from cellcascade.model.training.pair import draw_probe_features

_SYNTHETIC_ROW_COUNT = 2048


def complete_fallback_models(pair: ModelPair, recent_rows: LabelledRows, trusted_rows: bytes | None) -> ModelPair:
    """Use the fleet's rows, else the trusted ones, else random rows if the hub model states the scale of its inputs."""
    pair = attach_fallback_models(pair, recent_rows)
    if trusted_rows is not None and has_schema(trusted_rows, pair.schema):
        pair = attach_fallback_models(pair, decode_rows(trusted_rows))
    if INPUT_SCALE_NAME in pair.hub.tensors and not any(gate.fallback for gate in pair.gates):
        rows = allocate_rows(_SYNTHETIC_ROW_COUNT, pair.hub.spec.feature_count)
        rows.features[:] = draw_probe_features(pair, len(rows))
        pair = attach_fallback_models(pair, rows)
    return pair
