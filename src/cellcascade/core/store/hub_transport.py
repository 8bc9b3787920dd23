"""Reads from hub machines through another site, for a hub whose link to this core node is down."""

import dataclasses
from typing import Annotated

import msgspec

from cellcascade.config.fleet import NodeId, Role
from cellcascade.generation.messages import READ_BLOB, READ_MANIFESTS
from cellcascade.link.rpc import CallError, Method, Peer, Priority, RejectedError, Router, Transport, UnreachableError
from cellcascade.node.context import NodeContext

_PRIORITIES = {method.name: method.priority for method in (READ_BLOB, READ_MANIFESTS)}


class ForwardedRead(msgspec.Struct, frozen=True):
    machine_id: NodeId
    name: str
    body: bytes
    timeout_s: Annotated[float, msgspec.Meta(gt=0)]


FORWARD_READ = Method("core.forward_read.v1", ForwardedRead, bytes, (Role.CORE,))


class HubTransport(Transport):
    """Calls core nodes directly. For a hub machine, it starts with the route of the last response."""

    def __init__(self, context: NodeContext, transport: Transport, router: Router) -> None:
        self._context = context
        self._transport = transport
        self._site_ids: dict[str, str] = {}
        """By machine ID, the node that has called it last. That is this node for a direct call."""
        router.add_handler(FORWARD_READ, self._forward_read)

    @property
    def chunk_bytes(self) -> int:  # type: ignore[override]
        return self._transport.chunk_bytes

    async def send_request(self, peer_id: str, name: str, body: bytes, priority: Priority, timeout_s: float) -> bytes:
        node_id, fleet, errors = self._context.node_id, self._context.fleet, {}
        site_ids = fleet.site_ids if peer_id in fleet.machines_by_id else ()
        for site_id in dict.fromkeys((self._site_ids.get(peer_id, node_id), node_id, *site_ids)):
            try:
                if site_id == node_id:
                    response = await self._transport.send_request(peer_id, name, body, priority, timeout_s)
                else:
                    method = dataclasses.replace(FORWARD_READ, priority=priority)
                    request = ForwardedRead(peer_id, name, body, timeout_s)
                    response = await self._transport.call_method(site_id, method, request, timeout_s)
            except CallError as error:
                if site_id == node_id and not isinstance(error, UnreachableError):
                    raise
                errors[site_id] = error
            else:
                self._site_ids[peer_id] = site_id
                return response
        raise errors[node_id]

    async def _forward_read(self, peer: Peer, read: ForwardedRead) -> bytes:
        if read.name not in _PRIORITIES or read.machine_id not in self._context.fleet.machines_by_id:
            raise RejectedError(f"{self._context.node_id} cannot forward {read.name[:64]!r} to {read.machine_id}")
        priority = _PRIORITIES[read.name]
        return await self._transport.send_request(read.machine_id, read.name, read.body, priority, read.timeout_s)
