"""Goodput, capacity, fairness and recovery time of a finished run in which one hub was overloaded."""

import time
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.lab.checker.decisions import TowerHistory
from cellcascade.lab.checker.history import History
from cellcascade.lab.plan import load_plan
from cellcascade.model.served_model import ServedModel

BINS_PER_S = 10
NORMAL_ON_TIME_SHARE = 0.99
_PEAK_DEMAND_SHARE = 0.8
_BATCH_ROW_COUNTS = (64, 128, 256, 512)
_MODEL_TIMING_S = 10.0


class OverloadFigures(msgspec.Struct):
    start_s: int
    end_s: int
    """The measured interval: from the first to the last second with at least 80% of the highest demand."""
    demand_rows_per_s: float
    goodput_rows_per_s: float
    capacity_rows_per_s: float
    """The hub model alone, at its best batch size, on the cores of the hub machines that were not killed."""
    demand_capacity_ratio: float
    goodput_capacity_ratio: float
    least_busy_fair_share_ratio: float
    """On-time rows of the least busy quarter of the towers, divided by their max-min fair share of the goodput."""
    min_fair_share_ratio: float
    """The same ratio for the worst single tower."""
    recovery_seconds: float | None
    """From `end_s` until every later 1 s window has 99% of its rows on time."""


def measure_overload(output_directory: Path) -> OverloadFigures:
    """Evaluate the clients' records, and time the hub model on this machine."""
    history = History(output_directory / "history")
    if len(history.summaries) != 1 or len(history.fleet.hubs) != 1:
        raise InputError(f"{output_directory} must be a run of one hub on one machine")
    demand, on_time = _count_escalations(history, output_directory / "history" / "hosts" / "0")
    start_s, end_s = find_peak_interval(demand.sum(axis=0))
    tower_demand, tower_goodput = (
        counts[:, start_s * BINS_PER_S : end_s * BINS_PER_S].sum(axis=1) / (end_s - start_s)
        for counts in (demand, on_time)
    )
    quota_cores = load_plan(output_directory / "plan").scenario.quotas.hub_cores or np.inf
    core_count = sum(
        min(machine.worker_count, quota_cores) * _compute_uptime_share(history, machine.id, start_s, end_s)
        for machine in history.fleet.hubs[0].machines
    )
    if not tower_goodput.any():
        raise InputError(f"{output_directory} has no on-time escalation from {start_s} to {end_s} s")
    manifest = history.archive.manifests[max(history.archive.manifests)]
    hub_model = history.archive.load_model(manifest.hub.spec)
    model = ServedModel(manifest.number, manifest.feature_count, manifest.gates, hub_model, for_hub=True)
    capacity = core_count * _measure_model_rows_per_s(model)
    order = np.argsort(tower_demand)[np.count_nonzero(tower_demand == 0) :]
    fair_shares = compute_fair_shares(tower_demand, tower_goodput.sum())
    least_busy = order[: max(1, len(order) // 4)]
    return OverloadFigures(
        start_s=start_s,
        end_s=end_s,
        demand_rows_per_s=float(tower_demand.sum()),
        goodput_rows_per_s=float(tower_goodput.sum()),
        capacity_rows_per_s=capacity,
        demand_capacity_ratio=float(tower_demand.sum() / capacity),
        goodput_capacity_ratio=float(tower_goodput.sum() / capacity),
        least_busy_fair_share_ratio=float(tower_goodput[least_busy].sum() / fair_shares[least_busy].sum()),
        min_fair_share_ratio=float((tower_goodput[order] / fair_shares[order]).min()),
        recovery_seconds=find_recovery_seconds(demand.sum(axis=0), on_time.sum(axis=0), end_s),
    )


def find_peak_interval(demand: NDArray[np.int64]) -> tuple[int, int]:
    """Return the start and end second of the peak in `demand`, which has BINS_PER_S counts per second."""
    totals = demand.reshape(-1, BINS_PER_S).sum(axis=1)
    seconds = np.flatnonzero(totals >= _PEAK_DEMAND_SHARE * totals.max())
    return int(seconds[0]), int(seconds[-1]) + 1


def compute_fair_shares(demands: NDArray[np.float64], total: float) -> NDArray[np.float64]:
    """Return the max-min fair division of `total`, which is at most the sum of `demands`."""
    ascending = np.sort(demands)
    levels = (total - np.cumsum(ascending) + ascending) / np.arange(len(demands), 0, -1)
    return np.minimum(demands, float(levels.max()))


def find_recovery_seconds(demand: NDArray[np.int64], on_time: NDArray[np.int64], end_s: int) -> float | None:
    recovery_s = None
    for start in reversed(range(end_s * BINS_PER_S, len(demand) - BINS_PER_S + 1)):
        window = slice(start, start + BINS_PER_S)
        if on_time[window].sum() < NORMAL_ON_TIME_SHARE * demand[window].sum():
            break
        recovery_s = (start - end_s * BINS_PER_S) / BINS_PER_S
    return recovery_s


def _count_escalations(history: History, host_directory: Path) -> NDArray[np.int64]:
    """Return the low-confidence and the on-time row counts, each by tower and time bin."""
    (summary,) = history.summaries
    second_count = len(summary.counts["decided"])
    counts = [
        [
            np.histogram(times_s, second_count * BINS_PER_S, (0, second_count))[0]
            for times_s in TowerHistory(
                host_directory, row.tower_id, summary.host, history.index
            ).get_escalation_times_s()
        ]
        for row in summary.towers
    ]
    return np.array(counts).swapaxes(0, 1)


def _compute_uptime_share(history: History, machine_id: str, start_s: int, end_s: int) -> float:
    kills = history.index.get_faults(machine_id, {"kill"})
    return 1 - sum(max(0, min(kill.end_s, end_s) - max(kill.start_s, start_s)) for kill in kills) / (end_s - start_s)


def _measure_model_rows_per_s(model: ServedModel) -> float:
    """Return the rate of the best batch size. The sizes alternate, so a change in CPU speed affects all alike."""
    features = np.random.default_rng(0).standard_normal((max(_BATCH_ROW_COUNTS), model.feature_count), np.float32)
    elapsed_s, round_count = dict.fromkeys(_BATCH_ROW_COUNTS, 0.0), 0
    while sum(elapsed_s.values()) < _MODEL_TIMING_S:
        for row_count in elapsed_s:
            start_s = time.thread_time()
            model.compute_logits(features[:row_count])
            elapsed_s[row_count] += time.thread_time() - start_s
        round_count += 1
    return max(round_count * row_count / seconds for row_count, seconds in elapsed_s.items())
