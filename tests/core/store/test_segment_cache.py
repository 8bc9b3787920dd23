import asyncio
from random import Random
from unittest import mock

from cellcascade.config.fleet import Role
from cellcascade.core.store.segment_cache import SEGMENT_BYTES, SEGMENT_LIFETIME_S, SegmentCache
from cellcascade.generation.messages import BlobRequest
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.rpc import Peer
from cellcascade.storage.blob_store import BlobStore

CONTENT, CHUNK_BYTES, HUB = Random(0).randbytes(2 * SEGMENT_BYTES + 300_000), 208_333, Peer("m0", Role.HUB)


def test_hubs_share_each_read_of_the_disk_and_other_callers_do_not():
    async def read_blob():
        blobs, cache = BlobStore(VirtualDisk()), SegmentCache()
        sha256, offsets = blobs.write_blob(CONTENT).sha256, range(0, len(CONTENT), CHUNK_BYTES)
        requests = [BlobRequest(sha256, offset, CHUNK_BYTES) for offset in offsets]
        with mock.patch.object(blobs, "read_range", wraps=blobs.read_range) as read_range:
            chunks = await asyncio.gather(*(cache.read_chunk(blobs, HUB, request) for request in 3 * requests))
        assert b"".join(chunks) == 3 * CONTENT and read_range.call_count == 3
        blobs.disk.write_range(f"blobs/{sha256}", 0, b"damage")
        assert await cache.read_chunk(blobs, Peer("west", Role.CORE), requests[0]) is None
        assert await cache.read_chunk(blobs, HUB, BlobRequest(sha256, 0, 1)) is None
        assert await cache.read_chunk(blobs, HUB, requests[0]) == CONTENT[:CHUNK_BYTES]
        await asyncio.sleep(SEGMENT_LIFETIME_S + 1)
        assert await cache.read_chunk(blobs, HUB, requests[0]) is None
        blobs.write_blob(CONTENT)
        assert await cache.read_chunk(blobs, HUB, requests[0]) == CONTENT[:CHUNK_BYTES]

    VirtualLoop(0).run_coroutine(read_blob())
