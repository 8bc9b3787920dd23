"""Detects a pair whose tower model and hub model order their classes differently."""

import numpy as np

from cellcascade.errors import InputError
from cellcascade.model.spec import LabelledRows, ModelPair
from cellcascade.model.training.evaluation import MIN_COMPARISON_ROWS, PairAnswers

_MIN_PERMUTED_CORRELATION = 0.6


def check_class_order(pair: ModelPair, rows: LabelledRows, answers: PairAnswers) -> None:
    """Check, without labels, that the two models do not agree only after their classes are permuted."""
    is_answered = np.isfinite(answers.probabilities["tower"] + answers.probabilities["hub"]).all(axis=1)
    for head in pair.tower.spec.heads:
        if (mask := is_answered & (rows.decision_types == head.decision_type)).sum() < MIN_COMPARISON_ROWS:
            continue
        tower, hub = (answers.probabilities[name][mask, : head.class_count] for name in ("tower", "hub"))
        with np.errstate(invalid="ignore", divide="ignore"):
            correlations = np.nan_to_num(np.corrcoef(tower.T, hub.T))[: head.class_count, head.class_count :]
        index = int(correlations.diagonal().argmin())
        if correlations[index, index] < 0 and correlations.max(axis=1).min() > _MIN_PERMUTED_CORRELATION:
            raise InputError(
                f"{head.decision_type.label} class {index} of the tower model matches class "
                f"{correlations[index].argmax()} of the hub model; the two models must order their classes alike"
            )
