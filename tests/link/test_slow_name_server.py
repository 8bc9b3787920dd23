import asyncio

import pytest
from msgspec.structs import replace

from cellcascade.config.fleet import Role, Tower
from cellcascade.link.datagram import key_exchange
from cellcascade.link.http.server import HttpServer
from cellcascade.link.http.transport import HttpTransport
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.link.rpc import UnreachableError
from cellcascade.node import resolver
from tests.link.network import ECHO, OPERATOR_ECHO, EchoRequest
from tests.waiting import wait_until


async def start_named_core(network, name_server):
    await network.start_component("core", HttpServer(*network.create_node("core"), network.router))
    (core,) = network.fleet.cores
    name_server.addresses["core.test"] = [core.host]
    network.update_fleet(cores=(replace(core, host="core.test"),))
    name_server.is_responding.clear()


async def test_lookup_is_outside_the_handshake_timeout_and_delays_no_other_machine(network, name_server, monkeypatch):
    monkeypatch.setattr(key_exchange, "HANDSHAKE_TIMEOUT_S", 1.0)
    monkeypatch.setattr(resolver, "REFRESH_INTERVAL_S", 0)
    for machine_id in ("a0", "a1", "a2"):
        await network.start_hub_machine(machine_id)
    name_server.addresses["a0.test"] = [network.fleet.machines_by_id["a0"].host]
    network.update_fleet(towers=(Tower(id="t0", hub="a", routes={"a0": "a0.test"}),))
    name_server.is_responding.clear()
    tower = await network.start_tower()
    await wait_until(lambda: tower.list_live_machines() == ("a1", "a2") and name_server.lookup_counts)
    await asyncio.sleep(1.2)
    name_server.is_responding.set()
    await wait_until(lambda: tower.get_session("a0"))
    assert name_server.lookup_counts == {"a0.test": 1}
    name_server.is_responding.clear()
    session = tower.get_session("a0")
    session.renewal_s = 0.0
    await wait_until(lambda: tower.get_session("a0") not in (None, session))


async def test_node_keeps_its_call_timeout_and_then_needs_no_name_server(network, name_server, monkeypatch):
    monkeypatch.setattr(resolver, "REFRESH_INTERVAL_S", 0)
    await start_named_core(network, name_server)
    async with HttpTransport(*network.create_node("a0")) as transport:
        with pytest.raises(UnreachableError, match=r"lookup of core\.test is still pending"):
            await transport.call_method("core", ECHO, EchoRequest(), 0.05)
        name_server.is_responding.set()
        await wait_until(resolver._cache["core.test"].lookup.done)
        name_server.is_responding.clear()
        assert (await transport.call_method("core", ECHO, EchoRequest(b"x"), 20)).data == b"x"


async def test_operator_waits_for_a_lookup_that_outlasts_the_call_timeout(network, name_server):
    await start_named_core(network, name_server)
    network.authority.issue_credentials(network.directory / "admin", "admin", Role.OPERATOR)
    asyncio.get_running_loop().call_later(2.2, name_server.is_responding.set)
    async with HttpTransport.for_operator(network.fleet, load_credentials(network.directory / "admin")) as transport:
        assert (await transport.call_method("core", OPERATOR_ECHO, EchoRequest(b"x"), 2)).data == b"x"
