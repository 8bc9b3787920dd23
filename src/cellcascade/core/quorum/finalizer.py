"""Records what a write quorum stores: a pending fold starts its trial, and a new lineage takes deltas."""

import asyncio

from cellcascade.core.polling import repeat_step
from cellcascade.core.quorum.writer import QuorumWriter
from cellcascade.core.release.releaser import Releaser
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import ConflictError, Replica
from cellcascade.node.context import NodeContext

CONDITION_NAME = "fold_not_final"
MIN_DELAY_S = 60.0
STORED_LINEAGE_COUNT = 4


class FoldFinalizer:
    def __init__(
        self, context: NodeContext, replica: Replica, leadership: Leadership, writer: QuorumWriter, releaser: Releaser
    ) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        self._writer = writer
        self._releaser = releaser
        self._last_progress_s = asyncio.get_running_loop().time()

    async def run(self) -> None:
        await repeat_step(self._context, self._record_progress, "finalization_failed", self._wait_for_progress)

    async def _wait_for_progress(self, timeout_s: float) -> None:
        def get_progress() -> object:
            return self._find_stored_fold(), self._list_new_lineages()

        known = get_progress()  # Its commit has just failed.
        await self._writer.progress_changed.wait_until(lambda: get_progress() != known, timeout_s)

    def _list_new_lineages(self) -> list[int]:
        snapshot, release = self._replica.snapshot, self._replica.snapshot.state.release
        if not self._writer.is_release_stored(snapshot.state):  # A recovery reads the lineage's tip from the release.
            return []
        served = filter(None, (release.released, release.canary))
        stored = [number for number in served if self._writer.is_generation_stored(snapshot.state, number)]
        return sorted({snapshot.manifests[number].lineage for number in stored}.difference(release.stored_lineages))

    def _find_stored_fold(self) -> int | None:
        state = self._replica.snapshot.state
        return next((key for key in state.release.pending_folds if self._writer.is_generation_stored(state, key)), None)

    def _report_delay(self) -> None:
        """Connected hubs may still fail to download a fold, for example with full disks."""
        now_s, numbers = asyncio.get_running_loop().time(), self._replica.snapshot.state.release.pending_folds
        if not (numbers and self._leadership.can_commit()):
            self._last_progress_s = now_s
        is_late = now_s > self._last_progress_s + max(self._context.fleet.release.generation_period_s, MIN_DELAY_S)
        explanation = f"learning waits until half of the hubs store generations {list(numbers)}; check their conditions"
        self._context.set_condition(CONDITION_NAME, explanation if is_late else None)

    async def _record_progress(self) -> None:
        self._report_delay()
        while self._leadership.can_commit() and (number := self._find_stored_fold()):
            version = self._replica.snapshot.record.version
            try:
                await self._finalize_fold(number)
            except ConflictError:
                if (await self._replica.read_snapshot()).record.version == version:
                    raise
        if self._leadership.can_commit() and (new_lineages := self._list_new_lineages()):
            base = self._replica.snapshot
            lineages = (*base.state.release.stored_lineages, *new_lineages)[-STORED_LINEAGE_COUNT:]
            await self._replica.commit_state(base, base.state.update_release(stored_lineages=lineages))

    async def _finalize_fold(self, number: int) -> None:
        base = self._replica.snapshot
        state, lineage = base.retain_branch(number).state, base.manifests[number].lineage
        state = state.update_release(pending_folds=tuple(key for key in state.release.pending_folds if key != number))
        if state.get_verdict(number) == "in_trial":
            if state.release.head == number and not state.paused:
                state = await asyncio.to_thread(self._releaser.plan_trial(lineage, has_new_hub_model=False), state)
            else:
                cause = "a pause" if state.release.head == number else f"generation {state.release.head}"
                state = state.update_record(number, verdict="withheld", reason=f"{cause} preceded its trial")
                if state.lineage_heads.get(lineage, 0) < number:
                    state = state.set_lineage_head(lineage, number)
        await self._replica.commit_release(base, state)
        self._context.log.emit_event("fold_finalized", generation=number)
