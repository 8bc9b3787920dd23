"""Limits the CPU use of the background process, and of a successor while it loads.

It shares a quota with the tower, and the kernel suspends both processes when that is exhausted. A timer signal
interrupts the running job, so that no job, library or trainer plug-in needs to pause by itself.
"""

import contextlib
import math
import os
import select
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

_NICE_INCREMENT = 10
_SLICE_S = 0.001
_SPARE_CPU_SHARE = 0.75
_MIN_CPU_SHARE = 0.05
"""A saturated tower must still be able to install a faster model."""
_LOAD_WINDOW_S = 0.05
_STARVATION_DELAY_S = 0.1
_RAISED_PRIORITY_S = 5.0
_STAT_PROCESSOR_INDEX = 36


def lower_priority() -> None:
    """Leave the calling thread a tenth of a saturated CPU. Under SCHED_BATCH, it preempts nothing when it wakes."""
    with contextlib.suppress(OSError):
        os.nice(_NICE_INCREMENT)
    _set_policy(os.SCHED_BATCH)


def _set_policy(policy: int) -> bool:
    try:
        os.sched_setscheduler(0, policy, os.sched_param(0))
    except OSError:
        return False
    return True


def _can_leave_idle_policy() -> bool:
    """That needs CAP_SYS_NICE or the `LimitNICE` of the systemd unit. A temporary thread tries it."""
    with ThreadPoolExecutor(1) as executor:
        return all(executor.map(_set_policy, (os.SCHED_IDLE, os.SCHED_BATCH)))


class Pacer:
    """Gives this process a share of the CPU time that the tower process `pid` leaves of `core_count` cores.

    It runs under SCHED_IDLE, so that the tower preempts it at once, except after a saturated CPU has starved it.
    """

    _INITIAL_CPU_SHARE = _SPARE_CPU_SHARE

    def __init__(self, core_count: float, pid: int, on_process_exit: Callable[[], None]) -> None:
        self._core_count = core_count
        self._pid, self._on_process_exit = pid, on_process_exit
        self._tower_clock = ~pid << 3 | 2  # What clock_getcpuclockid(3) returns on Linux.
        self._tower_sample = time.monotonic(), time.clock_gettime(self._tower_clock)
        self._cpu_share = self._INITIAL_CPU_SHARE * core_count
        self._last_cpu_s = 0.0
        self._pause_end_s = 0.0
        """The time at which the CPU time so far is within the share."""
        self._is_active = False
        self._resume_s = 0.0
        self._raised_until_s = 0.0 if _can_leave_idle_policy() else math.inf
        signal.signal(signal.SIGALRM, self._handle_alarm)

    @contextlib.contextmanager
    def limit_cpu(self) -> Iterator[None]:
        self._is_active, self._last_cpu_s, self._resume_s = True, time.thread_time(), time.monotonic()
        self._handle_alarm()
        try:
            yield
        finally:
            self._is_active = False
            signal.setitimer(signal.ITIMER_REAL, 0)
            self._charge_cpu_time()

    def _charge_cpu_time(self) -> None:
        """Time for which the tower has preempted this process counts as a pause."""
        start_cpu_s, self._last_cpu_s = self._last_cpu_s, time.thread_time()
        duration_s = (self._last_cpu_s - start_cpu_s) / self._cpu_share
        self._pause_end_s = max(self._pause_end_s, self._resume_s - _SLICE_S) + duration_s

    def _handle_alarm(self, *_: object) -> None:
        if not self._is_active:
            return
        if not self._update_share():
            self._on_process_exit()
            return
        self._charge_cpu_time()
        if (now_s := time.monotonic()) > self._resume_s + _STARVATION_DELAY_S:
            self._raised_until_s = max(self._raised_until_s, now_s + _RAISED_PRIORITY_S)
        _set_policy(os.SCHED_BATCH if now_s < self._raised_until_s else os.SCHED_IDLE)
        self._resume_s = max(now_s, self._pause_end_s)
        if self._resume_s > now_s:
            select.select([], [], [], self._resume_s - now_s)  # `time.sleep` fails under libfaketime.
        signal.setitimer(signal.ITIMER_REAL, _SLICE_S)

    def _update_share(self) -> bool:
        """Return False if the tower has ended."""
        start_s, start_cpu_s = self._tower_sample
        if (now_s := time.monotonic()) >= start_s + _LOAD_WINDOW_S:
            try:
                cpu_s = time.clock_gettime(self._tower_clock)
            except OSError:
                return False
            spare_cores = self._core_count - (cpu_s - start_cpu_s) / (now_s - start_s)
            self._tower_sample, self._cpu_share = (now_s, cpu_s), max(_SPARE_CPU_SHARE * spare_cores, _MIN_CPU_SHARE)
        return True


class SameCpuPacer(Pacer):
    """Also follows the tower to its CPU, and assumes that the tower is busy until it has measured its load."""

    _INITIAL_CPU_SHARE = _MIN_CPU_SHARE

    def _update_share(self) -> bool:
        move_to_cpu_of(self._pid)
        return super()._update_share()


def move_to_cpu_of(pid: int) -> None:
    """Two processes on one CPU cannot exhaust a quota of one core, and their priorities decide which one waits."""
    with contextlib.suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        for thread_id in list_thread_ids():
            os.sched_setaffinity(thread_id, [int(fields[_STAT_PROCESSOR_INDEX])])


def list_thread_ids() -> list[int]:
    """After a fork, `threading` still has the parent's ID for the main thread."""
    return list(map(int, os.listdir("/proc/self/task")))
