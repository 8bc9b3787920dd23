"""The core's HTTP server, which keeps a saturated site responsive (journal/core-load.md)."""

import asyncio
from functools import cached_property

from cellcascade.config.fleet import Role
from cellcascade.link.http.server import HttpServer
from cellcascade.link.rpc import Peer


class CoreHttpServer(HttpServer):
    @cached_property
    def _admission_lock(self) -> asyncio.Lock:
        return asyncio.Lock()

    async def wait_for_admission(self, peer: Peer) -> None:
        """Start at most one hub call per loop iteration: a heartbeat or an operator's call needs many iterations."""
        if peer.role is Role.HUB:
            async with self._admission_lock:
                await asyncio.sleep(0)
