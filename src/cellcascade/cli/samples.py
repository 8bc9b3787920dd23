"""The `samples` commands, which read the labelled rows that the core keeps."""

import shlex
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from cellcascade.cli.options import (
    DEFAULT_FLEET_PATH,
    CredentialsOption,
    FleetOption,
    JsonOption,
    call_core,
    print_result,
)
from cellcascade.errors import InputError

if TYPE_CHECKING:
    from cellcascade.admin.core_client import CoreClient
    from cellcascade.model.schema import Schema
    from cellcascade.model.spec import LabelledRows

samples_app = typer.Typer(help="Read the labelled rows that towers have sent to the core.", no_args_is_help=True)


@samples_app.command("export")
def export_samples(
    path: Annotated[Path, typer.Argument(metavar="FILE", help="The CSV file to write.")],
    overwrite: Annotated[bool, typer.Option("--overwrite", help="Replace the files of an earlier export.")] = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write the core's labelled rows, oldest first, for `train --rows`. Names go to FILE.schema.toml."""
    from cellcascade.link.identity.credentials import write_private_file
    from cellcascade.model.format.rows_csv import format_rows_csv
    from cellcascade.model.format.schema_file import format_training_schema
    from cellcascade.model.spec import DecisionType

    schema_path = Path(f"{path}.schema.toml")
    if not path.parent.is_dir():
        raise InputError(f"the directory {path.parent} does not exist")
    for item in (path, schema_path):
        if item.is_symlink() or (item.exists() and not item.is_file()):
            raise InputError(f"{item} is not a regular file; name a new file")
        if item.exists() and not overwrite:
            raise InputError(f"{item} already exists; name a new file, or pass --overwrite")
    rows, schema = call_core(fleet, credentials, fetch_labelled_rows)
    counts = {item.name: int((rows.decision_types == DecisionType[item.name.upper()]).sum()) for item in schema.outputs}
    schema_text = format_training_schema(schema, [name for name, count in counts.items() if count])
    for item, text in ((path, format_rows_csv(rows, schema)), (schema_path, schema_text)):
        try:
            write_private_file(item, text.encode())
        except OSError as error:
            raise InputError(f"cannot write {item}: {error.strerror}") from error
    command = ["cellcascade", "train", "--rows", str(path), "--schema", str(schema_path), "--output", "models"]
    print_result(
        as_json,
        {"rows": str(path), "schema": str(schema_path), "row_count": len(rows), "row_counts": counts},
        f"Wrote {len(rows):,} rows to {path}: {', '.join(f'{count:,} {name}' for name, count in counts.items())}.\n"
        f"Next: {shlex.join(command)}",
    )


async def fetch_labelled_rows(client: "CoreClient") -> "tuple[LabelledRows, Schema]":
    """Return the rows, oldest round first, and their schema. Until the next round, it may be that before an import."""
    from cellcascade.core.validation.recent_rows import decode_state
    from cellcascade.generation.operator_messages import MAX_LISTED_GENERATIONS

    state = decode_state(await client.fetch_samples())
    if not state.rounds:
        raise InputError(
            "the core has no labelled rows. They arrive with each learned generation, if clients report outcomes and "
            "learning.sample_rows is above 0; a rollback discards the newer ones"
        )
    retained = [info.manifest for info in await client.list_generations(MAX_LISTED_GENERATIONS) if info.retained]
    for manifest in (None, *{item.lineage: item for item in retained}.values()):  # None is the released generation.
        if (schema := await client.fetch_schema(manifest)) and (rows := state.read_rows_by_age(schema)):
            return rows, schema
    raise InputError("no retained generation has the schema of the core's rows; export after the next learned one")
