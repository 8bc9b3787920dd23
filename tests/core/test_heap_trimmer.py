import platform
import subprocess
import sys

import pytest

SCRIPT = """
import asyncio, psutil
from cellcascade.core import heap_trimmer

async def wait_for_trim():
    heap_trimmer.TRIM_INTERVAL_S = 0.01
    trimmer = heap_trimmer.HeapTrimmer()
    buffers = await asyncio.to_thread(lambda: [bytes([index % 256]) * 100_000 for index in range(500)])
    del buffers[::2]
    resident_bytes = psutil.Process().memory_info().rss
    task = asyncio.create_task(trimmer.run())
    while resident_bytes - psutil.Process().memory_info().rss < 20e6:
        await asyncio.sleep(0.01)

asyncio.run(asyncio.wait_for(wait_for_trim(), 30))
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc has malloc_trim")
def test_freed_buffers_between_live_ones_leave_resident_memory():
    """Runs in a new process, because the trimmer changes the allocator's settings."""
    subprocess.run([sys.executable, "-c", SCRIPT], check=True)
