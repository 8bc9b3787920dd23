"""The `bench` commands."""

from typing import Annotated, Literal

import msgspec
import typer

from cellcascade.cli.options import JsonOption, print_result, report_run_error
from cellcascade.cli.tables import format_fields, format_table

bench_app = typer.Typer(help="Measure the production code.", no_args_is_help=True)


@bench_app.callback()
def report_run_errors(context: typer.Context) -> None:
    context.with_resource(report_run_error())


@bench_app.command("hub")
def run_hub_benchmark(
    step_seconds: Annotated[float, typer.Option(min=0.5, max=30, help="Measured time at each request rate.")] = 3.0,
    model: Annotated[
        Literal["small", "dense-cpu", "dense-gpu"],
        typer.Option(help="The hub model: the default MLP, dense 100 MB in int8, or dense 2 GB on a GPU."),
    ] = "small",
    gpu_device: Annotated[str, typer.Option(help="The PyTorch device of dense-gpu.")] = "cuda",
    as_json: JsonOption = False,
) -> None:
    """Measure on-time escalations per hub CPU-second, beside mosec and gRPC if the `peers` extra is installed."""
    from cellcascade.lab.bench.hub.run import CASES, measure_hub

    result = measure_hub(CASES[model], step_seconds, gpu_device)
    ratios = {name: getattr(result, name) for name in ("peer_ratio_1_row", "peer_ratio_4_rows", "peak_rate_ratio")}
    groups = {"best": result.best, "at_peer_rate": result.at_peer_rate, "rollout": [result.rollout]}
    table = format_table([{"step": name} | msgspec.to_builtins(step) for name in groups for step in groups[name]])
    print_result(as_json, result, f"{table}\n\n{format_fields(ratios)}")


@bench_app.command("tower")
def run_tower_benchmark(as_json: JsonOption = False) -> None:
    """Measure a tower at 2,000 decisions/s, with a small model, with a dense 40 MB model, and through HTTP."""
    from cellcascade.lab.bench.tower import measure_tower

    result = measure_tower()
    small, full_size = msgspec.structs.asdict(result.small), msgspec.structs.asdict(result.full_size)
    rows = [{"figure": name, "small": small[name], "full_size": full_size[name]} for name in small]
    http = format_fields({"http_cpu_cores": result.http_cpu_cores} | msgspec.structs.asdict(result.http))
    print_result(as_json, result, f"{format_table(rows)}\n\n{http}")
