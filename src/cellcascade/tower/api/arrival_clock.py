"""Bounds the arrival time of data on a stream socket, for which the kernel keeps no timestamp, or only the last."""

import asyncio
from collections import deque
from collections.abc import Callable

_INTERVAL_S = 0.002


class ArrivalClock:
    """Once started, it records that the event loop runs. Data may have arrived at any time in a gap of the record."""

    def __init__(self, get_time_ns: Callable[[], int]) -> None:
        self._get_time_ns = get_time_ns
        self._times_ns = deque([get_time_ns()] * 3, maxlen=3)
        self._timer: asyncio.TimerHandle | None = None

    def start(self) -> None:
        if self._timer is None:
            self._record_time()

    def is_started(self) -> bool:
        return self._timer is not None

    def stop(self) -> None:
        if self._timer is not None:
            self._timer.cancel()

    def get_read_bound_ns(self) -> int:
        """Return a time after which the data that wakes a reader has arrived.

        After a stall, the event loop may run the timer once before it polls its sockets.
        """
        return self._times_ns[-2]

    def get_accept_bound_ns(self) -> int:
        """Like `get_read_bound_ns`, for a new connection, which takes one more loop iteration to accept."""
        return self._times_ns[-3]

    def _record_time(self) -> None:
        self._times_ns.append(self._get_time_ns())
        self._timer = asyncio.get_running_loop().call_later(_INTERVAL_S, self._record_time)
