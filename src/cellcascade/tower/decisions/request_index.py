"""Finds request IDs among the sealed blocks of the outcome window. This module performs no I/O."""

from collections.abc import Iterator, Set
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

_MAX_RUN_ROWS = 1 << 16
"""An update copies one run, and a search reads each. A window of 600 s at 2,000 decisions/s has 19."""

RequestIds = NDArray[np.uint64]


class _Run(NamedTuple):
    request_ids: RequestIds
    """Ascending."""
    locations: NDArray[np.int64]
    """The block's key in the upper 32 bits, and the row index in the lower ones."""
    block_keys: set[int]


class RequestIndex:
    def __init__(self) -> None:
        self._runs: list[_Run] = []

    def add_block(self, block_key: int, request_ids: RequestIds) -> None:
        locations, block_keys = np.arange(len(request_ids)) + (block_key << 32), {block_key}
        if self._runs and len(self._runs[-1].request_ids) + len(request_ids) <= _MAX_RUN_ROWS:
            run = self._runs.pop()
            request_ids = np.concatenate([run.request_ids, request_ids])
            locations, block_keys = np.concatenate([run.locations, locations]), run.block_keys | block_keys
        order = request_ids.argsort(kind="stable")  # This merges the ascending parts in linear time.
        self._runs.append(_Run(request_ids[order], locations[order], block_keys))

    def remove_blocks(self, block_keys: Set[int]) -> None:
        self._runs = [run for run in self._runs if not run.block_keys <= block_keys]
        for index, run in enumerate(self._runs):
            if removed_keys := run.block_keys & block_keys:
                is_kept = np.isin(run.locations >> 32, list(removed_keys), invert=True)
                self._runs[index] = _Run(run.request_ids[is_kept], run.locations[is_kept], run.block_keys - block_keys)

    def find_rows(self, request_ids: RequestIds) -> Iterator[tuple[int, int, int]]:
        """Yield the index in `request_ids`, the block's key and the row index of at most two matches per run and ID."""
        for run in self._runs:
            starts = run.request_ids.searchsorted(request_ids)
            for index in (run.request_ids.take(starts, mode="clip") == request_ids).nonzero()[0].tolist():
                start = starts.item(index)
                yield index, *divmod(run.locations.item(start), 1 << 32)
                if start + 1 < len(run.request_ids) and run.request_ids.item(start + 1) == request_ids.item(index):
                    yield index, *divmod(run.locations.item(start + 1), 1 << 32)
