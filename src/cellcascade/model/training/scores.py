"""Additive scores of a model's answers on labelled rows. They travel in node reports."""

import itertools
from collections.abc import Iterable, Sequence
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.model.serving.heads import compute_row_losses
from cellcascade.model.spec import MAX_CLASS_COUNT, DecisionType, Floats, Head, LabelledRows

MAX_COUNT = 2**53
MAX_LOSS_SUM = 1e18
_Counts = Annotated[
    tuple[Annotated[int, msgspec.Meta(ge=0, le=MAX_COUNT)], ...], msgspec.Meta(max_length=MAX_CLASS_COUNT)
]


class HeadScore(msgspec.Struct, frozen=True, array_like=True, gc=False):
    decision_type: DecisionType
    loss_sum: Annotated[float, msgspec.Meta(ge=0, le=MAX_LOSS_SUM)]
    label_counts: _Counts
    """The number of rows of each class."""
    correct_counts: _Counts
    """The number of rows of each class whose action was that class."""


Scores = tuple[HeadScore, ...]


class Quality(msgspec.Struct, frozen=True):
    row_count: int
    log_loss: float
    accuracy: float
    recall: dict[str, list[float | None]]
    """By decision type and class. None for a class without rows."""


def score_answers(
    heads: Sequence[Head], rows: LabelledRows, probabilities: Floats, actions: NDArray[np.uint8]
) -> Scores:
    losses, scores = compute_row_losses(probabilities, rows.labels), []
    for head in heads:
        if (mask := rows.decision_types == head.decision_type).any():
            label_counts, correct_counts = (
                tuple(np.bincount(rows.labels[selection], minlength=head.class_count).tolist())
                for selection in (mask, mask & (actions == rows.labels))
            )
            scores.append(HeadScore(head.decision_type, abs(float(losses[mask].sum())), label_counts, correct_counts))
    return tuple(scores)


def merge_scores(parts: Iterable[Scores]) -> Scores:
    """Return the scores of all the rows of `parts`. Sums saturate, so that the result can be decoded."""
    groups: dict[DecisionType, list[HeadScore]] = {}
    for score in itertools.chain.from_iterable(parts):
        groups.setdefault(score.decision_type, []).append(score)
    return tuple(
        HeadScore(
            decision_type,
            min(sum(score.loss_sum for score in group), MAX_LOSS_SUM),
            _add_counts([score.label_counts for score in group]),
            _add_counts([score.correct_counts for score in group]),
        )
        for decision_type, group in sorted(groups.items())
    )


def summarize_scores(scores: Scores) -> Quality | None:
    """Return None if `scores` cover no row."""
    if not (row_count := sum(sum(score.label_counts) for score in scores)):
        return None
    return Quality(
        row_count,
        log_loss=sum(score.loss_sum for score in scores) / row_count,
        accuracy=sum(sum(score.correct_counts) for score in scores) / row_count,
        recall={
            score.decision_type.label: [
                correct_count / label_count if label_count else None
                for correct_count, label_count in zip(score.correct_counts, score.label_counts, strict=False)
            ]
            for score in scores
            if len(score.label_counts) > 1  # The core sums the classes of old records.
        },
    )


def _add_counts(parts: list[tuple[int, ...]]) -> tuple[int, ...]:
    return tuple(min(sum(counts), MAX_COUNT) for counts in itertools.zip_longest(*parts, fillvalue=0))
