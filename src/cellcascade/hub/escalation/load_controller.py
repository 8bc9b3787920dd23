"""Turns a worker's queueing delay and utilization into its advice to towers. This module performs no I/O.

As load grows, a worker asks for fewer datagrams, then for no backup copies, and only then limits rows
(journal/hub-overload.md). Guests have their own, earlier limit, which keeps them to the time that home towers leave.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass

from msgspec.structs import replace

from cellcascade.hub.escalation.guest_limit import GuestLimit
from cellcascade.hub.escalation.requests import TowerState
from cellcascade.model.serving.cost import HUB_CALL_S
from cellcascade.protocol.escalation import MAX_RATE_LIMIT, Advice

CALL_SLACK_SHARE = 0.45
"""A request can wait for one call of this share of its slack, and then have one of its own."""
_INTERVAL_S = 0.1
_SMOOTHING_TIME_S = 2.0
"""All towers weigh workers by the same utilization, so it must change more slowly than they react."""
_TARGET_DELAY_SHARE = 0.4
"""The share of their slack for which requests wait in an overloaded worker. With less, its calls are not full."""
_DELAY_GAIN = 0.5
_TARGET_SEND_SHARE, _MAX_SEND_INTERVAL_MS = 0.06, 20
"""Sending a response is about a third of the cost of a datagram, and the only part without a fixed cost."""
_MAX_UTILIZATION_WITH_BACKUPS = 0.7
_MIN_LOAD, _MIN_ROW_TIME_SHARE = 0.001, 0.25
_POLL_SLACK_SHARE, _MIN_POLL_INTERVAL_S = 0.12, 0.001


@dataclass(slots=True)
class IntervalTotals:
    start_s: float
    busy_s: float = 0.0
    send_s: float = 0.0
    fixed_s: float = 0.0
    """The cost of model calls apart from their rows. It fills any idle time, so it is no load."""
    row_s: float = 0.0
    backup_s: float = 0.0
    queueing_delay_s: float = 0.0
    slack_s: float = 0.0
    """Both are summed over the requests that have left the queue."""
    answered_row_count: int = 0
    shed_row_count: int = 0
    """Of home towers, like the two sums."""
    datagram_count: int = 0
    dropped_datagram_count: int = 0
    first_shed_s: float = -math.inf


class LoadController:
    def __init__(self, core_share: float, now_s: float) -> None:
        """`core_share` is the part of one core that the machine's CPU quota leaves to this worker."""
        self.totals = IntervalTotals(now_s)
        self.advice = self.guest_advice = Advice()
        self.utilization = 0.0
        self.is_overloaded = False
        self.fixed_cost_s = 0.0
        """Of the latest model call."""
        self.max_call_s = HUB_CALL_S
        """A request waits for the call in progress and then for its own."""
        self.poll_interval_s = 2 * _MIN_POLL_INTERVAL_S
        """The shortest time between the starts of two calls. Requests that accumulate share one call."""
        self._core_share = core_share
        self._send_interval_ms = 0.0
        self._rate_limit = self._capacity_rows_per_s = self._backup_utilization = 0.0
        self._guest_limit = GuestLimit()

    def record_shed_rows(self, row_count: int, now_s: float) -> None:
        if row_count and not self.totals.shed_row_count:
            self.totals.first_shed_s = now_s
        self.totals.shed_row_count += row_count

    def update_advice(self, towers: Collection[TowerState], now_s: float) -> bool:
        """Start a new interval if the current one has ended, and return whether it has."""
        totals = self.totals
        if (elapsed_s := now_s - totals.start_s) < _INTERVAL_S:
            return False
        if now_s < totals.first_shed_s + 0.7 * _INTERVAL_S and not (self.is_overloaded or self._rate_limit):
            return False  # The losses of one burst belong to one interval.
        self.totals = IntervalTotals(now_s)
        available_s, gain = elapsed_s * self._core_share, 1 - math.exp(-elapsed_s / _SMOOTHING_TIME_S)
        utilization = min(max(totals.busy_s - totals.fixed_s - totals.backup_s, 0) / available_s, 1)
        self.utilization += gain * (utilization - self.utilization)
        self._backup_utilization += (utilization + totals.row_s / available_s - self._backup_utilization) / 3
        send_ratio = min(max(totals.send_s / available_s / _TARGET_SEND_SHARE, 0.9), 8)
        interval_ms = (
            max(self._send_interval_ms, _MAX_SEND_INTERVAL_MS / 4) if send_ratio > 1 else self._send_interval_ms
        )
        self._send_interval_ms = min(interval_ms * send_ratio, _MAX_SEND_INTERVAL_MS)
        home_towers = [tower for tower in towers if not tower.is_guest]
        home_rates = [tower.row_count / elapsed_s for tower in home_towers]
        self._update_rate_limit(totals, home_rates, elapsed_s)
        guest_rates = [tower.row_count / elapsed_s for tower in towers if tower.is_guest]
        load = max(utilization, _MIN_LOAD) / max(1 - self.fixed_cost_s / self.max_call_s, _MIN_ROW_TIME_SHARE)
        self._guest_limit.record_interval(totals.answered_row_count / elapsed_s, load, sum(home_rates), guest_rates)
        if self._rate_limit or self.is_overloaded:
            self._guest_limit.record_overload()
        for tower in towers:
            tower.rows_per_s += gain * (tower.row_count / elapsed_s - tower.rows_per_s)
            tower.row_count = 0
        is_limited = bool(self._rate_limit or self.is_overloaded or (self._guest_limit.rows_per_s and guest_rates))
        accepts_backups = self._backup_utilization < _MAX_UTILIZATION_WITH_BACKUPS and not is_limited
        # The short calls that a distant guest needs would lower the capacity of a busy worker.
        timed_towers = towers if accepts_backups else home_towers or towers
        if slacks_s := [tower.slack_s for tower in timed_towers if tower.slack_s < math.inf]:
            self._update_call_times(min(slacks_s), sum(slacks_s) / len(slacks_s))
        self.advice = Advice(
            round(100 * self.utilization), int(self._send_interval_ms), accepts_backups, math.ceil(self._rate_limit)
        )
        self.guest_advice = replace(self.advice, rate_limit=math.ceil(self._guest_limit.rows_per_s))
        return True

    def _update_call_times(self, min_slack_s: float, mean_slack_s: float) -> None:
        """The tower with the least slack limits the calls, unless they would then consist mostly of fixed cost."""
        efficient_call_s = min(3 * self.fixed_cost_s, mean_slack_s / 2)
        self.max_call_s = min(
            max(CALL_SLACK_SHARE * min_slack_s, efficient_call_s, 4 * _MIN_POLL_INTERVAL_S), HUB_CALL_S
        )
        spare_slack_s = min_slack_s - HUB_CALL_S if self.advice.send_interval_ms else 0.0
        poll_interval_s = max(_POLL_SLACK_SHARE * min_slack_s, 0.4 * spare_slack_s, _MIN_POLL_INTERVAL_S)
        self.poll_interval_s = min(poll_interval_s, HUB_CALL_S / 2)

    def _update_rate_limit(self, totals: IntervalTotals, rates: list[float], elapsed_s: float) -> None:
        """One limit applies to every tower, so the allocation is max-min fair, as in the Rate Control Protocol."""
        delay_share = min(totals.queueing_delay_s / totals.slack_s, 1) if totals.slack_s > 0 else 0.0
        read_share = 1 - totals.dropped_datagram_count / (totals.datagram_count + 1)
        delay_share = 1 - read_share * (1 - delay_share)
        if totals.shed_row_count + totals.dropped_datagram_count <= totals.answered_row_count / 100:
            delay_share = min(delay_share, 0.8 * _TARGET_DELAY_SHARE)  # A delay that costs no rows needs no limit.
        was_overloaded, self.is_overloaded = self.is_overloaded, delay_share > _TARGET_DELAY_SHARE
        goodput = totals.answered_row_count / elapsed_s
        if was_overloaded and self.is_overloaded:  # A stall affects only one interval.
            self._capacity_rows_per_s = max(0.8 * self._capacity_rows_per_s, goodput, 1)
        elif not self._rate_limit:
            self._capacity_rows_per_s = max(self.is_overloaded * self._capacity_rows_per_s, goodput)
            return
        else:
            is_idle = totals.busy_s < 0.4 * self._core_share * elapsed_s
            self._capacity_rows_per_s = max(self._capacity_rows_per_s, goodput * (1.5 if is_idle else 1))
        target_rate = self._capacity_rows_per_s * (1 + _DELAY_GAIN * (_TARGET_DELAY_SHARE - delay_share))
        rates = [rate / read_share for rate in rates]
        limit = self._rate_limit * min(max(math.sqrt(target_rate / (sum(rates) or 1)), 0.5), 2)
        if self.is_overloaded:
            fair_rate = _compute_fair_rate(rates, min(target_rate, sum(rates)))
            limit = min(limit, 1.5 * fair_rate) if limit else fair_rate
        limit = max(limit, target_rate / max(len(rates), 1))
        self._rate_limit = 0.0 if limit > 2 * target_rate else min(limit, MAX_RATE_LIMIT)


def _compute_fair_rate(rates: list[float], total_rate: float) -> float:
    """Return the limit under which `rates` add up to `total_rate`."""
    for index, rate in enumerate(sorted(rates)):
        if (fair_rate := total_rate / (len(rates) - index)) <= rate:
            return fair_rate
        total_rate -= rate
    return total_rate + max(rates, default=0)
