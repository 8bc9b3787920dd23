"""Bounds the time that hubs take of each iteration of a site's event loop (journal/core-event-loop.md)."""

import asyncio
import heapq
import itertools
import time
from collections import OrderedDict, defaultdict

SLICE_S = 0.003
"""A heartbeat, a commit or an operator's call needs 10 to 40 iterations, so each must be short under any load."""


class AdmissionQueue:
    """Admits callers for SLICE_S of each iteration, which includes their work up to their next suspension.

    Waiting classes take turns by weighted fair queueing, so that none delays another by its length.
    """

    def __init__(self) -> None:
        self._waiters: list[tuple[int, int, asyncio.Future[None]]] = []
        """A heap by virtual finish time and arrival."""
        self._arrival_indices = itertools.count()
        self._arrival_times_s: defaultdict[str, OrderedDict[int, float]] = defaultdict(OrderedDict)
        """By class and arrival index."""
        self._virtual_time = 0
        self._finish_times: defaultdict[str, int] = defaultdict(int)
        self._slice_end_s: float | None = None
        """None until the iteration's first caller."""
        self._admitted_count = 0
        self._is_scheduled = False

    async def wait_for_turn(self, class_name: str, cost: int) -> None:
        """While several classes wait, each is admitted at a rate that is inverse to its `cost`."""
        if self._waiters or not self._has_time():
            finish_time = max(self._finish_times[class_name], self._virtual_time) + cost
            self._finish_times[class_name], arrival_index = finish_time, next(self._arrival_indices)
            self._arrival_times_s[class_name][arrival_index] = time.perf_counter()
            try:
                await self._wait_in_order(finish_time, arrival_index)
            finally:
                del self._arrival_times_s[class_name][arrival_index]
        self._admitted_count += 1

    def get_delay_s(self, class_name: str) -> float:
        """Return how long the first caller of the class has been waiting, or 0."""
        now_s = time.perf_counter()
        return now_s - next(iter(self._arrival_times_s[class_name].values()), now_s)

    def end_slice(self) -> None:
        """For an admitted caller whose work runs in later iterations."""
        self._slice_end_s = 0.0

    async def _wait_in_order(self, finish_time: int, arrival_index: int) -> None:
        while True:
            future = asyncio.get_running_loop().create_future()
            heapq.heappush(self._waiters, (finish_time, arrival_index, future))
            await future
            if self._has_time():
                self._virtual_time = max(self._virtual_time, finish_time)
                return

    def _has_time(self) -> bool:
        now_s = time.perf_counter()  # The loop's clock does not advance within an iteration.
        if self._slice_end_s is None:
            self._slice_end_s = now_s + SLICE_S
        if not self._is_scheduled:
            self._is_scheduled = True
            asyncio.get_running_loop().call_soon(self._start_slice)
        return now_s < self._slice_end_s

    def _start_slice(self) -> None:
        """Wake more callers than the last slice admitted. They run before the next call; a surplus waits again."""
        wake_count, self._admitted_count, self._slice_end_s = 2 * self._admitted_count + 1, 0, None
        self._is_scheduled = bool(self._waiters)
        while self._waiters and wake_count:
            if not (future := heapq.heappop(self._waiters)[2]).cancelled():
                future.set_result(None)
                wake_count -= 1
        if self._is_scheduled:
            asyncio.get_running_loop().call_soon(self._start_slice)
