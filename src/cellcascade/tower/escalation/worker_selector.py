"""Chooses the hub worker for each escalation from observed latency. This module performs no I/O."""

import math
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass

from cellcascade.node.context import NodeContext

_REFRESH_INTERVAL_NS = 100_000_000
_PROBE_INTERVAL_NS = 200_000_000
_SILENT_PROBE_INTERVAL_NS = 30_000_000
_MIN_SILENCE_NS = 300_000_000
_MIN_SILENT_REQUEST_COUNT = 6
_SILENCE_MEMORY_NS = 1_000_000_000
_OVERLOAD_MEMORY_NS = 200_000_000
_ESTIMATE_LIFETIME_NS = 500_000_000
_LATENCY_TOLERANCE_NS = 5_000_000
"""Workers within this much of the best share the load evenly, so that towers do not converge on one worker."""
_OVERLOAD_PENALTY_NS = 10_000_000
_FAILURE_PENALTY_NS = 100_000_000
_SPILLOVER_TOLERANCE_NS = 25_000_000
"""Rows that exceed one worker's rate limit may go to any worker within this much of the best."""
_MAX_CREDIT_NS = 1_000_000_000
"""The depth of a worker's token bucket, as time at its rate limit. It absorbs the bursts of a tower below the limit."""
_CREDIT_RESERVE_NS = 200_000_000
"""The credit that a batch at the confidence threshold needs. A less confident one needs proportionally less."""


@dataclass(slots=True, eq=False)
class HubWorker:
    machine_id: str
    index: int
    latency_ns: float
    deviation_ns: float = 1e6
    sampled_at_ns: int = 0
    probed_at_ns: int = 0
    overloaded_until_ns: int = 0
    rate_limit: int = 0
    """The rows per second that the latest response allowed, or 0 for no limit."""
    credit_start_ns: int = 0
    """The credit is the time since then. Each row sent under a rate limit advances it."""
    has_failed: bool = False
    """The latest request was refused or not answered in the expected time."""

    def is_overloaded(self, now_ns: int) -> bool:
        return now_ns < self.overloaded_until_ns

    def spend_credit(self, row_count: int, now_ns: int) -> None:
        """The credit may become negative, so that a batch is not split: a datagram costs the worker time too."""
        start_ns = max(self.credit_start_ns, now_ns - _MAX_CREDIT_NS) + row_count * 10**9 // self.rate_limit
        self.credit_start_ns = min(start_ns, now_ns + _CREDIT_RESERVE_NS)

    def set_rate_limit(self, rate_limit: int, now_ns: int) -> None:
        if not self.rate_limit:  # A full bucket at every tower would prolong the overload.
            self.credit_start_ns = now_ns - _CREDIT_RESERVE_NS
        self.rate_limit = rate_limit


class WorkerSelector:
    """Rows go to the preferred workers. The others get only probes, until those show that they have recovered."""

    def __init__(self, context: NodeContext, list_live_machines: Callable[[], Sequence[str]]) -> None:
        self._context = context
        self._list_live_machines = list_live_machines
        self._workers: dict[tuple[str, int], HubWorker] = {}
        self._preferred: list[HubWorker] = []
        self._spillover: list[HubWorker] = []
        self._failed_machine_ids: set[str] = set()
        self._refresh_at_ns = 0
        self._probe_at_ns = 0
        self._unanswered_count = 0
        """Requests since the latest response from any worker."""
        self._first_unanswered_ns = self._last_unanswered_ns = 0

    def is_hub_silent(self, now_ns: int) -> bool:
        """Return whether recent requests show that no machine is reachable."""
        return (
            self._unanswered_count >= _MIN_SILENT_REQUEST_COUNT
            and self._last_unanswered_ns - self._first_unanswered_ns >= _MIN_SILENCE_NS
            and now_ns - self._last_unanswered_ns < _SILENCE_MEMORY_NS
        )

    def select_worker(self, now_ns: int) -> HubWorker | None:
        """Return the worker for a first attempt, or None if the tower has no session."""
        if now_ns >= self._refresh_at_ns or not self._preferred:
            self._refresh_workers(now_ns)
        return self._context.random.choice(self._preferred) if self._preferred else None

    def select_worker_with_credit(self, relative_confidence: float, now_ns: int) -> HubWorker | None:
        """Return a worker whose rate limit admits a batch with `relative_confidence` (0 to 1), or None."""
        latest_start_ns = now_ns - _CREDIT_RESERVE_NS * relative_confidence
        workers = [
            worker for worker in self._spillover if not worker.rate_limit or worker.credit_start_ns <= latest_start_ns
        ]
        return self._context.random.choice(workers) if workers else None

    def select_alternative(self, previous: HubWorker, now_ns: int) -> HubWorker | None:
        """Return a worker on another machine than `previous` that is not shedding rows, or None.

        If `previous` is shedding, failed machines are excluded: they would turn each refusal into a timeout.
        """
        excluded_ids = {previous.machine_id}
        if previous.is_overloaded(now_ns):
            excluded_ids |= self._failed_machine_ids
        workers = [
            worker
            for worker in self._workers.values()
            if worker.machine_id not in excluded_ids and not worker.is_overloaded(now_ns)
        ]
        return self._context.random.choice(self._filter_fastest(workers, now_ns)) if workers else None

    def select_probe_target(self, now_ns: int) -> HubWorker | None:
        """Return a worker that gets no rows, if a probe is due."""
        if now_ns < self._probe_at_ns:
            return None
        is_silent = self.is_hub_silent(now_ns)
        self._probe_at_ns = now_ns + (_SILENT_PROBE_INTERVAL_NS if is_silent else _PROBE_INTERVAL_NS)
        avoided = [worker for worker in self._workers.values() if is_silent or worker not in self._preferred]
        if not avoided:
            return None
        worker = min(avoided, key=lambda worker: worker.probed_at_ns)
        worker.probed_at_ns = now_ns
        return worker

    def record_request(self, now_ns: int) -> None:
        if self._unanswered_count == 0:
            self._first_unanswered_ns = now_ns
        self._unanswered_count += 1
        self._last_unanswered_ns = now_ns

    def record_response(self, worker: HubWorker, latency_ns: int, is_overloaded: bool, now_ns: int) -> None:
        """Update the estimator of RFC 6298, with a gain that grows with the age of the previous sample."""
        gain = min(max((now_ns - worker.sampled_at_ns) / _ESTIMATE_LIFETIME_NS, 0.125), 0.75)
        error_ns = latency_ns - worker.latency_ns
        worker.deviation_ns += (abs(error_ns) - worker.deviation_ns) / 4
        worker.latency_ns += gain * error_ns
        worker.sampled_at_ns = now_ns
        if worker.has_failed or worker.machine_id in self._failed_machine_ids:
            worker.has_failed = False
            self._failed_machine_ids.discard(worker.machine_id)
            self._refresh_at_ns = 0
        self._unanswered_count = 0
        if is_overloaded:
            worker.overloaded_until_ns = now_ns + _OVERLOAD_MEMORY_NS

    def record_failure(self, worker: HubWorker) -> None:
        """Avoid `worker` until it answers, and the other workers of its machine until any of them does."""
        worker.has_failed = True
        self._failed_machine_ids.add(worker.machine_id)
        self._refresh_at_ns = 0

    def _refresh_workers(self, now_ns: int) -> None:
        fleet = self._context.fleet
        tower = fleet.towers_by_id.get(self._context.node_id)
        initial_latency_ns = ((tower.round_trip_ms if tower else 0) + fleet.cascade.hub_poll_ms) * 1e6
        self._workers = {
            (machine_id, index): self._workers.get((machine_id, index))
            or HubWorker(machine_id, index, initial_latency_ns)
            for machine_id in self._list_live_machines()
            if machine_id in fleet.machines_by_id
            for index in range(fleet.machines_by_id[machine_id].worker_count)
        }
        self._preferred = self._filter_fastest(self._workers.values(), now_ns)
        self._spillover = self._filter_fastest(self._workers.values(), now_ns, _SPILLOVER_TOLERANCE_NS)
        self._refresh_at_ns = now_ns + _REFRESH_INTERVAL_NS

    def _filter_fastest(
        self, workers: Collection[HubWorker], now_ns: int, tolerance_ns: float = _LATENCY_TOLERANCE_NS
    ) -> list[HubWorker]:
        costs_ns = [self._compute_cost_ns(worker, now_ns) for worker in workers]
        if not self._context.fleet.cascade.latency_aware_routing:
            tolerance_ns = math.inf
        limit_ns = min(costs_ns, default=0) + tolerance_ns
        return [worker for worker, cost_ns in zip(workers, costs_ns, strict=True) if cost_ns <= limit_ns]

    def _compute_cost_ns(self, worker: HubWorker, now_ns: int) -> float:
        cost_ns = worker.latency_ns + _OVERLOAD_PENALTY_NS * worker.is_overloaded(now_ns)
        if not worker.has_failed and worker.machine_id not in self._failed_machine_ids:
            return cost_ns
        # When every worker has failed, one that is merely late must rank before one that is dead.
        is_silent = now_ns - worker.sampled_at_ns > _SILENCE_MEMORY_NS
        return cost_ns + _FAILURE_PENALTY_NS * (1 + is_silent)
