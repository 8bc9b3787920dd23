"""The replay windows of many sessions in one array, which is checked and updated for a whole batch of requests."""

import numpy as np
from numpy.typing import NDArray

REPLAY_WINDOW_SIZE = 512

_RANK_BITS = 24


class ReplayWindows:
    """A window has the highest accepted counter with each remainder modulo its size. Only a higher one is accepted.

    A cell stores the counter above _RANK_BITS low bits, which decide between equal counters of one batch.
    """

    def __init__(self) -> None:
        self._cells = np.zeros(REPLAY_WINDOW_SIZE, np.int64)

    def reset_window(self, slot: int) -> None:
        while (stop := (slot + 1) * REPLAY_WINDOW_SIZE) > len(self._cells):
            self._cells = np.pad(self._cells, (0, len(self._cells)))
        self._cells[stop - REPLAY_WINDOW_SIZE : stop] = 0

    def check_counters(self, slots: NDArray[np.intp], counters: NDArray[np.int64]) -> NDArray[np.bool_]:
        """Return which `counters` are new to the windows at `slots`."""
        return self._cells[_locate_cells(slots, counters)] < counters << _RANK_BITS

    def accept_counters(self, slots: NDArray[np.intp], counters: NDArray[np.int64]) -> NDArray[np.bool_]:
        """Record checked `counters`, and return which are accepted: the first of the highest in each cell.

        A negative counter is not recorded or accepted.
        """
        cells, values = _locate_cells(slots, counters), (counters << _RANK_BITS) + np.arange(len(counters), 0, -1)
        np.maximum.at(self._cells, cells, values)
        is_accepted: NDArray[np.bool_] = self._cells[cells] == values
        return is_accepted


def _locate_cells(slots: NDArray[np.intp], counters: NDArray[np.int64]) -> NDArray[np.int64]:
    return slots * REPLAY_WINDOW_SIZE + counters % REPLAY_WINDOW_SIZE
