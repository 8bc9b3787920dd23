"""The `compare` command, and the table in which `generations` shows its comparisons too."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer

from cellcascade.cli.options import (
    DEFAULT_FLEET_PATH,
    CredentialsOption,
    FleetOption,
    JsonOption,
    call_core,
    print_result,
)
from cellcascade.cli.tables import format_table
from cellcascade.errors import InputError
from cellcascade.generation.comparison import COST, LOG_LOSS, Comparison

if TYPE_CHECKING:
    from cellcascade.admin.core_client import CoreClient


def compare_generations(
    reference: Annotated[int, typer.Argument(metavar="A", min=1, max=2**53, help="The generation to compare with.")],
    candidate: Annotated[int, typer.Argument(metavar="B", min=1, max=2**53, help="The generation to judge.")],
    model: Annotated[Literal["cascade", "tower", "hub"], typer.Option(help="Whose answers to score.")] = "cascade",
    rows_path: Annotated[
        Path | None, typer.Option("--rows", help="A CSV file, as for `train`.", show_default="the core's recent rows")
    ] = None,
    newest: Annotated[
        int | None, typer.Option(min=1, metavar="N", help="Use only the core's newest N rows.", show_default="all")
    ] = None,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Score two generations on the same labelled rows: cost, log loss, precision and recall, with 95% intervals."""
    if rows_path and newest:
        raise InputError("give either --rows or --newest")
    comparison = call_core(
        fleet, credentials, lambda client: fetch_comparison(client, reference, candidate, model, rows_path, newest)
    )
    fields = comparison.describe_fields()
    print_result(as_json, {"candidate": candidate, "model": model} | fields, _format_comparison(fields, candidate))


async def fetch_comparison(
    client: "CoreClient",
    reference: int,
    candidate: int,
    model: str = "cascade",
    rows_path: Path | None = None,
    row_limit: int | None = None,
) -> Comparison:
    """The models run in this process, so that a viewer puts no such load on the core."""
    from cellcascade.core.validation.comparison import compare_pairs, select_unseen_rows
    from cellcascade.core.validation.recent_rows import decode_state, weight_equally
    from cellcascade.model.format.rows import check_rows
    from cellcascade.model.format.rows_csv import RowsFile

    rows_file = RowsFile(rows_path) if rows_path else None
    manifests = [await client.fetch_manifest(number) for number in (reference, candidate)]
    state = decode_state(None if rows_file else await client.fetch_samples())
    if not (rows_file or state.rounds):
        raise InputError("the core has no labelled rows, which arrive with each learned generation; pass --rows FILE")
    old, new = [await client.fetch_pair(manifest) for manifest in manifests]
    if rows_file:
        rows, schema = weight_equally(rows_file.parse_rows(new.schema)), new.schema
        check_rows(rows.rows, new.hub.spec)
    else:
        rows, schema = select_unseen_rows(new, old, state, row_limit or 2**53)
    try:
        return Comparison(reference, compare_pairs(new, old, rows, schema, model))
    except InputError as error:
        raise InputError(f"generations {reference} and {candidate} cannot be compared: {error}") from error


def format_figure(figure: dict[str, Any], key: str, has_interval: bool = True) -> str | None:
    """`figure` is a result of `Figure.describe_fields`, and `key` names one of its estimates."""
    if (estimate := figure[key]) is None:
        return None
    spec = ("+" if key == "difference" else "") + (".4f" if figure["name"] in (COST, LOG_LOSS) else ".1%")
    mean, low, high = (format(value, spec) for value in (estimate["mean"], *estimate["interval"]))
    return f"{mean} ({low} to {high})" if has_interval else mean


def _format_comparison(fields: dict[str, Any], candidate: int) -> str:
    reference, sections = fields["reference"], []
    for item in fields["types"]:
        title = "{decision_type}: {row_count:,} rows; {changed_share:.1%} of the actions differ".format_map(item)
        if not item["has_equal_costs"]:
            title += f"; the action costs differ too, and those of generation {candidate} apply to both"
        lines = [
            {
                "figure": figure["name"],
                f"A: generation {reference}": format_figure(figure, "reference"),
                f"B: generation {candidate}": format_figure(figure, "candidate"),
                "B - A": format_figure(figure, "difference"),
                "B is": figure["verdict"],
            }
            for figure in item["figures"]
        ]
        sections.append(f"{title}\n{format_table(lines)}")
    return "\n\n".join([*sections, "The ranges are 95% confidence intervals. `unclear`: that of B - A includes 0."])
