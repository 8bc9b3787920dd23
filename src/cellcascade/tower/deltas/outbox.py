"""A tower's bounded, durable queue of deltas that have no verdict yet."""

import asyncio
from dataclasses import dataclass
from typing import Literal

import msgspec

from cellcascade.background.jobs import run_job
from cellcascade.delta.records import Delta, DeltaContent, DeltaId
from cellcascade.delta.upload import DeltaHeader, Incarnations
from cellcascade.errors import InputError
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.disk import Disk
from cellcascade.storage.record_file import read_record, write_record

OUTBOX_DIRECTORY = "outbox"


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
        self._context = context
        self._boot_id = f"{context.random.getrandbits(64):016x}"
        self._next_sequence = 0

    async def load_entries(self) -> None:
        """Add the deltas of earlier boots, and delete unreadable files."""
        for entry in await asyncio.to_thread(self._read_entries):
            await self._add_entry(entry)

    async def seal_delta(self, content: DeltaContent) -> None:
        """Give `content` an ID and store it durably. Raise OSError if the disk is full."""
        delta_id = DeltaId(self._context.node_id, self._boot_id, self._next_sequence)
        self._next_sequence += 1
        context, hub_id = self._context, self._context.fleet.get_hub(self._context.node_id).id
        entry = await run_job(_write_entry, context.disk, context.archive, hub_id, Delta(delta_id, content))
        self._emit_event("delta_sealed", entry, size_bytes=entry.header.payload.size_bytes)
        await self._add_entry(entry)

    async def read_payload(self, entry: OutboxEntry) -> bytes | None:
        """Return the encoded Delta, or None if its file is missing or corrupt."""
        return await run_job(_read_payload, self._context.disk, entry.header)

    async def remove_entry(self, entry: OutboxEntry, outcome: str, **fields: object) -> None:
        """Delete `entry` and log `delta_<outcome>`."""
        self._emit_event(f"delta_{outcome}", entry, payload_bytes_sent=entry.payload_bytes_sent, **fields)
        self.entries = [other for other in self.entries if other is not entry]
        self._context.metrics[f"deltas_{outcome}_total"] += 1
        self._context.metrics["outbox_deltas"] = len(self.entries)
        await asyncio.to_thread(self._context.disk.delete_file, _get_name(entry.header))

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

    def _read_entries(self) -> list[OutboxEntry]:
        disk = self._context.disk
        entries = []
        for name in disk.list_files(OUTBOX_DIRECTORY):
            try:
                record = read_record(disk, f"{OUTBOX_DIRECTORY}/{name}", OutboxRecord)
            except InputError:  # A later release wrote the file.
                record = None
            if record is None:
                self._context.log.emit_event("outbox_file_unreadable", "warning", name=name)
                disk.delete_file(f"{OUTBOX_DIRECTORY}/{name}")
            elif record.header.id.boot_id != self._boot_id:
                entries.append(OutboxEntry(record.header, record.hub_id, ()))
        return entries


def _write_entry(disk: Disk, archive: Disk | None, hub_id: str, delta: Delta) -> OutboxEntry:
    payload = msgspec.msgpack.encode(delta)
    header = DeltaHeader(delta.id, delta.content.base_generation, compute_blob_ref(payload))
    if archive:
        archive.write_file(f"deltas/{delta.id}", payload)
    write_record(disk, _get_name(header), OutboxRecord(header, hub_id, payload))
    return OutboxEntry(header, hub_id, None)


def _read_payload(disk: Disk, header: DeltaHeader) -> bytes | None:
    record = read_record(disk, _get_name(header), OutboxRecord)
    return record.payload if record else None


def _get_name(header: DeltaHeader) -> str:
    return f"{OUTBOX_DIRECTORY}/{header.id}"
