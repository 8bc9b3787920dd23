"""Shortens a tower's client poll interval when its model is slow or its link is long. This module performs no I/O."""

import math
from collections.abc import Callable

MAX_POLL_INTERVAL_MS = 8
"""A wake-up and a model call cost more than ten rows. The rest of the local deadline must absorb a stall."""
_MAX_SLACK_SHARE = 1 / 6
_RESERVED_SLACK_MS = 32
"""Enough for a retry on a short link. Polling may use all slack beyond it."""
_CALLS_PER_SLACK_READING = 16
_SAMPLE_COUNT = 255
_MIN_SLOW_CALL_NS = 700_000
_MIN_SLOW_INTERVAL_MS, _MAX_SLOW_INTERVAL_MS = 3, 5
_MAX_MODEL_CPU_SHARE = 0.65
"""More polls mean more model calls, and training and sync need the rest of the core."""


class PollPolicy:
    """A row waits for a poll and then for the model. Only what both leave of its deadline can absorb a stall."""

    def __init__(self, get_slack_ns: Callable[[], float]) -> None:
        """`get_slack_ns` returns how long an escalated row can wait at the tower and still be answered in time."""
        self.is_model_slow = False
        self._get_slack_ns = get_slack_ns
        self._model_interval_ms = self._link_interval_ms = MAX_POLL_INTERVAL_MS
        self._call_durations_ns: list[int] = []

    def get_interval_ns(self) -> int:
        return min(self._model_interval_ms, self._link_interval_ms) * 1_000_000

    def record_model_call(self, duration_ns: int) -> None:
        """Update the interval from the median of each _SAMPLE_COUNT calls, which stalls do not affect."""
        self._call_durations_ns.append(duration_ns)
        if len(self._call_durations_ns) % _CALLS_PER_SLACK_READING == 1:
            slack_ms = self._get_slack_ns() / 1e6
            interval_ms = max(slack_ms * _MAX_SLACK_SHARE, slack_ms - _RESERVED_SLACK_MS, 1)
            self._link_interval_ms = int(min(interval_ms, MAX_POLL_INTERVAL_MS))
        if len(self._call_durations_ns) == _SAMPLE_COUNT:
            median_ns = sorted(self._call_durations_ns)[_SAMPLE_COUNT // 2]
            self._call_durations_ns.clear()
            interval_ms = max(_MIN_SLOW_INTERVAL_MS, math.ceil(median_ns / 1e6 / _MAX_MODEL_CPU_SHARE))
            interval_ms = min(interval_ms, _MAX_SLOW_INTERVAL_MS)
            self.is_model_slow = median_ns >= _MIN_SLOW_CALL_NS
            self._model_interval_ms = interval_ms if self.is_model_slow else MAX_POLL_INTERVAL_MS
