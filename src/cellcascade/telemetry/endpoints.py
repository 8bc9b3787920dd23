"""A node's plain HTTP port: `/metrics`, and the routes of its role."""

import asyncio
import contextlib
import logging
import socket
import time
import zlib
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from http import HTTPStatus
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from cellcascade.errors import InputError
from cellcascade.node.context import NodeContext
from cellcascade.telemetry.metrics import CONTENT_TYPE, Sample, format_samples, list_node_samples
from cellcascade.telemetry.sliced_reader import HttpConnectionState, ReadClock, RefuseRequest, SlicedReader

MAX_REQUEST_BYTES = 1 << 20
MAX_CONNECTION_COUNT = 1024
"""A further connection replaces the one that has been idle the longest."""
IDLE_TIMEOUT_S = 120.0
BIND_RETRY_INTERVAL_S = 10.0
_SHUTDOWN_TIMEOUT_S = 0.1
_RELEASE_INTERVAL_S = 0.001
_DISABLED_LOGGER = logging.Logger(__name__, logging.CRITICAL)
"""aiohttp would log a traceback for each malformed request."""


class HttpListenerState(msgspec.Struct, tag=True):
    host: str
    port: int


class HttpError(Exception):
    def __init__(self, status: HTTPStatus, message: str) -> None:
        super().__init__(message)
        self.status = status


def build_json_response(value: object, status: int = HTTPStatus.OK) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


def get_reader(request: web.BaseRequest) -> SlicedReader | None:
    """Return None if the connection has closed."""
    protocol = request.transport and request.transport.get_protocol()
    return protocol if isinstance(protocol, SlicedReader) else None


async def read_body(request: web.Request) -> bytes:
    """Return the decompressed body. aiohttp would decompress the whole of an oversized one in order to discard it."""
    data = await request.read()
    if (encoding := request.headers.get("Content-Encoding", "identity")).lower() == "identity":
        return data
    decompressor = zlib.decompressobj(32 + zlib.MAX_WBITS)  # Detects a gzip or zlib header.
    try:
        data = decompressor.decompress(data, MAX_REQUEST_BYTES + 1)
    except zlib.error as error:
        raise InputError(f"Content-Encoding is {encoding!r}, but the body is not valid gzip or deflate") from error
    if len(data) > MAX_REQUEST_BYTES:
        raise web.HTTPRequestEntityTooLarge(MAX_REQUEST_BYTES, len(data))
    if not decompressor.eof:
        raise InputError("the compressed body is truncated")
    return data


class HttpEndpoints:
    """Serves on the node's `http_host` and `http_port`. A handler's InputError becomes status 400."""

    def __init__(
        self,
        context: NodeContext,
        routes: Iterable[web.RouteDef] = (),
        list_extra_samples: Callable[[], Awaitable[list[Sample]]] | None = None,
        get_time_ns: Callable[[], int] = time.monotonic_ns,
        read_clock: ReadClock | None = None,
        refuse_request: RefuseRequest | None = None,
    ) -> None:
        self._context = context
        self._routes = [
            *routes,
            web.get("/metrics", self._export_metrics),
            web.route("*", "/{path:(?s:.*)}", _reject_path),
        ]
        self._list_extra_samples = list_extra_samples
        self._get_time_ns = get_time_ns
        self._read_clock = read_clock
        self._refuse_request = refuse_request
        self._last_active_s: dict[web.RequestHandler, float] = {}
        node = context.fleet.get_node(context.node_id)
        self._address = HttpListenerState(node.http_host, node.http_port)
        self._runner: web.AppRunner | None = None
        self._inherited_listeners: list[socket.socket] = []
        self._servers: list[asyncio.Server] = []
        self._adoptions: list[asyncio.Task[None]] = []

    async def run(self) -> None:
        """Serve until cancelled. A port that is in use is retried, because it must not stop the node's other work."""
        if not self._address.port:
            await asyncio.Future()
        runner = await self.prepare_application()
        try:
            while not await self._start_servers():
                await asyncio.sleep(BIND_RETRY_INTERVAL_S)
            while True:
                await asyncio.sleep(IDLE_TIMEOUT_S / 8)
                self._close_idle_connections(time.monotonic())
        finally:
            self._close_servers()
            await runner.cleanup()

    async def prepare_application(self) -> web.AppRunner:
        """A successor calls this before it takes over, because compiling the routes takes milliseconds."""
        if self._runner is None:
            application = web.Application(client_max_size=MAX_REQUEST_BYTES)
            application.add_routes(
                web.route(route.method, route.path, partial(self._call_handler, route.handler))
                for route in self._routes
            )
            self._runner = runner = web.AppRunner(
                application,
                access_log=None,
                auto_decompress=False,
                logger=_DISABLED_LOGGER,
                shutdown_timeout=_SHUTDOWN_TIMEOUT_S,
            )
            await runner.setup()
            assert runner.server is not None
            runner.server.request_factory = partial(_create_request, runner.server.request_factory)
            runner.server.request_handler = partial(_handle_request, runner.server.request_handler)
        return self._runner

    def share_listeners(self, send_state: Callable[[HttpListenerState, int], None]) -> None:
        for server in self._servers:
            for listener in server.sockets:
                send_state(self._address, listener.fileno())

    def adopt_listener(self, listener: socket.socket, state: HttpListenerState) -> None:
        """Call this before `run`. The predecessor may have started with another address."""
        if state == self._address:
            self._inherited_listeners.append(listener)
        else:
            listener.close()

    async def release_connections(self, send_state: Callable[[HttpConnectionState, int], None]) -> None:
        """Stop accepting, and pass on each connection as soon as it is between two requests."""
        self._close_servers()
        while self._last_active_s:
            for connection in sorted(self._last_active_s, key=self._last_active_s.__getitem__, reverse=True):
                if (transport := connection.transport) and isinstance(reader := transport.get_protocol(), SlicedReader):
                    reader.is_suspended = True
                    if state := reader.export_state():
                        send_state(state, transport.get_extra_info("socket").fileno())
                        self._close_connection(connection)
                        await asyncio.sleep(0)
            await asyncio.sleep(_RELEASE_INTERVAL_S)

    async def adopt_connection(self, client_socket: socket.socket, state: HttpConnectionState) -> None:
        """The transport starts in the background, because that takes several iterations of the event loop."""

        async def start_transport() -> None:
            with contextlib.suppress(OSError):
                create_reader = partial(self._accept_connection, state)
                await asyncio.get_running_loop().connect_accepted_socket(create_reader, client_socket)

        await self.prepare_application()
        self._adoptions.append(asyncio.create_task(start_transport()))

    async def _start_servers(self) -> bool:
        create_server = partial(
            asyncio.get_running_loop().create_server, self._accept_connection, backlog=MAX_CONNECTION_COUNT
        )
        try:
            while self._inherited_listeners:
                self._servers.append(await create_server(sock=self._inherited_listeners.pop()))
            self._servers = self._servers or [await create_server(self._address.host, self._address.port)]
        except OSError as error:
            self._context.log.emit_event("http_listen_failed", "error", error=str(error))
            self._context.conditions["http_listen_failed"] = str(error)
            return False
        self._context.conditions.pop("http_listen_failed", None)
        return True

    def _close_servers(self) -> None:
        while self._servers:
            self._servers.pop().close()

    def _accept_connection(self, inherited: HttpConnectionState | None = None) -> SlicedReader:
        assert self._runner and self._runner.server
        if len(self._last_active_s) >= MAX_CONNECTION_COUNT:
            self._close_idle_connections(time.monotonic())
        self._last_active_s[connection := self._runner.server()] = time.monotonic()
        on_close = partial(self._last_active_s.pop, connection, None)
        return SlicedReader(connection, on_close, self._get_time_ns, self._read_clock, inherited, self._refuse_request)

    def _close_idle_connections(self, now_s: float) -> None:
        """Close the connections that have timed out, and leave room for one more."""
        for connection, active_s in list(self._last_active_s.items()):
            if active_s < now_s - IDLE_TIMEOUT_S:
                self._close_connection(connection)
        if len(self._last_active_s) >= MAX_CONNECTION_COUNT:
            self._close_connection(min(self._last_active_s, key=self._last_active_s.__getitem__))

    def _close_connection(self, connection: web.RequestHandler) -> None:
        del self._last_active_s[connection]
        if connection.transport is not None:
            connection.transport.abort()

    async def _call_handler(self, handler: Handler, request: web.Request) -> web.StreamResponse:
        if request.protocol in self._last_active_s:
            self._last_active_s[request.protocol] = time.monotonic()
        try:
            if request.method not in ("GET", "HEAD") and "Origin" in request.headers:
                raise HttpError(HTTPStatus.FORBIDDEN, f"a web page may not send {request.method} requests")
            return await handler(request)
        except (InputError, web.RequestPayloadError, ConnectionError) as error:
            status, message = HTTPStatus.BAD_REQUEST, str(error)
        except HttpError as error:
            status, message = error.status, str(error)
        except web.HTTPRequestEntityTooLarge:
            status, message = HTTPStatus.REQUEST_ENTITY_TOO_LARGE, f"the request exceeds {MAX_REQUEST_BYTES} bytes"
        except Exception as error:
            self._context.log.emit_event("http_handler_failed", "error", error=repr(error))
            status, message = HTTPStatus.INTERNAL_SERVER_ERROR, "the handler failed; see the node's log"
        return build_json_response({"error": message}, status)

    async def _export_metrics(self, request: web.Request) -> web.Response:
        samples = list_node_samples(self._context)
        if self._list_extra_samples:
            samples += await self._list_extra_samples()
        prefix = f"cellcascade_{self._context.fleet.get_role(self._context.node_id)}_"
        parts = []
        for part in format_samples(prefix, samples):
            parts.append(part)
            await asyncio.sleep(0)
        return web.Response(body=b"".join(parts), headers={"Content-Type": CONTENT_TYPE})


def _create_request(request_factory: Callable[..., web.BaseRequest], *arguments: Any) -> web.BaseRequest:
    """Unlike a handler or a middleware, this runs for every request, such as `OPTIONS *` or an unknown `Expect`."""
    request = request_factory(*arguments)
    if reader := get_reader(request):
        reader.start_request()
    return request


async def _handle_request(
    handler: Callable[[web.BaseRequest], Awaitable[web.StreamResponse]], request: web.BaseRequest
) -> web.StreamResponse:
    """aiohttp runs each well-formed request in its own task, which ends once it has written the response."""
    if (reader := get_reader(request)) and (task := asyncio.current_task()):
        task.add_done_callback(lambda _: reader.finish_request())
    return await handler(request)


async def _reject_path(request: web.Request) -> web.Response:
    raise HttpError(HTTPStatus.NOT_FOUND, f"no endpoint for {request.method} {request.raw_path[:200]!a}")
