"""The measured duration of a model call, as a function of its row count."""

import math
import os
import time
from collections.abc import Callable, Iterable, Iterator
from itertools import cycle, islice
from typing import NamedTuple

import numpy as np

from cellcascade.model.spec import Floats

HUB_CALL_S = 0.018
"""The longest call of a busy hub worker. A row waits for the call in progress and then for its own, and about 36 of
its 60 ms remain for both after a round trip of 10 ms."""

_MIN_THREAD_SPEEDUP = 1.2
_TYPICAL_CALL_ROWS = 12
_CALL_S_PER_THREAD = 0.002
"""With less work than this for each thread, synchronization takes most of the gain (journal/dense-models.md)."""
_MIN_CORES_WITH_SPARE = 4
_MAX_MEASURED_ROWS = 768
_TIMED_CALL_COUNT = 3
_MIN_ROW_S = 1e-8
_MAX_ROTATION_COUNT, _MAX_ROTATION_S = 100, 4.0


class ModelCost(NamedTuple):
    fixed_s: float
    """The part of a call that does not depend on its row count, mostly reading the weights."""
    row_s: float

    def predict_duration_s(self, row_count: int) -> float:
        return self.fixed_s + self.row_s * row_count

    def count_rows(self, duration_s: float) -> int:
        """Return how many rows one call computes within `duration_s`."""
        return max(int((duration_s - self.fixed_s) / self.row_s), 0)

    def compute_hub_rows_per_s(self) -> float:
        """Return the model's rate in calls that meet the escalation deadline, or 0 if one row takes too long."""
        return self.count_rows(HUB_CALL_S) / HUB_CALL_S

    def is_much_faster(self, other: "ModelCost") -> bool:
        """Return whether this cost justifies more threads than `other` needs."""
        if not other.compute_hub_rows_per_s():  # Even if a timing on a busy machine misses the deadline too.
            return _MIN_THREAD_SPEEDUP * self.predict_duration_s(1) < other.predict_duration_s(1)
        return self.compute_hub_rows_per_s() > _MIN_THREAD_SPEEDUP * other.compute_hub_rows_per_s()

    def count_threads(self, core_count: float) -> int:
        """Given the cost on one thread, return how many threads a worker with `core_count` cores should try.

        All threads wait for one that is preempted, so a large worker leaves a core to its I/O and to other processes.
        """
        usable_count = int(core_count) - 1 if core_count >= _MIN_CORES_WITH_SPARE else int(core_count)
        return max(min(math.ceil(self.predict_duration_s(_TYPICAL_CALL_ROWS) / _CALL_S_PER_THREAD), usable_count), 1)


def measure_cost(
    compute_logits: Callable[[Floats], Floats],
    feature_count: int,
    get_time_s: Callable[[], float] = time.thread_time,
    repetitions: Iterable[object] = (),
) -> ModelCost:
    """Fit a line through the shortest durations of one row and of a large call, over all `repetitions`.

    The default clock excludes the time of other processes. A GPU or a thread pool needs `time.perf_counter`.
    """
    rows = np.random.default_rng(0).random((_MAX_MEASURED_ROWS, feature_count), np.float32)  # Valid as indices too.

    def time_call(row_count: int) -> float:
        durations_s = []
        for _ in range(_TIMED_CALL_COUNT):  # The first call of each size allocates memory.
            start_s = get_time_s()
            compute_logits(rows[:row_count])
            durations_s.append(get_time_s() - start_s)
        return min(durations_s)

    single_s, row_count = time_call(1), 12
    while (batch_s := time_call(row_count)) < single_s + HUB_CALL_S / 4 and row_count < _MAX_MEASURED_ROWS:
        row_count *= 4
    for _ in repetitions:
        single_s, batch_s = min(single_s, time_call(1)), min(batch_s, time_call(row_count))
    row_s = max((batch_s - single_s) / (row_count - 1), _MIN_ROW_S)
    return ModelCost(max(single_s - row_s, single_s / 2), row_s)


def rotate_cpus() -> Iterator[int]:
    """Move the calling thread over its CPUs for a few seconds. Other load on a core slows it for longer than that."""
    cpus, end_s = os.sched_getaffinity(0), time.monotonic() + _MAX_ROTATION_S
    try:
        for cpu in islice(cycle(cpus), _MAX_ROTATION_COUNT):
            if time.monotonic() > end_s:
                return
            os.sched_setaffinity(0, [cpu])
            yield cpu
    finally:
        os.sched_setaffinity(0, cpus)
