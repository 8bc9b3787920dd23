"""Counts the wire bytes offered to each budgeted link."""

from array import array
from collections import defaultdict
from itertools import chain
from pathlib import Path

import numpy as np

from cellcascade.lab.file_appender import FileAppender
from cellcascade.lab.history import TRAFFIC_BIN_NS, TRAFFIC_DTYPE

_BINS_PER_SECOND = 1e9 / TRAFFIC_BIN_NS
_COUNTER_BITS = 20
_MAX_BUFFERED_BINS = 1024


class TrafficMeter:
    """Spools (time bin, counter, bytes) to one file during the run, and splits it by link at the end."""

    def __init__(self, links_directory: Path, shard_index: int) -> None:
        self._directory = links_directory
        self._shard_index = shard_index
        self._spool_path = links_directory / f"{shard_index}.spool"
        self._spool_path.write_bytes(b"")
        self._appender = FileAppender()
        self._path_indices: dict[tuple[str, ...], int] = {}
        self._bytes_by_key: defaultdict[int, int] = defaultdict(int)

    def create_counter(self, link_names: tuple[str, ...], is_upward: bool) -> int:
        """Return the counter of the traffic that crosses all of `link_names` in one direction."""
        return self._path_indices.setdefault(link_names, len(self._path_indices)) * 2 + is_upward

    def add_bytes(self, counter: int, time_s: float, size_bytes: int) -> None:
        self._bytes_by_key[int(time_s * _BINS_PER_SECOND) << _COUNTER_BITS | counter] += size_bytes
        if len(self._bytes_by_key) >= _MAX_BUFFERED_BINS:
            self._spool_bins()

    def close(self) -> None:
        """Write the history file of each link."""
        self._spool_bins()
        self._appender.close()
        keys, sizes = np.fromfile(self._spool_path, np.int64).reshape(-1, 2).T
        record_paths = (keys & ((1 << _COUNTER_BITS) - 1)) // 2
        paths_by_link = defaultdict(list)
        for link_names, path_index in self._path_indices.items():
            for link_name in link_names:
                paths_by_link[link_name].append(path_index)
        for link_name, path_indices in paths_by_link.items():
            selected = np.flatnonzero(np.isin(record_paths, path_indices))
            bins, bin_indices = np.unique(keys[selected] >> _COUNTER_BITS, return_inverse=True)
            records = np.zeros(len(bins), TRAFFIC_DTYPE)
            records["time_ns"] = bins * TRAFFIC_BIN_NS
            for field, is_upward in (("up_bytes", 1), ("down_bytes", 0)):
                records[field] = np.bincount(bin_indices, sizes[selected] * (keys[selected] & 1 == is_upward))
            records.tofile(self._directory / f"{link_name}.{self._shard_index}.bin")
        self._spool_path.unlink()

    def _spool_bins(self) -> None:
        self._appender.append_bytes(self._spool_path, array("q", chain(*self._bytes_by_key.items())).tobytes())
        self._bytes_by_key.clear()
