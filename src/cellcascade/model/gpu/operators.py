"""The ONNX operators that a GPU hub supports, as PyTorch functions, for opset 13 and later.

Positional parameters are an operator's inputs, and keyword-only parameters its attributes, under their ONNX names. An
attribute that a function does not list is unsupported. No function may wait for the GPU or let a kernel fail on the
values of a row, because that would break graph capture or end the process.
"""

import functools
import math
from collections.abc import Callable, Sequence
from typing import Any

import torch
from onnx import TensorProto
from torch import Tensor
from torch.nn import functional

DTYPES = {
    TensorProto.FLOAT: torch.float32,
    TensorProto.FLOAT16: torch.float16,
    TensorProto.DOUBLE: torch.float64,
    TensorProto.INT32: torch.int32,
    TensorProto.INT64: torch.int64,
    TensorProto.BOOL: torch.bool,
}

Axes = Sequence[int] | None


def _compute_gemm(
    a: Tensor,
    b: Tensor,
    c: Tensor | None = None,
    *,
    alpha: float = 1,
    beta: float = 1,
    transA: int = 0,
    transB: int = 0,
) -> Tensor:
    a, b = a.T if transA else a, b.T if transB else b
    return alpha * (a @ b) if c is None else torch.addmm(c, a, b, beta=beta, alpha=alpha)


def _gather_slices(data: Tensor, indices: Tensor, *, axis: int = 0) -> Tensor:
    """An index that is out of range gives NaN, as it does on the CPU."""
    axis %= data.ndim
    size = data.shape[axis]
    shape = (*data.shape[:axis], *indices.shape, *data.shape[axis + 1 :])
    result = data.index_select(axis, indices.reshape(-1) % size).reshape(shape)
    if not data.is_floating_point():
        return result
    is_valid = (indices >= -size) & (indices < size)
    return result.where(is_valid.reshape(indices.shape + (1,) * (data.ndim - axis - 1)), math.nan)


def _divide_tensors(a: Tensor, b: Tensor) -> Tensor:
    """On a CPU, the lowest integer divided by -1 would end the process."""
    if a.is_floating_point():
        return a / b
    return (a * b).where(b == -1, a).div(b.where(b != -1, 1), rounding_mode="trunc")


def _slice_tensor(data: Tensor, starts: list[int], ends: list[int], axes: Axes = None, steps: Axes = None) -> Tensor:
    for index, axis in enumerate(axes or range(len(starts))):
        start, end, step, size = starts[index], ends[index], steps[index] if steps else 1, data.shape[axis]
        if step < 0:  # PyTorch has no negative steps. Unlike Python, ONNX clamps `start` to the first element.
            start, end, _ = slice(max(start, -size), end, step).indices(size)
            data, start, end, step = data.flip(axis), size - 1 - start, size - 1 - end, -step
        data = data[(slice(None),) * (axis % data.ndim) + (slice(start, end, step),)]
    return data


def _unsqueeze_axes(data: Tensor, axes: list[int]) -> Tensor:
    return functools.reduce(torch.unsqueeze, sorted(axis % (data.ndim + len(axes)) for axis in axes), data)


def _split_tensor(data: Tensor, split: Axes = None, *, axis: int = 0, num_outputs: int) -> Any:
    return data.split(split or math.ceil(data.shape[axis] / num_outputs), axis)


def _normalize_layer(
    x: Tensor, scale: Tensor, bias: Tensor | None = None, *, axis: int = -1, epsilon: float = 1e-5, stash_type: int = 1
) -> Tensor:
    return functional.layer_norm(x, x.shape[axis:], scale, bias, epsilon)


def _convolve_tensor(
    x: Tensor,
    weight: Tensor,
    bias: Tensor | None = None,
    *,
    auto_pad: bytes = b"NOTSET",
    dilations: Axes = None,
    group: int = 1,
    kernel_shape: Axes = None,
    pads: Sequence[int] = (),
    strides: Axes = None,
) -> Tensor:
    rank = x.ndim - 2
    if auto_pad.startswith(b"SAME"):
        axes = zip(x.shape[2:], weight.shape[2:], strides or [1] * rank, dilations or [1] * rank, strict=True)
        totals = [max((width - 1) * dilation - (size - 1) % stride, 0) for size, width, stride, dilation in axes]
        smaller, larger = [total // 2 for total in totals], [(total + 1) // 2 for total in totals]
        pads = smaller + larger if auto_pad == b"SAME_UPPER" else larger + smaller
    if any(pads):
        x = functional.pad(x, [pad for axis in reversed(range(rank)) for pad in pads[axis::rank]])
    return getattr(functional, f"conv{rank}d")(x, weight, bias, strides or 1, 0, dilations or 1, group)


def _create_reduction(function: Callable[..., Tensor]) -> Callable[..., Tensor]:
    def reduce_axes(
        data: Tensor, axes_input: Axes = None, *, axes: Axes = None, keepdims: int = 1, noop_with_empty_axes: int = 0
    ) -> Tensor:
        if not (axes := axes_input or axes) and noop_with_empty_axes:
            return data
        return function(data, dim=tuple(axes or range(data.ndim)), keepdim=bool(keepdims))

    return reduce_axes


_REDUCTIONS = {
    "ReduceL2": torch.linalg.vector_norm,
    "ReduceMax": torch.amax,
    "ReduceMean": torch.mean,
    "ReduceMin": torch.amin,
    "ReduceSum": torch.sum,
}
_SAME_NAMES = "Abs Add Ceil Cos Erf Exp Floor IsNaN Log MatMul Mul Neg Reciprocal Relu Sigmoid Sign Sin Sqrt Sub Tanh"

OPERATORS: dict[str, Callable[..., Any]] = {
    **{name: getattr(torch, name.lower()) for name in _SAME_NAMES.split()},
    **{name: _create_reduction(function) for name, function in _REDUCTIONS.items()},
    "And": torch.logical_and,
    "Asinh": torch.asinh,
    "BatchNormalization": lambda x, scale, bias, mean, variance, *, epsilon=1e-5, momentum=0.9, training_mode=0: (
        functional.batch_norm(x, mean, variance, scale, bias, eps=epsilon)
    ),
    "Cast": lambda x, *, to, saturate=1: x.to(DTYPES[to]),
    "CastLike": lambda x, target, *, saturate=1: x.to(target.dtype),
    "Clip": lambda x, low=None, high=None: x if low is None and high is None else x.clamp(low, high),
    "Concat": lambda *inputs, axis: torch.cat(inputs, axis),
    "ConstantOfShape": lambda shape, *, value=None: (torch.zeros(()) if value is None else value[0]).expand(shape),
    "Conv": _convolve_tensor,
    "Div": _divide_tensors,
    "Einsum": lambda *inputs, equation: torch.einsum(equation.decode(), *inputs),
    "Elu": lambda x, *, alpha=1.0: functional.elu(x, alpha),
    "Equal": torch.eq,
    "Expand": lambda x, shape: x.expand(torch.broadcast_shapes(x.shape, tuple(shape))),
    "Flatten": lambda x, *, axis=1: x.reshape(math.prod(x.shape[:axis]), -1),
    "Gather": _gather_slices,
    "Gelu": lambda x, *, approximate=b"none": functional.gelu(x, approximate=approximate.decode()),
    "Gemm": _compute_gemm,
    "GlobalAveragePool": lambda x: x.mean(tuple(range(2, x.ndim)), keepdim=True),
    "Greater": torch.gt,
    "GreaterOrEqual": torch.ge,
    "Identity": lambda x: x,
    "LayerNormalization": _normalize_layer,
    "LeakyRelu": lambda x, *, alpha=0.01: functional.leaky_relu(x, alpha),
    "Less": torch.lt,
    "LessOrEqual": torch.le,
    "LogSoftmax": lambda x, *, axis=-1: x.log_softmax(axis),
    "Max": lambda *inputs: functools.reduce(torch.maximum, inputs),
    "Min": lambda *inputs: functools.reduce(torch.minimum, inputs),
    "Mod": lambda a, b, *, fmod=0: a.fmod(b) if fmod else a.remainder(b),
    "Not": torch.logical_not,
    "Or": torch.logical_or,
    "Pow": lambda x, exponent: x.pow(exponent).to(x.dtype),
    "Range": torch.arange,
    "Reshape": lambda x, shape, *, allowzero=0: x.reshape(
        [size if size or allowzero else x.shape[axis] for axis, size in enumerate(shape)]
    ),
    "Shape": lambda x, *, start=0, end=None: torch.tensor(x.shape[start:end], dtype=torch.int64),
    "Shrink": lambda x, *, bias=0.0, lambd=0.5: torch.where(x.abs() <= lambd, 0.0, x - bias * x.sign()),
    "Slice": _slice_tensor,
    "Softmax": lambda x, *, axis=-1: x.softmax(axis),
    "Softplus": functional.softplus,
    "Split": _split_tensor,
    "Squeeze": lambda x, axes=None: x.squeeze(tuple(axes)) if axes else x.squeeze(),
    "Sum": lambda *inputs: functools.reduce(torch.add, inputs),
    "Tile": torch.tile,
    "Transpose": lambda x, *, perm=None: x.permute(perm or tuple(reversed(range(x.ndim)))),
    "Trilu": lambda x, diagonal=0, *, upper=1: x.triu(diagonal) if upper else x.tril(diagonal),
    "Unsqueeze": _unsqueeze_axes,
    "Where": torch.where,
}

TENSOR_INPUT_COUNTS = {
    **dict.fromkeys(("ConstantOfShape", "Range"), 0),
    **dict.fromkeys((*_REDUCTIONS, "Expand", "Reshape", "Slice", "Split", "Squeeze", "Tile", "Trilu", "Unsqueeze"), 1),
}
"""The further inputs of these operators are shapes or axes. They are passed as Python numbers or lists."""
