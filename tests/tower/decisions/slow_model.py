"""A tower model whose calls advance a simulated clock."""

from functools import cache

from cellcascade.model.format.rows import allocate_rows
from cellcascade.model.training.distillation import attach_fallback_models
from tests.cascade import FEATURE_COUNT, create_pair, draw_features

CALL_NS, ROW_NS = 1_800_000, 100_000
CAPACITY_ROWS_PER_S = 32 / ((CALL_NS + 32 * ROW_NS) / 1e9)


def slow_down_model(clock, model, call_ns=CALL_NS, row_ns=ROW_NS, on_call=lambda: None):
    compute_logits = model.compute_logits

    def compute_slowly(features):
        clock.now_ns += call_ns + row_ns * len(features)
        on_call()
        return compute_logits(features)

    model.compute_logits = compute_slowly


@cache
def create_distilled_pair(threshold=0.2):
    rows = allocate_rows(500, FEATURE_COUNT)
    rows.features[:] = draw_features(500, seed=9)
    return attach_fallback_models(create_pair(1, threshold), rows)
