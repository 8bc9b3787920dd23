"""Orders contending requests so that towers get max-min fair shares. This module performs no I/O."""

import math
from collections.abc import Iterable

_TIME_CONSTANT_S = 10.0
"""With a shorter history, a quiet tower loses rows in its bursts (journal/hub-overload.md)."""


class FairShare:
    """Counts the rows that each tower was given under contention, with exponential decay."""

    def __init__(self, now_s: float) -> None:
        self._usage: dict[str, float] = {}
        self._decayed_s = now_s

    def order_requests(self, tower_ids: Iterable[str], row_counts: Iterable[int], now_s: float) -> list[int]:
        """Return the indices of the requests, ordered by the usage that their tower reaches with them."""
        if (decay := math.exp((self._decayed_s - now_s) / _TIME_CONSTANT_S)) < 0.95:
            self._usage = {tower_id: usage * decay for tower_id, usage in self._usage.items() if usage * decay > 0.5}
            self._decayed_s = now_s
        planned_usage, keys = self._usage.copy(), []
        for tower_id, row_count in zip(tower_ids, row_counts, strict=True):
            planned_usage[tower_id] = usage = planned_usage.get(tower_id, 0) + row_count
            keys.append(usage)
        return sorted(range(len(keys)), key=keys.__getitem__)

    def record_rows(self, tower_ids: Iterable[str], row_counts: Iterable[int]) -> None:
        for tower_id, row_count in zip(tower_ids, row_counts, strict=True):
            self._usage[tower_id] = self._usage.get(tower_id, 0) + row_count
