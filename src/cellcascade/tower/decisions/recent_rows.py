"""The last rows that the active generation has answered. This module performs no I/O."""

import itertools
from collections import deque
from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from cellcascade.model.spec import Floats

_MAX_ROW_COUNT = 256


class AnsweredRow(NamedTuple):
    decision_type: int
    features: bytes
    is_low_confidence: bool


class RecentRows:
    """Stores each batch as bytes. The garbage collector would take milliseconds to traverse one object per row."""

    def __init__(self) -> None:
        self._batches: deque[tuple[bytes, bytes, bytes]] = deque()
        self._row_count = 0
        self._last_read_batches: dict[str, object] = {}

    def add_batch(self, decision_types: bytes, features: bytes, low_confidence_flags: bytes) -> None:
        self._batches.append((decision_types, features, low_confidence_flags))
        self._row_count += len(decision_types)
        while self._row_count - len(self._batches[0][0]) >= _MAX_ROW_COUNT:
            self._row_count -= len(self._batches.popleft()[0])

    def list_features(self) -> dict[int, Floats]:
        """Return a copy of the rows, by decision type."""
        return _group_features(self._batches)

    def read_new_features(self, reader: str = "") -> dict[int, Floats]:
        """Like `list_features`, for the rows that the previous call by `reader` did not return."""
        last_read = self._last_read_batches.get(reader)
        batches = list(itertools.takewhile(lambda batch: batch is not last_read, reversed(self._batches)))
        if not batches:
            return {}
        self._last_read_batches[reader] = batches[0]
        return _group_features(batches[::-1])

    def take_rows(self) -> list[AnsweredRow]:
        rows = []
        while self._batches:
            decision_types, features, flags = self._batches.popleft()
            size_bytes = len(features) // len(flags)
            for index, decision_type in enumerate(decision_types):
                start = index * size_bytes
                rows.append(AnsweredRow(decision_type, features[start : start + size_bytes], bool(flags[index])))
        self._row_count = 0
        return rows[-_MAX_ROW_COUNT:]


def _group_features(batches: Collection[tuple[bytes, bytes, bytes]]) -> dict[int, Floats]:
    types = np.frombuffer(b"".join(batch[0] for batch in batches), np.uint8)
    values = np.frombuffer(b"".join(batch[1] for batch in batches), np.float32)
    return {key: values.reshape(len(types), -1)[types == key] for key in set(types.tolist())}
