"""Queues client requests, and answers them with the tower model and the gate. This module performs no I/O."""

import contextvars
import math
from collections import defaultdict
from collections.abc import Callable
from itertools import compress
from operator import itemgetter

import numpy as np

from cellcascade.model.schema import MAX_FEATURE_MAGNITUDE
from cellcascade.model.serving.gate import TowerAnswer
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats
from cellcascade.protocol.client import (
    LOCAL_DEADLINE_NS,
    LOCAL_MARGIN_NS,
    DecisionFlag,
    ErrorCode,
    FallbackReason,
    Source,
    get_decision_struct,
    get_request_struct,
)
from cellcascade.telemetry.actions import ACTION_KEYS
from cellcascade.telemetry.escalations import EscalationAccount
from cellcascade.tower.decisions.history import DecisionHistory
from cellcascade.tower.decisions.model_health import ModelHealth
from cellcascade.tower.decisions.recent_rows import RecentRows
from cellcascade.tower.decisions.request_queue import Arrival, Chunk, Request, RequestQueue
from cellcascade.tower.decisions.shedder import Shedder
from cellcascade.tower.row import ROW_LIFETIME_S, DecisionSink, UncertainRow

MAX_QUEUED_ROWS = 8192
_LOCAL_TIME_NS = LOCAL_DEADLINE_NS - LOCAL_MARGIN_NS
_LOCAL_LABEL = int(Source.LOCAL), int(FallbackReason.NONE), 0
_LATE_LABEL = int(Source.LOCAL_FALLBACK), int(FallbackReason.LOCAL_DEADLINE), 0
_PROVISIONAL_LABEL = int(Source.LOCAL_FALLBACK), int(FallbackReason.TIMEOUT), int(DecisionFlag.PROVISIONAL)
_FLOAT32 = np.dtype(np.float32)
_get_low_confidence_flag = itemgetter(3)


class Decider:
    def __init__(
        self,
        metrics: defaultdict[str, float],
        recent_rows: RecentRows,
        history: DecisionHistory,
        get_time_ns: Callable[[], int],
        on_missing_issue_time: Callable[[], None],
        account: EscalationAccount,
    ) -> None:
        """The rows that the active generation answers are appended to `recent_rows`."""
        self.active: ServedModel | None = None
        """The generation for new requests. None while the tower is not ready."""
        self.health: ModelHealth
        """Of `active`."""
        self.call_time_s = 0.0
        """The usual duration of a model call, which stalls hardly affect."""
        self._metrics = metrics
        self._recent_rows = recent_rows
        self._history = history
        self._get_time_ns = get_time_ns
        self._on_missing_issue_time = on_missing_issue_time
        self.queue = RequestQueue()
        self._shedder = Shedder(metrics, history, account, self.reject_requests)
        self.get_uncertain_share = self._shedder.get_uncertain_share
        with np.errstate(invalid="ignore"):  # Entering it for each batch would add 1.4% to the tower's CPU time.
            self._run_without_warnings = contextvars.copy_context().run

    @property
    def queued_row_count(self) -> int:
        return self.queue.row_count

    def queue_requests(self, feature_count: int, payload: bytes, sink: DecisionSink, arrival: Arrival) -> None:
        self.queue_rows(feature_count, list(get_request_struct(feature_count).iter_unpack(payload)), sink, arrival)

    def queue_rows(self, feature_count: int, requests: list[Request], sink: DecisionSink, arrival: Arrival) -> None:
        if (model := self.active) is None:
            code = ErrorCode.NOT_READY
        elif feature_count != model.feature_count:
            code = ErrorCode.WRONG_FEATURE_COUNT
        else:
            if self.queue.row_count >= MAX_QUEUED_ROWS and self.queue.exceeds_share(
                sink, len(requests), MAX_QUEUED_ROWS
            ):
                self._shedder.shed_rows([(model, sink, arrival, requests)], model)
            elif requests:
                self.queue.add_chunk((model, sink, arrival, requests))
            return
        self.reject_requests(sink, [request[0] for request in requests], code)

    def reject_requests(self, sink: DecisionSink, request_ids: list[int], code: ErrorCode) -> None:
        self.count_errors(code, len(request_ids))
        pack, feature_count = get_decision_struct(0).pack, self.active.feature_count if self.active else 0
        records = [pack(request_id, 0, 0, code, 0, 0, 0, feature_count, 0) for request_id in request_ids]
        for start in range(0, len(records), MAX_QUEUED_ROWS):
            sink(0, b"".join(records[start : start + MAX_QUEUED_ROWS]))

    def count_errors(self, code: ErrorCode, count: int = 1) -> None:
        self._metrics[f"client_errors_total:{code.name.lower()}"] += count

    def decide_batch(self, uncertain_rows: list[UncertainRow]) -> None:
        """Shed the excess rows, answer the next with one model call, and append those to escalate to the argument."""
        if shed_chunks := self.queue.start_step(self._get_time_ns()):
            self._shedder.shed_rows(shed_chunks, self.active)
        self._answer_batch(self.queue.take_batch(), uncertain_rows)
        self.queue.finish_step(self._get_time_ns())

    def _answer_batch(self, chunks: list[Chunk], uncertain_rows: list[UncertainRow]) -> None:
        model, types, rows = chunks[0][0], [], []
        for chunk in chunks:
            for _, _, decision_type, row in chunk[3]:
                types.append(decision_type)
                rows.append(row)
        decision_types, data, row_count = bytes(types), b"".join(rows), len(rows)
        if decision_types.translate(None, model.decision_types):
            if chunks := [chunk for chunk in chunks if self._remove_unknown_types(chunk)]:
                self._answer_batch(chunks, uncertain_rows)
            return
        features: Floats = np.ndarray((row_count, model.feature_count), _FLOAT32, data)
        start_ns = self._get_time_ns()
        logits = model.compute_logits(features)
        call_time_s = (self._get_time_ns() - start_ns) / 1e9
        self.call_time_s += 1e-5 if call_time_s > self.call_time_s else -1e-5
        self.queue.record_call(row_count, call_time_s)
        answers = self._run_without_warnings(model.gate.answer_rows, logits, decision_types, features)
        previous_count = len(uncertain_rows)
        records = self._deliver_answers(chunks, answers, uncertain_rows)
        if (decision_count := len(records)) < row_count:
            is_answered = ~np.isnan([answer[1] for answer in answers])
            answered_types = bytes(compress(decision_types, is_answered))
            self._history.add_answers(model, b"".join(records), answered_types, features[is_answered].tobytes())
        else:
            self._history.add_answers(model, b"".join(records), decision_types, data)
        metrics, uncertain_count = self._metrics, len(uncertain_rows) - previous_count
        metrics["decisions_total"] += decision_count
        metrics["low_confidence_total"] += uncertain_count
        self._shedder.record_batch(decision_count, uncertain_count)
        if model is self.active:
            metrics["generation_decisions"] += decision_count
            metrics["generation_low_confidence"] += uncertain_count
            self._recent_rows.add_batch(decision_types, data, bytes(map(_get_low_confidence_flag, answers)))

    def _deliver_answers(
        self, chunks: list[Chunk], answers: list[TowerAnswer], uncertain_rows: list[UncertainRow]
    ) -> list[bytes]:
        """Send the final and the provisional records of each of `chunks` in one write, and return all of them."""
        model, row_index = chunks[0][0], 0
        generation, class_counts, width = model.generation, model.class_counts, model.gate.class_count
        records: list[bytes] = []
        pack, metrics = get_decision_struct(width).pack, self._metrics
        failing_types = self.health.suspect_types if model is self.active else ()
        on_delivered = self._history.add_final_records
        for _, sink, (earliest_ns, arrival_ns), requests in chunks:
            late_ns, start = self._get_time_ns() - _LOCAL_TIME_NS, len(records)
            for request_id, issued_ns, decision_type, features in requests:
                values, confidence, action, is_low = answers[row_index]
                row_index += 1
                if not 0 < issued_ns <= arrival_ns:
                    issued_ns = earliest_ns
                    self._on_missing_issue_time()
                if is_low:
                    source, reason, flags = _PROVISIONAL_LABEL
                    issued_s = issued_ns / 1e9
                    row = UncertainRow(
                        sink,
                        model,
                        request_id,
                        decision_type,
                        features,
                        issued_s,
                        arrival_ns / 1e9,
                        issued_s + ROW_LIFETIME_S,
                        values,
                        confidence,
                        action,
                        on_delivered,
                    )
                    uncertain_rows.append(row)
                elif math.isnan(confidence):
                    self._reject_failed_row(model, sink, (request_id, issued_ns, decision_type, features))
                    continue
                elif issued_ns < late_ns:
                    source, reason, flags = _LATE_LABEL
                    metrics["fallbacks_total:local_deadline"] += 1
                else:
                    source, reason, flags = _LOCAL_LABEL
                if not is_low:
                    metrics[ACTION_KEYS[decision_type][action]] += 1
                if decision_type in failing_types:
                    self.health.record_success(decision_type)
                count = class_counts[decision_type]
                record = pack(request_id, generation, confidence, 0, source, reason, action, count, flags, *values)
                records.append(record)
            if payload := b"".join(records[start:]):
                sink(width, payload)
        return records

    def _reject_failed_row(self, model: ServedModel, sink: DecisionSink, request: Request) -> None:
        request_id, _, decision_type, features = request
        self.reject_requests(sink, [request_id], ErrorCode.NON_FINITE)
        if model is self.active and np.abs(np.frombuffer(features, np.float32)).max() <= MAX_FEATURE_MAGNITUDE:
            self._metrics["model_failures_total"] += 1
            self.health.record_failure(decision_type, self._get_time_ns())

    def _remove_unknown_types(self, chunk: Chunk) -> list[Request]:
        model, sink, _, requests = chunk
        unknown_ids = [request[0] for request in requests if request[2] not in model.class_counts]
        self.reject_requests(sink, unknown_ids, ErrorCode.UNKNOWN_DECISION_TYPE)
        requests[:] = [request for request in requests if request[2] in model.class_counts]
        return requests
