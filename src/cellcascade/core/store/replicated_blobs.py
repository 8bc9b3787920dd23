"""The core's blobs: copied to a second node before a commit, fetched on demand, and protected from collection."""

import asyncio
import contextlib
import errno
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.core.store.hub_source import HubSource
from cellcascade.core.store.hub_transport import HubTransport
from cellcascade.core.store.segment_cache import SegmentCache
from cellcascade.errors import InputError
from cellcascade.generation.manifest import Manifest, ModelRef
from cellcascade.generation.messages import BlobRequest
from cellcascade.generation.model_fetch import derive_model
from cellcascade.generation.model_store import list_model_blobs, load_model
from cellcascade.generation.transfer import (
    BlobUnavailableError,
    ChunkSource,
    PeerSource,
    UnreadableCopyError,
    add_blob_handler,
    check_blob_absent,
    download_blob,
)
from cellcascade.generation.upload import (
    UPLOAD_BLOB,
    compute_disk_timeout_s,
    store_chunk,
    upload_blob,
)
from cellcascade.generation.waiting import cancel_tasks
from cellcascade.link.rpc import CallError, Empty, Method, Peer, RetryLaterError, Router, Transport
from cellcascade.link.upload import UploadChunk, UploadProgress
from cellcascade.model.spec import ModelPair
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import BlobRef, compute_blob_ref
from cellcascade.storage.blob_store import RESERVE_BYTES, BlobStore, MissingBlobError

MAX_PINNED_PROPOSALS = 16
MAX_PINNED_IMPORTS = 3
MIN_REFS_PER_CALL = 2048
REFS_PER_CHUNK_BYTE = 1 / 32
"""A call carries six chunks, each of 64 KiB or more. Its request and its response may each list this many blobs."""
IMPORT_IDLE_TIMEOUT_S = 600.0
_NO_SPACE_ERRNOS = (errno.ENOSPC, errno.EDQUOT)


@dataclass
class _ImportPin:
    refs: frozenset[BlobRef]
    missing_bytes: int
    expiry_s: float
    """The pin ends then, unless `missing_bytes` has changed."""


class Proposal(msgspec.Struct, frozen=True):
    """The blobs of a state that may replace version `base_version`. They are pinned until a later version exists."""

    base_version: int
    refs: frozenset[BlobRef]
    models: tuple[ModelRef, ...] = ()
    """The receiver computes the tensors of those that have a patch or a package."""


class MissingBlobs(msgspec.Struct, frozen=True):
    refs: list[BlobRef]


class ProposalPart(msgspec.Struct, frozen=True):
    """The sorted blobs from index `offset` of a proposal that exceeds one call."""

    base_version: int
    proposal_id: str
    """The hash of all `ref_count` sorted blobs, so that a later attempt resumes the transfer."""
    ref_count: int
    max_missing_count: int
    offset: int
    refs: list[BlobRef]


class ProposalProgress(msgspec.Struct, frozen=True):
    pinned_count: int
    missing: list[BlobRef] = []
    """Once all blobs are pinned, the first of those that the node lacks."""


PIN_PROPOSAL = Method("core.pin.v1", Proposal, MissingBlobs, (Role.CORE,))
PIN_PROPOSAL_PART = Method("core.pin_part.v1", ProposalPart, ProposalProgress, (Role.CORE,))
DERIVE_MODEL = Method("core.derive.v1", ModelRef, Empty, (Role.CORE,))
"""Asks a node to compute a pinned model from its patch or a package. The caller uploads what is missing afterwards."""


def list_peer_ids(context: NodeContext) -> list[str]:
    return [core.id for core in context.fleet.cores if core.id != context.node_id]


def list_essential_blobs(blobs: BlobStore, manifest: Manifest) -> list[BlobRef]:
    """Return the exact ledger, the two specs and, if `blobs` holds them, the tensors. This blocks."""
    ledgers = [manifest.exact_ledger] if manifest.exact_ledger else []
    return ledgers + list_model_blobs(blobs, manifest.tower.spec) + list_model_blobs(blobs, manifest.hub.spec)


def list_audit_blobs(manifest: Manifest) -> list[BlobRef]:
    """Return the receipt, the patches and the packages. A generation that was recovered from the hubs may lack them."""
    return [manifest.receipt, *manifest.tower.list_encodings(), *manifest.hub.list_encodings()]


def list_generation_blobs(blobs: BlobStore, manifest: Manifest) -> list[BlobRef]:
    return list_audit_blobs(manifest) + list_essential_blobs(blobs, manifest)


class ReplicatedBlobs:
    def __init__(self, context: NodeContext, transport: Transport, router: Router) -> None:
        self.local = BlobStore(context.disk)
        self.hub_transport = HubTransport(context, transport, router)
        self.pin_count = 0
        """Rises whenever a pin may have ended."""
        self._context = context
        self._transport = transport
        self._peer_ids = list_peer_ids(context)
        self.has_peers = bool(self._peer_ids)
        """Fixed at the start, like the store, even if the fleet file changes."""
        self._unreachable_ids: set[str] = set()
        self._source = PeerSource(transport, self._peer_ids, self._unreachable_ids)
        self._proposals: deque[Proposal] = deque(maxlen=MAX_PINNED_PROPOSALS)
        self._split_proposals: dict[str, Proposal] = {}
        """By proposal ID, the parts that have arrived."""
        self._imports: dict[str, _ImportPin] = {}
        self._held_refs: list[frozenset[BlobRef]] = []
        self._collection_lock, self._derivation_lock = asyncio.Lock(), asyncio.Lock()
        self._loading_version = 0
        is_witness = context.fleet.cores_by_id[context.node_id].witness
        add_blob_handler(router, self.local, (Role.CORE,) if is_witness else tuple(Role), SegmentCache().read_chunk)
        router.add_handler(UPLOAD_BLOB, self._handle_upload)
        router.add_handler(DERIVE_MODEL, self._handle_derivation)

    async def fetch_blob(self, ref: BlobRef) -> None:
        """Download `ref` from the other core nodes, unless this node holds it."""
        await self._download_blob(self._source, ref)

    async def _download_blob(self, source: ChunkSource, ref: BlobRef) -> None:
        if self.has_peers:  # A node with a smaller disk than the leader's must keep space for its checkpoint.
            await asyncio.to_thread(self.local.check_free_space, [ref])
        try:
            await download_blob(self.local, source, ref)
        except CallError:
            self.check_readable([ref])
            raise

    async def derive_models(self, models: Iterable[ModelRef], history: Sequence[ModelRef]) -> None:
        """Compute the tensors of `models` from the patches and packages in `history`, where that saves bytes.

        The caller then fetches the blobs that are still missing, which reports any lasting error.
        """
        for model in models:
            with contextlib.suppress(CallError, OSError):
                refs = await asyncio.to_thread(list_model_blobs, self.local, model.spec)
                if self.has_peers and await self.list_missing(refs):
                    await asyncio.to_thread(self.local.check_free_space, refs)
                    async with self._derivation_lock:
                        await derive_model(self.local, self._source, model.spec, history)

    async def _handle_derivation(self, peer: Peer, model: ModelRef) -> Empty:
        await self.derive_models([model], [model])
        return Empty()

    def is_loss(self, error: Exception) -> bool:
        """Return whether `fetch_blob` raised `error` because every other core node lacks the blob."""
        is_absent = isinstance(error, BlobUnavailableError) and not self._unreachable_ids
        has_no_source = not self.has_peers and isinstance(error, CallError)
        return is_absent or (has_no_source and not isinstance(error, UnreadableCopyError))

    def check_readable(self, refs: Iterable[BlobRef]) -> None:
        """Raise RetryLaterError if one of the missing `refs` has a file that is unreadable, and so is not lost."""
        for ref in refs:
            check_blob_absent(self.local, ref.sha256)

    async def read_blob(self, ref: BlobRef) -> bytes:
        try:
            return await asyncio.to_thread(self.local.read_blob, ref)
        except MissingBlobError:
            await self.fetch_blob(ref)
            return await asyncio.to_thread(self.local.read_blob, ref)

    async def fetch_generation(self, manifest: Manifest) -> None:
        """Download the missing essential blobs. A single site has no peers, so it reads them from the hubs."""
        await self._download_generation(self._source if self.has_peers else self._create_hub_source(), manifest)

    def _create_hub_source(self) -> ChunkSource:
        fleet = self._context.fleet
        return HubSource(fleet, self.hub_transport, list(fleet.machines_by_id)) if fleet.hubs else self._source

    async def _download_generation(self, source: ChunkSource, manifest: Manifest) -> None:
        for model in (models := (manifest.tower, manifest.hub)):
            await self._download_blob(source, model.spec)
        await self.derive_models(models if source is self._source else (), models)
        for ref in await self.list_missing(await asyncio.to_thread(list_essential_blobs, self.local, manifest)):
            await self._download_blob(source, ref)

    async def load_pair(self, manifest: Manifest) -> ModelPair:
        """Load the models. What no core node supplies is read from this site's archive, or else from the hubs."""
        try:
            await self.fetch_generation(manifest)
        except CallError as error:
            if self.has_peers and not isinstance(error, BlobUnavailableError):
                raise
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self._copy_from_archive, manifest)
            try:
                await self._download_generation(self._create_hub_source(), manifest)
            except BlobUnavailableError as hub_error:
                problem = f"the core and the hubs lack generation {manifest.number}; run `cellcascade restore`"
                raise BlobUnavailableError(problem) from hub_error
        tower = await asyncio.to_thread(load_model, self.local, manifest.tower.spec)
        return ModelPair(tower, await asyncio.to_thread(load_model, self.local, manifest.hub.spec), manifest.gates)

    def _copy_from_archive(self, manifest: Manifest) -> None:
        if self._context.archive:
            archive = BlobStore(self._context.archive, is_archive=True)
            for ref in list_essential_blobs(archive, manifest):
                if not self.local.has_blob(ref):
                    self.local.write_blob(archive.map_blob(ref))

    def restore_archived_blobs(self, refs: Iterable[BlobRef]) -> int:
        """Copy those of `refs` that this site's archive has, and return their number. This blocks."""
        restored_count = 0
        if self._context.archive:
            archive = BlobStore(self._context.archive, is_archive=True)
            with contextlib.suppress(OSError):
                for ref in refs:
                    if archive.has_blob(ref):
                        self.local.check_free_space([ref])
                        self.local.write_blob(archive.map_blob(ref))
                        restored_count += self.local.has_blob(ref)
        return restored_count

    async def is_unavailable(self, ref: BlobRef) -> bool:
        """Return whether every other core node that is reachable lacks `ref`."""
        try:
            if self.has_peers and ref.size_bytes:
                await self._source.read_chunk(BlobRequest(ref.sha256, 0, 1))
        except CallError as error:
            return isinstance(error, BlobUnavailableError)
        return not self.has_peers

    async def list_missing(self, refs: Iterable[BlobRef]) -> list[BlobRef]:
        ordered_refs = sorted(set(refs), key=lambda ref: ref.sha256)
        return await asyncio.to_thread(lambda: [ref for ref in ordered_refs if not self.local.has_blob(ref)])

    async def pin_proposal(self, proposal: Proposal) -> None:
        async with self._collection_lock:
            if proposal not in self._proposals:
                self._proposals.append(proposal)
                self.pin_count += 1

    async def pin_part(self, part: ProposalPart) -> frozenset[BlobRef]:
        """Pin `part` if it continues the earlier ones, and return all pinned blobs of its proposal."""
        async with self._collection_lock:
            earlier = self._split_proposals.pop(part.proposal_id, Proposal(part.base_version, frozenset()))
            refs = earlier.refs.union(part.refs) if part.offset == len(earlier.refs) else earlier.refs
            proposal = Proposal(max(part.base_version, earlier.base_version), refs)
            items = [*self._split_proposals.items(), (part.proposal_id, proposal)]
            self._split_proposals = dict(items[-MAX_PINNED_PROPOSALS:])
            self.pin_count += len(items) > MAX_PINNED_PROPOSALS
            return refs

    async def pin_import(self, request_id: str, refs: Iterable[BlobRef], is_cumulative: bool = False) -> None:
        """Protect the blobs that are about to arrive, or raise InputError if they would fill the disk.

        The pin ends with `unpin_import`, when newer imports displace it, or when it is neither repeated nor has
        received data for IMPORT_IDLE_TIMEOUT_S. With `is_cumulative`, the earlier blobs of `request_id` stay pinned.
        """
        refs = frozenset(refs)
        try:
            await asyncio.to_thread(self.local.check_free_space, refs)
        except OSError as error:
            self._refuse_imports([request_id], error)
            raise
        if is_cumulative and (earlier := self._imports.get(request_id)):
            refs |= earlier.refs
        pin = await self._create_import_pin(refs)
        async with self._collection_lock:
            others = [item for item in self._imports.items() if item[0] != request_id]
            self._imports = dict([*others, (request_id, pin)][-MAX_PINNED_IMPORTS:])
            self.pin_count += 1

    def unpin_import(self, request_id: str) -> None:
        if self._imports.pop(request_id, None):
            self.pin_count += 1

    def reduce_import(self, request_id: str, refs: Iterable[BlobRef]) -> None:
        """Unpin `refs`. The other blobs of `request_id` stay until its pin ends."""
        if pin := self._imports.get(request_id):
            pin.refs = pin.refs.difference(refs)
            self.pin_count += 1
            if not pin.refs:
                del self._imports[request_id]

    @contextlib.contextmanager
    def hold_import(self, request_id: str) -> Iterator[None]:
        """Protect the pinned blobs of `request_id` during the block, even if their pin ends."""
        refs = pin.refs if (pin := self._imports.get(request_id)) else frozenset()
        self._held_refs.append(refs)
        try:
            yield
        finally:
            self._held_refs.remove(refs)
            self.pin_count += 1

    async def expire_imports(self) -> None:
        for request_id, pin in list(self._imports.items()):
            if asyncio.get_running_loop().time() > pin.expiry_s:
                renewed = await self._create_import_pin(pin.refs)
                if renewed.missing_bytes != pin.missing_bytes:
                    pin.missing_bytes, pin.expiry_s = renewed.missing_bytes, renewed.expiry_s
                elif self._imports.get(request_id) is pin:
                    self.unpin_import(request_id)

    async def _create_import_pin(self, refs: frozenset[BlobRef]) -> _ImportPin:
        missing_bytes = await asyncio.to_thread(lambda: sum(map(self.local.count_missing_bytes, refs)))
        return _ImportPin(refs, missing_bytes, asyncio.get_running_loop().time() + IMPORT_IDLE_TIMEOUT_S)

    async def reclaim_space(self) -> None:
        """On a nearly full disk, delete the partial blobs that are not pinned. This is safe without the state."""
        async with self._collection_lock:
            if await asyncio.to_thread(self.local.get_free_bytes) < RESERVE_BYTES:
                await asyncio.to_thread(self.local.delete_partials, self._get_pinned_refs())

    async def protect_version(self, version: int) -> None:
        """Keep a collection for an earlier version of the state from deleting the blobs that `version` names."""
        async with self._collection_lock:
            self._loading_version = version

    async def collect_garbage(self, version: int, referenced: Iterable[BlobRef], unresolved_keys: list[str]) -> bool:
        """Delete every blob that is neither pinned nor `referenced` by version `version`, or return False."""
        async with self._collection_lock:
            if version < self._loading_version:
                return False
            undecided = [proposal for proposal in self._proposals if proposal.base_version >= version]
            self._proposals = deque(undecided, MAX_PINNED_PROPOSALS)
            self._split_proposals = {
                key: proposal for key, proposal in self._split_proposals.items() if proposal.base_version >= version
            }
            retained = self._get_pinned_refs().union(referenced)
            return await asyncio.to_thread(self.local.collect_garbage, retained, unresolved_keys)

    async def replicate_proposal(self, proposal: Proposal) -> None:
        """Return once one other node has pinned and synced the blobs. The slower node fetches them after the commit."""
        tasks = [asyncio.create_task(self._send_proposal(peer_id, proposal)) for peer_id in self._peer_ids]
        pending = set(tasks)
        try:
            while pending:
                done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                if any(task.result() is None for task in done):
                    return
        finally:
            await cancel_tasks(tasks)
        if tasks:
            raise RetryLaterError(f"no other core node stored the generation: {[task.result() for task in tasks]}")

    async def _send_proposal(self, peer_id: str, proposal: Proposal) -> str | None:
        """Return None on success, or a description of the error."""
        derivable = [model for model in proposal.models if model.list_encodings()]
        try:
            # The last call confirms all blobs at once, because a peer that restarts between uploads loses its pins.
            while missing := await self._pin_on_peer(peer_id, proposal):
                for ref in [ref for model in derivable for ref in (model.spec, *model.list_encodings())] or missing:
                    await upload_blob(self._transport, peer_id, ref, await asyncio.to_thread(self.local.map_blob, ref))
                timeout_s = compute_disk_timeout_s(sum(ref.size_bytes for ref in proposal.refs))
                while derivable:
                    with contextlib.suppress(CallError):
                        await self._transport.call_method(peer_id, DERIVE_MODEL, derivable.pop(), timeout_s)
        except (CallError, OSError) as error:
            return f"{peer_id}: {error}"
        return None

    async def _pin_on_peer(self, peer_id: str, proposal: Proposal) -> list[BlobRef]:
        """Pin all blobs on `peer_id`, and return some that it lacks. The list is empty only if it holds them all."""
        timeout_s = compute_disk_timeout_s(sum(ref.size_bytes for ref in proposal.refs))
        max_count = max(MIN_REFS_PER_CALL, int(self._transport.chunk_bytes * REFS_PER_CHUNK_BYTE))
        if len(proposal.refs) <= max_count:
            return (await self._transport.call_method(peer_id, PIN_PROPOSAL, proposal, timeout_s)).refs
        refs = await asyncio.to_thread(sorted, proposal.refs, key=lambda ref: (ref.sha256, ref.size_bytes))
        proposal_id = compute_blob_ref(msgspec.msgpack.encode(refs)).sha256
        offset = len(refs)  # The first call only asks for the progress.
        while True:
            part_refs = refs[offset : offset + max_count]
            part = ProposalPart(proposal.base_version, proposal_id, len(refs), max_count, offset, part_refs)
            progress = await self._transport.call_method(peer_id, PIN_PROPOSAL_PART, part, timeout_s)
            if progress.pinned_count == len(refs):
                return progress.missing
            if part_refs and progress.pinned_count < offset:
                raise RetryLaterError(f"the pins of version {proposal.base_version} ended during their transfer")
            offset = progress.pinned_count

    async def _handle_upload(self, peer: Peer, chunk: UploadChunk[BlobRef]) -> UploadProgress[None]:
        if not any(chunk.header in refs for refs in self._list_pins()):
            raise RetryLaterError(f"no pending commit or import names blob {chunk.header.sha256}")
        try:
            return await asyncio.to_thread(store_chunk, self.local, chunk)
        except OSError as error:
            if error.errno in _NO_SPACE_ERRNOS:  # A quota, or another writer, has used up the reserve.
                await asyncio.to_thread(self.local.discard_partial, chunk.header.sha256)
            self._refuse_imports([key for key, pin in self._imports.items() if chunk.header in pin.refs], error)
            raise

    def _refuse_imports(self, request_ids: list[str], error: OSError) -> None:
        """If the disk is full, end the pins and raise InputError. A retry would upload the deleted blobs forever."""
        if request_ids and error.errno in _NO_SPACE_ERRNOS:
            for request_id in request_ids:
                self.unpin_import(request_id)
            raise InputError(f"{self._context.node_id} cannot store the blobs: {error.strerror}") from error

    def _get_pinned_refs(self) -> frozenset[BlobRef]:
        return frozenset().union(*self._list_pins())

    def _list_pins(self) -> list[frozenset[BlobRef]]:
        proposals = *self._proposals, *self._split_proposals.values()
        pinned = (item.refs for items in (self._imports.values(), proposals) for item in items)
        return [*self._held_refs, *pinned]
