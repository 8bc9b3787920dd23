"""Copies the core's retained generations to a directory, and back."""

import asyncio
import contextlib
import fcntl
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import msgspec

from cellcascade.admin.core_client import CoreClient
from cellcascade.errors import InputError
from cellcascade.generation.manifest import Release
from cellcascade.generation.recovery_messages import (
    READ_BACKUP_INDEX,
    RESTORE_BACKUP,
    RESTORE_BRANCH,
    ArchivedBranch,
    BackupIndex,
)
from cellcascade.generation.transfer import BlobUnavailableError, PeerSource, download_blob
from cellcascade.generation.upload import compute_disk_timeout_s, upload_blob
from cellcascade.link.rpc import Empty, RejectedError, RetryLaterError, UnreachableError
from cellcascade.storage.blob_ref import BlobRef
from cellcascade.storage.blob_store import BlobStore, MissingBlobError, UnreadableBlobError
from cellcascade.storage.disk import Disk
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.record_file import read_record, write_record

INDEX_NAME = "backup-index"
"""Written last, so a directory with this file holds a finished backup."""
LOCK_NAME = "backup-lock"
"""Written first, so a directory without this file is not a backup, whatever names its files have."""
INDEX_TIMEOUT_S = 60.0
READ_BACK_POLL_INTERVAL_S = 0.5
READ_BACK_POLL_COUNT = 40
"""After a recovery that has nothing to download, the read-back ends with the hubs' next inventories."""


class _StateReferences(msgspec.Struct):
    """The fields of the core's state that name what a complete backup holds."""

    release: Release
    retained: tuple[int, ...]
    validation_rows: BlobRef | None = None


@contextlib.contextmanager
def lock_backup_directory(directory: Path) -> Iterator[Disk]:
    """Yield the disk of a new or interrupted backup, which no other process is writing, or raise InputError."""
    names = {path.name for path in directory.glob("*")}
    if names and LOCK_NAME not in names:
        raise InputError(f"{directory} already contains {min(names)}; name a new directory")
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)  # The samples hold clients' rows.
    with (directory / LOCK_NAME).open("ab") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise InputError(f"another `backup` is writing to {directory}; end it, or name a new directory") from error
        if (directory / INDEX_NAME).exists():
            raise InputError(f"{directory} already contains {INDEX_NAME}; name a new directory")
        yield FileDisk(directory)


async def write_backup(client: CoreClient, disk: Disk) -> BackupIndex:
    """Download one committed state with its verified blobs. This resumes an interrupted backup on `disk`."""
    blobs = BlobStore(disk)

    async def download_state(site_id: str) -> BackupIndex:
        index = await client.transport.call_method(site_id, READ_BACKUP_INDEX, Empty(), INDEX_TIMEOUT_S)
        try:
            for ref in index.blobs:
                await download_blob(blobs, PeerSource(client.transport, [site_id]), ref)
        except BlobUnavailableError as error:
            raise RetryLaterError(f"a commit replaced the state during the backup: {error}") from error
        return index

    for _ in range(READ_BACK_POLL_COUNT):  # This also finds the leader with a short timeout.
        if not ((release := (await client.get_current_status()).release) and release.read_back):
            break
        await asyncio.sleep(READ_BACK_POLL_INTERVAL_S)
    index = await client.run_on_leader(download_state)
    branches = {}
    for number in index.archived_tips:
        with contextlib.suppress(InputError):  # No archive has all its files. `list_missing_content` names it.
            branches[number] = await client.open_archives(number).download_branch(blobs)
    index = msgspec.structs.replace(index, branches=branches)
    blobs.collect_garbage([*index.blobs, *(ref for branch in branches.values() for ref in branch.blobs)])
    write_record(disk, INDEX_NAME, index)
    return index


def list_missing_content(index: BackupIndex) -> list[str]:
    """Name what the backup's state refers to, but the core had lost or had yet to read back."""
    state = msgspec.msgpack.decode(index.state, type=_StateReferences)
    numbers = {*state.retained, *state.release.pinned}.difference(index.generations, state.release.pending_folds)
    missing = [f"generation {number}" for number in sorted(numbers)]
    absent_tips = {*index.archived_tips, *index.absent_tips}.difference(index.branches)
    missing += [f"the archived generation {number}" for number in sorted(absent_tips)]
    missing += [f"the list of an archive ({problem})" for problem in index.unlisted_archives]
    if state.validation_rows is not None and state.validation_rows not in index.blobs:
        missing.append("the trusted validation rows")
    if read_back := state.release.read_back:
        unread = [number for number in read_back.tips if number not in index.generations]
        missing.append(
            f"the generations that hubs or archives have yet to return{f', such as {unread}' * bool(unread)}"
        )
    return missing


async def restore_backup(
    client: CoreClient,
    disk: Disk,
    on_wait: Callable[[str], None] | None = None,
    on_omitted: Callable[[dict[int, str]], None] | None = None,
) -> list[int]:
    """Upload the blobs that the core lacks, and return the backup's generations that it now retains.

    This waits for a recovering core without a timeout. `on_wait` receives what the core is waiting for.
    `on_omitted` receives the other generations, each with the reason.
    """
    if (index := read_record(disk, INDEX_NAME, BackupIndex)) is None:
        raise InputError(f"the backup is incomplete: its file {INDEX_NAME} is missing or corrupt")
    timeout_s = INDEX_TIMEOUT_S + compute_disk_timeout_s(sum(ref.size_bytes for ref in index.blobs))
    blobs = BlobStore(disk, is_archive=True)

    async def upload_blobs(site_id: str, refs: list[BlobRef]) -> None:
        for ref in refs:
            try:
                data = blobs.map_blob(ref)
            except UnreadableBlobError as error:
                raise InputError(f"the backup is unreadable: {error}") from error
            except MissingBlobError as error:
                raise InputError(f"the backup is damaged: its file blobs/{ref.sha256} is missing or corrupt") from error
            await upload_blob(client.transport, site_id, ref, data)

    async def upload_branch(branch: ArchivedBranch, site_id: str) -> None:
        branch_timeout_s = INDEX_TIMEOUT_S + compute_disk_timeout_s(2 * sum(ref.size_bytes for ref in branch.blobs))
        while missing := await client.transport.call_method(site_id, RESTORE_BRANCH, branch, branch_timeout_s):
            await upload_blobs(site_id, missing)

    async def upload_missing(site_id: str) -> list[int] | None:
        request = msgspec.structs.replace(index, branches={})
        progress = await client.transport.call_method(site_id, RESTORE_BACKUP, request, timeout_s)
        await upload_blobs(site_id, progress.missing)
        if on_omitted and progress.omitted:
            on_omitted(progress.omitted)
        return progress.generations

    await client.get_status()
    while True:
        try:
            if (generations := await client.run_on_leader(upload_missing)) is not None:
                break
        except UnreachableError:
            if (suspension := (await client.get_status()).suspension) is None:
                raise
            if on_wait:
                on_wait(suspension)
    for number, branch in index.branches.items():
        try:
            await client.run_on_leader(partial(upload_branch, branch))
        except RejectedError as error:
            raise InputError(
                f"the core has restored generations {generations}, but not the archived generation {number}: {error}"
            ) from error
    return generations
