"""Trains the hub model on the core's recent rows (journal/hub-model-training.md)."""

import contextlib
import functools
import math
import threading
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from time import monotonic

import numpy as np
from numpy.typing import NDArray

from cellcascade.background.jobs import run_to_completion
from cellcascade.config.learning import LearningSettings
from cellcascade.core.validation.child_process import limit_child_time
from cellcascade.core.validation.model_cost import count_dense_weights
from cellcascade.core.validation.recent_rows import WeightedRows
from cellcascade.delta.codec import encode_update
from cellcascade.model import batch_process
from cellcascade.model.format.rows import select_rows
from cellcascade.model.format.tensors import get_trainable_vector
from cellcascade.model.onnx.graph import parse_graph
from cellcascade.model.onnx.training import train_graph
from cellcascade.model.spec import Floats, LabelledRows, Model, ModelPair
from cellcascade.model.training.anchors import Anchor, add_anchor_rows, compute_type_weights
from cellcascade.model.training.class_weights import compute_row_weights
from cellcascade.model.training.row_filter import mark_trainable_rows
from cellcascade.model.training.update import Trainer, compute_update, select_trainer

_WEIGHT_DECAY = 1e-3
_DRAWS_PER_NEW_ROW = 32
_FULL_RATE_DRAWS_PER_NEW_ROW = 6
"""More draws lower the learning rate in proportion, so they make the update less noisy rather than larger."""
_MAX_STEP_COUNT = 1024
_MIN_STEP_COUNT = 16
_STEPS_TIMES_WEIGHTS_PER_S = 10**8
"""A core's typical speed. The steps of one such second always run, so a small model's update depends on no clock."""
_TIME_LIMIT_PERIOD_SHARE = 1 / 8
_PLUGIN_GRACE_S = 120.0
"""A plug-in that runs this much longer than the time limit counts as blocked."""
_THREADS_PER_OVERLAPPED_STEP = 2
_MIN_LARGE_WEIGHT_COUNT = 1 << 23
_DENSE_OPERATORS = {"Add", "Gelu", "Gemm", "Identity", "LayerNormalization", "MatMul", "Relu", "Sigmoid", "Tanh"}
"""A graph of these answers every valid row."""


def has_trainer_plugin(hub: Model, settings: LearningSettings) -> bool:
    return settings.hub_trainer is not None and hub.spec.kind != "mlp"


def train_hub_model(
    pair: ModelPair,
    training: WeightedRows,
    new_row_count: int,
    anchors: Sequence[Anchor],
    settings: LearningSettings,
    seed: int,
) -> tuple[bytes, int]:
    """Return the hub model's patch at the full step, and the number of drawn rows.

    The work is proportional to `new_row_count`, which limits how often a row is reused, and ends at the time limit.
    `training` is ordered newest first. The ages of the drawn rows are log-uniform, so the model follows drift quickly
    and still sees old rows.
    """
    hub, step_count, weight_count = pair.hub, 0, count_dense_weights(pair.hub)
    thread_count = batch_process.current.thread_count if batch_process.current else 1
    limit_s = settings.max_hub_training_s or _TIME_LIMIT_PERIOD_SHARE * settings.delta_period_s
    deadline_s, min_step_count = monotonic() + limit_s, max(_STEPS_TIMES_WEIGHTS_PER_S // weight_count, _MIN_STEP_COUNT)
    max_step_count = min(math.ceil(_DRAWS_PER_NEW_ROW * new_row_count / settings.batch_rows), _MAX_STEP_COUNT)
    weights = training.weights * compute_row_weights(pair.gates, training.rows, for_hub=True)
    weights = weights * compute_type_weights(training.rows) / (new_row_count + np.arange(len(training)))
    draws = np.random.default_rng(seed).choice(
        len(training), (max_step_count, settings.batch_rows), p=weights / weights.sum()
    )

    def iterate_batches() -> Iterator[LabelledRows]:
        nonlocal step_count
        for indices in _remove_untrainable_rows(hub, training.rows, draws, min_step_count, bool(settings.hub_trainer)):
            if step_count >= min_step_count and monotonic() > deadline_s:
                return
            # A plug-in's steps can be far slower than `min_step_count` assumes, and the alarm would discard them all.
            if has_trainer_plugin(hub, settings) and monotonic() > deadline_s + _PLUGIN_GRACE_S / 2:
                return
            step_count += 1
            if len(indices):
                yield select_rows(training.rows, indices)

    batches: Iterable[LabelledRows] = iterate_batches()
    for anchor in anchors:
        batches = add_anchor_rows(batches, anchor, 1, hub.spec.heads, seed)
    timely_step_count = max(limit_s * thread_count * _STEPS_TIMES_WEIGHTS_PER_S / weight_count, min_step_count)
    expected_row_count = min(timely_step_count, max_step_count) * settings.batch_rows
    learning_rate = settings.learning_rate * min(_FULL_RATE_DRAWS_PER_NEW_ROW * new_row_count / expected_row_count, 1)
    with limit_child_time(limit_s + _PLUGIN_GRACE_S) if has_trainer_plugin(hub, settings) else contextlib.nullcontext():
        trainer = select_trainer(hub, settings.hub_trainer)
        if is_large := settings.hub_trainer is None and weight_count >= _MIN_LARGE_WEIGHT_COUNT:
            trainer = functools.partial(train_graph, raises_rates=True) if hub.spec.kind == "onnx" else trainer
            trainer = functools.partial(_overlap_steps, trainer, math.ceil(thread_count / _THREADS_PER_OVERLAPPED_STEP))
        update = run_to_completion(compute_update(hub, trainer, batches, learning_rate))
    if hub.spec.kind == "mlp":
        update += math.expm1(-_WEIGHT_DECAY * learning_rate * step_count) * get_trainable_vector(hub)
    if not is_large:  # No fixed norm suits every scale of weights. The step search still tests the update.
        update *= settings.clip_norm / max(float(np.linalg.norm(update)), settings.clip_norm)
    return encode_update(update), step_count * settings.batch_rows


def _overlap_steps(
    trainer: Trainer,
    overlap_count: int,
    model: Model,
    parameters: dict[str, Floats],
    batches: Iterable[LabelledRows],
    learning_rate: float,
) -> Iterator[None]:
    """A Trainer that runs `overlap_count` steps at once on the same `parameters`, so gradients can be a few steps old.

    Only the matrix products of a step use all threads, and they would idle during its other nodes.
    """
    iterator, lock = iter(batches), threading.Lock()

    def take_batch() -> LabelledRows | None:
        with lock:
            return next(iterator, None)

    def run_steps(_: int) -> None:
        for _step in trainer(model, parameters, iter(take_batch, None), learning_rate):
            pass

    with ThreadPoolExecutor(overlap_count) as executor:
        yield from executor.map(run_steps, range(overlap_count))


def _remove_untrainable_rows(
    hub: Model, rows: LabelledRows, draws: NDArray[np.int64], group_step_count: int, for_plugin: bool
) -> Iterator[NDArray[np.int64]]:
    """Yield the row indices of each step. The check costs a third of a step, so it runs just ahead of the training."""
    is_dense = hub.graph is not None and _DENSE_OPERATORS.issuperset(
        node.op_type for node in parse_graph(hub).graph.node
    )
    is_checked, is_trainable = np.full(len(rows), is_dense), np.ones(len(rows), bool)
    for start in range(0, len(draws), group_step_count):
        group = draws[start : start + group_step_count]
        if len(unchecked := np.unique(group[~is_checked[group]])):
            is_trainable[unchecked] = mark_trainable_rows(
                hub, select_rows(rows, unchecked), for_hub=True, for_plugin=for_plugin
            )
            is_checked[unchecked] = True
        yield from (indices[is_trainable[indices]] for indices in group)
