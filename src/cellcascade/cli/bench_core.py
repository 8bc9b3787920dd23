"""The `bench core` command."""

from typing import Annotated

import msgspec
import typer

from cellcascade.cli.options import JsonOption, print_result
from cellcascade.cli.tables import format_fields, format_table


def run_core_benchmark(
    hubs: Annotated[int, typer.Option(min=1, max=500, help="Hubs that each submit one batch.")] = 60,
    towers_per_hub: Annotated[int, typer.Option(min=1, max=2000, help="Deltas in each batch.")] = 150,
    hidden_width: Annotated[int, typer.Option(min=1, max=4096, help="The default gives 10M parameters.")] = 3152,
    rounds: Annotated[int, typer.Option(min=1, max=20, help="Generations to commit.")] = 3,
    as_json: JsonOption = False,
) -> None:
    """Measure the commit time and memory of the etcd core. At full size, it needs 45 MB of temporary disk per hub."""
    from cellcascade.lab.bench.core import measure_core

    result = measure_core(hubs, towers_per_hub, hidden_width, rounds, lambda text: typer.echo(text, err=True))
    fields = msgspec.to_builtins(result)
    table = format_table(fields.pop("rounds"))
    print_result(as_json, result, f"{table}\n\n{format_fields(fields)}")
