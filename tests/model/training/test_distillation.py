import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from cellcascade.errors import InputError
from cellcascade.model.format.rows import allocate_rows, select_rows
from cellcascade.model.format.tensors import attach_schema, build_model
from cellcascade.model.serving.fallback import FallbackModel, HeadRuntime
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Gate, ModelPair
from cellcascade.model.training.distillation import MIN_DISTILLATION_ROWS, attach_fallback_models
from tests.cascade import create_manifest
from tests.model.synthetic import HEADS, HUB_FEATURE_COUNT, draw_rows, get_trained_pair

TEST_ROWS = draw_rows(2000, seed=1)


def compute_actions(pair, rows=TEST_ROWS):
    """Return the actions of the tower model and of the fallback model."""
    model, types = ServedModel(1, rows.features.shape[1], pair.gates, pair.tower, False), rows.decision_types
    probabilities, _, _ = model.gate.evaluate_tower(model.compute_logits(rows.features), types, rows.features)
    _, _, actions = FallbackModel(HEADS, pair.gates, pair.schema).answer_rows(types, rows.features)
    return model.gate.choose_actions(probabilities, types), actions


def measure_agreement(pair, rows=TEST_ROWS):
    is_equal = np.equal(*compute_actions(pair, rows))
    return min(is_equal[rows.decision_types == head.decision_type].mean() for head in HEADS)


def replace_tensors(pair, **tensors):
    tower = build_model("mlp", pair.tower.spec.feature_count, HEADS, pair.tower.tensors | tensors, ())
    return dataclasses.replace(pair, tower=tower)


def build_linear_pair(weight, bias=0.0):
    tensors = {"layer0.weight": np.float32(weight), "layer0.bias": np.zeros(5, np.float32) + np.float32(bias)}
    gates = tuple(Gate(head.decision_type, 0.1, 1.0, 1.0) for head in HEADS)
    return ModelPair(build_model("mlp", len(weight), HEADS, tensors, ()), create_mlp((len(weight), 4), HEADS, 0), gates)


def test_trained_pair_has_a_small_faithful_fallback_for_each_decision_type():
    pair = get_trained_pair()
    assert all(0 < len(gate.fallback) < 2000 for gate in pair.gates) and measure_agreement(pair) > 0.95


def test_actions_follow_the_action_costs():
    pair = get_trained_pair()
    outputs = pair.schema.outputs[0], replace(pair.schema.outputs[1], action_costs=((0.0, 1.0), (9.0, 0.0)))
    schema = replace(pair.schema, outputs=outputs)
    costly = ModelPair(attach_schema(pair.tower, schema), attach_schema(pair.hub, schema), pair.gates)
    assert (compute_actions(costly)[0] != compute_actions(pair)[0]).mean() > 0.05
    assert measure_agreement(costly) > 0.95


def test_fallback_of_another_tower_model_is_replaced_and_keeps_the_new_operating_point():
    pair = get_trained_pair()
    assert attach_fallback_models(pair, draw_rows(500, seed=2)).gates == pair.gates
    shifted = replace_tensors(pair, **{"layer1.bias": pair.tower.tensors["layer1.bias"] + np.float32([4, 0, 0, 0, 4])})
    assert (
        measure_agreement(shifted) < 0.9 and measure_agreement(attach_fallback_models(shifted, draw_rows(200))) > 0.95
    )
    too_few_rows = draw_rows(MIN_DISTILLATION_ROWS - 1)
    assert not any(gate.fallback for gate in attach_fallback_models(shifted, too_few_rows).gates)


def test_decision_type_without_rows_is_distilled_on_the_other_rows():
    rows = draw_rows(1000)
    pair = build_linear_pair(np.random.default_rng(0).normal(size=(HUB_FEATURE_COUNT, 5)))
    assert measure_agreement(attach_fallback_models(pair, select_rows(rows, rows.decision_types == 0))) > 0.95


def test_wide_rows_with_raw_units_and_sentinels_give_a_few_kilobytes():
    random, weight, rows = np.random.default_rng(0), np.zeros((400, 5)), allocate_rows(3000, 400)
    weight[205::20] = random.normal(size=(10, 5)) / 50
    rows.features[:] = random.normal(-100, 50, rows.features.shape)
    rows.features[::50, ::20], rows.decision_types[::2] = 2e8, 1
    pair = attach_fallback_models(build_linear_pair(weight, 100 * weight.sum(axis=0)), select_rows(rows, slice(2000)))
    assert all(len(gate.fallback) < 2500 for gate in pair.gates)
    assert measure_agreement(pair, select_rows(rows, slice(2000, None))) > 0.9


def test_fallback_that_would_choose_an_excluded_action_is_omitted():
    """The tower model masks handoff class 0 in every other narrow band of the first feature."""
    knots = np.linspace(-3, 3, 121, dtype=np.float32)
    output = np.zeros((len(knots), 5), np.float32)
    output[:, 0] = -1e6 * np.resize([2, -2], len(knots))
    output[0, 0] /= 2
    hidden = np.zeros((HUB_FEATURE_COUNT, len(knots)), np.float32)
    hidden[0] = 1
    tensors = {"layer0.weight": hidden, "layer0.bias": -knots, "layer1.weight": output}
    pair = replace_tensors(
        build_linear_pair(hidden[:, :5]), **tensors, **{"layer1.bias": np.float32([4e4, 0, 0, 1, 0])}
    )
    assert [bool(gate.fallback) for gate in attach_fallback_models(pair, TEST_ROWS).gates] == [False, True]


def test_content_hash_covers_the_fallback():
    pair = get_trained_pair()
    data = pair.gates[0].fallback
    variants = [(replace(pair.gates[0], fallback=value), pair.gates[1]) for value in (data, data[:-1] + b"\0", b"")]
    assert len({create_manifest(1, dataclasses.replace(pair, gates=gates)).content_hash for gates in variants}) == 3


@pytest.mark.parametrize(("size_bytes", "class_count", "feature_count"), [(40, 3, 8), (None, 2, 8), (None, 3, 5)])
def test_fallback_that_does_not_fit_is_refused(size_bytes, class_count, feature_count):
    with pytest.raises(InputError, match="invalid fallback model"):
        HeadRuntime(get_trained_pair().gates[0].fallback[:size_bytes], class_count, feature_count)
