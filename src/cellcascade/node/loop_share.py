"""Shares the event loop between many short steps and the clients, whatever load those cause."""

import asyncio
import time

_MAX_RUN_S = 0.01
"""Steps can lengthen the next pause, by the work that they queue. This ends that feedback."""


class LoopShare:
    """With a fixed number of steps in each iteration, their total time would grow with the duration of an iteration."""

    def __init__(self) -> None:
        self._pause_s = 0.0

    async def pause_if_due(self) -> None:
        """Call this between two steps. It yields once the steps have taken as long as the previous pause."""
        if (start_s := time.monotonic()) >= self._pause_s:
            await asyncio.sleep(0)
            now_s = time.monotonic()
            self._pause_s = now_s + min(now_s - start_s, _MAX_RUN_S)
