"""Fetches each chunk from the core once per hub, over the uplink shares of all its machines."""

import asyncio
import contextlib
import dataclasses
import itertools
import math
from dataclasses import dataclass, field

from msgspec.structs import replace

from cellcascade.config.fleet import Role
from cellcascade.generation.messages import COPY_CHUNK, READ_BLOB, RELAY_CHUNK, BlobChunk, BlobPart, BlobRequest
from cellcascade.generation.transfer import BlobUnavailableError, PeerSource, read_local_chunk
from cellcascade.generation.waiting import cancel_tasks
from cellcascade.hub.generations.read_window import ReadWindow
from cellcascade.hub.generations.state import HubGenerationState
from cellcascade.hub.topology import check_hub_member, list_peer_ids
from cellcascade.link.relay import RelayTransport
from cellcascade.link.rpc import CallError, Peer, Priority, Router, Transport, UnreachableError
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_store import BlobStore

CACHED_CHUNK_COUNT = 16
RELAY_TIMEOUT_S = 10.0
"""Includes the time that the owner waits for uplink budget."""
SLOW_LINK_GRACE_S = 10.0
"""On a saturated link, slow polls often report no core link. An owner then keeps its chunks for this long."""
DIRECT_RETRY_INTERVAL_S = 30.0
"""After a failed direct read from a site, reads are relayed for this long. Each failure costs a call timeout."""
MAX_CONTROL_READ_BYTES = 4 << 10
_READ_SMALL_BLOB = dataclasses.replace(READ_BLOB, priority=Priority.CONTROL)


class _SiteSource(PeerSource):
    async def _call_peer(self, peer_id: str, request: BlobRequest) -> BlobChunk:
        """A spec uses the open channel. A transfer may need a TLS handshake, and waits behind a batch's chunks."""
        is_small_blob = request.offset == 0 and request.length <= MAX_CONTROL_READ_BYTES
        return await self._transport.call_method(peer_id, _READ_SMALL_BLOB if is_small_blob else READ_BLOB, request)


@dataclass
class _CacheEntry:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    data: bytes | None = None


class ChunkRelay:
    """A ChunkSource that assigns consecutive chunks to the machines that reach the core, in turn.

    Every machine asks a chunk's owner. The owner looks on all three disks before it asks the core, and its cache
    covers the time until a requester has written the chunk. Disagreement about the owner only costs a second fetch.
    """

    pipeline_depth = 9

    def __init__(
        self, context: NodeContext, transport: Transport, router: Router, blobs: BlobStore, state: HubGenerationState
    ) -> None:
        self._context = context
        self._transport = transport
        self._blobs = blobs
        self._state = state
        self._cache: dict[BlobRequest, _CacheEntry] = {}
        self._unreachable_site_ids: set[str] = set()
        self._direct_retry_s = -math.inf
        self._linked_times_s: dict[str, float] = {}
        self._window = ReadWindow(self.pipeline_depth)
        router.add_handler(READ_BLOB, self._handle_read)
        router.add_handler(RELAY_CHUNK, self._handle_relay)
        router.add_handler(COPY_CHUNK, self._handle_copy)

    @property
    def chunk_bytes(self) -> int:
        return self._transport.chunk_bytes

    async def read_chunk(self, request: BlobRequest) -> bytes:
        if request.part is not BlobPart.DATA:
            with contextlib.suppress(CallError):
                return await PeerSource(self._transport, sorted(self._state.peers)).read_chunk(request)
            return await self._read_from_core(request)
        is_small_blob = request.offset == 0 and request.length < self.chunk_bytes  # It does not wait for a model.
        admit_read = contextlib.nullcontext if is_small_blob else self._window.admit_read
        try:
            async with admit_read():
                owner_ids = self._list_owner_ids()
                index = int(request.sha256[:8], 16) + request.offset // self.chunk_bytes
                if (owner_id := owner_ids[index % len(owner_ids)]) == self._context.node_id:
                    return await self._fetch_chunk_once(request)
                chunk = await self._call_owner(owner_id, request)
        except CallError as error:
            is_congested = isinstance(error, UnreachableError) and self._window.is_reduced()
            if owner_id == self._context.node_id and not is_congested:
                raise  # The download then discards the chunks that it has read ahead.
            async with admit_read():  # After a timeout the window is smaller, and the owner may finish meanwhile.
                return await self._fetch_chunk_once(request)
        if chunk.data is None or len(chunk.data) != request.length:
            raise BlobUnavailableError(f"{owner_id} found blob {request.sha256} neither in the hub nor in the core")
        return chunk.data

    async def _call_owner(self, owner_id: str, request: BlobRequest) -> BlobChunk:
        """Abandon the call before its long timeout if peer polls show that the owner is down or has lost the core."""
        call = asyncio.create_task(self._transport.call_method(owner_id, RELAY_CHUNK, request, RELAY_TIMEOUT_S))
        try:
            while not call.done():
                if owner_id not in self._list_owner_ids():
                    raise UnreachableError(f"{owner_id} no longer relays chunks")
                await asyncio.wait([call], timeout=self._context.fleet.distribution.poll_interval_s / 4)
            return call.result()
        finally:
            await cancel_tasks([call])

    def _list_owner_ids(self) -> list[str]:
        now_s, node_id = asyncio.get_running_loop().time(), self._context.node_id
        links = {peer_id: status.has_core_link for peer_id, status in self._state.peers.items()}
        links[node_id] = self._state.has_core_link
        self._linked_times_s |= {machine_id: now_s for machine_id, has_link in links.items() if has_link}
        oldest_s = now_s - SLOW_LINK_GRACE_S if self._window.is_reduced() else math.inf
        owner_ids = [key for key in links if links[key] or self._linked_times_s.get(key, -math.inf) >= oldest_s]
        return sorted(owner_ids) or [node_id]

    async def _fetch_chunk_once(self, request: BlobRequest) -> bytes:
        entry = self._cache.setdefault(request, _CacheEntry())
        if len(self._cache) > CACHED_CHUNK_COUNT:
            del self._cache[next(iter(self._cache))]
        async with entry.lock:
            if entry.data is not None:
                return entry.data
            if data := await self._find_chunk_in_hub(request):
                return data
            entry.data = await self._read_from_core(request)
            return entry.data

    async def _read_from_core(self, request: BlobRequest) -> bytes:
        """If the only reachable site lacks the chunk, as with a full disk, it relays the read to the other site."""
        site_ids, unreachable_ids = self._context.fleet.site_ids, self._unreachable_site_ids
        self._context.random.shuffle(site_ids)
        for site_id, relay_id in itertools.permutations(site_ids, 2):
            if site_id in unreachable_ids and relay_id not in unreachable_ids:
                with contextlib.suppress(CallError):
                    return await _SiteSource(self._transport, [relay_id], unreachable_ids).read_chunk(request)
                if relay_id not in unreachable_ids:
                    with contextlib.suppress(CallError):
                        return await self._read_from_unreachable_site(request, site_id, relay_id)
        return await _SiteSource(self._transport, site_ids, unreachable_ids).read_chunk(request)

    async def _read_from_unreachable_site(self, request: BlobRequest, site_id: str, relay_id: str) -> bytes:
        """The site may have returned, and all hubs share the budget between the sites, so retry the direct link."""
        loop = asyncio.get_running_loop()
        if loop.time() >= self._direct_retry_s:
            try:
                return await PeerSource(self._transport, [site_id], self._unreachable_site_ids).read_chunk(request)
            except UnreachableError:
                self._direct_retry_s = loop.time() + DIRECT_RETRY_INTERVAL_S
        return await self._read_through_site(request, site_id, relay_id)

    async def _read_through_site(self, request: BlobRequest, site_id: str, relay_id: str) -> bytes:
        source = PeerSource(RelayTransport(self._transport, relay_id, self._context.fleet.links), [site_id])
        offsets = range(request.offset, request.offset + request.length, source.chunk_bytes)
        parts = (replace(request, offset=offset, length=min(offsets.step, offsets.stop - offset)) for offset in offsets)
        return b"".join([await source.read_chunk(part) for part in parts])

    async def _find_chunk_in_hub(self, request: BlobRequest) -> bytes | None:
        if data := await asyncio.to_thread(self._read_local_chunk, request):
            return data
        peer_ids, timeout_s = sorted(self._state.peers), self._context.fleet.distribution.poll_timeout_s
        if not peer_ids and asyncio.get_running_loop().time() < self._state.start_time + timeout_s:
            peer_ids = list_peer_ids(self._context)  # A peer's release is adopted before its first poll ends.
        for peer_id in peer_ids:
            with contextlib.suppress(CallError):
                chunk = await self._transport.call_method(peer_id, COPY_CHUNK, request, timeout_s)
                if chunk.data is not None and len(chunk.data) == request.length:
                    return chunk.data
        return None

    def _read_local_chunk(self, request: BlobRequest) -> bytes | None:
        # The partial file is read first, because a concurrent commit renames it to the complete one.
        arguments = (request.sha256, request.offset, request.length)
        return self._blobs.read_partial_range(*arguments) or self._blobs.read_range(*arguments)

    async def _handle_read(self, peer: Peer, request: BlobRequest) -> BlobChunk:
        """A tower may reach only this machine, so it also gets the blobs that only the peers could store."""
        data = await read_local_chunk(self._blobs, peer, request)
        if data is None and peer.role is Role.TOWER:
            with contextlib.suppress(CallError):
                data = await PeerSource(self._transport, sorted(self._state.peers)).read_chunk(request)
        return BlobChunk(data)

    async def _handle_relay(self, peer: Peer, request: BlobRequest) -> BlobChunk:
        check_hub_member(self._context, peer)
        try:
            return BlobChunk(await self._fetch_chunk_once(request))
        except BlobUnavailableError:
            return BlobChunk(None)

    async def _handle_copy(self, peer: Peer, request: BlobRequest) -> BlobChunk:
        check_hub_member(self._context, peer)
        return BlobChunk(await asyncio.to_thread(self._read_local_chunk, request))
