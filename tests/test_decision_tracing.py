"""An operator traces a decision on real daemons, from the client's request to a retrained model."""

import csv
import dataclasses
import io
import subprocess
import time
from datetime import UTC, datetime, timedelta, timezone

import numpy as np
import pytest

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.client import Decision, InputError, Source
from tests.admin.running_fleet import SETTINGS
from tests.local_fleet import COMMAND, LocalFleet
from tests.waiting import block_until
from tools.measure_decision_log import query_during_avalanche

pytestmark = pytest.mark.cluster

TRACING_SETTINGS = SETTINGS | {
    "learning": {"delta_period_s": 1.0, "sample_rows": 256},
    "release": {"generation_period_s": 2.0, "retained_generations": 2},
    "decision_log": {"store_inputs": True, "min_free_mb": 0},
}


def describe_decision(decision):
    fields = {
        key: list(value) if isinstance(value, tuple) else value for key, value in dataclasses.asdict(decision).items()
    }
    return fields | {"source": decision.source.name.lower(), "reason": decision.reason.name.lower()}


def test_operator_finds_replays_and_labels_a_decision_and_trains_on_the_samples(tmp_path):
    simulator, seeds = RadioSimulator(), iter(range(10**6))
    with LocalFleet(tmp_path / "fleet") as fleet:
        fleet.initialize(["core"], {"home": ["tower", "offline"], "standby": []}, TRACING_SETTINGS)
        fleet.start_nodes("core", "hub")
        fleet.start_node("tower")
        models = fleet.run_command("train", "--simulated", "--steps=300", "--hub-widths=32", "--output=models")
        fleet.run_command("publish", "--tower", models["tower"], "--hub", models["hub"])
        client = fleet.enter_context(fleet.connect_tower("tower"))

        def request_escalation():
            rows, start = simulator.draw_evaluation_rows(20, next(seeds)), datetime.now(timezone(timedelta(hours=9)))
            decisions = fleet.request_decisions("tower", rows.decision_types, rows.features)
            indices = [index for index, item in enumerate(decisions) if item.source is Source.ESCALATED]
            return indices and (decisions[indices[0]], rows.features[indices[0]], rows.labels[indices[0]], start)

        decision, features, label, start = block_until(request_escalation)
        client.report_outcomes_by_id(decision.request_id, label)
        with pytest.raises(InputError, match="expired or are unknown"):
            client.report_outcomes_by_id(decision.request_id + 10**6, label)
        times = "--since", (start - timedelta(milliseconds=1)).isoformat(), "--until", datetime.now(UTC).isoformat()
        records = fleet.run_command("decisions", "tower", *times, "--source=escalated", "--replay")
        (record,) = (item for item in records if item["request_id"] == decision.request_id)
        assert {field.name: record[field.name] for field in dataclasses.fields(Decision)} == describe_decision(decision)
        assert record["time"].endswith("+09:00") and record["hub_probabilities"] != record["tower_probabilities"]
        assert np.concatenate(list(record["inputs"].values())).tolist() == features.tolist()
        assert (record["replay"]["action"], record["replay"]["source"]) == (decision.action, "escalated")
        np.testing.assert_allclose(record["replay"]["probabilities"], decision.probabilities, atol=1e-5)
        (event,) = (item for item in fleet.read_events("operator_command") if item["command"] == "decisions")
        assert (event["operator"], event["tower_id"]) == ("operator", "tower")

        def report_outcomes_until_archived():
            for _ in range(20):
                rows = simulator.draw_evaluation_rows(30, next(seeds))
                decisions = client.request_decisions(rows.decision_types, rows.features)
                client.report_outcomes_by_id([item.request_id for item in decisions], rows.labels)
            return not fleet.run_command("generations", "--limit=256")[-1]["retained"]

        block_until(report_outcomes_until_archived, 120)
        fleet.run_command("pause")
        exported = fleet.run_command("samples", "export", "samples.csv")
        arguments = "--rows", exported["rows"], "--schema", exported["schema"], "--steps=50", "--hub-widths=32"
        assert (fleet.directory / fleet.run_command("train", *arguments, "--output=retrained")["tower"]).exists()

        predecessor, start, request_ids = fleet.processes["tower"], datetime.now(UTC), []
        fleet.start_node("tower", "--take-over")
        while predecessor.poll() is None:
            request_ids.append(client.request_decision(0, features).request_id)
            time.sleep(0.01)
        records = fleet.run_command("decisions", "tower", "--since", start.isoformat(), "--limit=20000")
        assert sorted(item["request_id"] for item in records) == request_ids
        newest = records[-1]["generation"]
        for machine_id in ("home-a", "home-b", "home-c"):
            fleet.processes[machine_id].kill()
        block_until(lambda: fleet.run_command("status", "tower")["towers"][0]["standby_state"] == "active")
        by_id = "decisions", "tower", f"--request-id={decision.request_id}"
        assert fleet.run_command(*by_id, "--replay")[0]["replay"]["action"] == decision.action
        command = [*COMMAND, *by_id, f"--generation={newest}", "--csv"]
        (row,) = csv.DictReader(io.StringIO(subprocess.check_output(command, cwd=fleet.directory, text=True)))
        assert (row["action_name"], row["replay_generation"]) == (decision.action_name, str(newest))
        for tower_id, message in (("offline", "tower offline is offline"), ("absent", "no tower 'absent'")):
            with pytest.raises(RuntimeError, match=message):
                fleet.run_command("decisions", tower_id)
        assert not fleet.read_events("node_failed") and not fleet.read_events("decision_log_failed")


def test_link_budget_holds_during_queries_in_an_avalanche(tmp_path):
    overrides = ["topology.towers_per_hub=[1]", "phases.0.duration_s=20", "fleet.decision_log.min_free_mb=0"]
    overrides += ["load.decisions_per_s=1000", "fleet.links.tower_budget_mbps=1", "model.training_step_count=100"]
    durations_s, report = query_during_avalanche(tmp_path, overrides)
    assert durations_s and report["errors"] == [] and report["low_confidence_count"] > 0.3 * report["decision_count"]
    assert 0.5 < report["max_link_budget_ratio"] <= 1
    assert {promise for promise, count in report["violations"].items() if count} <= {"deadline"}
