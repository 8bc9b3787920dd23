"""The disk of `--archive`, which is often a network mount. A call that hangs becomes an OSError."""

import contextlib
import errno
import functools
import threading
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import TypeVar

from cellcascade.storage.file_disk import FileDisk

ResultT = TypeVar("ResultT")

READ_TIMEOUT_S = 10.0
WRITE_TIMEOUT_S = 30.0
MIN_BYTES_PER_S = 10e6
"""A write's timeout grows by its size at this rate."""
WAIT_STEP_COUNT = 10
"""A pause of the whole process uses up one of these steps, and not the whole timeout."""


class ArchiveDisk(FileDisk):
    """Bounds the calls that an archive's users make. After a timeout, all fail at once until that call has returned.

    A write that has timed out may still take effect.
    """

    def __init__(self, root: Path) -> None:
        super().__init__(root, is_read_only=True)  # This only omits the preparation, which each write repeats.
        self._timed_out_threads: set[threading.Thread] = set()

    def prepare_root(self) -> None:
        def create_directories() -> None:
            self.root.mkdir(mode=0o700, parents=True, exist_ok=True)  # Deltas hold clients' rows.
            FileDisk(self.root)

        self._run_call(create_directories, READ_TIMEOUT_S)

    def read_file(self, name: str, offset: int = 0, length: int | None = None) -> bytes:
        return self._run_call(functools.partial(super().read_file, name, offset, length), READ_TIMEOUT_S)

    def map_file(self, name: str) -> memoryview:
        return self._run_call(functools.partial(super().map_file, name), READ_TIMEOUT_S)

    def get_size(self, name: str) -> int | None:
        return self._run_call(functools.partial(super().get_size, name), READ_TIMEOUT_S)

    def get_free_bytes(self) -> int:
        return self._run_call(super().get_free_bytes, READ_TIMEOUT_S)

    def list_files(self, directory: str) -> list[str]:
        return self._run_call(functools.partial(super().list_files, directory), READ_TIMEOUT_S)

    def write_file(self, name: str, data: bytes | memoryview) -> None:
        timeout_s = WRITE_TIMEOUT_S + memoryview(data).nbytes / MIN_BYTES_PER_S
        self._run_call(functools.partial(super().write_file, name, data), timeout_s)

    def _run_call(self, function: Callable[[], ResultT], timeout_s: float) -> ResultT:
        """Run `function` in a daemon thread, so that a hang keeps no executor's thread and lets the process exit."""
        self._timed_out_threads -= {thread for thread in self._timed_out_threads.copy() if not thread.is_alive()}
        if self._timed_out_threads:
            raise OSError(errno.ETIMEDOUT, "The archive has not answered an earlier call", str(self.root))
        outcome: Future[ResultT] = Future()

        def run_function() -> None:
            try:
                outcome.set_result(function())
            except Exception as error:
                outcome.set_exception(error)

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        for _ in range(WAIT_STEP_COUNT):
            thread.join(timeout_s / WAIT_STEP_COUNT)
            if outcome.done():
                try:
                    return outcome.result()
                finally:
                    del outcome  # An error would form a reference cycle, which keeps the caller's blob mapped.
        self._timed_out_threads.add(thread)
        raise OSError(errno.ETIMEDOUT, f"The archive has not answered for {timeout_s:.0f} s", str(self.root))


@functools.cache
def get_archive(root: Path) -> ArchiveDisk:
    """Return the one instance of this process, so that its nodes and jobs wait for a hang only once."""
    return ArchiveDisk(root)


def open_archive(root: Path) -> ArchiveDisk:
    """Return the archive even if it is failing, so that the node starts. Its writers report the errors."""
    archive = get_archive(root)
    with contextlib.suppress(OSError):
        archive.prepare_root()
    return archive
