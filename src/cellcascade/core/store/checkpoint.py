"""Each core node's copy of the committed state, from which the store starts again."""

import asyncio
import contextlib
import sqlite3
import threading
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from cellcascade.core.store.interface import VERSIONS_PER_EPOCH, CorruptStoreError, Record, decode_record
from cellcascade.core.store.state_codec import decode_epoch
from cellcascade.node.context import NodeContext
from cellcascade.storage.record_file import read_record
from cellcascade.storage.watermarked_file import Freshness, WatermarkedFile

CHECKPOINT_NAME = "checkpoint"
UNREADABLE_CONDITION = "checkpoint_unreadable"
EPOCH_ORIGIN_UNIX_S = 1_767_225_600
"""2026-01-01."""
MAX_CLOCK_EPOCH = 1 << 30


class Checkpoint(msgspec.Struct, frozen=True):
    state: Record
    promised_epoch: int
    """The newest epoch that this node has started. It is written first, so that no two clusters share an epoch."""
    core_ids: tuple[str, ...]
    """A checkpoint proves nothing about the commits of another set of nodes."""
    format_version: Literal[1] = 1
    boot_id: str = ""
    """The boot of the machine in which this was written. It voids a watermark that is not really volatile."""


def select_first_state(checkpoints: Sequence[Checkpoint], quorum_size: int, unix_time_s: float) -> Record:
    """Return the newest state in `checkpoints`, in a new epoch. It is CURRENT if `quorum_size` checkpoints are.

    A restored checkpoint has forgotten epochs, so the new one is at least the seconds since EPOCH_ORIGIN_UNIX_S.
    """
    freshness = sorted(checkpoint.state.freshness for checkpoint in checkpoints)[-quorum_size]
    epoch = 1 + max(max(checkpoint.state.epoch, checkpoint.promised_epoch) for checkpoint in checkpoints)
    epoch = max(epoch, min(int(unix_time_s) - EPOCH_ORIGIN_UNIX_S, MAX_CLOCK_EPOCH))
    # Under a wrong clock, a restored checkpoint can have a higher epoch than the current ones.
    states = [item.state for item in checkpoints if freshness < Freshness.CURRENT or item.state.freshness is freshness]
    value = max(states).value
    newest = max((item.state for item in checkpoints), key=lambda state: (decode_epoch(state.value), state))
    if decode_epoch(newest.value) > decode_epoch(value):  # Other nodes have recovered from the hubs since.
        value, freshness = newest.value, min(freshness, Freshness.UNKNOWN)
    return Record(epoch * VERSIONS_PER_EPOCH, value, freshness)


class CheckpointFile:
    def __init__(self, context: NodeContext, boot_id: str = "") -> None:
        self._boot_id = boot_id
        self._file = WatermarkedFile(context.disk, context.volatile, CHECKPOINT_NAME, Checkpoint, context.random)
        self._context = context
        self.checkpoint = Checkpoint(Record(freshness=Freshness.OUTDATED), 0, tuple(sorted(context.fleet.cores_by_id)))
        self.is_unreadable = True
        """The file may hold the newest state, so only the committed state of a live quorum may replace it."""
        with contextlib.suppress(OSError):
            self._read_checkpoint()
        self._lock = threading.Lock()
        """A write continues in its thread after its caller is cancelled."""
        self._request_count = 0

    async def load_checkpoint(self) -> None:
        """Read the file again if it was unreadable, or raise OSError."""
        if self.is_unreadable:
            try:
                await asyncio.to_thread(self._read_checkpoint)
            except OSError as error:
                self._context.set_condition(UNREADABLE_CONDITION, f"cannot read the checkpoint: {error}")
                raise
            self._context.set_condition(UNREADABLE_CONDITION, None)

    async def sync_checkpoint(self) -> None:
        """Make the CURRENT checkpoint that was loaded durable, without using space, or raise OSError."""
        await asyncio.to_thread(self._file.sync_record)

    def _read_checkpoint(self) -> None:
        core_ids = self.checkpoint.core_ids
        stored = self._file.read_record() or self.checkpoint
        freshness = min(self._file.freshness, stored.state.freshness)
        if stored.core_ids != core_ids or stored.boot_id not in ("", self._boot_id):
            freshness = min(freshness, Freshness.UNKNOWN)
        self.checkpoint = replace(stored, state=replace(stored.state, freshness=freshness), core_ids=core_ids)
        self.is_unreadable = False

    async def save_checkpoint(self, state: Record | None = None, promised_epoch: int = 0) -> None:
        """Store the checkpoint with the given changes, or raise OSError. Calls must not overlap."""
        if state is None:
            await self.load_checkpoint()
        self._request_count = request_index = self._request_count + 1

        def write_checkpoint() -> None:
            with self._lock:
                if request_index == self._request_count:  # Otherwise its caller was cancelled.
                    old = self.checkpoint
                    new = replace(old, promised_epoch=max(promised_epoch, old.promised_epoch), boot_id=self._boot_id)
                    if state is not None:
                        new = replace(new, state=state)
                    self._file.write_record(new, new.state.freshness is Freshness.CURRENT)
                    self.checkpoint, self.is_unreadable = new, False

        await asyncio.to_thread(write_checkpoint)
        self._context.set_condition(UNREADABLE_CONDITION, None)

    async def import_old_store(self, context: NodeContext, data_directory: Path) -> None:
        """Adopt the state of a release without checkpoint files: from `etcd/checkpoint` or `core.sqlite`."""
        if self.is_unreadable or context.disk.get_size(CHECKPOINT_NAME) is not None:
            return
        states = [read_record(context.disk, "etcd/checkpoint", Record) or Record()]
        if (path := data_directory / "core.sqlite").exists():
            path.read_bytes()  # SQLite's errors are suppressed, but an unreadable file must not count as corrupt.
            with (
                contextlib.suppress(sqlite3.DatabaseError, CorruptStoreError),
                contextlib.closing(sqlite3.connect(path)) as connection,
            ):
                rows = connection.execute("SELECT CAST(data AS BLOB) FROM records_v1 WHERE key = 'state'")
                states += [decode_record(data) for (data,) in rows]
        if max(states).value:
            await self.save_checkpoint(replace(max(states), freshness=Freshness.UNKNOWN))
