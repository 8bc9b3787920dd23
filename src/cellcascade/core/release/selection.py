"""Selects the hub machines and the towers that try a generation first. This module does no I/O."""

import functools
import itertools
from collections.abc import Collection, Sequence

from cellcascade.config.fleet import Fleet
from cellcascade.core.policy.state import CoreState
from cellcascade.generation.manifest import Release, compute_canary_rank

STAGED_MACHINE_COUNT = 3
MAX_CANARY_SALT_COUNT = 64
SUFFICIENT_SERVING_COUNT = 50
"""Half of the towers that a trial compares. Each further salt costs a hash of every tower's ID."""
MAX_EXTRA_CANARY_COUNT = 2
MAX_REPLACED_CANARY_COUNT = 8


def select_staged_machines(fleet: Fleet, connected_ids: Collection[str]) -> tuple[str, ...]:
    """Return connected machines of the hubs with the most towers, from different hubs where possible."""
    hubs = sorted(fleet.hubs, key=lambda hub: -len(fleet.towers_by_hub_id[hub.id]))
    ids_by_hub = ([machine.id for machine in hub.machines if machine.id in connected_ids] for hub in hubs)
    machine_ids = filter(None, itertools.chain.from_iterable(itertools.zip_longest(*ids_by_hub)))
    return tuple(itertools.islice(machine_ids, STAGED_MACHINE_COUNT))


def count_canaries(fleet: Fleet) -> int:
    return int(len(fleet.towers) * fleet.release.canary_share)


def compute_canary_limit(fleet: Fleet) -> int:
    """Return how many towers a canary may admit, whether they report or not."""
    count = count_canaries(fleet)
    return count + max(min(count, MAX_REPLACED_CANARY_COUNT), MAX_EXTRA_CANARY_COUNT)


def start_canary_stage(state: CoreState, fleet: Fleet, serving_ids: Collection[str]) -> CoreState:
    """Release the head to `count_canaries` towers. Try salts until half of them are in `serving_ids`.

    The towers that would join next should be too, because a wider rank limit admits every tower before them.
    A salt that selects SUFFICIENT_SERVING_COUNT of `serving_ids` needs neither.
    """
    generation, canary_count = state.release.head, count_canaries(fleet)
    required_count, attempts = min(canary_count / 2, len(serving_ids) / 2, SUFFICIENT_SERVING_COUNT), []
    for attempt in range(MAX_CANARY_SALT_COUNT):
        salt = attempt << 32  # So that no other generation has the same seed.
        ranks = rank_towers(fleet, generation + salt)[: canary_count + MAX_EXTRA_CANARY_COUNT]
        is_serving = [tower_id in serving_ids for _, tower_id in ranks]
        serving_count = sum(is_serving[:canary_count])
        is_sufficient = serving_count >= SUFFICIENT_SERVING_COUNT or not serving_ids
        score = min(serving_count, required_count), is_sufficient or all(is_serving[canary_count:])
        attempts.append((score, salt, ranks[canary_count - 1][0] + 1))
        if score == (required_count, True):
            break
    _, salt, rank_limit = max(attempts)
    return state.update_release(
        staged=None, staged_machine_ids=(), canary=generation, canary_salt=salt, canary_rank_limit=rank_limit
    )


def find_wider_rank_limit(
    release: Release, fleet: Fleet, serving_ids: Collection[str], abstaining_ids: Collection[str]
) -> int | None:
    """Return the `canary_rank_limit` that adds one tower of `serving_ids`, if any is within `compute_canary_limit`.

    That limit bounds the towers that vote or may have crashed. Those of `abstaining_ids` report and have no vote, so
    up to MAX_REPLACED_CANARY_COUNT of them do not count toward it.
    """
    limit = compute_canary_limit(fleet)
    ranks = rank_towers(fleet, release.head + release.canary_salt)[: limit + MAX_REPLACED_CANARY_COUNT]
    ranks = [(rank, key) for rank, key in ranks if key not in abstaining_ids][:limit]
    return next((rank + 1 for rank, key in ranks if rank >= release.canary_rank_limit and key in serving_ids), None)


def rank_towers(fleet: Fleet, seed: int) -> Sequence[tuple[int, str]]:
    return _rank_tower_ids(tuple(fleet.towers_by_id), seed)


@functools.lru_cache(2)
def _rank_tower_ids(tower_ids: tuple[str, ...], seed: int) -> Sequence[tuple[int, str]]:
    """The selection of the canaries and each stage of the trial share one ranking."""
    return sorted((compute_canary_rank(tower_id, seed), tower_id) for tower_id in tower_ids)
