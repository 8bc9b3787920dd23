"""A hub machine's verdict table and delta copies on its disk."""

import asyncio
import contextlib
import errno
import weakref
from collections.abc import Callable

import msgspec

from cellcascade.delta.records import Delta, DeltaId, parse_delta_id
from cellcascade.errors import InputError
from cellcascade.hub.coalescer import Coalescer
from cellcascade.hub.deltas.screening import HubScreening
from cellcascade.hub.deltas.verdicts import MAX_GENERATION, DeltaState, VerdictTable, VerdictTableV1
from cellcascade.link.rpc import RetryLaterError
from cellcascade.node.context import NodeContext
from cellcascade.node.intervals import sleep_interval
from cellcascade.node.log import FailureLog
from cellcascade.storage.blob_ref import BlobRef, compute_blob_ref
from cellcascade.storage.disk import describe_read_errors
from cellcascade.storage.record_file import read_record
from cellcascade.storage.watermarked_file import Freshness, WatermarkedFile

VERDICTS_NAME = "verdicts"
VERDICTS_V1_NAME = "delta_ledger"
COPY_DIRECTORY = "deltas"
DEFERRAL_CONDITION = "deltas_deferred"
RESERVED_GENERATION_COUNT = 1.5
"""A fold's trainable tensors, with their patches, its ledger and its receipt."""
RESERVED_BYTES_PER_VERDICT = 512
"""For the next version of the verdict table, and the delta's entry in a receipt."""


class DeltaStore:
    def __init__(self, context: NodeContext, get_generation_bytes: Callable[[], int]) -> None:
        self.verdicts = VerdictTable(first_head=MAX_GENERATION)
        self.copies: dict[DeltaId, BlobRef] = {}
        """The durable copies, least recently verified first."""
        self.copies_revision = 0
        self.read_errors: dict[DeltaId, str] = {}
        """The open deltas whose files cannot be read. They are not in `copies`, but may be intact, and are kept."""
        self.lineages: dict[DeltaId, int] = {}
        """The lineage of each delta that this process has stored and not yet deleted."""
        self.awaited_lineages: dict[str, int] = {}
        """By tower ID, the lineage of a resubmitted delta that waits until this machine stores a generation of it."""
        self.screening = HubScreening(context)
        self._context = context
        self._get_generation_bytes = get_generation_bytes
        # A snapshot of the machine restores a persistent watermark together with the table that it matches.
        watermark = context.volatile if context.has_restorable_watermark else context.watermark
        self._file = WatermarkedFile(context.disk, watermark, VERDICTS_NAME, VerdictTable, context.random)
        self._copy_locks = weakref.WeakValueDictionary[DeltaId, asyncio.Lock]()
        self._is_current = False
        self._deferred_bytes = 0
        self._durable_revision = -1  # A loaded table is rewritten: its writer may have been killed before the fsync.
        self._writer = Coalescer[None, bool](lambda _: self._write_verdicts())
        self._write_failures = FailureLog(context.log, "verdict_write_failed")

    async def run_writer(self) -> None:
        await self._writer.run()

    async def run_scrubber(self) -> None:
        """Delete the copies of refused and folded deltas, and verify the others in turn."""
        scrubbed_revisions = None
        while True:
            await sleep_interval(lambda: self._context.fleet.deltas.repair_interval_s)
            await self._retry_unreadable_files()
            if (revisions := (self.verdicts.revision, self.copies_revision)) != scrubbed_revisions:
                with contextlib.suppress(OSError):
                    if await self.delete_files():
                        scrubbed_revisions = revisions
            if self.copies:
                await self.read_copy(next(iter(self.copies)))
            if DEFERRAL_CONDITION in self._context.conditions:
                with contextlib.suppress(OSError):
                    await self.check_free_space(self._deferred_bytes)
            self._context.metrics["unfolded_deltas"] = len(self.copies)

    async def _retry_unreadable_files(self) -> None:
        for delta_id in list(self.read_errors):
            await self._adopt_file(delta_id)
        self._context.set_condition("deltas_unreadable", describe_read_errors(self.read_errors.values(), "deltas"))

    async def load_verdicts(self) -> None:
        """Raise OSError if the table cannot be read."""
        verdicts = await asyncio.to_thread(self._file.read_record)
        if verdicts is None:
            old = await asyncio.to_thread(read_record, self._context.disk, VERDICTS_V1_NAME, VerdictTableV1)
            verdicts = old.migrate_table() if old else VerdictTable()
        self.verdicts, self._is_current = verdicts, self.has_watermark()
        if not self._is_current:
            verdicts.first_head = MAX_GENERATION  # A peer that has lost nothing, or the core's head, lowers it.

    def has_watermark(self) -> bool:
        """Return whether a restarted process would take the stored table as current."""
        return self._file.freshness is Freshness.CURRENT

    async def set_watermark(self) -> None:
        """Cover this and every later version of `verdicts` with the watermark."""
        self._is_current = True
        self.verdicts.revision += 1
        if not await self.flush_verdicts():
            raise RetryLaterError("the verdict table or its watermark cannot be written")

    async def flush_verdicts(self) -> bool:
        """Make every earlier change of `verdicts` durable. Return False if the disk refuses the write."""
        return self.verdicts.revision == self._durable_revision or await self._writer.submit_item(None)

    def get_missing_payload(self, delta_id: DeltaId) -> BlobRef | None:
        """Return the payload that this machine should hold for `delta_id` and does not."""
        payload = self.verdicts.get_entry(delta_id).payload
        return None if self.copies.get(delta_id) == payload else payload

    async def check_free_space(self, size_bytes: int) -> None:
        """Raise OSError unless a copy of `size_bytes` leaves room for the fold that frees the deltas."""
        reserve_bytes = int(RESERVED_GENERATION_COUNT * self._get_generation_bytes())
        reserve_bytes += RESERVED_BYTES_PER_VERDICT * len(self.verdicts.open_entries)
        free_bytes, problem = await asyncio.to_thread(self._context.disk.get_free_bytes), None
        if free_bytes < size_bytes + reserve_bytes:
            self._deferred_bytes = size_bytes
            problem = f"new deltas wait: the disk has {free_bytes:,} bytes free, and their fold needs {reserve_bytes:,}"
        self._context.set_condition(DEFERRAL_CONDITION, problem)
        if problem:
            raise OSError(errno.ENOSPC, problem)

    async def write_copy(self, delta_id: DeltaId, payload: BlobRef, data: bytes) -> None:
        """Store `data`, which the caller has verified against `payload`."""
        async with self._copy_locks.setdefault(delta_id, asyncio.Lock()):
            await self.check_free_space(payload.size_bytes)
            await asyncio.to_thread(self._context.disk.write_file, f"{COPY_DIRECTORY}/{delta_id}", data)
            self._add_copy(delta_id, payload, data)
        self.screening.screen_delta(data)  # So that it also sees the deltas that a peer admitted.

    async def read_copy(self, delta_id: DeltaId) -> bytes | None:
        """Return the verified copy. A corrupt or unreadable one is removed from `copies`, so that it is repaired."""
        if (payload := self.copies.get(delta_id)) is None:
            return None
        try:
            data = await asyncio.to_thread(self._read_verified_file, delta_id, payload)
        except OSError as error:
            self._record_read_error(delta_id, error)
            return None
        if self.copies.get(delta_id) == payload:
            del self.copies[delta_id]
            if data is None:
                self.copies_revision += 1
                self._context.log.emit_event("delta_copy_corrupt", "warning", delta_id=str(delta_id))
            else:
                self.copies[delta_id] = payload
        return data

    async def read_chunk(self, delta_id: DeltaId, offset: int, length: int) -> bytes | None:
        """Return part of a copy without verifying it, or None if there is no copy."""
        try:
            return await asyncio.to_thread(self._context.disk.read_file, f"{COPY_DIRECTORY}/{delta_id}", offset, length)
        except OSError:
            await self.read_copy(delta_id)  # This classifies the error.
            return None

    async def adopt_files(self) -> None:
        """Add to `copies` the intact files that an earlier process left for the open entries."""
        for delta_id in list(self.verdicts.open_entries):
            await self._adopt_file(delta_id)

    async def _adopt_file(self, delta_id: DeltaId) -> None:
        async with self._copy_locks.setdefault(delta_id, asyncio.Lock()):
            try:
                payload = self.get_missing_payload(delta_id)
                if payload and (data := await asyncio.to_thread(self._read_verified_file, delta_id, payload)):
                    # The earlier process may have been killed between its rename and the directory's fsync.
                    await asyncio.to_thread(self._context.disk.sync_file, f"{COPY_DIRECTORY}/{delta_id}")
                    self._add_copy(delta_id, payload, data)
                self.read_errors.pop(delta_id, None)
            except OSError as error:
                self._record_read_error(delta_id, error)

    def _record_read_error(self, delta_id: DeltaId, error: OSError) -> None:
        if delta_id not in self.read_errors:
            self._context.log.emit_event("delta_copy_unreadable", "warning", delta_id=str(delta_id), error=str(error))
        self.read_errors[delta_id] = str(error)
        if self.copies.pop(delta_id, None):
            self.copies_revision += 1

    async def delete_files(self, include_orphans: bool = False) -> bool:
        """Delete the files of refused, folded and expired deltas. Return False if the disk kept one.

        An orphan is a file that is in neither `copies` nor `read_errors`. Recovery deletes it after `adopt_files`.
        """
        is_complete = True
        for name in await asyncio.to_thread(self._context.disk.list_files, COPY_DIRECTORY):
            try:
                delta_id = parse_delta_id(name)
            except InputError:
                continue
            async with self._copy_locks.setdefault(delta_id, asyncio.Lock()):
                state = self.verdicts.get_entry(delta_id).state
                is_obsolete = (
                    self._is_current if state is DeltaState.UNKNOWN else delta_id not in self.verdicts.open_entries
                )
                if is_obsolete or (
                    include_orphans and delta_id not in self.copies and delta_id not in self.read_errors
                ):
                    self.copies.pop(delta_id, None)
                    self.lineages.pop(delta_id, None)
                    try:
                        await asyncio.to_thread(self._context.disk.delete_file, f"{COPY_DIRECTORY}/{name}")
                    except OSError:
                        is_complete = False
        return is_complete

    def _add_copy(self, delta_id: DeltaId, payload: BlobRef, data: bytes) -> None:
        self.copies[delta_id] = payload
        self.read_errors.pop(delta_id, None)
        self.lineages[delta_id] = msgspec.msgpack.decode(data, type=Delta).content.lineage
        self.copies_revision += 1
        self._context.log.emit_event("delta_stored", delta_id=str(delta_id), sha256=payload.sha256)

    async def _write_verdicts(self) -> bool:
        if self.verdicts.revision == self._durable_revision:
            return True
        verdicts = self.verdicts.copy_entries()
        try:
            await asyncio.to_thread(self._file.write_record, verdicts, self._is_current)
        except OSError as error:
            self._write_failures.record_failure(error)
            if self.has_watermark():  # A recovering peer may read the votes that are only in memory.
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(self._file.clear_watermark)
            return False
        self._write_failures.record_success()
        self._durable_revision = verdicts.revision
        return True

    def _read_verified_file(self, delta_id: DeltaId, payload: BlobRef) -> bytes | None:
        """Return None if the file is missing or corrupt. Raise OSError if it cannot be read."""
        try:
            data = self._context.disk.read_file(f"{COPY_DIRECTORY}/{delta_id}")
        except FileNotFoundError:
            return None
        return data if compute_blob_ref(data) == payload else None
