"""An in-memory Disk that keeps only what the interface guarantees across a power loss."""

import errno
from collections.abc import Callable
from random import Random

from cellcascade.lab.simulation.loop import is_caller_alive


class VirtualDisk:
    def __init__(self) -> None:
        self.files: dict[str, bytes] = {}
        self.is_full = False
        self.capacity_bytes = 1 << 40
        self.before_change: Callable[[], None] | None = None
        """Called before each change. It may kill the process, which then crashes between two disk operations."""
        self.unreadable_names: set[str] = set()
        """Reads of these files fail with EIO until the file is replaced or deleted, as on a bad sector."""
        self.is_unreadable = False
        """Whether every read fails with EIO, as on an interrupted storage path."""
        self.is_mounted = True
        """If not, the directory is empty and read-only."""
        self._durable_files: dict[str, bytes] = {}

    def read_file(self, name: str, offset: int = 0, length: int | None = None) -> bytes:
        data = self._get_content(name)
        if self.is_unreadable or name in self.unreadable_names:
            raise OSError(errno.EIO, "Input/output error", name)
        return data[offset : None if length is None else offset + length]

    def map_file(self, name: str) -> memoryview:
        return memoryview(self.read_file(name))

    def write_file(self, name: str, data: bytes | memoryview) -> None:
        self._begin_change(needs_space=True)
        self.files[name] = self._durable_files[name] = bytes(data)
        self.unreadable_names.discard(name)

    def append_file(self, name: str, data: bytes | memoryview) -> None:
        self._begin_change(needs_space=True)
        self.files[name] = self.files.get(name, b"") + bytes(data)

    def write_range(self, name: str, offset: int, data: bytes) -> None:
        self._begin_change()
        content = self._get_content(name)
        self.files[name] = content[:offset] + data + content[offset + len(data) :]

    def get_free_bytes(self) -> int:
        return 0 if self.is_full else self.capacity_bytes - sum(map(len, self.files.values()))

    def sync_file(self, name: str) -> None:
        self._begin_change()
        self._durable_files[name] = self._get_content(name)

    def rename_file(self, name: str, new_name: str) -> None:
        self._begin_change()
        data = self._get_content(name)
        del self.files[name]
        self.files[new_name] = data
        self._durable_files[new_name] = self._durable_files.pop(name, b"")
        self.unreadable_names -= {name, new_name}

    def delete_file(self, name: str) -> None:
        self._begin_change()
        self.files.pop(name, None)
        self.unreadable_names.discard(name)

    def get_size(self, name: str) -> int | None:
        return len(self.files[name]) if name in self.files and self.is_mounted else None

    def list_files(self, directory: str) -> list[str]:
        paths = (name.rpartition("/") for name in self.files if name.startswith(directory) and self.is_mounted)
        return sorted(base_name for parent, _, base_name in paths if parent == directory)

    def read_durable_file(self, name: str) -> bytes | None:
        """Return the content of `name` if every power loss would keep it."""
        data = self.files.get(name)
        return data if data == self._durable_files.get(name) else None

    def lose_power(self, random: Random) -> None:
        """Drop all or a suffix of each unsynced write, and undo some deletions."""
        files = {}
        for name in sorted(self.files.keys() | self._durable_files.keys()):
            data, durable_data = self.files.get(name), self._durable_files.get(name)
            if data == durable_data or random.random() < 0.5:
                data = durable_data
            elif data is not None:
                data = data[: random.randint(min(len(durable_data or b""), len(data)), len(data))]
            if data is not None:
                files[name] = data
        self.restore_files(files)

    def restore_files(self, files: dict[str, bytes]) -> None:
        self.files, self._durable_files = dict(files), dict(files)
        self.unreadable_names &= files.keys()

    def corrupt_file(self, name: str, random: Random) -> None:
        """Invert one byte of the file, or truncate it."""
        if data := self.files[name]:
            index = random.randrange(len(data))
            suffix = bytes([data[index] ^ 0xFF]) + data[index + 1 :] if random.random() < 0.8 else b""
            self.files[name] = self._durable_files[name] = data[:index] + suffix

    def _get_content(self, name: str) -> bytes:
        if name not in self.files or not self.is_mounted:
            raise FileNotFoundError(errno.ENOENT, "No such file", name)
        return self.files[name]

    def _begin_change(self, needs_space: bool = False) -> None:
        if self.before_change and is_caller_alive():
            self.before_change()
        if not is_caller_alive():
            raise OSError(errno.EIO, "The process was killed")
        if not self.is_mounted:
            raise OSError(errno.EROFS, "Read-only file system")
        if needs_space and self.is_full:
            raise OSError(errno.ENOSPC, "No space left on device")
