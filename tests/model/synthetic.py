"""A small, learnable task whose heads differ in size."""

import functools

import msgspec
import numpy as np

from cellcascade.delta.records import Delta, DeltaId
from cellcascade.model.spec import DecisionType, Head, LabelledRows
from cellcascade.model.training.pair import train_model_pair

HEADS = (Head(DecisionType.HANDOFF, 3), Head(DecisionType.INTERFERENCE, 2))
TOWER_FEATURE_COUNT = 6
HUB_FEATURE_COUNT = 8


def draw_rows(row_count, seed=0, drift=0.0):
    base, change = np.random.default_rng(1234).standard_normal((2, HUB_FEATURE_COUNT, 5))
    generator = np.random.default_rng(seed)
    features = generator.standard_normal((row_count, HUB_FEATURE_COUNT), np.float32)
    scores = features @ (base + drift * change)
    decision_types = generator.integers(2, size=row_count, dtype=np.uint8)
    labels = np.where(decision_types == 0, scores[:, :3].argmax(axis=1), scores[:, 3:].argmax(axis=1))
    return LabelledRows(decision_types, features, labels.astype(np.uint8))


@functools.cache
def get_trained_pair():
    return train_model_pair(
        draw_rows(10000),
        HEADS,
        TOWER_FEATURE_COUNT,
        hub_widths=(48, 48),
        step_count=400,
    )


def encode_delta(content, sequence):
    return msgspec.msgpack.encode(Delta(DeltaId("tower-1", "0" * 16, sequence), content))


def remove_fallback_models(gates):
    """A fallback model follows the tower model, also where the rest of its gate stays."""
    return tuple(msgspec.structs.replace(gate, fallback=b"") for gate in gates)
