"""The tower's Unix socket for the native client protocol."""

import asyncio
import contextlib
import math
import socket
import time
from collections.abc import Callable
from operator import attrgetter
from pathlib import Path

from cellcascade.errors import InputError
from cellcascade.model.client_schema import ClientSchema
from cellcascade.model.schema import Schema
from cellcascade.node.context import NodeContext
from cellcascade.protocol.client import ESCALATED_DEADLINE_NS, FrameDecoder, FrameKind, FrameRun, encode_frame
from cellcascade.tower.decisions.periodic_timer import PeriodicTimer
from cellcascade.tower.decisions.poll_policy import PollPolicy

MAX_CONNECTION_COUNT = 1024
"""A further connection replaces the one that has been idle the longest."""
MAX_UNSENT_BYTES = 2 << 20
"""A client that leaves more than this unread is disconnected."""
_READ_BYTES = 64 << 10
_ACCEPT_RETRY_S = 0.1
_POLL_COUNT = 8
"""A connection is polled until this many reads in sequence have found at most one frame."""


class ClientConnection:
    def __init__(
        self,
        client_socket: socket.socket,
        on_closed: Callable[["ClientConnection"], None],
        get_time_ns: Callable[[], int],
    ) -> None:
        self.socket = client_socket
        self.is_readable = True
        """False after the end of the client's stream, a protocol error or `close`."""
        self.remaining_poll_count = 0
        self.last_active_ns = time.monotonic_ns()
        self.client_schema = ClientSchema()
        self.schema: Schema | None = None
        """The schema that was last announced to the client."""
        self._on_closed = on_closed
        self._get_time_ns = get_time_ns
        self._loop = asyncio.get_running_loop()
        self._decoder = FrameDecoder()
        self._unsent = bytearray()

    @property
    def protocol_version(self) -> int:
        """The version of the client's frames, in which the tower responds."""
        return self._decoder.version or 1

    def read_frames(self) -> list[FrameRun]:
        """Return the frames that the available bytes complete."""
        try:
            if data := self.socket.recv(_READ_BYTES):
                self.last_active_ns = time.monotonic_ns()
                return self._decoder.decode_runs(data)
            self.stop_reading()
        except BlockingIOError:
            pass
        except OSError:
            self.close()
        return []

    def write_decisions(self, width: int, records: bytes, expiry_ns: float = math.inf) -> int | None:
        return self.write_frame(FrameKind.DECISIONS, width, records, expiry_ns)

    def write_frame(self, kind: FrameKind, width: int, payload: bytes, expiry_ns: float = math.inf) -> int | None:
        """After `expiry_ns`, send nothing and return the time. No work may separate the clock reading from `send`."""
        frame = encode_frame(kind, width, payload, self.protocol_version)
        was_blocked, send, sent_bytes = bool(self._unsent), self.socket.send, 0
        try:
            if (now_ns := self._get_time_ns()) > expiry_ns:
                return now_ns
            if not was_blocked:
                sent_bytes = send(frame)
        except BlockingIOError:
            pass
        except OSError:
            self.close()
            return None
        self._unsent += frame[sent_bytes:]
        if len(self._unsent) > MAX_UNSENT_BYTES:
            self.close()
        elif self._unsent and not was_blocked:
            self._loop.add_writer(self.socket.fileno(), self._handle_writable)
        return None

    def stop_reading(self) -> None:
        """Close the connection once the requests that it has already sent have their decisions."""
        if self.is_readable:
            self.is_readable = False
            self._loop.remove_reader(self.socket.fileno())
            try:
                self.socket.send(b"")  # Fails unless the client has closed only its sending side.
                self._loop.call_later(2 * ESCALATED_DEADLINE_NS / 1e9, self.close)
            except OSError:
                self.close()

    def close(self) -> None:
        self.is_readable = False
        self._unsent.clear()
        if self.socket.fileno() >= 0:
            self._loop.remove_reader(self.socket.fileno())
            self._loop.remove_writer(self.socket.fileno())
            self.socket.close()
            self._on_closed(self)

    def _handle_writable(self) -> None:
        try:
            del self._unsent[: self.socket.send(self._unsent)]
            if not self._unsent:
                self._loop.remove_writer(self.socket.fileno())
        except BlockingIOError:
            pass
        except OSError:
            self.close()


class ClientListener:
    """Passes each connection's frames to `handle_frames`, and then calls `process_batch` once for all of them.

    A wake-up and a model call cost more than many rows, so a connection whose requests overlap is polled at an
    interval. Any other connection, such as one that waits for each response, is read as soon as it has data.
    """

    def __init__(
        self,
        context: NodeContext,
        socket_path: Path,
        handle_frames: Callable[[ClientConnection, list[FrameRun]], None],
        process_batch: Callable[[], None],
        poll_policy: PollPolicy,
        get_time_ns: Callable[[], int],
    ) -> None:
        self._context = context
        self._socket_path = socket_path
        self._handle_frames = handle_frames
        self._process_batch = process_batch
        self._poll_policy = poll_policy
        self._get_time_ns = get_time_ns
        self._connections: list[ClientConnection] = []
        self._polled_connections: list[ClientConnection] = []
        self.poll_timer = PeriodicTimer(self._poll_connections)
        """While it runs, `process_batch` is called once per interval. It is also called after the timer stops."""

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        with self._bind_socket() as listener:
            try:
                while True:
                    try:
                        client_socket, _ = await loop.sock_accept(listener)
                    except OSError as error:
                        self._context.log.emit_event("client_accept_failed", "warning", error=str(error))
                        await asyncio.sleep(_ACCEPT_RETRY_S)
                        continue
                    connection = ClientConnection(client_socket, self._connections.remove, self._get_time_ns)
                    self._connections.append(connection)
                    loop.add_reader(client_socket.fileno(), self._handle_readable, connection)
                    if len(self._connections) > MAX_CONNECTION_COUNT:
                        min(self._connections, key=attrgetter("last_active_ns")).close()
            finally:
                self.poll_timer.stop()
                self._polled_connections.clear()
                for connection in self._connections.copy():
                    connection.close()
                with contextlib.suppress(OSError):
                    self._socket_path.unlink()

    def _bind_socket(self) -> socket.socket:
        listener = socket.socket(socket.AF_UNIX)
        try:
            self._socket_path.parent.mkdir(parents=True, exist_ok=True)
            if self._socket_path.is_socket():
                self._socket_path.unlink()
            listener.bind(str(self._socket_path))
            listener.listen(MAX_CONNECTION_COUNT)
        except OSError as error:
            listener.close()
            raise InputError(f"cannot listen on {self._socket_path}: {error}") from error
        listener.setblocking(False)
        return listener

    def _handle_readable(self, connection: ClientConnection) -> None:
        self._read_connection(connection)
        self._process_batch()
        if connection.remaining_poll_count and connection.is_readable:
            with contextlib.suppress(OSError):  # Without a free descriptor, the connection remains event-driven.
                if not self._polled_connections:
                    self.poll_timer.start(self._poll_policy.get_interval_ns())
                asyncio.get_running_loop().remove_reader(connection.socket.fileno())
                self._polled_connections.append(connection)

    def _poll_connections(self) -> None:
        is_interval_current = self.poll_timer.interval_ns == self._poll_policy.get_interval_ns()
        connections, self._polled_connections = self._polled_connections, []
        for connection in connections:
            if connection.is_readable:
                self._read_connection(connection)
            if connection.is_readable and connection.remaining_poll_count and is_interval_current:
                self._polled_connections.append(connection)
            elif connection.is_readable:
                asyncio.get_running_loop().add_reader(connection.socket.fileno(), self._handle_readable, connection)
        if not self._polled_connections:
            self.poll_timer.stop()
        self._process_batch()

    def _read_connection(self, connection: ClientConnection) -> None:
        try:
            runs = connection.read_frames()
            if sum([len(payloads) for kind, _, payloads in runs if kind != FrameKind.CLIENT_SCHEMA]) > 1:
                connection.remaining_poll_count = _POLL_COUNT
            elif connection.remaining_poll_count:
                connection.remaining_poll_count -= 1
            self._handle_frames(connection, runs)
        except InputError as error:
            self._context.metrics["client_errors_total:protocol"] += 1
            connection.write_frame(FrameKind.PROTOCOL_ERROR, 0, str(error).encode())
            connection.stop_reading()
