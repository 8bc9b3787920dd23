"""How busy a host was, and how much CPU time its hypervisor took."""

from collections import defaultdict
from pathlib import Path

import numpy as np

from cellcascade.lab.checker.decisions import Counts
from cellcascade.lab.checker.events import read_json_lines
from cellcascade.lab.cluster.steal_time import SAMPLE_INTERVAL_S, StealSample
from cellcascade.lab.history import HostInfo, ResourceSample
from cellcascade.lab.report.fields import HostUsage

MIN_STALL_MS = 20
"""One tick of steal time can be the sum of many short delays. Two in one sample are at least 10 ms in 250."""
MAX_LISTED_STALLS = 50


def count_steal_time(samples: list[StealSample], second_count: int) -> Counts:
    """Return the sampled and the stolen microseconds of a mean CPU in each second."""
    times_s = np.array([item.time_s for item in samples])
    seconds = np.minimum(times_s - SAMPLE_INTERVAL_S / 2, second_count - 1).astype(np.int64)
    weights = {
        "sampled_us": 1e6 * np.diff(times_s, prepend=0),
        "steal_us": 1e3 * np.array([item.mean_ms for item in samples]),
    }
    return {name: np.bincount(seconds, values, second_count).astype(np.int64) for name, values in weights.items()}


def measure_host_usage(directory: Path, host: HostInfo, steal_samples: list[StealSample]) -> HostUsage | None:
    """Return None for a history without steal time samples."""
    if not steal_samples:
        return None
    cpu_seconds_by_process = defaultdict(list)
    for sample in read_json_lines(directory / "resources.jsonl", ResourceSample):
        cpu_seconds_by_process[sample.process, sample.role].append((sample.time_ns, sample.cpu_seconds))
    times_ns = np.arange(host.start_ns, host.load_end_ns + 1, 10**9)
    cpu_seconds, lab_cpu_seconds = np.zeros(len(times_ns)), 0.0
    for (_, role), points in cpu_seconds_by_process.items():
        process_seconds = np.interp(times_ns, *np.transpose(points))
        cpu_seconds += process_seconds
        lab_cpu_seconds += float(np.ptp(process_seconds)) if role == "lab" else 0
    cpu_count = steal_samples[0].cpu_count
    stalls = sorted((item for item in steal_samples if item.max_ms >= MIN_STALL_MS), key=lambda item: -item.max_ms)
    return HostUsage(
        cpu_count=cpu_count,
        peak_busy_share=float(np.diff(cpu_seconds).max(initial=0)) / cpu_count,
        lab_cpu_cores=lab_cpu_seconds / max(1, len(times_ns) - 1),
        steal_share=sum(item.mean_ms for item in steal_samples) / 1000 / steal_samples[-1].time_s,
        stalls=sorted((item.time_s, item.max_ms) for item in stalls[:MAX_LISTED_STALLS]),
    )
