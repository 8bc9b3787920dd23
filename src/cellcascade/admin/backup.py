"""Copies the core's retained generations to a directory, and back."""

from cellcascade.admin.core_client import CoreClient
from cellcascade.errors import InputError
from cellcascade.generation.recovery_messages import READ_BACKUP_INDEX, RESTORE_BACKUP, BackupIndex
from cellcascade.generation.transfer import BlobUnavailableError, PeerSource, download_blob
from cellcascade.generation.upload import compute_disk_timeout_s, upload_blob
from cellcascade.link.rpc import Empty, RetryLaterError
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.disk import Disk
from cellcascade.storage.record_file import read_record, write_record

INDEX_NAME = "backup-index"
"""Written last, so a directory with this file holds a complete backup."""
INDEX_TIMEOUT_S = 60.0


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

    await client.get_status()  # Finds the leader with a short timeout.
    index = await client.run_on_leader(download_state)
    blobs.collect_garbage(index.blobs)
    write_record(disk, INDEX_NAME, index)
    return index


async def restore_backup(client: CoreClient, disk: Disk) -> list[int]:
    """Upload the blobs that the core lacks, and return the backup's generations that it now retains."""
    if (index := read_record(disk, INDEX_NAME, BackupIndex)) is None:
        raise InputError(f"the backup is incomplete: its file {INDEX_NAME} is missing or corrupt")
    timeout_s = INDEX_TIMEOUT_S + compute_disk_timeout_s(sum(ref.size_bytes for ref in index.blobs))

    async def upload_missing(site_id: str) -> list[int] | None:
        progress = await client.transport.call_method(site_id, RESTORE_BACKUP, index, timeout_s)
        for ref in progress.missing:
            name = f"blobs/{ref.sha256}"
            if disk.get_size(name) is None or compute_blob_ref(data := disk.map_file(name)) != ref:
                raise InputError(f"the backup is damaged: its file {name} is missing or corrupt")
            await upload_blob(client.transport, site_id, ref, data)
        return progress.generations

    await client.get_status()
    while (generations := await client.run_on_leader(upload_missing)) is None:
        pass
    return generations
