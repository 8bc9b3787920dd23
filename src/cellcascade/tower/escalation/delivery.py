"""Gives escalated rows their final decisions, and accounts for their time and their misses. It performs no I/O."""

import math
import struct
from collections import defaultdict, deque
from collections.abc import Callable
from functools import cache

import numpy as np

from cellcascade.link.datagram.flow import Exchange
from cellcascade.link.datagram.schedule import MAX_TICK_S
from cellcascade.model.format.answer_encoding import compute_class_bytes, decode_answers
from cellcascade.protocol.client import FallbackReason, Source, get_coarse_level
from cellcascade.protocol.escalation import PROBE_INTERVAL_S
from cellcascade.telemetry.escalations import EscalationAccount, MissCause
from cellcascade.tower.escalation.batch import Batch, find_miss_cause
from cellcascade.tower.row import UncertainRow, deliver_decisions

_EVIDENCE_DELAY_S = 0.5
"""A timeout gets its cause this long after its deadline, when late responses and probes have returned."""
_ESCALATED = int(Source.ESCALATED)
_PREDICTED_CAUSES = MissCause.LINK_CAPACITY, MissCause.LINK_DELAY, MissCause.TOWER_STALL
"""These follow from a predicted arrival time, which both a late read and jitter delay."""
_CAUSES = {
    FallbackReason.LINK_BUDGET: MissCause.LINK_CAPACITY,
    FallbackReason.LINK_LATENCY: MissCause.LINK_DELAY,
    FallbackReason.HUB_OVERLOADED: MissCause.HUB_QUEUE,
    FallbackReason.HUB_UNREACHABLE: MissCause.HUB_UNREACHABLE,
    FallbackReason.LOCAL_DEADLINE: MissCause.TOWER_STALL,
    FallbackReason.HUB_ERROR: MissCause.OTHER,
}


class Delivery:
    def __init__(self, metrics: defaultdict[str, float], account: EscalationAccount, is_standby: bool = False) -> None:
        self.offer_rows: Callable[[list[UncertainRow], float], list[UncertainRow]] = lambda rows, now_s: rows
        """Passes rows that the hub sheds to another hub, and returns those that it does not take."""
        self.fallback_count = 0
        self._is_standby = is_standby
        self.unexplained_misses: deque[tuple[Batch, list[UncertainRow], float]] = deque()
        """Each has the time of its fallback."""
        self.has_high_jitter = False
        """Jitter that takes much of the slack raises the estimate of the round trip, and lowers that of the rate."""
        self._silent_misses: deque[tuple[Batch, list[UncertainRow], float]] = deque()
        """No machine has answered since these misses. They wait until each one has been probed."""
        self._metrics = metrics
        self._account = account

    def deliver_fallbacks(self, rows: list[UncertainRow], reason: FallbackReason) -> None:
        """Let `rows` fall back for a cause that needs no evidence from their attempts."""
        if rows := self._fail_overflow(rows):
            self._send_fallbacks(rows, reason)
            cause = _CAUSES[reason]
            if cause in _PREDICTED_CAUSES and rows[0].read_s - rows[0].issued_s > 2 * MAX_TICK_S:
                cause = MissCause.TOWER_STALL
            elif cause in _PREDICTED_CAUSES and self.has_high_jitter:
                cause = MissCause.LINK_DELAY
            self._account.record_miss(cause, len(rows))

    def expire_rows(self, batch: Batch, now_s: float) -> None:
        """Let the open rows of `batch` whose deadline is at most `now_s` fall back."""
        if rows := self._fail_overflow([row for row in batch.rows if not row.is_delivered and row.deadline_s <= now_s]):
            self._send_fallbacks(rows, batch.refusal or FallbackReason.TIMEOUT)
            self.unexplained_misses.append((batch, rows, now_s))
        _update_expiry(batch)

    def release_refused_rows(self, batch: Batch, now_s: float) -> None:
        """End `batch`, all of whose attempts have been refused."""
        rows = [row for row in batch.rows if not row.is_delivered]
        if batch.refusal == FallbackReason.HUB_OVERLOADED:
            rows = self.offer_rows(rows, now_s)
        batch.rows = rows
        self.expire_rows(batch, math.inf)

    def deliver_answer(self, batch: Batch, answer: bytes, exchange: Exchange, now_s: float) -> None:
        """`answer` holds the hub's probabilities for a prefix of the rows of `batch`."""
        if now_s >= batch.expiry_s:
            self.expire_rows(batch, now_s)
        model, level, rows, failed_rows = batch.rows[0].model, batch.flags and get_coarse_level(batch.flags), [], []
        gate = model.gate
        row_bytes = gate.class_count * (compute_class_bytes(gate.class_count, level) if level else 4)
        if len(answer) % row_bytes or len(answer) > batch.answer_bytes:
            return
        if row_bytes < 4 * gate.class_count:
            counts = [model.class_counts[row.decision_type] for row in batch.rows[: len(answer) // row_bytes]]
            answer = decode_answers(answer, np.array(counts), gate.class_count, level).tobytes()
        unpack_values, row_bytes, offset = _get_answer_struct(gate.class_count).unpack_from, 4 * gate.class_count, 0
        for row in batch.rows[: len(answer) // row_bytes]:
            values = unpack_values(answer, offset)
            offset += row_bytes
            if row.is_delivered:
                continue
            if math.isfinite(sum(values)):
                row.model_probabilities = (*row.probabilities, *values)
                row.probabilities = gate.blend_row(row.probabilities, values, row.decision_type)
                row.action = gate.choose_action(row.probabilities, row.decision_type)
                rows.append(row)
            else:
                failed_rows.append(row)
        if rows:
            deliver_decisions(rows, _ESCALATED, 0, batch.flags, self._metrics)
            self._metrics["escalated_total"] += len(rows)
            if self._is_standby:
                self._metrics["standby_escalated_total"] += len(rows)
                self._metrics["overflow_rows_total"] += sum(row.is_overflow for row in rows)
            if batch.flags:
                self._metrics["reduced_precision_total"] += len(rows)
            if level:
                self._metrics["coarse_rows_total"] += len(rows)
            row, remote_s = rows[0], exchange.arrival_s - exchange.sent_s
            unread_s, tower_s = row.read_s - row.issued_s, now_s - row.read_s - remote_s
            self._account.record_times(unread_s, tower_s, remote_s - exchange.hold_s, exchange.hold_s, len(rows))
        if len(rows) == len(batch.rows):
            batch.expiry_s = math.inf
        else:
            self.deliver_fallbacks(failed_rows, FallbackReason.HUB_ERROR)
            _update_expiry(batch)

    def explain_misses(self, tick_s: float, hub_answered_s: float, now_s: float) -> None:
        while self.unexplained_misses and now_s > self.unexplained_misses[0][1][0].deadline_s + _EVIDENCE_DELAY_S:
            batch, rows, fallback_s = miss = self.unexplained_misses.popleft()
            cause = find_miss_cause(batch, rows[0], fallback_s, tick_s, hub_answered_s)
            if cause == MissCause.HUB_UNREACHABLE:
                self._silent_misses.append(miss)
            else:
                self._account.record_miss(cause, len(rows))
        while self._silent_misses and now_s > self._silent_misses[0][1][0].deadline_s + 1.5 * PROBE_INTERVAL_S:
            batch, rows, fallback_s = self._silent_misses.popleft()
            is_failover = find_miss_cause(batch, rows[0], fallback_s, tick_s, hub_answered_s) == MissCause.FAILOVER
            self._account.record_miss(MissCause.FAILOVER if is_failover else MissCause.HUB_UNREACHABLE, len(rows))

    def _fail_overflow(self, rows: list[UncertainRow]) -> list[UncertainRow]:
        """Let the overflow among `rows` fall back as it would have without a standby, and return the other rows."""
        if not (self._is_standby and (overflow := [row for row in rows if row.is_overflow])):
            return rows
        self._send_fallbacks(overflow, FallbackReason.HUB_OVERLOADED)
        self._account.record_miss(MissCause.HUB_QUEUE, len(overflow))
        return [row for row in rows if not row.is_overflow]

    def _send_fallbacks(self, rows: list[UncertainRow], reason: FallbackReason) -> None:
        self.fallback_count += len(rows)
        deliver_decisions(rows, Source.LOCAL_FALLBACK, reason, 0, self._metrics)
        self._metrics[f"fallbacks_total:{reason.name.lower()}"] += len(rows)


@cache
def _get_answer_struct(class_count: int) -> struct.Struct:
    return struct.Struct(f"<{class_count}f")


def _update_expiry(batch: Batch) -> None:
    batch.expiry_s = min([row.deadline_s for row in batch.rows if not row.is_delivered], default=math.inf)
