"""Bounds the work that one connection causes in one iteration of the event loop, and times its requests."""

import asyncio
import math
import socket
import struct
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol, cast

import msgspec

from cellcascade.errors import InputError
from cellcascade.telemetry.request_framing import RequestFraming

_SLICE_BYTES = 4 << 10
_TCP_INFO = struct.Struct("52xI")  # struct tcp_info, up to tcpi_last_data_recv.
_TCP_COUNTERS = struct.Struct("44xI80xQ16xI")  # Its tcpi_last_data_sent, tcpi_bytes_received and tcpi_data_segs_in.
_TCP_CLOSE_WAIT = 8  # In its first byte, tcpi_state.


RefuseRequest = Callable[[bytes], bytes | None]
"""From a whole request to its response, or to None if the application is to handle it."""


class ReadClock(Protocol):
    def start(self) -> None: ...

    def get_read_bound_ns(self) -> int:
        """Return a time after which the data that wakes a reader has arrived. It advances only after `start`."""


@dataclass
class _Burst:
    """The bytes that are read until the socket is empty again. The kernel keeps only the time of its last segment."""

    earliest_ns: int
    latest_ns: int
    end_offset: int
    """The stream offset up to which bytes had arrived at `latest_ns`."""


@dataclass
class _Request:
    arrival_ns: int
    burst: _Burst
    """The burst that contains its first byte."""


class HttpConnectionState(msgspec.Struct, tag=True):
    """What a successor needs to continue a connection between two requests."""

    unhandled: bytes
    """The bytes that were read after the last request, and arrived after `unhandled_ns`."""
    unhandled_ns: int
    read_bytes: int
    segment_count: int
    empty_ns: int


class SlicedReader(asyncio.BufferedProtocol):
    """Passes one slice per iteration to `protocol`. uvloop would pass megabytes, whose parsing outlasts a deadline."""

    _transport: asyncio.Transport

    def __init__(
        self,
        protocol: asyncio.Protocol,
        on_close: Callable[[], object],
        get_time_ns: Callable[[], int],
        read_clock: ReadClock | None,
        inherited: HttpConnectionState | None = None,
        refuse_request: RefuseRequest | None = None,
    ) -> None:
        self._refuse_request = refuse_request
        self._inherited = inherited
        self._protocol = protocol
        self._on_close = on_close
        self._buffer = memoryview(bytearray(_SLICE_BYTES))
        self._get_time_ns = get_time_ns
        self._read_clock = read_clock
        self._framing = RequestFraming()
        self._burst = _Burst(0, 0, 0)
        self._is_in_burst = False
        self._read_bytes = self._received_bytes = self._segment_count = 0
        self._sample_ns = 0
        """Every byte after the first `_received_bytes`, which are in `_segment_count` segments, arrived after this."""
        self._watch_start_ns = math.inf
        """Since this time, the event loop has waited for the socket's data."""
        self._handled_request = self._last_request = _Request(0, self._burst)
        self._waiting_requests: deque[_Request] = deque()
        self._unanswered_count = 0
        """The complete requests minus the responses. A response may precede the end of its request."""
        self._has_eof = self._is_in_request = False
        self.is_suspended = False
        """Whether further requests are left to the next process."""
        self._unhandled = b""

    def export_state(self) -> HttpConnectionState | None:
        """Return None while a request is incomplete, or the kernel lacks a part of a response."""
        if self._is_in_request or self._unanswered_count > 0:
            return None
        if self._transport.is_closing() or self._transport.get_write_buffer_size():
            return None
        now_ns = self._get_time_ns()
        _, received_bytes, _ = _TCP_COUNTERS.unpack(self._read_tcp_info())
        empty_ns = now_ns if received_bytes == self._read_bytes else self._get_empty_time_ns()
        unhandled_ns = self._last_request.arrival_ns
        return HttpConnectionState(self._unhandled, unhandled_ns, self._read_bytes, self._segment_count, empty_ns)

    def start_request(self) -> None:
        """Make the next request of the stream the current one."""
        self._handled_request = self._waiting_requests.popleft() if self._waiting_requests else self._last_request

    def finish_request(self) -> None:
        """Record that the transport has the whole response to a request."""
        self._unanswered_count -= 1
        if self._has_eof and self._unanswered_count <= 0 and not self._unhandled:
            self._transport.close()

    def create_age_timer(self) -> Callable[[], int]:
        """Return a function that gives the age of the current request in nanoseconds, once its body has been read.

        The age is too low by at most one clock tick.
        """
        request = self._handled_request
        return lambda: self._get_time_ns() - request.arrival_ns

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._watch_start_ns = now_ns = self._get_time_ns()
        connection_age_ms, _, _ = _TCP_COUNTERS.unpack(self._read_tcp_info())  # Nothing has been sent yet.
        self._sample_ns = now_ns - connection_age_ms * 1_000_000
        self._protocol.connection_made(transport)
        if state := self._inherited:
            self._read_bytes, self._segment_count, self._sample_ns = (
                state.read_bytes,
                state.segment_count,
                state.empty_ns,
            )
            self._framing = RequestFraming(state.read_bytes - len(state.unhandled))
            self._burst = _Burst(state.unhandled_ns, state.unhandled_ns, 0)
            self._handle_bytes(state.unhandled)

    def connection_lost(self, exc: Exception | None) -> None:
        self._on_close()
        self._protocol.connection_lost(exc)

    def eof_received(self) -> bool:
        """Keep the connection open until each complete request has its response, because the client may still read."""
        self._has_eof = True
        return self._unanswered_count > 0 or bool(self._unhandled)

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def get_buffer(self, sizehint: int) -> memoryview:
        """Take the receive time before the read, which lets the client send the rest of a large request."""
        now_ns = self._get_time_ns()  # First, so that a stall before the next line counts as age.
        info = self._read_tcp_info()
        _, received_bytes, segment_count = _TCP_COUNTERS.unpack(info)
        received_bytes -= info[0] == _TCP_CLOSE_WAIT  # The kernel counts the FIN as a byte.
        if not self._is_in_burst:
            (age_ms,) = _TCP_INFO.unpack(info[: _TCP_INFO.size])
            latest_ns = now_ns - age_ms * 1_000_000
            earliest_ns = latest_ns if segment_count == self._segment_count + 1 else self._get_empty_time_ns()
            self._burst = _Burst(min(earliest_ns, latest_ns), latest_ns, received_bytes)
        self._sample_ns, self._received_bytes, self._segment_count = now_ns, received_bytes, segment_count
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        data = bytes(self._buffer[:nbytes])
        self._read_bytes += nbytes
        self._is_in_burst = nbytes == _SLICE_BYTES and self._read_bytes < self._received_bytes
        self._handle_bytes(data)
        if self._unhandled:
            self._transport.pause_reading()
        elif nbytes == _SLICE_BYTES and self._transport.is_reading():
            self._transport.pause_reading()
            asyncio.get_running_loop().call_soon(self._resume_reading)
        self._watch_start_ns = self._sample_ns if self._transport.is_reading() else math.inf

    def _handle_bytes(self, data: bytes) -> None:
        was_idle = not (self._is_in_request or self._unanswered_count or self._transport.get_write_buffer_size())
        try:
            size_bytes = 0 if self._unhandled else self._time_requests(data)
        except InputError:
            self._transport.abort()
            return
        if size_bytes < len(data):
            data, self._unhandled = data[:size_bytes], self._unhandled + data[size_bytes:]
        is_one_request = was_idle and self._unanswered_count == 1 and not self._is_in_request
        if is_one_request and self._refuse_request and (response := self._refuse_request(data)):
            self.start_request()
            self._transport.write(response)
            self.finish_request()
        elif data:
            self._protocol.data_received(data)

    def _read_tcp_info(self) -> bytes:
        connection: socket.socket = self._transport.get_extra_info("socket")
        return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_COUNTERS.size)

    def _get_empty_time_ns(self) -> int:
        """Return the last time at which the socket is known to have had none of its unread bytes."""
        bound_ns = self._read_clock.get_read_bound_ns() if self._read_clock else self._sample_ns
        return max(bound_ns, self._sample_ns) if bound_ns > self._watch_start_ns else self._sample_ns

    def _time_requests(self, data: bytes) -> int:
        """Return how many bytes of `data` this process handles.

        A request has the kernel's receive time only if it contains the last byte that had arrived by then.
        """
        for offset, is_start in self._framing.find_boundaries(data):
            if is_start and self.is_suspended:
                self._last_request = _Request(self._burst.earliest_ns, self._burst)
                return len(data) - (self._read_bytes - offset)
            self._is_in_request = is_start
            if is_start:
                self._last_request = _Request(self._burst.latest_ns, self._burst)
                self._waiting_requests.append(self._last_request)
            else:
                self._unanswered_count += 1
            request, burst = self._last_request, self._last_request.burst
            if offset >= burst.end_offset if is_start else offset < burst.end_offset:
                request.arrival_ns = burst.earliest_ns
                if self._read_clock and burst.earliest_ns < burst.latest_ns:
                    self._read_clock.start()
        return len(data)

    def _resume_reading(self) -> None:
        if not self._transport.is_closing():
            self._transport.resume_reading()
            self._watch_start_ns = self._get_time_ns()
