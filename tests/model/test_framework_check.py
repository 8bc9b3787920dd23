"""A file is refused if it disagrees with the probabilities of its framework. Class names prove a class order."""

import numpy as np
import onnx
import pytest
from skl2onnx import to_onnx
from sklearn.ensemble import RandomForestClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from cellcascade.cli.evaluation import evaluate_models
from cellcascade.cli.models import publish_models
from cellcascade.config.learning import LearningSettings
from cellcascade.errors import InputError
from cellcascade.model.format.files import write_model_pair
from cellcascade.model.format.rows_csv import RowsFile
from cellcascade.model.format.schema_file import SchemaFile
from cellcascade.model.publication import load_model_pair
from cellcascade.model.spec import DecisionType
from tests.core.support import build_fleet
from tests.model.synthetic import get_trained_pair

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")

FEATURES = np.random.default_rng(0).normal((-95, -97, 10), (10, 10, 5), (2000, 3)).round()
LABELS = (FEATURES @ (-1, 1, 0.5) + np.random.default_rng(1).normal(0, 3, 2000) > 8).astype(int)
LOGISTIC = make_pipeline(StandardScaler(), LogisticRegression()).fit(FEATURES, LABELS)


def save_model(directory, proto, name="model"):
    onnx.save(proto, directory / f"{name}.onnx")
    return [f"handoff={directory / name}.onnx"]


def convert_classifier(classifier):
    return to_onnx(classifier, FEATURES[:1].astype(np.float32))


def write_rows(directory, **columns):
    table = zip(LABELS, *FEATURES.T, *columns.values(), strict=True)
    lines = [
        ",".join(["decision_type,label,a,b,c", *columns]),
        *(f"handoff,{','.join(map(str, row))}" for row in table),
    ]
    (directory / "rows.csv").write_text("\n".join(lines))
    return directory / "rows.csv"


def load_pair(tower, hub, rows_file=None):
    return load_model_pair(tower, hub, SchemaFile(), rows_file, LearningSettings(), lambda: None)


def compare_files(sources, rows_path):
    return load_pair(sources, sources, rows_file := RowsFile(rows_path)).compare_with_frameworks(rows_file)


@pytest.mark.parametrize("command", ["publish", "evaluate"])
def test_faulty_export_that_is_better_than_a_constant_is_refused(tmp_path, monkeypatch, command):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("cellcascade.config.fleet.load_fleet", lambda path: build_fleet())
    monkeypatch.setattr("cellcascade.cli.models.call_core", lambda *arguments: None)
    proto = convert_classifier(LOGISTIC)
    tower = save_model(tmp_path, proto, "tower")
    scaler = next(node for node in proto.graph.node if node.op_type == "Scaler")
    next(item for item in scaler.attribute if item.name == "scale").floats[2] = 0  # The export drops one feature.
    hub, probabilities = save_model(tmp_path, proto, "hub"), LOGISTIC.predict_proba(FEATURES)[:, 1]
    rows_path = write_rows(tmp_path, tower_probability_1=probabilities, hub_probability_1=probabilities)
    with pytest.raises(InputError, match="the hub handoff model differs from the hub_probability columns"):
        if command == "publish":
            publish_models(tower, hub, calibration_rows=rows_path, skip_validation=True)
        else:
            evaluate_models(rows_path, tower=tower, hub=hub)


def test_lightgbm_export_is_accepted_unless_it_is_the_faulty_random_forest(tmp_path):
    lightgbm, onnxmltools = pytest.importorskip("lightgbm"), pytest.importorskip("onnxmltools")

    def compare_boosting(boosting_type):
        options = {"subsample": 0.7, "subsample_freq": 1, "n_estimators": 20, "n_jobs": 1, "verbose": -1}
        classifier = lightgbm.LGBMClassifier(boosting_type=boosting_type, **options).fit(FEATURES, LABELS)
        input_type = onnxmltools.convert.common.data_types.FloatTensorType([None, 3])
        sources = save_model(tmp_path, onnxmltools.convert_lightgbm(classifier, initial_types=[("X", input_type)]))
        probabilities = classifier.booster_.predict(FEATURES)
        return compare_files(sources, write_rows(tmp_path, hub_probability_1=probabilities))

    assert compare_boosting("gbdt") == ["hub handoff"]
    with pytest.raises(InputError, match="divides the probability of class 1 by 100"):
        compare_boosting("rf")


def test_rounding_of_probabilities_and_at_tree_thresholds_is_no_fault(tmp_path):
    forest = RandomForestClassifier(5, max_depth=8, random_state=0)
    classifier = make_pipeline(StandardScaler(), forest).fit(FEATURES[:600], LABELS[:600])
    proto, probabilities = convert_classifier(classifier), classifier.predict_proba(FEATURES)
    assert (np.abs(classifier.predict_proba(FEATURES.astype(np.float32)) - probabilities)[:, 0] > 0.02).sum() > 2
    columns = {f"tower_probability_{index}": values for index, values in enumerate(probabilities.round(2).T)}
    assert compare_files(save_model(tmp_path, proto), write_rows(tmp_path, **columns)) == ["tower handoff"]


def test_fault_on_few_rows_is_found_and_empty_fields_are_skipped(tmp_path):
    sources, values = save_model(tmp_path, convert_classifier(LOGISTIC)), LOGISTIC.predict_proba(FEATURES)[:, 0]
    values[100:110] = 1 - values[100:110].round()
    with pytest.raises(InputError, match=r"on 10 of 2,000 rows\. For data row 1(0.|10),"):
        compare_files(sources, write_rows(tmp_path, tower_probability_0=values))
    texts = ["" if 100 <= index < 110 else value for index, value in enumerate(values)]
    assert compare_files(sources, write_rows(tmp_path, tower_probability_0=texts)) == ["tower handoff"]


@pytest.mark.parametrize(
    ("column", "value", "message"),
    [
        ("hub_probability_1", 2.5, "line 2.*not a logit"),
        ("hub_probability_move", 0.5, "must end in a class index"),
        ("hub_probability_2", 0.5, "beyond the model's 2 classes"),
    ],
)
def test_invalid_probability_column_is_refused_by_name(tmp_path, column, value, message):
    with pytest.raises(InputError, match=message):
        compare_files(
            save_model(tmp_path, convert_classifier(LOGISTIC)), write_rows(tmp_path, **{column: [value] * 2000})
        )


def test_refusal_names_a_column_of_large_ids(tmp_path, monkeypatch):
    monkeypatch.setitem(globals(), "FEATURES", FEATURES + np.array([0, 0, 2**23]))
    rows_path = write_rows(tmp_path, tower_probability_0=LOGISTIC.predict_proba(FEATURES)[:, 1])
    with pytest.raises(InputError, match=r"The values of \w+ exceed 8,388,608.*round a tree model's thresholds down"):
        compare_files(save_model(tmp_path, convert_classifier(LOGISTIC)), rows_path)


def test_only_names_in_both_files_or_a_common_origin_prove_the_class_order(tmp_path):
    named = save_model(tmp_path, convert_classifier(LogisticRegression().fit(FEATURES, np.array(["a", "b"])[LABELS])))
    unnamed = save_model(tmp_path, convert_classifier(LOGISTIC), "unnamed")
    assert load_pair(named, named).list_unproven_types() == ()
    assert load_pair(named, unnamed).list_unproven_types() == (DecisionType.HANDOFF,)
    trained = ([str(path)] for path in write_model_pair(get_trained_pair(), tmp_path, "safetensors"))
    assert load_pair(*trained).list_unproven_types() == ()
