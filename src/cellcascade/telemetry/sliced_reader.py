"""Bounds the work that one connection causes in one iteration of the event loop."""

import asyncio
from collections.abc import Callable
from typing import cast

_SLICE_BYTES = 4 << 10


class SlicedReader(asyncio.BufferedProtocol):
    """Passes one slice per iteration to `protocol`. uvloop would pass megabytes, whose parsing outlasts a deadline."""

    _transport: asyncio.Transport

    def __init__(self, protocol: asyncio.Protocol, on_close: Callable[[], object]) -> None:
        self._protocol = protocol
        self._on_close = on_close
        self._buffer = memoryview(bytearray(_SLICE_BYTES))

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
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        self._protocol.data_received(bytes(self._buffer[:nbytes]))
        if nbytes == _SLICE_BYTES and self._transport.is_reading():
            self._transport.pause_reading()
            asyncio.get_running_loop().call_soon(self._resume_reading)

    def _resume_reading(self) -> None:
        if not self._transport.is_closing():
            self._transport.resume_reading()
