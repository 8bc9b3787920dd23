"""The time that a handover needs for its connections does not grow with the duration of an event loop iteration."""

import asyncio
import contextlib
import os
import socket
import time

import pytest

from cellcascade.telemetry.endpoints import HttpEndpoints
from cellcascade.tower.handover.channel import Channel, Refusal
from tests.telemetry import support
from tests.waiting import wait_until

CONNECTION_COUNT = 160


@pytest.fixture
async def stack():
    with contextlib.ExitStack() as stack:
        yield stack


async def count_busy_iterations(coroutine):
    """Run `coroutine` while other work takes 10 ms in each iteration of the event loop, and return their number."""
    task, iteration_count = asyncio.create_task(coroutine), 0
    while not task.done():
        time.sleep(0.01)
        await asyncio.sleep(0)
        iteration_count += 1
    await task
    return iteration_count


async def test_http_connections_are_released_in_few_iterations(stack):
    endpoints, states = HttpEndpoints(support.create_context(support.build_fleet(), "tower-0-0")), []
    listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    for _ in range(CONNECTION_COUNT):
        stack.enter_context(socket.create_connection(listener.getsockname()))
        endpoints.add_connection(listener.accept()[0])
    release = endpoints.release_connections(lambda state, descriptor: states.append(state))
    assert await count_busy_iterations(release) < CONNECTION_COUNT / 4
    assert len(states) == CONNECTION_COUNT


async def test_native_connections_are_released_in_few_iterations(tower, stack):
    listener, states = tower.service.listener, []
    for _ in range(CONNECTION_COUNT):
        stack.enter_context(socket.socket(socket.AF_UNIX)).connect(str(tower.socket_path))
    await wait_until(lambda: len(listener._connections) == CONNECTION_COUNT)
    release = listener.release_connections(lambda state, descriptor: states.append(state), lambda: True)
    assert await count_busy_iterations(release) < CONNECTION_COUNT / 4
    assert len(states) == CONNECTION_COUNT


async def test_connections_are_received_in_few_iterations(stack):
    sender, receiver = (stack.enter_context(contextlib.closing(Channel(item))) for item in socket.socketpair())
    for _ in range(CONNECTION_COUNT):
        sender.send_message(Refusal(""), sender.socket.fileno())

    async def receive_messages():
        for _ in range(CONNECTION_COUNT):
            os.close((await receiver.receive_message())[1])

    assert await count_busy_iterations(receive_messages()) < CONNECTION_COUNT / 20
