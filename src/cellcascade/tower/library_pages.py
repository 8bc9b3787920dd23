"""Removes the shared-library pages that only a tower's start-up needs from its resident set.

Linux maps whole page-cache folios, of up to 2 MB, around each fault. Loading and relocating the libraries therefore
maps far more of them than a running tower uses (journal/tower-latency.md).
"""

import ctypes
import mmap
import re
from collections.abc import Iterator
from pathlib import Path

_libc = ctypes.CDLL(None)
_READ_ONLY_LIBRARY = re.compile(rb"([0-9a-f]+)-([0-9a-f]+) r-.p .*\.so[.\d]*$")


def unmap_library_pages() -> None:
    """The pages stay in the page cache, so that the next use of one costs only a minor fault."""
    for start, end in list(_iterate_unmodified_mappings()):
        _libc.madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.MADV_DONTNEED)


def _iterate_unmodified_mappings() -> Iterator[tuple[int, int]]:
    """Yield address ranges. A read-only mapping with anonymous pages holds relocations, which its file lacks."""
    header = None
    with Path("/proc/self/smaps").open("rb") as lines:
        for line in lines:
            header = header or _READ_ONLY_LIBRARY.match(line)
            if header and line.startswith(b"Anonymous:"):
                if int(line.split()[1]) == 0:
                    yield int(header[1], 16), int(header[2], 16)
                header = None
