"""A model that is undefined on synthetic rows is valid if it answers real ones."""

import dataclasses

import numpy as np
import pytest

from cellcascade.core.validation.model_checks import validate_import, validate_learned_pair
from cellcascade.core.validation.recent_rows import weight_equally
from cellcascade.errors import InputError
from cellcascade.model.format.rows import encode_rows
from cellcascade.model.format.tensors import replace_spec
from cellcascade.model.hardware import measure_precision_loss
from cellcascade.model.onnx.example_row import read_example_row
from cellcascade.model.onnx.graph import parse_graph
from cellcascade.model.publication import check_predictive_power
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.training.pair import check_model_pair, draw_probe_features
from cellcascade.tower.decisions.model_health import ModelHealth
from tests.model.onnx.test_probe import SETTINGS, create_rows, import_pair
from tests.model.onnx_files import write_graph

FEATURES = np.random.default_rng(0).normal(-95, 10, (600, 2))
ROWS = create_rows(FEATURES, FEATURES[:, 1] > FEATURES[:, 0])


def import_logarithm(directory, rows=ROWS, operator="Neg", weight="0, 20, 0, -20"):
    text = f"""(float[N,2] x) => (float[N,2] handoff) <float[2,2] w = {{{weight}}}> {{
        n = {operator}(x) g = Log(n) handoff = MatMul(g, w)}}"""
    return import_pair(write_graph(directory, text), rows)


def describe_failures(pair):
    return ModelHealth(ServedModel(1, 2, pair.gates, pair.tower, for_hub=False)).describe_failures(0)


def test_model_that_answers_its_calibration_rows_passes_the_checks_of_the_core_and_the_tower(tmp_path):
    pair = import_logarithm(tmp_path)
    validate_import(pair, None, None, SETTINGS)
    validate_learned_pair(pair, pair, weight_equally(ROWS))
    assert not describe_failures(pair)
    served_model = ServedModel(1, 2, pair.gates, pair.tower, for_hub=False)
    assert np.isnan(served_model.compute_logits(np.ones((1, 2), np.float32))).all()


def test_model_that_is_undefined_only_for_zeros_is_healthy(tmp_path):
    assert not describe_failures(import_logarithm(tmp_path, None, "Abs"))


def test_model_that_answers_no_real_row_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"NaN or infinite.*--calibration-rows"):
        import_logarithm(tmp_path, None)
    with pytest.raises(InputError, match="fails on all of"):
        import_logarithm(tmp_path, create_rows(-FEATURES, ROWS.labels))


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_example_row_does_not_hide_invalid_weights(tmp_path, value):
    pair = import_logarithm(tmp_path)
    for role, model in (("tower", pair.tower), ("hub", pair.hub)):
        for name in {"w", *(tensor.name for tensor in model.spec.tensors if tensor.trainable)}:
            tensors = model.tensors | {name: np.full_like(model.tensors[name], value)}
            with pytest.raises(InputError, match=f"the {role} model has NaN or infinite"):
                check_model_pair(dataclasses.replace(pair, **{role: dataclasses.replace(model, tensors=tensors)}))


def test_frozen_nan_weight_is_refused_although_real_rows_do_not_read_it(tmp_path):
    text = """(float[N,2] x) => (float[N,2] handoff) <float[2,2] w = {0, nan, 0, 1}, float limit = {-1}> {
        p = MatMul(x, w) c = Less(x, limit) handoff = Where(c, x, p)}"""
    with pytest.raises(InputError, match="NaN or infinite"):
        import_pair(write_graph(tmp_path, text), ROWS)


def test_swapped_classes_are_found_although_a_model_fails_on_some_rows(tmp_path):
    hub = import_logarithm(tmp_path, weight="20, 0, -20, 0").hub
    pair = dataclasses.replace(import_logarithm(tmp_path), hub=hub)
    with pytest.raises(InputError, match="order their classes alike"):
        validate_import(pair, None, None, SETTINGS)
    features = np.vstack([-FEATURES[:1], FEATURES[1:]])
    with pytest.raises(InputError, match="order their classes alike"):
        validate_import(pair, None, encode_rows(create_rows(features, ROWS.labels), pair.schema), SETTINGS)


def test_reduced_precision_does_not_pass_without_an_answered_row(tmp_path):
    pair = import_logarithm(tmp_path)
    pair = dataclasses.replace(pair, hub=replace_spec(pair.hub, precision="float16", device="gpu"))
    assert measure_precision_loss(pair, True, ROWS).limit_ratio <= 1
    assert np.isnan(measure_precision_loss(pair, True, create_rows(-FEATURES, ROWS.labels)).limit_ratio)


def test_probe_rows_that_a_model_answers_are_not_replaced_by_its_example_row(tmp_path):
    def import_normalization(epsilon):
        text = f"""(float[N,2] x) => (float[N,2] handoff) <float[2,2] w = {{0, 8, 0, -8}}, float e = {{{epsilon}}}> {{
            a = Abs(x) s = Add(a, e) d = Div(x, s) handoff = MatMul(d, w)}}"""
        return import_pair(write_graph(tmp_path, text))

    pair = import_normalization(0)
    assert read_example_row(parse_graph(pair.hub)) is not None
    np.testing.assert_array_equal(draw_probe_features(pair, 64), draw_probe_features(import_normalization(0.5), 64))


def test_swapped_classes_are_found_on_calibration_rows_with_a_rare_class(tmp_path):
    """The tower model is constant near the example row, and 30 rare labels are too few to compare with a constant."""
    is_rare = FEATURES[:, 0] > np.sort(FEATURES[:, 0])[-31]
    features = FEATURES * np.where(is_rare, 0.2, 1)[:, np.newaxis]
    rows = create_rows(features, is_rare)
    text = """(float[N,2] x) => (float[N,2] handoff) <float[2,2] w = {0, 1, 0, 0}, float b = {40}, float e = {-4},
        float f = {4}> {s = Add(x, b) c = Clip(s, e, f) handoff = MatMul(c, w)}"""
    tower = import_pair(write_graph(tmp_path, text), rows).tower

    def import_with_hub(sign):
        text = f"""(float[N,2] x) => (float[N,2] handoff) <float[2,2] w = {{0, {-9 * sign}, 0, 0}}, float b = {{3.6}},
            float m = {{-5}}> {{n = Sub(m, x) g = Log(n) s = Sub(g, b) handoff = MatMul(s, w)}}"""
        return dataclasses.replace(import_pair(write_graph(tmp_path, text), rows), tower=tower)

    check_predictive_power(import_with_hub(1), rows)
    with pytest.raises(InputError, match="order their classes alike"):
        check_predictive_power(import_with_hub(-1), rows)
