"""A site under the calls of a large fleet. The tests count loop iterations, which does not depend on CPU speed."""

import asyncio
import contextlib
import subprocess
import sys
from collections import Counter
from functools import partial
from unittest import mock

import msgspec
import pytest

from cellcascade.admin.core_client import CALL_TIMEOUT_S, CoreClient
from cellcascade.config.fleet import Role
from cellcascade.core.http_server import MAX_HUB_CALLS_PER_ITERATION, CoreHttpServer
from cellcascade.core.quorum.client import CALL_TIMEOUT_S as QUORUM_CALL_TIMEOUT_S
from cellcascade.core.quorum.client import MAX_STARTING_CALL_COUNT, QuorumClient
from cellcascade.core.store.interface import Record
from cellcascade.core.store.replica import ConflictError, Replica
from cellcascade.generation.messages import POLL_CORE, WATCH_CORE
from cellcascade.generation.operator_messages import GET_STATUS, ROLL_BACK, CoreStatus
from cellcascade.generation.quorum import Answer, StoreRequest
from cellcascade.generation.registry_messages import READ_REGISTRY, RegistryStatus
from cellcascade.hub.generations.registry_client import RegistryClient
from cellcascade.hub.generations.state import HubGenerationState
from cellcascade.lab.bench.core import build_fleet
from cellcascade.lab.bench.core_processes import CoreProcesses
from cellcascade.lab.scenario.topology import reserve_address_block
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.http.transport import HttpTransport
from cellcascade.link.rpc import Empty, Method, Peer, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.storage.watermarked_file import Freshness
from cellcascade.telemetry.messages import REPORT_HUB
from tests.core.support import SITE_IDS, build_pair
from tests.core.virtual_core import run_on_core
from tests.telemetry.support import run_components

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

    async def wait_for_all_calls(peer, method_name):
        await barrier.wait()
        await CoreHttpServer.wait_for_admission(http_server, peer, method_name)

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


@pytest.mark.parametrize("method", [REPORT_HUB, WATCH_CORE], ids=lambda method: method.name)
async def test_polls_queue_neither_behind_other_calls_nor_behind_each_other(core, method):
    server, peer = CoreHttpServer(create_context(core), core.load_credentials("core-a"), Router()), Peer("m", Role.HUB)
    reports = [asyncio.create_task(server.wait_for_admission(peer, method.name)) for _ in range(CALL_COUNT)]
    await asyncio.gather(*(server.wait_for_admission(peer, POLL_CORE.name) for _ in range(CALL_COUNT)))
    assert sum(report.done() for report in reports) <= 2 * MAX_HUB_CALLS_PER_ITERATION
    await asyncio.gather(*reports)


def test_repeated_rollback_calls_pause_reports_only_part_of_the_time_and_never_pause_polls():
    async def list_waits():
        context = NodeContext("core-a", build_fleet(100, 1), VirtualDisk(), mock.Mock())
        server, loop = CoreHttpServer(context, mock.Mock(), Router()), asyncio.get_running_loop()
        waits_s = {POLL_CORE.name: [], REPORT_HUB.name: []}
        for _ in range(10):
            await server.wait_for_admission(Peer("admin", Role.OPERATOR), ROLL_BACK.name)
            for name, times_s in waits_s.items():
                start_s = loop.time()
                await server.wait_for_admission(Peer("hub-0-a", Role.HUB), name)
                times_s.append(round(loop.time() - start_s))
            await asyncio.sleep(0.9)
        assert list(waits_s.values()) == [[0] * 10, [2, 0, 0, 0, 0] * 2]

    VirtualLoop(0).run_coroutine(list_waits())


@run_on_core()
async def test_publish_succeeds_on_sites_that_need_longer_than_a_call_timeout(core):
    for site_id in SITE_IDS:
        core.nodes[site_id].router.add_guard(GET_STATUS, lambda: asyncio.sleep(1.5 * CALL_TIMEOUT_S))

    assert await core.client.publish_models(build_pair(1), skip_canary=True) == 2


@run_on_core()
async def test_slow_rollback_is_not_overtaken_by_other_commits_of_its_site(core):
    await core.client.publish_models(build_pair(1), skip_canary=True)
    replica = core.services[await core.get_leader_id()].replica
    read_samples = replica.read_samples

    async def read_slowly(base):
        await asyncio.sleep(1)
        return await read_samples(base)

    async def commit_repeatedly():
        while True:
            await asyncio.sleep(0.3)
            with contextlib.suppress(ConflictError):
                await replica.commit_state(replica.snapshot, replica.snapshot.state)

    replica.read_samples = read_slowly
    core.nodes[await core.get_leader_id()].process.spawn_task(commit_repeatedly())
    async with asyncio.timeout(10):
        assert await core.client.roll_back(1) == 3


def test_slow_registry_read_is_neither_repeated_on_other_routes_nor_cancelled():
    fleet, calls = build_fleet(1, 1), []

    async def send_request(site_id, name, *arguments):
        calls.append(name)
        await asyncio.sleep(1.5)
        calls.append("answered")
        return msgspec.msgpack.encode(RegistryStatus())

    async def read_registry():
        transport = mock.Mock(chunk_bytes=1, send_request=send_request)
        transport.call_method = partial(Transport.call_method, transport)
        state = HubGenerationState("hub-0-a", mock.Mock())
        client = RegistryClient(NodeContext("hub-0-a", fleet, VirtualDisk(), mock.Mock()), transport, state)
        async with run_components(client):
            await asyncio.sleep(5)
            assert calls == [READ_REGISTRY.name, "answered"]
            await client.refresh_status(hold_s=1)  # A tower waits, so each route is tried.
            await asyncio.sleep(5)
        assert calls.count("answered") == 5

    VirtualLoop(0).run_coroutine(read_registry())


@pytest.mark.parametrize("silent_hub_count", [0, 40])
def test_quorum_write_starts_few_calls_at_once_and_passes_silent_machines(silent_hub_count):
    fleet, start_times_s = build_fleet(100, 1), []
    silent_ids = {machine.id for hub in fleet.hubs[:silent_hub_count] for machine in hub.machines}

    async def call_method(machine_id, method, request, timeout_s):
        start_times_s.append(asyncio.get_running_loop().time())
        await asyncio.sleep(60 if machine_id in silent_ids else 0.02)
        return Answer(request.records, 1, Freshness.CURRENT)

    async def store_records():
        context = NodeContext("core-a", fleet, VirtualDisk(), mock.Mock())
        client = QuorumClient(context, mock.Mock(call_method=call_method), Router(), lambda: True)
        async with run_components(client), asyncio.timeout(2 * QUORUM_CALL_TIMEOUT_S):
            await asyncio.sleep(0)
            hub_sets = (tuple(fleet.hubs_by_id),)
            await client.store_records(StoreRequest(), lambda coverage: coverage.can_write(hub_sets), {})

    VirtualLoop(0).run_coroutine(store_records())
    assert max(Counter(round(time_s, 2) for time_s in start_times_s).values()) <= MAX_STARTING_CALL_COUNT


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
