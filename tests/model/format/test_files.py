import numpy as np
import onnx
import onnxruntime
import pytest

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.errors import InputError
from cellcascade.model.format.files import read_model, write_model_pair
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import ModelPair
from cellcascade.model.training.update import select_trainer
from tests.model.gradient_check import assert_step_follows_gradient
from tests.model.onnx_files import export_classifiers, write_graph
from tests.model.synthetic import HEADS, draw_rows, get_trained_pair

pytestmark = pytest.mark.filterwarnings("ignore::sklearn.exceptions.ConvergenceWarning", "ignore::DeprecationWarning")


@pytest.mark.parametrize(
    "names", [("logistic", "logistic"), ("forest", "boosting"), ("boosting", "forest"), ("mlp", "logistic")]
)
def test_scikit_learn_models_keep_their_probabilities_and_learn_through_the_adapter(tmp_path, names):
    classifiers, sources = export_classifiers(tmp_path, names)
    model, rows = read_model(sources[::-1]).model, draw_rows(64, seed=1, drift=1)
    assert model.spec.heads == HEADS
    actual = HeadSoftmax(HEADS).compute_probabilities(compute_all_logits(model, rows.features), rows.decision_types)
    for head, classifier in zip(HEADS, classifiers, strict=True):
        mask = rows.decision_types == head.decision_type
        expected = classifier.predict_proba(rows.features[mask])
        np.testing.assert_allclose(actual[mask, : head.class_count], expected, atol=1e-5)
    assert_step_follows_gradient(model, select_trainer(model, None), rows)


def test_named_heads_learn_through_softmax_and_sigmoid(tmp_path):
    _, sources = export_classifiers(tmp_path, ("mlp", "mlp"))
    model = read_model(sources, ["*.coefficient1", "handoff.intercepts1"]).model
    assert model.spec.parameter_count == 12 * 3 + 3 + 12
    assert_step_follows_gradient(model, select_trainer(model, None), draw_rows(64, seed=1))
    with pytest.raises(InputError, match=r"no float32 tensor matches 'head'.*handoff\.coefficient1"):
        read_model(sources, ["head"])


@pytest.mark.parametrize(
    ("patterns", "plugin_name"), [(["handoff", "interference"], None), (["*"], "examples.torch_trainer:train_network")]
)
def test_pytorch_model_keeps_its_outputs_and_learns(tmp_path, patterns, plugin_name):
    torch = pytest.importorskip("torch")
    from examples.torch_trainer import TowerNetwork, export_network

    torch.manual_seed(0)
    network, rows = TowerNetwork(), RadioSimulator().draw_training_rows(64, seed=0)
    export_network(network, tmp_path / "tower.onnx")
    model = read_model([str(tmp_path / "tower.onnx")], patterns).model
    expected = torch.cat(network(torch.tensor(rows.features[:, :16])), dim=1).detach().numpy()
    np.testing.assert_allclose(compute_all_logits(model, rows.features), expected, atol=1e-5)
    assert_step_follows_gradient(model, select_trainer(model, plugin_name), rows)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("(float[N,3] x) => (float[N,3] scores) { scores = Relu(x) }", r"outputs are \['scores'\]"),
        ("(float[1,3] x) => (float[1,3] handoff) { handoff = Relu(x) }", r"input 'x' has shape \[1, 3\]"),
        (
            "(float[N,9999] x) => (float[N,9999] handoff) { handoff = Relu(x) }",
            "9,999 values per row; the limit is 1,024",
        ),
        ("(string[N,3] x) => (float[N,3] handoff) { handoff = Cast<to=1>(x) }", "input 'x' has type STRING"),
        ("(float[N,T,3] x) => (float[N,3] handoff) { handoff = Flatten(x) }", "fixed other axes"),
        ("(float[N,2,3] x) => (float[N,2,3] handoff) { handoff = Relu(x) }", r"has shape \[None, 2, 3\]"),
        ("(float[N,3] x) => (float[3,N] handoff) { handoff = Transpose(x) }", "rows as its first axis"),
        ("(float[N,1] x) => (float[N,1] handoff) { p = Sigmoid(x) handoff = Log(p) }", "logarithm of one"),
        ("(float[N,3] x) => (float[N,3] handoff) { handoff = Sigmoid(x) }", "do not sum to 1"),
        ("(float[N,3] x) => (float[N,3] handoff) { handoff = RandomNormalLike(x) }", "is random"),
        (
            "(float[N,3] x) => (float[N,3] handoff) <int64 a = {0}> { handoff = CumSum(x, a) }",
            "depends on the other rows",
        ),
        (
            "(float[N,3] x) => (float[N,3] handoff, int64[N,1] y) { handoff = Neg(x) y = ArgMax<axis=1>(x) }",
            "not the index",
        ),
        ("(float[N,3] x) => (float[N,3] handoff) { handoff = LogSoftmax<axis=0>(x) }", "depends on the other rows"),
        ("(float[N,3] x) => (float[N,3] handoff) { handoff = Unknown(x) }", "Unknown"),
    ],
)
def test_unsuitable_graph_is_refused_by_name(tmp_path, text, message):
    with pytest.raises(InputError, match=message):
        read_model(write_graph(tmp_path, text))


def test_row_that_an_operator_rejects_does_not_affect_its_batch(tmp_path):
    text = """(float[N,2] x) => (float[N,2] handoff) <float[5] table = {1, 2, 3, 4, 5}> {
        indices = Cast<to=7>(x)
        handoff = Gather(table, indices)
    }"""
    model = read_model(write_graph(tmp_path, text)).model
    logits = compute_all_logits(model, np.array([[0, 1], [0, 99], [4, 2]], np.float32))
    np.testing.assert_equal(logits, [[1, 2], [np.nan, np.nan], [5, 3]])


@pytest.mark.parametrize("name", ["model.onnx", "model.safetensors"])
@pytest.mark.parametrize("content", [None, b"", b"not a model"])
def test_missing_or_malformed_file_is_refused(tmp_path, name, content):
    if content is not None:
        (tmp_path / name).write_bytes(content)
    with pytest.raises(InputError, match=name):
        read_model([str(tmp_path / name)])


@pytest.mark.parametrize("formats", [("onnx", "onnx", "safetensors"), ("safetensors",)])
def test_exported_models_can_be_published_again(tmp_path, formats):
    original = pair = get_trained_pair()
    features = draw_rows(50).features
    for index, file_format in enumerate(formats):
        tower, hub = (read_model([str(path)]) for path in write_model_pair(pair, tmp_path / str(index), file_format))
        if file_format == "safetensors":
            assert (tower.model.spec, hub.model.spec) == (pair.tower.spec, pair.hub.spec)
        else:
            assert_step_follows_gradient(tower.model, select_trainer(tower.model, None), draw_rows(64, drift=0.5))
        pair = ModelPair(tower.model, hub.model, tower.gates)
    assert pair.gates == original.gates
    expected = compute_all_logits(original.hub, features)
    np.testing.assert_allclose(compute_all_logits(pair.hub, features), expected, atol=1e-4)


def test_exported_onnx_file_runs_without_cellcascade(tmp_path):
    pair, features = get_trained_pair(), draw_rows(9).features
    _, hub_path = write_model_pair(pair, tmp_path, "onnx")
    onnx.checker.check_model(hub_path, full_check=True)
    outputs = onnxruntime.InferenceSession(hub_path).run(["handoff", "interference"], {"features": features})
    np.testing.assert_allclose(np.hstack(outputs), compute_all_logits(pair.hub, features), atol=1e-4)
    with pytest.raises(InputError, match="already exists"):
        write_model_pair(pair, tmp_path, "onnx")


def test_corrupt_safetensors_file_is_refused(tmp_path):
    path, _ = write_model_pair(get_trained_pair(), tmp_path, "safetensors")
    path.write_bytes(path.read_bytes()[:-4] + bytes(4))
    with pytest.raises(InputError, match="corrupt"):
        read_model([str(path)])
