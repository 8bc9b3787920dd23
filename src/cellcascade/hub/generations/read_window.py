"""Limits a hub machine's concurrent chunk reads on a core link that is much slower than its budget."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator

MAX_READ_S = 3.0
"""On a link that runs at its budget, even the smallest one, a full pipeline of reads takes less."""
WIDENING_INTERVAL_S = 2.0
"""Chunks that a peer already holds arrive at once, and say nothing about the link."""


class ReadWindow:
    """A slow read halves the window, and a fast, successful one widens it by one. At `max_size`, it limits nothing."""

    def __init__(self, max_size: int) -> None:
        self._max_size = self._size = max_size
        self._read_count = 0
        self._widened_s = -math.inf
        self._queue = asyncio.Lock()
        self._read_ended = asyncio.Event()

    def is_reduced(self) -> bool:
        return self._size < self._max_size

    @contextlib.asynccontextmanager
    async def admit_read(self) -> AsyncIterator[None]:
        """Admit reads in order, because a download stores its chunks in order."""
        async with self._queue:
            while self.is_reduced() and self._read_count >= self._size:
                self._read_ended.clear()
                await self._read_ended.wait()
        loop = asyncio.get_running_loop()
        start_s = loop.time()
        self._read_count += 1
        try:
            yield
        finally:
            self._read_count -= 1
            self._read_ended.set()
            if is_slow := loop.time() - start_s > MAX_READ_S:  # Even if it has failed or was cancelled.
                self._size = max(self._size // 2, 1)
        if not is_slow and loop.time() >= self._widened_s + WIDENING_INTERVAL_S:
            self._size, self._widened_s = min(self._size + 1, self._max_size), loop.time()
