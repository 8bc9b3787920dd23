"""The main module of a relay process, which carries and counts the traffic of some nodes."""

import asyncio
import mmap
import sys
from contextlib import AsyncExitStack, closing
from pathlib import Path

import msgspec
import uvloop

from cellcascade.lab.cluster.shard import ShardSpec, announce_ready, read_shard_spec, write_message
from cellcascade.lab.network.capture import PacketCapture
from cellcascade.lab.network.links import Impairment, LinkTable, get_access_state_bytes
from cellcascade.lab.network.tcp_relay import TcpRelay
from cellcascade.lab.network.timer_wheel import TimerWheel
from cellcascade.lab.network.traffic import TrafficMeter
from cellcascade.lab.network.udp_relay import UdpRelay
from cellcascade.lab.scenario.plan import Plan, load_plan


async def run_relay(spec: ShardSpec) -> None:
    """Relay until standard input closes. Each further input line is the list of all active impairments."""
    plan = load_plan(Path(spec.plan_directory))
    with (Path(spec.socket_directory) / "access-queues").open("ab+") as file:
        file.truncate(get_access_state_bytes(plan.fleet))
        access_state = memoryview(mmap.mmap(file.fileno(), 0))
    async with asyncio.TaskGroup() as tasks, AsyncExitStack() as stack:
        meter = stack.enter_context(closing(TrafficMeter(Path(spec.host_history_directory) / "links", spec.index)))
        table = LinkTable(plan.fleet, plan.scenario.network, plan.tower_links, meter, plan.scenario.seed, access_state)
        table.network_round_trips_ms = spec.network_round_trips_ms
        wheel = TimerWheel()
        if plan.scenario.network.mode == "kernel":
            stack.enter_context(closing(PacketCapture(plan.addresses, table, wheel)))
        else:
            for node_id in spec.node_ids:
                await _open_routes(stack, plan, node_id, table, wheel)
        if plan.scenario.network.mode == "kernel" or spec.node_ids[0] in plan.fleet.towers_by_id:
            stack.callback(tasks.create_task(wheel.run_ticks()).cancel)
        announce_ready()
        while line := await asyncio.to_thread(sys.stdin.buffer.readline):
            table.set_impairments(msgspec.json.decode(line, type=list[Impairment]))
            write_message("applied")


async def _open_routes(stack: AsyncExitStack, plan: Plan, node_id: str, table: LinkTable, wheel: TimerWheel) -> None:
    fleet, relay_host = plan.fleet, plan.addresses[node_id]
    # A loopback source address cannot reach another host.
    source_host = relay_host if fleet.cores[0].host.startswith("127.") else "0.0.0.0"
    if node_id in fleet.towers_by_id:
        stack.enter_context(closing(UdpRelay(node_id, relay_host, source_host, table, wheel)))
    for peer_id in fleet.get_node(node_id).routes:
        peer = fleet.machines_by_id.get(peer_id) or fleet.cores_by_id[peer_id]
        channels = table.get_channel(node_id, peer_id), table.get_channel(peer_id, node_id)
        for port in peer.tcp_ports:
            relay = TcpRelay(relay_host, source_host, (peer.host, port), *channels)
            stack.enter_context(closing(await relay.start_server()))


if __name__ == "__main__":
    uvloop.run(run_relay(read_shard_spec()))
