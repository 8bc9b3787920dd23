"""A hub whose core link is much slower than its budget, in virtual time."""

import asyncio
from types import SimpleNamespace

import pytest

from cellcascade.generation.messages import COPY_CHUNK, RELAY_CHUNK, BlobChunk, BlobRequest
from cellcascade.hub.generations.chunk_relay import RELAY_TIMEOUT_S, SLOW_LINK_GRACE_S, ChunkRelay
from cellcascade.hub.generations.read_window import MAX_READ_S
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.link.rpc import CallError, Router, UnreachableError
from cellcascade.storage.blob_store import BlobStore
from tests.generation.sync_cluster import MACHINE_IDS, MODEL_BYTES, use_cluster

SLOW_READ_S = MAX_READ_S + 1


class ScriptedRelay:
    """The relay of hub-a, which owns the even chunks. Its peer hub-b owns the odd ones."""

    chunk_bytes = 1024

    def __init__(self, cluster):
        self.peer = SimpleNamespace(has_core_link=True)
        self.peer_delay_s = self.core_delay_s = 0
        self.core_failure_count = 0
        self.core_read_times_s = []
        state = SimpleNamespace(peers={"hub-b": self.peer}, has_core_link=True)
        self._relay = ChunkRelay(cluster.nodes["hub-a"].context, self, Router(), BlobStore(VirtualDisk()), state)

    async def call_method(self, peer_id, method, request, timeout_s=None):
        if method is COPY_CHUNK:
            return BlobChunk(None)
        if method is RELAY_CHUNK:
            await asyncio.sleep(min(self.peer_delay_s, timeout_s))
            is_failure = self.peer_delay_s > timeout_s
        else:
            self.core_read_times_s.append(asyncio.get_running_loop().time())
            await asyncio.sleep(self.core_delay_s)
            is_failure = self.core_failure_count > 0
            self.core_failure_count -= is_failure
        if is_failure:
            raise UnreachableError(f"{peer_id} did not respond")
        return BlobChunk(bytes(request.length))

    async def read_chunk(self, index, length=chunk_bytes):
        return await self._relay.read_chunk(BlobRequest("0" * 64, index * self.chunk_bytes, length))

    async def read_peer_chunks(self, count, delay_s):
        self.peer_delay_s = delay_s
        await asyncio.gather(*(self.read_chunk(2 * index + 1) for index in range(count)))


@use_cluster
async def test_models_cross_a_slow_core_link_about_once(cluster):
    link_lock = asyncio.Lock()
    for machine_id in MACHINE_IDS:
        transport = cluster.nodes[machine_id].view._relay._transport
        transport._lock, transport._bytes_per_s = link_lock, 600  # A chunk takes 1.7 s, as 208 kB do at 1 Mbps.
    await cluster.wait_for_machines(cluster.core.publish_import(), 600)
    assert sum(cluster.downloaded_bytes[machine_id] for machine_id in MACHINE_IDS) < 1.4 * 2 * MODEL_BYTES


@use_cluster
async def test_owner_keeps_its_chunks_after_a_slow_poll_only_on_a_slow_link_and_for_a_limited_time(cluster):
    relay = ScriptedRelay(cluster)

    async def count_core_reads_without_peer_link(outage_s):
        relay.peer.has_core_link = True
        await relay.read_peer_chunks(1, delay_s=0)
        relay.peer.has_core_link = False
        relay.core_read_times_s.clear()
        await asyncio.sleep(outage_s)
        await relay.read_chunk(1, length=int(outage_s))  # Each length is another entry of the cache.
        relay.peer.has_core_link = True
        return len(relay.core_read_times_s)

    assert await count_core_reads_without_peer_link(1) == 1
    await relay.read_peer_chunks(4, SLOW_READ_S)
    assert await count_core_reads_without_peer_link(SLOW_LINK_GRACE_S - 1) == 0
    assert await count_core_reads_without_peer_link(SLOW_LINK_GRACE_S + 1) == 1


@use_cluster
async def test_burst_of_chunks_that_a_peer_holds_widens_the_window_by_one(cluster):
    relay = ScriptedRelay(cluster)
    await relay.read_peer_chunks(4, SLOW_READ_S)
    await relay.read_peer_chunks(20, delay_s=0.001)
    start_s = cluster.loop.time()
    await relay.read_peer_chunks(8, delay_s=0.1)
    assert cluster.loop.time() - start_s == pytest.approx(0.1 * 8 / 2, abs=0.01)


@use_cluster
async def test_chunks_whose_owner_timed_out_are_fetched_within_the_reduced_window(cluster):
    relay = ScriptedRelay(cluster)
    relay.core_delay_s = SLOW_READ_S
    await relay.read_peer_chunks(9, RELAY_TIMEOUT_S + 1)
    times_s = relay.core_read_times_s
    assert len(times_s) == 9 and sum(time_s < times_s[0] + SLOW_READ_S for time_s in times_s) == 1


@use_cluster
async def test_failed_read_from_the_core_is_repeated_once_and_only_on_a_slow_link(cluster):
    relay = ScriptedRelay(cluster)
    relay.core_failure_count = 1
    with pytest.raises(CallError):
        await relay.read_chunk(0)
    relay.core_delay_s, relay.core_failure_count = SLOW_READ_S, 1
    assert await relay.read_chunk(2) == bytes(relay.chunk_bytes)
    relay.core_failure_count = 2
    with pytest.raises(CallError):
        await relay.read_chunk(4)


@use_cluster
async def test_small_blob_does_not_wait_for_the_window(cluster):
    relay = ScriptedRelay(cluster)
    await relay.read_peer_chunks(4, SLOW_READ_S)
    download = asyncio.create_task(relay.read_peer_chunks(4, SLOW_READ_S))
    await asyncio.sleep(0.1)
    await asyncio.wait_for(relay.read_chunk(0, length=10), 1)
    await download
