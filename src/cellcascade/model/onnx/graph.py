"""Operations on ONNX graphs.

A stored graph has the input FEATURES_NAME and the output LOGITS_NAME, and refers to its model's tensors by name.
"""

import copy
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import helper, numpy_helper

from cellcascade.model.format.tensors import TENSOR_DTYPES
from cellcascade.model.onnx.external_data import check_self_contained
from cellcascade.model.spec import Model

FEATURES_NAME = "cellcascade/features"
LOGITS_NAME = "cellcascade/logits"

_MAX_EMBEDDED_INTEGER_COUNT = 1024


class NodeList(list[onnx.NodeProto]):
    """Nodes under construction. The names of their outputs start with `scope`."""

    def __init__(self, scope: str, opset_version: int) -> None:
        self._scope = scope
        self._opset_version = opset_version

    def add_node(self, operator: str, *inputs: str | NDArray[Any], **attributes: Any) -> str:
        """Add a node whose `inputs` are names or small constants, and return the name of its output."""
        names = [
            value if isinstance(value, str) else self.add_node("Constant", value=numpy_helper.from_array(value))
            for value in inputs
        ]
        self.append(helper.make_node(operator, names, [output := f"{self._scope}/{len(self)}"], **attributes))
        return output

    def add_column_slice(self, name: str, start: int, stop: int) -> str:
        return self.add_node("Slice", name, np.array([start]), np.array([stop]), np.array([1]))

    def add_row_reduction(self, operator: str, name: str) -> str:
        if self._opset_version < 18:
            return self.add_node(operator, name, axes=[-1])
        return self.add_node(operator, name, np.array([-1]))


def get_opset_version(proto: onnx.ModelProto) -> int:
    """Return the version of the standard operator set, or 0 if `proto` does not import it."""
    return max((int(opset.version) for opset in proto.opset_import if opset.domain in ("", "ai.onnx")), default=0)


def get_attributes(node: onnx.NodeProto) -> dict[str, Any]:
    return {attribute.name: helper.get_attribute_value(attribute) for attribute in node.attribute}


def iterate_graphs(graph: onnx.GraphProto) -> Iterator[onnx.GraphProto]:
    """Yield `graph` and then its subgraphs, each before its own subgraphs."""
    yield graph
    for node in graph.node:
        for attribute in node.attribute:
            if attribute.HasField("g"):
                yield from iterate_graphs(attribute.g)


def is_dense_layer(node: onnx.NodeProto, tensors: Mapping[str, NDArray[Any]]) -> bool:
    """Whether `node` is a plain product of its first input and a float32 matrix in `tensors`."""
    if node.op_type not in ("Gemm", "MatMul") or (weight := tensors.get(node.input[1])) is None:
        return False
    attributes = get_attributes(node)
    is_plain = (attributes.get("alpha", 1), attributes.get("beta", 1), attributes.get("transA", 0)) == (1, 1, 0)
    return is_plain and weight.ndim == 2 and weight.dtype == np.float32


def replace_nodes(graph: onnx.GraphProto, nodes: NodeList) -> None:
    """`nodes` holds the nodes of `graph`, and any new ones."""
    if len(nodes) > len(graph.node):
        copies = onnx.GraphProto(node=nodes)
        graph.ClearField("node")
        graph.node.extend(copies.node)


def parse_graph(model: Model) -> onnx.ModelProto:
    assert model.graph is not None
    check_self_contained(proto := onnx.load_model_from_string(model.graph))
    return proto


def describe_matrix(name: str, column_count: int | None) -> onnx.ValueInfoProto:
    """Return the declaration of a float32 input or output with one row per request."""
    return helper.make_tensor_value_info(name, onnx.TensorProto.FLOAT, ["rows", column_count])


def make_constant(name: str, array: NDArray[Any]) -> onnx.NodeProto:
    return helper.make_node("Constant", [], [name], value=numpy_helper.from_array(array))


def extract_tensors(graph: onnx.GraphProto, data_directory: Path) -> dict[str, NDArray[Any]]:
    """Remove all initializers from `graph` and return the weights. Scalars and shapes become Constant nodes."""
    tensors, constants = {}, []
    for initializer in graph.initializer:
        array = numpy_helper.to_array(copy.deepcopy(initializer), str(data_directory))  # It fills its argument.
        is_weight = array.ndim > 0 and array.size > (0 if array.dtype.kind == "f" else _MAX_EMBEDDED_INTEGER_COUNT)
        if is_weight and array.dtype.name in TENSOR_DTYPES:
            tensors[initializer.name] = array
        else:
            constants.append(make_constant(initializer.name, array))
    initializer_names = {initializer.name for initializer in graph.initializer}
    inputs = [value for value in graph.input if value.name not in initializer_names]
    graph.CopyFrom(helper.make_graph([*constants, *graph.node], graph.name, inputs, graph.output))
    return tensors


def rename_values(graph: onnx.GraphProto, rename: Callable[[str], str]) -> None:
    """Apply `rename` to every value of `graph` and its subgraphs. Node names, which are optional, are removed."""
    for value in (*graph.input, *graph.output, *graph.value_info, *graph.initializer):
        value.name = rename(value.name)
    for node in graph.node:
        node.ClearField("name")
        node.input[:] = [name and rename(name) for name in node.input]
        node.output[:] = [name and rename(name) for name in node.output]
        for attribute in node.attribute:
            rename_values(attribute.g, rename)


def select_outputs(graph: onnx.GraphProto, outputs: Iterable[onnx.ValueInfoProto]) -> set[str]:
    """Replace the outputs of `graph`, remove what they do not need, and return the names that they need."""
    graph.ClearField("output")
    graph.ClearField("value_info")
    graph.output.extend(outputs)
    input_names = {value.name for value in graph.input}
    needed_names = {value.name for value in graph.output}
    for index in reversed(range(len(graph.node))):
        if any(name and name in needed_names and name not in input_names for name in graph.node[index].output):
            needed_names.update(iterate_input_names(graph.node[index]))
        else:
            del graph.node[index]
    for index in reversed(range(len(graph.initializer))):
        if graph.initializer[index].name not in needed_names:
            del graph.initializer[index]
    return needed_names


def iterate_input_names(node: onnx.NodeProto) -> Iterator[str]:
    """The subgraphs of If, Loop and Scan may read any name of the enclosing graph."""
    yield from node.input
    for attribute in node.attribute:
        for inner_node in attribute.g.node:
            yield from iterate_input_names(inner_node)
