"""A worker's scheduler in virtual time, with towers that obey its rate limit."""

from collections import Counter
from dataclasses import dataclass
from random import Random

import numpy as np

from cellcascade.hub.escalation.request_group import RequestGroup
from cellcascade.hub.escalation.scheduler import Scheduler


@dataclass(eq=False)
class VirtualModel:
    generation: int


@dataclass
class VirtualTower:
    name: str
    rows_per_s: float
    slack_s: float = 0.04
    generation: int = 1
    request_rows: int = 2


class VirtualWorker:
    def __init__(self, cost, request_s=1e-5, jitter=0.03, seed=0):
        self.cost, self.request_s, self.jitter = cost, request_s, jitter
        self.now_s = 0.0
        self.scheduler = Scheduler(lambda handle: handle[0].name, self.now_s)
        self._models = {generation: VirtualModel(generation) for generation in (1, 2)}
        self.scheduler.costs.update(dict.fromkeys(self._models.values(), cost))
        self._random = Random(seed)
        self._buckets = {}

    def serve_towers(self, towers, duration_s):
        """Set `offered` and `on_time` (rows by tower), `refusals` (requests by reason) and `late_count`."""
        self.offered, self.on_time, self.refusals, self.late_count = Counter(), Counter(), Counter(), 0
        arrivals, scheduler, open_count = self._draw_arrivals(towers, duration_s), self.scheduler, 0
        while arrivals or scheduler.has_requests():
            start_s = self.now_s = self.now_s if scheduler.has_requests() else max(self.now_s, arrivals[-1][0])
            handles, expired_count = [], 0
            while arrivals and arrivals[-1][0] <= start_s:
                time_s, tower = arrivals.pop()
                if not self._admit_request(tower, time_s):
                    continue
                if time_s + tower.slack_s < start_s:
                    expired_count += 1
                else:
                    handles.append((tower, int(1e3 * (time_s + tower.slack_s))))
            open_count += len(handles)
            self.now_s += self.request_s * len(handles)
            scheduler.rate_controller.record_io(self.now_s - start_s, expired_count=expired_count)
            scheduler.add_requests(self._create_groups(handles), self.now_s)
            if scheduler.has_requests():
                open_count -= self._make_call()
            if not scheduler.has_requests():
                self.now_s = max(self.now_s, start_s + scheduler.get_poll_interval_s())
        assert open_count == 0, "every request gets exactly one response"

    def _draw_arrivals(self, towers, duration_s):
        arrivals = []
        for tower in towers:
            time_s = 0.0
            while (time_s := time_s + self._random.expovariate(tower.rows_per_s / tower.request_rows)) < duration_s:
                arrivals.append((self.now_s + time_s, tower))
                self.offered[tower.name] += tower.request_rows
        return sorted(arrivals, key=lambda arrival: -arrival[0])

    def _admit_request(self, tower, time_s):
        if not (limit := self.scheduler.rate_controller.get_rate_limit()):
            return True
        tokens, updated_s = self._buckets.get(tower.name, (0, time_s - 0.1))
        tokens = min(tokens + limit * (time_s - updated_s), limit)
        is_admitted = tokens >= tower.request_rows
        self._buckets[tower.name] = tokens - is_admitted * tower.request_rows, time_s
        return is_admitted

    def _create_groups(self, all_handles):
        for generation, model in self._models.items():
            if handles := [handle for handle in all_handles if handle[0].generation == generation]:
                row_counts = [tower.request_rows for tower, _ in handles]
                deadlines_ms = [deadline_ms for _, deadline_ms in handles]
                features = np.repeat(deadlines_ms, row_counts)[:, None]
                yield RequestGroup(model, features, features[:, 0], row_counts, deadlines_ms, handles)

    def _make_call(self):
        call = self.scheduler.take_call(self.now_s)
        requests = call.requests
        assert requests.features[:, 0].tolist() == np.repeat(requests.deadlines_ms, requests.row_counts).tolist()
        elapsed_s = self.cost.predict_duration_s(len(requests.features)) * self._random.gauss(1, self.jitter)
        self.now_s += elapsed_s
        self.scheduler.record_duration(call, elapsed_s)
        for (tower, deadline_ms), row_count in zip(requests.handles, requests.row_counts, strict=True):
            assert tower.generation == requests.model.generation
            self.on_time[tower.name] += row_count * (self.now_s <= deadline_ms / 1e3)
            self.late_count += row_count * (self.now_s > deadline_ms / 1e3)
            self.refusals[call.reason] += row_count < tower.request_rows
        self.refusals[call.reason] += len(call.refused_handles)
        return len(requests.handles) + len(call.refused_handles)


def create_towers(total_rows_per_s, count=60, **options):
    """The busiest tower has 20 times the rate of the least busy."""
    weights = np.geomspace(1, 20, count)
    rates = total_rows_per_s * weights / weights.sum()
    return [VirtualTower(f"tower{index}", rate, **options) for index, rate in enumerate(rates)]


def compute_fair_share_ratios(offered, on_time):
    """Return each tower's on-time rows, divided by its max-min fair share of their total."""
    remaining, ratios = on_time.total(), {}
    for index, (name, demand) in enumerate(sorted(offered.items(), key=lambda item: item[1])):
        share = min(demand, remaining / (len(offered) - index))
        remaining -= share
        ratios[name] = on_time[name] / share
    return ratios
