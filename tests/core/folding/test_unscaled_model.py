"""Rounds of a model that reads features in their own units, and was imported without calibration rows."""

import numpy as np
import pytest
from skl2onnx import to_onnx
from sklearn.neural_network import MLPClassifier

from cellcascade.background.jobs import run_to_completion
from cellcascade.config.learning import LearningSettings
from cellcascade.core.folding.candidate import build_candidate
from cellcascade.model.format.files import read_model_pair
from cellcascade.model.spec import LabelledRows, ModelPair
from cellcascade.model.training.calibration import calibrate_gates
from cellcascade.tower.deltas.training import train_delta
from tests.core.folding.test_candidate import check_update_is_in_weights, sum_contents
from tests.model.onnx.test_importer import save_model
from tests.model.training.test_training import compute_loss

pytestmark = pytest.mark.filterwarnings("ignore")

SETTINGS = LearningSettings()
MEANS, DEVIATIONS = np.array([-95, -12, 8, 9, 30]), np.array([10, 3, 7, 3, 20])


def draw_radio_rows(row_count, seed, units, shift):
    scores = (random := np.random.default_rng(seed)).normal(size=(row_count, len(MEANS)))
    labels = np.digitize(scores @ [-1.5, -1, -1, 0.3, 0.8] + shift + random.logistic(0, 0.3, row_count), [-1, 1])
    features = np.float32((scores * DEVIATIONS + MEANS) * units)
    return LabelledRows(np.zeros(row_count, np.uint8), features, np.uint8(labels))


@pytest.mark.parametrize(
    ("layer_widths", "units"),
    [
        pytest.param((64, 64, 64), 1, id="later layers amplify a step"),
        pytest.param((100,), [1, 1, 1, 100, 1], id="weights receive the encoding error of biases"),
    ],
)
def test_rounds_are_released_and_lower_the_loss(tmp_path, layer_widths, units):
    rows, test_rows = draw_radio_rows(6000, 0, units, shift=0), draw_radio_rows(8000, 1, units, shift=1)
    classifier = MLPClassifier(layer_widths, max_iter=60, random_state=0).fit(rows.features, np.int64(rows.labels))
    sources = save_model(tmp_path, to_onnx(classifier, rows.features[:1]))
    tower, hub = (loaded.model for loaded in read_model_pair(sources, sources))
    pair, state = ModelPair(tower, hub, calibrate_gates(tower, hub, rows, SETTINGS.escalation_share)), None

    for generation in range(1, 13):
        outcomes = [draw_radio_rows(SETTINGS.max_outcome_rows, [generation, index], units, 1) for index in range(3)]
        contents = [run_to_completion(train_delta(pair.tower, 1, 1, item, SETTINGS, generation)) for item in outcomes]
        batch_sum = sum_contents(pair, contents, SETTINGS)
        candidate = build_candidate(pair, batch_sum, state, SETTINGS, generation)
        assert candidate.rejection is None
        check_update_is_in_weights(pair, batch_sum, candidate)
        pair, state = candidate.pair, candidate.state

    assert compute_loss(pair.tower, test_rows) < 0.9 * compute_loss(tower, test_rows)
