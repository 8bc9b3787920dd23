"""Writes a model as a self-contained ONNX file."""

from pathlib import Path

import numpy as np
import onnx
from onnx import helper, numpy_helper

from cellcascade.model.onnx.graph import FEATURES_NAME, LOGITS_NAME, describe_matrix, make_constant, parse_graph
from cellcascade.model.onnx.mlp_graph import build_mlp_graph
from cellcascade.model.spec import Model

_MAX_EMBEDDED_BYTES = 1 << 30  # Protocol Buffers limits a message to 2 GiB.


def write_onnx_file(model: Model, path: Path, metadata: dict[str, str]) -> None:
    """Write a graph with the input `features` and the uncalibrated logits of each decision type as an output.

    The tensors of a model above 1 GiB go to `<path>.data`.
    """
    proto, tensors = build_mlp_graph(model) if model.spec.kind == "mlp" else (parse_graph(model), model.tensors)
    graph = proto.graph
    graph.input[0].name = "features"
    graph.node.insert(0, helper.make_node("Identity", ["features"], [FEATURES_NAME]))
    graph.ClearField("output")
    start = 0
    for head in model.spec.heads:
        name = head.decision_type.label
        graph.node.append(make_constant(f"{name}/columns", np.arange(start, start + head.class_count)))
        graph.node.append(helper.make_node("Gather", [LOGITS_NAME, f"{name}/columns"], [name], axis=1))
        graph.output.append(describe_matrix(name, head.class_count))
        start += head.class_count
    graph.initializer.extend(numpy_helper.from_array(array, name) for name, array in tensors.items())
    helper.set_model_props(proto, metadata)
    is_large = sum(array.nbytes for array in tensors.values()) > _MAX_EMBEDDED_BYTES
    onnx.save(proto, path, save_as_external_data=is_large, location=f"{path.name}.data")
