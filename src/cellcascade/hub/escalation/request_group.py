"""Decoded escalation requests: what a worker's endpoint passes to its scheduler."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate
from typing import Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats

HandleT = TypeVar("HandleT")


@dataclass(slots=True)
class RequestGroup(Generic[HandleT]):
    """One or more requests for one generation. The arrays hold their rows, each request's in order of priority."""

    model: ServedModel
    features: Floats
    decision_types: NDArray[np.uint8]
    row_counts: list[int]
    """Each is positive."""
    deadlines_ms: list[int]
    """The latest time at which each response may leave the machine, on its monotonic clock."""
    handles: list[HandleT]
    """What the endpoint needs to respond to each request."""

    def append_requests(self, other: "RequestGroup[HandleT]") -> None:
        self.features = np.concatenate([self.features, other.features])
        self.decision_types = np.concatenate([self.decision_types, other.decision_types])
        self.row_counts += other.row_counts
        self.deadlines_ms += other.deadlines_ms
        self.handles += other.handles

    def select_requests(self, indices: Sequence[int], row_counts: list[int]) -> "RequestGroup[HandleT]":
        """Return the requests at `indices`, each cut to its leading `row_counts` rows."""
        starts = list(accumulate(self.row_counts, initial=0))
        rows = [
            starts[index] + offset for index, count in zip(indices, row_counts, strict=True) for offset in range(count)
        ]
        return RequestGroup(
            self.model,
            self.features.take(rows, axis=0),
            self.decision_types.take(rows),
            row_counts,
            [self.deadlines_ms[index] for index in indices],
            [self.handles[index] for index in indices],
        )

    def compute_probabilities(self) -> Floats:
        return self.model.gate.compute_hub_probabilities(self.model.compute_logits(self.features), self.decision_types)
