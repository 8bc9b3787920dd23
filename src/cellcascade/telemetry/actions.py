"""The counter `actions_total`, by decision type and action. A report carries it as nested tuples."""

import itertools
from collections.abc import Iterator, Mapping

from cellcascade.model.spec import MAX_CLASS_COUNT, DecisionType

ActionCounts = tuple[tuple[int, ...], ...]

ACTION_KEYS = [[f"actions_total:{item.label}:{action}" for action in range(MAX_CLASS_COUNT)] for item in DecisionType]
"""Keys of `NodeContext.metrics`, by decision type and action."""


def read_action_counts(metrics: Mapping[str, float]) -> ActionCounts:
    """A decision type's counts end at its first missing key. An activation creates the keys of all its actions."""
    return tuple(
        tuple(int(metrics[key]) for key in itertools.takewhile(metrics.__contains__, keys)) for keys in ACTION_KEYS
    )


def list_action_increments(earlier: ActionCounts, later: ActionCounts) -> Iterator[tuple[str, int]]:
    for keys, counts, earlier_counts in itertools.zip_longest(ACTION_KEYS, later, earlier, fillvalue=()):
        for key, count, earlier_count in zip(keys, counts, (*earlier_counts, *[0] * len(counts)), strict=False):
            yield key, max(count - earlier_count, 0)
