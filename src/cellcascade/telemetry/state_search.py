"""Finds nodes by the state that the dashboard shows. It reads the fleet's summary, so it decodes no report."""

from collections.abc import Iterator

from cellcascade.config.fleet import Fleet
from cellcascade.telemetry.summary import FleetSummary

WORST_QUERY = "worst"
GENERATION_PREFIX = "generation:"
STATES = ("healthy", "canary", "outdated", "not_ready", "degraded", "disconnected")


def is_state_query(query: str) -> bool:
    return query in (WORST_QUERY, *STATES) or query.startswith(GENERATION_PREFIX)


def find_by_state(fleet: Fleet, summary: FleetSummary, released: int, query: str) -> list[str]:
    """Return the matching hub machines and towers. A degraded node also matches the state of its generation."""
    if query == WORST_QUERY:
        return [tower.id for tower in summary.worst_towers]

    def is_match(generation: int | None, is_degraded: bool) -> bool:
        if generation is None:
            return query == "disconnected"
        states = {
            "healthy": not is_degraded and generation == (released or generation) > 0,
            "canary": generation > released > 0,
            "outdated": 0 < generation < released,
            "not_ready": generation == 0,
            "degraded": is_degraded,
            f"{GENERATION_PREFIX}{generation}": True,
        }
        return states.get(query, False)

    nodes = list(_iterate_nodes(fleet, summary))
    matches = {state: is_match(*state) for state in {state for _, state in nodes}}
    return [node_id for node_id, state in nodes if matches[state]]


def _iterate_nodes(fleet: Fleet, summary: FleetSummary) -> Iterator[tuple[str, tuple[int | None, bool]]]:
    """Yield each node's ID with its generation and whether it is degraded."""
    for hub in summary.hubs:
        yield from ((machine.id, (machine.generation, machine.is_degraded)) for machine in hub.machines)
        degraded_indices = set(hub.degraded_tower_indices)
        for index, tower in enumerate(fleet.towers_by_hub_id[hub.id]):
            yield tower.id, (hub.tower_generations[index], index in degraded_indices)
