"""The built-in model: a ReLU multilayer perceptron with optional hashed lookup tables.

Layer i has the tensors `layer<i>.weight` (inputs by outputs) and `layer<i>.bias`. The tensors `table<i>` form one
table of logit offsets, of which each input row reads the entry that the signs of its features select. A table gives
a model the size of a production model without its arithmetic cost.
"""

import itertools
import math
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from cellcascade.model.format.tensors import build_model
from cellcascade.model.spec import Floats, Head, Model

TABLE_PREFIX = "table"
INPUT_OFFSET_NAME, INPUT_SCALE_NAME = "input.offset", "input.scale"
"""Optional frozen tensors. With them, the first layer reads `(features - offset) * scale`."""

_MAX_TABLE_TENSOR_BYTES = 256 << 20
_TABLE_MAGNITUDE = 0.01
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
        self._offset = model.tensors.get(INPUT_OFFSET_NAME)
        if self._offset is not None:  # Moving the offset into the bias too would amplify rounding errors.
            weight, bias = self._layers[0]
            self._layers[0] = weight * model.tensors[INPUT_SCALE_NAME][:, np.newaxis], bias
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
        if self._offset is not None:
            values = values - self._offset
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
