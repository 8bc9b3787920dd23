"""A tower's sessions and calls with its standby hub, on real sockets."""

import asyncio
import socket
import time

from cellcascade.config.fleet import Tower
from cellcascade.link.datagram import key_exchange
from cellcascade.link.datagram.frames import SLOT_COUNT
from cellcascade.link.sockets import bind_socket
from tests.link.network import BULK_ECHO, ECHO, EchoRequest
from tests.waiting import wait_until


def is_reachable(scheduler):
    return scheduler.is_hub_reachable(time.monotonic())


async def test_tower_calls_its_standby_while_calls_to_its_dead_hub_wait(network):
    await network.start_hub_machine("a0")
    standby = await network.start_hub_machine("b0")
    tower = await network.start_tower()
    await wait_until(lambda: is_reachable(tower.scheduler) and is_reachable(tower.scheduler.sibling))
    assert [session.is_guest for session in standby.list_sessions()] == [True]
    await network.stop_node("a0")
    calls = [asyncio.create_task(tower.call_method("a0", ECHO, EchoRequest(), 600)) for _ in range(SLOT_COUNT)]
    await wait_until(lambda: not is_reachable(tower.scheduler))
    response = await tower.call_method("b0", BULK_ECHO, EchoRequest(b"x", 200_000), 20)
    assert (response.caller_id, len(response.data)) == ("t0", 200_000)
    assert (await tower.call_method("b0", ECHO, EchoRequest(b"y"), 20)).data == b"y"
    assert is_reachable(tower.scheduler.sibling)
    assert all(call.cancel() for call in calls)


async def test_unanswered_key_exchanges_with_the_home_hub_do_not_delay_the_standby(network, monkeypatch):
    monkeypatch.setattr(key_exchange, "HANDSHAKE_TIMEOUT_S", 600)
    for machine in network.fleet.hubs_by_id["a"].machines:
        network.exit_stack.enter_context(bind_socket(socket.SOCK_STREAM, machine.host, machine.port + 1))
    tower = await network.start_tower()
    await asyncio.sleep(0.5)
    await network.start_hub_machine("b0")
    await wait_until(lambda: is_reachable(tower.scheduler.sibling))
    assert [event for event in network.events if "key exchange with a" in str(event)] == []


async def test_move_to_the_standby_keeps_both_sessions_and_exchanges_their_roles(network):
    hubs = [await network.start_hub_machine(machine_id) for machine_id in ("a0", "b0")]
    tower = await network.start_tower()
    await wait_until(lambda: tower.list_live_machines() == ("a0", "b0"))
    session_ids = [hub.list_sessions()[0].session_id for hub in hubs]
    network.update_fleet(towers=(Tower(id="t0", hub="b"),))
    await wait_until(lambda: [hub.list_sessions()[0].is_guest for hub in hubs] == [True, False])
    for machine_id in ("a0", "b0"):
        assert (await tower.call_method(machine_id, ECHO, EchoRequest(), 20)).caller_id == "t0"
    assert [session.session_id for hub in hubs for session in hub.list_sessions()] == session_ids


async def test_hub_closes_the_session_of_a_tower_that_is_no_longer_its_guest(network):
    standby = await network.start_hub_machine("b0")
    await network.start_tower()
    await wait_until(standby.list_sessions)
    del network.contexts["t0"]  # The tower keeps its old fleet file.
    network.update_fleet(towers=(Tower(id="t0", hub="a", standby_hub=False),))
    await wait_until(lambda: any("t0 is not a tower of b" in str(event) for event in network.events))
    assert not standby.list_sessions()
