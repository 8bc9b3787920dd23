"""Divides the towers of a trial into those that vote on its stage, and groups that each vote alone. No I/O.

A model can fail in one region while most towers pass. So every value of a label, and every earlier wave, is a group.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from cellcascade.config.fleet import Fleet
from cellcascade.core.release.selection import rank_towers
from cellcascade.core.release.waves import MAX_CANDIDATE_COUNT, describe_wave, split_waves
from cellcascade.generation.manifest import Release

MAX_LABEL_GROUP_COUNT = 64
WAVE_RANK = -1
"""It is below every `canary_rank_limit`, so the towers of a wave count as canaries."""

Ranks = Sequence[tuple[int, str]]
"""Towers with their ranks, in ascending order."""


class Division(NamedTuple):
    stage_ranks: Ranks
    """The towers that may vote on the stage or serve as controls."""
    groups: dict[str, Ranks]
    """The candidates of each group, by its name."""
    earlier_waves: dict[str, int | None]
    """The towers of the earlier waves by ascending rank, each with the index of the wave that it votes for."""


def divide_towers(fleet: Fleet, release: Release, generation: int, has_groups: bool) -> Division:
    ranks = rank_towers(fleet, generation + release.canary_salt)
    stage_ranks, groups, earlier = ranks, defaultdict[str, list[tuple[int, str]]](list), dict[str, int | None]()
    if rollout := release.get_rollout(generation):
        earlier, last_ids = split_waves(rollout, fleet)
        earlier = {key: earlier[key] for _, key in ranks if key in earlier}
        assigned_ids = last_ids | earlier.keys()
        controls = [(rank, key) for rank, key in ranks if key not in assigned_ids]
        ranks = [(WAVE_RANK, key) for _, key in ranks if key in assigned_ids]
        stage_ranks = [item for item in ranks if item[1] in last_ids] + controls
        selectors = [wave.selector for wave in rollout.waves]
        for key, index in earlier.items():
            if index is not None:
                suffix = f" (wave {index + 1})" if selectors.count(selectors[index]) > 1 else ""
                groups[describe_wave(selectors[index]) + suffix].append((WAVE_RANK, key))
    if not has_groups:
        return Division(stage_ranks, {}, earlier)
    names = _select_label_names(fleet)
    for item in ranks if names else ():
        labels = fleet.towers_by_id[item[1]].labels
        for name in names & labels.keys():
            groups[f"{name}={labels[name].casefold()}"].append(item)
    candidates: dict[str, Ranks] = {name: items[:MAX_CANDIDATE_COUNT] for name, items in sorted(groups.items())}
    return Division(stage_ranks, candidates, earlier)


def _select_label_names(fleet: Fleet) -> set[str]:
    """Return the labels with the fewest values, up to MAX_LABEL_GROUP_COUNT values in total."""
    pairs = {(name, value.casefold()) for tower in fleet.towers for name, value in tower.labels.items()}
    names, group_count = set(), 0
    for name, value_count in sorted(Counter(name for name, _ in pairs).items(), key=lambda item: item[::-1]):
        if (group_count := group_count + value_count) <= MAX_LABEL_GROUP_COUNT:
            names.add(name)
    return names
