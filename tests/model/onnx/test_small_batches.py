"""A layer's learning rate does not depend on the labels of a small batch alone."""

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
from tests.core.folding.test_candidate import sum_contents
from tests.model.gradient_check import compute_loss
from tests.model.onnx.test_importer import save_model

pytestmark = pytest.mark.filterwarnings("ignore")


def draw_rows(row_count, seed, threshold):
    features = (random := np.random.default_rng(seed)).normal(size=(row_count, 5))
    labels = features @ [-1.5, -1, -1, 0.3, 0.8] + random.logistic(0, 1, row_count) > threshold
    return LabelledRows(np.zeros(row_count, np.uint8), np.float32(features), np.uint8(labels))


def test_batches_of_one_row_learn_that_a_rare_class_has_become_more_frequent(tmp_path):
    settings, rows, test_rows = LearningSettings(batch_rows=1), draw_rows(6000, 0, 6.5), draw_rows(20_000, 1, 4.5)
    classifier = MLPClassifier((32, 32), max_iter=60, random_state=0).fit(rows.features, np.int64(rows.labels))
    sources = save_model(tmp_path, to_onnx(classifier, rows.features[:1]))
    tower, hub = (loaded.model for loaded in read_model_pair(sources, sources, read_rows=lambda _: rows))
    pair, state = ModelPair(tower, hub, calibrate_gates(tower, hub, rows, settings.escalation_share)), None

    for generation in range(1, 5):
        outcomes = draw_rows(settings.max_outcome_rows, [generation], 4.5)
        content = run_to_completion(train_delta(pair.tower, 1, 1, outcomes, settings, generation))
        candidate = build_candidate(pair, sum_contents(pair, [content], settings), state, settings, generation)
        assert candidate.rejection is None
        pair, state = candidate.pair, candidate.state

    assert compute_loss(pair.tower, test_rows) < 0.85 * compute_loss(tower, test_rows)
