"""Answers the rows that the tower model has no time for. This module performs no I/O."""

from collections import defaultdict
from collections.abc import Callable

from cellcascade.protocol.client import ErrorCode
from cellcascade.telemetry.escalations import EscalationAccount, MissCause
from cellcascade.tower.decisions.request_queue import Chunk
from cellcascade.tower.row import DecisionSink

_SHARE_WINDOW_ROWS = 1000


class Shedder:
    """A shed row that would have escalated is a miss. Their number follows from the share among the computed rows."""

    def __init__(
        self,
        metrics: defaultdict[str, float],
        account: EscalationAccount,
        reject_requests: Callable[[DecisionSink, list[int], ErrorCode], None],
    ) -> None:
        self._metrics = metrics
        self._account = account
        self._reject_requests = reject_requests
        self._computed_count = self._uncertain_count = 0.0
        """Of about the last _SHARE_WINDOW_ROWS rows of the tower model."""
        self._miss_remainder = 0.0

    def record_batch(self, row_count: int, uncertain_count: int) -> None:
        decay = 1 - row_count / _SHARE_WINDOW_ROWS
        self._computed_count = decay * self._computed_count + row_count
        self._uncertain_count = decay * self._uncertain_count + uncertain_count

    def shed_rows(self, chunks: list[Chunk]) -> None:
        row_count = sum(len(chunk[3]) for chunk in chunks)
        for _, sink, _, requests in chunks:
            self._reject_requests(sink, [request[0] for request in requests], ErrorCode.OVERLOADED)
        self._miss_remainder += row_count * self._uncertain_count / max(self._computed_count, 1)
        miss_count, self._miss_remainder = divmod(self._miss_remainder, 1)
        self._account.record_miss(MissCause.TOWER_STALL, int(miss_count))
        self._metrics["shed_rows_total"] += row_count
