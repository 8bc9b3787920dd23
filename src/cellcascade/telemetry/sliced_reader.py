"""Bounds the work that one connection causes in one iteration of the event loop, and times its requests."""

import asyncio
import socket
import struct
from collections.abc import Callable
from typing import cast

_SLICE_BYTES = 4 << 10
_TCP_INFO = struct.Struct("52xI")  # struct tcp_info, up to tcpi_last_data_recv.


class SlicedReader(asyncio.BufferedProtocol):
    """Passes one slice per iteration to `protocol`. uvloop would pass megabytes, whose parsing outlasts a deadline."""

    _transport: asyncio.Transport

    def __init__(
        self, protocol: asyncio.Protocol, on_close: Callable[[], object], get_time_ns: Callable[[], int]
    ) -> None:
        self._protocol = protocol
        self._on_close = on_close
        self._buffer = memoryview(bytearray(_SLICE_BYTES))
        self._get_time_ns = get_time_ns
        self._arrival_ns = 0
        self._is_in_request = False

    def end_request(self) -> None:
        """The next read starts another request. One that was read with its predecessor keeps that arrival time."""
        self._is_in_request = False

    def create_age_timer(self) -> Callable[[], int]:
        """Return a function that gives the age of the current request in nanoseconds, to within one clock tick."""
        arrival_ns = self._arrival_ns
        return lambda: self._get_time_ns() - arrival_ns

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._protocol.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._on_close()
        self._protocol.connection_lost(exc)

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def get_buffer(self, sizehint: int) -> memoryview:
        if not self._is_in_request:  # Before the read, which lets the client send the rest of a large request.
            now_ns = self._get_time_ns()  # First, so that a stall before the next line counts as age.
            connection = self._transport.get_extra_info("socket")
            (age_ms,) = _TCP_INFO.unpack(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
            self._arrival_ns = now_ns - age_ms * 1_000_000
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        self._is_in_request = True
        self._protocol.data_received(bytes(self._buffer[:nbytes]))
        if nbytes == _SLICE_BYTES and self._transport.is_reading():
            self._transport.pause_reading()
            asyncio.get_running_loop().call_soon(self._resume_reading)

    def _resume_reading(self) -> None:
        if not self._transport.is_closing():
            self._transport.resume_reading()
