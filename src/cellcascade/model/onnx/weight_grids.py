"""Finds the weights that a model serves only in reduced precision."""

from collections import defaultdict

import numpy as np

from cellcascade.model.format.grid import Grid
from cellcascade.model.onnx.float16_emulation import compute_half_scale, find_half_layers
from cellcascade.model.onnx.graph import get_attributes, iterate_graphs
from cellcascade.model.onnx.quantization import find_quantizable_layers, quantize_weight
from cellcascade.model.serving.runtime import build_graph
from cellcascade.model.spec import Model

_MAX_SCALE = 1e30
"""Excludes the matrices with an infinite weight or a NaN, and those whose rounding could overflow."""


def find_weight_grids(model: Model) -> dict[str, Grid]:
    """Return, by name, the grid of each tensor whose rounding changes no served value.

    That excludes a tensor which another node reads in float32, or which two layers read with different axes.
    """
    if model.spec.precision == "float32":
        return {}
    (proto, tensors), is_int8 = build_graph(model), model.spec.precision == "int8"
    layers = (find_quantizable_layers if is_int8 else find_half_layers)(proto.graph, tensors)
    uses: defaultdict[str, set[bool | None]] = defaultdict(set)  # Whether a layer transposes it, or None.
    for depth, graph in enumerate(iterate_graphs(proto.graph)):
        for index, node in enumerate(graph.node):
            for position, name in enumerate(node.input):
                is_weight = depth == 0 and index in layers and position == 1
                uses[name].add(bool(get_attributes(node).get("transB")) if is_weight else None)
    grids = {}
    for tensor in (tensor for tensor in model.spec.tensors if uses[tensor.name] in ({False}, {True})):
        weight, is_transposed = tensors[tensor.name], True in uses[tensor.name]
        with np.errstate(all="ignore"):
            scales = quantize_weight(weight, is_transposed)[1] if is_int8 else np.array([compute_half_scale(weight)])
        if scales.max() < _MAX_SCALE:
            shape = (len(scales), 1) if is_transposed else (1, len(scales))
            grids[tensor.name] = Grid(model.spec.precision, scales.tobytes(), shape, is_int8 and tensor.trainable)
    return grids
