"""Receives deltas from towers: limits concurrent uploads, checks staleness, validates payloads and votes."""

import asyncio
import contextlib
from collections.abc import Iterator
from dataclasses import dataclass, field

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.delta.content import validate_delta
from cellcascade.delta.messages import Overlap
from cellcascade.delta.records import MAX_STALENESS, Delta, DeltaId, Refusal, RefusalReason
from cellcascade.delta.sample import UNKNOWN_ORIGIN, decode_sample
from cellcascade.delta.upload import (
    CHECK_DELTAS,
    LIST_INCARNATIONS,
    RESUBMIT_DELTA,
    UPLOAD_DELTA,
    Acknowledgement,
    CopyState,
    DeltaHeader,
    DeltaIdList,
    DeltaProgress,
    IncarnationList,
)
from cellcascade.errors import DECODE_ERRORS, InputError
from cellcascade.generation.jumps import get_group_start, list_admissible_bases
from cellcascade.generation.view import GenerationView
from cellcascade.hub.deltas.replica import DeltaReplica
from cellcascade.hub.deltas.store import DeltaStore
from cellcascade.hub.deltas.submitter import DeltaSubmitter
from cellcascade.hub.deltas.verdicts import DeltaState, Origin, VerdictEntry
from cellcascade.hub.topology import check_hub_member
from cellcascade.link.datagram.call_server import is_transfer_active
from cellcascade.link.identity.node_signer import NodeSigner
from cellcascade.link.rpc import Empty, Peer, RejectedError, RetryLaterError, Router
from cellcascade.link.upload import UploadChunk
from cellcascade.model.spec import ModelSpec
from cellcascade.node.context import NodeContext
from cellcascade.node.key_cutoff import CLOCK_TOLERANCE_S, MIN_CLOCK_RATE_RATIO, ClockReading
from cellcascade.storage.blob_ref import compute_blob_ref


class _ForgottenVerdictError(Exception):
    """The hub has accepted the delta, or may have, and has no record of that."""


@dataclass
class Upload:
    """An admitted delta whose payload is arriving."""

    header: DeltaHeader
    lineage: int
    spec: ModelSpec | None = None
    """The tower spec to validate against; None if a machine has already validated this payload."""
    is_readmitted: bool = False
    last_chunk_s: float = 0.0
    data: bytearray = field(default_factory=bytearray)


def compute_max_age(base_generation: int, head: int, view: GenerationView) -> int:
    """Return an upper bound on the commits from `base_generation` to `head`, which only a peer may have learned."""
    own_head = view.get_head()
    if base_generation > own_head or view.get_manifest(base_generation) is None or view.get_manifest(own_head) is None:
        return head - base_generation
    return view.build_graph().count_commits(base_generation, own_head) + head - own_head


def find_refusal_reason(base_generation: int, head: int, view: GenerationView, period_s: float) -> RefusalReason | None:
    """Return why a new delta on `base_generation` is refused, or None. Raise RetryLaterError if that is uncertain."""
    own_head, graph = view.get_head(), view.build_graph()
    admissible = list_admissible_bases(own_head, view.get_jumps(), graph.manifests)
    later = [number for number in admissible if number > base_generation]
    # Heights would overstate the age, because they also count the generations that an excluded hub has returned.
    known = (number for number in graph.manifests if base_generation < number <= own_head)
    own_age = len({get_group_start(number, graph.manifests) for number in (*later, *known)})
    if base_generation <= own_head:
        min_age = own_age + 1 if head > own_head else own_age
        if min_age > MAX_STALENESS or base_generation not in admissible:
            return RefusalReason.STALE
    if own_age + head - max(own_head, base_generation) > MAX_STALENESS:
        raise RetryLaterError(f"the machine has not learned whether the numbers jumped before generation {head}")
    if missing := [number for number in later if view.get_manifest(number) is None]:  # One may be a rollback.
        raise RetryLaterError(f"the machine lacks the manifests of generations {missing}")
    base_manifest, released = view.get_manifest(base_generation), view.get_manifest(view.get_released())
    if not view.is_caught_up() or base_manifest is None or released is None:
        raise RetryLaterError(f"the hub has not learned generation {base_generation} and the head from the core")
    if graph.is_rolled_back(base_generation):
        return RefusalReason.ROLLED_BACK
    if base_generation < released.number and base_manifest.lineage != released.lineage:
        return RefusalReason.REPLACED
    if own_age + view.get_core_contact_age_s() / period_s >= MAX_STALENESS + 1:
        raise RetryLaterError(f"base generation {base_generation} may be stale: the hub has no contact with the core")
    return None


def find_undone_reason(base_generation: int, view: GenerationView) -> RefusalReason | None:
    """Return why an earlier head may have refused a delta that a later rollback has made admissible again.

    A refusal is final even if the hub loses its verdicts, so a repeated offer is judged by every head since its base.
    """
    admissible = list_admissible_bases(view.get_head(), view.get_jumps(), view.build_graph().manifests)
    later = [item for item in map(view.get_manifest, admissible) if item and item.number > base_generation]
    base = view.get_manifest(base_generation)
    assert base, "find_refusal_reason admitted a delta without its base manifest"
    if any(item.restores and item.restores < base_generation for item in later):
        return RefusalReason.ROLLED_BACK
    served = (item for item in later if item.kind != "learned" and item.number <= view.get_released())
    return RefusalReason.REPLACED if any(item.lineage != base.lineage for item in served) else None


def check_payload(upload: Upload, data: bytes) -> None:
    """Raise RejectedError if `data` is not the payload that the header names, and InputError if it is invalid."""
    header = upload.header
    if compute_blob_ref(data) != header.payload:
        raise RejectedError(f"the payload of {header.id} does not have SHA-256 {header.payload.sha256}")
    if upload.spec is None:
        return
    try:
        delta = msgspec.msgpack.decode(data, type=Delta)
    except DECODE_ERRORS as error:
        raise InputError(f"malformed delta: {error}") from error
    actual = (delta.id, delta.content.base_generation, delta.content.lineage)
    if actual != (expected := (header.id, header.base_generation, upload.lineage)):
        raise InputError(f"the ID, base generation and lineage are {actual}; expected {expected}")
    validate_delta(delta.content, upload.spec)
    origin = decode_sample(delta.content.sample).origin
    if origin.tower_id not in (header.id.tower_id, UNKNOWN_ORIGIN.tower_id):
        raise InputError(f"the sample names tower {origin.tower_id[:128]!r}; expected {header.id.tower_id!r}")
    if origin.first_generation > header.base_generation:
        raise InputError(f"the sample starts at generation {origin.first_generation}, after the delta's base")


class DeltaAdmission:
    def __init__(
        self,
        context: NodeContext,
        router: Router,
        view: GenerationView,
        store: DeltaStore,
        replica: DeltaReplica,
        signer: NodeSigner,
        submitter: DeltaSubmitter,
    ) -> None:
        self._context = context
        self._sync_times = router.sync_times
        self._view = view
        self._store = store
        self._replica = replica
        self._signer = signer
        self._submitter = submitter
        self._uploads: dict[str, Upload] = {}
        """By tower ID."""
        self._calling_tower_ids: set[str] = set()
        replica.list_upload_bases = self._list_upload_bases
        view.stored.list_pending_lineages = self._list_pending_lineages
        router.add_handler(LIST_INCARNATIONS, self._list_incarnations)
        router.add_handler(UPLOAD_DELTA, self._handle_chunk)
        router.add_handler(RESUBMIT_DELTA, self._handle_chunk)
        router.add_handler(CHECK_DELTAS, self._list_copy_states)

    def _list_upload_bases(self) -> list[int]:
        self._drop_idle_uploads()  # Without further calls of towers, an abandoned upload would hold back the horizon.
        return [upload.header.base_generation for upload in self._uploads.values()]

    def _list_pending_lineages(self) -> set[int] | None:
        lineages = {*self._store.lineages.values(), *(upload.lineage for upload in self._uploads.values())}
        lineages.update(self._store.awaited_lineages.values())
        is_complete = self._replica.loaded.is_set() and self._store.read_errors.keys() <= self._store.lineages.keys()
        return lineages if is_complete else None

    async def _list_incarnations(self, peer: Peer, request: Empty) -> IncarnationList:
        check_hub_member(self._context, peer)
        return IncarnationList(await self._replica.list_incarnations())

    async def _list_copy_states(self, peer: Peer, request: DeltaIdList) -> list[CopyState]:
        check_hub_member(self._context, peer)
        if not self._replica.loaded.is_set():
            raise RetryLaterError(f"{self._context.node_id} is loading its verdicts")
        return list(map(self._get_copy_state, request.delta_ids))

    def _get_copy_state(self, delta_id: DeltaId) -> CopyState:
        state = self._store.verdicts.get_entry(delta_id).state
        if state is DeltaState.FOLDED:
            return CopyState.FOLDED
        is_stored = state is DeltaState.ACCEPTED and delta_id in self._store.copies
        return CopyState.STORED if is_stored else CopyState.MISSING

    async def _handle_chunk(self, peer: Peer, chunk: UploadChunk[DeltaHeader]) -> DeltaProgress:
        try:
            return await self._advance_upload(peer, chunk)
        except _ForgottenVerdictError:
            return DeltaProgress(result=RefusalReason.EXPIRED)

    async def _advance_upload(self, peer: Peer, chunk: UploadChunk[DeltaHeader]) -> DeltaProgress:
        """Admit the delta, collect and store its payload, and replicate the vote."""
        header = chunk.header
        with self._serialize_calls(peer, header):
            upload = self._uploads.get(peer.node_id)
            if upload is None or (upload.header.id, upload.header.payload) != (header.id, header.payload):
                head = await self._replica.refresh_delta(header)
                if header.acknowledgement and await self._is_already_folded(header, header.acknowledgement):
                    self._stop_awaiting_lineage(header.id.tower_id, header.acknowledgement.lineage)
                    return DeltaProgress()
                if not header.acknowledgement and self._is_expired(header, head):
                    return DeltaProgress(result=RefusalReason.EXPIRED)
                if upload := await self._admit_delta(header, head):
                    await self._store.check_free_space(header.payload.size_bytes)  # This saves the tower's link.
            if upload is not None:
                if chunk.offset == len(upload.data):
                    upload.data += chunk.data
                if len(upload.data) < header.payload.size_bytes:
                    upload.last_chunk_s = asyncio.get_running_loop().time()
                    return DeltaProgress(len(upload.data))
                await self._vote_on_payload(upload)
            self._uploads.pop(peer.node_id, None)
            verdict = await self._replica.replicate_delta(header.id)
        if reason := verdict.reason:
            await self._submitter.forward_refusal(Refusal(header.id, reason))
            self._context.metrics[f"deltas_refused_total:{reason}"] += 1
            return DeltaProgress(result=reason)
        self._context.log.emit_event("delta_saved", delta_id=str(header.id))
        if upload or not header.acknowledgement:
            self._context.metrics["deltas_saved_total"] += 1
        if verdict.state is DeltaState.FOLDED:
            return DeltaProgress()
        return DeltaProgress(acknowledgement=await self._sign_acknowledgement(header))

    async def _sign_acknowledgement(self, header: DeltaHeader) -> Acknowledgement:
        """Sign only what the stored verdict confirms. The other fields of a repeated `header` are not validated."""
        entry, lineage = self._store.verdicts.get_entry(header.id), self._store.lineages.get(header.id)
        if lineage is None or entry.payload != header.payload:
            raise RetryLaterError(f"the copy of {header.id} has just been deleted")
        header = msgspec.structs.replace(header, base_generation=entry.get_true_base() or header.base_generation)
        hub_id = entry.origin.hub_id if entry.origin else self._get_hub_id()
        signature = await asyncio.to_thread(self._signer.sign_message, header.encode_statement(hub_id, lineage))
        return Acknowledgement(hub_id, lineage, signature, self._estimate_core_time())

    def _estimate_core_time(self) -> ClockReading | None:
        """A time that is too late could lose the delta. The core refuses a revoked key, so a contact needs no clock."""
        if self._view.get_core_contact_age_s() <= CLOCK_TOLERANCE_S or not self._context.core_clock:
            return None
        reading, arrival_s = self._context.core_clock
        return reading.advance_time(MIN_CLOCK_RATE_RATIO * (asyncio.get_running_loop().time() - arrival_s))

    def _get_hub_id(self) -> str:
        return self._context.fleet.get_hub(self._context.node_id).id

    async def _is_already_folded(self, header: DeltaHeader, acknowledgement: Acknowledgement) -> bool:
        """The core is asked only about a delta that this machine cannot take, for lack of its lineage's weights."""
        hub_id, verdicts = acknowledgement.hub_id, self._store.verdicts
        if hub_id == self._get_hub_id() and header.base_generation < verdicts.folded.horizon:
            return True
        is_unknown = verdicts.get_entry(header.id).state is DeltaState.UNKNOWN
        if not is_unknown or acknowledgement.lineage in self._view.stored.get_lineages().values():
            return False
        overlap = await self._submitter.lookups.submit_item(header)
        return header.id in overlap.folded or header.base_generation < overlap.horizons.get(hub_id, 0)

    def _stop_awaiting_lineage(self, tower_id: str, lineage: int) -> None:
        if self._store.awaited_lineages.get(tower_id) == lineage:
            del self._store.awaited_lineages[tower_id]

    @contextlib.contextmanager
    def _serialize_calls(self, peer: Peer, header: DeltaHeader) -> Iterator[None]:
        """Authorize the tower, and allow it one call at a time. A failed call drops its partial upload."""
        tower_id = peer.node_id
        check_hub_member(self._context, peer)
        if header.id.tower_id != tower_id:
            raise RejectedError(f"{tower_id} may not upload delta {header.id}")
        if tower_id in self._calling_tower_ids:
            raise RetryLaterError(f"an earlier call of {tower_id} is in progress")
        self._drop_idle_uploads()
        self._calling_tower_ids.add(tower_id)
        try:
            yield
        except BaseException:
            self._uploads.pop(tower_id, None)
            raise
        finally:
            self._calling_tower_ids.remove(tower_id)

    def _is_expired(self, header: DeltaHeader, head: int) -> bool:
        if self._store.get_missing_payload(header.id):  # A peer may be raising the horizon past a lost payload.
            age = compute_max_age(header.base_generation, head, self._view)
            return age > self._context.fleet.deltas.verdict_retention_generations
        is_unknown = self._store.verdicts.get_entry(header.id).state is DeltaState.UNKNOWN
        return is_unknown and header.base_generation < self._store.verdicts.folded.horizon

    def _drop_idle_uploads(self) -> None:
        now_s, timeout_s = asyncio.get_running_loop().time(), self._context.fleet.deltas.upload_idle_timeout_s
        self._uploads = {
            tower_id: upload
            for tower_id, upload in self._uploads.items()
            if tower_id in self._calling_tower_ids
            or is_transfer_active(upload.last_chunk_s, self._sync_times.get(tower_id, 0.0), timeout_s, now_s)
        }

    def _start_upload(self, header: DeltaHeader, lineage: int = 0) -> Upload:
        settings, tower_id = self._context.fleet.deltas, header.id.tower_id
        self._uploads.pop(tower_id, None)
        if len(self._uploads) >= settings.max_concurrent_uploads:
            self._context.metrics["uploads_deferred_total"] += 1
            raise RetryLaterError(f"{self._context.node_id} is serving {len(self._uploads)} uploads")
        self._uploads[tower_id] = Upload(header, lineage)
        return self._uploads[tower_id]

    def _check_id_reuse(self, header: DeltaHeader) -> None:
        if self._store.verdicts.get_entry(header.id).payload not in (None, header.payload):
            raise RejectedError(f"delta ID {header.id} was already used for another payload")

    async def _admit_delta(self, header: DeltaHeader, head: int) -> Upload | None:
        """Return an upload if this machine needs the payload, or None if it has voted without it."""
        self._check_id_reuse(header)
        if self._store.verdicts.get_entry(header.id).state is not DeltaState.UNKNOWN:
            return self._start_upload(header) if self._store.get_missing_payload(header.id) else None
        if header.acknowledgement and await self._is_acknowledgement_valid(header, header.acknowledgement):
            return await self._readmit_delta(header, header.acknowledgement.lineage)
        needs_lookup = self._may_have_lost_verdict(header)
        overlap = await self._look_up_delta(header) if needs_lookup else Overlap()
        if needs_lookup or header.acknowledgement:  # `head` is from before an await. None may follow until admission.
            head = await self._replica.refresh_delta(header)
        header = msgspec.structs.replace(header, acknowledgement=None)
        fleet = self._context.fleet
        reason = find_refusal_reason(header.base_generation, head, self._view, fleet.release.generation_period_s)
        if not reason and self._is_from_lost_fleet(header, header.base_generation):
            reason = RefusalReason.REPLACED
        manifest = self._view.get_manifest(header.base_generation)
        if manifest and header.id in overlap.saved and not self._is_forgotten(header, overlap):
            return await self._readmit_delta(header, manifest.lineage)
        if not (reason or self._replica.has_seen_all_offers(header)):
            # Screening cannot be repeated on the same samples, so only the core can recall that a delta was an outlier.
            recalled = (refusal.reason for refusal in overlap.refusals if refusal.id == header.id)
            reason = find_undone_reason(header.base_generation, self._view) or next(recalled, None)
        if reason or header.payload.size_bytes > fleet.deltas.max_delta_bytes:
            await self._vote_to_refuse(header, reason or RefusalReason.INVALID)
            return None
        min_base = self._replica.min_base_generation  # The deltas that the core holds back have a limit of their own.
        unfolded_count = sum(
            other.tower_id == header.id.tower_id
            and (entry.base_generation < min_base) == (header.base_generation < min_base)
            for other, entry in self._store.verdicts.open_entries.items()
        )
        if unfolded_count >= fleet.deltas.max_unfolded_per_tower:
            raise RetryLaterError(f"the hub already stores {unfolded_count} unfolded deltas of {header.id.tower_id}")
        assert manifest, "find_refusal_reason admitted a delta without its base manifest"
        if manifest.lineage not in self._view.stored.get_lineages().values():
            raise RetryLaterError(f"{self._context.node_id} stores no generation of lineage {manifest.lineage} yet")
        if not self._view.is_lineage_stored(manifest.lineage):  # Its weights must outlast this hub and the core.
            raise RetryLaterError(f"fewer than half of the hubs store a generation of lineage {manifest.lineage}")
        upload = self._start_upload(header, manifest.lineage)
        self._context.log.emit_event(
            "delta_admitted", delta_id=str(header.id), base_generation=header.base_generation, head_generation=head
        )
        upload.spec = await self._view.fetch_tower_spec(manifest.number)
        return upload

    def _is_from_lost_fleet(self, header: DeltaHeader, generation: int) -> bool:
        """After the loss of the core and every hub, `generation` and its lineage may have repeated numbers."""
        manifest = None if header.fleet_token is None else self._view.get_manifest(generation)
        return manifest is not None and header.fleet_token != manifest.provenance.fleet_token

    async def _is_acknowledgement_valid(self, header: DeltaHeader, acknowledgement: Acknowledgement) -> bool:
        """Return False if its key was already revoked. Raise InputError unless a hub machine has signed it."""
        statement = header.encode_statement(acknowledgement.hub_id, acknowledgement.lineage)
        names = await asyncio.to_thread(self._signer.verify_message, statement, acknowledgement.signature, Role.HUB)
        cutoffs = filter(None, map(self._context.key_cutoffs.get, names))
        return not any(
            item.precedes_acknowledgement(header.base_generation, acknowledgement.core_time) for item in cutoffs
        )

    async def _readmit_delta(self, header: DeltaHeader, lineage: int) -> Upload:
        """Take an acknowledged delta that this hub lacks. Only its first admission judges it."""
        numbers = [number for number, other in self._view.stored.get_lineages().items() if other == lineage]
        if not numbers or not self._view.is_caught_up():
            self._store.awaited_lineages[header.id.tower_id] = lineage
            raise RetryLaterError(f"{self._context.node_id} lacks the head or a generation of lineage {lineage}")
        if self._is_from_lost_fleet(header, max(numbers)):  # The tower keeps it, for a backup of its own lineage.
            raise RetryLaterError(f"lineage {lineage} of {header.id} was lost, and an import has repeated its number")
        upload = self._start_upload(header, lineage)
        upload.is_readmitted = True
        self._stop_awaiting_lineage(header.id.tower_id, lineage)
        self._context.log.emit_event("delta_readmitted", delta_id=str(header.id), sha256=header.payload.sha256)
        upload.spec = await self._view.fetch_tower_spec(max(numbers))
        return upload

    async def _vote_on_payload(self, upload: Upload) -> None:
        header, data = upload.header, bytes(upload.data)
        try:
            await asyncio.to_thread(check_payload, upload, data)
        except InputError as error:
            self._context.log.emit_event("delta_invalid", "warning", delta_id=str(header.id), error=str(error))
            await self._vote_to_refuse(header, RefusalReason.INVALID)
            return
        self._check_id_reuse(header)
        is_new = upload.spec and not upload.is_readmitted
        if is_new and (explanation := self._store.screening.screen_delta(data)):
            self._context.log.emit_event("delta_outlier", "warning", delta_id=str(header.id), explanation=explanation)
            await self._vote_to_refuse(header, RefusalReason.OUTLIER)
            return
        await self._store.write_copy(header.id, header.payload, data)
        vote = VerdictEntry(DeltaState.PENDING, header.payload, base_generation=header.base_generation)
        if header.acknowledgement and (hub_id := header.acknowledgement.hub_id) != self._get_hub_id():
            origin = Origin(hub_id, header.base_generation)
            vote = VerdictEntry(DeltaState.PENDING, header.payload, None, self._view.get_head(), origin)
        self._store.verdicts.cast_vote(header.id, vote)

    async def _vote_to_refuse(self, header: DeltaHeader, reason: RefusalReason) -> None:
        """Cast no vote if this hub may have accepted the delta, and has since lost that verdict."""
        if reason is not RefusalReason.INVALID and not self._replica.has_seen_all_offers(header):
            overlap = await self._look_up_delta(header)
            is_undecided = self._may_have_lost_verdict(header) and Refusal(header.id, reason) not in overlap.refusals
            if self._is_forgotten(header, overlap) or is_undecided or header.id in (*overlap.folded, *overlap.queued):
                if not self._replica.has_recovered_peer():
                    raise RetryLaterError(f"a recovering peer may have the verdict on {header.id}")
                raise _ForgottenVerdictError
        vote = VerdictEntry(DeltaState.REFUSING, reason=reason, base_generation=header.base_generation)
        self._store.verdicts.cast_vote(header.id, vote)

    def _is_forgotten(self, header: DeltaHeader, overlap: Overlap) -> bool:
        return header.base_generation < overlap.horizons.get(self._get_hub_id(), 0)

    def _may_have_lost_verdict(self, header: DeltaHeader) -> bool:
        """Return whether the hub may have judged the delta before it lost the tables of two or more machines."""
        first_head = max(self._store.verdicts.first_head, min(self._replica.list_peer_first_heads()))
        return header.base_generation <= first_head and not self._replica.has_seen_all_offers(header)

    async def _look_up_delta(self, header: DeltaHeader) -> Overlap:
        if not (overlap := await self._submitter.lookups.submit_item(header)).is_complete:
            raise RetryLaterError(f"the core has not confirmed that it lacks {header.id}")
        return overlap
