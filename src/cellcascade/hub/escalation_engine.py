"""Answers one batch of escalation requests, and sheds fairly what does not fit its time limit. Performs no I/O."""

import math
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from cellcascade.client_protocol import FallbackReason
from cellcascade.config.cascade import CascadeSettings
from cellcascade.escalation_protocol import FORMAT_VERSION, GENERATION_KEY, RESPONSE_STATUS
from cellcascade.hub.rate_controller import RateController
from cellcascade.hub.request_batch import GenerationRows, RequestBatch, RowSelection
from cellcascade.model.served_model import ServedModel

_MIN_SLICE_ROWS = 64
"""The time limit is checked between slices of rows. With fewer rows, reading the weights dominates the cost."""
_USAGE_TIME_CONSTANT_S = 3.0
_USAGE_DECAY_INTERVAL_S = 0.1


class EscalationEngine:
    def __init__(self, settings: CascadeSettings, get_time_s: Callable[[], float]) -> None:
        self.settings = settings
        self.answered_row_count = 0
        self.shed_row_count = 0
        self.model_time_s = 0.0
        self._get_time_s = get_time_s
        self._models: dict[bytes, ServedModel] = {}
        self._rows_per_s = 0.0
        """The rate of the fastest slice in the latest batch."""
        self._usage: dict[str, float] = {}
        """Rows that each tower was given in contended batches, with exponential decay."""
        self._usage_time_s = get_time_s()
        self._rate_controller = RateController()

    def set_models(self, models: Iterable[ServedModel]) -> None:
        """Serve exactly `models`. Another thread may call this."""
        self._models = {GENERATION_KEY.pack(FORMAT_VERSION, model.generation): model for model in models}

    def create_batch(self) -> RequestBatch:
        return RequestBatch(self._models)

    def answer_requests(self, payloads: Sequence[bytes], get_tower_id: Callable[[int], str]) -> list[bytes]:
        batch = self.create_batch()
        batch.add_requests(payloads)
        return self.answer_batch(batch, get_tower_id)

    def answer_batch(self, batch: RequestBatch, get_tower_id: Callable[[int], str]) -> list[bytes]:
        """Return one response for each request of `batch`. `get_tower_id` maps a request's index to its sender."""
        responses, groups = batch.headers, batch.decode_rows()
        for index in batch.unavailable_indices:
            responses[index] += RESPONSE_STATUS.pack(FallbackReason.GENERATION_UNAVAILABLE, 0)
        row_count = answered_count = sum(len(group.features) for group in groups)
        limit_s = self.settings.hub_batch_limit_ms / 1e3
        capacity_rows = max(self._rows_per_s * limit_s, _MIN_SLICE_ROWS)
        if self.settings.hub_shedding and row_count > capacity_rows:
            answered_count = self._compute_until_limit(groups, get_tower_id, limit_s)
        elif row_count:
            parts = [(group, slice(None)) for group in groups if len(group.features)]
            self._rows_per_s = self._compute_slice(parts, row_count)
        self.answered_row_count += answered_count
        self.shed_row_count += row_count - answered_count
        controller, now_s = self._rate_controller, self._get_time_s()
        if answered_count < row_count:
            reason, tower_count = FallbackReason.HUB_OVERLOADED, len(set(map(get_tower_id, range(len(responses)))))
            controller.record_shedding_batch(row_count / answered_count, self._rows_per_s / tower_count, now_s)
        else:
            reason = FallbackReason.NONE
            controller.record_complete_batch(min(row_count / capacity_rows, 1), now_s)
        status = RESPONSE_STATUS.pack(reason, controller.get_rate_limit() if self.settings.hub_rate_limit else 0)
        for group in groups:
            results, row_bytes, offset = group.probabilities.tobytes(), 4 * group.model.gate.class_count, 0
            for index, count, answered in zip(
                group.request_indices, group.row_counts, group.answered_counts, strict=True
            ):
                responses[index] += status + results[offset : offset + answered * row_bytes]
                offset += count * row_bytes
        return responses

    def _compute_slice(self, parts: Iterable[tuple[GenerationRows, RowSelection]], row_count: int) -> float:
        """Return the rate in rows per second."""
        start_s = self._get_time_s()
        for group, selection in parts:
            group.compute_rows(selection)
        elapsed_s = self._get_time_s() - start_s
        self.model_time_s += elapsed_s
        return row_count / max(elapsed_s, 1e-9)

    def _compute_until_limit(
        self, groups: list[GenerationRows], get_tower_id: Callable[[int], str], limit_s: float
    ) -> int:
        """Compute rows in fair order until `limit_s` has passed, and return how many were computed."""
        end_s = self._get_time_s() + limit_s
        tower_ids = [get_tower_id(index) for group in groups for index in group.request_indices]
        row_counts = [count for group in groups for count in group.row_counts]
        order = self._order_rows(tower_ids, row_counts)
        computed_count, slice_rows = 0, max(int(self._rows_per_s * limit_s), _MIN_SLICE_ROWS)
        while 0 < min(len(order) - computed_count, _MIN_SLICE_ROWS) <= slice_rows:
            selected = order[computed_count : computed_count + slice_rows]
            parts, start = [], 0
            for group in groups:
                stop = start + len(group.features)
                if len(selection := selected[(selected >= start) & (selected < stop)] - start):
                    parts.append((group, selection))
                start = stop
            rows_per_s = self._compute_slice(parts, len(selected))
            self._rows_per_s = max(rows_per_s, self._rows_per_s) if computed_count else rows_per_s
            computed_count += len(selected)
            slice_rows = int(self._rows_per_s * (end_s - self._get_time_s()))
        request_of_row = np.repeat(np.arange(len(row_counts)), row_counts)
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
        planned_usage = self._usage.copy()
        offsets, row_index = [], 0
        for tower_id, count in zip(tower_ids, row_counts, strict=True):
            usage = planned_usage.get(tower_id, 0)
            planned_usage[tower_id] = usage + count
            offsets.append(usage - row_index)
            row_index += count
        return np.argsort(np.repeat(offsets, row_counts) + np.arange(row_index))
