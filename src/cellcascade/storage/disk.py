"""The disk interface of all protocol code. A directory and the simulator's virtual disk implement it."""

import errno
from collections.abc import Iterable
from typing import Protocol

MAX_SYNC_BYTES = 4 << 20
"""A large file is synced in pieces of this size, because other writers' syncs, such as etcd's, queue behind each."""


def is_resource_error(error: OSError) -> bool:
    """Return whether the process lacked descriptors or memory, which says nothing about the file that it used."""
    return error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM)


def describe_read_errors(errors: Iterable[str], plural_noun: str) -> str | None:
    """Return the explanation of a condition for the files that have `errors`, or None if there are none."""
    errors = list(errors)
    return f"unreadable {plural_noun} are kept and retried ({len(errors)}): {errors[0]}" if errors else None


class Disk(Protocol):
    """Files under one root, addressed by relative names such as `blobs/<sha256>`.

    Methods block, so coroutines call them through `asyncio.to_thread`. Parent directories are created on demand.
    A missing file raises FileNotFoundError, and a full disk raises OSError.
    """

    def read_file(self, name: str, offset: int = 0, length: int | None = None) -> bytes:
        """Any OSError except FileNotFoundError may be transient, so the caller neither deletes nor trusts the file."""

    def map_file(self, name: str) -> memoryview:
        """Return a read-only view whose pages are shared between processes."""

    def write_file(self, name: str, data: bytes | memoryview) -> None:
        """Replace the file atomically. The data and the directory entry are durable on return."""

    def append_file(self, name: str, data: bytes | memoryview) -> None:
        """Append to the file, creating it if needed. A crash may lose the data until `sync_file` returns."""

    def write_range(self, name: str, offset: int, data: bytes) -> None:
        """Overwrite part of an existing file. A crash may lose the data until `sync_file` returns."""

    def get_free_bytes(self) -> int:
        """Return the space that is left. A quota may make a smaller write fail."""

    def sync_file(self, name: str) -> None:
        """Make the file's data and directory entry durable."""

    def rename_file(self, name: str, new_name: str) -> None:
        """Rename atomically and durably. This does not sync the file's data."""

    def delete_file(self, name: str) -> None:
        """Delete the file if it exists. A crash may undo the deletion."""

    def get_size(self, name: str) -> int | None:
        """Return the size in bytes, or None if the file does not exist."""

    def list_files(self, directory: str) -> list[str]:
        """Return the sorted base names of the files in `directory`; empty if it does not exist."""
