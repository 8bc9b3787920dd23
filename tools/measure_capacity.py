"""Runs daemons at a load that follows from a timing of their hub model on this machine, and prints a JSON object.

model-rate: each worker gets a share of the rate of the model alone in batches of 32.
plan: the highest demand for which `cellcascade plan` recommends the scenario's worker count.
"""

import argparse
import bisect
import contextlib
import json
import os
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import numpy as np
from compare_plan import describe_fleet, measure_profile, read_samples

from cellcascade.admin.plan import FleetPlan, plan_fleet
from cellcascade.lab.checker.run import check_run
from cellcascade.lab.cluster.placement import sort_cpus
from cellcascade.lab.history import REQUEST_DTYPE
from cellcascade.lab.report.fields import Report
from cellcascade.lab.runner import run_scenario
from cellcascade.lab.scenario.file import Scenario, load_scenario
from cellcascade.lab.scenario.plan import Plan
from cellcascade.lab.scenario.prepare import prepare_run
from cellcascade.lab.scenario.topology import reserve_address_block
from cellcascade.lab.workload.models import load_pair
from cellcascade.model.serving.runtime import load_runtime
from cellcascade.model.spec import Model, ModelPair

SCENARIO_PATH = Path(__file__).with_name("capacity.toml")
BATCH_ROWS = 32
CALIBRATION_DECISIONS_PER_S = 1000
WARMUP_S = 4
"""Clients first learn which rows have low confidence."""
PLAN_PHASES = (WARMUP_S, 0.05), (10, 0.05), (2, 0.05), (20, 0.4), (6, 0.8)
PLAN_FAULTS = 'faults=[{kind="kill", targets=["hub-0-a"], at_s=14, duration_s=28}]'
NORMAL_S, AVALANCHE_S, DOUBLED_S = (4, 14), (16, 36), (36, 42)


def time_model_calls(model: Model, stop: threading.Event) -> list[tuple[int, float]]:
    """Return the end time in ns and the CPU seconds of each call, on a CPU that the lab does not reserve."""
    os.sched_setaffinity(0, sort_cpus(os.sched_getaffinity(0))[:1])
    runtime, calls = load_runtime(model, for_hub=True), []
    rows = np.random.default_rng(0).standard_normal((BATCH_ROWS, model.spec.feature_count), np.float32)
    while not stop.is_set():
        start_s = time.thread_time()
        runtime.compute_logits(rows)
        calls.append((time.monotonic_ns(), time.thread_time() - start_s))
    return calls


def read_start_ns(output_directory: Path) -> int:
    request_paths = output_directory.glob("history/hosts/0/requests/*.bin")
    return min(int(np.fromfile(path, REQUEST_DTYPE, 1)["scheduled_ns"][0]) for path in request_paths)


def format_phases(*phases: tuple[int, float]) -> str:
    tables = (f"{{duration_s={duration_s}, low_confidence_share={share}}}" for duration_s, share in phases)
    return f"phases=[{', '.join(tables)}]"


def run_load(scenario: Scenario, overrides: list[str], output_directory: Path) -> Report:
    run_scenario(load_scenario(SCENARIO_PATH, [*scenario.overrides, *overrides]), output_directory)
    return check_run(output_directory)


def describe_interval(report: Report, times_s: tuple[int, int]) -> dict[str, object]:
    intervals = [interval for interval in report.intervals if (interval.start_s, interval.end_s) == times_s]
    interval = max(intervals, key=lambda interval: interval.low_confidence_count)  # That of all groups.
    fields = {name: getattr(interval, name) for name in ("on_time_share", "miss_causes", "steal_share")}
    return {"rows_per_s": round(interval.low_confidence_count / (times_s[1] - times_s[0]))} | fields


def measure_cores(output_directory: Path, role: str, times_s: tuple[int, int]) -> float:
    start_ns = read_start_ns(output_directory)
    series: dict[str, list[tuple[float, float]]] = {}
    for sample in read_samples(output_directory):
        if sample.role == role and times_s[0] < (time_s := (sample.time_ns - start_ns) / 1e9) < times_s[1]:
            series.setdefault(sample.process, []).append((time_s, sample.cpu_seconds))
    return sum((points[-1][1] - points[0][1]) / (points[-1][0] - points[0][0]) for points in series.values())


def check_model_rate(run: Plan, pair: ModelPair, share: float, output_directory: Path) -> dict[str, object]:
    """Busy cores are slower than those of an idle host, so the model is timed beside the load of a first run too."""
    worker_count = sum(machine.worker_count for machine in run.fleet.machines_by_id.values())

    def run_timed_load(decisions_per_s: float, duration_s: int) -> tuple[Report, list[float]]:
        """Also return the model's rate in each second after the warm-up."""
        phases = format_phases((WARMUP_S, 0.05), (duration_s, 0.4))
        with ThreadPoolExecutor(1) as executor:
            calls = executor.submit(time_model_calls, pair.hub, stop := threading.Event())
            try:
                report = run_load(run.scenario, [f"load.decisions_per_s={decisions_per_s}", phases], output_directory)
            finally:
                stop.set()
        times_ns, durations_s = np.transpose(calls.result())
        seconds = (times_ns - read_start_ns(output_directory)) // 1e9 - WARMUP_S
        return report, [BATCH_ROWS / durations_s[seconds == second].mean() for second in range(duration_s)]

    worker_rate = share * np.mean(run_timed_load(CALIBRATION_DECISIONS_PER_S, 6)[1])
    report, model_rates = run_timed_load(worker_rate * worker_count / len(run.fleet.towers) / 0.4, 24)
    shares, on_time_shares = worker_rate / np.array(model_rates), report.timeline.on_time_share["tower-*"][WARMUP_S:]
    result = {
        "model_rows_per_s": round(np.mean(model_rates)),
        "share": round(shares.mean(), 3),
        "share_and_on_time_share_by_second": list(zip(shares.round(2), on_time_shares, strict=False)),
    }
    return result | describe_interval(report, (WARMUP_S, WARMUP_S + 24))


def check_plan(run: Plan, pair: ModelPair, output_directory: Path) -> dict[str, object]:
    profiles = measure_profile(pair.tower, False), measure_profile(pair.hub, True)

    def plan_rate(decisions_per_s: float) -> FleetPlan:
        return plan_fleet(describe_fleet(run, dict.fromkeys(run.fleet.towers_by_id, decisions_per_s)), profiles)

    rate = bisect.bisect_right(
        range(1, round(run.scenario.load.peak_decisions_per_s) + 1),
        run.scenario.topology.worker_count,
        key=lambda rate: plan_rate(rate).hubs[0].required_worker_count or sys.maxsize,
    )
    overrides = [f"load.decisions_per_s={rate}", format_phases(*PLAN_PHASES), PLAN_FAULTS]
    report = run_load(run.scenario, overrides, output_directory)
    plan = plan_rate(rate)
    return {
        "decisions_per_s": rate,
        "costs_us": [[round(1e6 * time_s, 1) for time_s in profile.cost] for profile in profiles],
        "cores_predicted_and_measured": {
            role: [round(cores, 2), round(measure_cores(output_directory, role, NORMAL_S), 2)]
            for role, cores in (("tower", plan.tower_cpu_cores), ("hub", plan.hubs[0].cpu_cores))
        },
        "avalanche": describe_interval(report, AVALANCHE_S),
        "twice_the_demand": describe_interval(report, DOUBLED_S),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("load", choices=("model-rate", "plan"))
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("overrides", nargs="*", metavar="KEY=VALUE", help=f"changes to {SCENARIO_PATH.name}")
    parser.add_argument("--share", type=float, default=0.7, help="of the model's rate (default: 0.7)")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.redirect_stdout(sys.stderr):
        with reserve_address_block() as block:
            run = prepare_run(load_scenario(SCENARIO_PATH, arguments.overrides), Path(directory), [], block, None)
        pair = load_pair(Path(directory, "plan"), run.first_pair)
        if arguments.load == "plan":
            result = check_plan(run, pair, arguments.output_directory)
        else:
            result = check_model_rate(run, pair, arguments.share, arguments.output_directory)
    print(json.dumps(result))
