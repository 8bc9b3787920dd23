"""Finds each system's most efficient request rate within the latency limit."""

import asyncio
import importlib.util
import math
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from cellcascade.errors import InputError
from cellcascade.lab.bench.hub.clients import REQUEST_LIFETIME_S
from cellcascade.lab.bench.hub.processes import BenchProcesses
from cellcascade.lab.bench.hub.setup import WARMUP_S, LoadStep, StepResult, System, write_reference
from cellcascade.lab.bench.hub.traffic import MAX_REQUESTS_PER_S, TOWER_COUNT
from cellcascade.lab.cluster.errors import RunError
from cellcascade.lab.cluster.resources import ResourceMeter, sum_cpu_seconds
from cellcascade.lab.faults.specs import Publish
from cellcascade.lab.scenario.file import ModelSettings, Phase, Scenario, TopologySettings
from cellcascade.lab.scenario.plan import load_plan
from cellcascade.lab.scenario.prepare import prepare_run
from cellcascade.lab.scenario.topology import reserve_address_block
from cellcascade.model.gpu.device import open_gpu_device

LATENCY_LIMIT_MS = 1e3 * REQUEST_LIFETIME_S
RATE_GROWTH = 1.5
RATE_RESOLUTION = 1.12
MAX_STEP_COUNT = 9
STEP_SETUP_S = 0.5
REQUEST_SETUP_S = 1e-5
ACTIVATION_S = 3.0


class Case(NamedTuple):
    model: ModelSettings
    server_core_count: int
    initial_rates: dict[System, float]
    """The first request rate of each system."""
    rollout_rows_per_s: float
    load_time_s: float
    """The time from the publication of a generation until the first tower activates it."""


CASES = {
    "small": Case(ModelSettings(), 4, {"mosec": 20_000, "grpc": 10_000, "cellcascade": 60_000}, 120_000, 3),
    "dense-cpu": Case(
        ModelSettings(hub_dense_width=912, hub_precision="int8", training_row_count=2000),
        3,
        {"mosec": 2000, "cellcascade": 3000},
        10_500,
        12,
    ),
    "dense-gpu": Case(
        ModelSettings(hub_dense_width=4096, hub_precision="float16", training_row_count=200),
        9,
        {"mosec": 20_000, "cellcascade": 60_000},
        120_000,
        30,
    ),
}


class Measurement(msgspec.Struct):
    system: System
    rows_per_request: int
    requests_per_s: int
    p99_ms: float | None
    """None if more than 1% of the requests got no answer."""
    on_time_share: float
    server_cpu_cores: float
    load_cpu_cores: float
    rows_per_cpu_second: int
    """Correct answers within the latency limit, divided by the CPU time of all the system's processes."""

    @property
    def meets_limit(self) -> bool:
        return self.p99_ms is not None and self.p99_ms <= LATENCY_LIMIT_MS


class HubResult(msgspec.Struct):
    peer_ratio_1_row: float | None
    """Rows per CPU-second, relative to the better peer. None without the `peers` extra."""
    peer_ratio_4_rows: float | None
    peak_rate_ratio: float | None
    """The highest rows per second within the latency limit, relative to the better peer."""
    best: list[Measurement]
    """For each system and request size, the most efficient step that met the latency limit."""
    at_peer_rate: list[Measurement]
    """Cellcascade at the request rate of the better peer's best step."""
    rollout: Measurement
    """Cellcascade while the hubs load a generation with new weights, and the towers activate it."""
    steps: list[Measurement]


def measure_hub(case: Case, step_duration_s: float, gpu_device: str) -> HubResult:
    if case.model.hub_precision == "float16":
        if (opened_device := open_gpu_device(gpu_device)) is None:
            raise InputError(f"this benchmark needs the `gpu` extra and the device {gpu_device}")
        gpu_device = opened_device  # The child processes inherit the selection.
    peers = [system for system in case.initial_rates if system != "cellcascade"]
    if not all(map(importlib.util.find_spec, peers)):
        print('The peers are not installed, so there is no ratio. Run: pip install ".[peers]"', file=sys.stderr)
        peers = []
    steps: list[Measurement] = []
    with tempfile.TemporaryDirectory(prefix="cellcascade-") as directory, reserve_address_block() as address_block:
        plan_directory = _prepare_fleet(Path(directory), address_block, case.model, gpu_device)
        for peer in peers:
            with closing(BenchProcesses(plan_directory, case.server_core_count)) as processes:
                steps += _measure_system(processes, peer, case.initial_rates[peer], step_duration_s)
        best_peers = _select_best(steps)
        with closing(BenchProcesses(plan_directory, case.server_core_count)) as processes:
            own_steps = _measure_system(processes, "cellcascade", case.initial_rates["cellcascade"], step_duration_s)
            at_peer_rate = [
                _measure_step(processes, "cellcascade", row_count, step.requests_per_s, step_duration_s)
                for row_count, step in best_peers.items()
            ]
            rollout = _measure_step(
                *(processes, "cellcascade", 4, case.rollout_rows_per_s / 4, case.load_time_s + ACTIVATION_S),
                lambda: asyncio.run(processes.publish_pair(load_plan(plan_directory).published_pairs[0])),
            )
    best_own = _select_best(own_steps)
    ratios = {
        row_count: round(best_own[row_count].rows_per_cpu_second / best_peers[row_count].rows_per_cpu_second, 2)
        for row_count in best_own.keys() & best_peers.keys()
    }
    best = list(best_own.values())
    for peer in peers:
        best += _select_best([step for step in steps if step.system == peer]).values()
    own_rate, peer_rate = (
        max((step.requests_per_s * step.rows_per_request for step in group if step.meets_limit), default=0)
        for group in (own_steps, steps)
    )
    rate_ratio = round(own_rate / peer_rate, 2) if peer_rate else None
    return HubResult(ratios.get(1), ratios.get(4), rate_ratio, best, at_peer_rate, rollout, steps + own_steps)


def _prepare_fleet(directory: Path, address_block: int, model: ModelSettings, gpu_device: str) -> Path:
    """Write a fleet without the lab's relays, whose link budgets do not limit the request rate."""
    scenario = Scenario(
        name="bench_hub",
        topology=TopologySettings(towers_per_hub=(TOWER_COUNT,)),
        fleet={
            "links": {"tower_budget_mbps": 100, "hub_access_budget_mbps": 100 * TOWER_COUNT},
            "workers": {"gpu_device": gpu_device},
        },
        model=model,
        actions=(Publish(0, {"seed": 2}),),
        phases=(Phase(duration_s=1),),
    )
    fleet = prepare_run(scenario, directory, [], address_block, None).fleet
    for node in (*fleet.cores, *fleet.machines_by_id.values(), *fleet.towers):
        node.routes.clear()
    (directory / "plan" / "fleet.toml").write_bytes(msgspec.toml.encode(fleet))
    write_reference(directory / "plan")
    return directory / "plan"


def _select_best(steps: list[Measurement]) -> dict[int, Measurement]:
    """Return the most efficient step within the latency limit, by rows per request."""
    ranked = sorted(steps, key=lambda step: (step.rows_per_request, step.rows_per_cpu_second))
    return {step.rows_per_request: step for step in ranked if step.meets_limit}


def _measure_system(
    processes: BenchProcesses, system: System, initial_rate: float, duration_s: float
) -> list[Measurement]:
    """For each request size, raise the rate until the latency limit is missed, and then bisect."""
    processes.start_system(system)
    _measure_step(processes, system, 1, initial_rate / 4, duration_s=1)
    steps = []
    for row_count in (1, 4):
        rate, passed_rate, failed_rate = initial_rate, 0.0, math.inf
        for _ in range(MAX_STEP_COUNT):
            steps.append(_measure_step(processes, system, row_count, rate, duration_s))
            passed_rate, failed_rate = (rate, failed_rate) if steps[-1].meets_limit else (passed_rate, rate)
            if failed_rate <= RATE_RESOLUTION * passed_rate or passed_rate == MAX_REQUESTS_PER_S:
                break
            next_rate = min(RATE_GROWTH * passed_rate, math.sqrt(passed_rate * failed_rate), MAX_REQUESTS_PER_S)
            rate = next_rate or rate / RATE_GROWTH
    return steps


def _measure_step(
    processes: BenchProcesses,
    system: System,
    row_count: int,
    requests_per_s: float,
    duration_s: float,
    publish_generation: Callable[[], None] | None = None,
) -> Measurement:
    rate_per_process = requests_per_s / len(processes.load_processes)
    start_s = time.monotonic() + STEP_SETUP_S + REQUEST_SETUP_S * rate_per_process * (WARMUP_S + duration_s)
    step = LoadStep(rate_per_process, row_count, start_s, duration_s, ACTIVATION_S if publish_generation else 0)
    meters = [
        [ResourceMeter(system, "bench", group_id=process.pid) for process in group]
        for group in (processes.servers, processes.load_processes)
    ]

    def read_cpu_seconds(time_s: float) -> list[float]:
        time.sleep(max(0, time_s - time.monotonic()))
        return [sum_cpu_seconds(group) for group in meters]

    with ThreadPoolExecutor(2) as executor:
        lines = executor.submit(processes.exchange_lines, msgspec.json.encode(step) + b"\n")
        cpu_readings = [read_cpu_seconds(start_s + WARMUP_S)]
        publication = executor.submit(publish_generation or (lambda: None))
        cpu_readings.append(read_cpu_seconds(start_s + WARMUP_S + duration_s))
        publication.result()
        results = [msgspec.json.decode(line, type=StepResult) for line in lines.result()]
    if wrong_answer_count := sum(result.wrong_answer_count for result in results):
        raise RunError(f"{system} returned {wrong_answer_count} wrong answers")
    server_cpu_s, load_cpu_s = np.diff(cpu_readings, axis=0)[0].tolist()
    latencies_ms = np.frombuffer(b"".join(result.latencies_ms for result in results), np.float32)
    p99_ms = float(np.quantile(latencies_ms, 0.99, method="higher"))
    on_time_count = int((latencies_ms <= LATENCY_LIMIT_MS).sum())
    measurement = Measurement(
        system=system,
        rows_per_request=row_count,
        requests_per_s=round(requests_per_s),
        p99_ms=round(p99_ms, 1) if math.isfinite(p99_ms) else None,
        on_time_share=round(on_time_count / len(latencies_ms), 5),
        server_cpu_cores=round(server_cpu_s / duration_s, 2),
        load_cpu_cores=round(load_cpu_s / duration_s, 2),
        rows_per_cpu_second=round(on_time_count * row_count / server_cpu_s) if server_cpu_s else 0,
    )
    print(
        f"{system:<11} {row_count} x {requests_per_s:>7,.0f} rows/s: {measurement.on_time_share:7.2%} on time, "
        f"p99 {p99_ms:5.1f} ms, "
        f"{measurement.rows_per_cpu_second:>7,} rows per CPU-second",
        file=sys.stderr,
    )
    return measurement
