"""Decides what a link's spare capacity buys: exact rows, and copies against loss. This module performs no I/O."""

import math

from cellcascade.link.budget.tower_budget import ESCALATION_SHARE
from cellcascade.link.datagram.link_scheduler import LinkScheduler

_TARGET_MISS_RATE = 2e-5
_MAX_ATTEMPT_COUNT = 4
_BUDGET_SHARE = 0.95 * ESCALATION_SHARE
_BUDGET_SHARE_DURING_SYNC = 0.45
_RESERVED_CREDIT_S = 0.08
"""This much of the budget's burst is left to first transmissions."""
_UPLINK_SHARE = 0.6
"""Above this utilization, random arrivals build a queue."""
_EXACT_DEBT_S, _EARLIER_COPY_DEBT_S, _LAST_COPY_DEBT_S, _MAX_DEBT_S = 0.03, 0.1, 0.18, 0.2


class SpareCapacity:
    """A leaky bucket. Each transmission adds the time that it takes at the permitted rate to a debt.

    As the debt grows, first exactness yields, then every copy but the last, and then that.
    All but the last copy also yield half of the budget to a transfer. First transmissions never yield.
    """

    def __init__(self, scheduler: LinkScheduler) -> None:
        self._scheduler = scheduler
        self._repaid_s = self._sync_repaid_s = self._first_repaid_s = -math.inf

    def record_exchange(self, request_bytes: int, response_bytes: int, now_s: float) -> None:
        self._repaid_s = _add_debt(self._repaid_s, self._compute_duration_s(request_bytes, response_bytes), now_s)
        if self._scheduler.sync_call_count:
            sync_rate = _BUDGET_SHARE_DURING_SYNC * self._scheduler.budget.rate_bytes_per_s
            self._sync_repaid_s = _add_debt(self._sync_repaid_s, (request_bytes + response_bytes) / sync_rate, now_s)

    def record_first_transmission(self, request_bytes: int, response_bytes: int, now_s: float) -> None:
        """Call this in addition to `record_exchange`."""
        self._scheduler.escalation_demand_bytes += request_bytes + response_bytes
        duration_s = self._compute_duration_s(request_bytes, response_bytes)
        self._first_repaid_s = _add_debt(self._first_repaid_s, duration_s, now_s)

    def is_exhausted(self, now_s: float) -> bool:
        """Return whether first transmissions alone leave no spare capacity."""
        return self._first_repaid_s > now_s + _EXACT_DEBT_S

    def allows_exact_rows(self, now_s: float) -> bool:
        return max(self._repaid_s, self._sync_repaid_s) < now_s + _EXACT_DEBT_S

    def allows_copy(self, is_last_copy: bool, now_s: float) -> bool:
        scheduler = self._scheduler
        if scheduler.get_escalation_credit_bytes(now_s) < _RESERVED_CREDIT_S * scheduler.budget.rate_bytes_per_s:
            return False
        if is_last_copy:
            return self._repaid_s < now_s + _LAST_COPY_DEBT_S
        return max(self._repaid_s, self._sync_repaid_s) < now_s + _EARLIER_COPY_DEBT_S

    def _compute_duration_s(self, request_bytes: int, response_bytes: int) -> float:
        return max(
            (request_bytes + response_bytes) / (_BUDGET_SHARE * self._scheduler.budget.rate_bytes_per_s),
            request_bytes / (_UPLINK_SHARE * self._scheduler.model.rate_bytes_per_s),
        )

    def count_attempts(self) -> int:
        """Return how many independent attempts reduce the measured loss rate to the target."""
        loss_rate = min(self._scheduler.model.get_loss_rate(), 0.5)
        return min(math.ceil(math.log(_TARGET_MISS_RATE, loss_rate)), _MAX_ATTEMPT_COUNT)


def _add_debt(repaid_s: float, duration_s: float, now_s: float) -> float:
    return min(max(repaid_s, now_s) + duration_s, now_s + _MAX_DEBT_S)
