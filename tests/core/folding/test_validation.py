import dataclasses

import numpy as np
import pytest

from cellcascade.background.jobs import run_to_completion
from cellcascade.core.folding.candidate import build_candidate
from cellcascade.core.validation.model_checks import validate_import, validate_learned_pair
from cellcascade.core.validation.recent_rows import decode_state, roll_back_samples, weight_equally
from cellcascade.delta.content import build_delta_content
from cellcascade.delta.sample import SampleOrigin
from cellcascade.errors import InputError
from cellcascade.model.format.rows import concatenate_rows, encode_rows, select_rows
from cellcascade.model.format.tensors import attach_schema, replace_spec
from cellcascade.model.schema import InputSpec, Schema
from cellcascade.model.training.evaluation import evaluate_pair
from cellcascade.model.training.pair import train_model_pair
from cellcascade.model.training.savings import summarize_savings
from cellcascade.model.training.scores import summarize_scores
from cellcascade.tower.deltas.training import train_delta
from tests.core.folding.test_candidate import SETTINGS, sum_contents
from tests.model.onnx.test_training import create_model
from tests.model.synthetic import HEADS, draw_rows, get_trained_pair
from tests.model.test_hardware import import_pair


def swap_labels(rows):
    return dataclasses.replace(rows, labels=np.array([1, 0, 2], np.uint8)[rows.labels])


def fold_rows(pair, tower_rows, state=None, generation=1, trusted_rows=None):
    contents = []
    for index, rows in enumerate(tower_rows):
        origin = SampleOrigin(f"tower-{index}", len(rows), generation)
        contents.append(run_to_completion(train_delta(pair.tower, generation, 1, rows, SETTINGS, 0, origin)))
    return build_candidate(pair, sum_contents(pair, contents), state, SETTINGS, generation, trusted_rows)


def draw_tower_rows(generation, transform=lambda rows: rows):
    return [transform(draw_rows(1000, seed=10 * generation + index)) for index in range(4)]


def test_learned_generation_with_a_negative_variance_is_rejected_but_folded():
    def add_normalization(add, values):
        return add("BatchNormalization", values, np.ones(12, np.float32), *np.zeros((3, 12), np.float32))

    tower = create_model(add_normalization, extra_names=["BatchNormalization1.input4"])
    pair = dataclasses.replace(get_trained_pair(), tower=tower)
    content = build_delta_content(1, 1, np.full(tower.spec.parameter_count, -0.1, np.float32), 100, draw_rows(0))
    candidate = build_candidate(pair, sum_contents(pair, [content]), None, SETTINGS, 1)
    assert "tower model has NaN" in candidate.rejection
    assert len(candidate.receipt.entries) == 1 and candidate.receipt.step > 0


@pytest.mark.parametrize("row_count", [0, 2000])
def test_pair_with_a_class_inverted_hub_model_is_refused(row_count):
    pair, state = get_trained_pair(), encode_rows(draw_rows(row_count, seed=1))
    inverted = train_model_pair(swap_labels(draw_rows(5000)), HEADS, 6, hub_widths=(16,), step_count=300).hub
    validate_import(pair, pair, state, SETTINGS)
    with pytest.raises(InputError, match="must order their classes alike"):
        validate_import(dataclasses.replace(pair, hub=inverted), pair, state, SETTINGS)


def test_pair_with_an_untrained_hub_model_or_a_missing_decision_type_is_refused():
    pair, rows = get_trained_pair(), draw_rows(2000, seed=1)
    untrained = dataclasses.replace(pair, hub=train_model_pair(rows, HEADS, 6, step_count=0).hub)
    with pytest.raises(InputError, match="escalation would make decisions worse"):
        validate_import(untrained, pair, encode_rows(rows), SETTINGS)
    handoff_only = train_model_pair(select_rows(rows, rows.decision_types == 0), HEADS[:1], 6, step_count=10)
    with pytest.raises(InputError, match="no interference output"):
        validate_import(handoff_only, pair, None, SETTINGS)


def test_learned_pair_is_rejected_if_int8_has_become_inaccurate(tmp_path):
    pairs, recent = [], weight_equally(draw_rows(1000))
    for outlier_scale in (1, 1000):
        (directory := tmp_path / str(outlier_scale)).mkdir()
        pair = import_pair(directory, outlier_scale=outlier_scale)
        pairs.append(dataclasses.replace(pair, hub=replace_spec(pair.hub, precision="int8")))
    accurate, inaccurate = pairs
    for pair, parent in ((accurate, inaccurate), (inaccurate, inaccurate)):
        validate_learned_pair(pair, parent, recent)
    with pytest.raises(InputError, match="int8 in the hub model changes"):
        validate_learned_pair(inaccurate, accurate, recent)


def test_trusted_rows_gate_learned_and_published_pairs():
    pair, trusted_rows = get_trained_pair(), encode_rows(draw_rows(1000, seed=1))
    healthy = fold_rows(pair, draw_tower_rows(1), trusted_rows=trusted_rows)
    assert healthy.rejection is None
    swapped = fold_rows(healthy.pair, draw_tower_rows(2, swap_labels), healthy.state, 2, trusted_rows)
    assert "on 1000 trusted rows rose" in swapped.rejection
    assert swapped.state == healthy.state
    weak = train_model_pair(draw_rows(5000), HEADS, 3, hub_widths=(16,), step_count=300)
    with pytest.raises(InputError, match="max_trusted_loss_increase"):
        validate_import(weak, pair, None, SETTINGS, trusted_rows)


def test_hub_update_that_fails_validation_does_not_reject_the_tower_update():
    pair = get_trained_pair()
    update = np.full(pair.tower.spec.parameter_count, 1e-6, np.float32)
    content = build_delta_content(1, 1, update, 100, swap_labels(draw_rows(100, seed=2)))
    candidate = build_candidate(pair, sum_contents(pair, [content]), None, SETTINGS, 1, encode_rows(draw_rows(1000, 1)))
    assert (candidate.rejection, candidate.hub_patch, candidate.pair.hub.spec) == (None, None, pair.hub.spec)
    assert "the hub log loss" in candidate.hub_error


@pytest.mark.parametrize("restored_generation", [1, 2])
def test_outcomes_from_before_the_correction_do_not_harm_a_restored_generation(restored_generation):
    test_rows, first = draw_rows(4000, seed=1), fold_rows(get_trained_pair(), draw_tower_rows(1))
    harmed = fold_rows(first.pair, draw_tower_rows(2, swap_labels), first.state, 2)
    restored = first.pair if restored_generation == 2 else get_trained_pair()
    state = roll_back_samples(harmed.state, restored_generation, rollback_generation=4)
    queued = fold_rows(restored, draw_tower_rows(4, swap_labels), state, 4)
    corrected = fold_rows(queued.pair, draw_tower_rows(5), queued.state, 5)
    expected = evaluate_pair(restored, test_rows)
    assert evaluate_pair(harmed.pair, test_rows).hub_log_loss > 2 * expected.hub_log_loss
    for candidate in (queued, corrected):
        actual = evaluate_pair(candidate.pair, test_rows)
        assert actual.tower_log_loss < expected.tower_log_loss + 0.02
        assert actual.hub_log_loss < expected.hub_log_loss + 0.02


def test_samples_are_weighted_by_traffic_and_scored_by_tower():
    pair = get_trained_pair()
    candidate = fold_rows(pair, [draw_rows(4000, seed=1), swap_labels(draw_rows(400, seed=2))])
    weights = decode_state(candidate.state).get_rows(pair).weights
    assert weights.max() / weights.min() == pytest.approx(10)
    accuracies = [summarize_scores(candidate.hub_scores[f"tower-{index}"]).accuracy for index in range(2)]
    assert accuracies[0] > 0.9 and accuracies[1] < 0.4


def test_the_cascade_and_the_tower_alone_are_scored_on_the_same_samples():
    pair, tower_rows = get_trained_pair(), draw_tower_rows(1)
    candidate = fold_rows(pair, tower_rows)
    expected = evaluate_pair(
        pair, concatenate_rows([select_rows(rows, slice(SETTINGS.sample_rows)) for rows in tower_rows])
    )
    losses = [summarize_scores(scores).log_loss for scores in (candidate.tower_only_scores, candidate.cascade_scores)]
    assert losses == pytest.approx([expected.tower_log_loss, expected.cascade_log_loss], abs=1e-3)
    assert losses[1] < losses[0] - 0.002
    tower, cascade = (summarize_scores(item).cost for item in (candidate.tower_only_scores, candidate.cascade_scores))
    savings = {label: item.per_row for label, item in summarize_savings(candidate.escalation_costs).items()}
    assert savings == pytest.approx({label: tower[label].mean - cascade[label].mean for label in tower})


def test_rows_of_another_schema_with_the_same_width_are_not_mixed_in():
    pair = get_trained_pair()
    schema = Schema((InputSpec("levels", "float32", (8,)),), pair.schema.outputs)
    renamed = dataclasses.replace(pair, tower=attach_schema(pair.tower, schema), hub=attach_schema(pair.hub, schema))
    content = run_to_completion(train_delta(pair.tower, 1, 1, draw_rows(1000), SETTINGS, 0))
    state = fold_rows(pair, draw_tower_rows(1)).state
    state = build_candidate(renamed, sum_contents(renamed, [content]), state, SETTINGS, 2).state
    assert len(decode_state(state).get_rows(renamed)) == 0
    assert len(decode_state(fold_rows(renamed, draw_tower_rows(3), state, 3).state).get_rows(renamed)) == 800


def test_raw_units_train_and_learn_as_well_as_standardized_features():
    def convert_to_raw_units(rows):
        scales, offsets = np.float32([14, 4, 8, 3e4, 200, 1, 20, 0.01]), np.float32([-92, -12, 4, 9e4, 600, 0, 15, 52])
        return dataclasses.replace(rows, features=rows.features * scales + offsets)

    losses = []
    for convert in (lambda rows: rows, convert_to_raw_units):
        pair = train_model_pair(convert(draw_rows(5000)), HEADS, 8, hub_widths=(32, 32), step_count=300)
        learned = fold_rows(pair, [convert(draw_rows(3000, seed, drift=1)) for seed in range(2, 6)]).pair
        cases = (pair, 0), (pair, 1), (learned, 1)
        losses.append([evaluate_pair(item, convert(draw_rows(4000, 1, drift))).tower_log_loss for item, drift in cases])
    assert losses[1] == pytest.approx(losses[0], rel=0.05)
    assert losses[1][0] < 0.15 and losses[1][2] < 0.6 * losses[1][1]
