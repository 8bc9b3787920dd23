"""Gets each batch answered despite packet loss and failed workers. This module performs no I/O.

Where the slack covers a second round trip, an overdue batch is retried. Otherwise, copies span the slack, and one of
them goes to another machine as a backup. They share the datagram of a later batch where possible, as in RFC 2198
(journal/loss-recovery.md).
"""

import math
from collections.abc import Callable, Iterator
from functools import partial

import msgspec

from cellcascade.errors import DECODE_ERRORS
from cellcascade.link.budget.buckets import TrafficClass
from cellcascade.link.datagram.flow import DelayEstimator, Exchange
from cellcascade.link.datagram.link_scheduler import LinkScheduler
from cellcascade.link.datagram.schedule import HOST_TIME_S
from cellcascade.link.datagram.tower_session import TowerSession
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.protocol.client import FallbackReason
from cellcascade.protocol.escalation import (
    ANSWER_OVERHEAD_BYTES,
    BACKUP,
    COPY,
    FIRST,
    MESSAGE_ID_COUNT,
    MESSAGE_OVERHEAD_BYTES,
    RESPONSE_OVERHEAD_BYTES,
    Message,
    decode_response,
    encode_requests,
)
from cellcascade.tower.escalation.batch import Batch
from cellcascade.tower.escalation.batch_packer import get_deadline_s
from cellcascade.tower.escalation.delivery import Delivery
from cellcascade.tower.escalation.link_utilization import BACKUP_DATAGRAM, EARLIER_COPY, LAST_COPY, LinkUtilization
from cellcascade.tower.escalation.worker_selector import HubWorker, WorkerSelector

_PROBE_LIFETIME_S = 0.2
_SPAN_SHARE = 0.9
"""The longer copies are apart, the less a further millisecond gains against bursts, and the more against jitter."""
_SAFE_COPY_SHARE, _LATE_COPY_DEVIATIONS = 0.8, 1.5
"""The copy before the last leaves at this share of the span. The last can then risk being late, with this margin."""
_TRANSFER_PAUSE_S = 0.003
"""A fragment that is requested sooner after a last copy can overtake its answer."""
_RESERVED_CREDIT_S = 0.04
"""This much of the budget's burst is left to first transmissions, and half of it to retries too."""
_REFUSALS = {
    reason.value: reason
    for reason in (FallbackReason.HUB_OVERLOADED, FallbackReason.GENERATION_UNAVAILABLE, FallbackReason.TIMEOUT)
}
_GENERATION_UNAVAILABLE, _ESCALATION = int(FallbackReason.GENERATION_UNAVAILABLE), TrafficClass.ESCALATION


class _Datagram(msgspec.Struct):
    batches: list[Batch]
    workers: list[HubWorker]
    """Those that suit all of `batches`."""
    request_bytes: int
    response_bytes: int
    expiry_s: float


class BatchSender:
    def __init__(
        self,
        scheduler: LinkScheduler,
        selector: WorkerSelector,
        utilization: LinkUtilization,
        delivery: Delivery,
        on_response: Callable[[], None],
        message_ids: Iterator[int],
    ) -> None:
        self.batches: list[Batch] = []
        """Those that have been sent, and have a row without a decision."""
        self.copy_count = self.retry_count = 0
        """The caller adds them to its metrics, and resets them."""
        self._scheduler = scheduler
        self._selector = selector
        self._utilization = utilization
        self._delivery = delivery
        self._on_response = on_response
        self._message_ids = message_ids
        self._delay = DelayEstimator(1 / 32)
        """What an exchange takes beyond its round trip and its first batch's bytes: queues, other batches, the hub."""

    def send_probe(self, worker: HubWorker, model: ServedModel, padding_bytes: int, now_s: float) -> None:
        messages = [Message(0, BACKUP, 0, bytes(padding_bytes))] if padding_bytes else []
        if exchange := self._send_messages(worker, model, messages, [], now_s, now_s + _PROBE_LIFETIME_S):
            self._selector.record_request(worker, exchange, 0)

    def send_batch(self, batch: Batch, workers: list[HubWorker], now_s: float, next_step_s: float) -> None:
        """Send a new `batch` to one of `workers`, together with the attempts that are due."""
        batch.message_id = next(self._message_ids) % MESSAGE_ID_COUNT
        self._scheduler.record_escalation_demand(batch.request_bytes + batch.response_bytes, now_s)
        self.send_attempts(now_s, next_step_s, _start_datagram(batch, workers))
        if batch.attempts:
            self.batches.append(batch)
        else:
            self._delivery.deliver_fallbacks(batch.rows, FallbackReason.LINK_BUDGET)

    def send_attempts(self, now_s: float, next_step_s: float, first: _Datagram | None = None) -> None:
        """Expire rows, and send the attempts that cannot wait until `next_step_s` or that can join a datagram."""
        datagrams, usable = [first] if first else [], None
        for batch in self.batches.copy():
            if now_s >= batch.expiry_s:
                self._expire_rows(batch, now_s)
            end_s = now_s + HOST_TIME_S if batch.is_timed else next_step_s
            is_due = batch.next_attempt_s < end_s or batch.overdue_s <= now_s
            is_eligible = is_due or (datagrams and batch.earliest_attempt_s <= now_s)
            if is_eligible and batch.expiry_s < math.inf and batch.attempts[-1][1].sent_s < now_s:
                usable = usable or self._selector.list_usable_workers(now_s)
                is_last = batch.remaining_attempt_count == 1 or batch.last_attempt_s < end_s
                workers = self._list_targets(batch, usable, is_last or batch.overdue_s <= now_s, now_s)
                if not (workers and self._add_attempt(batch, workers, datagrams, is_due, now_s)) and is_due:
                    self._skip_attempt(batch, now_s)
        if first and len(datagrams) > 1:
            datagrams.sort(key=lambda datagram: datagram.expiry_s)
        for datagram in datagrams:
            self._send_datagram(datagram, usable or [], now_s)

    def _list_targets(self, batch: Batch, usable: list[HubWorker], is_last: bool, now_s: float) -> list[HubWorker]:
        """Return the workers that may get the next attempt of `batch`. At most two of them compute it."""
        scheduler, primary = self._scheduler, batch.workers[0]
        is_retry = batch.overdue_s <= now_s and scheduler.losses.has_light_loss()
        reserved_s = _RESERVED_CREDIT_S / 2 if is_retry else _RESERVED_CREDIT_S
        reserved_bytes = reserved_s * scheduler.budget.rate_bytes_per_s + batch.request_bytes
        if (
            scheduler.get_escalation_credit_bytes(now_s) < reserved_bytes
            or scheduler.model.uplink_idle_s > now_s + 2 * scheduler.fragment_time_s
            or not self._utilization.is_below(LAST_COPY if is_last else EARLIER_COPY, now_s)
        ):
            return []
        if batch.refusal:
            usable = [worker for worker in usable if worker is not primary and len(batch.workers) == 1]
        if _needs_failover(batch, usable, now_s):
            return [worker for worker in usable if worker.has_credit(1, now_s)]
        if primary in usable and primary.is_overdue(1, now_s) and scheduler.losses.is_lossless():
            return []  # Every worker is overdue, so the link or the hub has stalled. An attempt would add to its queue.
        if len(batch.workers) > 1:
            return [worker for worker in batch.workers if worker is primary or worker in usable]
        backups = [
            worker for worker in usable if worker.advice.accepts_backups and worker.machine is not primary.machine
        ]
        is_copy_useless = primary.advice.send_interval_ms and scheduler.losses.is_lossless() and now_s < batch.overdue_s
        needs_backup = is_last and backups and self._utilization.is_below(BACKUP_DATAGRAM, now_s)
        needs_backup = needs_backup or (backups and primary not in usable)
        return backups if needs_backup or is_copy_useless or not primary.has_credit(1, now_s) else [primary, *backups]

    def _add_attempt(
        self, batch: Batch, workers: list[HubWorker], datagrams: list[_Datagram], is_due: bool, now_s: float
    ) -> bool:
        """Add `batch` to one of `datagrams`, or to a new one if it `is_due`, unless an answer would then be late."""
        for index, datagram in enumerate(datagrams):
            joined = _Datagram(
                [*datagram.batches, batch],
                [worker for worker in datagram.workers if worker in workers],
                datagram.request_bytes + MESSAGE_OVERHEAD_BYTES + len(batch.body),
                datagram.response_bytes + ANSWER_OVERHEAD_BYTES + batch.answer_bytes,
                min(datagram.expiry_s, batch.expiry_s),
            )
            if (
                joined.workers
                and max(joined.request_bytes, joined.response_bytes) <= self._scheduler.mtu.size_bytes
                and batch.rows[0].model is datagram.batches[0].rows[0].model
                and self._predict_arrival_s(joined, now_s) < joined.expiry_s
            ):
                datagrams[index] = joined
                return True
        if not is_due:
            return False
        datagram, delay = _start_datagram(batch, workers), workers[0].flow.delay
        limit_s = batch.expiry_s
        if self._scheduler.losses.has_light_loss():  # It is then worth sending if its latest row may be on time.
            limit_s = max(map(get_deadline_s, batch.rows)) + min(delay.deviation_s, delay.mean_s)
        if is_timely := self._predict_arrival_s(datagram, now_s) < limit_s:
            datagrams.append(datagram)
        return is_timely

    def _predict_arrival_s(self, datagram: _Datagram, now_s: float) -> float:
        finish_s = self._scheduler.model.predict_finish_s(datagram.request_bytes, datagram.response_bytes, now_s)
        worker = datagram.workers[0]
        return finish_s + worker.round_trip_s + worker.flow.delay.mean_s

    def _send_datagram(self, datagram: _Datagram, usable: list[HubWorker], now_s: float) -> None:
        worker, batches = self._selector.select_worker(datagram.workers), datagram.batches
        messages, new_row_count = [], 0
        for batch in batches:
            kind = COPY if batch.workers else FIRST
            if kind == FIRST or _needs_failover(batch, usable, now_s):
                batch.workers.insert(0, worker)
                new_row_count += len(batch.rows)
                self.retry_count += kind == COPY
            else:
                self.copy_count += 1
                if batch.is_timed and batch.remaining_attempt_count == 1 and self._scheduler.losses.has_light_loss():
                    self._scheduler.transfer_pause_end_s = now_s + _TRANSFER_PAUSE_S
                if worker is not batch.workers[0]:
                    kind, batch.workers = BACKUP, [batch.workers[0], worker]
            messages.append(Message(batch.message_id, kind, len(batch.rows), batch.body))
        rows = batches[0].rows
        link, deadline_s = self._scheduler.model, batches[0].expiry_s - HOST_TIME_S
        arrival_s = link.predict_finish_s(datagram.request_bytes, datagram.response_bytes, now_s) + worker.round_trip_s
        if arrival_s + 2 * worker.flow.delay.get_bound_s() > deadline_s and not worker.advice.rate_limit:
            deadline_s = max(map(get_deadline_s, rows))  # A late oldest row must not make the hub refuse the others.
        deadline_s -= datagram.response_bytes / link.rate_bytes_per_s
        if exchange := self._send_messages(worker, rows[0].model, messages, batches, now_s, deadline_s):
            overdue_s = self._selector.record_request(worker, exchange, new_row_count)
            for batch in batches:
                batch.attempts.append((worker, exchange))
        for batch in batches:
            self._schedule_attempt(batch, overdue_s if exchange else math.inf, now_s)

    def _send_messages(
        self,
        worker: HubWorker,
        model: ServedModel,
        messages: list[Message],
        batches: list[Batch],
        now_s: float,
        deadline_s: float,
    ) -> Exchange | None:
        """Return the exchange of the last datagram."""
        scheduler, exchange = self._scheduler, None
        response_bytes = RESPONSE_OVERHEAD_BYTES + ANSWER_OVERHEAD_BYTES * len(messages)
        for batch in batches:
            response_bytes += batch.answer_bytes
        callback = partial(self._handle_response, worker, worker.machine.session, model, batches)
        checksum = 0 if worker.accepted_checksum == (worker.machine.session, model.checksum) else model.checksum
        for payload in encode_requests(model.generation, messages, scheduler.max_payload_bytes, checksum):
            exchange = scheduler.send_request(
                worker.machine, worker.channel, _ESCALATION, payload, response_bytes, callback, now_s, deadline_s
            )
            if exchange:
                self._utilization.record_exchange(exchange.request_bytes, exchange.response_bytes, now_s)
        return exchange

    def _schedule_attempt(self, batch: Batch, overdue_s: float, now_s: float) -> None:
        """An attempt has been sent or skipped. Plan the next one as a retry if that would be in time, or as a copy."""
        batch.remaining_attempt_count = count = batch.remaining_attempt_count - 1
        if count <= 0:
            batch.overdue_s = batch.earliest_attempt_s = batch.next_attempt_s = math.inf
            return
        if batch.last_attempt_s == math.inf:
            slack_s = self._compute_slack_s(batch, now_s)
            # A host that stalls often has a high bound. Back-to-back copies would share its stalls and loss bursts.
            span_s = _SPAN_SHARE * (slack_s - self._delay.get_bound_s())
            batch.last_attempt_s = now_s + (span_s if span_s > slack_s / 2 else slack_s / 2)
        batch.overdue_s = overdue_s
        retry_s = batch.last_attempt_s - (count - 1) * 2 * HOST_TIME_S
        if overdue_s - 3 * HOST_TIME_S <= retry_s:
            batch.is_timed = True
            batch.next_attempt_s = batch.earliest_attempt_s = max(retry_s, now_s + HOST_TIME_S)
        elif self._scheduler.losses.has_independent_loss():  # Nearly any later datagram can carry the copy.
            interval_s = max((batch.last_attempt_s - now_s) / count, HOST_TIME_S)
            batch.next_attempt_s, batch.earliest_attempt_s = (
                now_s + interval_s,
                now_s + min(interval_s, 3 * HOST_TIME_S),
            )
        else:
            self._schedule_spaced_copy(batch, now_s)

    def _schedule_spaced_copy(self, batch: Batch, now_s: float) -> None:
        """A burst must cover the first attempt and the latest timely one, so each millisecond between them counts."""
        count, has_loss = batch.remaining_attempt_count, self._scheduler.losses.has_light_loss()
        share = _SAFE_COPY_SHARE if count == 2 and has_loss else 1 / count
        interval_s = (batch.last_attempt_s - now_s) * share
        if count == 1 and self._scheduler.losses.has_random_loss():  # A busy link saves the datagram's headers.
            batch.is_timed |= self._utilization.is_below(EARLIER_COPY, now_s)
        if count == 1 and has_loss and len(batch.attempts) > 1:
            margin_s = self._delay.mean_s + _LATE_COPY_DEVIATIONS * self._delay.deviation_s
            interval_s = max(interval_s, self._compute_slack_s(batch, now_s) - margin_s)
        interval_s = max(interval_s, HOST_TIME_S)
        batch.next_attempt_s = now_s + interval_s
        batch.earliest_attempt_s = now_s + interval_s * (1 if count == 1 else max(share, 0.6))

    def _compute_slack_s(self, batch: Batch, now_s: float) -> float:
        link_time_s = (batch.request_bytes + batch.response_bytes) / self._scheduler.model.rate_bytes_per_s
        return batch.expiry_s - now_s - batch.workers[0].round_trip_s - link_time_s

    def _skip_attempt(self, batch: Batch, now_s: float) -> None:
        has_no_copy = batch.remaining_attempt_count == 1 and len(batch.attempts) == 1
        if batch.refusal and all(exchange.arrival_s < math.inf for _, exchange in batch.attempts):
            self._delivery.release_refused_rows(batch, now_s)
            self.batches.remove(batch)
        elif has_no_copy and now_s < batch.overdue_s < math.inf and self._scheduler.losses.has_light_loss():
            # The link has had no room for a copy. A retry is rare, and soon after the usual delay it saves some rows.
            worker, exchange = batch.attempts[0]
            delay_s = worker.round_trip_s + worker.flow.delay.mean_s + worker.flow.delay.deviation_s
            batch.overdue_s = max(exchange.finish_s + delay_s, now_s + HOST_TIME_S / 2)
            batch.next_attempt_s = batch.earliest_attempt_s = math.inf
        else:
            self._schedule_attempt(batch, batch.overdue_s if batch.overdue_s > now_s else math.inf, now_s)

    def _expire_rows(self, batch: Batch, now_s: float) -> None:
        self._delivery.expire_rows(batch, now_s)
        if batch.expiry_s == math.inf:
            self.batches.remove(batch)

    def _handle_response(
        self,
        worker: HubWorker,
        session: TowerSession | None,
        model: ServedModel,
        batches: list[Batch],
        payload: bytes,
        exchange: Exchange,
        now_s: float,
    ) -> None:
        try:
            response = decode_response(payload)
        except DECODE_ERRORS:
            return
        if response.generation != model.generation:
            return
        if has_generation := response.reason != _GENERATION_UNAVAILABLE:
            worker.accepted_checksum = session, model.checksum
        self._selector.record_response(worker, exchange, response.advice if has_generation else None)
        if not batches:
            return
        link_time_s = (batches[0].request_bytes + batches[0].response_bytes) / self._scheduler.model.rate_bytes_per_s
        delay_s = exchange.arrival_s - exchange.sent_s - worker.round_trip_s - link_time_s
        max_delay_s = 2 * self._delay.get_bound_s() + HOST_TIME_S
        self._delay.add_sample(delay_s if delay_s < max_delay_s else max_delay_s)
        is_changed = False
        for batch, answer in zip(batches, response.answers if has_generation else [b""] * len(batches), strict=False):
            if batch.expiry_s < math.inf and answer is not None:
                is_changed = True
                if answer:
                    self._delivery.deliver_answer(batch, answer, exchange, now_s)
                if batch.expiry_s == math.inf:
                    self.batches.remove(batch)
                elif batch.refusal or worker is batch.workers[0]:
                    self._selector.refusal_count += response.reason == FallbackReason.HUB_OVERLOADED
                    batch.refusal = batch.refusal or _REFUSALS.get(response.reason, FallbackReason.HUB_ERROR)
                    batch.overdue_s = now_s
        if is_changed:
            self._on_response()


def _needs_failover(batch: Batch, usable: list[HubWorker], now_s: float) -> bool:
    """One overdue request of another batch is more likely to be packet loss than a failure."""
    primary = batch.workers[0]
    return bool(batch.refusal) or (primary not in usable and (batch.overdue_s <= now_s or primary.is_overdue(2, now_s)))


def _start_datagram(batch: Batch, workers: list[HubWorker]) -> _Datagram:
    return _Datagram([batch], workers, batch.request_bytes, batch.response_bytes, batch.expiry_s)
