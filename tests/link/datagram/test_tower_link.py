import asyncio
import socket
import ssl
import time
from random import Random

import pytest

from cellcascade.config.fleet import Hub, HubMachine, Tower
from cellcascade.config.links import MIN_IP_PACKET_BYTES, LinkSettings
from cellcascade.link.budget.buckets import TrafficClass
from cellcascade.link.budget.tower_budget import compute_handshake_bytes
from cellcascade.link.datagram import key_exchange
from cellcascade.link.datagram.envelope import ENVELOPE_BYTES, FIRST_WORKER_CHANNEL, SessionTable
from cellcascade.link.datagram.frames import CHUNK_BYTES, HEARTBEAT_RESPONSE
from cellcascade.link.datagram.tower_link import TowerLink
from cellcascade.link.rpc import RejectedError, RetryLaterError, UnreachableError
from cellcascade.link.sockets import bind_socket
from tests.link.network import BULK_ECHO, ECHO, LONG_ECHO, EchoRequest, EchoResponse, allocate_host, skip_without_ipv6
from tests.telemetry.support import find_free_port
from tests.waiting import wait_until


def get_credit_bytes(tower):
    return tower.scheduler.get_escalation_credit_bytes(time.monotonic())


def send_escalation(tower, machine_id, payload, response_bytes, lifetime_s, on_response=None):
    route, now_s = (
        (tower.scheduler.machines[machine_id], FIRST_WORKER_CHANNEL, TrafficClass.ESCALATION),
        time.monotonic(),
    )
    return tower.scheduler.send_request(*route, payload, response_bytes, on_response, now_s, now_s + lifetime_s)


async def test_messages_of_every_size_around_the_fragment_limits_arrive_intact(network):
    await network.start_hub_machine()
    tower = await network.start_tower()
    for size in [0, *range(485, 500), *range(1370, 1390), 4 * CHUNK_BYTES]:
        data = Random(size).randbytes(size)
        assert await tower.call_method("a0", BULK_ECHO, EchoRequest(data), 20) == EchoResponse("t0", data)


async def test_concurrent_calls_run_once_despite_loss_duplication_and_reordering(network):
    relay = await network.start_relay(loss=0.05, duplication=0.2, jitter_s=0.004)
    await network.start_hub_machine()
    tower = await network.start_tower()
    payloads = [Random(index).randbytes(index * 300) for index in range(30)]
    calls = [
        tower.call_method("a0", (ECHO, BULK_ECHO)[index % 2], EchoRequest(data), 20)
        for index, data in enumerate(payloads)
    ]
    assert [response.data for response in await asyncio.gather(*calls)] == payloads
    assert len(network.handled_requests) == len(payloads)
    assert max(map(len, relay.requests + relay.responses)) == 1500 - 28


@pytest.mark.parametrize("request_bytes", [100, 1300, 5000])
@pytest.mark.parametrize("direction", ["send_to_hub", "send_to_tower"])
async def test_call_runs_once_although_the_mtu_falls_during_it(network, direction, request_bytes):
    relay = await network.start_relay()
    send = getattr(relay, direction)
    setattr(relay, direction, lambda datagram: len(datagram) < 1200 and send(datagram))
    await network.start_hub_machine()
    tower = await network.start_tower()
    data = Random(0).randbytes(request_bytes)
    assert (await tower.call_method("a0", BULK_ECHO, EchoRequest(data, 30), 20)).data == 30 * data
    assert len(network.handled_requests) == 1


@pytest.mark.parametrize(
    ("raised", "expected"),
    [("RejectedError", RejectedError), ("RetryLaterError", RetryLaterError), ("KeyError", RetryLaterError)],
)
async def test_handler_error_fails_only_its_call(network, raised, expected):
    await network.start_hub_machine()
    tower = await network.start_tower()
    with pytest.raises(expected):
        await tower.call_method("a0", ECHO, EchoRequest(error=raised), 20)
    assert (await tower.call_method("a0", ECHO, EchoRequest(b"next"), 20)).data == b"next"


async def test_oversized_request_and_response_are_rejected(network):
    await network.start_hub_machine()
    tower = await network.start_tower()
    with pytest.raises(RejectedError, match="the limit is"):
        await tower.call_method("a0", ECHO, EchoRequest(bytes(5 * CHUNK_BYTES)))
    with pytest.raises(RejectedError, match="exceeds"):
        await tower.call_method("a0", ECHO, EchoRequest(b"x", 5 * CHUNK_BYTES), 20)


async def test_slow_handler_is_polled_until_the_timeout(network):
    await network.start_hub_machine()
    tower = await network.start_tower()
    assert (await tower.call_method("a0", ECHO, EchoRequest(b"slow", delay_s=0.8), 20)).data == b"slow"
    with pytest.raises(UnreachableError):
        await tower.call_method("a0", ECHO, EchoRequest(delay_s=60), 0.3)


async def test_call_without_a_session_times_out(network):
    tower = await network.start_tower()
    with pytest.raises(UnreachableError, match="no session"):
        await tower.call_method("a0", ECHO, EchoRequest(), 0.1)
    with pytest.raises(UnreachableError, match="not a machine of this tower's hub"):
        await tower.call_method("core", ECHO, EchoRequest())


async def test_call_in_progress_survives_a_hub_restart(network):
    await network.start_hub_machine()
    tower = await network.start_tower()
    call = asyncio.create_task(tower.call_method("a0", ECHO, EchoRequest(b"again", delay_s=0.5), 20))
    await wait_until(lambda: network.handled_requests)
    await network.stop_node("a0")
    hub = await network.start_hub_machine()
    assert (await call).data == b"again"
    await wait_until(hub.list_sessions)


async def test_call_in_progress_follows_a_machine_to_its_new_address(network):
    await network.start_hub_machine()
    tower = await network.start_tower()
    await wait_until(tower.list_live_machines)
    await network.stop_node("a0")
    call = asyncio.create_task(tower.call_method("a0", ECHO, EchoRequest(b"moved"), 20))
    await asyncio.sleep(0)
    machines = (HubMachine(id="a0", host=allocate_host(), port=7310), *network.fleet.hubs[0].machines[1:])
    network.update_fleet(hubs=(Hub("a", machines),))
    await network.start_hub_machine()
    assert (await call).data == b"moved"


async def test_two_silent_machines_do_not_block_calls_to_the_third(network):
    for machine_id in ("a0", "a1", "a2"):
        await network.start_hub_machine(machine_id)
    tower = await network.start_tower()
    await wait_until(lambda: len(tower.list_live_machines()) == 3)
    blocked = []
    for machine_id in ("a1", "a2"):
        await network.stop_node(machine_id)
        for method in (ECHO, ECHO, BULK_ECHO):
            blocked.append(asyncio.create_task(tower.call_method(machine_id, method, EchoRequest(bytes(50_000)), 60)))
    async with asyncio.timeout(15):
        for method in (ECHO, BULK_ECHO):
            assert len((await tower.call_method("a0", method, EchoRequest(b"x", 100_000), 20)).data) == 100_000
    assert all(task.cancel() for task in blocked)


async def test_bulk_transfer_and_escalations_stay_within_the_budget_from_the_start(network):
    network.update_fleet(links=LinkSettings(tower_budget_mbps=2.0, tunnel_overhead_bytes=40))
    relay = await network.start_relay()
    await network.start_hub_machine()
    started_s = time.monotonic()
    tower = await network.start_tower()
    download = asyncio.gather(*(tower.call_method("a0", BULK_ECHO, EchoRequest(b"x", 20_000), 20) for _ in range(3)))
    escalation_bytes = 0
    while not download.done():
        while send_escalation(tower, "a0", bytes(600), 200, 0.05):
            escalation_bytes += 800 + 2 * tower.scheduler.datagram_overhead_bytes
        await asyncio.sleep(0.005)
    assert [len(response.data) for response in download.result()] == [20_000] * 3
    allowed_bytes = 250_000 * (time.monotonic() - started_s)
    call_bytes = sum(len(datagram) + 28 + 40 for datagram in relay.requests + relay.responses)
    assert max(map(len, relay.responses)) + 28 + 40 == 1500
    assert 0 < escalation_bytes <= 0.8 * allowed_bytes
    assert escalation_bytes + call_bytes + sum(relay.stream_bytes.values()) <= allowed_bytes


async def test_key_exchange_is_smaller_than_the_bytes_paid_for_it(network):
    relay = await network.start_relay()
    await network.start_hub_machine()
    tower = await network.start_tower()
    await wait_until(tower.list_live_machines)
    longest_id_extra_bytes, header_bytes = 2 * 40, 9 * 52
    for stream_bytes in relay.stream_bytes.values():
        assert stream_bytes + longest_id_extra_bytes + header_bytes <= compute_handshake_bytes(network.fleet.links)


async def test_key_exchange_uses_no_packet_above_the_minimum_mtu(network):
    machine, loop = network.fleet.machines_by_id["a0"], asyncio.get_running_loop()
    with bind_socket(socket.SOCK_STREAM, machine.host, machine.port + 1) as listener:
        await network.start_tower()
        connection, _ = await asyncio.wait_for(loop.sock_accept(listener), 20)
    with connection:  # The hub's end has the segment size that the tower announced. It excludes TCP options.
        assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) + 60 <= MIN_IP_PACKET_BYTES


async def test_worker_answers_an_escalation_with_a_published_session(network):
    hub = await network.start_hub_machine()
    table = SessionTable(FIRST_WORKER_CHANNEL)
    hub.subscribe_sessions(table.apply_update)
    tower = await network.start_tower()
    responses = []
    await tower.call_method("a0", ECHO, EchoRequest(), 20)
    machine = network.fleet.machines_by_id["a0"]
    with bind_socket(socket.SOCK_DGRAM, machine.host, machine.port + 1) as worker:
        assert not send_escalation(tower, "a1", b"no session", 10, 10.0)
        assert send_escalation(tower, "a0", b"features", 10, 10.0, lambda payload, *_: responses.append(payload))
        datagram, address = await asyncio.get_running_loop().sock_recvfrom(worker, 2000)
        (request,) = table.open_requests([(datagram, address, 0.0)], time.clock_gettime(time.CLOCK_MONOTONIC_RAW))
        assert request.payload == b"features"
        assert b"features" not in datagram
        for response in [request.seal_response(b"logits", 0.0)] * 2:
            worker.sendto(response, address)
    await tower.call_method("a0", ECHO, EchoRequest(), 20)
    assert responses == [b"logits"]


async def test_download_survives_a_key_renewal(network):
    network.update_fleet(links=LinkSettings(tower_budget_mbps=1.0))
    await network.start_hub_machine()
    tower = await network.start_tower()
    await wait_until(tower.list_live_machines)
    first_session = tower.get_session("a0")
    first_session.renewal_s = 0.0
    while tower.get_session("a0") is first_session:
        assert (await tower.call_method("a0", BULK_ECHO, EchoRequest(b"abc", 10_000), 20)).data == b"abc" * 10_000


async def test_tower_on_an_oversubscribed_link_gains_credit_and_loses_it_with_the_hub_machine(network):
    network.update_fleet(links=LinkSettings(tower_budget_mbps=2.0, hub_access_budget_mbps=2.0))
    await network.start_hub_machine()
    tower = await network.start_tower()
    guaranteed_burst_bytes = 0.25 * 0.4 * 125_000 + 2 * 1500
    await wait_until(lambda: get_credit_bytes(tower) > 1.5 * guaranteed_burst_bytes)
    await network.stop_node("a0")
    await wait_until(lambda: get_credit_bytes(tower) <= guaranteed_burst_bytes)


async def test_long_poll_is_one_exchange(network):
    relay = await network.start_relay()
    await network.start_hub_machine()
    tower = await network.start_tower()
    await tower.call_method("a0", ECHO, EchoRequest(), 20)
    relay.responses.clear()
    await tower.call_method("a0", LONG_ECHO, EchoRequest(delay_s=0.7), 20)
    assert sum(len(response) != ENVELOPE_BYTES + HEARTBEAT_RESPONSE.size for response in relay.responses) == 1


async def test_link_over_ipv6_counts_the_larger_header(network):
    skip_without_ipv6()
    machines = (HubMachine(id="a0", host="::1", port=find_free_port()), *network.fleet.hubs[0].machines[1:])
    network.update_fleet(hubs=(Hub("a", machines),))
    await network.start_hub_machine()
    tower = await network.start_tower()
    assert (await tower.call_method("a0", BULK_ECHO, EchoRequest(bytes(9000)), 20)).data == bytes(9000)
    assert tower.scheduler.max_payload_bytes == 1500 - 48 - ENVELOPE_BYTES


@pytest.mark.parametrize("is_hub_older", [True, False])
async def test_version_mismatch_is_named_on_the_tower(network, monkeypatch, is_hub_older):
    """An older release offers no ALPN protocol, and an older tower does not check the hub's."""
    offer_protocol, check_version = key_exchange._offer_protocol, key_exchange._check_version
    older_side = ssl.PROTOCOL_TLS_SERVER if is_hub_older else ssl.PROTOCOL_TLS_CLIENT
    monkeypatch.setattr(
        key_exchange,
        "_offer_protocol",
        lambda context: context if context.protocol == older_side else offer_protocol(context),
    )
    monkeypatch.setattr(
        key_exchange,
        "_check_version",
        lambda tls, peer_id: (peer_id == "a0") == is_hub_older and check_version(tls, peer_id),
    )
    await network.start_hub_machine()
    machine = network.fleet.machines_by_id["a0"]
    with pytest.raises(RejectedError, match=f"version mismatch: {'a0' if is_hub_older else 't0'} does not speak"):
        await key_exchange.request_key(network.create_node("t0")[1], "a0", machine.host, machine.port + 1)


async def test_address_that_never_worked_is_replaced_by_the_next_one(network, name_server):
    await network.start_hub_machine()
    name_server.addresses["a0.test"] = [allocate_host(), network.fleet.machines_by_id["a0"].host]
    network.update_fleet(towers=(Tower(id="t0", hub="a", routes={"a0": "a0.test"}),))
    tower = await network.start_tower()
    assert (await tower.call_method("a0", ECHO, EchoRequest(b"x"), 20)).data == b"x"


async def test_session_is_replaced_after_a_suspension_of_the_towers_clock(network):
    await network.start_hub_machine()
    tower = await network.start_tower()
    await tower.call_method("a0", ECHO, EchoRequest(), 20)
    tower.get_session("a0")._epoch_s += 8
    assert (await tower.call_method("a0", ECHO, EchoRequest(b"x"), 20)).data == b"x"


async def test_sessions_of_failed_successors_do_not_displace_that_of_the_serving_process(network):
    hub = await network.start_hub_machine()
    serving = await network.start_component("serving", TowerLink(*network.create_node("t0")))
    await wait_until(serving.list_live_machines)
    session_id = serving.get_session("a0").session_id
    for _ in range(4):
        await serving.call_method("a0", ECHO, EchoRequest(), 20)
        await wait_until((await network.start_tower()).list_live_machines)
        await network.stop_node("t0")
    assert session_id in [session.session_id for session in hub.list_sessions()] and len(hub.list_sessions()) == 3
