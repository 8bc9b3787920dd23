"""`train --rows` gives the same model for the same information."""

import dataclasses
import json

import numpy as np
import pytest

from cellcascade.admin.training_data.dataset import load_dataset
from cellcascade.background.jobs import run_to_completion
from cellcascade.cli.models import train_models
from cellcascade.config.learning import LearningSettings
from cellcascade.errors import InputError
from cellcascade.model.format.files import read_model_pair, write_model_pair
from cellcascade.model.format.row_encoding import RowCodec, fit_row_encoding
from cellcascade.model.format.tensors import get_trainable_vector, replace_trainable_vector
from cellcascade.model.publication import calibrate_pair, prepare_model_pair
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import DecisionType, Gate, LabelledRows
from cellcascade.model.training.deferral import _fit_scorers
from cellcascade.model.training.evaluation import PairAnswers, evaluate_pair
from cellcascade.model.training.input_transform import compute_typical_row
from cellcascade.model.training.pair import draw_probe_features
from cellcascade.model.training.update import compute_update, draw_batches, select_trainer
from tests.model.gradient_check import assert_step_follows_gradient
from tests.model.synthetic import draw_rows, get_trained_pair

SETTINGS, ROW_COUNT = LearningSettings(), 3000


def draw_radio_rows(seed):
    """Return RSRP, neighbour RSRP and a standard normal load, with labels of which about 20% are 1."""
    generator = np.random.default_rng(seed)
    features = generator.normal((-95, -97, 0), (10, 10, 1), (ROW_COUNT, 3)).astype(np.float32)
    scores = features[:, 1] - features[:, 0] + 8 * features[:, 2] + generator.normal(0, 3, ROW_COUNT)
    return features, (scores > 12).astype(np.uint8)


FEATURES, LABELS = draw_radio_rows(0)
TEST_FEATURES, TEST_LABELS = draw_radio_rows(1)


def write_rows(directory, features, labels):
    lines = [
        f"handoff,{label},{','.join(map(repr, row))}" for label, row in zip(labels, features.tolist(), strict=True)
    ]
    directory.mkdir(exist_ok=True)
    header = ",".join(["decision_type", "label", *"abcd"[: features.shape[1]]])
    (directory / "rows.csv").write_text("\n".join([header, *lines]))
    return directory / "rows.csv"


def train_pair(directory, features=FEATURES, labels=LABELS, **options):
    train_models(directory, rows=write_rows(directory, features, labels), hub_widths="32,32", steps=500, **options)
    sources = ([str(directory / f"{role}.safetensors")] for role in ("tower", "hub"))
    return prepare_model_pair(*read_model_pair(*sources), SETTINGS)


def build_test_rows(features):
    return LabelledRows(np.zeros(ROW_COUNT, np.uint8), features.astype(np.float32), TEST_LABELS)


@pytest.fixture(scope="module")
def clean_pair(tmp_path_factory):
    return train_pair(tmp_path_factory.mktemp("clean"))


@pytest.mark.parametrize("keys", [LABELS, FEATURES[:, 0], -np.arange(ROW_COUNT)], ids=["label", "feature", "reversed"])
def test_row_order_does_not_change_the_pair(tmp_path, clean_pair, keys):
    order = np.argsort(keys, kind="stable")
    pair = train_pair(tmp_path, FEATURES[order], LABELS[order])
    assert (pair.tower.spec, pair.hub.spec, pair.gates) == (
        clean_pair.tower.spec,
        clean_pair.hub.spec,
        clean_pair.gates,
    )


def test_held_out_rows_are_the_last_ones_of_the_file_or_else_of_each_class(tmp_path):
    held_out = load_dataset(None, write_rows(tmp_path, FEATURES, LABELS), 0).evaluation_rows
    np.testing.assert_array_equal(held_out.features, FEATURES[-ROW_COUNT // 5 :])
    order = np.argsort(LABELS, kind="stable")
    held_out = load_dataset(None, write_rows(tmp_path, FEATURES[order], LABELS[order]), 0).evaluation_rows
    for label, count in enumerate(np.bincount(LABELS) // 5):
        np.testing.assert_array_equal(held_out.features[held_out.labels == label], FEATURES[label == LABELS][-count:])


@pytest.mark.parametrize(
    "column",
    [np.zeros(ROW_COUNT), np.resize([0.3, 0.30000004, 0.3], ROW_COUNT), np.arange(ROW_COUNT) < 3],
    ids=["constant", "rounding", "three_rows"],
)
def test_constant_column_changes_no_answer_whatever_it_holds_later(tmp_path, capsys, clean_pair, column):
    pair = train_pair(tmp_path, np.insert(FEATURES, 1, column, axis=1), as_json=True)
    assert json.loads(capsys.readouterr().out)["constant_columns"] == ["b"]
    rows = build_test_rows(np.insert(TEST_FEATURES, 1, np.linspace(-1e9, 1e9, ROW_COUNT), axis=1))
    answers, expected = PairAnswers(pair, rows), PairAnswers(clean_pair, build_test_rows(TEST_FEATURES))
    for role in ("tower", "hub"):
        np.testing.assert_allclose(answers.probabilities[role], expected.probabilities[role], atol=1e-4)
    np.testing.assert_allclose(answers.confidence, expected.confidence, atol=1e-3)
    assert np.isfinite(draw_probe_features(pair, 8)).all()


@pytest.mark.parametrize(
    "column",
    [*np.random.default_rng(2).normal([[0.3], [0]], [[1e-5], [1e-12]], (2, ROW_COUNT)), np.arange(ROW_COUNT) < 20],
    ids=["narrow", "tiny", "rare"],
)
def test_nearly_constant_column_changes_few_actions_when_it_moves(tmp_path, column):
    pair = train_pair(tmp_path, np.c_[FEATURES, column])
    before, after = (
        PairAnswers(pair, build_test_rows(np.c_[TEST_FEATURES, values])) for values in (column, np.full(ROW_COUNT, 1e4))
    )
    assert (
        before.probabilities["cascade"].argmax(axis=1) != after.probabilities["cascade"].argmax(axis=1)
    ).mean() < 0.04
    assert after.is_escalated.mean() == pytest.approx(0.05, abs=0.025)


def insert_sentinels(features, value, stride):
    features = features.copy()
    features[::stride, 1] = value
    return features


@pytest.mark.parametrize(
    "distort",
    [
        lambda features: insert_sentinels(features, 1e9, 1000),
        lambda features: insert_sentinels(features, -32768, 100),
        lambda features: np.c_[features[:, :2], 1e4 * np.exp(2.5 * features[:, 2])],
    ],
    ids=["three_sentinels", "frequent_sentinels", "heavy_tail"],
)
def test_irregular_column_is_learned_like_a_regular_one(tmp_path, clean_pair, distort):
    pair, features = train_pair(tmp_path, distort(FEATURES)), distort(TEST_FEATURES)
    rows = build_test_rows(np.c_[TEST_FEATURES[:, :2], features[:, 2]])  # A row with a sentinel holds less information.
    quality, expected = evaluate_pair(pair, rows), evaluate_pair(clean_pair, build_test_rows(TEST_FEATURES))
    assert quality.tower_log_loss < expected.tower_log_loss + 0.015
    assert quality.hub_log_loss < expected.hub_log_loss + 0.015
    assert pair.gates[0].row_encoding.bit_count <= 10
    assert_step_follows_gradient(pair.tower, select_trainer(pair.tower, None), build_test_rows(TEST_FEATURES))
    sources = ([str(path)] for path in write_model_pair(pair, tmp_path, "onnx"))
    exported = calibrate_pair(prepare_model_pair(*read_model_pair(*sources), SETTINGS), rows, SETTINGS)
    logits = (compute_all_logits(item.hub, rows.features) for item in (pair, exported))
    np.testing.assert_allclose(*logits, atol=1e-3)


def test_class_names_give_the_model_of_their_indices(tmp_path, clean_pair):
    (tmp_path / "schema.toml").write_text('outputs.handoff.classes = ["stay", "move"]')
    sorted_pair = train_pair(tmp_path / "sorted", labels=np.array(["hold", "move"])[LABELS])
    declared = train_pair(tmp_path, labels=np.array(["stay", "move"])[LABELS], schema=tmp_path / "schema.toml")
    for pair, names in ((sorted_pair, ("hold", "move")), (declared, ("stay", "move"))):
        assert pair.schema.outputs[0].class_names == names
        assert (pair.hub.spec.tensors, pair.gates) == (clean_pair.hub.spec.tensors, clean_pair.gates)


@pytest.mark.parametrize(
    ("labels", "message"),
    [
        (["0", "1", "NA"], "'0' and 'NA'; expected only indices or only names"),
        (["stay", "move", ""], "'' and 'move'"),
        (["stay", "Stay", "move"], "differ only in case"),
        (["stay"], "1 distinct labels"),
        (["stay", "move"] * 1000 + ["mvoe"], "'mvoe' has 1 rows"),
        (["-1", "1"], "label is '-1'.*outputs.handoff.classes"),
    ],
)
def test_ambiguous_labels_are_refused_with_their_cause(tmp_path, labels, message):
    with pytest.raises(InputError, match=message):
        load_dataset(None, write_rows(tmp_path, FEATURES, np.resize(labels, ROW_COUNT)), 0)


def test_file_whose_tower_features_are_all_constant_is_refused(tmp_path):
    with pytest.raises(InputError, match="first 1 feature columns are constant"):
        train_pair(tmp_path, np.c_[np.ones(ROW_COUNT), FEATURES], tower_features=1)


def test_gate_scorer_ignores_columns_that_hold_only_noise():
    generator = np.random.default_rng(0)
    noise = generator.choice([0.3, 0.30000004], ROW_COUNT), generator.normal(0.3, 1e-5, ROW_COUNT)
    features = np.column_stack([FEATURES, *noise]).astype(np.float32)
    (weights,) = _fit_scorers(features, np.zeros((ROW_COUNT, 0)), np.exp(FEATURES[:, 2]), np.ones(ROW_COUNT))
    assert weights[2] == pytest.approx(1, abs=0.1) and not weights[3:5].any()


def test_sentinels_distort_neither_the_row_encoding_nor_a_default():
    features, decision_types = insert_sentinels(FEATURES, -32768, 50), np.zeros(ROW_COUNT, np.uint8)
    codec = RowCodec([Gate(DecisionType.HANDOFF, 0, 1, 1, fit_row_encoding(features, 8))], 3)
    np.testing.assert_allclose(codec.round_features(decision_types, features), features, atol=0.2)
    np.testing.assert_allclose(compute_typical_row(features), (-95, -97, 0), atol=1)


def test_tower_learns_from_outcomes_with_sentinel_values():
    pair, test_rows = get_trained_pair(), draw_rows(3000, seed=9, drift=0.5)

    def measure_gain(rows):
        batches = draw_batches(rows, SETTINGS.batch_rows, 100, seed=0)
        job = compute_update(pair.tower, select_trainer(pair.tower, None), batches, SETTINGS.learning_rate)
        tower = replace_trainable_vector(pair.tower, get_trainable_vector(pair.tower) + run_to_completion(job))
        before, after = (evaluate_pair(item, test_rows) for item in (pair, dataclasses.replace(pair, tower=tower)))
        return before.tower_log_loss - after.tower_log_loss

    rows = draw_rows(2000, seed=1, drift=0.5)
    with_sentinels = dataclasses.replace(rows, features=insert_sentinels(rows.features, -999, 20))
    assert measure_gain(with_sentinels) > 0.7 * measure_gain(rows) > 0
