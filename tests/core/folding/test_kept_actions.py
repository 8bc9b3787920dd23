"""Learning keeps the imported operating point, and the answers of a decision type without outcomes."""

import dataclasses
import functools
import itertools
from unittest import mock

import msgspec
import numpy as np
import pytest

from cellcascade.core.folding import candidate
from cellcascade.lab.bench.quality import fleet as learning_fleet
from cellcascade.lab.bench.quality.fleet import LearningFleet
from cellcascade.model.format.rows import select_rows
from cellcascade.model.spec import DecisionType, Gate, Head, LabelledRows
from cellcascade.model.training.evaluation import PairAnswers
from cellcascade.model.training.pair import train_model_pair
from cellcascade.tower.deltas.objective import PLAIN_OBJECTIVE
from tests.model.rare_class import draw_rare_rows, import_classifier, measure_recall
from tests.model.synthetic import remove_fallback_models

TEACHERS = np.random.default_rng(7).standard_normal((3, 12, 4))
"""Of handoff, of interference, and of handoff after drift."""


def disable_tower_objective(monkeypatch):
    """Towers then train as those of release 0.4."""

    def prepare_objective(*arguments):
        yield
        return PLAIN_OBJECTIVE

    monkeypatch.setattr(learning_fleet, "prepare_objective", prepare_objective)


def learn_rare_class(pair, tower_count=2, outcome_count=1000):
    fleet, seeds = LearningFleet(pair), itertools.count(100)
    for _ in range(12):
        fleet.run_period([draw_rare_rows(outcome_count, next(seeds)) for _ in range(tower_count)])
    return fleet.pairs[-1]


@pytest.mark.parametrize("calibration", ["natural", "resampled", None])
@pytest.mark.parametrize("class_weight", ["balanced", None])
def test_learning_keeps_the_recall_of_the_rare_class(class_weight, calibration):
    learned = learn_rare_class(pair := import_classifier(class_weight, calibration))

    assert learned.tower.spec != pair.tower.spec
    assert bool(learned.gates[0].tower_class_weights) == bool(class_weight)
    assert measure_recall(learned) == pytest.approx(measure_recall(pair), abs=0.05)


def test_generation_of_release_0_4_keeps_its_recall():
    pair = import_classifier("balanced")
    fields = remove_fallback_models(pair.gates)[0].list_hashed_fields()
    gate = msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=Gate)

    learned = learn_rare_class(dataclasses.replace(pair, gates=(gate,)))

    assert learned.gates[0].tower_class_weights and learned.gates[0].has_confirmed_weights
    assert measure_recall(learned) == pytest.approx(measure_recall(pair), abs=0.05)


def test_towers_with_few_outcomes_keep_the_recall_and_the_weights_become_final():
    learned = learn_rare_class(pair := import_classifier("balanced"), tower_count=12, outcome_count=32)

    assert not learned.gates[0].has_provisional_weights
    assert measure_recall(learned) == pytest.approx(measure_recall(pair), abs=0.03)


def test_steps_are_small_until_the_weights_of_an_import_without_calibration_rows_are_precise(monkeypatch):
    search_step = mock.Mock(wraps=candidate.search_step)
    monkeypatch.setattr(candidate, "search_step", search_step)

    learned = learn_rare_class(import_classifier("balanced", None), tower_count=8, outcome_count=64)

    max_steps = [call.kwargs["steps"][0] for call in search_step.call_args_list]
    assert (max_steps[2], max_steps[-1], learned.gates[0].has_provisional_weights) == (1 / 16, 1, False)


def test_core_keeps_the_recall_while_towers_ignore_the_weights(monkeypatch):
    disable_tower_objective(monkeypatch)
    pair = import_classifier("balanced")
    assert measure_recall(learn_rare_class(pair, tower_count=4)) == pytest.approx(measure_recall(pair), abs=0.1)


def draw_rows(row_count, seed, interference_share=0.5, has_drifted=True):
    """Interference rows have other features than handoff rows."""
    generator = np.random.default_rng(seed)
    types = (generator.random(row_count) < interference_share).astype(np.uint8)
    features = generator.standard_normal((row_count, 12), np.float32)
    labels = np.einsum("rf,rfc->rc", features, TEACHERS[np.where(types, 1, 2 * has_drifted)]).argmax(axis=1)
    features[types == 1, :4] += 2
    return LabelledRows(types, features, labels.astype(np.uint8))


@functools.cache
def get_shared_pair():
    rows, heads = draw_rows(6000, 0, has_drifted=False), [Head(item, 4) for item in DecisionType]
    return train_model_pair(rows, heads, tower_widths=(32,), hub_widths=(48, 48), step_count=600)


def measure_accuracies(pair, name):
    rows = draw_rows(10000, seed=99)
    is_right = PairAnswers(pair, rows).choose_actions(name).indices == rows.labels
    return np.array([is_right[rows.decision_types == item].mean() for item in DecisionType])


def learn_drifted_handoffs(fleet, period_count, interference_share=0.0):
    for _ in range(period_count):
        seed = 10 * len(fleet.pairs)
        requests = [{DecisionType.INTERFERENCE: draw_rows(512, seed + index, 1).features} for index in range(5, 9)]
        fleet.run_period([draw_rows(1000, seed + index, interference_share) for index in range(1, 5)], requests)
    return fleet.pairs[-1]


@pytest.mark.parametrize("interference_share", [0, 0.003, 0.04])
def test_decision_type_with_few_outcomes_keeps_its_accuracy_while_the_other_learns(interference_share):
    pair = get_shared_pair()
    learned = learn_drifted_handoffs(LearningFleet(pair), 20, interference_share)

    assert [gate.lacks_outcomes for gate in learned.gates] == [False, True]
    for name in ("tower", "hub"):
        handoff_gain, interference_gain = measure_accuracies(learned, name) - measure_accuracies(pair, name)
        assert handoff_gain > 0.15 and interference_gain > -0.015


def test_core_limits_the_total_change_while_towers_ignore_the_anchor(monkeypatch):
    disable_tower_objective(monkeypatch)
    pair = get_shared_pair()
    learned = learn_drifted_handoffs(LearningFleet(pair), 20)
    assert measure_accuracies(learned, "tower")[1] > measure_accuracies(pair, "tower")[1] - 0.015


def test_decision_type_learns_again_once_it_has_outcomes():
    fleet = LearningFleet(get_shared_pair())
    learn_drifted_handoffs(fleet, 3)
    for seed in range(6):
        parts = [draw_rows(1000, 1000 + 10 * seed + index) for index in range(4)]
        for rows in parts:
            rows.labels[rows.decision_types == 1] ^= 1
        learned = fleet.run_period(parts)

    rows = select_rows(parts[0], parts[0].decision_types == 1)
    assert not learned.gates[1].lacks_outcomes
    assert (PairAnswers(learned, rows).choose_actions("tower").indices == rows.labels).mean() > 0.8
