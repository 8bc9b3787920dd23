"""Sends each low-confidence row to one hub if its answer can arrive in time. This module performs no I/O.

Rows wait here and not in the link's queue, so that a busy link gets large batches of rows that are still useful.
"""

import itertools
import math
from collections.abc import Callable, Iterator

from cellcascade.link.datagram.flow import DelayEstimator
from cellcascade.link.datagram.link_scheduler import LinkScheduler
from cellcascade.link.datagram.schedule import HOST_TIME_S, MAX_TICK_S, PathState, Schedule, plan_schedule
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.node.context import NodeContext
from cellcascade.node.timer import TIMER_RESOLUTION_S
from cellcascade.protocol.client import FallbackReason
from cellcascade.protocol.escalation import PROBE_INTERVAL_S
from cellcascade.telemetry.escalations import EscalationAccount
from cellcascade.tower.escalation.batch_packer import BatchPacker, get_confidence, get_deadline_s
from cellcascade.tower.escalation.batch_sender import BatchSender
from cellcascade.tower.escalation.delivery import Delivery
from cellcascade.tower.escalation.link_utilization import (
    BACKUP_DATAGRAM,
    EARLIER_COPY,
    EXACT_ROWS,
    LAST_COPY,
    MAX_COPIED_UTILIZATION,
    MAX_FIRST_UTILIZATION,
    LinkUtilization,
)
from cellcascade.tower.escalation.worker_selector import HubWorker, WorkerSelector, has_rate_limit
from cellcascade.tower.row import ROW_LIFETIME_S, UncertainRow, get_earliest_deadline_s

PLAN_INTERVAL_S, URGENT_PLAN_INTERVAL_S = 0.15, 0.03
_IDLE_TIMEOUT_S = 30.0
"""A tower that has escalated nothing for this long probes only at this interval."""
_IDLE_STANDBY_PROBE_INTERVAL_S = 3.0
_SHEDDING_MEMORY_S = 0.25
_HEADER_SHARE = 0.24
"""The share of a busy link's budget that datagram headers may take."""
_CONDITION = "link_latency"


class Escalator:
    """Gives each row exactly one decision.

    After each step and in `on_response`, the caller schedules `run_step` for `get_next_step_s`.
    """

    def __init__(
        self,
        context: NodeContext,
        scheduler: LinkScheduler,
        account: EscalationAccount,
        on_response: Callable[[], None],
        home: "Escalator | None" = None,
    ) -> None:
        """The escalator of the standby hub gets that of the `home` hub."""
        self.is_primary = home is None
        """Whether new rows come here first. The primary's schedule also sizes the fragments of transfers."""
        self.is_covering_stall = False
        """Whether the rows come here only because the home hub's workers have stalled. They count as overflow."""
        self.latency_s = math.inf
        """Of one row on an idle link."""
        self.offer_due_rows: Callable[[list[UncertainRow], float], list[UncertainRow]] = lambda rows, now_s: rows
        """Sees the rows that are about to be sent, and returns those that it does not pass to another hub."""
        self._home = home
        self._is_probe_requested = False
        self.schedule = Schedule()
        self.rows: list[UncertainRow] = []
        """The unsent rows. The caller appends to them."""
        self._context = context
        self.scheduler = scheduler
        self.selector = WorkerSelector(context, scheduler, is_standby=home is not None)
        self._utilization: LinkUtilization = LinkUtilization(scheduler, home._utilization if home else None)
        self.delivery = Delivery(context.metrics, account, is_standby=home is not None)
        self._message_ids: Iterator[int] = home._message_ids if home else itertools.count(1)
        """Shared, because a move passes sessions to the other escalator, and workers cache answers by message ID."""
        self._sender = BatchSender(
            scheduler, self.selector, self._utilization, self.delivery, on_response, self._message_ids
        )
        self._model: ServedModel | None = None
        self._packers: list[BatchPacker]
        """Of `_model`: the exact one, the compact one, and then the coarse ones."""
        self._refusal = FallbackReason.NONE
        """Why all rows fall back at once, if they do."""
        self._tower_delay = DelayEstimator(1 / 64, 0.0, 0.0)
        """From the end of a row's planned wait until its first transmission."""
        self._round_trip_s = self._active_s = math.inf
        self._planned_s = self._idle_plan_due_s = self._plan_due_s = self._shedding_end_s = -math.inf
        self._interval_end_s = self._link_ready_s = -math.inf

    def set_model(self, model: ServedModel) -> None:
        """Plan for the rows of `model`, and use only workers that have its generation."""
        self._model, self._packers = model, self._create_packers(model)
        self._idle_plan_due_s = self._plan_due_s = -math.inf

    def can_answer(self, now_s: float) -> bool:
        """Return whether the hub is near enough, has the tower's generation and responds."""
        return self.schedule.slack_s > 0 and self.selector.has_responsive_worker(now_s)

    def request_probe(self, interval_s: float) -> None:
        """Send a probe at most `interval_s` after the last plan, because rows wait for this hub to recover."""
        self._idle_plan_due_s, self._is_probe_requested = min(self._idle_plan_due_s, self._planned_s + interval_s), True

    def has_pending_rows(self) -> bool:
        return bool(self.rows or self._sender.batches)

    def get_deadline_s(self) -> float:
        """Return the deadline of the oldest batch in flight."""
        return self._sender.batches[0].expiry_s if self._sender.batches else math.inf

    def get_next_step_s(self, is_ticking: bool) -> float:
        """While the tower `is_ticking`, only a full link, a timed attempt and a deadline need a step between ticks."""
        step_s = self._idle_plan_due_s if self._model else math.inf
        if self.delivery.unexplained_misses and not is_ticking:
            step_s = self._plan_due_s
        if self.rows and (self._link_ready_s > self._interval_end_s or not is_ticking):
            step_s = max(self._interval_end_s, self._link_ready_s)
        for batch in self._sender.batches:
            if batch.expiry_s < step_s:
                step_s = batch.expiry_s
            if batch.next_attempt_s < step_s and (batch.is_timed or not is_ticking):
                step_s = batch.next_attempt_s
            if batch.overdue_s < step_s and not is_ticking:
                step_s = batch.overdue_s
        return step_s

    def run_step(self, now_s: float, next_tick_s: float = math.inf) -> None:
        """Send what is due, or would be overdue at `next_tick_s`."""
        gap_s = next_tick_s - now_s if TIMER_RESOLUTION_S < next_tick_s - now_s < math.inf else TIMER_RESOLUTION_S
        next_step_s = now_s + gap_s - TIMER_RESOLUTION_S / 2
        is_active = self.rows or self.delivery.unexplained_misses
        is_plan_due = next_step_s >= self._idle_plan_due_s or (is_active and next_step_s >= self._plan_due_s)
        is_plan_due = is_plan_due or (not self._refusal and self.selector.is_hub_unreachable(now_s))
        if is_plan_due and self._model:
            self._update_plan(now_s)
        if self.rows:
            if self._interval_end_s > now_s:
                oldest_s = get_earliest_deadline_s(self.rows) - ROW_LIFETIME_S
                self._interval_end_s = min(self._interval_end_s, oldest_s + 2 * self.schedule.send_interval_s)
            for row in self.rows if self.is_covering_stall else ():
                row.is_overflow = True
            if self._refusal:
                self._shed_rows(self._refusal, math.inf)
            elif now_s + gap_s / 2 >= self._interval_end_s:
                self._send_rows(now_s, next_step_s)
        if self._sender.batches:
            self._sender.send_attempts(now_s, next_step_s)
        if is_plan_due and self._model:
            self._send_probes(self._model, now_s)
            self._schedule_idle_plan(now_s)

    def _create_packers(self, model: ServedModel) -> list[BatchPacker]:
        packers = [BatchPacker(self.scheduler, model, True, codec.level) for codec in model.row_codec.levels]
        return [BatchPacker(self.scheduler, model, is_compact=False), *packers]

    def _select_reduced_packer(self, packers: list[BatchPacker], now_s: float) -> BatchPacker:
        """Return the most precise of the compact and coarse `packers` that suits both the demand and the backlog."""
        if len(packers) > 2:
            rows_per_s = self._utilization.estimate_rows_per_s(len(self.rows), now_s)
            link, has_retry_time = self.scheduler.model, self.schedule.slack_s > 2 * self.latency_s
            needs_copies = not (has_retry_time or self.scheduler.losses.is_lossless())
            limit = MAX_COPIED_UTILIZATION if needs_copies else MAX_FIRST_UTILIZATION
            max_bytes = link.uplink_bytes_per_s * (self.schedule.slack_s / 4 - max(link.uplink_idle_s - now_s, 0))
            for packer in packers[1:-1]:
                wire_rates = packer.compute_wire_rates(rows_per_s, self.schedule.send_interval_s)
                is_sustainable = self._utilization.compute_duration_s(*wire_rates) <= limit
                if is_sustainable and packer.compute_wire_bytes(len(self.rows))[0] <= max_bytes:
                    return packer
        return packers[-1]

    def _update_plan(self, now_s: float) -> None:
        scheduler, selector = self.scheduler, self.selector
        sample_rows = [row for row in self.rows[-4:] if row.model is self._model]
        for packer in self._packers[1:]:
            packer.expire_estimate(sample_rows, now_s)
        selector.update_workers(max(self.schedule.slack_s / 3, 4 * HOST_TIME_S))
        workers = selector.list_usable_workers(now_s)
        self._round_trip_s = sum([worker.round_trip_s for worker in workers]) / max(len(workers), 1)
        latency_s = self._round_trip_s + sum(self._packers[1].compute_wire_bytes(1)) / scheduler.model.rate_bytes_per_s
        rate_bytes_per_s = min(scheduler.budget.rate_bytes_per_s, 2 * scheduler.losses.policed_bytes_per_s)
        link_interval_s = 2 * scheduler.datagram_overhead_bytes / (_HEADER_SHARE * rate_bytes_per_s)
        link_interval_s *= not self._utilization.is_below(EARLIER_COPY, now_s)
        path = PathState(
            ROW_LIFETIME_S - latency_s - HOST_TIME_S,
            scheduler.losses.get_loss_rate(),
            scheduler.losses.has_random_loss(),
            self._tower_delay.get_bound_s() + max([worker.hold_s for worker in workers], default=0),
            max([worker.advice.send_interval_ms for worker in workers], default=0) / 1000,
            has_rate_limit(workers),
            not self._utilization.is_below(EXACT_ROWS, now_s),
            math.inf if now_s < self._shedding_end_s else link_interval_s,
            scheduler.losses.has_independent_loss(),
            scheduler.model.jitter_bound_s,
        )
        self.schedule, self.latency_s = plan_schedule(path), latency_s
        if self.is_primary:
            scheduler.fragment_time_s = (scheduler.sibling or scheduler).fragment_time_s = self.schedule.fragment_time_s
        if self.schedule.slack_s <= 0:
            self._refusal = FallbackReason.LINK_LATENCY
        else:
            is_reachable = workers and not selector.is_hub_unreachable(now_s)
            self._refusal = FallbackReason.NONE if is_reachable else FallbackReason.HUB_UNREACHABLE
        is_urgent = self._refusal == FallbackReason.HUB_UNREACHABLE
        self._plan_due_s = now_s + (URGENT_PLAN_INTERVAL_S if is_urgent else PLAN_INTERVAL_S)
        self._active_s = now_s if self.rows else min(self._active_s, now_s)
        answered_s = max([machine.answered_s for machine in scheduler.machines.values()], default=-math.inf)
        self.delivery.has_high_jitter = scheduler.model.jitter_bound_s > max(path.slack_s / 2, MAX_TICK_S)
        self.delivery.explain_misses(self.schedule.send_interval_s, answered_s, now_s)
        self._report_state(workers, now_s)

    def _report_state(self, workers: list[HubWorker], now_s: float) -> None:
        context, sender = self._context, self._sender
        context.metrics["escalation_copies_total"] += sender.copy_count
        context.metrics["hedges_total"] += sender.retry_count
        sender.copy_count = sender.retry_count = 0
        if self._home:
            context.metrics["is_standby_usable"] = int(self.can_answer(now_s))
            context.metrics["is_escalating_to_standby"] = int(self.is_primary)
        if self.is_primary:
            percents = [worker.advice.utilization_percent for worker in workers]
            context.metrics["hub_utilization_ratio"] = max(percents, default=0) / 100
            if self._refusal == FallbackReason.LINK_LATENCY:
                explanation = f"an escalation needs {self.latency_s * 1000:.0f} ms on this link, so all rows fall back"
                context.conditions.setdefault(_CONDITION, explanation)
            else:
                context.conditions.pop(_CONDITION, None)

    def _schedule_idle_plan(self, now_s: float) -> None:
        """A failover follows the probes of the home hub, so a plan that sends none must not postpone the next ones."""
        self._planned_s, self._is_probe_requested, sibling = now_s, False, self.scheduler.sibling
        if sibling and sibling.is_escalating(now_s):
            self._active_s = now_s
        if now_s > self._active_s + _IDLE_TIMEOUT_S and self.is_primary == (self._home is None):
            self._idle_plan_due_s = now_s + _IDLE_TIMEOUT_S
        elif sibling and sibling.machines and not self._home:
            self._idle_plan_due_s = min(now_s, self.selector.get_oldest_probe_s()) + PROBE_INTERVAL_S
        else:
            is_spare = not self.is_primary and self.can_answer(now_s)
            self._idle_plan_due_s = now_s + (_IDLE_STANDBY_PROBE_INTERVAL_S if is_spare else PROBE_INTERVAL_S)

    def _send_probes(self, model: ServedModel, now_s: float) -> None:
        """Without rows, only a padded probe measures the link's rate. The hub finds no whole row in the padding."""
        is_too_slow = self._refusal == FallbackReason.LINK_LATENCY
        padding_bytes = is_too_slow * min(model.row_codec.compact_row_bytes, self.scheduler.max_payload_bytes // 2)
        is_urgent = bool(self._refusal) or self._is_probe_requested
        for worker in self.selector.take_probe_targets(is_urgent, self.is_primary, now_s):
            self._sender.send_probe(worker, model, padding_bytes, now_s)

    def _send_rows(self, now_s: float, next_step_s: float) -> None:
        """Send batches while the uplink is about to be idle, and shed the rows for which the next one is too late."""
        link, schedule, row = self.scheduler.model, self.schedule, self.rows[0]
        unread_s = row.read_s - row.issued_s - schedule.tick_s
        delay_s = now_s - self.rows[-1].read_s + (unread_s if unread_s > 0.0 else 0.0)
        delay_s = delay_s if delay_s < MAX_TICK_S else MAX_TICK_S
        self._tower_delay.add_sample(delay_s if row.read_s > self._link_ready_s else 0.0)
        self.rows = self.offer_due_rows(self.rows, now_s)
        while self.rows:
            if now_s < self._shedding_end_s:
                ready_s = max(link.uplink_idle_s - schedule.tick_s / 2, link.get_drain_end_s(now_s))
            else:
                ready_s = link.uplink_idle_s - schedule.fragment_time_s
            if ready_s > now_s + TIMER_RESOLUTION_S / 2:
                self._link_ready_s = ready_s
                finish_s = link.predict_finish_s(*self._packers[-1].compute_wire_bytes(1), ready_s)
                self._shed_late_rows(finish_s + self._round_trip_s, now_s)
                return
            self._send_batch(now_s, next_step_s)
        self._interval_end_s = now_s + schedule.send_interval_s

    def _send_batch(self, now_s: float, next_step_s: float) -> None:
        """Send one batch, or shed all rows."""
        model = self.rows[-1].model
        packer, rows = self._plan_batch([row for row in self.rows if row.model is model], now_s)
        if not rows:
            self._shed_late_rows(math.inf, now_s)
            return
        workers = self.selector.list_usable_workers(now_s)
        if has_rate_limit(workers):
            confidence = _get_relative_confidence(rows)
            workers = [worker for worker in workers if worker.has_credit(confidence, now_s)]
        if not workers:
            self.rows = self.delivery.offer_rows(self.rows, now_s)
            self._shed_rows(FallbackReason.HUB_OVERLOADED, math.inf)
            return
        # On a busier link, a batch follows the copies that are due. Without copies, it goes to the next worker anyway.
        if self._sender.batches and self._utilization.is_below(BACKUP_DATAGRAM, now_s):
            workers = self.selector.exclude_leaders(workers, len(rows))
        batch = packer.encode_batch(rows)
        self._utilization.record_rows(len(batch.rows), now_s)
        batch.remaining_attempt_count = self.schedule.attempt_count
        sent_rows = set(batch.rows) if len(batch.rows) < len(self.rows) else None
        self.rows = [row for row in self.rows if row not in sent_rows] if sent_rows else []
        self._sender.send_batch(batch, workers, now_s, next_step_s)

    def _plan_batch(self, rows: list[UncertainRow], now_s: float) -> tuple[BatchPacker, list[UncertainRow]]:
        """A link with capacity carries any row that may be on time. An overloaded one carries those that should be."""
        link, credit_bytes = self.scheduler.model, self.scheduler.get_escalation_credit_bytes(now_s)
        packers = self._packers if rows[0].model is self._model else self._create_packers(rows[0].model)
        packer = packers[0]
        request_bytes, response_bytes = packer.compute_wire_bytes(len(rows))
        is_affordable = request_bytes + response_bytes <= credit_bytes
        queue_s = link.uplink_idle_s - now_s if link.uplink_idle_s > now_s and not self.scheduler.has_transfer() else 0
        max_extra_bytes = (self.schedule.exact_time_s - queue_s) * link.uplink_bytes_per_s
        is_short = request_bytes <= max_extra_bytes
        is_short = is_short or request_bytes - packers[1].compute_wire_bytes(len(rows))[0] <= max_extra_bytes
        is_whole = (
            request_bytes <= self.scheduler.mtu.size_bytes or self.schedule.send_interval_s == self.schedule.tick_s
        )
        if is_affordable and is_short and is_whole and self._utilization.is_below(EXACT_ROWS, now_s):
            max_count = packer.count_datagram_rows()
        else:
            packer = self._select_reduced_packer(packers, now_s)
            max_count = packer.count_rows(credit_bytes)
        if len(rows) > 1 and (now_s < self._shedding_end_s or not is_affordable):
            # A short queue is indistinguishable from jitter. The upper bound keeps the batches efficient.
            workers = self.selector.list_usable_workers(now_s)
            bound_s = max([worker.flow.delay.get_bound_s() for worker in workers], default=0)
            delay_s = self._round_trip_s + min(bound_s + link.jitter_bound_s / 2, 0.6 * self.schedule.slack_s)
            if selected := packer.select_rows(rows, max_count, delay_s, get_confidence, now_s):
                return packer, selected
            rows = rows[-1:]
        return packer, packer.select_rows(rows, max_count, self._round_trip_s, get_deadline_s, now_s)

    def _shed_late_rows(self, arrival_s: float, now_s: float) -> None:
        """Shed the rows whose deadline precedes `arrival_s`. On an idle link, a stall of the tower is the cause."""
        scheduler, row_count = self.scheduler, len(self.rows)
        has_credit = self._packers[-1].count_rows(scheduler.get_escalation_credit_bytes(now_s)) > 0
        is_overloaded = not (has_credit and self._utilization.is_below(LAST_COPY, now_s))
        stalled_rows = [
            row for row in self.rows if row.read_s - row.issued_s > min(self.schedule.slack_s, ROW_LIFETIME_S) / 2
        ]
        if stalled_rows:
            self._shed_rows(FallbackReason.LOCAL_DEADLINE, min(max(map(get_deadline_s, stalled_rows)), arrival_s))
            row_count = len(self.rows)
        is_link_busy = is_overloaded or scheduler.model.uplink_idle_s > now_s
        self._shed_rows(FallbackReason.LINK_BUDGET if is_link_busy else FallbackReason.LOCAL_DEADLINE, arrival_s)
        self._utilization.record_rows(row_count - len(self.rows), now_s)
        if is_overloaded and len(self.rows) < row_count:
            self._shedding_end_s = now_s + _SHEDDING_MEMORY_S

    def _shed_rows(self, reason: FallbackReason, arrival_s: float) -> None:
        self.delivery.deliver_fallbacks([row for row in self.rows if row.deadline_s <= arrival_s], reason)
        self.rows = [row for row in self.rows if row.deadline_s > arrival_s]


def _get_relative_confidence(rows: list[UncertainRow]) -> float:
    """Return the median confidence of `rows`, as a share of its threshold."""
    row = sorted(rows, key=get_confidence)[len(rows) // 2]
    return row.confidence / float(row.model.gate.thresholds[row.decision_type])
