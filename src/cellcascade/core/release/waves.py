"""Resolves the selectors of an operator's commands into the waves of a rollout, and describes them. No I/O."""

from collections.abc import Collection

from msgspec.structs import replace

from cellcascade.config.fleet import Fleet
from cellcascade.config.labels import select_towers
from cellcascade.core.policy.state import CoreState
from cellcascade.core.release.selection import count_canaries, rank_towers
from cellcascade.errors import InputError
from cellcascade.generation.history import RolloutProgress, WaveProgress
from cellcascade.generation.operator_messages import RolloutPlan
from cellcascade.generation.rollout import (
    ALL_TOWERS,
    CANARIES,
    Rollout,
    TowerSet,
    Wave,
    build_tower_set,
    compute_short_hash,
)

MAX_WAVE_COUNT = 16
"""Of `promote SELECTOR`."""
MAX_CANDIDATE_COUNT = 100
"""A group's sample is drawn from this many of its towers, which bounds the time of one evaluation."""
MAX_SHADOW_TOWER_COUNT = 256
"""More towers would not narrow the result's interval enough to pay for their downloads and reports."""


def resume_rollout(state: CoreState) -> Rollout | None:
    """Return the rollout with which the next generation repeats the interrupted import. Its waves restart together."""
    rollout = state.release.get_rollout(state.interrupted_import)
    if rollout is None or rollout.is_complete:
        return None
    return replace(rollout, generation=state.next_generation, has_passed=False)


def start_rollout(plan: RolloutPlan, number: int, fleet: Fleet, busy_ids: Collection[str]) -> Rollout:
    """Return the rollout of the import `number`, or raise InputError. A sample of towers prefers `busy_ids`."""
    ranked_ids = [tower_id for _, tower_id in rank_towers(fleet, number)]
    ranked_ids.sort(key=lambda tower_id: tower_id not in busy_ids)
    if plan.selector == CANARIES:
        if not (tower_ids := set(ranked_ids[: count_canaries(fleet)])):
            raise InputError("release.canary_share selects no tower of this fleet; name the towers with a selector")
    else:
        tower_ids = _select_tower_ids(fleet, plan.selector)
        if plan.is_shadow:
            tower_ids = set([key for key in ranked_ids if key in tower_ids][:MAX_SHADOW_TOWER_COUNT])
    return Rollout(
        generation=number,
        first_generation=number,
        waves=(_build_wave(plan.selector, tower_ids, fleet, number),),
        towers=build_tower_set(tower_ids, fleet.towers_by_id),
        is_held=plan.is_held and not plan.is_shadow,
        is_shadow=plan.is_shadow,
    )


def add_wave(rollout: Rollout, selector: str, fleet: Fleet) -> Rollout:
    if len(rollout.waves) > MAX_WAVE_COUNT:
        raise InputError(f"a rollout has at most {MAX_WAVE_COUNT} further waves before `promote` without a selector")
    earlier_ids = list_members(rollout.towers, fleet)
    if not (added_ids := _select_tower_ids(fleet, selector) - earlier_ids):
        raise InputError(f"every tower with {selector} is in an earlier wave of generation {rollout.generation}")
    towers = build_tower_set(earlier_ids | added_ids, fleet.towers_by_id)
    return rollout.add_wave(_build_wave(selector, added_ids, fleet, rollout.generation), towers)


def describe_rollout(state: CoreState, fleet: Fleet) -> RolloutProgress | None:
    if (rollout := state.get_open_rollout()) is None:
        return None
    if rollout.is_shadow:
        record = state.get_record(rollout.generation)
        return RolloutProgress(rollout.generation, "shadow", False, (), record.shadow if record else None)
    is_interrupted = rollout.generation == state.interrupted_import
    *earlier, last = rollout.waves
    last_count = last.tower_count or max(len(fleet.towers) - sum(wave.tower_count for wave in earlier), 0)
    waves = (
        *(WaveProgress(wave.selector, wave.tower_count, True) for wave in earlier),
        WaveProgress(last.selector, last_count, rollout.has_passed and not is_interrupted),
    )
    if is_interrupted:
        return RolloutProgress(rollout.generation, "restarting", rollout.is_held, waves)
    return RolloutProgress(rollout.generation, "held" if rollout.has_passed else "checking", rollout.is_held, waves)


def list_members(towers: TowerSet, fleet: Fleet) -> set[str]:
    return {tower_id for tower_id in fleet.towers_by_id if tower_id in towers}


def split_waves(rollout: Rollout, fleet: Fleet) -> tuple[dict[str, int | None], set[str]]:
    """Return the towers of the earlier waves, each with the index of the wave that it votes for, and those of the last.

    If the earlier waves have all towers, those vote on the last one too.
    """
    all_ids = set(fleet.towers_by_id) if rollout.is_complete else list_members(rollout.towers, fleet)
    indices = {key: index for index, wave in enumerate(rollout.waves[:-1]) for key in wave.sample_hashes}
    earlier = {key: indices.get(compute_short_hash(key)) for key in all_ids if key in rollout.earlier_towers}
    if not all(wave.sample_hashes for wave in rollout.waves[:-1]):
        matches = _match_selectors(rollout, fleet, set(earlier) or all_ids)
        unlisted = {key: index for key, index in matches.items() if not rollout.waves[index].sample_hashes}
        earlier |= {key: index for key, index in unlisted.items() if index < len(rollout.waves) - 1}
    return earlier, (all_ids - earlier.keys()) or all_ids


def describe_wave(selector: str) -> str:
    return "the wave " + {CANARIES: "of canaries", ALL_TOWERS: "of all other towers"}.get(selector, selector)


def record_failed_wave(state: CoreState, number: int, index: int | None) -> CoreState:
    """Mark wave `index` in the record of the rejected import `number`, and name it in the reason if it has several."""
    record = state.get_record(number)
    if record is None or not record.waves or record.verdict != "rejected" or index is None:
        return state
    waves, name = list(record.waves), describe_wave(record.waves[index].selector)
    waves[index] = replace(waves[index], result="failed")
    reason = record.reason if len(waves) == 1 or name in record.reason else f"{record.reason} (in {name})"
    return state.update_record(number, waves=tuple(waves), reason=reason)


def _match_selectors(rollout: Rollout, fleet: Fleet, tower_ids: set[str]) -> dict[str, int]:
    """Return the index of the first wave that each tower's labels match, or else 0. Release 0.5 stored nothing else."""
    indices = dict.fromkeys(tower_ids, 0)
    towers = [fleet.towers_by_id[key] for key in tower_ids]
    waves = rollout.waves[:-1] if rollout.earlier_towers.bits else rollout.waves
    for index, wave in reversed(list(enumerate(waves))):
        if wave.selector != CANARIES:
            matched = towers if wave.selector == ALL_TOWERS else select_towers(towers, wave.selector, is_strict=False)
            indices |= dict.fromkeys((tower.id for tower in matched), index)
    return indices


def _build_wave(selector: str, tower_ids: Collection[str], fleet: Fleet, number: int) -> Wave:
    sample_ids = [key for _, key in rank_towers(fleet, number) if key in tower_ids][:MAX_CANDIDATE_COUNT]
    return Wave(selector, len(tower_ids), tuple(map(compute_short_hash, sample_ids)))


def _select_tower_ids(fleet: Fleet, selector: str) -> set[str]:
    if not (towers := select_towers(fleet.towers, selector)):
        raise InputError(f"no tower meets every condition of {selector}")
    return {tower.id for tower in towers}
