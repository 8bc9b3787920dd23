"""A handoff task with 5% positive labels, and classifiers with and without class weights."""

import functools
import tempfile
from pathlib import Path

import numpy as np
import onnx
from msgspec import convert
from skl2onnx import to_onnx
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from cellcascade.config.learning import LearningSettings
from cellcascade.model.format.files import read_model_pair
from cellcascade.model.format.rows import select_rows
from cellcascade.model.format.schema_file import SchemaFile
from cellcascade.model.publication import calibrate_pair, declare_schema, prepare_model_pair
from cellcascade.model.spec import LabelledRows
from cellcascade.model.training.evaluation import PairAnswers


def draw_rare_rows(row_count, seed=0):
    generator = np.random.default_rng(seed)
    features = generator.normal((-95, -97, 10), (10, 10, 5), (row_count, 3)).astype(np.float32)
    labels = features[:, 1] - features[:, 0] + generator.normal(0, 12, row_count) > 28
    return LabelledRows(np.zeros(row_count, np.uint8), features, labels.astype(np.uint8))


def resample_classes(rows):
    generator = np.random.default_rng(0)
    return select_rows(
        rows, np.concatenate([generator.choice(np.flatnonzero(rows.labels == label), 1000) for label in (0, 1)])
    )


def write_classifier(path, class_weight, seed=0, bias_error=0.0):
    rows = draw_rare_rows(8000, seed)
    classifier = make_pipeline(StandardScaler(), LogisticRegression(class_weight=class_weight))
    classifier.fit(rows.features, rows.labels.astype(int))[-1].intercept_ += bias_error
    onnx.save(to_onnx(classifier, rows.features[:1]), path)
    return f"handoff={path}"


@functools.cache
def import_classifier(class_weight, calibration="natural", seed=0, bias_error=0.0):
    """`calibration` is "natural", "resampled" or None."""
    with tempfile.TemporaryDirectory() as directory:
        sources = [write_classifier(Path(directory, "model.onnx"), class_weight, seed, bias_error)]
        pair = prepare_model_pair(*read_model_pair(sources, sources), LearningSettings())
    if calibration is None:
        return pair
    rows = draw_rare_rows(8000, seed)
    return calibrate_pair(pair, resample_classes(rows) if calibration == "resampled" else rows, LearningSettings())


def declare_costs(pair, costs):
    return declare_schema(pair, convert({"outputs": {"handoff": {"action_costs": costs}}}, SchemaFile))


def measure_recall(pair):
    rows = draw_rare_rows(20000, seed=99)
    return PairAnswers(pair, rows).choose_actions().indices[rows.labels == 1].mean()
