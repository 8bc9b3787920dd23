"""Computes a model update from labelled rows, in short units of work between which the caller may pause."""

import math
import pkgutil
from collections.abc import Callable, Generator, Iterable, Iterator
from random import Random

import numpy as np
from numpy.typing import NDArray

from cellcascade.model.format.rows import select_rows
from cellcascade.model.format.tensors import pair_trainable_slices, split_trainable_vector
from cellcascade.model.spec import Floats, LabelledRows, Model
from cellcascade.model.training.mlp import train_mlp

Trainer = Callable[[Model, dict[str, Floats], Iterable[LabelledRows], float], Iterator[None]]
"""A generator function `train(model, parameters, batches, learning_rate)`.

It updates `parameters`, which are copies of the model's trainable tensors, in place, and yields after every few
milliseconds of work.
"""

DEFAULT_ONNX_TRAINER = "cellcascade.model.onnx.training:train_graph"
_WEIGHT_DECAY = 1e-4
_MAX_DECAYING_MAGNITUDE = 256
"""A larger parameter is a mask, such as -1e9. Its decay would drown the rest of the update."""


def select_trainer(model: Model, plugin_name: str | None) -> Trainer:
    """Return the trainer of `model`. `plugin_name` (`module:function`) applies to imported models only."""
    if model.spec.kind == "mlp":
        return train_mlp
    trainer: Trainer = pkgutil.resolve_name(plugin_name or DEFAULT_ONNX_TRAINER)
    return trainer


def draw_random_integers(random: Random, count: int) -> NDArray[np.int64]:
    """Return non-negative 63-bit integers without `numpy.random`, whose import adds 3 MB to a tower."""
    return np.frombuffer(random.randbytes(8 * count), np.int64) & np.iinfo(np.int64).max


def draw_permutation(random: Random, count: int) -> NDArray[np.intp]:
    """The code of the default, vectorized sort would add 0.3 MB to a tower."""
    return draw_random_integers(random, count).argsort(kind="stable")


def draw_batches(rows: LabelledRows, batch_rows: int, step_count: int, seed: int) -> Iterator[LabelledRows]:
    """Yield `step_count` batches of nearly equal size, shuffling `rows` before each pass."""
    random = Random(seed)
    batches_per_epoch = math.ceil(len(rows) / batch_rows)
    for step in range(step_count):
        if step % batches_per_epoch == 0:
            order = draw_permutation(random, len(rows))
        yield select_rows(rows, order[step % batches_per_epoch :: batches_per_epoch])


def compute_update(
    model: Model, trainer: Trainer, batches: Iterable[LabelledRows], learning_rate: float
) -> Generator[None, None, Floats]:
    """Train a copy of `model` on `batches`, and return the change of its trainable vector."""
    vector = np.empty(model.spec.parameter_count, np.float32)
    parameters = split_trainable_vector(model.spec, vector)
    for original, copy in pair_trainable_slices(model, vector):
        np.multiply(original, 1 - _WEIGHT_DECAY, out=copy)
        np.copyto(copy, original, where=np.abs(original) > _MAX_DECAYING_MAGNITUDE)
        yield
    if parameters:
        yield from trainer(model, parameters, batches, learning_rate)
    for original, copy in pair_trainable_slices(model, vector):
        copy -= original
        yield
    return vector
