"""An event loop timer whose time can be changed."""

import asyncio
import math
import time
from collections.abc import Callable

TIMER_RESOLUTION_S = 0.001
"""The event loop rounds delays to this, so a callback can run half of it early."""


class Timer:
    def __init__(self, callback: Callable[[], None], get_time_s: Callable[[], float] = time.monotonic) -> None:
        self._callback = callback
        self._get_time_s = get_time_s
        self._time_s = math.inf
        self._handle: asyncio.Handle | None = None
        self._loop: asyncio.AbstractEventLoop | None = None
        """Cached, because `get_running_loop` makes a system call in Python 3.11."""

    def set_time(self, time_s: float) -> None:
        """Run the callback once at `time_s`: never for infinity, and in the loop's next iteration for -infinity."""
        if time_s != self._time_s:
            if self._handle:
                self._handle.cancel()
            self._time_s, self._handle = time_s, None
            if time_s < math.inf:
                if time_s == -math.inf:
                    delay_s = 0.0
                elif (delay_s := time_s - self._get_time_s()) < TIMER_RESOLUTION_S:
                    delay_s = TIMER_RESOLUTION_S
                loop = self._loop = self._loop or asyncio.get_running_loop()
                self._handle = loop.call_later(delay_s, self._run_callback)

    def _run_callback(self) -> None:
        self._time_s, self._handle = math.inf, None
        self._callback()
