"""Keeps the changes of a tower's data disk that an activation does not need from blocking a rollback."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from cellcascade.generation.manifest import Manifest, Signed
from cellcascade.generation.manifest_store import ManifestStore
from cellcascade.generation.waiting import SYNC_ERRORS
from cellcascade.link.identity.keyring import Keyring
from cellcascade.node.log import EventLog, FailureLog
from cellcascade.storage.disk import Disk

STALL_TIMEOUT_S = 1.0
MAX_QUEUED_COUNT = 256


class DiskQueue:
    """Runs dispensable operations in order, so a stalled disk occupies one thread. A full queue drops new ones."""

    def __init__(self, log: EventLog) -> None:
        self._operations = asyncio.Queue[Callable[[], Awaitable[object]]](MAX_QUEUED_COUNT)
        self._failures = FailureLog(log, "generation_sync_failed")
        self._is_stalled = False

    async def run(self) -> None:
        while True:
            operation = await self._operations.get()
            try:
                await operation()
                self._failures.record_success()
            except SYNC_ERRORS as error:
                self._failures.record_failure(error)
            self._is_stalled = False
            self._operations.task_done()

    async def submit_operation(self, operation: Callable[[], Awaitable[object]]) -> None:
        """Wait for `operation` for STALL_TIMEOUT_S, or not at all if none has ended since the last timeout."""
        with contextlib.suppress(asyncio.QueueFull):
            self._operations.put_nowait(operation)
        if not self._is_stalled:
            try:
                await asyncio.wait_for(self.wait_until_empty(), STALL_TIMEOUT_S)
            except TimeoutError:
                self._is_stalled = True

    async def wait_until_empty(self) -> None:
        await self._operations.join()


class QueuedManifestStore(ManifestStore):
    def __init__(self, disk: Disk, keyring: Keyring, writes: DiskQueue) -> None:
        super().__init__(disk, keyring)
        self._writes = writes

    async def save_manifest(self, signed: Signed) -> Manifest:
        manifest, write_manifest = self.add_manifest(signed), super().save_manifest
        await self._writes.submit_operation(lambda: write_manifest(signed))
        return manifest
