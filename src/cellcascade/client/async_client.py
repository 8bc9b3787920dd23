"""The asyncio client."""

import asyncio
import math
import os
import socket
import threading
import time
from collections import deque
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Self, cast

import numpy as np
from numpy.typing import ArrayLike

from cellcascade.client.records import (
    Decision,
    Features,
    Request,
    add_row_axis,
    encode_outcomes,
    encode_outcomes_by_id,
    encode_requests,
)
from cellcascade.client.session import ClientSession, check_status
from cellcascade.errors import InputError
from cellcascade.model.schema import Schema
from cellcascade.protocol.client import Frame, FrameKind
from cellcascade.protocol.labelling import PendingCall, split_records


class AsyncTowerClient:
    """Carries any number of concurrent calls on one connection for each event loop and process.

    A call connects if necessary. After an OSError (including TimeoutError), the next call reconnects.
    """

    def __init__(
        self, socket_path: str | os.PathLike[str], timeout_s: float = 1.0, ignore_unknown: bool = False
    ) -> None:
        """With `ignore_unknown`, the tower discards the inputs, values and classes that its generation lacks."""
        self._socket_path = os.fspath(socket_path)
        self._timeout_s = timeout_s
        self._ignore_unknown = ignore_unknown
        self._channels: dict[tuple[int, asyncio.AbstractEventLoop], _Channel] = {}
        """By process ID and event loop."""

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connection. A call in progress returns its fallbacks, or raises ConnectionError."""
        for channel in list(self._channels.values()):
            channel.close()

    async def request_decision(self, decision_type: int, features: Features, issued_ns: int | None = None) -> Decision:
        """Return the decision for one row. Deadlines count from `issued_ns`, a `time.monotonic_ns()` value."""
        return (await self.request_decisions(decision_type, add_row_axis(features), issued_ns))[0]

    async def request_decisions(
        self, decision_types: ArrayLike, features: Features, issued_ns: int | None = None
    ) -> list[Decision]:
        """Return one decision per row of `features` once all are known, or raise the first row's error."""
        call, request = encode_requests(decision_types, features, issued_ns, self._ignore_unknown)
        async with self._get_channel().send_request(request) as connection:
            await connection.receive_records(call, until_answered=True)
        await connection.receive_records(call, until_answered=False)  # The call's own deadline limits this wait.
        return connection.session.build_decisions(request, call)

    async def report_outcomes(self, decision_types: ArrayLike, features: Features, labels: ArrayLike) -> None:
        """Give the tower the index or name of the correct class of each row of `features`, for training."""
        request = encode_outcomes(decision_types, features, labels, self._ignore_unknown)
        async with self._get_channel().send_request(request) as connection:
            await connection.receive_status()

    async def report_outcomes_by_id(self, request_ids: ArrayLike, labels: ArrayLike) -> None:
        """Like `report_outcomes`, for the decisions of the last seconds that have these values of `request_id`."""
        request = encode_outcomes_by_id(request_ids, labels, self._ignore_unknown)
        async with self._get_channel().send_request(request) as connection:
            await connection.receive_status()

    async def get_schema(self) -> Schema:
        """Return the inputs and classes of the tower's active generation."""
        request = encode_outcomes([], np.empty((0, 0)), [], self._ignore_unknown)
        async with self._get_channel().send_request(request) as connection:
            await connection.receive_status()
        return connection.session.get_schema()

    def _get_channel(self) -> "_Channel":
        key = os.getpid(), asyncio.get_running_loop()
        if key not in self._channels:
            for other_key, channel in list(self._channels.items()):
                if channel.is_orphaned:
                    self._channels.pop(other_key, None)
                    channel.close()
            self._channels[key] = _Channel(self._socket_path, self._timeout_s)
        return self._channels[key]


class _Channel:
    """The connections of one event loop in one process. No other loop or process can read their responses."""

    def __init__(self, socket_path: str, timeout_s: float) -> None:
        self._socket_path = socket_path
        self._timeout_s = timeout_s
        self._process_id = os.getpid()
        self._thread_id = threading.get_ident()
        self._loop = asyncio.get_running_loop()
        self._connect_lock = asyncio.Lock()
        self._connection: _Connection | None = None
        """For new calls."""
        self._open_connections: list[_Connection] = []

    @property
    def is_orphaned(self) -> bool:
        return self._process_id != os.getpid() or self._loop.is_closed()

    def close(self) -> None:
        connections, self._open_connections, self._connection = self._open_connections, [], None
        for connection in connections:
            if self.is_orphaned:  # The transport would use a closed loop, or the selector of the parent process.
                connection.socket.close()
            elif self._thread_id == threading.get_ident():
                connection.transport.abort()
            else:
                self._loop.call_soon_threadsafe(connection.transport.abort)

    @asynccontextmanager
    async def send_request(self, request: Request) -> AsyncIterator["_Connection"]:
        """The timeout includes the body of the `async with` statement."""
        connection = None
        try:
            async with asyncio.timeout(self._timeout_s):
                async with self._connect_lock:
                    connection = self._connection
                    if connection is None or connection.transport.is_closing():
                        connection = await self._connect_socket()
                    await connection.writable.wait()
                    if connection.transport.is_closing():
                        raise ConnectionError("the connection to the tower is closed")
                    connection.transport.write(connection.session.encode_request(request))
                yield connection
        except TimeoutError:
            if connection is not None and connection is self._connection:
                self._connection = None
                self._loop.call_later(self._timeout_s, connection.transport.abort)  # Its other calls end by then.
            raise

    async def _connect_socket(self) -> "_Connection":
        connection = _Connection()
        try:
            await self._loop.sock_connect(connection.socket, self._socket_path)
            await self._loop.create_unix_connection(lambda: connection, sock=connection.socket)
        except BaseException as error:
            connection.socket.close()
            if isinstance(error, OSError):
                raise ConnectionError(f"cannot connect to the tower at {self._socket_path}: {error}") from error
            raise
        self._open_connections = [item for item in self._open_connections if not item.transport.is_closing()]
        self._open_connections.append(connection)
        self._connection = connection
        return connection


class _Connection(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self) -> None:
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.setblocking(False)
        self._statuses: deque[asyncio.Future[Frame]] = deque()
        self.writable = asyncio.Event()
        self._calls: dict[int, tuple[PendingCall, asyncio.Event]] = {}
        """By request ID. The event is set when the call's `return_at_ns` changes."""
        self.session = ClientSession()
        self._close_reason = "the connection to the tower is closed"

    async def receive_status(self) -> None:
        self._statuses.append(status := asyncio.Future[Frame]())
        check_status(await status)

    async def receive_records(self, call: PendingCall, until_answered: bool) -> None:
        """Wait until `call` must return or, with `until_answered`, until each row has at least a provisional record."""
        wakeup = asyncio.Event()
        self._calls.update(dict.fromkeys(call.request_ids, (call, wakeup)))
        try:
            while (delay_s := (call.return_at_ns - time.monotonic_ns()) / 1e9) > 0 and not self.transport.is_closing():
                if until_answered and delay_s < math.inf:
                    return
                timer = asyncio.get_running_loop().call_later(delay_s, wakeup.set) if delay_s < math.inf else None
                wakeup.clear()
                await wakeup.wait()
                if timer:
                    timer.cancel()
        finally:
            for request_id in call.request_ids:
                del self._calls[request_id]
        if call.return_at_ns == math.inf:
            raise ConnectionError(self._close_reason)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.writable.set()

    def pause_writing(self) -> None:
        self.writable.clear()

    def resume_writing(self) -> None:
        self.writable.set()

    def data_received(self, data: bytes) -> None:
        try:
            for frame in self.session.decode_responses(data):
                if frame.kind == FrameKind.DECISIONS:
                    self._add_records(frame)
                elif not (response := self._statuses.popleft()).done():
                    response.set_result(frame)
        except (ConnectionError, InputError) as error:
            self._close_reason = str(error)
            self.transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self.writable.set()
        for _, wakeup in self._calls.values():
            wakeup.set()
        for response in self._statuses:
            if not response.done():
                response.set_exception(ConnectionError(self._close_reason))

    def _add_records(self, frame: Frame) -> None:
        for record in split_records(frame.width, frame.payload):
            if record[0] in self._calls:
                call, wakeup = self._calls[record[0]]
                previous_ns = call.return_at_ns
                call.add_record(*record)
                if call.return_at_ns != previous_ns:
                    wakeup.set()
