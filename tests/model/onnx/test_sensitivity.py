import numpy as np
import pytest
from skl2onnx import to_onnx
from sklearn.decomposition import PCA, TruncatedSVD
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from cellcascade.background.jobs import run_to_completion
from cellcascade.delta.codec import encode_update
from cellcascade.delta.patch import apply_patch
from cellcascade.model.format.files import read_model, read_model_pair
from cellcascade.model.onnx.training import train_graph
from cellcascade.model.spec import LabelledRows
from cellcascade.model.training.update import compute_update, draw_batches
from tests.model.gradient_check import compute_loss
from tests.model.onnx.test_importer import save_model
from tests.model.onnx_files import write_graph

pytestmark = pytest.mark.filterwarnings("ignore")

MEANS, DEVIATIONS = np.array([-95, -12, 8, 3500, 2e7, 3e6]), np.array([10, 3, 7, 60, 6e6, 1e6])


def draw_unscaled_rows(seed, shift=0.0):
    scores = (random := np.random.default_rng(seed)).normal(size=(2000, len(MEANS)))
    labels = scores @ [-1.5, -1, -1, 0.8, -0.6, 0.2] + shift + random.logistic(0, 0.3, len(scores)) > 0
    return LabelledRows(np.zeros(len(scores), np.uint8), np.float32(scores * DEVIATIONS + MEANS), np.uint8(labels))


def import_pipeline(directory, *steps):
    rows = draw_unscaled_rows(0)
    pipeline = make_pipeline(*steps, MLPClassifier((16,), max_iter=60, random_state=0))
    pipeline.fit(np.float64(rows.features), np.int64(rows.labels))
    return read_model(save_model(directory, to_onnx(pipeline, rows.features[:1]))).model


@pytest.mark.parametrize(
    "steps", [[PCA(whiten=True, svd_solver="full")], [TruncatedSVD(6, random_state=0), StandardScaler()]]
)
def test_model_with_unscaled_features_learns_from_encoded_updates(tmp_path, steps):
    model, rows = import_pipeline(tmp_path, *steps), draw_unscaled_rows(1, shift=1.0)
    update = run_to_completion(compute_update(model, train_graph, draw_batches(rows, 64, 60, seed=0), 0.05))
    assert compute_loss(apply_patch(model, encode_update(update)), rows) < 0.9 * compute_loss(model, rows)


def test_layers_after_a_scaler_stay_trainable(tmp_path):
    model = import_pipeline(tmp_path, StandardScaler(), PCA(whiten=True, svd_solver="full"))
    assert model.spec.parameter_count >= 6 * 6 + 7 * 16 + 17


@pytest.mark.parametrize("mask", ["-1e4", "-1e9", "-inf"])
def test_additive_mask_does_not_drown_the_update(tmp_path, mask):
    text = f"""(float[N,1] x) => (float[N,3] handoff) <float[1,3] w = {{0, 0, 0}}, float[3] m = {{0, 0, {mask}}}> {{
        scores = MatMul(x, w) handoff = Add(scores, m)}}"""
    model, features = read_model(write_graph(tmp_path, text)).model, np.linspace(-2, 2, 256, dtype=np.float32)[:, None]
    rows = LabelledRows(np.zeros(len(features), np.uint8), features, np.uint8(features[:, 0] > 0))
    update = run_to_completion(compute_update(model, train_graph, draw_batches(rows, 64, 20, seed=0), 0.05))
    assert np.abs(update).max() < 0.6
    assert compute_loss(apply_patch(model, encode_update(update)), rows) < 0.8 * compute_loss(model, rows)


def test_layer_that_reads_features_of_a_few_hundred_is_frozen(tmp_path):
    rows = draw_unscaled_rows(0)
    rows = LabelledRows(rows.decision_types, rows.features[:, :4] / np.float32([1, 1, 1, 10]), rows.labels)
    classifier = MLPClassifier((32, 32), max_iter=60, random_state=0).fit(rows.features, np.int64(rows.labels))
    sources = save_model(tmp_path, to_onnx(classifier, rows.features[:1]))
    tower = read_model_pair(sources, sources, read_rows=lambda schema: rows)[0].model
    assert not {tensor.name: tensor.trainable for tensor in tower.spec.tensors}["coefficient"]
