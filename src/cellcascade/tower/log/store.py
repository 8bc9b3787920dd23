"""Appends batches to the files of the log, within its size limit and its daily write limit. The methods block.

A segment is the files `SEQUENCE_HOUR.*`: a header, an index with one JSON line for each batch, and one file for each
part. The index counts all of a batch's decisions, so a part that was never written, was deleted or is damaged shows as
dropped. A segment is never continued after a restart, a failed write or a deletion, so no offset is used twice.
"""

import contextlib
import errno
import re
from collections.abc import Iterable, Iterator
from typing import Literal, NamedTuple

import msgspec

from cellcascade.config.decision_log import DecisionLogSettings
from cellcascade.errors import DECODE_ERRORS
from cellcascade.model.schema import Schema
from cellcascade.storage.disk import Disk
from cellcascade.storage.record_file import HEADER, encode_record
from cellcascade.telemetry.decision_messages import CRASH, DecisionCounts
from cellcascade.tower.log.batches import ESCALATED, INPUTS_SUFFIX, ORDINARY, RARE, Batch

DIRECTORY = "decisions"
MAX_HOUR_COUNT = 14 * 24
"""The log keeps this many distinct hours. An age limit would let one wrong clock reading delete all of it."""
BURST_SHARE = 0.25
"""This share of the daily limit may be written at any rate, and the remainder is spread evenly over 24 hours."""
ORDINARY_SIZE_SHARE = 1 / 8
"""What ordinary decisions keep of a full log. With the default limits, the remainder holds the writes of 48 hours."""
_MAX_DEBT_SHARES = {
    RARE: 0.95,
    ESCALATED: 0.9,
    RARE + INPUTS_SUFFIX: 0.75,
    ESCALATED + INPUTS_SUFFIX: 0.7,
    ORDINARY: 0.5,
    ORDINARY + INPUTS_SUFFIX: 0.5,
}
"""In order of priority, the share of the burst up to which each part is written."""
CRASH_LOSS_MS = 60_000
"""Covers the flush interval, and the kernel's write-back before a power loss."""
_OPEN_MARKER = f"{DIRECTORY}/open"
"""Exists from the first write of a process until its orderly stop."""
_MIN_SEGMENT_COUNT = 32
_FILE_NAME = re.compile(r"(\d+)_(-?\d+)\.(\w+)")


class Segment(NamedTuple):
    sequence: int
    hour: int

    def get_file_name(self, part: str) -> str:
        return f"{DIRECTORY}/{self.sequence}_{self.hour}.{part}"


class SegmentHeader(msgspec.Struct, frozen=True):
    schema: Schema
    format_version: Literal[1] = 1


class IndexEntry(msgspec.Struct, frozen=True):
    decisions: DecisionCounts
    id_ranges: list[tuple[int, int]] = []
    """Empty if they are unknown."""
    extents: dict[str, tuple[int, int]] = {}
    """The offset and the size of each written part."""
    debt_bytes: int = 0
    """`LogStore.debt_bytes` before this batch's line."""


_decode_entry = msgspec.json.Decoder(IndexEntry).decode


def list_files(disk: Disk) -> list[tuple[Segment, str]]:
    """Return the segment and the part of each file, in the order in which the segments were created."""
    matches = filter(None, map(_FILE_NAME.fullmatch, disk.list_files(DIRECTORY)))
    return sorted((Segment(int(match[1]), int(match[2])), match[3]) for match in matches)


def read_index(disk: Disk, segment: Segment) -> Iterator[IndexEntry]:
    """Skip torn lines. A segment that has just been deleted has no entries."""
    with contextlib.suppress(FileNotFoundError):
        for line in disk.read_file(segment.get_file_name("index")).splitlines():
            with contextlib.suppress(*DECODE_ERRORS):
                yield _decode_entry(line)


class LogStore:
    def __init__(self, disk: Disk, now_s: float) -> None:
        """The time between two processes repays no debt, so neither a restart nor the wall clock lifts the limit."""
        self._disk = disk
        self._sizes = {key: disk.get_size(key[0].get_file_name(key[1])) or 0 for key in list_files(disk)}
        """By segment and part."""
        self._segment: Segment | None = None
        self._schema: Schema | None = None
        """Of `_segment`, once it has a header."""
        self._sequence = max((segment.sequence for segment, _ in self._sizes), default=0)
        self._time_s = now_s
        self._limit_bytes = self._burst_bytes = 0.0
        self._crash: DecisionCounts | None = None
        self.debt_bytes = 0.0
        """The written bytes that the even rate has not covered yet."""
        for segment in sorted({segment for segment, _ in self._sizes}, reverse=True):
            with contextlib.suppress(OSError):
                if entries := list(read_index(disk, segment)):
                    self.debt_bytes = entries[-1].debt_bytes + len(msgspec.json.encode(entries[-1])) + 1
                    if disk.get_size(_OPEN_MARKER) is not None:
                        last_ms = max(entry.decisions.last_ms for entry in entries)  # Counts of drops come late.
                        self._crash = DecisionCounts(last_ms, last_ms + CRASH_LOSS_MS, {CRASH: 0})
                    break

    @property
    def size_bytes(self) -> int:
        return sum(self._sizes.values())

    def apply_settings(self, settings: DecisionLogSettings, now_s: float) -> None:
        """Repay debt for the time since the last call, and delete what `settings` or the free space do not allow."""
        self._burst_bytes = BURST_SHARE * 1e6 * settings.daily_write_mb
        repaid_bytes = (1e6 * settings.daily_write_mb - self._burst_bytes) * (now_s - self._time_s) / 86400
        self.debt_bytes, self._time_s = min(max(self.debt_bytes - repaid_bytes, 0), self._burst_bytes), now_s
        if not settings.store_inputs:
            self._delete_files(key for key in self._sizes if key[1].endswith(INPUTS_SUFFIX))
        available_bytes = self.size_bytes + self._disk.get_free_bytes() - 1e6 * settings.min_free_mb
        self._limit_bytes = max(min(1e6 * settings.max_size_mb, available_bytes), 0)
        self._enforce_size_limit()

    def record_crash(self) -> None:
        """Add an entry for the time in which the previous process may have lost decisions, if it did not stop."""
        crash, self._crash = self._crash, None
        if crash:
            self.append_batch(Batch(crash), {})
            self.record_stop()

    def record_stop(self) -> None:
        self._segment = None
        self._disk.delete_file(_OPEN_MARKER)

    def select_parts(self, batch: Batch) -> dict[str, bytes]:
        """Return the parts of `batch` that the write limit admits."""
        parts: dict[str, bytes] = {}
        debt_bytes = self.debt_bytes
        for name, share in _MAX_DEBT_SHARES.items():
            if name in batch.parts:
                if (debt_bytes := debt_bytes + len(batch.parts[name])) > share * self._burst_bytes:
                    break
                parts[name] = batch.parts[name]
        return parts

    def append_batch(self, batch: Batch, parts: dict[str, bytes]) -> Iterable[str]:
        """Write the index entry of `batch`, and those of `parts` that fit. Return their names, or raise OSError."""
        segment, files = self._select_segment(batch), dict(parts)
        extents = {name: (self._sizes.get((segment, name), 0), len(data)) for name, data in parts.items()}
        if batch.schema and self._schema is None:
            files["header"], self._schema = encode_record(SegmentHeader(batch.schema), HEADER), batch.schema
        debt_bytes = self.debt_bytes + sum(map(len, files.values()))
        entry = IndexEntry(batch.decisions, batch.id_ranges, extents, int(debt_bytes))
        files["index"], is_new = msgspec.json.encode(entry) + b"\n", (segment, "index") not in self._sizes
        try:
            if debt_bytes + len(files["index"]) > self._burst_bytes:
                raise OSError(errno.EDQUOT, "decision_log.daily_write_mb is used up")
            for name, data in files.items():
                self._sizes[segment, name] = self._sizes.get((segment, name), 0) + len(data)
            self._enforce_size_limit()
            if (segment, "index") not in self._sizes:
                raise OSError(errno.ENOSPC, "decision_log.max_size_mb and min_free_mb leave no room")
            if is_new:
                self._disk.append_file(_OPEN_MARKER, b"")
            for name, data in files.items():
                if (segment, name) in self._sizes:
                    self.debt_bytes += len(data)
                    self._disk.append_file(segment.get_file_name(name), data)
        except OSError:
            self._segment = None
            for name in files if is_new else ():  # Otherwise each further attempt would leave files and sizes.
                self._sizes.pop((segment, name), None)
                with contextlib.suppress(OSError):
                    self._disk.delete_file(segment.get_file_name(name))
            raise
        return [name for name in parts if (segment, name) in self._sizes]

    def _select_segment(self, batch: Batch) -> Segment:
        size_bytes = sum(size for (segment, _), size in self._sizes.items() if segment == self._segment)
        if (
            self._segment is None
            or self._segment.hour != batch.hour
            or (batch.schema and self._schema and batch.schema != self._schema)
            or size_bytes > self._limit_bytes / _MIN_SEGMENT_COUNT
        ):
            self._sequence += 1
            self._segment, self._schema = Segment(self._sequence, batch.hour), None
        return self._segment

    def _enforce_size_limit(self) -> None:
        sizes = self._sizes
        while (is_full := self.size_bytes > self._limit_bytes) or len({key[0].hour for key in sizes}) > MAX_HOUR_COUNT:
            keys = [key for key in sizes if key[1].startswith(ORDINARY)]
            if not (is_full and sum(map(sizes.__getitem__, keys)) > ORDINARY_SIZE_SHARE * self._limit_bytes):
                keys = list(sizes)
            oldest_segment, _ = min(keys)
            self._delete_files(key for key in keys if key[0] == oldest_segment)

    def _delete_files(self, keys: Iterable[tuple[Segment, str]]) -> None:
        for segment, part in list(keys):
            if segment == self._segment:
                self._segment = None
            self._disk.delete_file(segment.get_file_name(part))
            del self._sizes[segment, part]
