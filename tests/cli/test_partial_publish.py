"""Two teams release their parts of a pair through the command line, on a running core."""

import pytest

from cellcascade.model.format.files import read_model, write_model_pair
from tests.local_fleet import LocalFleet
from tests.model.onnx_files import export_classifiers
from tests.model.synthetic import get_trained_pair

pytestmark = pytest.mark.cluster

COSTS = [[0, 1], [5, 0]]


def start_core_and_hub(fleet):
    fleet.initialize(["core"], {"h": ["t"]}, {})
    fleet.start_nodes("core", "hub", "tower")


def test_teams_publish_separately_and_no_export_undoes_an_import(tmp_path):
    tower, hub = write_model_pair(get_trained_pair(), tmp_path, "safetensors")
    handoff = export_classifiers(tmp_path, ("logistic", "logistic"))[1][0]
    (tmp_path / "costs.toml").write_text(f"outputs.interference.action_costs = {COSTS}")
    (tmp_path / "equal.toml").write_text("outputs.interference.action_costs = [[0, 1], [1, 0]]")
    with LocalFleet(tmp_path / "fleet") as fleet:

        def publish(*options):
            return fleet.run_command("publish", "--skip-canary", *options)

        start_core_and_hub(fleet)
        publish("--tower", tower, "--hub", hub, "--schema=../equal.toml", "--label", "first pair")
        old = fleet.run_command("export", "--output", "old")
        assert old["generation"] == 1
        result = publish("--tower", handoff, "--schema=../costs.toml", "--label", "handoff 2.0")
        assert result["kept_parts"] == ["tower interference", "hub handoff", "hub interference"]
        with pytest.raises(RuntimeError, match="tower handoff model comes from an export of generation 1"):
            publish("--tower", old["tower"], "--hub", old["hub"])
        result = publish("--hub", old["hub"])
        assert result["schema"]["outputs"][1]["action_costs"] == COSTS
        new = fleet.run_command("export", "--output", "new", "--format", "safetensors")
        assert b"LinearClassifier" in read_model([str(fleet.directory / new["tower"])]).model.graph
        publish("--tower", old["tower"], "--hub", old["hub"], "--allow-stale-export")
        labels = [row["label"] for row in fleet.run_command("generations")]
        assert labels == [None, None, "handoff 2.0", "first pair"]
    with LocalFleet(tmp_path / "other") as other:
        start_core_and_hub(other)
        other.run_command("publish", "--tower", tower, "--hub", hub)
        files = [f"--{role}={fleet.directory / new[role]}" for role in ("tower", "hub")]
        assert other.run_command("publish", *files, "--skip-canary")["generation"] == 2
