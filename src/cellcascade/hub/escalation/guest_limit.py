"""The rate limit of a worker's guests, which keeps them to the time that home towers leave. It performs no I/O."""

from cellcascade.protocol.escalation import MAX_RATE_LIMIT, NO_GUEST_ROWS

MAX_UTILIZATION = 0.85
"""Of the time that is available for rows. The remainder absorbs the bursts of home towers."""
_MIN_OVERLOAD = 0.6
_GAIN = 0.25
_RELEASE_INTERVAL_COUNT = 20
"""The limit ends when it has restricted no guest for this many intervals. That exceeds the time between two probes."""


class GuestLimit:
    """One limit applies to every guest, so their shares are max-min fair."""

    def __init__(self) -> None:
        self.rows_per_s = 0.0
        """For each guest, or 0 for no limit."""
        self._goodput = self._load = self._home_rate = 0.0
        self._unrestricted_count = 0

    def record_overload(self) -> None:
        """Home towers have lost rows or have a rate limit. At a low load the cause is a stall, and not the guests."""
        if self._load > _MIN_OVERLOAD:
            self.rows_per_s, self._unrestricted_count = NO_GUEST_ROWS, 0

    def record_interval(self, goodput: float, load: float, home_rate: float, guest_rates: list[float]) -> None:
        """`load` is the share of the time available for rows that the worker has used. Rates are in rows per second."""
        self._goodput += _GAIN * (goodput - self._goodput)
        self._load += _GAIN * (load - self._load)
        self._home_rate += _GAIN * (home_rate - self._home_rate)
        capacity = MAX_UTILIZATION * self._goodput / self._load if self._goodput > 1 else MAX_RATE_LIMIT
        spare_rate, guest_rate = capacity - self._home_rate, sum(guest_rates)
        if not self.rows_per_s and (load < MAX_UTILIZATION or guest_rate < spare_rate):
            return
        limit = self.rows_per_s
        is_restricting = guest_rate > spare_rate / 2 or max(guest_rates, default=0) > limit / 2
        if is_restricting:
            limit *= min(max(spare_rate / max(guest_rate, 1), 0.25), 2) ** 0.5
        limit = min(max(limit, spare_rate / max(len(guest_rates), 1)), spare_rate, MAX_RATE_LIMIT)
        self._unrestricted_count = 0 if is_restricting else self._unrestricted_count + 1
        self.rows_per_s = 0.0 if self._unrestricted_count >= _RELEASE_INTERVAL_COUNT else max(limit, NO_GUEST_ROWS)
