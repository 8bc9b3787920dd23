"""Compiles an ONNX graph into a straight sequence of PyTorch calls for one batch size."""

import functools
import math
import warnings
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import numpy as np
import onnx
import torch
from numpy.typing import NDArray
from onnx import helper, inliner, numpy_helper
from torch import Tensor

from cellcascade.errors import InputError
from cellcascade.model.gpu.half_product import HalfProduct
from cellcascade.model.gpu.operators import OPERATORS, TENSOR_INPUT_COUNTS
from cellcascade.model.onnx.float16_emulation import MIN_HALF_WIDTH
from cellcascade.model.onnx.graph import FEATURES_NAME, LOGITS_NAME
from cellcascade.model.onnx.head_values import map_dependent_types
from cellcascade.model.spec import ModelSpec

_MIN_OPSET_VERSION = 13
_ZERO_MASK_SUFFIX = "/cellcascade/is_divisor_zero"


class _Node(NamedTuple):
    operator: str
    function: Callable[..., Any]
    input_names: list[str]
    output_names: list[str]


class _Step(NamedTuple):
    node: _Node
    arguments: list[Any]
    """A string names the result of an earlier step. Anything else is a constant."""

    def store_outputs(self, values: dict[str, Tensor]) -> None:
        outputs = self.node.function(*(values[item] if isinstance(item, str) else item for item in self.arguments))
        values.update(zip(self.node.output_names, outputs if isinstance(outputs, tuple) else [outputs], strict=True))


class ProgramCompiler:
    """Values that depend only on weights and shapes are computed on the CPU while compiling."""

    def __init__(
        self, spec: ModelSpec, graph: onnx.ModelProto, tensors: Mapping[str, NDArray[Any]], device: str
    ) -> None:
        """Raise InputError if `graph` has an operator that is not in OPERATORS."""
        graph = inliner.inline_local_functions(graph) if graph.functions else graph
        _check_operators(graph)
        self._device = device
        self._spec = spec
        self._uses_float16 = spec.precision == "float16"
        self._dependent_types = map_dependent_types(graph.graph, [LOGITS_NAME])
        self._constants = {name: _wrap_array(array) for name, array in tensors.items()}
        self._device_constants: dict[str, Tensor] = {}
        self._nodes: list[_Node] = []
        for proto in graph.graph.node:
            node = self._convert_node(proto)
            if all(name in self._constants for name in filter(None, node.input_names)):
                self._compile_node(node, self._constants, {})
            else:
                self._nodes.append(node)

    def compile_program(self, features: Tensor) -> Callable[[Tensor], Tensor]:
        """Return a function from inputs like `features` to their logits. All programs share the weights."""
        steps, zero_masks = self._compile_steps(features)
        row_axes = _find_row_axes(zero_masks, self._compile_steps(features[:1])[1], len(features)) if zero_masks else {}
        types = {name: self._dependent_types.get(name.removesuffix(_ZERO_MASK_SUFFIX), set()) for name in row_axes}
        columns = {
            name: torch.tensor(self._spec.mark_logit_columns(types[name]), device=self._device) for name in types
        }

        def run_program(features: Tensor) -> Tensor:
            values = {FEATURES_NAME: features}
            for step, unused_names in steps:
                step.store_outputs(values)
                for name in unused_names:
                    del values[name]
            logits = values[LOGITS_NAME]
            for name, axis in row_axes.items():
                is_invalid = values[name].movedim(axis, 0).reshape(len(logits), -1).any(dim=1, keepdim=True)
                logits = logits.masked_fill(is_invalid & columns[name], math.nan)
            return logits

        return run_program

    def _compile_steps(self, features: Tensor) -> tuple[list[tuple[_Step, set[str]]], dict[str, Tensor]]:
        """Return each step with the values that it uses last, and by name the masks of integer divisors that are 0."""
        constants, values = self._constants.copy(), {FEATURES_NAME: features}
        last_uses = {name: node for node in self._nodes for name in node.input_names if name != LOGITS_NAME}
        steps = []
        for node in self._nodes:
            if step := self._compile_node(node, constants, values):
                unused_names = {name for name in node.input_names if name in values and last_uses.get(name) is node}
                steps.append((step, unused_names))
                for name in unused_names:
                    del values[name]
        return steps, {name: value for name, value in values.items() if name.endswith(_ZERO_MASK_SUFFIX)}

    def _convert_node(self, proto: onnx.NodeProto) -> _Node:
        operator, inputs, outputs = proto.op_type, list(proto.input), list(proto.output)
        attributes = {attribute.name: _convert_attribute(attribute) for attribute in proto.attribute}
        if operator == "Constant":
            return _Node(operator, functools.partial(torch.as_tensor, *attributes.values()), inputs, outputs)
        if operator == "Split":
            attributes["num_outputs"] = len(outputs)
        if self._uses_float16 and operator in ("Gemm", "MatMul") and inputs[0] not in self._constants:
            weight = self._constants.get(inputs[1])
            is_plain = (attributes.get("alpha", 1), attributes.get("beta", 1), attributes.get("transA", 0)) == (1, 1, 0)
            is_matrix = weight is not None and weight.ndim == 2 and weight.dtype == torch.float32
            if weight is not None and is_plain and is_matrix and min(weight.shape) >= MIN_HALF_WIDTH:
                weight = weight.to(self._device)
                product = HalfProduct(weight.T if attributes.get("transB") else weight)
                return _Node(operator, product, [inputs[0], *inputs[2:]], outputs)
        return _Node(operator, functools.partial(OPERATORS[operator], **attributes), inputs, outputs)

    def _compile_node(self, node: _Node, constants: dict[str, Tensor], values: dict[str, Tensor]) -> _Step | None:
        """Add the outputs of `node` to `constants`, or add them to `values` and return the step that computes them."""
        is_constant = not isinstance(node.function, HalfProduct) and (
            node.operator == "Shape" or not any(name in values for name in node.input_names)
        )
        divisor = values.get(node.input_names[1]) if node.operator in ("Div", "Mod") else None
        if divisor is not None and not divisor.is_floating_point():
            output_names = [node.output_names[0], node.output_names[0] + _ZERO_MASK_SUFFIX]
            node = node._replace(function=functools.partial(_guard_divisor, node.function), output_names=output_names)
        arguments: list[Any] = []
        try:
            for index, name in enumerate(node.input_names):
                if not name:
                    arguments.append(None)
                elif index >= TENSOR_INPUT_COUNTS.get(node.operator, len(node.input_names)):
                    if name in values:
                        raise ValueError(f"its input {index} depends on the features")
                    arguments.append(constants[name].tolist())
                elif name in values:
                    arguments.append(values[name] if is_constant else name)
                else:
                    arguments.append(constants[name] if is_constant else self._upload_constant(name, constants[name]))
            step = _Step(node, arguments)
            step.store_outputs(constants if is_constant else values)
            has_variable_indices = node.operator == "Gather" and node.input_names[1] in values
            if has_variable_indices and not values[node.output_names[0]].is_floating_point():
                raise ValueError("an integer result cannot mark an index that is out of range")
        except (TypeError, ValueError, LookupError, RuntimeError) as error:
            raise InputError(
                f"a GPU hub cannot compute the {node.operator} node of {node.output_names[0]!r}: {error}"
            ) from error
        return None if is_constant else step

    def _upload_constant(self, name: str, tensor: Tensor) -> Tensor:
        if name not in self._constants:  # It depends on the batch size.
            return tensor.to(self._device)
        if name not in self._device_constants:
            self._device_constants[name] = tensor.to(self._device)
        return self._device_constants[name]


def _guard_divisor(divide: Callable[..., Tensor], dividend: Tensor, divisor: Tensor) -> tuple[Tensor, Tensor]:
    """Return the result and the mask of the zeros in `divisor`, for which CUDA would give an arbitrary integer."""
    is_zero = divisor == 0
    return divide(dividend, divisor.masked_fill(is_zero, 1)), is_zero


def _find_row_axes(masks: dict[str, Tensor], single_row_masks: dict[str, Tensor], row_count: int) -> dict[str, int]:
    """Return the axis of each of `masks` that has one element for each of `row_count` rows, which must exceed 1."""
    row_axes = {}
    for name, mask in masks.items():
        axes = [axis for axis, size in enumerate(mask.shape) if size != single_row_masks[name].shape[axis]]
        if len(axes) != 1 or mask.shape[axes[0]] != row_count:
            raise InputError(
                f"a GPU hub cannot compute {name.removesuffix(_ZERO_MASK_SUFFIX)!r}: its integer divisor has shape "
                f"{list(mask.shape)} for {row_count} rows, so a divisor of 0 cannot be assigned to a row"
            )
        row_axes[name] = axes[0]
    return row_axes


def _check_operators(graph: onnx.ModelProto) -> None:
    names = {f"{node.domain}.{node.op_type}".lstrip(".") for node in graph.graph.node}
    if unsupported_names := sorted(names - OPERATORS.keys() - {"Constant"}):
        raise InputError(f"GPU hubs do not support these operators: {', '.join(unsupported_names)}")
    version = max(opset.version for opset in graph.opset_import if not opset.domain)
    if version < _MIN_OPSET_VERSION:
        raise InputError(f"GPU hubs need opset {_MIN_OPSET_VERSION} or later; the model has opset {version}")


def _convert_attribute(attribute: onnx.AttributeProto) -> Any:
    value = helper.get_attribute_value(attribute)
    return _wrap_array(numpy_helper.to_array(value)) if isinstance(value, onnx.TensorProto) else value


def _wrap_array(array: NDArray[Any]) -> Tensor:
    """Return a tensor that shares the memory of `array`. No operator writes to its inputs."""
    with warnings.catch_warnings(action="ignore"):  # PyTorch warns about read-only arrays.
        return torch.from_numpy(np.asarray(array, order="C"))
