"""Keeps a site's channel to each hub machine open (journal/core-event-loop.md)."""

import asyncio

from cellcascade.link.http.channel import IDLE_TIMEOUT_S
from cellcascade.link.http.transport import HttpTransport
from cellcascade.node.context import NodeContext


class ChannelKeeper:
    """A quorum write calls every machine, and would otherwise begin with a TLS handshake for each.

    The follower does this too, because its first write follows a failover. The pings detect a connection that a
    firewall has dropped.
    """

    def __init__(self, context: NodeContext, transport: HttpTransport) -> None:
        self._context = context
        self._transport = transport

    async def run(self) -> None:
        while True:
            machine_ids = list(self._context.fleet.machines_by_id)
            for machine_id in machine_ids:
                await asyncio.sleep(IDLE_TIMEOUT_S / 2 / len(machine_ids))
                if machine_id in self._context.fleet.machines_by_id:
                    await self._transport.ping_channel(machine_id)
