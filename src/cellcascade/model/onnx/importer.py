"""Combines ONNX files into a model with one input, one output of logits and trainable tensors."""

import copy
import fnmatch
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import TensorProto, helper, version_converter

from cellcascade.errors import InputError
from cellcascade.model.format.tensors import build_model
from cellcascade.model.onnx.adapter import append_adapter
from cellcascade.model.onnx.example_row import draw_unit_rows, store_example_row
from cellcascade.model.onnx.file import OnnxFile, OnnxOutput, OnnxSource
from cellcascade.model.onnx.graph import (
    FEATURES_NAME,
    LOGITS_NAME,
    NodeList,
    describe_matrix,
    get_opset_version,
    make_constant,
    parse_graph,
    rename_values,
    select_outputs,
)
from cellcascade.model.onnx.head_values import get_logits_name
from cellcascade.model.onnx.masks import add_mask_indicator
from cellcascade.model.onnx.output_kind import OutputAnalyzer
from cellcascade.model.onnx.probe import Arrays
from cellcascade.model.onnx.sensitivity import find_sensitive_tensors
from cellcascade.model.onnx.session import OnnxRuntime, OnnxRuntimeError
from cellcascade.model.onnx.training import list_dense_tensors
from cellcascade.model.onnx.verification import verify_answers
from cellcascade.model.schema import COLUMNS_PER_VALUE, LIMB_BITS, InputSpec, Schema, find_source_input
from cellcascade.model.serving.heads import mark_defined_rows
from cellcascade.model.serving.runtime import Runtime, load_runtime
from cellcascade.model.spec import Floats, Head, Model

_MIN_PROBABILITY = 1e-6
_MAX_ADDED_PROBABILITY = 2e-5
"""The sum over the classes of what keeps the logarithm of each probability finite."""
_TIE_BREAK_LOGIT = np.array(2e-5, np.float32)
_MASKED_LOGIT = np.array(-1e9, np.float32)
_MIN_OPSET_VERSION = 13
_MAX_EXAMPLE_CANDIDATE_COUNT = 240


def import_onnx_model(
    files: Sequence[OnnxFile],
    trainable_patterns: Sequence[str],
    schema: Schema,
    for_hub: bool,
    features: Floats | None = None,
) -> Model:
    """Combine `files`, which read inputs of `schema` and answer different decision types, and verify the result.

    A pattern is a tensor name, a glob or a module name (`head` for `head.weight` and `head.bias`). Without patterns,
    a tower model trains those of its dense layers that deltas can train, judged on the real rows `features` if given.
    A hub model, or a model without such layers, gets a trainable adapter.
    """
    stops = [_find_columns(schema, file, item).stop for file in files for item in file.inputs]
    feature_count = schema.column_count if for_hub else max(stops)
    opset_version = max(_MIN_OPSET_VERSION, *(get_opset_version(file.proto) for file in files))
    nodes: list[onnx.NodeProto] = []
    tensors: dict[str, NDArray[Any]] = {}
    for file in files:
        scope = f"{file.outputs[0].head.decision_type.label}." if len(files) > 1 else ""
        nodes += _convert_nodes(file, scope, opset_version, schema, feature_count)
        tensors |= {scope + name: array for name, array in file.tensors.items()}
    heads = sorted((output.head for file in files for output in file.outputs), key=lambda head: head.decision_type)
    logit_count = sum(head.class_count for head in heads)
    nodes.append(
        helper.make_node("Concat", [get_logits_name(head.decision_type) for head in heads], [LOGITS_NAME], axis=1)
    )
    proto = create_model_proto(nodes, feature_count, heads, [file.proto for file in files], opset_version)
    needed_names = select_outputs(proto.graph, [describe_matrix(LOGITS_NAME, logit_count)])
    tensors = {name: array for name, array in tensors.items() if name in needed_names}
    trainable_names = _match_tensors(tensors, trainable_patterns)
    is_integer_column = schema.is_integer_column[:feature_count]
    try:
        if not trainable_names and not for_hub:
            trainable_names = _select_dense_tensors(proto, tensors, is_integer_column, features)
        if not trainable_names:
            trainable_names = append_adapter(proto.graph, tensors, is_integer_column, logit_count)
        model = build_model("onnx", feature_count, heads, tensors, trainable_names, proto.SerializeToString())
        runtime = load_runtime(model)
    except OnnxRuntimeError as error:
        raise InputError(f"cannot convert {' and '.join(str(file.path) for file in files)}: {error}") from error
    for file in files:
        verify_answers(file, _pack_probe_rows(schema, file), heads, runtime)
    return add_example_row(model, features, runtime)


def create_model_proto(
    nodes: Sequence[onnx.NodeProto],
    feature_count: int,
    heads: Sequence[Head],
    sources: Sequence[onnx.ModelProto],
    opset_version: int,
) -> onnx.ModelProto:
    """Return the graph of `nodes`, which come from `sources`, with the highest version of each other operator set.

    Verification detects an operator whose meaning that version has changed.
    """
    opsets = sorted((opset for proto in sources for opset in proto.opset_import), key=lambda opset: opset.version)
    others = {opset.domain: opset for opset in opsets if opset.domain not in ("", "ai.onnx")}
    output = describe_matrix(LOGITS_NAME, sum(head.class_count for head in heads))
    return helper.make_model(
        helper.make_graph(nodes, "imported", [describe_matrix(FEATURES_NAME, feature_count)], [output]),
        opset_imports=[helper.make_opsetid("", opset_version), *others.values()],
        ir_version=max(onnx.IR_VERSION_2020_5_8, *(proto.ir_version for proto in sources)),
    )


def add_example_row(model: Model, features: Floats | None, runtime: Runtime | None = None) -> Model:
    """Store one of `features` in the graph if the model is undefined on synthetic rows."""
    runtime = runtime or load_runtime(model)
    assert isinstance(runtime, OnnxRuntime)
    if (row := _select_example_row(runtime, model, features)) is None:
        return model
    store_example_row(proto := parse_graph(model), row)
    spec, graph = model.spec, proto.SerializeToString()
    return build_model("onnx", spec.feature_count, spec.heads, model.tensors, spec.list_onnx_trainable_names(), graph)


def _select_example_row(runtime: OnnxRuntime, model: Model, features: Floats | None) -> Floats | None:
    """Return a row that the model answers, or None if it also answers zeros and values of either sign.

    Without real `features`, only values in [0, 1) qualify, because a model may be undefined on every real row.
    """
    spec, unit_rows = model.spec, draw_unit_rows(model.spec.feature_count)
    synthetic_rows = np.concatenate([np.zeros_like(unit_rows[:1]), unit_rows, -unit_rows])
    if mark_defined_rows(spec.heads, runtime.compute_substituted_logits(synthetic_rows)).all():
        return None
    for array in model.tensors.values():  # The cause must not be a weight. A vector may mask classes with -inf.
        if array.dtype.kind == "f" and not (np.isfinite(array) if array.squeeze().ndim > 1 else array < np.inf).all():
            return None
    rows = unit_rows if features is None else features[:, : spec.feature_count]
    rows = rows[np.random.default_rng(0).permutation(len(rows))[:_MAX_EXAMPLE_CANDIDATE_COUNT]]
    return next(iter(rows[mark_defined_rows(spec.heads, runtime.compute_logits(rows))]), None)


def _select_dense_tensors(
    proto: onnx.ModelProto,
    tensors: Mapping[str, NDArray[Any]],
    is_integer_column: NDArray[np.bool_],
    features: Floats | None,
) -> set[str]:
    """Return no tensor if only biases would remain, because an adapter learns more."""
    names = list_dense_tensors(proto.graph, tensors)
    if sensitive_names := find_sensitive_tensors(proto, tensors, names, is_integer_column, features):
        names -= sensitive_names
        if not any(node.op_type in ("Gemm", "MatMul") and node.input[1] in names for node in proto.graph.node):
            return set()
    return names


def unpack_file_inputs(schema: Schema, file: OnnxSource, features: Floats) -> Arrays:
    """Return the inputs of `file` that the rows `features` of `schema` hold."""
    return {item.name: item.unpack_values(features[:, _find_columns(schema, file, item)]) for item in file.inputs}


def _find_columns(schema: Schema, file: OnnxSource, item: InputSpec) -> slice:
    source = find_source_input(schema.inputs, item, len(file.inputs))
    assert source is not None
    return slice(start := schema.column_slices[source.name].start, start + item.column_count)


def _pack_probe_rows(schema: Schema, file: OnnxFile) -> NDArray[np.float32]:
    rows = np.zeros((len(file.probe.inputs[file.inputs[0].name]), schema.column_count), np.float32)
    for item in file.inputs:
        rows[:, _find_columns(schema, file, item)] = item.pack_values(file.probe.inputs[item.name])
    return rows


def _convert_nodes(file: OnnxFile, scope: str, opset_version: int, schema: Schema, feature_count: int) -> NodeList:
    """Return the nodes from FEATURES_NAME to each head's logits. Tensors keep their names, prefixed with `scope`."""
    graph = convert_opset(file.proto, file.tensors, opset_version, str(file.path))
    prefix, nodes = f"{scope}model/", NodeList(f"{scope}cellcascade", opset_version)
    rename_values(graph, lambda name: (scope if name in file.tensors else prefix) + name)
    for item, value in zip(file.inputs, graph.input, strict=False):
        columns = _find_columns(schema, file, item)
        is_whole_row = item.column_count == feature_count
        name = FEATURES_NAME if is_whole_row else nodes.add_column_slice(FEATURES_NAME, columns.start, columns.stop)
        nodes.add_node("Cast", _add_unpacking(nodes, name, item), to=value.type.tensor_type.elem_type)
        nodes[-1].output[0] = value.name
    nodes.extend(graph.node)
    del graph.input[len(file.inputs) :]  # `convert_opset` lists the tensors there, which are constants.
    analyzer = OutputAnalyzer(graph)
    tensors = {scope + name: array for name, array in file.tensors.items()}
    for output in file.outputs:
        row_shape = file.probe.outputs[output.name].shape[1:]
        logits = _add_logits(nodes, prefix + output.name, row_shape, output, analyzer, tensors)
        if output.has_label_tie_break:
            _add_tie_break(nodes, logits, f"{prefix}{output.label_name}", output)
        nodes[-1].output[0] = get_logits_name(output.head.decision_type)
    return nodes


def convert_opset(
    proto: onnx.ModelProto, tensors: Mapping[str, NDArray[Any]], opset_version: int, description: str
) -> onnx.GraphProto:
    """Return a copy of the graph of `proto` whose standard operators have `opset_version`."""
    proto = copy.deepcopy(proto)
    if get_opset_version(proto) not in (0, opset_version):
        for name, array in tensors.items():
            data_type = helper.np_dtype_to_tensor_dtype(array.dtype)
            proto.graph.input.append(helper.make_tensor_value_info(name, data_type, array.shape))
        try:
            proto = version_converter.convert_version(proto, opset_version)
        except Exception as error:  # The converter's errors have no narrower common base.
            raise InputError(
                f"{description}: export it with opset {opset_version}; conversion failed: {error}"
            ) from error
        for initializer in proto.graph.initializer:
            proto.graph.node.insert(0, make_constant(initializer.name, onnx.numpy_helper.to_array(initializer)))
    graph: onnx.GraphProto = proto.graph
    return graph


def _add_unpacking(nodes: NodeList, name: str, item: InputSpec) -> str:
    """Add the inverse of `item.pack_values`."""
    if item.dtype == "float32":
        return name if len(item.shape) == 1 else nodes.add_node("Reshape", name, np.array([-1, *item.shape]))
    limb_count = COLUMNS_PER_VALUE[item.dtype]
    limbs = nodes.add_node("Cast", name, to=TensorProto.INT64)
    limbs = nodes.add_node("Reshape", limbs, np.array([-1, *item.shape, limb_count]))
    total = nodes.add_node("Gather", limbs, np.array(0), axis=-1)
    for index in range(1, limb_count):
        limb = nodes.add_node("Gather", limbs, np.array(index), axis=-1)
        total = nodes.add_node("Add", total, nodes.add_node("Mul", limb, np.array(1 << LIMB_BITS * index)))
    return total


def _add_logits(
    nodes: NodeList,
    name: str,
    row_shape: tuple[int, ...],
    output: OnnxOutput,
    analyzer: OutputAnalyzer,
    tensors: Mapping[str, NDArray[Any]],
) -> str:
    """A probability of 0 masks its class after a softmax or a mask. That of a tree or a rounded sigmoid does not."""
    column_count = max(row_shape, default=1)
    if output.kind == "logits":
        return _add_class_columns(nodes, name, row_shape, output)
    if logits := analyzer.find_activation_input(name, column_count):
        return _add_activation_logits(nodes, logits, column_count)
    values, zero = _add_class_columns(nodes, name, row_shape, output), np.zeros((), np.float32)
    floor = np.array(min(_MIN_PROBABILITY, _MAX_ADDED_PROBABILITY / output.head.class_count), np.float32)
    logits = nodes.add_node("Log", nodes.add_node("Add", nodes.add_node("Relu", values), floor))  # 1 - p can be < 0.
    if not analyzer.has_probability_mask(name, column_count):
        if (indicator := add_mask_indicator(nodes, name, analyzer, tensors)) is None:
            return logits
        values = nodes.add_node("Max", values, _add_class_columns(nodes, indicator, row_shape, output))
        values = nodes.add_node("Shrink", values, lambd=_MIN_PROBABILITY)
    return nodes.add_node(
        "Add", logits, nodes.add_node("Where", nodes.add_node("Equal", values, zero), _MASKED_LOGIT, zero)
    )


def _add_class_columns(nodes: NodeList, name: str, row_shape: tuple[int, ...], output: OnnxOutput) -> str:
    """Add the values `name` as a float32 matrix with a column for each class."""
    column_count, name = max(row_shape, default=1), nodes.add_node("Cast", name, to=TensorProto.FLOAT)
    if len(row_shape) != 1:
        name = nodes.add_node("Reshape", name, np.array([-1, column_count]))
    if output.positive_column is None:
        return name
    if column_count > 1:
        name = nodes.add_column_slice(name, output.positive_column, output.positive_column + 1)
    if output.kind == "probabilities":
        negative = nodes.add_node("Sub", np.ones((), np.float32), name)
    else:
        negative = nodes.add_node("ConstantOfShape", nodes.add_node("Shape", name))  # A logit may be -inf.
    return nodes.add_node("Concat", negative, name, axis=1)


def _add_activation_logits(nodes: NodeList, name: str, column_count: int) -> str:
    """A sigmoid's input z becomes `-relu([z, -z])`, which is defined for an infinite z, and which LiteRT computes."""
    name = nodes.add_node("Reshape", nodes.add_node("Cast", name, to=TensorProto.FLOAT), np.array([-1, column_count]))
    if column_count > 1:
        return name
    minus_one = np.array(-1, np.float32)
    signed = nodes.add_node("Concat", name, nodes.add_node("Mul", name, minus_one), axis=1)
    return nodes.add_node("Mul", nodes.add_node("Relu", signed), minus_one)


def _add_tie_break(nodes: NodeList, logits: str, label: str, output: OnnxOutput) -> None:
    """Raise the logit of the class in `label` just above the others."""
    indices = np.arange(output.head.class_count)
    if output.class_names:
        label = nodes.add_node(
            "CategoryMapper", label, domain="ai.onnx.ml", cats_strings=output.class_names, cats_int64s=indices.tolist()
        )
    label = nodes.add_node("Flatten", nodes.add_node("Cast", label, to=TensorProto.INT64))
    highest = nodes.add_node("Add", nodes.add_row_reduction("ReduceMax", logits), _TIE_BREAK_LOGIT)
    nodes.add_node("Where", nodes.add_node("Equal", label, indices), highest, logits)


def _match_tensors(tensors: Mapping[str, NDArray[Any]], patterns: Sequence[str]) -> set[str]:
    float_names = [name for name, array in tensors.items() if array.dtype == np.float32]
    matched_names = set()
    for pattern in patterns:
        names = {name for name in float_names if fnmatch.fnmatchcase(name, pattern) or name.startswith(f"{pattern}.")}
        if not names:
            raise InputError(f"no float32 tensor matches {pattern!r}; the model has {', '.join(float_names) or 'none'}")
        matched_names |= names
    return matched_names
