"""The built-in model: a ReLU multilayer perceptron.

Layer i has the tensors `layer<i>.weight` (inputs by outputs) and `layer<i>.bias`.
"""

import itertools
import math
from collections.abc import Mapping, Sequence

import numpy as np

from cellcascade.model.format.tensors import build_model
from cellcascade.model.spec import Floats, Head, Model

INPUT_OFFSET_NAME, INPUT_SCALE_NAME = "input.offset", "input.scale"
"""Optional frozen tensors. With them, the first layer reads `(features - offset) * scale`."""

_MAX_TILED_ROWS = 32
_MAX_FOLDED_OFFSET = 16
"""In standard deviations. Moving a larger offset into the bias would amplify rounding errors."""


def create_mlp(widths: Sequence[int], heads: Sequence[Head], seed: int) -> Model:
    """Return a model with random weights. `widths` is the feature count followed by the hidden layers' widths."""
    generator = np.random.default_rng(seed)
    logit_count = sum(head.class_count for head in heads)
    layers: dict[str, Floats] = {}
    for index, shape in enumerate(itertools.pairwise([*widths, logit_count])):
        variance = (2 if index < len(widths) - 1 else 0.5) / shape[0]
        layers[f"layer{index}.weight"] = generator.standard_normal(shape, np.float32) * math.sqrt(variance)
        layers[f"layer{index}.bias"] = np.zeros(shape[1], np.float32)
    return build_model("mlp", widths[0], heads, layers, layers)


def list_layers(tensors: Mapping[str, Floats]) -> list[tuple[Floats, Floats]]:
    """Return the weight and the bias of each layer."""
    layer_count = sum(name.endswith(".weight") for name in tensors)
    return [(tensors[f"layer{index}.weight"], tensors[f"layer{index}.bias"]) for index in range(layer_count)]


class MlpRuntime:
    """Inference in NumPy, directly on the model's arrays."""

    def __init__(self, model: Model) -> None:
        self._feature_count = model.spec.feature_count
        self._layers = list_layers(model.tensors)
        self._offset = model.tensors.get(INPUT_OFFSET_NAME)
        if self._offset is not None:
            (weight, bias), scale = self._layers[0], model.tensors[INPUT_SCALE_NAME]
            weight = weight * scale[:, np.newaxis]
            if np.abs(self._offset * scale).max() <= _MAX_FOLDED_OFFSET:
                bias, self._offset = bias - self._offset @ weight, None
            self._layers[0] = weight, bias
        tiled_layers = [(weight, np.tile(bias, (_MAX_TILED_ROWS, 1))) for weight, bias in self._layers]
        self._layers_by_row_count = {
            row_count: [(weight, biases[:row_count]) for weight, biases in tiled_layers]
            for row_count in range(1, _MAX_TILED_ROWS + 1)
        }
        """In a small batch, broadcasting a bias costs more than the layer's product."""
        self._zero = np.zeros((), np.float32)

    def compute_logits(self, rows: Floats) -> Floats:
        values = rows[:, : self._feature_count]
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
        return logits
