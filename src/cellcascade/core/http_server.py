"""The core's HTTP server, which keeps a saturated site responsive (journal/core-load.md)."""

import asyncio
from functools import cached_property

from cellcascade.config.fleet import Role
from cellcascade.generation.messages import POLL_CORE, READ_BLOB, READ_MANIFESTS, WATCH_CORE
from cellcascade.link.http.server import HttpServer
from cellcascade.link.rpc import Peer

MAX_HUB_CALLS_PER_ITERATION = 8
"""A heartbeat or an operator's call needs many loop iterations, so these must be short. But an iteration also accepts
a connection, and every call that times out in the queue causes one, so the queue must drain faster than that."""
RELEASE_METHOD_NAMES = {method.name for method in (WATCH_CORE, POLL_CORE, READ_MANIFESTS, READ_BLOB)}
"""These calls carry a rollback, so they do not queue behind reports and batches."""


class CoreHttpServer(HttpServer):
    @cached_property
    def _admission_slots(self) -> dict[bool, asyncio.Semaphore]:
        """By whether the calls carry releases."""
        return {key: asyncio.Semaphore(MAX_HUB_CALLS_PER_ITERATION) for key in (False, True)}

    async def wait_for_admission(self, peer: Peer, method_name: str) -> None:
        if peer.role is Role.HUB:
            async with self._admission_slots[method_name in RELEASE_METHOD_NAMES]:
                await asyncio.sleep(0)
