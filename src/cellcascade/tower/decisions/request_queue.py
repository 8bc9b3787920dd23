"""Divides the tower model's time between callers. This module performs no I/O."""

from collections import deque

from cellcascade.model.serving.served_model import ServedModel
from cellcascade.tower.row import DecisionSink

_MAX_BATCH_ROWS = 128
"""Rows per model call. Between two calls, the event loop handles new requests, hub responses and deadlines."""
_MIN_BATCH_ROWS = 32
"""A model that needs larger batches to keep up with 2,000 rows/s cannot meet the local deadline at that rate."""
_TARGET_CALL_TIME_S = 0.005
"""A new row waits for the call in progress, and then for its own."""

Request = tuple[int, int, int, bytes]
"""The ID, the issue time, the decision type and the features of a row."""
Arrival = tuple[int, int]
"""The earliest time at which rows can have arrived, and the time at which the tower read them."""
Chunk = tuple[ServedModel, DecisionSink, Arrival, list[Request]]
"""Rows of one client, with the generation that was active at their arrival time."""


class RequestQueue:
    """Serves the callers in turn, and the rows of each caller in order."""

    def __init__(self) -> None:
        self._chunks_by_caller: dict[DecisionSink, deque[Chunk]] = {}
        """In the order of their turns."""
        self._interrupted_caller: DecisionSink | None = None
        """The last batch ended within its rows."""
        self._timed_model: ServedModel | None = None
        self._batch_row_limit = _MIN_BATCH_ROWS
        """For `_timed_model`."""

    def add_chunk(self, chunk: Chunk) -> None:
        self._chunks_by_caller.setdefault(chunk[1], deque()).append(chunk)

    def has_backlog(self, sink: DecisionSink) -> bool:
        """Return whether the caller's queued rows fill the largest batch."""
        chunks = self._chunks_by_caller.get(sink)
        return chunks is not None and sum(len(chunk[3]) for chunk in chunks) >= _MAX_BATCH_ROWS

    def take_batch(self) -> list[Chunk]:
        """Remove and return the rows of the next model call, which have one generation."""
        callers = self._chunks_by_caller
        if self._interrupted_caller is not None:  # It follows the callers that arrived during its call.
            callers[self._interrupted_caller] = callers.pop(self._interrupted_caller)
            self._interrupted_caller = None
        if (model := next(iter(callers.values()))[0][0]) is not self._timed_model:
            self._timed_model, self._batch_row_limit = model, _MIN_BATCH_ROWS
        batch: list[Chunk] = []
        free_row_count = self._batch_row_limit
        while callers and free_row_count:
            sink, chunks = next(iter(callers.items()))
            model, _, arrival, requests = chunks[0]
            if batch and (model is not batch[0][0] or len(requests) > free_row_count):
                break
            if len(requests) > free_row_count:
                batch.append((model, sink, arrival, requests[:free_row_count]))
                del requests[:free_row_count]
            else:
                batch.append(chunks.popleft())
            free_row_count -= len(batch[-1][3])
            if not chunks:
                del callers[sink]
        if batch[-1][1] in callers:
            self._interrupted_caller = batch[-1][1]
        return batch

    def record_call(self, row_count: int, call_time_s: float) -> None:
        """Size the next batches so that a model call takes about _TARGET_CALL_TIME_S."""
        target_row_count = int(min(row_count * _TARGET_CALL_TIME_S / max(call_time_s, 1e-9), _MAX_BATCH_ROWS))
        # The fixed cost dominates a small call, so it can only show that larger batches are fast enough.
        floor = _MIN_BATCH_ROWS if row_count >= _MIN_BATCH_ROWS else self._batch_row_limit
        self._batch_row_limit = max(target_row_count, floor)
