"""Divides a host's nodes among relay and load processes, so that each process stays far below one core."""

import math

from cellcascade.config.fleet import Role
from cellcascade.lab.load.arrivals import compute_tower_rates
from cellcascade.lab.scenario.plan import Plan

REQUESTS_PER_LOAD_PROCESS = 7_000
PACKETS_PER_RELAY = 8_000
"""Both are per second."""
ROWS_PER_REQUEST_COST = 16
"""Planning and recording this many rows costs as much as sending one request."""
MAX_TOWERS_PER_PROCESS = 128
"""A relay needs up to 30 descriptors for each tower, and a common hard limit is 4096."""
MAX_TOWER_PACKETS_PER_S = 700
SYNC_PACKETS_PER_S = 200
HUBS_PER_RELAY = 4


def divide_load(plan: Plan, host_index: int, cpu_count: int) -> list[list[str]]:
    request_rates = _estimate_request_rates(plan, host_index)
    request_cost = 1 + plan.scenario.load.rows_per_request / ROWS_PER_REQUEST_COST
    return _divide_towers(
        request_rates, REQUESTS_PER_LOAD_PROCESS / request_cost, plan.scenario.load.process_count, cpu_count
    )


def divide_relays(plan: Plan, host_index: int, cpu_count: int) -> list[list[str]]:
    """Bulk TCP traffic of hubs and cores gets its own relays. The machines of a hub share one, as they share a link."""
    packet_rates = {
        tower_id: min(rate * plan.scenario.load.rows_per_request, MAX_TOWER_PACKETS_PER_S) + SYNC_PACKETS_PER_S
        for tower_id, rate in _estimate_request_rates(plan, host_index).items()
    }
    hub_indices = {hub.id: index for index, hub in enumerate(plan.fleet.hubs)}
    server_groups = {0: plan.list_nodes(host_index, Role.CORE)}
    for machine_id in plan.list_nodes(host_index, Role.HUB):
        group_index = hub_indices[plan.fleet.get_hub(machine_id).id] // (HUBS_PER_RELAY * plan.host_count)
        server_groups.setdefault(group_index, []).append(machine_id)
    tower_groups = _divide_towers(packet_rates, PACKETS_PER_RELAY, plan.scenario.network.process_count, cpu_count)
    return tower_groups + [group for group in server_groups.values() if group]


def _estimate_request_rates(plan: Plan, host_index: int) -> dict[str, float]:
    scenario = plan.scenario
    factor = max(load.rate_factor for phase in scenario.phases for load in (phase, *phase.groups.values()))
    rates = compute_tower_rates(scenario.load, len(plan.fleet.towers), scenario.seed) * factor
    rates = rates.clip(max=scenario.load.peak_decisions_per_s) / scenario.load.rows_per_request
    rates_by_id = dict(zip(plan.fleet.towers_by_id, rates.tolist(), strict=True))
    return {tower_id: rates_by_id[tower_id] for tower_id in plan.list_nodes(host_index, Role.TOWER)}


def _divide_towers(
    rates: dict[str, float], rate_per_process: float, process_count: int | None, cpu_count: int
) -> list[list[str]]:
    if process_count is None:
        busy_count = min(sum(rates.values()) / rate_per_process, cpu_count // 4)
        process_count = math.ceil(max(busy_count, len(rates) / MAX_TOWERS_PER_PROCESS))
    tower_ids = sorted(rates, key=rates.__getitem__)
    return [tower_ids[index::process_count] for index in range(min(process_count, len(tower_ids)))]
