"""The directories of a node. Only the process that holds the lock on the data directory changes them."""

import contextlib
import fcntl
import os
import stat
from pathlib import Path

from cellcascade.config.fleet import Role
from cellcascade.errors import InputError
from cellcascade.node.context import NodeContext
from cellcascade.node.deployment_marker import claim_directory
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.spare_file_disk import SpareFileDisk


class NodeDirectories:
    def __init__(self, data: Path, watermark: Path, credentials: Path, volatile: Path | None = None) -> None:
        """Create this before reading a file in `credentials`."""
        self.disk = FileDisk(data)
        self.lock_descriptor: int | None = None
        self._watermark, self._volatile, self._credentials = watermark, volatile, credentials
        self._credential_versions = self._list_credential_versions()

    def try_lock(self) -> bool:
        """Exclude other daemons until this process exits, unless one has the lock."""
        if self.lock_descriptor is None:
            descriptor = os.open(self.disk.root, os.O_RDONLY)
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                os.close(descriptor)
                return False
            self.lock_descriptor = descriptor
        return True

    def get_data_inode(self) -> tuple[int, int]:
        """Return the device and inode numbers of the data directory. Once it is locked, they are those of the lock."""
        status = os.stat(self.disk.root if self.lock_descriptor is None else self.lock_descriptor)
        return status.st_dev, status.st_ino

    def open_for_reading(self, context: NodeContext, deployment_id: str) -> None:
        """For a successor, which must fail before its takeover if `open_for_writing` would fail after it."""
        self.disk.root.chmod(0o700)  # This fails on a read-only file system.
        self._claim_directories(context, deployment_id, FileDisk)

    def open_for_writing(self, context: NodeContext, deployment_id: str) -> None:
        """This blocks."""
        if not self.try_lock():
            raise InputError(f"another process is already running with the data directory {self.disk.root}")
        self.disk.delete_temporary_files()
        self._claim_directories(context, deployment_id, SpareFileDisk)

    def have_credentials_changed(self) -> bool:
        return self._list_credential_versions() != self._credential_versions

    def check_credentials(self) -> None:
        """A successor binds its listeners with the stored settings that it read at its start."""
        if self.have_credentials_changed():
            raise InputError(f"the files in {self._credentials} have changed during the handover; repeat it")

    def _claim_directories(self, context: NodeContext, deployment_id: str, watermark_type: type[FileDisk]) -> None:
        """Also exclude other users, because deltas hold clients' rows."""
        if stat.S_IMODE(self.disk.root.stat().st_mode) != 0o700:  # A node must start with a read-only data disk.
            self.disk.root.chmod(0o700)
        context.watermark = watermark = open_watermark_directory(self._watermark, watermark_type)
        for directory in (self.disk, watermark):
            claim_directory(directory, deployment_id)
        is_tower = context.fleet.get_role(context.node_id) is Role.TOWER
        context.has_restorable_watermark = context.has_persistent_watermark and (
            not is_tower or self._is_watermark_in_image()
        )
        if self._volatile and (context.has_restorable_watermark or not is_tower):
            context.volatile = open_watermark_directory(self._volatile, watermark_type)

    def _is_watermark_in_image(self) -> bool:
        """A tower's watermark on a file system of its own is the documented way to keep it out of every image."""
        imaged_paths = Path("/"), self.disk.root, self._credentials
        return self._watermark.stat().st_dev in {path.stat().st_dev for path in imaged_paths}

    def _list_credential_versions(self) -> dict[str, tuple[int, int]]:
        with contextlib.suppress(OSError), os.scandir(self._credentials) as entries:
            return {entry.name: (entry.inode(), entry.stat().st_mtime_ns) for entry in entries if entry.is_file()}
        return {}


def open_watermark_directory(directory: Path, disk_type: type[FileDisk] = SpareFileDisk) -> FileDisk:
    """Exclude the daemon's group, whose members are the clients. A file system without modes refuses the change."""
    try:
        directory.parent.mkdir(mode=0o755, parents=True, exist_ok=True)
        disk = disk_type(directory)
        with contextlib.suppress(PermissionError):
            directory.chmod(0o700)
    except OSError as error:
        raise InputError(
            f"cannot create the watermark: {error}; set --run-directory or --watermark-directory"
        ) from error
    return disk
