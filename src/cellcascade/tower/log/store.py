"""Appends batches to the files of the log, within its size limit and its daily write limit. The methods block.

A segment is the files `SEQUENCE_HOUR.*`: a header, an index with one JSON line for each batch, and one file for each
part. The index counts all of a batch's decisions, so a part that was never written, was deleted or is damaged shows as
dropped. A segment is never continued after a restart, a failed write or a deletion, so no offset is used twice.
"""

import contextlib
import errno
import re
from collections.abc import Iterable, Iterator
from operator import attrgetter
from typing import Literal, NamedTuple

import msgspec

from cellcascade.config.decision_log import DecisionLogSettings
from cellcascade.errors import DECODE_ERRORS
from cellcascade.model.schema import Schema
from cellcascade.storage.disk import Disk
from cellcascade.storage.record_file import HEADER, encode_record
from cellcascade.telemetry.decision_messages import CRASH, DAMAGED, DecisionCounts
from cellcascade.tower.log.batches import ESCALATED, HOUR_MS, INPUTS_SUFFIX, ORDINARY, RARE, Batch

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
"""A crash's entry lasts until the next start, and at least this long, because a reboot can set the clock back."""
_OPEN_MARKER = f"{DIRECTORY}/open"
"""Exists from the start of a process until its orderly stop. Release 0.5.0 leaves it empty."""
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


class _OpenMarker(msgspec.Struct, frozen=True):
    since_ms: int = 0
    """The earliest time of a decision that a crash could lose."""
    is_handed_over: bool = False
    """The writer has logged all of its decisions, but its successor already serves."""


_decode_entry = msgspec.json.Decoder(IndexEntry).decode


def list_files(disk: Disk) -> list[tuple[Segment, str]]:
    """Return the segment and the part of each file, in the order in which the segments were created."""
    matches = filter(None, map(_FILE_NAME.fullmatch, disk.list_files(DIRECTORY)))
    return sorted((Segment(int(match[1]), int(match[2])), match[3]) for match in matches)


def read_index(disk: Disk, segment: Segment) -> Iterator[IndexEntry]:
    """An entry with the count DAMAGED covers the hour if the file or a line is unreadable. A deleted file has none."""
    lines: list[bytes] = []
    try:
        lines = disk.read_file(segment.get_file_name("index")).split(b"\n")[:-1]  # The last write may be incomplete.
        is_damaged = False
    except OSError as error:
        is_damaged = not isinstance(error, FileNotFoundError)
    for line in lines:
        try:
            yield _decode_entry(line)
        except DECODE_ERRORS:
            is_damaged = True
    if is_damaged:
        yield IndexEntry(DecisionCounts(segment.hour * HOUR_MS, (segment.hour + 1) * HOUR_MS - 1, {DAMAGED: 0}))


class LogStore:
    def __init__(self, disk: Disk, now_s: float) -> None:
        """The time between two processes repays no debt, so neither a restart nor the wall clock lifts the limit."""
        self._disk = disk
        self._sizes = dict.fromkeys(list_files(disk), 0)
        """By segment and part."""
        for segment, part in self._sizes:
            with contextlib.suppress(OSError):
                self._sizes[segment, part] = disk.get_size(segment.get_file_name(part)) or 0
        self._segment: Segment | None = None
        self._schema: Schema | None = None
        """Of `_segment`, once it has a header."""
        self._sequence = max((segment.sequence for segment, _ in self._sizes), default=0)
        self._time_s = now_s
        self._limit_bytes = self._burst_bytes = 0.0
        self._last_entry: tuple[Segment, DecisionCounts] | None = None
        """Of the previous processes, the segment and the entry that ends latest in it."""
        self._is_open = False
        self.deletion_errors: dict[str, OSError] = {}
        """By file name. Such a file counts as deleted, so that it cannot stop the log, and is retried."""
        self.debt_bytes = 0.0
        """The written bytes that the even rate has not covered yet."""
        for segment in sorted({segment for segment, _ in self._sizes}, reverse=True):
            if entries := [entry for entry in read_index(disk, segment) if DAMAGED not in entry.decisions.counts]:
                self.debt_bytes = entries[-1].debt_bytes + len(msgspec.json.encode(entries[-1])) + 1
                # Counts of drops come late.
                self._last_entry = segment, max((entry.decisions for entry in entries), key=attrgetter("last_ms"))
                break

    @property
    def size_bytes(self) -> int:
        return sum(self._sizes.values())

    def apply_settings(self, settings: DecisionLogSettings, now_s: float) -> None:
        """Repay debt for the time since the last call, and delete what `settings` or the free space do not allow."""
        self._burst_bytes = BURST_SHARE * 1e6 * settings.daily_write_mb
        repaid_bytes = (1e6 * settings.daily_write_mb - self._burst_bytes) * (now_s - self._time_s) / 86400
        self.debt_bytes, self._time_s = min(max(self.debt_bytes - repaid_bytes, 0), self._burst_bytes), now_s
        for name in list(self.deletion_errors):
            self._delete_file(name)
        if not settings.store_inputs:
            self._delete_files(key for key in self._sizes if key[1].endswith(INPUTS_SUFFIX))
        available_bytes = self.size_bytes + self._disk.get_free_bytes() - 1e6 * settings.min_free_mb
        self._limit_bytes = max(min(1e6 * settings.max_size_mb, available_bytes), 0)
        self._enforce_size_limit()

    def record_start(self, start_ms: int, now_ms: int, has_predecessor: bool) -> None:
        """Once, add an entry for the time in which a crash may have lost decisions, and then write the marker."""
        if self._is_open:
            return
        if (marker := self._read_marker()) and not (marker.is_handed_over and has_predecessor):
            self._record_crash(marker.since_ms, now_ms)
        self._disk.write_file(_OPEN_MARKER, msgspec.json.encode(_OpenMarker(start_ms)))
        self._is_open = True

    def record_stop(self, handover_ms: int | None = None) -> None:
        self._segment, self._is_open = None, False
        if handover_ms is None:
            self._disk.delete_file(_OPEN_MARKER)
        else:
            self._disk.write_file(_OPEN_MARKER, msgspec.json.encode(_OpenMarker(handover_ms, is_handed_over=True)))

    def _read_marker(self) -> _OpenMarker | None:
        try:
            return msgspec.json.decode(self._disk.read_file(_OPEN_MARKER), type=_OpenMarker)
        except FileNotFoundError:
            return None
        except (OSError, *DECODE_ERRORS):
            return _OpenMarker()

    def _record_crash(self, since_ms: int, now_ms: int) -> None:
        """The entry has a segment of its own, with the part CRASH. Consecutive crashes share one."""
        segment, last = self._last_entry or (None, DecisionCounts(0, 0, {}))
        is_repeated = (segment, CRASH) in self._sizes
        first_ms = last.first_ms if is_repeated else max(since_ms, last.last_ms) or now_ms
        crash, self._segment = DecisionCounts(first_ms, max(now_ms, first_ms + CRASH_LOSS_MS), {CRASH: 0}), None
        self.append_batch(Batch(crash), {CRASH: b"\n"})
        self._last_entry, self._segment = self._segment and (self._segment, crash), None
        if is_repeated:
            self._delete_files(key for key in self._sizes if key[0] == segment)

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
            del self._sizes[segment, part]
            self._delete_file(segment.get_file_name(part))

    def _delete_file(self, name: str) -> None:
        try:
            self._disk.delete_file(name)
            self.deletion_errors.pop(name, None)
        except OSError as error:
            self.deletion_errors[name] = error
