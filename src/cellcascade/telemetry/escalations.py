"""Accounts for the time of a tower's escalations, and for the cause of each miss. This module performs no I/O."""

import enum
import math
import struct
from bisect import bisect_left
from collections.abc import Iterable

import msgspec
import numpy as np
from numpy.typing import NDArray

STAGES = ("unread", "tower", "link", "hub")
BUCKET_BOUNDS_MS = (0.5, 1, 2, 3, 5, 8, 12, 20, 30, 40, 50, math.inf)
"""Inclusive upper bounds. They are part of the wire format, so a change needs a new field in NodeReport."""
_BUCKET_BOUNDS_S = tuple(bound_ms / 1000 for bound_ms in BUCKET_BOUNDS_MS)
_SHAPE = (len(STAGES), len(BUCKET_BOUNDS_MS) + 1)
_WIRE_FORMAT = struct.Struct(f"<{math.prod(_SHAPE)}I")
HISTOGRAM_BYTES = _WIRE_FORMAT.size

Histograms = NDArray[np.int64]
"""One row per stage: the row count of each bucket, followed by the sum of the times in milliseconds."""


class MissCause(enum.IntEnum):
    TOWER_STALL = 0
    """The tower read the row, sent it or read the answer too late."""
    LINK_DELAY = 1
    LINK_LOSS = 2
    """Every attempt was lost."""
    LINK_CAPACITY = 3
    """The link's budget or rate could not carry the row."""
    HUB_QUEUE = 4
    FAILOVER = 5
    HUB_UNREACHABLE = 6
    GENERATION_UNAVAILABLE = 7
    OTHER = 8


MISS_CAUSES = tuple(cause.name.lower() for cause in MissCause)


class EscalationAccount:
    """Totals since the tower started."""

    def __init__(self) -> None:
        self.miss_counts = [0] * len(MissCause)
        """Indexed by MissCause."""
        self._histograms: list[list[float]] = [[0] * _SHAPE[1] for _ in STAGES]

    def record_miss(self, cause: MissCause, row_count: int) -> None:
        self.miss_counts[cause] += row_count

    def record_times(self, unread_s: float, tower_s: float, link_s: float, hub_s: float, row_count: int) -> None:
        """Record an answered batch. `unread_s` is the time from the client's request until the tower read it."""
        for index, time_s in enumerate((unread_s, tower_s, link_s, hub_s)):
            histogram = self._histograms[index]
            histogram[bisect_left(_BUCKET_BOUNDS_S, time_s)] += row_count
            if time_s > 0:
                histogram[-1] += 1000 * time_s * row_count

    def encode_histograms(self) -> bytes:
        """Return the totals modulo 2**32, which keeps their differences exact."""
        return _WIRE_FORMAT.pack(*[int(total) % 2**32 for histogram in self._histograms for total in histogram])

    def get_histograms(self) -> Histograms:
        return np.array(self._histograms, np.int64)


class StageTime(msgspec.Struct, frozen=True):
    mean_ms: float
    p99_ms: float | None
    """The upper bound of the bucket that holds the 99th percentile. None for the last bucket."""
    row_counts: list[int]
    """Of each bucket of BUCKET_BOUNDS_MS."""


def sum_histogram_increments(pairs: Iterable[tuple[bytes, bytes]]) -> Histograms:
    """Add up the growth within each pair of an earlier and a later encoding. Only towers report any."""
    encodings = [earlier + later for earlier, later in pairs if len(earlier) == len(later) == HISTOGRAM_BYTES]
    totals = np.frombuffer(b"".join(encodings), "<u4").reshape(-1, 2, *_SHAPE)
    increments: Histograms = (totals[:, 1] - totals[:, 0]).sum(axis=0, dtype=np.int64)
    return increments


def summarize_histograms(histograms: Histograms) -> dict[str, StageTime]:
    stage_times = {}
    for stage, (*row_counts, sum_ms) in zip(STAGES, histograms.tolist(), strict=True):
        if row_count := sum(row_counts):
            p99_ms = BUCKET_BOUNDS_MS[np.cumsum(row_counts).searchsorted(0.99 * row_count)]
            stage_times[stage] = StageTime(sum_ms / row_count, p99_ms if p99_ms < math.inf else None, row_counts)
    return stage_times
