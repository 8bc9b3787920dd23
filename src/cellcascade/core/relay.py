"""Passes a hub machine's call to the other site, for a hub whose link to the leading site is down."""

import asyncio

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.link.relay import RELAY_CALL, RelayedCall
from cellcascade.link.rpc import Method, Peer, Priority, RejectedError, Router, Transport
from cellcascade.node.context import NodeContext


class ForwardedCall(msgspec.Struct, frozen=True):
    machine_id: str
    call: RelayedCall


FORWARD_CALL = Method("core.forward.v1", ForwardedCall, bytes, (Role.CORE,), Priority.SYNC)


def add_relay_handlers(context: NodeContext, transport: Transport, router: Router) -> None:
    async def relay_call(peer: Peer, call: RelayedCall) -> bytes:
        if call.site_id not in set(context.fleet.site_ids) - {context.node_id} or call.name == RELAY_CALL.name:
            raise RejectedError(f"{context.node_id} cannot relay {call.name[:64]!r} to {call.site_id[:64]!r}")
        async with asyncio.timeout(call.timeout_s):  # An abandoned call must not queue for budget.
            forwarded = ForwardedCall(peer.node_id, call)
            return await transport.call_method(call.site_id, FORWARD_CALL, forwarded, call.timeout_s)

    async def serve_call(peer: Peer, forwarded: ForwardedCall) -> bytes:
        if peer.node_id not in context.fleet.site_ids or forwarded.machine_id not in context.fleet.machines_by_id:
            raise RejectedError(f"{peer.node_id} may not forward a call of {forwarded.machine_id[:64]!r}")
        call = forwarded.call
        return await router.dispatch_request(Peer(forwarded.machine_id, Role.HUB), call.name, call.body)

    router.add_handler(RELAY_CALL, relay_call)
    router.add_handler(FORWARD_CALL, serve_call)
