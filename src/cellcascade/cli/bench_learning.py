"""The `bench sync`, `bench quality` and `bench merge` commands."""

import itertools
import sys
from pathlib import Path
from typing import Annotated

import typer

from cellcascade.cli.options import JsonOption, print_result
from cellcascade.cli.tables import format_fields, format_table

_SYNC_COLUMNS = ("patch_ratio", "gain_retained_1", "gain_retained_4", "gain_retained_12", "log_loss_gain_retained_12")
_MERGE_COLUMNS = ("seconds", "peak_resident_mb", "delta_bytes")

TracesOption = Annotated[Path | None, typer.Option(help="Also measure on this directory of G-NetTrack traces.")]
SeedsOption = Annotated[int, typer.Option(min=1, max=100, help="Trials to average.")]


def run_sync_bench(
    traces: TracesOption = None,
    towers: Annotated[int, typer.Option(min=1, max=300)] = 16,
    seeds: SeedsOption = 3,
    as_json: JsonOption = False,
) -> None:
    """Compare the size and the retained accuracy gain of the delta codec and its alternatives."""
    from cellcascade.lab.bench.sync import run_sync_benchmark

    result = run_sync_benchmark(traces, towers, seeds, _report_progress)
    rows = [
        {"workload": workload, "codec": codec} | {column: figures[column] for column in _SYNC_COLUMNS}
        for workload in ("simulator", "traces")
        for codec, figures in result.get(workload, {}).items()
    ]
    print_result(as_json, result, format_table(rows))


def run_quality_bench(
    traces: TracesOption = None,
    seeds: SeedsOption = 3,
    processes: Annotated[int, typer.Option(min=1, max=64, help="Trials that run at once.")] = 4,
    as_json: JsonOption = False,
) -> None:
    """Measure the quality of decisions: of the first models, and through drift, faulty towers and a rollback."""
    from cellcascade.lab.bench.quality.run import run_quality_benchmark

    result = run_quality_benchmark(traces, seeds, processes, _report_progress)
    tables = []
    for workload, is_learning_run in itertools.product(("traces", "simulator"), (False, True)):
        cases = {
            case: figures
            for case, figures in result.get(workload, {}).items()
            if ("tower_log_loss" in figures) == is_learning_run
        }
        keys = dict.fromkeys(key for figures in cases.values() for key in figures)
        if rows := [{workload: key} | {case: figures.get(key) for case, figures in cases.items()} for key in keys]:
            tables.append(format_table(rows))
    tables.append(format_fields({key: value for key, value in result.items() if key.endswith("_advantage_share")}))
    print_result(as_json, result, "\n\n".join(tables))


def run_merge_bench(
    deltas: Annotated[int, typer.Option(min=1, max=1000)] = 150,
    parameters: Annotated[int, typer.Option(min=1000, max=10**8)] = 10_000_000,
    repeats: Annotated[int, typer.Option(min=1, max=100)] = 3,
    flower_python: Annotated[
        Path | None, typer.Option(exists=True, help="A Python with `flwr` installed. Flower needs 6.5 GB at full size.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Measure a hub's merge of compressed deltas, optionally beside Flower's merge of uncompressed ones."""
    from cellcascade.lab.bench.merge import run_merge_benchmark

    result = run_merge_benchmark(deltas, parameters, repeats, flower_python, _report_progress)
    rows = [
        {"system": system} | {column: figures[column] for column in _MERGE_COLUMNS}
        for system, figures in (("cellcascade", result), ("Flower", result["flower"]))
        if figures
    ]
    print_result(as_json, result, format_table(rows))


def _report_progress(message: str) -> None:
    print(message, file=sys.stderr)
