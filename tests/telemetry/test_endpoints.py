import asyncio
import contextlib
import gzip
import re
import socket

import pytest
from prometheus_client.parser import text_string_to_metric_families

from cellcascade.telemetry import endpoints
from cellcascade.telemetry.endpoints import HttpEndpoints, Route
from cellcascade.telemetry.http_connection import Response
from cellcascade.telemetry.http_parser import MAX_REQUEST_BYTES
from tests.telemetry.support import (
    build_fleet,
    create_context,
    find_free_port,
    is_listening,
    run_components,
    run_listener,
)
from tests.waiting import wait_until

HEAD = b"POST /echo HTTP/1.1\r\nHost: tower\r\nConnection: close\r\n"
ECHO_REQUEST = HEAD + b"Content-Length: 5\r\n\r\nfirst"
LATER_REQUEST = ECHO_REQUEST.replace(b"close", b"keep-alive").replace(b"/echo", b"/later")
COMPRESSED = gzip.compress(bytes(2 * MAX_REQUEST_BYTES))


def echo_body(request):
    return Response(request.get_body())


async def echo_body_later(request):
    await asyncio.sleep(0.002)
    return echo_body(request)


@pytest.fixture
async def port():
    port = find_free_port()
    context = create_context(build_fleet(http_port=port), "tower-0-0")
    context.metrics.update({"generation": 3, "fallbacks_total:timeout": 2, 'fallbacks_total:a"\\\n': 1})
    context.conditions["disk_full"] = "no space"
    routes = [Route("POST", "/echo", echo_body), Route("POST", "/later", echo_body_later)]
    async with run_listener(HttpEndpoints(context, routes), port):
        yield port


async def exchange_bytes(port, data):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with contextlib.closing(writer):
        writer.write(data)
        head = await reader.readuntil(b"\r\n\r\n")
        return head + await reader.readexactly(int(re.search(rb"Content-Length: (\d+)", head)[1]))


@pytest.mark.parametrize("segment_bytes", [1, 7, 1000])
async def test_pipelined_and_chunked_requests_are_answered_in_order(port, segment_bytes):
    chunked = HEAD + b"Transfer-Encoding: chunked\r\n\r\n3\r\nsec\r\n3\r\nond\r\n0\r\n\r\n"
    stream = ECHO_REQUEST.replace(b"close", b"keep-alive") + chunked
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with contextlib.closing(writer):
        for offset in range(0, len(stream), segment_bytes):
            writer.write(stream[offset : offset + segment_bytes])
            await asyncio.sleep(0)
        assert re.findall(rb"first|second", await asyncio.wait_for(reader.read(), 20)) == [b"first", b"second"]


@pytest.mark.parametrize(
    ("data", "statuses"),
    [
        (b"", []),
        (LATER_REQUEST[:-1], []),
        (LATER_REQUEST, [200]),
        (LATER_REQUEST * 100, [200] * 100),
        (LATER_REQUEST + LATER_REQUEST[:-1], [200]),
        (LATER_REQUEST + b"OPTIONS * HTTP/1.1\r\nHost: tower\r\n\r\n", [200, 404]),
        (LATER_REQUEST + b"GET / HTTP/1.1\r\nHost: tower\r\nExpect: unknown\r\n\r\n", [200, 417]),
    ],
    ids=["nothing", "incomplete", "one", "pipelined", "incomplete_last", "asterisk", "expectation"],
)
async def test_half_closed_connection_gets_its_responses_and_is_then_closed(port, data, statuses):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with contextlib.closing(writer):
        writer.write(data)
        writer.write_eof()
        responses = await asyncio.wait_for(reader.read(), 20)
    assert [int(status) for status in re.findall(rb"HTTP/1.1 (\d+)", responses)] == statuses


async def test_client_that_expects_continue_gets_it_before_the_body(port):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with contextlib.closing(writer):
        writer.write(HEAD + b"Expect: 100-continue\r\nContent-Length: 5\r\n\r\n")
        assert await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 20) == b"HTTP/1.1 100 Continue\r\n\r\n"
        writer.write(b"first")
        assert (await asyncio.wait_for(reader.read(), 20)).endswith(b"first")


async def test_offer_to_upgrade_to_http2_is_ignored(port):
    request = ECHO_REQUEST.replace(b"close", b"Upgrade\r\nUpgrade: h2c")
    assert (await exchange_bytes(port, request)).endswith(b"\r\n\r\nfirst")


@pytest.mark.parametrize("is_pipelined", [False, True])
async def test_request_after_an_upgrade_offer_with_a_body_is_answered(port, is_pipelined):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with contextlib.closing(writer):
        writer.write(ECHO_REQUEST.replace(b"close", b"Upgrade\r\nUpgrade: h2c") + ECHO_REQUEST * is_pipelined)
        await reader.readuntil(b"first")
        writer.write(ECHO_REQUEST * (not is_pipelined))
        assert (await asyncio.wait_for(reader.read(), 20)).endswith(b"first")


async def test_idle_connections_do_not_lock_out_clients(port, monkeypatch):
    monkeypatch.setattr(endpoints, "MAX_CONNECTION_COUNT", 4)
    connections = [await asyncio.open_connection("127.0.0.1", port) for _ in range(10)]
    assert (await exchange_bytes(port, ECHO_REQUEST)).endswith(b"first")
    assert await asyncio.wait_for(connections[0][0].read(), 20) == b""
    for _, writer in connections:
        writer.close()


@pytest.mark.parametrize(
    ("data", "status"),
    [
        (b"\x16\x03\x01", 400),
        (HEAD + b"Origin: http://localhost\r\n\r\n", 403),
        (b"GET /%ff%00 HTTP/1.1\r\nHost: tower\r\n\r\n", 404),
        (HEAD + b"Content-Length: 99999999\r\n\r\n" + bytes(2 * MAX_REQUEST_BYTES), 413),
        (HEAD + b"Content-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%s" % (len(COMPRESSED), COMPRESSED), 413),
        (HEAD + b"Content-Encoding: gzip\r\nContent-Length: 5\r\n\r\nfirst", 400),
        (HEAD + b"Name: " + b"a" * 20_000, 400),
        (HEAD + b"Name: value\r\n" * 4000, 400),
        (b"GET /metrics HTTP/1.1\nHost: tower\n\n", 400),
        (HEAD + b"Content-Length: 5\r\nContent-Length: 6\r\n\r\nfirst", 400),
        (HEAD + b"Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", 400),
        (HEAD + b"Transfer-Encoding: gzip\r\n\r\n", 400),
        (HEAD + b"Transfer-Encoding: chunked\r\n\r\nx\r\n", 400),
        (HEAD + b"Transfer-Encoding: chunked\r\n\r\n" + b"10000\r\n%b\r\n" % bytes(1 << 16) * 17, 413),
        (HEAD + b"Expect: 100-continue\r\nContent-Length: 99999999\r\n\r\n", 413),
    ],
    ids=[
        "tls",
        "origin",
        "path",
        "body",
        "expanded_body",
        "corrupt_body",
        "header",
        "head",
        "line_feed",
        "two_lengths",
        "length_and_chunks",
        "transfer_encoding",
        "chunk_size",
        "chunks",
        "announced_body",
    ],
)
async def test_invalid_request_gets_an_error_and_the_listener_continues(port, data, status):
    assert (await exchange_bytes(port, data)).split()[1] == b"%d" % status
    assert (await exchange_bytes(port, ECHO_REQUEST)).endswith(b"first")


@pytest.fixture
def short_idle_timeout(monkeypatch):
    monkeypatch.setattr(endpoints, "IDLE_TIMEOUT_S", 0.05)


async def test_incomplete_request_is_closed_after_the_idle_timeout(short_idle_timeout, port):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with contextlib.closing(writer), contextlib.suppress(ConnectionResetError):
        writer.write(ECHO_REQUEST[:-1])
        assert await asyncio.wait_for(reader.read(), 20) == b""


async def test_port_in_use_is_logged_and_retried(monkeypatch):
    monkeypatch.setattr(endpoints, "BIND_RETRY_INTERVAL_S", 0.01)
    events, other_server = [], socket.create_server(("127.0.0.1", 0))
    port = other_server.getsockname()[1]
    async with run_components(HttpEndpoints(create_context(build_fleet(http_port=port), "core-a", events.append))):
        await wait_until(lambda: events)
        other_server.close()
        await wait_until(lambda: is_listening(port))
    assert events[0]["event"] == "http_listen_failed"


async def test_prometheus_parser_reads_the_metrics(port):
    body = (await exchange_bytes(port, b"GET /metrics HTTP/1.0\r\n\r\n")).partition(b"\r\n\r\n")[2]
    samples = [
        (family.type, *sample[:3])
        for family in text_string_to_metric_families(body.decode())
        for sample in family.samples
    ]
    assert ("gauge", "cellcascade_tower_generation", {}, 3) in samples
    assert ("counter", "cellcascade_tower_fallbacks_total", {"reason": "timeout"}, 2) in samples
    assert ("counter", "cellcascade_tower_fallbacks_total", {"reason": 'a"\\\n'}, 1) in samples
    assert ("gauge", "cellcascade_tower_condition", {"condition": "disk_full"}, 1) in samples


async def test_response_to_head_has_a_length_but_no_body(port):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with contextlib.closing(writer):
        writer.write(b"HEAD /metrics HTTP/1.1\r\nHost: tower\r\n\r\n" + ECHO_REQUEST)
        first_head, second_head, body = (await asyncio.wait_for(reader.read(), 20)).split(b"\r\n\r\n")
    assert re.search(rb"Content-Length: [1-9]", first_head) and (second_head[:12], body) == (b"HTTP/1.1 200", b"first")


async def test_closed_connections_do_not_evict_an_open_one(port, monkeypatch):
    monkeypatch.setattr(endpoints, "MAX_CONNECTION_COUNT", 8)
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    for _ in range(30):
        await exchange_bytes(port, ECHO_REQUEST)

    writer.write(ECHO_REQUEST)

    assert (await asyncio.wait_for(reader.read(), 20)).endswith(b"first")
    writer.close()


@pytest.mark.parametrize(
    ("parts", "suffix", "expected"),
    [
        ([b"fir", b"", b"st"], b"", rb" 200 .*\nfirst$"),
        ([b"first"], b"garbage", b" 400 .*not gzip"),
        ([b""] * 129, b"", b" 400 .*128 gzip members"),
        ([bytes(MAX_REQUEST_BYTES), b"x"], b"", b" 413 "),
    ],
    ids=["members", "garbage", "many", "large"],
)
async def test_gzip_body_is_the_content_of_all_its_members(port, parts, suffix, expected):
    body = b"".join(map(gzip.compress, parts)) + suffix
    request = HEAD + b"Content-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)
    assert re.search(expected, await exchange_bytes(port, request), re.DOTALL)


async def test_successor_binds_a_port_as_soon_as_its_predecessor_frees_it(monkeypatch):
    monkeypatch.setattr(endpoints, "BIND_RETRY_INTERVAL_S", 1000)
    events, old_listener = [], socket.create_server(("127.0.0.1", 0))
    port = old_listener.getsockname()[1]
    successor = HttpEndpoints(create_context(build_fleet(http_port=port), "core-a", events.append))
    successor.adopt_listener(old_listener.dup(), endpoints.HttpListenerState("another-host", port))
    async with run_components(successor):
        await asyncio.sleep(0.02)
        old_listener.close()
        await wait_until(lambda: is_listening(port))
    assert not events


@pytest.mark.parametrize("pipelined_count", [0, 30])
async def test_exported_connection_keeps_its_unsent_response_and_pipelined_requests(pipelined_count):
    port, body = find_free_port(), bytes(range(256)) * (64 << 10)
    context, has_responded = create_context(build_fleet(http_port=port), "tower-0-0"), asyncio.Event()
    predecessor = HttpEndpoints(context, [Route("POST", "/echo", lambda _: has_responded.set() or Response(body))])
    successor = HttpEndpoints(context, [Route("POST", "/echo", echo_body)])

    def adopt_connection(state, descriptor):
        (adopted := socket.socket(fileno=socket.dup(descriptor))).setblocking(False)
        successor.add_connection(adopted).restore_state(state)

    async with run_listener(predecessor, port):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(pipelined_count * ECHO_REQUEST.replace(b"close", b"keep-alive") + ECHO_REQUEST)
        await has_responded.wait()
        await asyncio.wait_for(predecessor.release_connections(adopt_connection), 20)
    async with run_components(successor):
        data = (await reader.read()).partition(b"\r\n\r\n")[2]
    writer.close()
    assert re.split(rb"HTTP/1.1 200 .*?\r\n\r\n", data, flags=re.DOTALL) == [body, *[b"first"] * pipelined_count]
