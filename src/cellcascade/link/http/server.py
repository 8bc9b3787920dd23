"""Serves a Router over HTTP with mutual TLS, on hubs and cores."""

import asyncio
import contextlib
import socket
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec
from aiohttp import web

from cellcascade.config.fleet import Role
from cellcascade.errors import DECODE_ERRORS
from cellcascade.link.call_status import CallStatus, encode_error, run_handler
from cellcascade.link.http.protocol import (
    CALL_PATH_PREFIX,
    CHANNEL_PATH,
    HTTP_STATUSES,
    MAX_BODY_BYTES,
    MAX_CHANNEL_BODY_BYTES,
    MAX_OPERATOR_BODY_BYTES,
    RESPONSE_LIMIT_HEADER,
    RESPONSE_SIZE_HEADER,
    RESPONSE_TOO_LARGE_STATUS,
    RETRANSMISSIONS_HEADER,
    ChannelRequest,
    Response,
)
from cellcascade.link.http.retransmissions import RetransmissionCounter
from cellcascade.link.identity.credentials import Credentials, PeerCertificate
from cellcascade.link.rpc import CallError, Peer, RejectedError, RetryLaterError, Router
from cellcascade.link.sockets import LISTEN_BACKLOG, bind_socket
from cellcascade.node.context import NodeContext
from cellcascade.node.listen_host import select_listen_host

IDLE_CONNECTION_TIMEOUT_S = 120.0
SHUTDOWN_TIMEOUT_S = 0.1
MAX_CHANNEL_CALL_COUNT = 64
"""Further calls of a channel wait in its socket."""

_decode_channel_request = msgspec.msgpack.Decoder(ChannelRequest).decode


class HttpServer:
    def __init__(self, context: NodeContext, credentials: Credentials, router: Router) -> None:
        self._context = context
        self._credentials = credentials
        self._router = router
        self._violated_invariants = asyncio.Queue[AssertionError]()
        self._retransmissions = RetransmissionCounter()

    async def run(self) -> None:
        application = web.Application()
        application.router.add_post(CALL_PATH_PREFIX + "{name}", self._handle_call)
        application.router.add_get(CHANNEL_PATH, self._handle_channel)
        runner = web.AppRunner(
            application,
            access_log=None,
            auto_decompress=False,
            keepalive_timeout=IDLE_CONNECTION_TIMEOUT_S,
            shutdown_timeout=SHUTDOWN_TIMEOUT_S,
        )
        _, port = self._context.fleet.get_address(None, self._context.node_id)
        listener = bind_socket(socket.SOCK_STREAM, await select_listen_host(self._context), port)
        with listener:
            await runner.setup()
            try:
                async with asyncio.TaskGroup() as tasks:
                    accepting = tasks.create_task(self._accept_connections(runner, listener))
                    error = await self._violated_invariants.get()
                    accepting.cancel()
                raise error
            finally:
                await runner.cleanup()

    async def _accept_connections(self, runner: web.AppRunner, listener: socket.socket) -> None:
        tls_context = self._credentials.get_server_context()
        await web.SockSite(runner, listener, ssl_context=tls_context, backlog=LISTEN_BACKLOG).start()

    async def wait_for_admission(self, peer: Peer, method_name: str) -> None:
        """A subclass can delay the calls of `peer`. A call whose caller disconnects meanwhile is skipped."""

    async def _handle_call(self, request: web.Request) -> web.Response:
        name, read_call = request.match_info["name"], partial(self._read_request, request)
        response = await self._serve_call(request, name, read_call, lambda: False)
        counts = {RETRANSMISSIONS_HEADER: response.retransmission_count, RESPONSE_SIZE_HEADER: response.required_bytes}
        headers = {name: str(count) for name, count in counts.items() if count}
        return web.Response(status=response.status, body=response.body, headers=headers)

    async def _handle_channel(self, request: web.Request) -> web.StreamResponse:
        """After a refusal, the caller posts its calls, and so learns the cause."""
        try:
            self._authenticate_peer(request)
        except CallError as error:
            raise web.HTTPForbidden from error
        websocket = web.WebSocketResponse(
            receive_timeout=IDLE_CONNECTION_TIMEOUT_S, compress=False, max_msg_size=2 * MAX_CHANNEL_BODY_BYTES
        )
        try:
            await websocket.prepare(request)
        except ConnectionError as error:  # The caller has disconnected. aiohttp would log this as a defect.
            raise web.HTTPServiceUnavailable from error
        awaited_ids: set[int] = set()
        slots = asyncio.Semaphore(MAX_CHANNEL_CALL_COUNT)

        async def serve_call(call: ChannelRequest) -> None:
            async def read_call(peer: Peer) -> tuple[int, bytes]:
                return call.limit_bytes, call.body

            response = await self._serve_call(request, call.name, read_call, lambda: call.call_id not in awaited_ids)
            if call.call_id in awaited_ids:
                awaited_ids.remove(call.call_id)
                with contextlib.suppress(ConnectionError):
                    await websocket.send_bytes(msgspec.msgpack.encode((call.call_id, response)))
            slots.release()

        async with asyncio.TaskGroup() as calls:
            with contextlib.suppress(TimeoutError, *DECODE_ERRORS):
                while (message := await websocket.receive()).type is web.WSMsgType.BINARY:
                    call = _decode_channel_request(message.data)
                    awaited_ids.add(call.call_id)
                    awaited_ids.difference_update(call.abandoned_ids)
                    await slots.acquire()
                    calls.create_task(serve_call(call))
            if request.transport:
                request.transport.abort()
        return websocket

    async def _serve_call(
        self,
        request: web.Request,
        name: str,
        read_call: Callable[[Peer], Awaitable[tuple[int, bytes]]],
        is_abandoned: Callable[[], bool],
    ) -> Response:
        """`read_call` returns the limit of the response's size, and the request's body."""
        try:
            peer = self._authenticate_peer(request)
            limit_bytes, body = await read_call(peer)
            await self.wait_for_admission(peer, name)
            if request.transport is None or is_abandoned():
                raise RetryLaterError("the connection is closed")
            status, response = await run_handler(self._router, self._context.log, peer, name, body)
        except CallError as error:
            status, response = encode_error(error)
        except AssertionError as error:
            self._violated_invariants.put_nowait(error)
            status, response = encode_error(RetryLaterError(f"{self._context.node_id} is stopping"))
        segment_count = 0 if is_abandoned() else self._retransmissions.count_new_segments(request.transport)
        if status is CallStatus.OK and len(response) > limit_bytes:
            return Response(RESPONSE_TOO_LARGE_STATUS, b"", len(response), segment_count)
        return Response(HTTP_STATUSES[status], response, 0, segment_count)

    def _authenticate_peer(self, request: web.Request) -> Peer:
        """Check the certificate on each request, so that a revocation also applies to open connections."""
        fields = request.get_extra_info("peercert")
        if not fields:
            raise RetryLaterError("the connection is closed")
        certificate = PeerCertificate.parse_fields(fields)
        try:
            certificate.check_membership(self._context.fleet)
        except RejectedError as error:
            if certificate.peer.role is Role.OPERATOR:
                raise
            # A node's request is valid and must not be discarded: it succeeds after a renewal or a fleet file reload.
            raise RetryLaterError(str(error)) from error
        if certificate.peer.role is Role.TOWER:
            raise RejectedError(f"{certificate.peer.node_id} has role tower, which may call only over its tower link")
        return certificate.peer

    @staticmethod
    async def _read_request(request: web.Request, peer: Peer) -> tuple[int, bytes]:
        max_bytes = MAX_OPERATOR_BODY_BYTES if peer.role is Role.OPERATOR else MAX_BODY_BYTES
        try:
            limit_bytes = int(request.headers.get(RESPONSE_LIMIT_HEADER, ""))
            async with asyncio.timeout(IDLE_CONNECTION_TIMEOUT_S):
                return limit_bytes, await request.clone(client_max_size=max_bytes + 1).read()
        except ValueError as error:
            raise RejectedError(f"header {RESPONSE_LIMIT_HEADER} must be an integer") from error
        except web.HTTPRequestEntityTooLarge as error:
            raise RejectedError(f"the request exceeds {max_bytes} bytes") from error
        except (OSError, web.RequestPayloadError) as error:
            raise RetryLaterError("the request is incomplete") from error
