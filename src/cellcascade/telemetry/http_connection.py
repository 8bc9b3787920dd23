"""One HTTP connection. It answers its requests in order, and times the arrival of each."""

import asyncio
import contextlib
import socket
import struct
import zlib
from collections import deque
from collections.abc import Callable
from http import HTTPStatus
from select import EPOLLIN, EPOLLOUT
from typing import NamedTuple

import msgspec

from cellcascade.errors import InputError
from cellcascade.telemetry.http_parser import MAX_REQUEST_BYTES, RequestHead, RequestParser
from cellcascade.telemetry.http_poller import HttpPoller

_READ_BYTES, _MAX_UNPARSED_READ_COUNT = 32 << 10, 8
_MAX_PARTIAL_BYTES = 2 * MAX_REQUEST_BYTES
"""A connection keeps this much of an incomplete request for a successor. Only tiny chunks can exceed it."""
_MAX_GZIP_MEMBER_COUNT = 128
"""Each member copies the rest of the body."""
_TCP_INFO = struct.Struct("52xI")  # struct tcp_info, up to tcpi_last_data_recv.
_TCP_COUNTERS = struct.Struct("44xI80xQ16xI")  # Its tcpi_last_data_sent, tcpi_bytes_received and tcpi_data_segs_in.
_TCP_CLOSE_WAIT = 8  # In its first byte, tcpi_state.
JSON_HEADERS = b"Content-Type: application/json\r\n"
_STATUS_LINES = {status.value: f"HTTP/1.1 {status.value} {status.phrase}\r\n".encode() for status in HTTPStatus}
_MALFORMED_HEAD = RequestHead("", "", {}, is_keep_alive=False, body_bytes=0, expectation="")

Burst = tuple[int, int, int]
"""Bytes that were in the socket together: the earliest and the latest time of their arrival, and their end offset.

The kernel keeps only the time of the last segment.
"""


class HttpError(Exception):
    def __init__(self, status: HTTPStatus, message: str) -> None:
        super().__init__(message)
        self.status = status


class Response(NamedTuple):
    body: bytes
    headers: bytes = JSON_HEADERS
    """Whole lines."""
    status: int = 200


def build_json_response(value: object, status: int = 200) -> Response:
    return Response(msgspec.json.encode(value), JSON_HEADERS, status)


class HttpConnectionState(msgspec.Struct, tag=True):
    """What a successor needs to continue a connection on which no request is being handled."""

    unhandled: bytes
    """The bytes that were read after the last request, and arrived after `unhandled_ns`."""
    unhandled_ns: int
    read_bytes: int
    segment_count: int
    empty_ns: int
    unsent: bytes = b""
    is_ending: bool = False
    has_sent_continue: bool = False


class Request(msgspec.Struct, eq=False, gc=False):
    connection: "HttpConnection"
    head: RequestHead
    raw_body: bytes | None
    """None if it exceeds MAX_REQUEST_BYTES."""
    arrival_ns: int
    """Too late by at most one tick of the kernel."""
    complete_ns: int
    """When its last byte arrived, unless `is_pipelined`."""
    is_pipelined: bool
    parameters: dict[str, str]
    """The named groups of its route's pattern."""

    def get_body(self) -> bytes:
        """Return the decompressed body, or raise InputError or HttpError."""
        body, encoding = self.raw_body, self.head.headers.get("Content-Encoding")
        if body is not None and encoding is not None and encoding.lower() != "identity":
            try:
                body = _decompress_body(body)
            except zlib.error as error:
                raise InputError(f"Content-Encoding is {encoding!r}, but the body is not gzip or deflate") from error
        if body is None or len(body) > MAX_REQUEST_BYTES:
            raise HttpError(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, f"the request exceeds {MAX_REQUEST_BYTES} bytes")
        return body

    def encode_message(self, body: bytes, headers: bytes, status: int = 200) -> bytes:
        return b"%b%bContent-Length: %d\r\nConnection: %b\r\n\r\n%b" % (
            _STATUS_LINES[status],
            headers,
            len(body),
            b"keep-alive" if self.head.is_keep_alive else b"close",
            b"" if self.head.method == "HEAD" else body,
        )

    def send_response(self, response: Response) -> None:
        self.connection.send_message(self.encode_message(*response))


def _decompress_body(data: bytes) -> bytes:
    """Return the content of all gzip members, cut off at one byte above MAX_REQUEST_BYTES."""
    body = b""
    for _ in range(_MAX_GZIP_MEMBER_COUNT):
        decompressor = zlib.decompressobj(32 + zlib.MAX_WBITS)  # Detects a gzip or zlib header.
        body += decompressor.decompress(data, MAX_REQUEST_BYTES + 1 - len(body))
        if len(body) <= MAX_REQUEST_BYTES and not decompressor.eof:
            raise InputError("the compressed body is truncated")
        if len(body) > MAX_REQUEST_BYTES or not (data := decompressor.unused_data):
            return body
    raise InputError(f"the compressed body has more than {_MAX_GZIP_MEMBER_COUNT} gzip members")


class HttpConnection:
    """Starts at most one request in each iteration of the event loop, so that pipelining delays no other client."""

    def __init__(
        self,
        client_socket: socket.socket,
        poller: HttpPoller,
        handle_request: Callable[[Request], None],
        on_closed: Callable[["HttpConnection"], None],
    ) -> None:
        self.socket = client_socket
        self.last_active_ns = self._watched_ns = now_ns = poller.get_time_ns()
        """The poller has waited for the socket's data since `_watched_ns`."""
        self.is_suspended = False
        """Whether further requests are left to the next process."""
        self._is_ending = False
        """Whether the last response has begun. Closing the socket with unread data would discard that response."""
        self._poller = poller
        self._handle_request = handle_request
        self._on_closed = on_closed
        self._parser = RequestParser()
        self._reads = deque[tuple[bytes, int, Burst]]()
        """The unparsed bytes of each read, and their end offset."""
        self._burst: Burst = (0, 0, 0)
        self._request_start: tuple[int, Burst] | None = None
        """The offset and the burst of the first byte of the incomplete request."""
        self._partial_request = bytearray()
        """The parsed bytes of that request."""
        self._head: RequestHead | None = None
        """Of the request that awaits its response."""
        self._unsent = bytearray()
        self._events = self._read_bytes = self._segment_count = 0
        self._has_eof = self._is_continuing = self._has_sent_continue = False
        connection_age_ms, _, _ = _TCP_COUNTERS.unpack(self._read_tcp_info())  # Nothing has been sent yet.
        self._sample_ns = now_ns - connection_age_ms * 1_000_000
        """Every unread byte beyond `_burst` and the first `_segment_count` segments arrived after this."""
        poller.connection_count += 1
        self._update_events()

    def is_handling_request(self) -> bool:
        return self._head is not None

    def export_state(self) -> HttpConnectionState | None:
        """Call this while no request is being handled. Return None if the connection cannot continue."""
        if (self._is_ending and not self._unsent) or len(self._partial_request) > _MAX_PARTIAL_BYTES:
            return None
        first_burst = self._request_start[1] if self._request_start else self._reads[0][2] if self._reads else (0,)
        now_ns = self._poller.get_time_ns()
        _, received_bytes, _ = _TCP_COUNTERS.unpack(self._read_tcp_info())
        is_in_burst = self._read_bytes < self._burst[2]
        empty_ns = self._burst[0] if is_in_burst else self._get_empty_time_ns()
        return HttpConnectionState(
            b"".join([self._partial_request, *(data for data, _, _ in self._reads)]),
            first_burst[0],
            self._read_bytes,
            -1 if is_in_burst else self._segment_count,  # The next segment is then not the only unread one.
            now_ns if received_bytes == self._read_bytes else empty_ns,
            bytes(self._unsent),
            self._is_ending,
            self._has_sent_continue,
        )

    def restore_state(self, state: HttpConnectionState) -> None:
        self._read_bytes, self._segment_count, self._sample_ns = state.read_bytes, state.segment_count, state.empty_ns
        self._unsent, self._is_ending = bytearray(state.unsent), state.is_ending
        self._has_sent_continue = state.has_sent_continue
        if state.unhandled:
            self._reads.append((state.unhandled, state.read_bytes, (state.unhandled_ns, state.unhandled_ns, 0)))
        self._plan_next_work()

    def send_message(self, message: bytes) -> None:
        """Pass the response to the current request to the kernel, before any other work (journal/final-label.md)."""
        self._send_bytes(message)
        if head := self._head:
            self._head, self._is_ending = None, not head.is_keep_alive
            self._poller.busy_count -= 1
            if self._reads or self._unsent or self._has_eof or self._is_ending:
                self._plan_next_work()

    def close(self) -> None:
        if self.socket.fileno() >= 0:
            self._poller.set_events(self.socket, 0, self.handle_events)
            self._poller.connection_count -= 1
            self._poller.busy_count -= int(self._head is not None)
            self._head, self._is_ending = None, True
            self.socket.close()
            self._on_closed(self)

    def handle_events(self, events: int) -> None:
        if self._unsent and events != EPOLLIN:
            self._poller.cancel_credit()
            self._send_bytes(b"")
        is_pipelined = bool(self._reads)
        if self._events & EPOLLIN and events != EPOLLOUT:
            self._read_socket()
        if not self._is_continuing:
            self._start_request(is_pipelined)
        if self._reads or self._has_eof or self._is_ending or self._events != EPOLLIN:
            self._plan_next_work()

    def _read_socket(self) -> None:
        """Take the receive time before the read, which lets the client send the rest of a large request."""
        now_ns = self._poller.get_time_ns()  # First, so that a stall before the next line counts as age.
        try:
            info = self._read_tcp_info()
            data = self.socket.recv(_READ_BYTES)
        except BlockingIOError:
            return
        except OSError:
            self.close()
            return
        if len(data) == _READ_BYTES:
            self._watched_ns = now_ns
            self._poller.cancel_credit()
        if not data or self._is_ending:
            self._has_eof = not data
            return
        _, received_bytes, segment_count = _TCP_COUNTERS.unpack(info)
        if self._read_bytes >= self._burst[2]:
            latest_ns = now_ns - _TCP_INFO.unpack(info[: _TCP_INFO.size])[0] * 1_000_000
            earliest_ns = self._get_empty_time_ns()
            if latest_ns < earliest_ns or segment_count == self._segment_count + 1:
                earliest_ns = latest_ns = max(earliest_ns, latest_ns)
            # The kernel counts the FIN as a byte.
            self._burst = earliest_ns, latest_ns, received_bytes - int(info[0] == _TCP_CLOSE_WAIT)
            self._sample_ns, self._segment_count = now_ns, segment_count
        self._read_bytes += len(data)
        self._reads.append((data, self._read_bytes, self._burst))

    def _start_request(self, is_pipelined: bool) -> None:
        """Parse the oldest read, and start the request that it completes."""
        if not self._can_parse():
            return
        data, end_offset, burst = self._reads.popleft()
        if self._request_start is None:
            if not (data := data.lstrip(b"\r\n")):
                return
            self._request_start = end_offset - len(data), burst
        parsed = data
        try:
            head, body, data = self._parser.parse_request(data)
        except InputError as error:
            self._set_head(_MALFORMED_HEAD)
            response = build_json_response({"error": str(error)}, HTTPStatus.BAD_REQUEST)
            Request(self, _MALFORMED_HEAD, b"", 0, 0, False, {}).send_response(response)
            return
        if data:
            self._reads.appendleft((data, end_offset, burst))
        if head is None:
            if len(self._partial_request) <= _MAX_PARTIAL_BYTES:
                self._partial_request += parsed[: len(parsed) - len(data)]
            if not self._has_sent_continue and self._parser.head and self._parser.head.expectation == "100-continue":
                self._has_sent_continue = True
                self._send_bytes(_STATUS_LINES[HTTPStatus.CONTINUE] + b"\r\n")
                self._poller.cancel_credit()
                self._update_events()
            return
        # A request has the kernel's receive time only if it contains the last byte that had arrived by then.
        start_offset, (arrival_ns, latest_ns, burst_offset) = self._request_start
        if start_offset < burst_offset <= end_offset - len(data):
            arrival_ns = latest_ns
        elif arrival_ns < latest_ns and self._poller.read_clock:
            self._poller.read_clock.start()
        self._set_head(head := head if body is not None else msgspec.structs.replace(head, is_keep_alive=False))
        self._handle_request(Request(self, head, body, arrival_ns, burst[1], is_pipelined or bool(self._reads), {}))

    def _set_head(self, head: RequestHead) -> None:
        self._head, self._request_start, self.last_active_ns = head, None, self._poller.get_time_ns()
        self._partial_request.clear()
        self._has_sent_continue = False
        self._poller.busy_count += 1
        self._poller.request_count += 1

    def _can_parse(self) -> bool:
        return bool(self._reads) and not (self._head or self._unsent or self._is_ending or self.is_suspended)

    def _plan_next_work(self) -> None:
        if self._is_ending:
            self._reads.clear()
        if not (self._reads or self._head or self._unsent):
            if self._has_eof:
                self.close()
            elif self._is_ending:
                with contextlib.suppress(OSError):
                    self.socket.shutdown(socket.SHUT_WR)
        elif self._can_parse() and not self._is_continuing:
            self._is_continuing = True
            self._poller.cancel_credit()
            asyncio.get_running_loop().call_soon(self._continue_parsing)
        self._update_events()

    def _continue_parsing(self) -> None:
        self._is_continuing = False
        self._start_request(is_pipelined=True)
        self._plan_next_work()

    def _update_events(self) -> None:
        can_read = not self._has_eof and len(self._reads) < _MAX_UNPARSED_READ_COUNT
        events = (EPOLLIN if can_read else 0) | (EPOLLOUT if self._unsent else 0)
        if events != self._events and self.socket.fileno() >= 0:
            self._events, self._watched_ns = events, self._poller.get_time_ns()
            self._poller.set_events(self.socket, events, self.handle_events)

    def _send_bytes(self, data: bytes) -> None:
        """The previous response is complete before a request starts, so only `100 Continue` can precede `data`."""
        try:
            if self._unsent:
                self._unsent += data
                del self._unsent[: self.socket.send(self._unsent)]
            elif (sent_bytes := self.socket.send(data)) < len(data):
                self._unsent += data[sent_bytes:]
        except BlockingIOError:
            self._unsent = self._unsent or bytearray(data)
        except OSError:
            self.close()

    def _read_tcp_info(self) -> bytes:
        return self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_COUNTERS.size)

    def _get_empty_time_ns(self) -> int:
        """Return the last time at which the socket is known to have had none of its unread bytes."""
        bound_ns = self._poller.read_bound_ns
        is_watched = self._events & EPOLLIN and bound_ns > self._watched_ns
        return bound_ns if is_watched and bound_ns > self._sample_ns else self._sample_ns
