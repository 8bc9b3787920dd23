"""The small models and the rows that the simulation uses."""

import functools

import numpy as np

from cellcascade.model.spec import DecisionType, Head, LabelledRows, ModelPair
from cellcascade.model.training.pair import train_model_pair

FEATURE_COUNT = 8


def draw_rows(row_count: int, seed: int) -> LabelledRows:
    features = np.random.default_rng(seed).standard_normal((row_count, FEATURE_COUNT), np.float32)
    labels = (features[:, 0] + features[:, -1] > 0).astype(np.uint8)
    return LabelledRows(np.full(row_count, DecisionType.HANDOFF, np.uint8), features, labels)


@functools.cache
def create_model_pair(hidden_width: int) -> ModelPair:
    return train_model_pair(
        draw_rows(256, seed=0),
        [Head(DecisionType.HANDOFF, 2)],
        FEATURE_COUNT // 2,
        tower_widths=(hidden_width,),
        hub_widths=(hidden_width,),
        escalation_share=0.5,
        step_count=0,
        seed=hidden_width,
    )
