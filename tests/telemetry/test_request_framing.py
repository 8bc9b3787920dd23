import asyncio
from random import Random
from unittest.mock import Mock

import pytest
from aiohttp.http import HttpRequestParser

from cellcascade.errors import InputError
from cellcascade.telemetry.request_framing import MAX_BUFFERED_BYTES, RequestFraming

REQUESTS = [
    b"OPTIONS * HTTP/1.1\r\nX-Content-Length: 7\r\n\r\n",
    b"POST / HTTP/1.1\r\ncontent-LENGTH:\t006 \r\n\r\n\r\n\r\nab",
    b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0A;a=b\r\n\r\n0\r\n\r\nabc\r\n00\r\nName: value\r\n\r\n",
    b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
    b"POST / HTTP/1.1\r\nContent-Length: 0\r\n\r\n",
]


@pytest.mark.parametrize("read_bytes", [1, 3, 1000])
@pytest.mark.parametrize("separator", [b"", b"\r\n", b"\r\n\r\n"])
def test_boundaries_enclose_each_request(read_bytes, separator):
    stream, framing, boundaries = separator.join(REQUESTS), RequestFraming(), []
    for offset in range(0, len(stream), read_bytes):
        boundaries += framing.find_boundaries(stream[offset : offset + read_bytes])
    offsets, start_flags = zip(*boundaries, strict=True)
    assert start_flags == (True, False) * len(REQUESTS)
    assert [stream[start:end] for start, end in zip(offsets[::2], offsets[1::2], strict=True)] == REQUESTS


def draw_request(random):
    def draw_body():
        parts = [b"\r\n", b"\r\n\r\n", b"0", b"a", b"\nContent-Length: 9", b"GET / HTTP/1.1"]
        return b"".join(random.choices(parts, k=random.randint(1, 5)))

    def encode_field(name, value):
        name = random.choice([name, name.lower(), name.upper()])
        return name + b":" + random.choice([b"", b" ", b"\t ", b"  "]) + value + b"\r\n"

    others = [b"X-Content-Length: 3\r\n", b"Via: transfer-encoding: chunked\r\n", b"Expect: 100-continue\r\n"]
    fields, body = [b"Host: tower\r\n", *random.sample(others, random.randint(0, 3))], b""
    if (kind := random.choice(["empty", "length", "chunks"])) == "length":
        body = draw_body()
        fields.append(encode_field(b"Content-Length", b"%0*d" % (random.randint(1, 4), len(body))))
    elif kind == "chunks":
        fields.append(encode_field(b"Transfer-Encoding", random.choice([b"chunked", b"Chunked"])))
        for chunk in [draw_body() for _ in range(random.randint(0, 3))]:
            body += random.choice([b"%x", b"%04X", b"%x;a=0"]) % len(chunk) + b"\r\n" + chunk + b"\r\n"
        body += random.choice([b"0\r\n", b"00;a\r\n", b"0\r\nName: value\r\n"]) + b"\r\n"
    random.shuffle(fields)
    line = random.choice([b"POST /v2", b"GET /", b"OPTIONS *", b"HEAD /"]) + b" HTTP/1.1\r\n"
    return b"\r\n" * random.choice([0, 0, 1, 2]) + line + b"".join(fields) + b"\r\n" + body


@pytest.mark.parametrize("seed", range(10))
async def test_requests_end_where_aiohttp_ends_them(seed):
    random = Random(seed)
    stream = b"".join(draw_request(random) for _ in range(100))
    parser, expected, payload = HttpRequestParser(Mock(), asyncio.get_running_loop(), 1 << 16), [], None
    for index in range(len(stream)):
        for _, body in parser.feed_data(stream[index : index + 1])[0]:
            payload = body
        if payload is not None and payload.is_eof():
            expected.append(index + 1)
            payload = None

    framing, boundaries, offset = RequestFraming(), [], 0
    while offset < len(stream):
        size_bytes = random.choice([1, 2, 5, 50, 4096])
        boundaries += framing.find_boundaries(stream[offset : offset + size_bytes])
        offset += size_bytes

    assert len(expected) == 100
    assert [offset for offset, is_start in boundaries if not is_start] == expected


@pytest.mark.parametrize("prefix", [b"POST /", b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;"])
def test_endless_line_exceeds_the_buffer_limit(prefix):
    with pytest.raises(InputError, match="exceeds"):
        list(RequestFraming().find_boundaries(prefix + b"a" * MAX_BUFFERED_BYTES))


def test_body_is_not_buffered():
    data = b"POST / HTTP/1.1\r\nContent-Length: 99999999\r\n\r\n" + bytes(2 * MAX_BUFFERED_BYTES)
    assert list(RequestFraming().find_boundaries(data)) == [(0, True)]
