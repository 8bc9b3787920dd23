"""A bounded, uniform sample of a tower's outcomes."""

from random import Random
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellcascade.background.shared_memory import allocate_buffers
from cellcascade.model.format.rows import concatenate_rows, select_rows
from cellcascade.model.spec import LabelledRows
from cellcascade.model.training.update import draw_permutation, draw_random_integers

_MAX_PENDING_ROWS = 512


class OutcomeSample(NamedTuple):
    rows: LabelledRows
    """A uniform sample of `outcome_count` outcomes."""
    outcome_count: int
    first_generation: int
    """The generation that was active at the first of them."""


class OutcomeReservoir:
    """A uniform sample of at most `capacity` of the rows that were added."""

    def __init__(self, capacity: int, feature_count: int, random: Random) -> None:
        self.feature_count = feature_count
        self.added_count = 0
        decision_types, features, labels = allocate_buffers([capacity, 4 * capacity * feature_count, capacity])
        self._rows = LabelledRows(decision_types, features.view(np.float32).reshape(capacity, -1), labels)
        self._random = random
        self._pending: list[LabelledRows] = []
        self._sampled_count = 0

    def add_rows(self, rows: LabelledRows) -> None:
        """Take ownership of `rows`. They are sampled in batches, because the cost is per call rather than per row."""
        if row_count := len(rows):
            self._pending.append(rows)
            self.added_count += row_count
        if self.added_count - self._sampled_count >= _MAX_PENDING_ROWS:
            self._sample_pending_rows()

    def get_rows(self) -> LabelledRows:
        """Return a view of the sample, which is not in random order."""
        if self._pending:
            self._sample_pending_rows()
        return select_rows(self._rows, slice(self.added_count))

    def merge_sample(self, rows: LabelledRows, outcome_count: int) -> None:
        """Add `outcome_count` outcomes, of which `rows` is a uniform sample. A small sample lowers the capacity."""
        own_rows, total_count = self.get_rows(), self.added_count + outcome_count
        if len(rows) < outcome_count:
            self._rows = select_rows(self._rows, slice(len(rows)))
        size = min(len(self._rows), total_count)
        # Random rounding gives each outcome the same probability.
        own_count = (size * self.added_count + self._random.randrange(total_count)) // total_count
        self._store_rows(slice(own_count), self._draw_rows(own_rows, own_count))
        self._store_rows(slice(own_count, size), self._draw_rows(rows, size - own_count))
        self.added_count = self._sampled_count = total_count

    def _draw_rows(self, rows: LabelledRows, row_count: int) -> LabelledRows:
        if row_count == len(rows):
            return rows
        return select_rows(rows, draw_permutation(self._random, len(rows))[:row_count])

    def _sample_pending_rows(self) -> None:
        rows, capacity = concatenate_rows(self._pending), len(self._rows)
        indices = np.arange(self._sampled_count, self.added_count)
        self._pending, self._sampled_count = [], self.added_count
        if self.added_count > capacity:
            drawn = draw_random_integers(self._random, len(rows)) % (indices + 1)
            indices = np.where(indices < capacity, indices, drawn)
            is_kept = indices < capacity
            rows, indices = select_rows(rows, is_kept), indices[is_kept]
        self._store_rows(indices, rows)

    def _store_rows(self, indices: slice | NDArray[np.intp], rows: LabelledRows) -> None:
        self._rows.decision_types[indices] = rows.decision_types
        self._rows.features[indices] = rows.features
        self._rows.labels[indices] = rows.labels
