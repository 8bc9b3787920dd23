"""One core node's view of the committed state, and the only path that changes that state."""

import asyncio
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Literal

import msgspec
from msgspec.structs import replace

from cellcascade.core.store.interface import Record, Store
from cellcascade.core.store.ledger import Ledger, decode_ledger
from cellcascade.core.store.replicated_blobs import PIN_PROPOSAL, MissingBlobs, Proposal, ReplicatedBlobs
from cellcascade.core.store.state import CoreState, Snapshot
from cellcascade.delta.id_set import DeltaIdSet
from cellcascade.delta.records import Receipt
from cellcascade.errors import InputError
from cellcascade.generation.history import ReleaseRecord
from cellcascade.generation.manifest import GenerationKind, Manifest, ModelRef, Release, Signed
from cellcascade.generation.model_store import save_model
from cellcascade.generation.signing import compute_manifest_hash, sign_record
from cellcascade.generation.transfer import BlobUnavailableError
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import CallError, Peer, RetryLaterError, Router, Transport
from cellcascade.model.format.tensors import compute_spec_ref
from cellcascade.model.spec import Model, ModelPair
from cellcascade.node.context import NodeContext
from cellcascade.node.notifier import Notifier
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.blob_store import MissingBlobError
from cellcascade.storage.watermarked_file import Freshness

RECENT_MANIFEST_COUNT = 256
MIN_READ_INTERVAL_S = 0.1
"""Bounds the rate of quorum reads, which cost CPU time on all three nodes, for any number of polling hubs."""


class _ManifestList(msgspec.Struct, frozen=True):
    """Version 1 was the bare list."""

    manifests: list[Signed]
    format_version: Literal[2] = 2


def encode_manifest_list(manifests: list[Signed]) -> bytes:
    return msgspec.msgpack.encode(_ManifestList(manifests))


def decode_manifest_list(data: bytes) -> list[Signed]:
    stored: _ManifestList | list[Signed] = msgspec.msgpack.decode(data, type=_ManifestList | list[Signed])
    return stored if isinstance(stored, list) else stored.manifests


class ConflictError(RetryLaterError):
    """Another commit replaced the state on which this one was based."""


Transition = Callable[[CoreState], CoreState]


@dataclass(frozen=True, kw_only=True)
class Successor:
    """The content of the next generation."""

    kind: GenerationKind
    cause: str
    lineage: int
    pair: ModelPair
    samples: bytes | None
    release_generation: Transition
    """Receives the state in which this generation is the unreleased head. It runs in another thread."""
    patch_base: Manifest | None = None
    tower_patch: bytes | None = None
    hub_patch: bytes | None = None
    receipt: Receipt = field(default_factory=Receipt)
    restores: int | None = None
    request_id: str | None = None


class Replica:
    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        router: Router,
        store: Store,
        keyring: Keyring,
    ) -> None:
        self.snapshot = Snapshot(Record(), CoreState(), None, {}, {}, Ledger())
        """The newest version that this node has read. It is committed, but may be out of date."""
        self.snapshot_changed = Notifier()
        self.ledger_updates: dict[str, DeltaIdSet] = {}
        """By hub ID: the horizon and the recovered IDs for the next ledger."""
        self.blobs = ReplicatedBlobs(context, transport, router)
        self._context = context
        self._store = store
        self._keyring = keyring
        self._read_lock = asyncio.Lock()
        self._started_read_count = 0
        self._next_read_s = 0.0
        self._finished_read: tuple[int, Exception | None] = (0, None)
        router.add_handler(PIN_PROPOSAL, self._handle_proposal)

    async def read_snapshot(self) -> Snapshot:
        """Return a snapshot with every commit that preceded the call. Callers that wait together share one read."""
        earlier_read_count = self._started_read_count
        async with self._read_lock:
            if self._finished_read[0] <= earlier_read_count:
                loop = asyncio.get_running_loop()
                await asyncio.sleep(self._next_read_s - loop.time())
                self._next_read_s = loop.time() + MIN_READ_INTERVAL_S
                self._started_read_count += 1
                try:
                    await self._load_record(await self._store.read_record("state"))
                except Exception as error:
                    self._finished_read = (self._started_read_count, error)
                    raise
                self._finished_read = (self._started_read_count, None)
            elif shared_error := self._finished_read[1]:
                raise RetryLaterError(str(shared_error))
        return self.snapshot

    async def read_samples(self, base: Snapshot) -> bytes | None:
        """Return the recent labelled rows, or None if this node lacks them. New deltas replace them."""
        if base.state.samples is None:
            return None
        try:
            return await asyncio.to_thread(self.blobs.local.read_blob, base.state.samples)
        except MissingBlobError:
            return None

    async def read_validation_rows(self, base: Snapshot) -> bytes | None:
        """Return the trusted validation rows, if any are set. Raise InputError if their only copy is damaged."""
        try:
            return await self.blobs.read_blob(base.state.validation_rows) if base.state.validation_rows else None
        except CallError as error:
            if self.blobs.has_peers:
                raise
            raise InputError("the trusted validation set is damaged; repeat `cellcascade validation set`") from error

    async def commit_state(self, base: Snapshot, state: CoreState) -> None:
        """Replace `base` with `state`, whose blobs are already replicated, or raise ConflictError."""
        record = await self._store.swap_record("state", base.record, msgspec.msgpack.encode(state))
        if record is None:
            raise ConflictError(f"another commit replaced version {base.record.version} of the core state")
        await self._load_record(record)

    async def commit_generation(self, base: Snapshot, successor: Successor) -> Manifest:
        """Make `successor` durable in two locations, then commit and release it as the successor of `base`'s head."""
        manifest, state, contents = await asyncio.to_thread(self._build_successor, base, successor)
        refs = {*await asyncio.to_thread(lambda: [compute_blob_ref(content) for content in contents])}
        for model_ref, model in ((manifest.tower, successor.pair.tower), (manifest.hub, successor.pair.hub)):
            refs |= {model_ref.spec, *model.spec.list_blobs()}
        proposal = Proposal(base.record.version, frozenset(refs))
        await self.blobs.pin_proposal(proposal)
        await asyncio.to_thread(self._write_blobs, successor.pair, contents)
        await self.blobs.replicate_proposal(proposal)
        self._log_generation("commit_started", manifest)
        await self.commit_state(base, state)
        self._log_generation("generation_committed", manifest)
        self._context.metrics[f"generations_committed_total:{manifest.kind}"] += 1
        self._context.metrics["deltas_folded_total"] += len(successor.receipt.entries)
        self._log_release(manifest, state.release)
        return manifest

    async def commit_release(self, base: Snapshot, state: CoreState) -> None:
        """Like `commit_state`, for a state that may move the head to its next stage."""
        await self.commit_state(base, state)
        if base.head is not None and state.release != base.state.release:
            self._log_release(base.head, state.release)

    async def _handle_proposal(self, peer: Peer, proposal: Proposal) -> MissingBlobs:
        if proposal.base_version > self.snapshot.record.version:
            await self.read_snapshot()  # A node that cannot read the state could never collect these blobs.
        await self.blobs.pin_proposal(proposal)
        return MissingBlobs(await self.blobs.list_missing(proposal.refs))

    def _build_successor(self, base: Snapshot, successor: Successor) -> tuple[Manifest, CoreState, list[bytes]]:
        """Return the manifest, the state, and the content of every blob of theirs except the two models'."""
        fleet, parent, number = self._context.fleet, base.head, base.state.next_generation
        entries = (*successor.receipt.entries, *successor.receipt.lost)
        ledger = base.ledger.add_generation(number, entries, self.ledger_updates, [hub.id for hub in fleet.hubs])
        receipt_data, ledger_data = msgspec.msgpack.encode(successor.receipt), msgspec.msgpack.encode(ledger)
        patch_base = successor.patch_base
        manifest = Manifest(
            number=number,
            parent_hash=compute_manifest_hash(base.signed_manifests[parent.number]) if parent else None,
            kind=successor.kind,
            lineage=successor.lineage,
            restores=successor.restores,
            tower=_build_model_ref(
                successor.pair.tower, successor.tower_patch, patch_base.tower if patch_base else None
            ),
            hub=_build_model_ref(successor.pair.hub, successor.hub_patch, patch_base.hub if patch_base else None),
            feature_count=successor.pair.hub.spec.feature_count,
            gates=successor.pair.gates,
            receipt=compute_blob_ref(receipt_data),
            ledger=compute_blob_ref(ledger_data),
        )
        record = ReleaseRecord(
            generation=number,
            timestamp_seconds=time.time(),
            kind=successor.kind,
            cause=successor.cause,
            restores=successor.restores,
        )
        state = replace(base.state, lineage_heads=base.state.lineage_heads or base.find_lineage_heads())
        state = successor.release_generation(state.add_generation(manifest, record, fleet.release.retained_generations))
        if successor.request_id is not None:
            state = state.add_request(successor.request_id)
        listed = {*sorted(base.signed_manifests)[1 - RECENT_MANIFEST_COUNT :], *state.retained}
        older = [signed for old, signed in base.signed_manifests.items() if old in listed]
        manifests_data = encode_manifest_list([*older, sign_record(manifest, self._keyring)])
        samples_ref = None if successor.samples is None else compute_blob_ref(successor.samples)
        state = replace(state, manifests=compute_blob_ref(manifests_data), samples=samples_ref)
        contents = (
            manifests_data,
            receipt_data,
            ledger_data,
            successor.tower_patch,
            successor.hub_patch,
            successor.samples,
        )
        return manifest, state, [content for content in contents if content is not None]

    def _write_blobs(self, pair: ModelPair, contents: Sequence[bytes]) -> None:
        save_model(self.blobs.local, pair.tower)
        save_model(self.blobs.local, pair.hub)
        for content in contents:
            self.blobs.local.write_blob(content)

    async def _load_record(self, record: Record) -> None:
        if record.version <= self.snapshot.record.version:
            return
        state = msgspec.msgpack.decode(record.value, type=CoreState) if record.value else CoreState()
        try:
            snapshot = await self.build_snapshot(record, state)
        except CallError as error:
            is_lost = record.freshness is not Freshness.CURRENT and isinstance(error, BlobUnavailableError)
            if not (is_lost or self.blobs.is_loss(error)) or await self._store.read_record("state") != record:
                raise
            record = replace(record, freshness=Freshness.OUTDATED)  # No copy is left, so recover as from empty disks.
            self._context.log.emit_event("store_corrupt", "error", error=str(error))
            snapshot = await self.build_snapshot(
                record, CoreState(paused=state.paused, min_generation=state.next_generation)
            )
        if record.version > self.snapshot.record.version:
            self.snapshot = snapshot
            self.snapshot_changed.notify_waiters()

    async def build_snapshot(self, record: Record, state: CoreState) -> Snapshot:
        manifests, signed_manifests, ledger = {}, {}, Ledger()
        if state.manifests is not None:
            for signed in decode_manifest_list(await self.blobs.read_blob(state.manifests)):
                manifest = msgspec.msgpack.decode(signed.body, type=Manifest)
                manifests[manifest.number], signed_manifests[manifest.number] = manifest, signed
            if ledger_ref := manifests[state.release.head].ledger:
                ledger = decode_ledger(await self.blobs.read_blob(ledger_ref), state.release.head)
        signed_release = sign_record(state.release, self._keyring) if manifests and self._keyring.signing_key else None
        return Snapshot(record, state, signed_release, manifests, signed_manifests, ledger)

    def _log_generation(self, event: str, manifest: Manifest) -> None:
        log = self._context.log
        log.emit_event(event, generation=manifest.number, content_hash=manifest.content_hash, kind=manifest.kind)

    def _log_release(self, manifest: Manifest, release: Release) -> None:
        stages = {release.staged: "hubs", release.canary: "canary", release.released: "all"}
        if stage := stages.get(manifest.number):
            log = self._context.log
            log.emit_event("generation_released", generation=manifest.number, stage=stage, kind=manifest.kind)


def _build_model_ref(model: Model, patch: bytes | None, parent: ModelRef | None) -> ModelRef:
    if patch is None or parent is None:
        return ModelRef(compute_spec_ref(model.spec))
    return ModelRef(compute_spec_ref(model.spec), compute_blob_ref(patch), parent.spec)
