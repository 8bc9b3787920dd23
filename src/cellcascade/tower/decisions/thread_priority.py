"""Lets the event loop preempt a tower's worker threads while a slow model needs most of the CPU.

At equal priority, each runnable thread gets the same share as the event loop. A loop that needs 70% of the CPU then
falls behind whenever training, scoring or patching runs (journal/dense-models.md).
"""

import contextlib
import functools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cellcascade.pacing import is_pacing_enabled

_MIN_WORKER_CPU_SHARE = 0.02


class WorkerThreadPriority:
    """Starved threads get the normal priority until the next update, so that a saturated tower still syncs."""

    def __init__(self) -> None:
        self._is_lowered = False
        self._updated_s = self._worker_cpu_s = 0.0

    def update_policy(self, is_model_slow: bool) -> None:
        """Set the scheduling policy of all other threads. Call this periodically from the event loop."""
        if not ((is_model_slow or self._is_lowered) and is_pacing_enabled() and _can_restore_priority()):
            return
        thread_ids = {thread.native_id or 0 for thread in threading.enumerate()} - {0, threading.get_native_id()}
        now_s, worker_cpu_s = time.monotonic(), time.process_time() - time.thread_time()
        has_progressed = worker_cpu_s - self._worker_cpu_s >= _MIN_WORKER_CPU_SHARE * (now_s - self._updated_s)
        self._updated_s, self._worker_cpu_s = now_s, worker_cpu_s
        self._is_lowered = is_model_slow and (has_progressed or not any(map(_is_runnable, thread_ids)))
        for thread_id in thread_ids:
            with contextlib.suppress(ProcessLookupError):
                _set_policy(thread_id, os.SCHED_IDLE if self._is_lowered else os.SCHED_OTHER)


def _set_policy(thread_id: int, policy: int) -> None:
    os.sched_setscheduler(thread_id, policy, os.sched_param(0))


def _is_runnable(thread_id: int) -> bool:
    try:
        return b"\nState:\tR" in Path(f"/proc/self/task/{thread_id}/status").read_bytes()
    except OSError:  # The thread has exited.
        return False


@functools.cache
def _can_restore_priority() -> bool:
    """Leaving SCHED_IDLE needs CAP_SYS_NICE or the `LimitNICE` of the systemd unit. A temporary thread tries it."""
    with ThreadPoolExecutor(1) as executor:
        attempts = [executor.submit(_set_policy, 0, policy) for policy in (os.SCHED_IDLE, os.SCHED_OTHER)]
    return not any(attempt.exception() for attempt in attempts)
