"""An HTTP response that its handler passes to the kernel itself.

aiohttp and the event loop would write it some time after the handler has set its labels (journal/final-label.md).
"""

import os

from aiohttp import web


class ImmediateResponse(web.StreamResponse):
    def __init__(self, request: web.Request) -> None:
        super().__init__()
        self._request = request
        self._descriptor: int | None = None

    @property
    def keep_alive(self) -> bool:
        return self._request.keep_alive

    def encode_message(self, headers: dict[str, object], body: bytes) -> bytes:
        """Do all the work that precedes the system call. `send_message` must follow without a suspension."""
        transport = self._request.transport
        if transport is not None and not transport.is_closing() and not transport.get_write_buffer_size():
            self._descriptor = transport.get_extra_info("socket").fileno()
        headers = headers | {"Content-Length": len(body), "Connection": "keep-alive" if self.keep_alive else "close"}
        lines = "".join([f"{name}: {value}\r\n" for name, value in headers.items()])
        return f"HTTP/1.1 200 OK\r\n{lines}\r\n".encode() + body

    def send_message(self, message: bytes) -> None:
        try:
            sent_bytes = 0 if self._descriptor is None else os.write(self._descriptor, message)
        except OSError:  # The transport retries the write, or reports the error to aiohttp.
            sent_bytes = 0
        transport = self._request.transport
        if sent_bytes < len(message) and transport is not None and not transport.is_closing():
            transport.write(message[sent_bytes:])

    async def prepare(self, request: web.BaseRequest) -> None:
        """The message includes the headers."""

    async def write_eof(self, data: bytes = b"") -> None:
        await self._request.writer.drain()
