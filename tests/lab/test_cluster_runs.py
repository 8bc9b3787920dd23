"""Whole runs through the command line. They assert what the lab does, not the deadlines of a busy machine."""

import json
import os
import shutil
import signal
import subprocess
import sys
from collections import Counter
from pathlib import Path

import psutil
import pytest

from cellcascade.lab.cluster.resources import is_process_running
from cellcascade.lab.scenario.topology import reserve_address_block
from tests.waiting import block_until

pytestmark = pytest.mark.cluster

LAB_COMMAND = [sys.executable, "-m", "cellcascade", "lab"]
SMALL_FLEET = """
extends = "base.toml"
topology.towers_per_hub = [3]
load.decisions_per_s = 40
fleet.learning.delta_period_s = 1
fleet.release.generation_period_s = 1
"""


def write_scenario(scenario_path, text=""):
    path = scenario_path.with_name("fleet.toml")
    path.write_text(SMALL_FLEET + text)
    return path


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines() if line.startswith("{")]


def assert_only_deadline_violations(report):
    assert {promise for promise, count in report["violations"].items() if count} <= {"deadline"}


@pytest.fixture
def running_lab(scenario_path, tmp_path):
    command = [
        *LAB_COMMAND,
        "run",
        write_scenario(scenario_path),
        "--output",
        tmp_path,
        "--set",
        "phases.0.duration_s=6",
    ]
    with subprocess.Popen(command) as lab:
        try:
            block_until(lambda: lab.poll() is not None or any(tmp_path.glob("history/hosts/0/archive/deltas/*")), 120)
            yield lab
        finally:
            lab.kill()


def test_faults_take_effect_and_are_recorded(scenario_path, tmp_path):
    faults = """
    phases = [{ duration_s = 14 }]
    faults = [
        { kind = "pause", targets = ["tower-0-0"], at_s = 1, duration_s = 1 },
        { kind = "throttle", targets = ["tower-0-0"], at_s = 1.5, duration_s = 1 },
        { kind = "fill_disk", targets = ["tower-0-1"], at_s = 1, duration_s = 4 },
        { kind = "partition", targets = ["tower-0-2"], at_s = 1, duration_s = 4 },
        { kind = "kill", targets = ["leader"], on_event = "commit_started", duration_s = 0.5 },
        { kind = "wipe", targets = ["hub-0-a"], at_s = 1, duration_s = 0.5 },
        { kind = "restore", targets = ["hub-0-b"], at_s = 1.2, age_s = 1, duration_s = 0.5 },
        { kind = "corrupt", targets = ["tower-0-1"], at_s = 6, duration_s = 0.5 },
    ]
    """
    subprocess.run([*LAB_COMMAND, "run", write_scenario(scenario_path, faults), "--output", tmp_path])
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["errors"] == []
    assert_only_deadline_violations(report)
    records = {record["kind"]: record for record in read_lines(tmp_path / "history/hosts/0/faults.jsonl")}
    events = [event for path in tmp_path.glob("history/hosts/0/logs/*") for event in read_lines(path)]

    def list_times_ns(node_id, name):
        return [event["monotonic_ns"] for event in events if (event["node"], event["event"]) == (node_id, name)]

    start_counts = Counter(event["node"] for event in events if event["event"] == "node_started")
    assert {node for node, count in start_counts.items() if count == 2} == {"core-a", "hub-0-a", "hub-0-b", "tower-0-1"}
    assert records["throttle"]["start_ns"] >= records["pause"]["end_ns"]
    assert records["kill"]["start_ns"] > list_times_ns("core-a", "commit_started")[1]
    assert records["restore"]["start_ns"] > list_times_ns("hub-0-a", "recovery_finished")[-1]
    for kind, node_id, name in (
        ("fill_disk", "tower-0-1", "delta_sealed"),
        ("partition", "tower-0-2", "delta_acknowledged"),
    ):
        times_ns, record = list_times_ns(node_id, name), records[kind]
        assert times_ns and not any(
            record["start_ns"] + 10**9 < time_ns < record["end_ns"] - 10**9 for time_ns in times_ns
        )


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_interrupted_run_leaves_no_process_cgroup_or_data(running_lab, tmp_path, signal_number):
    pids = [child.pid for child in psutil.Process(running_lab.pid).children(recursive=True)]
    memberships = "".join(Path(f"/proc/{pid}/cgroup").read_text() for pid in pids)
    cgroup_names = {name for name in memberships.split("/") if name.startswith("cellcascade-")}
    running_lab.send_signal(signal_number)
    assert running_lab.wait(60) != 0
    if signal_number == signal.SIGKILL:
        block_until(lambda: not any(map(is_process_running, pids)), 120)
    assert len(pids) > 10 and not any(map(is_process_running, pids))
    assert not (tmp_path / "data").exists()
    assert not any(cgroup_names.intersection(names) for _, names, _ in os.walk("/sys/fs/cgroup"))


def test_daemon_that_exits_by_itself_fails_the_run(running_lab, tmp_path):
    next(child for child in psutil.Process(running_lab.pid).children() if "hub-0-c" in child.cmdline()).kill()
    assert running_lab.wait(120) == 1
    (error,) = json.loads((tmp_path / "report.json").read_text())["errors"]
    assert "hub-0-c exited by itself" in error


def test_two_agents_produce_one_checked_run(scenario_path, tmp_path):
    settings = """
    phases = [{ duration_s = 5 }]
    convergence_limit_s = 12
    monitoring_interval_s = 3
    faults = [{ kind = "partition", targets = ["leader"], at_s = 1, duration_s = 1 }]
    """
    path = write_scenario(scenario_path, settings)
    with reserve_address_block() as block:
        hosts = f"127.{block}.0.1,127.{block}.0.2"
        subprocess.run([*LAB_COMMAND, "prepare", path, "--hosts", hosts, "--output", tmp_path], check=True)
        command = [*LAB_COMMAND, "agent", tmp_path, "--host-index"]
        agents = [
            subprocess.Popen([*command, index, "--data", tmp_path / f"work{index}", "--output", tmp_path / index])
            for index in "01"
        ]
        assert [agent.wait() for agent in agents] == [0, 0]
    for index in "01":
        shutil.copytree(tmp_path / index, tmp_path / "merged", dirs_exist_ok=True)
    subprocess.run([*LAB_COMMAND, "check", tmp_path / "merged"])
    report = json.loads((tmp_path / "merged/report.json").read_text())
    assert_only_deadline_violations(report)
    assert (report["tower_count"], report["process_count"]) == (3, 7)
    assert [fault["node_ids"] for fault in report["faults"]] == [["core-a"]]
    assert {row["kind"] for row in report["monitoring"] if row["max_s"]} == {
        "status",
        "dashboard",
        "core metrics",
        "hub metrics",
    }
    assert all(host["network_round_trip_ms"] for host in report["hosts"])
    assert report["deltas_folded"] >= report["deltas_acknowledged"] > 0
