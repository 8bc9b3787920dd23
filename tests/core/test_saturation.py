"""A site under the calls of a large fleet. The tests count loop iterations, which does not depend on CPU speed."""

import asyncio
import subprocess
import sys
from collections import Counter
from unittest import mock

import pytest

from cellcascade.admin.core_client import CoreClient
from cellcascade.config.fleet import Role
from cellcascade.core.http_server import MAX_HUB_CALLS_PER_ITERATION, CoreHttpServer
from cellcascade.core.store.interface import Record
from cellcascade.core.store.replica import Replica
from cellcascade.generation.operator_messages import CoreStatus
from cellcascade.lab.bench.core import build_fleet
from cellcascade.lab.bench.core_processes import CoreProcesses
from cellcascade.lab.scenario.topology import reserve_address_block
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.link.http.transport import HttpTransport
from cellcascade.link.rpc import Empty, Method, Router
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog

GET_ITERATION = Method("test.iteration.v1", Empty, int, (Role.HUB,))
CALL_COUNT = 40


class IterationCounter:
    index = 0

    async def run(self):
        while True:
            self.index += 1
            await asyncio.sleep(0)


@pytest.fixture
async def iterations():
    counter = IterationCounter()
    task = asyncio.create_task(counter.run())
    yield counter
    task.cancel()


@pytest.fixture
def core(tmp_path):
    with reserve_address_block() as block:
        yield CoreProcesses(tmp_path, build_fleet(1, block))


def create_context(core):
    return NodeContext("core-a", core.fleet, VirtualDisk(), EventLog("core-a", lambda event: None))


async def test_callers_that_share_a_quorum_read_resume_together(core, iterations):
    store = mock.Mock(read_record=mock.AsyncMock(return_value=Record()))
    replica = Replica(create_context(core), mock.Mock(), Router(), store, core.load_credentials().keyring)

    async def read_snapshot():
        await replica.read_snapshot()
        return iterations.index

    indices = await asyncio.gather(*(read_snapshot() for _ in range(CALL_COUNT)))
    assert store.read_record.await_count == 1
    assert max(indices) - min(indices) <= 1


async def test_site_starts_few_hub_calls_per_iteration_but_more_than_it_accepts_connections(core, iterations):
    async def get_iteration(peer, request):
        return iterations.index

    async def wait_for_all_calls(peer):
        await barrier.wait()
        await CoreHttpServer.wait_for_admission(http_server, peer)

    router, barrier = Router(), asyncio.Barrier(CALL_COUNT)
    router.add_handler(GET_ITERATION, get_iteration)
    http_server = CoreHttpServer(create_context(core), core.load_credentials("core-a"), router)
    http_server.wait_for_admission = wait_for_all_calls
    server = asyncio.create_task(http_server.run())
    await asyncio.sleep(0.1)
    async with HttpTransport.for_operator(core.fleet, core.load_credentials("hub-0-a")) as transport:
        calls = [transport.call_method("core-a", GET_ITERATION, Empty(), 30) for _ in range(CALL_COUNT)]
        indices = await asyncio.gather(*calls)
    server.cancel()
    await asyncio.wait([server])
    assert max(Counter(indices).values()) <= MAX_HUB_CALLS_PER_ITERATION <= CALL_COUNT / 5
    assert max(indices) - min(indices) <= CALL_COUNT / 3


async def test_status_and_later_calls_do_not_wait_for_a_dead_site(core):
    expected = CoreStatus("core-b", None, False, 0, None, [], None, None)

    async def call_method(site_id, *arguments):
        return expected if site_id == "core-b" else await asyncio.Future()

    client = CoreClient(core.fleet, mock.Mock(call_method=call_method))
    async with asyncio.timeout(10):
        assert await client.get_status() == expected
        assert await client.call_leader(GET_ITERATION, Empty()) == expected


def test_status_imports_no_other_command():
    code = "import sys; from cellcascade.cli.app import create_app; create_app({}, 'status'); print(*sys.modules)"
    modules = set(subprocess.check_output([sys.executable, "-c", code], text=True).split())
    assert "cellcascade.cli.status" in modules
    assert not modules & {"cellcascade.cli.lab", "cellcascade.admin.deployment", "rich.console", "tomlkit"}
