"""The main module of a load process, which is the client of some towers."""

import gc
import heapq
import sys
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import numpy as np

from cellcascade.lab.cluster.shard import ShardSpec, announce_ready, read_shard_spec, write_message
from cellcascade.lab.file_appender import FileAppender
from cellcascade.lab.load.arrivals import compute_tower_rates
from cellcascade.lab.load.connection import Connection, Poller
from cellcascade.lab.load.recorder import LoadProgress, Recorder
from cellcascade.lab.load.row_pool import RowPool, create_workload
from cellcascade.lab.load.tower_load import TowerLoad
from cellcascade.lab.scenario.plan import Plan, load_plan
from cellcascade.lab.ticker import TICK_NS, sleep_until_tick

PROGRESS_INTERVAL_NS = 250_000_000
DRAIN_NS = 750_000_000
"""How long responses are awaited after the last request."""
MAX_POLL_INTERVAL_NS = 300_000
"""A response is timestamped when it is read, so overdue requests may delay a read by only this much."""
MIN_WRITE_BYTES = 128 << 10
SLICES_PER_S = 25
"""A slice has a fixed cost of about a millisecond, so a process with many quiet towers uses longer slices."""


def run_load(spec: ShardSpec) -> None:
    """Prepare the rows, read the start time from standard input, and apply the load."""
    plan = load_plan(Path(spec.plan_directory))
    poller, progress = Poller(), LoadProgress()
    with closing(FileAppender(MIN_WRITE_BYTES)) as appender:
        towers = _create_towers(spec, plan, poller, appender, progress)
        announce_ready()
        gc.disable()  # The load creates no reference cycles.
        if not (line := sys.stdin.buffer.readline()):
            return
        start_ns = int(line)
        end_ns = start_ns + int(plan.scenario.duration_s * 1e9) + DRAIN_NS
        schedules = [schedule for tower in towers for schedule in tower.list_schedules(start_ns)]
        _run_schedules([*schedules, _report_progress(progress, start_ns, end_ns)], poller)
        for tower in towers:
            list(tower.record_slices())
    progress.is_finished = True
    write_message(progress)


def _create_towers(
    spec: ShardSpec, plan: Plan, poller: Poller, appender: FileAppender, progress: LoadProgress
) -> list[TowerLoad]:
    scenario, settings = plan.scenario, plan.scenario.load
    workload = create_workload(scenario, Path(spec.traces_directory) if spec.traces_directory else None)
    rates = compute_tower_rates(settings, len(plan.fleet.towers), scenario.seed)
    sample_share = settings.samples_per_s / max(1.0, rates.sum())
    max_slice_s = max(1.0, len(spec.node_ids) / SLICES_PER_S)
    outstanding_s = settings.client_timeout_s + 4 * max_slice_s
    outstanding_rows = int(settings.peak_decisions_per_s * outstanding_s) + 64 * settings.rows_per_request
    tower_indices = {tower.id: index for index, tower in enumerate(plan.fleet.towers)}
    directory = Path(spec.host_history_directory)
    towers = []
    for tower_id in spec.node_ids:
        index = tower_indices[tower_id]
        pool = RowPool(workload, scenario, index, rates[index])
        recorder = Recorder(directory, tower_id, pool, appender, progress, outstanding_rows, sample_share)
        socket_path = f"{spec.socket_directory}/{tower_id}.sock"
        tower = TowerLoad(
            scenario,
            float(rates[index]),
            max_slice_s,
            [name for name, members in plan.groups.items() if tower_id in members],
            np.random.default_rng([scenario.seed, index]),
            pool,
            Connection(socket_path, poller, settings.client_timeout_s, recorder.get_scheduled_ns),
            recorder,
        )
        towers.append(tower)
    return towers


def _run_schedules(schedules: list[Iterator[int]], poller: Poller) -> None:
    """Resume each schedule at the time that it yields. Responses never hold a schedule back: the load is open-loop."""
    heap = [(0, index, schedule) for index, schedule in enumerate(schedules)]
    now_ns = 0
    while heap:
        if heap[0][0] > now_ns and time.monotonic_ns() // TICK_NS == now_ns // TICK_NS:
            sleep_until_tick()
        now_ns = poller.poll_connections()
        while heap and heap[0][0] <= now_ns and time.monotonic_ns() < now_ns + MAX_POLL_INTERVAL_NS:
            _, index, schedule = heap[0]
            if (due_ns := next(schedule, None)) is None:
                heapq.heappop(heap)
            else:
                heapq.heapreplace(heap, (due_ns, index, schedule))


def _report_progress(progress: LoadProgress, start_ns: int, end_ns: int) -> Iterator[int]:
    for due_ns in range(start_ns, end_ns, PROGRESS_INTERVAL_NS):
        yield due_ns
        write_message(progress)


if __name__ == "__main__":
    run_load(read_shard_spec())
