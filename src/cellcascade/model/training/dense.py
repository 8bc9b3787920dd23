"""Products and gradient steps of dense layers, in slices between which other jobs can run."""

from collections.abc import Generator, Iterator

import numpy as np

from cellcascade.model.spec import Floats

_MAX_RATE_TIMES_CURVATURE = 4.0  # The stability limit of a softmax layer.
_MAX_RATE_TIMES_FISHER = 0.25  # Descent diverges at 2, and the contributions of all layers add up.
_SLICE_WEIGHT_COUNT = 1 << 18


def multiply_in_slices(values: Floats, weight: Floats) -> Generator[None, None, Floats]:
    product = np.empty((len(values), weight.shape[1]), np.float32)
    slice_columns = max(1, _SLICE_WEIGHT_COUNT // len(weight))
    for start in range(0, weight.shape[1], slice_columns):
        product[:, start : start + slice_columns] = values @ weight[:, start : start + slice_columns]
        yield
    return product


def limit_learning_rate(inputs: Floats, learning_rate: float, output_gradient: Floats | None = None) -> np.float32:
    """Return a rate that keeps a wide layer, or one whose `inputs` are not normalized, stable.

    The curvature of the loss grows with the largest eigenvalue of the Gram matrix, which the Frobenius norm bounds.
    Later layers can amplify it. With `output_gradient`, the gradient of the mean loss with respect to the layer's
    outputs, the rate is also limited by the empirical Fisher information, which includes that amplification.
    """
    gram = inputs @ inputs.T if len(inputs) <= inputs.shape[1] else inputs.T @ inputs
    gram_norm = float(np.linalg.norm(gram.astype(np.float64)))
    learning_rate = min(learning_rate, _MAX_RATE_TIMES_CURVATURE / (1 + gram_norm / len(inputs)))
    if output_gradient is not None and (trace := float(gram.trace(dtype=np.float64))) > 0:
        eigenvalue = gram_norm * (gram_norm / trace)  # Unlike the bound, this does not grow with the rank.
        if (fisher := eigenvalue * float(np.square(output_gradient, dtype=np.float64).sum())) > 0:
            learning_rate = min(learning_rate, _MAX_RATE_TIMES_FISHER / fisher)
    return np.float32(learning_rate)


def update_weight(weight: Floats, inputs: Floats, output_step: Floats) -> Iterator[None]:
    """Subtract `inputs.T @ output_step` in place, without a temporary as large as `weight`."""
    if not weight.flags.c_contiguous:
        weight, inputs, output_step = weight.T, output_step, inputs
    slice_rows = max(1, _SLICE_WEIGHT_COUNT // weight.shape[1])
    for start in range(0, len(weight), slice_rows):
        weight[start : start + slice_rows] -= inputs[:, start : start + slice_rows].T @ output_step
        yield
