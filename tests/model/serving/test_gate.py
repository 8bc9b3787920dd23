import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from cellcascade.model.format.rows import select_rows
from cellcascade.model.format.tensors import build_model
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.spec import DecisionType, Gate, ModelPair
from cellcascade.model.training.calibration import calibrate_gates, limit_hub_weights
from cellcascade.model.training.evaluation import PairAnswers, evaluate_pair
from cellcascade.model.training.pair import train_model_pair
from tests.model.synthetic import HEADS, draw_rows, get_trained_pair

FEATURES = draw_rows(100).features
GATES = (Gate(DecisionType.HANDOFF, 0.25, 2.0, 1.0), Gate(DecisionType.INTERFERENCE, 0.4, 1.0, 0.5))


def test_each_row_uses_the_head_and_the_gate_of_its_decision_type():
    gate = ConfidenceGate(HEADS, GATES)
    logits = np.log(np.array([[4, 9, 25, 1, 3]] * 2, np.float32))
    decision_types = np.array([0, 1], np.uint8)
    probabilities, confidence, is_low = gate.evaluate_tower(logits, decision_types, FEATURES[: len(logits)])
    np.testing.assert_allclose(probabilities, [[0.2, 0.3, 0.5], [0.25, 0.75, 0]], atol=1e-6)
    np.testing.assert_allclose(confidence, [0.2, 0.5], atol=1e-6)
    assert is_low.tolist() == [True, False]
    np.testing.assert_allclose(gate.compute_hub_probabilities(logits, decision_types)[1], [0.1, 0.9, 0], atol=1e-6)


@pytest.mark.parametrize("magnitude", [1, 1e30])
def test_result_of_a_row_does_not_depend_on_the_batch_size(magnitude):
    gate = ConfidenceGate(HEADS, GATES)
    logits = np.random.default_rng(0).standard_normal((100, 5), np.float32) * magnitude
    decision_types = draw_rows(100).decision_types
    expected = gate.evaluate_tower(logits, decision_types, FEATURES[: len(logits)])
    assert np.isfinite(expected[0]).all()
    for row_count in (0, 1, 2, 5, 30):
        actual = gate.evaluate_tower(logits[:row_count], decision_types[:row_count], FEATURES[:row_count])
        for actual_array, expected_array in zip(actual, expected, strict=True):
            np.testing.assert_allclose(actual_array, expected_array[:row_count], atol=1e-6, strict=True)


@pytest.mark.parametrize("scores", [(1e4, np.nan, 0), (np.nan, 0, 1e4), (np.inf, np.inf, 0), (-np.inf,) * 3])
def test_row_without_a_softmax_has_nan_confidence(scores):
    gate = ConfidenceGate(HEADS, GATES)
    with np.errstate(invalid="ignore"):
        _, (confidence,), (is_low,) = gate.evaluate_tower(np.float32([[*scores, 0, 0]]), np.uint8([0]), FEATURES[:1])
    assert np.isnan(confidence) and not is_low


@pytest.mark.parametrize("share", [0.05, 0.4])
def test_calibrated_thresholds_escalate_the_requested_share_of_new_rows(share):
    pair = get_trained_pair()
    gates = calibrate_gates(pair.tower, pair.hub, draw_rows(8000, seed=1), share)
    quality = evaluate_pair(ModelPair(pair.tower, pair.hub, gates), draw_rows(8000, seed=2))
    assert quality.escalation_share == pytest.approx(share, rel=0.2)
    assert quality.hub_log_loss < quality.cascade_log_loss < quality.tower_log_loss


def test_temperature_corrects_an_overconfident_model():
    pair, rows = get_trained_pair(), draw_rows(4000, seed=1)
    tensors = {
        name: array * (1 if name.startswith(("input", "layer0")) else 4) for name, array in pair.tower.tensors.items()
    }
    scaled = build_model("mlp", pair.tower.spec.feature_count, HEADS, tensors, ())
    original_gate, scaled_gate = (calibrate_gates(model, pair.hub, rows, 0.05)[0] for model in (pair.tower, scaled))
    assert scaled_gate.tower_temperature == pytest.approx(4 * original_gate.tower_temperature)


def test_decision_type_without_rows_never_escalates():
    pair, rows = get_trained_pair(), draw_rows(200)
    gates = calibrate_gates(pair.tower, pair.hub, select_rows(rows, rows.decision_types == 0), 0.05)
    assert gates[0].threshold > 0 == gates[1].threshold


def test_scorer_raises_the_confidence_where_it_is_negative():
    gates = (GATES[0], replace(GATES[1], scorer=np.float32([1, np.log(0.5)]).tobytes()))
    logits, features = np.log(np.float32([[4, 9, 25, 1, 3]] * 3)), np.float32([[-9], [0], [9]])
    confidence = ConfidenceGate(HEADS, gates).evaluate_tower(logits, np.uint8([0, 1, 1]), features)[1]
    np.testing.assert_allclose(confidence, [0.2, 0.75, 0.5], atol=1e-6)


def test_blend_uses_the_hub_weight_of_each_decision_type():
    gate = ConfidenceGate(HEADS, (GATES[0], replace(GATES[1], hub_weight=0.25)))
    blend = gate.blend_probabilities(
        np.float32([[0.75, 0.25, 0]] * 2), np.float32([[0.25, 0.75, 0]] * 2), np.uint8([0, 1])
    )
    assert blend.tolist() == [[0.25, 0.75, 0], [0.625, 0.375, 0]]


def test_action_has_the_least_expected_cost_and_is_never_a_padding_class():
    schema = get_trained_pair().schema
    schema = replace(schema, outputs=(schema.outputs[0], replace(schema.outputs[1], action_costs=((1, 2), (6, 1)))))
    probabilities, decision_types = np.float32([[0.3, 0.3, 0.4], [0.85, 0.15, 0], [0.8, 0.2, 0]]), np.uint8([0, 1, 1])
    assert ConfidenceGate(HEADS, GATES, schema).choose_actions(probabilities, decision_types).tolist() == [2, 0, 1]
    assert ConfidenceGate(HEADS, GATES).choose_actions(probabilities, decision_types).tolist() == [2, 0, 0]


def test_scorer_finds_the_rows_on_which_the_hub_helps():
    def draw_switched_rows(seed):
        """Where feature 7 is high, the label follows feature 6, which the tower model does not read."""
        rows = draw_rows(8000, seed)
        scores = np.where(rows.features[:, 7] > 1.3, rows.features[:, 6], rows.features[:, 0])
        return dataclasses.replace(rows, labels=(scores > 0).astype(np.uint8))

    pair = train_model_pair(draw_switched_rows(0), HEADS, 6, hub_widths=(32, 32), step_count=600)
    answers = PairAnswers(pair, rows := draw_switched_rows(1))
    assert (rows.features[answers.is_escalated, 7] > 1.3).mean() > 4 * (rows.features[:, 7] > 1.3).mean()


def test_hub_model_that_lost_its_lead_does_no_harm():
    rows = draw_rows(2000, seed=1, drift=1)
    adapted = train_model_pair(rows, HEADS, hub_widths=(16,), step_count=300)
    stale = ModelPair(
        adapted.tower, get_trained_pair().hub, tuple(replace(gate, hub_weight=1) for gate in adapted.gates)
    )
    gates = limit_hub_weights(stale, rows, np.ones(len(rows), np.float32))
    test_rows = draw_rows(8000, seed=2, drift=1)
    before, after = (evaluate_pair(pair, test_rows) for pair in (stale, dataclasses.replace(stale, gates=gates)))
    assert after.cascade_log_loss < after.tower_log_loss + 0.002 < before.cascade_log_loss - 0.01


def test_sampling_noise_rarely_changes_a_calibrated_temperature():
    pair = get_trained_pair()
    gates = calibrate_gates(pair.tower, pair.hub, draw_rows(20000, seed=1), 0.05)
    change_count = 0
    for seed in range(2, 42):
        refitted = calibrate_gates(pair.tower, pair.hub, draw_rows(900, seed), 0.05, previous_gates=gates)
        change_count += sum(
            new.tower_temperature != old.tower_temperature for new, old in zip(refitted, gates, strict=True)
        )
    assert change_count <= 1
