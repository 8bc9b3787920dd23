"""Builds one model from the heads of several, so that a `publish` can replace a single decision type."""

from collections.abc import Mapping
from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import helper

from cellcascade.model.format.tensors import build_model
from cellcascade.model.onnx.example_row import draw_unit_rows, read_example_row
from cellcascade.model.onnx.graph import (
    FEATURES_NAME,
    LOGITS_NAME,
    NodeList,
    describe_matrix,
    get_opset_version,
    rename_values,
    select_outputs,
)
from cellcascade.model.onnx.head_values import get_combined_logits_name, get_logits_name
from cellcascade.model.onnx.importer import add_example_row, convert_opset, create_model_proto
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.serving.runtime import build_graph
from cellcascade.model.spec import Floats, Head, Model


def combine_heads(models: Mapping[Head, Model], features: Floats | None) -> Model:
    """Return a model that answers each head as its entry in `models` does. All read leading columns of one row.

    Tensor names get the decision type as a prefix. A head that is combined again stays unchanged, so repeated
    publications do not enlarge a model. `features` are real rows, if any are known.
    """
    heads = sorted(models, key=lambda head: head.decision_type)
    graphs = {head: build_graph(models[head]) for head in heads}
    protos = [proto for proto, _ in graphs.values()]
    opset_version = max(map(get_opset_version, protos))
    nodes: list[onnx.NodeProto] = []
    tensors: dict[str, NDArray[Any]] = {}
    trainable_names = set()
    for head, (proto, arrays) in graphs.items():
        spec = models[head].spec
        graph = convert_opset(proto, arrays, opset_version, f"the {head.decision_type.label} model")
        new_names = _isolate_head(graph, models[head], head, opset_version)
        nodes += graph.node
        tensors |= {new_names[name]: array for name, array in arrays.items() if name in new_names}
        trainable_names |= {new_names[name] for name in spec.list_onnx_trainable_names() if name in new_names}
    output_names = [get_combined_logits_name(head.decision_type) for head in heads]
    nodes.append(helper.make_node("Concat", output_names, [LOGITS_NAME], axis=1))
    feature_count = max(model.spec.feature_count for model in models.values())
    proto = create_model_proto(nodes, feature_count, heads, protos, opset_version)
    if features is None:
        features = draw_unit_rows(feature_count)
        for example in (row for row in map(read_example_row, protos) if row is not None):
            features = np.vstack([features, np.concatenate([example, features[0, len(example) :]])])
    model = build_model("onnx", feature_count, heads, tensors, trainable_names, proto.SerializeToString())
    return add_example_row(model, features)


def _isolate_head(graph: onnx.GraphProto, model: Model, head: Head, opset_version: int) -> dict[str, str]:
    """Reduce `graph` to the nodes that compute `head`, and return the new name of each value that they use."""
    scope, output_name = f"{head.decision_type.label}.", get_combined_logits_name(head.decision_type)
    is_combined = any(output_name in node.output for node in graph.node)
    if not is_combined:
        _bypass_other_heads(graph, model, head, opset_version)
    used_names = select_outputs(graph, [describe_matrix(output_name if is_combined else LOGITS_NAME, None)])

    def rename(name: str) -> str:
        return name if is_combined and (name == FEATURES_NAME or name.startswith(scope)) else scope + name

    rename_values(graph, rename)
    if not is_combined:
        nodes, columns = NodeList(output_name, opset_version), HeadSoftmax(model.spec.heads).column_slices
        nodes.add_column_slice(FEATURES_NAME, 0, model.spec.feature_count)
        nodes[-1].output[0] = rename(FEATURES_NAME)
        nodes.extend(graph.node)
        nodes.add_column_slice(rename(LOGITS_NAME), columns[head.decision_type].start, columns[head.decision_type].stop)
        nodes[-1].output[0] = output_name
        graph.CopyFrom(onnx.GraphProto(node=nodes))
    return {name: rename(name) for name in used_names}


def _bypass_other_heads(graph: onnx.GraphProto, model: Model, head: Head, opset_version: int) -> None:
    """In an imported graph, fill the other heads' columns from `head`, so that their nodes become unused."""
    names = [get_logits_name(item.decision_type) for item in model.spec.heads]
    index = next((index for index, node in enumerate(graph.node) if node.input == names), None)
    if index is None:
        return
    nodes = NodeList("cellcascade/unused", opset_version)
    column = nodes.add_column_slice(get_logits_name(head.decision_type), 0, 1)  # LiteRT has no general Gather.
    graph.node[index].input[:] = [
        name if other == head else nodes.add_node("Concat", *[column] * other.class_count, axis=1)
        for name, other in zip(names, model.spec.heads, strict=True)
    ]
    for node in reversed(nodes):
        graph.node.insert(index, node)
