"""The built-in model: a ReLU multilayer perceptron with optional hashed lookup tables.

Layer i has the tensors `layer<i>.weight` (inputs by outputs) and `layer<i>.bias`. The tensors `table<i>` form one
table of logit offsets, of which each input row reads the entry that the signs of its features select. A table gives
a model the size of a production model without its arithmetic cost.
"""

import itertools
import math
from collections.abc import Generator, Iterable, Iterator, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from cellcascade.model.format.tensors import build_model
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.spec import Floats, Head, LabelledRows, Model

TABLE_PREFIX = "table"

_MAX_TABLE_TENSOR_BYTES = 256 << 20
_TABLE_MAGNITUDE = 0.01
_MAX_RATE_TIMES_CURVATURE = 4.0  # The stability limit of a softmax layer.
_SLICE_WEIGHT_COUNT = 1 << 18
_MAX_TILED_ROWS = 32


def create_mlp(
    widths: Sequence[int], heads: Sequence[Head], seed: int, table_bytes: int = 0, is_table_trainable: bool = True
) -> Model:
    """Return a model with random weights. `widths` is the feature count followed by the hidden layers' widths."""
    generator = np.random.default_rng(seed)
    logit_count = sum(head.class_count for head in heads)
    layers: dict[str, Floats] = {}
    tables = {}
    for index, shape in enumerate(itertools.pairwise([*widths, logit_count])):
        variance = (2 if index < len(widths) - 1 else 0.5) / shape[0]
        layers[f"layer{index}.weight"] = generator.standard_normal(shape, np.float32) * math.sqrt(variance)
        layers[f"layer{index}.bias"] = np.zeros(shape[1], np.float32)
    table_count = math.ceil(table_bytes / _MAX_TABLE_TENSOR_BYTES)
    for index in range(table_count):
        table = generator.random((math.ceil(table_bytes / table_count / 4 / logit_count), logit_count), np.float32)
        table -= 0.5
        table *= 2 * _TABLE_MAGNITUDE
        tables[f"{TABLE_PREFIX}{index}"] = table
    return build_model("mlp", widths[0], heads, layers | tables, layers | tables if is_table_trainable else layers)


def list_layers(tensors: Mapping[str, Floats]) -> list[tuple[Floats, Floats]]:
    """Return the weight and the bias of each layer."""
    layer_count = sum(name.endswith(".weight") for name in tensors)
    return [(tensors[f"layer{index}.weight"], tensors[f"layer{index}.bias"]) for index in range(layer_count)]


class LookupTables:
    """The `table<i>` tensors of a model."""

    def __init__(self, tensors: Mapping[str, Floats], feature_count: int) -> None:
        self.tables = {name: table for name, table in tensors.items() if name.startswith(TABLE_PREFIX)}
        self.hash_terms = np.array([pow(48271, index + 2, 2**31 - 1) for index in range(feature_count)], np.int64)

    def compute_hashes(self, features: Floats) -> NDArray[np.int64]:
        hashes: NDArray[np.int64] = (features > 0) @ self.hash_terms
        return hashes

    def add_offsets(self, logits: Floats, features: Floats) -> None:
        if self.tables:
            hashes = self.compute_hashes(features)
            for table in self.tables.values():
                logits += table.take(hashes % len(table), axis=0)


class MlpRuntime:
    """Inference in NumPy, directly on the model's arrays."""

    def __init__(self, model: Model) -> None:
        self._feature_count = model.spec.feature_count
        self._layers = list_layers(model.tensors)
        tiled_layers = [(weight, np.tile(bias, (_MAX_TILED_ROWS, 1))) for weight, bias in self._layers]
        self._layers_by_row_count = {
            row_count: [(weight, biases[:row_count]) for weight, biases in tiled_layers]
            for row_count in range(1, _MAX_TILED_ROWS + 1)
        }
        """In a small batch, broadcasting a bias costs more than the layer's product."""
        self._lookup = LookupTables(model.tensors, self._feature_count)
        self._zero = np.zeros((), np.float32)

    def compute_logits(self, rows: Floats) -> Floats:
        features = values = rows[:, : self._feature_count]
        layers = self._layers_by_row_count.get(len(rows), self._layers)
        for weight, bias in layers[:-1]:
            values = values.dot(weight)
            values += bias
            np.maximum(values, self._zero, out=values)
        weight, bias = layers[-1]
        logits: Floats = values.dot(weight)
        logits += bias
        self._lookup.add_offsets(logits, features)
        return logits


def train_mlp(
    model: Model, parameters: dict[str, Floats], batches: Iterable[LabelledRows], learning_rate: float
) -> Iterator[None]:
    """The Trainer of the built-in model: stochastic gradient descent on every layer."""
    tensors = model.tensors | parameters
    layers = list_layers(tensors)
    lookup = LookupTables(tensors, model.spec.feature_count)
    softmax = HeadSoftmax(model.spec.heads)
    for batch in batches:
        inputs = [batch.features[:, : model.spec.feature_count]]
        for weight, bias in layers[:-1]:
            product = yield from _multiply_in_slices(inputs[-1], weight)
            inputs.append(np.maximum(product + bias, 0))
        logits = inputs[-1] @ layers[-1][0] + layers[-1][1]
        lookup.add_offsets(logits, inputs[0])
        gradient = softmax.compute_logit_gradient(logits, batch)
        for name, table in lookup.tables.items():
            if name in parameters:
                np.subtract.at(table, lookup.compute_hashes(inputs[0]) % len(table), learning_rate * gradient)
        for index in reversed(range(len(layers))):
            weight, bias = layers[index]
            output_gradient = gradient
            if index > 0:
                gradient = (yield from _multiply_in_slices(output_gradient, weight.T)) * (inputs[index] > 0)
            yield from update_layer(weight, bias, inputs[index], output_gradient, learning_rate)


def update_layer(
    weight: Floats, bias: Floats, inputs: Floats, output_gradient: Floats, learning_rate: float
) -> Iterator[None]:
    """Take one gradient step in place, in slices, so that no temporary is as large as `weight`.

    The curvature of the loss grows with the largest eigenvalue of the Gram matrix of `inputs`, which the Frobenius
    norm bounds. Limiting the rate by it keeps wide layers and features that are not normalized stable. A read-only
    `bias` is not updated.
    """
    curvature = float(np.linalg.norm((inputs @ inputs.T).astype(np.float64))) / len(inputs)
    step = output_gradient * np.float32(min(learning_rate, _MAX_RATE_TIMES_CURVATURE / (1 + curvature)))
    if bias.flags.writeable:
        bias -= step.sum(axis=0)
    slice_rows = max(1, _SLICE_WEIGHT_COUNT // weight.shape[1])
    for start in range(0, len(weight), slice_rows):
        weight[start : start + slice_rows] -= inputs[:, start : start + slice_rows].T @ step
        yield


def _multiply_in_slices(values: Floats, weight: Floats) -> Generator[None, None, Floats]:
    product = np.empty((len(values), weight.shape[1]), np.float32)
    slice_columns = max(1, _SLICE_WEIGHT_COUNT // len(weight))
    for start in range(0, weight.shape[1], slice_columns):
        product[:, start : start + slice_columns] = values @ weight[:, start : start + slice_columns]
        yield
    return product
