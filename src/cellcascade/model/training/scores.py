"""Additive scores of a model's answers on labelled rows. They travel in node reports."""

import itertools
import math
import zlib
from collections import Counter
from collections.abc import Iterable
from typing import Annotated

import msgspec
import numpy as np

from cellcascade.model.spec import MAX_CLASS_COUNT, DecisionType, Floats, LabelledRows
from cellcascade.model.training.action_costs import (
    MAX_SUM,
    Actions,
    Sum,
    UnsignedSum,
    build_cost_matrix,
    get_action_costs,
)

MAX_COUNT = 2**53
MAX_LOSS_SUM = 1e18
_Count = Annotated[int, msgspec.Meta(ge=0, le=MAX_COUNT)]
ClassCounts = Annotated[tuple[_Count, ...], msgspec.Meta(max_length=MAX_CLASS_COUNT)]


class CostSums(msgspec.Struct, frozen=True, array_like=True, gc=False):
    matrix_hash: _Count
    """Realized costs under different cost matrices are not comparable."""
    row_count: _Count
    cost_sum: Sum
    squared_sum: UnsignedSum


class HeadScore(msgspec.Struct, frozen=True, array_like=True, gc=False):
    decision_type: DecisionType
    loss_sum: Annotated[float, msgspec.Meta(ge=0, le=MAX_LOSS_SUM)]
    label_counts: ClassCounts
    """The number of rows of each class."""
    correct_counts: ClassCounts
    """The number of rows of each class whose action was that class."""
    costs: CostSums | None = None
    """None up to release 0.4."""


Scores = tuple[HeadScore, ...]


class MeanCost(msgspec.Struct, frozen=True):
    mean: float
    standard_error: float
    matrix_hash: int


class Quality(msgspec.Struct, frozen=True):
    row_count: int
    log_loss: float
    accuracy: float
    recall: dict[str, list[float | None]]
    """By decision type and class. None for a class without rows."""
    cost: dict[str, MeanCost] = {}
    """By decision type, the realized cost of the actions."""


def score_answers(rows: LabelledRows, losses: Floats, actions: Actions) -> Scores:
    scores = []
    for gate in actions.gates:
        if (mask := rows.decision_types == gate.decision_type).any():
            matrix = build_cost_matrix(actions.schema, gate)
            label_counts, correct_counts = (
                tuple(np.bincount(rows.labels[selection], minlength=len(matrix)).tolist())
                for selection in (mask, mask & (actions.indices == rows.labels))
            )
            costs = get_action_costs(matrix, rows.labels[mask], actions.indices[mask])
            sums = CostSums(zlib.crc32(matrix.tobytes()), len(costs), float(costs.sum()), float(costs @ costs))
            loss_sum = abs(float(losses[mask].sum()))
            scores.append(HeadScore(gate.decision_type, loss_sum, label_counts, correct_counts, sums))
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
            _add_costs([score.costs for score in group if score.costs]),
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
        cost={score.decision_type.label: _average_costs(score.costs) for score in scores if score.costs},
    )


def _average_costs(sums: CostSums) -> MeanCost:
    row_count = max(sums.row_count, 1)
    mean = sums.cost_sum / row_count
    return MeanCost(mean, math.sqrt(max(sums.squared_sum / row_count - mean**2, 0) / row_count), sums.matrix_hash)


def _add_costs(parts: list[CostSums]) -> CostSums | None:
    """While towers have different cost matrices, only the one with the most rows counts."""
    row_counts = Counter[int]()
    for part in parts:
        row_counts[part.matrix_hash] += part.row_count
    for matrix_hash, row_count in row_counts.most_common(1):
        sums = [(part.cost_sum, part.squared_sum) for part in parts if part.matrix_hash == matrix_hash]
        totals = (max(min(sum(values), MAX_SUM), -MAX_SUM) for values in zip(*sums, strict=True))
        return CostSums(matrix_hash, min(row_count, MAX_COUNT), *totals)
    return None


def _add_counts(parts: list[tuple[int, ...]]) -> tuple[int, ...]:
    return tuple(min(sum(counts), MAX_COUNT) for counts in itertools.zip_longest(*parts, fillvalue=0))
