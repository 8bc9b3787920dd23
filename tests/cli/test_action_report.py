"""`publish` states what an import does to the actions, on a running core."""

import pytest

from tests.local_fleet import LocalFleet
from tests.model.rare_class import draw_rare_rows, write_classifier

pytestmark = pytest.mark.cluster


def test_publish_refuses_inverted_costs_and_reports_class_weights_and_changed_actions(tmp_path):
    plain, weighted = (write_classifier(tmp_path / f"{item}.onnx", item) for item in (None, "balanced"))
    rows = draw_rare_rows(4000, seed=1)
    lines = (
        f"handoff,{label},{','.join(map(str, row))}" for label, row in zip(rows.labels, rows.features, strict=True)
    )
    (tmp_path / "rows.csv").write_text("\n".join(["decision_type,label,rsrp,neighbour,sinr", *lines]))
    (tmp_path / "inverted.toml").write_text("outputs.handoff.action_costs = [[1, 0], [0, 1]]")
    with LocalFleet(tmp_path / "fleet") as fleet:

        def publish(model, *options):
            return fleet.run_command("publish", "--skip-canary", "--tower", model, "--hub", model, *options)

        fleet.initialize(["core"], {"h": ["t"]}, {})
        fleet.start_nodes("core", "hub", "tower")
        result = publish(plain, "--calibration-rows=../rows.csv")
        assert (result["action_changes"], result["class_weights"]) == (None, {})
        with pytest.raises(RuntimeError, match="wrong action cheaper"):
            publish(plain, "--schema=../inverted.toml", "--skip-validation")

        with pytest.raises(RuntimeError, match=r"(?s)calibration rows, the handoff actions cost.*--confirm-class"):
            publish(weighted, "--calibration-rows=../rows.csv")
        result = publish(weighted, "--calibration-rows=../rows.csv", "--confirm-class-weights")
        assert result["class_weights"]["tower handoff"] == {"0": 1, "1": pytest.approx(19, rel=0.2)}
        assert result["action_changes"] == {
            "source": "calibration",
            "counts": {"handoff": [pytest.approx(780, abs=80), 4000]},
        }
