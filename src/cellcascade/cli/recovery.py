"""The commands that protect the core against the loss of its disks: `backup`, `restore` and `exclude`."""

import asyncio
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
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion, RecoveryStatus
from cellcascade.storage.file_disk import FileDisk

if TYPE_CHECKING:
    from cellcascade.admin.core_client import CoreClient

RECOVERY_POLL_INTERVAL_S = 0.5
RECOVERY_POLL_COUNT = 60


def back_up_core(
    directory: Annotated[Path, typer.Argument(file_okay=False, help="A new directory, or an interrupted backup.")],
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Copy the running core's state, retained generations and archived branches to a directory."""
    from cellcascade.admin.backup import list_missing_content, lock_backup_directory, write_backup

    with lock_backup_directory(directory) as disk:
        index = call_core(fleet, credentials, lambda client: write_backup(client, disk))
    refs = {*index.blobs, *(ref for branch in index.branches.values() for ref in branch.blobs)}
    size_bytes, archived = sum(ref.size_bytes for ref in refs), sorted(index.branches)
    text = f"Wrote generations {_format_list(index.generations)} to {directory} ({size_bytes / 1e6:,.1f} MB)."
    text += f"\nIt also has the archived branches {_format_list(archived)}." if archived else ""
    missing = list_missing_content(index)
    result = {"generations": index.generations, "archived": archived, "size_bytes": size_bytes, "missing": missing}
    print_result(as_json, result, text)
    if missing:
        raise InputError(
            f"the backup is incomplete, because the core lacks {_format_list(missing)}. The rest is restorable. "
            "Start any node that is down, repeat the backup once `cellcascade status` lists no problem, and keep your "
            "earlier backups; `cellcascade restore` returns what they hold to the core"
        )


def restore_core(
    directory: Annotated[Path, typer.Argument(exists=True, file_okay=False, help="A directory that `backup` wrote.")],
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Load a backup into the running core. A newer generation stays released."""
    from cellcascade.admin.backup import restore_backup

    omitted: dict[int, str] = {}

    def report_wait(suspension: str) -> None:
        typer.echo(f"The restore continues after the core's recovery: {suspension}", err=True)

    async def restore_generations(client: "CoreClient") -> tuple[list[int], int | None]:
        generations = await restore_backup(client, FileDisk(directory, is_read_only=True), report_wait, omitted.update)
        release = (await client.get_current_status()).release
        return generations, release.released if release else None

    generations, released = call_core(fleet, credentials, restore_generations)
    text = (
        f"The core retains generations {_format_list(generations)} of the backup. Generation {released} is released.\n"
        "To release one of them, run `cellcascade rollback --to N`."
        if generations
        else f"Generation {released} is released."
    )
    text += "".join(f"\nGeneration {number} was left out: {reason}." for number, reason in omitted.items())
    print_result(as_json, {"generations": generations, "released": released, "omitted": omitted}, text)
    if not generations:
        raise InputError(
            f"the core has left out all generations of the backup ({_format_list(list(omitted))}). "
            "It has repeated the backup's newer commands, if any"
        )


def exclude_hubs(
    hubs: Annotated[list[str], typer.Argument(help="The hubs that `status` names as awaited.")],
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Let a core that has no quorum of hubs continue without these. It reads their records when they return."""
    status = call_core(fleet, credentials, lambda client: recover_without_hubs(client, hubs))
    if status.awaited_hub_ids:
        text = f"The core still waits for {_format_list(status.awaited_hub_ids)}."
    elif status.is_recovering:
        text = "The core is still reading a generation back from the other hubs; see `cellcascade status`."
    else:
        text = (
            f"The core has recovered without {_format_list(hubs)}. Commands and generations that only those hubs "
            "store are missing until they return, and the other hubs hold their older deltas until then."
        )
    print_result(as_json, {"is_recovering": status.is_recovering, "awaited_hub_ids": status.awaited_hub_ids}, text)


async def recover_without_hubs(client: "CoreClient", hub_ids: list[str]) -> RecoveryStatus:
    """Only a new epoch proves a recovery. Until then, repeat the exclusion, which a leader holds only in memory."""
    first = status = await client.call_leader(EXCLUDE_HUBS, Exclusion(hub_ids))
    for _ in range(RECOVERY_POLL_COUNT):
        if status.awaited_hub_ids or not status.is_recovering:
            break
        await asyncio.sleep(RECOVERY_POLL_INTERVAL_S)
        status = await client.call_leader(EXCLUDE_HUBS, Exclusion([]))
        if status.epoch == first.epoch and (status.awaited_hub_ids or not status.is_recovering):
            status = await client.call_leader(EXCLUDE_HUBS, Exclusion(hub_ids))
    has_new_epoch = first.is_recovering and (status.epoch is None or status.epoch != first.epoch)
    if not (status.is_recovering or has_new_epoch):
        raise InputError("the core is not waiting for any hub; nothing was excluded")
    return status


def _format_list(items: list[int] | list[str]) -> str:
    return ", ".join(map(str, items))
