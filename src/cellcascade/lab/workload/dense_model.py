"""A dense model for scenarios: every row multiplies every weight."""

import math
import os

import numpy as np
import onnx

from cellcascade.model.format.tensors import build_model
from cellcascade.model.onnx.graph import FEATURES_NAME
from cellcascade.model.onnx.mlp_graph import GraphBuilder
from cellcascade.model.onnx.session import OnnxSession
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import Floats, Model

LAYER_COUNT = 30
_GELU_OPSET_VERSION = 20
_MAX_FITTED_ROWS = 4096
_MAX_FITTING_PRODUCTS = 3e11
_RIDGE_PENALTY = 10.0


def create_dense_model(teacher: Model, width: int, features: Floats, seed: int) -> Model:
    """Return 30 residual layers `x + GELU(Linear(LayerNorm(x)))` as an ONNX graph. Every tensor is trainable.

    The hidden weights are random. The output layer is fitted to the logits of `teacher` on `features`.
    """
    generator, builder, spec = np.random.default_rng(seed), GraphBuilder(), teacher.spec

    def add_linear(name: str, values: str, weight: Floats) -> str:
        bias = builder.add_tensor(f"{name}.bias", np.zeros(weight.shape[1], np.float32))
        return builder.add_node("Gemm", values, builder.add_tensor(f"{name}.weight", weight), bias)

    def add_normalization(name: str, values: str) -> str:
        scale = builder.add_tensor(f"{name}.scale", np.ones(width, np.float32))
        offset = builder.add_tensor(f"{name}.offset", np.zeros(width, np.float32))
        return builder.add_node("LayerNormalization", values, scale, offset)

    def draw_weight(input_count: int) -> Floats:
        return (generator.random((input_count, width), np.float32) - 0.5) * math.sqrt(12 / input_count)

    def build_graph(column_count: int) -> onnx.ModelProto:
        builder.add_node("Identity", values)
        graph = builder.build_graph("dense", spec.feature_count, column_count)
        graph.opset_import[0].version = _GELU_OPSET_VERSION
        builder.nodes.pop()
        return graph

    values = add_linear("input", FEATURES_NAME, draw_weight(spec.feature_count))
    for name in (f"block{index}" for index in range(LAYER_COUNT)):
        product = add_linear(name, add_normalization(name, values), draw_weight(width))
        values = builder.add_node("Add", values, builder.add_node("Gelu", product))
    values = add_normalization("output", values)

    row_count = min(_MAX_FITTED_ROWS, int(_MAX_FITTING_PRODUCTS / (LAYER_COUNT * width**2)))
    rows = features[:row_count, : spec.feature_count]
    body = OnnxSession(build_graph(width), builder.tensors, len(os.sched_getaffinity(0)))
    hidden = body.compute_outputs({FEATURES_NAME: rows})[0].astype(np.float64)
    gram = hidden.T @ hidden + _RIDGE_PENALTY * np.eye(width)
    weight = np.linalg.solve(gram, hidden.T @ compute_all_logits(teacher, rows))
    values = add_linear("output", values, weight.astype(np.float32))
    graph = build_graph(spec.logit_count).SerializeToString()
    return build_model("onnx", spec.feature_count, spec.heads, builder.tensors, builder.tensors, graph)
