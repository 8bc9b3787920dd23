"""Chooses the hub worker for each escalation from observed delay, and detects failures. This module performs no I/O."""

import math
from collections import deque
from collections.abc import Collection
from dataclasses import dataclass, field

from cellcascade.link.datagram.link_scheduler import LinkScheduler
from cellcascade.link.datagram.tower_session import MachineState
from cellcascade.node.context import NodeContext
from cellcascade.protocol.client import FallbackReason

_REFRESH_INTERVAL_S = 0.1
_PROBE_INTERVAL_S = 0.2
_UNREACHABLE_PROBE_INTERVAL_S = 0.03
_UNREACHABLE_TIMEOUT_S = 0.3
_UNREACHABLE_REQUEST_COUNT = 6
_ESTIMATE_LIFETIME_S = 1.0
_OVERLOAD_MEMORY_S = 0.2
_MIN_TIMEOUT_S = 0.004
_DELAY_TOLERANCE_S = 0.005
"""Workers within this much of the best share the load evenly, so that towers do not converge on one worker."""
_OVERLOAD_PENALTY_S = 0.01
_FAILURE_PENALTY_S = 0.1
_REBALANCE_PROBABILITY = 0.2
_SPILLOVER_TOLERANCE_S = 0.025
"""Rows that exceed one worker's rate limit may go to any worker within this much of the best."""
_MAX_CREDIT_S = 1.0
"""The depth of a worker's token bucket, as time at its rate limit. It absorbs the bursts of a tower below the limit."""
_CREDIT_RESERVE_S = 0.2
"""The credit that a batch at the confidence threshold needs. A less confident one needs proportionally less."""


@dataclass(slots=True, eq=False)
class HubWorker:
    machine: MachineState
    index: int
    delay_s: float = 0.003
    """How much later its responses arrive than the link model's earliest time, smoothed as in RFC 6298."""
    deviation_s: float = 0.001
    sampled_s: float = -math.inf
    probed_s: float = -math.inf
    overload_end_s: float = -math.inf
    unanswered: deque[tuple[float, float]] = field(default_factory=lambda: deque(maxlen=256))
    """The send time and the overdue time of each request after the latest one that it answered."""
    lacks_generation: bool = False
    rate_limit: int = 0
    """The rows per second that the latest response allowed, or 0 for no limit."""
    credit_start_s: float = 0.0
    """The credit is the time since then. Each row sent under a rate limit advances it."""

    def get_margin_s(self) -> float:
        return self.delay_s + 3 * self.deviation_s

    def get_timeout_s(self) -> float:
        return self.delay_s + max(4 * self.deviation_s, _MIN_TIMEOUT_S)

    def is_overloaded(self, now_s: float) -> bool:
        return now_s < self.overload_end_s

    def has_failed(self, now_s: float, overdue_count: int = 2) -> bool:
        """One overdue request is more likely to be packet loss than a failure."""
        if self.lacks_generation or not self.machine.is_live():
            return True
        return len(self.unanswered) >= overdue_count and self.unanswered[overdue_count - 1][1] <= now_s

    def spend_credit(self, row_count: int, now_s: float) -> None:
        """The credit may become negative, so that a batch is not split: a datagram costs the worker time too."""
        start_s = max(self.credit_start_s, now_s - _MAX_CREDIT_S) + row_count / self.rate_limit
        self.credit_start_s = min(start_s, now_s + _CREDIT_RESERVE_S)


class WorkerSelector:
    """Rows go to the preferred workers. The others get only probes, until those show that they have recovered.

    If a retry would be late, the first batch to a dead worker is lost. Such a tower therefore stays with one worker,
    and moves only to one that has just answered, so that a machine's death costs rows at a third of the towers.
    """

    def __init__(self, context: NodeContext, scheduler: LinkScheduler) -> None:
        self._context = context
        self._scheduler = scheduler
        self._workers: dict[tuple[MachineState, int], HubWorker] = {}
        self._current: HubWorker | None = None
        self._preferred: list[HubWorker] = []
        self._spillover: list[HubWorker] = []
        self._refresh_s = self._probe_s = -math.inf
        self._unanswered_count = 0
        """Requests since the latest response from any worker."""
        self._first_unanswered_s = self._last_unanswered_s = 0.0

    def is_hub_unreachable(self, now_s: float) -> bool:
        return (
            self._unanswered_count >= _UNREACHABLE_REQUEST_COUNT
            and self._last_unanswered_s - self._first_unanswered_s >= _UNREACHABLE_TIMEOUT_S
            and now_s - self._last_unanswered_s < _ESTIMATE_LIFETIME_S
        )

    def select_worker(self, now_s: float) -> HubWorker | None:
        """Return the worker for the next first attempt, or None if the tower has no session."""
        if now_s >= self._refresh_s or self._current is None or self._current.has_failed(now_s):
            self._refresh_workers(now_s)
        return self._current

    def select_worker_with_credit(self, relative_confidence: float, now_s: float) -> HubWorker | None:
        """Return a worker whose rate limit admits a batch with `relative_confidence` (0 to 1), or None."""
        latest_start_s = now_s - _CREDIT_RESERVE_S * relative_confidence
        workers = [
            worker for worker in self._spillover if not worker.rate_limit or worker.credit_start_s <= latest_start_s
        ]
        return self._context.random.choice(workers) if workers else None

    def select_alternative(self, previous: HubWorker, now_s: float) -> HubWorker | None:
        """Return a worker on another machine than `previous`, or None.

        A queue on the link makes every worker overdue, so retries stop before they lengthen it. Rows that one worker
        has shed do not go to another that sheds.
        """
        self._refresh_s = -math.inf
        workers = [
            worker
            for worker in self._workers.values()
            if not (worker.machine is previous.machine or worker.rate_limit or worker.has_failed(now_s))
            and not (worker.is_overloaded(now_s) and previous.is_overloaded(now_s))
        ]
        return self._context.random.choice(self._filter_fastest(workers, now_s)) if workers else None

    def select_probe_target(self, is_link_too_slow: bool, now_s: float) -> HubWorker | None:
        """Return a worker that gets no rows, if a probe is due."""
        if now_s < self._probe_s:
            return None
        is_unreachable = self.is_hub_unreachable(now_s)
        self._probe_s = now_s + (_UNREACHABLE_PROBE_INTERVAL_S if is_unreachable else _PROBE_INTERVAL_S)
        workers = list(self._workers.values())
        if not (is_unreachable or is_link_too_slow):
            stale_s = -math.inf if self._has_time_to_retry() else now_s - _ESTIMATE_LIFETIME_S
            workers = [worker for worker in workers if worker not in self._preferred or worker.sampled_s < stale_s]
        if not workers:
            return None
        worker = min(workers, key=lambda worker: worker.probed_s)
        worker.probed_s = now_s
        return worker

    def record_request(self, worker: HubWorker, row_count: int, overdue_s: float, now_s: float) -> None:
        worker.unanswered.append((now_s, overdue_s))
        if worker.rate_limit:
            worker.spend_credit(row_count, now_s)
        if self._unanswered_count == 0:
            self._first_unanswered_s = now_s
        self._unanswered_count += 1
        self._last_unanswered_s = now_s
        if self._preferred and self._has_time_to_retry():
            self._current = self._context.random.choice(self._preferred)

    def record_response(
        self, worker: HubWorker, reason: int, rate_limit: int, sent_s: float, delay_s: float, now_s: float
    ) -> None:
        """The estimator's gain grows with the age of the previous sample."""
        age_s = now_s - worker.sampled_s
        error_s = delay_s - worker.delay_s
        worker.deviation_s += (abs(error_s) - worker.deviation_s) / 8
        worker.delay_s += min(max(2 * age_s / _ESTIMATE_LIFETIME_S, 0.125), 0.75) * error_s
        worker.sampled_s = now_s
        while worker.unanswered and worker.unanswered[0][0] <= sent_s:
            worker.unanswered.popleft()
        self._unanswered_count = 0
        worker.lacks_generation = reason == FallbackReason.GENERATION_UNAVAILABLE
        if rate_limit or reason == FallbackReason.HUB_OVERLOADED:
            worker.overload_end_s = now_s + _OVERLOAD_MEMORY_S
        if not worker.rate_limit:  # A full bucket at every tower would prolong the overload.
            worker.credit_start_s = now_s - _CREDIT_RESERVE_S
        worker.rate_limit = rate_limit
        if worker not in self._preferred:
            self._refresh_s = -math.inf
        elif age_s > _ESTIMATE_LIFETIME_S and self._context.random.random() < _REBALANCE_PROBABILITY:
            self._current, self._refresh_s = worker, -math.inf

    def _has_time_to_retry(self) -> bool:
        model = self._scheduler.model
        timeout_s = self._current.get_timeout_s() if self._current else 0.0
        return self._scheduler.escalation_slack_s > model.min_round_trip_s + 2 * timeout_s

    def _refresh_workers(self, now_s: float) -> None:
        entries = self._context.fleet.machines_by_id
        self._workers = {
            (machine, index): self._workers.get((machine, index)) or HubWorker(machine, index)
            for machine in self._scheduler.list_live_machines()
            if machine.machine_id in entries
            for index in range(entries[machine.machine_id].worker_count)
        }
        self._preferred = self._filter_fastest(self._workers.values(), now_s)
        self._spillover = self._filter_fastest(self._workers.values(), now_s, _SPILLOVER_TOLERANCE_S)
        if self._current not in self._preferred:
            self._current = self._context.random.choice(self._preferred) if self._preferred else None
        self._refresh_s = now_s + _REFRESH_INTERVAL_S

    def _filter_fastest(
        self, workers: Collection[HubWorker], now_s: float, tolerance_s: float = _DELAY_TOLERANCE_S
    ) -> list[HubWorker]:
        """A worker also counts as failed if one on its machine has failed since its own latest response."""
        failed = [
            worker for worker in self._workers.values() if worker.has_failed(now_s, 1 + (worker is self._current))
        ]
        failure_times_s = {worker.machine: worker.unanswered[0][1] for worker in failed if worker.unanswered}
        costs_s = []
        for worker in workers:
            cost_s = worker.delay_s + _OVERLOAD_PENALTY_S * worker.is_overloaded(now_s)
            if worker in failed or worker.sampled_s < failure_times_s.get(worker.machine, -math.inf):
                # When every worker has failed, one that is merely late must rank before one that is dead.
                cost_s += _FAILURE_PENALTY_S * (1 + (now_s - worker.sampled_s > _ESTIMATE_LIFETIME_S))
            costs_s.append(cost_s)
        limit_s = min(costs_s, default=0) + tolerance_s
        return [worker for worker, cost_s in zip(workers, costs_s, strict=True) if cost_s <= limit_s]
