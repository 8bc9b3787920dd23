import asyncio
import contextlib
import socket
import time
from random import Random

import pytest

from cellcascade.admin.authority import Authority, create_authority
from cellcascade.config.fleet import Tower
from cellcascade.config.links import LinkSettings
from cellcascade.errors import InputError
from cellcascade.link.identity.credentials import IDENTITY_FILE, VERIFY_KEY_FILE, load_credentials
from cellcascade.link.rpc import UnreachableError
from tests.link.network import ECHO, EchoRequest
from tests.waiting import wait_until


def list_failure_reasons(network):
    return " ".join(event["reason"] for event in network.events if event["event"] == "key_exchange_failed")


async def test_handler_sees_the_certificate_id_whatever_id_the_tower_claims(network):
    await network.start_hub_machine()
    tower = await network.start_tower("t0", credentials_name="t1")
    assert (await tower.call_method("a0", ECHO, EchoRequest(), 20)).caller_id == "t1"


async def test_certificate_of_another_role_gets_no_session(network):
    hub = await network.start_hub_machine()
    await network.start_tower("t0", credentials_name="b0")
    await wait_until(lambda: "b0 is not a tower of a" in list_failure_reasons(network))
    assert not hub.list_sessions()


async def test_expired_certificate_gets_no_session(network):
    network.authority.issue_node_credentials(network.fleet, "t0", network.directory, validity_days=-1)
    hub = await network.start_hub_machine()
    await network.start_tower()
    await wait_until(lambda: network.contexts["a0"].metrics["handshakes_total:failed"])
    assert not hub.list_sessions()


@pytest.mark.parametrize("node_id", ["t0", "a0"])
async def test_revocation_ends_a_live_session_and_renewal_needs_no_restart(network, node_id):
    hub = await network.start_hub_machine()
    tower = await network.start_tower()
    await tower.call_method("a0", ECHO, EchoRequest(), 20)
    network.update_fleet(revoked_certificates=frozenset([network.serials[node_id]]))
    await wait_until(lambda: not (hub.list_sessions() and tower.list_live_machines()))
    with pytest.raises(UnreachableError):
        await tower.call_method("a0", ECHO, EchoRequest(), 0.5)
    assert len(network.handled_requests) == 1
    Authority(network.directory / "authority").issue_node_credentials(network.fleet, node_id, network.directory)
    assert (await tower.call_method("a0", ECHO, EchoRequest(), 20)).caller_id == "t0"


async def test_rehomed_tower_moves_and_removed_tower_loses_its_session(network):
    old_hub = await network.start_hub_machine("a0")
    await network.start_hub_machine("b0")
    tower = await network.start_tower("t0")
    await network.start_tower("t1")
    await wait_until(lambda: len(old_hub.list_sessions()) == 2)
    del network.contexts["t1"]  # This tower keeps its old fleet file.
    network.update_fleet(towers=(Tower(id="t0", hub="b", standby_hub=False),))
    assert (await tower.call_method("b0", ECHO, EchoRequest(), 20)).caller_id == "t0"
    await wait_until(lambda: "lists no tower with ID t1" in list_failure_reasons(network))
    assert tower.list_live_machines() == ("b0",) and not old_hub.list_sessions()


async def test_replayed_forged_and_random_traffic_does_not_disturb_a_session(network):
    relay = await network.start_relay()
    hub = await network.start_hub_machine()
    tower = await network.start_tower()
    random = Random(0)
    for index in range(5):
        call = asyncio.create_task(tower.call_method("a0", ECHO, EchoRequest(b"%d" % index, delay_s=0.05), 20))
        await wait_until(lambda index=index: len(network.handled_requests) > index)
        forged = [relay.requests[-1][:12] + random.randbytes(size) for size in (0, 15, 16, 100, 20_000)]
        for datagram in [b"", random.randbytes(50), *forged, *relay.requests[-5:], *relay.responses[-5:]]:
            relay.send_to_hub(datagram)
            relay.send_to_tower(datagram)
        _, writer = await asyncio.open_connection(relay.machine.host, relay.machine.port + 1)
        with contextlib.closing(writer):
            writer.write(random.randbytes(500))
        assert (await call).data == b"%d" % index
    assert len(network.handled_requests) == 5 and len(hub.list_sessions()) == 1


async def test_handshake_waits_for_a_free_slot(network):
    network.update_fleet(links=LinkSettings(max_concurrent_handshakes=1))
    hub = await network.start_hub_machine()
    machine = network.fleet.machines_by_id["a0"]
    _, writer = await asyncio.open_connection(machine.host, machine.port + 1)
    with contextlib.closing(writer):
        writer.write(b"\x16")
        await asyncio.sleep(0.1)
        await network.start_tower()
        await asyncio.sleep(1)
        assert not hub.list_sessions()
    await wait_until(hub.list_sessions)


async def test_idle_connections_do_not_occupy_handshake_slots(network):
    network.update_fleet(links=LinkSettings(max_concurrent_handshakes=1))
    hub = await network.start_hub_machine()
    machine = network.fleet.machines_by_id["a0"]
    for _ in range(30):
        _, writer = await asyncio.open_connection(machine.host, machine.port + 1)
        network.exit_stack.callback(writer.close)
    await network.start_tower()
    await wait_until(hub.list_sessions)


async def test_credentials_of_another_node_are_recognized(network):
    credentials = load_credentials(network.directory / "t0")
    credentials.check_holder("t0")
    for node_id in ("t1", "0"):
        with pytest.raises(InputError, match=f"not issued to {node_id}"):
            credentials.check_holder(node_id)


async def test_only_cores_hold_the_signing_key_and_key_files_are_private(network):
    core, hub, tower = (load_credentials(network.directory / node_id) for node_id in ("core", "a0", "t0"))
    assert tower.keyring.verify_keys[0].has_signed(b"manifest", core.keyring.signing_key.sign(b"manifest"))
    assert hub.keyring.signing_key is None and tower.keyring.signing_key is None
    assert {path.stat().st_mode & 0o777 for path in network.directory.glob("*/*")} == {0o600}
    with pytest.raises(InputError, match="already holds"):
        create_authority(network.directory / "authority")


@pytest.mark.parametrize("name", [IDENTITY_FILE, VERIFY_KEY_FILE])
async def test_damaged_file_is_named_at_start_and_ignored_while_running(network, name):
    credentials = load_credentials(network.directory / "t0")
    context = credentials.get_client_context()
    (network.directory / "t0" / name).write_text("truncated")
    assert credentials.get_client_context() is context
    with pytest.raises(InputError, match=name):
        load_credentials(network.directory / "t0")


async def test_unfinished_handshakes_of_one_host_leave_slots_for_the_others(network, monkeypatch):
    monkeypatch.setattr("cellcascade.link.datagram.key_exchange.HANDSHAKE_TIMEOUT_S", 600)
    network.update_fleet(links=LinkSettings(max_concurrent_handshakes=4))
    hub = await network.start_hub_machine()
    machine = network.fleet.machines_by_id["a0"]
    for _ in range(8):
        _, writer = await asyncio.open_connection(machine.host, machine.port + 1, local_addr=("127.0.0.2", 0))
        network.exit_stack.callback(writer.close)
        writer.write(b"\x16")
    await network.start_tower()
    await wait_until(hub.list_sessions)


async def test_raised_handshake_limit_applies_without_a_restart(network, monkeypatch):
    monkeypatch.setattr("cellcascade.link.datagram.key_exchange.HANDSHAKE_TIMEOUT_S", 600)
    network.update_fleet(links=LinkSettings(max_concurrent_handshakes=1))
    hub = await network.start_hub_machine()
    network.update_fleet(links=LinkSettings(max_concurrent_handshakes=8))
    machine = network.fleet.machines_by_id["a0"]
    _, writer = await asyncio.open_connection(machine.host, machine.port + 1)
    network.exit_stack.callback(writer.close)
    writer.write(b"\x16")
    await network.start_tower()
    await wait_until(hub.list_sessions)


async def test_queued_connections_are_accepted_in_few_iterations_and_at_the_configured_rate(network):
    network.update_fleet(links=LinkSettings(max_handshakes_per_s=48))
    await network.start_hub_machine()
    machine, metrics = network.fleet.machines_by_id["a0"], network.contexts["a0"].metrics
    await asyncio.sleep(0.1)
    start_s = time.monotonic()
    for _ in range(96):
        socket.create_connection((machine.host, machine.port + 1)).close()
    for _ in range(30):
        time.sleep(0.005)  # A busy event loop.
        await asyncio.sleep(0)
    assert 48 <= metrics["handshakes_total:failed"] <= 49 + 48 * (time.monotonic() - start_s)
    await wait_until(lambda: metrics["handshakes_total:failed"] == 96)
