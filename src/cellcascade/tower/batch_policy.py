"""Decides how long a small escalation batch may wait for more rows. This module performs no I/O."""

_MAX_DEFERRED_ROWS = 3
"""A larger batch already shares the cost of its exchange, and each row delays the others on the link."""
_MAX_MEAN_INTERVAL_NS = 30_000_000
"""If batches are rarer than this, a deferred row is seldom joined by another."""
_HEDGE_MARGIN_NS = 4_000_000
_SUSPENSION_NS = 500_000_000


class BatchPolicy:
    """An exchange costs the tower, the link and the hub more than its rows do (journal/tower-latency.md).

    A batch waits only for as long as a hedge would still be answered in time, and not after a sign of congestion.
    """

    def __init__(self) -> None:
        self._flushed_at_ns = 0
        self._mean_interval_ns = 2.0 * _MAX_MEAN_INTERVAL_NS
        self._suspended_until_ns = 0

    def record_flush(self, now_ns: int) -> None:
        self._mean_interval_ns += (min(now_ns - self._flushed_at_ns, _SUSPENSION_NS) - self._mean_interval_ns) / 16
        self._flushed_at_ns = now_ns

    def record_congestion(self, now_ns: int) -> None:
        """A request was overdue or refused, or its worker is overloaded."""
        self._suspended_until_ns = now_ns + _SUSPENSION_NS

    def compute_latest_flush_ns(self, row_count: int, expires_at_ns: float, hedged_latency_ns: float) -> float:
        """Return until when a batch may wait. `hedged_latency_ns` is the duration of a lost attempt and its hedge."""
        if (
            row_count > _MAX_DEFERRED_ROWS
            or self._mean_interval_ns > _MAX_MEAN_INTERVAL_NS
            or self._flushed_at_ns < self._suspended_until_ns
        ):
            return 0
        return expires_at_ns - hedged_latency_ns - _HEDGE_MARGIN_NS
