import pytest

from cellcascade.telemetry.request_framing import RequestFraming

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
