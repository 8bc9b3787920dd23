"""Runs a virtual fleet on several CPUs: the hub machines in this process, and the towers in child processes.

No datagram arrives sooner than the shortest link delay, so all run that long alone, and then exchange their datagrams.
The figures do not depend on the number of processes.
"""

import contextlib
import gc
import multiprocessing
from collections.abc import Callable, Collection, Mapping, Sequence
from multiprocessing.connection import Connection
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellcascade.lab.checker.decisions import Counts
from cellcascade.lab.load.arrivals import compute_tower_rates
from cellcascade.lab.virtual.fleet import DRAIN_S, WARM_UP_S, VirtualFleet
from cellcascade.lab.virtual.network import Delivery

MIN_WINDOW_S = 0.001

Selections = Mapping[str, Sequence[str]]
"""Node IDs by name."""


class ShardResult(NamedTuple):
    counts: dict[str, Counts]
    """By the name of the selection."""
    traffic: dict[str, NDArray[np.void]]


def run_shards(fleet: VirtualFleet, selections: Selections, cpu_count: int) -> list[ShardResult]:
    """Run the whole load of `fleet`, which has not been started."""
    scenario = fleet.scenario
    if _compute_window_s(fleet) < MIN_WINDOW_S:
        return [_run_nodes(fleet, list(fleet.nodes), selections, None)]
    rates = compute_tower_rates(scenario.load, len(fleet.towers), scenario.seed)
    tower_ids = [tower_id for _, tower_id in sorted(zip(rates, fleet.towers, strict=True))]
    child_count = 1 if scenario.network.access.rate_mbps else max(1, min(cpu_count - 1, len(tower_ids) // 2))
    shard_indices = {tower_id: index % child_count for index, tower_id in enumerate(tower_ids)}
    context, connections = multiprocessing.get_context("fork"), list[Connection]()

    def exchange_deliveries(outgoing: list[Delivery]) -> list[Delivery]:
        parts: list[list[Delivery]] = [[] for _ in connections]
        for delivery in outgoing:
            parts[shard_indices[delivery[2][0]]].append(delivery)
        incoming = []
        for connection, part in zip(connections, parts, strict=True):
            incoming += connection.recv()
            connection.send(part)
        return sorted(incoming, key=lambda delivery: delivery[:2])

    with contextlib.ExitStack() as stack:
        for index in range(child_count):
            connection, child_connection = context.Pipe()
            connections.append(stack.enter_context(connection))
            arguments = fleet, tower_ids[index::child_count], selections, child_connection, connections
            child = context.Process(target=_run_child, args=arguments)
            with child_connection:
                child.start()
            stack.callback(child.join)
            stack.callback(child.kill)
        result = _run_nodes(fleet, list(fleet.machines), selections, exchange_deliveries)
        return [result, *(connection.recv() for connection in connections)]


def _run_child(
    fleet: VirtualFleet, tower_ids: list[str], selections: Selections, parent: Connection, inherited: list[Connection]
) -> None:
    def exchange_deliveries(outgoing: list[Delivery]) -> list[Delivery]:
        parent.send(outgoing)
        return list(parent.recv())

    for connection in inherited:  # Otherwise this process would not notice the parent's death.
        connection.close()
    gc.freeze()
    parent.send(_run_nodes(fleet, tower_ids, selections, exchange_deliveries))


def _run_nodes(
    fleet: VirtualFleet,
    node_ids: Collection[str],
    selections: Selections,
    exchange_deliveries: Callable[[list[Delivery]], list[Delivery]] | None,
) -> ShardResult:
    fleet.start_nodes(node_ids)
    with contextlib.closing(fleet):
        if exchange_deliveries:
            for time_s in np.arange(-WARM_UP_S, fleet.scenario.duration_s + DRAIN_S, _compute_window_s(fleet)).tolist():
                fleet.network.outgoing = []
                fleet.run_until(time_s)
                for delivery in exchange_deliveries(fleet.network.outgoing):
                    fleet.network.deliver_datagram(*delivery)
        fleet.run_load()
        counts = {name: fleet.sum_counts(fleet.nodes.keys() & members) for name, members in selections.items()}
        return ShardResult(counts, dict(fleet.network.meter.list_traffic()))


def _compute_window_s(fleet: VirtualFleet) -> float:
    keys, scenario = ("round_trip_ms", "escalation_round_trip_ms"), fleet.scenario
    values = [
        getattr(link, key) for link in map(fleet.get_link, fleet.network.links.fleet.towers_by_id) for key in keys
    ]
    values += [getattr(fault, "link", {}).get(key) for fault in scenario.faults for key in keys]
    return float(min(value for value in values if value is not None)) / 2000
