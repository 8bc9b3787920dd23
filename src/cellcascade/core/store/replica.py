"""One core node's view of the committed state, and the only path that changes that state."""

import asyncio
import contextlib
import copy
import dataclasses
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal

import msgspec
from msgspec.structs import replace

from cellcascade.core.policy.invariants import check_transition
from cellcascade.core.policy.state import CoreState
from cellcascade.core.policy.verdicts import derive_verdicts
from cellcascade.core.store.interface import Record, Store
from cellcascade.core.store.ledger import Ledger, decode_ledger
from cellcascade.core.store.replicated_blobs import (
    PIN_PROPOSAL,
    PIN_PROPOSAL_PART,
    MissingBlobs,
    Proposal,
    ProposalPart,
    ProposalProgress,
    ReplicatedBlobs,
)
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.core.store.state_codec import compute_max_detailed_bytes, decode_state, encode_state, limit_history
from cellcascade.delta.records import Receipt
from cellcascade.errors import InputError
from cellcascade.generation import commands
from cellcascade.generation.epochs import count_remaining_numbers
from cellcascade.generation.history import ReleaseRecord
from cellcascade.generation.manifest import (
    FLEET_FORMAT,
    QUORUM_FLEET_FORMAT,
    GenerationKind,
    Manifest,
    ModelRef,
    Package,
    Release,
    Signed,
)
from cellcascade.generation.model_store import save_model
from cellcascade.generation.provenance import Provenance
from cellcascade.generation.signing import compute_manifest_hash, renew_signature, sign_record
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import CallError, Peer, RetryLaterError, Router, Transport
from cellcascade.model.format.tensors import compute_spec_ref
from cellcascade.model.spec import Model, ModelPair
from cellcascade.node.context import NodeContext
from cellcascade.node.notifier import Notifier
from cellcascade.storage.blob_ref import BlobRef, compute_blob_ref
from cellcascade.storage.blob_store import MissingBlobError
from cellcascade.storage.watermarked_file import Freshness

RECENT_MANIFEST_COUNT = 256
LOST_VALIDATION_ROWS = "the trusted validation set is damaged or lost; run `cellcascade restore` or `validation set`"
MAX_PRIORITY_S = 5.0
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
    ledger: Ledger
    """The deltas that the tower model contains besides those of `receipt`."""
    samples: bytes | None
    release_generation: Transition
    """Receives the state in which this generation is the unreleased head. It runs in another thread."""
    weights_parent: Manifest | None = None
    """The generation whose tower model and ledger this one extends or repeats. The patches apply to its models."""
    tower_patch: bytes | None = None
    hub_patch: bytes | None = None
    packages: tuple[Mapping[BlobRef | None, bytes], ...] = ({}, {})
    """Of the tower model and of the hub model, by the spec of the base."""
    receipt: Receipt = field(default_factory=Receipt)
    restores: int | None = None
    provenance: Provenance | None = None
    """By default, that of `weights_parent`, for a learned generation."""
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
        self.horizons: dict[str, int] = {}
        """By hub ID: the horizon for the next ledger."""
        self.check_format: Callable[[], None] = lambda: None
        """Raises RetryLaterError while a core node could not decode a commit."""
        self.get_connected_format: Callable[[], int] = lambda: FLEET_FORMAT
        """Returns the lowest FLEET_FORMAT that a connected node reports."""
        self.blobs = ReplicatedBlobs(context, transport, router)
        self._context = context
        self._store = store
        self._keyring, self._followed_keyring = keyring, copy.copy(keyring)
        self._pending_read: asyncio.Event | None = None
        self._priority: tuple[object, float] | None = None
        """The task whose commit goes first, and until when."""
        self._started_read_count = 0
        self._next_read_s = 0.0
        self._finished_read: tuple[int, Exception | None] = (0, None)
        router.add_handler(PIN_PROPOSAL, self._handle_proposal)
        router.add_handler(PIN_PROPOSAL_PART, self._handle_proposal_part)

    async def read_snapshot(self) -> Snapshot:
        """Return a snapshot with every commit that preceded the call.

        Callers that wait together share one read, and resume together. A lock would resume one per loop iteration.
        """
        earlier_read_count = self._started_read_count
        while self._pending_read and self._finished_read[0] <= earlier_read_count:
            await self._pending_read.wait()
        if self._finished_read[0] <= earlier_read_count:
            await self._read_state()
        elif shared_error := self._finished_read[1]:
            raise RetryLaterError(str(shared_error))
        return self.snapshot

    async def _read_state(self) -> None:
        loop, self._pending_read = asyncio.get_running_loop(), asyncio.Event()
        try:
            await asyncio.sleep(self._next_read_s - loop.time())
            self._next_read_s = loop.time() + MIN_READ_INTERVAL_S
            self._started_read_count += 1
            await self._load_record(await self._store.read_record("state"))
            self._finished_read = (self._started_read_count, None)
        except Exception as error:
            self._finished_read = (self._started_read_count, error)
            raise
        finally:
            self._pending_read.set()
            self._pending_read = None

    async def read_receipt(self, manifest: Manifest) -> Receipt:
        data = await self.blobs.read_blob(manifest.receipt)
        return await asyncio.to_thread(msgspec.msgpack.Decoder(Receipt).decode, data)

    async def read_samples(self, base: Snapshot) -> bytes | None:
        """Return the recent labelled rows, or None if this node lacks them. New deltas replace them."""
        if base.state.samples is None:
            return None
        try:
            return await asyncio.to_thread(self.blobs.local.read_blob, base.state.samples)
        except MissingBlobError:
            return None

    async def read_ledger(self, base: Snapshot, manifest: Manifest) -> Ledger:
        """Return the deltas in the retained generation `manifest`, or a superset if its ledger is not exact."""
        if manifest.exact_ledger and manifest.exact_ledger != base.state.ledger:
            return await self.load_ledger(manifest.exact_ledger, manifest.number)
        return base.ledger

    async def load_ledger(self, ref: BlobRef, generation: int) -> Ledger:
        return await asyncio.to_thread(decode_ledger, await self.blobs.read_blob(ref), generation)

    async def read_validation_rows(self, base: Snapshot) -> bytes | None:
        """Return the trusted validation rows, if any are set. Raise InputError if no core node holds them."""
        try:
            return await self.blobs.read_blob(base.state.validation_rows) if base.state.validation_rows else None
        except CallError as error:
            if not self.blobs.is_loss(error):
                raise
            raise InputError(LOST_VALIDATION_ROWS) from error

    @contextlib.contextmanager
    def prioritize_task(self) -> Iterator[None]:
        """Delay this site's other commits during the block, because each would make the current task start again."""
        self._priority = asyncio.current_task(), asyncio.get_running_loop().time() + MAX_PRIORITY_S
        try:
            yield
        finally:
            self._priority = None
            self.snapshot_changed.notify_waiters()

    async def commit_state(self, base: Snapshot, state: CoreState) -> None:
        """Replace `base` with `state`, whose blobs are already replicated, or raise ConflictError."""
        if (priority := self._priority) and priority[0] is not asyncio.current_task():
            timeout_s = priority[1] - asyncio.get_running_loop().time()
            await self.snapshot_changed.wait_until(lambda: self._priority is not priority, timeout_s)
        self.check_format()
        state = base.replace_state(state).retain_lineages((state.release.released, state.release.canary)).state
        for number in base.expired_tips:  # Logged first, because the process may end just after the commit.
            self._context.log.emit_event("branch_expired", generation=number, kept=state.release.branch_tips)
        previous = self.snapshot.state
        if state.min_generation == previous.min_generation:  # A recovery only repeats commands.
            now_ms = int(1000 * self._context.get_unix_time_s())
            state = replace(state, release=commands.record_command_times(state.release, previous.release, now_ms))
        state = derive_verdicts(state, base.build_graph())
        state = replace(state, history=limit_history(state.history, compute_max_detailed_bytes(self._context.fleet)))
        data = encode_state(state)
        if base.record.version == self.snapshot.record.version:  # Otherwise the swap fails.
            check_transition(previous, state, base.manifests)
        record = await self._store.swap_record("state", base.record, data)
        if record is None:
            raise ConflictError(f"another commit replaced version {base.record.version} of the core state")
        for number in state.recovered:
            if number not in previous.recovered or state.min_generation != previous.min_generation:
                self._context.log.emit_event("generation_adopted", generation=number)
        verdicts = {item.generation: item.verdict for item in previous.history}
        for item in state.history:
            if item.verdict != verdicts.get(item.generation, "in_trial"):
                self._context.log.emit_event(
                    "verdict_changed", generation=item.generation, verdict=item.verdict, reason=item.reason
                )
        await self._load_record(record)

    async def commit_generation(self, base: Snapshot, successor: Successor, pinned_version_count: int = 0) -> Manifest:
        """Make `successor` durable in two locations, then commit and release it as the successor of `base`'s head.

        Its blobs stay pinned through `pinned_version_count` other commits, so that a retry finds them replicated.
        """
        state = base.state
        if state.promise.ballot and count_remaining_numbers(state.min_generation, state.next_generation) <= 0:
            raise RetryLaterError(f"epoch {state.min_generation} has used its numbers, and awaits a recovery quorum")
        if not base.head and successor.kind == "import":  # An empty state has the newest format, whichever nodes run.
            release = replace(base.state.release, fleet_format=self.get_connected_format())
            base = base.replace_state(replace(base.state, release=release))
        manifest, snapshot, contents = await asyncio.to_thread(self._build_successor, base, successor)
        models, model_refs = (successor.pair.tower, successor.pair.hub), (manifest.tower, manifest.hub)
        state = await self._replicate_blobs(snapshot, contents, models, model_refs, pinned_version_count)
        self._log_generation("commit_started", manifest, base)
        await self.commit_state(snapshot, state)
        self._log_generation("generation_committed", manifest, base)
        self._context.metrics[f"generations_committed_total:{manifest.kind}"] += 1
        self._context.metrics["deltas_folded_total"] += len(successor.receipt.entries)
        self._log_release(manifest, state.release)
        return manifest

    async def commit_snapshot(
        self, base: Snapshot, contents: Sequence[bytes] = (), models: Sequence[Model] = ()
    ) -> None:
        """Commit the state, manifests and ledger of `base`. Its blobs must be replicated already, or be arguments."""
        await self.commit_state(base, await self._replicate_blobs(base, contents, models))

    async def commit_release(self, base: Snapshot, state: CoreState) -> None:
        """Like `commit_state`, for a state that may move the head to its next stage."""
        await self.commit_state(base, state)
        if base.head is not None and state.release != base.state.release:
            self._log_release(base.head, state.release)

    async def _handle_proposal(self, peer: Peer, proposal: Proposal) -> MissingBlobs:
        if proposal.base_version > self.snapshot.record.version:
            await self.read_snapshot()  # A node that cannot read the state could never collect these blobs.
        await asyncio.to_thread(self.blobs.local.check_free_space, proposal.refs)
        await self.blobs.pin_proposal(proposal)
        return MissingBlobs(await self.blobs.list_missing(proposal.refs))

    async def _handle_proposal_part(self, peer: Peer, part: ProposalPart) -> ProposalProgress:
        if part.base_version > self.snapshot.record.version:
            await self.read_snapshot()
        if len(refs := await self.blobs.pin_part(part)) < part.ref_count:
            return ProposalProgress(len(refs))
        await asyncio.to_thread(self.blobs.local.check_free_space, refs)
        return ProposalProgress(len(refs), (await self.blobs.list_missing(refs))[: part.max_missing_count])

    async def _replicate_blobs(
        self,
        snapshot: Snapshot,
        contents: Sequence[bytes],
        models: Sequence[Model],
        model_refs: Sequence[ModelRef] = (),
        pinned_version_count: int = 0,
    ) -> CoreState:
        """Store the arguments on two nodes, and return the state that names the manifests and ledger of `snapshot`."""
        listed = {*sorted(snapshot.manifests)[-RECENT_MANIFEST_COUNT:], *snapshot.state.retained}
        manifests = [snapshot.signed_manifests[number] for number in sorted(listed)]
        contents = [encode_manifest_list(manifests), msgspec.msgpack.encode(snapshot.ledger), *contents]
        refs = await asyncio.to_thread(lambda: [compute_blob_ref(content) for content in contents])
        refs += [ref for model in models for ref in (compute_spec_ref(model.spec), *model.spec.list_blobs())]

        def write_blobs() -> None:
            for model in models:
                save_model(self.blobs.local, model)
            for content in contents:
                self.blobs.local.write_blob(content)

        proposal = Proposal(snapshot.record.version + pinned_version_count, frozenset(refs), tuple(model_refs))
        await self.blobs.pin_proposal(proposal)
        try:
            await asyncio.to_thread(write_blobs)
            await self.blobs.replicate_proposal(proposal)
        except RetryLaterError:
            if (await self.read_snapshot()).record.version == snapshot.record.version:
                raise
            raise ConflictError(f"another commit ended the pins of version {snapshot.record.version}") from None
        return replace(snapshot.state, manifests=refs[0], ledger=refs[1])

    def _build_successor(self, base: Snapshot, successor: Successor) -> tuple[Manifest, Snapshot, list[bytes]]:
        """Return the manifest, `base` with it as the head, and the generation's blobs except the two models'."""
        fleet, parent, number = self._context.fleet, base.head, base.state.next_generation
        additions = number, successor.receipt.entries, self.horizons, [hub.id for hub in fleet.hubs]
        ledger = core_ledger = successor.ledger.add_generation(*additions)
        if successor.ledger is not base.ledger:
            core_ledger = base.ledger.merge_ledger(successor.ledger).add_generation(*additions)
        receipt_data = msgspec.msgpack.encode(successor.receipt)
        ledger_data = msgspec.msgpack.encode(ledger)
        graph, origin = base.build_graph(), successor.weights_parent
        if origin:  # A manifest from the archive may be absent from the graph.
            origin = graph.manifests.get(origin.number, origin)
        patch_base = origin if successor.kind == "learned" else None
        is_other_lineage = patch_base and base.released and base.released.lineage != successor.lineage
        # Within an epoch, a higher generation that a hub has returned must not age the towers' deltas.
        is_same_epoch = parent is not None and parent.height and parent.number == number - 1
        group_start = base.find_open_group() if is_other_lineage and is_same_epoch else 0
        gates = successor.pair.gates
        if base.state.release.fleet_format < QUORUM_FLEET_FORMAT and successor.kind != "rollback":
            gates = tuple(replace(gate.remove_deferral(), fallback=b"", coarse_encoding=None) for gate in gates)
        manifest = Manifest(
            number=number,
            parent_hash=compute_manifest_hash(base.signed_manifests[parent.number]) if parent else None,
            kind=successor.kind,
            lineage=successor.lineage,
            restores=successor.restores,
            tower=_build_model_ref(
                successor.pair.tower,
                successor.tower_patch,
                patch_base.tower if patch_base else None,
                successor.packages[0],
            ),
            hub=_build_model_ref(
                successor.pair.hub, successor.hub_patch, patch_base.hub if patch_base else None, successor.packages[1]
            ),
            feature_count=successor.pair.hub.spec.feature_count,
            gates=gates,
            receipt=compute_blob_ref(receipt_data),
            ledger=compute_blob_ref(ledger_data),
            has_exact_ledger=True,
            height=(parent.height if parent and is_same_epoch else graph.get_max_height()) + (not group_start),
            weights_parent=origin.weights_source if origin else 0,
            replaces=patch_base.number if patch_base and is_other_lineage else base.state.release.released,
            has_superset_ledger=bool(origin and (origin.has_superset_ledger or not origin.has_exact_ledger)),
            group_start=group_start,
            provenance=successor.provenance or (patch_base.provenance if patch_base else Provenance()),
        )
        record = ReleaseRecord(
            generation=number,
            timestamp_seconds=time.time(),
            kind=successor.kind,
            cause=successor.cause,
            restores=successor.restores,
        )
        base = base.add_manifests([sign_record(manifest, self._keyring)])
        if successor.kind == "learned":  # It becomes a branch tip when it is final.
            release = replace(base.state.release, pending_folds=(*base.state.release.pending_folds, number))
            base = base.replace_state(replace(base.state, release=release))
        else:
            base = base.retain_branch(number)
        state = replace(base.state, lineage_heads=base.state.lineage_heads or base.find_lineage_heads())
        state = successor.release_generation(
            state.add_generation(manifest, record, fleet.release, base.list_fold_bases())
        )
        if successor.request_id is not None:
            subject = commands.SHADOW if state.release.get_shadow() == number else commands.MODELS
            state = state.add_request(successor.request_id, subject)
        state = replace(state, samples=None if successor.samples is None else compute_blob_ref(successor.samples))
        contents = (receipt_data, ledger_data, successor.tower_patch, successor.hub_patch, successor.samples)
        snapshot = dataclasses.replace(base, state=state, ledger=core_ledger)
        packages = [package for by_base in successor.packages for package in by_base.values()]
        return manifest, snapshot, [content for content in contents if content is not None] + packages

    def _is_newer(self, record: Record) -> bool:
        """A store that restarts from restored disks under a wrong clock can have a lower epoch."""
        return record.version > self.snapshot.record.version or record.epoch != self.snapshot.record.epoch

    async def _load_record(self, record: Record) -> None:
        if not self._is_newer(record):
            await self._follow_keyring()
            return
        await self.blobs.protect_version(record.version)
        state = decode_state(record.value)
        try:
            snapshot = await self.build_snapshot(record, state)
        except CallError as error:
            if not self.blobs.is_loss(error) or await self._store.read_record("state") != record:
                raise
            record = replace(record, freshness=Freshness.OUTDATED)  # No copy is left, so recover as from empty disks.
            self._context.log.emit_event("store_corrupt", "error", error=str(error))
            snapshot = await self.build_snapshot(
                record, CoreState(paused=state.paused, min_generation=state.next_generation)
            )
        if self._is_newer(record):
            self.snapshot = snapshot
            self.snapshot_changed.notify_waiters()

    async def _follow_keyring(self) -> None:
        """Renew the signatures of the snapshot after a change of the keys."""
        if self._keyring != self._followed_keyring:
            base, keyring = self.snapshot, copy.copy(self._keyring)
            snapshot = await self.build_snapshot(base.record, base.state)
            if self.snapshot is base:
                self.snapshot, self._followed_keyring = snapshot, keyring

    async def build_snapshot(self, record: Record, state: CoreState) -> Snapshot:
        snapshot = Snapshot(record, state, None, {}, {}, Ledger())
        if state.manifests is not None:
            stored = decode_manifest_list(await self.blobs.read_blob(state.manifests))
            snapshot = snapshot.add_manifests(renew_signature(signed, self._keyring) for signed in stored)
        if ledger_ref := snapshot.ledger_ref:
            snapshot = dataclasses.replace(snapshot, ledger=await self.load_ledger(ledger_ref, state.release.head))
        if snapshot.head and self._keyring.signing_key:
            snapshot = dataclasses.replace(snapshot, signed_release=sign_record(state.release, self._keyring))
        return snapshot

    def _log_generation(self, event: str, manifest: Manifest, base: Snapshot) -> None:
        self._context.log.emit_event(
            event,
            generation=manifest.number,
            content_hash=manifest.content_hash,
            kind=manifest.kind,
            restores=manifest.restores,
            base_version=base.record.version,
        )

    def _log_release(self, manifest: Manifest, release: Release) -> None:
        stages = {release.staged: "hubs", release.canary: "canary", release.released: "all"}
        if stage := stages.get(manifest.number):
            log = self._context.log
            log.emit_event("generation_released", generation=manifest.number, stage=stage, kind=manifest.kind)


def _build_model_ref(
    model: Model, patch: bytes | None, parent: ModelRef | None, packages: Mapping[BlobRef | None, bytes]
) -> ModelRef:
    if patch is None or parent is None:
        refs = tuple(Package(compute_blob_ref(data), base) for base, data in packages.items())
        return ModelRef(compute_spec_ref(model.spec), packages=refs)
    return ModelRef(compute_spec_ref(model.spec), compute_blob_ref(patch), parent.spec)
