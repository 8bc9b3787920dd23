"""Computes the rate limit that an overloaded worker advertises to towers. This module performs no I/O."""

import math

from cellcascade.protocol.escalation import MAX_RATE_LIMIT

_ACTIVATION_DELAY_S = 0.1
_ACTIVATION_BATCH_COUNT = 6
"""The backlog after a stall is cleared in fewer batches, or in less than _ACTIVATION_DELAY_S."""
_DEACTIVATION_LOAD = 0.9
"""Below this mean load, bursts still overflow single batches, but towers do better to hedge the refused rows."""
_LOAD_TIME_CONSTANT_S = 0.4
_EXCESS_DEVIATIONS = 1.3
"""The target load exceeds 1 by this many standard deviations of a batch's arrivals, which keeps most batches full."""
_MIN_EXCESS_LOAD, _MAX_EXCESS_LOAD = 0.15, 0.35
_GAIN_PER_BATCH = 0.04
_MAX_LOAD_ERROR = 0.5
_INITIAL_LIMIT_FACTOR = 2
"""A new limit starts high and falls slowly, because an undershoot would deactivate it."""


class RateController:
    """One limit applies to every tower, so the allocation is max-min fair, as in the Rate Control Protocol."""

    def __init__(self) -> None:
        self._rows_per_s = 0.0
        self._overloaded_batch_count = 0
        self._overload_start_s = self._adjusted_s = 0.0
        self._mean_load = 0.0

    def get_rate_limit(self) -> int:
        """Return the rows per second that each tower may send, or 0 for no limit."""
        return math.ceil(self._rows_per_s)

    def record_batch(self, load: float, request_count: int, now_s: float) -> bool:
        """Return whether the caller must call `activate_limit`.

        `load` is the share of its time limit that the batch used, times its offered rows per answered row.
        """
        if self._rows_per_s:
            self._adjust_limit(load, request_count, now_s)
            return False
        if load < _DEACTIVATION_LOAD:
            self._overloaded_batch_count = 0
        if load <= 1:
            return False
        if not self._overloaded_batch_count:
            self._overload_start_s = now_s
        self._overloaded_batch_count += 1
        return (
            self._overloaded_batch_count >= _ACTIVATION_BATCH_COUNT
            and now_s - self._overload_start_s >= _ACTIVATION_DELAY_S
        )

    def activate_limit(self, mean_tower_rows_per_s: float, now_s: float) -> None:
        """`mean_tower_rows_per_s` is the worker's rate divided by the towers of its latest batch."""
        self._rows_per_s = min(_INITIAL_LIMIT_FACTOR * mean_tower_rows_per_s, MAX_RATE_LIMIT)
        self._mean_load, self._adjusted_s = 1 + _MIN_EXCESS_LOAD, now_s
        self._overloaded_batch_count = 0

    def _adjust_limit(self, load: float, request_count: int, now_s: float) -> None:
        self._mean_load = load + (self._mean_load - load) * math.exp((self._adjusted_s - now_s) / _LOAD_TIME_CONSTANT_S)
        self._adjusted_s = now_s
        if self._mean_load < _DEACTIVATION_LOAD:
            self._rows_per_s = 0.0
            return
        excess = min(max(_EXCESS_DEVIATIONS / math.sqrt(request_count or 1), _MIN_EXCESS_LOAD), _MAX_EXCESS_LOAD)
        load_error = min(load - 1 - excess, _MAX_LOAD_ERROR)
        self._rows_per_s = min(max(self._rows_per_s * (1 - _GAIN_PER_BATCH * load_error), 1), MAX_RATE_LIMIT)
