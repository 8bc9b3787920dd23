"""Reproduces the float16 products of a GPU hub in ONNX Runtime, so that a site without PyTorch can measure them."""

import copy
from collections.abc import Mapping
from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray

from cellcascade.model.onnx.graph import (
    FEATURES_NAME,
    NodeList,
    get_opset_version,
    is_dense_layer,
    replace_nodes,
    select_outputs,
)

MIN_HALF_WIDTH = 128
"""Narrower layers, which include those that read raw features or write logits, cost little and stay in float32."""
MIN_HALF_SCALE = 1e-30
MAX_HALF_WEIGHT = 2.0**15
"""Near the largest float16 value, so that small weights keep their precision."""

_SPLIT_FACTOR = np.array(2**13 + 1, np.float32)
_SUBNORMAL_OFFSET = np.array(0.75, np.float32)
_MIN_NORMAL = np.array(2.0**-14, np.float32)


def find_half_layers(graph: onnx.GraphProto, tensors: Mapping[str, NDArray[Any]]) -> dict[int, str]:
    """Return the node index and the weight name of each layer that `HalfProduct` computes."""
    layers, variable_names = {}, {FEATURES_NAME}
    for index, node in enumerate(graph.node):
        if not variable_names.isdisjoint(node.input):
            variable_names.update(node.output)
            if is_dense_layer(node, tensors) and min(tensors[node.input[1]].shape) >= MIN_HALF_WIDTH:
                layers[index] = node.input[1]
    return layers


def compute_half_scale(weight: NDArray[Any]) -> np.float32:
    return np.float32(max(float(np.abs(weight).max()) / MAX_HALF_WEIGHT, MIN_HALF_SCALE))


def emulate_float16(
    proto: onnx.ModelProto, tensors: Mapping[str, NDArray[Any]]
) -> tuple[onnx.ModelProto, dict[str, NDArray[Any]]]:
    """Round the operands of the layers that `HalfProduct` computes. Rewrite `proto` in place."""
    nodes, layers = NodeList("cellcascade/float16", get_opset_version(proto)), find_half_layers(proto.graph, tensors)
    new_tensors = {}
    for index, node in enumerate(proto.graph.node):
        if index in layers:
            scale = compute_half_scale(weight := tensors[layers[index]])
            node.input[:2] = _round_rows(nodes, node.input[0]), f"cellcascade/float16/{node.input[1]}"
            new_tensors[node.input[1]] = (weight / scale).astype(np.float16).astype(np.float32) * scale
        nodes.append(node)
    replace_nodes(proto.graph, nodes)
    needed_names = select_outputs(proto.graph, copy.deepcopy(list(proto.graph.output)))
    return proto, {name: array for name, array in {**tensors, **new_tensors}.items() if name in needed_names}


def _round_rows(nodes: NodeList, values: str) -> str:
    """Round with float32 arithmetic (Veltkamp's splitting), because ONNX Runtime may remove a pair of casts."""
    magnitudes = nodes.add_row_reduction("ReduceMax", nodes.add_node("Abs", values))
    scales = nodes.add_node("Max", magnitudes, np.array(MIN_HALF_SCALE, np.float32))
    scaled = nodes.add_node("Div", values, scales)
    product = nodes.add_node("Mul", scaled, _SPLIT_FACTOR)
    normal = nodes.add_node("Sub", product, nodes.add_node("Sub", product, scaled))
    subnormal = nodes.add_node("Sub", nodes.add_node("Add", scaled, _SUBNORMAL_OFFSET), _SUBNORMAL_OFFSET)
    is_subnormal = nodes.add_node("Less", nodes.add_node("Abs", scaled), _MIN_NORMAL)
    return nodes.add_node("Mul", nodes.add_node("Where", is_subnormal, subnormal, normal), scales)
