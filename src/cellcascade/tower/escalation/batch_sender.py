"""Gets each batch of rows answered despite packet loss and failed workers. This module performs no I/O.

Where the slack covers a second round trip, an overdue batch is retried on another machine. Otherwise, copies are spread
over the slack. They go to the same worker, which computes them once, and share the datagram of a later batch
where possible, as in RFC 2198 (journal/loss-recovery.md).
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np

from cellcascade.link.datagram.envelope import FIRST_WORKER_CHANNEL
from cellcascade.link.datagram.link_scheduler import SEND_AHEAD_S, LinkScheduler
from cellcascade.link.datagram.messages import OutgoingMessage
from cellcascade.node.context import NodeContext
from cellcascade.protocol.client import DecisionFlag, FallbackReason, Source
from cellcascade.protocol.escalation import REQUEST_HEADER, RESPONSE_HEADER
from cellcascade.tower.decisions.row import DecisionRow, deliver_decisions, deliver_hub_answers
from cellcascade.tower.escalation.batch_packer import Request
from cellcascade.tower.escalation.spare_capacity import SpareCapacity
from cellcascade.tower.escalation.worker_selector import HubWorker, WorkerSelector

_PROBE_LIFETIME_S = 0.2
_MAX_RETRY_COUNT = 2
_MIN_INTERVAL_SHARE = 0.6
"""A copy may leave after this share of its interval, if that saves a datagram."""
_HUB_REASONS = (FallbackReason.HUB_OVERLOADED, FallbackReason.GENERATION_UNAVAILABLE, FallbackReason.TIMEOUT)


@dataclass(slots=True, eq=False)
class _Batch:
    request: Request
    message: OutgoingMessage
    rows: list[DecisionRow]
    """The undelivered rows of `request`."""
    worker: HubWorker
    """The target of the latest attempt."""
    copy_count: int = 0
    """The further attempts that the loss rate calls for."""
    retry_count: int = 0
    overdue_s: float = math.inf
    """When the latest attempt counts as lost."""
    next_attempt_s: float = math.inf
    earliest_copy_s: float = math.inf
    """From when the next attempt may join another datagram. Infinity if it is a retry."""
    expiry_s: float = math.inf
    """The earliest deadline of `rows`."""


class BatchSender:
    def __init__(
        self,
        context: NodeContext,
        scheduler: LinkScheduler,
        selector: WorkerSelector,
        capacity: SpareCapacity,
        on_response: Callable[[], None],
    ) -> None:
        self._metrics = context.metrics
        self._scheduler = scheduler
        self._selector = selector
        self._capacity = capacity
        self._on_response = on_response
        self._batches: list[_Batch] = []
        self._message_id = 0
        self._last_batch_s = -math.inf

    def send_batch(self, request: Request, worker: HubWorker, now_s: float) -> None:
        self._message_id = (self._message_id + 1) % 2**32
        message = OutgoingMessage(self._message_id, request.message, request.response_payload_bytes)
        batch = _Batch(request, message, request.rows, worker, self._capacity.count_attempts() - 1)
        batch.expiry_s = min([row.deadline_ns for row in batch.rows]) / 1e9
        next_batch_s, self._last_batch_s = 2 * now_s - self._last_batch_s + SEND_AHEAD_S, now_s
        for other in self._batches:
            if other.worker is not worker and other.worker.has_failed(now_s):
                other.next_attempt_s = now_s
        if self._send_attempt(batch, worker, now_s, next_batch_s):
            self._batches.append(batch)
            self._capacity.record_first_transmission(request.request_bytes, request.response_bytes, now_s)
        else:
            self.deliver_fallbacks(batch.rows, FallbackReason.LINK_BUDGET)

    def send_probe(self, request: Request, worker: HubWorker, now_s: float) -> None:
        message = OutgoingMessage(0, request.message, request.response_payload_bytes)
        self._send_attempt(_Batch(request, message, [], worker), worker, now_s)

    def get_next_timer_s(self) -> float:
        timer_s = math.inf
        for batch in self._batches:
            timer_s = min(timer_s, batch.next_attempt_s, batch.expiry_s)
        return timer_s

    def handle_timers(self, now_s: float) -> None:
        for batch in self._batches.copy():
            if now_s >= batch.expiry_s:
                self._keep_rows(batch, self.expire_rows(batch.rows, now_s, FallbackReason.TIMEOUT))
            if batch.rows and now_s >= batch.next_attempt_s:
                self._repeat_batch(batch, now_s)

    def deliver_fallbacks(self, rows: list[DecisionRow], reason: FallbackReason) -> None:
        if rows:
            deliver_decisions(rows, Source.LOCAL_FALLBACK, reason)
            self._metrics[f"fallbacks_total:{reason.name.lower()}"] += len(rows)

    def expire_rows(self, rows: list[DecisionRow], arrival_s: float, reason: FallbackReason) -> list[DecisionRow]:
        """Return the `rows` for which an answer at `arrival_s` is on time. The others fall back with `reason`."""
        timely_rows = [row for row in rows if row.deadline_ns / 1e9 > arrival_s]
        if len(timely_rows) < len(rows):
            self.deliver_fallbacks([row for row in rows if row.deadline_ns / 1e9 <= arrival_s], reason)
        return timely_rows

    def _repeat_batch(self, batch: _Batch, now_s: float) -> None:
        """Send a retry or a copy, if one is useful and affordable."""
        worker = batch.worker
        has_failed = worker.has_failed(now_s, overdue_count=1 if batch.copy_count <= 1 else 2)
        if (now_s >= batch.overdue_s or has_failed) and self._retry_batch(batch, now_s):
            return
        is_allowed = batch.copy_count > 0 and self._allows_copy(batch, batch.request.request_bytes, now_s)
        batch.copy_count = max(batch.copy_count - 1, 0)
        if not (is_allowed and self._send_attempt(batch, worker, now_s, math.inf, is_copy=True)):
            self._schedule_attempt(batch, now_s)

    def _allows_copy(self, batch: _Batch, request_bytes: int, now_s: float) -> bool:
        """A copy in a datagram of `request_bytes` must be likely to be on time, and not delay other rows much."""
        scheduler, model = self._scheduler, self._scheduler.model
        blocked_s = max(model.uplink_idle_s - now_s, 0.0) + request_bytes / model.rate_bytes_per_s
        return (
            blocked_s <= SEND_AHEAD_S + scheduler.escalation_slack_s / 4
            and now_s + blocked_s + model.min_round_trip_s + batch.worker.delay_s < batch.expiry_s
            and not batch.worker.rate_limit
            and self._capacity.allows_copy(batch.copy_count == 1, now_s)
        )

    def _retry_batch(self, batch: _Batch, now_s: float) -> bool:
        """Send `batch` to another machine, and return whether that was permitted and possible."""
        if batch.retry_count == _MAX_RETRY_COUNT:
            return False
        worker = self._selector.select_alternative(batch.worker, now_s)
        if worker is None or not self._send_attempt(batch, worker, now_s):
            return False
        batch.retry_count, batch.copy_count = batch.retry_count + 1, max(batch.copy_count - 1, 0)
        self._schedule_attempt(batch, now_s)
        self._metrics["hedges_total"] += 1
        return True

    def _send_attempt(
        self, batch: _Batch, worker: HubWorker, now_s: float, next_datagram_s: float = -math.inf, is_copy: bool = False
    ) -> bool:
        """Send `batch` with the copies that are due before `next_datagram_s`.

        Return False if the budget is exhausted, or if the response would be too late for every row.
        """
        request, scheduler = batch.request, self._scheduler
        sizes_bytes = request.request_bytes, request.response_bytes
        arrival_s = scheduler.model.predict_arrival_s(*sizes_bytes, now_s)
        deadline_s = max([row.deadline_ns / 1e9 for row in batch.rows], default=arrival_s + _PROBE_LIFETIME_S)
        if arrival_s > deadline_s or sum(sizes_bytes) > scheduler.get_escalation_credit_bytes(now_s):
            return False
        batches = [batch]
        for other in self._batches:
            is_due = other.earliest_copy_s <= now_s and other.next_attempt_s < next_datagram_s
            if is_due and other.worker is worker and other is not batch:
                request_bytes = sizes_bytes[0] + other.request.request_bytes - scheduler.datagram_overhead_bytes
                response_bytes = sizes_bytes[1] + other.request.response_bytes - scheduler.datagram_overhead_bytes
                shared_arrival_s = scheduler.model.predict_arrival_s(request_bytes, response_bytes, now_s)
                if (
                    max(request_bytes, response_bytes) <= scheduler.mtu_bytes
                    and shared_arrival_s + worker.delay_s + worker.deviation_s
                    < min([entry.expiry_s for entry in (*batches, other)])
                    and self._allows_copy(other, request_bytes, now_s)
                ):
                    batches.append(other)
                    other.copy_count -= 1
                    sizes_bytes, arrival_s = (request_bytes, response_bytes), shared_arrival_s
        for entry in batches:
            entry.worker, entry.overdue_s = worker, arrival_s + worker.get_timeout_s()
            self._schedule_attempt(entry, now_s)
        scheduler.send_escalation(
            worker.machine,
            FIRST_WORKER_CHANNEL + worker.index,
            [entry.message for entry in batches],
            is_copy or batch.earliest_copy_s < math.inf,
            partial(self._handle_responses, batches, worker, arrival_s),
            now_s,
            deadline_s,
        )
        self._selector.record_request(worker, 0 if is_copy else len(request.rows), batch.overdue_s, now_s)
        self._capacity.record_exchange(*sizes_bytes, now_s)
        self._metrics["escalation_copies_total"] += len(batches) - 1 + is_copy
        return True

    def _schedule_attempt(self, batch: _Batch, now_s: float) -> None:
        batch.next_attempt_s = batch.overdue_s if batch.overdue_s > now_s else math.inf
        batch.earliest_copy_s = math.inf
        if batch.copy_count:
            request, scheduler, model = batch.request, self._scheduler, self._scheduler.model
            transfer_bytes = scheduler.get_transfer_payload_bytes() / 2 if scheduler.sync_call_count else 0
            link_time_s = (request.request_bytes + request.response_bytes + transfer_bytes) / model.rate_bytes_per_s
            last_s = (
                batch.expiry_s - model.min_round_trip_s - link_time_s - batch.worker.get_margin_s() - SEND_AHEAD_S / 2
            )
            if batch.next_attempt_s > last_s:
                # Back-to-back copies would share a loss burst, and add datagrams just when a host is slow.
                interval_s = (
                    max(last_s - now_s, (batch.expiry_s - model.min_round_trip_s - now_s) / 4, 0.0) / batch.copy_count
                )
                batch.earliest_copy_s, batch.next_attempt_s = (
                    now_s + _MIN_INTERVAL_SHARE * interval_s,
                    now_s + interval_s,
                )

    def _handle_responses(
        self,
        batches: list[_Batch],
        worker: HubWorker,
        predicted_s: float,
        payloads: list[bytes],
        sent_s: float,
        now_s: float,
    ) -> None:
        is_changed = False
        for batch, payload in zip(batches, payloads, strict=False):
            if len(payload) >= RESPONSE_HEADER.size and payload.startswith(batch.message.data[: REQUEST_HEADER.size]):
                _, _, code, rate_limit = RESPONSE_HEADER.unpack_from(payload)
                if batch.request.rows and len(payload) == batch.message.max_response_bytes:
                    code = FallbackReason.NONE  # It applied to the rows of other requests.
                if batch is batches[0]:
                    self._selector.record_response(worker, code, rate_limit, sent_s, now_s - predicted_s, now_s)
                if batch.rows:
                    self._apply_response(batch, worker, code, payload, now_s)
                    is_changed = True
        if is_changed:
            self._on_response()

    def _apply_response(self, batch: _Batch, worker: HubWorker, code: int, payload: bytes, now_s: float) -> None:
        if now_s >= batch.expiry_s:
            self.expire_rows(batch.rows, now_s, FallbackReason.TIMEOUT)
        self._deliver_answers(batch.request, payload[RESPONSE_HEADER.size :])
        self._keep_rows(batch, [row for row in batch.rows if not row.is_delivered])
        if batch.rows and worker is batch.worker and not (code and self._retry_batch(batch, now_s)):
            reason = FallbackReason(code) if code in _HUB_REASONS else FallbackReason.HUB_ERROR
            self.deliver_fallbacks(batch.rows, reason)
            self._keep_rows(batch, [])

    def _deliver_answers(self, request: Request, body: bytes) -> None:
        width = request.rows[0].model.gate.class_count
        rows = request.rows[: len(body) // (4 * width)]
        if not rows or len(body) != 4 * width * len(rows):
            return
        answers = np.frombuffer(body, np.float32).reshape(-1, width)
        indices = [
            index
            for index, answer in enumerate(answers.tolist())
            if not rows[index].is_delivered and math.isfinite(sum(answer))
        ]
        if len(indices) < len(rows):
            rows, answers = [rows[index] for index in indices], answers[indices]
        if rows:
            deliver_hub_answers(rows, answers, DecisionFlag.REDUCED_PRECISION if request.is_compact else 0)
            self._metrics["escalated_total"] += len(rows)
            if request.is_compact:
                self._metrics["reduced_precision_total"] += len(rows)

    def _keep_rows(self, batch: _Batch, rows: list[DecisionRow]) -> None:
        batch.rows = rows
        if rows:
            batch.expiry_s = min([row.deadline_ns for row in rows]) / 1e9
        else:
            self._batches.remove(batch)
