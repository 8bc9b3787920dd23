"""Refuses the excess of small HTTP requests, whose handling costs more than any model (journal/tower-overload.md).

The fallback model cannot relieve such an overload, so the refusal precedes the decoding of the body.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable

_MAX_SMALL_REQUEST_ROWS = 32
_LATE_LATENCY_NS, _TARGET_LATENCY_NS = 55_000_000, 30_000_000
_STATE_DELAY_NS = 200_000_000
"""The limit starts after all answers have been late for this long, and ends after this long without a refusal."""
_IDLE_TIME_NS = 30_000_000
"""The limit also ends if no request has arrived or been answered for this long."""
_MIN_REQUEST_LIMIT = 8


class HttpAdmission:
    """Limits the requests that one iteration of the event loop admits. The limit follows their latency."""

    def __init__(self, metrics: defaultdict[str, float], get_time_ns: Callable[[], int]) -> None:
        self._metrics = metrics
        self._get_time_ns = get_time_ns
        self._request_limit = math.inf
        self._admitted_count = 0
        """In the current iteration."""
        self._late_since_ns: int | None = None
        self._answer_ns = self._request_ns = self._limit_end_ns = 0

    def admit_request(self, arrival_ns: int) -> bool:
        """`arrival_ns` is the time of the request's last byte."""
        if self._request_limit == math.inf:
            return True
        idle_ns = arrival_ns - max(self._request_ns, self._answer_ns)
        self._request_ns = now_ns = self._get_time_ns()
        if now_ns > self._limit_end_ns or idle_ns > _IDLE_TIME_NS:
            self._request_limit, self._late_since_ns = math.inf, None
        if self._admitted_count < self._request_limit:
            if not self._admitted_count:
                asyncio.get_running_loop().call_soon(self._finish_iteration)
            self._admitted_count += 1
            return True
        self._limit_end_ns = now_ns + _STATE_DELAY_NS
        self._metrics["client_errors_total:overloaded"] += 1
        self._metrics["shed_rows_total"] += 1
        return False

    def record_answer(self, row_count: int, latency_ns: int) -> None:
        """The tower has its own answer to each row of a request, `latency_ns` after its last byte arrived."""
        if row_count > _MAX_SMALL_REQUEST_ROWS:
            return
        now_ns, limit = self._get_time_ns(), self._request_limit
        was_idle = now_ns - latency_ns > self._answer_ns + latency_ns
        if latency_ns < _LATE_LATENCY_NS:
            self._late_since_ns = None
        elif was_idle or self._late_since_ns is None:
            self._late_since_ns = now_ns
        elif now_ns > self._late_since_ns + _STATE_DELAY_NS:
            limit, self._limit_end_ns = min(limit, _MIN_REQUEST_LIMIT), now_ns + _STATE_DELAY_NS
        self._answer_ns = now_ns
        if limit < math.inf:
            limit += max(1 - latency_ns / _TARGET_LATENCY_NS, 1 / limit) if latency_ns < _TARGET_LATENCY_NS else -1 / 4
            self._request_limit = max(limit, _MIN_REQUEST_LIMIT)

    def _finish_iteration(self) -> None:
        self._admitted_count = 0
