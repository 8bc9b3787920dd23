"""Batches low-confidence rows to the hub, and gives each exactly one decision. This module performs no I/O."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from operator import attrgetter
from struct import iter_unpack
from typing import NamedTuple, Protocol

import numpy as np

from cellcascade.model.serving.served_model import ServedModel
from cellcascade.node.context import NodeContext
from cellcascade.protocol.client import ESCALATED_DEADLINE_NS, FallbackReason, Source
from cellcascade.protocol.escalation import FORMAT_VERSION, REQUEST_HEADER, RESPONSE_HEADER
from cellcascade.tower.decisions.row import DecisionRow, deliver_decisions, deliver_hub_answers
from cellcascade.tower.escalation.hedge_policy import HedgePolicy
from cellcascade.tower.escalation.worker_selector import HubWorker, WorkerSelector

_EXCHANGE_LIFETIME_NS = 200_000_000
"""A response this late is no use to a client, but it still measures the worker's latency."""
_UNRESPONSIVE_TIME_LIMIT_NS = 30_000_000
"""While the link is probably down, a row is still sent, but its client does not wait until the deadline."""
_SHEDDING_MEMORY_NS = 100_000_000
_MIN_HEDGE_SLACK_NS = 4_000_000
_TRANSMISSION_SLACK_NS = 2_000_000
_MAX_ATTEMPT_COUNT = 3
_HEDGE_RECHECK_NS = 2_000_000
_HUB_REASONS = (FallbackReason.HUB_OVERLOADED, FallbackReason.GENERATION_UNAVAILABLE)


class EscalationLink(Protocol):
    """The part of the tower link that escalations use."""

    on_escalation_response: Callable[[bytes], None]

    @property
    def max_payload_bytes(self) -> int: ...

    @property
    def exchange_overhead_bytes(self) -> int: ...

    def list_live_machines(self) -> Sequence[str]: ...

    def is_unresponsive(self) -> bool: ...

    def get_escalation_credit_bytes(self) -> int | None: ...

    def receive_datagrams(self) -> None: ...

    def send_escalation(
        self, machine_id: str, worker_index: int, payload: bytes, response_bytes: int, lifetime_s: float
    ) -> bool: ...


@dataclass(slots=True, eq=False)
class _Batch:
    rows: list[DecisionRow]
    """The undelivered rows, in order of priority. They share one model and fit one datagram."""
    worker: HubWorker
    """The target of the latest attempt."""
    sent_ns: int = 0
    attempt_count: int = 0
    hedge_at_ns: float = math.inf
    expires_at_ns: float = math.inf
    """The earliest deadline of `rows`."""


class _Exchange(NamedTuple):
    worker: HubWorker
    sent_ns: int
    generation: int
    rows: list[DecisionRow]
    batch: _Batch | None
    """None for a probe."""


class Escalator:
    """After each call, the caller schedules `handle_timers` for `get_next_timer_ns()`."""

    def __init__(self, context: NodeContext, link: EscalationLink) -> None:
        self._context = context
        self._link = link
        self._selector = WorkerSelector(context, link.list_live_machines)
        self._queued_rows: dict[ServedModel, list[DecisionRow]] = {}
        self._batches: list[_Batch] = []
        self._exchanges: dict[int, _Exchange] = {}
        self._exchange_id = 0
        self._flush_at_ns = 0.0
        self._link_shedding_until_ns = 0
        self._is_link_unresponsive = False
        self._hedge_policy = HedgePolicy()

    def add_rows(self, rows: list[DecisionRow]) -> None:
        """Queue `rows`, which share one model and have their local answers, for the next `handle_timers`."""
        self._queued_rows.setdefault(rows[0].model, []).extend(rows)

    def get_next_timer_ns(self) -> float:
        """Return infinity if no row is pending."""
        timer_ns = self._flush_at_ns if self._queued_rows else math.inf
        for batch in self._batches:
            timer_ns = min(timer_ns, batch.hedge_at_ns, batch.expires_at_ns)
        return timer_ns

    def handle_timers(self, now_ns: int) -> None:
        for batch in self._batches.copy():
            if now_ns >= batch.expires_at_ns:
                self._expire_rows(batch, now_ns)
            if batch.rows and now_ns >= batch.hedge_at_ns:
                batch.hedge_at_ns = now_ns + _HEDGE_RECHECK_NS
                self._selector.record_failure(batch.worker)
                self._hedge_batch(batch, now_ns)
        if self._queued_rows and now_ns >= self._flush_at_ns:
            self._is_link_unresponsive = self._link.is_unresponsive()
            queued_rows, self._queued_rows = self._queued_rows, {}
            for model, rows in queued_rows.items():
                self._flush_rows(model, rows, now_ns)
            is_shedding = now_ns < self._link_shedding_until_ns
            self._flush_at_ns = now_ns + self._context.fleet.cascade.batch_window_ms * (2e6 if is_shedding else 1e6)

    def handle_response(self, payload: bytes, now_ns: int) -> None:
        if len(payload) < RESPONSE_HEADER.size:
            return
        version, generation, exchange_id, code, rate_limit = RESPONSE_HEADER.unpack_from(payload)
        exchange = self._exchanges.pop(exchange_id, None)
        if exchange is None or version != FORMAT_VERSION or generation != exchange.generation:
            return
        self._is_link_unresponsive = False
        self._hedge_policy.record_response(exchange.sent_ns)
        if rate_limit != exchange.worker.rate_limit:
            exchange.worker.set_rate_limit(rate_limit, now_ns)
        is_overloaded = code == FallbackReason.HUB_OVERLOADED or rate_limit > 0
        self._selector.record_response(exchange.worker, now_ns - exchange.sent_ns, is_overloaded, now_ns)
        if code and not is_overloaded:
            self._selector.record_failure(exchange.worker)
        batch = exchange.batch
        if batch is None or not batch.rows:
            return
        if now_ns >= batch.expires_at_ns:
            self._expire_rows(batch, now_ns)
        self._deliver_answers(exchange.rows, payload[RESPONSE_HEADER.size :])
        self._remove_delivered(batch)
        if batch.rows and exchange.worker is batch.worker and not (code and self._hedge_batch(batch, now_ns)):
            reason = FallbackReason(code) if code in _HUB_REASONS else FallbackReason.HUB_ERROR
            self.deliver_fallbacks(batch.rows, reason)
            self._remove_delivered(batch)

    def deliver_fallbacks(self, rows: list[DecisionRow], reason: FallbackReason) -> None:
        if rows:
            deliver_decisions(rows, Source.LOCAL_FALLBACK, reason)
            self._context.metrics[f"fallbacks_total:{reason.name.lower()}"] += len(rows)

    @property
    def _time_limit_ns(self) -> float:
        if self._is_link_unresponsive:
            return _UNRESPONSIVE_TIME_LIMIT_NS
        return ESCALATED_DEADLINE_NS - self._context.fleet.cascade.escalated_margin_ms * 1e6

    def _flush_rows(self, model: ServedModel, rows: list[DecisionRow], now_ns: int) -> None:
        expired_ns = now_ns - self._time_limit_ns
        self.deliver_fallbacks([row for row in rows if row.issued_ns <= expired_ns], FallbackReason.LOCAL_DEADLINE)
        rows = [row for row in rows if not row.is_delivered]
        if self._context.fleet.cascade.least_confident_first:
            rows.sort(key=attrgetter("confidence"))
        link = self._link
        request_row_bytes, response_row_bytes = 1 + 4 * model.feature_count, 4 * model.gate.class_count
        datagram_rows = (link.max_payload_bytes - RESPONSE_HEADER.size) // max(request_row_bytes, response_row_bytes)
        overhead_bytes = link.exchange_overhead_bytes + REQUEST_HEADER.size + RESPONSE_HEADER.size
        is_hub_silent = self._selector.is_hub_silent(now_ns)
        if probe_target := self._selector.select_probe_target(now_ns):
            self._send_exchange(_Exchange(probe_target, now_ns, model.generation, [], None), _EXCHANGE_LIFETIME_NS)
        while rows:
            worker = self._selector.select_worker(now_ns)
            if worker is None or is_hub_silent:
                self.deliver_fallbacks(rows, FallbackReason.HUB_UNREACHABLE)
                return
            if worker.rate_limit:
                worker = self._selector.select_worker_with_credit(
                    self._get_relative_confidence(rows[:datagram_rows]), now_ns
                )
                if worker is None:
                    self.deliver_fallbacks(rows, FallbackReason.HUB_OVERLOADED)
                    return
            credit_bytes = link.get_escalation_credit_bytes()
            payload_bytes = (credit_bytes or 0) - overhead_bytes
            row_count = min(datagram_rows, payload_bytes // (request_row_bytes + response_row_bytes))
            if row_count <= 0:
                self._link_shedding_until_ns = now_ns + _SHEDDING_MEMORY_NS
                reason = FallbackReason.TIMEOUT if credit_bytes is None else FallbackReason.LINK_BUDGET
                self.deliver_fallbacks(rows, reason)
                return
            self._start_batch(_Batch(rows[:row_count], worker), now_ns)
            rows = rows[row_count:]

    def _get_relative_confidence(self, rows: list[DecisionRow]) -> float:
        """Return the median confidence of the sorted `rows`, as a share of its threshold."""
        if not self._context.fleet.cascade.least_confident_first:
            return 0.0
        row = rows[len(rows) // 2]
        return row.confidence / float(row.model.gate.thresholds[row.decision_type])

    def _start_batch(self, batch: _Batch, now_ns: int) -> None:
        self._hedge_policy.record_batch()
        if self._send_batch(batch, batch.worker, now_ns) or self._hedge_batch(batch, now_ns):
            batch.expires_at_ns = min([row.issued_ns for row in batch.rows]) + self._time_limit_ns
            self._batches.append(batch)
        else:
            self.deliver_fallbacks(batch.rows, FallbackReason.HUB_UNREACHABLE)

    def _hedge_batch(self, batch: _Batch, now_ns: int) -> bool:
        """Send `batch` to another machine, and return whether that was permitted and possible."""
        if (
            not self._context.fleet.cascade.hedging
            or batch.attempt_count == _MAX_ATTEMPT_COUNT
            or now_ns < self._link_shedding_until_ns
        ):
            return False
        worker = self._selector.select_alternative(batch.worker, now_ns)
        if worker is None or now_ns + worker.latency_ns / 2 > batch.expires_at_ns:
            return False
        is_sent = self._hedge_policy.acquire_hedge(batch.sent_ns, now_ns) and self._send_batch(batch, worker, now_ns)
        self._context.metrics["hedges_total"] += is_sent
        return is_sent

    def _send_batch(self, batch: _Batch, worker: HubWorker, now_ns: int) -> bool:
        issue_times_ns = [row.issued_ns for row in batch.rows]
        expired_ns = now_ns - self._time_limit_ns
        exchange = _Exchange(worker, now_ns, batch.rows[0].model.generation, batch.rows, batch)
        if not self._send_exchange(exchange, max(issue_times_ns) - expired_ns):
            self._selector.record_failure(worker)
            return False
        # Wait out the usual variation and the link's queue, unless a second attempt would then miss the deadline.
        spare_ns = min(issue_times_ns) - expired_ns - 2 * worker.latency_ns - _MIN_HEDGE_SLACK_NS
        if worker.rate_limit:
            worker.spend_credit(len(batch.rows), now_ns)
            spare_ns += worker.latency_ns  # Full batches make the latency vary, and leave no time for a hedge.
        transmission_ns = self._record_transmission(batch.rows, now_ns) + _TRANSMISSION_SLACK_NS
        slack_ns = max(_MIN_HEDGE_SLACK_NS, min(max(4 * worker.deviation_ns, transmission_ns), spare_ns))
        batch.hedge_at_ns = now_ns + worker.latency_ns + slack_ns
        batch.worker, batch.sent_ns = worker, now_ns
        batch.attempt_count += 1
        return True

    def _record_transmission(self, rows: list[DecisionRow], now_ns: int) -> float:
        fleet, tower_id = self._context.fleet, self._context.node_id
        link_mbps = fleet.get_tower_budget_mbps(tower_id) if tower_id in fleet.towers_by_id else math.inf
        size_bytes = (
            self._link.exchange_overhead_bytes // 2 + REQUEST_HEADER.size + len(rows) * (1 + len(rows[0].features))
        )
        return self._hedge_policy.record_transmission(size_bytes, link_mbps, now_ns)

    def _send_exchange(self, exchange: _Exchange, lifetime_ns: float) -> bool:
        worker, now_ns, generation, rows, _ = exchange
        while self._exchanges:
            oldest_id = next(iter(self._exchanges))
            if now_ns - self._exchanges[oldest_id].sent_ns < _EXCHANGE_LIFETIME_NS:
                break
            del self._exchanges[oldest_id]
        self._exchange_id = (self._exchange_id + 1) % 2**32
        self._exchanges[self._exchange_id] = exchange
        self._selector.record_request(now_ns)
        payload = REQUEST_HEADER.pack(FORMAT_VERSION, generation, self._exchange_id)
        payload += b"".join([row.decision_type.to_bytes() + row.features for row in rows])
        response_bytes = RESPONSE_HEADER.size + (4 * rows[0].model.gate.class_count * len(rows) if rows else 0)
        return self._link.send_escalation(worker.machine_id, worker.index, payload, response_bytes, lifetime_ns / 1e9)

    def _deliver_answers(self, rows: list[DecisionRow], body: bytes) -> None:
        width = rows[0].model.gate.class_count
        if len(body) % (4 * width):
            return
        answered_rows, answers = [], []
        for row, probabilities in zip(rows, iter_unpack(f"<{width}f", body), strict=False):
            if not row.is_delivered and math.isfinite(sum(probabilities)):
                answers.append(probabilities)
                answered_rows.append(row)
        if answered_rows:
            deliver_hub_answers(answered_rows, np.array(answers, np.float32))
            self._context.metrics["escalated_total"] += len(answered_rows)

    def _expire_rows(self, batch: _Batch, now_ns: int) -> None:
        limit_ns = self._time_limit_ns
        self.deliver_fallbacks(
            [row for row in batch.rows if row.issued_ns + limit_ns <= now_ns], FallbackReason.TIMEOUT
        )
        self._remove_delivered(batch)

    def _remove_delivered(self, batch: _Batch) -> None:
        was_pending = bool(batch.rows)
        batch.rows = [row for row in batch.rows if not row.is_delivered]
        if batch.rows:
            batch.expires_at_ns = min([row.issued_ns for row in batch.rows]) + self._time_limit_ns
        elif was_pending:
            self._batches.remove(batch)
