"""The virtual lab itself. The product's behaviour in it is tested with the product's packages."""

import asyncio
import json
import os
import subprocess
import sys
import time

import pytest

from cellcascade.errors import InputError
from cellcascade.lab.virtual.fleet import create_fleet
from cellcascade.lab.virtual.models import create_generation
from cellcascade.lab.virtual.process import Clock, Process, Quota
from cellcascade.link.datagram import tower_link
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.protocol.client import FallbackReason

TOWER_ID = "tower-0-0"


def create_small_fleet(duration_s=3, **tables):
    defaults = {
        "phases": [{"duration_s": duration_s, "low_confidence_share": 0.25}],
        "topology": {"towers_per_hub": [2]},
        "load": {"decisions_per_s": 400, "busiest_share": 0.05, "burst_factor": 1},
        "network": {"tower": {"rate_mbps": 2, "round_trip_ms": 20}},
    }
    return create_fleet(**defaults | tables)


@pytest.mark.parametrize("cores", [0.05, 0.25, 2])
def test_quota_limits_the_mean_and_carries_over_one_period(cores):
    quota, now_s = Quota(cores, 0), 100.0
    for _ in range(1000):
        now_s = quota.spend_cpu(now_s, 0.001)
    assert now_s - 100 == pytest.approx(max(1, 1 / cores), rel=0.01)


def test_callbacks_wait_for_cpu_time_and_pauses():
    clock, times_s = Clock(0), []
    process = Process(clock, "node", Quota(None, 0), wake_up_us=1000, datagram_us=0)
    process.pauses = [(1.005, 1.045), (2, 3)]
    process.schedule_callback(1, process.spend_cpu, 0.010)
    for time_s in (1.002, 2.5, 4):
        process.schedule_callback(time_s, lambda: times_s.append(clock.now_s))
    clock.run_until(5)
    asyncio._set_running_loop(None)
    assert times_s == pytest.approx([1.051, 3.001, 4.001])
    assert process.cpu_s == pytest.approx(0.013)


def test_row_takes_the_round_trip_and_the_real_clock_returns():
    with create_small_fleet(load={"decisions_per_s": 0}) as fleet:
        assert fleet.count_reasons(TOWER_ID, fleet.send_rows(TOWER_ID, 3)) == {FallbackReason.NONE: 3}
        assert all(
            20e6 < latency_ns < 35e6 for latency_ns in fleet.towers[TOWER_ID].client.list_outcomes()["latency_ns"]
        )
        assert tower_link.time is time


@pytest.mark.parametrize(
    "fault",
    [
        {"kind": "kill", "targets": ["hub-*"]},
        {"kind": "kill", "targets": ["tower-*"], "graceful": True},
        {"kind": "pause", "targets": ["hub-*"]},
        {"kind": "throttle", "targets": ["tower-*"], "cores": 0.002},
        {"kind": "partition", "targets": ["tower-*"], "direction": "inbound"},
        {"kind": "degrade", "targets": ["tower-*"], "link": {"escalation_round_trip_ms": 70}},
    ],
    ids=lambda fault: fault["kind"],
)
def test_fault_applies_for_its_duration(fault):
    with create_small_fleet(20, faults=[fault | {"at_s": 2.1, "duration_s": 2}]) as fleet:
        assert fleet.measure_interval(0, 2).on_time_share == 1
        assert fleet.measure_interval(3, 4).on_time_share < 0.05
        assert fleet.measure_interval(18, 20).on_time_share == 1
        assert fleet.measure_interval().low_confidence_count == pytest.approx(4000, rel=0.05)


def test_import_is_downloaded_within_the_budget():
    with create_small_fleet(10, actions=[{"kind": "publish", "at_s": 0, "model": {"tower_table_mb": 40}}]) as fleet:
        fleet.run_load()
        assert 1e6 < fleet.towers[TOWER_ID].sync.transferred_bytes["download"] < 2.5e6


def test_answer_of_another_row_is_counted_as_wrong(monkeypatch):
    create_generation(1, 32, 4)
    compute = ConfidenceGate.compute_hub_probabilities
    monkeypatch.setattr(ConfidenceGate, "compute_hub_probabilities", lambda *rows: compute(*rows)[::-1].copy())
    with create_small_fleet() as fleet:
        fleet.run_load()
        assert fleet.sum_counts(fleet.towers)["wrong"].sum() > 0


def test_close_ends_a_task_whose_wake_up_waits_for_the_cpu():
    with create_small_fleet() as fleet:
        process, event = fleet.machines["hub-0-a"].main_process, asyncio.Event()
        task = process.spawn_task(event.wait())
        process.call_later(0.01, lambda: (process.spend_cpu(0.5), event.set()))
        fleet.advance_time(0.1)
        assert event.is_set() and not task.done()
    assert task.cancelled()


def test_fault_on_an_event_is_rejected():
    with pytest.raises(InputError, match="on_event"):
        create_small_fleet(faults=[{"kind": "kill", "targets": ["hub-0-a"], "on_event": "delta_stored"}]).__enter__()


def test_figures_depend_on_the_seed_and_not_on_the_cpu_count(scenario_path):
    command = [sys.executable, "-m", "cellcascade", "lab", "virtual", scenario_path, "--json"]
    command += ["--set", "network.tower={round_trip_ms=30, jitter_ms=5, loss=0.3}", "--set", "groups.first.count=1"]
    command += ["--set", 'expectations=[{figure="on_time_share", min=1}]']
    command += ["--set", "topology.towers_per_hub=[3, 1]", "--set", "phases.0.duration_s=4"]
    cpus = list(map(str, os.sched_getaffinity(0)))
    results = [
        subprocess.run(
            ["taskset", "-c", ",".join(cpus[: 1 + 2 * index]), *command, "--seed", seed],
            capture_output=True,
            env=os.environ | {"PYTHONHASHSEED": str(index)},
        )
        for index, seed in enumerate("112")
    ]
    assert results[0].stdout == results[1].stdout != results[2].stdout
    report = json.loads(results[0].stdout)
    assert (results[0].returncode, report["wrong_answer_count"]) == (1, 0)
    assert [row["group"] for row in report["intervals"]] == ["tower-*", "first"]
