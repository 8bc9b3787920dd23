"""Divides the tower model's time between callers, and selects the rows to shed. This module performs no I/O.

Invariant: before each model call, the queue holds no more rows than the model computes within the time limit
(journal/tower-overload.md). The limit is on work and not on age, so a model with spare capacity answers every row.
"""

from collections import Counter, deque
from collections.abc import Iterable, Iterator
from itertools import compress
from operator import not_

from cellcascade.model.serving.served_model import ServedModel
from cellcascade.tower.row import DecisionSink

_MAX_BATCH_ROWS = 128
"""Rows per model call. Between two calls, the event loop handles new requests, hub responses and deadlines."""
_MIN_BATCH_ROWS = 32
"""A model that needs larger batches to keep up with 2,000 rows/s cannot meet the local deadline at that rate."""
_TARGET_CALL_TIME_S = 0.005
"""A new row waits for the call in progress, and then for its own."""
_MAX_BURST_TIME_S = 0.035
"""The time limit at the start of a backlog. It falls to `max_standing_time_s` while the backlog lasts."""
_MAX_CALLER_ROWS = 4096

Request = tuple[int, int, int, bytes]
"""The ID, the issue time, the decision type and the features of a row."""
Arrival = tuple[int, int]
"""The earliest time at which rows can have arrived, and the time at which the tower read them."""
Chunk = tuple[ServedModel, DecisionSink, Arrival, list[Request]]
"""Rows of one client, with the generation that was active at their arrival time."""


class RequestQueue:
    """Serves the callers in turn, and the rows of each caller in order."""

    def __init__(self) -> None:
        self.row_count = 0
        self.max_standing_time_s = _MAX_BURST_TIME_S
        """The time limit during a sustained overload."""
        self._chunks_by_caller: dict[DecisionSink, deque[Chunk]] = {}
        """In the order of their turns."""
        self._interrupted_caller: DecisionSink | None = None
        """The last batch ended within its rows."""
        self._started_times_ns: dict[DecisionSink, int] = {}
        """The issue time of the last computed row of each caller that has more rows."""
        self._timed_model: ServedModel | None = None
        self._batch_row_limit = _MIN_BATCH_ROWS
        """For `_timed_model`."""
        self._is_model_cheap = False
        """Whether `_timed_model` has ever computed the largest batch within the target time."""
        self.step_times_s = deque([0.0, 0.0], maxlen=8)
        """The wall time of the last batches, with the work between them."""
        self._step_start_ns = self.step_end_ns = 0
        self._backlog_start_ns: int | None = None
        """None if the last batch emptied the queue without shedding."""
        self._has_shed = False

    def add_chunk(self, chunk: Chunk) -> None:
        self.row_count += len(chunk[3])
        self._chunks_by_caller.setdefault(chunk[1], deque()).append(chunk)

    def has_backlog(self, sink: DecisionSink) -> bool:
        """Return whether the caller's queued rows reach _MAX_CALLER_ROWS."""
        return self.row_count >= _MAX_CALLER_ROWS <= count_rows(self._chunks_by_caller.get(sink, ()))

    def exceeds_share(self, sink: DecisionSink, new_row_count: int, max_row_count: int) -> bool:
        """Return whether further rows would give the caller more than an equal share of `max_row_count`."""
        caller_count = len(self._chunks_by_caller) + (sink not in self._chunks_by_caller)
        return count_rows(self._chunks_by_caller.get(sink, ())) + new_row_count > max_row_count // caller_count

    def estimate_step_time_s(self) -> float:
        """Return the mean without the longest step, so that a CPU quota counts and a single stall does not."""
        return (sum(self.step_times_s) - max(self.step_times_s)) / (len(self.step_times_s) - 1)

    def start_step(self, now_ns: int) -> list[Chunk]:
        """Remove and return the oldest rows that exceed the time limit. At least one row remains."""
        callers, self._step_start_ns, self._has_shed = self._chunks_by_caller, now_ns, False
        if self.row_count <= self._batch_row_limit:
            return []
        oldest_ns = min(_get_chunk_time_ns(chunks[0]) for chunks in callers.values())
        if self._backlog_start_ns is None or oldest_ns >= self.step_end_ns:  # The model has been idle.
            self._backlog_start_ns = now_ns
        else:
            self._step_start_ns = self.step_end_ns
        limit_s = max(_MAX_BURST_TIME_S - (now_ns - self._backlog_start_ns) / 1e9, self.max_standing_time_s)
        step_count = max(limit_s / max(self.estimate_step_time_s(), 1e-9), 1)
        if (excess_count := self.row_count - (max_row_count := int(step_count * self._batch_row_limit))) <= 0:
            return []
        fair_count = max_row_count // len(callers)
        chunks = [chunk for chunks in callers.values() if count_rows(chunks) > fair_count for chunk in chunks]
        chunks.sort(key=_get_chunk_time_ns)
        if self._is_model_cheap and _get_chunk_time_ns(chunks[0]) == _get_issue_time_ns(
            chunks[-1][3][-1], chunks[-1][2]
        ):
            return []  # One large request. Its client needs longer for a row than this model, so it is late either way.
        if has_fallback := bool(chunks[0][0].fallback.decision_types):
            # One call of the fallback model costs as much as 20 rows of a cheap model, so it takes several steps' rows.
            excess_count += (max_row_count - self._batch_row_limit) // 2 if self._is_model_cheap else 0
        remove_rows = _remove_first_rows if has_fallback else self._remove_requests
        shed_chunks = [chunk for chunk in remove_rows(chunks, excess_count) if chunk[3]]
        for sink in {chunk[1] for chunk in shed_chunks}:
            callers[sink] = deque(chunk for chunk in callers[sink] if chunk[3])
            if not callers[sink]:
                self._remove_caller(sink)
        self.row_count -= count_rows(shed_chunks)
        self._has_shed = bool(shed_chunks)
        return shed_chunks

    def finish_step(self, now_ns: int) -> None:
        self.step_times_s.append((now_ns - self._step_start_ns) / 1e9)
        self.step_end_ns = now_ns
        if not (self.row_count or self._has_shed):
            self._backlog_start_ns = None

    def take_batch(self) -> list[Chunk]:
        """Remove and return the rows of the next model call, which have one generation."""
        callers = self._chunks_by_caller
        if self.row_count <= self._batch_row_limit and (batch := self._take_all_chunks()):
            return batch
        if self._interrupted_caller in callers:  # It follows the callers that arrived during its call.
            callers[self._interrupted_caller] = callers.pop(self._interrupted_caller)
        self._interrupted_caller = None
        if (model := next(iter(callers.values()))[0][0]) is not self._timed_model:
            self._timed_model, self._batch_row_limit, self._is_model_cheap = model, _MIN_BATCH_ROWS, False
        batch, free_row_count = [], self._batch_row_limit
        while callers and free_row_count:
            sink, chunks = next(iter(callers.items()))
            model, _, arrival, requests = chunks[0]
            if batch and model is not batch[0][0]:
                break
            if batch and len(requests) > free_row_count and sink != batch[0][1] and not self._has_shed:
                break  # A short call keeps the earlier callers' latency low, but a full one has the most throughput.
            if len(requests) > free_row_count:
                batch.append((model, sink, arrival, requests[:free_row_count]))
                del requests[:free_row_count]
            else:
                batch.append(chunks.popleft())
            free_row_count -= len(batch[-1][3])
            if not chunks:
                self._remove_caller(sink)
        _, sink, arrival, requests = batch[-1]
        if sink in callers:
            self._interrupted_caller, self._started_times_ns[sink] = sink, _get_issue_time_ns(requests[-1], arrival)
        self.row_count -= count_rows(batch)
        return batch

    def record_call(self, row_count: int, call_time_s: float) -> None:
        """Size the next batches so that a model call takes about _TARGET_CALL_TIME_S."""
        if row_count * _TARGET_CALL_TIME_S >= _MAX_BATCH_ROWS * call_time_s:
            self._batch_row_limit, self._is_model_cheap = _MAX_BATCH_ROWS, True
            return
        # The fixed cost dominates a small call, so it can only show that larger batches are fast enough.
        floor = _MIN_BATCH_ROWS if row_count >= _MIN_BATCH_ROWS else self._batch_row_limit
        self._batch_row_limit = max(int(row_count * _TARGET_CALL_TIME_S / call_time_s), floor)

    def _take_all_chunks(self) -> list[Chunk]:
        """Empty the queue, unless a caller has been interrupted or a row belongs to another model."""
        batch: list[Chunk] = []
        for chunks in self._chunks_by_caller.values():
            if self._started_times_ns or not chunks[0][0] is chunks[-1][0] is self._timed_model:
                return []
            batch += chunks
        self._chunks_by_caller.clear()
        self.row_count, self._interrupted_caller = 0, None
        return batch

    def _remove_caller(self, sink: DecisionSink) -> None:
        del self._chunks_by_caller[sink]
        self._started_times_ns.pop(sink, None)

    def _remove_requests(self, chunks: list[Chunk], max_row_count: int) -> Iterator[Chunk]:
        """Remove the first requests that have not been started and have at most `max_row_count` rows in total.

        A request is the rows of one caller with one issue time. One OVERLOADED row fails all of it for the client.
        """
        sizes = Counter((chunk[1], _get_issue_time_ns(row, chunk[2])) for chunk in chunks for row in chunk[3])
        shed_keys = set()
        for (sink, issued_ns), row_count in sizes.items():
            if row_count <= max_row_count and issued_ns != self._started_times_ns.get(sink):
                shed_keys.add((sink, issued_ns))
                max_row_count -= row_count
        for model, sink, arrival, requests in chunks:
            is_shed = [(sink, _get_issue_time_ns(row, arrival)) in shed_keys for row in requests]
            yield model, sink, arrival, list(compress(requests, is_shed))
            requests[:] = compress(requests, map(not_, is_shed))


def _remove_first_rows(chunks: list[Chunk], row_count: int) -> Iterator[Chunk]:
    for model, sink, arrival, requests in chunks:
        yield model, sink, arrival, (removed := requests[:row_count])
        del requests[:row_count]
        if not (row_count := row_count - len(removed)):
            return


def count_rows(chunks: Iterable[Chunk]) -> int:
    return sum([len(chunk[3]) for chunk in chunks])


def _get_issue_time_ns(request: Request, arrival: Arrival) -> int:
    return request[1] if 0 < request[1] <= arrival[1] else arrival[1]


def _get_chunk_time_ns(chunk: Chunk) -> int:
    return _get_issue_time_ns(chunk[3][0], chunk[2])
