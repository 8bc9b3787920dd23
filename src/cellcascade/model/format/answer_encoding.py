"""Encodes the hub's answers to coarse rows with many classes, in one of two forms.

    dense:   a u16 probability for each class
    sparse:  the most probable classes, as (class u8, excess u16)

A class's excess is its probability less that of the first omitted class. What the values leave of 1 is divided evenly
among the classes of the decision type. So their order is kept, and the result is continuous in the probabilities.
"""

import numpy as np
from numpy.typing import NDArray

from cellcascade.model.spec import Floats

_SPARSE_CLASS_COUNT, _FIRST_SPARSE_LEVEL = 8, 3
_ENTRY_DTYPE = np.dtype([("index", "u1"), ("value", "<u2")])
_SPARSE_BYTES = _SPARSE_CLASS_COUNT * _ENTRY_DTYPE.itemsize
_SCALE, _FAILED_VALUE = 0xFFFE, 0xFFFF


def compute_answer_bytes(class_count: int, level: int) -> int:
    """Return the size of an answer at a level of the row encoding. Four bytes for each class are float32 values."""
    if not level or class_count <= _SPARSE_CLASS_COUNT:
        return 4 * class_count
    return 2 * class_count if level < _FIRST_SPARSE_LEVEL else min(2 * class_count, _SPARSE_BYTES)


def encode_answers(probabilities: Floats, level: int) -> bytes:
    """`probabilities` has NaN in the rows on which the model failed. Values are rounded down."""
    class_count = probabilities.shape[1]
    if (size_bytes := compute_answer_bytes(class_count, level)) == 4 * class_count:
        return probabilities.tobytes()
    if size_bytes == 2 * class_count:
        return np.fmin(probabilities * _SCALE, _FAILED_VALUE).astype("<u2").tobytes()
    indices = np.argpartition(-probabilities, _SPARSE_CLASS_COUNT)[:, : _SPARSE_CLASS_COUNT + 1]
    values = np.take_along_axis(probabilities, indices, 1)
    entries = np.empty((len(values), _SPARSE_CLASS_COUNT), _ENTRY_DTYPE)
    entries["index"] = indices[:, :-1]
    entries["value"] = np.fmin((values[:, :-1] - values[:, -1:]) * _SCALE, _FAILED_VALUE)
    return entries.tobytes()


def decode_answers(data: bytes, class_counts: NDArray[np.intp], column_count: int, level: int) -> Floats:
    """`class_counts` has that of each row's decision type. A failed or malformed row gets NaN."""
    if (size_bytes := compute_answer_bytes(column_count, level)) == 4 * column_count:
        return np.frombuffer(data, np.float32).reshape(-1, column_count)
    if size_bytes == 2 * column_count:
        values = np.frombuffer(data, "<u2").reshape(-1, column_count).astype(np.float32)
    else:
        entries = np.frombuffer(data, _ENTRY_DTYPE).reshape(-1, _SPARSE_CLASS_COUNT)
        values = np.zeros((len(entries), 256), np.float32)
        values[np.arange(len(entries))[:, np.newaxis], entries["index"]] = entries["value"]
    remainders, counts = _SCALE - values.sum(axis=1, keepdims=True), class_counts[:, np.newaxis]
    remainders[remainders < 0] = np.nan
    values = (values[:, :column_count] + remainders / counts) * (np.arange(column_count) < counts)
    return np.asarray(values / _SCALE, np.float32)
