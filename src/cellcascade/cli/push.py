"""The `fleet` commands that send settings and keys down the tree."""

import asyncio
import dataclasses
import sys
import time
from collections.abc import Awaitable, Callable, Collection
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeElapsedColumn

from cellcascade.admin.authority import KeyKind
from cellcascade.admin.deployment import Deployment, open_deployment
from cellcascade.cli.options import (
    DEFAULT_FLEET_PATH,
    CredentialsOption,
    FleetOption,
    JsonOption,
    open_operator_credentials,
    print_result,
)
from cellcascade.config.fleet import Role

if TYPE_CHECKING:
    from cellcascade.admin.push import Push, PushResult

ROLE_LABELS = {Role.CORE: "core nodes", Role.HUB: "hub machines", Role.TOWER: "towers"}

ForceOption = Annotated[
    bool,
    typer.Option(
        "--force",
        help="Continue a key rotation or a move without the nodes that have not confirmed it. Revoke deleted towers.",
    ),
]
TargetsOption = Annotated[
    list[str] | None,
    typer.Option("--to", metavar="HUB", help="A new hub for the towers. Repeatable.", show_default="their standbys"),
]
RETIREMENT_PERIOD_COUNT = 4
"""`retire-hub` waits this many generation periods, but at least MIN_RETIREMENT_TIMEOUT_S, for the last fold."""
MIN_RETIREMENT_TIMEOUT_S = 120.0
RETIREMENT_RETRY_S = 5.0


def push_fleet(
    force: ForceOption = False,
    discard_hub: Annotated[
        list[str] | None, typer.Option(metavar="HUB", help="Remove this destroyed hub without its report.")
    ] = None,
    is_restore: Annotated[
        bool, typer.Option("--restore", help="Accept an earlier copy of the fleet file, and undo the later settings.")
    ] = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Send the fleet file, revocations and renewed certificates to all nodes. Revert settings that cut nodes off."""
    with open_deployment(fleet) as deployment:
        run_push(
            deployment, credentials, as_json, lambda push: push.push_settings(force, is_restore), discard_hub or ()
        )


def retire_hub(
    hub_id: str,
    target_ids: TargetsOption = None,
    is_destroyed: Annotated[
        bool, typer.Option("--destroyed", help="Do not wait for the hub. Its towers offer its unfolded deltas again.")
    ] = False,
    force: ForceOption = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Move a hub's towers, wait until its deltas are folded, and then remove the hub and revoke its machines."""
    from cellcascade.admin.push import HubInUseError

    def retire(push: "Push") -> Awaitable["PushResult"]:
        return push.retire_hub(hub_id, target_ids or (), is_destroyed, force)

    start_s, printed_text = time.monotonic(), ""
    while True:
        try:
            with open_deployment(fleet) as deployment:  # Other commands, such as `revoke`, run between the attempts.
                return run_push(deployment, credentials, as_json, retire)
        except HubInUseError as error:
            period_s = deployment.fleet.release.generation_period_s
            timeout_s = max(RETIREMENT_PERIOD_COUNT * period_s, MIN_RETIREMENT_TIMEOUT_S)
            if time.monotonic() > start_s + timeout_s:
                raise
            if printed_text != (printed_text := str(error)):
                print(f"Waiting for up to {timeout_s / 60:.0f} minutes: {error}", file=sys.stderr)
        time.sleep(RETIREMENT_RETRY_S)


def pull_fleet(
    fleet: FleetOption = DEFAULT_FLEET_PATH, credentials: CredentialsOption = None, as_json: JsonOption = False
) -> None:
    """Update an old copy of the deployment directory to the settings, certificates and keys that the fleet runs."""
    from cellcascade.admin.core_client import connect_core
    from cellcascade.admin.pull import PullResult, pull_settings
    from cellcascade.admin.push import format_list

    async def run_operation(deployment: Deployment) -> PullResult:
        with open_operator_credentials(deployment.fleet, fleet, credentials) as operator:
            async with connect_core(deployment.fleet, operator, directory=fleet.parent) as client:
                return await pull_settings(deployment, client.transport)

    with open_deployment(fleet) as deployment:
        result = asyncio.run(run_operation(deployment))
    lines = [f"The deployment directory has settings version {result.version}."]
    if result.previous_fleet_path:
        lines.append(f"{fleet} was replaced. Its comments and unpushed edits are in {result.previous_fleet_path}.")
    if result.revoked_ids:
        lines.append(f"Revoked here, and sent by the next push: {format_list(result.revoked_ids)}.")
    if result.superseded_ids:
        lines.append(f"These nodes have private keys that this directory lacks: {format_list(result.superseded_ids)}.")
    if result.is_rotating:
        lines.append("A key rotation is in progress. Run `cellcascade fleet push`, and later `fleet retire-keys`.")
    print_result(as_json, result, "\n".join(lines))


def rotate_key(
    kind: KeyKind,
    force: ForceOption = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Replace the certificate authority or the generation signing key. The old one stays valid until retire-keys."""
    with open_deployment(fleet) as deployment:
        deployment.add_key(kind)
        run_push(deployment, credentials, as_json, lambda push: push.push_settings(force))


def retire_keys(
    force: ForceOption = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """End a key rotation: nodes stop trusting the replaced certificate authority and signing key."""
    with open_deployment(fleet) as deployment:
        run_push(deployment, credentials, as_json, lambda push: push.retire_keys(force))


def run_push(
    deployment: Deployment,
    credentials_path: Path | None,
    as_json: bool,
    operation: Callable[["Push"], Awaitable["PushResult"]] = lambda push: push.push_settings(),
    discarded_hub_ids: Collection[str] = (),
) -> None:
    from cellcascade.admin.core_client import connect_core
    from cellcascade.admin.push import Push

    deployment.check_fleet_file()
    console = Console(stderr=True)
    columns = (TextColumn("{task.description}"), BarColumn(), MofNCompleteColumn(), TimeElapsedColumn())
    progress = Progress(*columns, console=console, transient=True, disable=not console.is_terminal)
    task_ids = {role: progress.add_task(label, total=None) for role, label in ROLE_LABELS.items()}
    printed_lines: set[str] = set()

    def show_progress(version: int, role: Role, count: int, total: int) -> None:
        description = f"Version {version}: {ROLE_LABELS[role]}"
        progress.update(task_ids[role], description=description, completed=count, total=total)
        if count and not console.is_terminal and (line := f"{description} {count}/{total}") not in printed_lines:
            printed_lines.add(line)
            console.print(line)

    async def run_operation() -> "PushResult":
        with open_operator_credentials(deployment.fleet, deployment.fleet_path, credentials_path) as credentials:
            credentials.check_unrevoked(deployment.fleet)
            async with connect_core(deployment.fleet, credentials, directory=deployment.fleet_path.parent) as client:
                return await operation(Push(deployment, client.transport, show_progress, discarded_hub_ids))

    with progress:
        result = asyncio.run(run_operation())
    paths = [str(path) for path in deployment.new_key_paths]
    print_result(as_json, dataclasses.asdict(result) | {"changed": paths}, _describe_result(deployment, result, paths))


def _describe_result(deployment: Deployment, result: "PushResult", paths: list[str]) -> str:
    from cellcascade.admin.push import format_list

    lines = [f"{result.confirmed_count:,} nodes run settings version {result.version}."]
    if result.restored_version is not None:
        lines.append(
            f"{deployment.fleet_path.name} was a copy from settings version {result.restored_version}, so this push "
            "has undone every later change of a setting."
        )
    if result.disconnected_ids:
        lines.append(f"Not connected, and updated when they return: {format_list(result.disconnected_ids)}.")
    if result.stranded_ids:
        lines.append(
            f"No remaining hub reaches {format_list(result.stranded_ids)}. Copy their new hubs' files to them."
        )
    if result.problems:
        lines.append(f"Problems: {format_list([f'{key} ({text})' for key, text in result.problems.items()])}.")
    if paths:
        lines.append(f"Private keys do not travel down the tree. Copy these to their holders: {format_list(paths)}.")
    if result.rotation_pending_ids:
        lines.append(f"The key rotation awaits {format_list(result.rotation_pending_ids)}. Push again later.")
    elif deployment.authority.has_overlapping_keys():
        lines.append(
            "All nodes use the new keys. Give operators their credentials again, then run `fleet retire-keys`."
        )
    return "\n".join(lines)
