"""The Disk interface on a directory of a POSIX file system."""

import contextlib
import errno
import math
import mmap
import os
import re
import sys
import time
from pathlib import Path

from cellcascade.storage.disk import MAX_SYNC_BYTES

TEMPORARY_DIRECTORY = ".tmp"
TEMPORARY_PREFIX = "cellcascade-"
SUBSTITUTE_DIRECTORY = ".substitutes"
"""A file with a damaged inode can be neither replaced nor deleted, so its later versions are stored here."""
DAMAGED_INODE_ERRNOS = (errno.EIO, errno.EUCLEAN, errno.EBADMSG)
ORPHAN_AGE_S = 600
"""A temporary file older than this was left by a crash. A newer one may belong to a process that shares the root."""


class FileDisk:
    """Safe for concurrent use by several threads and processes."""

    def __init__(self, root: Path, is_read_only: bool = False) -> None:
        self.root = root.absolute()
        self._durable_directories: set[Path] = set()
        if not is_read_only:
            self._create_directory(self.root / TEMPORARY_DIRECTORY)
            self._delete_orphans(TEMPORARY_PREFIX, time.time() - ORPHAN_AGE_S)

    def delete_temporary_files(self) -> None:
        """For the exclusive owner of the root. Releases up to 0.3.0 wrote temporary files without the prefix."""
        self._delete_orphans(f"({TEMPORARY_PREFIX})?", math.inf)

    def _delete_orphans(self, prefix_pattern: str, before_unix_s: float) -> None:
        for path in (self.root / TEMPORARY_DIRECTORY).iterdir():
            with contextlib.suppress(OSError):
                if re.fullmatch(prefix_pattern + "[0-9a-f]{32}", path.name) and path.stat().st_mtime < before_unix_s:
                    path.unlink()

    def read_file(self, name: str, offset: int = 0, length: int | None = None) -> bytes:
        with self._get_path(name).open("rb") as file:
            file.seek(offset)
            try:
                return file.read(length)
            except OSError as error:
                error.filename = file.name
                raise

    def map_file(self, name: str) -> memoryview:
        with self._get_path(name).open("rb") as file:
            if os.fstat(file.fileno()).st_size == 0:  # mmap rejects an empty file.
                return memoryview(b"")
            return memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))

    def write_file(self, name: str, data: bytes | memoryview) -> None:
        path = self._get_replaceable_path(name)
        temporary_path = self.root / TEMPORARY_DIRECTORY / (TEMPORARY_PREFIX + os.urandom(16).hex())
        self._create_directory(temporary_path.parent)
        self._create_directory(path.parent)
        try:
            with temporary_path.open("xb") as file:
                view = memoryview(data or b"").cast("B")
                for offset in range(0, max(len(view), 1), MAX_SYNC_BYTES):
                    file.write(view[offset : offset + MAX_SYNC_BYTES])
                    file.flush()
                    os.fsync(file.fileno())
            temporary_path.replace(path)
        except OSError:
            temporary_path.unlink(missing_ok=True)
            raise
        sync_path(path.parent)

    def append_file(self, name: str, data: bytes | memoryview) -> None:
        path = self._get_path(name)
        self._create_directory(path.parent)
        with path.open("ab") as file:
            file.write(data)

    def write_range(self, name: str, offset: int, data: bytes) -> None:
        with self._get_path(name).open("r+b") as file:
            file.seek(offset)
            file.write(data)

    def get_free_bytes(self) -> int:
        status = os.statvfs(self.root)
        return status.f_bavail * status.f_frsize if status.f_blocks else sys.maxsize  # ramfs reports no blocks.

    def sync_file(self, name: str) -> None:
        path = self._get_path(name)
        sync_path(path)
        sync_path(path.parent)

    def rename_file(self, name: str, new_name: str) -> None:
        path, new_path = self._get_path(name), self._get_replaceable_path(new_name)
        self._create_directory(new_path.parent)
        path.replace(new_path)
        sync_path(new_path.parent)
        if path.parent != new_path.parent:
            sync_path(path.parent)

    def delete_file(self, name: str) -> None:
        path = self._get_path(name)
        if path != (original_path := self.root / name):  # First, because it would become visible again.
            original_path.unlink(missing_ok=True)
        path.unlink(missing_ok=True)

    def get_size(self, name: str) -> int | None:
        try:
            return self._get_path(name).stat().st_size
        except FileNotFoundError:
            return None

    def list_files(self, directory: str) -> list[str]:
        names: set[str] = set()
        for path in {self.root / directory, self._get_path(directory)}:
            with contextlib.suppress(FileNotFoundError), os.scandir(path) as entries:
                names.update(entry.name for entry in entries if entry.is_file())
        return sorted(names)

    def _get_path(self, name: str) -> Path:
        assert not name.startswith("/") and ".." not in name.split("/"), f"name {name!r} is outside {self.root}"
        try:
            os.stat(substitute_path := f"{self.root}/{SUBSTITUTE_DIRECTORY}/{name}")
        except FileNotFoundError:
            return self.root / name
        return Path(substitute_path)

    def _get_replaceable_path(self, name: str) -> Path:
        path = self._get_path(name)
        try:
            path.lstat()
        except OSError as error:
            if error.errno in DAMAGED_INODE_ERRNOS:
                return self.root / SUBSTITUTE_DIRECTORY / name
        return path

    def _create_directory(self, path: Path) -> None:
        """Create `path` and make its directory entry durable, even if another thread or process created it."""
        if path in self._durable_directories and path.is_dir():
            return
        if path.parent.is_relative_to(self.root) or not path.parent.is_dir():
            self._create_directory(path.parent)
        path.mkdir(exist_ok=True)
        sync_path(path.parent)
        self._durable_directories.add(path)


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
