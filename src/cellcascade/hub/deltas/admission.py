"""Receives deltas from towers: limits concurrent uploads, judges staleness, validates payloads and votes."""

import asyncio
from collections import deque
from dataclasses import dataclass, field

import msgspec

from cellcascade.delta.content import validate_delta
from cellcascade.delta.records import MAX_STALENESS, Delta, DeltaId, Refusal, RefusalReason
from cellcascade.delta.upload import UPLOAD_DELTA, DeltaHeader, UploadChunk, UploadStatus
from cellcascade.errors import InputError
from cellcascade.generation.view import GenerationView
from cellcascade.hub.deltas.ledger import DeltaState, LedgerEntry
from cellcascade.hub.deltas.replica import DeltaReplica
from cellcascade.hub.deltas.store import DeltaStore
from cellcascade.hub.topology import check_hub_member
from cellcascade.link.rpc import Peer, RejectedError, RetryLaterError, Router
from cellcascade.model.spec import ModelSpec
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import compute_blob_ref


@dataclass
class Upload:
    """An admitted delta whose payload is arriving."""

    header: DeltaHeader
    lineage: int
    spec: ModelSpec | None = None
    """The tower spec to validate against; None if a machine has already validated this payload."""
    last_chunk_s: float = 0.0
    data: bytearray = field(default_factory=bytearray)


def judge_base(base_generation: int, head: int, view: GenerationView, period_s: float) -> RefusalReason | None:
    """Return why a new delta on `base_generation` is refused, or None. Raise RetryLaterError if that is uncertain."""
    if head - base_generation > MAX_STALENESS:
        return RefusalReason.STALE
    base_manifest, released = view.get_manifest(base_generation), view.get_manifest(view.get_released())
    if not view.is_caught_up() or base_manifest is None or released is None:
        raise RetryLaterError(f"the hub has not learned generation {base_generation} and the head from the core")
    if view.is_rolled_back(base_generation):
        return RefusalReason.ROLLED_BACK
    if base_generation < released.number and base_manifest.lineage != released.lineage:
        return RefusalReason.REPLACED
    if view.get_head() - base_generation + view.get_core_contact_age_s() / period_s >= MAX_STALENESS + 1:
        raise RetryLaterError(f"base generation {base_generation} may be stale: the hub has no contact with the core")
    return None


def check_payload(upload: Upload, data: bytes) -> None:
    """Raise RejectedError if `data` is not the payload that the header names, and InputError if it is invalid."""
    header = upload.header
    if compute_blob_ref(data) != header.payload:
        raise RejectedError(f"the payload of {header.id} does not have SHA-256 {header.payload.sha256}")
    if upload.spec is None:
        return
    try:
        delta = msgspec.msgpack.decode(data, type=Delta)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"malformed delta: {error}") from error
    actual = (delta.id, delta.content.base_generation, delta.content.lineage)
    if actual != (expected := (header.id, header.base_generation, upload.lineage)):
        raise InputError(f"the ID, base generation and lineage are {actual}; expected {expected}")
    validate_delta(delta.content, upload.spec)


class DeltaAdmission:
    def __init__(
        self,
        context: NodeContext,
        router: Router,
        view: GenerationView,
        store: DeltaStore,
        replica: DeltaReplica,
        refusals: deque[Refusal],
    ) -> None:
        self._context = context
        self._view = view
        self._store = store
        self._replica = replica
        self._refusals = refusals
        self._uploads: dict[str, Upload] = {}
        """By tower ID."""
        self._calling_tower_ids: set[str] = set()
        router.add_handler(UPLOAD_DELTA, self._handle_chunk)

    async def _handle_chunk(self, peer: Peer, chunk: UploadChunk) -> UploadStatus:
        tower_id = peer.node_id
        check_hub_member(self._context, peer)
        if chunk.header.id.tower_id != tower_id:
            raise RejectedError(f"{tower_id} may not upload delta {chunk.header.id}")
        if not self._replica.recovered.is_set():
            raise RetryLaterError(f"{self._context.node_id} is recovering and must read both of its peers")
        if tower_id in self._calling_tower_ids:
            raise RetryLaterError(f"an earlier call of {tower_id} is in progress")
        self._drop_idle_uploads()
        self._calling_tower_ids.add(tower_id)
        status = None
        try:
            status = await self._process_chunk(chunk)
            return status
        finally:
            self._calling_tower_ids.remove(tower_id)
            if status is None or status.next_offset is None:
                self._uploads.pop(tower_id, None)

    async def _process_chunk(self, chunk: UploadChunk) -> UploadStatus:
        upload = self._uploads.get(chunk.header.id.tower_id)
        if upload is None or upload.header != chunk.header:
            upload = await self._admit_delta(chunk.header)
        if upload is not None:
            if chunk.offset == len(upload.data):
                upload.data += chunk.data
            if len(upload.data) < upload.header.payload.size_bytes:
                upload.last_chunk_s = asyncio.get_running_loop().time()
                return UploadStatus(next_offset=len(upload.data))
            await self._vote_on_payload(upload)
        return await self._finalize_verdict(chunk.header.id)

    def _drop_idle_uploads(self) -> None:
        oldest_s = asyncio.get_running_loop().time() - self._context.fleet.deltas.upload_idle_timeout_s
        self._uploads = {
            tower_id: upload
            for tower_id, upload in self._uploads.items()
            if upload.last_chunk_s > oldest_s or tower_id in self._calling_tower_ids
        }

    def _start_upload(self, header: DeltaHeader, lineage: int = 0) -> Upload:
        settings, tower_id = self._context.fleet.deltas, header.id.tower_id
        self._uploads.pop(tower_id, None)
        if settings.admission_control and len(self._uploads) >= settings.max_concurrent_uploads:
            self._context.metrics["uploads_deferred_total"] += 1
            raise RetryLaterError(f"{self._context.node_id} is serving {len(self._uploads)} uploads")
        self._uploads[tower_id] = Upload(header, lineage)
        return self._uploads[tower_id]

    def _check_id_reuse(self, header: DeltaHeader) -> None:
        if self._store.ledger.get_entry(header.id).payload not in (None, header.payload):
            raise RejectedError(f"delta ID {header.id} was already used for another payload")

    async def _admit_delta(self, header: DeltaHeader) -> Upload | None:
        """Return an upload if this machine needs the payload, or None if it has voted without it."""
        head = await self._replica.refresh_delta(header.id)
        self._check_id_reuse(header)
        if self._store.ledger.get_entry(header.id).state is not DeltaState.UNKNOWN:
            return self._start_upload(header) if self._store.get_missing_payload(header.id) else None
        fleet = self._context.fleet
        reason = judge_base(header.base_generation, head, self._view, fleet.release.generation_period_s)
        if reason or header.payload.size_bytes > fleet.deltas.max_delta_bytes:
            self._vote_to_refuse(header.id, reason or RefusalReason.INVALID)
            return None
        unfolded_count = sum(other.tower_id == header.id.tower_id for other in self._store.ledger.open_entries)
        if unfolded_count >= fleet.deltas.max_unfolded_per_tower:
            raise RetryLaterError(f"the hub already stores {unfolded_count} unfolded deltas of {header.id.tower_id}")
        manifest = self._view.get_manifest(header.base_generation)
        assert manifest, "judge_base admitted a delta without its base manifest"
        upload = self._start_upload(header, manifest.lineage)
        self._context.log.emit_event(
            "delta_admitted", delta_id=str(header.id), base_generation=header.base_generation, head_generation=head
        )
        upload.spec = await self._view.fetch_tower_spec(manifest.number)
        return upload

    async def _vote_on_payload(self, upload: Upload) -> None:
        header, data = upload.header, bytes(upload.data)
        try:
            await asyncio.to_thread(check_payload, upload, data)
        except InputError as error:
            self._context.log.emit_event("delta_invalid", "warning", delta_id=str(header.id), error=str(error))
            self._vote_to_refuse(header.id, RefusalReason.INVALID)
            return
        self._check_id_reuse(header)
        await self._store.write_copy(header.id, header.payload, data)
        self._store.ledger.cast_vote(header.id, LedgerEntry(DeltaState.PENDING, header.payload))

    def _vote_to_refuse(self, delta_id: DeltaId, reason: RefusalReason) -> None:
        self._store.ledger.cast_vote(delta_id, LedgerEntry(DeltaState.REFUSING, reason=reason))

    async def _finalize_verdict(self, delta_id: DeltaId) -> UploadStatus:
        verdict = await self._replica.replicate_delta(delta_id)
        if verdict.reason:
            self._refusals.append(Refusal(delta_id, verdict.reason))
            self._context.metrics[f"deltas_refused_total:{verdict.reason}"] += 1
        else:
            self._context.log.emit_event("delta_saved", delta_id=str(delta_id))
            self._context.metrics["deltas_saved_total"] += 1
        return UploadStatus(refusal_reason=verdict.reason)
