import asyncio
import contextlib
import socket
import time
from random import Random
from types import SimpleNamespace

import msgspec
import pytest

from cellcascade.admin.authority import create_authority
from cellcascade.config.fleet import CoreNode, Role
from cellcascade.config.links import MIN_IP_PACKET_BYTES, LinkSettings
from cellcascade.generation.transfer import PeerSource
from cellcascade.link.budget.http_budget import compute_chunk_bytes, compute_share_mbps, estimate_wire_bytes
from cellcascade.link.http import channel, retransmissions
from cellcascade.link.http import server as server_module
from cellcascade.link.http import transport as transport_module
from cellcascade.link.http.protocol import CHANNEL_PATH, MAX_BODY_BYTES
from cellcascade.link.http.server import HttpServer
from cellcascade.link.http.transport import HttpTransport
from cellcascade.link.identity.credentials import CA_CERTIFICATE_FILE, load_credentials
from cellcascade.link.relay import RelayTransport
from cellcascade.link.rpc import RejectedError, RetryLaterError, UnreachableError
from cellcascade.link.sockets import bind_socket
from tests.link.network import BULK_ECHO, ECHO, OPERATOR_ECHO, EchoRequest, EchoResponse, skip_without_ipv6
from tests.telemetry.support import find_free_port
from tests.waiting import wait_until


async def start_server(network, node_id="core"):
    await network.start_component(node_id, HttpServer(*network.create_node(node_id), network.router))


async def create_transport(network, node_id="a0"):
    return await network.exit_stack.enter_async_context(HttpTransport(*network.create_node(node_id)))


async def call_as_operator(network, credentials_name):
    async with HttpTransport.for_operator(
        network.fleet, load_credentials(network.directory / credentials_name)
    ) as client:
        return await client.call_method("core", OPERATOR_ECHO, EchoRequest(), 20)


@pytest.mark.parametrize("peer_id", ["core", "a1"])
@pytest.mark.parametrize("method", [ECHO, BULK_ECHO])
async def test_messages_up_to_four_chunks_arrive_intact(network, peer_id, method):
    await start_server(network, peer_id)
    transport = await create_transport(network)
    data = Random(0).randbytes(4 * transport.chunk_bytes)
    assert await transport.call_method(peer_id, method, EchoRequest(data, 0), 20) == EchoResponse("a0", b"")
    assert network.handled_requests[0].data == data
    response = await transport.call_method(peer_id, method, EchoRequest(b"abcd", transport.chunk_bytes), 20)
    assert response.data == b"abcd" * transport.chunk_bytes


async def test_only_an_operator_may_send_a_backup_index_above_the_limit_of_a_node(network, monkeypatch):
    await start_server(network, "core")
    await start_server(network, "a1")
    request, path = EchoRequest(bytes(MAX_BODY_BYTES + 1), 0), network.directory / "admin"
    network.authority.issue_credentials(path, "admin", Role.OPERATOR)
    async with HttpTransport.for_operator(network.fleet, load_credentials(path)) as client:
        await client.call_method("core", OPERATOR_ECHO, request, 20)
    assert network.handled_requests[0].data == request.data

    monkeypatch.setattr(transport_module, "MAX_BODY_BYTES", 2 * MAX_BODY_BYTES)
    with pytest.raises(RejectedError, match=f"the request exceeds {MAX_BODY_BYTES} bytes"):
        await (await create_transport(network)).call_method("a1", ECHO, request, 20)


async def test_errors_keep_their_type(network):
    transport = await create_transport(network)
    with pytest.raises(UnreachableError):
        await transport.call_method("core", ECHO, EchoRequest())
    await start_server(network)
    for error in (RejectedError, RetryLaterError):
        with pytest.raises(error, match="requested error"):
            await transport.call_method("core", ECHO, EchoRequest(error=error.__name__), 20)
    with pytest.raises(UnreachableError, match="did not respond"):
        await transport.call_method("core", ECHO, EchoRequest(delay_s=60), 0.1)
    with pytest.raises(RejectedError, match="link budget"):
        await transport.call_method("core", ECHO, EchoRequest(b"x", 8 * transport.chunk_bytes), 20)


async def test_violated_invariant_ends_the_server(network):
    await start_server(network)
    transport = await create_transport(network)
    with pytest.raises((RetryLaterError, UnreachableError)):
        await transport.call_method("core", ECHO, EchoRequest(error="AssertionError"), 20)
    with pytest.raises(AssertionError, match="requested error"):
        await network.tasks.pop("core")


async def test_hub_machine_stays_within_a_third_of_the_core_budget_and_control_goes_first(network):
    network.update_fleet(links=LinkSettings(hub_core_budget_mbps=24.0))
    await start_server(network)
    transport = await create_transport(network)
    started_s = time.monotonic()
    request = EchoRequest(b"x", transport.chunk_bytes)
    download = asyncio.gather(*(transport.call_method("core", BULK_ECHO, request, 20) for _ in range(16)))
    await asyncio.sleep(0)
    await transport.call_method("core", ECHO, EchoRequest(b"control"), 20)
    await download
    assert 16 * transport.chunk_bytes <= 1_000_000 * (time.monotonic() - started_s)
    assert network.handled_requests[-1] == request


async def test_retransmissions_of_both_ends_are_paid_for_once(network, monkeypatch):
    """The kernel reports 200 retransmitted segments, about 226 kB, for each end of the one connection."""
    monkeypatch.setattr(retransmissions, "_TCP_INFO", SimpleNamespace(size=104, unpack=lambda _: (200,)))
    network.update_fleet(links=LinkSettings(hub_core_budget_mbps=24.0))
    await start_server(network)
    transport, started_s = await create_transport(network), time.monotonic()
    for _ in range(3):
        await transport.call_method("core", BULK_ECHO, EchoRequest(), 20)
    assert 1_000_000 * (time.monotonic() - started_s) >= 520_000
    for direction in ("up", "down"):
        assert 226_000 < network.contexts["a0"].metrics[f"link_bytes_total:{direction}"] < 260_000


async def test_only_an_operator_certificate_of_this_fleet_may_call_an_operator_method(network):
    await start_server(network)
    network.authority.issue_credentials(network.directory / "admin", "admin", Role.OPERATOR)
    assert (await call_as_operator(network, "admin")).caller_id == "admin"
    for node_id in ("t0", "a0"):
        with pytest.raises(RejectedError, match="has role"):
            await call_as_operator(network, node_id)
    foreign = network.directory / "foreign"
    create_authority(network.directory / "foreign-authority").issue_credentials(foreign, "admin", Role.OPERATOR)
    (foreign / CA_CERTIFICATE_FILE).write_bytes((network.directory / "admin" / CA_CERTIFICATE_FILE).read_bytes())
    with pytest.raises(UnreachableError):
        await call_as_operator(network, "foreign")
    assert len(network.handled_requests) == 1


async def test_server_with_the_certificate_of_another_node_gets_no_request(network):
    await start_server(network, "a1")
    impostor = network.fleet.machines_by_id["a1"]
    network.update_fleet(cores=(CoreNode(id="core", host=impostor.host, port=impostor.port),))
    transport = await create_transport(network)
    await transport.call_method("a1", ECHO, EchoRequest(), 20)
    with pytest.raises(UnreachableError, match="certificate"):
        await transport.call_method("core", ECHO, EchoRequest(), 20)
    assert len(network.handled_requests) == 1


@pytest.mark.parametrize(("node_id", "error"), [("a0", RetryLaterError), ("core", UnreachableError)])
async def test_revocation_applies_to_open_connections_and_renewal_needs_no_restart(network, node_id, error):
    await start_server(network)
    transport = await create_transport(network)
    await transport.call_method("core", ECHO, EchoRequest(), 20)
    network.update_fleet(revoked_certificates=frozenset([network.serials[node_id]]))
    with pytest.raises(error, match="revoked"):
        await transport.call_method("core", ECHO, EchoRequest(), 20)
    assert len(network.handled_requests) == 1
    network.authority.issue_node_credentials(network.fleet, node_id, network.directory)
    assert (await transport.call_method("core", ECHO, EchoRequest(), 20)).caller_id == "a0"


async def test_calls_over_ipv6_count_the_larger_header(network):
    skip_without_ipv6()
    network.update_fleet(cores=(CoreNode(id="core", host="::1", port=find_free_port()),))
    await start_server(network)
    transport = await create_transport(network)
    assert await transport.call_method("core", ECHO, EchoRequest(b"", 0), 20) == EchoResponse("a0", b"")
    request_bytes = len(msgspec.msgpack.encode(EchoRequest(b"", 0)))
    ipv4_bytes = estimate_wire_bytes(request_bytes, network.fleet.links)
    assert network.contexts["a0"].metrics["link_bytes_total:up"] == ipv4_bytes + 2 * 20


async def test_call_to_the_core_uses_no_packet_above_the_minimum_mtu_and_counts_each(network):
    transport = await create_transport(network)
    with bind_socket(socket.SOCK_STREAM, *network.fleet.get_address("a0", "core")) as listener:
        call = asyncio.create_task(transport.call_method("core", ECHO, EchoRequest(bytes(100_000)), 20))
        connection, _ = await asyncio.wait_for(asyncio.get_running_loop().sock_accept(listener), 20)
    with connection:
        payload_bytes = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
    with pytest.raises(UnreachableError):
        await call
    assert payload_bytes + 60 <= MIN_IP_PACKET_BYTES
    assert network.contexts["a0"].metrics["link_bytes_total:up"] >= 100_000 * (1 + 2 * 52 / payload_bytes)


async def test_calls_that_time_out_in_a_sites_backlog_share_one_handshake(network):
    transport = await create_transport(network)
    with socket.create_server(network.fleet.get_address("a0", "core")) as listener:
        for _ in range(3):
            calls = [transport.call_method("core", ECHO, EchoRequest(), 0.1) for _ in range(2)]
            assert {type(error) for error in await asyncio.gather(*calls, return_exceptions=True)} == {UnreachableError}
        listener.setblocking(False)
        with listener.accept()[0], pytest.raises(BlockingIOError):
            listener.accept()
    await start_server(network)
    await asyncio.sleep(0.1)
    assert await transport.call_method("core", ECHO, EchoRequest(), 20) == EchoResponse("a0", b"")


@pytest.mark.parametrize(
    ("peer_id", "delay_s", "is_answered"), [("core", 2, True), ("core", 60, False), ("a1", 2, False)]
)
async def test_timeout_is_extended_up_to_a_limit_while_a_site_answers_other_calls(
    network, monkeypatch, peer_id, delay_s, is_answered
):
    monkeypatch.setattr(transport_module, "BUSY_SITE_EXTENSION_S", 1)
    monkeypatch.setattr(transport_module, "MAX_BUSY_SITE_WAIT_S", 4)
    await start_server(network, peer_id)
    transport = await create_transport(network)
    await transport.call_method(peer_id, ECHO, EchoRequest(), 20)
    call = asyncio.create_task(transport.call_method(peer_id, ECHO, EchoRequest(delay_s=delay_s), 0.01))
    while not call.done():
        await transport.call_method(peer_id, ECHO, EchoRequest(delay_s=0.1), 20)
    assert isinstance(call.exception(), UnreachableError) != is_answered


async def test_long_lived_source_follows_a_lowered_budget(network):
    network.update_fleet(links=LinkSettings(hub_core_budget_mbps=500.0))
    await start_server(network)
    source = PeerSource(transport := await create_transport(network), ["core"])
    network.update_fleet(links=LinkSettings(hub_core_budget_mbps=30.0))
    await transport.call_method("core", ECHO, EchoRequest(b"poll"), 20)
    await transport.call_method("core", BULK_ECHO, EchoRequest(b"x", source.chunk_bytes), 20)


async def test_relayed_chunk_fits_the_budget_between_the_sites(network):
    network.update_fleet(links=(links := LinkSettings(hub_core_budget_mbps=500.0, core_core_budget_mbps=20.0)))
    relay = RelayTransport(await create_transport(network), "core", links)
    assert relay.chunk_bytes == compute_chunk_bytes(compute_share_mbps(network.fleet, "core"))


async def test_concurrent_and_abandoned_calls_to_a_site_share_one_connection(network, monkeypatch):
    monkeypatch.setattr(transport_module, "BUSY_SITE_EXTENSION_S", 0)
    await start_server(network)
    transport = await create_transport(network)
    for _ in range(3):
        requests = [EchoRequest(bytes([index]), index, delay_s=0.1 - index / 100) for index in range(8)]
        responses = await asyncio.gather(*(transport.call_method("core", ECHO, item, 20) for item in requests))
        assert [len(response.data) for response in responses] == list(range(8))
        with pytest.raises(UnreachableError):
            await transport.call_method("core", ECHO, EchoRequest(delay_s=0.3), 0.05)
    assert transport._connector.connection_count == 1


async def test_refused_connection_names_the_address_without_an_object_repr(network):
    transport = await create_transport(network)
    with pytest.raises(UnreachableError, match=r"^cannot reach core: [^<]* [\d.]+:\d+ [^<]+$"):
        await transport.call_method("core", ECHO, EchoRequest(), 20)


async def test_channel_is_replaced_after_a_restart_of_the_peer_or_a_long_silence(network, monkeypatch):
    monkeypatch.setattr(transport_module, "BUSY_SITE_EXTENSION_S", 0)
    monkeypatch.setattr(channel, "MAX_SILENCE_S", 0.01)
    server = asyncio.create_task(HttpServer(*network.create_node("core"), network.router).run())
    await asyncio.sleep(0.1)
    transport = await create_transport(network)
    await transport.call_method("core", ECHO, EchoRequest(), 20)
    pending = asyncio.create_task(transport.call_method("core", ECHO, EchoRequest(delay_s=600), 600))
    await asyncio.sleep(0.1)
    server.cancel()
    with pytest.raises(UnreachableError, match="cannot reach"):
        await pending
    await asyncio.wait([server])
    await start_server(network)
    await transport.call_method("core", ECHO, EchoRequest(), 20)
    for _ in range(2):
        with pytest.raises(UnreachableError):
            await transport.call_method("core", ECHO, EchoRequest(delay_s=600), 0.05)
    await transport.call_method("core", ECHO, EchoRequest(), 20)
    assert transport._connector.connection_count == 3


async def test_connection_that_closes_before_its_channel_opens_logs_no_exception(network, caplog):
    """After a partition, a site reads the opening of a channel together with the close of its connection."""
    closed_transports = []

    class ClosingServer(HttpServer):
        def _authenticate_peer(self, request):
            peer = super()._authenticate_peer(request)
            if not closed_transports:
                assert request.path == CHANNEL_PATH
                closed_transports.append(request.transport)
                request.transport.close()
            return peer

    await network.start_component("core", ClosingServer(*network.create_node("core"), network.router))
    transport = await create_transport(network)
    with contextlib.suppress(UnreachableError):
        await transport.call_method("core", ECHO, EchoRequest(), 20)
    assert await transport.call_method("core", ECHO, EchoRequest(), 20) == EchoResponse("a0", b"")
    assert [record.exc_info for record in caplog.records if record.exc_info] == []


async def test_site_skips_a_call_that_was_abandoned_before_its_admission(network):
    server, is_admitted = HttpServer(*network.create_node("core"), network.router), asyncio.Event()
    queued_names = []

    async def wait_for_admission(peer, name):
        queued_names.append(name)
        await is_admitted.wait()

    server.wait_for_admission = wait_for_admission
    await network.start_component("core", server)
    transport = await create_transport(network)
    abandoned = asyncio.create_task(transport.call_method("core", ECHO, EchoRequest(b"abandoned"), 20))
    await wait_until(lambda: queued_names)
    abandoned.cancel()
    repeated = asyncio.create_task(transport.call_method("core", ECHO, EchoRequest(b"repeated"), 20))
    await wait_until(lambda: len(queued_names) == 2)
    is_admitted.set()
    await repeated
    assert network.handled_requests == [EchoRequest(b"repeated")]


@pytest.mark.parametrize("has_channels", [False, True])
@pytest.mark.parametrize(("caller_id", "peer_id"), [("a0", "core"), ("core", "a0")])
async def test_calls_between_a_hub_and_a_site_work_with_any_response_size_and_release(
    network, monkeypatch, caller_id, peer_id, has_channels
):
    if not has_channels:  # As in release 0.4.3.
        monkeypatch.setattr(server_module, "CHANNEL_PATH", "/absent")
    await start_server(network, peer_id)
    transport = await create_transport(network, caller_id)
    for size_bytes in (0, 20_000, 300_000, 0):
        assert len((await transport.call_method(peer_id, ECHO, EchoRequest(b"x", size_bytes), 20)).data) == size_bytes
    assert transport._connector.connection_count <= 2
