"""The scheduling priority and the CPUs of the threads that answer requests."""

import contextlib
import os

_NICENESS_DECREMENT = 10


def raise_priority() -> int:
    """Lower the calling thread's niceness as far as it may, by at most 10, and return the resulting niceness.

    That needs CAP_SYS_NICE or the `LimitNICE` of the systemd unit. Later threads and child processes, which do the
    background work, do not inherit a negative niceness.
    """
    with contextlib.suppress(OSError):
        os.sched_setscheduler(0, os.sched_getscheduler(0) | os.SCHED_RESET_ON_FORK, os.sched_getparam(0))
        for decrement in range(_NICENESS_DECREMENT, 0, -1):
            with contextlib.suppress(PermissionError):
                return os.nice(-decrement)
    return os.getpriority(os.PRIO_PROCESS, 0)


def restrict_to_cpu_share(index: int, share_count: int) -> None:
    """Keep the calling thread, and those that it starts, on share `index` of its CPUs, if each share can have one.

    A kernel may otherwise run two busy processes on one CPU for over 100 ms, while another is idle
    (journal/dense-misses.md).
    """
    if len(cpus := sorted(os.sched_getaffinity(0))) >= share_count:
        with contextlib.suppress(OSError):
            os.sched_setaffinity(0, cpus[index::share_count])
