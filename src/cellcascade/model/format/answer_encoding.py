"""Encodes the hub's answers to coarse rows with many classes: the most probable classes, as (class u8, excess u16).

A class's excess is its probability less that of the first omitted class. The remainder is divided evenly among all
classes of the decision type. So the order of the classes is kept, and the result is continuous in the probabilities.
"""

import numpy as np
from numpy.typing import NDArray

from cellcascade.model.spec import Floats

SHORT_ANSWER_CLASS_COUNT = 8
_ENTRY_DTYPE = np.dtype([("index", "u1"), ("excess", "<u2")])
SHORT_ANSWER_BYTES = SHORT_ANSWER_CLASS_COUNT * _ENTRY_DTYPE.itemsize
_EXCESS_SCALE, _FAILED_EXCESS = 0xFFFE, 0xFFFF


def encode_short_answers(probabilities: Floats) -> bytes:
    """`probabilities` has more than SHORT_ANSWER_CLASS_COUNT columns, and NaN in the rows on which the model failed."""
    indices = np.argpartition(-probabilities, SHORT_ANSWER_CLASS_COUNT)[:, : SHORT_ANSWER_CLASS_COUNT + 1]
    values = np.take_along_axis(probabilities, indices, 1)
    entries = np.empty((len(values), SHORT_ANSWER_CLASS_COUNT), _ENTRY_DTYPE)
    entries["index"] = indices[:, :-1]
    entries["excess"] = np.fmin((values[:, :-1] - values[:, -1:]) * _EXCESS_SCALE, _FAILED_EXCESS)  # Rounds down.
    return entries.tobytes()


def decode_short_answers(data: bytes, class_counts: NDArray[np.intp], column_count: int) -> Floats:
    """`class_counts` has that of each row's decision type. A failed or malformed row gets NaN."""
    entries = np.frombuffer(data, _ENTRY_DTYPE).reshape(-1, SHORT_ANSWER_CLASS_COUNT)
    excesses, counts = np.zeros((len(entries), 256), np.float32), class_counts[:, np.newaxis]
    excesses[np.arange(len(entries))[:, np.newaxis], entries["index"]] = entries["excess"]
    remainders = _EXCESS_SCALE - excesses.sum(axis=1, keepdims=True)
    remainders[remainders < 0] = np.nan
    values = (excesses[:, :column_count] + remainders / counts) * (np.arange(column_count) < counts)
    return np.asarray(values / _EXCESS_SCALE, np.float32)
