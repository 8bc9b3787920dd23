"""Products and gradient steps of dense layers, in slices between which other jobs can run."""

from collections.abc import Generator, Iterator

import numpy as np

from cellcascade.model.spec import Floats

_MAX_RATE_TIMES_CURVATURE = 4.0  # The stability limit of a softmax layer.
_MAX_RATE_TIMES_FISHER = 0.25  # Descent diverges at 2, and the contributions of all layers add up.
_MAX_NORM_TO_MEDIAN = 6
_SLICE_WEIGHT_COUNT = 1 << 18


def multiply_in_slices(values: Floats, weight: Floats) -> Generator[None, None, Floats]:
    product = np.empty((len(values), weight.shape[1]), np.float32)
    slice_columns = max(1, _SLICE_WEIGHT_COUNT // len(weight))
    for start in range(0, weight.shape[1], slice_columns):
        product[:, start : start + slice_columns] = values @ weight[:, start : start + slice_columns]
        yield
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


def limit_learning_rate(inputs: Floats, learning_rate: float, gradient_moment: float = 0.0) -> np.float32:
    """Return a rate that keeps a wide layer, or one whose `inputs` are not normalized, stable.

    The curvature of the loss grows with the largest eigenvalue of the Gram matrix, which the Frobenius norm bounds.
    Later layers can amplify it. `gradient_moment`, the mean squared norm of an example's gradient at the layer's
    outputs, includes that amplification. With it, the rate is also limited by the empirical Fisher information.
    """
    gram = inputs @ inputs.T if len(inputs) <= inputs.shape[1] else inputs.T @ inputs
    curvature = float(np.linalg.norm(gram.astype(np.float64))) / len(inputs)
    if gradient_moment > 0 and (mean_squared_norm := float(gram.trace(dtype=np.float64)) / len(inputs)) > 0:
        eigenvalue = curvature * (curvature / mean_squared_norm)  # Unlike the bound, it does not grow with the rank.
        learning_rate = min(learning_rate, _MAX_RATE_TIMES_FISHER / (eigenvalue * gradient_moment))
    return np.float32(min(learning_rate, _MAX_RATE_TIMES_CURVATURE / (1 + curvature)))


def update_weight(weight: Floats, inputs: Floats, output_step: Floats) -> Iterator[None]:
    """Subtract `inputs.T @ output_step` in place, without a temporary as large as `weight`."""
    if not weight.flags.c_contiguous:
        weight, inputs, output_step = weight.T, output_step, inputs
    slice_rows = max(1, _SLICE_WEIGHT_COUNT // weight.shape[1])
    for start in range(0, len(weight), slice_rows):
        weight[start : start + slice_rows] -= inputs[:, start : start + slice_rows].T @ output_step
        yield
