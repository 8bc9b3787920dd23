"""One WebSocket that carries all small calls from one node to another (journal/core-scale.md).

An HTTP/1.1 connection carries one call at a time, and a timeout closes it. A slow peer would therefore get a TLS
handshake for each concurrent call and for each timeout, and become slower still.
"""

import asyncio
import contextlib
import itertools
import math
import socket
from collections.abc import Awaitable, Callable

import aiohttp
import msgspec

from cellcascade.errors import DECODE_ERRORS
from cellcascade.link.http.protocol import ChannelRequest, Response

UNACKNOWLEDGED_TIMEOUT_MS = 5000
"""The kernel closes the connection if the path is down. Retransmissions would otherwise back off for minutes."""
MAX_SILENCE_S = 20.0
"""A peer that acknowledges data is only busy, unless it has answered nothing for this long after an abandoned call."""
IDLE_TIMEOUT_S = 60.0

Connect = Callable[[], Awaitable[tuple[aiohttp.ClientWebSocketResponse, asyncio.Transport]]]
_decode_response = msgspec.msgpack.Decoder(tuple[int, Response]).decode


class Channel:
    """It connects in the background, so its handshake outlives its first callers. A closed one is not reused."""

    def __init__(self, connect: Connect, check_transport: Callable[[asyncio.Transport], None]) -> None:
        """`check_transport` runs before each request, and raises ClientError if the peer is no longer trusted."""
        self._check_transport = check_transport
        self._connection: tuple[aiohttp.ClientWebSocketResponse, asyncio.Transport] | None = None
        self._handshake_ended = asyncio.Event()
        self._error: Exception | None = aiohttp.ClientConnectionError("the connection is closed")
        """Why the channel has ended. None if the peer refuses channels."""
        self._call_ids = itertools.count()
        self._pending: dict[int, asyncio.Future[Response | None]] = {}
        self._abandoned_ids: list[int] = []
        self._silent_since_s = math.inf
        self.task = asyncio.create_task(self._run(connect))

    def is_closed(self) -> bool:
        if self.task.done() or self.task.cancelling():
            return True
        if self._connection:
            return self._connection[1].is_closing()
        return self._handshake_ended.is_set() and self._error is not None

    async def send_call(self, name: str, body: bytes, limit_bytes: int) -> Response | None:
        """Return None without sending anything if the peer refuses channels, as release 0.4.3 does."""
        await self._handshake_ended.wait()
        response = await self._exchange_messages(name, body, limit_bytes) if self._connection else None
        if response is None and self._error:
            raise aiohttp.ClientConnectionError(str(self._error) or "the connection timed out")
        return response

    async def send_ping(self) -> None:
        """Restart the idle timeouts of both ends. A channel with unsent data is not idle, and the ping could block."""
        if self._connection and not self._connection[1].get_write_buffer_size():
            with contextlib.suppress(aiohttp.ClientError, OSError):
                await self._connection[0].ping()

    async def _exchange_messages(self, name: str, body: bytes, limit_bytes: int) -> Response | None:
        assert self._connection
        (websocket, transport), loop, call_id = self._connection, asyncio.get_running_loop(), next(self._call_ids)
        try:
            self._check_transport(transport)
        except aiohttp.ClientError:
            self.task.cancel()
            raise
        request, self._abandoned_ids = ChannelRequest(call_id, name, body, limit_bytes, self._abandoned_ids), []
        future: asyncio.Future[Response | None] = loop.create_future()
        self._pending[call_id] = future
        try:
            await websocket.send_bytes(msgspec.msgpack.encode(request))
            return await future
        except asyncio.CancelledError:
            self._abandoned_ids.append(call_id)
            self._silent_since_s = min(self._silent_since_s, loop.time())
            if loop.time() > self._silent_since_s + MAX_SILENCE_S:
                self.task.cancel()
            raise
        finally:
            del self._pending[call_id]

    async def _run(self, connect: Connect) -> None:
        try:
            websocket, transport = self._connection = await connect()
            tcp_socket = transport.get_extra_info("socket")
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MS)
            self._handshake_ended.set()
            await self._read_responses(websocket)
        except aiohttp.WSServerHandshakeError:
            self._error = None
            self._handshake_ended.set()
            await asyncio.sleep(IDLE_TIMEOUT_S)  # The peer may be upgraded by then.
        except (aiohttp.ClientError, OSError, *DECODE_ERRORS) as error:
            self._error = error
        finally:
            connection, self._connection = self._connection, None
            self._handshake_ended.set()
            for future in self._pending.values():
                if not future.done():
                    future.set_result(None)
            if connection:
                connection[1].abort()  # So that the next line does not wait for the peer.
                await connection[0].close()

    async def _read_responses(self, websocket: aiohttp.ClientWebSocketResponse) -> None:
        while True:
            try:
                message = await websocket.receive(IDLE_TIMEOUT_S)
            except TimeoutError:
                if self._pending:
                    continue
                return
            if message.type is not aiohttp.WSMsgType.BINARY:
                return
            call_id, response = _decode_response(message.data)
            self._silent_since_s = math.inf
            if (future := self._pending.get(call_id)) and not future.done():
                future.set_result(response)
