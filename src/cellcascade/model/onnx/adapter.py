"""The trainable part of an otherwise frozen model: a linear layer that is added to its logits, initially zero.

The layer reads `asinh((features - offset) * scale)`, so that features in any unit have a moderate size.
"""

from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import helper

from cellcascade.model.format.tensors import replace_tensors
from cellcascade.model.onnx.graph import FEATURES_NAME, LOGITS_NAME
from cellcascade.model.spec import Floats, Model
from cellcascade.model.training.columns import compute_robust_scaling

_WEIGHT, _BIAS, _OFFSET, _SCALE = (f"cellcascade.adapter.{part}" for part in ("weight", "bias", "offset", "scale"))


def append_adapter(
    graph: onnx.GraphProto, tensors: dict[str, NDArray[Any]], is_integer_column: NDArray[np.bool_], logit_count: int
) -> set[str]:
    """Add the adapter to `graph` and `tensors`, and return the names of its trainable tensors."""
    if _WEIGHT in tensors:  # An exported model has one already.
        return {_WEIGHT, _BIAS}
    base, centered, scaled, inputs, outputs = (f"cellcascade/adapter/{index}" for index in range(5))
    graph.node[-1].output[0] = base
    graph.node.append(helper.make_node("Sub", [FEATURES_NAME, _OFFSET], [centered]))
    graph.node.append(helper.make_node("Mul", [centered, _SCALE], [scaled]))
    graph.node.append(helper.make_node("Asinh", [scaled], [inputs]))
    graph.node.append(helper.make_node("Gemm", [inputs, _WEIGHT, _BIAS], [outputs]))
    graph.node.append(helper.make_node("Add", [base, outputs], [LOGITS_NAME]))
    tensors[_OFFSET] = np.zeros(len(is_integer_column), np.float32)
    tensors[_SCALE] = (~is_integer_column).astype(np.float32)
    tensors[_WEIGHT] = np.zeros((len(is_integer_column), logit_count), np.float32)
    tensors[_BIAS] = np.zeros(logit_count, np.float32)
    return {_WEIGHT, _BIAS}


def fit_adapter_scaling(model: Model, features: Floats) -> Model:
    """Standardize the inputs of each adapter that has not learned yet. No output changes."""
    for prefix in (name.removesuffix(_SCALE) for name in list(model.tensors) if name.endswith(_SCALE)):
        if not model.tensors[prefix + _WEIGHT].any():
            is_used = model.tensors[prefix + _SCALE] != 0
            offset, scale = compute_robust_scaling(features[:, : len(is_used)])
            model = replace_tensors(model, {prefix + _OFFSET: offset, prefix + _SCALE: scale * is_used})
    return model
