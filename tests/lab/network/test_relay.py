"""Real packets through a relay process, in both link modes."""

import asyncio
import contextlib
import os
import shutil
import socket
import time
from types import SimpleNamespace

import numpy as np
import pytest

from cellcascade.lab.cluster.shard import start_shard
from cellcascade.lab.history import TRAFFIC_DTYPE
from cellcascade.lab.network.control import NetworkControl
from cellcascade.lab.network.kernel import create_kernel_network
from cellcascade.lab.network.links import Impairment

TOWER_ID, MACHINE_ID = "tower-0-0", "hub-0-b"
PARTITION = Impairment(frozenset({TOWER_ID}), frozenset(), "outbound", None)
HAS_KERNEL_LINKS = os.geteuid() == 0 and os.path.exists("/dev/net/tun") and shutil.which("tc")

pytestmark = pytest.mark.parametrize(
    "mode", ["virtual", pytest.param("kernel", marks=pytest.mark.skipif(not HAS_KERNEL_LINKS, reason="needs root"))]
)


@contextlib.asynccontextmanager
async def open_link(prepare_shard, mode, socket_type, *overrides, port_offset=0):
    """Yield a tower's socket and a hub machine's bound socket, with the relay between them."""
    plan, spec = prepare_shard([TOWER_ID], f"network.mode={mode}", *overrides)
    async with asyncio.timeout(60), contextlib.AsyncExitStack() as stack:
        kernel = stack.enter_context(create_kernel_network(plan)) if mode == "kernel" else None
        relay = await stack.enter_async_context(start_shard("relay", "cellcascade.lab.network.relay", spec))
        await relay.receive_line()
        control, sockets = NetworkControl([relay], kernel), []
        for node_id in (TOWER_ID, MACHINE_ID):
            with control.enter_namespace(node_id):
                sockets.append(stack.enter_context(socket.socket(type=socket_type | socket.SOCK_NONBLOCK)))
        machine = plan.fleet.machines_by_id[MACHINE_ID]
        sockets[1].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sockets[1].bind((machine.host, machine.port + port_offset))
        address = plan.fleet.get_address(TOWER_ID, MACHINE_ID)[0], machine.port + port_offset
        yield SimpleNamespace(tower=sockets[0], hub=sockets[1], address=address, control=control)
        await relay.finish_output()


def sum_link_bytes(directory):
    records = np.fromfile(directory / "links" / f"tower.{TOWER_ID}.0.bin", TRAFFIC_DTYPE)
    return int(records["up_bytes"].sum()), int(records["down_bytes"].sum())


async def test_datagrams_are_delayed_partitioned_and_counted_with_headers(prepare_shard, mode, tmp_path):
    loop = asyncio.get_running_loop()
    async with open_link(prepare_shard, mode, socket.SOCK_DGRAM, "network.tower.round_trip_ms=100") as link:
        start_s = time.monotonic()
        link.tower.sendto(b"q" * 100, link.address)
        _, tower_address = await loop.sock_recvfrom(link.hub, 2000)
        link.hub.sendto(b"r" * 300, tower_address)
        assert await loop.sock_recvfrom(link.tower, 2000) == (b"r" * 300, link.address)
        assert time.monotonic() - start_s >= 0.1

        await link.control.add_impairment(PARTITION)
        link.tower.sendto(b"lost", link.address)
        link.hub.sendto(b"down", tower_address)
        assert await loop.sock_recv(link.tower, 2000) == b"down"
        await link.control.remove_impairment(PARTITION)
        link.tower.sendto(b"next", link.address)
        assert await loop.sock_recv(link.hub, 2000) == b"next"
    assert sum_link_bytes(tmp_path) == (108 + 3 * 28, 304 + 2 * 28)


@pytest.mark.parametrize("limit", ["network.tower.rate_mbps=1", "network.access.rate_mbps=1", "fault"])
async def test_rate_limit_delays_a_burst(prepare_shard, mode, limit):
    async with open_link(prepare_shard, mode, socket.SOCK_DGRAM, *([] if limit == "fault" else [limit])) as link:
        if limit == "fault":
            await link.control.add_impairment(Impairment(frozenset({TOWER_ID}), frozenset(), "both", {"rate_mbps": 1}))
        start_s = time.monotonic()
        for _ in range(40):
            link.tower.sendto(bytes(1222), link.address)  # 10 ms at 1 Mbps.
        for _ in range(40):
            await asyncio.get_running_loop().sock_recv(link.hub, 2000)
        assert time.monotonic() - start_s > 0.36


async def test_stream_survives_a_partition_and_is_counted_with_overhead(prepare_shard, mode, tmp_path):
    loop, payload = asyncio.get_running_loop(), np.random.default_rng(1).bytes(1_000_000)
    async with open_link(prepare_shard, mode, socket.SOCK_STREAM, "network.tower.round_trip_ms=4") as link:
        link.hub.listen()
        await loop.sock_connect(link.tower, link.address)
        reader, writer = await asyncio.open_connection(sock=(await loop.sock_accept(link.hub))[0])
        await link.control.add_impairment(PARTITION)
        await loop.sock_sendall(link.tower, payload[:10])
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(reader.read(1), 0.2)
        await link.control.remove_impairment(PARTITION)
        receiving = asyncio.create_task(reader.read())
        await loop.sock_sendall(link.tower, payload[10:])
        link.tower.shutdown(socket.SHUT_WR)
        assert await receiving == payload
        writer.close()
    up_bytes, down_bytes = sum_link_bytes(tmp_path)
    assert 1_035_000 < up_bytes < 1_200_000
    assert 0 < down_bytes < 50_000


@pytest.mark.parametrize(("port_offset", "round_trips_ms"), [(0, (200, 1e6)), (1, (1e6, 200))])
async def test_calls_and_escalations_have_their_own_round_trips(prepare_shard, mode, port_offset, round_trips_ms):
    override = "network.tower={{round_trip_ms={}, escalation_round_trip_ms={}}}".format(*round_trips_ms)
    loop = asyncio.get_running_loop()
    async with open_link(prepare_shard, mode, socket.SOCK_DGRAM, override, port_offset=port_offset) as link:
        start_s = time.monotonic()
        link.tower.sendto(b"request", link.address)
        link.hub.sendto(*await loop.sock_recvfrom(link.hub, 2000))
        await loop.sock_recv(link.tower, 2000)
        assert time.monotonic() - start_s >= 0.2
