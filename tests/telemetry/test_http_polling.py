"""A busy listener reads its connections at ticks, unless that would slow a client. The tests run the ticks."""

import asyncio
import contextlib
import socket
from types import SimpleNamespace

import pytest

from cellcascade.telemetry import http_connection
from cellcascade.telemetry.endpoints import HttpEndpoints, Route
from cellcascade.telemetry.http_connection import Response
from tests.telemetry.support import build_fleet, create_context, find_free_port, run_listener
from tests.waiting import wait_until

REQUEST = b"POST / HTTP/1.1\r\nContent-Length: 1\r\n\r\na"
CONNECTION_COUNT = 6


class Listener:
    def __init__(self):
        self.now_ns, self.polls, self.requests, self.clients = 10**12, [], [], []

    async def exchange_requests(self, client_count, message=REQUEST):
        """Send `message` on each of the first connections, answer all at once, and return the requests."""
        for client in self.clients[:client_count]:
            client.sendall(message)
        if self.polls:
            self.polls.pop()()
        while len(self.requests) < client_count:
            assert not self.polls, "a request waits for a second tick"
            await asyncio.sleep(0)
        requests, self.requests[:] = self.requests.copy(), []
        for request in requests:
            request.send_response(Response(b""))
        for client in self.clients[:client_count]:
            assert client.recv(1000).startswith(b"HTTP/1.1 200")
        return requests

    async def start_polling(self):
        for _ in range(30):
            await self.exchange_requests(4)
        assert self.polls


@pytest.fixture
async def listener():
    port, listener = find_free_port(), Listener()
    endpoints = HttpEndpoints(
        create_context(build_fleet(http_port=port), "tower-0-0"),
        [Route("POST", "/", listener.requests.append)],
        get_time_ns=lambda: listener.now_ns,
        schedule_poll=listener.polls.append,
    )
    async with run_listener(endpoints, port):
        with contextlib.ExitStack() as stack:
            for _ in range(CONNECTION_COUNT):
                listener.clients.append(
                    client := stack.enter_context(socket.create_connection(("127.0.0.1", port), 20))
                )
                client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await listener.exchange_requests(CONNECTION_COUNT)
            await wait_until(lambda: len(endpoints._connections) == CONNECTION_COUNT)
            yield listener


@pytest.mark.parametrize("client_count", [1, CONNECTION_COUNT], ids=["sequential", "exhausted_pool"])
async def test_client_that_waits_for_its_responses_never_waits_for_a_tick(listener, client_count):
    for _ in range(200):
        await listener.exchange_requests(client_count)
        assert not listener.polls


async def test_overlapping_requests_are_read_only_at_a_tick(listener):
    await listener.start_polling()
    listener.clients[0].sendall(REQUEST)
    await asyncio.sleep(0.02)
    assert not listener.requests
    listener.polls.pop()()
    assert len(listener.requests) == 1


@pytest.mark.parametrize(("client_count", "tick_count"), [(0, 8), (1, 16), (CONNECTION_COUNT, 1)])
async def test_polling_ends_with_few_requests_or_without_an_idle_connection(listener, client_count, tick_count):
    await listener.start_polling()
    for _ in range(tick_count):
        await listener.exchange_requests(client_count)
    assert not listener.polls and await listener.exchange_requests(1)


async def test_large_request_waits_for_at_most_one_tick(listener):
    await listener.start_polling()
    message = b"POST / HTTP/1.1\r\nContent-Length: 50000\r\n\r\n" + bytes(50_000)
    assert len((await listener.exchange_requests(1, message))[0].get_body()) == 50_000


@pytest.mark.parametrize(("kernel_age_ms", "expected_age_ms"), [(1, 1), (8, 5)])
async def test_polled_request_has_the_kernel_time_but_is_no_older_than_the_previous_tick(
    listener, monkeypatch, kernel_age_ms, expected_age_ms
):
    listener.now_ns += 10**9
    await listener.start_polling()
    monkeypatch.setattr(http_connection, "_TCP_INFO", SimpleNamespace(size=56, unpack=lambda _: (kernel_age_ms,)))
    listener.now_ns += 5_000_000
    requests = await listener.exchange_requests(CONNECTION_COUNT)
    assert {listener.now_ns - request.arrival_ns for request in requests} == {expected_age_ms * 10**6}
