"""The store of a core with one site: its checkpoint file."""

import asyncio
from collections import defaultdict

from cellcascade.core.store.checkpoint import CheckpointFile, select_first_state
from cellcascade.core.store.interface import Key, Record, StoreUnavailableError
from cellcascade.storage.watermarked_file import Freshness


class LocalStore:
    def __init__(self, file: CheckpointFile, unix_time_s: float) -> None:
        self._file = file
        self._unix_time_s = unix_time_s
        self._registers: dict[Key, Record] = {}
        self._locks: defaultdict[Key, asyncio.Lock] = defaultdict(asyncio.Lock)
        """A heartbeat must not wait for a slow write of the state."""

    async def read_record(self, key: Key) -> Record:
        async with self._locks[key]:
            return await self._load_register(key)

    async def swap_record(self, key: Key, expected: Record, value: bytes) -> Record | None:
        expected.check_replaceable()
        async with self._locks[key]:
            if (await self._load_register(key)).version != expected.version:
                return None
            record = Record(expected.version + 1, value)
            if key == "state":
                await self._save_state(record)
            self._registers[key] = record
            return record

    async def _load_register(self, key: Key) -> Record:
        if key == "state" and key not in self._registers:
            try:
                self._registers[key] = await self._load_first_state()
            except OSError as error:
                raise StoreUnavailableError(f"cannot use the checkpoint: {error}") from error
        return self._registers.get(key, Record())

    async def _load_first_state(self) -> Record:
        """A process that was killed during a write may have left a checkpoint that is not durable."""
        await self._file.load_checkpoint()
        record = select_first_state([self._file.checkpoint], 1, self._unix_time_s)
        try:
            await self._file.save_checkpoint(record)
        except OSError:  # On a full disk, garbage collection needs the state before anything can be written.
            if record.freshness is not Freshness.CURRENT:
                raise
            await self._file.sync_checkpoint()
        return record

    async def _save_state(self, record: Record) -> None:
        try:
            await self._file.save_checkpoint(record)
        except OSError as error:
            raise StoreUnavailableError(f"cannot write the checkpoint: {error}") from error
