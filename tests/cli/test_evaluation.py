import json

import pytest
from typer.testing import CliRunner

from cellcascade.cli.app import create_app
from cellcascade.model.format.files import write_model_pair
from cellcascade.model.training.evaluation import evaluate_pair
from tests.local_fleet import LocalFleet
from tests.model.onnx_files import write_graph
from tests.model.synthetic import draw_rows, get_trained_pair


def test_evaluate_scores_model_files_on_a_rows_file(tmp_path):
    pair, rows = get_trained_pair(), draw_rows(500, seed=1)
    tower_path, hub_path = write_model_pair(pair, tmp_path, "safetensors")
    lines = ["decision_type,label,a,b,c,d,e,f,g,h"]
    for decision_type, label, features in zip(rows.decision_types, rows.labels, rows.features, strict=True):
        lines.append(",".join(map(str, [("handoff", "interference")[decision_type], label, *features])))
    (tmp_path / "rows.csv").write_text("\n".join(lines))
    arguments = ["evaluate", f"--rows={tmp_path / 'rows.csv'}", f"--tower={tower_path}", f"--hub={hub_path}"]
    result = json.loads(CliRunner().invoke(create_app({}), [*arguments, "--json"]).stdout)
    assert result["cascade"]["log_loss"] == pytest.approx(evaluate_pair(pair, rows).cascade_log_loss, rel=1e-4)
    assert result["hub"]["accuracy"] > result["tower"]["accuracy"] > 0.7
    text = CliRunner().invoke(create_app({}), arguments).stdout
    assert "recall of handoff 2" in text and "(this gate)" in text
    tower_cost, cascade_cost = (result[name]["cost"]["handoff"]["mean"] for name in ("tower", "cascade"))
    saving = result["savings"]["handoff"]
    assert (saving["per_row"], saving["share"]) == pytest.approx(
        (tower_cost - cascade_cost, 1 - cascade_cost / tower_cost)
    )
    by_share = {item["escalation_share"]: item["savings"]["handoff"]["per_row"] for item in result["savings_by_share"]}
    assert by_share[0.01] < by_share[0.05] < by_share[0.4]


def test_evaluate_counts_the_rows_on_which_a_model_fails(tmp_path):
    text = "(float[N, 1] x) => (float[N, 2] handoff) <float[2] w = {1, -1}> { y = Sqrt(x) handoff = Mul(y, w) }"
    (path,) = write_graph(tmp_path, text)
    (tmp_path / "rows.csv").write_text("decision_type,label,x\n" + "handoff,0,4\nhandoff,0,-4\n" * 50)
    arguments = ["evaluate", f"--rows={tmp_path / 'rows.csv'}", f"--tower={path}", f"--hub={path}"]
    result = json.loads(CliRunner().invoke(create_app({}), [*arguments, "--json"]).stdout)
    assert (result["failed_row_counts"]["cascade"], result["cascade"]["accuracy"]) == (50, 0.5)
    assert "failed rows" in CliRunner().invoke(create_app({}), arguments).stdout


@pytest.mark.cluster
def test_files_are_scored_with_the_names_and_costs_that_they_have_once_published(tmp_path):
    rows, paths = draw_rows(500, seed=1), write_model_pair(get_trained_pair(), tmp_path, "onnx")
    lines = ["decision_type,label,a,b,c,d,e,f,g,h"]
    for label, features in zip(rows.labels, rows.features, strict=True):
        lines.append(",".join(["handoff", ("stay", "move", "dual")[label], *map(str, features)]))
    (tmp_path / "rows.csv").write_text("\n".join(lines))
    (tmp_path / "schema.toml").write_text(
        'outputs.handoff = {classes = ["stay", "move", "dual"], action_costs = [[0, 1, 1], [1e9, 0, 1e9], [1, 1, 0]]}'
    )
    evaluate, files = ("evaluate", "--rows=../rows.csv"), ("--tower", paths[0], "--hub", paths[1])
    with LocalFleet(tmp_path / "fleet") as fleet:
        fleet.directory.mkdir()
        expected = fleet.run_command(*evaluate, *files, "--schema=../schema.toml")
        assert expected["tower"]["recall"]["handoff"][1] > 0.9
        fleet.initialize(["core"], {"h": ["t"]}, {})
        fleet.start_nodes("core", "hub", "tower")
        fleet.run_command("publish", *files, "--schema=../schema.toml")
        assert fleet.run_command(*evaluate) == fleet.run_command(*evaluate, *files) == expected
