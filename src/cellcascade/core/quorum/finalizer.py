"""Makes a pending fold final once a write quorum stores it, and starts its trial."""

import asyncio

from cellcascade.core.polling import repeat_step
from cellcascade.core.quorum.writer import QuorumWriter
from cellcascade.core.release.releaser import Releaser
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica
from cellcascade.node.context import NodeContext

CONDITION_NAME = "fold_not_final"
MIN_DELAY_S = 60.0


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
        await repeat_step(self._context, self._finalize_fold, "finalization_failed", self._wait_for_progress)

    async def _wait_for_progress(self, timeout_s: float) -> None:
        known = self._find_stored_fold()  # Its commit has just failed.
        await self._writer.progress_changed.wait_until(lambda: self._find_stored_fold() != known, timeout_s)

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

    async def _finalize_fold(self) -> None:
        self._report_delay()
        if not self._leadership.can_commit() or (number := self._find_stored_fold()) is None:
            return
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
