"""A user's ONNX models on real daemons: publish, serve, learn and export."""

import onnx
import pytest
from skl2onnx import to_onnx
from sklearn.ensemble import RandomForestClassifier
from sklearn.linear_model import LogisticRegression

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.client import Source
from cellcascade.config.learning import LearningSettings
from cellcascade.model.format.files import read_model
from cellcascade.model.publication import prepare_model_pair
from cellcascade.model.spec import DecisionType
from cellcascade.model.training.evaluation import evaluate_pair
from tests.admin.running_fleet import RunningFleet

pytestmark = pytest.mark.cluster


def export_quality(fleet, generation, file_format):
    paths = fleet.run_command("export", str(generation), "--format", file_format, "--output", "exported")
    tower, hub = (read_model([str(fleet.directory / paths[role])]) for role in ("tower", "hub"))
    rows = RadioSimulator().draw_evaluation_rows(5000, seed=10**6)
    return evaluate_pair(prepare_model_pair(tower, hub, LearningSettings()), rows)


def test_scikit_learn_models_from_another_environment_adapt_to_the_fleet(tmp_path):
    rows, options = RadioSimulator().draw_evaluation_rows(3000, seed=0, drift=1.0), []
    for role, feature_count, classifier in (
        ("tower", 16, LogisticRegression()),
        ("hub", 32, RandomForestClassifier(20, max_depth=6, random_state=0)),
    ):
        for decision_type in DecisionType:
            mask, path = rows.decision_types == decision_type, tmp_path / f"{role} {decision_type.label}.onnx"
            features = rows.features[mask, :feature_count]
            onnx.save(to_onnx(classifier.fit(features, rows.labels[mask].astype(int)), features), path)
            options.append(f"--{role}={decision_type.label}={path}")
    rows = RadioSimulator().draw_evaluation_rows(2000, seed=1, drift=1.0)
    lines = [",".join(["decision_type", "label", *(f"f{index}" for index in range(32))])]
    for decision_type, label, features in zip(rows.decision_types, rows.labels, rows.features, strict=True):
        lines.append(",".join(map(str, [DecisionType(decision_type).label, label, *features])))
    (tmp_path / "rows.csv").write_text("\n".join(lines))
    (tmp_path / "fleet").mkdir()
    with RunningFleet(tmp_path / "fleet") as fleet:
        fleet.start_fleet()
        options.append(f"--calibration-rows={tmp_path / 'rows.csv'}")  # The models' answers correlate only weakly.
        assert fleet.run_command("publish", *options)["trainable_parameters"] == {"tower": 17 * 8, "hub": 33 * 8}
        before = export_quality(fleet, 1, "safetensors")
        fleet.wait_for_decision("fixed", lambda result: result.source is Source.ESCALATED and result.generation >= 4)
        after = export_quality(fleet, 4, "onnx")
        assert not fleet.read_events("training_failed")
    assert after.tower_log_loss < before.tower_log_loss
    assert after.hub_log_loss < before.hub_log_loss
