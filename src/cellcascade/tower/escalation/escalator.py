"""Sends each low-confidence row to the hub if its answer can arrive in time. This module performs no I/O.

Rows wait here and not in the link's queue, so that a busy link gets large batches of rows that are still useful.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from operator import attrgetter
from typing import Protocol

from cellcascade.link.datagram.link_scheduler import SEND_AHEAD_S, LinkScheduler
from cellcascade.node.context import NodeContext
from cellcascade.protocol.client import FallbackReason
from cellcascade.tower.decisions.row import DecisionRow
from cellcascade.tower.escalation.batch_packer import BatchPacker
from cellcascade.tower.escalation.batch_sender import BatchSender
from cellcascade.tower.escalation.spare_capacity import SpareCapacity
from cellcascade.tower.escalation.worker_selector import WorkerSelector

_BATCH_WINDOW_SLACK_SHARE = 1 / 8
_MAX_BATCH_WINDOW_S = 0.004
_BUSY_SLACK_FACTOR, _BUSY_MEMORY_S = 1.6, 1.0
"""A link that lacks room spends more of its slack on batching, which saves header bytes and wake-ups.

The batch window of a link that sheds rows grows by this factor twice.
"""
_SHEDDING_MEMORY_S = 0.25
_FLUSH_AHEAD_S = SEND_AHEAD_S + 0.001
"""Rows get an idle link before a transfer does."""
_MIN_SLACK_S = 0.001
"""The least time that the tower and the hub need for a row."""
_EARLIEST_DEADLINE_FIRST = attrgetter("deadline_ns", "confidence")
_LEAST_CONFIDENT_FIRST = attrgetter("confidence")
_CONDITION = "link_latency"


class EscalationLink(Protocol):
    """The part of the tower link that the decision service uses."""

    scheduler: LinkScheduler

    def receive_datagrams(self) -> None: ...


@dataclass(slots=True)
class _Queue:
    """The unsent rows of one generation."""

    exact: BatchPacker
    compact: BatchPacker
    new_rows: list[DecisionRow] = field(default_factory=list)
    rows: list[DecisionRow] = field(default_factory=list)


class Escalator:
    """Gives each row exactly one decision.

    After each call and in `on_response`, the caller schedules `handle_timers` for `get_next_timer_ns()`.
    """

    def __init__(self, context: NodeContext, scheduler: LinkScheduler, on_response: Callable[[], None]) -> None:
        self._context = context
        self._scheduler = scheduler
        self._selector = WorkerSelector(context, scheduler)
        self._capacity = SpareCapacity(scheduler)
        self._sender = BatchSender(context, scheduler, self._selector, self._capacity, on_response)
        self.deliver_fallbacks = self._sender.deliver_fallbacks
        self._queues: dict[int, _Queue] = {}
        self._flush_s = math.inf
        self._window_end_s = self._shedding_end_s = self._busy_end_s = -math.inf
        self._slack_factor = 1.0

    def add_rows(self, rows: list[DecisionRow]) -> None:
        """Queue `rows`, which share one model and have their local answers, for the next `handle_timers`."""
        model = rows[0].model
        if model.generation not in self._queues:
            self._queues = {number: queue for number, queue in self._queues.items() if queue.new_rows or queue.rows}
            self._queues[model.generation] = _Queue(
                BatchPacker(self._scheduler, model, is_compact=False),
                BatchPacker(self._scheduler, model, is_compact=True),
            )
        self._queues[model.generation].new_rows += rows
        self._flush_s = -math.inf

    def get_slack_ns(self) -> float:
        """Return the slack from which batching delays are derived: infinity if it is unknown or negative."""
        return 1e9 * self._slack_factor * self._scheduler.escalation_slack_s

    def get_next_timer_ns(self) -> float:
        """Return infinity if no row is pending."""
        return 1e9 * min(self._flush_s, self._sender.get_next_timer_s())

    def handle_timers(self, now_ns: int) -> None:
        now_s = now_ns / 1e9
        if self._flush_s < math.inf:
            self._flush_s = math.inf
            is_window_open = now_s >= self._window_end_s or now_s >= self._sender.get_next_timer_s()
            for queue in self._queues.values():
                if queue.new_rows:
                    self._admit_rows(queue, now_s)
                while is_window_open and queue.rows and self._get_link_ready_s(now_s) <= now_s:
                    self._send_batch(queue, now_s)
                if queue.rows:
                    self._defer_rows(queue, now_s)
        self._sender.handle_timers(now_s)

    def _admit_rows(self, queue: _Queue, now_s: float) -> None:
        """Queue the new rows that an idle link would answer in time."""
        scheduler, model = self._scheduler, self._scheduler.model
        rows, queue.new_rows = queue.new_rows, []
        worker = self._selector.select_worker(now_s)
        if worker is None or model.min_round_trip_s == math.inf:
            self.deliver_fallbacks(rows, FallbackReason.HUB_UNREACHABLE)
            return
        latency_s = model.min_round_trip_s + sum(queue.compact.compute_wire_bytes(1)) / model.rate_bytes_per_s
        slack_s = max([row.deadline_ns - row.issued_ns for row in rows]) / 1e9 - latency_s
        is_too_slow, is_unreachable = slack_s < _MIN_SLACK_S, self._selector.is_hub_unreachable(now_s)
        if target := self._selector.select_probe_target(is_too_slow, now_s):
            self._sender.send_probe(queue.compact.encode_probe(is_padded=is_too_slow), target, now_s)
        if is_too_slow:
            scheduler.escalation_slack_s = math.inf
            self._context.conditions.setdefault(
                _CONDITION, f"an escalation needs {latency_s * 1000:.0f} ms on this link, so all rows fall back"
            )
            self.deliver_fallbacks(rows, FallbackReason.LINK_LATENCY)
            return
        self._context.conditions.pop(_CONDITION, None)
        # Less slack means more wake-ups. Without the bound, a delay from a busy CPU would reinforce itself.
        scheduler.escalation_slack_s = max(slack_s - worker.delay_s, 0.75 * slack_s)
        if is_unreachable:
            self.deliver_fallbacks(rows, FallbackReason.HUB_UNREACHABLE)
        else:
            queue.rows += self._sender.expire_rows(rows, now_s + latency_s, FallbackReason.LOCAL_DEADLINE)

    def _get_link_ready_s(self, now_s: float) -> float:
        model = self._scheduler.model
        if now_s >= self._shedding_end_s:
            return model.uplink_idle_s - _FLUSH_AHEAD_S
        ahead_s = min(_FLUSH_AHEAD_S, _BATCH_WINDOW_SLACK_SHARE * self._scheduler.escalation_slack_s)
        return max(model.uplink_idle_s - ahead_s, model.get_drain_end_s(now_s))

    def _defer_rows(self, queue: _Queue, now_s: float) -> None:
        """Schedule the next batch, and shed at once the rows for which it is too late."""
        flush_s = max(self._window_end_s, self._get_link_ready_s(now_s))
        arrival_s = queue.compact.predict_arrival_s(1, flush_s)
        self._shed_rows(queue, arrival_s, now_s)
        if queue.rows:
            self._flush_s = min(self._flush_s, flush_s)

    def _shed_rows(self, queue: _Queue, arrival_s: float, now_s: float) -> None:
        """Shed the rows whose deadline precedes `arrival_s`. On a link with room, a stall of the tower is the cause."""
        scheduler, row_count = self._scheduler, len(queue.rows)
        has_credit = queue.compact.count_rows(scheduler.get_escalation_credit_bytes(now_s)) > 0
        is_overloaded = self._capacity.is_exhausted(now_s) or not has_credit
        is_link_busy = is_overloaded or scheduler.model.uplink_idle_s > now_s + _FLUSH_AHEAD_S
        reason = FallbackReason.LINK_BUDGET if is_link_busy else FallbackReason.LOCAL_DEADLINE
        queue.rows = self._sender.expire_rows(queue.rows, arrival_s, reason)
        if is_overloaded and len(queue.rows) < row_count:
            self._shedding_end_s = now_s + _SHEDDING_MEMORY_S

    def _send_batch(self, queue: _Queue, now_s: float) -> None:
        """Send one batch of `queue`, or shed all of its rows."""
        worker, reason = self._selector.select_worker(now_s), FallbackReason.HUB_UNREACHABLE
        if worker is not None:
            packer, rows = self._plan_batch(queue, worker.get_margin_s(), now_s)
            if not rows:
                self._shed_rows(queue, math.inf, now_s)
                worker = None
            elif worker.rate_limit:
                worker = self._selector.select_worker_with_credit(_get_relative_confidence(rows), now_s)
                reason = FallbackReason.HUB_OVERLOADED
        if worker is None:
            self.deliver_fallbacks(queue.rows, reason)
            queue.rows = []
        else:
            request = packer.encode_request(rows)
            sent_rows = set(request.rows)
            queue.rows = [row for row in queue.rows if row not in sent_rows]
            self._sender.send_batch(request, worker, now_s)
        if not queue.rows:
            if not self._capacity.allows_exact_rows(now_s):
                self._busy_end_s = now_s + _BUSY_MEMORY_S
            self._slack_factor = _BUSY_SLACK_FACTOR if now_s < self._busy_end_s else 1
            window_s = min(_BATCH_WINDOW_SLACK_SHARE * self._scheduler.escalation_slack_s, _MAX_BATCH_WINDOW_S)
            self._window_end_s = now_s + window_s * self._slack_factor ** (2 if now_s < self._shedding_end_s else 1)

    def _plan_batch(self, queue: _Queue, margin_s: float, now_s: float) -> tuple[BatchPacker, list[DecisionRow]]:
        """A link with room carries any row that may be on time. An overloaded one carries those that should be."""
        scheduler, rows = self._scheduler, queue.rows
        credit_bytes = scheduler.get_escalation_credit_bytes(now_s)
        exact_bytes = queue.exact.compute_wire_bytes(len(rows))
        exact_time_s = exact_bytes[0] / scheduler.model.rate_bytes_per_s
        has_room = sum(exact_bytes) <= credit_bytes and exact_time_s <= max(
            scheduler.escalation_slack_s / 4, _MIN_SLACK_S
        )
        packer = queue.exact if has_room and self._capacity.allows_exact_rows(now_s) else queue.compact
        max_count = packer.count_rows(credit_bytes)
        if len(rows) > 1 and (now_s < self._shedding_end_s or sum(exact_bytes) > credit_bytes):
            # A short queue is indistinguishable from jitter. The upper bound keeps the batches efficient.
            margin_s = min(margin_s + scheduler.model.jitter_bound_s / 2, 0.75 * scheduler.escalation_slack_s)
            if selected := packer.select_rows(rows, max_count, margin_s, _LEAST_CONFIDENT_FIRST, now_s):
                return packer, selected
            rows = rows[-1:]
        return packer, packer.select_rows(rows, max_count, 0.0, _EARLIEST_DEADLINE_FIRST, now_s)


def _get_relative_confidence(rows: list[DecisionRow]) -> float:
    """Return the median confidence of the sorted `rows`, as a share of its threshold."""
    row = rows[len(rows) // 2]
    return row.confidence / float(row.model.gate.thresholds[row.decision_type])
