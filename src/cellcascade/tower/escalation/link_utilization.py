"""Decides what a link's spare capacity buys: exact rows, and copies against loss. This module performs no I/O."""

import math

from cellcascade.link.datagram.link_scheduler import LinkScheduler

EXACT_ROWS, EARLIER_COPY, BACKUP_DATAGRAM, LAST_COPY = (0.45, 0.25), (0.68, 0.6), (0.75, 0.75), (0.9, 0.9)
"""The utilization up to which each is sent: without a transfer, and during one."""

MAX_FIRST_UTILIZATION, MAX_COPIED_UTILIZATION = 0.75, 0.64
"""Rows become coarser until their first transmissions take at most this: usually, and if they also need copies."""

_SMOOTHING_TIME_S = 0.1
_UPLINK_SHARE = 0.75
"""With LAST_COPY, the uplink is then about two thirds full. Above that, random arrivals build a queue."""


class LinkUtilization:
    """The recent escalation traffic, as a share of the tightest of the budget, the uplink and a policer."""

    def __init__(self, scheduler: LinkScheduler, home: "LinkUtilization | None" = None) -> None:
        """The traffic with the standby hub also counts in the utilization of `home`, whose budget is the link's."""
        self._home = home
        self._scheduler = scheduler
        self._utilization, self._updated_s = 0.0, -math.inf
        self._rows_per_s, self._rows_updated_s = 0.0, -math.inf

    def record_rows(self, row_count: int, now_s: float) -> None:
        """Count rows that the link has carried, or has had no capacity for."""
        self._rows_per_s, self._rows_updated_s = self.estimate_rows_per_s(row_count, now_s), now_s

    def estimate_rows_per_s(self, waiting_row_count: int, now_s: float) -> float:
        decay = math.exp((self._rows_updated_s - now_s) / _SMOOTHING_TIME_S)
        return self._rows_per_s * decay + waiting_row_count / _SMOOTHING_TIME_S

    def compute_duration_s(self, request_bytes: float, response_bytes: float) -> float:
        """Return the time that the bytes take of the tightest limit."""
        scheduler = self._scheduler
        budget_s = (request_bytes + response_bytes) / scheduler.budget.rate_bytes_per_s
        usable_rate, policed_rate = (
            _UPLINK_SHARE * scheduler.model.uplink_bytes_per_s,
            scheduler.losses.policed_bytes_per_s,
        )
        uplink_s = request_bytes / (usable_rate if usable_rate < policed_rate else policed_rate)
        return budget_s if budget_s > uplink_s else uplink_s

    def record_exchange(self, request_bytes: int, response_bytes: int, now_s: float) -> None:
        duration_s = self.compute_duration_s(request_bytes, response_bytes)
        self._utilization, self._updated_s = self._get_utilization(now_s) + duration_s / _SMOOTHING_TIME_S, now_s
        if self._home:
            self._home.record_exchange(request_bytes, response_bytes, now_s)

    def is_below(self, limits: tuple[float, float], now_s: float) -> bool:
        if self._home and not self._home.is_below(limits, now_s):
            return False
        return self._get_utilization(now_s) < limits[self._scheduler.has_transfer()]

    def _get_utilization(self, now_s: float) -> float:
        return self._utilization * math.exp((self._updated_s - now_s) / _SMOOTHING_TIME_S)
