"""Limits the CPU use of the background process.

It shares a quota with the tower, and the kernel suspends both processes when that is exhausted. A timer signal
interrupts the running job, so that no job, library or trainer plug-in needs to pause by itself.
"""

import contextlib
import os
import select
import signal
import time
from collections.abc import Iterator

_SLICE_S = 0.001
_SPARE_CPU_SHARE = 0.5
_MIN_CPU_SHARE = 0.05
"""A saturated tower must still be able to install a faster model."""
_LOAD_WINDOW_S = 0.05


def compute_pause_s(used_cpu_s: float, cpu_share: float) -> float:
    return used_cpu_s * max(1 / cpu_share - 1, 0)


class Pacer:
    """Gives this process a share of the CPU time that its parent leaves of `core_count` cores."""

    def __init__(self, core_count: float) -> None:
        self._core_count = core_count
        self._parent_clock = ~os.getppid() << 3 | 2  # What clock_getcpuclockid(3) returns on Linux.
        self._parent_sample = time.monotonic(), time.clock_gettime(self._parent_clock)
        self._cpu_share = _SPARE_CPU_SHARE * core_count
        self._unpaced_cpu_s = self._last_cpu_s = 0.0
        self._is_active = False
        signal.signal(signal.SIGALRM, self._handle_alarm)

    @contextlib.contextmanager
    def limit_cpu(self) -> Iterator[None]:
        self._is_active, self._last_cpu_s = True, time.thread_time()
        self._handle_alarm()
        try:
            yield
        finally:
            self._is_active = False
            signal.setitimer(signal.ITIMER_REAL, 0)
            self._unpaced_cpu_s += time.thread_time() - self._last_cpu_s

    def _handle_alarm(self, *_: object) -> None:
        if not self._is_active:
            return
        self._unpaced_cpu_s += time.thread_time() - self._last_cpu_s
        self._last_cpu_s = time.thread_time()
        if self._unpaced_cpu_s >= _SLICE_S / 2:
            self._update_share()
            pause_s, self._unpaced_cpu_s = compute_pause_s(self._unpaced_cpu_s, self._cpu_share), 0
            select.select([], [], [], pause_s)  # `time.sleep` fails under libfaketime.
        signal.setitimer(signal.ITIMER_REAL, _SLICE_S)

    def _update_share(self) -> None:
        start_s, start_cpu_s = self._parent_sample
        if (now_s := time.monotonic()) >= start_s + _LOAD_WINDOW_S:
            try:
                cpu_s = time.clock_gettime(self._parent_clock)
            except OSError:  # The tower has ended, and its successor may already use the data directory.
                os._exit(0)
            spare_cores = self._core_count - (cpu_s - start_cpu_s) / (now_s - start_s)
            self._parent_sample, self._cpu_share = (now_s, cpu_s), max(_SPARE_CPU_SHARE * spare_cores, _MIN_CPU_SHARE)
