"""Gives a scenario's model the size of a production model without its arithmetic cost."""

import math

import numpy as np

from cellcascade.model.format.tensors import build_model
from cellcascade.model.onnx.legacy_tables import append_table_nodes
from cellcascade.model.serving.runtime import build_graph
from cellcascade.model.spec import Model

_MAX_TENSOR_BYTES = 256 << 20
_MAX_OFFSET = 0.01
_EXPONENT_COUNT = 64
"""With uniformly distributed values, the exponents would compress, and a package would save 19%."""


def add_lookup_table(model: Model, size_bytes: int, is_trainable: bool, seed: int) -> Model:
    """Return `model` as an ONNX graph in which each row also reads one entry of a table of random logit offsets."""
    if not size_bytes:
        return model
    spec, generator, tables = model.spec, np.random.default_rng(seed), {}
    tensor_count = math.ceil(size_bytes / _MAX_TENSOR_BYTES)
    entry_count = math.ceil(size_bytes / tensor_count / 4 / spec.logit_count)
    for index in range(tensor_count):
        table = tables[f"table{index}"] = generator.random((entry_count, spec.logit_count), np.float32)
        table -= 0.5
        table *= 2 * _MAX_OFFSET
        np.ldexp(table, -generator.integers(_EXPONENT_COUNT, size=table.shape, dtype=np.int8), out=table)
    graph, tensors = build_graph(model)
    append_table_nodes(graph, tables, spec.feature_count)
    names = [tensor.name for tensor in spec.tensors if tensor.trainable] + (list(tables) if is_trainable else [])
    return build_model("onnx", spec.feature_count, spec.heads, tensors | tables, names, graph.SerializeToString())
