"""The built-in MLP as an ONNX graph."""

import platform
from collections.abc import Sequence
from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import helper

from cellcascade.model.onnx.graph import FEATURES_NAME, LOGITS_NAME, describe_matrix
from cellcascade.model.onnx.legacy_tables import append_table_nodes, find_legacy_tables
from cellcascade.model.serving.mlp import INPUT_OFFSET_NAME, INPUT_SCALE_NAME, list_layers
from cellcascade.model.spec import Floats, Model

_OPSET_VERSION = 17
_IR_VERSION = 8
_CHANNEL_BLOCK_SIZE = 16
_MAX_CONVOLUTION_BYTES = 2 << 20
"""Convolutions need a transposed copy of the weights, which processes cannot share."""

_Layers = Sequence[tuple[Floats, Floats]]


class GraphBuilder:
    def __init__(self) -> None:
        self.nodes: list[onnx.NodeProto] = []
        self.tensors: dict[str, NDArray[Any]] = {}

    def add_tensor(self, name: str, array: NDArray[Any]) -> str:
        self.tensors[name] = array
        return name

    def add_node(self, operator: str, *inputs: str | NDArray[Any], **attributes: Any) -> str:
        """Add a node whose `inputs` are names or constants, and return the name of its output."""
        output = f"{operator}{len(self.nodes)}"
        names = [
            value if isinstance(value, str) else self.add_tensor(f"{output}.input{index}", value)
            for index, value in enumerate(inputs)
        ]
        self.nodes.append(helper.make_node(operator, names, [output], **attributes))
        return output

    def build_graph(self, name: str, feature_count: int, logit_count: int) -> onnx.ModelProto:
        """Return the graph whose logits are the output of the last node."""
        self.nodes[-1].output[0] = LOGITS_NAME
        inputs, outputs = [describe_matrix(FEATURES_NAME, feature_count)], [describe_matrix(LOGITS_NAME, logit_count)]
        graph = helper.make_graph(self.nodes, name, inputs, outputs)
        return helper.make_model(graph, opset_imports=[helper.make_opsetid("", _OPSET_VERSION)], ir_version=_IR_VERSION)


def build_mlp_graph(model: Model, for_large_batches: bool = False) -> tuple[onnx.ModelProto, dict[str, NDArray[Any]]]:
    """Return the graph of `model` and the tensors that it refers to."""
    builder, layers = GraphBuilder(), list_layers(model.tensors)
    values = FEATURES_NAME
    for operator, name in (("Sub", INPUT_OFFSET_NAME), ("Mul", INPUT_SCALE_NAME)):
        if name in model.tensors:
            values = builder.add_node(operator, values, builder.add_tensor(name, model.tensors[name]))
    if for_large_batches and _has_fast_convolutions(layers):
        values = _add_convolutions(builder, values, layers)
    else:
        values = _add_matrix_products(builder, values, layers)
    graph = builder.build_graph("mlp", model.spec.feature_count, model.spec.logit_count)
    if tables := find_legacy_tables(model):
        append_table_nodes(graph, tables, model.spec.feature_count)
    return graph, builder.tensors | tables


def _add_matrix_products(builder: GraphBuilder, values: str, layers: _Layers) -> str:
    for index, (weight, bias) in enumerate(layers):
        if index > 0:
            values = builder.add_node("Relu", values)
        bias_name = builder.add_tensor(f"layer{index}.bias", bias)
        values = builder.add_node("Gemm", values, builder.add_tensor(f"layer{index}.weight", weight), bias_name)
    return values


def _has_fast_convolutions(layers: _Layers) -> bool:
    """ONNX Runtime's channel-blocked kernels need x86-64 and aligned widths. Its other convolutions are slower."""
    return (
        platform.machine() == "x86_64"
        and all(len(weight) % _CHANNEL_BLOCK_SIZE == 0 for weight, _ in layers)
        and sum(weight.nbytes for weight, _ in layers) <= _MAX_CONVOLUTION_BYTES
    )


def _add_convolutions(builder: GraphBuilder, values: str, layers: _Layers) -> str:
    """Treat rows as pixels and `layers` as 1 by 1 convolutions, whose kernel includes the bias and the ReLU.

    Compared with Gemm, 256 rows take about 5% less time, and one row takes 2 µs more (journal/hub-datagram-cost.md).
    """
    pixels = builder.add_node("Unsqueeze", values, np.array([0, 1], np.int64))
    values = builder.add_node("Transpose", pixels, perm=[0, 3, 1, 2])
    for index, (weight, bias) in enumerate(layers):
        if index > 0:
            values = builder.add_node("Relu", values)
        values = builder.add_node("Conv", values, weight.T[:, :, np.newaxis, np.newaxis], bias)
    return builder.add_node("Flatten", builder.add_node("Transpose", values, perm=[0, 2, 3, 1]), axis=3)
