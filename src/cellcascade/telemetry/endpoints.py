"""A node's plain HTTP port: `/metrics`, and the routes of its role."""

import asyncio
import os
import re
import socket
import time
from collections.abc import Awaitable, Callable, Iterable
from functools import lru_cache, partial
from http import HTTPStatus
from operator import attrgetter
from select import EPOLLIN
from typing import NamedTuple

import msgspec

from cellcascade.errors import InputError
from cellcascade.node.context import NodeContext
from cellcascade.node.loop_share import LoopShare
from cellcascade.telemetry.http_connection import (
    HttpConnection,
    HttpConnectionState,
    HttpError,
    Request,
    Response,
    build_json_response,
)
from cellcascade.telemetry.http_poller import HttpPoller, ReadClock, SchedulePoll
from cellcascade.telemetry.metrics import CONTENT_TYPE, Sample, format_samples, list_node_samples

MAX_CONNECTION_COUNT = 1024
"""A further connection replaces the one that has been idle the longest."""
IDLE_TIMEOUT_S = 120.0
BIND_RETRY_INTERVAL_S = 10.0
_REBIND_INTERVAL_S, _REBIND_ATTEMPT_COUNT = 0.002, 1000
"""A predecessor's listener on another host can occupy the port until shortly after the commit."""
_ACCEPT_RETRY_S = 0.1
_MAX_ACCEPT_COUNT = 32
"""In one iteration of the event loop."""
_RELEASE_INTERVAL_S = 0.001
_get_last_active_ns = attrgetter("last_active_ns")

Handler = Callable[[Request], Response | Awaitable[Response | None] | None]
"""A handler that returns None sends the response itself."""


class Route(NamedTuple):
    method: str
    """GET includes HEAD."""
    pattern: str
    """A regular expression for the whole path."""
    handler: Handler


class HttpListenerState(msgspec.Struct, tag=True):
    host: str
    port: int


class HttpEndpoints:
    """Serves on the node's `http_host` and `http_port`. A handler's InputError becomes status 400."""

    def __init__(
        self,
        context: NodeContext,
        routes: Iterable[Route] = (),
        list_extra_samples: Callable[[], Awaitable[list[Sample]]] | None = None,
        get_time_ns: Callable[[], int] = time.monotonic_ns,
        read_clock: ReadClock | None = None,
        schedule_poll: SchedulePoll | None = None,
    ) -> None:
        self._context = context
        self._routes = [
            (method, re.compile(pattern, re.DOTALL), handler)
            for method, pattern, handler in (*routes, Route("GET", "/metrics", self._export_metrics))
        ]
        self._find_cached_route = lru_cache(maxsize=32)(self._find_route)
        self._list_extra_samples = list_extra_samples
        self._poller = HttpPoller(get_time_ns, read_clock, schedule_poll)
        node = context.fleet.get_node(context.node_id)
        self._address = HttpListenerState(node.http_host, node.http_port)
        self._listeners: list[socket.socket] = []
        self._rebind_attempt_count = 0
        self._connections: set[HttpConnection] = set()
        self._tasks: set[asyncio.Task[None]] = set()

    async def run(self) -> None:
        """Serve until cancelled. A port that is in use is retried, because it must not stop the node's other work."""
        try:
            while self._address.port and not (self._listeners or await self._bind_listeners()):
                await asyncio.sleep(_REBIND_INTERVAL_S if self._rebind_attempt_count else BIND_RETRY_INTERVAL_S)
            self._watch_listeners()
            while self._address.port:
                await asyncio.sleep(IDLE_TIMEOUT_S / 8)
                self._close_idle_connections()
            await asyncio.Future()
        finally:
            self._close_listeners()
            for connection in self._connections.copy():
                connection.close()
            for task in self._tasks:
                task.cancel()

    def share_listeners(self, send_state: Callable[[HttpListenerState, int], None]) -> None:
        for listener in self._listeners:
            send_state(self._address, listener.fileno())

    def adopt_listener(self, listener: socket.socket, state: HttpListenerState) -> None:
        """Call this before `run`. The predecessor may have started with another address."""
        if state == self._address:
            self._listeners.append(listener)
        else:
            listener.close()
            self._rebind_attempt_count = _REBIND_ATTEMPT_COUNT

    async def release_connections(self, send_state: Callable[[HttpConnectionState, int], None]) -> None:
        """Stop accepting, and pass on each connection as soon as its current request has a response."""
        for listener in self._listeners:  # A successor with another address would not accept these.
            self._accept_connections(listener, EPOLLIN)
        self._close_listeners()
        share = LoopShare()
        while self._connections:
            for connection in sorted(self._connections, key=_get_last_active_ns, reverse=True):
                connection.is_suspended = True
                if connection in self._connections and not connection.is_handling_request():
                    if state := connection.export_state():
                        send_state(state, connection.socket.fileno())
                    connection.close()
                    await share.pause_if_due()
            await asyncio.sleep(_RELEASE_INTERVAL_S)

    def add_connection(self, client_socket: socket.socket) -> HttpConnection:
        if len(self._connections) >= MAX_CONNECTION_COUNT:
            min(self._connections, key=_get_last_active_ns).close()
        connection = HttpConnection(client_socket, self._poller, self._handle_request, self._connections.remove)
        self._connections.add(connection)
        return connection

    async def _bind_listeners(self) -> bool:
        """The event loop resolves the host, and binds each of its addresses."""
        create_server = partial(asyncio.get_running_loop().create_server, asyncio.Protocol, start_serving=False)
        try:
            async with await create_server(self._address.host, self._address.port) as server:
                self._listeners = [socket.socket(fileno=os.dup(item.fileno())) for item in server.sockets]
                for listener in self._listeners:
                    listener.setblocking(False)
                    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # Its connections inherit this.
                    listener.listen(MAX_CONNECTION_COUNT)
        except OSError as error:
            self._close_listeners()
            self._rebind_attempt_count = max(self._rebind_attempt_count - 1, 0)
            if not self._rebind_attempt_count:
                self._context.log.emit_event("http_listen_failed", "error", error=str(error))
                self._context.conditions["http_listen_failed"] = str(error)
            return False
        self._context.conditions.pop("http_listen_failed", None)
        return True

    def _watch_listeners(self, events: int = EPOLLIN) -> None:
        for listener in self._listeners:
            self._poller.set_events(listener, events, partial(self._accept_connections, listener))

    def _close_listeners(self) -> None:
        self._watch_listeners(0)
        while self._listeners:
            self._listeners.pop().close()

    def _accept_connections(self, listener: socket.socket, events: int) -> None:
        for _ in range(_MAX_ACCEPT_COUNT):
            try:
                client_socket, _ = listener.accept()
            except BlockingIOError:
                return
            except OSError as error:
                self._context.log.emit_event("client_accept_failed", "warning", error=str(error))
                self._watch_listeners(0)
                asyncio.get_running_loop().call_later(_ACCEPT_RETRY_S, self._watch_listeners)
                return
            client_socket.setblocking(False)
            self.add_connection(client_socket).handle_events(EPOLLIN)
        self._poller.cancel_credit()

    def _close_idle_connections(self) -> None:
        for connection in self._connections.copy():
            if connection.last_active_ns < self._poller.get_time_ns() - IDLE_TIMEOUT_S * 1e9:
                connection.close()

    def _find_route(self, method: str, path: str) -> tuple[Handler, dict[str, str]]:
        for route_method, pattern, handler in self._routes:
            if route_method == ("GET" if method == "HEAD" else method) and (match := pattern.fullmatch(path)):
                return handler, match.groupdict()
        raise HttpError(HTTPStatus.NOT_FOUND, f"no endpoint for {method} {path[:200]!a}")

    def _handle_request(self, request: Request) -> None:
        head = request.head
        try:
            if head.expectation not in ("", "100-continue"):
                raise HttpError(HTTPStatus.EXPECTATION_FAILED, f"unknown Expect header {head.expectation[:64]!r}")
            if "Origin" in head.headers and head.method not in ("GET", "HEAD"):
                raise HttpError(HTTPStatus.FORBIDDEN, f"a web page may not send {head.method} requests")
            handler, request.parameters = self._find_cached_route(head.method, head.path)
            response = handler(request)
        except Exception as error:
            response = build_error_response(self._context, error)
        if isinstance(response, Response):
            request.send_response(response)
        elif response is not None:
            self._tasks.add(task := asyncio.create_task(self._await_response(request, response)))
            task.add_done_callback(self._tasks.discard)

    async def _await_response(self, request: Request, pending: Awaitable[Response | None]) -> None:
        try:
            response = await pending
        except Exception as error:
            response = build_error_response(self._context, error)
        if response is not None:
            request.send_response(response)

    async def _export_metrics(self, request: Request) -> Response:
        samples = list_node_samples(self._context)
        if self._list_extra_samples:
            samples += await self._list_extra_samples()
        prefix = f"cellcascade_{self._context.fleet.get_role(self._context.node_id)}_"
        parts = []
        for part in format_samples(prefix, samples):
            parts.append(part)
            await asyncio.sleep(0)
        return Response(b"".join(parts), f"Content-Type: {CONTENT_TYPE}\r\n".encode())


def build_error_response(context: NodeContext, error: Exception) -> Response:
    if isinstance(error, HttpError):
        return build_json_response({"error": str(error)}, error.status)
    if isinstance(error, InputError):
        return build_json_response({"error": str(error)}, HTTPStatus.BAD_REQUEST)
    context.log.emit_event("http_handler_failed", "error", error=repr(error))
    return build_json_response({"error": "the handler failed; see the node's log"}, HTTPStatus.INTERNAL_SERVER_ERROR)
