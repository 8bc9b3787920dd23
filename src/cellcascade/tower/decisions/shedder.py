"""Answers the rows that the tower model has no time for. This module performs no I/O."""

from collections import defaultdict
from collections.abc import Callable
from itertools import groupby
from operator import itemgetter

import numpy as np

from cellcascade.model.format.rows import MAX_FEATURE_MAGNITUDE, has_bounded_norm
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.protocol.client import DecisionFlag, ErrorCode, FallbackReason, Source, get_decision_dtype
from cellcascade.telemetry.actions import ACTION_KEYS
from cellcascade.telemetry.escalations import EscalationAccount, MissCause
from cellcascade.tower.decisions.history import DecisionHistory
from cellcascade.tower.decisions.request_queue import Chunk, Request, count_rows
from cellcascade.tower.row import DecisionSink

_SHARE_WINDOW_ROWS = 1000
_LABEL = {
    "source": int(Source.LOCAL_FALLBACK),
    "reason": int(FallbackReason.LOCAL_DEADLINE),  # A client of release 0.4 fails on a reason that it does not know.
    "flags": int(DecisionFlag.FALLBACK_MODEL),
}


class Shedder:
    """A shed row that would have escalated is a miss. Their number follows from the share among the computed rows."""

    def __init__(
        self,
        metrics: defaultdict[str, float],
        history: DecisionHistory,
        account: EscalationAccount,
        reject_requests: Callable[[DecisionSink, list[int], ErrorCode], None],
    ) -> None:
        self._metrics = metrics
        self._history = history
        self._account = account
        self._reject_requests = reject_requests
        self._computed_count = self._uncertain_count = 0.0
        """Of about the last _SHARE_WINDOW_ROWS rows of the tower model."""
        self._miss_remainder = 0.0

    def record_batch(self, row_count: int, uncertain_count: int) -> None:
        decay = 1 - row_count / _SHARE_WINDOW_ROWS
        self._computed_count = decay * self._computed_count + row_count
        self._uncertain_count = decay * self._uncertain_count + uncertain_count

    def get_uncertain_share(self) -> float:
        return self._uncertain_count / (self._computed_count if self._computed_count > 1.0 else 1.0)

    def shed_rows(self, chunks: list[Chunk], active: ServedModel | None) -> None:
        """Give each row the answer of its generation's fallback model, or else an error."""
        metrics = self._metrics
        for model, group in groupby(chunks, itemgetter(0)):
            row_count = count_rows(model_chunks := list(group))
            decision_count = self._answer_chunks(model, model_chunks)
            self._miss_remainder += row_count * self.get_uncertain_share()
            miss_count, self._miss_remainder = divmod(self._miss_remainder, 1)
            self._account.record_miss(MissCause.TOWER_STALL, int(miss_count))
            metrics["shed_rows_total"] += row_count
            metrics["fallbacks_total:local_deadline"] += decision_count
            metrics["decisions_total"] += decision_count
            uncertain_count = miss_count * decision_count // max(row_count, 1)  # Errors are not decisions.
            metrics["low_confidence_total"] += uncertain_count
            if model is active:
                metrics["generation_decisions"] += decision_count
                metrics["generation_low_confidence"] += uncertain_count

    def _answer_chunks(self, model: ServedModel, chunks: list[Chunk]) -> int:
        """Return the number of decisions."""
        if not (requests := [request for chunk in chunks for request in chunk[3]]):
            return 0
        request_ids, _, decision_types, rows = zip(*requests, strict=True)
        features = np.frombuffer(b"".join(rows), np.float32).reshape(len(rows), -1)
        if not (model.fallback.decision_types.issuperset(decision_types) and has_bounded_norm(features)):
            for chunk in chunks:
                self._reject_unanswerable_rows(chunk)
            if count_rows(chunks) < len(requests):
                return self._answer_chunks(model, chunks)
        types, width = np.frombuffer(bytes(decision_types), np.uint8), model.gate.class_count
        records = np.zeros(len(rows), get_decision_dtype(width))
        records["probabilities"], records["tower_confidence"], actions = model.fallback.answer_rows(types, features)
        records["request_id"], records["generation"], records["action"] = request_ids, model.generation, actions
        records["class_count"] = list(map(model.class_counts.__getitem__, decision_types))
        for name, value in _LABEL.items():
            records[name] = value
        payload, start = records.tobytes(), 0
        for sink, group in groupby(chunks, itemgetter(1)):
            if part := payload[start : (start := start + count_rows(group) * records.itemsize)]:
                sink(width, part)
        self._history.add_answers(model, payload, types.tobytes(), features.tobytes())
        for index, count in enumerate(np.bincount(actions * len(ACTION_KEYS) + types).tolist()):
            if count:
                action, decision_type = divmod(index, len(ACTION_KEYS))
                self._metrics[ACTION_KEYS[decision_type][action]] += count
        return len(rows)

    def _reject_unanswerable_rows(self, chunk: Chunk) -> None:
        model, sink, _, requests = chunk
        requests_by_code = defaultdict[ErrorCode, list[Request]](list)
        for request in requests:
            if request[2] not in model.fallback.decision_types:
                code = ErrorCode.OVERLOADED if request[2] in model.class_counts else ErrorCode.UNKNOWN_DECISION_TYPE
            elif np.abs(np.frombuffer(request[3], np.float32)).max() <= MAX_FEATURE_MAGNITUDE:
                code = ErrorCode.NONE
            else:
                code = ErrorCode.NON_FINITE
            requests_by_code[code].append(request)
        requests[:] = requests_by_code.pop(ErrorCode.NONE, [])
        for code, rejected in requests_by_code.items():
            self._reject_requests(sink, [request[0] for request in rejected], code)
