"""The built-in Trainer of imported models: backpropagation through the graph, one node at a time.

The part of the graph that no trainable tensor affects runs as one ONNX Runtime session. After it, dense layers run in
NumPy, in slices between which a tower can pause, and every other node has a session of its own.
"""

import math
from collections.abc import Generator, Iterable, Iterator, Mapping
from typing import Any

import numpy as np
import onnx
from onnx import helper

from cellcascade.errors import InputError
from cellcascade.model.format.rows import allocate_rows
from cellcascade.model.format.tensors import get_trainable_vector, split_trainable_vector
from cellcascade.model.onnx.gradients import GRADIENT_RULES, Array, NodeCall, compute_input_gradient
from cellcascade.model.onnx.graph import FEATURES_NAME, LOGITS_NAME, is_dense_layer, parse_graph, select_outputs
from cellcascade.model.onnx.session import OnnxRuntimeError, OnnxSession
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.spec import Floats, LabelledRows, Model
from cellcascade.model.training.dense import limit_learning_rate, limit_row_norms, multiply_in_slices, update_weight

_OMITTED_INPUT = np.zeros(0, np.int64)
_INFINITY_SUBSTITUTE = 1e9
_MAX_RATE_RATIO = 10
"""Of a bias or another small tensor to the slowest weight matrix, which receives the encoding error of its update."""
_FIRST_FISHER_SHARE_PER_RATE, _LATER_FISHER_SHARE_PER_RATE = 5, 10
"""At the default learning rate, the first dense layer may reach a quarter of its stability limit, and the others
together half of theirs. Only the first can begin to read a feature that the model has learned to ignore."""
_MOMENT_WINDOW_EXAMPLE_COUNT = 64
"""The second moment of a smaller batch is averaged with earlier ones. Alone, it would shrink a rare class's steps."""


def list_dense_tensors(graph: onnx.GraphProto, tensors: Mapping[str, Array]) -> set[str]:
    """Return the weights and biases of the dense and LayerNormalization layers that `train_graph` can train."""
    names: set[str] = set()
    blocked_names: set[str] = set()  # The values that feed an operator without a gradient.
    products = {node.output[0] for node in graph.node if is_dense_layer(node, tensors)}
    for node in reversed(graph.node):
        is_dense = is_dense_layer(node, tensors)
        if node.op_type in ("Shape", "Equal"):
            continue
        if blocked_names.intersection(node.output) or not (is_dense or node.op_type in GRADIENT_RULES):
            blocked_names.update(filter(None, node.input))
        elif is_dense or node.op_type == "LayerNormalization" or (node.op_type == "Add" and products & {*node.input}):
            names.update(name for name in node.input if name in tensors and tensors[name].dtype == np.float32)
    return {name for name in names - blocked_names if np.isfinite(tensors[name]).all()}  # A mask may hold -inf.


def check_trainable_tensors(model: Model) -> None:
    """Raise InputError unless `train_graph` can train `model`."""
    rows = allocate_rows(2, model.spec.feature_count)
    rows.decision_types[:] = model.spec.heads[0].decision_type
    try:
        with np.errstate(all="ignore"):
            parameters = split_trainable_vector(model.spec, get_trainable_vector(model))
            for _ in train_graph(model, parameters, [rows], 0):
                pass
    except (InputError, OnnxRuntimeError) as error:
        raise InputError(f"{error}; choose other trainable tensors, or set a trainer plug-in") from error


def train_graph(
    model: Model,
    parameters: dict[str, Floats],
    batches: Iterable[LabelledRows],
    learning_rate: float,
    raises_rates: bool = False,
) -> Iterator[None]:
    """A row may be undefined for the other decision types. Valid values then replace what their nodes reject or return.

    With `raises_rates`, a layer with little effect on the logits, as in a deep residual network, gets a higher rate.
    """
    if not parameters:
        return
    proto, tensors = parse_graph(model), model.tensors | parameters
    nodes, variable_names = [], set(parameters)
    for node in proto.graph.node:
        if variable_names.intersection(node.input):
            nodes.append(_select_node_class(node, tensors, parameters)(node, proto))
            variable_names.update(filter(None, node.output))
    dense_nodes = [node for node in nodes if isinstance(node, _DenseNode) and raises_rates]
    for index, dense_node in enumerate(dense_nodes):
        share = _LATER_FISHER_SHARE_PER_RATE / len(dense_nodes) if index else _FIRST_FISHER_SHARE_PER_RATE
        dense_node.fisher_share = share * learning_rate
    body_names = sorted(
        {name for node in nodes for name in node.inputs} - {*variable_names, *tensors, FEATURES_NAME, ""}
    )
    needed_names = select_outputs(proto.graph, [onnx.ValueInfoProto(name=name) for name in body_names])
    body_tensors = {name: tensors[name] for name in needed_names & tensors.keys()}
    body = OnnxSession(proto, body_tensors, has_value_checks=True) if body_names else None
    softmax = HeadSoftmax(model.spec.heads)
    for batch in batches:
        values: dict[str, Array] = {FEATURES_NAME: batch.features[:, : model.spec.feature_count]}
        values.update(zip(body_names, map(_limit_values, body.compute_outputs(values)) if body else (), strict=False))
        values |= tensors | {"": _OMITTED_INPUT}
        for item in nodes:
            values.update(zip(item.outputs, (yield from item.run_forward(values)), strict=True))
        gradients: dict[str, Array] = {LOGITS_NAME: softmax.compute_logit_gradient(values[LOGITS_NAME], batch)}
        for item in reversed(nodes):
            if gradients.keys().isdisjoint(item.outputs):
                continue
            output_gradients = [gradients.pop(name, np.zeros(values[name].shape, np.float32)) for name in item.outputs]
            indices = [
                index
                for index, name in enumerate(item.inputs)
                if name in variable_names and values[name].dtype.kind == "f"
            ]
            for name, gradient in (yield from item.run_backward(values, indices, output_gradients, learning_rate)):
                gradients[name] = gradients[name] + gradient if name in gradients else gradient
        limited_rate = min([learning_rate, *(_MAX_RATE_RATIO * item.weight_rate for item in nodes)])
        for name, gradient in gradients.items():
            parameters[name] -= limited_rate * gradient


def _limit_values(array: Array) -> Array:
    """A head's gradient is 0 in the rows of other decision types, but 0 times NaN or infinity would be NaN."""
    if array.dtype != np.float32 or np.isfinite(array).all():
        return array
    return np.nan_to_num(array, posinf=_INFINITY_SUBSTITUTE, neginf=-_INFINITY_SUBSTITUTE)


class _Node:
    def __init__(self, node: onnx.NodeProto, proto: onnx.ModelProto) -> None:
        self.inputs, self.outputs = list(node.input), list(filter(None, node.output))
        self.weight_rate = math.inf
        """The learning rate of the last update, if the node has a trainable weight matrix."""
        self._operator = node.op_type
        self._attributes: dict[str, Any] = {item.name: helper.get_attribute_value(item) for item in node.attribute}
        graph = helper.make_graph([node], "node", [], [onnx.ValueInfoProto(name=name) for name in self.outputs])
        self._proto = helper.make_model(
            graph, opset_imports=proto.opset_import, ir_version=proto.ir_version, functions=proto.functions
        )
        # A rule changes one input at a time, also where the node reads one value twice.
        self._input_names = [name and f"input{index}" for index, name in enumerate(self.inputs)]
        self._proto.graph.node[0].input[:] = self._input_names
        self._session: OnnxSession | None = None

    def run_forward(self, values: dict[str, Array]) -> Generator[None, None, list[Array]]:
        yield
        return list(map(_limit_values, self._compute_outputs([values[name] for name in self.inputs])))

    def run_backward(
        self, values: dict[str, Array], indices: list[int], gradients: list[Array], learning_rate: float
    ) -> Generator[None, None, list[tuple[str, Array]]]:
        """Return the gradients of the inputs at `indices`, except for large tensors, which are updated in place."""
        yield
        inputs, outputs = ([values[name] for name in names] for names in (self.inputs, self.outputs))
        call = NodeCall(self._operator, self._attributes, inputs, outputs, self._compute_outputs)
        with np.errstate(divide="ignore", invalid="ignore"):
            return [
                (self.inputs[index], _limit_values(compute_input_gradient(call, index, gradients))) for index in indices
            ]

    def _compute_outputs(self, inputs: list[Array]) -> list[Array]:
        arrays = {name: array for name, array in zip(self._input_names, inputs, strict=True) if name}
        if self._session is None:
            for name, array in arrays.items():
                data_type = helper.np_dtype_to_tensor_dtype(array.dtype)
                self._proto.graph.input.append(helper.make_tensor_value_info(name, data_type, None))
            self._session = OnnxSession(self._proto, {})
        return self._session.compute_outputs(arrays)


class _EmbeddingNode(_Node):
    """A Gather of rows from a trainable table."""

    def run_forward(self, values: dict[str, Array]) -> Generator[None, None, list[Array]]:
        yield
        return [values[self.inputs[0]][self._select_indices(values)]]

    def run_backward(
        self, values: dict[str, Array], indices: list[int], gradients: list[Array], learning_rate: float
    ) -> Generator[None, None, list[tuple[str, Array]]]:
        yield
        np.subtract.at(values[self.inputs[0]], self._select_indices(values), learning_rate * gradients[0])
        return []

    def _select_indices(self, values: dict[str, Array]) -> Array:
        """An index beyond the table is in a row of another decision type, whose gradient here is 0."""
        return np.asarray(values[self.inputs[1]] % len(values[self.inputs[0]]))


class _DenseNode(_Node):
    """A Gemm or MatMul whose second input is a weight matrix."""

    fisher_share = 0.0
    _gradient_moment = 0.0
    _example_count = 0

    def run_forward(self, values: dict[str, Array]) -> Generator[None, None, list[Array]]:
        inputs, weight = values[self.inputs[0]], self._get_weight(values)
        product = yield from multiply_in_slices(inputs.reshape(-1, len(weight)), weight)
        for name in filter(None, self.inputs[2:]):
            product += values[name]
        return [product.reshape(*inputs.shape[:-1], -1)]

    def run_backward(
        self, values: dict[str, Array], indices: list[int], gradients: list[Array], learning_rate: float
    ) -> Generator[None, None, list[tuple[str, Array]]]:
        inputs, weight, results = values[self.inputs[0]], self._get_weight(values), []
        rows, gradient = inputs.reshape(-1, len(weight)), gradients[0].reshape(-1, weight.shape[1])
        if 0 in indices:
            results.append((self.inputs[0], (yield from multiply_in_slices(gradient, weight.T)).reshape(inputs.shape)))
        if 1 in indices:
            # `gradient` is that of the batch's mean loss. An example of a sequence model has several of `rows`.
            batch_size = len(values[FEATURES_NAME])
            moment = batch_size * float(np.square(gradient, dtype=np.float64).sum())
            self._example_count = max(batch_size, min(self._example_count + batch_size, _MOMENT_WINDOW_EXAMPLE_COUNT))
            self._gradient_moment += (moment - self._gradient_moment) * batch_size / self._example_count
            rows = limit_row_norms(rows)
            self.weight_rate = float(limit_learning_rate(rows, learning_rate, self._gradient_moment, self.fisher_share))
            yield from update_weight(weight, rows, gradient * np.float32(self.weight_rate))
        if 2 in indices:
            bias = values[self.inputs[2]]
            results.append((self.inputs[2], gradient.reshape(-1, bias.size).sum(axis=0).reshape(bias.shape)))
        return results

    def _get_weight(self, values: dict[str, Array]) -> Floats:
        return values[self.inputs[1]].T if self._attributes.get("transB") else values[self.inputs[1]]


def _select_node_class(
    node: onnx.NodeProto, tensors: Mapping[str, Array], parameters: Mapping[str, Array]
) -> type[_Node]:
    if node.op_type == "Gather" and node.input[0] in parameters and not any(axis.i for axis in node.attribute):
        return _EmbeddingNode
    return _DenseNode if is_dense_layer(node, tensors) else _Node
