"""A directory of small files that can still be replaced when its file system is full.

Each file has a preallocated spare, which is never read. Deleting a reserve instead would give its blocks to whichever
process fills the file system.
"""

import contextlib
import ctypes
import errno
import os
import threading
from pathlib import Path

from cellcascade.storage.file_disk import FileDisk, sync_path

SPARE_DIRECTORY = ".spares"
SPARE_GROWTH_FACTOR = 2
MIN_SPARE_BYTES = 32 << 10
MIN_FREE_BYTES = 1 << 20
"""With less free space, MIN_SPARE_BYTES does not apply, because files that do not exist yet need the blocks."""
ALLOCATION_STEP_BYTES = 4 << 10
_AT_FDCWD = -100
_RENAME_EXCHANGE = 2


class SpareFileDisk(FileDisk):
    """For files directly under `root`. Only one process may write them, and none may map them."""

    def __init__(self, root: Path) -> None:
        super().__init__(root)
        self._spare_lock = threading.Lock()
        with contextlib.suppress(OSError):
            for name in self.list_files(""):
                self._allocate_spare(name)

    def write_file(self, name: str, data: bytes | memoryview) -> None:
        try:
            super().write_file(name, data)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            try:
                self._write_through_spare(name, data)
            except OSError as spare_error:
                raise error from spare_error
            self._allocate_spare(name, is_exchanged=True)
        else:
            self._allocate_spare(name)

    def _allocate_spare(self, name: str, is_exchanged: bool = False) -> None:
        """Allocate in steps, to regain the blocks that an exchange released. The next write of `name` tries again.

        The spare's size proves nothing, because a copy from a backup may be sparse.
        """
        with self._spare_lock, contextlib.suppress(OSError):
            size_bytes, path = self.get_size(name) or 0, self.root / SPARE_DIRECTORY / name
            self._create_directory(path.parent)
            with path.open("r+b" if path.exists() else "x+b") as file:
                if not is_exchanged and self.get_free_bytes() < MIN_FREE_BYTES:
                    os.posix_fallocate(file.fileno(), 0, SPARE_GROWTH_FACTOR * size_bytes)
                    return
                for offset in range(0, max(SPARE_GROWTH_FACTOR * size_bytes, MIN_SPARE_BYTES), ALLOCATION_STEP_BYTES):
                    os.posix_fallocate(file.fileno(), offset, ALLOCATION_STEP_BYTES)

    def _write_through_spare(self, name: str, data: bytes | memoryview) -> None:
        """Overwrite the spare in place, and exchange it with the file, whose blocks become the next spare.

        The truncation releases the spare's other blocks, which the caller allocates again.
        """
        path, spare_path = self._get_path(name), self.root / SPARE_DIRECTORY / name
        with self._spare_lock:
            sync_path(path.parent)  # After an interrupted exchange, the spare may still be the durable version.
            with spare_path.open("r+b") as file:
                file.write(data)
                file.truncate()
                os.fsync(file.fileno())
            _exchange_files(spare_path, path)
            sync_path(path.parent)
            sync_path(spare_path.parent)


def _exchange_files(first_path: Path, second_path: Path) -> None:
    """Exchange two directory entries atomically, or raise OSError."""
    if (rename := getattr(ctypes.CDLL(None, use_errno=True), "renameat2", None)) is None:
        raise OSError(errno.ENOSYS, "the C library has no renameat2")
    if rename(_AT_FDCWD, bytes(first_path), _AT_FDCWD, bytes(second_path), _RENAME_EXCHANGE):
        raise OSError(code := ctypes.get_errno(), os.strerror(code), str(second_path))
