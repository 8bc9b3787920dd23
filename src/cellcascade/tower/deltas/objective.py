"""What a tower's training preserves: the class weights, and the answers of decision types without outcomes."""

from collections.abc import Generator, Iterable, Mapping
from random import Random
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cellcascade.delta.sample import MAX_SAMPLE_BYTES
from cellcascade.model.format.rows import MAX_FEATURE_MAGNITUDE, compute_encoded_rows_bytes, encode_rows, select_rows
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats, Gate, Head, LabelledRows
from cellcascade.model.training.anchors import (
    Anchor,
    add_anchor_rows,
    compute_anchor_strength,
    compute_type_weights,
    extend_anchor,
    select_anchor_features,
)
from cellcascade.model.training.class_weights import MIN_FLEET_SLOPE, compute_row_weights, measure_class_weights
from cellcascade.model.training.update import draw_batches
from cellcascade.tower.deltas.scoring import compute_logits

_MAX_RATE_FACTOR = 4.0


class Objective(NamedTuple):
    gates: tuple[Gate, ...] = ()
    anchors: tuple[Anchor, ...] = ()

    def draw_batches(
        self, rows: LabelledRows, heads: tuple[Head, ...], batch_rows: int, step_count: int, seed: int
    ) -> tuple[Iterable[LabelledRows], float]:
        """Return the batches, and the factor of the learning rate that gives each outcome its expected weight.

        The rows are resampled instead of weighted, so that trainer plug-ins keep the class weights too.
        """
        strengths = [compute_anchor_strength(rows, anchor.decision_type) for anchor in self.anchors]
        rate_factor, weights = 1.0, compute_row_weights(self.gates, rows, for_hub=False) * compute_type_weights(rows)
        if (weights != 1).any():
            bounds = weights.cumsum(dtype=np.float64)
            rate_factor = float(bounds[-1]) / len(rows)
            positions = (np.arange(len(rows)) + Random(seed).random()) * rate_factor
            rows = select_rows(rows, bounds[:-1].searchsorted(positions))
        batches: Iterable[LabelledRows] = draw_batches(rows, batch_rows, step_count, seed)
        for anchor, strength in zip(self.anchors, strengths, strict=True):
            batches, rate_factor = add_anchor_rows(batches, anchor, strength, heads, seed), rate_factor * (1 + strength)
        return batches, min(rate_factor, _MAX_RATE_FACTOR)


PLAIN_OBJECTIVE = Objective()


def encode_requests(
    model: ServedModel, objective: Objective, requests: Mapping[int, Floats], max_row_count: int
) -> bytes:
    """Return `SampleOrigin.requests`. They take at most half of a sample."""
    max_row_count = min(max_row_count, MAX_SAMPLE_BYTES // 2 // compute_encoded_rows_bytes(1, model.feature_count))
    for anchor in objective.anchors:
        if (features := requests.get(anchor.decision_type)) is not None:
            features = features[(np.abs(features) <= MAX_FEATURE_MAGNITUDE).all(axis=1)][:max_row_count]
            types, labels = np.full(len(features), anchor.decision_type, np.uint8), np.zeros(len(features), np.uint8)
            return encode_rows(LabelledRows(types, features, labels), model.schema)
    return b""


def prepare_objective(
    model: ServedModel, rows: LabelledRows, requests: Mapping[int, Floats], previous: Objective
) -> Generator[None, None, Objective]:
    """`rows` are the period's shuffled outcomes, and `requests` the features of recent requests by decision type.

    While the whole fleet lacks outcomes of a decision type, its `previous` anchor stays, so changes cannot add up.
    Otherwise the anchor is the active model, which other towers improve.
    """
    gates, anchors = tuple(model.gates), []
    if any(gate.has_provisional_weights for gate in gates):
        logits = yield from compute_logits(model, rows.features)
        gates = tuple(
            replace(
                gate, tower_class_weights=measure_class_weights(gate, model.heads, logits, rows, False, MIN_FLEET_SLOPE)
            )
            if gate.has_provisional_weights
            else gate
            for gate in gates
        )
    for gate in gates:
        if compute_anchor_strength(rows, decision_type := gate.decision_type):
            kept = (item for item in previous.anchors if item.decision_type == decision_type and gate.lacks_outcomes)
            anchor = next(kept, None)
            features = select_anchor_features(anchor, requests.get(decision_type, rows.features[:0]), rows.features)
            anchors.append(
                extend_anchor(anchor, Anchor(decision_type, features, (yield from compute_logits(model, features))))
            )
    return Objective(gates, tuple(anchors))
