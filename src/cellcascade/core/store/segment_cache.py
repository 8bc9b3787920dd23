"""Reads and verifies each part of a large blob once for all hubs, which download it at about the same time."""

import asyncio
from dataclasses import dataclass, field

from cellcascade.config.fleet import Role
from cellcascade.generation.messages import BlobPart, BlobRequest
from cellcascade.generation.transfer import read_local_chunk
from cellcascade.link.budget.http_budget import MIN_CHUNK_BYTES
from cellcascade.link.rpc import Peer
from cellcascade.storage.blob_store import BlobStore

SEGMENT_BYTES = 2 << 20
MAX_SEGMENT_COUNT = 100
"""One for each hub, even if no two are at the same offset."""
SEGMENT_LIFETIME_S = 20.0


@dataclass
class _Segment:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    data: bytes | None = None


class SegmentCache:
    def __init__(self) -> None:
        self._segments: dict[tuple[str, int], _Segment] = {}

    async def read_chunk(self, blobs: BlobStore, peer: Peer, request: BlobRequest) -> bytes | None:
        """Only a hub's download uses the cache. Other callers conclude from a response that the disk holds the blob."""
        if peer.role is not Role.HUB or request.part is not BlobPart.DATA or request.length < MIN_CHUNK_BYTES:
            return await read_local_chunk(blobs, peer, request)
        parts, end = [], request.offset + request.length
        for start in range(request.offset - request.offset % SEGMENT_BYTES, end, SEGMENT_BYTES):
            if (data := await self._read_segment(blobs, request.sha256, start)) is None:
                return None
            parts.append(memoryview(data)[max(request.offset - start, 0) : end - start])
        return b"".join(parts)

    async def _read_segment(self, blobs: BlobStore, sha256: str, start: int) -> bytes | None:
        if (segment := self._segments.get(key := (sha256, start))) is None:
            segment = self._segments[key] = _Segment()
            asyncio.get_running_loop().call_later(SEGMENT_LIFETIME_S, self._segments.pop, key, None)
            if len(self._segments) > MAX_SEGMENT_COUNT:
                del self._segments[next(iter(self._segments))]
        async with segment.lock:
            if segment.data is None:
                segment.data = await asyncio.to_thread(blobs.read_range, sha256, start, SEGMENT_BYTES)
        return segment.data
