"""The exact sum of clipped, weighted updates. Integer addition is associative, so any merge tree gives the same bits.

An encoded sum is a sequence of chunks of coefficients. Each has one byte that gives the size of its values (1, 2, 4
or 8 bytes), followed by the little-endian values.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellcascade.config.learning import MAX_CLIP_NORM
from cellcascade.delta.codec import BLOCK_SIZE, SignUpdate, count_blocks, iterate_chunks, parse_update, unpack_signs
from cellcascade.delta.records import ReceiptEntry
from cellcascade.errors import InputError
from cellcascade.model.spec import Floats

MAX_WEIGHT = 256
MAX_UPDATE_COUNT = 1 << 22

_UNITS_PER_ONE = 1 << 26
_MAX_INT32 = 2**31 - 1
_SEGMENT_CHUNK_COUNT = 40
_THREAD_COUNT = 4


def _compute_bound(weight: int, clip_norm: float) -> int:
    """Return the most that one update adds to a value. A block with magnitude m has norm BLOCK_SIZE * m."""
    return weight * (math.ceil(clip_norm / BLOCK_SIZE * _UNITS_PER_ONE) + 1)


assert MAX_UPDATE_COUNT * _compute_bound(MAX_WEIGHT, MAX_CLIP_NORM) < 2**63


def compute_block_units(update: SignUpdate, entry: ReceiptEntry) -> NDArray[np.int64]:
    """Return the magnitude that each block of `update` adds to a sum, clipped and weighted as `entry` states."""
    magnitudes = update.magnitudes.astype(np.float64)
    norm = BLOCK_SIZE * math.sqrt(np.square(magnitudes).cumsum().max(initial=0))  # `cumsum` adds in a fixed order.
    scale = _UNITS_PER_ONE * entry.clip_norm / max(norm, entry.clip_norm)
    return np.rint(magnitudes * scale).astype(np.int64) * entry.weight


class ParsedSum(NamedTuple):
    """A validated view of an encoded sum."""

    segments: list[NDArray[np.signedinteger]]
    magnitude: int
    entries: Sequence[ReceiptEntry]


def parse_sum(data: bytes, parameter_count: int, entries: Sequence[ReceiptEntry]) -> ParsedSum:
    """Validate `data` as the sum of the updates of `entries`, or raise InputError. This reads all of `data`."""
    for entry in entries:
        _check_entry(entry)
    bound = sum(_compute_bound(entry.weight, entry.clip_norm) for entry in entries)
    segments = _list_segments(data, parameter_count)
    if (magnitude := max(map(_compute_magnitude, segments), default=0)) > bound:
        raise InputError(f"a value of the sum has magnitude {magnitude}; its entries allow at most {bound}")
    return ParsedSum(segments, magnitude, entries)


class FixedPointSum:
    """A method that raises InputError leaves the sum unchanged."""

    def __init__(self, parameter_count: int) -> None:
        self.parameter_count = parameter_count
        self._total: NDArray[np.signedinteger] = np.zeros((count_blocks(parameter_count), BLOCK_SIZE), np.int32)
        self._magnitude_bound = 0
        self._overflow: NDArray[np.signedinteger] | None = None
        """The rest of the sum, in int64. Additions go to `_total`, because int32 halves their memory traffic."""
        self._total_weight = 0
        self._update_count = 0

    def add_update(self, data: bytes, entry: ReceiptEntry) -> None:
        """Add one encoded update, clipped and weighted as `entry` states."""
        update = parse_update(data, self.parameter_count)
        _check_entry(entry)
        units = compute_block_units(update, entry)
        target = self._reserve_range([entry], int(units.max(initial=0)))
        units = units.astype(target.dtype)
        for blocks in iterate_chunks(len(target)):
            target[blocks] += unpack_signs(update.packed_signs[blocks]) * units[blocks, None]

    def add_parsed_sum(self, parsed: ParsedSum) -> None:
        """Add the result of another instance's `encode_sum`."""
        starts = list(itertools.accumulate((values.size for values in parsed.segments), initial=0))
        assert starts[-1] == self._total.size, f"the sum has {starts[-1]} values; expected {self._total.size}"
        target = self._reserve_range(parsed.entries, parsed.magnitude)
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            list(executor.map(partial(_add_segment, target), starts, parsed.segments))

    def encode_sum(self) -> bytes:
        parts = []
        for chunk in self._iterate_sum_chunks():
            dtype = np.min_scalar_type(-_compute_magnitude(chunk) - 1)
            parts += [bytes([dtype.itemsize]), chunk.astype(dtype).tobytes()]
        return b"".join(parts)

    def iterate_mean_chunks(self, step: float) -> Iterator[Floats]:
        """Yield the coefficients of `step` times the weighted mean of the updates."""
        factor = step / (max(self._total_weight, 1) * _UNITS_PER_ONE)
        for chunk in self._iterate_sum_chunks():
            yield (chunk * factor).astype(np.float32)

    def _iterate_sum_chunks(self) -> Iterator[NDArray[np.signedinteger]]:
        for blocks in iterate_chunks(len(self._total)):
            yield self._total[blocks] if self._overflow is None else self._total[blocks] + self._overflow[blocks]

    def _reserve_range(self, entries: Sequence[ReceiptEntry], magnitude: int) -> NDArray[np.signedinteger]:
        """Account for `entries`, which add at most `magnitude` to a value, and return the array to add them to."""
        if self._update_count + len(entries) > MAX_UPDATE_COUNT:
            raise InputError(f"a sum holds at most {MAX_UPDATE_COUNT} updates")
        self._update_count += len(entries)
        self._total_weight += sum(entry.weight for entry in entries)
        if self._magnitude_bound + magnitude > _MAX_INT32:
            if self._overflow is None:
                self._overflow = np.zeros(self._total.shape, np.int64)
            if magnitude > _MAX_INT32 // 4:  # Moving `_total` this often would cost more than it saves.
                return self._overflow
            self._overflow += self._total
            self._total[:], self._magnitude_bound = 0, 0
        self._magnitude_bound += magnitude
        return self._total


def _list_segments(data: bytes, parameter_count: int) -> list[NDArray[np.signedinteger]]:
    """Return views of the values in `data`, with one row per chunk.

    Consecutive chunks of equal shape share a view, because each NumPy call waits for the interpreter lock again.
    """
    shapes, offset, block_count = [], 0, count_blocks(parameter_count)
    for blocks in iterate_chunks(block_count):
        value_count = BLOCK_SIZE * (min(blocks.stop, block_count) - blocks.start)
        item_bytes = data[offset] if offset < len(data) else 0
        if item_bytes not in (1, 2, 4, 8) or offset + 1 + item_bytes * value_count > len(data):
            raise InputError(f"the sum of {parameter_count} parameters has an invalid chunk at byte {offset}")
        shapes.append((item_bytes, value_count))
        offset += 1 + item_bytes * value_count
    if offset != len(data):
        raise InputError(f"the sum of {parameter_count} parameters has {len(data)} bytes; expected {offset}")
    segments, offset = [], 0
    for (item_bytes, value_count), group in itertools.groupby(shapes):
        chunk_type = np.dtype([("item_bytes", "u1"), ("values", f"<i{item_bytes}", value_count)])
        chunks = np.frombuffer(data, chunk_type, len(list(group)), offset)
        segments += np.array_split(chunks["values"], math.ceil(len(chunks) / _SEGMENT_CHUNK_COUNT))
        offset += chunks.nbytes
    return segments


def _add_segment(total: NDArray[np.signedinteger], start: int, values: NDArray[np.signedinteger]) -> None:
    target = total.reshape(-1)[start : start + values.size].reshape(values.shape)
    target += values


def _compute_magnitude(values: NDArray[np.signedinteger]) -> int:
    return max(int(values.max()), -int(values.min()))


def _check_entry(entry: ReceiptEntry) -> None:
    if not (1 <= entry.weight <= MAX_WEIGHT and 0 < entry.clip_norm <= MAX_CLIP_NORM):
        raise InputError(
            f"delta {entry.id} has weight {entry.weight} and clip_norm {entry.clip_norm}; "
            f"expected positive values of at most {MAX_WEIGHT} and {MAX_CLIP_NORM}"
        )
