"""Each request of an HTTP connection has its own age. The kernel's receive age is 0, and the clock is frozen."""

import asyncio
import contextlib
import json
import re
import socket
from types import SimpleNamespace

import pytest

from cellcascade.telemetry import http_connection
from tests.cascade import draw_features
from tests.waiting import wait_until


def encode_request(size_bytes=1000):
    row = draw_features(1)
    body = json.dumps({"inputs": [{"name": "features", "datatype": "FP32", "shape": row.shape, "data": row.tolist()}]})
    head = "POST /v2/models/handoff/infer HTTP/1.1\r\nHost: tower\r\nContent-Length: {:05}\r\n\r\n"
    body = body.ljust(size_bytes - len(head.format(0)))
    return (head.format(len(body)) + body).encode()


@pytest.fixture
async def connection(tower, address, monkeypatch):
    async def read_sources(response_count):
        sources = []
        for _ in range(response_count):
            size_bytes = int(re.search(rb"Content-Length: (\d+)", await reader.readuntil(b"\r\n\r\n"))[1])
            match = re.search(rb'"(local|local_fallback)"', await reader.readexactly(size_bytes))
            sources.append(match and match[1].decode())
        return sources

    await tower.activate_generation(1, threshold=0)
    monkeypatch.setattr(http_connection, "_TCP_INFO", SimpleNamespace(size=56, unpack=lambda _: (0,)))
    reader, writer = await asyncio.open_connection(*address.split(":"))
    with contextlib.closing(writer):
        writer.write(encode_request())
        assert await read_sources(1) == ["local"]
        yield SimpleNamespace(write=writer.write, write_eof=writer.write_eof, read_sources=read_sources)


@pytest.mark.parametrize("size_bytes", [1000, 4096, 20_000])
@pytest.mark.parametrize("suffix", [b"\r\n", b"POST", encode_request()], ids=["empty_line", "part", "request"])
async def test_later_bytes_do_not_hide_the_age_of_a_request(tower, connection, size_bytes, suffix):
    connection.write(encode_request(size_bytes))
    tower.now_ns += 300_000_000
    connection.write(suffix)
    assert await connection.read_sources(1) == ["local_fallback"]


async def test_request_beyond_a_full_read_keeps_the_time_at_which_the_socket_was_empty(tower, connection, monkeypatch):
    recv = socket.socket.recv

    def receive_before_stall(sock, size_bytes):
        if len(data := recv(sock, size_bytes)) == http_connection._READ_BYTES:
            connection.write(encode_request())
            tower.now_ns += 300_000_000
            connection.write(b"\r\n")
        return data

    monkeypatch.setattr(socket.socket, "recv", receive_before_stall)
    connection.write(encode_request(http_connection._READ_BYTES))
    assert await connection.read_sources(2) == ["local_fallback"] * 2


async def test_request_that_starts_in_the_read_of_its_predecessor_keeps_that_time(tower, connection):
    request = encode_request()
    connection.write(request + request[:20])
    assert await connection.read_sources(1) == ["local"]
    tower.now_ns += 300_000_000
    connection.write(request[20:])
    assert await connection.read_sources(1) == ["local_fallback"]


async def test_client_that_closes_its_sending_side_gets_its_decision_without_the_idle_time(tower, connection):
    tower.now_ns += 10**9
    connection.write(encode_request()[:100])
    connection.write(encode_request()[100:])
    connection.write_eof()
    assert await connection.read_sources(1) == ["local"]


async def test_idle_time_is_no_age_of_requests_in_one_segment(tower, connection):
    tower.now_ns += 10**9
    connection.write(encode_request() * 3)
    assert await connection.read_sources(3) == ["local"] * 3


async def test_idle_time_is_no_age_of_requests_in_several_segments_after_the_first_such_read(tower, connection):
    async def send_requests():
        for _ in range(3):
            connection.write(encode_request())
        return await connection.read_sources(3)

    tower.now_ns += 10**9
    await send_requests()
    tower.now_ns += 10**9
    await wait_until(lambda: tower.service.arrival_clock.get_read_bound_ns() == tower.now_ns)
    assert await send_requests() == ["local"] * 3


@pytest.mark.parametrize(
    ("data", "response_count"),
    [
        (b"\r\n", 0),
        (b"OPTIONS * HTTP/1.1\r\nHost: tower\r\n\r\n", 1),
        (b"GET /v2 HTTP/1.1\r\nHost: tower\r\nExpect: unknown\r\n\r\n", 1),
        (b"POST /v2 HTTP/1.1\r\nHost: tower\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n\r\n\r\n0\r\n\r\n", 1),
        (encode_request(8192), 1),
    ],
    ids=["empty_line", "asterisk", "expectation", "chunks", "whole_slices"],
)
async def test_earlier_bytes_are_no_age_of_the_next_requests(tower, connection, data, response_count):
    connection.write(data)
    await connection.read_sources(response_count)
    await asyncio.sleep(0.01)
    for _ in range(2):
        tower.now_ns += 10**9
        connection.write(encode_request())
        assert await connection.read_sources(1) == ["local"]
