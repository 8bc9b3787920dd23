"""Models whose features have their own units, so that standard normal rows saturate them or are rejected."""

import numpy as np
import onnx
import onnxruntime
import pytest
from onnxruntime.quantization import quantize_dynamic
from skl2onnx import to_onnx
from sklearn.compose import ColumnTransformer
from sklearn.decomposition import PCA
from sklearn.ensemble import RandomForestClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.model_selection import FixedThresholdClassifier
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, StandardScaler
from sklearn.tree import DecisionTreeClassifier

from cellcascade.config.learning import LearningSettings
from cellcascade.errors import InputError
from cellcascade.model.format.files import read_model, read_model_pair
from cellcascade.model.format.schema_file import read_schema_file
from cellcascade.model.publication import calibrate_pair, check_predictive_power, prepare_model_pair
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import LabelledRows
from cellcascade.model.training.evaluation import PairAnswers
from tests.model.onnx.test_importer import (
    CLASSIFIERS,
    FEATURES,
    build_history_model,
    compute_probabilities,
    draw_labels,
    save_model,
)
from tests.model.onnx.test_sensitivity import draw_unscaled_rows
from tests.model.onnx_files import write_graph

pytestmark = pytest.mark.filterwarnings("ignore")

SETTINGS = LearningSettings()
ROWS = draw_unscaled_rows(0)


def create_rows(features, labels):
    return LabelledRows(np.zeros(len(labels), np.uint8), np.float32(features), np.uint8(labels))


def import_pair(sources, rows=None):
    return prepare_model_pair(*read_model_pair(sources, sources, read_rows=rows and (lambda schema: rows)), SETTINGS)


def export_classifier(directory, classifier, rows=ROWS, row_count=None):
    classifier.fit(rows.features[:row_count], np.int64(rows.labels[:row_count]))
    return save_model(directory, to_onnx(classifier, rows.features[:1]))


@pytest.mark.parametrize("rows", [None, ROWS], ids=["synthetic", "real"])
@pytest.mark.parametrize("name", [name for name in CLASSIFIERS if name != "linear_svc"])  # skl2onnx fails on it.
def test_valid_classifier_is_accepted_with_unscaled_features(tmp_path, name, rows):
    classifier = make_pipeline(StandardScaler(), CLASSIFIERS[name]())
    model = import_pair(export_classifier(tmp_path, classifier, row_count=300), rows).tower
    features = ROWS.features[300:700]
    assert (compute_probabilities(model, features).argmax(axis=1) == classifier.predict(features)).mean() > 0.995


@pytest.mark.parametrize("rows", [None, ROWS], ids=["synthetic", "real"])
@pytest.mark.parametrize("threshold", [0.2, 0.49])
def test_tuned_threshold_is_refused(tmp_path, threshold, rows):
    pipeline = make_pipeline(StandardScaler(), LogisticRegression())
    with pytest.raises(InputError, match=r"not the index of the highest score.*action_costs"):
        import_pair(export_classifier(tmp_path, FixedThresholdClassifier(pipeline, threshold=threshold)), rows)


def test_label_that_is_constant_on_synthetic_rows_needs_real_rows(tmp_path):
    text = """(float[N,1] x) => (float[N,1] handoff, bool[N,1] y) <float c = {3500}, float t = {0.2}, float k = {9}> {
        d = Sub(x, c) a = Abs(d) s = Sub(k, a) handoff = Sigmoid(s) y = Greater(handoff, t)}"""
    with pytest.raises(InputError, match=r"same on all test rows.*--calibration-rows"):
        import_pair(sources := write_graph(tmp_path, text))
    with pytest.raises(InputError, match="not the index of the highest score"):
        import_pair(sources, create_rows([[3500], [3600]], [1, 0]))


def test_batch_dependence_is_found_where_synthetic_rows_saturate_the_model(tmp_path):
    text = """(float[N,1] x) => (float[N,1] handoff) <float c = {3500}, float k = {0.001}> {
        m = ReduceMean(x) e = Mul(m, k) d = Sub(x, c) s = Add(d, e) handoff = Sigmoid(s)}"""
    for rows in (None, create_rows([[3490], [3510]], [0, 1])):
        with pytest.raises(InputError, match="depends on the other rows"):
            import_pair(write_graph(tmp_path, text), rows)


def test_dynamic_quantization_is_refused_by_its_operator(tmp_path):
    onnx.save(build_history_model()[0], tmp_path / "float.onnx")
    quantize_dynamic(tmp_path / "float.onnx", tmp_path / "m.onnx")
    with pytest.raises(InputError, match="DynamicQuantizeLinear has one scale for a batch"):
        read_model([str(tmp_path / "m.onnx")])


@pytest.mark.parametrize("has_rows", [False, True])
def test_one_hot_pipeline_answers_its_categories_and_no_others(tmp_path, has_rows):
    random = np.random.default_rng(0)
    features = np.column_stack(
        [random.normal(-95, 10, 600), random.choice([3, 7, 20], 600), random.choice([5, 9], 600)]
    )
    rows = create_rows(features, features[:, 0] + features[:, 1] + random.logistic(0, 3, 600) < -85)
    columns = ColumnTransformer([("rsrp", StandardScaler(), [0]), ("band", OneHotEncoder(), [2, 1])])
    sources = export_classifier(tmp_path, classifier := make_pipeline(columns, LogisticRegression()), rows)
    expected = classifier.predict_proba(rows.features)
    rows.features[17, 1], expected[17] = 4, np.nan
    pair = calibrate_pair(import_pair(sources, rows if has_rows else None), rows, SETTINGS)
    np.testing.assert_allclose(compute_probabilities(pair.tower, rows.features), expected, atol=2e-5)
    served_model = ServedModel(1, 3, pair.gates, pair.tower, for_hub=False)
    assert np.isfinite(served_model.compute_test_logits(np.zeros((1, 3), np.float32))).all()


def test_classifier_with_the_most_classes_keeps_its_probabilities(tmp_path):
    random, labels = np.random.default_rng(0), np.arange(4 * 255) % 255
    rows = create_rows(random.normal(size=(255, 16))[labels] + random.normal(0, 0.5, (len(labels), 16)), labels)
    model = read_model(export_classifier(tmp_path, classifier := LogisticRegression(), rows)).model
    expected = classifier.predict_proba(rows.features)
    np.testing.assert_allclose(compute_probabilities(model, rows.features), expected, atol=1e-4)


@pytest.mark.parametrize(("column_count", "limit"), [(3, -0.5), (3, 0.5), (1, -0.5)])
def test_masked_logits_are_calibrated_like_any_other(tmp_path, column_count, limit):
    text = f"""(float[N,{column_count}] x) => (float[N,{column_count}] handoff)
        <float t = {{{limit}}}, float m = {{-inf}}> {{is_absent = Less(x, t) handoff = Where(is_absent, m, x)}}"""
    features = np.random.default_rng(0).normal(size=(2000, column_count))
    features[:, 1:2], features[:, 2:] = 1, -9
    rows = create_rows(features, features[:, 0] < 1)
    pair = calibrate_pair(import_pair(write_graph(tmp_path, text), rows), rows, SETTINGS)
    answers = PairAnswers(pair, rows)
    assert np.isfinite(answers.confidence).all() and answers.is_escalated.mean() == pytest.approx(0.05, abs=0.002)


def test_calibration_needs_enough_rows_with_an_answer(tmp_path):
    pair = import_pair(write_graph(tmp_path, "(float[N,2] x) => (float[N,2] handoff) {handoff = Sqrt(x)}"))
    rows = create_rows(np.random.default_rng(0).normal(size=(600, 2)), np.arange(600) % 2)
    with pytest.raises(InputError, match="the models answer only 1"):
        calibrate_pair(pair, rows, SETTINGS)


def convert_lightgbm_forest(labels, zipmap=True):
    lightgbm, onnxmltools = pytest.importorskip("lightgbm"), pytest.importorskip("onnxmltools")
    classifier = lightgbm.LGBMClassifier(
        boosting_type="rf", subsample=0.7, subsample_freq=1, n_estimators=9, n_jobs=1, verbose=-1
    )
    input_types = [("x", onnxmltools.convert.common.data_types.FloatTensorType([None, 6]))]
    classifier.fit(ROWS.features, np.int64(labels))
    return onnxmltools.convert_lightgbm(classifier, initial_types=input_types, zipmap=zipmap)


@pytest.mark.parametrize("labels", [ROWS.labels, np.arange(len(ROWS)) % 3], ids=["binary", "multiclass"])
@pytest.mark.parametrize("zipmap", [True, False])
def test_faulty_export_of_a_lightgbm_forest_is_refused_without_rows(tmp_path, labels, zipmap):
    with pytest.raises(InputError, match="divides the probability of class 1 by 100"):
        import_pair(save_model(tmp_path, convert_lightgbm_forest(labels, zipmap)))


def test_faulty_export_that_is_no_better_than_a_constant_is_refused(tmp_path):
    proto = convert_lightgbm_forest(ROWS.labels)
    (divisor,) = (item for item in proto.graph.initializer if item.name == "denominator")
    divisor.float_data[0] = 101  # The import recognizes 100.
    pair = calibrate_pair(import_pair(save_model(tmp_path, proto), ROWS), ROWS, SETTINGS)
    with pytest.raises(InputError, match="tower model is no better than a constant on 2,000 handoff"):
        check_predictive_power(pair, ROWS)


@pytest.mark.parametrize(
    "classifier",
    [
        LogisticRegression(C=1e-3),
        LogisticRegression(C=1e-4, class_weight="balanced"),
        RandomForestClassifier(10, max_depth=2, random_state=0),
    ],
)
def test_weak_model_for_a_rare_class_is_better_than_a_constant_only_on_its_own_labels(tmp_path, classifier):
    rows = draw_unscaled_rows(1, shift=-3.5)
    pair = import_pair(export_classifier(tmp_path, make_pipeline(StandardScaler(), classifier), rows))
    check_predictive_power(calibrate_pair(pair, rows, SETTINGS), rows)
    rows = create_rows(rows.features, rows.labels[::-1])
    with pytest.raises(InputError, match="no better than a constant"):
        check_predictive_power(calibrate_pair(pair, rows, SETTINGS), rows)


def test_few_rows_of_a_rare_class_refuse_no_model(tmp_path):
    pair = import_pair(write_graph(tmp_path, "(float[N,2] x) => (float[N,2] handoff) {handoff = Neg(x)}"))
    features = np.random.default_rng(0).normal(size=(400, 2)) + np.array([0, 5])
    check_predictive_power(pair, create_rows(features, np.arange(400) < 4))


def test_real_rows_freeze_only_the_sensitive_layer(tmp_path):
    pipeline = make_pipeline(PCA(whiten=True), MLPClassifier((16,), max_iter=60, random_state=0))
    spec = import_pair(export_classifier(tmp_path, pipeline), ROWS).tower.spec
    assert [tensor.shape for tensor in spec.tensors if tensor.trainable] == [(6, 16), (1, 16), (16, 1), (1, 1)]


def test_probability_that_rounding_makes_negative_is_answered(tmp_path):
    text = """(float[N,1] x) => (float[N,1] handoff) <float k = {1.000002}> {p = Sigmoid(x) handoff = Mul(p, k)}"""
    sources, schema_path = write_graph(tmp_path, text), tmp_path / "schema.toml"
    schema_path.write_text('outputs.handoff.kind = "probabilities"')
    model = read_model_pair(sources, sources, schema_file=read_schema_file(schema_path))[0].model
    np.testing.assert_allclose(compute_probabilities(model, np.full((11, 1), 99, np.float32))[:, 1], 1, atol=1e-5)


@pytest.mark.parametrize(("class_count", "tree_count", "leaf_size"), [(2, 250, 1), (4, 10, 2), (4, 7, 3)])
def test_forest_gives_the_label_of_its_file_on_tied_and_unanimous_votes(tmp_path, class_count, tree_count, leaf_size):
    classifier = RandomForestClassifier(tree_count, min_samples_leaf=leaf_size, random_state=0)
    model = read_model(export_classifier(tmp_path, classifier, create_rows(FEATURES, draw_labels(class_count)))).model
    features = np.random.default_rng(1).standard_normal((4000, 4), np.float32)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1  # Threads add the votes in another order, which changes the file's label on ties.
    labels = onnxruntime.InferenceSession(tmp_path / "model.onnx", options).run(None, {"X": features})[0]
    probabilities = compute_probabilities(model, features)
    assert np.isfinite(probabilities).all() and (probabilities.argmax(axis=1) == labels).all()


def test_masked_class_does_not_hide_a_dependence_on_the_batch(tmp_path):
    text = """(float[N,3] x) => (float[N,3] handoff) <float[3] mask = {0, 0, -1e9}> {
        m = ReduceMean<axes=[0]>(x) d = Sub(x, m) handoff = Add(d, mask)}"""
    with pytest.raises(InputError, match="depends on the other rows"):
        read_model(write_graph(tmp_path, text))


@pytest.mark.parametrize(("feature_count", "dtype"), [(320, np.float32), (4, np.int64)])
def test_tree_with_few_distinct_confidences_escalates_its_share(tmp_path, feature_count, dtype):
    features = np.random.default_rng(0).normal(0, 100, (1500, feature_count)).astype(dtype)
    labels = np.int64(features[:, :4].sum(axis=1) > 0)
    classifier = DecisionTreeClassifier(max_depth=2, random_state=0).fit(features, labels)
    pair = import_pair(save_model(tmp_path, to_onnx(classifier, features[:1])))
    rows = create_rows(pair.schema.inputs[0].pack_values(features), labels)
    assert PairAnswers(calibrate_pair(pair, rows, SETTINGS), rows).is_escalated.mean() == pytest.approx(0.05, abs=0.005)


@pytest.mark.parametrize("shift", [-(10**6), 10**6])
def test_unseen_integers_escalate_only_rows_of_the_tied_confidence(tmp_path, shift):
    features = np.random.default_rng(0).normal(0, 100, (1500, 4)).astype(np.int64)
    labels = np.int64(features[:, :3].sum(axis=1) > 0)
    tower = DecisionTreeClassifier(max_depth=2, random_state=0).fit(features * [1, 1, 1, 0], labels)
    hub = DecisionTreeClassifier(max_depth=8, random_state=0).fit(features, labels ^ (features[:, 3] > 100))
    paths = [tmp_path / "tower.onnx", tmp_path / "hub.onnx"]
    for path, classifier in zip(paths, (tower, hub), strict=True):
        onnx.save(to_onnx(classifier, features[:1]), path)
    pair = prepare_model_pair(*read_model_pair(*([f"handoff={path}"] for path in paths)), SETTINGS)
    pack_values = pair.schema.inputs[0].pack_values
    pair = calibrate_pair(pair, create_rows(pack_values(features), labels), SETTINGS)
    margins = np.abs(np.diff(tower.predict_proba(features))).ravel()

    is_escalated = PairAnswers(
        pair, create_rows(pack_values(features + np.array([0, 0, 0, shift])), labels)
    ).is_escalated

    assert not is_escalated[margins > margins.min() + 0.02].any()
