"""Returns freed heap memory to the kernel.

glibc keeps the megabyte-sized buffers of each generation in one arena per thread, where later allocations fragment
them. Resident memory would then rise for thousands of generations (journal/chaos-and-soak.md).
"""

import asyncio
import ctypes

from cellcascade.node.process import trim_heap

TRIM_INTERVAL_S = 10.0
_M_ARENA_MAX = -8


class HeapTrimmer:
    def __init__(self) -> None:
        """Create this before the process starts threads: `malloc_trim` fully trims only the main arena."""
        libc = ctypes.CDLL(None)
        if hasattr(libc, "mallopt"):
            libc.mallopt(_M_ARENA_MAX, 1)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(TRIM_INTERVAL_S)
            await asyncio.to_thread(trim_heap)
