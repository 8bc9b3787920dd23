"""Operators see a shifted input and export the fleet's rows, on real daemons."""

import contextlib

import numpy as np
import pytest

from cellcascade.model.format.files import write_model_pair
from tests.local_fleet import LocalFleet
from tests.model.synthetic import HUB_FEATURE_COUNT, draw_rows, get_trained_pair
from tests.waiting import block_until

pytestmark = pytest.mark.cluster

TOWER_IDS = ["t0", "t1", "t2", "t3"]
NAMES = ["RSRP", *(f"x{index}" for index in range(1, HUB_FEATURE_COUNT))]
SETTINGS = {
    "learning": {"delta_period_s": 2, "sample_rows": 256},
    "release": {"generation_period_s": 4},
    "telemetry": {"report_interval_s": 1},
}


def test_status_names_a_shifted_input_and_exported_rows_train_the_next_pair(tmp_path):
    tower, hub = write_model_pair(get_trained_pair(), tmp_path, "safetensors")
    (tmp_path / "names.toml").write_text(f"inputs.features.names = {NAMES}\noutputs.interference.classes = ['z', '=a']")
    random = np.random.default_rng(0)
    with LocalFleet(tmp_path / "fleet") as fleet:

        def send_requests(shifted_ids=()):
            for tower_id, client in clients.items():
                rows = draw_rows(512, seed=int(random.integers(2**31)))
                rows.features[:, 0] += 2 * (tower_id in shifted_ids)
                client.request_decisions(rows.decision_types, rows.features)
                if not shifted_ids:
                    client.report_outcomes(rows.decision_types, rows.features, rows.labels)
            return fleet.run_command("status")

        def export_rows():
            assert not send_requests()["fleet"]["drifted_inputs"]
            with contextlib.suppress(RuntimeError):
                result = fleet.run_command("samples", "export", "rows.csv", "--overwrite")
                return min(result["row_counts"].values()) >= 400 and result

        def find_drift():
            status = send_requests(TOWER_IDS[:3])
            return status["fleet"]["drifted_inputs"].get("RSRP", {}).get("node_count") == 3 and status

        fleet.initialize(["core"], {"h": TOWER_IDS}, SETTINGS)
        fleet.start_nodes("core", "hub", "tower")
        fleet.run_command("publish", "--tower", tower, "--hub", hub, "--schema=../names.toml")
        for tower_id in TOWER_IDS:
            fleet.request_decisions(tower_id, [0], draw_rows(1).features)
        clients = {tower_id: fleet.enter_context(fleet.connect_tower(tower_id)) for tower_id in TOWER_IDS}
        exported = block_until(export_rows)

        status = block_until(find_drift)

        (text,) = (problem["text"] for problem in status["problems"] if problem["query"] == "input_drift")
        assert text.startswith("input_drift on t0, t1, t2: RSRP has median") and "in the calibration rows" in text
        assert [node["id"] for node in fleet.run_command("status", "input_drift:rsrp")["towers"]] == TOWER_IDS[:3]
        fleet.run_command(
            "publish", "--schema", exported["schema"], "--calibration-rows", exported["rows"], "--skip-canary"
        )
        options = "--rows", exported["rows"], "--schema", exported["schema"], "--steps=200", "--hub-widths=32"
        trained = fleet.run_command("train", *options, "--output=models")
        files = "--tower", trained["tower"], "--hub", trained["hub"]
        schema = fleet.run_command("publish", *files, "--skip-validation", "--skip-canary")["schema"]
        assert (schema["inputs"][0]["value_names"], schema["outputs"][1]["class_names"]) == (NAMES, ["z", "=a"])
