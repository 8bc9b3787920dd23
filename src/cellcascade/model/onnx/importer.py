"""Combines ONNX files into a model with one input, one output of logits and trainable tensors."""

import copy
import fnmatch
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import TensorProto, helper

from cellcascade.errors import InputError
from cellcascade.model.format.tensors import build_model
from cellcascade.model.onnx.file import OnnxFile, OnnxOutput
from cellcascade.model.onnx.graph import (
    FEATURES_NAME,
    LOGITS_NAME,
    describe_matrix,
    make_constant,
    rename_values,
    select_outputs,
)
from cellcascade.model.spec import Floats, Head, Model

_MIN_PROBABILITY = 1e-6


def import_onnx_model(files: Sequence[OnnxFile], trainable_patterns: Sequence[str]) -> Model:
    """Combine `files`, which read the same features and answer different decision types.

    A pattern is a tensor name, a glob or a module name (`head` for `head.weight` and `head.bias`). Without patterns,
    the model gets a trainable adapter: a linear layer from the features that is added to the logits, initially zero.
    """
    feature_count = files[0].feature_count
    if any(file.feature_count != feature_count for file in files):
        widths = (f"{file.describe_input()} has {file.feature_count}" for file in files)
        raise InputError(f"the files of one model must read the same features, but {' and '.join(widths)}")
    nodes: list[onnx.NodeProto] = []
    tensors: dict[str, NDArray[Any]] = {}
    for file in files:
        scope = f"{file.outputs[0].head.decision_type.label}." if len(files) > 1 else ""
        nodes += _convert_nodes(file, scope)
        tensors |= {scope + name: array for name, array in file.tensors.items()}
    heads = sorted((output.head for file in files for output in file.outputs), key=lambda head: head.decision_type)
    logit_count = sum(head.class_count for head in heads)
    nodes.append(helper.make_node("Concat", [_get_logits_name(head) for head in heads], [LOGITS_NAME], axis=1))
    graph = helper.make_graph(nodes, "imported", [describe_matrix(FEATURES_NAME, feature_count)], [])
    needed_names = select_outputs(graph, [describe_matrix(LOGITS_NAME, logit_count)])
    tensors = {name: array for name, array in tensors.items() if name in needed_names}
    adapter = {} if trainable_patterns else _append_adapter(graph, feature_count, logit_count)
    trainable_names = _match_tensors(tensors, trainable_patterns) | adapter.keys()
    ir_version = max(onnx.IR_VERSION_2019_1_22, *(file.proto.ir_version for file in files))
    proto = helper.make_model(graph, opset_imports=_merge_opsets(files), ir_version=ir_version)
    proto.functions.extend(function for file in files for function in file.proto.functions)
    return build_model("onnx", feature_count, heads, tensors | adapter, trainable_names, proto.SerializeToString())


def _convert_nodes(file: OnnxFile, scope: str) -> list[onnx.NodeProto]:
    """Return the nodes from FEATURES_NAME to each head's logits. Tensors keep their names, prefixed with `scope`."""
    graph = copy.deepcopy(file.proto.graph)
    value_prefix = f"{scope}model/"
    rename_values(graph, lambda name: (scope if name in file.tensors else value_prefix) + name)
    features = graph.input[0]
    nodes = [helper.make_node("Cast", [FEATURES_NAME], [features.name], to=features.type.tensor_type.elem_type)]
    nodes += graph.node
    for output in file.outputs:
        nodes += _make_logit_nodes(value_prefix + output.name, output)
    return nodes


def _make_logit_nodes(scores_name: str, output: OnnxOutput) -> list[onnx.NodeProto]:
    name = _get_logits_name(output.head)
    if not output.is_probability:
        return [helper.make_node("Cast", [scores_name], [name], to=TensorProto.FLOAT)]
    return [
        helper.make_node("Cast", [scores_name], [f"{name}.probabilities"], to=TensorProto.FLOAT),
        make_constant(f"{name}.minimum", np.array(_MIN_PROBABILITY, np.float32)),
        helper.make_node("Add", [f"{name}.probabilities", f"{name}.minimum"], [f"{name}.positive"]),
        helper.make_node("Log", [f"{name}.positive"], [name]),
    ]


def _get_logits_name(head: Head) -> str:
    return f"cellcascade/{head.decision_type.label}"


def _append_adapter(graph: onnx.GraphProto, feature_count: int, logit_count: int) -> dict[str, Floats]:
    weight, bias, offsets, base = (f"cellcascade.adapter.{part}" for part in ("weight", "bias", "offsets", "base"))
    graph.node[-1].output[0] = base
    graph.node.append(helper.make_node("Gemm", [FEATURES_NAME, weight, bias], [offsets]))
    graph.node.append(helper.make_node("Add", [base, offsets], [LOGITS_NAME]))
    return {weight: np.zeros((feature_count, logit_count), np.float32), bias: np.zeros(logit_count, np.float32)}


def _match_tensors(tensors: Mapping[str, NDArray[Any]], patterns: Sequence[str]) -> set[str]:
    float_names = [name for name, array in tensors.items() if array.dtype == np.float32]
    matched_names = set()
    for pattern in patterns:
        names = {name for name in float_names if fnmatch.fnmatchcase(name, pattern) or name.startswith(f"{pattern}.")}
        if not names:
            raise InputError(f"no float32 tensor matches {pattern!r}; the model has {', '.join(float_names) or 'none'}")
        matched_names |= names
    return matched_names


def _merge_opsets(files: Sequence[OnnxFile]) -> list[onnx.OperatorSetIdProto]:
    """Return the highest version of each operator set. `check_model_pair` rejects an operator that it changed."""
    opsets = sorted((opset for file in files for opset in file.proto.opset_import), key=lambda opset: opset.version)
    return list({opset.domain: opset for opset in opsets}.values())
