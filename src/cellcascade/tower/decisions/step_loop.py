"""Decides when a tower reads its clients and its link, runs its model and sends.

A quiet tower does that at each event. A wake-up costs more than many rows, so while a client's requests overlap, it
does all of it on the tick of its schedule. A transfer shares the steps of either kind (journal/escalation-schedule.md).
"""

import math
from collections import deque
from collections.abc import Callable
from typing import Protocol

from cellcascade.link.datagram.call_scheduler import SEND_AHEAD_S
from cellcascade.link.datagram.link_scheduler import LinkScheduler
from cellcascade.link.datagram.schedule import MAX_TICK_S, compute_poll_interval_s
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.node.context import NodeContext
from cellcascade.node.timer import TIMER_RESOLUTION_S, Timer
from cellcascade.telemetry.escalations import EscalationAccount
from cellcascade.tower.decisions.decider import Decider
from cellcascade.tower.escalation.hub_router import HubRouter

_HTTP_WORK_S = 0.001
"""Decoding and encoding the HTTP requests of a tick counts as a model call of this duration."""
_READ_TIME_S = 0.006
"""A polled response is read at least this long before its deadline."""
_QUEUE_TIME_S, _QUEUE_SLACK_SHARE = 0.010, 1 / 4
"""An overloaded tower queues this much work, and at most this share of the time that an escalation can wait."""
_MAX_PAUSE_SHARE = 0.2
"""Of the duration of a step. The model waits at most this long for hub answers."""


class EscalationLink(Protocol):
    """The part of the tower link that the decision path uses."""

    scheduler: LinkScheduler

    def set_polled(self, polls_sending: bool, polls_receiving: bool) -> None: ...

    def receive_datagrams(self) -> None: ...

    def send_frames(self, now_s: float, ahead_s: float) -> float: ...


class StepLoop:
    def __init__(
        self,
        context: NodeContext,
        link: EscalationLink,
        decider: Decider,
        account: EscalationAccount,
        get_time_ns: Callable[[], int],
    ) -> None:
        self.escalator = HubRouter(context, link.scheduler, account, self._handle_response)
        self.polls: deque[Callable[[], None]] = deque()
        """Each runs once, at the start of the next tick. The caller of `run_step` appends to them."""
        self._http_poll: Callable[[], None] | None = None
        self._link = link
        self._decider = decider
        self._queue = decider.queue
        self._get_time_ns = get_time_ns
        self._timer = Timer(self._handle_timer, lambda: get_time_ns() / 1e9)
        self._tick_s = math.inf
        """The time of the next tick, or infinity while the tower does not tick."""
        self._transfer_s = math.inf
        """When the link needs its next frame, or infinity while no transfer advances."""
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
        if not self._is_in_step:
            self._timer.set_time(self._batch_s if self._batch_s < self._step_s else self._step_s)

    def schedule_poll(self, poll: Callable[[], None]) -> None:
        """Run the HTTP listener's `poll` at the next tick."""
        self.polls.append(poll)
        self._http_poll = poll
        if self._tick_s == math.inf:
            self.request_step()

    def is_step_pending(self) -> bool:
        """Return whether the timer is about to decide queued rows, or to run the first step of a new model."""
        return self._step_s == -math.inf or (self._queue.row_count > 0 and self._batch_s == -math.inf)

    def run_step(self, due_s: float = -math.inf) -> None:
        """Do the work that is queued or due. A timer that expires early has made all work until `due_s` due."""
        try:
            self._perform_step(due_s)
        except Exception:  # The event loop logs it. Without a timer, the waiting rows would get no decision.
            self._is_in_step = False
            self._timer.set_time(self._get_time_ns() / 1e9 + MAX_TICK_S)
            raise

    def _perform_step(self, due_s: float) -> None:
        link, queue, escalator = self._link, self._queue, self.escalator
        self._is_in_step, start_s = True, self._get_time_ns() / 1e9
        if is_tick := (start_s if start_s > due_s else due_s) + TIMER_RESOLUTION_S > self._tick_s:
            for _ in range(len(self.polls)):
                self.polls.popleft()()
        now_s = start_s
        if queue.row_count and self._must_await_response(now_s):
            self._batch_s = now_s + TIMER_RESOLUTION_S
        elif queue.row_count:
            queue_time_s = _QUEUE_SLACK_SHARE * escalator.primary.schedule.slack_s
            queue.max_standing_time_s = queue_time_s if 0.0 < queue_time_s < _QUEUE_TIME_S else _QUEUE_TIME_S
            self._decider.decide_batch(escalator.primary.rows)
            now_s, self._batch_s = self._get_time_ns() / 1e9, -math.inf
        is_due = (now_s if now_s > due_s else due_s) + TIMER_RESOLUTION_S > self._step_s
        is_due = is_due or now_s + escalator.primary.schedule.tick_s / 2 > self._transfer_s
        if is_due:
            link.receive_datagrams()  # A batch whose response is in the socket needs no further attempt.
            now_s = self._get_time_ns() / 1e9
        elif escalator.primary.rows and (self._tick_s < math.inf or self._transfer_s < math.inf):
            link.receive_datagrams()  # Nor is its worker overdue.
        if is_tick or (self.polls and self._tick_s == math.inf):
            self._schedule_tick(start_s)
            is_due = True
        if is_due or escalator.primary.rows or (now_s < link.scheduler.transfer_due_s and self._transfer_s == math.inf):
            # The next tick sends only after its model call.
            escalator.run_step(now_s, (self._tick_s if self._tick_s > now_s else now_s) + self._decider.call_time_s)
            self._send_frames(now_s)
            self._schedule_step()
        self._is_in_step = False
        step_s = -math.inf if self._tick_s < now_s else self._step_s
        self._timer.set_time(self._batch_s if queue.row_count else step_s)

    def _must_await_response(self, now_s: float) -> bool:
        """Return whether to postpone a model call, during which the tower cannot read a hub answer that is due."""
        queue = self._queue
        call_end_s = now_s + (call_time_s := max(queue.step_times_s))
        if call_time_s < TIMER_RESOLUTION_S or call_end_s < self.escalator.get_deadline_s():
            return False
        self._link.receive_datagrams()
        pause_end_s = queue.step_end_ns / 1e9 + _MAX_PAUSE_SHARE * queue.estimate_step_time_s()
        return self.escalator.get_deadline_s() <= call_end_s and now_s + TIMER_RESOLUTION_S < pause_end_s

    def _handle_timer(self) -> None:
        self.run_step(-math.inf if self._queue.row_count else self._step_s)

    def _send_frames(self, now_s: float) -> None:
        self._transfer_s = math.inf
        if self._tick_s < math.inf:
            self._link.send_frames(now_s, self._tick_s - now_s)
        elif now_s < self._link.scheduler.transfer_due_s:
            ahead_s = max(min(self._link.scheduler.get_transfer_ahead_s(), MAX_TICK_S), SEND_AHEAD_S)
            send_s = self._link.send_frames(now_s, ahead_s) + ahead_s - TIMER_RESOLUTION_S
            self._transfer_s = min(send_s, now_s + 2 * MAX_TICK_S)

    def _schedule_tick(self, start_s: float) -> None:
        if not self.polls:
            self._tick_s = math.inf
            return
        is_http_only = len(self.polls) == 1 and self.polls[0] is self._http_poll
        decider = self._decider
        work_s = max(decider.call_time_s, _HTTP_WORK_S) if is_http_only else decider.call_time_s
        interval_s = compute_poll_interval_s(
            self.escalator.primary.schedule.tick_s, work_s, decider.get_uncertain_share()
        )
        is_on_time = abs(start_s - self._tick_s) < interval_s / 2
        self._tick_s = (self._tick_s if is_on_time else start_s) + interval_s

    def _schedule_step(self) -> None:
        poll_s = self._tick_s if self._tick_s < self._transfer_s else self._transfer_s
        step_s, is_polled = self.escalator.get_next_step_s(self._tick_s < math.inf), poll_s < math.inf
        self._step_s = step_s if step_s < poll_s else poll_s
        self._link.set_polled(is_polled, is_polled and self.escalator.get_deadline_s() > poll_s + _READ_TIME_S)

    def _handle_response(self) -> None:
        if not self._is_in_step and self._step_s > -math.inf:  # A pending step must not be postponed.
            self._schedule_step()
            if not self._queue.row_count:
                self._timer.set_time(self._step_s)
