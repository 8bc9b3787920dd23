"""Chooses the requests of a worker's next model call when not all fit into one. This module performs no I/O."""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from cellcascade.model.serving.cost import ModelCost


class QueuedRequest(NamedTuple):
    slack_s: float
    """The time from now until the request's model call must end."""
    generation: int
    queue_index: int
    row_count: int


class Batch(NamedTuple):
    generation: int
    row_counts: dict[int, int]
    """How many rows of the request with each `queue_index` the call computes."""
    end_s: float


def fill_batch(requests: Sequence[QueuedRequest], costs: Mapping[int, ModelCost], start_s: float = 0.0) -> Batch | None:
    """Take each of `requests`, in order, that fits its own deadline and those of the requests taken before it.

    The last may be cut to its leading rows. Return None if no row fits.
    """
    generation, row_counts, end_s, limit_s = None, {}, start_s, math.inf
    for slack_s, request_generation, index, row_count in requests:
        if generation not in (None, request_generation):
            continue
        fixed_s, row_s = costs[request_generation]
        rows_start_s = start_s + fixed_s if generation is None else end_s
        fitting_count = min(int((min(slack_s, limit_s) - rows_start_s) / row_s), row_count)
        # A request that its own deadline cuts would end a call that has room for others.
        if fitting_count == row_count or (fitting_count > 0 and (generation is None or limit_s <= slack_s)):
            generation, row_counts[index] = request_generation, fitting_count
            end_s, limit_s = rows_start_s + fitting_count * row_s, min(slack_s, limit_s)
    return None if generation is None else Batch(generation, row_counts, end_s)


def schedule_by_deadline(requests: Sequence[QueuedRequest], costs: Mapping[int, ModelCost]) -> Batch | None:
    """Return the first call of the earliest-deadline-first schedule, or None if that schedule loses a row."""
    remaining, batches = sorted(requests), list[Batch]()
    while remaining:
        if (batch := fill_batch(remaining, costs, batches[-1].end_s if batches else 0.0)) is None:
            return None
        batches.append(batch)
        for request in remaining:  # A request gets one response, so one that was cut waits for a later call.
            if is_in_batch(request, batch) and batch.row_counts[request.queue_index] < request.row_count:
                del batch.row_counts[request.queue_index]
        remaining = [request for request in remaining if not is_in_batch(request, batch)]
    return batches[0]


def is_in_batch(request: QueuedRequest, batch: Batch) -> bool:
    return request.generation == batch.generation and request.queue_index in batch.row_counts
