"""The calls of clients inside the tower's process, such as the HTTP API."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from itertools import repeat

import numpy as np

from cellcascade.model.spec import Floats
from cellcascade.protocol.client import DELIVERY_MARGIN_NS, ErrorCode
from cellcascade.protocol.labelling import PendingCall, ResultT, get_fallback_reason, label_record, split_records
from cellcascade.protocol.request_ids import allocate_request_ids
from cellcascade.tower.api.http_admission import HttpAdmission
from cellcascade.tower.decisions.decider import Decider
from cellcascade.tower.decisions.history import DecisionHistory
from cellcascade.tower.decisions.request_queue import Request

_ERROR_OFFSET = 16


class Call(PendingCall):
    def __init__(
        self,
        calls: "Calls",
        row_count: int,
        issued_ns: int,
        on_finished: Callable[["Call"], None],
        queued_ns: int | None,
    ) -> None:
        super().__init__(allocate_request_ids(row_count), issued_ns)
        self.on_finished = on_finished
        self.counted_records: dict[int, bytes] = {}
        """The records as the decision path has counted and logged them."""
        self._calls = calls
        self._queued_ns = queued_ns

    def store_records(self, width: int, payload: bytes) -> None:
        age_ns, counted_records = self._calls.get_time_ns() - self._issued_ns, self.counted_records
        was_unanswered = len(counted_records) < (row_count := len(self.request_ids))
        for request_id, is_provisional, record in split_records(width, payload):
            counted_records[request_id] = record
            # Unlike a native client, this caller need not label again, so it gets the larger margin.
            self.add_record(request_id, is_provisional, label_record(record, None, age_ns + DELIVERY_MARGIN_NS))
        if was_unanswered and len(counted_records) == row_count and self._queued_ns is not None:
            self._calls.admission.record_answer(row_count, age_ns + self._issued_ns - self._queued_ns)
        if self._final_count == row_count:
            self._calls.finish_call(self)


class Calls:
    def __init__(
        self,
        metrics: defaultdict[str, float],
        decider: Decider,
        history: DecisionHistory,
        request_step: Callable[[], None],
        get_time_ns: Callable[[], int],
    ) -> None:
        self.admission = HttpAdmission(metrics, get_time_ns)
        self.get_time_ns = get_time_ns
        self._metrics = metrics
        self._decider = decider
        self._history = history
        self._request_step = request_step
        self._finished_calls: list[Call] = []

    def start_call(
        self,
        decision_types: list[int],
        features: Floats,
        issued_ns: int,
        on_finished: Callable[[Call], None],
        queued_ns: int | None = None,
    ) -> None:
        """Queue at least one row. `on_finished` runs after the step that gives the last row its final record.

        The admission measures the tower's delay from `queued_ns`, and ignores the call if that is None.
        """
        (row_count, width), now_ns = features.shape, self.get_time_ns()
        self._history.open_calls.add(call := Call(self, row_count, issued_ns, on_finished, queued_ns))
        if row_count == 1:
            requests: list[Request] = [(call.request_ids[0], issued_ns, decision_types[0], features.tobytes())]
        else:
            rows = map(np.ndarray.tobytes, features)
            requests = list(zip(call.request_ids, repeat(issued_ns), decision_types, rows, strict=False))
        self._decider.queue_rows(width, requests, call.store_records, (now_ns, now_ns))
        self._request_step()

    def finish_call(self, call: Call) -> None:
        if not self._finished_calls:
            asyncio.get_running_loop().call_soon(self._report_finished_calls)
        self._finished_calls.append(call)

    def build_response(
        self,
        call: Call,
        encode: Callable[[list[bytes], list[bytes]], ResultT],
        send: Callable[[ResultT], None] | None = None,
    ) -> ResultT:
        """Return `encode` of the local and the final records. The labels are true after encoding."""
        local_records = sent_records = call.list_local_records()

        def encode_records(records: list[bytes]) -> ResultT:
            nonlocal sent_records
            sent_records = records
            return encode(local_records, records)

        try:
            result = call.build_result(encode_records, self.get_time_ns, send)
        except Exception:  # The caller gets no decision, and the log omits a record with any error.
            for record in call.counted_records.values():
                if not record[_ERROR_OFFSET]:
                    error = bytes([ErrorCode.NOT_READY])
                    self._history.replace_record(record[:_ERROR_OFFSET] + error + record[_ERROR_OFFSET + 1 :])
            raise
        for request_id, record in enumerate(sent_records, call.request_ids.start):
            if record != call.counted_records[request_id]:  # It became a fallback after it was counted.
                self._metrics[f"fallbacks_total:{get_fallback_reason(record).name.lower()}"] += 1
                self._history.replace_record(record)
        return result

    def _report_finished_calls(self) -> None:
        calls, self._finished_calls = self._finished_calls, []
        for call in calls:
            self._history.open_calls.remove(call)
            call.on_finished(call)
