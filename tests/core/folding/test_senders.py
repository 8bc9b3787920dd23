"""The labelled rows of one tower decide no validation."""

import dataclasses

import msgspec
import numpy as np
import pytest

from cellcascade.core.validation.model_checks import validate_import, validate_served_import
from cellcascade.core.validation.recent_rows import LearningState, weight_by_traffic
from cellcascade.delta.sample import Sample, SampleOrigin, encode_sample
from cellcascade.errors import InputError
from cellcascade.model.format.rows import select_rows
from cellcascade.model.training.evaluation import PairAnswers
from cellcascade.model.training.pair import train_model_pair
from tests.core.folding.test_candidate import SETTINGS
from tests.model.synthetic import HEADS, draw_rows, get_trained_pair


def draw_biased_sample(pair):
    """Return rows on which the two models differ, labelled with the tower model's class."""
    rows = draw_rows(20000, seed=9)
    tower, hub = (PairAnswers(pair, rows).probabilities[name].argmax(axis=1) for name in ("tower", "hub"))
    rows = dataclasses.replace(rows, labels=tower.astype(np.uint8))
    return Sample(SampleOrigin("biased"), select_rows(rows, np.flatnonzero(tower != hub)[:600]))


def draw_correct_samples(tower_count, row_count=300):
    return [Sample(SampleOrigin(f"t{index}"), draw_rows(row_count, seed=index + 1)) for index in range(tower_count)]


def encode_state(pair, samples):
    state = LearningState()
    state.add_round(2, weight_by_traffic(samples, pair), pair, 10000)
    return msgspec.msgpack.encode(state)


def validate_samples(pair, samples, is_stored, tower_count=6):
    queued = [] if is_stored else [encode_sample(sample, pair.schema) for sample in samples]
    state = encode_state(pair, samples) if is_stored else None
    return validate_served_import(pair, 2, state, queued, SETTINGS, tower_count)


@pytest.mark.parametrize("is_stored", [False, True])
@pytest.mark.parametrize("correct_count", [0, 2])
def test_one_tower_cannot_fail_a_served_hub_model(correct_count, is_stored):
    pair = get_trained_pair()
    samples = [draw_biased_sample(pair), *draw_correct_samples(correct_count)]
    result = validate_samples(pair, samples, is_stored)
    assert result.is_valid == (result.suspicion is None) == bool(correct_count)


@pytest.mark.parametrize("correct_row_count", [150, 600])
def test_one_of_two_towers_cannot_pass_a_bad_hub_model(correct_row_count):
    untrained = train_model_pair(draw_rows(2000), HEADS, 6, step_count=0).hub
    pair, rows = dataclasses.replace(get_trained_pair(), hub=untrained), draw_rows(2000, seed=9)
    labels = PairAnswers(pair, rows).probabilities["hub"].argmax(axis=1).astype(np.uint8)
    biased = Sample(SampleOrigin("biased"), dataclasses.replace(rows, labels=labels))
    samples = [biased, Sample(SampleOrigin("correct"), draw_rows(correct_row_count, seed=1))]

    result = validate_samples(pair, samples, is_stored=False)

    assert not result.is_valid and bool(result.suspicion) == (correct_row_count == 600)
    with pytest.raises(InputError, match="the hub model is wrong"):
        validate_samples(pair, [*samples, *draw_correct_samples(1)], is_stored=False)


def test_two_towers_pass_a_healthy_hub_model():
    assert validate_samples(get_trained_pair(), draw_correct_samples(2), is_stored=False) == (True, None, False)


def test_two_towers_or_the_only_tower_of_a_fleet_fail_an_untrained_hub_model():
    untrained = train_model_pair(draw_rows(2000), HEADS, 6, step_count=0).hub
    pair = dataclasses.replace(get_trained_pair(), hub=untrained)
    for tower_count in (1, 2):
        with pytest.raises(InputError, match="the hub model is wrong"):
            validate_samples(pair, draw_correct_samples(tower_count), False, tower_count)


def test_one_tower_cannot_refuse_an_import():
    pair = get_trained_pair()
    state = encode_state(pair, [draw_biased_sample(pair), *draw_correct_samples(2)])
    assert validate_import(pair, pair, state, SETTINGS)


def test_sample_without_a_tower_id_is_not_a_second_tower():
    pair = get_trained_pair()
    sample = draw_biased_sample(pair)
    for samples in ([sample._replace(origin=SampleOrigin())], [sample, sample._replace(origin=SampleOrigin())]):
        assert not validate_samples(pair, samples, is_stored=False).is_valid


def test_one_tower_with_many_outcomes_cannot_hide_a_worse_import():
    current, rows = get_trained_pair(), draw_rows(600, seed=8, drift=1)
    worse = train_model_pair(draw_rows(10000, drift=1), HEADS, 6, hub_widths=(48, 48), step_count=400)
    state = encode_state(current, [Sample(SampleOrigin("biased", 10**9), rows), *draw_correct_samples(3)])
    with pytest.raises(InputError, match="and the current pair"):
        validate_import(worse, current, state, SETTINGS, is_learned=True)


def test_one_of_two_towers_cannot_hide_a_worse_import():
    current, rows = get_trained_pair(), draw_rows(600, seed=8, drift=1)
    worse = train_model_pair(draw_rows(10000, drift=1), HEADS, 6, hub_widths=(48, 48), step_count=400)
    state = encode_state(current, [Sample(SampleOrigin("biased"), rows), *draw_correct_samples(1)])
    with pytest.raises(InputError, match="300 recent rows of one of two towers and the current pair"):
        validate_import(worse, current, state, SETTINGS, is_learned=True)
    retrained = train_model_pair(draw_rows(10000, seed=3), HEADS, 6, hub_widths=(48, 48), step_count=400)
    state = encode_state(current, draw_correct_samples(2))
    assert validate_import(current, current, state, SETTINGS)
    assert not validate_import(retrained, current, state, SETTINGS)  # Its cost needs more rows.
    state = encode_state(current, draw_correct_samples(2, row_count=4000))
    assert validate_served_import(retrained, 2, state, [], SETTINGS, 2, current) == (True, None, False)
