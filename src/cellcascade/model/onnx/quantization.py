"""Rewrites the large matrix products of a graph to 8-bit integer arithmetic.

Each weight column and each activation row has its own scale, so a row's result does not depend on its batch. A site
quantizes when it loads a model; the stored weights stay float32 and keep learning.
"""

import copy
import functools
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import helper

from cellcascade.model.onnx.graph import NodeList, get_attributes, get_opset_version, select_outputs
from cellcascade.model.onnx.session import OnnxSession
from cellcascade.model.spec import Floats

_MIN_WEIGHT_COUNT = 1 << 16
_SLICE_WEIGHT_COUNT = 1 << 17
_NON_NEGATIVE_OPERATORS = ("Relu", "Sigmoid", "Softplus")
_TENSOR_ROLES = ("weight", "scales", "sums")
_MIN_MAGNITUDE = np.array(1e-20, np.float32)
_CONTRIB_DOMAIN = "com.microsoft"
_ZERO_POINT = np.array(128, np.uint8)


class _QuantizedRows(NamedTuple):
    """Values of a graph that represent `(codes - zero_point) * scales * scale_factor + offsets`.

    `scales` and `offsets` have one value for each row. The codes of a row whose scale is 0 are arbitrary.
    """

    codes: str
    scales: str
    offsets: str | None
    zero_point: NDArray[np.uint8] = np.zeros((), np.uint8)
    scale_factor: float = 1


def find_quantizable_layers(graph: onnx.GraphProto, tensors: Mapping[str, NDArray[Any]]) -> dict[int, str]:
    """Return the node index and the weight name of each layer that `quantize_graph` rewrites.

    First layers stay float32, because one scale does not suit features in different units.
    """
    layers, hidden_names = {}, set[str]()
    for index, node in enumerate(graph.node):
        is_product = node.op_type in ("Gemm", "MatMul")
        weight = tensors.get(node.input[1]) if is_product and node.input[0] in hidden_names else None
        if weight is not None and weight.ndim == 2 and weight.dtype == np.float32 and weight.size >= _MIN_WEIGHT_COUNT:
            attributes = get_attributes(node)
            if (attributes.get("alpha", 1), attributes.get("beta", 1), attributes.get("transA", 0)) == (1, 1, 0):
                layers[index] = node.input[1]
        if is_product or node.op_type in ("Conv", "LSTM", "GRU", "RNN") or not hidden_names.isdisjoint(node.input):
            hidden_names.update(node.output)
    return layers


def quantize_graph(
    graph: onnx.ModelProto, tensors: Mapping[str, NDArray[Any]]
) -> tuple[onnx.ModelProto, dict[str, NDArray[Any]]]:
    """Rewrite `graph` in place, and return it with the tensors that it then refers to."""
    layers = find_quantizable_layers(graph.graph, tensors)
    operators_by_output = {node.output[0]: node.op_type for node in graph.graph.node}
    nodes, new_tensors = NodeList("cellcascade/int8", get_opset_version(graph)), dict(tensors)
    for index, node in enumerate(graph.graph.node):
        if index not in layers:
            nodes.append(node)
            continue
        weight_name, scales_name, sums_name = names = [f"cellcascade/int8/{part}{index}" for part in _TENSOR_ROLES]
        codes, scales = quantize_weight(tensors[layers[index]], bool(get_attributes(node).get("transB")))
        weight = codes.T.view(np.uint8) ^ _ZERO_POINT if _has_saturating_kernel() else codes.T
        sums = (codes.sum(axis=1, dtype=np.float32) * scales)[np.newaxis]
        values = node.input[0] if node.op_type == "Gemm" else nodes.add_node("Flatten", node.input[0], axis=-1)
        rows = _quantize_rows(nodes, values, operators_by_output.get(node.input[0]))
        new_tensors.update(zip(names, (weight, scales * rows.scale_factor, sums), strict=True))
        zero_points = rows.zero_point, _ZERO_POINT if weight.dtype == np.uint8 else ""
        product = nodes.add_node(
            "MatMulIntegerToFloat",
            rows.codes,
            weight_name,
            rows.scales,
            scales_name,
            *zero_points,
            domain=_CONTRIB_DOMAIN,
        )
        if rows.offsets is not None:
            product = nodes.add_node("Gemm", rows.offsets, sums_name, product)
        if node.op_type == "MatMul":
            leading_shape = nodes.add_node(
                "Slice", nodes.add_node("Shape", node.input[0]), np.array([0]), np.array([-1])
            )
            nodes.add_node("Reshape", product, nodes.add_node("Concat", leading_shape, np.array([-1]), axis=0))
        for bias_name in filter(None, node.input[2:]):
            nodes.add_node("Add", product, bias_name)
        nodes[-1].output[0] = node.output[0]
    graph.graph.CopyFrom(
        helper.make_graph(nodes, graph.graph.name, graph.graph.input, graph.graph.output, graph.graph.initializer)
    )
    if all(opset.domain != _CONTRIB_DOMAIN for opset in graph.opset_import):
        graph.opset_import.append(helper.make_opsetid(_CONTRIB_DOMAIN, 1))
    needed_names = select_outputs(graph.graph, copy.deepcopy(list(graph.graph.output)))
    return graph, {name: array for name, array in new_tensors.items() if name in needed_names}


def _quantize_rows(nodes: NodeList, values: str, source_operator: str | None) -> _QuantizedRows:
    """Add as few nodes as the distribution of `values` allows: each costs a deep model 2% to 4% of a small call."""
    if source_operator == "LayerNormalization":  # A symmetric range wastes few codes on a centered row.
        magnitudes = nodes.add_row_reduction("ReduceMax", nodes.add_node("Abs", values))
        normalized = nodes.add_node("Div", values, magnitudes)
        codes = nodes.add_node("QuantizeLinear", normalized, np.array(1 / 127, np.float32), _ZERO_POINT)
        return _QuantizedRows(codes, magnitudes, None, _ZERO_POINT, 1 / 127)
    minima = None
    if source_operator not in _NON_NEGATIVE_OPERATORS:
        values = nodes.add_node("Sub", values, minima := nodes.add_row_reduction("ReduceMin", values))
    scales = nodes.add_node("Div", nodes.add_row_reduction("ReduceMax", values), np.array(255, np.float32))
    flat_scales = nodes.add_node("Reshape", scales, np.array([-1]))
    codes = nodes.add_node("QuantizeLinear", values, flat_scales, axis=0, domain=_CONTRIB_DOMAIN)
    return _QuantizedRows(codes, scales, minima)


def quantize_weight(weight: Floats, is_transposed: bool) -> tuple[NDArray[np.int8], Floats]:
    """Return the codes, as outputs by inputs, and the scale of each output. Every int8 runtime serves this grid."""
    axis = 1 if is_transposed else 0
    magnitudes = np.maximum(weight.max(axis, keepdims=True), -weight.min(axis, keepdims=True))
    scales = np.maximum(magnitudes, _MIN_MAGNITUDE) / 127
    codes, divisors = np.empty(weight.shape, np.int8), np.broadcast_to(scales, weight.shape)
    slice_size = max(1, _SLICE_WEIGHT_COUNT // weight.shape[1])
    for start in range(0, len(weight), slice_size):
        part = slice(start, start + slice_size)
        codes[part] = np.rint(weight[part] / divisors[part])
    return codes if is_transposed else codes.T, scales.reshape(-1)


@functools.cache
def _has_saturating_kernel() -> bool:
    """On x86-64 without VNNI, products with int8 weights saturate. Those with uint8 weights are slower but exact."""
    graph = onnx.parser.parse_model(
        '<ir_version: 8, opset_import: ["": 13]> test (uint8[2, 64] x) => (int32[2, 16] y) {y = MatMulInteger(x, w)}'
    )
    session = OnnxSession(graph, {"w": np.full((64, 16), 127, np.int8)})
    return bool((session.compute_outputs({"x": np.full((2, 64), 255, np.uint8)})[0] != 64 * 127 * 255).any())
