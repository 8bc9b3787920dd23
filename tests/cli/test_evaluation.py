import json

import pytest
from typer.testing import CliRunner

from cellcascade.cli.app import create_app
from cellcascade.model.format.files import write_model_pair
from cellcascade.model.training.evaluation import evaluate_pair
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
    assert "recall of handoff 2" in CliRunner().invoke(create_app({}), arguments).stdout
