"""Releases each canary generation to all towers, or rolls it back."""

import asyncio

from cellcascade.core.dashboard.fleet_status import FleetStatus
from cellcascade.core.polling import repeat_step
from cellcascade.core.release.canary_trial import CanaryTrial
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica
from cellcascade.node.context import NodeContext

MAX_EVALUATED_REPORTS_PER_S = 4500
"""Each verdict reads every tower's report, so a larger fleet is judged less often: 9,000 towers every 2 s."""


class CanaryMonitor:
    """Both sites follow the trial, so that a failover loses no evidence. Only the leader acts on the verdict."""

    def __init__(self, context: NodeContext, replica: Replica, leadership: Leadership, status: FleetStatus) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        self._status = status
        self._trial: CanaryTrial | None = None
        self._next_verdict_s = 0.0

    async def run(self) -> None:
        await repeat_step(self._context, self._judge_canary, "canary_verdict_failed")

    async def _judge_canary(self) -> None:
        base, fleet, now_s = self._replica.snapshot, self._context.fleet, asyncio.get_running_loop().time()
        canary = base.state.release.canary
        if canary is None:
            self._trial = None
            return
        if now_s < self._next_verdict_s:
            return
        self._next_verdict_s = now_s + self._status.count_connected_towers() / MAX_EVALUATED_REPORTS_PER_S
        if self._trial is None or self._trial.generation != canary:
            is_learned = base.manifests[canary].kind == "learned"
            self._trial = CanaryTrial(canary, is_learned, fleet.learning.escalation_share, now_s)
        self._trial.add_reports(self._status.get_tower_reports())
        verdict = self._trial.compute_verdict(fleet.release, now_s)
        if not self._leadership.can_commit():
            return
        if verdict.action == "roll_back":
            with self._leadership.resign_on_disk_error():
                await self._replica.commit_rollback(base, base.state.release.released)
        elif verdict.action == "release" and not base.state.paused:
            await self._replica.release_canary(base)
        else:
            return
        has_passed = verdict.action == "release" and verdict.decision_count >= fleet.release.canary_min_decisions
        self._context.metrics[f"canary_verdicts_total:{verdict.action}"] += 1
        self._context.log.emit_event(
            "canary_judged", "info" if has_passed else "warning", generation=canary, **verdict._asdict()
        )
