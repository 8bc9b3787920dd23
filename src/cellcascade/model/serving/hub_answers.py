"""Repeats, outside a hub, the answers that a tower receives for rows of each precision."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.format.row_encoding import RowCodec
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.spec import Floats, ModelSpec

EXACT_LEVEL = -1


def compute_hub_answers(
    spec: ModelSpec,
    compute_logits: Callable[[Floats], Floats],
    gate: ConfidenceGate,
    codec: RowCodec,
    decision_types: NDArray[np.uint8],
    features: Floats,
    levels: NDArray[np.intp],
) -> Floats:
    """Return the hub model's probabilities. `levels` has each row's index in `codec.levels`, or EXACT_LEVEL."""
    if (max_level := levels.max(initial=EXACT_LEVEL)) >= (len(codec.levels) if codec.has_compact_encoding else 0):
        raise InputError(f"decisions have reduced precision of level {max_level}, which the core has not validated")
    groups = [(item, mask) for item in codec.levels if (mask := levels == item.level).any()]
    features = features.copy()
    for item, mask in groups:
        features[mask] = item.round_features(decision_types[mask], features[mask])
    probabilities = gate.compute_hub_probabilities(compute_logits(features), decision_types)
    for item, mask in groups:
        probabilities[mask] = item.round_answers(probabilities[mask], spec.list_class_counts(decision_types[mask]))
    return probabilities
