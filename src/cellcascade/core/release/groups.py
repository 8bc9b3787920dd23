"""Divides the towers of a trial into those that vote on its stage, and groups that each vote alone. No I/O.

A model can fail in one region while most towers pass. So every value of a label, and every earlier wave, is a group.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence

from cellcascade.config.fleet import Fleet
from cellcascade.core.release.selection import rank_towers
from cellcascade.core.release.waves import split_waves
from cellcascade.generation.manifest import Release

MAX_LABEL_GROUP_COUNT = 64
MAX_CANDIDATE_COUNT = 100
"""A group's sample is drawn from this many of its towers, which bounds the time of one evaluation."""
WAVE_RANK = -1
"""It is below every `canary_rank_limit`, so the towers of a wave count as canaries."""

Ranks = Sequence[tuple[int, str]]
"""Towers with their ranks, in ascending order."""


def divide_towers(fleet: Fleet, release: Release, generation: int, has_groups: bool) -> tuple[Ranks, dict[str, Ranks]]:
    """Return the towers that may vote on the stage or serve as controls, and the candidates of each group by name."""
    ranks = rank_towers(fleet, generation + release.canary_salt)
    stage_ranks, groups = ranks, defaultdict[str, list[tuple[int, str]]](list)
    if rollout := release.get_rollout(generation):
        earlier, last_ids = split_waves(rollout, fleet)
        assigned_ids = last_ids.union(*earlier.values())
        controls = [(rank, key) for rank, key in ranks if key not in assigned_ids]
        ranks = [(WAVE_RANK, key) for _, key in ranks if key in assigned_ids]
        stage_ranks = [item for item in ranks if item[1] in last_ids] + controls
        groups |= {f"the wave {name}": [item for item in ranks if item[1] in ids] for name, ids in earlier.items()}
    if not has_groups:
        return stage_ranks, {}
    names = _select_label_names(fleet)
    for item in ranks:
        labels = fleet.towers_by_id[item[1]].labels
        for name in names & labels.keys():
            groups[f"{name}={labels[name].casefold()}"].append(item)
    return stage_ranks, {name: items[:MAX_CANDIDATE_COUNT] for name, items in sorted(groups.items())}


def _select_label_names(fleet: Fleet) -> set[str]:
    """Return the labels with the fewest values, up to MAX_LABEL_GROUP_COUNT values in total."""
    pairs = {(name, value.casefold()) for tower in fleet.towers for name, value in tower.labels.items()}
    names, group_count = set(), 0
    for name, value_count in sorted(Counter(name for name, _ in pairs).items(), key=lambda item: item[::-1]):
        if (group_count := group_count + value_count) <= MAX_LABEL_GROUP_COUNT:
            names.add(name)
    return names
