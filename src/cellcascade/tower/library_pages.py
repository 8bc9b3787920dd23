"""Removes the shared-library pages that only a tower's start-up needs from its resident set.

Linux maps whole page-cache folios, of up to 2 MB, around each fault. Loading and relocating the libraries therefore
maps far more of them than a running tower uses (journal/tower-latency.md).
"""

import ctypes
import mmap
import re
from collections.abc import Iterable
from pathlib import Path

_libc = ctypes.CDLL(None)
_READ_ONLY_LIBRARY = re.compile(rb"([0-9a-f]+)-([0-9a-f]+) r-.p .*\.so[.\d]*$")


def unmap_library_pages() -> None:
    """This frees no memory: the pages stay in the page cache, so the next use of one costs only a minor fault."""
    with Path("/proc/self/smaps").open("rb") as smaps_lines:
        for start, end in list_unmodified_mappings(smaps_lines):
            _libc.madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.MADV_DONTNEED)


def list_unmodified_mappings(smaps_lines: Iterable[bytes]) -> list[tuple[int, int]]:
    """Return the address ranges of the read-only library mappings that equal their files.

    Relocated pages must not be discarded. They count as `Anonymous` while resident, and as `Swap` otherwise.
    """
    address_ranges = []
    header = None
    for line in smaps_lines:
        if header is None:
            header = _READ_ONLY_LIBRARY.match(line)
        elif line.startswith((b"Anonymous:", b"Swap:")) and int(line.split()[1]) > 0:
            header = None
        elif line.startswith(b"VmFlags:"):  # The last field of a mapping.
            address_ranges.append((int(header[1], 16), int(header[2], 16)))
            header = None
    return address_ranges
