"""The gradient of one ONNX node, which ONNX Runtime does not provide.

Most rules run the node again on other inputs, so they hold for every attribute and operator set version.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.spec import MAX_CLASS_COUNT

Array = NDArray[Any]
_Rule = Callable[..., Any]
"""`rule(call, index, *output_gradients)` returns the gradient of input `index`, possibly broadcast."""

_RELATIVE_STEP = 1 / 128


@dataclass(frozen=True)
class NodeCall:
    operator: str
    attributes: dict[str, Any]
    inputs: list[Array]
    outputs: list[Array]
    compute_outputs: Callable[[list[Array]], list[Array]]

    def compute_difference(self, index: int, step: Array) -> Array:
        """Return the central difference of the first output if input `index` changes by `step`."""
        before, after = self.inputs[:index], self.inputs[index + 1 :]
        upper, lower = (
            self.compute_outputs([*before, np.asarray(self.inputs[index] + change), *after])[0]
            for change in (step, -step)
        )
        return np.asarray((upper - lower) / 2)


def compute_input_gradient(call: NodeCall, index: int, output_gradients: list[Array]) -> Array:
    """Return the gradient with respect to input `index`. Raise InputError if no rule applies."""
    rule: _Rule = GRADIENT_RULES.get(call.operator, _differentiate_columns)
    gradient, values = np.asarray(rule(call, index, *output_gradients)), call.inputs[index]
    extra_count = gradient.ndim - values.ndim  # Undo broadcasting.
    axes = [axis for axis in range(gradient.ndim) if axis < extra_count or values.shape[axis - extra_count] == 1]
    return np.asarray(gradient.sum(tuple(axes)) if axes else gradient, np.float32).reshape(values.shape)


def _differentiate_elementwise(min_magnitude: float, call: NodeCall, index: int, gradient: Array) -> Any:
    step = np.maximum(np.abs(call.inputs[index]), min_magnitude) * _RELATIVE_STEP
    return gradient * call.compute_difference(index, step) / step


def _differentiate_columns(call: NodeCall, index: int, gradient: Array, *other_gradients: Array) -> Any:
    """The rule for any other operator that follows a narrow layer, such as a classification head."""
    values = call.inputs[index]
    if other_gradients or values.ndim != 2 or values.shape[1] > MAX_CLASS_COUNT or gradient.shape[:1] != (len(values),):
        raise InputError(f"the built-in trainer has no gradient for input {index} of {call.operator}")
    steps = np.eye(values.shape[1], dtype=values.dtype) * _RELATIVE_STEP
    changes = [(gradient * call.compute_difference(index, step)).reshape(len(values), -1).sum(1) for step in steps]
    return np.column_stack(changes) / _RELATIVE_STEP


def _differentiate_movement(call: NodeCall, index: int, *gradients: Array) -> Any:
    """Run an operator that only copies elements on their numbers, which shows where each one goes."""
    values = call.inputs[index]
    inputs = [np.zeros_like(array) if array.dtype.kind == "f" else array for array in call.inputs]
    inputs[index] = np.arange(1, values.size + 1, dtype=values.dtype).reshape(values.shape)
    sources = np.concatenate(call.compute_outputs(inputs), axis=None).astype(np.intp)
    return np.bincount(sources, np.concatenate(gradients, axis=None), values.size + 1)[1:].reshape(values.shape)


def _differentiate_product(call: NodeCall, index: int, gradient: Array) -> Any:
    left, right = call.inputs
    if right.ndim == 1:
        return gradient[..., np.newaxis] * (left if index else right)
    return left.mT @ gradient if index else gradient @ right.mT


def _differentiate_softmax(call: NodeCall, index: int, gradient: Array) -> Any:
    outputs, axis = call.outputs[0], call.attributes.get("axis", -1)
    if call.operator == "LogSoftmax":
        return gradient - np.exp(outputs) * gradient.sum(axis, keepdims=True)
    return outputs * (gradient - (gradient * outputs).sum(axis, keepdims=True))


def _differentiate_reduction(call: NodeCall, index: int, gradient: Array) -> Any:
    values = call.inputs[0]
    if 0 < gradient.ndim < values.ndim:
        gradient = np.expand_dims(gradient, tuple(call.attributes.get("axes") or call.inputs[1]))
    return np.broadcast_to(
        gradient * (gradient.size / values.size if call.operator == "ReduceMean" else 1), values.shape
    )


def _differentiate_layer_normalization(call: NodeCall, index: int, gradient: Array, *statistics: Array) -> Any:
    if index == 2:
        return gradient
    values = call.inputs[0]
    axes = tuple(range(call.attributes.get("axis", -1) % values.ndim, values.ndim))
    deviation = np.sqrt(values.var(axes, keepdims=True) + call.attributes.get("epsilon", 1e-5))
    normalized = (values - values.mean(axes, keepdims=True)) / deviation
    if index == 1:
        return gradient * normalized
    gradient = gradient * call.inputs[1] / deviation
    return (
        gradient - gradient.mean(axes, keepdims=True) - normalized * (gradient * normalized).mean(axes, keepdims=True)
    )


def _differentiate_batch_normalization(call: NodeCall, index: int, gradient: Array) -> Any:
    if index > 2 or (index and gradient.ndim > 2):
        raise InputError(f"the built-in trainer has no gradient for input {index} of {call.operator}")
    return _differentiate_elementwise(1, call, index, gradient)


_RULES_BY_OPERATORS: dict[str, _Rule] = {
    "Add Sum": lambda call, index, gradient: gradient,
    "Sub": lambda call, index, gradient: -gradient if index else gradient,
    "Mul": lambda call, index, gradient: gradient * call.inputs[1 - index],
    "Div": lambda call, index, gradient: gradient * (-call.outputs[0] if index else 1) / call.inputs[1],
    "Cast Dropout Flatten Identity Reshape Squeeze Unsqueeze": (
        lambda call, index, gradient, *masks: gradient.reshape(call.inputs[0].shape)
    ),
    "Asinh Celu Elu Erf Exp Gelu HardSigmoid HardSwish Mish Neg Selu Shrink Sigmoid Softplus Softsign Tanh": partial(
        _differentiate_elementwise, 1
    ),
    # The step must not cross the kink or the pole that these have at 0.
    "Abs Clip LeakyRelu Log Max Min Pow PRelu Reciprocal Relu Sqrt": partial(_differentiate_elementwise, 1e-20),
    "Concat Expand Gather Slice Split Transpose": _differentiate_movement,
    "MatMul": _differentiate_product,
    "LogSoftmax Softmax": _differentiate_softmax,
    "ReduceMean ReduceSum": _differentiate_reduction,
    "LayerNormalization": _differentiate_layer_normalization,
    "BatchNormalization": _differentiate_batch_normalization,
}
GRADIENT_RULES: dict[str, _Rule] = {name: rule for names, rule in _RULES_BY_OPERATORS.items() for name in names.split()}
