"""Keeps the answers of a decision type with few outcomes while shared layers learn (journal/anchored-types.md).

Each batch gets further rows of that type, whose targets are an earlier model's probabilities.
"""

from collections.abc import Iterable, Iterator, Sequence
from random import Random
from typing import NamedTuple

import numpy as np

from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.spec import DecisionType, Floats, Head, LabelledRows, SoftLabelledRows
from cellcascade.model.training.update import draw_random_integers

MAX_ANCHOR_ROWS = 1024
_MIN_UNANCHORED_SHARE = 0.1
_MAX_TYPE_WEIGHT = 16
_ANCHOR_WEIGHT = 6.0
"""At 1, learning stalls at the core's limit on changed actions. At 20, training is unstable."""


class Anchor(NamedTuple):
    """An earlier model's logits, of all heads, for rows of `decision_type`."""

    decision_type: DecisionType
    features: Floats
    logits: Floats


def select_anchor_features(
    anchor: Anchor | None, requests: Floats, other_features: Floats, max_row_count: int = MAX_ANCHOR_ROWS
) -> Floats:
    """Return the rows to add to `anchor`. Those of other decision types only stand in for too few `requests`."""
    row_count = len(anchor.features) if anchor else 0
    requests = requests[: max(max_row_count - row_count, 0)]
    other_count = max_row_count // 8 if len(requests) else max_row_count * 3 // 4
    return np.concatenate([requests, other_features[: max(other_count - row_count - len(requests), 0)]])


def extend_anchor(anchor: Anchor | None, new: Anchor) -> Anchor:
    """Return the rows of `anchor`, and then those of `new` that have an answer."""
    is_answered = (new.logits < np.inf).all(axis=1)
    parts = [*([anchor[1:]] if anchor else []), (new.features[is_answered], new.logits[is_answered])]
    return Anchor(new.decision_type, *(np.concatenate(arrays) for arrays in zip(*parts, strict=True)))


def compute_type_weights(rows: LabelledRows) -> Floats:
    """Return row weights, with a mean of 1, under which a rare decision type counts half as much as the commonest."""
    counts = np.bincount(rows.decision_types, minlength=1)
    weights = np.clip(counts.max() / 2 / np.maximum(counts, 1), 1, _MAX_TYPE_WEIGHT)
    return np.asarray(weights * (len(rows) / max(weights @ counts, 1)), np.float32)[rows.decision_types]


def compute_anchor_strength(rows: LabelledRows, decision_type: DecisionType) -> float:
    """Return the anchor rows per labelled row: 1 if `rows` lack `decision_type`, and 0 if it has a tenth of them."""
    return max(1 - float((rows.decision_types == decision_type).mean()) / _MIN_UNANCHORED_SHARE, 0)


def add_anchor_rows(
    batches: Iterable[LabelledRows], anchor: Anchor, strength: float, heads: Sequence[Head], seed: int
) -> Iterator[LabelledRows]:
    """Append `strength` anchor rows per row to each batch. Their labels are drawn from their targets, for plug-ins."""
    softmax, random = HeadSoftmax(heads), Random(seed)
    with np.errstate(all="ignore"):
        targets = softmax.compute_probabilities(anchor.logits, np.full(len(anchor.logits), anchor.decision_type))
    candidates = np.flatnonzero(np.isfinite(targets).all(axis=1))
    for batch in batches:
        if not (len(candidates) and (count := round(strength * len(batch)))):
            yield batch
            continue
        indices = candidates[draw_random_integers(random, count) % len(candidates)]
        sums = targets[indices].cumsum(axis=1)
        labels = (sums < sums[:, -1:] * (draw_random_integers(random, count) / 2**63)[:, np.newaxis]).sum(axis=1)
        yield SoftLabelledRows(
            np.append(batch.decision_types, np.full(count, anchor.decision_type, np.uint8)),
            np.concatenate([batch.features, anchor.features[indices]]),
            np.append(batch.labels, labels.astype(np.uint8)),
            np.concatenate([np.eye(softmax.class_count, dtype=np.float32)[batch.labels], targets[indices]]),
            np.repeat(np.array([1, _ANCHOR_WEIGHT], np.float32), [len(batch), count]),
        )
