"""A site under the calls of a large fleet. The tests count loop iterations, which does not depend on CPU speed."""

import asyncio
import contextlib
import math
import socket
import ssl
import struct
import subprocess
import sys
from collections import Counter
from functools import partial
from unittest import mock

import msgspec
import psutil
import pytest
import uvloop

from cellcascade.admin.core_client import CALL_TIMEOUT_S, CoreClient
from cellcascade.config.fleet import Role
from cellcascade.core import admission_queue, channel_keeper
from cellcascade.core.admission_queue import SLICE_S, AdmissionQueue
from cellcascade.core.http_server import CoreHttpServer
from cellcascade.core.quorum.client import CALL_TIMEOUT_S as QUORUM_CALL_TIMEOUT_S
from cellcascade.core.quorum.client import MAX_STARTING_CALL_COUNT, QuorumClient
from cellcascade.core.store.interface import Record
from cellcascade.core.store.replica import ConflictError, Replica
from cellcascade.delta.messages import OFFER_BATCH
from cellcascade.generation.messages import POLL_CORE, WATCH_CORE
from cellcascade.generation.operator_messages import GET_STATUS, ROLL_BACK, CoreStatus
from cellcascade.generation.quorum import STORE_RECORDS, Answer, StoreRequest
from cellcascade.generation.registry_messages import READ_REGISTRY, RegistryStatus
from cellcascade.generation.waiting import cancel_tasks
from cellcascade.hub.generations.registry_client import RegistryClient
from cellcascade.hub.generations.state import HubGenerationState
from cellcascade.lab.bench.core import build_fleet
from cellcascade.lab.bench.core_processes import CoreProcesses
from cellcascade.lab.scenario.topology import reserve_address_block
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.http import channel
from cellcascade.link.http import server as server_module
from cellcascade.link.http import transport as transport_module
from cellcascade.link.http.transport import HttpTransport
from cellcascade.link.identity.credentials import format_server_name
from cellcascade.link.relay import RELAY_CALL
from cellcascade.link.rpc import Empty, Method, Peer, RetryLaterError, Router, Transport, UnreachableError
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.storage.watermarked_file import Freshness
from cellcascade.telemetry.messages import REPORT_HUB
from tests.core.support import SITE_IDS, build_pair
from tests.core.virtual_core import run_on_core
from tests.telemetry.support import run_components
from tests.waiting import wait_until

GET_ITERATION = Method("test.iteration.v1", Empty, int, (Role.HUB,))
PING = Method("test.ping.v1", Empty, Empty, (Role.HUB, Role.CORE, Role.OPERATOR))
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
def clock(monkeypatch):
    """The admission queue's clock. It advances only by the durations that a test assigns to calls."""
    clock = mock.Mock(now_s=1.0, perf_counter=lambda: clock.now_s)
    monkeypatch.setattr(admission_queue, "time", clock)
    return clock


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


@pytest.mark.parametrize(("duration_s", "expected_count"), [(SLICE_S / 7.5, 8), (SLICE_S / 1.5, 2), (10 * SLICE_S, 1)])
async def test_hub_calls_get_one_slice_of_each_iteration(core, iterations, clock, duration_s, expected_count):
    async def get_iteration(peer, request):
        clock.now_s += duration_s
        return iterations.index

    async def wait_for_all_calls(peer, method_name):
        await barrier.wait()
        await CoreHttpServer.wait_for_admission(http_server, peer, method_name)

    router, barrier = Router(), asyncio.Barrier(CALL_COUNT)
    router.add_handler(GET_ITERATION, get_iteration)
    http_server = CoreHttpServer(create_context(core), core.load_credentials("core-a"), router)
    http_server.wait_for_admission = wait_for_all_calls
    transport = HttpTransport.for_operator(core.fleet, core.load_credentials("hub-0-a"))
    async with run_components(http_server), transport:
        await asyncio.sleep(0.1)
        calls = [transport.call_method("core-a", GET_ITERATION, Empty(), 30) for _ in range(CALL_COUNT)]
        indices = await asyncio.gather(*calls)
    assert max(Counter(indices).values()) == expected_count
    assert max(indices) - min(indices) <= CALL_COUNT / expected_count + 3


@pytest.mark.parametrize("method", [REPORT_HUB, OFFER_BATCH, WATCH_CORE], ids=lambda method: method.name)
async def test_polls_overtake_other_calls_without_starving_them(core, clock, method):
    server, names = CoreHttpServer(create_context(core), core.load_credentials("core-a"), Router()), []

    async def run_call(name):
        await server.wait_for_admission(Peer("hub-0-a", Role.HUB), name)
        clock.now_s += SLICE_S / 3.5
        names.append(name)

    await asyncio.gather(*map(run_call, [method.name] * CALL_COUNT + [POLL_CORE.name] * CALL_COUNT))
    other_count = names[: len(names) - names[::-1].index(POLL_CORE.name)].count(method.name)
    assert 6 <= other_count <= 5 + CALL_COUNT / (2 if method is REPORT_HUB else 8)


async def test_cancelled_callers_do_not_stall_the_queue(clock):
    queue = AdmissionQueue()
    await queue.wait_for_turn("calls", 1)
    queue.end_slice()
    clock.now_s += 1
    calls = [asyncio.create_task(queue.wait_for_turn("calls", 1)) for _ in range(CALL_COUNT)]
    for call in calls[:-1]:
        queue.end_slice()
        call.cancel()
        await asyncio.sleep(0)
    await asyncio.wait_for(calls[-1], 10)
    clock.now_s += 1
    assert queue.get_delay_s("calls") == 0


async def test_handshakes_that_time_out_do_not_use_up_the_share_of_later_ones(core, clock, monkeypatch):
    async def send_reports():
        while True:
            await server.wait_for_admission(Peer("hub-0-a", Role.HUB), REPORT_HUB.name)
            clock.now_s += 10 * SLICE_S
            names.append("reports")

    async def run_handshake():
        with contextlib.suppress(TimeoutError):
            await server._wait_for_handshake_turn()
            clock.now_s += 10 * SLICE_S
            names.append("handshakes")

    server, names = CoreHttpServer(create_context(core), core.load_credentials("core-a"), Router()), []
    with monkeypatch.context() as patch:
        patch.setattr(asyncio.get_running_loop(), "time", clock.perf_counter)
        tasks = [asyncio.create_task(send_reports()) for _ in range(10)]
        while len(names) < 1400:
            tasks.append(asyncio.create_task(run_handshake()))
            await asyncio.sleep(0)
        counts = Counter(names[700:1400])
        await cancel_tasks(tasks)
    assert counts == pytest.approx({"reports": 600, "handshakes": 100}, abs=2)


async def test_delay_of_reports_is_the_wait_of_the_first_queued_one(core, clock):
    server, delays_s = CoreHttpServer(create_context(core), core.load_credentials("core-a"), Router()), []

    async def run_call():
        await server.wait_for_admission(Peer("hub-0-a", Role.HUB), REPORT_HUB.name)
        clock.now_s += 1
        delays_s.append(server.get_report_delay_s())

    await asyncio.gather(*(run_call() for _ in range(4)))
    assert delays_s == [0, 1, 2, 0]


@pytest.mark.parametrize("caller_id", ["admin", "core-b"])
async def test_handshakes_of_operators_and_core_nodes_do_not_queue_behind_hubs(core, caller_id):
    async def wait_for_turn(queue_name):
        queue_names.append(queue_name)
        await is_open.wait()

    async def call_site(node_id):
        async with HttpTransport.for_operator(core.fleet, core.load_credentials(node_id)) as transport:
            await transport.call_method("core-a", PING, Empty(), 30)

    router, queue_names, is_open = Router(), [], asyncio.Event()
    router.add_handler(PING, lambda peer, request: asyncio.sleep(0, request))
    server = CoreHttpServer(create_context(core), core.load_credentials("core-a"), router)
    server._wait_for_turn = wait_for_turn
    async with run_components(server), asyncio.TaskGroup() as tasks:
        await asyncio.sleep(0.1)
        tasks.create_task(call_site("hub-0-a"))
        await wait_until(lambda: queue_names)
        await call_site(caller_id)
        assert queue_names == ["handshakes"]
        is_open.set()


def test_broken_handshakes_neither_stop_the_site_nor_keep_their_sockets(core):
    def break_handshakes():
        context = core.load_credentials("hub-0-a").get_client_context()
        for index in range(120):
            with socket.create_connection(core.fleet.get_address(None, "core-a")) as connection:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", index % 2, 0))
                if index % 3 == 0:
                    connection.sendall(b"not TLS" * (index % 9))
                    continue
                name = format_server_name("core-a")
                with context.wrap_socket(connection, server_hostname=name, do_handshake_on_connect=False) as tls:
                    tls.setblocking(index % 3 == 1)
                    with contextlib.suppress(ssl.SSLWantReadError):
                        tls.do_handshake()

    async def call_site():
        router = Router()
        router.add_handler(PING, lambda peer, request: asyncio.sleep(0, request))
        async with run_components(CoreHttpServer(create_context(core), core.load_credentials("core-a"), router)):
            await asyncio.sleep(0.1)
            descriptor_count = psutil.Process().num_fds()
            await asyncio.to_thread(break_handshakes)
            async with HttpTransport.for_operator(core.fleet, core.load_credentials("hub-0-a")) as transport:
                await transport.call_method("core-a", PING, Empty(), 30)
            await wait_until(lambda: psutil.Process().num_fds() <= descriptor_count + 2)

    uvloop.run(call_site())


async def test_pings_keep_one_connection_to_a_machine_open_beyond_the_idle_timeouts(core, monkeypatch):
    monkeypatch.setattr(channel_keeper, "IDLE_TIMEOUT_S", 0.1)
    monkeypatch.setattr(channel, "IDLE_TIMEOUT_S", 1.0)
    monkeypatch.setattr(server_module, "IDLE_CONNECTION_TIMEOUT_S", 1.0)
    context = create_context(core)
    async with core.run_stub_hubs(), HttpTransport(context, core.load_credentials("core-a")) as transport:
        await transport.call_method("hub-0-a", STORE_RECORDS, StoreRequest(), 30)
        async with run_components(channel_keeper.ChannelKeeper(context, transport)):
            await wait_until(lambda: len(transport._channels) == 3)
            await asyncio.sleep(1.5)
            for machine_id in core.fleet.machines_by_id:
                await transport.call_method(machine_id, STORE_RECORDS, StoreRequest(), 30)
        assert transport._connector.connection_count == 3


async def test_calls_on_an_open_channel_do_not_read_the_credentials(core, monkeypatch):
    monkeypatch.setattr(transport_module, "CREDENTIALS_CHECK_INTERVAL_S", 60)
    credentials = core.load_credentials("core-a")
    credentials.get_client_context = mock.Mock(side_effect=credentials.get_client_context)
    async with core.run_stub_hubs(), HttpTransport(create_context(core), credentials) as transport:
        for _ in range(5):
            await transport.call_method("hub-0-a", STORE_RECORDS, StoreRequest(), 30)
    assert credentials.get_client_context.call_count == 1


@pytest.mark.parametrize(
    ("error", "answer_time_s", "expected_count"),
    [(RetryLaterError(), -math.inf, 0), (UnreachableError(), math.inf, 0), (UnreachableError(), -math.inf, 2)],
)
def test_only_an_unreachable_site_is_called_through_the_relay(error, answer_time_s, expected_count):
    async def read_registry():
        transport = mock.Mock(chunk_bytes=1, call_method=mock.AsyncMock(side_effect=error))
        transport.get_answer_time_s.return_value = answer_time_s
        context = NodeContext("hub-0-a", build_fleet(1, 1), VirtualDisk(), mock.Mock())
        async with run_components(RegistryClient(context, transport, HubGenerationState("hub-0-a", mock.Mock()))):
            await asyncio.sleep(5)
        methods = [call.args[1] for call in transport.call_method.await_args_list]
        assert methods == [READ_REGISTRY] * 2 + [RELAY_CALL] * expected_count

    VirtualLoop(0).run_coroutine(read_registry())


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
        transport = mock.Mock(chunk_bytes=1, send_request=send_request, get_answer_time_s=lambda site_id: -math.inf)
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
