"""The options and the core connection that operator commands share."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import msgspec
import typer

from cellcascade.admin import CREDENTIALS_DIRECTORY, DEFAULT_OPERATOR_ID
from cellcascade.link.identity.credentials import Credentials, load_credentials

if TYPE_CHECKING:
    from cellcascade.admin.core_client import CoreClient

DEFAULT_FLEET_PATH = Path("fleet.toml")

FleetOption = Annotated[Path, typer.Option("--fleet", envvar="CELLCASCADE_FLEET", help="The fleet file.")]
CredentialsOption = Annotated[
    Path | None,
    typer.Option(
        "--credentials",
        envvar="CELLCASCADE_CREDENTIALS",
        help="An operator's credential directory.",
        show_default="credentials/operator beside the fleet file",
    ),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON value.")]

ResultT = TypeVar("ResultT")


def print_json(value: object) -> None:
    print(msgspec.json.format(msgspec.json.encode(value)).decode())


def print_result(as_json: bool, value: object, text: str) -> None:
    if as_json:
        print_json(value)
    else:
        print(text)


def load_operator_credentials(fleet_path: Path, directory: Path | None) -> Credentials:
    return load_credentials(directory or fleet_path.parent / CREDENTIALS_DIRECTORY / DEFAULT_OPERATOR_ID)


def call_core(
    fleet_path: Path, credentials_directory: Path | None, operation: "Callable[[CoreClient], Awaitable[ResultT]]"
) -> ResultT:
    from cellcascade.admin.core_client import connect_core
    from cellcascade.config.fleet import load_fleet_without_towers

    fleet = load_fleet_without_towers(fleet_path)
    credentials = load_operator_credentials(fleet_path, credentials_directory)

    async def run_operation() -> ResultT:
        async with connect_core(fleet, credentials) as client:
            return await operation(client)

    return asyncio.run(run_operation())


@contextmanager
def report_run_error() -> Iterator[None]:
    from cellcascade.lab.cluster.errors import RunError

    try:
        yield
    except RunError as error:
        typer.echo(f"error: {error}", err=True)
        raise typer.Exit(1) from None
