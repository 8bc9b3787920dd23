"""The store of a core with one site: its checkpoint file."""

import asyncio
from collections import defaultdict

from cellcascade.core.store.checkpoint import CheckpointFile, select_first_state
from cellcascade.core.store.interface import Key, Record, StoreUnavailableError


class LocalStore:
    def __init__(self, file: CheckpointFile, unix_time_s: float) -> None:
        self._file = file
        self._registers: dict[Key, Record] = {"state": select_first_state([file.checkpoint], 1, unix_time_s)}
        self._is_state_saved = False
        """A process that was killed during a write may have left a checkpoint that is not durable."""
        self._locks: defaultdict[Key, asyncio.Lock] = defaultdict(asyncio.Lock)
        """A heartbeat must not wait for a slow write of the state."""

    async def read_record(self, key: Key) -> Record:
        async with self._locks[key]:
            if key == "state" and not self._is_state_saved:
                await self._save_state(self._registers[key])
            return self._registers.get(key, Record())

    async def swap_record(self, key: Key, expected: Record, value: bytes) -> Record | None:
        expected.check_replaceable()
        async with self._locks[key]:
            if self._registers.get(key, Record()).version != expected.version:
                return None
            record = Record(expected.version + 1, value)
            if key == "state":
                await self._save_state(record)
            self._registers[key] = record
            return record

    async def _save_state(self, record: Record) -> None:
        try:
            await self._file.save_checkpoint(record)
        except OSError as error:
            raise StoreUnavailableError(f"cannot write the checkpoint: {error}") from error
        self._is_state_saved = True
