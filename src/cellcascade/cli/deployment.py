"""The `init` command and the `fleet` commands, which change a deployment directory."""

import contextlib
import shlex
import sys
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console

from cellcascade.admin import AUTHORITY_DIRECTORY
from cellcascade.admin.authority import DEFAULT_VALIDITY_DAYS
from cellcascade.admin.deployment import (
    FLEET_FILE,
    Deployment,
    create_deployment,
    migrate_fleet_file,
    open_deployment,
)
from cellcascade.admin.inventory import (
    DEFAULT_WATERMARK_DIRECTORY,
    EXAMPLE_INVENTORY_PATH,
    read_inventory,
    read_tower_inventory,
)
from cellcascade.admin.push_state import is_push_unfinished
from cellcascade.admin.systemd import ARCHIVE_DIRECTORY
from cellcascade.admin.tower_changes import compare_inventory, describe_changes, plan_hub_move
from cellcascade.admin.validation import check_fleet
from cellcascade.cli.options import DEFAULT_FLEET_PATH, CredentialsOption, FleetOption, JsonOption, print_result
from cellcascade.cli.push import TargetsOption, pull_fleet, push_fleet, retire_hub, retire_keys, rotate_key, run_push
from cellcascade.cli.tables import format_table
from cellcascade.config.fleet import load_fleet
from cellcascade.errors import InputError
from cellcascade.link.rpc import OperatorRole

LOCAL_INSTRUCTIONS = """\
Start the fleet on this machine, and publish a first model pair:

  cd {directory}
  cellcascade core --id core-1 --fleet fleet.toml --credentials credentials \\
    --data data --run-directory run --archive archive 2>>log.jsonl &
  for node in hub:hub-1-a hub:hub-1-b hub:hub-1-c tower:tower-1 tower:tower-2; do
    cellcascade ${{node%:*}} --id ${{node#*:}} --fleet fleet.toml --credentials credentials \\
      --data data --run-directory run 2>>log.jsonl &
  done
  cellcascade train --simulated --output models
  cellcascade publish --tower models/tower.safetensors --hub models/hub.safetensors
  cellcascade status

The dashboard is at http://127.0.0.1:9500, and the inference API of tower-1 at http://127.0.0.1:8000/v2."""

SITE_INSTRUCTIONS = """\
Enter your model sizes under [capacity] in fleet.toml. Then check the links, and update each hub's part of the file:

  cd {directory}
  cellcascade plan
  cellcascade fleet split

On each machine, install the package in /opt/cellcascade and create the user cellcascade. Copy fleet.toml (for a core
node) or hubs/HUB.toml to /etc/cellcascade/fleet.toml, credentials/ID to /etc/cellcascade/credentials/ID (owned by that
user), and the files in systemd/ to /etc/systemd/system. Then run:

  systemctl enable --now cellcascade-ROLE@ID

Core nodes and hub machines keep a watermark in their watermark_directory, by default {watermark_directory}. Exclude
it from backups, and empty it before you start a machine that was restored from an image. A tower without a
watermark_directory on a file system of its own answers nothing after a reboot until it reaches the core through a hub,
or both its home hub and its standby.

Each core site archives every generation in {archive_directory}. Give that directory its own volume.

Keep authority/ private, and back it up. docs/deployment.md has the details."""

fleet_app = typer.Typer(help="Change the fleet's members and credentials, with no restart.", no_args_is_help=True)
fleet_app.command("push")(push_fleet)
fleet_app.command("pull")(pull_fleet)
fleet_app.command("rotate")(rotate_key)
fleet_app.command()(retire_keys)
fleet_app.command()(retire_hub)

HubOption = Annotated[str, typer.Option(help="ID of the tower's hub.")]
PushOption = Annotated[bool, typer.Option("--push", help="Also send the change to the nodes, as `fleet push` does.")]


def initialize_deployment(
    inventory_path: Annotated[
        Path | None,
        typer.Argument(
            metavar="[INVENTORY.csv]",
            help="Columns: id, role (tower, hub, core or witness), hub, host.",
            show_default="a small fleet on this machine",
        ),
    ] = None,
    output: Annotated[Path, typer.Option(help="Directory to create.")] = Path("deployment"),
    as_json: JsonOption = False,
) -> None:
    """Turn a site inventory into a fleet file, a certificate authority, credentials and systemd units."""
    inventory = read_inventory(inventory_path or EXAMPLE_INVENTORY_PATH)
    _report_columns(inventory.label_names, inventory.ignored_columns)
    fleet = inventory.fleet
    with Console(stderr=True).status("Issuing credentials"):
        create_deployment(output, fleet)
    counts = {"towers": len(fleet.towers), "hubs": len(fleet.hubs), "cores": len(fleet.cores)}
    instructions = SITE_INSTRUCTIONS if inventory_path else LOCAL_INSTRUCTIONS
    summary = f"Wrote {output} ({', '.join(f'{name}: {count:,}' for name, count in counts.items())})."
    instructions = instructions.format(
        directory=shlex.quote(str(output)),
        watermark_directory=DEFAULT_WATERMARK_DIRECTORY,
        archive_directory=ARCHIVE_DIRECTORY,
    )
    text = f"{summary}\n\n{instructions}"
    print_result(as_json, {"fleet": str(output / FLEET_FILE), **counts}, text)


def _report_columns(label_names: Sequence[str], ignored_names: Sequence[str]) -> None:
    """A misspelled setting becomes a label, so both kinds are named."""
    if label_names:
        print(f"note: the columns {', '.join(label_names)} are not settings, and become tower labels", file=sys.stderr)
    _warn_about_ignored("the columns", ignored_names)


def _warn_about_ignored(subject: str, names: Sequence[str]) -> None:
    if names:
        print(f"warning: ignored {subject} {', '.join(names)}", file=sys.stderr)


@fleet_app.command("apply")
def apply_inventory(
    inventory_path: Annotated[
        Path, typer.Argument(metavar="INVENTORY.csv", help="Every tower, as for `init`. Columns: at least id and hub.")
    ],
    is_confirmed: Annotated[bool, typer.Option("--yes", "-y", help="Do not ask for confirmation.")] = False,
    is_dry_run: Annotated[bool, typer.Option("--dry-run", help="Only show the changes.")] = False,
    push: PushOption = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Add, move, change and remove towers so that they match an inventory. Show the changes first."""
    inventory = read_tower_inventory(inventory_path)
    _report_columns(inventory.label_names, inventory.ignored_columns)
    with open_deployment(fleet) as deployment:
        previous = deployment.fleet
        changes = compare_inventory(previous, inventory)
        if changes and (is_dry_run or not is_confirmed):
            deployment.check_tower_changes(changes)
    hosts = {key: node.host for key, node in (previous.machines_by_id | previous.cores_by_id).items()}
    differing_ids = [node.id for node in inventory.other_nodes if hosts.get(node.id) != node.host]
    _warn_about_ignored("the new or changed hub machines and core nodes", differing_ids)
    rows = describe_changes(previous, changes)
    summary = ", ".join(f"{action} {count:,}" for action, count in Counter(row["action"] for row in rows).items())
    text = f"{format_table(rows)}\n\nTowers: {summary}." if rows else "The towers match the inventory."
    if is_dry_run:
        print_result(as_json, {"towers": rows}, text)
        return
    print(text, file=sys.stderr if as_json else sys.stdout, flush=True)
    if changes and not is_confirmed:
        print("Apply these changes? [y/N] ", end="", file=sys.stderr, flush=True)
        if sys.stdin.readline().strip().lower() not in ("y", "yes"):
            raise InputError("nothing was changed; answer y, or pass --yes")
    with _change_deployment(fleet, as_json, push, credentials) as deployment:
        if compare_inventory(deployment.fleet, inventory) != changes:
            raise InputError(f"nothing was changed, because another command has edited {fleet}; run this one again")
        deployment.change_towers(changes)
        deployment.renew_credentials(deployment.list_uncertified_tower_ids())


@fleet_app.command()
def add_tower(
    tower_id: str,
    hub: HubOption,
    budget_mbps: Annotated[float | None, typer.Option(help="Link budget, if it is not the fleet's.")] = None,
    round_trip_ms: Annotated[float | None, typer.Option(help="Round trip to the hub.")] = None,
    http_port: Annotated[int | None, typer.Option(help="Port of the inference API.")] = None,
    push: PushOption = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Add a tower and issue its credentials."""
    with _change_deployment(fleet, as_json, push, credentials) as deployment:
        may_exist = push and is_push_unfinished(deployment, tower_id)
        deployment.add_tower(
            tower_id, hub, may_exist, budget_mbps=budget_mbps, round_trip_ms=round_trip_ms, http_port=http_port
        )


@fleet_app.command()
def remove_tower(
    tower_id: str,
    push: PushOption = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Remove a tower and revoke its certificates."""
    with _change_deployment(fleet, as_json, push, credentials) as deployment:
        deployment.remove_tower(tower_id)


@fleet_app.command()
def rehome_tower(
    tower_id: str,
    hub: HubOption,
    push: PushOption = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Move a tower to another hub."""
    with _change_deployment(fleet, as_json, push, credentials) as deployment:
        deployment.rehome_tower(tower_id, hub)


@fleet_app.command()
def move_hub(
    hub_id: str,
    target_ids: TargetsOption = None,
    hosts: Annotated[
        list[str] | None,
        typer.Option("--host", help="Instead move the hub to a new site: once for each of its three new machines."),
    ] = None,
    push: PushOption = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Move all towers of a hub to other hubs, or with --host, the hub itself to new machines."""
    with _change_deployment(fleet, as_json, push, credentials) as deployment:
        if not hosts:
            deployment.change_towers(plan_hub_move(deployment.fleet, hub_id, target_ids or ()))
        elif (hub := deployment.fleet.hubs_by_id.get(hub_id)) is None:
            raise InputError(f"{fleet} has no hub {hub_id!r}")
        elif target_ids or len(hosts) != len(hub.machines):
            raise InputError(f"give --host {len(hub.machines)} times, once for each machine, and no --to")
        else:
            deployment.replace_machines({machine.id: host for machine, host in zip(hub.machines, hosts, strict=True)})


@fleet_app.command()
def replace_machine(
    machine_id: str,
    host: Annotated[str, typer.Option(help="Address of the new machine.")],
    push: PushOption = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Give a hub machine's ID to a new machine, and revoke the old machine's certificates."""
    with _change_deployment(fleet, as_json, push, credentials) as deployment:
        deployment.replace_machine(machine_id, host)


@fleet_app.command()
def add_operator(
    operator_id: str,
    role: Annotated[
        OperatorRole, typer.Option(help="A viewer only reads, and a publisher also controls the releases.")
    ] = OperatorRole.ADMINISTRATOR,
    push: PushOption = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Issue credentials to another operator."""
    with _change_deployment(fleet, as_json, push, credentials) as deployment:
        deployment.add_operator(operator_id, push and is_push_unfinished(deployment, operator_id), role)


@fleet_app.command("revoke")
def revoke_credentials(
    node_or_operator_id: str,
    push: PushOption = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Revoke every certificate of a node or an operator."""
    with _change_deployment(fleet, as_json, push, credentials) as deployment:
        deployment.revoke_credentials(node_or_operator_id)


@fleet_app.command("renew")
def renew_credentials(
    ids: Annotated[
        list[str] | None, typer.Argument(help="Nodes or operators.", show_default="all that expire soon")
    ] = None,
    within_days: Annotated[int, typer.Option(min=0, max=36500, help="Without IDs, renew what expires this soon.")] = 90,
    validity_days: Annotated[
        int, typer.Option(min=1, max=3650, help="Lifetime of a new certificate.")
    ] = DEFAULT_VALIDITY_DAYS,
    new_key: Annotated[
        bool, typer.Option("--new-key", help="Also replace the private key, which you must then copy.")
    ] = False,
    push: PushOption = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Issue new certificates. The previous ones stay valid until they expire or are revoked."""
    with _change_deployment(fleet, as_json, push, credentials) as deployment:
        deployment.renew_credentials(ids or deployment.find_expiring_ids(within_days), validity_days, new_key)


@fleet_app.command("split")
def split_fleet(fleet: FleetOption = DEFAULT_FLEET_PATH, as_json: JsonOption = False) -> None:
    """Check the fleet file after a manual edit, and update each hub's part of it."""
    with _change_deployment(fleet, as_json) as deployment:
        deployment.check_fleet_file()
        deployment.split_fleet()


@fleet_app.command("migrate")
def migrate_fleet(fleet: FleetOption = DEFAULT_FLEET_PATH, as_json: JsonOption = False) -> None:
    """Remove the settings that this release no longer has, and update the generated files."""
    changes = migrate_fleet_file(fleet)
    migrated = load_fleet(fleet)
    try:
        check_fleet(migrated, migrated.cores_by_id)
    except InputError as error:
        raise InputError(
            f"the daemons of this release would refuse {fleet}: {error}. Correct it, and migrate it again"
        ) from error
    if (fleet.parent / AUTHORITY_DIRECTORY).is_dir():
        with open_deployment(fleet) as deployment:
            deployment.split_fleet()
            deployment.update_units()
            deployment.update_alert_rules()
            deployment.update_shared_keys()
        changes += [f"Updated {path}." for path in deployment.changed_paths]
    print_result(as_json, {"changes": changes}, "\n".join(changes) or f"{fleet} has no obsolete setting.")


@contextlib.contextmanager
def _change_deployment(
    fleet_path: Path, as_json: bool, push: bool = False, credentials_path: Path | None = None
) -> Iterator[Deployment]:
    with open_deployment(fleet_path) as deployment:
        with Console(stderr=True).status("Updating the deployment"):
            yield deployment
        if push:
            run_push(deployment, credentials_path, as_json)
            return
    paths = [str(path) for path in deployment.changed_paths]
    lines = ["Run `cellcascade fleet push` to send the change to the nodes." if paths else "No file changed."]
    if deployment.new_key_paths:
        lines += ["Copy these new private keys to their holders:", *(f"  {path}" for path in deployment.new_key_paths)]
    print_result(as_json, {"changed": paths}, "\n".join(lines))
