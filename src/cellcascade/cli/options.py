"""The options and the core connection that operator commands share."""

import asyncio
import re
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import msgspec
import typer

from cellcascade.admin import CREDENTIALS_DIRECTORY, DEFAULT_OPERATOR_ID
from cellcascade.config.fleet import Fleet, load_fleet_without_towers
from cellcascade.link.identity.credentials import Credentials, load_credentials
from cellcascade.link.identity.keyring import get_deployment_id
from cellcascade.link.rpc import UnreachableError

if TYPE_CHECKING:
    from cellcascade.admin.core_client import CoreClient

DEFAULT_FLEET_PATH = Path("fleet.toml")
_TLS_REFUSAL = re.compile("CERTIFICATE_VERIFY_FAILED|UNKNOWN_CA|Connection reset by peer|Server disconnected")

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


@contextmanager
def open_operator_credentials(fleet: Fleet, fleet_path: Path, directory: Path | None) -> Iterator[Credentials]:
    """Name the credentials in an error of TLS, because an operator's copy of `fleet` may lack a retirement too."""
    credentials = _load_operator_credentials(fleet_path, directory)
    credentials.check_certificate(fleet)
    try:
        yield credentials
    except UnreachableError as error:
        if not _TLS_REFUSAL.search(str(error)):
            raise
        raise UnreachableError(
            f"{error}. A core node also does this if the credentials in {credentials.directory} predate "
            "`fleet rotate ca` or belong to another deployment; if so, get them again. If the node itself was restored "
            "from before that rotation, copy credentials/ID from the deployment directory to it, ca.pem included"
        ) from error


def read_deployment_id(fleet_path: Path, credentials_directory: Path | None) -> str:
    return get_deployment_id(_load_operator_credentials(fleet_path, credentials_directory).keyring.verify_keys)


def _load_operator_credentials(fleet_path: Path, directory: Path | None) -> Credentials:
    return load_credentials(directory or fleet_path.parent / CREDENTIALS_DIRECTORY / DEFAULT_OPERATOR_ID)


def call_core(
    fleet_path: Path, credentials_directory: Path | None, operation: "Callable[[CoreClient], Awaitable[ResultT]]"
) -> ResultT:
    from cellcascade.admin.core_client import connect_core

    fleet = load_fleet_without_towers(fleet_path)

    async def run_operation(credentials: Credentials) -> ResultT:
        async with connect_core(fleet, credentials, directory=fleet_path.parent) as client:
            return await operation(client)

    with open_operator_credentials(fleet, fleet_path, credentials_directory) as credentials:
        return asyncio.run(run_operation(credentials))


@contextmanager
def report_run_error() -> Iterator[None]:
    from cellcascade.lab.cluster.errors import RunError

    try:
        yield
    except RunError as error:
        typer.echo(f"error: {error}", err=True)
        raise typer.Exit(1) from None
