"""Products and gradient steps of dense layers, in slices between which other jobs can run."""

import math
from collections.abc import Callable, Generator, Iterator

import numpy as np

from cellcascade.model import batch_process
from cellcascade.model.spec import Floats

_MAX_RATE_TIMES_CURVATURE = 4.0  # The stability limit of a softmax layer.
_MAX_RATE_TIMES_FISHER = 0.25  # Descent diverges at 2, and the contributions of all layers add up.
_MAX_RATE_INCREASE = 1000
_MAX_NORM_TO_MEDIAN = 6
_SLICE_WEIGHT_COUNT = 1 << 18
_MAX_SHARED_SLICE_RATIO = 4


def multiply_in_slices(values: Floats, weight: Floats) -> Generator[None, None, Floats]:
    product = np.empty((len(values), weight.shape[1]), np.float32)

    def multiply_columns(columns: slice) -> None:
        product[:, columns] = values @ weight[:, columns]

    yield from _run_slices(multiply_columns, weight.shape[1], len(weight))
    return product


def limit_row_norms(inputs: Floats) -> Floats:
    """Shrink the rows that are far longer than the median one, such as rows with a sentinel value.

    One such row would otherwise set the learning rate of its whole batch to nearly 0. The longer a row, the shorter
    its result: at a fixed length, sentinels would still pull the weights of their column towards 0.
    """
    squares = np.einsum("ij,ij->i", inputs, inputs, dtype=np.float64)
    limit = _MAX_NORM_TO_MEDIAN**2 * max(squares[squares.argsort(kind="stable")[len(squares) // 2]], 1)
    if not squares.max() > limit:
        return inputs
    factors: Floats = (limit / np.maximum(squares, limit)).astype(np.float32)
    return inputs * factors[:, np.newaxis]


def limit_learning_rate(
    inputs: Floats, learning_rate: float, gradient_moment: float = 0.0, fisher_share: float = 0.0
) -> np.float32:
    """Return a rate that keeps a wide layer, or one whose `inputs` are not normalized, stable.

    The curvature of the loss grows with the largest eigenvalue of the Gram matrix, which the Frobenius norm bounds.
    Later layers can amplify it. `gradient_moment`, the mean squared norm of an example's gradient at the layer's
    outputs, includes that amplification. With it, the rate is also limited by the empirical Fisher information.
    Later layers can also damp the curvature, so the rate may rise to the share `fisher_share` of that limit.
    """
    gram = inputs @ inputs.T if len(inputs) <= inputs.shape[1] else inputs.T @ inputs
    curvature = float(np.linalg.norm(gram.astype(np.float64))) / len(inputs)
    rate = min(learning_rate, _MAX_RATE_TIMES_CURVATURE / (1 + curvature))
    if gradient_moment > 0 and (mean_squared_norm := float(gram.trace(dtype=np.float64)) / len(inputs)) > 0:
        eigenvalue = curvature * (curvature / mean_squared_norm)  # Unlike the bound, it does not grow with the rank.
        fisher_limit = _MAX_RATE_TIMES_FISHER / (eigenvalue * gradient_moment)
        rate = min(max(rate, min(fisher_share * fisher_limit, _MAX_RATE_INCREASE * rate)), fisher_limit)
    return np.float32(rate)


def update_weight(weight: Floats, inputs: Floats, output_step: Floats) -> Iterator[None]:
    """Subtract `inputs.T @ output_step` in place, without a temporary as large as `weight`."""
    if not weight.flags.c_contiguous:
        weight, inputs, output_step = weight.T, output_step, inputs

    def update_rows(rows: slice) -> None:
        weight[rows] -= inputs[:, rows].T @ output_step

    return _run_slices(update_rows, *weight.shape)


def _run_slices(function: Callable[[slice], None], line_count: int, line_length: int) -> Iterator[None]:
    """Call `function` for slices of a matrix's rows or columns. A batch process shares them among its threads."""
    slice_length, process = max(1, _SLICE_WEIGHT_COUNT // line_length), batch_process.current
    if process is None or line_count * line_length < batch_process.MIN_SHARED_WEIGHT_COUNT:
        return map(function, _list_slices(line_count, slice_length))
    slice_length = min(math.ceil(line_count / process.thread_count), _MAX_SHARED_SLICE_RATIO * slice_length)
    return process.executor.map(function, _list_slices(line_count, slice_length))


def _list_slices(count: int, slice_length: int) -> list[slice]:
    return [slice(start, start + slice_length) for start in range(0, count, slice_length)]
