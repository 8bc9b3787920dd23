"""A compute-bound hub model for scenarios: every step reuses one weight matrix, which stays in the CPU cache."""

import math
from collections.abc import Sequence

import numpy as np

from cellcascade.model.format.tensors import build_model
from cellcascade.model.onnx.graph import FEATURES_NAME
from cellcascade.model.onnx.mlp_graph import GraphBuilder
from cellcascade.model.spec import Head, Model

_STATE_WIDTH = 256
_WEIGHT_GAIN = 0.8
"""Below 1, the recurrence does not amplify rounding errors, so the checker can recompute an answer."""


def create_recurrent_model(feature_count: int, step_count: int, heads: Sequence[Head], seed: int) -> Model:
    """Return an Elman network with random weights, unrolled into an ONNX graph. Its output layer is trainable."""
    generator, builder = np.random.default_rng(seed), GraphBuilder()
    logit_count = sum(head.class_count for head in heads)

    def add_weight(name: str, input_count: int, output_count: int) -> str:
        weight = generator.standard_normal((input_count, output_count), np.float32)
        return builder.add_tensor(name, weight * (_WEIGHT_GAIN / math.sqrt(input_count)))

    state = inputs = builder.add_node("MatMul", FEATURES_NAME, add_weight("input.weight", feature_count, _STATE_WIDTH))
    state_weight = add_weight("state.weight", _STATE_WIDTH, _STATE_WIDTH)
    for _ in range(step_count):
        state = builder.add_node("Tanh", builder.add_node("Gemm", state, state_weight, inputs))
    trainable_names = [
        add_weight("output.weight", _STATE_WIDTH, logit_count),
        builder.add_tensor("output.bias", np.zeros(logit_count, np.float32)),
    ]
    builder.add_node("Gemm", state, *trainable_names)
    graph = builder.build_graph("recurrent", feature_count, logit_count).SerializeToString()
    return build_model("onnx", feature_count, heads, builder.tensors, trainable_names, graph)
