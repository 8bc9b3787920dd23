"""Translates an ONNX graph of dense layers to LiteRT, with the int8 layers and weights of `quantize_graph`.

XNNPACK turns NaN into a number when it quantizes a row. So only operators that are defined for all values are
supported, and ONNX Runtime keeps every graph that can reject a row.
"""

import functools
import math
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import TensorProto, helper, numpy_helper

from cellcascade.errors import InputError
from cellcascade.model.litert.file import FileBuilder, LiteRtFile, Operator, QuantizedMatrix, Variable
from cellcascade.model.onnx.graph import (
    FEATURES_NAME,
    LOGITS_NAME,
    describe_matrix,
    get_attributes,
    is_dense_layer,
    select_outputs,
)
from cellcascade.model.onnx.quantization import find_quantizable_layers, quantize_weight
from cellcascade.model.spec import Floats, ModelSpec

_ACTIVATIONS = {"Abs": Operator.ABS, "Relu": Operator.RELU, "Sigmoid": Operator.LOGISTIC, "Tanh": Operator.TANH}
_ARITHMETIC = {"Add": Operator.ADD, "Sub": Operator.SUB, "Mul": Operator.MUL, "Div": Operator.DIV}
_COLUMN_AXES_AND_STEPS = ([[1]], [[-1]], [[1], [1]], [[-1], [1]])
_AMX_BLOCK_SIZE = 64
_MAX_ASINH_ARGUMENT = 1e18
"""Its square is finite."""


def convert_graph(spec: ModelSpec, graph: onnx.ModelProto, tensors: Mapping[str, NDArray[Any]]) -> LiteRtFile:
    """Take ownership of `graph`. Raise InputError, which names the cause, if LiteRT cannot serve it."""
    quantized_names = {graph.graph.node[index].output[0] for index in find_quantizable_layers(graph.graph, tensors)}
    converter = _Converter(spec.feature_count, graph.graph, tensors, quantized_names)
    for node in graph.graph.node:
        converter.fuse_gelu(node)
    select_outputs(graph.graph, [describe_matrix(LOGITS_NAME, spec.logit_count)])
    for node in graph.graph.node:
        try:
            converter.values[node.output[0]] = converter.convert_node(node)
        except (ValueError, KeyError) as error:
            raise InputError(f"LiteRT cannot compute the {node.op_type} node of {node.output[0]!r}: {error}") from error
    if not isinstance(logits := converter.values[LOGITS_NAME], Variable) or logits.width != spec.logit_count:
        raise InputError(f"the graph does not compute {spec.logit_count} logits from its features")
    return converter.builder.build_file(logits)


class _Converter:
    def __init__(
        self, feature_count: int, graph: onnx.GraphProto, tensors: Mapping[str, NDArray[Any]], quantized_names: set[str]
    ) -> None:
        self.builder = FileBuilder(feature_count)
        self.values: dict[str, Any] = {**tensors, FEATURES_NAME: self.builder.features}
        """A Variable or a constant array."""
        self._quantized_names = quantized_names
        self._sources = {node.output[0]: node for node in graph.node}
        for node in graph.node:
            if node.op_type == "Constant":
                value = helper.get_attribute_value(node.attribute[0])
                is_tensor = isinstance(value, TensorProto)
                dtype = np.float32 if node.attribute[0].name.startswith("value_float") else None
                self.values[node.output[0]] = numpy_helper.to_array(value) if is_tensor else np.array(value, dtype)

    def fuse_gelu(self, node: onnx.NodeProto) -> None:
        """Before opset 20, exporters write GELU as `x * 0.5 * (1 + erf(x / sqrt(2)))`. LiteRT has no erf."""
        if node.op_type != "Mul":
            return
        factors = [name for operand in node.input for name in self._get_inputs(operand, "Mul") or [operand]]
        for factor in factors:
            scaled = "".join(self._get_inputs(self._get_other_input(factor, "Add", 1), "Erf"))
            name = self._get_other_input(scaled, "Div", 2**0.5) or self._get_other_input(scaled, "Mul", 0.5**0.5)
            others = set(factors) - {factor, name}
            if len(factors) == 3 and name in factors and len(others) == 1 and self._is_scalar(others.pop(), 0.5):
                node.CopyFrom(helper.make_node("Gelu", [name], node.output))
                return

    def convert_node(self, node: onnx.NodeProto) -> Variable | NDArray[Any]:
        """Raise ValueError or KeyError if `node` is not supported."""
        add, operator, attributes = self.builder.add_operator, node.op_type, get_attributes(node)
        if operator == "Constant":
            return np.asarray(self.values[node.output[0]])
        operands: list[Any] = [self.values[name] if name else None for name in node.input]
        x, *others = operands
        if operator == "Identity":
            return x if isinstance(x, Variable) else np.asarray(x)
        if node.domain or len(node.output) > 1 or not any(isinstance(item, Variable) for item in operands):
            raise ValueError("expected a standard operator with one output that depends on the features")
        if operator in _ARITHMETIC:
            width = max(item.width if isinstance(item, Variable) else item.size for item in operands)
            left, right = (item if isinstance(item, Variable) else _check_vector(item, width) for item in operands)
            if operator == "Div" and (isinstance(right, Variable) or not right.all()):
                raise ValueError("its divisor may be 0")
            return add(_ARITHMETIC[operator], left, right, width=width)
        is_last_axis = attributes.get("axis", -1) in (1, -1)
        if operator == "Concat" and is_last_axis and all(isinstance(item, Variable) for item in operands):
            width = sum(item.width for item in operands)
            return add(Operator.CONCATENATION, *operands, width=width, axis=np.int32(1)) if others else x
        if not isinstance(x, Variable) or any(isinstance(item, Variable) for item in others):
            raise ValueError("only its first input may depend on the features")
        match operator:
            case "Gemm" | "MatMul" if is_dense_layer(node, self.values):
                is_quantized = node.output[0] in self._quantized_names
                return self._add_layer(x, bool(attributes.get("transB")), is_quantized, *others)
            case _ if operator in _ACTIVATIONS:
                return add(_ACTIVATIONS[operator], x)
            case "Gelu":
                return add(Operator.GELU, x, approximate=np.bool_(attributes.get("approximate") == b"tanh"))
            case "LeakyRelu":
                return add(Operator.LEAKY_RELU, x, alpha=np.float32(attributes.get("alpha", 0.01)))
            case "Softmax" if is_last_axis:
                return add(Operator.SOFTMAX, x, beta=np.float32(1))
            case "Log" if self._is_positive(node.input[0]):
                return add(Operator.LOG, x)
            case "Asinh":
                return self._add_asinh(x)
            case "LayerNormalization" if is_last_axis and attributes.get("epsilon", 1) > 0:
                return self._add_affine(self._add_normalization(x, attributes.get("epsilon", 1e-5)), *others)
            case "BatchNormalization" if not attributes.get("training_mode"):
                scale, offset, mean, variance = (_check_vector(item, x.width) for item in others)
                deviation = np.sqrt(variance + np.float32(attributes.get("epsilon", 1e-5)))
                return self._add_affine(add(Operator.SUB, x, mean), scale / deviation, offset)
            case "Cast" if attributes["to"] == TensorProto.FLOAT:
                return x
            case "Flatten" if is_last_axis:
                return x
            case "Reshape" if others[0].tolist() == [-1, x.width]:
                return x
            case "Slice" if [np.asarray(item).tolist() for item in others[2:]] in _COLUMN_AXES_AND_STEPS:
                start, stop, _ = slice(others[0].item(), others[1].item()).indices(x.width)
                return self._add_columns(x, np.arange(start, stop))
            case "Gather" if attributes.get("axis") in (1, -1):
                return self._add_columns(x, others[0])
        raise ValueError("the operator or one of its attributes is not supported")

    def _add_layer(
        self, x: Variable, is_transposed: bool, is_quantized: bool, weight: Floats, bias: Floats | None = None
    ) -> Variable:
        matrix: Floats | QuantizedMatrix = weight if is_transposed else weight.T
        width = len(matrix)
        if is_quantized:
            codes, scales = quantize_weight(weight, is_transposed)
            if padding := -x.width % _find_input_block_size():  # No answer changes: a row's range always includes 0.
                paddings = np.array([[0, 0], [0, padding]], np.int32)
                x = self.builder.add_operator(Operator.PAD, x, paddings, width=x.width + padding)
                codes = np.pad(codes, paddings)
            matrix = QuantizedMatrix(codes, scales)
        _check_finite(scales if is_quantized else weight)
        bias = np.broadcast_to(np.float32(0) if bias is None else _check_vector(bias, width), width)
        return self.builder.add_operator(
            Operator.FULLY_CONNECTED, x, matrix, bias, width=width, asymmetric_quantize_inputs=np.True_
        )

    def _add_columns(self, x: Variable, indices: NDArray[Any]) -> Variable:
        if not (indices.ndim == 1 and indices.size and 0 <= indices[0] <= x.width - indices.size):
            raise ValueError(f"expected a vector of column indices below {x.width}")
        if (np.diff(indices) != 1).any():
            raise ValueError("its columns are not consecutive")
        extent = np.array([[0, indices[0]], [-1, indices.size]], np.int32)
        return self.builder.add_operator(Operator.SLICE, x, *extent, width=indices.size)

    def _add_normalization(self, x: Variable, epsilon: float) -> Variable:
        add, axis = self.builder.add_operator, np.ones(1, np.int32)
        centered = add(Operator.SUB, x, add(Operator.MEAN, x, axis, width=1, keep_dims=np.True_))
        variance = add(Operator.MEAN, add(Operator.SQUARE, centered), axis, width=1, keep_dims=np.True_)
        return add(Operator.MUL, centered, add(Operator.RSQRT, add(Operator.ADD, variance, _make_scalar(epsilon))))

    def _add_affine(self, x: Variable, scale: Floats, offset: Floats | None = None) -> Variable:
        x = self.builder.add_operator(Operator.MUL, x, _check_vector(scale, x.width))
        return x if offset is None else self.builder.add_operator(Operator.ADD, x, _check_vector(offset, x.width))

    def _add_asinh(self, x: Variable) -> Variable:
        """Return `g(max(x, 0)) - g(max(-x, 0))` with `g(y) = log(y + sqrt(y ** 2 + 1))`, in which nothing cancels."""
        add, parts = self.builder.add_operator, []
        for signed in (x, add(Operator.MUL, x, _make_scalar(-1))):
            part = add(Operator.MINIMUM, add(Operator.RELU, signed), _make_scalar(_MAX_ASINH_ARGUMENT))
            root = add(Operator.SQRT, add(Operator.ADD, add(Operator.SQUARE, part), _make_scalar(1)))
            parts.append(add(Operator.LOG, add(Operator.ADD, part, root)))
        return add(Operator.SUB, *parts)

    def _is_positive(self, name: str) -> bool:
        """Recognize the form in which the importer takes the logarithm of probabilities."""
        rectified, floor = self._get_inputs(name, "Add") or ("", "")
        value = self.values.get(floor)
        return bool(self._get_inputs(rectified, "Relu")) and isinstance(value, np.ndarray) and bool((value > 0).all())

    def _get_inputs(self, name: str, operator: str) -> list[str]:
        """Return the inputs of the node that computes `name`, if it is an `operator`."""
        return list(node.input) if (node := self._sources.get(name)) and node.op_type == operator else []

    def _get_other_input(self, name: str, operator: str, scalar: float) -> str:
        """Return x if `name` is `operator(x, scalar)`, and otherwise an empty string."""
        left, right = self._get_inputs(name, operator) or ("", "")
        if operator != "Div" and self._is_scalar(left, scalar):
            return right
        return left if self._is_scalar(right, scalar) else ""

    def _is_scalar(self, name: str, expected: float) -> bool:
        value = self.values.get(name)
        return isinstance(value, np.ndarray) and value.size == 1 and math.isclose(value.item(), expected, rel_tol=1e-6)


@functools.cache
def _find_input_block_size() -> int:
    """The AMX kernel takes up to a third longer for other widths than its multiples. Other kernels gain nothing."""
    return _AMX_BLOCK_SIZE if "amx_int8" in Path("/proc/cpuinfo").read_text() else 1


def _check_vector(array: NDArray[Any], width: int) -> Floats:
    """Return `array` as a vector that applies to each row of `width` columns."""
    if array.dtype != np.float32 or array.shape not in ((), (1,), (1, 1), (width,), (1, width)):
        raise ValueError(f"a constant is {array.dtype} {array.shape}; expected a float32 scalar or {width} columns")
    _check_finite(array)
    return array.reshape(-1)


def _check_finite(array: Floats) -> None:
    if not np.isfinite(array).all():
        raise ValueError("a weight is NaN or infinite")


def _make_scalar(value: float) -> Floats:
    return np.full(1, value, np.float32)
