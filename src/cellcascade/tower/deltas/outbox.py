"""A tower's bounded, durable queue of deltas that have no verdict yet."""

import asyncio
import contextlib
from dataclasses import dataclass
from typing import Literal

import msgspec

from cellcascade.background.jobs import run_job
from cellcascade.delta.records import Delta, DeltaContent, DeltaId
from cellcascade.delta.upload import DeltaHeader, Incarnations
from cellcascade.errors import InputError
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.disk import Disk, describe_read_errors
from cellcascade.storage.record_file import read_record, write_record

OUTBOX_DIRECTORY = "outbox"
STALL_TIMEOUT_S = 60


class OutboxRecord(msgspec.Struct, frozen=True):
    header: DeltaHeader
    hub_id: str
    payload: bytes
    format_version: Literal[1] = 1


@dataclass
class OutboxEntry:
    header: DeltaHeader
    hub_id: str
    """The only hub that may admit this delta. Hubs do not share verdicts, so another could contradict it."""
    incarnations: Incarnations | None
    """See DeltaHeader. None until the first attempt; empty if an earlier process may have made it."""
    payload_bytes_sent: int = 0
    attempt_count: int = 0


class Outbox:
    def __init__(self, context: NodeContext) -> None:
        self.entries: list[OutboxEntry] = []
        """Oldest base generation first."""
        self.read_errors: dict[str, str] = {}
        """By file name, the deltas that are not in `entries` until their files can be read."""
        self._context = context
        self._boot_id = f"{context.random.getrandbits(64):016x}"
        self._next_sequence = 0

    async def load_entries(self) -> None:
        """Add the deltas of earlier boots, and delete corrupt files."""
        for name in await asyncio.to_thread(self._context.disk.list_files, OUTBOX_DIRECTORY):
            if self._boot_id not in name:
                await self._load_entry(name)

    async def retry_unreadable_files(self) -> None:
        for name in list(self.read_errors):
            await self._load_entry(name)

    async def defer_entry(self, entry: OutboxEntry, error: OSError) -> None:
        """Keep the unreadable file of `entry` for `retry_unreadable_files`, so that it delays no other delta."""
        self.entries = [other for other in self.entries if other is not entry]
        await self._record_read_error(str(entry.header.id), error)

    async def seal_delta(self, content: DeltaContent) -> None:
        """Give `content` an ID and store it durably. Raise OSError if the disk is full."""
        delta_id = DeltaId(self._context.node_id, self._boot_id, self._next_sequence)
        self._next_sequence += 1
        context, hub_id = self._context, self._context.fleet.get_hub(self._context.node_id).id
        problem = f"writing delta {delta_id} has taken over {STALL_TIMEOUT_S} s"
        timer = asyncio.get_running_loop().call_later(STALL_TIMEOUT_S, context.set_condition, "disk_stalled", problem)
        try:
            entry, archive_error = await run_job(
                _write_entry, context.disk, context.archive, hub_id, Delta(delta_id, content)
            )
        finally:
            timer.cancel()
            context.set_condition("disk_stalled", None)
        context.set_condition("archive_failed", archive_error and f"delta {delta_id} is not archived: {archive_error}")
        if archive_error:
            context.log.emit_event("archive_failed", "warning", delta_id=str(delta_id), error=archive_error)
        self._emit_event("delta_sealed", entry, size_bytes=entry.header.payload.size_bytes)
        await self._add_entry(entry)

    async def read_payload(self, entry: OutboxEntry) -> bytes | None:
        """Return the encoded Delta, or None if its file is missing or corrupt. Raise OSError if it is unreadable."""
        return await run_job(_read_payload, self._context.disk, entry.header)

    async def remove_entry(self, entry: OutboxEntry, outcome: str, **fields: object) -> None:
        """Delete `entry` and log `delta_<outcome>`."""
        self._emit_event(f"delta_{outcome}", entry, payload_bytes_sent=entry.payload_bytes_sent, **fields)
        self.entries = [other for other in self.entries if other is not entry]
        self._context.metrics[f"deltas_{outcome}_total"] += 1
        self._context.metrics["outbox_deltas"] = len(self.entries)
        await self._delete_file(str(entry.header.id))

    async def _delete_file(self, name: str) -> None:
        with contextlib.suppress(OSError):  # The next boot finds the file again, and the hub repeats its verdict.
            await asyncio.to_thread(self._context.disk.delete_file, f"{OUTBOX_DIRECTORY}/{name}")

    def _emit_event(self, event: str, entry: OutboxEntry, **fields: object) -> None:
        header = entry.header
        self._context.log.emit_event(
            event,
            "info",
            delta_id=str(header.id),
            base_generation=header.base_generation,
            sha256=header.payload.sha256,
            **fields,
        )

    async def _add_entry(self, entry: OutboxEntry) -> None:
        self.entries = sorted([*self.entries, entry], key=lambda other: (other.header.base_generation, other.header.id))
        self._context.metrics["outbox_deltas"] = len(self.entries)
        while len(self.entries) > self._context.fleet.deltas.outbox_capacity:
            await self.remove_entry(self.entries[0], "discarded", reason="outbox_full")

    async def _load_entry(self, name: str) -> None:
        try:
            record = await asyncio.to_thread(
                read_record, self._context.disk, f"{OUTBOX_DIRECTORY}/{name}", OutboxRecord
            )
        except (OSError, InputError) as error:  # InputError: a later release wrote the file.
            await self._record_read_error(name, error)
            return
        if record is None:
            await self._discard_file(name)
        else:
            self._clear_read_error(name)
            await self._add_entry(OutboxEntry(record.header, record.hub_id, ()))

    async def _record_read_error(self, name: str, error: Exception) -> None:
        if name not in self.read_errors:
            self._context.log.emit_event("outbox_file_unreadable", "warning", name=name, error=str(error))
        self.read_errors[name] = str(error)
        self._update_condition()
        if len(self.read_errors) > self._context.fleet.deltas.outbox_capacity:
            await self._discard_file(next(iter(self.read_errors)), "outbox_full")

    def _clear_read_error(self, name: str) -> None:
        self.read_errors.pop(name, None)
        self._update_condition()

    def _update_condition(self) -> None:
        self._context.set_condition("deltas_unreadable", describe_read_errors(self.read_errors.values(), "deltas"))

    async def _discard_file(self, name: str, reason: str = "unreadable") -> None:
        self._clear_read_error(name)
        self._context.log.emit_event("delta_discarded", delta_id=name, reason=reason)
        self._context.metrics["deltas_discarded_total"] += 1
        await self._delete_file(name)


def _write_entry(disk: Disk, archive: Disk | None, hub_id: str, delta: Delta) -> tuple[OutboxEntry, str | None]:
    """Return the entry, and the archive's error if it had one."""
    payload, archive_error = msgspec.msgpack.encode(delta), None
    header = DeltaHeader(delta.id, delta.content.base_generation, compute_blob_ref(payload))
    if archive:
        try:
            archive.write_file(f"deltas/{delta.id}", payload)
        except OSError as error:
            archive_error = str(error)
    write_record(disk, _get_name(header), OutboxRecord(header, hub_id, payload))
    return OutboxEntry(header, hub_id, None), archive_error


def _read_payload(disk: Disk, header: DeltaHeader) -> bytes | None:
    record = read_record(disk, _get_name(header), OutboxRecord)
    return record.payload if record else None


def _get_name(header: DeltaHeader) -> str:
    return f"{OUTBOX_DIRECTORY}/{header.id}"
