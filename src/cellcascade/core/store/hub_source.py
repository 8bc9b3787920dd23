"""Reads blobs back from hubs when no core node has them any more."""

import asyncio
import itertools
from collections import Counter
from collections.abc import Collection

from msgspec.structs import replace

from cellcascade.config.fleet import Fleet
from cellcascade.generation.messages import BlobChunk, BlobRequest
from cellcascade.generation.transfer import PeerSource
from cellcascade.link.budget.buckets import BYTES_PER_S_PER_MBPS
from cellcascade.link.rpc import Transport

BUDGET_SHARE = 0.05
"""Hub machines own their uplink's budget. These reads fit in the headroom that the machines leave."""
MAX_CONCURRENT_HUBS = 8


def compute_read_rate(fleet: Fleet, machine_id: str) -> float:
    """Return the bytes per second that the core may read from the hub of `machine_id`."""
    return fleet.get_core_budget_mbps(fleet.get_hub(machine_id).id) * BYTES_PER_S_PER_MBPS * BUDGET_SHARE


def interleave_hubs(fleet: Fleet, machine_ids: Collection[str]) -> list[str]:
    """Return the first of `machine_ids` of each hub, then the second, and so on. Unlisted machines are omitted.

    Hubs with larger budgets come first.
    """
    hubs = sorted(fleet.hubs, key=lambda hub: -fleet.get_core_budget_mbps(hub.id))
    groups = ([machine.id for machine in hub.machines if machine.id in machine_ids] for hub in hubs)
    return [machine_id for row in itertools.zip_longest(*groups) for machine_id in row if machine_id]


class HubSource(PeerSource):
    """Reads from several hubs at once, and one chunk at a time from each, because each has its own uplink."""

    def __init__(self, fleet: Fleet, transport: Transport, machine_ids: Collection[str]) -> None:
        super().__init__(transport, ordered_ids := interleave_hubs(fleet, machine_ids))
        self._fleet = fleet
        self._read_rates = {machine_id: compute_read_rate(fleet, machine_id) for machine_id in ordered_ids}
        self._pending_counts: Counter[str] = Counter()
        self._hub_locks = {fleet.get_hub(machine_id).id: asyncio.Lock() for machine_id in ordered_ids}
        self.pipeline_depth = max(1, min(len(self._hub_locks), MAX_CONCURRENT_HUBS))

    @property
    def chunk_bytes(self) -> int:
        return min(super().chunk_bytes, int(max(self._read_rates.values(), default=super().chunk_bytes)))

    def _rank_peer(self, peer_id: str) -> float:
        """Prefer the hub that would finish first. Chunks are stored in order, so a slow one delays all others."""
        return (1 + self._pending_counts[self._fleet.get_hub(peer_id).id]) / self._read_rates[peer_id]

    async def _call_peer(self, peer_id: str, request: BlobRequest) -> BlobChunk:
        """No call reads more than one second of the hub's rate."""
        hub_id, bytes_per_s, parts = self._fleet.get_hub(peer_id).id, self._read_rates[peer_id], []
        offsets = range(request.offset, request.offset + request.length, int(bytes_per_s))
        self._pending_counts[hub_id] += 1
        try:
            async with self._hub_locks[hub_id]:
                for offset in offsets:
                    part = replace(request, offset=offset, length=min(offsets.step, offsets.stop - offset))
                    if (chunk := await super()._call_peer(peer_id, part)).data is None:
                        return chunk
                    parts.append(chunk.data)
                    await asyncio.sleep(len(chunk.data) / bytes_per_s)
        finally:
            self._pending_counts[hub_id] -= 1
        return BlobChunk(b"".join(parts))
