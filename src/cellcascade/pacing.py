"""Spreads long computations in worker threads over time.

A CPU quota covers all threads of a process. A worker thread that runs without pauses exhausts it, and the kernel then
suspends the event loop too (journal/background-pacing.md).
"""

import select
import threading
import time
from collections.abc import Iterable, Iterator
from contextvars import ContextVar
from typing import TypeVar

ItemT = TypeVar("ItemT")

_SLICE_CPU_S = 0.001
_SLICE_BYTES = 256 << 10
_CPU_SHARE_PER_TOWER = 0.25
_MAX_CPU_SHARE = 0.6
_MIN_SLEEP_S = 0.0002
_MAX_SLEEP_COUNT = 6
"""Bounds a pause, so that work advances in a process that is never idle."""


class _Pacer:
    """Gives all paced threads together `cpu_share` of the time that the rest of the process leaves on one core."""

    def __init__(self, cpu_share: float) -> None:
        self._cpu_share = cpu_share
        self._pause_lock = threading.Lock()
        self._thread_state = threading.local()

    def pause_if_due(self, loop_start_cpu_s: float) -> None:
        """Pause if the thread has run for a slice, both in this loop and since its last pause in any nested one."""
        used_s = time.thread_time() - max(loop_start_cpu_s, getattr(self._thread_state, "resumed_cpu_s", 0.0))
        if used_s >= _SLICE_CPU_S:
            with self._pause_lock:
                _wait_for_idle_time(used_s * (1 / self._cpu_share - 1))
            self._thread_state.resumed_cpu_s = time.thread_time()


def _wait_for_idle_time(remaining_s: float) -> None:
    """Sleep until the process has spent `remaining_s` without using a CPU."""
    for _ in range(_MAX_SLEEP_COUNT):
        start_idle_s = time.monotonic() - time.process_time()
        select.select([], [], [], remaining_s)  # `time.sleep` fails under libfaketime.
        remaining_s -= max(0.0, time.monotonic() - time.process_time() - start_idle_s)
        if remaining_s < _MIN_SLEEP_S:
            return


_pacer = ContextVar[_Pacer | None]("pacer", default=None)


def enable_pacing(tower_count: int) -> None:
    """Enable pauses for the `asyncio.to_thread` calls of the current context, which runs `tower_count` towers."""
    _pacer.set(_Pacer(min(tower_count * _CPU_SHARE_PER_TOWER, _MAX_CPU_SHARE)))


def is_pacing_enabled() -> bool:
    return _pacer.get() is not None


def iterate_paced(items: Iterable[ItemT]) -> Iterator[ItemT]:
    """Yield `items`. If pacing is enabled, a worker thread sleeps between them."""
    if (pacer := _pacer.get()) is None or threading.current_thread() is threading.main_thread():
        yield from items
        return
    start_cpu_s = time.thread_time()
    for item in items:
        yield item
        pacer.pause_if_due(start_cpu_s)


def iterate_paced_slices(data: bytes | memoryview) -> Iterator[memoryview]:
    """Yield consecutive views of the bytes of `data`, paced like `iterate_paced`.

    Without pacing there is one view, because a consumer contends for the interpreter lock again after each.
    """
    view = memoryview(data).cast("B")
    if not is_pacing_enabled():
        return iter([view])
    return iterate_paced(view[offset : offset + _SLICE_BYTES] for offset in range(0, len(view), _SLICE_BYTES))
