"""Rewrites a graph at load time, so that the values of one row neither end the process nor fail the whole call.

The stored graph is unchanged, so the guards also apply to models that earlier releases imported.
"""

import contextlib
from collections.abc import Iterator, Mapping

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper, shape_inference

from cellcascade.model.onnx.graph import (
    FEATURES_NAME,
    NodeList,
    get_attributes,
    get_opset_version,
    iterate_graphs,
    replace_nodes,
)
from cellcascade.model.onnx.head_values import map_dependent_types
from cellcascade.model.spec import DecisionType

_MIN_OPSET_VERSION = 9  # It adds Where.
_WIDE_INTEGER_TYPES = (TensorProto.INT32, TensorProto.INT64)
_GATHER_OPERATORS = ("Gather", "GatherElements", "GatherND")
_FLOAT_CONTRIB_OPERATORS = ("MatMulIntegerToFloat",)


def guard_integer_division(proto: onnx.ModelProto) -> None:
    """Make the lowest integer divided by -1 wrap around, as in NumPy. ONNX Runtime would end with SIGFPE.

    Its Mod handles these operands, and both operators raise an error for a divisor of 0.
    """
    graphs, opset_version = list(iterate_graphs(proto.graph)), get_opset_version(proto)
    if opset_version < _MIN_OPSET_VERSION or not any(node.op_type == "Div" for item in graphs for node in item.node):
        return
    for index, (graph, types) in reversed(list(enumerate(zip(graphs, _infer_types(proto), strict=True)))):
        nodes, constants = NodeList(f"cellcascade/division{index}", opset_version), _find_constants(graph)
        for node in graph.node:
            data_type = types.get(node.output[0]) if node.op_type == "Div" else TensorProto.FLOAT
            if data_type in (None, *_WIDE_INTEGER_TYPES) and _may_contain(constants, node.input[1], -1):
                # If b is -1, a / b equals (a * b) / (b * b) in every type, so the type need not be known.
                divisor, minus_one = node.input[1], np.array(-1, np.int64 if data_type else np.float64)
                cast_divisor = nodes.add_node("Cast", divisor, to=helper.np_dtype_to_tensor_dtype(minus_one.dtype))
                is_minus_one = nodes.add_node("Equal", cast_divisor, minus_one)
                node.input[:] = [
                    nodes.add_node("Where", is_minus_one, nodes.add_node("Mul", name, divisor), name)
                    for name in node.input
                ]
            nodes.append(node)
        replace_nodes(graph, nodes)


def add_value_checks(proto: onnx.ModelProto) -> list[set[DecisionType]]:
    """Replace each index, category or integer divisor that its operator would reject by a valid one.

    Each such operator adds an output to the stored graph `proto`, which is true where a value was replaced.
    Return the decision types that depend on each of those operators.
    """
    if (opset_version := get_opset_version(proto)) < _MIN_OPSET_VERSION:
        return []
    output_names, checked_names = [output.name for output in proto.graph.output], []
    graph, variable_names, types = proto.graph, {FEATURES_NAME}, None
    nodes = NodeList("cellcascade/checks", opset_version)
    for node in graph.node:
        check_name, has_variable_operand = None, not variable_names.isdisjoint(node.input[1:2])
        if node.op_type != "Shape" and not variable_names.isdisjoint(node.input):
            variable_names.update(node.output)
        if node.op_type in _GATHER_OPERATORS and has_variable_operand:
            check_name = _add_index_check(nodes, node)
        elif node.op_type in ("Div", "Mod") and has_variable_operand:
            types = types or next(_infer_types(proto))
            if (data_type := types.get(node.output[0])) in _WIDE_INTEGER_TYPES:
                zero = np.zeros((), helper.tensor_dtype_to_np_dtype(data_type))
                check_name = nodes.add_node("Equal", node.input[1], zero)
                node.input[1] = nodes.add_node("Where", check_name, np.ones_like(zero), node.input[1])
        nodes.append(node)
        if node.op_type == "OneHotEncoder" and get_attributes(node).get("zeros") == 0:
            next(attribute for attribute in node.attribute if attribute.name == "zeros").i = 1
            match_counts = nodes.add_row_reduction("ReduceMax", node.output[0])
            check_name = nodes.add_node("Less", match_counts, np.ones((), np.float32))
        if check_name is not None:
            graph.output.append(helper.make_tensor_value_info(check_name, TensorProto.BOOL, None))
            checked_names.append(node.output[0])
    replace_nodes(graph, nodes)
    dependent_types = map_dependent_types(graph, output_names) if checked_names else {}
    return [dependent_types.get(name, set()) for name in checked_names]


def _add_index_check(nodes: NodeList, node: onnx.NodeProto) -> str:
    attributes, shape = get_attributes(node), nodes.add_node("Shape", node.input[0])
    indices = nodes.add_node("Cast", node.input[1], to=TensorProto.INT64)
    if node.op_type == "GatherND":  # The last axis of the indices addresses consecutive axes of the data.
        start = np.array([attributes.get("batch_dims", 0)])
        axis_count = nodes.add_node("Gather", nodes.add_node("Shape", indices), np.array([-1]))
        sizes = nodes.add_node("Slice", shape, start, nodes.add_node("Add", start, axis_count))
    else:
        sizes = nodes.add_node("Gather", shape, np.array(attributes.get("axis", 0)))
    last_indices = nodes.add_node("Sub", sizes, np.array(1))
    is_too_low = nodes.add_node("Less", indices, nodes.add_node("Neg", sizes))
    is_invalid = nodes.add_node("Or", is_too_low, nodes.add_node("Greater", indices, last_indices))
    node.input[1] = nodes.add_node("Where", is_invalid, np.array(0), indices)
    return is_invalid


def _infer_types(proto: onnx.ModelProto) -> Iterator[dict[str, int]]:
    """Yield the known element types of the values of each graph, in the order of `iterate_graphs`."""
    declared_names = {value.name for value in (*proto.graph.value_info, *proto.graph.output)}
    for node in proto.graph.node:  # ONNX does not know these operators, which the int8 layers use.
        if node.op_type in _FLOAT_CONTRIB_OPERATORS and node.output[0] not in declared_names:
            proto.graph.value_info.append(helper.make_tensor_value_info(node.output[0], TensorProto.FLOAT, None))
    with contextlib.suppress(shape_inference.InferenceError):  # ONNX Runtime reports an invalid graph.
        proto = shape_inference.infer_shapes(proto)
    for graph in iterate_graphs(proto.graph):
        types = {value.name: value.type.tensor_type.elem_type for value in (*graph.value_info, *graph.output)}
        yield {name: data_type for name, data_type in types.items() if data_type}


def _find_constants(graph: onnx.GraphProto) -> dict[str, TensorProto]:
    nodes = (node for node in graph.node if node.op_type == "Constant" and node.attribute[0].name == "value")
    return {node.output[0]: node.attribute[0].t for node in nodes}


def _may_contain(constants: Mapping[str, TensorProto], name: str, value: int) -> bool:
    return name not in constants or bool((numpy_helper.to_array(constants[name]) == value).any())
