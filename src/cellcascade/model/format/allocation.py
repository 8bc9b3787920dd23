"""Allocates model-sized arrays whose deallocation does not stall a tower.

NumPy unmaps an array in the thread that drops it, with the GIL held. For 40 MB, that takes 6 to 12 ms.
"""

import contextvars
import functools
import mmap
import threading
import weakref
from queue import SimpleQueue

import numpy as np
from numpy.typing import NDArray

from cellcascade.pacing import is_pacing_enabled, iterate_paced

_RELEASE_SLICE_BYTES = 1 << 20


def allocate_bytes(size_bytes: int) -> NDArray[np.uint8]:
    """Return an uninitialized array. If pacing is enabled, a paced thread frees it after its last view is dropped."""
    if size_bytes <= _RELEASE_SLICE_BYTES or not is_pacing_enabled():
        return np.empty(size_bytes, np.uint8)
    mapping = mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE)
    array = np.frombuffer(mapping, np.uint8)
    weakref.finalize(array, _start_release_thread().put, mapping).atexit = False
    return array


@functools.cache
def _start_release_thread() -> SimpleQueue[mmap.mmap]:
    """Return the thread's queue. Its `put` is reentrant, so a finalizer may call it."""
    mappings = SimpleQueue[mmap.mmap]()
    threading.Thread(target=contextvars.copy_context().run, args=(_release_mappings, mappings), daemon=True).start()
    return mappings


def _release_mappings(mappings: SimpleQueue[mmap.mmap]) -> None:
    while True:
        mapping = mappings.get()
        for offset in iterate_paced(range(0, len(mapping), _RELEASE_SLICE_BYTES)):
            mapping.madvise(mmap.MADV_DONTNEED, offset, _RELEASE_SLICE_BYTES)
