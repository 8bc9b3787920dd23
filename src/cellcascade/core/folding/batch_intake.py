"""Receives the hubs' batches, rejects those that overlap, and adds each of the others to the open round's sum."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterable, Sequence
from dataclasses import dataclass, field

import msgspec

from cellcascade.core.fleet_status import FleetStatus
from cellcascade.core.folding.delta_reports import DeltaReports
from cellcascade.core.folding.outlier_refusals import OutlierRefusals
from cellcascade.core.folding.refused_batches import RefusedBatches
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.delta.merge import BatchSum, parse_total
from cellcascade.delta.messages import OFFER_BATCH, SUBMIT_BATCH, BatchHeader, BatchOffer, Overlap
from cellcascade.delta.records import Batch, DeltaId, ReceiptEntry
from cellcascade.errors import InputError
from cellcascade.generation.operator_messages import DeltaReport
from cellcascade.link.rpc import Peer, RetryLaterError, Router
from cellcascade.link.upload import UploadChunk, UploadProgress
from cellcascade.model.format.tensors import decode_spec
from cellcascade.model.spec import ModelSpec
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import BlobRef, compute_blob_ref

MAX_ROUND_DELTA_COUNT = 200_000
MAX_BATCHES_IN_MEMORY = 6
MAX_BATCH_OVERHEAD_BYTES = 16 << 20
"""Allowance for a batch's entries and samples, besides 8 bytes for each parameter."""


@dataclass
class Round:
    """The batches for one generation. A round exists only in memory: if it is lost, hubs submit its deltas again."""

    lineage: int
    batch_sum: BatchSum
    first_head: int
    """The head when the round opened. No generation up to it has folded any of `entries`."""
    entries: dict[DeltaId, ReceiptEntry] = field(default_factory=dict)


class _MappedBatch(Batch, frozen=True):
    """Decodes the sum as a view of the spool file. A copy would hold the interpreter lock for tens of milliseconds."""

    total: memoryview  # type: ignore[assignment]


@dataclass
class _Upload:
    """One machine's current batch. Its chunks are spooled to disk, so that memory does not grow with the hub count."""

    batch: BlobRef | None = None
    size_bytes: int = 0
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)


class BatchIntake:
    def __init__(
        self,
        context: NodeContext,
        router: Router,
        replica: Replica,
        leadership: Leadership,
        status: FleetStatus,
        outliers: OutlierRefusals,
    ) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        self._outliers = outliers
        self._open_rounds: dict[int, Round] = {}
        """By lineage, oldest round first."""
        self._closed_round: Round | None = None
        self._round_lock = asyncio.Lock()
        self._memory_slots = asyncio.Semaphore(MAX_BATCHES_IN_MEMORY)
        self._refused_batches = RefusedBatches(context)
        self._uploads: dict[str, _Upload] = {}
        self._pending_ids: dict[BlobRef, set[DeltaId]] = {}
        """By receipt, the deltas of the pending folds."""
        self.reports = DeltaReports(context, status)
        router.add_handler(OFFER_BATCH, self._handle_offer)
        router.add_handler(SUBMIT_BATCH, self._handle_chunk)

    def count_queued_deltas(self) -> int:
        return sum(len(round_.entries) for round_ in self._list_rounds())

    def list_queued_samples(self) -> list[bytes]:
        return [sample for round_ in self._list_rounds() for sample in round_.batch_sum.sample_set.samples]

    def report_unfolded_delta(self, delta_id: DeltaId) -> DeltaReport:
        for round_ in self._list_rounds():
            if entry := round_.entries.get(delta_id):
                return DeltaReport("queued", entry=entry, machine_ids=entry.machine_ids)
        return self.reports.build_report(delta_id)

    async def select_pending_deltas(self, snapshot: Snapshot, folded_ids: Iterable[DeltaId]) -> set[DeltaId]:
        """Return those of `folded_ids` whose fold may not be final. A fold that was read back has unknown ancestors."""
        numbers = snapshot.state.release.pending_folds
        if any(number < snapshot.state.min_generation for number in numbers):
            return set(folded_ids)
        pending_ids = {}
        for manifest in (snapshot.manifests[number] for number in numbers):
            if (delta_ids := self._pending_ids.get(manifest.receipt)) is None:
                delta_ids = {entry.id for entry in (await self._replica.read_receipt(manifest)).entries}
            pending_ids[manifest.receipt] = delta_ids
        self._pending_ids = pending_ids
        return {key for key in folded_ids if any(key in delta_ids for delta_ids in pending_ids.values())}

    def list_lineages(self) -> list[int]:
        return list(self._open_rounds)

    def is_round_full(self, lineage: int) -> bool:
        return lineage in self._open_rounds and len(self._open_rounds[lineage].entries) >= MAX_ROUND_DELTA_COUNT

    async def discard_rounds(self) -> None:
        self._refused_batches.clear_refusals()
        async with self._change_rounds():
            self._open_rounds.clear()

    @contextlib.asynccontextmanager
    async def close_round(self, lineage: int) -> AsyncIterator[Round | None]:
        """Yield the open round of `lineage`. Its deltas count as queued until the block ends."""
        async with self._change_rounds():
            closed_round = self._closed_round = self._open_rounds.pop(lineage, None)
        try:
            yield closed_round
        finally:
            self._closed_round = None

    @contextlib.asynccontextmanager
    async def _change_rounds(self) -> AsyncIterator[None]:
        async with self._round_lock:
            try:
                yield
            finally:
                explanation = f"a round has reached {MAX_ROUND_DELTA_COUNT:,} deltas; hubs keep others until its fold"
                is_full = any(map(self.is_round_full, self._open_rounds))
                self._context.set_condition("round_full", explanation if is_full else None)

    def _list_rounds(self) -> list[Round]:
        return [round_ for round_ in (*self._open_rounds.values(), self._closed_round) if round_ is not None]

    def _find_overlap(self, delta_ids: Sequence[DeltaId]) -> Overlap:
        overlap, ledger, rounds = Overlap(), self._replica.snapshot.ledger, self._list_rounds()
        for delta_id in delta_ids:
            if delta_id in ledger:
                overlap.folded.append(delta_id)
            elif any(delta_id in round_.entries for round_ in rounds):
                overlap.queued.append(delta_id)
        return overlap

    async def _fence_other_site(self) -> None:
        """Make a former leader's unfinished commit fail, or read its result, before a hub resubmits its deltas."""
        self._leadership.check_can_commit()
        if self._replica.snapshot.state.collector_id != (node_id := self._context.node_id):
            async with self._change_rounds():
                if self._replica.snapshot.state.collector_id != node_id:
                    base = await self._replica.read_snapshot()
                    self._open_rounds.clear()
                    await self._replica.commit_state(base, msgspec.structs.replace(base.state, collector_id=node_id))

    async def _handle_offer(self, peer: Peer, offer: BatchOffer) -> Overlap:
        await self._outliers.store_refusals(offer.refusals)
        outliers = [] if offer.holder_ids else await self._outliers.list_refusals(offer.delta_ids)
        await self._fence_other_site()
        overlap = self._find_overlap(offer.delta_ids)
        known_ids = {*overlap.folded, *overlap.queued}
        snapshot = self._replica.snapshot
        release, ledger = snapshot.state.release, snapshot.ledger
        for delta_id, holder_ids in zip(offer.delta_ids, offer.holder_ids, strict=False):
            if delta_id not in known_ids:
                self.reports.add_offer(delta_id, holder_ids, release.head)
        for refusal in offer.refusals:
            self.reports.add_refusal(refusal)
        pending_ids = await self.select_pending_deltas(snapshot, overlap.folded)
        folded_ids = [delta_id for delta_id in overlap.folded if delta_id not in pending_ids]
        queued_ids = overlap.queued + [delta_id for delta_id in overlap.folded if delta_id in pending_ids]
        horizons = {hub_id: ledger.get_horizon(hub_id) for hub_id in offer.origin_hub_ids}
        is_complete = snapshot.state.get_read_back() is None
        refusals = list(dict.fromkeys((*self.reports.list_refusals(offer.delta_ids), *outliers)))
        saved_ids = [] if offer.holder_ids else self.reports.list_saved_ids(offer.delta_ids)
        required = release.list_required_generations()
        return Overlap(folded_ids, queued_ids, required, horizons, is_complete, refusals, saved_ids)

    async def _handle_chunk(self, peer: Peer, chunk: UploadChunk[BatchHeader]) -> UploadProgress[Overlap]:
        self._leadership.check_can_commit()
        with self._refused_batches.count_refusals(hub_id := self._context.fleet.get_hub(peer.node_id).id):
            progress = await self._store_chunk(peer, chunk)
        if progress.result is not None:
            self._refused_batches.clear_refusals(hub_id)
        return progress

    async def _store_chunk(self, peer: Peer, chunk: UploadChunk[BatchHeader]) -> UploadProgress[Overlap]:
        disk, name = self._context.disk, f"batches/{peer.node_id}"
        upload = self._uploads.setdefault(peer.node_id, _Upload())
        async with upload.lock:
            if upload.batch != chunk.header.batch:
                await self._check_batch_size(chunk.header.batch.size_bytes)
                upload.batch, upload.size_bytes = chunk.header.batch, 0
            if chunk.offset != upload.size_bytes:
                return UploadProgress(upload.size_bytes)
            upload.batch = None  # Any failure from here on restarts the upload.
            with self._leadership.resign_on_disk_error():
                if chunk.offset == 0:
                    await asyncio.to_thread(disk.delete_file, name)
                await asyncio.to_thread(disk.append_file, name, chunk.data)
            upload.size_bytes += len(chunk.data)
            if upload.size_bytes < chunk.header.batch.size_bytes:
                upload.batch = chunk.header.batch
                return UploadProgress(upload.size_bytes)
            try:
                async with self._memory_slots:
                    loading = asyncio.to_thread(self._load_batch, name, chunk.header.batch, peer.node_id)
                    return UploadProgress(result=await self._add_batch(await loading, chunk.header.horizon))
            finally:  # The file is unmapped by now, so its pages are freed here and not in the event loop's thread.
                await asyncio.to_thread(disk.delete_file, name)

    async def _check_batch_size(self, size_bytes: int) -> None:
        specs = [await self._read_tower_spec(lineage) for lineage in self._replica.snapshot.find_lineage_heads()]
        parameter_count = max((spec.parameter_count for spec in specs), default=0)
        if size_bytes > (limit_bytes := 8 * parameter_count + MAX_BATCH_OVERHEAD_BYTES):
            raise InputError(f"the batch has {size_bytes} bytes; the limit for the tower models is {limit_bytes}")

    async def _read_tower_spec(self, lineage: int) -> ModelSpec:
        snapshot = self._replica.snapshot
        if (number := snapshot.find_lineage_heads().get(lineage)) is None:
            raise RetryLaterError(f"the core holds no generation of lineage {lineage} yet")
        return decode_spec(await self._replica.blobs.read_blob(snapshot.manifests[number].tower.spec))

    def _load_batch(self, name: str, ref: BlobRef, machine_id: str) -> Batch:
        data = self._context.disk.map_file(name)
        if compute_blob_ref(data) != ref:
            raise RetryLaterError(f"the {len(data)} bytes received for batch {ref.sha256} have a different hash")
        try:
            batch = msgspec.msgpack.decode(data, type=_MappedBatch)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise InputError(f"invalid batch: {error}") from error
        if len({entry.id for entry in batch.entries}) != len(batch.entries):
            raise InputError("the batch lists a delta twice")
        hub_id = self._context.fleet.get_hub(machine_id).id
        if any(entry.hub_id != hub_id and machine_id not in entry.machine_ids for entry in batch.entries):
            raise InputError(f"{machine_id} may submit only the deltas of hub {hub_id}, and those that it stores")
        return batch

    async def _add_batch(self, batch: Batch, horizon: int) -> Overlap:
        await self._fence_other_site()
        spec = await self._read_tower_spec(batch.lineage)
        total = await asyncio.to_thread(parse_total, batch, spec.parameter_count)  # Only the addition needs the lock.
        async with self._change_rounds():
            snapshot = self._replica.snapshot
            if any(horizon < snapshot.ledger.get_horizon(entry.hub_id) for entry in batch.entries):
                raise RetryLaterError(f"the ledger has forgotten deltas above the batch's horizon, {horizon}")
            overlap = self._find_overlap([entry.id for entry in batch.entries])
            if overlap.folded or overlap.queued:
                self._context.metrics["batches_total:overlapping"] += 1
                return overlap
            round_ = self._open_rounds.get(batch.lineage)
            if round_ is None:
                round_ = Round(batch.lineage, BatchSum(spec, batch.lineage), snapshot.state.release.head)
            if self.is_round_full(batch.lineage):
                raise RetryLaterError(f"the round is full: it holds {len(round_.entries)} deltas")
            try:
                await asyncio.to_thread(round_.batch_sum.add_batch, batch, total)
            except asyncio.CancelledError:
                self._open_rounds.pop(batch.lineage, None)  # The thread still modifies the sum.
                raise
            if batch.entries:
                self._open_rounds[batch.lineage] = round_
            for entry in batch.entries:
                round_.entries[entry.id] = entry
                self.reports.remove_entry(entry.id)
            self._context.metrics["batches_total:accepted"] += 1
            return overlap
