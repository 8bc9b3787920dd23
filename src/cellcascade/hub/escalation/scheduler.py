"""Chooses the requests of a worker's next model call, from deadlines and measured costs. It performs no I/O."""

import math
from bisect import bisect_left
from operator import attrgetter
from weakref import WeakKeyDictionary

from cellcascade.hub.escalation.load_controller import GUEST_SLACK_SHARE
from cellcascade.hub.escalation.model_call import ModelCall
from cellcascade.hub.escalation.requests import QueuedRequest
from cellcascade.model.serving.cost import ModelCost
from cellcascade.model.serving.served_model import ServedModel

_COST_GAIN, _DEVIATION_GAIN = 0.2, 0.02
_MARGIN_DEVIATIONS = 2
"""A call is planned to meet its deadlines even if it overruns its prediction by this many mean deviations."""
_FULL_CALL_MARGIN_S = 0.0007
"""A full call ends near a deadline, so it also allows for the time of its planning and decoding."""
_QUIET_RATE_SHARE = 0.6

_Costs = dict[ServedModel, ModelCost]
_get_tower_rate, _get_deadline_s = attrgetter("tower.rows_per_s"), attrgetter("deadline_s")


class Scheduler:
    """Every request leaves the queue once, in a call or refused. The model is never idle while one waits."""

    def __init__(self) -> None:
        self.costs: WeakKeyDictionary[ServedModel, ModelCost] = WeakKeyDictionary()
        """The caller enters each model's measured cost before its first request. It then follows the actual calls."""
        self.queue: list[QueuedRequest] = []
        self.is_overloaded = False
        """The caller sets it while towers send more rows than the worker can compute."""
        self._response_s = 0.0
        self._deviation = 0.0
        """The mean relative error of the predicted durations."""

    def take_call(self, now_s: float, max_call_s: float, has_idle_time: bool) -> tuple[ModelCall, list[QueuedRequest]]:
        """Return the next call, and the requests that cannot wait for a later one. The queue must not be empty."""
        queue, model = self.queue, self.queue[0].model
        row_count = backup_row_count = 0
        deadline_s = now_s + max_call_s
        for request in queue:
            backup_row_count += request.backup_row_count
            if request.model is not model:
                return self._take_contended_call(now_s, max_call_s, has_idle_time)
            if request.row_count:
                row_count += request.row_count
                if request.deadline_s < deadline_s:
                    deadline_s = request.deadline_s
        fixed_s, row_s = self._get_safe_cost(model)
        end_s = now_s + fixed_s + row_count * row_s + self.predict_response_time_s()
        deadline_s = max(deadline_s, now_s + max_call_s / 4)  # Dividing a shorter call costs more than it gains.
        if end_s > deadline_s:
            return self._take_contended_call(now_s, max_call_s, has_idle_time)
        self.queue = []
        has_idle_time = has_idle_time and (row_count > 0 or fixed_s < max_call_s / 2)  # Else later rows would be late.
        has_backups = has_idle_time and end_s + backup_row_count * row_s <= deadline_s
        return ModelCall(queue, has_backups), []

    def record_call(self, call: ModelCall, elapsed_s: float) -> ModelCost:
        """Follow CPU quotas, preemption and changes of speed. A stall counts as twice the predicted duration.

        Each part of the cost is corrected in proportion to its share of the call, so short calls do not distort the
        prediction of long ones.
        """
        fixed_s, row_s = self.costs[call.model]
        predicted_s = fixed_s + call.row_count * row_s
        error = min(elapsed_s / predicted_s - 1, 1)
        self._deviation += _DEVIATION_GAIN * (abs(error) - self._deviation)
        step = _COST_GAIN * error
        fixed_step = step * fixed_s / predicted_s
        cost = self.costs[call.model] = ModelCost(fixed_s * (1 + fixed_step), row_s * (1 + step - fixed_step))
        return cost

    def predict_response_time_s(self) -> float:
        return len(self.queue) * self._response_s

    def record_responses(self, response_count: int, elapsed_s: float) -> None:
        gain = min(response_count * _DEVIATION_GAIN / 10, _COST_GAIN)
        self._response_s += gain * (elapsed_s / response_count - self._response_s)

    def _get_margin_factor(self) -> float:
        return 1 + _MARGIN_DEVIATIONS * self._deviation

    def _get_safe_cost(self, model: ServedModel) -> ModelCost:
        (fixed_s, row_s), factor = self.costs[model], self._get_margin_factor()
        return ModelCost(factor * fixed_s, factor * row_s)

    def _take_contended_call(
        self, now_s: float, max_call_s: float, has_idle_time: bool
    ) -> tuple[ModelCall, list[QueuedRequest]]:
        """While home towers have rows, guests get only the remainder of a call that has all of those."""
        all_requests = queue = sorted(self.queue, key=_get_deadline_s)
        costs = {model: self._get_safe_cost(model) for model in dict.fromkeys(map(attrgetter("model"), queue))}
        timely = self._filter_timely(queue, now_s)
        guests: list[QueuedRequest] = []
        if any(request.row_count and not request.tower.is_guest for request in timely):
            guests = [request for request in timely if request.tower.is_guest]
        if guests:
            if self._predict_finish_s(timely, costs, now_s, max_call_s) == math.inf:
                guests.reverse()  # Some must be lost, and late deadlines allow a full call.
            timely = _exclude_requests(timely, guests)
            queue = [request for request in queue if not request.tower.is_guest]
        selected, finish_s = self._plan_call(timely, costs, now_s, max_call_s)
        if guests and len(selected) == len(timely):
            safe_call_s = GUEST_SLACK_SHARE * min([request.tower.slack_s for request in selected])
            joined, _ = self._fill_call(selected + guests, costs, now_s, min(max_call_s, safe_call_s))
            selected, finish_s = (joined, math.inf) if joined[: len(selected)] == selected else (selected, finish_s)
        max_row_count = None
        if not selected:  # The worker would be idle, and a call corrects a cost that is overestimated.
            last = max(queue, key=lambda request: (request.row_count > 0, request.deadline_s))
            selected, max_row_count = [last], max(self.costs[last.model].count_rows(last.deadline_s - now_s), 1)
        finish_s += sum([request.backup_row_count for request in selected]) * costs[selected[0].model].row_s
        call = ModelCall(selected, has_idle_time and finish_s < now_s + max_call_s, max_row_count)
        call.requests = [request for request in selected if not request.is_waiting_copy()]
        remaining = _exclude_requests(all_requests, call.requests)
        self.queue = self._filter_timely(remaining, now_s + self.costs[call.model].predict_duration_s(call.row_count))
        return call, _exclude_requests(remaining, self.queue)

    def _plan_call(
        self, requests: list[QueuedRequest], costs: _Costs, now_s: float, max_call_s: float
    ) -> tuple[list[QueuedRequest], float]:
        """Return the next call, and when all `requests` are answered. That is infinity if some may be lost."""
        if not requests:
            return [], now_s
        quiet, busy = _split_by_rate(requests)
        mean_costs = {model: self.costs[model] for model in costs}
        for ordered, plan_costs in [] if self.is_overloaded else [(requests, costs), (quiet + busy, mean_costs)]:
            selected, end_s = self._fill_call(ordered, plan_costs, now_s, max_call_s)
            finish_s = self._predict_finish_s(_exclude_requests(requests, selected), plan_costs, end_s, max_call_s)
            if finish_s < math.inf:
                return selected, finish_s
        start_s, max_call_s = now_s + _FULL_CALL_MARGIN_S, max_call_s * self._get_margin_factor()
        calls = [
            self._plan_full_call(_filter_model(quiet, model), _filter_model(busy, model), costs, start_s, max_call_s)
            for model in costs
        ]
        return max(calls, key=_compute_fair_value), math.inf

    def _plan_full_call(
        self, quiet: list[QueuedRequest], busy: list[QueuedRequest], costs: _Costs, start_s: float, max_call_s: float
    ) -> list[QueuedRequest]:
        """Return the longest call that has the `quiet` requests. Both lists are in order of deadline.

        In an overload the earliest deadline is always near, so a busy tower's request must not shorten the call.
        """
        quiet, _ = self._fill_call(quiet, costs, start_s, max_call_s)
        latest_first = sorted(quiet + busy, key=_get_deadline_s, reverse=True)
        _, end_s = self._fill_call(latest_first, costs, start_s, max_call_s)
        end_s = min([end_s] + [request.deadline_s for request in quiet if request.row_count])
        split = bisect_left(busy, end_s, key=_get_deadline_s)
        next_end_s = end_s + max_call_s  # A request that can wait for the next call yields to those that cannot.
        fitting = sorted(busy[split:], key=lambda request: (request.deadline_s > next_end_s, request.tower.rows_per_s))
        return self._fill_call(quiet + fitting + busy[:split][::-1], costs, start_s, max_call_s)[0]

    def _filter_timely(self, requests: list[QueuedRequest], start_s: float) -> list[QueuedRequest]:
        models = {request.model for request in requests}
        ends_s = {model: start_s + self.costs[model].predict_duration_s(1) for model in models}
        return [request for request in requests if request.deadline_s >= ends_s[request.model]]

    def _fill_call(
        self, requests: list[QueuedRequest], costs: _Costs, start_s: float, max_call_s: float
    ) -> tuple[list[QueuedRequest], float]:
        """Take each of `requests`, in order, that fits its own deadline and those before it. Also return the end."""
        selected: list[QueuedRequest] = []
        model, end_s, limit_s = None, start_s, math.inf
        for request in requests:
            if model is None or request.model is model:
                fixed_s, row_s = costs[request.model]
                next_end_s = end_s + request.row_count * row_s + self._response_s + (0 if model else fixed_s)
                if next_end_s <= limit_s and next_end_s <= request.deadline_s:
                    selected.append(request)
                    model, end_s = request.model, next_end_s
                    limit_s = min(limit_s, start_s + max_call_s, request.deadline_s if request.row_count else math.inf)
        return selected, end_s

    def _predict_finish_s(
        self, requests: list[QueuedRequest], costs: _Costs, start_s: float, max_call_s: float
    ) -> float:
        """Return when `requests`, in order of deadline, can all be answered, or infinity if one would be late."""
        end_s, call_limits_s = start_s, dict.fromkeys(costs, -math.inf)
        for request in requests:
            if request.row_count:
                fixed_s, row_s = costs[request.model]
                end_s += request.row_count * row_s + self._response_s
                if end_s > call_limits_s[request.model]:
                    call_limits_s[request.model] = min(end_s + max_call_s, request.deadline_s)
                    end_s += fixed_s
                if end_s > request.deadline_s:
                    return math.inf
        return end_s


def _split_by_rate(requests: list[QueuedRequest]) -> tuple[list[QueuedRequest], list[QueuedRequest]]:
    """Return the requests of towers that get far fewer answers than that of the median request, and the others."""
    quiet_rate = _QUIET_RATE_SHARE * sorted(map(_get_tower_rate, requests))[len(requests) // 2]
    quiet = [request for request in requests if request.tower.rows_per_s < quiet_rate]
    return quiet, _exclude_requests(requests, quiet)


def _compute_fair_value(requests: list[QueuedRequest]) -> float:
    """Proportional fairness: a row counts less the more answers its tower gets."""
    return sum([request.row_count / (1 + request.tower.rows_per_s) for request in requests])


def _filter_model(requests: list[QueuedRequest], model: ServedModel) -> list[QueuedRequest]:
    return [request for request in requests if request.model is model]


def _exclude_requests(requests: list[QueuedRequest], excluded: list[QueuedRequest]) -> list[QueuedRequest]:
    excluded_set = set(excluded)
    return [request for request in requests if request not in excluded_set]
