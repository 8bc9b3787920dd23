"""Trials on recorded traces. Each trains on two thirds of the recording days and tests on the others."""

import dataclasses
import importlib.util
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from cellcascade.admin.training_data import traces as trace_data
from cellcascade.admin.training_data.radio import HANDOFF_HYSTERESIS_DB
from cellcascade.admin.training_data.trace_reader import Trace
from cellcascade.lab.bench.quality.advantage import create_cost_schema, measure_costs
from cellcascade.lab.bench.quality.fleet import LearningFleet
from cellcascade.lab.checker.outputs import compute_pr_auc
from cellcascade.model.format.rows import concatenate_rows, select_rows
from cellcascade.model.serving.fallback import FallbackModel
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.heads import compute_row_losses
from cellcascade.model.spec import DecisionType, Floats, Gate, Head, LabelledRows, ModelPair
from cellcascade.model.training.evaluation import PairAnswers
from cellcascade.model.training.pair import train_model_pair

FOLD_COUNT = 3

_HEADS = tuple(Head(decision_type, 2) for decision_type in DecisionType)
_TOWER_COUNT = 30
_FAULTY_TOWER_COUNT = 3
_GENERATION_COUNT = 30
_MEAN_OUTCOME_COUNT = 1000
_BLOCK_ROW_COUNT = 300
"""In the case `new_days`, towers learn from every other block of five minutes of the test days."""
_ESCALATION_CAP = 0.1

Figures = dict[str, dict[str, float]]
"""By case and by figure."""


@dataclass(frozen=True)
class FoldResult:
    rows: LabelledRows
    probabilities: dict[str, Floats]
    """By system."""
    figures: Figures


def run_fold(traces: list[Trace], fold_index: int, seed: int) -> FoldResult:
    test_days = sorted({trace.day for trace in traces}, reverse=True)[fold_index::FOLD_COUNT]
    training_rows, training_towers = _assign_towers([trace for trace in traces if trace.day not in test_days], seed)
    rows, towers = _assign_towers([trace for trace in traces if trace.day in test_days], seed)
    pair = train_model_pair(training_rows, _HEADS, seed=seed)
    answers = PairAnswers(pair, rows)
    is_within_cap = answers.is_escalated.copy()
    for tower_index in np.unique(towers):
        confidence = answers.confidence[towers == tower_index]
        is_within_cap[towers == tower_index] &= confidence < np.quantile(confidence, _ESCALATION_CAP)
    probabilities = dict(answers.probabilities)
    probabilities["capped_cascade"] = np.where(is_within_cap[:, None], probabilities["cascade"], probabilities["tower"])
    fallback = FallbackModel(_HEADS, pair.gates, pair.schema)
    probabilities["fallback"] = fallback.answer_rows(rows.decision_types, rows.features)[0]
    if importlib.util.find_spec("lightgbm"):
        probabilities["boosted_trees"] = _predict_with_trees(training_rows, rows, seed)
    figures = {
        name: {
            "escalation_share": float(mask.mean()),
            "max_tower_escalation_share": max(float(mask[towers == index].mean()) for index in np.unique(towers)),
        }
        for name, mask in (("cascade", answers.is_escalated), ("capped_cascade", is_within_cap))
    }
    schema = create_cost_schema(rows.features.shape[1], _HEADS)
    figures["costs"] = measure_costs(train_model_pair(training_rows, _HEADS, seed=seed, schema=schema), rows)
    for name, faulty_count in (("no_drift", 0), ("flipped_labels", _FAULTY_TOWER_COUNT)):
        figures[name] = _run_learning(pair, training_rows, training_towers, rows, faulty_count, seed)
    is_learned = np.arange(len(rows)) // _BLOCK_ROW_COUNT % 2 == 0
    figures["new_days"] = _run_learning(
        pair, select_rows(rows, is_learned), towers[is_learned], select_rows(rows, ~is_learned), 0, seed
    )
    return FoldResult(rows, probabilities, figures)


def pool_folds(folds: list[FoldResult]) -> Figures:
    """Return the figures of one seed, over the test rows of all `folds`."""
    rows, row_counts = concatenate_rows([fold.rows for fold in folds]), [len(fold.rows) for fold in folds]
    margins_db = rows.features[:, trace_data.NEIGHBOUR_MARGIN_INDEX] * trace_data.NEIGHBOUR_MARGIN_SCALE_DB
    figures = {"a3_rule": _score_handoffs(rows, margins_db.round(3) > HANDOFF_HYSTERESIS_DB)}
    for name in folds[0].probabilities:
        figures[name] = _score_probabilities(rows, np.concatenate([fold.probabilities[name] for fold in folds]))
    for name, values in folds[0].figures.items():
        means = {
            key: float(np.average([fold.figures[name][key] for fold in folds], None, row_counts)) for key in values
        }
        figures[name] = figures.get(name, {}) | means
    return figures


def _assign_towers(traces: list[Trace], seed: int) -> tuple[LabelledRows, NDArray[np.int64]]:
    """Return the rows of `traces` and each row's tower. All rows of a cell belong to one tower."""
    cell_ids, cell_indices = np.unique(trace_data.list_serving_cells(traces), return_inverse=True)
    towers = np.random.default_rng(seed).permutation(len(cell_ids)) % _TOWER_COUNT
    return trace_data.label_traces(traces), towers[cell_indices]


def _run_learning(
    pair: ModelPair,
    rows: LabelledRows,
    towers: NDArray[np.int64],
    test_rows: LabelledRows,
    faulty_count: int,
    seed: int,
) -> dict[str, float]:
    """The first `faulty_count` towers report flipped labels."""
    rows = dataclasses.replace(rows, labels=rows.labels ^ (towers < faulty_count))
    fleet, random = LearningFleet(pair), np.random.default_rng(seed)
    for _ in range(_GENERATION_COUNT):
        indices = random.integers(len(rows), size=_TOWER_COUNT * _MEAN_OUTCOME_COUNT)
        fleet.run_period([select_rows(rows, indices[towers[indices] == index]) for index in range(_TOWER_COUNT)])
    return fleet.summarize_run(test_rows, faulty_count)


def _predict_with_trees(training_rows: LabelledRows, rows: LabelledRows, seed: int) -> Floats:
    import lightgbm

    options = {"objective": "binary", "learning_rate": 0.05, "min_data_in_leaf": 100, "feature_fraction": 0.6}
    positive = np.zeros(len(rows), np.float32)
    for decision_type in DecisionType:
        part, mask = (
            select_rows(training_rows, training_rows.decision_types == decision_type),
            rows.decision_types == decision_type,
        )
        dataset = lightgbm.Dataset(part.features, part.labels)
        booster = lightgbm.train(options | {"seed": seed, "num_threads": 1, "verbose": -1}, dataset, 150)
        positive[mask] = booster.predict(rows.features[mask], num_threads=1)
    return np.column_stack([1 - positive, positive])


def _score_probabilities(rows: LabelledRows, probabilities: Floats) -> dict[str, float]:
    figures = {"log_loss": float(compute_row_losses(probabilities, rows.labels).mean())}
    for decision_type in DecisionType:
        mask = rows.decision_types == decision_type
        pr_auc = compute_pr_auc(probabilities[mask, 1].astype(np.float64), rows.labels[mask] == 1)
        figures[f"{decision_type.label}_pr_auc"] = pr_auc or 0.0
    gates = [Gate(head.decision_type, 0.0, 1.0, 1.0) for head in _HEADS]
    for suffix, schema in (("", None), ("_with_costs", create_cost_schema(rows.features.shape[1], _HEADS))):
        gate = ConfidenceGate(_HEADS, gates, schema)
        scores = _score_handoffs(rows, gate.choose_actions(probabilities, rows.decision_types) == 1)
        figures |= {key + suffix: value for key, value in scores.items()}
    return figures


def _score_handoffs(rows: LabelledRows, is_chosen: NDArray[np.bool_]) -> dict[str, float]:
    mask = rows.decision_types == DecisionType.HANDOFF
    is_chosen, is_positive = is_chosen[mask], rows.labels[mask] == 1
    correct_count = int((is_chosen & is_positive).sum())
    return {
        "handoff_recall": correct_count / max(int(is_positive.sum()), 1),
        "handoff_precision": correct_count / max(int(is_chosen.sum()), 1),
    }
