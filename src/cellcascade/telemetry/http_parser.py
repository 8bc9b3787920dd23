"""Splits an HTTP/1.1 stream into requests. This module performs no I/O.

httptools validates each head and decodes chunks. It gets one head or line at a time, because it reports no offsets, and
would skip the body of a request that offers an upgrade.
"""

import contextlib
from functools import lru_cache
from types import SimpleNamespace
from urllib.parse import unquote

import httptools
import msgspec

from cellcascade.errors import InputError

MAX_REQUEST_BYTES = 1 << 20
"""Of a body."""
MAX_HEAD_BYTES, MAX_LINE_BYTES = 32 << 10, 8190
_MAX_HEADER_COUNT = 128
"""Each read of an incomplete head parses it again, and 8,000 headers would take 5 ms."""
_CHUNKED_SLICE_BYTES = 4 << 10
"""One call decodes about this much of a chunked body. A megabyte of tiny chunks would outlast a deadline."""
_CHUNKED_HEAD = b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
_HEAD_END = b"\r\n\r\n"


class RequestHead(msgspec.Struct, frozen=True):
    method: str
    path: str
    """Percent-decoded, without the query."""
    headers: dict[str, str]
    """The names are in title case. Requests with identical heads share this object."""
    is_keep_alive: bool
    body_bytes: int | None
    """None for a chunked body."""
    expectation: str
    """The header `Expect` in lower case, or an empty string."""


class RequestParser:
    def __init__(self) -> None:
        self.head: RequestHead | None = None
        """Of the incomplete request."""
        self._partial_head = b""
        self._body = bytearray()
        self._chunk_parser: httptools.HttpRequestParser | None = None
        self._metadata_bytes = 0
        """Of the chunked body, since its last data."""

    def parse_request(self, data: bytes) -> tuple[RequestHead | None, bytes | None, bytes]:
        """Return the head and the body of the request that `data` completes, if any, and the unused end of `data`.

        A body above MAX_REQUEST_BYTES is None. The stream cannot be continued after that, or after an InputError.
        """
        if (head := self.head) is None:
            data, self._partial_head = self._partial_head + data, b""
            head_bytes, separator, data = data.partition(_HEAD_END)
            if (head := _parse_head(head_bytes + separator)) is None:
                self._partial_head = head_bytes
                return None, None, b""
            if len(data) == head.body_bytes:
                return head, data, b""
            self.head = head
        if head.body_bytes is None:
            data = self._decode_chunks(data)
            is_complete = self._chunk_parser is None
        else:
            missing_bytes = head.body_bytes - len(self._body)
            self._body += data[:missing_bytes]
            is_complete, data = len(data) >= missing_bytes, data[missing_bytes:]
        if (head.body_bytes or len(self._body)) > MAX_REQUEST_BYTES:
            return head, None, b""
        if not is_complete:
            return None, None, data
        body, self.head = bytes(self._body), None
        self._body.clear()
        return head, body, data

    def _decode_chunks(self, data: bytes) -> bytes:
        """Return the unused end of `data`."""
        if self._chunk_parser is None:
            callbacks = SimpleNamespace(on_body=self._body.extend, on_message_complete=self._finish_chunks)
            self._chunk_parser = httptools.HttpRequestParser(callbacks)
            self._chunk_parser.feed_data(_CHUNKED_HEAD)
            self._metadata_bytes = 0
        offset, previous_body_bytes = 0, len(self._body)
        try:
            while self._chunk_parser and offset < min(len(data), _CHUNKED_SLICE_BYTES):
                self._chunk_parser.feed_data(data[offset : (offset := data.find(b"\n", offset) + 1 or len(data))])
        except httptools.HttpParserError as error:
            raise InputError(f"invalid chunked body: {error}") from error
        self._metadata_bytes = self._metadata_bytes + offset if len(self._body) == previous_body_bytes else 0
        if self._metadata_bytes > MAX_HEAD_BYTES:
            raise InputError(f"a chunk's extensions or the trailers exceed {MAX_HEAD_BYTES} bytes")
        return data[offset:]

    def _finish_chunks(self) -> None:
        self._chunk_parser = None


@lru_cache(maxsize=128)
def _parse_head(data: bytes) -> RequestHead | None:
    """Return None if `data` is the valid start of a head. Most clients repeat a few heads."""
    if len(data) > MAX_HEAD_BYTES or (len(data) > MAX_LINE_BYTES < max(map(len, data.splitlines()))):
        raise InputError(f"the request's head exceeds {MAX_HEAD_BYTES} bytes, or a line exceeds {MAX_LINE_BYTES}")
    if data.count(b"\n") > 1 + _MAX_HEADER_COUNT + data.endswith(_HEAD_END):
        raise InputError(f"the request has more than {_MAX_HEADER_COUNT} headers")
    url, headers, keep_alive_flags = bytearray(), dict[str, str](), list[bool]()

    def add_header(name: bytes, value: bytes) -> None:
        key, text = name.title().decode("latin-1"), value.strip().decode("latin-1")
        headers[key] = f"{headers[key]}, {text}" if key in headers else text

    def finish_head() -> None:
        keep_alive_flags.append(parser.should_keep_alive())

    callbacks = SimpleNamespace(on_url=url.extend, on_header=add_header, on_headers_complete=finish_head)
    parser = httptools.HttpRequestParser(callbacks)
    try:
        with contextlib.suppress(httptools.HttpParserUpgrade):
            parser.feed_data(data)
        if len(keep_alive_flags) != data.endswith(_HEAD_END):
            raise InputError("invalid HTTP request: each line must end with CR and LF")
        if not keep_alive_flags:
            return None
        path = unquote((httptools.parse_url(url).path or b"/").decode("latin-1"))
    except httptools.HttpParserError as error:
        raise InputError(f"invalid HTTP request: {error}") from error
    body_bytes: int | None = int(headers.get("Content-Length", "").lstrip("0") or 0)
    if (encoding := headers.get("Transfer-Encoding")) is not None:
        if encoding.lower() != "chunked" or body_bytes:
            raise InputError(f"Transfer-Encoding is {encoding[:64]!r}; expected 'chunked', without Content-Length")
        body_bytes = None
    expectation = headers.get("Expect", "").lower() if parser.get_http_version() == "1.1" else ""
    return RequestHead(parser.get_method().decode(), path, headers, keep_alive_flags[0], body_bytes, expectation)
