"""Decides when a tower reads its clients and its link, runs its model and sends.

A quiet tower does that at each event. A wake-up costs more than many rows, so while a client's requests overlap or a
transfer is in progress, it does all of it on the tick of its schedule (journal/escalation-schedule.md).
"""

import math
from collections.abc import Callable
from typing import Protocol

from cellcascade.link.datagram.link_scheduler import LinkScheduler
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.node.context import NodeContext
from cellcascade.node.timer import TIMER_RESOLUTION_S, Timer
from cellcascade.telemetry.escalations import EscalationAccount
from cellcascade.tower.decisions.decider import Decider
from cellcascade.tower.escalation.escalator import Escalator
from cellcascade.tower.escalation.schedule import MAX_TICK_S

_SLOW_MODEL_TICK_S = 0.004
"""A slow model shortens the tick down to this, because a row waits for the tick and then for the model."""
_READ_TIME_S = 0.003
_BATCH_DELAY_SHARE = 0.3
"""After a batch with several callers, HTTP requests accumulate for this share of the tick."""


class EscalationLink(Protocol):
    """The part of the tower link that the decision path uses."""

    scheduler: LinkScheduler

    def set_polled(self, polls_sending: bool, polls_receiving: bool) -> None: ...

    def receive_datagrams(self) -> None: ...

    def send_frames(self, now_s: float, next_tick_s: float) -> None: ...


class StepLoop:
    def __init__(
        self,
        context: NodeContext,
        link: EscalationLink,
        decider: Decider,
        account: EscalationAccount,
        get_time_ns: Callable[[], int],
    ) -> None:
        self.escalator = Escalator(context, link.scheduler, account, self._handle_response)
        self.polls: list[Callable[[], None]] = []
        """Each runs once, at the start of the next tick. The caller of `run_step` appends to them."""
        self._link = link
        self._decider = decider
        self._get_time_ns = get_time_ns
        self._timer = Timer(self._handle_timer, lambda: get_time_ns() / 1e9)
        self._tick_s = math.inf
        """The time of the next tick, or infinity while the tower does not tick."""
        self._step_s = math.inf
        self._batch_s = -math.inf
        self._is_in_step = False

    def set_model(self, model: ServedModel) -> None:
        self.escalator.set_model(model)
        self._step_s = -math.inf
        self.request_step()

    def stop(self) -> None:
        self._timer.set_time(math.inf)

    def request_step(self) -> None:
        """Decide the queued rows soon."""
        self._timer.set_time(min(self._batch_s, self._step_s))

    def run_step(self, due_s: float = -math.inf) -> None:
        """Do the work that is queued or due. A timer that expires early has made all work until `due_s` due."""
        link, decider, escalator = self._link, self._decider, self.escalator
        self._is_in_step, start_s = True, self._get_time_ns() / 1e9
        if is_tick := max(start_s, due_s) + TIMER_RESOLUTION_S > self._tick_s:
            polls, self.polls = self.polls, []
            for poll_client in polls:
                poll_client()
        now_s = start_s
        if decider.queued_row_count:
            decider.decide_batch(escalator.rows)
            now_s = self._get_time_ns() / 1e9
            is_concurrent = decider.batch_caller_count > 1 and not decider.queued_row_count
            self._batch_s = now_s + _BATCH_DELAY_SHARE * escalator.schedule.tick_s if is_concurrent else -math.inf
        if is_due := max(now_s, due_s) + TIMER_RESOLUTION_S > self._step_s:
            link.receive_datagrams()  # A batch whose response is in the socket needs no further attempt.
            now_s = self._get_time_ns() / 1e9
        if is_tick or (self._tick_s == math.inf and (self.polls or now_s < link.scheduler.transfer_due_s)):
            self._schedule_tick(start_s, now_s)
            is_due = True
        if is_due or escalator.rows:
            escalator.run_step(now_s, self._tick_s)
            if is_tick and self._tick_s < math.inf:
                link.send_frames(now_s, self._tick_s)
            self._schedule_step()
        self._is_in_step = False
        self._timer.set_time(self._batch_s if decider.queued_row_count else self._step_s)

    def _handle_timer(self) -> None:
        self.run_step(-math.inf if self._decider.queued_row_count else self._step_s)

    def _schedule_tick(self, start_s: float, now_s: float) -> None:
        if not self.polls and now_s >= self._link.scheduler.transfer_due_s:
            self._tick_s = math.inf
            return
        model_interval_s = max(MAX_TICK_S - self._decider.call_time_s, _SLOW_MODEL_TICK_S)
        interval_s = min(self.escalator.schedule.tick_s, model_interval_s)
        is_on_time = abs(start_s - self._tick_s) < interval_s / 2
        self._tick_s = self.escalator.align_tick(self._tick_s if is_on_time else start_s, interval_s)

    def _schedule_step(self) -> None:
        """A response that the next tick would read too late wakes the tower."""
        is_ticking = self._tick_s < math.inf
        self._step_s = min(self.escalator.get_next_step_s(is_ticking), self._tick_s)
        self._link.set_polled(is_ticking, is_ticking and self.escalator.get_deadline_s() > self._tick_s + _READ_TIME_S)

    def _handle_response(self) -> None:
        if not self._is_in_step:
            self._schedule_step()
            if not self._decider.queued_row_count:
                self._timer.set_time(self._step_s)
