"""Goodput, capacity, fairness and recovery time of a finished run in which one hub was overloaded."""

from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.lab.checker.decisions import TowerHistory
from cellcascade.lab.checker.events import read_json_lines
from cellcascade.lab.checker.history import History
from cellcascade.lab.history import MODEL_TIMINGS_NAME, ModelTiming
from cellcascade.lab.scenario.expectation import ALL_TOWERS
from cellcascade.lab.scenario.plan import load_plan

BINS_PER_S = 10
NORMAL_ON_TIME_SHARE = 0.99
_PEAK_DEMAND_SHARE = 0.8
_HOST_DIRECTORY = Path("history/hosts/0")


class OverloadFigures(msgspec.Struct):
    start_s: int
    end_s: int
    """The measured interval: from the first to the last second with at least 80% of the highest demand."""
    demand_rows_per_s: float
    goodput_rows_per_s: float
    timed_capacities_rows_per_s: list[float]
    """The hub model alone, at its best batch size, on the remaining hub cores, before and after the load."""
    concurrent_capacity_rows_per_s: float | None
    """The same, timed during the interval on the CPUs of a killed hub machine."""
    capacity_rows_per_s: float
    """The concurrent capacity if there is one, otherwise the higher of the other two."""
    demand_capacity_ratio: float
    goodput_capacity_ratio: float
    least_busy_fair_share_ratio: float
    """On-time rows of the least busy quarter of the towers, divided by their max-min fair share of the goodput."""
    min_fair_share_ratio: float
    """The same ratio for the worst single tower."""
    recovery_seconds: float | None
    """From `end_s` until every later 1 s window has 99% of its rows on time."""


def measure_overload(output_directory: Path) -> OverloadFigures:
    """Evaluate the clients' records against the run's timings of the hub model."""
    history = History(output_directory / "history")
    if len(history.summaries) != 1 or len(history.fleet.hubs) != 1:
        raise InputError(f"{output_directory} must be a run of one hub on one machine")
    demand, on_time = _count_escalations(history, output_directory / _HOST_DIRECTORY)
    start_s, end_s = find_peak_interval(demand.sum(axis=0))
    tower_demand, tower_goodput = (
        counts[:, start_s * BINS_PER_S : end_s * BINS_PER_S].sum(axis=1) / (end_s - start_s)
        for counts in (demand, on_time)
    )
    if not tower_goodput.any():
        raise InputError(f"{output_directory} has no on-time escalation from {start_s} to {end_s} s")
    capacities, concurrent_capacity = _compute_capacities(history, output_directory, start_s, end_s)
    capacity = concurrent_capacity or max(capacities)
    order = np.argsort(tower_demand)[np.count_nonzero(tower_demand == 0) :]
    fair_shares = compute_fair_shares(tower_demand, tower_goodput.sum())
    least_busy = order[: max(1, len(order) // 4)]
    return OverloadFigures(
        start_s=start_s,
        end_s=end_s,
        demand_rows_per_s=float(tower_demand.sum()),
        goodput_rows_per_s=float(tower_goodput.sum()),
        timed_capacities_rows_per_s=capacities,
        concurrent_capacity_rows_per_s=concurrent_capacity,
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
    second_count = len(summary.get_counts(ALL_TOWERS)["decided"])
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


def _compute_capacities(
    history: History, output_directory: Path, start_s: int, end_s: int
) -> tuple[list[float], float | None]:
    """Return the rows per second of the cores that were up from `start_s` to `end_s`: idle, and in that time."""
    path = output_directory / _HOST_DIRECTORY / MODEL_TIMINGS_NAME
    if not path.exists():
        raise InputError(f"{path} does not exist; run the scenario with --set model.hub_timing_s=6")
    quota_cores = load_plan(output_directory / "plan").scenario.quotas.hub_cores or np.inf
    core_counts = {
        machine.id: min(machine.worker_count, quota_cores) * _compute_uptime_share(history, machine.id, start_s, end_s)
        for machine in history.fleet.hubs[0].machines
    }
    idle_capacities, concurrent_capacities = [], []
    for timing in read_json_lines(path, ModelTiming):
        capacity = sum(core_counts[machine_id] * rate for machine_id, rate in timing.rows_per_cpu_second.items())
        if timing.concurrent_ns is None:
            idle_capacities.append(capacity)
        elif start_s < (timing.concurrent_ns - history.summaries[0].host.start_ns) / 1e9 <= end_s:
            concurrent_capacities.append(capacity)
    return idle_capacities, float(np.mean(concurrent_capacities)) if concurrent_capacities else None


def _compute_uptime_share(history: History, machine_id: str, start_s: int, end_s: int) -> float:
    kills = history.index.get_faults(machine_id, {"kill"})
    return 1 - sum(max(0, min(kill.end_s, end_s) - max(kill.start_s, start_s)) for kill in kills) / (end_s - start_s)
