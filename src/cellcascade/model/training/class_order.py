"""Detects a pair whose tower model and hub model order their classes differently."""

import numpy as np

from cellcascade.errors import InputError
from cellcascade.model.spec import Floats, LabelledRows, ModelPair
from cellcascade.model.training.evaluation import MIN_COMPARISON_ROWS, PairAnswers

_MIN_PERMUTED_CORRELATION = 0.6
_MAX_UNRELATED_CORRELATION = 0.1
_PARTIAL_MATCH_THRESHOLDS = ((2, _MIN_PERMUTED_CORRELATION, 0.1), (1, 0.8, 0.25))
"""The number of displaced classes, their correlation, and the standard deviation of their probability, that suffice
if other classes have no match. A class with a low deviation can match another by chance.
"""


def check_class_order(pair: ModelPair, rows: LabelledRows, answers: PairAnswers) -> None:
    """Check, without labels, that the two models do not agree only after their classes are permuted."""
    is_answered = np.isfinite(answers.probabilities["tower"] + answers.probabilities["hub"]).all(axis=1)
    for head in pair.tower.spec.heads:
        if (mask := is_answered & (rows.decision_types == head.decision_type)).sum() < MIN_COMPARISON_ROWS:
            continue
        tower, hub = (answers.probabilities[name][mask, : head.class_count] for name in ("tower", "hub"))
        if indices := find_permuted_class(tower, hub):
            raise InputError(
                f"{head.decision_type.label} class {indices[0]} of the tower model matches class "
                f"{indices[1]} of the hub model; the two models must order their classes alike"
            )


def find_permuted_class(tower: Floats, hub: Floats) -> tuple[int, int] | None:
    """Return the index of a column of the probabilities `tower` and the different index of its match in `hub`.

    If some class has no match, because a model cannot predict it, the others must give stronger evidence.
    """
    class_count = tower.shape[1]
    with np.errstate(invalid="ignore", divide="ignore"):
        correlations = np.nan_to_num(np.corrcoef(tower.T, hub.T))[:class_count, class_count:]
    matches, match_correlations = correlations.argmax(axis=1), correlations.max(axis=1)
    own_correlations = correlations.diagonal()
    # An unpredictable class follows a class that matches itself, and the sign of its own correlation is noise.
    indices = np.flatnonzero((own_correlations < 0) & (matches[matches] != matches))
    if len(indices) and match_correlations.min() > _MIN_PERMUTED_CORRELATION:
        return int(indices[0]), int(matches[indices[0]])
    is_mutual = correlations.argmax(axis=0)[matches] == np.arange(class_count)
    is_displaced = is_mutual & (own_correlations < _MAX_UNRELATED_CORRELATION)
    deviations = np.minimum(tower.std(axis=0), hub.std(axis=0)[matches])
    for min_count, min_correlation, min_deviation in _PARTIAL_MATCH_THRESHOLDS:
        indices = np.flatnonzero(is_displaced & (match_correlations > min_correlation) & (deviations > min_deviation))
        if len(indices) >= min_count:
            return int(indices[0]), int(matches[indices[0]])
    return None
