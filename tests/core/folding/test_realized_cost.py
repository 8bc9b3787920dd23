"""The core refuses models whose log loss passes and whose actions cost more."""

import dataclasses

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from cellcascade.config.learning import LearningSettings
from cellcascade.core.folding import candidate, model_updates
from cellcascade.core.validation.action_changes import count_fleet_changes
from cellcascade.core.validation.model_checks import validate_import, validate_on_trusted_rows, validate_served_import
from cellcascade.core.validation.recent_rows import LearningState, weight_by_traffic, weight_equally
from cellcascade.delta.sample import Sample, SampleOrigin
from cellcascade.errors import InputError
from cellcascade.lab.bench.quality.fleet import LearningFleet
from cellcascade.model.format.rows import encode_rows
from cellcascade.model.format.tensors import get_trainable_vector, replace_trainable_vector, split_trainable_vector
from cellcascade.model.training.evaluation import PairAnswers
from cellcascade.model.training.operating_point import confirm_weights
from tests.model.rare_class import declare_costs, draw_rare_rows, import_classifier
from tests.model.synthetic import draw_rows, get_trained_pair, remove_fallback_models

MISS_COSTS = [[0, 1], [19, 0]]
SETTINGS = LearningSettings()
LENIENT_LOSS = LearningSettings(max_import_loss_increase=10, max_trusted_loss_increase=10)


def encode_state(pair, tower_count=4, row_count=2000, seed=10):
    samples = [
        Sample(SampleOrigin(f"t{index}"), draw_rare_rows(row_count, seed + index)) for index in range(tower_count)
    ]
    state = LearningState()
    state.add_round(2, weight_by_traffic(samples, pair), pair, 10000)
    return msgspec.msgpack.encode(state)


def get_costly_pair(temperature=None):
    """A low `temperature` keeps the most probable class, and misses the handoffs that the costs ask for."""
    pair = declare_costs(import_classifier(None), MISS_COSTS)
    if temperature is None:
        return pair
    gates = tuple(replace(gate, tower_temperature=temperature, hub_temperature=temperature) for gate in pair.gates)
    return dataclasses.replace(pair, gates=gates)


@pytest.mark.parametrize("source", ["recent", "trusted"])
def test_import_whose_actions_cost_more_is_refused(source):
    current, worse = get_costly_pair(), get_costly_pair(0.4)
    state = encode_state(current) if source == "recent" else None
    trusted_rows = encode_rows(draw_rare_rows(8000, 1), current.schema) if source == "trusted" else None

    assert validate_import(current, worse, state, LENIENT_LOSS, trusted_rows)
    with pytest.raises(InputError, match=f"on the {source} rows, the handoff actions cost 0.[45]"):
        validate_import(worse, current, state, LENIENT_LOSS, trusted_rows)


def test_import_that_loses_under_the_old_and_the_new_costs_is_refused():
    current, worse = get_costly_pair(), declare_costs(get_costly_pair(0.3), [[0, 1], [15, 0]])
    with pytest.raises(InputError, match="handoff actions cost"):
        validate_import(worse, current, encode_state(current), LENIENT_LOSS)


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("get_pair", [get_costly_pair, lambda: confirm_weights(import_classifier("balanced"))])
def test_import_that_changes_the_costs_passes_and_its_changed_actions_are_counted(get_pair, is_reversed):
    pair, current = (get_pair(), import_classifier(None))[:: -1 if is_reversed else 1]

    state = encode_state(current)
    assert validate_import(pair, current, state, SETTINGS)
    changes = count_fleet_changes(pair, current, state, None)
    changed_count, row_count = changes.counts["handoff"]
    assert changes.source == "recent" and changed_count / row_count == pytest.approx(0.19, abs=0.03)
    assert count_fleet_changes(current, current, state, None).counts["handoff"] == (0, row_count)


@pytest.mark.parametrize(("class_weight", "bias_error"), [(None, -3.0), (None, 2.0), ("balanced", 2.5)])
def test_biased_import_is_not_judged_by_the_class_weights_that_its_bias_shows(class_weight, bias_error):
    current, biased = import_classifier(class_weight), import_classifier(class_weight, bias_error=bias_error)
    state = encode_state(current)

    assert biased.gates[0].tower_class_weights
    with pytest.raises(InputError, match=r"has log loss .* --confirm-class-weights"):
        validate_import(biased, current, state, SETTINGS)
    validate_import(confirm_weights(biased), current, state, SETTINGS)


def test_every_cost_comparison_uses_the_released_weights_until_the_new_ones_are_confirmed():
    current, shifted = import_classifier(None), import_classifier("balanced")
    state = encode_state(current)

    with pytest.raises(InputError, match=r"handoff actions cost .* --confirm-class-weights"):
        validate_import(shifted, current, state, LENIENT_LOSS)
    with pytest.raises(InputError, match="the generation before the import"):
        validate_served_import(shifted, 2, state, [], SETTINGS, 4, current)
    assert validate_served_import(confirm_weights(shifted), 2, state, [], SETTINGS, 4, current).is_valid


@pytest.mark.parametrize(("class_weight", "calibration"), [("balanced", "natural"), (None, "resampled")])
def test_retrained_classifier_with_the_released_operating_point_needs_no_confirmation(class_weight, calibration):
    current, retrained = import_classifier(class_weight), import_classifier(class_weight, calibration, seed=1)
    assert retrained.gates[0].tower_class_weights
    assert validate_import(retrained, current, encode_state(current), SETTINGS)


def test_import_whose_cost_looks_higher_on_few_rows_awaits_more():
    current, worse = get_costly_pair(), get_costly_pair(0.4)
    state = encode_state(current, row_count=200)

    assert validate_import(current, worse, state, LENIENT_LOSS)
    assert not validate_import(worse, current, state, LENIENT_LOSS)
    assert validate_served_import(current, 2, state, [], SETTINGS, 4, worse) == (True, None, False)
    assert validate_served_import(worse, 2, state, [], SETTINGS, 4, current) == (False, None, True)


def test_few_rows_rarely_end_the_validation_of_a_worse_import():
    current, worse = get_costly_pair(), get_costly_pair(0.4)
    states = (encode_state(current, row_count=100, seed=4 * index) for index in range(50))
    assert sum(validate_served_import(worse, 2, item, [], SETTINGS, 4, current).is_valid for item in states) <= 2


def test_small_cost_increases_on_the_trusted_rows_cannot_add_up():
    parent, state = get_costly_pair(), LearningState()
    trusted_rows, passed_count = encode_rows(draw_rare_rows(8000, 1), parent.schema), 0
    with pytest.raises(InputError, match="those of its best ancestor"):
        for temperature in np.geomspace(0.95, 0.4, 20).tolist():
            validate_on_trusted_rows(pair := get_costly_pair(temperature), parent, trusted_rows, state, LENIENT_LOSS)
            parent, passed_count = pair, passed_count + 1
    assert passed_count > 3


@pytest.mark.parametrize(("sender_count", "tower_count", "is_refused"), [(3, 6, True), (1, 1, True), (1, 6, False)])
def test_deferred_validation_compares_the_import_with_its_baseline(sender_count, tower_count, is_refused):
    baseline, worse = get_costly_pair(), get_costly_pair(0.25)
    arguments = 2, encode_state(baseline, sender_count), [], SETTINGS, tower_count

    assert validate_served_import(baseline, *arguments, worse).suspicion is None
    if is_refused:
        with pytest.raises(InputError, match="the generation before the import"):
            validate_served_import(worse, *arguments, baseline)
    else:
        result = validate_served_import(worse, *arguments, baseline)
        assert not result.is_valid and "handoff actions cost" in result.suspicion


@pytest.mark.parametrize(("interference_bias", "is_full_step"), [(0, True), (4, False)])
def test_step_that_lowers_the_log_loss_shrinks_if_it_raises_the_cost_of_one_decision_type(
    monkeypatch, interference_bias, is_full_step
):
    pair, rows = get_trained_pair(), draw_rows(4000, seed=1)
    rows.labels[rows.decision_types == 0] = 0
    update = np.zeros(pair.tower.spec.parameter_count, np.float32)
    split_trainable_vector(pair.tower.spec, update)["layer1.bias"][:] = 8, 0, 0, interference_bias, 0
    vector = get_trainable_vector(pair.tower)
    monkeypatch.setattr(model_updates, "apply_patch", replace_trainable_vector)  # The codec would blur the update.

    result = model_updates.search_step(
        pair, lambda step: vector + update * np.float32(step), weight_equally(rows), [], False
    )

    assert result.harm is None and (result.step == 1) == is_full_step


def test_recalibration_that_makes_the_actions_worse_is_dropped(monkeypatch):
    pair = get_costly_pair()
    monkeypatch.setattr(candidate, "calibrate_gates", lambda *arguments: get_costly_pair(0.25).gates)

    learned = LearningFleet(pair).run_period([draw_rare_rows(200, seed) for seed in range(100)])

    assert learned.tower.spec != pair.tower.spec
    assert remove_fallback_models(learned.gates) == remove_fallback_models(pair.gates)


def test_changes_of_a_built_in_model_are_counted_on_synthetic_rows_without_any_other():
    current = get_trained_pair()
    pair = declare_costs(current, [[0, 9, 9], [1, 0, 1], [1, 1, 0]])
    rows = draw_rows(8000)
    new, old = (PairAnswers(item, rows).choose_actions().indices[rows.decision_types == 0] for item in (pair, current))

    changes = count_fleet_changes(pair, current, None, None)

    assert changes.source == "synthetic" and changes.counts["interference"][0] == 0
    assert np.divide(*changes.counts["handoff"]) == pytest.approx((new != old).mean(), abs=0.03)
