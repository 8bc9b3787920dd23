"""Moves sealed blocks from the history to the disk. A background job compresses them, and one thread writes them."""

import asyncio
import contextlib
import math
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from cellcascade.background.jobs import run_job
from cellcascade.config.decision_log import DecisionLogSettings
from cellcascade.generation.waiting import consume_event
from cellcascade.node.context import NodeContext
from cellcascade.node.log import FailureLog
from cellcascade.node.notifier import Notifier
from cellcascade.telemetry.decision_messages import DecisionCounts
from cellcascade.tower.decisions.history import Block, DecisionHistory
from cellcascade.tower.log.batches import ORDINARY, Batch, count_decisions, create_action_counts, encode_batches
from cellcascade.tower.log.store import LogStore

FLUSH_INTERVAL_S = 5.0
_FLUSH_ROWS = 30_000
"""With more pending rows than this, a flush starts at once."""
MAX_PENDING_ROWS = 240_000
MAX_PENDING_BLOCKS = 120
"""While the disk or the background process stalls, the oldest blocks beyond these limits are dropped."""
CONDITION = "decision_log_incomplete"
_MAX_JOB_BYTES = 1 << 20
"""The event loop copies a job's arguments, so more inputs than this go to another job."""
_CALL_POLL_INTERVAL_S, _CALL_TIMEOUT_S = 0.05, 5.0
_STOP_TIMEOUT_S = 2.0
_DRAIN_MS = 15_000
"""A successor has served for at most this long when its predecessor stops."""
_DISK_THREAD = ThreadPoolExecutor(1)
"""A stalled disk must occupy neither the background process nor the default threads, which a rollback needs."""


class DecisionLog:
    """Only `run` uses the disk. Until it starts, decisions wait in memory."""

    def __init__(self, context: NodeContext, history: DecisionHistory) -> None:
        self.unsaved_counts: dict[int, DecisionCounts] = {}
        """By hour, the dropped decisions that no index counts yet."""
        self.has_predecessor = self.has_successor = False
        """Whether this process has begun, or ends, with a handover."""
        self._start_ms = int(1000 * context.get_unix_time_s())
        self._context = context
        self._history = history
        self._blocks: list[Block] = []
        self._action_counts = create_action_counts()
        self._store: LogStore | None = None
        self._failures = FailureLog(context.log, "decision_log_failed")
        self._flush_requested = asyncio.Event()
        self._flushed = Notifier()
        self._flushed_s = -math.inf
        """When the last finished flush began."""
        history.on_sealed = self._add_block

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        try:
            await self._flush_blocks(-math.inf, is_last=False)  # Marks the log as open.
            while True:
                self._flush_requested.clear()
                self._history.seal_blocks()
                sealed_s = loop.time()
                await self._wait_for_open_calls()
                await self._flush_blocks(sealed_s, is_last=False)
                self._flushed_s = sealed_s
                self._flushed.notify_waiters()
                await consume_event(self._flush_requested, FLUSH_INTERVAL_S)
        except asyncio.CancelledError:
            self._history.seal_blocks()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._flush_blocks(math.inf, is_last=True), _STOP_TIMEOUT_S)
            raise

    async def wait_for_flush(self, timeout_s: float) -> bool:
        """Return whether each decision so far has been written or counted as dropped within `timeout_s`."""
        now_s = asyncio.get_running_loop().time()
        self._flush_requested.set()
        return await self._flushed.wait_until(lambda: self._flushed_s >= now_s, timeout_s)

    async def _wait_for_open_calls(self) -> None:
        """An HTTP response waits for its slowest row, and can then relabel or withdraw the records of the others."""
        calls, end_s = self._history.open_calls.copy(), asyncio.get_running_loop().time() + _CALL_TIMEOUT_S
        while not calls.isdisjoint(self._history.open_calls) and asyncio.get_running_loop().time() < end_s:
            await asyncio.sleep(_CALL_POLL_INTERVAL_S)

    def _add_block(self, block: Block) -> None:
        if not self._context.fleet.decision_log.max_size_mb:
            return
        self._blocks.append(block)
        if self._count_pending_rows() > _FLUSH_ROWS:
            self._flush_requested.set()
        while len(self._blocks) > MAX_PENDING_BLOCKS or self._count_pending_rows() > MAX_PENDING_ROWS:
            batch = count_decisions(self._blocks.pop(0))
            self._count_drops(batch, written_parts=None)
            self._context.set_condition(CONDITION, "the disk or the background process is too slow for the log")

    def _count_pending_rows(self) -> int:
        return sum(len(block.decision_types) for block in self._blocks)

    async def _flush_blocks(self, sealed_s: float, is_last: bool) -> None:
        """Write the blocks that were sealed until `sealed_s`."""
        loop, settings, problem = asyncio.get_running_loop(), self._context.fleet.decision_log, None
        blocks = [block for block in self._blocks if block.sealed_s <= sealed_s]
        del self._blocks[: len(blocks)]
        try:
            batches = await self._encode_blocks(blocks, settings.store_inputs, is_last)
            blocks.clear()
        except OSError as error:
            self._failures.record_failure(error)
            return
        finally:
            self._blocks[:0] = blocks
        unsaved, self.unsaved_counts = [Batch(item) for item in self.unsaved_counts.values()], {}
        arguments = settings, batches, unsaved, is_last, loop.time()
        results, failure = await loop.run_in_executor(_DISK_THREAD, self._write_batches, *arguments)
        for batch, parts in zip(batches, results[: len(batches)], strict=True):
            self._count_drops(batch, parts)
            if any(not name.startswith(ORDINARY) for name in batch.parts.keys() - (parts or ())):
                problem = (
                    "the limits in [decision_log] are dropping escalations, fallbacks, rare actions or their inputs"
                )
        for batch, parts in zip(unsaved, results[len(batches) :], strict=True):
            if parts is None:
                self._keep_counts(batch)
        if self._store and self._store.deletion_errors:
            problem = problem or f"cannot delete a file of the log: {next(iter(self._store.deletion_errors.values()))}"
        if failure:
            self._failures.record_failure(failure)
        elif batches:
            self._failures.record_success()
        self._context.set_condition(CONDITION, f"cannot write the decision log: {failure}" if failure else problem)

    async def _encode_blocks(self, blocks: list[Block], store_inputs: bool, is_last: bool) -> list[Batch]:
        groups: list[list[Block]] = []
        for block in blocks:
            if not groups or sum(len(item.features) for item in groups[-1]) * store_inputs > _MAX_JOB_BYTES:
                groups.append([])
            groups[-1].append(block if store_inputs else replace(block, features=bytearray()))
        batches: list[Batch] = []
        run_function = asyncio.to_thread if is_last else run_job  # The background process may have got the signal too.
        for group in groups:
            encoded, self._action_counts = await run_function(encode_batches, group, self._action_counts)
            batches += encoded
        return batches

    def _write_batches(
        self, settings: DecisionLogSettings, batches: list[Batch], unsaved: list[Batch], is_last: bool, now_s: float
    ) -> tuple[list[list[str] | None], OSError | None]:
        """Return the written parts of each batch, or None if it has no index entry, and the error that ended the work.

        Counts alone wait until a batch has records, because their entries could use up a small write limit.
        """
        results: list[list[str] | None] = [None] * (len(batches) + len(unsaved))
        try:
            store = self._store = self._store or LogStore(self._context.disk, now_s)
            store.apply_settings(settings, now_s)
            now_ms = int(1000 * self._context.get_unix_time_s())
            if settings.max_size_mb:
                store.record_start(self._start_ms, now_ms, self.has_predecessor)
            else:
                store.record_stop()
            for index, batch in enumerate([*batches, *unsaved]):
                if (parts := store.select_parts(batch)) or is_last or any(results):
                    results[index] = list(store.append_batch(batch, parts))
            if is_last and settings.max_size_mb:
                store.record_stop(now_ms - _DRAIN_MS if self.has_successor else None)
        except OSError as error:
            return results, error
        return results, None

    def _count_drops(self, batch: Batch, written_parts: list[str] | None) -> None:
        for name, count in batch.decisions.counts.items():
            key = "logged_decisions_total" if name in (written_parts or ()) else "unlogged_decisions_total"
            self._context.metrics[f"{key}:{name}"] += count
        if written_parts is None:
            self._keep_counts(batch)

    def _keep_counts(self, batch: Batch) -> None:
        self.unsaved_counts[batch.hour] = batch.decisions.merge(self.unsaved_counts.get(batch.hour))
