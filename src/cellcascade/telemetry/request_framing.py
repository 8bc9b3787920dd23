"""Finds the boundaries of the requests in an HTTP/1.1 stream (RFC 9112, sections 2.2, 6 and 7). It does no I/O.

aiohttp does not report them. It validates the same bytes, and closes the connection after a malformed request.
"""

import re
from collections.abc import Generator, Iterator

from cellcascade.errors import InputError

MAX_BUFFERED_BYTES = 2 << 20
"""Above aiohttp's limit for a request's head. Bodies are not buffered."""
_REQUEST_START = re.compile(rb"[^\r\n]")
_CONTENT_LENGTH = re.compile(rb"\ncontent-length:[ \t]*0*(\d{1,20})")
_CHUNK_SIZE = re.compile(rb"[0-9a-fA-F]*")


class RequestFraming:
    def __init__(self, offset: int = 0) -> None:
        self._data = bytearray()
        self._offset = offset
        """The stream offset of `_data`."""
        self._boundaries = self._parse_requests()

    def find_boundaries(self, data: bytes) -> Iterator[tuple[int, bool]]:
        """Yield the stream offset of each start and end of a request in `data`, and whether it is a start.

        Raise InputError if a head or a line exceeds MAX_BUFFERED_BYTES.
        """
        self._data += data
        while boundary := next(self._boundaries):
            yield boundary
        if len(self._data) > MAX_BUFFERED_BYTES:
            raise InputError(f"a head or a chunk's line exceeds {MAX_BUFFERED_BYTES} bytes")

    def _parse_requests(self) -> Iterator[tuple[int, bool] | None]:
        """Yield None to wait for more data."""
        while True:
            while not (start := _REQUEST_START.search(self._data)):
                self._consume_bytes(len(self._data))
                yield None
            self._consume_bytes(start.start())
            yield self._offset, True
            head = (yield from self._read_until(b"\r\n\r\n")).lower()
            if b"\ntransfer-encoding:" in head:
                yield from self._skip_chunks()
            elif length := _CONTENT_LENGTH.search(head):
                yield from self._skip_bytes(int(length[1]))
            yield self._offset, False

    def _skip_chunks(self) -> Iterator[None]:
        while (size := _CHUNK_SIZE.match((yield from self._read_until(b"\r\n")))) and size[0].strip(b"0"):
            yield from self._skip_bytes(int(size[0], 16) + len(b"\r\n"))
        while (yield from self._read_until(b"\r\n")):  # The trailer fields.
            pass

    def _read_until(self, separator: bytes) -> Generator[None, None, bytes]:
        start = 0
        while (index := self._data.find(separator, start)) < 0:
            start = max(len(self._data) - len(separator), 0)
            yield None
        data = bytes(self._data[:index])
        self._consume_bytes(index + len(separator))
        return data

    def _skip_bytes(self, size_bytes: int) -> Iterator[None]:
        end_offset = self._offset + size_bytes
        while self._offset + len(self._data) < end_offset:
            self._consume_bytes(len(self._data))
            yield None
        self._consume_bytes(end_offset - self._offset)

    def _consume_bytes(self, size_bytes: int) -> None:
        del self._data[:size_bytes]
        self._offset += size_bytes
