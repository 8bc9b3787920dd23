import numpy as np
import pytest
from sklearn.linear_model import LogisticRegression

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.errors import InputError
from cellcascade.model.spec import DecisionType


def select_rows(rows, decision_type):
    is_selected = rows.decision_types == decision_type
    return rows.features[is_selected], rows.labels[is_selected]


@pytest.mark.parametrize("feature_count", [1, 16, 17, 32, 70])
def test_rows_have_the_requested_width_and_are_normalized(feature_count):
    rows = RadioSimulator(feature_count, 1).draw_training_rows(2000, seed=1)
    assert rows.features.shape == (2000, feature_count)
    assert rows.features.dtype == np.float32
    assert np.abs(rows.features.mean(axis=0)).max() < 2
    assert 0.3 < rows.features.std(axis=0).min() <= rows.features.std(axis=0).max() < 3


def test_rows_depend_only_on_the_arguments():
    def draw_features(seed, tower_index):
        return RadioSimulator().draw_evaluation_rows(10, seed, tower_index).features.tobytes()

    assert draw_features(1, 0) == draw_features(1, 0)
    training_features = RadioSimulator().draw_training_rows(10, 1).features.tobytes()
    assert len({draw_features(1, 0), draw_features(2, 0), draw_features(1, 1), training_features}) == 4


@pytest.mark.parametrize("decision_type", DecisionType)
def test_drift_costs_accuracy_that_training_restores(decision_type):
    simulator = RadioSimulator()
    original_model = LogisticRegression(max_iter=500)
    original_model.fit(*select_rows(simulator.draw_training_rows(6000, 0), decision_type))
    retrained_model = LogisticRegression(max_iter=500)
    retrained_model.fit(*select_rows(simulator.draw_evaluation_rows(6000, 0, drift=1), decision_type))
    original_accuracy = original_model.score(*select_rows(simulator.draw_evaluation_rows(6000, 1), decision_type))
    drifted_rows = select_rows(simulator.draw_evaluation_rows(6000, 1, drift=1), decision_type)
    assert original_model.score(*drifted_rows) < original_accuracy - 0.05
    assert retrained_model.score(*drifted_rows) > original_accuracy - 0.03


def test_tower_wider_than_hub_is_rejected():
    with pytest.raises(InputError, match=r"tower_feature_count \(40\)"):
        RadioSimulator(32, 40)
