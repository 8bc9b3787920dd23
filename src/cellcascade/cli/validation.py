"""The `validation` commands, which manage the core's trusted validation set."""

from pathlib import Path
from typing import Annotated

import typer

from cellcascade.cli.options import (
    DEFAULT_FLEET_PATH,
    CredentialsOption,
    FleetOption,
    JsonOption,
    call_core,
    print_result,
)

validation_app = typer.Typer(help="Manage the labelled rows on which every release must pass.", no_args_is_help=True)


@validation_app.command("set")
def set_validation_rows(
    rows_path: Annotated[Path, typer.Argument(metavar="ROWS", help="Labelled rows, as for `train --rows`.")],
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Give the core verified rows. It then releases only generations that pass on them."""
    from cellcascade.model.format.rows import encode_rows
    from cellcascade.model.format.rows_csv import read_rows_csv

    schema = call_core(fleet, credentials, lambda client: client.fetch_schema())
    rows = read_rows_csv(rows_path, schema)
    call_core(fleet, credentials, lambda client: client.set_validation_rows(encode_rows(rows, schema)))
    print_result(as_json, {"row_count": len(rows)}, f"Every release is now validated on {len(rows):,} rows.")


@validation_app.command("show")
def show_validation_rows(
    fleet: FleetOption = DEFAULT_FLEET_PATH, credentials: CredentialsOption = None, as_json: JsonOption = False
) -> None:
    """Show whether the core has a validation set."""
    ref = call_core(fleet, credentials, lambda client: client.get_current_status()).validation_rows
    text = f"The validation set has {ref.size_bytes:,} bytes and SHA-256 {ref.sha256}." if ref else "No validation set."
    print_result(as_json, {"sha256": ref and ref.sha256, "size_bytes": ref and ref.size_bytes}, text)


@validation_app.command("clear")
def clear_validation_rows(
    fleet: FleetOption = DEFAULT_FLEET_PATH, credentials: CredentialsOption = None, as_json: JsonOption = False
) -> None:
    """Remove the validation set. Releases are still validated on the towers' samples."""
    call_core(fleet, credentials, lambda client: client.set_validation_rows(None))
    print_result(as_json, {"row_count": 0}, "The validation set is removed.")
