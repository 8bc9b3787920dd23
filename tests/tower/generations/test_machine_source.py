import asyncio
from collections import Counter

import msgspec

from cellcascade.generation.messages import BlobChunk, BlobRequest
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.rpc import Transport
from cellcascade.tower.generations.machine_source import MachineSource


class OrderedLink(Transport):
    """Serves one chunk at a time, as a tower's link does."""

    chunk_bytes = 8

    def __init__(self):
        self.chunk_times_s = dict.fromkeys("abc", 0.3)
        self._lock = asyncio.Lock()
        self._call_counts = Counter()

    async def send_request(self, peer_id, name, body, priority, timeout_s):
        async with self._lock:
            await asyncio.sleep(self.chunk_times_s[peer_id])
        self._call_counts[peer_id] += 1
        return msgspec.msgpack.encode(BlobChunk(bytes(self.chunk_bytes)))

    async def download_chunks(self, source, chunk_count):
        async def read_chunks():
            for _ in range(chunk_count // source.pipeline_depth):
                await source.read_chunk(BlobRequest("0" * 64, 0, self.chunk_bytes))

        self._call_counts = Counter()
        await asyncio.gather(*(read_chunks() for _ in range(source.pipeline_depth)))
        return self._call_counts


def test_a_machine_is_skipped_only_while_it_is_slow():
    async def run_downloads():
        source = MachineSource(link := OrderedLink(), "abc", set())
        assert await link.download_chunks(source, 60) == dict.fromkeys("abc", 20)
        link.chunk_times_s["a"] = 2.0
        assert (await link.download_chunks(source, 60))["a"] == 1
        link.chunk_times_s["a"] = 0.3
        await link.download_chunks(source, 180)
        assert await link.download_chunks(source, 60) == dict.fromkeys("abc", 20)

    VirtualLoop(0).run_coroutine(run_downloads())
