import asyncio
from random import Random
from unittest.mock import Mock

import pytest
from aiohttp.http import HttpRequestParser

from cellcascade.errors import InputError
from cellcascade.telemetry.http_parser import MAX_HEAD_BYTES, RequestParser

CHUNKED_HEAD = b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
REQUESTS = [
    b"OPTIONS * HTTP/1.1\r\nX-Content-Length: 7\r\n\r\n",
    b"POST / HTTP/1.1\r\ncontent-LENGTH:\t006 \r\n\r\n\r\n\r\nab",
    b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0A;a=b\r\n\r\n0\r\n\r\nabc\r\n00\r\nName: value\r\n\r\n",
    b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
    b"POST / HTTP/1.1\r\nContent-Length: 0\r\n\r\n",
]


def parse_stream(stream, draw_read_bytes):
    """Return the end offset, the head and the body of each request."""
    parser, requests, offset, is_in_request = RequestParser(), [], 0, False
    while offset < len(stream):
        data = stream[offset : (offset := min(offset + draw_read_bytes(), len(stream)))]
        while data := data if is_in_request else data.lstrip(b"\r\n"):
            head, body, data = parser.parse_request(data)
            if not (is_in_request := head is None):
                requests.append((offset - len(data), head, body))
    return requests


@pytest.mark.parametrize("read_bytes", [1, 3, 1000])
@pytest.mark.parametrize("separator", [b"", b"\r\n", b"\r\n\r\n"])
def test_each_request_ends_at_its_last_byte(read_bytes, separator):
    offsets, _, bodies = zip(*parse_stream(separator.join(REQUESTS), lambda: read_bytes), strict=True)
    assert list(offsets) == [len(separator.join(REQUESTS[: index + 1])) for index in range(len(REQUESTS))]
    assert bodies == (b"", b"\r\n\r\nab", b"\r\n0\r\n\r\nabc", b"", b"")


def draw_request(random):
    def draw_body():
        parts = [b"\r\n", b"\r\n\r\n", b"0", b"a", b"\nContent-Length: 9", b"GET / HTTP/1.1"]
        return b"".join(random.choices(parts, k=random.randint(1, 5)))

    def encode_field(name, value):
        name = random.choice([name, name.lower(), name.upper()])
        return name + b":" + random.choice([b"", b" ", b"\t ", b"  "]) + value + b"\r\n"

    others = [b"X-Content-Length: 3\r\n", b"Via: transfer-encoding: chunked\r\n", b"Expect: 100-continue\r\n"]
    others += [b"Empty:\r\n", b"Blank:  \r\n"]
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
        for message, body in parser.feed_data(stream[index : index + 1])[0]:
            head, payload = message, body
        if payload is not None and payload.is_eof():
            expected.append((index + 1, head.method, head.path, await payload.read()))
            payload = None

    requests = parse_stream(stream, lambda: random.choice([1, 2, 5, 50, 4096]))

    assert len(expected) == 100
    assert [(offset, head.method, head.path, body) for offset, head, body in requests] == expected


def test_endless_head_exceeds_the_buffer_limit():
    with pytest.raises(InputError, match="exceeds"):
        RequestParser().parse_request(b"POST /" + b"a" * MAX_HEAD_BYTES)


@pytest.mark.parametrize(
    ("prefix", "part"), [(b"1;", b"a" * 1024), (b"0\r\n", b"Name: value\r\n" * 80)], ids=["extension", "trailers"]
)
def test_endless_chunk_metadata_exceeds_the_limit(prefix, part):
    parser = RequestParser()
    parser.parse_request(CHUNKED_HEAD + prefix)
    with pytest.raises(InputError, match="exceed"):
        for _ in range(MAX_HEAD_BYTES // len(part) + 2):
            parser.parse_request(part)


def test_limit_of_chunk_metadata_applies_to_each_chunk_and_request():
    stream = CHUNKED_HEAD + b"1\r\na\r\n" * MAX_HEAD_BYTES + b"0\r\n\r\n" + REQUESTS[3] * MAX_HEAD_BYTES
    bodies = [body for _, _, body in parse_stream(stream, lambda: 100)]
    assert bodies == [b"a" * MAX_HEAD_BYTES] + [b""] * MAX_HEAD_BYTES


def test_header_count_is_limited_before_the_head_is_complete():
    data = b"GET / HTTP/1.1\r\n" + b"a:\r\n" * 128
    assert RequestParser().parse_request(data + b"\r\n")[0].path == "/"
    with pytest.raises(InputError, match="more than 128 headers"):
        RequestParser().parse_request(data + b"a:\r\n")


def test_oversized_body_is_refused_before_it_arrives():
    head, body, _ = RequestParser().parse_request(b"POST / HTTP/1.1\r\nContent-Length: 99999999\r\n\r\n")
    assert (head.body_bytes, body) == (99999999, None)
