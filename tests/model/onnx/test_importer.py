"""Real exports against the predictions of their frameworks."""

import numpy as np
import onnx
import pytest
from skl2onnx import to_onnx
from sklearn import calibration, discriminant_analysis, ensemble, linear_model, multiclass, naive_bayes, neighbors, svm
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler
from sklearn.tree import DecisionTreeClassifier

from cellcascade.errors import InputError
from cellcascade.model.format.files import read_model, read_model_pair, write_model_pair
from cellcascade.model.format.schema_file import read_schema_file
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.serving.runtime import load_runtime
from cellcascade.model.spec import ModelPair
from tests.model.onnx_files import write_graph

pytestmark = pytest.mark.filterwarnings("ignore")

FEATURES, TEST_FEATURES = np.random.default_rng(5).standard_normal((2, 400, 4), np.float32)
CLASSIFIERS = {
    "svc": svm.SVC,
    "scaled_nu_svc": lambda: make_pipeline(StandardScaler(), svm.NuSVC()),
    "linear_svc": svm.LinearSVC,
    "calibrated_svc": lambda: calibration.CalibratedClassifierCV(svm.SVC(), ensemble=False, cv=2),
    "logistic": linear_model.LogisticRegression,
    "ridge": linear_model.RidgeClassifier,
    "hinge_sgd": lambda: linear_model.SGDClassifier(random_state=0),
    "logistic_sgd": lambda: linear_model.SGDClassifier("log_loss", random_state=0),
    "huber_sgd": lambda: linear_model.SGDClassifier("modified_huber", random_state=0),
    "tree": lambda: DecisionTreeClassifier(random_state=0),
    "forest": lambda: ensemble.RandomForestClassifier(4, random_state=0),
    "boosting": lambda: ensemble.GradientBoostingClassifier(n_estimators=4, random_state=0),
    "histogram_boosting": lambda: ensemble.HistGradientBoostingClassifier(max_iter=2),
    "adaboost": lambda: ensemble.AdaBoostClassifier(n_estimators=4, random_state=0),
    "bagging": lambda: ensemble.BaggingClassifier(n_estimators=3, random_state=0),
    "stacking": lambda: ensemble.StackingClassifier([("a", svm.SVC()), ("b", naive_bayes.GaussianNB())], cv=2),
    "gaussian_bayes": naive_bayes.GaussianNB,
    "bernoulli_bayes": naive_bayes.BernoulliNB,
    "neighbors": lambda: neighbors.KNeighborsClassifier(4),
    "mlp": lambda: MLPClassifier(8, max_iter=20, random_state=0),
    "linear_discriminant": discriminant_analysis.LinearDiscriminantAnalysis,
    "quadratic_discriminant": discriminant_analysis.QuadraticDiscriminantAnalysis,
    "one_vs_rest": lambda: multiclass.OneVsRestClassifier(linear_model.LogisticRegression()),
    "one_vs_one": lambda: multiclass.OneVsOneClassifier(svm.LinearSVC()),
}


def draw_labels(class_count):
    return (FEATURES[:, :class_count] + np.random.default_rng(6).standard_normal((400, class_count))).argmax(axis=1)


def save_model(directory, proto):
    onnx.save(proto, directory / "model.onnx")
    return [f"handoff={directory / 'model.onnx'}"]


def compute_probabilities(model, features=TEST_FEATURES, decision_type=0):
    runtime = load_runtime(model)
    logits = np.concatenate([runtime.compute_logits(batch) for batch in np.split(features, [1, 3, 10])])
    return HeadSoftmax(model.spec.heads).compute_probabilities(logits, np.full(len(logits), decision_type, np.uint8))


def assert_same_answers(directory, classifier, proto):
    probabilities = compute_probabilities(read_model(save_model(directory, proto)).model)
    np.testing.assert_array_equal(classifier.classes_[probabilities.argmax(axis=1)], classifier.predict(TEST_FEATURES))
    if hasattr(classifier, "predict_proba"):
        np.testing.assert_allclose(probabilities, classifier.predict_proba(TEST_FEATURES), atol=2e-5)


def read_declared_model(directory, sources, text):
    (directory / "schema.toml").write_text(text)
    return read_model_pair(sources, sources, schema_file=read_schema_file(directory / "schema.toml"))[0].model


@pytest.mark.parametrize("class_count", [2, 3])
@pytest.mark.parametrize("name", CLASSIFIERS)
def test_scikit_learn_classifier_gives_its_own_answers(tmp_path, name, class_count):
    classifier = CLASSIFIERS[name]().fit(FEATURES, draw_labels(class_count))
    assert_same_answers(tmp_path, classifier, to_onnx(classifier, FEATURES[:1]))


@pytest.mark.parametrize("class_count", [2, 3])
@pytest.mark.parametrize("name", ["logistic", "boosting"])
def test_raw_scores_give_the_probabilities_of_the_classifier(tmp_path, name, class_count):
    classifier = CLASSIFIERS[name]().fit(FEATURES, draw_labels(class_count))
    assert_same_answers(tmp_path, classifier, to_onnx(classifier, FEATURES[:1], options={"raw_scores": True}))


@pytest.mark.parametrize("name", ["svc", "mlp", "huber_sgd"])
def test_string_labels_name_the_classes(tmp_path, name):
    classifier = CLASSIFIERS[name]().fit(FEATURES, np.array(["stay", "first", "second"])[draw_labels(3)])
    proto = to_onnx(classifier, FEATURES[:1], options={"zipmap": False})
    assert_same_answers(tmp_path, classifier, proto)
    assert read_model(save_model(tmp_path, proto)).model.schema.outputs[0].class_names == ("first", "second", "stay")


@pytest.mark.parametrize("class_count", [2, 3])
@pytest.mark.parametrize("library", ["lightgbm", "xgboost"])
def test_boosted_trees_give_their_own_answers(tmp_path, library, class_count):
    module, onnxmltools = pytest.importorskip(library), pytest.importorskip("onnxmltools")
    classifier = (module.LGBMClassifier if library == "lightgbm" else module.XGBClassifier)(n_estimators=5, n_jobs=1)
    input_types = [("x", onnxmltools.convert.common.data_types.FloatTensorType([None, 4]))]
    classifier.fit(FEATURES, draw_labels(class_count))
    proto = getattr(onnxmltools, f"convert_{library}")(classifier, initial_types=input_types)
    assert_same_answers(tmp_path, classifier, proto)


@pytest.mark.parametrize(
    ("classifier", "labels", "message"),
    [
        (svm.SVC(decision_function_shape="ovo"), draw_labels(3), "each pair of classes"),
        (svm.SVC(probability=True), draw_labels(2), "CalibratedClassifierCV"),
        (multiclass.OneVsRestClassifier(svm.LinearSVC()), draw_labels(2), "negative or do not sum to 1"),
        (multiclass.OneVsRestClassifier(svm.LinearSVC()), draw_labels(3), "negative or do not sum to 1"),
        (linear_model.LogisticRegression(), draw_labels(2) + 1, r"class labels are \[1, 2\]"),
        (naive_bayes.GaussianNB(), draw_labels(2) * 2 - 1, "class labels"),
    ],
)
def test_export_that_contradicts_its_classifier_is_refused(tmp_path, classifier, labels, message):
    proto = to_onnx(classifier.fit(FEATURES, labels), FEATURES[:1], options={"zipmap": False})
    with pytest.raises(InputError, match=message):
        read_model(save_model(tmp_path, proto))


def test_regressor_needs_a_declared_output_kind(tmp_path):
    regressor = ensemble.RandomForestRegressor(3, random_state=0).fit(FEATURES, draw_labels(2))
    sources = save_model(tmp_path, to_onnx(regressor, FEATURES[:1]))
    with pytest.raises(InputError, match=r"logits or probabilities; set .* \[outputs.handoff\]"):
        read_model(sources)
    model = read_declared_model(tmp_path, sources, 'outputs.handoff.kind = "probabilities"')
    np.testing.assert_allclose(compute_probabilities(model)[:, 1], regressor.predict(TEST_FEATURES), atol=1e-5)


def test_logits_that_resemble_probabilities_are_not_taken_for_them(tmp_path):
    text = """(float[N,1] x) => (float[N,2] handoff) <float[1,2] w = {0.0001, -0.0001}, float[2] b = {0.2, 0.8}> {
        handoff = Gemm(x, w, b)
    }"""
    with pytest.raises(InputError, match="logits or probabilities"):
        read_model(sources := write_graph(tmp_path, text))
    model = read_declared_model(tmp_path, sources, 'outputs.handoff.kind = "logits"')
    np.testing.assert_allclose(load_runtime(model).compute_logits(np.float32([[1e5]])), [[10.2, -9.2]], rtol=1e-6)


def export_module(path, layers, forward, inputs, dynamo, **options):
    """Export `forward(layers, *inputs)`, and return its result."""
    torch = pytest.importorskip("torch")

    class Network(torch.nn.ModuleList):
        def forward(self, *values):
            return forward(self, *values)

    network, values = Network(layers).eval(), tuple(map(torch.tensor, inputs.values()))
    if dynamo:
        options["dynamic_shapes"] = (({0: "rows"},) * len(inputs),)
    else:
        options["dynamic_axes"] = {name: {0: "rows"} for name in inputs}
    torch.onnx.export(network, values, path, input_names=list(inputs), dynamo=dynamo, verbose=False, **options)
    return network(*values).detach()


@pytest.mark.parametrize("dynamo", [False, True])
@pytest.mark.parametrize(
    ("column_count", "activation"), [(1, "squeeze"), (1, "sigmoid"), (2, "softmax"), (3, "log_softmax")]
)
def test_pytorch_output_gives_its_own_probabilities(tmp_path, column_count, activation, dynamo):
    torch = pytest.importorskip("torch")
    torch.manual_seed(0)
    layer, arguments = torch.nn.Linear(4, column_count), () if column_count == 1 else (1,)

    def forward(layers, features):
        return getattr(layers[0](features), activation)(*arguments)

    export_module(tmp_path / "m.onnx", [layer], forward, {"x": FEATURES}, dynamo)
    logits = layer(torch.tensor(TEST_FEATURES)).detach()
    expected = logits.softmax(1) if column_count > 1 else torch.cat([1 - logits.sigmoid(), logits.sigmoid()], 1)
    np.testing.assert_allclose(
        compute_probabilities(read_model([f"handoff={tmp_path}/m.onnx"]).model), expected, atol=1e-5
    )


@pytest.mark.parametrize("batch_first", [False, True])
def test_lstm_that_runs_along_the_rows_is_refused(tmp_path, batch_first):
    torch = pytest.importorskip("torch")
    torch.manual_seed(0)
    layers = [torch.nn.LSTM(4, 8, batch_first=batch_first), torch.nn.Linear(8, 2)]
    logits = export_module(
        tmp_path / "m.onnx", layers, lambda net, x: net[1](net[0](x[:, None])[0][:, -1]), {"x": TEST_FEATURES}, False
    )
    if batch_first:
        actual = compute_probabilities(read_model([f"handoff={tmp_path}/m.onnx"]).model)
        np.testing.assert_allclose(actual, logits.softmax(1), atol=1e-5)
    else:
        with pytest.raises(InputError, match=r"depends on the other rows.*batch_first=True"):
            read_model([f"handoff={tmp_path}/m.onnx"])


@pytest.mark.parametrize("old_opset_version", [11, 17])
def test_files_with_different_opsets_form_one_model(tmp_path, old_opset_version):
    torch = pytest.importorskip("torch")
    torch.manual_seed(0)

    def forward(layers, features):
        return layers[0](features - features.mean(1).unsqueeze(1))

    paths = {old_opset_version: tmp_path / "handoff", 18: tmp_path / "interference"}
    expected = [
        export_module(path, [torch.nn.Linear(4, 2)], forward, {"x": FEATURES}, False, opset_version=version)
        for version, path in paths.items()
    ]
    model = read_model([f"{path.name}={path}" for path in paths.values()]).model
    np.testing.assert_allclose(load_runtime(model).compute_logits(FEATURES), np.hstack(expected), atol=1e-5)


@pytest.mark.parametrize("dynamo", [False, True])
def test_shaped_and_integer_inputs_stay_exact_through_import_and_export(tmp_path, dynamo):
    torch = pytest.importorskip("torch")
    torch.manual_seed(0)
    random = np.random.default_rng(0)
    inputs = {
        "history": random.standard_normal((12, 16, 10), np.float32),
        "cell_id": np.int64([0, -1, 2**63 - 1, -(2**63), *range(2**36, 2**36 + 8)]),
        "current": random.standard_normal((12, 300), np.float32),
    }

    def forward(layers, values, cell_id):
        return layers[0](values.flatten(1)) + layers[1](cell_id % 101)

    expected = {}
    for role, name in (("tower", "current"), ("hub", "history")):
        layers = [torch.nn.Linear(inputs[name][0].size, 3), torch.nn.Embedding(101, 3)]
        expected[role] = export_module(
            tmp_path / role, layers, forward, {key: inputs[key] for key in (name, "cell_id")}, dynamo
        )
    tower, hub = read_model_pair(*([f"handoff={tmp_path / role}"] for role in expected))
    pair = ModelPair(tower.model, hub.model, ())
    assert [(item.name, str(item)) for item in pair.schema.inputs] == [
        ("history", "float32[16, 10]"),
        ("cell_id", "int64[]"),
        ("current", "float32[300]"),
    ]
    rows = np.hstack([item.pack_values(inputs[item.name]) for item in pair.schema.inputs])
    exported = read_model_pair(*([str(path)] for path in write_model_pair(pair, tmp_path, "onnx")))
    for loaded, role in zip((tower, hub, *exported), [*expected] * 2, strict=True):
        assert loaded.model.schema == pair.schema
        np.testing.assert_allclose(load_runtime(loaded.model).compute_logits(rows), expected[role], atol=1e-5)


def test_missing_external_data_file_is_named(tmp_path):
    proto = to_onnx(MLPClassifier(300, max_iter=1).fit(FEATURES, draw_labels(2)), FEATURES[:1])
    for tensor in proto.graph.initializer:
        tensor.CopyFrom(onnx.numpy_helper.from_array(onnx.numpy_helper.to_array(tensor), tensor.name))
    onnx.save(proto, tmp_path / "m.onnx", save_as_external_data=True, location="weights.data")
    assert read_model([f"handoff={tmp_path}/m.onnx"]).model.spec.size_bytes > 4 * 1200
    (tmp_path / "weights.data").unlink()
    with pytest.raises(InputError, match=r"weights\.data"):
        read_model([f"handoff={tmp_path}/m.onnx"])


def build_history_model():
    proto = onnx.parser.parse_model(
        '<ir_version: 8, opset_import: ["": 17]> test (float[N, 16, 10] history) => (float[N, 2] handoff)'
        "{row = Flatten(history) handoff = MatMul(row, weight)}"
    )
    weight = np.random.default_rng(0).standard_normal((160, 2), np.float32)
    proto.graph.initializer.append(onnx.numpy_helper.from_array(weight, "weight"))
    return proto, weight


@pytest.mark.parametrize("input_name", ["input", "history"])
def test_lightgbm_model_reads_the_flattened_input_of_the_other_model(tmp_path, input_name):
    from lightgbm import LGBMClassifier
    from onnxmltools import convert_lightgbm
    from onnxmltools.convert.common.data_types import FloatTensorType

    features, (proto, weight) = np.random.default_rng(1).standard_normal((200, 160), np.float32), build_history_model()
    classifier = LGBMClassifier(n_estimators=3, n_jobs=1, verbose=-1).fit(features, (features[:, 37] > 0).astype(int))
    trees = save_model(
        tmp_path, convert_lightgbm(classifier, initial_types=[(input_name, FloatTensorType([None, 160]))])
    )
    onnx.save(proto, network := str(tmp_path / "network.onnx"))
    for network_model, tree_model in (read_model_pair([network], trees), read_model_pair(trees, [network])[::-1]):
        assert [(item.name, item.shape) for item in tree_model.model.schema.inputs] == [("history", (16, 10))]
        probabilities = compute_probabilities(tree_model.model, features)
        np.testing.assert_allclose(probabilities, classifier.predict_proba(features), atol=2e-5)
        logits = load_runtime(network_model.model).compute_logits(features)
        np.testing.assert_allclose(logits, features @ weight, atol=1e-4)


def test_symbolic_link_to_external_data_is_named(tmp_path):
    options = {"save_as_external_data": True, "location": "weights", "size_threshold": 0}
    onnx.save(build_history_model()[0], path := str(tmp_path / "model.onnx"), **options)
    (tmp_path / "weights").symlink_to((tmp_path / "weights").rename(tmp_path / "target"))
    with pytest.raises(InputError, match=f"symbolic link {tmp_path}/weights.*copy of {tmp_path}/target"):
        read_model([path])
