"""Keeps a slow hub machine from setting the pace of a tower's download (journal/download-scheduling.md)."""

import asyncio
import math
from collections.abc import Sequence

from cellcascade.generation.messages import BlobChunk, BlobRequest
from cellcascade.generation.transfer import PeerSource
from cellcascade.link.rpc import Transport

SLOW_RATIO = 1.25
SMOOTHING_GAIN = 0.5
DECAY_FACTOR = 0.99
"""For each chunk, of the estimates of the slow machines. The slower a machine is, the later it is tried again."""


class MachineSource(PeerSource):
    """Skips the machines whose chunks occupy the link for much longer than those of the fastest one.

    The link serves calls in order, so a chunk's time counts from the end of the previous one.
    """

    def __init__(self, transport: Transport, machine_ids: Sequence[str], unreachable_ids: set[str]) -> None:
        super().__init__(transport, machine_ids, unreachable_ids)
        self._chunk_times_s: dict[str, float] = {}
        self._last_end_s = -math.inf

    def _is_slow(self, peer_id: str) -> bool:
        times_s = (time_s for key, time_s in self._chunk_times_s.items() if key not in self._unreachable_ids)
        return self._chunk_times_s.get(peer_id, 0) > SLOW_RATIO * min(times_s, default=math.inf)

    async def _call_peer(self, peer_id: str, request: BlobRequest) -> BlobChunk:
        loop, times_s = asyncio.get_running_loop(), self._chunk_times_s
        start_s = loop.time()
        chunk = await super()._call_peer(peer_id, request)
        time_s, self._last_end_s = loop.time() - max(start_s, self._last_end_s), loop.time()
        if len(chunk.data or b"") == self.chunk_bytes:
            times_s |= {key: DECAY_FACTOR * times_s[key] for key in filter(self._is_slow, times_s)}
            times_s[peer_id] = (1 - SMOOTHING_GAIN) * times_s.get(peer_id, time_s) + SMOOTHING_GAIN * time_s
        return chunk
