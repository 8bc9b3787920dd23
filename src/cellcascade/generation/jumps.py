"""Lists the newest generations across jumps of their numbers. This module does no I/O."""

from cellcascade.delta.records import MAX_STALENESS

Jumps = tuple[tuple[int, int], ...]
"""In ascending order, the last generation before each jump and the first number after it."""


def add_jump(jumps: Jumps, last: int, first: int) -> Jumps:
    """Return `jumps` with a jump from `last` to `first`, and without those that no admissible delta can precede."""
    committed = [jump for jump in jumps if jump[1] <= last]
    return (*committed[-MAX_STALENESS:], (last, first))


def list_admissible_bases(head: int, jumps: Jumps) -> list[int]:
    """Return `head` and the MAX_STALENESS generations before it, newest first."""
    numbers, predecessors = [head], {first: last for last, first in jumps}
    for _ in range(MAX_STALENESS):
        numbers.append(predecessors.get(numbers[-1], numbers[-1] - 1))
    return [number for number in numbers if number > 0]
