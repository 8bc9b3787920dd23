"""Calls from a hub machine to one core site through the other."""

import asyncio
import itertools
from collections.abc import Iterator
from typing import Annotated

import msgspec

from cellcascade.config.fleet import Fleet, Role
from cellcascade.config.links import LinkSettings
from cellcascade.link.budget.http_budget import CORE_CALLER_SHARE, compute_chunk_bytes
from cellcascade.link.rpc import Method, Priority, Transport, UnreachableError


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


class CoreRoutes:
    """For one call: each site with `transport`, starting with `leader_id`, and then each through the other.

    A site that has refused the call, or has answered another one meanwhile, is not asked through a relay. Every machine
    would do that while no site leads or one is busy, and each relayed call loads both sites and their link.
    """

    def __init__(self, transport: Transport, fleet: Fleet, leader_id: str) -> None:
        self._transport = transport
        self._links = fleet.links
        self._site_ids = sorted(fleet.site_ids, key=leader_id.__ne__)
        self._refusing_ids: set[str] = set()
        self._start_s = asyncio.get_running_loop().time()

    def __iter__(self) -> Iterator[tuple[str, Transport]]:
        for site_id in self._site_ids:
            yield site_id, self._transport
        for site_id, relay_id in itertools.permutations(self._site_ids, 2):
            if site_id not in self._refusing_ids and self._transport.get_answer_time_s(site_id) < self._start_s:
                yield site_id, RelayTransport(self._transport, relay_id, self._links)

    def record_error(self, site_id: str, error: Exception) -> None:
        if not isinstance(error, UnreachableError):
            self._refusing_ids.add(site_id)
