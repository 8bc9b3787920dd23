"""Trials on the radio simulator, which can drift. The tower model reads no history, so the hub model has a lead."""

import dataclasses
from collections.abc import Callable, Sequence

from cellcascade.admin.training_data.dataset import load_dataset
from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.lab.bench.quality.advantage import create_cost_schema, measure_costs
from cellcascade.lab.bench.quality.fleet import LearningFleet
from cellcascade.lab.bench.quality.traces import Figures
from cellcascade.model.format.rows import concatenate_rows
from cellcascade.model.format.tensors import build_model
from cellcascade.model.spec import LabelledRows, ModelPair
from cellcascade.model.training.evaluation import PairAnswers
from cellcascade.model.training.pair import train_model_pair

_TOWER_COUNT = 30
_GENERATION_COUNT = 20
_DRIFT_PERIOD = 4
_OUTCOME_COUNT = 1000
_SIMULATOR = RadioSimulator()

_Fault = Callable[[LabelledRows], LabelledRows]


def run_simulator_trials(seed: int) -> Figures:
    dataset = load_dataset(None, None, seed)
    arguments = dataset.training_rows, dataset.heads, _SIMULATOR.tower_feature_count
    pair = train_model_pair(*arguments, seed=seed)
    frozen_hub = build_model("mlp", pair.hub.spec.feature_count, dataset.heads, pair.hub.tensors, trainable_names=())
    schema = create_cost_schema(pair.hub.spec.feature_count, dataset.heads)
    cost_pair = train_model_pair(*arguments, seed=seed, schema=schema)
    return {
        "costs": measure_costs(cost_pair, concatenate_rows(_draw_outcomes(seed, 0))),
        "drift_with_costs": _run_drift(cost_pair, seed),
        "drift": _run_drift(pair, seed),
        "drift_frozen_hub": _run_drift(dataclasses.replace(pair, hub=frozen_hub), seed),
        "drift_x1000": _run_drift(pair, seed, faults=[_multiply_features] * (_TOWER_COUNT // 10)),
        "drift_8_towers": _run_drift(pair, seed, tower_count=8),
        "drift_8_raw_dbm": _run_drift(pair, seed, tower_count=8, faults=[_convert_to_dbm]),
        "rollback": _run_rollback(pair, seed),
    }


def _run_drift(
    pair: ModelPair, seed: int, tower_count: int = _TOWER_COUNT, faults: Sequence[_Fault] = ()
) -> dict[str, float]:
    """`faults` apply to the first towers throughout. Every generation is tested on drifted rows."""
    fleet = LearningFleet(pair)
    for period in range(1, _GENERATION_COUNT):
        outcomes = _draw_outcomes(seed, period, tower_count, drift=float(period >= _DRIFT_PERIOD))
        outcomes[: len(faults)] = [fault(rows) for fault, rows in zip(faults, outcomes, strict=False)]
        fleet.run_period(outcomes)
    return fleet.summarize_run(
        concatenate_rows(_draw_outcomes(seed, 0, tower_count, drift=1.0)), len(faults), _DRIFT_PERIOD
    )


def _run_rollback(pair: ModelPair, seed: int) -> dict[str, float]:
    """Every tower swaps two label codes for five periods, and for one more after the rollback."""
    fleet, rows, pairs = LearningFleet(pair), concatenate_rows(_draw_outcomes(seed, 0)), []
    for period in range(1, 16):
        if period == 9:
            fleet.roll_back(4)
        outcomes = _draw_outcomes(seed, period)
        pairs.append(fleet.run_period(list(map(_swap_labels, outcomes)) if 4 <= period <= 9 else outcomes))
    accuracies = [
        float((PairAnswers(item, rows).probabilities["hub"].argmax(1) == rows.labels).mean()) for item in pairs
    ]
    return {
        "hub_accuracy_before": accuracies[2],
        "hub_accuracy_at_rollback": accuracies[7],
        "min_hub_accuracy_after": min(accuracies[8:]),
    }


def _draw_outcomes(seed: int, period: int, tower_count: int = _TOWER_COUNT, drift: float = 0.0) -> list[LabelledRows]:
    period_seed = seed * _GENERATION_COUNT + period
    return [_SIMULATOR.draw_evaluation_rows(_OUTCOME_COUNT, period_seed, index, drift) for index in range(tower_count)]


def _multiply_features(rows: LabelledRows) -> LabelledRows:
    return dataclasses.replace(rows, features=rows.features * 1000)


def _convert_to_dbm(rows: LabelledRows) -> LabelledRows:
    features = rows.features.copy()
    features[:, 0] = features[:, 0] * 9 - 81
    return dataclasses.replace(rows, features=features)


def _swap_labels(rows: LabelledRows) -> LabelledRows:
    return dataclasses.replace(rows, labels=rows.labels ^ (rows.labels < 2))
