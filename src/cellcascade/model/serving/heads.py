"""Softmax over the head that each row's decision type selects."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from cellcascade.model.spec import DecisionType, Floats, Head, LabelledRows, SoftLabelledRows

MIN_MASKED_LOGIT_GAP = 1000
"""A model masks a class whose logit is this far below the highest."""
MIN_UNMASKED_SCORE = -69.0
"""The lowest calibrated logit of any other class, relative to the highest. Its exponential, 1e-30, fits float32."""

_MIN_PROBABILITY = 1e-7


class HeadSoftmax:
    """Probabilities have `class_count` columns, the most of any head. Columns beyond a row's head are zero.

    With `temperatures` they are served probabilities, which are 0 only for a masked class, never through underflow.
    """

    def __init__(self, heads: Sequence[Head], temperatures: Mapping[DecisionType, float] | None = None) -> None:
        self.class_count = max(head.class_count for head in heads)
        self._is_calibrated = temperatures is not None
        self._logit_count = sum(head.class_count for head in heads)
        self._columns = np.zeros((self.class_count, len(DecisionType)), np.intp)
        self._padding = np.full((self.class_count, len(DecisionType)), -np.inf, np.float32)
        self._scales = np.ones(len(DecisionType), np.float32)
        self.column_slices: dict[DecisionType, slice] = {}
        start = 0
        for head in heads:
            stop = start + head.class_count
            scale = 1 / (temperatures or {}).get(head.decision_type, 1.0)
            self._columns[:, head.decision_type] = start  # Padding must not read another head, which may be NaN.
            self._columns[: head.class_count, head.decision_type] = range(start, stop)
            self._padding[: head.class_count, head.decision_type] = 0
            self._scales[head.decision_type] = scale
            self.column_slices[head.decision_type] = slice(start, stop)
            start = stop

    def compute_probabilities(self, logits: Floats, decision_types: NDArray[np.uint8]) -> Floats:
        # The layout is (class, row), because NumPy reduces over a short last axis slowly.
        scores = logits.take(self._compute_flat_indices(decision_types))
        scores += self._padding.take(decision_types, axis=1)
        scores -= np.maximum.reduce(scores)
        if self._is_calibrated:
            is_unmasked = scores > -MIN_MASKED_LOGIT_GAP
            scores *= self._scales.take(decision_types)
            np.maximum(scores, MIN_UNMASKED_SCORE, out=scores, where=is_unmasked)
        np.exp(scores, out=scores)
        scores /= np.add.reduce(scores)
        return np.ascontiguousarray(scores.T)

    def compute_logit_gradient(self, logits: Floats, rows: LabelledRows) -> Floats:
        """Return the gradient of the mean log loss of `rows` with respect to `logits`, at temperature 1."""
        errors = self.compute_probabilities(logits, rows.decision_types)
        if isinstance(rows, SoftLabelledRows):
            errors = (errors - rows.targets) * rows.weights[:, np.newaxis]
        else:
            errors[np.arange(len(rows)), rows.labels] -= 1
        indices = self._compute_flat_indices(rows.decision_types)
        gradient = np.bincount(indices.ravel(), errors.T.ravel(), logits.size) / len(rows)
        return gradient.astype(np.float32).reshape(logits.shape)

    def _compute_flat_indices(self, decision_types: NDArray[np.uint8]) -> NDArray[np.intp]:
        indices = self._columns.take(decision_types, axis=1)
        indices += np.arange(0, len(decision_types) * self._logit_count, self._logit_count)
        return indices


def compute_row_losses(probabilities: Floats, labels: NDArray[np.uint8]) -> Floats:
    """Return the log loss of each row. A NaN probability counts as the worst answer."""
    losses: Floats = -np.log(np.fmax(probabilities[np.arange(len(labels)), labels], _MIN_PROBABILITY))
    return losses


def mark_defined_rows(heads: Sequence[Head], logits: Floats) -> NDArray[np.bool_]:
    """Return a mask of the rows whose `logits` have a softmax for each of `heads`."""
    starts = np.cumsum([0, *(head.class_count for head in heads[:-1])])
    return np.asarray(np.isfinite(np.maximum.reduceat(logits, starts, axis=1)).all(axis=1))
