"""Measures a worker's load, and computes the rate limit that it advertises to towers. This module performs no I/O."""

import math

from cellcascade.protocol.escalation import MAX_RATE_LIMIT

_INTERVAL_S = 0.1
_TARGET_LOAD = 1.2
"""Arrivals are random, so model calls are full only if more rows arrive than fit."""
_IO_WEIGHT = _TARGET_LOAD / 0.85
"""Refusing a request saves no I/O, so I/O alone must leave 15% of the time idle, or the socket's queue grows."""


class RateController:
    """One limit applies to every tower, so the allocation is max-min fair, as in the Rate Control Protocol.

    Load is the time that the offered requests need, divided by the elapsed time. It excludes the fixed cost of model
    calls, which fills any idle time.
    """

    def __init__(self, now_s: float) -> None:
        self.is_overloaded = False
        self.tower_ids: set[str] = set()
        """The caller adds the senders of requests while `is_overloaded` is set."""
        self._rows_per_s = 0.0
        self._load = 0.0
        self._start_s = now_s
        self._work_s = 0.0
        self._row_count = self._request_count = self._expired_count = 0

    def get_rate_limit(self) -> int:
        """Return the rows per second that each tower may send, or 0 for no limit."""
        return math.ceil(self._rows_per_s)

    def is_busy(self) -> bool:
        """Return whether the load of the previous or of the current interval exceeds one half."""
        return max(self._load, self._work_s / _INTERVAL_S) > 0.5

    def record_rows(self, model_time_s: float, row_count: int, request_count: int) -> None:
        self._work_s += model_time_s
        self._row_count += row_count
        self._request_count += request_count

    def record_io(self, elapsed_s: float, expired_count: int = 0) -> None:
        """`expired_count` requests were dropped unread."""
        self._work_s += _IO_WEIGHT * elapsed_s
        self._expired_count += expired_count

    def update_limit(self, now_s: float) -> None:
        if (elapsed_s := now_s - self._start_s) < _INTERVAL_S:
            return
        previous_load, self._load = self._load, self._work_s / elapsed_s
        if self.is_busy():
            self._load *= 1 + self._expired_count / max(self._request_count, 1)
        if not self._row_count:
            self._rows_per_s = 0.0
        elif self._rows_per_s or min(previous_load, self._load) > _TARGET_LOAD:  # A stall affects only one interval.
            self._adjust_limit(total_rows_per_s=_TARGET_LOAD * self._row_count / self._work_s)
        self.is_overloaded = self._load > 1
        if not self.is_overloaded and not self._rows_per_s:
            self.tower_ids.clear()
        self._start_s, self._work_s = now_s, 0.0
        self._row_count = self._request_count = self._expired_count = 0

    def _adjust_limit(self, total_rows_per_s: float) -> None:
        """The fair rate lies between an equal share of `total_rows_per_s` and all of it, where no limit is needed."""
        limit = max(self._rows_per_s * _TARGET_LOAD / self._load, total_rows_per_s / max(len(self.tower_ids), 1))
        self._rows_per_s = 0.0 if limit > total_rows_per_s else min(limit, MAX_RATE_LIMIT)
