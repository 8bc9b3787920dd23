import pytest

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.lab.scenario.file import ModelSettings
from cellcascade.lab.workload.models import load_pair, train_pair
from cellcascade.model.format.rows import allocate_rows
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.training.distillation import attach_fallback_models
from cellcascade.model.training.pair import check_model_pair

WORKLOAD = RadioSimulator()


def create_pair(directory, **settings):
    settings = ModelSettings(training_row_count=2000, training_step_count=200, hub_hidden_widths=(16,), **settings)
    check_model_pair(pair := load_pair(directory, train_pair(directory, settings, WORKLOAD, 0)))
    return pair


def test_recurrent_hub_model_keeps_its_table(tmp_path):
    hub = create_pair(tmp_path, hub_recurrent_step_count=1, hub_table_mb=1).hub
    assert "state.weight" in hub.tensors
    assert hub.tensors["table0"].nbytes == pytest.approx(1e6, rel=0.001)


def test_dense_model_is_fitted_calibrated_and_fully_trainable(tmp_path):
    pair, rows = create_pair(tmp_path, tower_dense_width=64), WORKLOAD.draw_training_rows(2000, 1)
    assert all(tensor.trainable for tensor in pair.tower.spec.tensors) and pair.tower.spec.parameter_count > 30 * 64**2
    gate, logits = ConfidenceGate(WORKLOAD.heads, pair.gates), compute_all_logits(pair.tower, rows.features)
    probabilities, _, is_low = gate.evaluate_tower(logits, rows.decision_types, rows.features)
    assert (probabilities.argmax(axis=1) == rows.labels).mean() > 0.6
    assert is_low.mean() == pytest.approx(0.05, abs=0.025)


def test_first_pair_keeps_its_fallback_models_through_rounding(tmp_path):
    pair = create_pair(tmp_path, tower_dense_width=272, tower_precision="int8")
    no_rows = allocate_rows(0, WORKLOAD.hub_feature_count)
    assert all(gate.fallback for gate in attach_fallback_models(pair, no_rows).gates)


def test_two_architectures_for_the_hub_model_are_refused():
    with pytest.raises(ValueError, match="set only one"):
        ModelSettings(hub_dense_width=64, hub_recurrent_step_count=1)
