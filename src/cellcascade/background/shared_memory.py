"""Arrays that a tower and its background process pass to each other without copying them."""

import contextlib
import functools
import itertools
import mmap
import os
import threading
from collections.abc import Sequence
from contextvars import ContextVar
from queue import SimpleQueue
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellcascade.node.memory_file import create_memory_file

_MIN_SHARED_BYTES = 80 << 10
_ALIGNMENT_BYTES = 64

is_sharing_enabled = ContextVar("is_sharing_enabled", default=False)


class SharedMapping(mmap.mmap):
    """A thread closes it, because freeing 40 MB would block the event loop for 6 to 12 ms."""

    descriptor: int
    address: int
    release_queue: "SimpleQueue[SharedMapping] | None" = None

    def __del__(self) -> None:
        if self.release_queue:
            self.release_queue.put(self)


def map_descriptor(descriptor: int, access: int = mmap.ACCESS_READ) -> SharedMapping:
    """Take ownership of `descriptor`."""
    try:
        mapping = SharedMapping(descriptor, 0, access=access)
    except OSError:
        os.close(descriptor)
        raise
    mapping.descriptor, mapping.release_queue = descriptor, _start_release_thread()
    mapping.address = get_address(np.frombuffer(mapping, np.uint8))
    return mapping


def allocate_buffers(sizes_bytes: Sequence[int]) -> list[NDArray[np.uint8]]:
    """Return buffers of zeros. If sharing is enabled and they are large, they are parts of one shared mapping."""
    *offsets, total_bytes = itertools.accumulate((size + -size % _ALIGNMENT_BYTES for size in sizes_bytes), initial=0)
    if is_sharing_enabled.get() and total_bytes >= _MIN_SHARED_BYTES:
        # This fails at the process's limit of descriptors or of file sizes.
        with contextlib.suppress(OSError), open(create_memory_file("cellcascade"), "wb", buffering=0) as file:
            file.truncate(total_bytes)
            mapping = map_descriptor(os.dup(file.fileno()), mmap.ACCESS_WRITE)
            return [np.frombuffer(mapping, np.uint8, *extent) for extent in zip(sizes_bytes, offsets, strict=True)]
    return [np.zeros(size, np.uint8) for size in sizes_bytes]


def share_arrays(arrays: dict[str, NDArray[Any]]) -> dict[str, NDArray[Any]]:
    """Return `arrays`, with those in private memory copied to `allocate_buffers`."""
    copies = {name: array for name, array in arrays.items() if find_mapping(array) is None}
    for name, buffer in zip(copies, allocate_buffers([array.nbytes for array in copies.values()]), strict=True):
        copies[name] = buffer.view(arrays[name].dtype).reshape(arrays[name].shape)
        np.copyto(copies[name], arrays[name])
    return arrays | copies


def find_mapping(view: object) -> SharedMapping | None:
    while isinstance(view, np.ndarray | memoryview):
        view = view.obj if isinstance(view, memoryview) else view.base
    return view if isinstance(view, SharedMapping) else None


def get_address(array: NDArray[Any]) -> int:
    return int(array.__array_interface__["data"][0])


@functools.cache
def _start_release_thread() -> SimpleQueue[SharedMapping]:
    """Return the thread's queue. Its `put` is reentrant, so a finalizer may call it."""

    def release_mappings() -> None:
        while True:
            mapping = mappings.get()
            mapping.close()
            os.close(mapping.descriptor)

    mappings = SimpleQueue[SharedMapping]()
    threading.Thread(target=release_mappings, daemon=True).start()
    return mappings
