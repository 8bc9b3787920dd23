"""Chooses and encodes the rows of one escalation request. This module performs no I/O."""

from bisect import bisect_left
from collections.abc import Callable
from operator import attrgetter
from typing import Any, NamedTuple

import numpy as np

from cellcascade.link.datagram.link_scheduler import LinkScheduler
from cellcascade.link.datagram.messages import FRAGMENT_OVERHEAD_BYTES
from cellcascade.model.format.row_encoding import BODY_HEADER_BYTES, MAX_BODY_ROWS
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.protocol.escalation import FORMAT_VERSION, REQUEST_HEADER, RESPONSE_HEADER
from cellcascade.tower.decisions.row import DecisionRow

_HEADER_BYTES = REQUEST_HEADER.size + BODY_HEADER_BYTES


class Request(NamedTuple):
    rows: list[DecisionRow]
    """In order of priority. Empty for a probe."""
    message: bytes
    response_payload_bytes: int
    is_compact: bool
    request_bytes: int
    response_bytes: int
    """Both on the wire, for all fragments."""


class BatchPacker:
    """Packs the rows of one generation in one encoding."""

    def __init__(self, scheduler: LinkScheduler, model: ServedModel, is_compact: bool) -> None:
        self._scheduler = scheduler
        self._codec = codec = model.row_codec
        self._is_compact = is_compact and codec.has_compact_encoding
        self._header = REQUEST_HEADER.pack(FORMAT_VERSION, model.generation)
        self._row_bytes: float = codec.compact_row_bytes if self._is_compact else codec.exact_row_bytes
        """A moving average for compact rows, whose size depends on their values."""
        self._answer_bytes = 4 * model.gate.class_count

    def compute_wire_bytes(self, row_count: int) -> tuple[int, int]:
        """Return the sizes of a request with `row_count` rows and of its response."""
        message_bytes = _HEADER_BYTES + int(row_count * self._row_bytes)
        return self._scheduler.compute_wire_bytes(message_bytes, RESPONSE_HEADER.size + row_count * self._answer_bytes)

    def predict_arrival_s(self, row_count: int, now_s: float) -> float:
        return self._scheduler.model.predict_arrival_s(*self.compute_wire_bytes(row_count), now_s)

    def count_rows(self, credit_bytes: int) -> int:
        """Return how many rows fit both `credit_bytes` and one datagram. A single row may need several datagrams."""
        if (spare_bytes := credit_bytes - sum(self.compute_wire_bytes(1))) < 0:
            return 0
        datagram_rows = self._get_max_body_bytes() // max(self._row_bytes, self._answer_bytes)
        return int(min(1 + spare_bytes // (self._row_bytes + self._answer_bytes), max(datagram_rows, 1), MAX_BODY_ROWS))

    def select_rows(
        self,
        rows: list[DecisionRow],
        max_count: int,
        margin_s: float,
        priority_key: Callable[[DecisionRow], Any],
        now_s: float,
    ) -> list[DecisionRow]:
        """Return the largest batch that returns `margin_s` before each of its deadlines, least confident first."""

        def predict_arrival_ns(row_count: int) -> float:
            return 1e9 * (self.predict_arrival_s(row_count, now_s) + margin_s)

        deadlines_ns = sorted([row.deadline_ns for row in rows], reverse=True)
        count = min(len(rows), max_count)
        if deadlines_ns[-1] < predict_arrival_ns(count):
            count = bisect_left(range(count), True, key=lambda last: deadlines_ns[last] < predict_arrival_ns(last + 1))
            arrival_ns = predict_arrival_ns(count)
            rows = [row for row in rows if row.deadline_ns >= arrival_ns]
        return sorted(
            rows if count == len(rows) else sorted(rows, key=priority_key)[:count], key=attrgetter("confidence")
        )

    def encode_request(self, rows: list[DecisionRow]) -> Request:
        """Encode the longest prefix of `rows` that fits one datagram, and at least one row."""
        decision_types = np.frombuffer(bytes([row.decision_type for row in rows]), np.uint8)
        features = np.frombuffer(b"".join([row.features for row in rows]), np.float32).reshape(len(rows), -1)
        if self._is_compact:
            parts = self._codec.encode_compact_rows(decision_types, features)
            size_bytes = sum(map(len, parts))
            self._row_bytes += (size_bytes / len(parts) - self._row_bytes) / 8
            while size_bytes > self._get_max_body_bytes() and len(parts) > 1:
                size_bytes -= len(parts.pop())
        else:
            parts = self._codec.encode_exact_rows(decision_types, features)
        return self._create_request(rows[: len(parts)], self._codec.join_rows(parts, self._is_compact))

    def encode_probe(self, is_padded: bool) -> Request:
        """Padding is shorter than an exact row, so the hub finds no row in it."""
        padding_bytes = min(self._codec.compact_row_bytes, self._get_max_body_bytes()) if is_padded else 0
        return self._create_request([], bytes(padding_bytes))

    def _create_request(self, rows: list[DecisionRow], body: bytes) -> Request:
        message, response_bytes = self._header + body, RESPONSE_HEADER.size + len(rows) * self._answer_bytes
        wire_bytes = self._scheduler.compute_wire_bytes(len(message), response_bytes)
        return Request(rows, message, response_bytes, self._is_compact, *wire_bytes)

    def _get_max_body_bytes(self) -> int:
        return self._scheduler.max_payload_bytes - FRAGMENT_OVERHEAD_BYTES - _HEADER_BYTES
