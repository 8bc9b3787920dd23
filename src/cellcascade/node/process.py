"""What a daemon process does for its nodes: runs them, locks their data and keeps their fleet file current."""

import asyncio
import contextlib
import ctypes
import gc
import traceback
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

from cellcascade.config.fleet import Fleet, load_fleet
from cellcascade.errors import InputError
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog, FailureLog

FLEET_POLL_INTERVAL_S = 1.0
RESTART_DELAY_S = 5.0

_PR_SET_THP_DISABLE = 41


class Component(Protocol):
    async def run(self) -> None:
        """Run until cancelled. An exception is a violated invariant, and ends the process."""


async def run_components(context: NodeContext, *components: Component) -> None:
    context.log.emit_event("node_started")
    async with asyncio.TaskGroup() as tasks:
        for component in components:
            tasks.create_task(component.run())


async def run_isolated(context: NodeContext, name: str, run: Callable[[], Awaitable[None]]) -> None:
    """For work that serving does not depend on: an exception is logged, and `run` is called again."""
    failures = FailureLog(context.log, "component_failed")
    while True:
        try:
            return await run()
        except Exception as error:
            failures.record_failure(error, component=name, traceback=traceback.format_exc())
        if (task := asyncio.current_task()) and task.cancelling():  # The exception has replaced the cancellation.
            raise asyncio.CancelledError
        await asyncio.sleep(RESTART_DELAY_S)


async def drain_before_cancel(node: Coroutine[None, None, None], drain: Callable[[], Awaitable[None]]) -> None:
    """Run `node`. A cancellation reaches it only after `drain` has returned."""
    task = asyncio.create_task(node)
    try:
        await asyncio.shield(task)
    finally:
        if not task.done():
            try:
                await drain()
            finally:
                task.cancel()
                await task


def disable_huge_pages() -> None:
    """Use only small pages. Clearing a huge page can occupy a CPU for milliseconds, and cannot be preempted."""
    ctypes.CDLL(None).prctl(_PR_SET_THP_DISABLE, *map(ctypes.c_ulong, (1, 0, 0, 0)))


def trim_heap() -> None:
    """Return the free memory of malloc to the kernel, without the interpreter lock. Only glibc can."""
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(ctypes.c_size_t(0))


def limit_collection_pauses(node_count: int) -> None:
    """Exclude all present objects from garbage collection, which would otherwise outlast the local deadline.

    A full collection still takes 0.6 ms for each node. Nodes that share a process would also trigger it `node_count`
    times as often, so its threshold grows to keep the frequency of a single node (journal/tracing-stalls.md).
    """
    gc.freeze()
    gc.enable()
    young_threshold, middle_threshold, full_threshold = gc.get_threshold()
    gc.set_threshold(young_threshold, middle_threshold, full_threshold * node_count)


@dataclass(frozen=True)
class _FileVersion:
    inode: int
    size_bytes: int
    modified_ns: int


class FleetFile:
    def __init__(self, path: Path, check_fleet: Callable[[Fleet], None]) -> None:
        """`check_fleet` raises InputError for a fleet that this process cannot run."""
        self._path = path
        self._check_fleet = check_fleet
        self._version = self._read_version()
        self.fleet = self._load_fleet()

    async def watch_changes(self, log: EventLog, handlers: Sequence[Callable[[Fleet], None]]) -> None:
        """Pass each valid new version of the file to `handlers`."""
        while True:
            await asyncio.sleep(FLEET_POLL_INTERVAL_S)
            if (version := self._read_version()) == self._version:
                continue
            self._version = version
            try:
                self.fleet = await asyncio.to_thread(self._load_fleet)
            except InputError as error:
                log.emit_event("fleet_rejected", "error", reason=str(error))
                continue
            for handle_fleet in handlers:
                handle_fleet(self.fleet)

    def _load_fleet(self) -> Fleet:
        fleet = load_fleet(self._path)
        self._check_fleet(fleet)
        return fleet

    def _read_version(self) -> _FileVersion | None:
        with contextlib.suppress(OSError):
            status = self._path.stat()
            return _FileVersion(status.st_ino, status.st_size, status.st_mtime_ns)
        return None
