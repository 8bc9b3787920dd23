"""The entry in a graph's metadata with which `publish` assigns an int8 model to LiteRT.

The two runtimes round activations differently. The content hash covers the entry, so the answers of a stored generation
never change. Release 0.4 ignores it, and serves the same weights with ONNX Runtime.
"""

import dataclasses

import onnx

from cellcascade.model.format.tensors import replace_spec
from cellcascade.model.litert.runtime import load_library
from cellcascade.model.onnx.graph import parse_graph
from cellcascade.model.spec import Model
from cellcascade.storage.blob_ref import compute_blob_ref

_MARKER = onnx.StringStringEntryProto(key="cellcascade.int8_runtime", value="litert")


def is_served_by_litert(graph: onnx.ModelProto) -> bool:
    return _MARKER in graph.metadata_props and load_library() is not None


def set_litert_marker(model: Model, is_set: bool) -> Model:
    if model.graph is None or (_MARKER in (graph := parse_graph(model)).metadata_props) == is_set:
        return model
    if is_set:
        graph.metadata_props.append(_MARKER)
    else:
        graph.metadata_props.remove(_MARKER)
    data = graph.SerializeToString()
    return dataclasses.replace(replace_spec(model, graph=compute_blob_ref(data)), graph=data)
