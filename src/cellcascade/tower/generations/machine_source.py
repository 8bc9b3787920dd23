"""Keeps a slow hub machine from setting the pace of a tower's download (journal/download-scheduling.md)."""

import asyncio
import math
from collections.abc import Sequence
from dataclasses import dataclass

from cellcascade.generation.messages import BlobChunk, BlobRequest
from cellcascade.generation.transfer import PeerSource
from cellcascade.link.rpc import Transport

SLOW_RATIO = 1.25
SMOOTHING_GAIN = 0.5
DECAY_FACTOR = 0.99
"""For each chunk, of the estimates of the slow machines. The slower a machine is, the later it is tried again."""
OVERDUE_RATIO, MIN_OVERDUE_S = 3, 0.5
"""Of the time of the fastest machine. On a fast link, a retransmission takes longer than a chunk."""


class _OverdueError(Exception):
    """A call has occupied the link for too long, and was cancelled."""


@dataclass(eq=False)
class _Call:
    peer_id: str
    timeout: asyncio.Timeout
    can_expire: bool


class MachineSource(PeerSource):
    """Skips the machines whose chunks occupy the link for much longer than those of the fastest one.

    The link serves calls in order, so a chunk's time counts from the end of the previous one. A late machine also
    pauses the later calls, so its call is cancelled. That happens only once for a chunk, because the link may be slow.
    """

    def __init__(
        self, transport: Transport, machine_ids: Sequence[str], unreachable_ids: set[str], rate_bytes_per_s: float
    ) -> None:
        """Until the first chunk ends, the link is assumed to carry half of its budget, `rate_bytes_per_s`."""
        super().__init__(transport, machine_ids, unreachable_ids)
        self._chunk_times_s: dict[str, float] = {}
        self._initial_time_s = 2 * self.chunk_bytes / rate_bytes_per_s
        self._last_end_s = -math.inf
        self._calls: list[_Call] = []
        """In progress, oldest first. Only the timeout of the first one runs."""
        self._overdue_ids: set[str] = set()
        """The machines whose calls have expired since the last chunk."""
        self._repeated_requests: set[BlobRequest] = set()

    async def read_chunk(self, request: BlobRequest) -> bytes:
        try:
            return await super().read_chunk(request)
        except _OverdueError:
            self._repeated_requests.add(request)
            return await super().read_chunk(request)
        finally:
            self._repeated_requests.discard(request)

    def _get_fastest_time_s(self, default_s: float) -> float:
        times_s = (time_s for key, time_s in self._chunk_times_s.items() if key not in self._unreachable_ids)
        return min(times_s, default=default_s)

    def _is_slow(self, peer_id: str) -> bool:
        is_slower = self._chunk_times_s.get(peer_id, 0) > SLOW_RATIO * self._get_fastest_time_s(math.inf)
        return is_slower or peer_id in self._overdue_ids

    async def _call_peer(self, peer_id: str, request: BlobRequest) -> BlobChunk:
        loop = asyncio.get_running_loop()
        call = _Call(peer_id, asyncio.timeout(None), can_expire=request not in self._repeated_requests)
        start_s = loop.time()
        try:
            async with call.timeout:
                self._calls.append(call)
                self._start_first_timeout()
                chunk = await super()._call_peer(peer_id, request)
        except TimeoutError:
            self._record_time(peer_id, self._get_timeout_s())
            self._last_end_s = loop.time()
            self._overdue_ids.add(peer_id)
            raise _OverdueError from None
        else:
            time_s, self._last_end_s = loop.time() - max(start_s, self._last_end_s), loop.time()
            if len(chunk.data or b"") == self.chunk_bytes:
                self._overdue_ids.clear()
                self._record_time(peer_id, time_s)
            return chunk
        finally:
            self._calls.remove(call)
            self._start_first_timeout()

    def _start_first_timeout(self) -> None:
        """If a second machine is overdue too, the link is probably the cause."""
        call = self._calls[0] if self._calls else None
        if call and call.can_expire and call.timeout.when() is None and self._overdue_ids <= {call.peer_id}:
            call.timeout.reschedule(asyncio.get_running_loop().time() + self._get_timeout_s())

    def _get_timeout_s(self) -> float:
        return max(OVERDUE_RATIO * self._get_fastest_time_s(self._initial_time_s), MIN_OVERDUE_S)

    def _record_time(self, peer_id: str, time_s: float) -> None:
        times_s = self._chunk_times_s
        times_s |= {key: DECAY_FACTOR * times_s[key] for key in filter(self._is_slow, times_s)}
        times_s[peer_id] = (1 - SMOOTHING_GAIN) * times_s.get(peer_id, time_s) + SMOOTHING_GAIN * time_s
