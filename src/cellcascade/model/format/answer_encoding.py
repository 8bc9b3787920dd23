"""Encodes the hub's answers to coarse rows with many classes.

    levels 1 and 2:  a u16 probability for each class
    later levels:    a u8 square root of each probability

The highest code marks a failed row, and 0 a masked class. The others stand for the middle of the step that they end,
and the decoder normalizes them. The codes of release 0.5.0 are one lower.
"""

import numpy as np
from numpy.typing import NDArray

from cellcascade.model.spec import Floats

_MAX_FLOAT_CLASS_COUNT, _FIRST_BYTE_LEVEL = 8, 3
_FORMS = {2: ("<u2", 0xFFFF, 1), 1: ("u1", 0xFF, 2)}
"""By the bytes of a class: the type, the code of a failure, and the power of a code that is the probability."""


def compute_class_bytes(class_count: int, level: int) -> int:
    """Return the size of each probability at a level of the row encoding. Four bytes are a float32 value."""
    if not level or class_count <= _MAX_FLOAT_CLASS_COUNT:
        return 4
    return 2 if level < _FIRST_BYTE_LEVEL else 1


def compute_answer_step(class_count: int, level: int) -> float:
    """Return how much a probability can change if the model's rounding error moves it to the next code."""
    form = _FORMS.get(compute_class_bytes(class_count, level))
    return 2 * form[2] / form[1] if form else 0.0


def encode_answers(probabilities: Floats, level: int) -> bytes:
    """`probabilities` has NaN in the rows on which the model failed."""
    if (form := _FORMS.get(compute_class_bytes(probabilities.shape[1], level))) is None:
        return probabilities.tobytes()
    dtype, failure_code, power = form
    codes = np.ceil(probabilities ** (1 / power) * (failure_code - 1))
    return np.asarray(np.fmin(codes, failure_code), dtype).tobytes()


def decode_answers(data: bytes, class_counts: NDArray[np.intp], column_count: int, level: int) -> Floats:
    """`class_counts` has that of each row's decision type. A failed row gets NaN."""
    if (form := _FORMS.get(compute_class_bytes(column_count, level))) is None:
        return np.frombuffer(data, np.float32).reshape(-1, column_count)
    dtype, failure_code, power = form
    codes = np.frombuffer(data, dtype).reshape(-1, column_count)
    values = np.where(codes == failure_code, np.nan, np.maximum(codes - 0.5, 0)) ** power
    values *= np.arange(column_count) < class_counts[:, np.newaxis]
    return np.asarray(values / values.sum(axis=1, keepdims=True), np.float32)
