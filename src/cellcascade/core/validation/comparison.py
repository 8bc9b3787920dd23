"""Scores two pairs on the same labelled rows, with paired standard errors (journal/generation-comparison.md)."""

import contextlib
import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellcascade.core.validation.model_cost import compute_row_limit
from cellcascade.core.validation.recent_rows import HOLDOUT_INTERVAL, LearningState, WeightedRows
from cellcascade.core.validation.row_conversion import convert_rows
from cellcascade.errors import InputError
from cellcascade.generation.comparison import COST, LOG_LOSS, Estimate, Figure, TypeComparison
from cellcascade.model.schema import Schema
from cellcascade.model.spec import ModelPair
from cellcascade.model.training.action_costs import (
    build_cost_matrix,
    compare_costs,
    get_action_costs,
    map_actions,
    map_classes,
    replace_unconfirmed_weights,
)
from cellcascade.model.training.class_weights import compute_losses
from cellcascade.model.training.evaluation import MIN_COMPARISON_ROWS, PairAnswers, mark_held_out_rows

_MIN_NEWEST_ROWS = 4096
_MAX_RECORDED_ROWS = 8192
_PSEUDO_ROW_COUNT = 2
"""A variance includes this many further errors, so that rows that all agree do not give an interval without width."""

_Ratio = tuple[NDArray[Any], NDArray[Any]]
"""Each row's part of the numerator and of the denominator of a figure."""


def compare_with_parent(pair: ModelPair, parent: ModelPair, state: LearningState) -> tuple[TypeComparison, ...]:
    """Return the cost and the log loss for a release record, on the newest rows, or () if there are too few."""
    with contextlib.suppress(InputError):
        rows, schema = select_unseen_rows(pair, parent, state, max(state.count_newest_rows(), _MIN_NEWEST_ROWS))
        row_limit = min(compute_row_limit(pair.tower, pair.hub, parent.tower, parent.hub), _MAX_RECORDED_ROWS)
        return compare_pairs(pair, parent, rows[:row_limit], schema, has_class_figures=False)
    return ()


def select_unseen_rows(
    pair: ModelPair, reference: ModelPair, state: LearningState, row_limit: int
) -> tuple[WeightedRows, Schema]:
    """Return those of the newest `row_limit` rows on which the core trains no model, and their schema."""
    candidates = [(state.get_rows(item)[:row_limit], item.schema) for item in (pair, reference)]
    rows, schema = max(candidates, key=lambda candidate: len(candidate[0]))
    return rows[mark_held_out_rows(rows.rows, HOLDOUT_INTERVAL)], schema


def compare_pairs(
    pair: ModelPair,
    reference: ModelPair,
    rows: WeightedRows,
    schema: Schema,
    model: str = "cascade",
    *,
    has_class_figures: bool = True,
) -> tuple[TypeComparison, ...]:
    """Compare each decision type with enough of `rows`, which have `schema`. Raise InputError if there is none.

    A row counts if both pairs have its label, and `pair` has the action of `reference`.
    """
    for item in (pair, reference):
        rows, _ = convert_rows(rows, schema, item.schema)
    new_rows, old_rows = (convert_rows(rows, schema, item.schema)[1].rows for item in (pair, reference))
    new, old = PairAnswers(pair, new_rows), PairAnswers(reference, old_rows)
    actions, old_actions = new.choose_actions(model), old.choose_actions(model)
    gates, old_gates = replace_unconfirmed_weights(actions, old_actions), {g.decision_type: g for g in reference.gates}
    losses = old.losses[model], compute_losses(new.probabilities[model], new_rows, gates, for_hub=model == "hub")
    comparisons = []
    for gate in (gate for gate in gates if gate.decision_type in old_gates):
        old_output, output = (item.schema.get_output(gate.decision_type.label) for item in (reference, pair))
        classes, indices = (
            map_classes(old_output, output),
            np.flatnonzero(new_rows.decision_types == gate.decision_type),
        )
        indices = indices[map_actions(old_actions.indices[indices], classes) >= 0]
        if len(indices) < MIN_COMPARISON_ROWS:
            continue
        part = WeightedRows(new_rows, rows.weights, rows.senders)[indices]
        labels, weights, ones = part.rows.labels, part.weights, np.ones(len(indices))
        chosen = map_actions(old_actions.indices[indices], classes).astype(np.uint8), actions.indices[indices]
        matrix = build_cost_matrix(pair.schema, gate)
        old_choice, choice = (actions._replace(indices=item, gates=[gate]) for item in chosen)
        (costs,) = compare_costs(part.rows, choice, old_choice, weights)
        cost_error = math.sqrt(costs.variance) / float(weights.sum())  # It allows for a rare, costly label.
        least_cost = min(matrix[matrix > 0].tolist(), default=0.0)
        row_costs = [(get_action_costs(matrix, labels, item), ones) for item in chosen]
        figures = [
            _estimate_figure(COST, row_costs, weights, least_cost, cost_error),
            _estimate_figure(LOG_LOSS, [(item[indices], ones) for item in losses], weights, 0.0),
        ]
        for index, name in enumerate(output.class_names if has_class_figures else ()):
            has_label = labels == index
            precisions = [(has_label & (item == index), item == index) for item in chosen]
            recalls = [(has_label & (item == index), has_label) for item in chosen]
            figures.append(_estimate_figure(f"precision of {name}", precisions, weights))
            figures.append(_estimate_figure(f"recall of {name}", recalls, weights))
        old_matrix = build_cost_matrix(reference.schema, old_gates[gate.decision_type])
        has_equal_costs = min(classes) >= 0 and np.array_equal(matrix[np.ix_(classes, classes)], old_matrix)
        changed_share = float(np.average(chosen[0] != chosen[1], weights=weights))
        comparisons.append(
            TypeComparison(gate.decision_type.label, len(indices), changed_share, has_equal_costs, tuple(figures))
        )
    if not comparisons:
        raise InputError(
            f"{len(rows)} labelled rows fit both generations; expected {MIN_COMPARISON_ROWS} of one decision type"
        )
    return tuple(comparisons)


def _estimate_figure(
    name: str, ratios: list[_Ratio], weights: NDArray[Any], pseudo_value: float = 1.0, min_error: float = 0.0
) -> Figure:
    """`ratios` are those of the reference and the candidate. `min_error` bounds the difference's standard error.

    `pseudo_value` is the size of each of the _PSEUDO_ROW_COUNT errors.
    The errors come from each row's influence on its ratio (the delta method), so what both share cancels out.
    """
    estimates: list[Estimate | None] = []
    influences, pseudo_variances = [], []
    for numerators, denominators in ratios:
        if not (total := float(weights @ denominators.astype(np.float64))):
            estimates.append(None)
            continue
        shares = weights.astype(np.float64) / total
        mean = float(shares @ numerators)
        influences.append(shares * (numerators - mean * denominators))
        pseudo_variances.append(_PSEUDO_ROW_COUNT * (pseudo_value * float(shares**2 @ denominators)) ** 2)
        estimates.append(Estimate(mean, math.sqrt(influences[-1] @ influences[-1] + pseudo_variances[-1])))
    reference, candidate = estimates
    if reference is None or candidate is None:
        return Figure(name, reference, candidate, None)
    error = math.sqrt(((influences[1] - influences[0]) ** 2).sum() + max(pseudo_variances))
    return Figure(name, reference, candidate, Estimate(candidate.mean - reference.mean, max(error, min_error)))
