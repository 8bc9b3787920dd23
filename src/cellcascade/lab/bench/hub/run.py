"""Finds each system's most efficient request rate within the latency limit."""

import importlib.util
import math
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np

from cellcascade.lab.bench.hub.processes import BenchProcesses
from cellcascade.lab.bench.hub.setup import WARMUP_S, LoadStep, StepResult, System
from cellcascade.lab.cluster.errors import RunError
from cellcascade.lab.cluster.resources import ResourceMeter, sum_cpu_seconds
from cellcascade.lab.scenario.file import Phase, Scenario, TopologySettings
from cellcascade.lab.scenario.prepare import prepare_run
from cellcascade.lab.scenario.topology import reserve_address_block
from cellcascade.protocol.client import ESCALATED_DEADLINE_NS

CONNECTION_COUNT = 150
P99_LIMIT_MS = 40.0
PEERS: tuple[System, ...] = ("mosec", "grpc")
INITIAL_REQUESTS_PER_CORE = {"cellcascade": 20_000, "mosec": 5_000, "grpc": 2_500}
RATE_GROWTH = 1.5
RATE_RESOLUTION = 1.12
MAX_STEP_COUNT = 9
STEP_SETUP_S = 0.5
REQUEST_SETUP_S = 1e-5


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
    """Correct answers within 60 ms, divided by the CPU time of all the system's processes."""

    @property
    def meets_limit(self) -> bool:
        return self.p99_ms is not None and self.p99_ms <= P99_LIMIT_MS


class HubResult(msgspec.Struct):
    peer_ratio_1_row: float | None
    """Rows per CPU-second, relative to the better peer. None without the `peers` extra."""
    peer_ratio_4_rows: float | None
    best: list[Measurement]
    """For each system and request size, the most efficient step that met the latency limit."""
    at_peer_rate: list[Measurement]
    """Cellcascade at the request rate of the better peer's best step."""
    steps: list[Measurement]


def measure_hub(step_duration_s: float) -> HubResult:
    peers = [peer for peer in PEERS if importlib.util.find_spec(peer)]
    if len(peers) < len(PEERS):
        print('The peers are not installed, so there is no ratio. Run: pip install ".[peers]"', file=sys.stderr)
        peers = []
    steps: list[Measurement] = []
    with tempfile.TemporaryDirectory(prefix="cellcascade-") as directory, reserve_address_block() as address_block:
        plan_directory = _prepare_fleet(Path(directory), address_block)
        for peer in peers:
            with closing(BenchProcesses(plan_directory)) as processes:
                steps += _measure_system(processes, peer, step_duration_s)
        best_peers = _select_best(steps)
        with closing(BenchProcesses(plan_directory)) as processes:
            own_steps = _measure_system(processes, "cellcascade", step_duration_s)
            at_peer_rate = [
                _measure_step(processes, "cellcascade", row_count, step.requests_per_s, step_duration_s)
                for row_count, step in best_peers.items()
            ]
    best_own = _select_best(own_steps)
    ratios = {
        row_count: round(best_own[row_count].rows_per_cpu_second / best_peers[row_count].rows_per_cpu_second, 2)
        for row_count in best_own.keys() & best_peers.keys()
    }
    best = list(best_own.values())
    for peer in peers:
        best += _select_best([step for step in steps if step.system == peer]).values()
    return HubResult(ratios.get(1), ratios.get(4), best, at_peer_rate, steps + own_steps)


def _prepare_fleet(directory: Path, address_block: int) -> Path:
    """Write a fleet without the lab's relays, whose link budgets do not limit the request rate."""
    scenario = Scenario(
        name="bench_hub",
        topology=TopologySettings(towers_per_hub=(CONNECTION_COUNT,)),
        fleet={"links": {"tower_budget_mbps": 100, "hub_access_budget_mbps": 100 * CONNECTION_COUNT}},
        phases=(Phase(duration_s=1),),
    )
    fleet = prepare_run(scenario, directory, [], address_block, None).fleet
    for node in (*fleet.cores, *fleet.machines_by_id.values(), *fleet.towers):
        node.routes.clear()
    (directory / "plan" / "fleet.toml").write_bytes(msgspec.toml.encode(fleet))
    return directory / "plan"


def _select_best(steps: list[Measurement]) -> dict[int, Measurement]:
    """Return the most efficient step within the latency limit, by rows per request."""
    ranked = sorted(steps, key=lambda step: (step.rows_per_request, step.rows_per_cpu_second))
    return {step.rows_per_request: step for step in ranked if step.meets_limit}


def _measure_system(processes: BenchProcesses, system: System, duration_s: float) -> list[Measurement]:
    """For each request size, raise the rate until the latency limit is missed, and then bisect."""
    processes.start_system(system)
    initial_rate = float(INITIAL_REQUESTS_PER_CORE[system] * len(processes.server_cores))
    _measure_step(processes, system, 1, initial_rate / 4, duration_s=1)
    steps = []
    for row_count in (1, 4):
        rate, passed_rate, failed_rate = initial_rate, 0.0, math.inf
        for _ in range(MAX_STEP_COUNT):
            steps.append(_measure_step(processes, system, row_count, rate, duration_s))
            passed_rate, failed_rate = (rate, failed_rate) if steps[-1].meets_limit else (passed_rate, rate)
            if failed_rate <= RATE_RESOLUTION * passed_rate:
                break
            rate = min(RATE_GROWTH * passed_rate, math.sqrt(passed_rate * failed_rate)) or rate / RATE_GROWTH
    return steps


def _measure_step(
    processes: BenchProcesses, system: System, row_count: int, requests_per_s: float, duration_s: float
) -> Measurement:
    rate_per_process = requests_per_s / len(processes.load_processes)
    start_s = time.monotonic() + STEP_SETUP_S + REQUEST_SETUP_S * rate_per_process * (WARMUP_S + duration_s)
    step = LoadStep(rate_per_process, row_count, start_s, duration_s)
    meters = [
        [ResourceMeter(system, "bench", group_id=process.pid) for process in group]
        for group in (processes.servers, processes.load_processes)
    ]
    with ThreadPoolExecutor(1) as executor:
        lines = executor.submit(processes.exchange_lines, msgspec.json.encode(step) + b"\n")
        cpu_readings = []
        for time_s in (start_s + WARMUP_S, start_s + WARMUP_S + duration_s):
            time.sleep(max(0, time_s - time.monotonic()))
            cpu_readings.append([sum_cpu_seconds(group) for group in meters])
        results = [msgspec.json.decode(line, type=StepResult) for line in lines.result()]
    if wrong_answer_count := sum(result.wrong_answer_count for result in results):
        raise RunError(f"{system} returned {wrong_answer_count} wrong answers")
    server_cpu_s, load_cpu_s = np.diff(cpu_readings, axis=0)[0].tolist()
    latencies_ms = np.frombuffer(b"".join(result.latencies_ms for result in results), np.float32)
    p99_ms = float(np.quantile(latencies_ms, 0.99, method="higher"))
    on_time_count = int((latencies_ms <= ESCALATED_DEADLINE_NS / 1e6).sum())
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
        f"{system:<11} {row_count} x {requests_per_s:>7,.0f} rows/s: p99 {p99_ms:5.1f} ms, "
        f"{measurement.rows_per_cpu_second:>7,} rows per CPU-second",
        file=sys.stderr,
    )
    return measurement
