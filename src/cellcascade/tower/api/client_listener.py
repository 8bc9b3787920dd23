"""The tower's Unix socket for the native client protocol."""

import asyncio
import contextlib
import errno
import itertools
import socket
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from operator import attrgetter
from pathlib import Path

from cellcascade.errors import InputError
from cellcascade.model.client_schema import ClientSchema
from cellcascade.model.schema import Schema
from cellcascade.node.context import NodeContext
from cellcascade.node.loop_share import LoopShare
from cellcascade.protocol.client import (
    ESCALATED_DEADLINE_NS,
    MAX_PAYLOAD_BYTES,
    FrameDecoder,
    FrameKind,
    FrameRun,
    Records,
    encode_frame,
    get_decision_struct,
)
from cellcascade.tower.api.arrival_clock import ArrivalClock
from cellcascade.tower.api.connection_state import LateFrames, NativeConnectionState
from cellcascade.tower.decisions.step_loop import StepLoop

MAX_CONNECTION_COUNT = 1024
"""A further connection replaces the one that has been idle the longest."""
MAX_UNSENT_BYTES = 2 << 20
"""A client that leaves more than this unread is disconnected."""
MAX_STEP_ROWS = 128
"""After work that costs as much as this many computed rows, a connection yields to the event loop."""
_READ_BYTES, _MAX_READ_COUNT = 64 << 10, 4
_ACCEPT_RETRY_S = 0.1
_MIN_POLL_CREDIT, _MAX_POLL_CREDIT = -12, 16
"""A read with several frames earns a connection credit, and any other read spends some. Polls need a positive credit.

It restarts from the minimum, because the polls after a single coincidence would mostly be empty.
"""
_RELEASE_INTERVAL_S = 0.001
_DECISIONS, _CLIENT_SCHEMA = FrameKind.DECISIONS.value, FrameKind.CLIENT_SCHEMA.value


class ClientConnection:
    def __init__(
        self,
        client_socket: socket.socket,
        on_closed: Callable[["ClientConnection"], None],
        on_readable: Callable[["ClientConnection"], None],
        get_time_ns: Callable[[], int],
        arrival_clock: ArrivalClock,
    ) -> None:
        self.socket = client_socket
        self.is_readable = True
        """False after the end of the client's stream, a protocol error or `close`."""
        self.is_writable = True
        """False once responses can no longer reach the client."""
        self.poll_credit = _MIN_POLL_CREDIT
        self.last_active_ns = get_time_ns()
        self.earliest_arrival_ns = self._empty_ns = arrival_clock.get_accept_bound_ns()
        """The bytes of the last read arrived after this time, and those of the next after `_empty_ns`."""
        self.backlog: Iterator[int] | None = None
        """The unfinished work on the last read. Nothing more is read until it has finished."""
        self.has_reader = False
        self.needs_read = False
        """Whether to read again without an event. After a reset, uvloop calls a reader once, and then removes it."""
        self.is_watched = False
        """Whether the last read emptied the socket, and a reader has waited for its data since."""
        self.client_schema = ClientSchema()
        self.schema: Schema | None = None
        """The schema that was last announced to the client."""
        self.held_outcomes = deque[tuple[ClientSchema, Records]]()
        """The outcome frames that have no STATUS yet."""
        self.held_bytes = 0
        self.is_suspended = False
        """Whether the client's further bytes are left to the next process."""
        self._forward_frame: Callable[[bytes], None] | None = None
        self._on_closed = on_closed
        self._on_readable = on_readable
        self._arrival_clock = arrival_clock
        self._get_time_ns = get_time_ns
        self._loop = asyncio.get_running_loop()
        self._decoder = FrameDecoder()
        self._unsent = bytearray()
        self._idle_check_count = 0

    def read_frames(self) -> Iterator[FrameRun]:
        """Yield the frames that the available bytes complete, and update `poll_credit`.

        This empties a socket buffer of the default size, because the request queue sheds only the rows that it has.
        """
        frame_count = 0
        for _ in range(_MAX_READ_COUNT):
            if not (data := self._read_bytes()):
                break
            for run in self._decoder.decode_runs(data):
                frame_count += len(run[2]) if run[0] != _CLIENT_SCHEMA else 0
                yield run
            if len(data) < _READ_BYTES:
                break
        if len(data) == _READ_BYTES or self._decoder.partial_frame:
            self.poll_credit = _MIN_POLL_CREDIT  # More bytes follow, and later requests wait behind them.
        elif frame_count > 1:
            self.poll_credit = min(self.poll_credit + 4 * (frame_count - 1), _MAX_POLL_CREDIT)
        elif self.poll_credit > _MIN_POLL_CREDIT:
            credit = self.poll_credit + frame_count - 2
            self.poll_credit = _MIN_POLL_CREDIT if credit <= 0 < self.poll_credit else max(credit, _MIN_POLL_CREDIT)

    def write_decisions(self, width: int, records: bytes) -> None:
        if 0 < len(records) <= MAX_PAYLOAD_BYTES:
            self.write_bytes(encode_frame(_DECISIONS, width, records))
            return
        frame_bytes = MAX_PAYLOAD_BYTES - MAX_PAYLOAD_BYTES % get_decision_struct(width).size
        for offset in range(0, len(records), frame_bytes):
            self.write_frame(FrameKind.DECISIONS, width, records[offset : offset + frame_bytes])

    def write_frame(self, kind: FrameKind, width: int, payload: bytes) -> None:
        self.write_bytes(encode_frame(kind, width, payload))

    def write_bytes(self, frame: bytes) -> None:
        if not self.is_writable:
            if self._forward_frame:
                self._forward_frame(frame)
            return
        was_blocked, sent_bytes, self._idle_check_count = bool(self._unsent), 0, 0
        try:
            if not was_blocked and (sent_bytes := self.socket.send(frame)) == len(frame):
                return
        except BlockingIOError:
            pass
        except OSError:
            self.disconnect_client()
            return
        self._unsent += frame[sent_bytes:]
        if len(self._unsent) > MAX_UNSENT_BYTES:
            self.disconnect_client()
        elif self._unsent and not was_blocked:
            self._loop.add_writer(self.socket.fileno(), self._handle_writable)

    def set_earliest_arrival(self, time_ns: int) -> None:
        self.earliest_arrival_ns = self._empty_ns = time_ns

    def can_export(self) -> bool:
        """An unwritable connection is read to its end instead."""
        return self.is_writable and not (self.backlog and self.is_readable) and not self.held_outcomes

    def export_state(self, connection_id: int, forward_frame: Callable[[bytes], None]) -> NativeConnectionState:
        """After `close`, the responses that are still due go to `forward_frame`."""
        self._forward_frame = forward_frame
        buffers = self._decoder.partial_frame, bytes(self._unsent)
        times = self._get_empty_time_ns(), self.poll_credit
        return NativeConnectionState(connection_id, *buffers, self.client_schema, self.schema, *times, self.is_readable)

    def restore_state(self, state: NativeConnectionState) -> None:
        self._decoder.partial_frame, self.client_schema = state.partial_frame, state.client_schema
        self.schema, self._empty_ns, self.poll_credit = state.schema, state.empty_ns, state.poll_credit
        self.write_bytes(state.unsent)
        if not state.is_readable:
            self.stop_reading()

    def disconnect_client(self) -> None:
        """End the connection for the client, but read what it has already sent, which may include outcomes."""
        if not self.is_readable:
            self.close()
            return
        self.is_writable = False
        self._unsent.clear()
        self._loop.remove_writer(self.socket.fileno())
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self.needs_read = True
        self._loop.call_soon(self._on_readable, self)

    def stop_reading(self) -> None:
        """Close the connection once the requests that it has already sent have their decisions."""
        if self.is_readable:
            self.is_readable = False
            self._loop.remove_reader(self.socket.fileno())
            try:
                self.socket.send(b"")  # Fails unless the client has closed only its sending side.
                self._close_when_idle()
            except OSError:
                self.close()

    def _close_when_idle(self) -> None:
        """Close after two intervals with nothing to write. One could end in a stall, before the waiting rows' step."""
        self._idle_check_count = 0 if self._unsent or self.held_outcomes else self._idle_check_count + 1
        if self._idle_check_count > 2:
            self.close()
        elif self.socket.fileno() >= 0:
            self._loop.call_later(ESCALATED_DEADLINE_NS / 1e9, self._close_when_idle)

    def close(self) -> None:
        self.is_readable = self.is_writable = False
        self._unsent.clear()
        if self.socket.fileno() >= 0:
            self._loop.remove_reader(self.socket.fileno())
            self._loop.remove_writer(self.socket.fileno())
            self.socket.close()
            self._on_closed(self)

    def _get_empty_time_ns(self) -> int:
        return max(self._empty_ns, self._arrival_clock.get_read_bound_ns()) if self.is_watched else self._empty_ns

    def _read_bytes(self) -> bytes:
        self.needs_read = False
        if self.is_suspended and self.is_writable:
            return b""
        if self.is_watched and (bound_ns := self._arrival_clock.get_read_bound_ns()) > self._empty_ns:
            self._empty_ns = bound_ns
        self.earliest_arrival_ns, start_ns = self._empty_ns, self._get_time_ns()
        try:
            if data := self.socket.recv(_READ_BYTES):
                self.last_active_ns, self.is_watched = self._get_time_ns(), len(data) < _READ_BYTES
                self._empty_ns = start_ns if self.is_watched else self._empty_ns
                self.needs_read = len(data) == _READ_BYTES or not self.is_writable
                return data
            self.stop_reading()
        except BlockingIOError:
            self._empty_ns, self.is_watched = start_ns, True
        except OSError:
            self.close()
        return b""

    def _handle_writable(self) -> None:
        try:
            del self._unsent[: self.socket.send(self._unsent)]
            if not self._unsent:
                self._loop.remove_writer(self.socket.fileno())
        except BlockingIOError:
            pass
        except OSError:
            self.disconnect_client()


class ClientListener:
    """Passes each connection's frames to `handle_frames`, and then runs one step for all of them.

    A wake-up and a model call cost more than many rows, so a connection whose requests overlap is read at
    each tick. Any other connection, such as one that waits for each response, is read as soon as it has data.
    """

    def __init__(
        self,
        context: NodeContext,
        socket_path: Path,
        handle_frames: Callable[[ClientConnection, Iterator[FrameRun]], Iterator[int]],
        steps: StepLoop,
        get_time_ns: Callable[[], int],
        arrival_clock: ArrivalClock,
    ) -> None:
        self._context = context
        self._arrival_clock = arrival_clock
        self._socket_path = socket_path
        self._handle_frames = handle_frames
        self._steps = steps
        self._get_time_ns = get_time_ns
        self._connections: list[ClientConnection] = []
        self.listener: socket.socket | None = None
        """The caller may set a predecessor's before `run`."""
        self.adopted_empty_ns = 0
        """When that listener last had no waiting connection. The arrival clock has no record of that time."""
        self._adopted: dict[int, ClientConnection] = {}
        self._is_released = False

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        listener = self.listener = self._open_listener()
        with listener:
            try:
                while not self._is_released:
                    try:
                        client_socket, _ = await loop.sock_accept(listener)
                    except OSError as error:
                        self._context.log.emit_event("client_accept_failed", "warning", error=str(error))
                        await asyncio.sleep(_ACCEPT_RETRY_S)
                        continue
                    self._add_connection(client_socket)
                    if len(self._connections) > MAX_CONNECTION_COUNT:
                        self._disconnect_idle_client()
                        await asyncio.sleep(0)  # Lets that connection close before the next one opens.
                await asyncio.Future()
            finally:
                self.listener = None
                for connection in self._connections.copy():
                    connection.close()
                if not self._is_released:
                    with contextlib.suppress(OSError):
                        self._socket_path.unlink()

    async def release_connections(
        self, send_state: Callable[[NativeConnectionState | LateFrames, int | None], None], is_ready: Callable[[], bool]
    ) -> None:
        """Stop accepting, and pass on each connection between two reads, once `is_ready` returns True."""
        self._is_released, connection_ids, share = True, itertools.count(), LoopShare()
        if self.listener:  # A cancelled `sock_accept` could drop the connection that it has just accepted.
            asyncio.get_running_loop().remove_reader(self.listener.fileno())
        await asyncio.sleep(0)

        def forward_frame(connection_id: int, frame: bytes) -> None:
            send_state(LateFrames(connection_id, frame), None)

        while self._connections:
            for connection in sorted(self._connections, key=attrgetter("last_active_ns"), reverse=True):
                connection.is_suspended = True
                if connection.can_export() and is_ready():
                    connection_id = next(connection_ids)
                    state = connection.export_state(connection_id, partial(forward_frame, connection_id))
                    send_state(state, connection.socket.fileno())
                    connection.close()
                    await share.pause_if_due()
            await asyncio.sleep(_RELEASE_INTERVAL_S)

    def adopt_connection(self, client_socket: socket.socket, state: NativeConnectionState) -> None:
        self._adopted[state.connection_id] = connection = self._add_connection(client_socket)
        connection.restore_state(state)

    def write_late_frames(self, frames: LateFrames) -> None:
        self._adopted[frames.connection_id].write_bytes(frames.data)

    def _add_connection(self, client_socket: socket.socket) -> ClientConnection:
        connection = ClientConnection(
            client_socket, self._connections.remove, self._handle_readable, self._get_time_ns, self._arrival_clock
        )
        self._connections.append(connection)
        asyncio.get_running_loop().call_soon(self._handle_readable, connection)
        return connection

    def _open_listener(self) -> socket.socket:
        """Keep a predecessor's listener, unless the socket file has been deleted or the path has changed."""
        if (adopted := self.listener) is None:
            return self._bind_socket()
        with contextlib.suppress(OSError):
            while True:
                (client_socket := adopted.accept()[0]).setblocking(False)
                self._add_connection(client_socket).set_earliest_arrival(self.adopted_empty_ns)
        with socket.socket(socket.AF_UNIX) as probe:
            probe.setblocking(False)
            if probe.connect_ex(str(self._socket_path)) not in (errno.ENOENT, errno.ECONNREFUSED):
                return adopted
        try:
            listener = self._bind_socket()
        except InputError as error:  # The adopted connections must still get their answers.
            self._context.set_condition("client_listen_failed", str(error))
            return adopted
        adopted.close()
        return listener

    def _bind_socket(self) -> socket.socket:
        return bind_unix_socket(self._socket_path)

    def _disconnect_idle_client(self) -> None:
        connections = [connection for connection in self._connections if connection.is_writable]
        if len(connections) > MAX_CONNECTION_COUNT:
            min(connections, key=attrgetter("last_active_ns")).disconnect_client()

    def _handle_readable(self, connection: ClientConnection) -> None:
        is_step_pending = self._steps.is_step_pending()
        self._poll_connection(connection)
        if not is_step_pending:  # A second model call in this loop iteration would delay the requests that are unread.
            self._steps.run_step()

    def _poll_connection(self, connection: ClientConnection) -> None:
        had_backlog = connection.backlog is not None
        self._serve_connection(connection)
        if had_backlog and connection.backlog is None:  # Only a read shows that nothing arrived during the backlog.
            self._serve_connection(connection)
        self._schedule_connection(connection)

    def _schedule_connection(self, connection: ClientConnection) -> None:
        """Serve `connection` again in the next loop iteration, at the next tick, or when it has data."""
        if not connection.is_readable:
            return
        if is_busy := bool(connection.backlog or connection.needs_read):
            asyncio.get_running_loop().call_soon(self._handle_readable, connection)
        elif connection.poll_credit > 0 and not connection.is_suspended:
            self._steps.polls.append(partial(self._poll_connection, connection))
        needs_reader = not (is_busy or connection.poll_credit > 0 or connection.is_suspended)
        if needs_reader and not connection.has_reader:
            asyncio.get_running_loop().add_reader(connection.socket.fileno(), self._handle_readable, connection)
        elif connection.has_reader and not needs_reader:
            asyncio.get_running_loop().remove_reader(connection.socket.fileno())
        connection.has_reader = needs_reader
        connection.is_watched &= needs_reader

    def _serve_connection(self, connection: ClientConnection) -> None:
        if not connection.is_readable:
            return
        steps = connection.backlog or self._handle_frames(connection, connection.read_frames())
        connection.backlog, total_cost_rows = None, 0
        try:
            for cost_rows in steps:
                total_cost_rows += cost_rows
                if total_cost_rows >= MAX_STEP_ROWS:
                    connection.backlog = steps
                    return
        except InputError as error:
            self._context.metrics["client_errors_total:protocol"] += 1
            connection.write_frame(FrameKind.PROTOCOL_ERROR, 0, str(error).encode())
            connection.stop_reading()


def bind_unix_socket(path: Path) -> socket.socket:
    listener = socket.socket(socket.AF_UNIX)
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        if path.is_socket():
            path.unlink()
        listener.bind(str(path))
        listener.listen(MAX_CONNECTION_COUNT)
    except OSError as error:
        listener.close()
        raise InputError(f"cannot listen on {path}: {error}") from error
    listener.setblocking(False)
    return listener
