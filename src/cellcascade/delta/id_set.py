"""A set of delta IDs that forgets old ones, so that its size follows the number of towers."""

from collections.abc import Iterable

import msgspec

from cellcascade.delta.records import DeltaId

Ranges = tuple[tuple[int, int, int], ...]
"""Sorted, disjoint, non-adjacent half-open ranges of sequence numbers: start, end, and a generation that is not older
than the base of any delta in the range."""


class DeltaIdSet(msgspec.Struct, array_like=True):
    ranges: dict[str, Ranges] = {}
    """Keyed by `<tower_id>.<boot_id>`."""
    horizon: int = 0
    """The set may have forgotten any delta whose base generation is below this one."""

    def __contains__(self, delta_id: DeltaId) -> bool:
        return any(start <= delta_id.sequence < end for start, end, _ in self.ranges.get(get_boot_key(delta_id), ()))

    def count_ids(self) -> int:
        return sum(end - start for ranges in self.ranges.values() for start, end, _ in ranges)

    def add_id(self, delta_id: DeltaId, generation: int) -> None:
        """`generation` is the delta's base generation, or a later one."""
        self._add_ranges(get_boot_key(delta_id), [(delta_id.sequence, delta_id.sequence + 1, generation)])

    def raise_horizon(self, horizon: int) -> bool:
        """Forget the ranges below `horizon`, and return whether it is above the previous horizon."""
        if horizon <= self.horizon:
            return False
        self.horizon = horizon
        for key in [key for key, ranges in self.ranges.items() if any(item[2] < horizon for item in ranges)]:
            self._add_ranges(key, self.ranges.pop(key))
        return True

    def update(self, other: "DeltaIdSet") -> bool:
        """Adopt the IDs and the horizon of `other`, and return whether this set changed."""
        is_changed = self.raise_horizon(other.horizon)
        for key, ranges in other.ranges.items():
            if (previous := self.ranges.get(key)) != ranges:
                self._add_ranges(key, ranges)
                is_changed |= self.ranges.get(key) != previous
        return is_changed

    def select_ids(self, delta_ids: Iterable[DeltaId]) -> "DeltaIdSet":
        """Return the intersection with `delta_ids`."""
        selected = DeltaIdSet(horizon=self.horizon)
        for delta_id in delta_ids:
            for start, end, generation in self.ranges.get(get_boot_key(delta_id), ()):
                if start <= delta_id.sequence < end:
                    selected.add_id(delta_id, generation)
        return selected

    def copy(self) -> "DeltaIdSet":
        return DeltaIdSet(dict(self.ranges), self.horizon)

    def _add_ranges(self, key: str, ranges: Iterable[tuple[int, int, int]]) -> None:
        merged: list[tuple[int, int, int]] = []
        for start, end, generation in sorted([*self.ranges.get(key, ()), *ranges]):
            if generation < self.horizon:
                continue
            if merged and start <= merged[-1][1]:
                merged[-1] = (merged[-1][0], max(end, merged[-1][1]), max(generation, merged[-1][2]))
            else:
                merged.append((start, end, generation))
        if merged:
            self.ranges[key] = tuple(merged)


class DeltaIdSetV1(msgspec.Struct, array_like=True):
    """The stored form without generations."""

    ranges: dict[str, list[tuple[int, int]]] = {}

    def migrate_ranges(self, generation: int) -> DeltaIdSet:
        return DeltaIdSet({key: tuple((*item, generation) for item in ranges) for key, ranges in self.ranges.items()})


def get_boot_key(delta_id: DeltaId) -> str:
    return f"{delta_id.tower_id}.{delta_id.boot_id}"
