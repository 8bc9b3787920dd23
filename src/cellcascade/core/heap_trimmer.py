"""Returns freed heap memory to the kernel.

glibc keeps the megabyte-sized buffers of each generation in one arena per thread, where later allocations fragment
them. Resident memory would then rise for thousands of generations (journal/chaos-and-soak.md).
"""

import asyncio
import ctypes

TRIM_INTERVAL_S = 10.0
_M_ARENA_MAX = -8


class HeapTrimmer:
    def __init__(self) -> None:
        """Create this before the process starts threads: `malloc_trim` fully trims only the main arena."""
        libc = ctypes.CDLL(None)
        self._trim_heap = getattr(libc, "malloc_trim", None)  # Only glibc has it.
        if self._trim_heap is not None:
            libc.mallopt(_M_ARENA_MAX, 1)

    async def run(self) -> None:
        while self._trim_heap is not None:
            await asyncio.sleep(TRIM_INTERVAL_S)
            await asyncio.to_thread(self._trim_heap, ctypes.c_size_t(0))
