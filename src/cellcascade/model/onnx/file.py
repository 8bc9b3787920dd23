"""Reads a user's ONNX file, and determines its inputs and the meaning of its outputs."""

import contextlib
import copy
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import onnx.inliner
from numpy.typing import NDArray
from onnx import TensorProto, numpy_helper

from cellcascade.errors import InputError
from cellcascade.model.onnx.external_data import check_external_paths, embed_external_data
from cellcascade.model.onnx.graph import extract_tensors, get_attributes, iterate_graphs, select_outputs
from cellcascade.model.onnx.output_kind import DeclaredKind, OutputAnalyzer, OutputKind
from cellcascade.model.onnx.probe import Arrays, Probe, run_probe
from cellcascade.model.schema import MAX_CLASS_COUNT, InputSpec, InputType, OutputSpec, Schema, create_output
from cellcascade.model.spec import DecisionType, Head

_FLOAT_TYPES = (TensorProto.FLOAT, TensorProto.DOUBLE, TensorProto.FLOAT16)
_INPUT_TYPES: dict[int, InputType] = {TensorProto.INT32: "int32", TensorProto.INT64: "int64"}
_INPUT_TYPES |= dict.fromkeys(_FLOAT_TYPES, "float32")
_LABEL_TYPES = (TensorProto.INT32, TensorProto.INT64, TensorProto.BOOL, TensorProto.STRING)
_PROBABILITY_TOLERANCE = 2e-3
_VOTING_OPERATORS = ("TreeEnsembleClassifier", "TreeEnsembleRegressor", "TreeEnsemble", "TopK")
_BATCH_SCALED_OPERATORS = ("DynamicQuantizeLinear", "DynamicQuantizeMatMul", "DynamicQuantizeLSTM")


@dataclass(frozen=True)
class OnnxOutput:
    name: str
    head: Head
    kind: OutputKind
    positive_column: int | None
    """If set, this column alone is the logit or the probability of class 1 of two."""
    label_name: str | None
    """The output with the file's own predicted class, which the served action must equal."""
    class_names: tuple[str, ...]
    """Empty unless the file predicts strings."""
    has_label_tie_break: bool
    """Whether the label resolves ties otherwise than by the lowest class index."""

    def create_spec(self) -> OutputSpec:
        name = self.head.decision_type.label
        return OutputSpec(name, self.class_names) if self.class_names else create_output(name, self.head.class_count)


@dataclass(frozen=True)
class OnnxSource:
    """What a file states before it has run."""

    path: Path
    proto: onnx.ModelProto
    """The graph without `tensors`."""
    tensors: dict[str, NDArray[Any]]
    inputs: tuple[InputSpec, ...]
    score_names: dict[DecisionType, str]
    label_name: str | None
    class_names: tuple[str, ...]

    def describe_inputs(self) -> str:
        labels = " and ".join(decision_type.label for decision_type in self.score_names)
        return f"{labels} input {', '.join(repr(item.name) for item in self.inputs)} of {self.path}"


@dataclass(frozen=True)
class OnnxFile(OnnxSource):
    outputs: list[OnnxOutput]
    probe: Probe

    def create_schema(self) -> Schema:
        return Schema(self.inputs, tuple(output.create_spec() for output in self.outputs))


def read_onnx_source(path: Path, decision_type: DecisionType | None) -> OnnxSource:
    """Read a model for `decision_type`, or, if that is None, a model whose outputs are named after decision types."""
    with _translate_errors(path):
        proto, tensors = _load_file(path)
        inputs = Schema(tuple(map(_describe_input, proto.graph.input)), outputs=()).inputs
        score_names = _find_outputs(proto.graph, decision_type)
        label_name, class_names = _find_label_output(proto.graph), _find_class_names(proto.graph)
        output_names = [*score_names.values(), *filter(None, [label_name])]
        needed_names = select_outputs(proto.graph, [onnx.ValueInfoProto(name=name) for name in output_names])
        for node in (node for graph in iterate_graphs(proto.graph) for node in graph.node):
            if node.op_type in _BATCH_SCALED_OPERATORS:
                raise InputError(
                    f"{node.op_type} has one scale for a batch, so an answer depends on the other rows; "
                    "export the model without dynamic quantization"
                )
        if name := next(filter(OutputAnalyzer(proto.graph).is_faulty_forest, score_names.values()), None):
            raise InputError(
                f"output {name!r} divides the probability of class 1 by 100, as onnxmltools does wrongly for "
                "LightGBM's boosting_type='rf'; train with 'gbdt', or use scikit-learn's RandomForestClassifier"
            )
    tensors = {name: array for name, array in tensors.items() if name in needed_names}
    return OnnxSource(path, proto, tensors, inputs, score_names, label_name, class_names)


def probe_onnx_source(
    source: OnnxSource, declared_kinds: Mapping[str, DeclaredKind], for_hub: bool, real_rows: Arrays | None
) -> OnnxFile:
    """Run the file, also on `real_rows` if given, and determine the meaning of its outputs."""
    with _translate_errors(source.path):
        probe = run_probe(source.proto, source.tensors, source.inputs, real_rows)
        outputs = [
            _describe_output(source, probe, item, declared_kinds.get(item.label, DeclaredKind()), for_hub)
            for item in source.score_names
        ]
        if real_rows is None and (name := source.label_name):
            is_constant = len(set(probe.outputs[name].ravel().tolist())) == 1
            if is_constant and not OutputAnalyzer(source.proto.graph).is_predicted_class(name):
                raise InputError(
                    f"the label {name!r} is the same on all test rows, so it cannot be compared with the scores; "
                    "give --calibration-rows"
                )
    return OnnxFile(**vars(source), outputs=outputs, probe=probe)


@contextlib.contextmanager
def _translate_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    except OSError as error:
        raise InputError(f"cannot read {error.filename or path}: {error.strerror}") from error
    except Exception as error:  # The errors of Protocol Buffers and ONNX have no narrower common base.
        raise InputError(f"{path} is not a model that ONNX Runtime can run: {error}") from error


def _load_file(path: Path) -> tuple[onnx.ModelProto, dict[str, NDArray[Any]]]:
    proto = onnx.load(path, format="protobuf", load_external_data=False)
    check_external_paths(proto, path.parent)
    tensors = extract_tensors(proto.graph, path.parent)
    embed_external_data(proto, path.parent)
    # Only a copy releases the memory of the extracted tensors.
    return onnx.inliner.inline_local_functions(proto) if proto.functions else copy.deepcopy(proto), tensors


def _describe_input(value: onnx.ValueInfoProto) -> InputSpec:
    tensor_type = value.type.tensor_type
    shape = [max(dimension.dim_value, 0) for dimension in tensor_type.shape.dim]
    if tensor_type.elem_type not in _INPUT_TYPES:
        type_name = TensorProto.DataType.Name(tensor_type.elem_type)
        raise InputError(f"input {value.name!r} has type {type_name}; expected a floating-point type, INT32 or INT64")
    if not shape or shape[0] or not all(shape[1:]):
        raise InputError(
            f"input {value.name!r} has shape {[size or None for size in shape]}; "
            "expected a dynamic first axis for the rows, and fixed other axes"
        )
    return InputSpec(value.name, _INPUT_TYPES[tensor_type.elem_type], tuple(shape[1:]))


def _find_class_names(graph: onnx.GraphProto) -> tuple[str, ...]:
    """Return the last list of strings in the graph, from which a classifier with string labels takes its label."""
    names: list[str] = []
    for node in graph.node:
        for name, value in get_attributes(node).items():
            # Actions and outcome labels are column indices, so other integer labels would be mistaken for them.
            if name.startswith("classlabels_int") and value != list(range(len(value))):
                raise InputError(f"the class labels are {value}; expected 0 to {len(value) - 1}")
            if name == "classlabels_strings":
                names = [label.decode() for label in value]
            elif isinstance(value, TensorProto) and value.data_type == TensorProto.STRING:
                names = numpy_helper.to_array(value).ravel().tolist()
    return tuple(names)


def _find_label_output(graph: onnx.GraphProto) -> str | None:
    names = [str(output.name) for output in graph.output if output.type.tensor_type.elem_type in _LABEL_TYPES]
    return names[0] if names and len(graph.output) - len(names) == 1 else None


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


def _describe_output(
    source: OnnxSource, probe: Probe, decision_type: DecisionType, declaration: DeclaredKind, for_hub: bool
) -> OnnxOutput:
    graph, name = source.proto.graph, source.score_names[decision_type]
    label_name, class_names, declared_kind = source.label_name, source.class_names, declaration.kind
    scores, analyzer = probe.outputs[name], OutputAnalyzer(graph)
    setting = f"{'hub_kind' if for_hub else 'kind'} in [outputs.{decision_type.label}] of the --schema file"
    column_count = scores[0].size
    if not 1 <= column_count <= MAX_CLASS_COUNT or column_count != max(scores.shape[1:], default=1):
        raise InputError(
            f"output {name!r} has shape {[None, *scores.shape[1:]]}; "
            f"expected one column for each of 2 to {MAX_CLASS_COUNT} classes, or one column for class 1 of two"
        )
    if column_count == 1 and declared_kind is None and analyzer.is_log_probability(name):
        raise InputError(f"output {name!r} is the logarithm of one probability; export the probability or its logit")
    kind = _select_kind(name, scores.reshape(len(scores), -1), analyzer.infer_kind(name), declaration, setting)
    head, classifier = Head(decision_type, max(column_count, 2)), analyzer.find_classifier(name)
    is_svm = classifier is not None and classifier.op_type == "SVMClassifier"
    positive_column = 0 if column_count == 1 else None
    if classifier is not None and kind == "logits" and column_count == 2:
        positive_column = 0 if is_svm else 1  # The columns are the decision function and its negation.
    elif is_svm and kind == "logits":
        raise InputError(f"output {name!r} has one score for each pair of classes; use decision_function_shape='ovr'")
    elif declared_kind == "probabilities" and is_svm:
        label_name = None
    elif is_svm:
        raise InputError(
            "an SVC with probability=True can predict another class than its most probable one; export "
            "CalibratedClassifierCV(SVC(), ensemble=False), or, to serve the most probable class, set "
            f'{setting} to "probabilities"'
        )
    has_label_tie_break = False
    if label_name is not None:
        labels = probe.get_class_indices(label_name, class_names)
        # The label of an SVC with more classes resolves tied votes by class order, and its scores by confidence.
        has_votes = column_count > 2 and any(node.op_type == "SVMClassifier" for node in graph.node)
        # Tied votes differ by rounding, which decides the label but does not survive the logarithm.
        has_ties = any(node.op_type in _VOTING_OPERATORS for node in graph.node) or (
            column_count > 1 and (labels != scores.argmax(axis=-1).ravel()).any()
        )
        has_label_tie_break = bool(has_ties if kind == "probabilities" else has_votes)
    class_names = class_names if len(class_names) == head.class_count else ()
    return OnnxOutput(name, head, kind, positive_column, label_name, class_names, has_label_tie_break)


def _select_kind(
    name: str,
    scores: NDArray[Any],
    inferred: OutputKind | None,
    declaration: DeclaredKind,
    setting: str,
) -> OutputKind:
    """The declaration or else the operators decide. A declaration cannot overrule both the operators and `scores`."""
    is_in_range = (np.abs(scores - 0.5) <= 0.5 + _PROBABILITY_TOLERANCE).all()
    is_distribution = is_in_range and (
        scores.shape[1] == 1 or np.allclose(scores.sum(axis=1), 1, atol=_PROBABILITY_TOLERANCE)
    )
    if (declared := declaration.kind) == "logits" and inferred == "probabilities" and is_in_range:
        raise InputError(
            f'output {name!r} holds probabilities, but is declared as "logits"; set {setting} to "probabilities". '
            "kind applies to both models, unless hub_kind gives the hub model's"
        )
    kind = declared or inferred
    is_confirmed = declared is not None and not (declaration.is_inherited and inferred is None)
    if kind is None or (kind == "logits" and is_distribution and not is_confirmed):
        raise InputError(
            f"the operators do not show whether output {name!r} holds logits or probabilities; set "
            f'{setting} to "logits" or "probabilities"'
        )
    if kind == "probabilities" and not is_distribution:
        raise InputError(
            f"output {name!r} holds probabilities that are negative or do not sum to 1 in each row; "
            "export the logits, or their softmax over the classes"
            + (f'. If it holds logits, set {setting} to "logits"' if declared else "")
        )
    return kind
