"""Reads blobs back from hubs when no core node has them any more."""

import asyncio
from collections.abc import Sequence

from cellcascade.config.fleet import Fleet
from cellcascade.generation.messages import BlobRequest
from cellcascade.generation.transfer import PeerSource
from cellcascade.link.budget.buckets import BYTES_PER_S_PER_MBPS
from cellcascade.link.rpc import Transport

BUDGET_SHARE = 0.05
"""Hub machines own their uplink's budget. These reads fit in the headroom that the machines leave."""


def compute_read_rate(fleet: Fleet) -> float:
    """Return the bytes per second that the core may read from hub machines."""
    return min(fleet.get_core_budget_mbps(hub.id) for hub in fleet.hubs) * BYTES_PER_S_PER_MBPS * BUDGET_SHARE


class HubSource(PeerSource):
    pipeline_depth = 1

    def __init__(self, fleet: Fleet, transport: Transport, machine_ids: Sequence[str]) -> None:
        super().__init__(transport, machine_ids)
        self._bytes_per_s = compute_read_rate(fleet)

    @property
    def chunk_bytes(self) -> int:
        return min(super().chunk_bytes, int(self._bytes_per_s))

    async def read_chunk(self, request: BlobRequest) -> bytes:
        await asyncio.sleep(request.length / self._bytes_per_s)
        return await super().read_chunk(request)
