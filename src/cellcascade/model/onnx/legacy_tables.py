"""Reads the lookup tables that stored built-in models of format version 1 may have. Only the lab creates tables."""

from collections.abc import Mapping

import numpy as np
import onnx

from cellcascade.model.onnx.graph import FEATURES_NAME, LOGITS_NAME, NodeList, get_opset_version
from cellcascade.model.spec import Floats, Model


def find_legacy_tables(model: Model) -> dict[str, Floats]:
    return {name: table for name, table in model.tensors.items() if name.startswith("table")}


def append_table_nodes(proto: onnx.ModelProto, tables: Mapping[str, Floats], feature_count: int) -> None:
    """Add to the logits, which the last node computes, the entry of each table that the features' signs select."""
    nodes = NodeList("cellcascade/tables", get_opset_version(proto))
    logits = proto.graph.node[-1].output[0] = "cellcascade/tables/base"
    is_positive = nodes.add_node("Greater", FEATURES_NAME, np.zeros((), np.float32))
    hash_terms = np.array([pow(48271, index + 2, 2**31 - 1) for index in range(feature_count)], np.int64)
    hashes = nodes.add_node("MatMul", nodes.add_node("Cast", is_positive, to=onnx.TensorProto.INT64), hash_terms)
    for name, table in tables.items():
        indices = nodes.add_node("Mod", hashes, np.array(len(table), np.int64))
        logits = nodes.add_node("Add", logits, nodes.add_node("Gather", name, indices))
    nodes[-1].output[0] = LOGITS_NAME
    proto.graph.node.extend(nodes)
