"""Answers one batch of escalation requests, and sheds fairly what does not fit its time limit. Performs no I/O."""

import math
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from cellcascade.config.cascade import CascadeSettings
from cellcascade.hub.escalation.model_cost import CostEstimator, ModelCost
from cellcascade.hub.escalation.rate_controller import RateController
from cellcascade.hub.escalation.request_batch import GenerationRows, RequestBatch, RowSelection
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.protocol.client import FallbackReason
from cellcascade.protocol.escalation import FORMAT_VERSION, GENERATION_KEY, REQUEST_HEADER, RESPONSE_STATUS

_SMALL_BATCH_S = 0.001
"""A batch that needs less CPU time than this with any loaded model is computed without predicting its duration."""
_MIN_ROW_TIME_SHARE = 0.75
"""The share of the time limit that is always available for rows, beyond the fixed cost of the model calls."""
_LIFETIME_FACTOR = 1.25
_TARGET_LATE_SHARE = 0.02
"""The time limit shrinks while more than this share of the requests would expire before their batch ends."""
_MAX_LATE_SHARE = 0.1
"""Bounds the effect of one stall on the time limit."""
_MIN_LIMIT_SHARE = 0.5
_LIMIT_SHARE_GAIN = 0.3
_USAGE_TIME_CONSTANT_S = 10.0
_USAGE_DECAY_INTERVAL_S = 0.1

_SlicePart = tuple[GenerationRows, RowSelection]


class EscalationEngine:
    def __init__(
        self,
        settings: CascadeSettings,
        get_time_s: Callable[[], float],
        get_cpu_time_s: Callable[[], float] | None = None,
    ) -> None:
        """`get_cpu_time_s` returns the calling thread's CPU time. The default is `get_time_s`."""
        self.settings = settings
        self.answered_row_count = 0
        self.shed_row_count = 0
        self.model_time_s = 0.0
        self.min_lifetime_s = 0.0
        """A request that expires sooner than this after the start of a batch belongs in `refuse_requests`."""
        self._previous_duration_s = self._compute_s = self._overhead_s = 0.0
        """The duration of the latest batch, and its parts inside and outside `_compute_rows`."""
        self._get_time_s = get_time_s
        self._models: dict[bytes, ServedModel] = {}
        self.costs = CostEstimator(get_cpu_time_s or get_time_s)
        self._small_batch_rows = 0
        self._limit_share = 1.0
        """The share of `hub_batch_limit_ms` that is the current time limit."""
        self._usage: dict[str, float] = {}
        """Rows that each tower was given in contended batches, with exponential decay."""
        self._usage_time_s = get_time_s()
        self._rate_controller = RateController()

    def set_models(self, models: Iterable[ServedModel]) -> None:
        """Serve exactly `models`. Another thread may call this."""
        models_by_key = {GENERATION_KEY.pack(FORMAT_VERSION, model.generation): model for model in models}
        costs = map(self.costs.calibrate_model, models_by_key.values())
        self._small_batch_rows = min([max(cost.count_rows(_SMALL_BATCH_S), 0) for cost in costs], default=0)
        self._models = models_by_key

    def record_batch_duration(self, duration_s: float) -> None:
        """`duration_s` includes the batch's I/O. One slow batch is a stall, which does not predict the next."""
        self.min_lifetime_s = _LIFETIME_FACTOR * min(duration_s, self._previous_duration_s)
        self._previous_duration_s, self._overhead_s = duration_s, duration_s - self._compute_s

    def create_batch(self) -> RequestBatch:
        return RequestBatch(self._models)

    def answer_requests(self, payloads: Sequence[bytes], get_tower_id: Callable[[int], str]) -> list[bytes]:
        batch = self.create_batch()
        batch.add_requests(payloads)
        return self.answer_batch(batch, get_tower_id)

    def refuse_requests(self, payloads: Sequence[bytes]) -> list[bytes]:
        """Return the responses to `payloads`, which expire within `min_lifetime_s`."""
        status = self._pack_status(FallbackReason.HUB_OVERLOADED)
        return [payload[: REQUEST_HEADER.size] + status for payload in payloads]

    def answer_batch(self, batch: RequestBatch, get_tower_id: Callable[[int], str], late_count: int = 0) -> list[bytes]:
        """Return one response for each request of `batch`. `get_tower_id` maps a request's index to its sender.

        `late_count` further requests were expired or refused; they count as load.
        """
        request_count, groups = len(batch.headers), batch.decode_rows()
        row_count = sum([len(group.features) for group in groups])
        start_s, limit_s = self._get_time_s(), self._limit_share * self.settings.hub_batch_limit_ms / 1e3
        answered_count = self._compute_rows(groups, row_count, limit_s, get_tower_id)
        now_s = self._get_time_s()
        self._compute_s = now_s - start_s
        self.answered_row_count += answered_count
        duration_s = self._compute_s + self._overhead_s
        if answered_count < row_count:
            self.shed_row_count += row_count - answered_count
            reason, load = FallbackReason.HUB_OVERLOADED, row_count / answered_count
        else:
            reason, load = FallbackReason.NONE, duration_s / limit_s if duration_s < limit_s else 1
        if late_count or self._limit_share < 1:
            load *= 1 + late_count / max(request_count, 1)
            self._adjust_limit_share(late_count / max(late_count + request_count, 1))
        if self._rate_controller.record_batch(load, request_count, now_s) and answered_count and duration_s:
            tower_count = len(set(map(get_tower_id, range(request_count))))
            self._rate_controller.activate_limit(answered_count / duration_s / tower_count, now_s)
        return batch.encode_responses(groups, self._pack_status(reason))

    def _pack_status(self, reason: FallbackReason) -> bytes:
        return RESPONSE_STATUS.pack(
            reason, self._rate_controller.get_rate_limit() if self.settings.hub_rate_limit else 0
        )

    def _adjust_limit_share(self, late_share: float) -> None:
        share = self._limit_share + _LIMIT_SHARE_GAIN * (_TARGET_LATE_SHARE - min(late_share, _MAX_LATE_SHARE))
        self._limit_share = min(max(share, _MIN_LIMIT_SHARE), 1)

    def _compute_rows(
        self, groups: list[GenerationRows], row_count: int, limit_s: float, get_tower_id: Callable[[int], str]
    ) -> int:
        """Return how many of the `row_count` rows of `groups` were computed."""
        parts: list[_SlicePart] = [(group, slice(None)) for group in groups if len(group.features)]
        if row_count <= self._small_batch_rows or not self.settings.hub_shedding:
            self._compute_slice(parts)
            return row_count
        cost = self.costs.predict_cost(groups, row_count)
        limit_s = max(limit_s, cost.fixed_s + _MIN_ROW_TIME_SHARE * limit_s)
        if row_count > cost.count_rows(limit_s):
            return self._compute_until_limit(groups, cost, limit_s, get_tower_id)
        self.costs.record_duration(cost, row_count, self._compute_slice(parts))
        return row_count

    def _compute_slice(self, parts: list[_SlicePart]) -> float:
        """Return the elapsed seconds."""
        start_s = self._get_time_s()
        for group, selection in parts:
            group.compute_rows(selection)
        elapsed_s = self._get_time_s() - start_s
        self.model_time_s += elapsed_s
        return elapsed_s

    def _compute_until_limit(
        self, groups: list[GenerationRows], cost: ModelCost, limit_s: float, get_tower_id: Callable[[int], str]
    ) -> int:
        """Compute rows in fair order for about `limit_s`, and return how many were computed."""
        tower_ids = [get_tower_id(index) for group in groups for index in group.request_indices]
        row_counts = [count for group in groups for count in group.row_counts]
        order = self._order_rows(tower_ids, row_counts)
        computed_count, slice_rows, end_s = 0, max(cost.count_rows(limit_s), 1), self._get_time_s() + limit_s
        while True:
            selected = order[computed_count : computed_count + slice_rows]
            self.costs.record_duration(cost, len(selected), self._compute_slice(_split_selection(groups, selected)))
            computed_count += len(selected)
            cost = self.costs.predict_cost(groups, len(order))
            slice_rows = cost.count_rows(end_s - self._get_time_s())
            if computed_count == len(order) or slice_rows * cost.row_s <= 2 * cost.fixed_s:
                break
        request_of_row = np.arange(len(row_counts)).repeat(row_counts)
        answered_counts = np.bincount(request_of_row[order[:computed_count]], minlength=len(row_counts)).tolist()
        for tower_id, count in zip(tower_ids, answered_counts, strict=True):
            self._usage[tower_id] = self._usage.get(tower_id, 0) + count
        for group in groups:
            group.answered_counts = answered_counts[: len(group.row_counts)]
            del answered_counts[: len(group.row_counts)]
        return computed_count

    def _order_rows(self, tower_ids: list[str], row_counts: list[int]) -> NDArray[np.intp]:
        """Order rows by the usage that their tower reaches with them, which is max-min fair at every prefix."""
        if not self.settings.fair_shedding:
            return np.arange(sum(row_counts))
        if (now_s := self._get_time_s()) >= self._usage_time_s + _USAGE_DECAY_INTERVAL_S:
            decay = math.exp((self._usage_time_s - now_s) / _USAGE_TIME_CONSTANT_S)
            self._usage = {tower_id: usage * decay for tower_id, usage in self._usage.items() if usage * decay > 0.1}
            self._usage_time_s = now_s
        planned_usage: dict[str, float] = {}
        offsets, row_index = [], 0
        for tower_id, count in zip(tower_ids, row_counts, strict=True):
            usage = planned_usage.get(tower_id) or self._usage.get(tower_id, 0)
            planned_usage[tower_id] = usage + count
            offsets.append(usage - row_index)
            row_index += count
        return np.argsort(np.array(offsets).repeat(row_counts) + np.arange(row_index))


def _split_selection(groups: list[GenerationRows], selected: NDArray[np.intp]) -> list[_SlicePart]:
    """Convert `selected`, which indexes the concatenated rows of `groups`, to the row indices of each group."""
    if len(groups) == 1:
        return [(groups[0], selected)]
    parts: list[_SlicePart] = []
    start = 0
    for group in groups:
        stop = start + len(group.features)
        if len(selection := selected[(selected >= start) & (selected < stop)] - start):
            parts.append((group, selection))
        start = stop
    return parts
