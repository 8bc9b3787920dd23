"""Chooses the hub that gets a tower's escalations (journal/standby-failover.md). This module performs no I/O.

Rows go to the home hub, except in two cases:

- Failover: the home hub cannot answer and the standby can. All rows go to the standby until the home hub is steady.
- Overflow: the home hub sheds a row or is about to, and the standby admits it.

A row belongs to one escalator at a time, and stays there once it is in flight, so a change of hub loses none.
"""

import math
from collections.abc import Callable

from cellcascade.link.datagram.link_scheduler import LinkScheduler
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.node.context import NodeContext
from cellcascade.telemetry.escalations import EscalationAccount
from cellcascade.tower.escalation.escalator import PLAN_INTERVAL_S, URGENT_PLAN_INTERVAL_S, Escalator
from cellcascade.tower.row import UncertainRow

STEADY_TIME_S = 3.0
"""Rows return to a home hub that has been able to answer for this long."""
_OVERFLOW_STEP, _OVERFLOW_DECAY_PER_S = 0.08, 0.005
"""Each refusal moves this share of the home hub's rows to the standby, and they come back at this share per second."""


class HubRouter:
    """Has the interface of an Escalator, and one of them for each hub."""

    def __init__(
        self,
        context: NodeContext,
        scheduler: LinkScheduler,
        account: EscalationAccount,
        on_response: Callable[[], None],
    ) -> None:
        self._context = context
        self._home = Escalator(context, scheduler, account, on_response)
        self.primary = self._home
        """The caller appends new rows to this escalator's, and follows its schedule."""
        self._standby: Escalator | None = None
        self._active_standby: Escalator | None = None
        """`_standby`, if the last step has run it. It gets no rows otherwise."""
        if scheduler.sibling:
            self._standby = Escalator(context, scheduler.sibling, account, on_response, home=self._home)
            self._home.delivery.offer_rows, self._home.offer_due_rows = self._take_overflow, self._take_excess
        self._failover_s = -math.inf
        self._return_s = -math.inf
        """When rows may return to the home hub. A hub that has not served yet has no failure to recover from."""
        self._standby_fallback_count = 0
        self._overflow_share = self._overflow_credit = self._overflow_updated_s = 0.0

    def set_model(self, model: ServedModel) -> None:
        self._home.set_model(model)
        if self._standby:
            self._standby.set_model(model)

    def has_pending_rows(self) -> bool:
        return self._home.has_pending_rows() or (self._standby is not None and self._standby.has_pending_rows())

    def list_ready_workers(self, now_s: float) -> list[tuple[str, int]]:
        """Return the machine ID and the channel of each responsive worker of either hub that has the generation."""
        return [
            (worker.machine.machine_id, worker.channel)
            for escalator in filter(None, (self._home, self._standby))
            for worker in escalator.selector.candidates
            if worker.is_ready and worker.machine.is_responsive(now_s)
        ]

    def get_deadline_s(self) -> float:
        deadline_s, standby = self._home.get_deadline_s(), self._active_standby
        return standby_s if standby and (standby_s := standby.get_deadline_s()) < deadline_s else deadline_s

    def get_next_step_s(self, is_ticking: bool) -> float:
        step_s, standby = self._home.get_next_step_s(is_ticking), self._active_standby
        return standby_s if standby and (standby_s := standby.get_next_step_s(is_ticking)) < step_s else step_s

    def run_step(self, now_s: float, next_tick_s: float = math.inf) -> None:
        standby = self._active_standby = self._get_standby()
        if standby:
            self._select_primary(standby, now_s)
            self._home.run_step(now_s, next_tick_s)
            standby.run_step(now_s, next_tick_s)
        else:
            self._home.run_step(now_s, next_tick_s)

    def _get_standby(self) -> Escalator | None:
        """Return the standby's escalator while the tower has a standby, or has not finished with a former one."""
        if (standby := self._standby) is None or not (standby.scheduler.machines or self._active_standby):
            return None
        has_workers = standby.scheduler.machines or standby.selector.candidates
        return standby if has_workers or standby.is_primary or standby.has_pending_rows() else None

    def _select_primary(self, standby: Escalator, now_s: float) -> None:
        home, fallback_count = self._home, standby.delivery.fallback_count
        has_missed, self._standby_fallback_count = fallback_count > self._standby_fallback_count, fallback_count
        if not home.can_answer(now_s):
            has_served = self._return_s > -math.inf  # At the start, either hub may be the first to answer a probe.
            can_fail_over = standby.can_answer(now_s) and (has_served or bool(home.rows) or self.primary is standby)
            self._set_primary(standby, standby if can_fail_over else home, now_s)
            if not standby.can_answer(now_s):
                standby.request_probe(PLAN_INTERVAL_S)
            elif has_missed:
                home.request_probe(URGENT_PLAN_INTERVAL_S)
            if has_served:
                self._return_s = now_s + STEADY_TIME_S
            standby.is_covering_stall = home.selector.are_only_workers_silent(self._failover_s, now_s)
        elif self.primary is home or now_s >= self._return_s or has_missed or not standby.can_answer(now_s):
            self._set_primary(standby, home, now_s)
            self._return_s, standby.is_covering_stall = now_s, False
        else:
            standby.is_covering_stall = False

    def _set_primary(self, standby: Escalator, primary: Escalator, now_s: float) -> None:
        if primary is (previous := self.primary):
            return
        primary.rows, previous.rows = primary.rows + previous.rows, []
        self.primary, primary.is_primary, previous.is_primary = primary, True, False
        self._failover_s = now_s
        standby.request_probe(0.0)  # Its plan also sets the metrics, and the home hub's follows with the next row.
        self._context.metrics["escalation_failovers_total"] += int(primary is standby)
        self._context.log.emit_event("escalations_moved", hub="standby" if primary is standby else "home")

    def _take_excess(self, rows: list[UncertainRow], now_s: float) -> list[UncertainRow]:
        """Keep the home hub just below the load at which it refuses rows, because most refusals come too late.

        Its rate limit alone keeps its queue full. Without room at the standby, that gives the most answers.
        """
        home, standby = self._home, self._standby
        if standby is None or not (self._overflow_share or home.selector.refusal_count):
            return rows
        elapsed_s, self._overflow_updated_s = now_s - self._overflow_updated_s, now_s
        has_refusal, home.selector.refusal_count = home.selector.refusal_count > 0, 0
        is_home_busy = not any(worker.advice.accepts_backups for worker in home.selector.candidates)
        if not is_home_busy or any(worker.advice.rate_limit for worker in standby.selector.candidates):
            self._overflow_share = 0.0
            return rows
        share = max(self._overflow_share - _OVERFLOW_DECAY_PER_S * elapsed_s, 0.0)
        self._overflow_share = share + _OVERFLOW_STEP * (1 - share) if has_refusal else share
        self._overflow_credit += self._overflow_share * len(rows)
        if self._overflow_credit < len(rows):  # Whole batches need no further datagrams.
            return rows
        self._overflow_credit -= len(rows)
        return self._take_overflow(rows, now_s)

    def _take_overflow(self, rows: list[UncertainRow], now_s: float) -> list[UncertainRow]:
        """Queue those of `rows` that the standby may still answer in time, and return the others."""
        standby = self._active_standby
        if standby is None or not standby.can_answer(now_s):
            return rows
        arrival_s = now_s + standby.latency_s
        for row in rows:
            row.is_overflow = row.deadline_s > arrival_s
        standby.rows += [row for row in rows if row.is_overflow]
        return [row for row in rows if not row.is_overflow]
