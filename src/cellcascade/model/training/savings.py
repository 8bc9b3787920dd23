"""The realized cost that escalation saves, if every hub answer arrives in time."""

import math

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.model.training.action_costs import Comparisons


class Saving(msgspec.Struct, frozen=True):
    """How much less the cascade's actions of one decision type cost than the tower model's, on the same rows."""

    per_row: float
    standard_error: float
    share: float | None
    """Of the cost of the tower model's actions. None if that is 0."""

    def __str__(self) -> str:
        share = "" if self.share is None else f" ({self.share:.1%})"
        return f"{self.per_row:.4f} +/- {self.standard_error:.4f}{share}"


def summarize_savings(comparisons: Comparisons) -> dict[str, Saving]:
    """Return the saving of each decision type, from `comparisons` of the cascade with the tower model."""
    savings = {}
    for item in comparisons:
        total, row_count = item.reference_sum - item.cost_sum, max(item.row_count, 1)
        share = total / item.reference_sum if item.reference_sum > 0 else None
        savings[item.decision_type.label] = Saving(total / row_count, math.sqrt(item.variance) / row_count, share)
    return savings


def mark_least_confident(
    confidence: NDArray[np.float32], decision_types: NDArray[np.uint8], escalation_share: float
) -> NDArray[np.bool_]:
    """Return a mask of the `escalation_share` of each decision type's rows that have the lowest `confidence`."""
    mask = np.zeros(len(confidence), bool)
    for decision_type in np.unique(decision_types):
        indices = np.flatnonzero(decision_types == decision_type)
        mask[indices[confidence[indices].argsort(kind="stable")[: round(escalation_share * len(indices))]]] = True
    return mask
