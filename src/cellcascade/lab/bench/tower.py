"""The tower benchmark: lab runs of one tower at its peak rate, while it escalates, trains, patches and activates."""

import contextlib
import os
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from cellcascade.config.fleet import load_fleet
from cellcascade.lab.bench.http_load import HttpLoad, send_http_load
from cellcascade.lab.checker.run import check_run
from cellcascade.lab.history import DECISION_DTYPE, REQUEST_DTYPE, ResourceSample
from cellcascade.lab.runner import run_scenario
from cellcascade.lab.scenario.file import load_scenario
from cellcascade.protocol.client import ESCALATED_DEADLINE_NS, FallbackReason, Source

SCENARIO_PATH = Path(__file__).with_name("tower.toml")
FULL_SIZE_OVERRIDES = (
    "model.tower_dense_width=576",
    'model.tower_precision="int8"',
    "phases.0.duration_s=120",
    "fleet.learning.delta_period_s=25",
    "fleet.learning.max_outcome_rows=512",
    "fleet.learning.recent_sample_rows=2048",
    "fleet.release.generation_period_s=20",
)
HTTP_OVERRIDES = ("topology.tower_http=true", "load.decisions_per_s=0")
"""The lab's client then sends only outcomes."""
HTTP_DECISIONS_PER_S = 2000


class TowerRun(msgspec.Struct):
    cpu_cores: float
    peak_resident_mb: float
    local_p999_ms: float
    """A request that misses its local deadline, or gets no decision, counts as 60 ms."""
    local_deadline_miss_count: int
    decision_count: int
    on_time_escalation_share: float | None
    activation_count: int
    deltas_folded: int
    steal_share: float | None
    violation_count: int
    errors: list[str]


class TowerResult(msgspec.Struct):
    cpu_cores: float
    full_size_cpu_cores: float
    http_cpu_cores: float
    """With the small model, while each decision is one HTTP request."""
    full_size_p999_ms: float
    http: HttpLoad
    small: TowerRun
    full_size: TowerRun
    """A dense 40 MB ONNX model that trains all its layers, under a quota of one core."""


def measure_tower() -> TowerResult:
    small, full_size = measure_run(()), measure_run(FULL_SIZE_OVERRIDES)
    http_cpu_cores, http = measure_http_run()
    cpu_cores = small.cpu_cores, full_size.cpu_cores, http_cpu_cores
    return TowerResult(*cpu_cores, full_size.local_p999_ms, http, small, full_size)


def measure_http_run() -> tuple[float, HttpLoad]:
    """Return the tower's CPU cores, and what its client saw."""
    scenario, finished = load_scenario(SCENARIO_PATH, HTTP_OVERRIDES), threading.Event()

    def send_load(directory: Path) -> HttpLoad:
        """Start when the tower has activated a generation, as the lab's load does."""
        logs = directory / "history" / "hosts" / "0" / "logs"
        while not any(b"generation_activated" in path.read_bytes() for path in logs.glob("tower*")):
            if finished.wait(0.05):
                return HttpLoad(0, {}, [])
        os.sched_setaffinity(0, os.sched_getaffinity(os.getpid()))  # The lab has reserved the tower's CPUs by now.
        (tower,) = load_fleet(directory / "history" / "fleet.toml").towers
        address = f"{tower.http_host}:{tower.http_port}"
        return uvloop.run(send_http_load(address, HTTP_DECISIONS_PER_S, 1, scenario.duration_s + 1))

    with tempfile.TemporaryDirectory(prefix="cellcascade-") as directory, contextlib.redirect_stdout(sys.stderr):
        with ThreadPoolExecutor(1) as executor:
            load = executor.submit(send_load, Path(directory))
            try:
                run_scenario(scenario, Path(directory))
            finally:
                finished.set()
        return check_run(Path(directory)).tower_cpu_cores, load.result()


def measure_run(overrides: tuple[str, ...]) -> TowerRun:
    with tempfile.TemporaryDirectory(prefix="cellcascade-") as directory, contextlib.redirect_stdout(sys.stderr):
        run_scenario(load_scenario(SCENARIO_PATH, overrides), Path(directory))
        report = check_run(Path(directory))
        history = Path(directory, "history", "hosts", "0")
        samples = msgspec.json.Decoder(ResourceSample).decode_lines((history / "resources.jsonl").read_bytes())
        requests = np.fromfile(history / "requests" / "tower-0-0.bin", REQUEST_DTYPE)
        decisions = np.fromfile(history / "decisions" / "tower-0-0.bin", DECISION_DTYPE)
    decisions = decisions[np.isin(decisions["source"], list(Source))]
    miss_count = len(requests) - int((decisions["reason"] != FallbackReason.LOCAL_DEADLINE).sum())
    local = decisions[decisions["source"] == Source.LOCAL]
    latencies_ns = local["received_ns"] - requests["scheduled_ns"][local["row_index"]]
    latencies_ns = np.append(latencies_ns, np.full(miss_count, ESCALATED_DEADLINE_NS))
    return TowerRun(
        cpu_cores=report.tower_cpu_cores,
        peak_resident_mb=round(
            max(sample.peak_resident_bytes for sample in samples if sample.role == "tower") / 1e6, 1
        ),
        local_p999_ms=round(float(np.quantile(latencies_ns, 0.999, method="higher")) / 1e6, 2),
        local_deadline_miss_count=miss_count,
        decision_count=report.decision_count,
        on_time_escalation_share=report.on_time_escalation_share,
        activation_count=len(np.unique(decisions["generation"])) - 1,
        deltas_folded=report.deltas_folded,
        steal_share=report.steal_share,
        violation_count=report.violation_count,
        errors=report.errors,
    )
