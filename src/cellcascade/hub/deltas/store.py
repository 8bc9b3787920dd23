"""A hub machine's delta ledger and delta copies on its disk."""

import asyncio
import contextlib

from cellcascade.delta.records import DeltaId, parse_delta_id
from cellcascade.errors import InputError
from cellcascade.hub.deltas.coalescer import Coalescer
from cellcascade.hub.deltas.ledger import DeltaLedger, DeltaState
from cellcascade.node.context import NodeContext
from cellcascade.node.log import FailureLog
from cellcascade.storage.blob_ref import BlobRef, compute_blob_ref
from cellcascade.storage.record_file import read_record, write_record

LEDGER_NAME = "delta_ledger"
COPY_DIRECTORY = "deltas"


class DeltaStore:
    def __init__(self, context: NodeContext) -> None:
        self.ledger = DeltaLedger()
        self.copies: dict[DeltaId, BlobRef] = {}
        """The durable copies, least recently verified first."""
        self.copies_revision = 0
        self._context = context
        self._durable_revision = -1  # A loaded ledger is rewritten: its writer may have been killed before the fsync.
        self._writer = Coalescer[None, bool](lambda _: self._write_ledger())
        self._write_failures = FailureLog(context.log, "delta_ledger_write_failed")

    async def run_writer(self) -> None:
        await self._writer.run()

    async def run_scrubber(self) -> None:
        """Delete the copies of refused and folded deltas, and verify the others in turn."""
        scrubbed_revisions = None
        while True:
            await asyncio.sleep(self._context.fleet.deltas.repair_interval_s)
            if (revisions := (self.ledger.revision, self.copies_revision)) != scrubbed_revisions:
                with contextlib.suppress(OSError):
                    await self.delete_files()
                    scrubbed_revisions = revisions
            if self.copies:
                await self.read_copy(next(iter(self.copies)))
            self._context.metrics["unfolded_deltas"] = len(self.copies)

    async def load_ledger(self) -> None:
        ledger = await asyncio.to_thread(read_record, self._context.disk, LEDGER_NAME, DeltaLedger)
        self.ledger = ledger or DeltaLedger()

    async def flush_ledger(self) -> bool:
        """Make every earlier change of the ledger durable. Return False if the disk refuses the write."""
        return self.ledger.revision == self._durable_revision or await self._writer.submit_item(None)

    def get_missing_payload(self, delta_id: DeltaId) -> BlobRef | None:
        """Return the payload that this machine should hold for `delta_id` and does not."""
        payload = self.ledger.get_entry(delta_id).payload
        return None if self.copies.get(delta_id) == payload else payload

    async def write_copy(self, delta_id: DeltaId, payload: BlobRef, data: bytes) -> None:
        """Store `data`, which the caller has verified against `payload`."""
        await asyncio.to_thread(self._context.disk.write_file, f"{COPY_DIRECTORY}/{delta_id}", data)
        self._add_copy(delta_id, payload)

    async def read_copy(self, delta_id: DeltaId) -> bytes | None:
        """Return the verified copy. A corrupt one is removed from `copies`, so that it is repaired."""
        if (payload := self.copies.get(delta_id)) is None:
            return None
        data = await asyncio.to_thread(self._read_verified_file, delta_id, payload)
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
        except FileNotFoundError:
            return None

    async def adopt_files(self) -> None:
        """Add to `copies` the intact files that an earlier process left for the ledger's entries."""
        for delta_id in list(self.ledger.open_entries):
            if (payload := self.get_missing_payload(delta_id)) is None:
                continue
            data = await asyncio.to_thread(self._read_verified_file, delta_id, payload)
            if data is not None:
                # The earlier process may have been killed between its rename and the directory's fsync.
                await asyncio.to_thread(self._context.disk.sync_file, f"{COPY_DIRECTORY}/{delta_id}")
                self._add_copy(delta_id, payload)

    async def delete_files(self, include_orphans: bool = False) -> None:
        """Delete the files of refused and folded deltas.

        An orphan is a file that is not in `copies`. Only recovery may delete it, because no write is in progress then.
        """
        for name in await asyncio.to_thread(self._context.disk.list_files, COPY_DIRECTORY):
            try:
                delta_id = parse_delta_id(name)
            except InputError:
                continue
            is_closed = self.ledger.get_entry(delta_id).state in (DeltaState.REFUSED, DeltaState.FOLDED)
            if is_closed or (include_orphans and delta_id not in self.copies):
                self.copies.pop(delta_id, None)
                await asyncio.to_thread(self._context.disk.delete_file, f"{COPY_DIRECTORY}/{name}")

    def _add_copy(self, delta_id: DeltaId, payload: BlobRef) -> None:
        self.copies[delta_id] = payload
        self.copies_revision += 1
        self._context.log.emit_event("delta_stored", delta_id=str(delta_id), sha256=payload.sha256)

    async def _write_ledger(self) -> bool:
        if self.ledger.revision == self._durable_revision:
            return True
        ledger = self.ledger.copy_entries()
        try:
            await asyncio.to_thread(write_record, self._context.disk, LEDGER_NAME, ledger)
        except OSError as error:
            self._write_failures.record_failure(error)
            return False
        self._write_failures.record_success()
        self._durable_revision = ledger.revision
        return True

    def _read_verified_file(self, delta_id: DeltaId, payload: BlobRef) -> bytes | None:
        try:
            data = self._context.disk.read_file(f"{COPY_DIRECTORY}/{delta_id}")
        except OSError:
            return None
        return data if compute_blob_ref(data) == payload else None
