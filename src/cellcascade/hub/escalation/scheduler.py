"""Schedules a worker's model calls by deadline, from measured costs. This module performs no I/O."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Generic
from weakref import WeakKeyDictionary

from cellcascade.hub.escalation.batch_selection import (
    Batch,
    QueuedRequest,
    fill_batch,
    is_in_batch,
    schedule_by_deadline,
)
from cellcascade.hub.escalation.fair_share import FairShare
from cellcascade.hub.escalation.rate_controller import RateController
from cellcascade.hub.escalation.request_group import HandleT, RequestGroup
from cellcascade.model.serving.cost import ModelCost
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.protocol.client import FallbackReason

_RESPONSE_MARGIN_S = 0.001
"""The time between the predicted end of a call and its earliest deadline."""
_COST_GAIN = 0.2
_DEVIATION_GAIN = 0.02
_MARGIN_DEVIATIONS = 3
"""A call is planned to meet its deadlines even if it overruns its prediction by this many mean deviations."""
_OVERLOAD_MARGIN_SHARE = 0.15
"""In overload most calls end near a deadline, and other rows can replace those that jitter would make late."""
_POLL_SLACK_SHARE = 0.1
_MIN_POLL_INTERVAL_S = 0.001
"""The copy of a lost request has almost no slack. Waking for every datagram after it would take a whole core."""
_MAX_SLACK_S = 0.04
_SLACK_RECOVERY_PER_S = 0.1
"""How fast the smallest observed slack is forgotten."""


@dataclass(slots=True)
class ModelCall(Generic[HandleT]):
    requests: RequestGroup[HandleT]
    predicted_s: float
    reason: FallbackReason = FallbackReason.NONE
    """Applies to the rows that were cut from `requests`, and to `refused_handles`."""
    refused_handles: list[HandleT] = field(default_factory=list)
    """The requests that cannot wait for a later call."""


class Scheduler(Generic[HandleT]):
    """Every request leaves in exactly one ModelCall, computed or refused. The model is never idle while one waits."""

    def __init__(self, get_tower_id: Callable[[HandleT], str], now_s: float) -> None:
        self.costs: WeakKeyDictionary[ServedModel, ModelCost] = WeakKeyDictionary()
        """The caller enters each model's measured cost before its first request. It then follows the actual calls."""
        self.rate_controller = RateController(now_s)
        self.shed_row_count = 0
        self._get_tower_id = get_tower_id
        self._queues: dict[int, RequestGroup[HandleT]] = {}
        self._fair_share = FairShare(now_s)
        self._deviation = 0.0
        """The mean relative error of the predicted durations."""
        self._min_slack_s = self._fixed_cost_s = 0.0
        self._received_s = now_s

    def has_requests(self) -> bool:
        return bool(self._queues)

    def get_poll_interval_s(self) -> float:
        """Return the shortest time between the starts of two calls. Requests that accumulate share one call."""
        wait_s = _POLL_SLACK_SHARE * self._min_slack_s
        return max(wait_s + min(self._fixed_cost_s, wait_s), _MIN_POLL_INTERVAL_S)

    def add_requests(self, groups: Iterable[RequestGroup[HandleT]], now_s: float) -> None:
        controller = self.rate_controller
        for group in groups:
            cost, row_count = self.costs[group.model], len(group.features)
            controller.record_rows(row_count * cost.row_s, row_count, len(group.handles))
            if controller.is_overloaded:
                controller.tower_ids.update(map(self._get_tower_id, group.handles))
            recovered_s = self._min_slack_s + _SLACK_RECOVERY_PER_S * (now_s - self._received_s)
            self._min_slack_s = min(
                max(min(group.deadlines_ms) / 1e3 - now_s - cost.fixed_s, 0), recovered_s, _MAX_SLACK_S
            )
            self._received_s, self._fixed_cost_s = now_s, cost.fixed_s
            if (queue := self._queues.setdefault(group.model.generation, group)) is not group:
                queue.append_requests(group)
        controller.update_limit(now_s)

    def take_call(self, now_s: float) -> ModelCall[HandleT]:
        """Remove the next call from the queue, which must not be empty."""
        start_s, total_s, deadline_ms = now_s + _RESPONSE_MARGIN_S, 0.0, math.inf
        for queue in self._queues.values():
            total_s += self._predict_duration_s(queue)
            deadline_ms = min(deadline_ms, min(queue.deadlines_ms))
        margin_factor = 1 + _MARGIN_DEVIATIONS * self._deviation
        margin_factor += _OVERLOAD_MARGIN_SHARE * self.rate_controller.is_overloaded
        if start_s + margin_factor * total_s > deadline_ms / 1e3:
            return self._take_contended_call(start_s, margin_factor)
        queue = self._queues.pop(next(iter(self._queues)))
        return ModelCall(queue, self._predict_duration_s(queue))

    def record_duration(self, call: ModelCall[HandleT], elapsed_s: float) -> None:
        """Follow CPU quotas, preemption and changes of speed. A stall counts as twice the predicted duration.

        Each part of the cost is corrected in proportion to its share of the call, so short calls do not distort the
        prediction of long ones.
        """
        error = min(elapsed_s / call.predicted_s - 1, 1)
        self._deviation += _DEVIATION_GAIN * (abs(error) - self._deviation)
        step = _COST_GAIN * error
        fixed_s, row_s = self.costs[call.requests.model]
        fixed_step = step * fixed_s / call.predicted_s
        self.costs[call.requests.model] = ModelCost(fixed_s * (1 + fixed_step), row_s * (1 + step - fixed_step))

    def _predict_duration_s(self, group: RequestGroup[HandleT]) -> float:
        return self.costs[group.model].predict_duration_s(len(group.features))

    def _take_contended_call(self, start_s: float, margin_factor: float) -> ModelCall[HandleT]:
        queues, is_overloaded = self._queues, self.rate_controller.is_overloaded
        mean_costs = {generation: self.costs[queue.model] for generation, queue in queues.items()}
        costs = {key: ModelCost(*(margin_factor * part_s for part_s in cost)) for key, cost in mean_costs.items()}
        requests = [
            QueuedRequest(queue.deadlines_ms[index] / 1e3 - start_s, generation, index, row_count)
            for generation, queue in queues.items()
            for index, row_count in enumerate(queue.row_counts)
        ]
        # In overload the earliest deadline is always near, so its calls would be short and inefficient.
        batch = None
        if not is_overloaded:
            batch = schedule_by_deadline(requests, costs) or schedule_by_deadline(requests, mean_costs)
        batch = batch or self._select_fair_batch(requests, costs, start_s)
        selected = queues[batch.generation].select_requests(list(batch.row_counts), list(batch.row_counts.values()))
        self._fair_share.record_rows(map(self._get_tower_id, selected.handles), selected.row_counts)
        reason = FallbackReason.HUB_OVERLOADED if self.rate_controller.is_busy() else FallbackReason.TIMEOUT
        call = ModelCall(selected, self._predict_duration_s(selected), reason)

        retained: dict[int, dict[int, int]] = {}
        shed_count = -len(selected.features)
        for request in requests:
            slack_s, generation, index, row_count = request
            next_call_s = batch.end_s if is_overloaded else costs[generation].predict_duration_s(1)
            if is_in_batch(request, batch):
                shed_count += row_count
            elif slack_s >= call.predicted_s + next_call_s:
                retained.setdefault(generation, {})[index] = row_count
            else:
                shed_count += row_count
                call.refused_handles.append(queues[generation].handles[index])
        self._queues = {
            generation: queues[generation].select_requests(list(row_counts), list(row_counts.values()))
            for generation, row_counts in retained.items()
        }
        self.shed_row_count += shed_count
        if not shed_count:
            call.reason = FallbackReason.NONE
        return call

    def _select_fair_batch(self, requests: list[QueuedRequest], costs: dict[int, ModelCost], now_s: float) -> Batch:
        tower_ids = [self._get_tower_id(handle) for queue in self._queues.values() for handle in queue.handles]
        order = self._fair_share.order_requests(tower_ids, [request.row_count for request in requests], now_s)
        if batch := fill_batch([requests[index] for index in order], costs):
            return batch
        # Nothing fits. The worker would be idle, and a call corrects a cost that is overestimated.
        _, generation, index, row_count = max(requests)
        return Batch(generation, {index: row_count}, costs[generation].predict_duration_s(row_count))
