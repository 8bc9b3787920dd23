"""A tower's durable deltas: a bounded queue of those without a verdict, and the acknowledged ones until their fold."""

import asyncio
import contextlib
from dataclasses import dataclass
from typing import Literal

import msgspec

from cellcascade.background.jobs import run_job
from cellcascade.delta.records import Delta, DeltaContent, DeltaId
from cellcascade.delta.upload import Acknowledgement, DeltaHeader, Incarnations
from cellcascade.errors import InputError
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.disk import Disk, describe_read_errors
from cellcascade.storage.record_file import read_record, write_record

OUTBOX_DIRECTORY = "outbox"
ACKNOWLEDGEMENT_DIRECTORY = "acknowledgements"
STALL_TIMEOUT_S = 60


class OutboxRecord(msgspec.Struct, frozen=True):
    header: DeltaHeader
    hub_id: str
    payload: bytes
    format_version: Literal[1] = 1


@dataclass
class OutboxEntry:
    header: DeltaHeader
    """Includes the acknowledgement, once there is one."""
    hub_id: str
    """The only hub that may judge this delta. Hubs do not share verdicts, so another could contradict it."""
    incarnations: Incarnations | None
    """See DeltaHeader. None until the first attempt; empty if an earlier process may have made it."""
    payload_bytes_sent: int = 0
    attempt_count: int = 0
    is_at_hub: bool = False
    """Whether the hub stored this acknowledged delta when the tower last asked."""
    is_acknowledgement_saved: bool = True
    is_acknowledged: bool = False
    """Whether an acknowledgement is durable. A restart loses any other, like a response that never arrived."""


class Outbox:
    def __init__(self, context: NodeContext) -> None:
        self.entries: list[OutboxEntry] = []
        """Oldest base generation first."""
        self.read_errors: dict[str, str] = {}
        """By file name, the deltas that are not in `entries` until their files can be read."""
        self._deferred_acknowledgements: dict[str, Acknowledgement | None] = {}
        """By file name, for the acknowledged deltas in `read_errors`. None if the acknowledgement is unreadable."""
        self._context = context
        self._boot_id = f"{context.random.getrandbits(64):016x}"
        self._next_sequence = 0
        self.is_loaded = False
        self._update_gauges()

    async def load_entries(self) -> None:
        """Add the deltas of earlier boots, and delete corrupt files."""
        disk = self._context.disk
        names = set(await asyncio.to_thread(disk.list_files, OUTBOX_DIRECTORY))
        for name in sorted(names.union(await asyncio.to_thread(disk.list_files, ACKNOWLEDGEMENT_DIRECTORY))):
            if self._boot_id not in name:
                await (self._load_entry(name) if name in names else self._delete_files(name))
        self.is_loaded = True
        self._update_gauges()

    def list_unsent_entries(self) -> list[OutboxEntry]:
        return [entry for entry in self.entries if not entry.is_at_hub]

    async def acknowledge_entry(self, entry: OutboxEntry, acknowledgement: Acknowledgement) -> None:
        """Keep `entry` outside the capacity from now on. The hub's `max_unfolded_per_tower` bounds such entries."""
        entry.header = msgspec.structs.replace(entry.header, acknowledgement=acknowledgement)
        entry.is_at_hub, entry.is_acknowledgement_saved = True, False
        await self.save_acknowledgements()

    async def save_acknowledgements(self) -> None:
        """An acknowledgement that the disk refuses stays in memory, and the next call retries it."""
        for entry in [entry for entry in self.entries if not entry.is_acknowledgement_saved]:
            name = f"{ACKNOWLEDGEMENT_DIRECTORY}/{entry.header.id}"
            with contextlib.suppress(OSError):
                await asyncio.to_thread(write_record, self._context.disk, name, entry.header.acknowledgement)
                entry.is_acknowledgement_saved = True
                if not entry.is_acknowledged:
                    entry.is_acknowledged = True
                    self._record_outcome(entry, "acknowledged")

    async def retry_unreadable_files(self) -> None:
        for name in list(self.read_errors):
            await self._load_entry(name)

    async def defer_entry(self, entry: OutboxEntry, error: OSError) -> None:
        """Keep the unreadable file of `entry` for `retry_unreadable_files`, so that it delays no other delta."""
        self.entries = [other for other in self.entries if other is not entry]
        if entry.header.acknowledgement:
            self._deferred_acknowledgements[str(entry.header.id)] = entry.header.acknowledgement
        await self._record_read_error(str(entry.header.id), error)

    async def seal_delta(self, content: DeltaContent, fleet_token: str | None) -> None:
        """Give `content` an ID and store it durably. Raise OSError if the disk is full."""
        delta_id = DeltaId(self._context.node_id, self._boot_id, self._next_sequence)
        self._next_sequence += 1
        context, hub_id = self._context, self._context.fleet.get_hub(self._context.node_id).id
        problem = f"writing delta {delta_id} has taken over {STALL_TIMEOUT_S} s"
        timer = asyncio.get_running_loop().call_later(STALL_TIMEOUT_S, context.set_condition, "disk_stalled", problem)
        try:
            entry, archive_error = await run_job(
                _write_entry, context.disk, context.archive, hub_id, Delta(delta_id, content), fleet_token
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
        self.entries = [other for other in self.entries if other is not entry]
        self._record_outcome(entry, outcome, **fields)
        await self._delete_files(str(entry.header.id))

    def _record_outcome(self, entry: OutboxEntry, outcome: str, **fields: object) -> None:
        self._emit_event(f"delta_{outcome}", entry, payload_bytes_sent=entry.payload_bytes_sent, **fields)
        self._context.metrics[f"deltas_{outcome}_total"] += 1
        self._update_gauges()

    def _list_undecided_entries(self) -> list[OutboxEntry]:
        return [entry for entry in self.entries if entry.header.acknowledgement is None]

    def _update_gauges(self) -> None:
        metrics, undecided_count = self._context.metrics, len(self._list_undecided_entries())
        metrics["outbox_deltas"], metrics["retained_deltas"] = undecided_count, len(self.entries) - undecided_count
        oldest_base = self.entries[0].header.base_generation if self.entries else 0
        metrics["oldest_retained_base"] = oldest_base if self.is_loaded and not self.read_errors else 1

    async def _delete_files(self, name: str) -> None:
        with contextlib.suppress(OSError):  # The next boot finds the files again, and the hub repeats its verdict.
            for directory in (OUTBOX_DIRECTORY, ACKNOWLEDGEMENT_DIRECTORY):
                await asyncio.to_thread(self._context.disk.delete_file, f"{directory}/{name}")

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
        self._update_gauges()
        while len(undecided := self._list_undecided_entries()) > self._context.fleet.deltas.outbox_capacity:
            await self.remove_entry(undecided[0], "discarded", reason="outbox_full")

    async def _load_entry(self, name: str) -> None:
        disk, acknowledgement = self._context.disk, self._deferred_acknowledgements.get(name)
        is_saved = acknowledgement is None
        try:
            if acknowledgement is None:
                path, self._deferred_acknowledgements[name] = f"{ACKNOWLEDGEMENT_DIRECTORY}/{name}", None
                acknowledgement = await asyncio.to_thread(read_record, disk, path, Acknowledgement)
            if acknowledgement:
                self._deferred_acknowledgements[name] = acknowledgement
            else:
                self._deferred_acknowledgements.pop(name, None)
            record = await asyncio.to_thread(read_record, disk, f"{OUTBOX_DIRECTORY}/{name}", OutboxRecord)
        except (OSError, InputError) as error:  # InputError: a later release wrote the file.
            await self._record_read_error(name, error)
            return
        if record is None:
            await self._discard_file(name)
        else:
            self._clear_read_error(name)
            header = msgspec.structs.replace(record.header, acknowledgement=acknowledgement)
            entry = OutboxEntry(header, record.hub_id, (), is_acknowledgement_saved=is_saved)
            entry.is_acknowledged = acknowledgement is not None
            await self._add_entry(entry)

    async def _record_read_error(self, name: str, error: Exception) -> None:
        if name not in self.read_errors:
            self._context.log.emit_event("outbox_file_unreadable", "warning", name=name, error=str(error))
        self.read_errors[name] = str(error)
        self._update_condition()
        undecided_names = [key for key in self.read_errors if key not in self._deferred_acknowledgements]
        if len(undecided_names) > self._context.fleet.deltas.outbox_capacity:
            await self._discard_file(undecided_names[0], "outbox_full")

    def _clear_read_error(self, name: str) -> None:
        self.read_errors.pop(name, None)
        self._deferred_acknowledgements.pop(name, None)
        self._update_condition()

    def _update_condition(self) -> None:
        self._update_gauges()
        self._context.set_condition("deltas_unreadable", describe_read_errors(self.read_errors.values(), "deltas"))

    async def _discard_file(self, name: str, reason: str = "unreadable") -> None:
        self._clear_read_error(name)
        self._context.log.emit_event("delta_discarded", delta_id=name, reason=reason)
        self._context.metrics["deltas_discarded_total"] += 1
        await self._delete_files(name)


def _write_entry(
    disk: Disk, archive: Disk | None, hub_id: str, delta: Delta, fleet_token: str | None
) -> tuple[OutboxEntry, str | None]:
    """Return the entry, and the archive's error if it had one."""
    payload, archive_error = msgspec.msgpack.encode(delta), None
    header = DeltaHeader(delta.id, delta.content.base_generation, compute_blob_ref(payload), fleet_token=fleet_token)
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
