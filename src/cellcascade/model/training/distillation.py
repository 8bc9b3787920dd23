"""Distills a pair's fallback model from its tower model. The constants come from journal/fallback-model.md."""

import contextlib
import dataclasses
import hashlib
from collections.abc import Iterator

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.litert.marker import set_litert_marker
from cellcascade.model.serving.fallback import FallbackHead, FallbackModel, HeadRuntime, scale_inputs
from cellcascade.model.serving.heads import MIN_MASKED_LOGIT_GAP, HeadSoftmax
from cellcascade.model.serving.mlp import create_mlp, list_layers
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import DecisionType, Floats, Gate, Head, LabelledRows, Model, ModelPair, SoftLabelledRows
from cellcascade.model.training.columns import compute_robust_scaling, mark_constant_columns
from cellcascade.model.training.fitting import AdamW
from cellcascade.model.training.mlp import backpropagate_batches

MIN_DISTILLATION_ROWS = 64
_MAX_ROWS, _MAX_VALUE_COUNT = 4096, 1 << 22
_MIXED_COLUMN_SHARE = 0.25
_MAX_COLUMN_COUNT, _HIDDEN_WIDTH = 48, 16
_STEP_COUNT, _BATCH_ROWS, _LEARNING_RATE, _WEIGHT_DECAY = 300, 128, 0.03, 0.02
_SPREAD_COUNT = 2
"""An input is nearly linear within this many standard deviations."""
_MIN_OUTLIER_SPREAD_COUNT = 25


def attach_fallback_models(pair: ModelPair, rows: LabelledRows) -> ModelPair:
    """Return `pair` with fallback models of its tower model. The labels of `rows` are not used.

    A gate keeps a fallback model that has this teacher. With fewer than MIN_DISTILLATION_ROWS rows, the others get
    none. A decision type with too few rows of its own uses all rows. A fallback model cannot know on which rows the
    tower model masks a class, so a gate that has shown such a mask never gets one.
    """
    gates = []
    for head, gate in zip(pair.tower.spec.heads, pair.gates, strict=True):
        if not (gate.has_masked_classes or _has_current_fallback(pair, head, gate)):
            is_own = rows.decision_types == head.decision_type
            features = rows.features[is_own] if is_own.sum() >= MIN_DISTILLATION_ROWS else rows.features
            with np.errstate(all="ignore"):
                gate = _replace_fallback(pair, head, gate, features)
        gates.append(gate)
    return dataclasses.replace(pair, gates=tuple(gates))


def replace_teacher(gate: Gate, tower: Model) -> Gate:
    """Assign the fallback model of `gate` to `tower`, which must serve the same answers as its teacher."""
    if not gate.fallback:
        return gate
    head = msgspec.msgpack.decode(gate.fallback, type=FallbackHead)
    return replace(
        gate, fallback=msgspec.msgpack.encode(replace(head, teacher_hash=_compute_teacher_hash(tower, gate)))
    )


def _compute_teacher_hash(tower: Model, gate: Gate) -> bytes:
    spec = set_litert_marker(tower, is_set=False).spec  # `publish` selects the runtime after the distillation.
    fields = [tensor.blob for tensor in spec.tensors], spec.graph, spec.heads, gate.tower_temperature
    return hashlib.sha256(msgspec.msgpack.encode((fields, gate.decision_type))).digest()[:8]


def _has_current_fallback(pair: ModelPair, head: Head, gate: Gate) -> bool:
    with contextlib.suppress(InputError):
        runtime = HeadRuntime(gate.fallback, head.class_count, pair.tower.spec.feature_count)
        return runtime.teacher_hash == _compute_teacher_hash(pair.tower, gate)
    return False


def _replace_fallback(pair: ModelPair, head: Head, gate: Gate, features: Floats) -> Gate:
    if len(features) < MIN_DISTILLATION_ROWS:
        return replace(gate, fallback=b"")
    gaps = _compute_gaps(pair, head, features)
    if _has_varying_mask(pair, head, *_select_answered_rows(features, gaps)):
        return replace(gate, fallback=b"", has_masked_classes=True)
    return replace(gate, fallback=_distill_head(pair, head, gate, features, gaps))


def _has_varying_mask(pair: ModelPair, head: Head, features: Floats, gaps: Floats) -> bool:
    """A gap that grows with an outlying value, such as a sentinel in a dense layer, is no mask."""
    is_masked = gaps >= MIN_MASKED_LOGIT_GAP
    if (is_masked == is_masked[:1]).all():
        return False
    offsets, scales = compute_robust_scaling(features)
    is_outlier = np.abs(features - offsets) * scales > _MIN_OUTLIER_SPREAD_COUNT
    doubled_gaps = _compute_gaps(pair, head, np.where(is_outlier, 2 * features - offsets, features))
    is_masked &= ~(doubled_gaps > 1.5 * gaps)
    return bool((is_masked != is_masked[:1]).any())


def _compute_gaps(pair: ModelPair, head: Head, features: Floats) -> Floats:
    """Return how far each logit of the tower model is below the highest of its row."""
    logit_columns = HeadSoftmax(pair.tower.spec.heads).column_slices[head.decision_type]
    logits = compute_all_logits(pair.tower, features)[:, logit_columns]
    return np.asarray(logits.max(axis=1, keepdims=True) - logits)


def _select_answered_rows(features: Floats, gaps: Floats) -> tuple[Floats, Floats]:
    """Return the rows that the tower model answers, and their gaps."""
    is_answered = ~np.isnan(gaps).any(axis=1)
    return features[is_answered], gaps[is_answered]


def _distill_head(pair: ModelPair, head: Head, gate: Gate, features: Floats, gaps: Floats) -> bytes:
    """Return an encoded FallbackHead, or no bytes if it would choose an action that the tower model excludes."""
    is_integer = pair.schema.is_integer_column
    features = _add_mixed_rows(features, is_integer)
    known_gaps = gaps if len(gaps) <= len(features) else gaps[:0]  # A sample of the rows has another order.
    gaps = np.concatenate([known_gaps, _compute_gaps(pair, head, features[len(known_gaps) :])])
    features, gaps = _select_answered_rows(features, gaps)
    if len(features) < MIN_DISTILLATION_ROWS:
        return b""
    targets = np.exp(-gaps / np.float32(gate.tower_temperature))
    targets /= targets.sum(axis=1, keepdims=True)
    columns = np.flatnonzero(~(is_integer | mark_constant_columns(features))[: pair.tower.spec.feature_count])
    if not len(columns):
        return b""
    offsets, scales = compute_robust_scaling(features[:, columns])
    scaling = np.array([offsets, scales / _SPREAD_COUNT], np.float32)
    layers = _fit_layers(inputs := scale_inputs(features[:, columns], scaling), targets)
    if len(columns) > _MAX_COLUMN_COUNT:
        importances = np.abs(layers[0][:-1]) @ np.ptp(layers[1][:-1], axis=1) * inputs.std(axis=0)
        kept = np.sort(importances.argsort()[-_MAX_COLUMN_COUNT:])
        columns, scaling, layers = columns[kept], scaling[:, kept], _fit_layers(inputs[:, kept], targets)
    arrays = scaling.astype("<f4").tobytes(), *(layer.astype("<f2").tobytes() for layer in layers)
    teacher_hash = _compute_teacher_hash(pair.tower, gate)
    data = msgspec.msgpack.encode(FallbackHead(teacher_hash, tuple(columns.tolist()), *arrays))
    model = FallbackModel([head], [replace(gate, fallback=data)], pair.schema)
    _, confidence, actions = model.answer_rows(np.full(len(features), head.decision_type, np.uint8), features)
    is_safe = np.isfinite(confidence).all() and gaps[np.arange(len(gaps)), actions].max() < MIN_MASKED_LOGIT_GAP
    return data if is_safe else b""


def _add_mixed_rows(features: Floats, is_integer_column: NDArray[np.bool_]) -> Floats:
    """Sample down to the row limit, or fill up to it with rows that take some float values from a second row."""
    row_limit = min(max(_MAX_VALUE_COUNT // features.shape[1], MIN_DISTILLATION_ROWS), _MAX_ROWS)
    random = np.random.default_rng(0)
    if len(features) > row_limit:  # A file may be sorted by time or by label.
        features = features[random.choice(len(features), row_limit, replace=False)]
    first, second = features[random.integers(len(features), size=(2, row_limit - len(features)))]
    is_mixed = (random.random(first.shape) < _MIXED_COLUMN_SHARE) & ~is_integer_column
    return np.concatenate([features, np.where(is_mixed, second, first)])


def _fit_layers(inputs: Floats, targets: Floats) -> list[Floats]:
    """Return the weights of both layers, each with its bias as the last row."""
    model = create_mlp((inputs.shape[1], _HIDDEN_WIDTH), [Head(DecisionType.HANDOFF, targets.shape[1])], seed=0)
    model.tensors["layer1.bias"][:] = np.log(targets.mean(axis=0) + 1e-6)
    optimizer, random = AdamW(model.tensors, _STEP_COUNT, _WEIGHT_DECAY, {}, _LEARNING_RATE), np.random.default_rng(0)
    zeros, weights = np.zeros(_BATCH_ROWS, np.uint8), np.ones(_BATCH_ROWS, np.float32)

    def iterate_batches() -> Iterator[LabelledRows]:
        for indices in random.integers(len(inputs), size=(_STEP_COUNT, _BATCH_ROWS)):
            optimizer.step += 1
            yield SoftLabelledRows(zeros, inputs[indices], zeros, targets[indices], weights)

    for _ in backpropagate_batches(model.spec, model.tensors, iterate_batches(), optimizer.apply_gradient):
        pass
    return [np.vstack(layer) for layer in list_layers(model.tensors)]
