"""The built-in Trainer of imported models: gradient descent on narrow linear layers, such as classification heads.

ONNX Runtime has no gradients. The graph is therefore cut at the outputs of the trainable layers, and the part after
the cut (typically a softmax, a split or nothing) is differentiated numerically, one column at a time.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import numpy as np
import onnx
from onnx import helper

from cellcascade.errors import InputError
from cellcascade.model.onnx.graph import (
    FEATURES_NAME,
    LOGITS_NAME,
    describe_matrix,
    parse_graph,
    select_outputs,
)
from cellcascade.model.onnx.session import OnnxSession
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.serving.mlp import update_layer
from cellcascade.model.spec import MAX_CLASS_COUNT, Floats, LabelledRows, Model

_DIFFERENCE_STEP = np.float32(1 / 32)


@dataclass(frozen=True)
class LinearLayer:
    """The names of the values in `output = input @ weight + bias`."""

    input_name: str
    output_name: str
    weight_name: str
    bias_name: str | None
    is_transposed: bool


def find_trainable_layers(model: Model) -> list[LinearLayer]:
    """Return the layers of the trainable tensors. Raise InputError if `train_heads` cannot train one of them."""
    graph = parse_graph(model).graph
    trainable_names = [tensor.name for tensor in model.spec.tensors if tensor.trainable]
    layers = [layer for name in trainable_names if (layer := _match_layer(graph, model, name))]
    layer_names = {name for layer in layers for name in (layer.weight_name, layer.bias_name)}
    upstream_names = select_outputs(graph, [describe_matrix(layer.input_name, None) for layer in layers])
    for name in trainable_names:
        if name not in layer_names or name in upstream_names:
            raise InputError(
                f"trainable tensor {name!r} is not part of a head (a Gemm or MatMul layer with at most "
                f"{MAX_CLASS_COUNT} outputs that feeds no other trainable layer), so it needs a trainer plug-in"
            )
    return layers


def train_heads(
    model: Model, parameters: dict[str, Floats], batches: Iterable[LabelledRows], learning_rate: float
) -> Iterator[None]:
    layers = find_trainable_layers(model)
    input_names = list(dict.fromkeys(layer.input_name for layer in layers))
    body = _open_subgraph(model, [], input_names)
    tail = _open_subgraph(model, [layer.output_name for layer in layers], [LOGITS_NAME])
    softmax = HeadSoftmax(model.spec.heads)
    arrays = {layer: _get_layer_arrays(layer, model, parameters) for layer in layers}
    for batch in batches:
        yield
        values = {FEATURES_NAME: batch.features[:, : model.spec.feature_count]}
        inputs = dict(zip(input_names, body.compute_outputs(values), strict=True))
        for layer, (weight, bias) in arrays.items():
            values[layer.output_name] = inputs[layer.input_name] @ weight + bias
        logits = tail.compute_outputs(values)[0]
        logit_gradient = softmax.compute_logit_gradient(logits, batch)
        for layer, (weight, bias) in arrays.items():
            gradient = np.empty_like(values[layer.output_name])
            for column in range(gradient.shape[1]):
                shifted = values[layer.output_name].copy()
                shifted[:, column] += _DIFFERENCE_STEP
                change = tail.compute_outputs(values | {layer.output_name: shifted})[0] - logits
                gradient[:, column] = (change * logit_gradient).sum(axis=1) / _DIFFERENCE_STEP
                yield
            yield from update_layer(weight, bias, inputs[layer.input_name], gradient, learning_rate)


def _match_layer(graph: onnx.GraphProto, model: Model, weight_name: str) -> LinearLayer | None:
    node = _find_only_consumer(graph, weight_name)
    weight = model.tensors[weight_name]
    if node is None or node.op_type not in ("Gemm", "MatMul") or node.input[1] != weight_name or weight.ndim != 2:
        return None
    attributes = {attribute.name: helper.get_attribute_value(attribute) for attribute in node.attribute}
    is_transposed = bool(attributes.get("transB"))
    is_plain = (attributes.get("alpha", 1), attributes.get("beta", 1), attributes.get("transA", 0)) == (1, 1, 0)
    output_name, bias_name = node.output[0], next(filter(None, node.input[2:]), None)
    addition = _find_only_consumer(graph, output_name)
    if bias_name is None and addition is not None and addition.op_type == "Add":
        bias_name = next((name for name in addition.input if name in model.tensors), None)
        output_name = addition.output[0] if bias_name else output_name
    output_count = weight.shape[0 if is_transposed else 1]
    if not is_plain or output_count > MAX_CLASS_COUNT:
        return None
    if bias_name is not None and (bias_name not in model.tensors or model.tensors[bias_name].size != output_count):
        return None
    return LinearLayer(node.input[0], output_name, weight_name, bias_name, is_transposed)


def _find_only_consumer(graph: onnx.GraphProto, name: str) -> onnx.NodeProto | None:
    consumers = [node for node in graph.node if name in node.input]
    return consumers[0] if len(consumers) == 1 else None


def _get_layer_arrays(layer: LinearLayer, model: Model, parameters: dict[str, Floats]) -> tuple[Floats, Floats]:
    """Return views of the weight and the bias. A frozen or absent bias is read-only."""
    weight = parameters[layer.weight_name].T if layer.is_transposed else parameters[layer.weight_name]
    if layer.bias_name in parameters:
        return weight, parameters[layer.bias_name].reshape(-1)
    bias = model.tensors[layer.bias_name].reshape(-1) if layer.bias_name else np.zeros(1, np.float32)
    return weight, np.broadcast_to(bias, weight.shape[1])


def _open_subgraph(model: Model, extra_input_names: list[str], output_names: list[str]) -> OnnxSession:
    graph = parse_graph(model)
    graph.graph.input.extend(describe_matrix(name, None) for name in extra_input_names)
    needed_names = select_outputs(graph.graph, [describe_matrix(name, None) for name in output_names])
    return OnnxSession(graph, {name: array for name, array in model.tensors.items() if name in needed_names})
