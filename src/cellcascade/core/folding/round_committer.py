"""Folds each period's round of batches into a learned generation."""

import asyncio

from cellcascade.core.folding.batch_intake import BatchIntake, Round
from cellcascade.core.folding.candidate import build_candidate
from cellcascade.core.polling import repeat_step
from cellcascade.core.release.importer import Importer
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import ConflictError, Draft, Replica
from cellcascade.core.store.state import Snapshot
from cellcascade.link.rpc import RetryLaterError
from cellcascade.node.context import NodeContext


class RoundCommitter:
    def __init__(
        self, context: NodeContext, replica: Replica, leadership: Leadership, intake: BatchIntake, importer: Importer
    ) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        self._intake = intake
        self._importer = importer
        self._period_start_s = 0.0
        self._observed_head = 0

    async def run(self) -> None:
        self._period_start_s = asyncio.get_running_loop().time()
        await repeat_step(self._context, self._commit_if_due, "commit_failed")

    async def _commit_if_due(self) -> None:
        now_s, snapshot = asyncio.get_running_loop().time(), self._replica.snapshot
        has_new_head = snapshot.state.release.head != self._observed_head
        self._observed_head = snapshot.state.release.head
        if not self._leadership.can_commit():
            if has_new_head:  # A follower tracks the leader's period, so a failover does not restart it.
                self._period_start_s = now_s
            if self._leadership.get_leader_id() is not None:
                async with self._intake.close_round():
                    pass  # Hubs submit these deltas to the other site.
            return
        is_due = now_s - self._period_start_s >= self._context.fleet.release.generation_period_s
        if not is_due or _is_release_held(snapshot) or self._importer.is_importing():
            return
        async with self._intake.close_round() as round_:
            if round_ is None:
                return
            with self._leadership.resign_on_disk_error():
                try:
                    await self._commit_round(round_)
                except ConflictError:  # Usually an operator's command. A retry saves the hubs a second upload.
                    await self._commit_round(round_)
        self._period_start_s = now_s

    async def _commit_round(self, round_: Round) -> None:
        base = await self._replica.read_snapshot()
        assert base.head is not None
        if _is_release_held(base) or base.head.lineage != round_.batch_sum.lineage:
            raise RetryLaterError("discarded the round: releases were paused, or another generation was published")
        if any(delta_id in base.ledger for delta_id in round_.entries):
            raise RetryLaterError("discarded the round: another commit folded some of its deltas")
        parent = await self._replica.blobs.load_pair(base.head)
        samples = await self._replica.read_samples(base)
        candidate = await asyncio.to_thread(
            build_candidate, parent, round_.batch_sum, samples, self._context.fleet.learning, base.head.number
        )
        if candidate.hub_error is not None:
            self._context.log.emit_event("hub_training_failed", "warning", error=candidate.hub_error)
        draft = Draft(
            kind="learned",
            pair=candidate.pair,
            samples=candidate.state,
            use_canary=True,
            tower_patch=candidate.tower_patch,
            hub_patch=candidate.hub_patch,
            receipt=candidate.receipt,
        )
        await self._replica.commit_generation(base, draft)


def _is_release_held(snapshot: Snapshot) -> bool:
    return snapshot.state.paused or snapshot.state.release.canary is not None
