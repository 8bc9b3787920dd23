"""Reads a user's ONNX file and checks its input and outputs."""

import copy
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import TensorProto, helper

from cellcascade.errors import InputError
from cellcascade.model.onnx.graph import extract_tensors, select_outputs
from cellcascade.model.onnx.session import OnnxSession
from cellcascade.model.spec import MAX_CLASS_COUNT, MAX_FEATURE_COUNT, DecisionType, Floats, Head

_FLOAT_TYPES = (TensorProto.FLOAT, TensorProto.DOUBLE, TensorProto.FLOAT16)
_PROBE_ROW_COUNT = 16


@dataclass(frozen=True)
class OnnxOutput:
    name: str
    head: Head
    is_probability: bool
    """Whether the output holds probabilities rather than logits."""


@dataclass(frozen=True)
class OnnxFile:
    path: Path
    proto: onnx.ModelProto
    """The graph, with one input and without `tensors`."""
    tensors: dict[str, NDArray[Any]]
    feature_count: int
    outputs: list[OnnxOutput]

    def describe_input(self) -> str:
        return f"input {self.proto.graph.input[0].name!r} of {self.path}"


def read_onnx_file(path: Path, decision_type: DecisionType | None) -> OnnxFile:
    """Read a model for `decision_type`, or, if that is None, a model whose outputs are named after decision types."""
    try:
        proto = onnx.load(path, format="protobuf")
        tensors = extract_tensors(proto.graph)
        feature_count = _check_input(proto.graph)
        _check_class_labels(proto.graph)
        outputs = _probe_outputs(proto, tensors, feature_count, _find_outputs(proto.graph, decision_type))
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except Exception as error:  # The errors of Protocol Buffers, ONNX and ONNX Runtime have no narrower common base.
        raise InputError(f"{path} is not a model that ONNX Runtime can run: {error}") from error
    return OnnxFile(path, proto, tensors, feature_count, outputs)


def _check_input(graph: onnx.GraphProto) -> int:
    """Return the feature count."""
    if len(graph.input) != 1:
        raise InputError(f"expected one input, found {[value.name for value in graph.input]}")
    name, tensor_type = graph.input[0].name, graph.input[0].type.tensor_type
    shape = [dimension.dim_value if dimension.dim_value > 0 else None for dimension in tensor_type.shape.dim]
    if tensor_type.elem_type not in _FLOAT_TYPES:
        raise InputError(f"input {name!r} has type {TensorProto.DataType.Name(tensor_type.elem_type)}; expected FLOAT")
    if len(shape) != 2 or shape[0] is not None or not 1 <= (shape[1] or 0) <= MAX_FEATURE_COUNT:
        raise InputError(
            f"input {name!r} has shape {shape}; expected a dynamic batch axis and 1 to {MAX_FEATURE_COUNT} features"
        )
    return int(shape[1] or 0)


def _check_class_labels(graph: onnx.GraphProto) -> None:
    """Actions and outcome labels are column indexes, so other integer labels would be mistaken for them."""
    for node in graph.node:
        for attribute in node.attribute:
            if attribute.name.startswith("classlabels_int") and attribute.ints != list(range(len(attribute.ints))):
                raise InputError(
                    f"the class labels are {list(attribute.ints)}; expected 0 to {len(attribute.ints) - 1}"
                )


def _find_outputs(graph: onnx.GraphProto, decision_type: DecisionType | None) -> dict[DecisionType, str]:
    """Return the name of the tensor that holds the scores of each decision type."""
    # scikit-learn wraps probabilities in a ZipMap, and adds an output with the predicted label.
    zipped_names = {node.output[0]: node.input[0] for node in graph.node if node.op_type == "ZipMap"}
    score_names = {
        output.name: zipped_names.get(output.name, output.name)
        for output in graph.output
        if output.name in zipped_names or output.type.tensor_type.elem_type in _FLOAT_TYPES
    }
    output_names = [output.name for output in graph.output]
    if decision_type is None:
        labels = [candidate.label for candidate in DecisionType]
        if not score_names or not score_names.keys() <= set(labels):
            raise InputError(
                f"the outputs are {output_names}; name them after the decision types {labels}, "
                f"or give the file's decision type, as in {labels[0]}=FILE"
            )
        return {candidate: score_names[candidate.label] for candidate in DecisionType if candidate.label in score_names}
    if decision_type.label in score_names:
        return {decision_type: score_names[decision_type.label]}
    if len(score_names) != 1 or any(candidate.label in score_names for candidate in DecisionType):
        raise InputError(
            f"the outputs are {output_names}; expected one floating-point output for {decision_type.label}"
        )
    return {decision_type: score_names.popitem()[1]}


def _probe_outputs(
    proto: onnx.ModelProto, tensors: dict[str, NDArray[Any]], feature_count: int, names: dict[DecisionType, str]
) -> list[OnnxOutput]:
    """Run the model, because declared output shapes are optional and do not tell logits from probabilities."""
    probe = copy.deepcopy(proto)
    needed_names = select_outputs(probe.graph, [onnx.ValueInfoProto(name=name) for name in names.values()])
    session = OnnxSession(probe, {name: array for name, array in tensors.items() if name in needed_names})
    features = proto.graph.input[0]
    dtype = helper.tensor_dtype_to_np_dtype(features.type.tensor_type.elem_type)
    rows = np.random.default_rng(0).standard_normal((_PROBE_ROW_COUNT, feature_count)).astype(dtype)
    batch_results = session.compute_outputs({features.name: rows})
    row_results = session.compute_outputs({features.name: rows[:1]})
    return [
        _describe_output(name, decision_type, scores, row_scores)
        for (decision_type, name), scores, row_scores in zip(names.items(), batch_results, row_results, strict=True)
    ]


def _describe_output(name: str, decision_type: DecisionType, scores: Floats, first_row_scores: Floats) -> OnnxOutput:
    if scores.ndim != 2 or len(scores) != _PROBE_ROW_COUNT or not 2 <= scores.shape[1] <= MAX_CLASS_COUNT:
        raise InputError(
            f"output {name!r} has shape {list(scores.shape)} for {_PROBE_ROW_COUNT} rows; "
            f"expected one column for each of 2 to {MAX_CLASS_COUNT} classes"
        )
    if not np.allclose(scores[:1], first_row_scores, rtol=1e-3, atol=1e-4, equal_nan=True):
        raise InputError(
            f"output {name!r} is random or depends on the other rows of a batch; "
            "export the model in evaluation mode and without dynamic quantization"
        )
    is_probability = bool((scores >= 0).all() and np.allclose(scores.sum(axis=1), 1, atol=1e-2))
    return OnnxOutput(name, Head(decision_type, scores.shape[1]), is_probability)
