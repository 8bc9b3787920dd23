"""Reads blobs back from hubs when no core node has them any more."""

import asyncio
import itertools
from collections.abc import Collection

from cellcascade.config.fleet import Fleet
from cellcascade.generation.messages import BlobChunk, BlobRequest
from cellcascade.generation.transfer import PeerSource
from cellcascade.link.budget.buckets import BYTES_PER_S_PER_MBPS
from cellcascade.link.rpc import Transport

BUDGET_SHARE = 0.05
"""Hub machines own their uplink's budget. These reads fit in the headroom that the machines leave."""
MAX_CONCURRENT_HUBS = 8


def compute_read_rate(fleet: Fleet) -> float:
    """Return the bytes per second that the core may read from hub machines."""
    return min(fleet.get_core_budget_mbps(hub.id) for hub in fleet.hubs) * BYTES_PER_S_PER_MBPS * BUDGET_SHARE


def interleave_hubs(fleet: Fleet, machine_ids: Collection[str]) -> list[str]:
    """Return the first of `machine_ids` of each hub, then the second, and so on. Unlisted machines are omitted."""
    groups = ([machine.id for machine in hub.machines if machine.id in machine_ids] for hub in fleet.hubs)
    return [machine_id for row in itertools.zip_longest(*groups) for machine_id in row if machine_id]


class HubSource(PeerSource):
    """Reads from several hubs at once, and one chunk at a time from each, because each has its own uplink."""

    def __init__(self, fleet: Fleet, transport: Transport, machine_ids: Collection[str]) -> None:
        super().__init__(transport, ordered_ids := interleave_hubs(fleet, machine_ids))
        self._fleet = fleet
        self._bytes_per_s = compute_read_rate(fleet)
        self._hub_locks = {fleet.get_hub(machine_id).id: asyncio.Lock() for machine_id in ordered_ids}
        self.pipeline_depth = max(1, min(len(self._hub_locks), MAX_CONCURRENT_HUBS))

    @property
    def chunk_bytes(self) -> int:
        return min(super().chunk_bytes, int(self._bytes_per_s))

    async def _call_peer(self, peer_id: str, request: BlobRequest) -> BlobChunk:
        async with self._hub_locks[self._fleet.get_hub(peer_id).id]:
            chunk = await super()._call_peer(peer_id, request)
            await asyncio.sleep(len(chunk.data or b"") / self._bytes_per_s)
            return chunk
