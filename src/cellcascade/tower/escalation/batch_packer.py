"""Chooses and encodes the rows of one batch. This module performs no I/O."""

from bisect import bisect_left
from collections.abc import Callable
from operator import attrgetter
from typing import Any

import numpy as np

from cellcascade.link.datagram.link_scheduler import LinkScheduler
from cellcascade.model.format.answer_encoding import compute_class_bytes
from cellcascade.model.format.row_encoding import MAX_BODY_ROWS
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.protocol.client import COARSE_LEVEL_SHIFT, DecisionFlag
from cellcascade.protocol.escalation import (
    ANSWER_OVERHEAD_BYTES,
    MESSAGE_OVERHEAD_BYTES,
    REQUEST_OVERHEAD_BYTES,
    RESPONSE_OVERHEAD_BYTES,
    count_parts,
)
from cellcascade.tower.escalation.batch import Batch
from cellcascade.tower.row import UncertainRow, get_earliest_deadline_s

_HEADER_BYTES = REQUEST_OVERHEAD_BYTES + MESSAGE_OVERHEAD_BYTES
_RESPONSE_HEADER_BYTES = RESPONSE_OVERHEAD_BYTES + ANSWER_OVERHEAD_BYTES
_ESTIMATE_LIFETIME_S = 0.5
get_confidence, get_deadline_s = attrgetter("confidence"), attrgetter("deadline_s")
_get_decision_type, _get_features = attrgetter("decision_type"), attrgetter("features")


class BatchPacker:
    """Packs the rows of one generation in one encoding."""

    def __init__(self, scheduler: LinkScheduler, model: ServedModel, is_compact: bool, level: int = 0) -> None:
        self._scheduler = scheduler
        self._codec = codec = model.row_codec.levels[level]
        self._is_compact = is_compact and codec.has_compact_encoding
        self._row_bytes: float = codec.compact_row_bytes if self._is_compact else codec.exact_row_bytes
        """A moving average for compact rows, whose size depends on their values."""
        self._answer_bytes = model.gate.class_count * compute_class_bytes(model.gate.class_count, level)
        self._flags = int(DecisionFlag.REDUCED_PRECISION) | level << COARSE_LEVEL_SHIFT if self._is_compact else 0
        self._has_new_sample = False
        self._expiry_s = 0.0

    def expire_estimate(self, rows: list[UncertainRow], now_s: float) -> None:
        """Lower an old size estimate to that of the unsent `rows`. Otherwise it could keep every row from a batch."""
        if now_s < self._expiry_s:
            return
        if self._is_compact and not self._has_new_sample and self._row_bytes > self._codec.compact_row_bytes:
            sizes_bytes = list(map(len, self._encode_compact_rows(rows))) if rows else []
            self._row_bytes = min(self._row_bytes, min(sizes_bytes, default=self._codec.compact_row_bytes))
        self._has_new_sample, self._expiry_s = False, now_s + _ESTIMATE_LIFETIME_S

    def compute_wire_bytes(self, row_count: int, body_bytes: int = 0) -> tuple[int, int]:
        """Return the most that a request with `row_count` rows and its response take, in all their datagrams."""
        body_bytes = body_bytes or self._codec.header_bytes + int(row_count * self._row_bytes)
        overhead_bytes = self._scheduler.datagram_overhead_bytes
        header_bytes = _HEADER_BYTES + overhead_bytes
        response_bytes = _RESPONSE_HEADER_BYTES + overhead_bytes + row_count * self._answer_bytes
        if row_count == 1 and header_bytes + body_bytes > self._scheduler.mtu.size_bytes:
            part_count = count_parts(body_bytes, self._scheduler.max_payload_bytes)
            return body_bytes + part_count * header_bytes, part_count * response_bytes
        return body_bytes + header_bytes, response_bytes

    def compute_wire_rates(self, rows_per_s: float, min_interval_s: float) -> tuple[float, float]:
        """Return the bytes per second of requests and of responses, with a batch in each `min_interval_s` or more."""
        row_count = max(min(round(rows_per_s * min_interval_s), self.count_datagram_rows()), 1)
        request_bytes, response_bytes = self.compute_wire_bytes(row_count)
        return rows_per_s * request_bytes / row_count, rows_per_s * response_bytes / row_count

    def count_rows(self, credit_bytes: int) -> int:
        """Return how many rows fit both `credit_bytes` and one datagram. A single row may need several datagrams."""
        if (spare_bytes := credit_bytes - sum(self.compute_wire_bytes(1))) < 0:
            return 0
        return min(1 + int(spare_bytes // (self._row_bytes + self._answer_bytes)), self.count_datagram_rows())

    def select_rows(
        self,
        rows: list[UncertainRow],
        max_count: int,
        delay_s: float,
        priority_key: Callable[[UncertainRow], Any],
        now_s: float,
    ) -> list[UncertainRow]:
        """Return the largest batch that meets each of its deadlines, if it takes `delay_s` beyond its transmission."""
        if (
            len(rows) <= max_count
            and get_earliest_deadline_s(rows) >= self._predict_finish_s(len(rows), now_s) + delay_s
        ):
            return rows
        deadlines_s, count = sorted(map(get_deadline_s, rows), reverse=True), min(len(rows), max_count)
        count = bisect_left(
            range(count), True, key=lambda last: deadlines_s[last] < self._predict_finish_s(last + 1, now_s) + delay_s
        )
        arrival_s = self._predict_finish_s(count, now_s) + delay_s
        return sorted([row for row in rows if row.deadline_s >= arrival_s], key=priority_key)[:count]

    def encode_batch(self, rows: list[UncertainRow]) -> Batch:
        """Encode the least confident of `rows` that fit one datagram, and at least one row."""
        rows = sorted(rows, key=get_confidence) if len(rows) > 1 else rows.copy()
        if self._is_compact:
            parts, self._has_new_sample = self._encode_compact_rows(rows), True
            size_bytes, max_bytes = sum(map(len, parts)), self._get_max_rows_bytes()
            self._row_bytes += (size_bytes / len(parts) - self._row_bytes) / 8
            while size_bytes > max_bytes and len(parts) > 1:
                size_bytes -= len(parts.pop())
                rows.pop()
        else:
            parts = self._codec.encode_exact_rows(map(_get_decision_type, rows), map(_get_features, rows))
        body = self._codec.join_rows(parts, self._is_compact)
        request_bytes, response_bytes = self.compute_wire_bytes(len(rows), len(body))
        answer_bytes, expiry_s = len(rows) * self._answer_bytes, get_earliest_deadline_s(rows)
        return Batch(rows, body, self._flags, answer_bytes, request_bytes, response_bytes, expiry_s)

    def _predict_finish_s(self, row_count: int, now_s: float) -> float:
        request_bytes, response_bytes = self.compute_wire_bytes(row_count)
        return self._scheduler.model.predict_finish_s(request_bytes, response_bytes, now_s)

    def _encode_compact_rows(self, rows: list[UncertainRow]) -> list[bytes]:
        table = np.frombuffer(b"".join(map(_get_features, rows)), np.float32).reshape(len(rows), -1)
        return self._codec.encode_compact_rows(np.frombuffer(bytes(map(_get_decision_type, rows)), np.uint8), table)

    def count_datagram_rows(self) -> int:
        row_bytes = self._row_bytes if self._row_bytes > self._answer_bytes else self._answer_bytes
        row_count = int(self._get_max_rows_bytes() // row_bytes) or 1
        return row_count if row_count < MAX_BODY_ROWS else MAX_BODY_ROWS

    def _get_max_rows_bytes(self) -> int:
        codec, body_bytes = self._codec, self._scheduler.max_payload_bytes - _HEADER_BYTES
        return (min(body_bytes, codec.max_coarse_body_bytes) if codec.level else body_bytes) - codec.header_bytes
