"""Rotates a tower's batches over the hub's workers, and detects their failures. This module performs no I/O.

Every worker gets a part of every tower's bursts, and no signal makes towers move together (journal/worker-rotation.md).
"""

import math
from collections import deque
from dataclasses import dataclass, field
from itertools import chain
from operator import attrgetter

from cellcascade.link.datagram.envelope import CALL_CHANNEL, FIRST_WORKER_CHANNEL
from cellcascade.link.datagram.flow import Exchange, Flow
from cellcascade.link.datagram.link_scheduler import LinkScheduler
from cellcascade.link.datagram.tower_session import MachineState, TowerSession
from cellcascade.model.serving.cost import HUB_CALL_S
from cellcascade.node.context import NodeContext
from cellcascade.protocol.escalation import NO_GUEST_ROWS, PROBE_INTERVAL_S, Advice

_FAILED_PROBE_INTERVAL_S = 0.15
_UNREACHABLE_TIMEOUT_S, _UNREACHABLE_REQUEST_COUNT = 0.3, 6
_SILENCE_TIMEOUT_S = 0.1
"""A slow or overloaded worker refuses a request by its deadline, so a longer silence is a stall or an outage."""
_CONTROL_ANSWER_INTERVAL_S = 1.5
_MIN_TIMEOUT_S = 0.002
_MAX_CREDIT_S = 1.0
"""The depth of a worker's token bucket, as time at its rate limit. It absorbs the bursts of a tower below the limit."""
_CREDIT_RESERVE_S = 0.2
"""The credit that a batch at the confidence threshold needs. A less confident one needs proportionally less."""
_get_probed_s = attrgetter("probed_s")


@dataclass(slots=True, eq=False)
class HubWorker:
    machine: MachineState
    channel: int
    flow: Flow
    position: float
    """The rows that it has been sent, divided by its idle share. The worker with the lowest value is next."""
    is_standby: bool = False
    round_trip_s: float = math.inf
    latency_s: float = math.inf
    """High only if both its latest response and its usual ones are slow."""
    hold_s: float = 0.0
    is_ready: bool = False
    """Whether its latest response shows that it has the tower's generation, and is not stopping."""
    accepted_checksum: tuple[TowerSession | None, int] = (None, 0)
    """The last checksum of a generation that it has accepted, with the session of that request."""
    advice: Advice = field(default_factory=Advice)
    unanswered: deque[tuple[float, float]] = field(default_factory=lambda: deque(maxlen=256))
    """The send time and the overdue time of each request after the latest one that it answered."""
    probed_s: float = -math.inf
    credit_start_s: float = 0.0
    """The credit is the time since then. Each row sent under a rate limit advances it."""

    def is_overdue(self, request_count: int, now_s: float) -> bool:
        return len(self.unanswered) >= request_count and self.unanswered[request_count - 1][1] <= now_s

    def compute_stride(self, row_count: int) -> float:
        return row_count * 100 / (105 - self.advice.utilization_percent)

    def refuses_guests(self) -> bool:
        return self.is_standby and self.advice.rate_limit == NO_GUEST_ROWS

    def has_credit(self, relative_confidence: float, now_s: float) -> bool:
        """Return whether the rate limit admits a batch with `relative_confidence`, from 0 to 1."""
        if not self.advice.rate_limit:
            return True
        return not self.refuses_guests() and self.credit_start_s <= now_s - _CREDIT_RESERVE_S * relative_confidence


def has_rate_limit(workers: list[HubWorker]) -> bool:
    for worker in workers:  # noqa: SIM110 (A generator costs several calls.)
        if worker.advice.rate_limit:
            return True
    return False


class WorkerSelector:
    """A worker gets rows only while it is ready, about as fast as the others, and has no overdue request."""

    def __init__(self, context: NodeContext, scheduler: LinkScheduler, is_standby: bool = False) -> None:
        self.refusal_count = 0
        """The batches that a busy worker has refused. The caller resets it."""
        self._is_standby = is_standby
        self.candidates: list[HubWorker] = []
        """The workers that get rows unless they are overdue or slow. Empty while the tower has no session."""
        self._context = context
        self._scheduler = scheduler
        self._workers: dict[MachineState, list[HubWorker]] = {}
        self._fast_candidates: list[HubWorker] = []
        self._tolerance_s = math.inf
        self._position = 0.0
        self._unanswered_count = 0
        """Requests since the latest response from any worker."""
        self._first_unanswered_s = self._last_unanswered_s = 0.0

    def update_workers(self, tolerance_s: float) -> None:
        """Follow sessions and round trips. A worker may be `tolerance_s` slower than the fastest one."""
        entries, previous, self._workers = self._context.fleet.machines_by_id, self._workers, {}
        for machine in self._scheduler.list_live_machines():
            if entry := entries.get(machine.machine_id):
                workers = self._workers[machine] = previous.get(machine, [])[: entry.worker_count]
                for channel in range(FIRST_WORKER_CHANNEL + len(workers), FIRST_WORKER_CHANNEL + entry.worker_count):
                    position = self._position + self._context.random.random()
                    workers.append(HubWorker(machine, channel, machine.flows[channel], position, self._is_standby))
                for worker in workers:
                    flow = worker.flow if worker.flow.min_round_trip_s < math.inf else machine.flows[CALL_CHANNEL]
                    worker.round_trip_s = flow.min_round_trip_s
        self._tolerance_s = tolerance_s
        self._update_candidates()

    def list_usable_workers(self, now_s: float) -> list[HubWorker]:
        """Return the candidates without those that are overdue, and without the others of a silent machine."""
        for worker in self.candidates:
            if worker.unanswered and worker.is_overdue(1, now_s):
                return self._exclude_overdue(now_s)
        return self._fast_candidates

    def _exclude_overdue(self, now_s: float) -> list[HubWorker]:
        overdue = [worker for worker in self.candidates if worker.is_overdue(1, now_s)]
        silent = {worker.machine for worker in overdue if worker.machine.answered_s < worker.unanswered[0][1]}
        if usable := [worker for worker in self.candidates if worker.machine not in silent and worker not in overdue]:
            return self._filter_fast(usable)
        # A loss burst or a queue on the link makes every worker overdue. Those that failed earlier are dead.
        dead = [worker for worker in overdue if worker.unanswered[0][1] < now_s - _UNREACHABLE_TIMEOUT_S]
        return [worker for worker in self.candidates if worker not in dead] or self.candidates

    def exclude_leaders(self, workers: list[HubWorker], row_count: int) -> list[HubWorker]:
        """Return the `workers` that may get a batch of `row_count` rows, so that it can share a datagram with a copy.

        They may be two batches ahead in the rotation, unless the hub is busy with rows and not with datagrams. Several
        consecutive batches would then fill one worker's queue (journal/dense-misses.md).
        """
        last = self.select_worker(workers)
        if not (last.advice.accepts_backups or last.advice.send_interval_ms):
            return [last]
        limit = last.position + 2 * last.compute_stride(row_count)
        return [worker for worker in workers if worker.position <= limit]

    def select_worker(self, workers: list[HubWorker]) -> HubWorker:
        selected = workers[0]
        for worker in workers:
            if worker.position < selected.position:
                selected = worker
        return selected

    def is_hub_unreachable(self, now_s: float) -> bool:
        return (
            self._unanswered_count >= _UNREACHABLE_REQUEST_COUNT
            and self._last_unanswered_s - self._first_unanswered_s >= _UNREACHABLE_TIMEOUT_S
            and now_s - self._last_unanswered_s < _FAILED_PROBE_INTERVAL_S
        )

    def has_responsive_worker(self, now_s: float) -> bool:
        """Return whether a worker has the tower's generation, and its machine has not fallen silent with the others."""
        return bool(self.candidates) and self.candidates[0].is_ready and not self._are_workers_silent(now_s)

    def are_only_workers_silent(self, since_s: float, now_s: float) -> bool:
        """Return whether the workers are silent, although a control process still answers after `since_s`."""
        answered_s = max([machine.answered_s for machine in self._workers], default=-math.inf)
        return answered_s > max(since_s, now_s - _CONTROL_ANSWER_INTERVAL_S) and self._are_workers_silent(now_s)

    def get_oldest_probe_s(self) -> float:
        """Return when the machine that has waited longest for a probe had its last one."""
        return min([max(map(_get_probed_s, workers)) for workers in self._workers.values()], default=math.inf)

    def _are_workers_silent(self, now_s: float) -> bool:
        """Return whether each machine has left a request unanswered, and no worker has answered any since."""
        limit_s = now_s - _SILENCE_TIMEOUT_S
        if not self._unanswered_count or self._first_unanswered_s > limit_s:
            return False
        overdue = [worker for worker in self.candidates if worker.is_overdue(1, now_s)]
        silent = {worker.machine for worker in overdue if worker.unanswered[0][0] <= limit_s}
        return all(worker.machine in silent for worker in self.candidates)

    def take_probe_targets(self, is_urgent: bool, is_primary: bool, now_s: float) -> list[HubWorker]:
        """Return at most one worker of each machine. A machine with a worker that gets no rows is probed more often."""
        usable = [worker for worker in self.list_usable_workers(now_s) if not (is_primary and worker.refuses_guests())]
        targets = []
        for workers in self._workers.values():
            unused = [worker for worker in workers if not worker.is_ready or worker not in usable]
            interval_s = _FAILED_PROBE_INTERVAL_S if unused else 0.9 * PROBE_INTERVAL_S
            if now_s >= max(map(_get_probed_s, workers)) + interval_s:
                targets.append(min(unused or workers, key=_get_probed_s))
        if is_urgent and not targets:
            targets = sorted(chain(*self._workers.values()), key=_get_probed_s)[:1]
        for worker in targets:
            worker.probed_s = now_s
        if len(targets) > 1 and self._unanswered_count and self._scheduler.is_in_outage(now_s):
            return [self._context.random.choice(targets)]  # Each machine still gets heartbeats.
        return targets

    def record_request(self, worker: HubWorker, exchange: Exchange, row_count: int) -> float:
        """Return when the response is overdue. `row_count` excludes copies and backups."""
        now_s = self._last_unanswered_s = exchange.sent_s
        overdue_s = exchange.finish_s + worker.round_trip_s + worker.flow.delay.get_bound_s() + _MIN_TIMEOUT_S
        worker.unanswered.append((now_s, overdue_s))
        if not self._unanswered_count:
            self._first_unanswered_s = now_s
        self._unanswered_count += 1
        if row_count:
            stride = worker.compute_stride(row_count)
            if worker.position > self._position:
                self._position = worker.position
            elif worker.position < self._position - 8 * stride:
                worker.position = self._position - 8 * stride
            worker.position += stride
            if rate_limit := worker.advice.rate_limit:  # The credit may become negative, so that no batch is split.
                worker.credit_start_s = max(worker.credit_start_s, now_s - _MAX_CREDIT_S) + row_count / rate_limit
        return overdue_s

    def record_response(self, worker: HubWorker, exchange: Exchange, advice: Advice | None) -> None:
        """`advice` is None if the worker is not ready."""
        unanswered, self._unanswered_count = worker.unanswered, 0
        exchange.is_worker_backlogged = exchange.hold_s > HUB_CALL_S or bool(advice and advice.rate_limit)
        overdue_s = math.inf
        while unanswered and unanswered[0][0] <= exchange.sent_s:
            _, overdue_s = unanswered.popleft()
        if worker.flow.min_round_trip_s == math.inf:  # The hub has held the request for an unknown time.
            return
        exchange.record_delay()
        worker.hold_s += (exchange.hold_s - worker.hold_s) / 8
        worker.round_trip_s, delay = worker.flow.min_round_trip_s, worker.flow.delay
        usual_latency_s = worker.round_trip_s + delay.mean_s + delay.deviation_s
        latency_s = exchange.arrival_s - exchange.finish_s
        worker.latency_s = latency_s if latency_s < usual_latency_s else usual_latency_s
        if advice:
            if not worker.advice.rate_limit:  # A full bucket at every tower would prolong an overload.
                worker.credit_start_s = exchange.arrival_s - _CREDIT_RESERVE_S / 2
            elif advice.rate_limit and (debt_s := worker.credit_start_s - exchange.arrival_s) > 0:
                worker.credit_start_s += debt_s * (
                    worker.advice.rate_limit / advice.rate_limit - 1
                )  # A debt is in rows.
            worker.advice = advice
        if worker.is_ready != (advice is not None) or exchange.arrival_s > overdue_s:
            worker.is_ready = advice is not None
            self._update_candidates()

    def _update_candidates(self) -> None:
        workers = [worker for group in self._workers.values() for worker in group if worker.round_trip_s < math.inf]
        self.candidates = [worker for worker in workers if worker.is_ready] or workers
        self._fast_candidates = self._filter_fast(self.candidates)

    def _filter_fast(self, workers: list[HubWorker]) -> list[HubWorker]:
        """An overloaded hub needs its slow workers too."""
        if has_rate_limit(workers):
            return workers
        fastest_s = min([worker.round_trip_s + worker.flow.delay.mean_s for worker in workers], default=0)
        return [worker for worker in workers if worker.latency_s <= fastest_s + self._tolerance_s] or workers
