"""A declaration, or the other model, never overrides what a file states."""

import itertools
import json

import msgspec
import numpy as np
import onnx
import pytest
from skl2onnx import to_onnx
from sklearn.ensemble import RandomForestClassifier
from sklearn.linear_model import LinearRegression, LogisticRegression
from sklearn.tree import DecisionTreeRegressor

from cellcascade.cli import evaluation
from cellcascade.cli.plan import show_plan
from cellcascade.config.learning import LearningSettings
from cellcascade.errors import InputError
from cellcascade.model.format.files import read_model_pair, write_model_pair
from cellcascade.model.format.schema_file import SchemaFile, read_schema_file
from cellcascade.model.format.tensors import replace_trainable_vector
from cellcascade.model.publication import declare_schema, ensure_compatible_schema, load_model_pair, prepare_model_pair
from cellcascade.model.schema import InputSpec, find_source_input
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.spec import DecisionType, Gate, Head, ModelPair
from tests.model.onnx.test_importer import FEATURES, compute_probabilities, draw_labels
from tests.model.onnx_files import write_graph

pytestmark = pytest.mark.filterwarnings("ignore")

LABELS = draw_labels(2)


def export_estimator(path, estimator, labels=LABELS):
    onnx.save(to_onnx(estimator.fit(FEATURES, labels), FEATURES[:1]), path)
    return f"handoff={path}"


def write_named_model(directory, names):
    model = create_mlp((len(names),), [Head(DecisionType.HANDOFF, 2)], seed=0)
    schema = msgspec.convert({"inputs": {"features": {"names": list(names)}}}, SchemaFile)
    pair = declare_schema(ModelPair(model, model, ()), schema)
    return str(write_model_pair(pair, directory / names, "safetensors")[0])


def load_pair(directory, tower, hub, declarations="", current=None):
    (directory / "schema.toml").write_text(declarations)
    schema_file = read_schema_file(directory / "schema.toml")
    return load_model_pair([tower], [hub], schema_file, None, LearningSettings(), lambda: current)[0]


@pytest.mark.parametrize("named_role", ["tower", "hub"])
def test_declared_classes_must_be_those_of_the_file(tmp_path, named_role):
    named = export_estimator(tmp_path / "named", LogisticRegression(), np.array(["stay", "move"])[LABELS])
    sources = [named, export_estimator(tmp_path / "plain", LogisticRegression())][:: 1 if named_role == "tower" else -1]
    for classes in ('["stay", "move"]', '["keep", "switch"]', '["0", "1"]'):
        with pytest.raises(InputError, match=r"outputs.handoff.classes is .* name them \['move', 'stay'\]"):
            load_pair(tmp_path, *sources, f"outputs.handoff.classes = {classes}")
    pair = load_pair(tmp_path, *sources, 'outputs.handoff.classes = ["move", "stay"]')
    assert pair.schema.outputs[0].class_names == ("move", "stay")


def test_value_names_of_the_tower_file_survive_a_hub_file_without_names(tmp_path):
    hub = export_estimator(tmp_path / "hub", LogisticRegression())
    current = load_pair(tmp_path, write_named_model(tmp_path, "abcd"), hub).schema
    assert current.inputs[0].value_names == tuple("abcd")
    with pytest.raises(InputError, match=r"changes from .*a, b, c, d.* to .*c, b, a, d"):
        ensure_compatible_schema(
            load_pair(tmp_path, write_named_model(tmp_path, "cbad"), hub, "", current), current, None
        )
    assert load_pair(tmp_path, write_named_model(tmp_path, "ab"), hub, "", current).schema == current
    reordered = write_named_model(tmp_path, "ba")
    for arguments in (("", current), ('inputs.features.names = ["a", "b", "c", "d"]',)):
        with pytest.raises(InputError, match="does not match"):
            load_pair(tmp_path, reordered, hub, *arguments)
    with pytest.raises(InputError, match=r"inputs\.features\.names is"):
        load_pair(tmp_path, write_named_model(tmp_path, "dcba"), hub, 'inputs.features.names = ["a", "b", "c", "d"]')


@pytest.mark.parametrize(
    ("name", "current_size", "expected"),
    [("X", 16, None), ("X", 20, None), ("X", 8, "history"), ("current", 16, "current"), ("history", 16, "history")],
)
def test_only_input_of_a_model_is_wired_by_its_name_or_its_one_match(name, current_size, expected):
    inputs = [InputSpec("current", "float32", (current_size,)), InputSpec("history", "float32", (4, 4))]
    if expected is None:
        with pytest.raises(InputError, match=r"any of \['current', 'history'\].*initial_types"):
            find_source_input(inputs, InputSpec(name, "float32", (16,)), 1)
    else:
        assert find_source_input(inputs, InputSpec(name, "float32", (16,)), 1).name == expected


def test_input_is_never_fed_from_another_than_the_one_of_its_name(tmp_path):
    outputs = "(float[N,8] handoff)"
    (tower,) = write_graph(tmp_path, f"(float[N,8] history) => {outputs} {{handoff = Neg(history)}}")
    (directory := tmp_path / "hub").mkdir()
    (hub,) = write_graph(directory, f"(float[N,8] current, float[N,4,4] history) => {outputs} {{handoff=Neg(current)}}")
    with pytest.raises(InputError, match=r"float32\[8\], which is not the start of float32\[4, 4\]"):
        load_pair(tmp_path, tower, hub)


@pytest.mark.parametrize("labels", [["handoff"], ["interference"], ["handoff", "interference"]])
def test_export_that_is_given_by_decision_type_keeps_its_gates_classes_and_adapter(tmp_path, labels):
    sources = []
    for label, names in (("handoff", ["stay", "move"]), ("interference", ["low", "high"])):
        export_estimator(tmp_path / label, RandomForestClassifier(4, random_state=0), np.array(names)[LABELS])
        sources.append(f"{label}={tmp_path / label}")
    model = read_model_pair(sources, sources)[1].model
    model = replace_trainable_vector(model, np.linspace(-1, 1, model.spec.parameter_count, dtype=np.float32))
    pair = ModelPair(model, model, tuple(Gate(item, 0.2 + item / 10, 2.0, 3.0) for item in DecisionType))
    paths = write_model_pair(pair, tmp_path / "exported", "onnx")
    models = read_model_pair(*([f"{label}={path}" for label in labels] for path in paths))
    restored = prepare_model_pair(*models, LearningSettings())
    assert restored.gates == tuple(gate for gate in pair.gates if gate.decision_type.label in labels)
    assert restored.schema.outputs == tuple(map(pair.schema.get_output, labels))
    for gate, restored_model in itertools.product(restored.gates, (restored.tower, restored.hub)):
        actual, expected = (
            compute_probabilities(item, FEATURES, gate.decision_type) for item in (restored_model, model)
        )
        np.testing.assert_allclose(actual, expected, atol=1e-5)


def test_safetensors_model_must_read_the_first_input(tmp_path):
    tower, body = write_named_model(tmp_path, "ab"), "(float[N,2] handoff) {handoff = Neg(features)}"
    (hub,) = write_graph(tmp_path, f"(float[N,12] history, float[N,2] features) => {body}")
    with pytest.raises(InputError, match=r"\['features'\] is not first in \['history', 'features'\]"):
        load_pair(tmp_path, tower, hub)
    (hub,) = write_graph(tmp_path, f"(float[N,2] features, float[N,12] history) => {body}")
    assert load_pair(tmp_path, tower, hub).schema.inputs[0].value_names == ("a", "b")


def test_kind_for_one_model_is_not_applied_to_the_probabilities_of_the_other(tmp_path):
    logits = export_estimator(tmp_path / "logits", LinearRegression(), 4.0 * LABELS - 2)
    shares = export_estimator(tmp_path / "shares", DecisionTreeRegressor(max_depth=2, random_state=0))
    probabilities = export_estimator(tmp_path / "probabilities", classifier := LogisticRegression())
    for tower, hub, declarations, message in [
        (probabilities, logits, "", "set hub_kind in"),
        (probabilities, logits, 'outputs.handoff.kind = "logits"', 'holds probabilities.* set kind in .* to "prob'),
        (logits, probabilities, 'outputs.handoff.kind = "logits"', "holds probabilities.* set hub_kind in"),
        (logits, shares, 'outputs.handoff.kind = "logits"', "do not show .* set hub_kind in"),
    ]:
        with pytest.raises(InputError, match=message):
            load_pair(tmp_path, tower, hub, declarations)
    pair = load_pair(tmp_path, probabilities, logits, 'outputs.handoff.hub_kind = "logits"')
    np.testing.assert_allclose(
        compute_probabilities(pair.tower, FEATURES), classifier.predict_proba(FEATURES), atol=1e-5
    )


def test_evaluate_applies_its_options_to_a_generation_as_to_files(tmp_path, monkeypatch, capsys):
    source, rows_path = export_estimator(tmp_path / "model", LogisticRegression()), tmp_path / "rows.csv"
    lines = (",".join(map(str, ("handoff", label, *row))) for label, row in zip(LABELS, FEATURES, strict=True))
    rows_path.write_text("\n".join(["decision_type,label,a,b,c,d", *lines]))
    pair, costs_path = load_pair(tmp_path, source, source), tmp_path / "costs.toml"
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(evaluation, "call_core", lambda *_: pair)

    def evaluate_models(**options):
        evaluation.evaluate_models(rows_path, as_json=True, **options)
        return json.loads(capsys.readouterr().out)

    costs_path.write_text("outputs.handoff.action_costs = [[0, 1], [5, 0]]")
    for options in ({"schema": costs_path}, {"calibration_rows": rows_path}):
        expected = evaluate_models(tower=[source], hub=[source], **options)
        assert evaluate_models(generation=1, **options) == expected != evaluate_models(generation=1)
    costs_path.write_text('outputs.handoff.kind = "logits"')
    with pytest.raises(InputError, match="apply to model files"):
        evaluate_models(generation=1, schema=costs_path)


def test_plan_refuses_a_schema_without_models(tmp_path):
    with pytest.raises(InputError, match="--schema applies to the files"):
        show_plan(schema=tmp_path / "schema.toml")
