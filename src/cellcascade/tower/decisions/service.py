"""The tower's decision path: client requests in, local inference and the gate, decisions or escalations out."""

import asyncio
import contextvars
import itertools
import math
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import ArrayLike

from cellcascade.generation.manifest import Manifest
from cellcascade.model.schema import MAX_FEATURE_MAGNITUDE
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats, LabelledRows, Model
from cellcascade.node.context import NodeContext
from cellcascade.protocol.client import (
    DELIVERY_MARGIN_NS,
    LOCAL_DEADLINE_NS,
    ErrorCode,
    FallbackReason,
    Records,
    get_decision_dtype,
    get_request_struct,
)
from cellcascade.protocol.labelling import PendingCall, ResultT, split_records
from cellcascade.tower.api.client_listener import ClientListener
from cellcascade.tower.api.native_api import NativeApi
from cellcascade.tower.decisions.model_health import ModelHealth
from cellcascade.tower.decisions.poll_policy import PollPolicy
from cellcascade.tower.decisions.replay import RequestReplay
from cellcascade.tower.decisions.row import DecisionRow, DecisionSink, deliver_errors, deliver_local_answers
from cellcascade.tower.deltas.tower_model import load_tower_model
from cellcascade.tower.escalation.escalator import EscalationLink, Escalator

MAX_QUEUED_ROWS = 8192
_MAX_BATCH_ROWS = 128
"""Rows per model call. Between two calls, the event loop handles hub responses and deadlines."""
_BATCH_DELAY_SHARE = 0.3
"""After a batch with several callers, HTTP requests accumulate for this share of the client poll interval."""
_CONDITION_INTERVAL_S = 1.0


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
        self._health: ModelHealth
        """Of `active`."""
        self.replay = RequestReplay(context)
        self._context = context
        self._link = link
        self._on_outcomes = on_outcomes
        self._get_time_ns = get_time_ns
        self._escalator = Escalator(context, link.scheduler, self._schedule_timer)
        self._poll_policy = PollPolicy(self._escalator.get_slack_ns)
        self._listener = ClientListener(
            context, socket_path, NativeApi(self).handle_frames, self._process_batch, self._poll_policy, get_time_ns
        )
        self._queued_rows: list[DecisionRow] = []
        self._timer: asyncio.TimerHandle | None = None
        self._timer_ns = math.inf
        self._batch_at_ns = -math.inf
        self._is_draining = False
        with np.errstate(invalid="ignore"):  # Entering it for each batch would add 1.4% to the tower's CPU time.
            self._run_without_warnings = contextvars.copy_context().run

    async def run(self) -> None:
        monitor = asyncio.create_task(self._monitor_model())
        try:
            await self._listener.run()
        finally:
            monitor.cancel()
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
        served_model = await load_tower_model(manifest, model)
        health = await asyncio.to_thread(ModelHealth, served_model)

        def activate_generation() -> None:
            if not self._is_draining:
                self.active, self._health = served_model, health
            self.replay.start_replay(served_model)
            self._context.metrics.update(
                generation=manifest.number, generation_decisions=0, generation_low_confidence=0
            )

        return activate_generation

    def get_unready_reason(self, decision_type: int | None = None) -> str | None:
        """Return why the tower cannot answer rows of `decision_type`, or of some type if that is None."""
        if self.active is None:
            return ErrorCode.NOT_READY.format_message(0)
        if len(self._queued_rows) >= MAX_QUEUED_ROWS:
            return ErrorCode.OVERLOADED.format_message(0)
        failures = self._health.describe_failures(self._get_time_ns())
        return next((text for key, text in failures.items() if decision_type in (None, key)), None)

    async def request_decisions(self, decision_types: ArrayLike, features: Floats, age_ns: int = 0) -> Records:
        """Return one decision record per row of `features`, in order, for a request that was issued `age_ns` ago."""
        dtype = get_decision_dtype(self.active.gate.class_count if self.active else 0)

        def join_records(local_records: list[bytes], records: list[bytes]) -> Records:
            return np.frombuffer(b"".join([record.ljust(dtype.itemsize, b"\0") for record in records]), dtype)

        type_list = np.broadcast_to(decision_types, len(features)).tolist()
        return await self.build_response(type_list, features, age_ns, join_records)

    async def build_response(
        self,
        decision_types: list[int],
        features: Floats,
        age_ns: int,
        encode: Callable[[list[bytes], list[bytes]], ResultT],
        send: Callable[[ResultT], None] | None = None,
    ) -> ResultT:
        """Return `encode` of the local and the final records of one generation. The labels are true after encoding."""
        issued_ns = self._get_time_ns() - age_ns
        call, finished = PendingCall(range(len(features)), issued_ns), asyncio.Event()

        def store_records(width: int, payload: bytes) -> None:
            for record in split_records(width, payload):
                call.add_record(*record)
            if call.return_at_ns == -math.inf:
                finished.set()

        if len(features):
            pack, rows = get_request_struct(features.shape[1]).pack, enumerate(decision_types)
            requests = [pack(index, issued_ns, item, features[index].tobytes()) for index, item in rows]
            self.queue_requests(features.shape[1], b"".join(requests), store_records, issued_ns)
            self._schedule_timer()
            await finished.wait()
        return call.build_result(partial(encode, call.list_local_records()), self._get_time_ns, send)

    def add_outcomes(self, rows: LabelledRows) -> None:
        """Pass `rows`, which have the active generation's schema, on for training, or raise InputError."""
        if len(rows):
            self._on_outcomes(rows)

    def queue_requests(self, feature_count: int, payload: bytes, sink: DecisionSink, arrival_ns: int) -> None:
        layout = get_request_struct(feature_count)
        model, queued_rows = self.active, self._queued_rows
        if model is None:
            code = ErrorCode.NOT_READY
        elif feature_count != model.feature_count:
            code = ErrorCode.WRONG_FEATURE_COUNT
        elif len(queued_rows) >= MAX_QUEUED_ROWS:
            code = ErrorCode.OVERLOADED
        else:
            for request_id, issued_ns, decision_type, features in layout.iter_unpack(payload):
                issued_ns = issued_ns if 0 < issued_ns < arrival_ns else arrival_ns
                queued_rows.append(DecisionRow(sink, model, request_id, issued_ns, decision_type, features))
            return
        self.reject_requests(sink, [request[0] for request in layout.iter_unpack(payload)], code)

    def reject_requests(self, sink: DecisionSink, request_ids: list[int], code: ErrorCode) -> None:
        self.count_errors(code, len(request_ids))
        feature_count = self.active.feature_count if self.active else 0
        for start in range(0, len(request_ids), MAX_QUEUED_ROWS):
            deliver_errors(sink, request_ids[start : start + MAX_QUEUED_ROWS], code, feature_count)

    def count_errors(self, code: ErrorCode, count: int = 1) -> None:
        self._context.metrics[f"client_errors_total:{code.name.lower()}"] += count

    async def _monitor_model(self) -> None:
        while True:
            if self.active and (failures := self._health.describe_failures(self._get_time_ns())):
                self._context.conditions["model_failing"] = "; ".join(failures.values())
            else:
                self._context.conditions.pop("model_failing", None)
            await asyncio.sleep(_CONDITION_INTERVAL_S)

    def _process_batch(self) -> None:
        uncertain_rows = []
        if rows := self._queued_rows[:_MAX_BATCH_ROWS]:
            model = rows[0].model
            if rows[-1].model is not model:
                rows = list(itertools.takewhile(lambda row: row.model is model, rows))
            del self._queued_rows[: len(rows)]
            is_concurrent = not self._queued_rows and rows[0].sink != rows[-1].sink
            delay_ns = _BATCH_DELAY_SHARE * self._poll_policy.get_interval_ns()
            self._batch_at_ns = self._get_time_ns() + delay_ns if is_concurrent else -math.inf
            uncertain_rows = self._decide_rows(model, rows)
        if self._escalator.get_next_timer_ns() <= self._get_time_ns():
            self._link.receive_datagrams()  # A response that arrived during the model call must not be hedged.
        if uncertain_rows:
            self._escalator.add_rows(uncertain_rows)
        self._escalator.handle_timers(self._get_time_ns())
        self._schedule_timer()

    def _decide_rows(self, model: ServedModel, rows: list[DecisionRow]) -> list[DecisionRow]:
        """Answer the confident rows, and return those that must be escalated."""
        type_bytes = bytes([row.decision_type for row in rows])
        if not model.class_counts.keys() >= set(type_bytes):
            return self._reject_unknown_types(model, rows)
        features: Floats = np.ndarray(
            (len(rows), model.feature_count), np.float32, b"".join([row.features for row in rows])
        )
        start_ns = self._get_time_ns()
        logits = model.compute_logits(features)
        self._poll_policy.record_model_call(self._get_time_ns() - start_ns)
        answers = self._run_without_warnings(model.gate.answer_rows, logits, type_bytes, features)
        confident_rows, uncertain_rows = [], []
        for row, answer in zip(rows, answers, strict=True):
            row.probabilities, row.confidence, row.action, is_low = answer
            if is_low:
                uncertain_rows.append(row)
            elif math.isnan(row.confidence):
                self._reject_failed_row(row)
            else:
                confident_rows.append(row)
        self._deliver_local_answers(model, confident_rows, uncertain_rows)
        metrics, decision_count = self._context.metrics, len(confident_rows) + len(uncertain_rows)
        metrics["decisions_total"] += decision_count
        metrics["low_confidence_total"] += len(uncertain_rows)
        if model is self.active:
            self._health.record_successes(confident_rows + uncertain_rows)
            self.replay.recent_rows.extend(rows)
            metrics["generation_decisions"] += decision_count
            metrics["generation_low_confidence"] += len(uncertain_rows)
        return uncertain_rows

    def _reject_unknown_types(self, model: ServedModel, rows: list[DecisionRow]) -> list[DecisionRow]:
        """Return `_decide_rows` of the remaining rows."""
        known_rows = []
        for row in rows:
            if row.decision_type in model.class_counts:
                known_rows.append(row)
            else:
                self.reject_requests(row.sink, [row.request_id], ErrorCode.UNKNOWN_DECISION_TYPE)
        return self._decide_rows(model, known_rows) if known_rows else []

    def _reject_failed_row(self, row: DecisionRow) -> None:
        self.reject_requests(row.sink, [row.request_id], ErrorCode.NON_FINITE)
        if row.model is self.active and np.abs(np.frombuffer(row.features, np.float32)).max() <= MAX_FEATURE_MAGNITUDE:
            self._context.metrics["model_failures_total"] += 1
            self._health.record_failure(row.decision_type, self._get_time_ns())

    def _deliver_local_answers(
        self, model: ServedModel, confident_rows: list[DecisionRow], uncertain_rows: list[DecisionRow]
    ) -> None:
        """The clock is read just before the write, because a stall after that makes a `LOCAL` answer late."""
        late_ns = self._get_time_ns() - LOCAL_DEADLINE_NS
        local_rows: list[DecisionRow] = []
        late_rows: list[DecisionRow] = []
        for row in confident_rows:
            is_late = row.issued_ns - DELIVERY_MARGIN_NS < late_ns
            (late_rows if is_late else local_rows).append(row)
        deliver_local_answers(model, local_rows, uncertain_rows)
        if late_rows:
            self._escalator.deliver_fallbacks(late_rows, FallbackReason.LOCAL_DEADLINE)

    def _handle_timer(self) -> None:
        self._timer, self._timer_ns = None, math.inf
        self._process_batch()

    def _schedule_timer(self) -> None:
        timer_ns = min(self._batch_at_ns if self._queued_rows else math.inf, self._escalator.get_next_timer_ns())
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
