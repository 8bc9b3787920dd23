"""Runs the trials of `bench quality` in parallel, and averages them over seeds."""

import multiprocessing
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import fmean
from typing import Any

from cellcascade.admin.training_data.trace_reader import list_trace_paths, read_trace
from cellcascade.errors import InputError
from cellcascade.lab.bench.quality.advantage import compute_advantage_share
from cellcascade.lab.bench.quality.simulator import run_simulator_trials
from cellcascade.lab.bench.quality.traces import FOLD_COUNT, Figures, pool_folds, run_fold


def run_quality_benchmark(
    traces_directory: Path | None, seed_count: int, process_count: int, report_progress: Callable[[str], None]
) -> dict[str, Any]:
    """Return the mean figures on the simulator and on the traces, and those of each seed."""
    traces = [] if traces_directory is None else [read_trace(path) for path in list_trace_paths(traces_directory)]
    if traces_directory is not None and (day_count := len({trace.day for trace in traces})) < FOLD_COUNT:
        raise InputError(f"{traces_directory} has traces of {day_count} recording days; expected at least {FOLD_COUNT}")
    trials: list[dict[str, Figures]] = []
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("fork")) as executor:
        futures = [
            (
                executor.submit(run_simulator_trials, seed),
                [executor.submit(run_fold, traces, index, seed) for index in range(FOLD_COUNT) if traces],
            )
            for seed in range(seed_count)
        ]
        for simulator_future, fold_futures in futures:
            report_progress(f"seed {len(trials) + 1} of {seed_count}")
            trials.append({"simulator": simulator_future.result()})
            if traces:
                trials[-1]["traces"] = pool_folds([future.result() for future in fold_futures])
    means = {
        workload: {
            case: {key: round(fmean(trial[workload][case][key] for trial in trials), 4) for key in figures}
            for case, figures in cases.items()
        }
        for workload, cases in trials[0].items()
    }
    shares = {
        f"{workload}_hub_advantage_share": compute_advantage_share([trial[workload]["costs"] for trial in trials])
        for workload in means
    }
    return {"traces_hub_advantage_share": None, **shares, **means, "seeds": trials}
