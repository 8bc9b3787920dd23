"""Tiny models whose gates escalate every row. The virtual clock charges the cost of the scenario's models."""

from functools import cache

import numpy as np

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.generation.manifest import Manifest, ModelRef
from cellcascade.model.format.row_encoding import PRIORITY_PER_BIT, RowCodec, fit_row_encoding
from cellcascade.model.format.tensors import compute_spec_ref
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.hub_answers import EXACT_LEVEL, compute_hub_answers
from cellcascade.model.serving.mlp import MlpRuntime, create_mlp
from cellcascade.model.spec import CoarseEncoding, Floats, Gate, Model
from cellcascade.model.training.precision import COARSE_BIT_SHARES, MIN_COARSE_EXCHANGE_BYTES
from cellcascade.protocol.client import Records, build_requests
from cellcascade.storage.blob_ref import compute_blob_ref

POOL_ROW_COUNT = 2048
HEADS = RadioSimulator().heads
_COMPACT_FEATURE_BITS = 8


@cache
def draw_requests(feature_count: int) -> Records:
    """Return the pool of request records. A request ID modulo POOL_ROW_COUNT is its index."""
    features = np.random.default_rng(0).standard_normal((POOL_ROW_COUNT, feature_count), np.float32)
    return build_requests(0, 0, np.resize([head.decision_type for head in HEADS], len(features)), features)


class VirtualGeneration:
    def __init__(self, number: int, feature_count: int, class_count: int, is_wide: bool) -> None:
        heads, requests = RadioSimulator(class_count=class_count).heads, draw_requests(feature_count)
        encoding = fit_row_encoding(requests["features"], _COMPACT_FEATURE_BITS)
        thresholds = tuple(-round(share * _COMPACT_FEATURE_BITS * PRIORITY_PER_BIT) for share in COARSE_BIT_SHARES)
        coarse = CoarseEncoding(bytes(feature_count), thresholds, ()) if is_wide else None
        gates = tuple(Gate(head.decision_type, 1.0, 1.0, 1.0, encoding, coarse_encoding=coarse) for head in heads)
        self.tower: Model = create_mlp((feature_count, 4), heads, 2 * number)
        self.hub: Model = create_mlp((feature_count, 4), heads, 2 * number + 1)
        self.manifest = Manifest(
            number=number,
            parent_hash=None,
            kind="import",
            lineage=number,
            feature_count=feature_count,
            tower=ModelRef(compute_spec_ref(self.tower.spec)),
            hub=ModelRef(compute_spec_ref(self.hub.spec)),
            gates=gates,
            receipt=compute_blob_ref(b""),
        )
        gate, features, decision_types = ConfidenceGate(heads, gates), requests["features"], requests["decision_type"]
        tower_logits, codec = MlpRuntime(self.tower).compute_logits(features), RowCodec(gates, feature_count)
        self.tower_probabilities: Floats = gate.evaluate_tower(tower_logits, decision_types, features)[0]
        arguments = self.hub.spec, MlpRuntime(self.hub).compute_logits, gate, codec, decision_types, features
        levels = [*range(len(codec.levels)), EXACT_LEVEL]
        self.hub_probabilities = np.array(
            [compute_hub_answers(*arguments, np.full(len(features), item)) for item in levels]
        )
        """By level and row."""


_create_cached_generation = cache(VirtualGeneration)


def create_generation(number: int, feature_count: int, class_count: int) -> VirtualGeneration:
    is_wide = 1 + feature_count + 4 * class_count >= MIN_COARSE_EXCHANGE_BYTES
    return _create_cached_generation(number, feature_count, class_count, is_wide)
