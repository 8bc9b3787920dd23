"""Byte strings as the padded rows of one array, so that one NumPy call reads or writes a field of all of them."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class ByteTable(NamedTuple):
    """String i is `data[i, : sizes[i]]`. The padding after it has arbitrary content, and must never be sent."""

    data: NDArray[np.uint8]
    sizes: NDArray[np.intp]

    def list_strings(self) -> list[bytes]:
        return [row[:size].tobytes() for row, size in zip(self.data, self.sizes.tolist(), strict=True)]

    def join_strings(self) -> bytes:
        return self.data[build_prefix_mask(self.sizes, self.data.shape[1])].tobytes()

    def select_strings(self, indices: NDArray[np.intp]) -> "ByteTable":
        return ByteTable(self.data[indices], self.sizes[indices])


def build_table(strings: Sequence[bytes], min_width: int = 1) -> ByteTable:
    sizes = list(map(len, strings))
    data = np.array(strings, f"S{max([min_width, *sizes])}")
    return ByteTable(data[:, np.newaxis].view(np.uint8), np.array(sizes, np.intp))


def build_prefix_mask(counts: NDArray[np.intp], width: int) -> NDArray[np.bool_]:
    """Return a matrix in whose row i the first `counts[i]` of `width` values are true."""
    return np.arange(width) < counts[:, np.newaxis]
