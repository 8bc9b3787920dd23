import numpy as np
import pytest

from cellcascade.model.format.rows import select_rows
from cellcascade.model.format.tensors import build_model
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.spec import DecisionType, Gate, ModelPair
from cellcascade.model.training.calibration import calibrate_gates
from cellcascade.model.training.evaluation import evaluate_pair
from tests.model.synthetic import HEADS, draw_rows, get_trained_pair

GATES = (Gate(DecisionType.HANDOFF, 0.25, 2.0, 1.0), Gate(DecisionType.INTERFERENCE, 0.4, 1.0, 0.5))


def test_each_row_uses_the_head_and_the_gate_of_its_decision_type():
    gate = ConfidenceGate(HEADS, GATES)
    logits = np.log(np.array([[4, 9, 25, 1, 3]] * 2, np.float32))
    decision_types = np.array([0, 1], np.uint8)
    probabilities, confidence, is_low = gate.evaluate_tower(logits, decision_types)
    np.testing.assert_allclose(probabilities, [[0.2, 0.3, 0.5], [0.25, 0.75, 0]], atol=1e-6)
    np.testing.assert_allclose(confidence, [0.2, 0.5], atol=1e-6)
    assert is_low.tolist() == [True, False]
    np.testing.assert_allclose(gate.compute_hub_probabilities(logits, decision_types)[1], [0.1, 0.9, 0], atol=1e-6)


@pytest.mark.parametrize("magnitude", [1, 1e30])
def test_result_of_a_row_does_not_depend_on_the_batch_size(magnitude):
    gate = ConfidenceGate(HEADS, GATES)
    logits = np.random.default_rng(0).standard_normal((100, 5), np.float32) * magnitude
    decision_types = draw_rows(100).decision_types
    expected = gate.evaluate_tower(logits, decision_types)
    assert np.isfinite(expected[0]).all()
    for row_count in (0, 1, 2, 5, 30):
        actual = gate.evaluate_tower(logits[:row_count], decision_types[:row_count])
        for actual_array, expected_array in zip(actual, expected, strict=True):
            np.testing.assert_allclose(actual_array, expected_array[:row_count], atol=1e-6, strict=True)
    single_rows = map(gate.evaluate_tower_row, logits.tolist(), decision_types.tolist())
    for actual_values, expected_array in zip(zip(*single_rows, strict=True), expected, strict=True):
        np.testing.assert_allclose(actual_values, expected_array, atol=1e-6)


@pytest.mark.parametrize("scores", [(1e4, np.nan, 0), (np.nan, 0, 1e4), (np.inf, np.inf, 0), (-np.inf,) * 3])
def test_row_without_a_softmax_has_nan_confidence(scores):
    _, confidence, is_low = ConfidenceGate(HEADS, GATES).evaluate_tower_row([*scores, 0, 0], 0)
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
