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
        self._repaid_s = self._sync_repaid_s = -math.inf

    def record_exchange(self, request_bytes: int, response_bytes: int, now_s: float) -> None:
        scheduler = self._scheduler
        budget_time_s = (request_bytes + response_bytes) / scheduler.budget.rate_bytes_per_s
        uplink_time_s = request_bytes / scheduler.model.rate_bytes_per_s
        duration_s = max(budget_time_s / _BUDGET_SHARE, uplink_time_s / _UPLINK_SHARE)
        self._repaid_s = _add_debt(self._repaid_s, duration_s, now_s)
        if scheduler.sync_call_count:
            self._sync_repaid_s = _add_debt(self._sync_repaid_s, budget_time_s / _BUDGET_SHARE_DURING_SYNC, now_s)

    def allows_exact_rows(self, now_s: float) -> bool:
        return max(self._repaid_s, self._sync_repaid_s) < now_s + _EXACT_DEBT_S

    def allows_copy(self, is_last_copy: bool, now_s: float) -> bool:
        scheduler = self._scheduler
        if scheduler.get_escalation_credit_bytes(now_s) < _RESERVED_CREDIT_S * scheduler.budget.rate_bytes_per_s:
            return False
        if is_last_copy:
            return self._repaid_s < now_s + _LAST_COPY_DEBT_S
        return max(self._repaid_s, self._sync_repaid_s) < now_s + _EARLIER_COPY_DEBT_S

    def count_attempts(self) -> int:
        """Return how many independent attempts reduce the measured loss rate to the target."""
        loss_rate = min(self._scheduler.model.get_loss_rate(), 0.5)
        return min(math.ceil(math.log(_TARGET_MISS_RATE, loss_rate)), _MAX_ATTEMPT_COUNT)


def _add_debt(repaid_s: float, duration_s: float, now_s: float) -> float:
    return min(max(repaid_s, now_s) + duration_s, now_s + _MAX_DEBT_S)
