"""The core's blobs: copied to a second node before a commit, fetched on demand, and protected from collection."""

import asyncio
from collections import deque
from collections.abc import Iterable

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.core.store.hub_source import HubSource
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.model_store import list_model_blobs, load_model
from cellcascade.generation.transfer import BlobUnavailableError, PeerSource, add_blob_handler, download_blob
from cellcascade.generation.upload import (
    UPLOAD_BLOB,
    compute_disk_timeout_s,
    store_chunk,
    upload_blob,
)
from cellcascade.generation.waiting import cancel_tasks
from cellcascade.link.rpc import CallError, Method, Peer, RetryLaterError, Router, Transport
from cellcascade.link.upload import UploadChunk, UploadProgress
from cellcascade.model.spec import ModelPair
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore, MissingBlobError

MAX_PINNED_PROPOSALS = 16
MAX_PINNED_IMPORTS = 3


class Proposal(msgspec.Struct, frozen=True):
    """The blobs of a state that may replace version `base_version`. They are pinned until a later version exists."""

    base_version: int
    refs: frozenset[BlobRef]


class UnreadableCopyError(RetryLaterError):
    """This node's file of a blob returns an I/O error, and no peer has supplied a copy."""


class MissingBlobs(msgspec.Struct, frozen=True):
    refs: list[BlobRef]


PIN_PROPOSAL = Method("core.pin.v1", Proposal, MissingBlobs, (Role.CORE,))


def list_peer_ids(context: NodeContext) -> list[str]:
    return [core.id for core in context.fleet.cores if core.id != context.node_id]


def list_essential_blobs(blobs: BlobStore, manifest: Manifest) -> list[BlobRef]:
    """Return the exact ledger, the two specs and, if `blobs` holds them, the tensors. This blocks."""
    ledgers = [manifest.exact_ledger] if manifest.exact_ledger else []
    return ledgers + list_model_blobs(blobs, manifest.tower.spec) + list_model_blobs(blobs, manifest.hub.spec)


def list_audit_blobs(manifest: Manifest) -> list[BlobRef]:
    """Return the receipt and the patches. A generation that was recovered from the hubs may lack them."""
    return [ref for ref in (manifest.receipt, manifest.tower.patch, manifest.hub.patch) if ref]


def list_generation_blobs(blobs: BlobStore, manifest: Manifest) -> list[BlobRef]:
    return list_audit_blobs(manifest) + list_essential_blobs(blobs, manifest)


class ReplicatedBlobs:
    def __init__(self, context: NodeContext, transport: Transport, router: Router) -> None:
        self.local = BlobStore(context.disk)
        self.pin_count = 0
        """Rises with each pin, which may have displaced an older one."""
        self._context = context
        self._transport = transport
        self._peer_ids = list_peer_ids(context)
        self.has_peers = bool(self._peer_ids)
        """Fixed at the start, like the store, even if the fleet file changes."""
        self._unreachable_ids: set[str] = set()
        self._source = PeerSource(transport, self._peer_ids, self._unreachable_ids)
        self._proposals: deque[Proposal] = deque(maxlen=MAX_PINNED_PROPOSALS)
        self._imports: dict[str, frozenset[BlobRef]] = {}
        self._collection_lock = asyncio.Lock()
        self._loading_version = 0
        add_blob_handler(router, self.local)
        router.add_handler(UPLOAD_BLOB, self._handle_upload)

    async def fetch_blob(self, ref: BlobRef) -> None:
        """Download `ref` from the other core nodes, unless this node holds it."""
        await download_blob(self.local, self._source, ref)

    def is_loss(self, error: Exception) -> bool:
        """Return whether `fetch_blob` raised `error` because every other core node lacks the blob."""
        is_absent = isinstance(error, BlobUnavailableError) and not self._unreachable_ids
        return is_absent or not self.has_peers

    def check_readable(self, refs: Iterable[BlobRef]) -> None:
        """Raise RetryLaterError if one of the missing `refs` has a file that is unreadable, and so is not lost."""
        for ref in refs:
            if error := self.local.read_errors.get(ref.sha256):
                raise UnreadableCopyError(f"{self._context.node_id} cannot read blob {ref.sha256}: {error}")

    async def read_blob(self, ref: BlobRef) -> bytes:
        try:
            return await asyncio.to_thread(self.local.read_blob, ref)
        except MissingBlobError:
            await self.fetch_blob(ref)
            return await asyncio.to_thread(self.local.read_blob, ref)

    async def fetch_generation(self, manifest: Manifest) -> None:
        """Download the missing essential blobs. A single site has no peers, so it reads them from the hubs."""
        fleet, source = self._context.fleet, self._source
        if fleet.hubs and not self.has_peers:
            source = HubSource(fleet, self._transport, list(fleet.machines_by_id))
        for model in (manifest.tower, manifest.hub):
            await download_blob(self.local, source, model.spec)
        for ref in await self.list_missing(await asyncio.to_thread(list_essential_blobs, self.local, manifest)):
            await download_blob(self.local, source, ref)

    async def load_pair(self, manifest: Manifest) -> ModelPair:
        await self.fetch_generation(manifest)
        tower = await asyncio.to_thread(load_model, self.local, manifest.tower.spec)
        return ModelPair(tower, await asyncio.to_thread(load_model, self.local, manifest.hub.spec), manifest.gates)

    async def list_missing(self, refs: Iterable[BlobRef]) -> list[BlobRef]:
        ordered_refs = sorted(set(refs), key=lambda ref: ref.sha256)
        return await asyncio.to_thread(lambda: [ref for ref in ordered_refs if not self.local.has_blob(ref)])

    async def pin_proposal(self, proposal: Proposal) -> None:
        async with self._collection_lock:
            if proposal not in self._proposals:
                self._proposals.append(proposal)
                self.pin_count += 1

    async def pin_import(self, request_id: str, refs: Iterable[BlobRef]) -> None:
        """Protect the blobs that an operator uploads, until `unpin_import` or until newer imports displace them."""
        async with self._collection_lock:
            others = [item for item in self._imports.items() if item[0] != request_id]
            self._imports = dict([*others, (request_id, frozenset(refs))][-MAX_PINNED_IMPORTS:])
            self.pin_count += 1

    def unpin_import(self, request_id: str) -> None:
        self._imports.pop(request_id, None)

    async def protect_version(self, version: int) -> None:
        """Keep a collection for an earlier version of the state from deleting the blobs that `version` names."""
        async with self._collection_lock:
            self._loading_version = version

    async def collect_garbage(self, version: int, referenced: Iterable[BlobRef]) -> None:
        """Delete every blob that is neither pinned nor `referenced` by version `version` of the state."""
        async with self._collection_lock:
            if version < self._loading_version:
                return
            undecided = [proposal for proposal in self._proposals if proposal.base_version >= version]
            self._proposals = deque(undecided, MAX_PINNED_PROPOSALS)
            await asyncio.to_thread(self.local.collect_garbage, self._get_pinned_refs().union(referenced))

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
        timeout_s = compute_disk_timeout_s(sum(ref.size_bytes for ref in proposal.refs))
        try:
            # The last call confirms all blobs at once, because a peer that restarts between uploads loses its pins.
            while missing := (await self._transport.call_method(peer_id, PIN_PROPOSAL, proposal, timeout_s)).refs:
                for ref in missing:
                    await upload_blob(self._transport, peer_id, ref, await asyncio.to_thread(self.local.map_blob, ref))
        except (CallError, OSError) as error:
            return f"{peer_id}: {error}"
        return None

    async def _handle_upload(self, peer: Peer, chunk: UploadChunk[BlobRef]) -> UploadProgress[None]:
        if chunk.header not in self._get_pinned_refs():
            raise RetryLaterError(f"no pending commit or import names blob {chunk.header.sha256}")
        return await asyncio.to_thread(store_chunk, self.local, chunk)

    def _get_pinned_refs(self) -> frozenset[BlobRef]:
        return frozenset().union(*self._imports.values(), *(proposal.refs for proposal in self._proposals))
