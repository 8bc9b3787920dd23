import json

import numpy as np
import onnx
import pytest

from cellcascade.cli.models import train_models
from cellcascade.config.learning import LearningSettings
from cellcascade.errors import InputError
from cellcascade.model.format.files import read_model
from cellcascade.model.publication import MAX_TOWER_GRAPH_BYTES, calibrate_pair, prepare_model_pair
from cellcascade.model.spec import DecisionType
from cellcascade.model.training.evaluation import evaluate_pair
from tests.model.onnx_files import export_classifiers, write_graph
from tests.model.synthetic import HEADS, draw_rows

SETTINGS = LearningSettings()


def test_train_command_writes_a_publishable_pair_from_a_sorted_csv_file(tmp_path, capsys):
    rows = draw_rows(6000)
    lines = [
        ",".join(map(str, (DecisionType(rows.decision_types[index]).label, rows.labels[index], *rows.features[index])))
        for index in np.argsort(rows.decision_types)
    ]
    (tmp_path / "rows.csv").write_text("\n".join(["decision_type,label,a,b,c,d,e,f,g,h", *lines]))
    train_models(tmp_path, rows=tmp_path / "rows.csv", tower_features=6, hub_widths="32", steps=400, as_json=True)
    result = json.loads(capsys.readouterr().out)
    assert result["quality"]["cascade_log_loss"] < result["quality"]["tower_log_loss"]
    pair = prepare_model_pair(read_model([result["tower"]]), read_model([result["hub"]]), SETTINGS)
    assert (pair.tower.spec.kind, pair.tower.spec.heads, pair.tower.spec.feature_count) == ("mlp", HEADS, 6)
    assert pair.schema.inputs[0].value_names == tuple("abcdefgh")
    assert evaluate_pair(pair, draw_rows(5000, seed=1)).escalation_share == pytest.approx(0.05, abs=0.02)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({}, "exactly one of"),
        ({"simulated": True, "hub_widths": "64x64"}, "'64x64'"),
    ],
)
def test_train_command_refuses_invalid_options(tmp_path, arguments, message):
    with pytest.raises(InputError, match=message):
        train_models(tmp_path, **arguments)


def test_calibration_rows_set_the_gates_of_imported_models(tmp_path):
    loaded = read_model(export_classifiers(tmp_path, ("logistic", "logistic"))[1])
    pair = prepare_model_pair(loaded, loaded, SETTINGS)
    pair = calibrate_pair(pair, draw_rows(3000, seed=1), LearningSettings(escalation_share=0.15))
    assert evaluate_pair(pair, draw_rows(3000, seed=2)).escalation_share == pytest.approx(0.15, abs=0.03)
    with pytest.raises(InputError, match="calibration needs 400 handoff rows"):
        calibrate_pair(pair, draw_rows(100), SETTINGS)


@pytest.mark.parametrize(
    ("hub_text", "message"),
    [
        ("(float[N,4] x) => (float[N,4] interference) { interference = Relu(x) }", r"handoff \(4.* interference \(4"),
        ("(float[N,5] x) => (float[N,5] handoff) { handoff = Relu(x) }", r"handoff \(4.* handoff \(5"),
        ("(float[N,2] h) => (float[N,4] handoff) { handoff = Concat<axis=1>(h, h) }", "4 features.* input 'h'"),
    ],
)
def test_mismatch_between_the_two_models_is_refused_by_name(tmp_path, hub_text, message):
    tower = read_model(write_graph(tmp_path, "(float[N,4] x) => (float[N,4] handoff) { handoff = Relu(x) }"))
    with pytest.raises(InputError, match=message):
        prepare_model_pair(tower, read_model(write_graph(tmp_path, hub_text)), SETTINGS)


def test_large_graph_is_refused_only_as_a_tower_model(tmp_path):
    sources = write_graph(tmp_path, "(float[N,4] x) => (float[N,4] handoff) { handoff = Relu(x) }")
    small, proto = read_model(sources), onnx.load(sources[0])
    proto.graph.node[0].doc_string = " " * MAX_TOWER_GRAPH_BYTES
    onnx.save(proto, sources[0])
    large = read_model(sources)
    assert prepare_model_pair(small, large, SETTINGS).hub is large.model
    with pytest.raises(InputError, match="would stall decisions"):
        prepare_model_pair(large, small, SETTINGS)
