"""Builds the fleet of a scenario, and assigns its nodes to addresses, processes and hosts."""

import heapq
import itertools
import socket
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from ipaddress import IPv4Address
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from cellcascade.config.fleet import FLEET_FORMAT_VERSION, Fleet, Role
from cellcascade.errors import InputError
from cellcascade.lab.load.arrivals import compute_tower_rates
from cellcascade.lab.scenario.file import Scenario
from cellcascade.lab.scenario.plan import ProcessPlan, list_hub_machines

ADDRESS_BLOCKS = range(16, 255)
MAX_NODE_COUNT = 60_000
RESERVATION_PORT = 6399
HTTP_PORT = 6400
FIRST_HUB_PORT = 7400
FIRST_CORE_PORT = 6500
PORTS_PER_CORE = 5


class Topology(NamedTuple):
    fleet: Fleet
    processes: list[ProcessPlan]
    addresses: dict[str, str]


@contextmanager
def reserve_address_block() -> Iterator[int]:
    """Yield a number B such that no other run on this machine uses 127.B.0.0/16. A bound socket is the lock."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as lock:
        for block in ADDRESS_BLOCKS:
            try:
                lock.bind((f"127.{block}.0.1", RESERVATION_PORT))
            except OSError:
                continue
            yield block
            return
    raise InputError("no block of loopback addresses is free; the lab needs Linux, where all of 127.0.0.0/8 is local")


def build_topology(scenario: Scenario, hosts: Sequence[str], address_block: int) -> Topology:
    """Lay out the fleet on `hosts`, or on this machine if `hosts` is empty.

    Every listener has its own ports. One relay address for each calling node therefore reaches all of its peers.
    """
    settings = scenario.topology
    core_ids = ["core-a", "core-b", "witness"] if settings.replicated_core else ["core-a"]
    machine_ids = [[f"hub-{hub}-{letter}" for letter in "abc"] for hub in range(len(settings.towers_per_hub))]
    tower_ids = [[f"tower-{hub}-{n}" for n in range(count)] for hub, count in enumerate(settings.towers_per_hub)]
    processes = _assign_processes(core_ids, machine_ids, tower_ids, scenario, len(hosts) or 1)
    host_indices = {node_id: process.host_index for process in processes for node_id in process.node_ids}
    if len(host_indices) > MAX_NODE_COUNT:
        raise InputError(f"the topology has {len(host_indices)} nodes; the limit is {MAX_NODE_COUNT}")

    is_kernel = scenario.network.mode == "kernel"
    first_address = IPv4Address(f"{10 if is_kernel else 127}.{address_block}.0.2")
    addresses = {node_id: str(first_address + index) for index, node_id in enumerate(host_indices)}
    listen_hosts = hosts or [f"127.{address_block}.0.1"]

    def describe_node(node_id: str, peer_ids: list[str], port: int | None = None) -> dict[str, Any]:
        entry: dict[str, Any] = {"id": node_id, "http_host": addresses[node_id], "http_port": HTTP_PORT}
        if not is_kernel:
            entry["routes"] = {peer_id: addresses[node_id] for peer_id in peer_ids if peer_id != node_id}
        if port is not None:
            entry |= {"host": addresses[node_id] if is_kernel else listen_hosts[host_indices[node_id]], "port": port}
        return entry

    core_ports = itertools.count(FIRST_CORE_PORT, PORTS_PER_CORE)
    hub_ports = itertools.count(FIRST_HUB_PORT, settings.worker_count + 1)
    tower_settings = {
        "http_port": HTTP_PORT if settings.tower_http else 0,
        "round_trip_ms": scenario.network.tower.round_trip_ms,
        "peak_decisions_per_s": scenario.load.peak_decisions_per_s,
        "standby_hub": settings.standby_hubs,
    }
    called_ids = [*core_ids, *itertools.chain(*machine_ids)]
    cores = [describe_node(core, called_ids, next(core_ports)) | {"witness": core == "witness"} for core in core_ids]
    hubs, towers = [], []
    for index, peer_ids in enumerate(machine_ids):
        machines = [
            describe_node(machine_id, peer_ids + core_ids, next(hub_ports)) | {"worker_count": settings.worker_count}
            for machine_id in peer_ids
        ]
        hubs.append({"id": f"hub-{index}", "machines": machines})
        for tower_id in tower_ids[index]:
            towers.append(describe_node(tower_id, []) | tower_settings | {"hub": f"hub-{index}"})
    nodes = {"format_version": FLEET_FORMAT_VERSION, "cores": cores, "hubs": hubs, "towers": towers}
    try:
        fleet = msgspec.convert({**scenario.fleet, **nodes}, Fleet)
    except msgspec.ValidationError as error:
        raise InputError(f"[fleet] of scenario {scenario.name!r}: {error}") from error
    if not is_kernel:
        routed_towers = (
            replace(tower, routes={machine.id: addresses[tower.id] for machine in list_hub_machines(fleet, tower.id)})
            for tower in fleet.towers
        )
        fleet = replace(fleet, towers=tuple(routed_towers))
    return Topology(fleet, processes, addresses)


def _assign_processes(
    core_ids: list[str],
    machine_ids: list[list[str]],
    tower_ids: list[list[str]],
    scenario: Scenario,
    host_count: int,
) -> list[ProcessPlan]:
    """Give each tower host an equal, contiguous share of the towers. Hub machines and cores rotate over their hosts."""
    settings = scenario.topology
    first_hub_host = settings.core_host_count if host_count > 1 else 0
    first_tower_host = first_hub_host + settings.hub_host_count if host_count > 1 else 0
    if not (tower_hosts := range(first_tower_host, host_count)):
        raise InputError(
            f"topology.core_host_count and hub_host_count reserve {first_tower_host} of the {host_count} machines, "
            "which leaves none for the towers"
        )
    core_hosts = itertools.cycle(range(first_hub_host) or tower_hosts)
    hub_hosts = itertools.cycle(range(first_hub_host, first_tower_host) or tower_hosts[::-1])
    processes = [ProcessPlan(Role.CORE, (node_id,), next(core_hosts)) for node_id in core_ids]
    processes += [ProcessPlan(Role.HUB, (node_id,), next(hub_hosts)) for node_id in itertools.chain(*machine_ids)]
    towers = tuple(itertools.chain(*tower_ids))
    rates = dict(zip(towers, compute_tower_rates(scenario.load, len(towers), scenario.seed).tolist(), strict=True))
    hub_indices = {tower_id: index for index, members in enumerate(tower_ids) for tower_id in members}
    for index, host_index in enumerate(tower_hosts):
        share = towers[len(towers) * index // len(tower_hosts) : len(towers) * (index + 1) // len(tower_hosts)]
        size = settings.towers_per_process
        groups = [share[start : start + size] for start in range(0, len(share), size)]
        # Only processes of the same hubs exchange towers, so that a fault on one hub's towers hits few others.
        for _, hub_groups in itertools.groupby(groups, lambda group: set(map(hub_indices.get, group))):
            processes += [ProcessPlan(Role.TOWER, group, host_index) for group in _balance_load([*hub_groups], rates)]
    return processes


def _balance_load(groups: list[tuple[str, ...]], rates: dict[str, float]) -> list[tuple[str, ...]]:
    """Return groups of the same sizes with similar total rates: the busiest tower joins the least loaded group."""
    tower_ids = list(itertools.chain(*groups))
    members: list[list[str]] = [[] for _ in groups]
    heap = [(0.0, index) for index in range(len(groups))]
    for tower_id in sorted(tower_ids, key=lambda tower_id: -rates[tower_id]):
        total_rate, index = heapq.heappop(heap)
        members[index].append(tower_id)
        if len(members[index]) < len(groups[index]):
            heapq.heappush(heap, (total_rate + rates[tower_id], index))
    balanced = [tuple(sorted(group, key=tower_ids.index)) for group in members]
    return sorted(balanced, key=lambda group: tower_ids.index(group[0]))
