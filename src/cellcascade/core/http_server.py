"""The core's HTTP server, which keeps a saturated site responsive (journal/core-event-loop.md)."""

import asyncio
import contextlib
import math
import socket
from functools import cached_property

from aiohttp import web

from cellcascade.config.fleet import Role
from cellcascade.core.admission_queue import AdmissionQueue
from cellcascade.core.relay import FORWARD_CALL
from cellcascade.delta.messages import OFFER_BATCH, REPORT_INVENTORY, SUBMIT_BATCH
from cellcascade.generation.messages import POLL_CORE, READ_BLOB, READ_MANIFESTS, WATCH_CORE
from cellcascade.generation.operator_messages import ROLL_BACK
from cellcascade.link.http.server import HttpServer
from cellcascade.link.http.transport import CONNECT_TIMEOUT_S
from cellcascade.link.identity.credentials import PRIORITY_PROTOCOL, PeerCertificate
from cellcascade.link.rpc import Peer, RejectedError, RetryLaterError
from cellcascade.link.sockets import wait_until_readable
from cellcascade.telemetry.messages import REPORT_HUB

QUEUE_NAMES = {
    WATCH_CORE.name: "watches",
    **{method.name: "releases" for method in (POLL_CORE, READ_MANIFESTS)},
    REPORT_HUB.name: "reports",
    **{method.name: "batches" for method in (REPORT_INVENTORY, OFFER_BATCH, SUBMIT_BATCH)},
    READ_BLOB.name: "blobs",
}
QUEUE_COSTS = {"releases": 1, "reports": 2, "watches": 8, "batches": 8, "blobs": 8, "other": 8, "handshakes": 12}
"""A rollback needs two release calls of each hub. A report that times out moves its towers, which adds load."""
PAUSED_QUEUE_NAMES = ("reports", "batches")
MAX_HANDSHAKE_WAIT_S = 0.7 * CONNECT_TIMEOUT_S
"""A later handshake would cost its CPU time and then exceed the caller's timeout."""
MAX_QUEUED_HANDSHAKE_COUNT = 4
CLIENT_HELLO_TIMEOUT_S = 60.0
MAX_ACCEPT_COUNT = 64
"""In one iteration of the event loop."""
ACCEPT_RETRY_S = 0.1
PAUSE_S_PER_MACHINE = 0.01
MAX_PAUSE_S = 2.0
"""A rollback pauses the calls of PAUSED_QUEUE_NAMES, for less than their timeouts."""
MIN_PAUSE_GAP_S = 4.0


class CoreHttpServer(HttpServer):
    _pause_end_s = -math.inf

    @cached_property
    def _queue(self) -> AdmissionQueue:
        return AdmissionQueue()

    @cached_property
    def _handshake_slots(self) -> asyncio.Semaphore:
        return asyncio.Semaphore(MAX_QUEUED_HANDSHAKE_COUNT)

    def get_report_delay_s(self) -> float:
        return self._queue.get_delay_s("reports")

    async def _accept_connections(self, runner: web.AppRunner, listener: socket.socket) -> None:
        """Empty the kernel's queue at once, because it would keep an operator or a core node behind all hubs."""
        async with asyncio.TaskGroup() as handshakes:
            while True:
                await wait_until_readable(listener)
                try:
                    for _ in range(MAX_ACCEPT_COUNT):
                        handshakes.create_task(self._run_handshake(runner, listener.accept()[0]))
                except BlockingIOError:
                    continue
                except OSError:  # The process may lack file descriptors.
                    await asyncio.sleep(ACCEPT_RETRY_S)

    async def _run_handshake(self, runner: web.AppRunner, connection: socket.socket) -> None:
        """A failure ends only this connection. uvloop can report a reset as a RuntimeError."""
        assert runner.server
        with contextlib.suppress(OSError, RuntimeError), contextlib.ExitStack() as ownership:
            ownership.enter_context(connection).setblocking(False)
            async with asyncio.timeout(CLIENT_HELLO_TIMEOUT_S):
                await wait_until_readable(connection)
            if PRIORITY_PROTOCOL.encode() not in connection.recv(4096, socket.MSG_PEEK):
                await self._wait_for_handshake_turn()
                connection.getpeername()  # This raises if the caller has reset the connection.
                self._queue.end_slice()
            ownership.pop_all()
            tls_context = self._credentials.get_server_context()
            await asyncio.get_running_loop().connect_accepted_socket(runner.server, connection, ssl=tls_context)

    async def _wait_for_handshake_turn(self) -> None:
        """The timeout ends before the queue, where a cancelled caller would still use up its class's share."""
        async with asyncio.timeout(MAX_HANDSHAKE_WAIT_S):
            await self._handshake_slots.acquire()
        try:
            await self._wait_for_turn("handshakes")
        finally:
            self._handshake_slots.release()

    async def _wait_for_turn(self, queue_name: str) -> None:
        await self._queue.wait_for_turn(queue_name, QUEUE_COSTS[queue_name])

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
        if peer.role is Role.HUB or method_name == FORWARD_CALL.name:
            if (
                name := QUEUE_NAMES.get(method_name, "other")
            ) in PAUSED_QUEUE_NAMES and loop.time() < self._pause_end_s:
                await asyncio.sleep(self._pause_end_s - loop.time())
            await self._wait_for_turn(name)
        elif method_name == ROLL_BACK.name and loop.time() > self._pause_end_s + MIN_PAUSE_GAP_S:
            pause_s = min(PAUSE_S_PER_MACHINE * len(self._context.fleet.machines_by_id), MAX_PAUSE_S)
            self._pause_end_s = loop.time() + pause_s
