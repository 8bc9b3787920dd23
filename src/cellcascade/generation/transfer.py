"""Both ends of blob and manifest transfer."""

import asyncio
import contextlib
import dataclasses
import math
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import Protocol

from cellcascade.background.jobs import run_job
from cellcascade.config.fleet import Role
from cellcascade.generation.manifest import Signed
from cellcascade.generation.messages import (
    READ_BLOB,
    READ_MANIFESTS,
    BlobChunk,
    BlobPart,
    BlobRequest,
    ManifestList,
    ManifestRequest,
)
from cellcascade.generation.waiting import cancel_tasks
from cellcascade.link.rpc import CallError, OperatorRole, Peer, RetryLaterError, Router, Transport, UnreachableError
from cellcascade.storage.blob_ref import BlobRef, compute_blob_ref
from cellcascade.storage.blob_store import CHECKSUM_BLOCK_BYTES, CHECKSUM_BYTES, BlobStore

READ_AHEAD_FACTOR = 8
"""Chunks wait in memory for a slow disk or a slow job, so that the link does not idle."""

ChunkCallback = Callable[[int, bytes], Awaitable[None]]
"""Receives the offset and the unverified data of each chunk, in order."""


class BlobUnavailableError(CallError):
    """No reachable peer holds the blob."""


class UnreadableCopyError(RetryLaterError):
    """The file of a blob returns an I/O error."""


class HashMismatchError(CallError):
    """The downloaded bytes did not match the blob's hash and were discarded."""


class ChunkSource(Protocol):
    pipeline_depth: int
    """The number of chunk requests that one download keeps in flight."""

    @property
    def chunk_bytes(self) -> int:
        """The largest request. It follows the link's budget."""

    async def read_chunk(self, request: BlobRequest) -> bytes:
        """Return exactly the requested range, or raise CallError."""


class PeerSource:
    """Reads chunks from peers in round-robin order. It updates `unreachable_ids` and tries those peers last."""

    pipeline_depth = 3

    def __init__(self, transport: Transport, peer_ids: Sequence[str], unreachable_ids: set[str] | None = None) -> None:
        self._transport = transport
        self._peer_ids = deque(peer_ids)
        self._unreachable_ids = set() if unreachable_ids is None else unreachable_ids

    @property
    def chunk_bytes(self) -> int:
        return self._transport.chunk_bytes

    async def read_chunk(self, request: BlobRequest) -> bytes:
        peer_ids = sorted(self._peer_ids, key=lambda key: (key in self._unreachable_ids, self._rank_peer(key)))
        self._peer_ids.rotate()
        transient_error: CallError | None = None
        has_response = False
        for peer_id in peer_ids:
            try:
                chunk = await self._call_peer(peer_id, request)
            except CallError as error:
                # A peer that stays down must not hide that the remaining peers lack the blob.
                if peer_id not in self._unreachable_ids:
                    transient_error = error
                if isinstance(error, UnreachableError):
                    self._unreachable_ids.add(peer_id)
                continue
            self._unreachable_ids.discard(peer_id)
            has_response = True
            if chunk.data is not None and len(chunk.data) == request.length:
                return chunk.data
        error_type = BlobUnavailableError if has_response else UnreachableError
        raise transient_error or error_type(f"none of {sorted(self._peer_ids)} returned blob {request.sha256}")

    def _rank_peer(self, peer_id: str) -> float:
        """Peers with a lower rank are tried first."""
        return self._is_slow(peer_id)

    def _is_slow(self, peer_id: str) -> bool:
        return False

    async def _call_peer(self, peer_id: str, request: BlobRequest) -> BlobChunk:
        return await self._transport.call_method(peer_id, READ_BLOB, request)


async def download_blob(
    blobs: BlobStore, source: ChunkSource, ref: BlobRef, on_chunk: ChunkCallback | None = None
) -> None:
    """Make `ref` durable in `blobs`, resuming an earlier attempt; raise CallError or OSError."""
    if await run_job(blobs.has_blob, ref):
        return
    if ref.size_bytes > source.chunk_bytes:
        await _download_chunks(blobs, source, ref, on_chunk)
        if await run_job(blobs.commit_partial, ref.sha256, keep_damaged=True):
            return
        with contextlib.suppress(BlobUnavailableError):
            await _repair_blocks(blobs, source, ref)
        if await run_job(blobs.commit_partial, ref.sha256):
            return
    else:
        data = await source.read_chunk(BlobRequest(ref.sha256, 0, ref.size_bytes)) if ref.size_bytes else b""
        if compute_blob_ref(data) == ref:
            await run_job(blobs.write_blob, data)
            return
    raise HashMismatchError(f"the bytes downloaded for blob {ref.sha256} have a different hash")


async def _download_chunks(blobs: BlobStore, source: ChunkSource, ref: BlobRef, on_chunk: ChunkCallback | None) -> None:
    async def read_chunk(request: BlobRequest) -> bytes:
        async with request_slots:
            return await source.read_chunk(request)

    request_slots = asyncio.Semaphore(source.pipeline_depth)
    offset = await run_job(blobs.get_partial_size, ref.sha256)
    in_flight: deque[tuple[int, asyncio.Task[bytes]]] = deque()
    try:
        while in_flight or offset < ref.size_bytes:
            while offset < ref.size_bytes and len(in_flight) < READ_AHEAD_FACTOR * source.pipeline_depth:
                # Chunks end on multiples of chunk_bytes, so that all machines of a hub request identical ranges.
                length = min(source.chunk_bytes - offset % source.chunk_bytes, ref.size_bytes - offset)
                request = BlobRequest(ref.sha256, offset, length)
                in_flight.append((offset, asyncio.create_task(read_chunk(request))))
                offset += length
            chunk_offset, task = in_flight.popleft()
            await run_job(blobs.append_partial, ref.sha256, chunk_offset, data := await task)
            if on_chunk:
                await on_chunk(chunk_offset, data)
    finally:
        await cancel_tasks([task for _, task in in_flight])


async def _repair_blocks(blobs: BlobStore, source: ChunkSource, ref: BlobRef) -> None:
    """Download again the blocks of a finished download whose checksums differ from those of the source's copy."""

    async def read_range(part: BlobPart, start: int, end: int) -> bytes:
        offsets = range(start, end, source.chunk_bytes)
        requests = (BlobRequest(ref.sha256, offset, min(offsets.step, end - offset), part) for offset in offsets)
        return b"".join([await source.read_chunk(request) for request in requests])

    block_count = math.ceil(ref.size_bytes / CHECKSUM_BLOCK_BYTES)
    checksums = await read_range(BlobPart.CHECKSUMS, 0, block_count * CHECKSUM_BYTES)
    for offset in await run_job(blobs.find_damaged_offsets, ref.sha256, checksums):
        data = await read_range(BlobPart.VERIFIED_DATA, offset, min(offset + CHECKSUM_BLOCK_BYTES, ref.size_bytes))
        await run_job(blobs.repair_partial, ref.sha256, offset, data)


def check_blob_absent(blobs: BlobStore, sha256: str) -> None:
    """Raise UnreadableCopyError if a blob that counts as missing has a file, and so is not lost."""
    if blobs.has_file(sha256):
        raise UnreadableCopyError(f"cannot read blob {sha256}: {blobs.read_errors.get(sha256, 'try again')}")


async def read_local_chunk(blobs: BlobStore, peer: Peer, request: BlobRequest) -> bytes | None:
    """Core nodes and operators get an error for an unreadable blob, which is not lost."""
    read_range = blobs.read_checksums if request.part is BlobPart.CHECKSUMS else blobs.read_range
    data = await asyncio.to_thread(read_range, request.sha256, request.offset, request.length)
    if data is None and peer.role in (Role.CORE, Role.OPERATOR):
        await asyncio.to_thread(check_blob_absent, blobs, request.sha256)
    return data


def add_blob_handler(
    router: Router,
    blobs: BlobStore,
    caller_roles: tuple[Role, ...] = READ_BLOB.caller_roles,
    read_chunk: Callable[[BlobStore, Peer, BlobRequest], Awaitable[bytes | None]] = read_local_chunk,
) -> None:
    """Serve READ_BLOB from the `blobs` of a core node. Unlike a hub machine, it also serves viewers."""

    async def read_blob(peer: Peer, request: BlobRequest) -> BlobChunk:
        return BlobChunk(await read_chunk(blobs, peer, request))

    method = dataclasses.replace(READ_BLOB, caller_roles=caller_roles, operator_role=OperatorRole.VIEWER)
    router.add_handler(method, read_blob)


def add_manifest_handler(router: Router, get_signed_manifest: Callable[[int], Signed | None]) -> None:
    """Serve READ_MANIFESTS. `get_signed_manifest` must return committed generations only."""

    async def read_manifests(peer: Peer, request: ManifestRequest) -> ManifestList:
        manifests, size_bytes = [], 0
        for signed in filter(None, map(get_signed_manifest, range(request.first, request.first + request.count))):
            manifests.append(signed)
            size_bytes += len(signed.body)
            if request.max_bytes is not None and size_bytes >= request.max_bytes:
                break
        return ManifestList(manifests)

    router.add_handler(READ_MANIFESTS, read_manifests)
