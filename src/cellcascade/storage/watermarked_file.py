"""A record file whose watermark, on another device, proves that the file was not restored from an older copy."""

from enum import IntEnum
from random import Random
from typing import Generic, Literal

import msgspec

from cellcascade.errors import InputError
from cellcascade.storage.disk import Disk
from cellcascade.storage.record_file import RecordT, read_dispensable_record, read_record, write_record


class Freshness(IntEnum):
    OUTDATED = 0
    """The record is missing or corrupt, or its watermark names a later write."""
    UNKNOWN = 1
    """The record has no watermark, for example after a reboot."""
    CURRENT = 2


class _StampedRecord(msgspec.Struct, frozen=True):
    stamps: tuple[int, ...]
    """The watermarks for which the record is current: its own, and its predecessor's in case of a crash in between."""
    record: msgspec.Raw
    format_version: Literal[1] = 1


class WatermarkedFile(Generic[RecordT]):
    """Methods block, and must not run concurrently. Stamps are random, because a restored counter would repeat."""

    def __init__(self, disk: Disk, watermark: Disk, name: str, record_type: type[RecordT], random: Random) -> None:
        self.freshness = Freshness.OUTDATED
        self._disk = disk
        self._watermark = watermark
        self._name = name
        self._watermark_name = f"{name}.stamp"
        self._record_type = record_type
        self._random = random
        self._stamp = 0
        self._stored_stamp = 0
        """The stamp of the record in the file. After an interrupted write, `_stamp` is its predecessor's."""

    def read_record(self) -> RecordT | None:
        """Set `freshness`, and return the record as `record_file.read_record` does."""
        if (stamped := read_record(self._disk, self._name, _StampedRecord)) is None:
            return None
        if (stamp := read_dispensable_record(self._watermark, self._watermark_name, int)) is None:
            self.freshness = Freshness.UNKNOWN
        elif stamp in stamped.stamps:
            self.freshness, self._stamp = Freshness.CURRENT, stamp
        self._stored_stamp = stamped.stamps[0]
        try:
            return msgspec.msgpack.decode(stamped.record, type=self._record_type)
        except msgspec.DecodeError as error:
            raise InputError(f"{self._name} has a format that this release cannot read: {error}") from error

    def write_record(self, record: RecordT, is_current: bool) -> None:
        """Store `record` durably. With `is_current`, the caller states that it covers all that the node confirmed."""
        stamp = self._random.getrandbits(63)
        stamps = (stamp, self._stamp) if is_current and self.freshness is Freshness.CURRENT else (stamp,)
        write_record(self._disk, self._name, _StampedRecord(stamps, msgspec.Raw(msgspec.msgpack.encode(record))))
        self._stored_stamp = stamp
        if is_current:
            write_record(self._watermark, self._watermark_name, stamp)
            self.freshness, self._stamp = Freshness.CURRENT, stamp

    def sync_record(self) -> None:
        """Make the stored CURRENT record durable, without using space on its disk."""
        self._disk.sync_file(self._name)
        if self._stamp == self._stored_stamp:
            self._watermark.sync_file(self._watermark_name)
        else:  # Its writer was killed before it wrote the watermark.
            write_record(self._watermark, self._watermark_name, self._stored_stamp)
            self._stamp = self._stored_stamp

    def clear_watermark(self) -> None:
        """Make the stored record count as UNKNOWN after a restart."""
        self._watermark.write_file(self._watermark_name, b"")
        self.freshness = Freshness.UNKNOWN
