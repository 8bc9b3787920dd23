import asyncio
from collections import Counter

import msgspec
import pytest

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
            for offset in offsets:
                await source.read_chunk(BlobRequest("0" * 64, offset, self.chunk_bytes))

        self._call_counts, offsets = Counter(), iter(range(0, chunk_count * self.chunk_bytes, self.chunk_bytes))
        await asyncio.gather(*(read_chunks() for _ in range(source.pipeline_depth)))
        return self._call_counts


@pytest.mark.parametrize(
    ("slow_time_s", "chunk_count", "expected_count", "max_delay_s"), [(0.8, 30, 1, 0.5), (2.0, 60, 0, 1.8)]
)
def test_a_machine_is_skipped_only_while_it_is_slow(slow_time_s, chunk_count, expected_count, max_delay_s):
    """A call of 2 s is cancelled after 0.9 s, so `max_delay_s` bounds the number of attempts."""

    async def run_downloads():
        source = MachineSource(link := OrderedLink(), "abc", set(), rate_bytes_per_s=30)
        assert await link.download_chunks(source, 60) == dict.fromkeys("abc", 20)
        link.chunk_times_s["a"] = slow_time_s
        async with asyncio.timeout(0.3 * chunk_count + max_delay_s + 0.01):
            assert (await link.download_chunks(source, chunk_count))["a"] == expected_count
        link.chunk_times_s["a"] = 0.3
        await link.download_chunks(source, 180)
        assert await link.download_chunks(source, 60) == dict.fromkeys("abc", 20)

    VirtualLoop(0).run_coroutine(run_downloads())


@pytest.mark.parametrize(
    ("chunk_times_s", "max_duration_s"), [({"a": 60}, 60 * 0.3 + 5), (dict.fromkeys("abc", 10), 60 * 10 + 40)]
)
def test_an_overdue_chunk_is_requested_again_only_once(chunk_times_s, max_duration_s):
    async def run_download():
        source = MachineSource(link := OrderedLink(), "abc", set(), rate_bytes_per_s=30)
        link.chunk_times_s |= chunk_times_s
        await asyncio.wait_for(link.download_chunks(source, 60), max_duration_s)

    VirtualLoop(0).run_coroutine(run_download())
