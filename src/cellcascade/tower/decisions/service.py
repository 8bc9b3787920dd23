"""The tower's decision path: client requests in, local inference and the gate, decisions or escalations out."""

import asyncio
import itertools
import math
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike

from cellcascade.errors import InputError
from cellcascade.generation.manifest import Manifest
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats, LabelledRows, Model
from cellcascade.node.context import NodeContext
from cellcascade.protocol.client import (
    DELIVERY_MARGINS_NS,
    LOCAL_DEADLINE_NS,
    PROTOCOL_VERSION,
    ErrorCode,
    FallbackReason,
    FrameKind,
    FrameRun,
    Records,
    build_requests,
    get_decision_dtype,
    get_outcome_dtype,
    get_request_struct,
)
from cellcascade.protocol.labelling import PendingCall, split_records
from cellcascade.tower.api.client_listener import ClientConnection, ClientListener
from cellcascade.tower.decisions.poll_policy import PollPolicy
from cellcascade.tower.decisions.row import DecisionRow, DecisionSink, deliver_errors, deliver_local_answers
from cellcascade.tower.escalation.escalator import EscalationLink, Escalator

MAX_QUEUED_ROWS = 8192
_MAX_BATCH_ROWS = 128
"""Rows per model call. Between two calls, the event loop handles hub responses and deadlines."""


class DecisionService:
    def __init__(
        self,
        context: NodeContext,
        link: EscalationLink,
        socket_path: Path,
        on_outcomes: Callable[[LabelledRows], None],
        get_time_ns: Callable[[], int] = time.monotonic_ns,
    ) -> None:
        self.active: ServedModel | None = None
        """The generation for new requests. None while the tower is not ready."""
        self._context = context
        self._link = link
        self._on_outcomes = on_outcomes
        self._get_time_ns = get_time_ns
        self._escalator = Escalator(context, link)
        self._poll_policy = PollPolicy(lambda: math.inf)
        self._listener = ClientListener(
            context, socket_path, self._handle_frames, self._process_batch, self._poll_policy
        )
        self._queued_rows: list[DecisionRow] = []
        self._timer: asyncio.TimerHandle | None = None
        self._timer_ns = math.inf
        self._is_draining = False
        link.on_escalation_response = self._handle_response

    async def run(self) -> None:
        try:
            await self._listener.run()
        finally:
            if self._timer:
                self._timer.cancel()

    async def drain(self) -> None:
        """Answer new requests with NOT_READY, and return when every accepted request has its decision."""
        self._is_draining = True
        self.active = None
        while self._queued_rows or self._escalator.get_next_timer_ns() < math.inf:
            await asyncio.sleep(0.005)
            self._process_batch()

    async def prepare_generation(self, manifest: Manifest, model: Model) -> Callable[[], None]:
        """Load the tower model of `manifest`, and return the function that makes it the active generation."""
        served_model = await asyncio.to_thread(
            ServedModel, manifest.number, manifest.feature_count, manifest.gates, model, for_hub=False
        )

        def activate_generation() -> None:
            if not self._is_draining:
                self.active = served_model
            self._context.metrics.update(
                generation=manifest.number, generation_decisions=0, generation_low_confidence=0
            )

        return activate_generation

    async def request_decisions(self, decision_types: ArrayLike, features: Floats, age_ns: int = 0) -> Records:
        """Return one decision record per row of `features`, in order, for a request that was issued `age_ns` ago.

        All records come from one generation, and their labels are true at the time of the return.
        """
        dtype = get_decision_dtype(self.active.gate.class_count if self.active else 0)
        issued_ns = self._get_time_ns() - age_ns
        call, finished = PendingCall(range(len(features)), issued_ns), asyncio.Event()

        def store_records(width: int, payload: bytes) -> None:
            for record in split_records(width, payload):
                call.add_record(*record)
            if call.return_at_ns == -math.inf:
                finished.set()

        def join_records(records: list[bytes]) -> Records:
            return np.frombuffer(b"".join([record.ljust(dtype.itemsize, b"\0") for record in records]), dtype)

        if len(features):
            requests = build_requests(call.request_ids, issued_ns, decision_types, features)
            self._queue_requests(features.shape[1], requests.tobytes(), store_records, PROTOCOL_VERSION)
            self._schedule_timer()
            await finished.wait()
        return call.build_result(join_records, self._get_time_ns)

    def add_outcomes(self, rows: LabelledRows) -> None:
        """Pass `rows` on for training, or raise InputError."""
        if self.active is None:
            raise InputError(ErrorCode.NOT_READY.format_message(0))
        if rows.features.shape[1] != self.active.feature_count:
            raise InputError(ErrorCode.WRONG_FEATURE_COUNT.format_message(self.active.feature_count))
        self._on_outcomes(rows)

    def _handle_frames(self, connection: ClientConnection, runs: list[FrameRun]) -> None:
        for kind, width, payloads in runs:
            if kind == FrameKind.REQUESTS:
                _check_payload_size(payloads[0], get_request_struct(width).size)
                self._queue_requests(width, b"".join(payloads), connection.write_decisions, connection.protocol_version)
            elif kind == FrameKind.OUTCOMES:
                for payload in payloads:
                    code, message = self._accept_outcomes(width, payload)
                    connection.write_frame(FrameKind.OUTCOME_STATUS, code, message.encode())
            else:
                raise InputError(f"frame has kind {kind}; expected REQUESTS or OUTCOMES")

    def _accept_outcomes(self, feature_count: int, payload: bytes) -> tuple[ErrorCode, str]:
        dtype = get_outcome_dtype(feature_count)
        _check_payload_size(payload, dtype.itemsize)
        records = np.frombuffer(payload, dtype)
        try:
            self.add_outcomes(LabelledRows(records["decision_type"], records["features"], records["label"]))
        except InputError as error:
            return ErrorCode.INVALID_OUTCOME if self.active else ErrorCode.NOT_READY, str(error)
        return ErrorCode.NONE, ""

    def _queue_requests(self, feature_count: int, payload: bytes, sink: DecisionSink, version: int) -> None:
        layout = get_request_struct(feature_count)
        model, queued_rows = self.active, self._queued_rows
        if model is None:
            code = ErrorCode.NOT_READY
        elif feature_count != model.feature_count:
            code = ErrorCode.WRONG_FEATURE_COUNT
        elif len(queued_rows) >= MAX_QUEUED_ROWS:
            code = ErrorCode.OVERLOADED
        else:
            now_ns = self._get_time_ns()
            for request_id, issued_ns, decision_type, features in layout.iter_unpack(payload):
                issued_ns = issued_ns if 0 < issued_ns < now_ns else now_ns
                queued_rows.append(
                    DecisionRow(sink, model, request_id, issued_ns, decision_type, features, protocol_version=version)
                )
            return
        request_ids = [request[0] for request in layout.iter_unpack(payload)]
        for start in range(0, len(request_ids), MAX_QUEUED_ROWS):
            self._reject_requests(sink, request_ids[start : start + MAX_QUEUED_ROWS], code)

    def _reject_requests(self, sink: DecisionSink, request_ids: list[int], code: ErrorCode) -> None:
        self._context.metrics[f"client_errors_total:{code.name.lower()}"] += len(request_ids)
        deliver_errors(sink, request_ids, code, self.active.feature_count if self.active else 0)

    def _process_batch(self) -> None:
        uncertain_rows = []
        if rows := self._queued_rows[:_MAX_BATCH_ROWS]:
            model = rows[0].model
            if rows[-1].model is not model:
                rows = list(itertools.takewhile(lambda row: row.model is model, rows))
            del self._queued_rows[: len(rows)]
            uncertain_rows = self._decide_rows(model, rows)
        if self._escalator.get_next_timer_ns() <= self._get_time_ns():
            self._link.receive_datagrams()  # A response that arrived during the model call must not be hedged.
        if uncertain_rows:
            self._escalator.add_rows(uncertain_rows)
        self._escalator.handle_timers(self._get_time_ns())
        self._schedule_timer()

    def _decide_rows(self, model: ServedModel, rows: list[DecisionRow]) -> list[DecisionRow]:
        """Answer the confident rows, and return those that must be escalated."""
        features: Floats = np.ndarray(
            (len(rows), model.feature_count), np.float32, b"".join([row.features for row in rows])
        )
        start_ns = self._get_time_ns()
        all_logits = model.compute_logits(features).tolist()
        self._poll_policy.record_model_call(self._get_time_ns() - start_ns)
        confident_rows, uncertain_rows = [], []
        for row, logits in zip(rows, all_logits, strict=True):
            if row.decision_type not in model.class_counts:
                self._reject_requests(row.sink, [row.request_id], ErrorCode.UNKNOWN_DECISION_TYPE)
                continue
            row.probabilities, row.confidence, is_low = model.gate.evaluate_tower_row(logits, row.decision_type)
            if is_low:
                uncertain_rows.append(row)
            elif math.isnan(row.confidence):
                self._reject_requests(row.sink, [row.request_id], ErrorCode.NON_FINITE)
            else:
                confident_rows.append(row)
        self._deliver_local_answers(model, confident_rows, uncertain_rows)
        metrics, decision_count = self._context.metrics, len(confident_rows) + len(uncertain_rows)
        metrics["decisions_total"] += decision_count
        metrics["low_confidence_total"] += len(uncertain_rows)
        if model is self.active:
            metrics["generation_decisions"] += decision_count
            metrics["generation_low_confidence"] += len(uncertain_rows)
        return uncertain_rows

    def _deliver_local_answers(
        self, model: ServedModel, confident_rows: list[DecisionRow], uncertain_rows: list[DecisionRow]
    ) -> None:
        """The clock is read just before the write, because a stall after that makes a `LOCAL` answer late."""
        late_ns = self._get_time_ns() - LOCAL_DEADLINE_NS
        local_rows: list[DecisionRow] = []
        late_rows: list[DecisionRow] = []
        for row in confident_rows:
            is_late = row.issued_ns - DELIVERY_MARGINS_NS[row.protocol_version] < late_ns
            (late_rows if is_late else local_rows).append(row)
        deliver_local_answers(model, local_rows, uncertain_rows)
        if late_rows:
            self._escalator.deliver_fallbacks(late_rows, FallbackReason.LOCAL_DEADLINE)

    def _handle_response(self, payload: bytes) -> None:
        self._escalator.handle_response(payload, self._get_time_ns())
        self._schedule_timer()

    def _handle_timer(self) -> None:
        self._timer, self._timer_ns = None, math.inf
        self._process_batch()

    def _schedule_timer(self) -> None:
        timer_ns = -math.inf if self._queued_rows else self._escalator.get_next_timer_ns()
        now_ns = self._get_time_ns()
        if timer_ns >= now_ns + self._listener.poll_timer.interval_ns:
            timer_ns = math.inf  # The next poll precedes it, and most responses arrive before their timer is needed.
        if timer_ns == self._timer_ns:
            return
        if self._timer:
            self._timer.cancel()
        self._timer, self._timer_ns = None, timer_ns
        if timer_ns < math.inf:
            # uvloop rounds to milliseconds; without the addition, an early timer would spin until `timer_ns`.
            delay_s = (timer_ns - now_ns) / 1e9 + 0.001
            self._timer = asyncio.get_running_loop().call_later(max(delay_s, 0), self._handle_timer)


def _check_payload_size(payload: bytes, record_bytes: int) -> None:
    if len(payload) % record_bytes:
        raise InputError(f"frame payload has {len(payload)} bytes; expected a multiple of {record_bytes}")
