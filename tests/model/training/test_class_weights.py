import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from cellcascade.config.learning import LearningSettings
from cellcascade.errors import InputError
from cellcascade.model.format.files import read_model_pair, write_model_pair
from cellcascade.model.publication import prepare_model_pair
from cellcascade.model.spec import DecisionType, Gate, Head, LabelledRows
from cellcascade.model.training.class_weights import MIN_FLEET_SLOPE, measure_class_weights
from cellcascade.model.training.evaluation import evaluate_pair
from cellcascade.model.training.operating_point import (
    has_imprecise_weights,
    inherit_class_weights,
    settle_class_weights,
)
from cellcascade.model.training.pair import check_model_pair
from tests.model.rare_class import draw_rare_rows, import_classifier

GATE = Gate(DecisionType.HANDOFF, 0.1, 1.0, 1.0)


def measure_weights(transform_logits, row_count=20000, seed=0):
    generator = np.random.default_rng(seed)
    logits = 1.5 * generator.standard_normal((row_count, 3)) - (0, 2, 3)
    labels = (logits + generator.gumbel(size=logits.shape)).argmax(axis=1).astype(np.uint8)
    rows = LabelledRows(np.zeros(row_count, np.uint8), np.zeros((row_count, 1)), labels)
    heads = [Head(DecisionType.HANDOFF, 3)]
    return measure_class_weights(GATE, heads, transform_logits(logits), rows, False, MIN_FLEET_SLOPE)


@pytest.mark.parametrize("scale", [0.7, 1, 1.6])
def test_weights_are_measured_whatever_the_temperature(scale):
    weights = measure_weights(lambda logits: scale * (logits + np.log([1, 4, 12])))
    assert np.divide(weights, weights[0]) == pytest.approx([1, 4, 12], rel=0.1)


@pytest.mark.parametrize("row_count", [1, 30, 400, 5000])
@pytest.mark.parametrize("scale", [0.5, 1, 1.8])
def test_unweighted_model_shows_no_weights(scale, row_count):
    assert not any(measure_weights(lambda logits: scale * logits, row_count, seed) for seed in range(20))


@pytest.mark.parametrize("transform", [np.flipud, np.zeros_like, lambda logits: logits * np.nan])
def test_model_that_predicts_nothing_shows_no_weights(transform):
    assert measure_weights(transform) == ()


def test_log_loss_of_a_weighted_model_is_comparable_with_that_of_a_plain_one():
    rows = draw_rare_rows(5000, seed=1)
    weighted, plain = (evaluate_pair(import_classifier(item), rows).cascade_log_loss for item in ("balanced", None))
    assert weighted == pytest.approx(plain, rel=0.03)


@pytest.mark.parametrize("file_format", ["onnx", "safetensors"])
def test_export_keeps_the_weights(tmp_path, file_format):
    pair = import_classifier("balanced")
    models = read_model_pair(*([str(path)] for path in write_model_pair(pair, tmp_path, file_format)))
    assert pair.gates[0].tower_class_weights and prepare_model_pair(*models, LearningSettings()).gates == pair.gates


@pytest.mark.parametrize(
    ("class_weight", "released_weight", "row_count", "has_weights"),
    [("balanced", "balanced", 0, True), (None, "balanced", 1000, False), ("balanced", None, 1000, False)],
)
def test_import_without_calibration_rows_inherits_weights_that_outcomes_do_not_contradict(
    class_weight, released_weight, row_count, has_weights
):
    arguments = import_classifier(class_weight, None), import_classifier(released_weight).gates
    (gate,) = inherit_class_weights(*arguments, draw_rare_rows(row_count, seed=1)).gates
    assert gate.has_provisional_weights and bool(gate.tower_class_weights) == has_weights


@pytest.mark.parametrize(("max_row_count", "is_imprecise"), [(8192, True), (1000, False)])
def test_weights_of_a_rare_class_are_final_once_no_more_rows_can_be_measured(max_row_count, is_imprecise):
    pair = settle_class_weights(import_classifier("balanced", None), draw_rare_rows(1000, seed=1), max_row_count)
    assert pair.gates[0].tower_class_weights and has_imprecise_weights(pair) == is_imprecise


def test_fields_for_learning_change_no_content_hash():
    changed = replace(GATE, tower_class_weights=(1, 2), has_provisional_weights=True, lacks_outcomes=True)
    assert changed.list_hashed_fields() == [DecisionType.HANDOFF, 0.1, 1.0, 1.0]


@pytest.mark.parametrize("weights", [(1,), (1, 0), (1, float("nan"))])
def test_invalid_weights_are_refused(weights):
    pair = dataclasses.replace(import_classifier(None), gates=(replace(GATE, hub_class_weights=weights),))
    with pytest.raises(InputError, match="needs 2 positive class weights"):
        check_model_pair(pair)
