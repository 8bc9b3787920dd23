"""Lists the newest generations across jumps of their numbers. This module does no I/O."""

from collections.abc import Mapping

from cellcascade.delta.records import MAX_STALENESS
from cellcascade.generation.manifest import Manifest

Jumps = tuple[tuple[int, int], ...]
"""In ascending order, the last generation before each jump and the first number after it."""


def add_jump(jumps: Jumps, last: int, first: int) -> Jumps:
    """Return `jumps` with a jump from `last` to `first`, and without those that no admissible delta can precede."""
    committed = [jump for jump in jumps if jump[1] <= last]
    return (*committed[-MAX_STALENESS:], (last, first))


def get_group_start(number: int, manifests: Mapping[int, Manifest]) -> int:
    """Return the first generation of the group of `number`. A group counts as one generation."""
    return (manifests[number].group_start if number in manifests else 0) or number


def list_admissible_bases(head: int, jumps: Jumps, manifests: Mapping[int, Manifest]) -> list[int]:
    """Return `head` and the MAX_STALENESS generations before it, newest first. Of a group, only the last is listed."""
    numbers, predecessors = [head], {first: last for last, first in jumps}
    for _ in range(MAX_STALENESS):
        start = get_group_start(numbers[-1], manifests)
        numbers.append(predecessors.get(start, start - 1))
    return [number for number in numbers if number > 0]
