"""The `lab simulate` command."""

import os
from collections import Counter
from typing import Annotated, Any

import msgspec
import typer


def simulate(
    seeds: Annotated[int, typer.Option(min=1, max=1_000_000, help="Number of consecutive seeds.")] = 1,
    seed: Annotated[int, typer.Option(min=0, help="The first seed.")] = 0,
    jobs: Annotated[int | None, typer.Option(min=1, max=1024, help="Processes. The default is one per core.")] = None,
    rollouts: Annotated[bool, typer.Option("--rollouts", help="Also hold, promote and shadow imports.")] = False,
    trace: Annotated[bool, typer.Option("--trace", help="Print every log event to standard error.")] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print the summary as one JSON object.")] = False,
) -> None:
    """Run the protocol under seeded faults on a virtual clock, network and disk. Exit 1 on any violation."""
    import multiprocessing
    from concurrent.futures import ProcessPoolExecutor
    from functools import partial

    from rich.console import Console
    from rich.progress import track

    from cellcascade.lab.simulation.run import simulate_seed

    totals: Counter[str] = Counter()
    failed_seeds, max_convergence_s = [], 0.0
    console = Console(stderr=True, markup=False, highlight=False, soft_wrap=True)
    process_count = 1 if trace else min(seeds, jobs or len(os.sched_getaffinity(0)))
    pool = ProcessPoolExecutor(process_count, multiprocessing.get_context("fork"))
    try:
        run_seed = partial(simulate_seed, log_sink=_print_event if trace else None, has_rollouts=rollouts)
        results = pool.map(run_seed, range(seed, seed + seeds))
        for result in track(results, "Simulating", seeds, console=console, transient=True, disable=trace):
            totals.update(result.counts)
            max_convergence_s = max(max_convergence_s, result.convergence_s)
            if not result.has_passed:
                failed_seeds.append(result.seed)
                options = f"--seed {result.seed} --trace{' --rollouts' if rollouts else ''}"
                console.print(f"Seed {result.seed} failed. Replay: cellcascade lab simulate {options}")
                for promise, examples in result.violations.examples.items():
                    console.print(f"  {promise}: {examples[0]}")
                if result.error:
                    console.print(result.error)
    finally:
        pool.shutdown(cancel_futures=True)
    summary = {
        "seeds": seeds,
        **totals,
        "max_convergence_seconds": round(max_convergence_s),
        "failed_seeds": failed_seeds,
    }
    if as_json:
        typer.echo(msgspec.json.encode(summary))
    else:
        typer.echo("\n".join(f"{name:<24} {value}" for name, value in summary.items()))
    if failed_seeds:
        raise typer.Exit(1)


def _print_event(event: dict[str, Any]) -> None:
    typer.echo(msgspec.json.encode(event, enc_hook=str), err=True)
