"""The core's HTTP server, which keeps a saturated site responsive (journal/core-load.md)."""

import asyncio
from functools import cached_property

from cellcascade.config.fleet import Role
from cellcascade.link.http.server import HttpServer
from cellcascade.link.rpc import Peer

MAX_HUB_CALLS_PER_ITERATION = 8
"""A heartbeat or an operator's call needs many loop iterations, so these must be short. But an iteration also accepts
a connection, and every call that times out in the queue causes one, so the queue must drain faster than that."""


class CoreHttpServer(HttpServer):
    @cached_property
    def _admission_slots(self) -> asyncio.Semaphore:
        return asyncio.Semaphore(MAX_HUB_CALLS_PER_ITERATION)

    async def wait_for_admission(self, peer: Peer) -> None:
        if peer.role is Role.HUB:
            async with self._admission_slots:
                await asyncio.sleep(0)
