"""Turns a worker's load into its advice to towers. This module performs no I/O.

As load grows, a worker asks for fewer datagrams, then for no backup copies, and only then limits rows
(journal/hub-load-control.md). Guests have an earlier limit, which keeps them to the time that home towers leave.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass

from msgspec.structs import replace

from cellcascade.hub.escalation.guest_limit import GuestLimit
from cellcascade.hub.escalation.requests import TowerState
from cellcascade.model.serving.cost import HUB_CALL_S, ModelCost
from cellcascade.protocol.client import ESCALATED_DEADLINE_NS
from cellcascade.protocol.escalation import MAX_RATE_LIMIT, Advice

_MEAN_SLACK_SHARE, _MIN_SLACK_SHARE = 0.5, 0.55
"""A request waits for the call in progress, and then for its own. For a tower with little slack, that one is short."""
GUEST_SLACK_SHARE = 0.45
"""Guests fill every call, and must leave home towers a margin."""
_INTERVAL_S = 0.1
_SMOOTHING_TIME_S = 2.0
"""All towers weigh workers by the same utilization, so it must change more slowly than they react."""
_MIN_OVERLOAD = 0.7
"""Below this load, rows are lost to their own deadlines or to stalls, and a rate limit would not save them."""
_TARGET_IO_LOAD, _TARGET_ROW_LOAD = 0.9, 1.15
"""What a rate limit admits. An excess of rows keeps calls full although arrivals are random, but one of I/O is lost."""
_LIMIT_GAIN = 0.3
"""For a small error, which is mostly noise. The gain grows with the error."""
_TARGET_SEND_SHARE, _MAX_SEND_INTERVAL_MS = 0.06, 20
"""Sending a response is about a third of the cost of a datagram, and the only part without a fixed cost."""
_MAX_UTILIZATION_WITH_BACKUPS, _BACKUP_IO_FACTOR = 0.7, 1.5
"""Backups double the rows. They add fewer datagrams, because some share one with a later batch."""
_MAX_SLACK_S = ESCALATED_DEADLINE_NS / 1e9
_MIN_LOAD, _MIN_ROW_TIME_SHARE = 0.001, 0.25
_POLL_SLACK_SHARE, _MAX_POLL_SLACK_SHARE, _MIN_POLL_INTERVAL_S = 0.12, 0.25, 0.001


@dataclass(slots=True)
class IntervalTotals:
    start_s: float
    busy_s: float = 0.0
    send_s: float = 0.0
    fixed_s: float = 0.0
    """The cost of model calls apart from their rows. It fills any idle time, so it is no load."""
    row_s: float = 0.0
    backup_s: float = 0.0
    answered_row_count: int = 0
    shed_row_count: int = 0
    """Of home towers."""
    datagram_count: int = 0
    discarded_datagram_count: int = 0
    first_shed_s: float = -math.inf


class LoadController:
    def __init__(self, core_share: float, now_s: float) -> None:
        """`core_share` is the part of one core that the machine's CPU quota leaves to this worker."""
        self.totals = IntervalTotals(now_s)
        self.advice = self.guest_advice = Advice()
        self.utilization = 0.0
        """The demand, as a share of what the worker can answer in calls of `max_call_s`. It is at most 1."""
        self.is_overloaded = False
        self.cost = ModelCost(0.0, 0.0)
        """Of the latest model call."""
        self.max_call_s = HUB_CALL_S
        self.poll_interval_s = 2 * _MIN_POLL_INTERVAL_S
        """The shortest time between the starts of two calls. Requests that accumulate share one call."""
        self._core_share = core_share
        self._send_interval_ms = 0.0
        self._rate_limit = self._backup_utilization = 0.0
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
        # A worker that has exhausted its CPU quota is busy while it waits for the next period.
        usable_s = min(max(available_s, totals.busy_s), elapsed_s)
        row_time_share = max(1 - self.cost.fixed_s / self.max_call_s, _MIN_ROW_TIME_SHARE)
        io_load = max(totals.busy_s - totals.fixed_s - totals.row_s - totals.backup_s, 0) / usable_s
        row_load, shed_load = (
            row_s / row_time_share / usable_s for row_s in (totals.row_s, totals.shed_row_count * self.cost.row_s)
        )
        self.utilization += gain * (min(io_load + row_load + shed_load, 1) - self.utilization)
        backup_io_load = io_load if self.advice.accepts_backups else _BACKUP_IO_FACTOR * io_load
        self._backup_utilization += (backup_io_load + 2 * row_load - self._backup_utilization) / 3
        send_ratio = min(max(totals.send_s / available_s / _TARGET_SEND_SHARE, 0.9), 8)
        interval_ms = (
            max(self._send_interval_ms, _MAX_SEND_INTERVAL_MS / 4) if send_ratio > 1 else self._send_interval_ms
        )
        self._send_interval_ms = min(interval_ms * send_ratio, _MAX_SEND_INTERVAL_MS)
        home_towers = [tower for tower in towers if not tower.is_guest]
        home_rates = [tower.row_count / elapsed_s for tower in home_towers]
        self._update_rate_limit(totals, home_rates, io_load, row_load + shed_load)
        guest_rates = [tower.row_count / elapsed_s for tower in towers if tower.is_guest]
        load = max(io_load + row_load, _MIN_LOAD)
        self._guest_limit.record_interval(totals.answered_row_count / elapsed_s, load, sum(home_rates), guest_rates)
        if self._rate_limit or self.is_overloaded:
            self._guest_limit.record_overload()
        for tower in towers:
            tower.rows_per_s += gain * ((tower.row_count - tower.shed_row_count) / elapsed_s - tower.rows_per_s)
            if self._rate_limit and not tower.is_guest:  # Rows from before the overload do not count.
                tower.rows_per_s = min(tower.rows_per_s, self._rate_limit)
            tower.row_count = tower.shed_row_count = 0
        is_limited = bool(self._rate_limit or self.is_overloaded or (self._guest_limit.rows_per_s and guest_rates))
        accepts_backups = self._backup_utilization < _MAX_UTILIZATION_WITH_BACKUPS and not is_limited
        # The short calls that a distant guest needs would lower the capacity of a busy worker.
        timed_towers = towers if accepts_backups else home_towers or towers
        if slacks_s := [tower.slack_s for tower in timed_towers if tower.slack_s < math.inf]:
            self._update_call_times(min(slacks_s), sum(slacks_s) / len(slacks_s), has_guest_rows=any(guest_rates))
        self.advice = Advice(
            round(100 * self.utilization), int(self._send_interval_ms), accepts_backups, math.ceil(self._rate_limit)
        )
        self.guest_advice = replace(self.advice, rate_limit=math.ceil(self._guest_limit.rows_per_s))
        return True

    def _update_call_times(self, min_slack_s: float, mean_slack_s: float, has_guest_rows: bool) -> None:
        """The tower with the least slack limits the calls, unless they would then consist mostly of fixed cost."""
        min_slack_s, mean_slack_s = min(min_slack_s, _MAX_SLACK_S), min(mean_slack_s, _MAX_SLACK_S)
        call_s = max((GUEST_SLACK_SHARE if has_guest_rows else _MIN_SLACK_SHARE) * min_slack_s, 3 * self.cost.fixed_s)
        self.max_call_s = max(min(call_s, _MEAN_SLACK_SHARE * mean_slack_s), 4 * _MIN_POLL_INTERVAL_S)
        spare_slack_s = min_slack_s - HUB_CALL_S if self.advice.send_interval_ms else 0.0
        slack_share = min(_POLL_SLACK_SHARE / self._core_share, _MAX_POLL_SLACK_SHARE)  # Wake-ups use the quota too.
        poll_interval_s = max(slack_share * min_slack_s, 0.4 * spare_slack_s, _MIN_POLL_INTERVAL_S)
        self.poll_interval_s = min(poll_interval_s, HUB_CALL_S / 2)

    def _update_rate_limit(self, totals: IntervalTotals, rates: list[float], io_load: float, row_load: float) -> None:
        """One limit applies to every tower, so the allocation is max-min fair, as in the Rate Control Protocol."""
        offered_ratio = 1 + totals.discarded_datagram_count / (totals.datagram_count or 1)
        has_losses = totals.shed_row_count + totals.discarded_datagram_count > totals.answered_row_count / 100
        was_overloaded = self.is_overloaded
        self.is_overloaded = has_losses and io_load + row_load > _MIN_OVERLOAD
        if not (self._rate_limit or (was_overloaded and self.is_overloaded)):  # A stall affects only one interval.
            return
        load = max(io_load / _TARGET_IO_LOAD + row_load / _TARGET_ROW_LOAD, _MIN_LOAD)
        target_rate = sum(rates) / load
        rates, load = [rate * offered_ratio for rate in rates], load * offered_ratio
        if self._rate_limit:
            error = min(max(-math.log(load), -0.7), 0.7)
            limit = self._rate_limit * math.exp(error * min(_LIMIT_GAIN + abs(error), 1))
        else:
            limit = _compute_fair_rate(rates, target_rate)
        limit = max(limit, target_rate / max(len(rates), 1), 1)
        is_released = limit > min(2 * target_rate, MAX_RATE_LIMIT) and load < 1
        self._rate_limit = 0.0 if is_released else min(limit, MAX_RATE_LIMIT)


def _compute_fair_rate(rates: list[float], total_rate: float) -> float:
    """Return the limit under which `rates` add up to `total_rate`."""
    for index, rate in enumerate(sorted(rates)):
        if (fair_rate := total_rate / (len(rates) - index)) <= rate:
            return fair_rate
        total_rate -= rate
    return total_rate + max(rates, default=0)
