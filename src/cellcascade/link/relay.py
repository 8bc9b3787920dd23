"""Calls from a hub machine to one core site through the other."""

import itertools
from typing import Annotated

import msgspec

from cellcascade.config.fleet import Fleet, Role
from cellcascade.config.links import LinkSettings
from cellcascade.link.budget.http_budget import CORE_CALLER_SHARE, compute_chunk_bytes
from cellcascade.link.rpc import Method, Priority, Transport


class RelayedCall(msgspec.Struct, frozen=True):
    site_id: str
    name: str
    body: bytes
    timeout_s: Annotated[float, msgspec.Meta(gt=0, le=300)]


RELAY_CALL = Method("core.relay.v1", RelayedCall, bytes, (Role.HUB,), Priority.SYNC)


class RelayTransport(Transport):
    def __init__(self, transport: Transport, relay_site_id: str, settings: LinkSettings) -> None:
        forwarded_chunk_bytes = compute_chunk_bytes(settings.core_core_budget_mbps * CORE_CALLER_SHARE)
        self.chunk_bytes = min(transport.chunk_bytes, forwarded_chunk_bytes)
        self._transport = transport
        self._relay_site_id = relay_site_id

    async def send_request(self, peer_id: str, name: str, body: bytes, priority: Priority, timeout_s: float) -> bytes:
        call = RelayedCall(peer_id, name, body, timeout_s)
        return await self._transport.call_method(self._relay_site_id, RELAY_CALL, call, 2 * timeout_s)


def list_core_routes(transport: Transport, fleet: Fleet, leader_id: str) -> list[tuple[str, Transport]]:
    """Return each site with `transport`, starting with `leader_id`, and then each through the other."""
    site_ids = sorted(fleet.site_ids, key=leader_id.__ne__)
    pairs = itertools.permutations(site_ids, 2)
    relayed = [(site_id, RelayTransport(transport, relay_id, fleet.links)) for site_id, relay_id in pairs]
    return [*((site_id, transport) for site_id in site_ids), *relayed]
