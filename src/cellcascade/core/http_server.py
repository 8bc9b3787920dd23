"""The core's HTTP server, which keeps a saturated site responsive (journal/core-load.md, journal/core-scale.md)."""

import asyncio
import contextlib
import math
from collections import defaultdict
from functools import cached_property

from aiohttp import web

from cellcascade.config.fleet import Role
from cellcascade.delta.messages import OFFER_BATCH, REPORT_INVENTORY, SUBMIT_BATCH
from cellcascade.generation.messages import POLL_CORE, READ_BLOB, READ_MANIFESTS, WATCH_CORE
from cellcascade.generation.operator_messages import ROLL_BACK
from cellcascade.link.http.server import HttpServer
from cellcascade.link.identity.credentials import PeerCertificate
from cellcascade.link.rpc import Peer, RejectedError, RetryLaterError
from cellcascade.telemetry.messages import REPORT_HUB

MAX_HUB_CALLS_PER_ITERATION = 8
"""A heartbeat or an operator's call needs many loop iterations, so these must be short. But an iteration also accepts
a connection, and a transfer that times out in the queue causes one, so each queue must drain faster than that."""
MAX_RELEASE_CALLS_PER_ITERATION = 64
"""These calls are cheap, and a rollback needs two of each hub while an iteration may take 50 ms."""
QUEUE_NAMES = {
    WATCH_CORE.name: "watches",
    **{method.name: "releases" for method in (POLL_CORE, READ_MANIFESTS)},
    **{method.name: "deferrable" for method in (REPORT_HUB, REPORT_INVENTORY, OFFER_BATCH, SUBMIT_BATCH)},
    READ_BLOB.name: "blobs",
}
PAUSE_S_PER_MACHINE = 0.01
MAX_PAUSE_S = 2.0
"""A rollback pauses the deferrable calls, for less than their timeouts."""
MIN_PAUSE_GAP_S = 4.0


class CoreHttpServer(HttpServer):
    _pause_end_s = -math.inf

    @cached_property
    def _admission_slots(self) -> defaultdict[str | None, asyncio.Semaphore]:
        slots = {"releases": asyncio.Semaphore(MAX_RELEASE_CALLS_PER_ITERATION)}
        return defaultdict(lambda: asyncio.Semaphore(MAX_HUB_CALLS_PER_ITERATION), slots.items())

    def _authenticate_peer(self, request: web.Request) -> Peer:
        """Record the calls of hub machines that the fleet file lacks. They prove that it may be outdated."""
        try:
            return super()._authenticate_peer(request)
        except RetryLaterError:
            if fields := request.get_extra_info("peercert"):
                certificate = PeerCertificate.parse_fields(fields)
                with contextlib.suppress(RejectedError):
                    certificate.check_validity(self._context.fleet)
                    if certificate.peer.role is Role.HUB:
                        now_s = asyncio.get_running_loop().time()
                        self._context.unlisted_call_times_s[certificate.peer.node_id] = now_s
            raise

    async def wait_for_admission(self, peer: Peer, method_name: str) -> None:
        loop = asyncio.get_running_loop()
        if peer.role is Role.HUB:
            async with self._admission_slots[name := QUEUE_NAMES.get(method_name)]:
                await asyncio.sleep(max(self._pause_end_s - loop.time(), 0) if name == "deferrable" else 0)
        elif method_name == ROLL_BACK.name and loop.time() > self._pause_end_s + MIN_PAUSE_GAP_S:
            pause_s = min(PAUSE_S_PER_MACHINE * len(self._context.fleet.machines_by_id), MAX_PAUSE_S)
            self._pause_end_s = loop.time() + pause_s
