"""A periodic event-loop timer on a Linux timerfd.

libuv's timers are rounded to milliseconds, and are late by the duration of the preceding timer callbacks. A timerfd
keeps its period exactly and needs no call to restart it (journal/tower-latency.md).
"""

import asyncio
import ctypes
import math
import os
import random
import time
from collections.abc import Callable

_libc = ctypes.CDLL(None, use_errno=True)
_IntervalTimerSpec = ctypes.c_long * 4  # struct itimerspec: the interval and the first delay, in s and ns.


class PeriodicTimer:
    """Each timer has its own phase, so that the towers of one process do not wait for each other at every poll."""

    def __init__(self, callback: Callable[[], None]) -> None:
        self.interval_ns: float = math.inf
        """Infinity while the timer is stopped."""
        self._callback = callback
        self._descriptor = -1
        self._phase_ns = random.getrandbits(32)

    def start(self, interval_ns: int) -> None:
        """Run the callback every `interval_ns`. Expirations during a stall result in one call."""
        self.stop()
        descriptor = _libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_NONBLOCK | os.O_CLOEXEC)
        if descriptor < 0:
            raise OSError(ctypes.get_errno(), "timerfd_create failed")
        self._descriptor, self.interval_ns = descriptor, interval_ns
        delay_ns = interval_ns - (time.monotonic_ns() + self._phase_ns) % interval_ns
        spec = _IntervalTimerSpec(*divmod(interval_ns, 10**9), *divmod(delay_ns, 10**9))
        result = _libc.timerfd_settime(descriptor, 0, spec, None)
        assert result == 0, f"timerfd_settime rejected interval_ns={interval_ns}"
        asyncio.get_running_loop().add_reader(descriptor, self._handle_expiration)

    def stop(self) -> None:
        if self._descriptor >= 0:
            asyncio.get_running_loop().remove_reader(self._descriptor)
            os.close(self._descriptor)
            self._descriptor, self.interval_ns = -1, math.inf

    def _handle_expiration(self) -> None:
        try:
            os.read(self._descriptor, 8)
        except BlockingIOError:  # The event belongs to a closed descriptor with the same number.
            return
        self._callback()
