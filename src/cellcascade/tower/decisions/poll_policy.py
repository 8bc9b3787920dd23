"""Shortens the interval at which a tower polls its clients when its model is slow. This module performs no I/O."""

import math

_SAMPLE_COUNT = 255
_MIN_SLOW_CALL_NS = 700_000
_MIN_INTERVAL_MS = 3
_MAX_MODEL_CPU_SHARE = 0.65
"""More polls mean more model calls, and training and sync need the rest of the core."""


class PollPolicy:
    """A row waits for a poll and then for the model. Only what both leave of its deadline can absorb a stall."""

    def __init__(self) -> None:
        self._max_interval_ms: int | None = None
        self._call_durations_ns: list[int] = []

    def get_interval_ns(self, client_poll_ms: int) -> int:
        return min(client_poll_ms, self._max_interval_ms or client_poll_ms) * 1_000_000

    def record_model_call(self, duration_ns: int) -> None:
        """Update the interval from the median of each _SAMPLE_COUNT calls, which stalls do not affect."""
        self._call_durations_ns.append(duration_ns)
        if len(self._call_durations_ns) == _SAMPLE_COUNT:
            median_ns = sorted(self._call_durations_ns)[_SAMPLE_COUNT // 2]
            self._call_durations_ns.clear()
            interval_ms = max(_MIN_INTERVAL_MS, math.ceil(median_ns / 1e6 / _MAX_MODEL_CPU_SHARE))
            self._max_interval_ms = interval_ms if median_ns >= _MIN_SLOW_CALL_NS else None
