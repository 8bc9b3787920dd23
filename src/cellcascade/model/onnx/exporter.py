"""Writes a model as a self-contained ONNX file."""

import math
from pathlib import Path

import numpy as np
import onnx
from onnx import external_data_helper, helper, numpy_helper

from cellcascade.model.onnx.graph import (
    FEATURES_NAME,
    LOGITS_NAME,
    NodeList,
    describe_matrix,
    get_opset_version,
    make_constant,
)
from cellcascade.model.schema import COLUMNS_PER_VALUE, LIMB_BITS, InputSpec
from cellcascade.model.serving.runtime import build_graph
from cellcascade.model.spec import Model

_MAX_EMBEDDED_BYTES = 1 << 30  # Protocol Buffers limits a message to 2 GiB.
_MIN_EXTERNAL_VALUE_COUNT = 256


def write_onnx_file(model: Model, path: Path, metadata: dict[str, str]) -> None:
    """Write a graph with the inputs of the schema and the uncalibrated logits of each decision type as an output.

    The tensors of a model above 1 GiB go to `<path>.data`.
    """
    proto, tensors = build_graph(model)
    graph = proto.graph
    _replace_inputs(proto, model)
    graph.ClearField("output")
    start = 0
    for head in model.spec.heads:
        name = head.decision_type.label
        graph.node.append(make_constant(f"{name}/columns", np.arange(start, start + head.class_count)))
        graph.node.append(helper.make_node("Gather", [LOGITS_NAME, f"{name}/columns"], [name], axis=1))
        graph.output.append(describe_matrix(name, head.class_count))
        start += head.class_count
    helper.set_model_props(proto, metadata)
    graph.initializer.extend(numpy_helper.from_array(array, name) for name, array in tensors.items())
    if sum(array.nbytes for array in tensors.values()) > _MAX_EMBEDDED_BYTES:
        for tensor in graph.initializer:  # `save_as_external_data` would look for the file in the working directory.
            if math.prod(tensor.dims) >= _MIN_EXTERNAL_VALUE_COUNT:
                external_data_helper.set_external_data(tensor, get_data_path(path).name)
    onnx.save(proto, path)


def get_data_path(path: Path) -> Path:
    return path.with_name(f"{path.name}.data")


def _replace_inputs(proto: onnx.ModelProto, model: Model) -> None:
    feature_count, nodes = model.spec.feature_count, NodeList("cellcascade/export", get_opset_version(proto))
    inputs = model.resolve_schema(feature_count).inputs
    if len(inputs) == 1 and inputs[0].is_float_vector:
        inputs = (InputSpec(inputs[0].name, "float32", (feature_count,)),)
    proto.graph.ClearField("input")
    for item in inputs:
        data_type = helper.np_dtype_to_tensor_dtype(np.dtype(item.dtype))
        proto.graph.input.append(helper.make_tensor_value_info(item.name, data_type, ["rows", *item.shape]))
    row = nodes.add_node("Concat", *(_add_packing(nodes, item) for item in inputs), axis=1)
    if feature_count < sum(item.column_count for item in inputs):
        nodes.add_column_slice(row, 0, feature_count)
    nodes[-1].output[0] = FEATURES_NAME
    for node in reversed(nodes):
        proto.graph.node.insert(0, node)


def _add_packing(nodes: NodeList, item: InputSpec) -> str:
    """Add the equivalent of `item.pack_values`."""
    if item.dtype == "float32":
        return nodes.add_node("Flatten", item.name)
    rest = nodes.add_node("Unsqueeze", nodes.add_node("Cast", item.name, to=onnx.TensorProto.INT64), np.array([-1]))
    base, limbs = np.array(1 << LIMB_BITS), []
    for _ in range(COLUMNS_PER_VALUE[item.dtype] - 1):
        limbs.append(nodes.add_node("Mod", rest, base))
        rest = nodes.add_node("Div", nodes.add_node("Sub", rest, limbs[-1]), base)
    packed = nodes.add_node("Flatten", nodes.add_node("Concat", *limbs, rest, axis=-1))
    return nodes.add_node("Cast", packed, to=onnx.TensorProto.FLOAT)
