"""Tiny models whose gates escalate every row. The virtual clock charges the cost of the scenario's models."""

from functools import cache

import numpy as np

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.generation.manifest import Manifest, ModelRef
from cellcascade.model.format.row_encoding import RowCodec, fit_row_encoding
from cellcascade.model.format.tensors import compute_spec_ref
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.mlp import MlpRuntime, create_mlp
from cellcascade.model.spec import Floats, Gate, Model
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
    def __init__(self, number: int, feature_count: int) -> None:
        heads, requests = HEADS, draw_requests(feature_count)
        encoding = fit_row_encoding(requests["features"], _COMPACT_FEATURE_BITS)
        gates = tuple(Gate(head.decision_type, 1.0, 1.0, 1.0, row_encoding=encoding) for head in heads)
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
        tower_logits, hub_logits = (MlpRuntime(model).compute_logits(features) for model in (self.tower, self.hub))
        self.tower_probabilities: Floats = gate.evaluate_tower(tower_logits, decision_types, features)[0]
        self.hub_probabilities: Floats = gate.compute_hub_probabilities(hub_logits, decision_types)
        rounded_features = RowCodec(gates, feature_count).round_features(decision_types, features)
        self.compact_hub_probabilities: Floats = gate.compute_hub_probabilities(
            MlpRuntime(self.hub).compute_logits(rounded_features), decision_types
        )


create_generation = cache(VirtualGeneration)
