"""Folds each period's rounds of batches into learned generations, one for each lineage."""

import asyncio
import contextlib
from dataclasses import dataclass

from cellcascade.core.fleet_status import FleetStatus
from cellcascade.core.folding.backoff import RoundBackoff
from cellcascade.core.folding.batch_intake import BatchIntake, Round
from cellcascade.core.folding.candidate import Candidate
from cellcascade.core.folding.deferred_validation import DeferredValidator
from cellcascade.core.folding.fold_process import fold_batches
from cellcascade.core.policy.state import CoreState
from cellcascade.core.polling import repeat_step
from cellcascade.core.release.branch_limit import reserve_branch
from cellcascade.core.release.importer import Importer
from cellcascade.core.release.releaser import Releaser
from cellcascade.core.release.rollback import commit_rollback
from cellcascade.core.release.trusted_rows import read_trusted_rows
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import ConflictError, Replica, Successor
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.delta.merge import BatchSum
from cellcascade.errors import InputError
from cellcascade.generation.comparison import Comparison
from cellcascade.generation.manifest import Manifest
from cellcascade.link.rpc import RetryLaterError
from cellcascade.model.spec import ModelPair
from cellcascade.model.training.scores import merge_scores
from cellcascade.node.context import NodeContext

MAX_COMMIT_ATTEMPT_COUNT = 30


@dataclass(frozen=True)
class _Fold:
    parent: Manifest
    parent_pair: ModelPair
    inputs: tuple[object, ...]
    """The other parts of the state from which `candidate` was computed."""
    candidate: Candidate


class RoundCommitter:
    def __init__(
        self,
        context: NodeContext,
        replica: Replica,
        leadership: Leadership,
        status: FleetStatus,
        intake: BatchIntake,
        importer: Importer,
        releaser: Releaser,
    ) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        self._status = status
        self._intake = intake
        self._importer = importer
        self._releaser = releaser
        self._validator = DeferredValidator(context, replica, intake)
        self._backoff = RoundBackoff()
        self._period_start_s = 0.0
        self._observed_head = 0
        self._fold: _Fold | None = None
        """That of the round which is being committed. It outlasts the commits that change none of its inputs."""

    async def run(self) -> None:
        self._period_start_s = asyncio.get_running_loop().time()
        await repeat_step(self._context, self._commit_if_due, "commit_failed")

    async def _commit_if_due(self) -> None:
        now_s, state = asyncio.get_running_loop().time(), self._replica.snapshot.state
        has_new_head = state.release.head != self._observed_head
        self._observed_head = state.release.head
        if not self._leadership.can_commit():
            self._validator.discard_attempts()
            if has_new_head:  # A follower tracks the leader's period, so a failover does not restart it.
                self._period_start_s = now_s
            if self._leadership.get_leader_id() is not None:
                await self._intake.discard_rounds()  # Hubs submit these deltas to the other site.
            return
        is_due = self._backoff.is_round_due(state, self._context.fleet, self._period_start_s, now_s)
        with self._leadership.resign_on_disk_error():
            await self._release_newer_number()
            await self._validator.validate_imports()
            is_held = self._is_held(state) or state.release.pending_folds or self._importer.is_importing()
            if is_due and not is_held:
                await self._commit_open_rounds(now_s)
                await self._release_newer_number()

    async def _commit_open_rounds(self, now_s: float) -> None:
        """A round that is discarded does not stop those of the other lineages."""
        errors = []
        for lineage in self._select_lineages():
            if not self._leadership.can_commit() or self._is_held(self._replica.snapshot.state):
                break
            try:
                if await reserve_branch(self._context, self._replica, lineage):
                    await self._commit_open_round(lineage)
                    self._period_start_s = now_s
            except RetryLaterError as error:
                errors.append(error)
        if errors:
            raise errors[0]

    def _is_held(self, state: CoreState) -> bool:
        return state.paused or self._releaser.is_holding_rounds(state)

    def _select_lineages(self) -> list[int]:
        """Return the replaced lineages, whose folds age the towers' deltas by one generation, then the served one."""
        lineages, base = self._intake.list_lineages(), self._replica.snapshot
        served = [lineage for lineage in lineages if base.released and lineage == base.released.lineage]
        replaced = [lineage for lineage in lineages if lineage not in served]
        return (replaced if base.can_group_folds() else replaced[:1]) + served

    async def _release_newer_number(self) -> None:
        """Follow an unreleased head with a rollback, or the towers' base generation would become stale."""
        base = self._replica.snapshot
        release = base.state.release
        # The trial of a pending fold has yet to start.
        if release.head > release.released and base.state.get_verdict(release.head) != "in_trial":
            cause = f"generation {release.head} was {base.state.get_verdict(release.head)}"
            await commit_rollback(self._replica, base, release.released, cause)

    async def _commit_open_round(self, lineage: int) -> None:
        async with self._intake.close_round(lineage) as round_:
            if round_ is None:
                return
            try:
                for _ in range(MAX_COMMIT_ATTEMPT_COUNT - 1):
                    with contextlib.suppress(ConflictError):  # A retry saves the hubs a second upload.
                        await self._commit_round(round_)
                        return
                await self._commit_round(round_)
            finally:
                self._fold = None

    async def _commit_round(self, round_: Round) -> None:
        base, lineage = await self._replica.read_snapshot(), round_.lineage
        is_expired = any(ids.horizon > round_.first_head for ids in base.ledger.hubs.values())
        if is_expired or any(delta_id in base.ledger for delta_id in round_.entries):
            raise RetryLaterError("discarded the round: another commit folded some of its deltas")
        if base.state.collector_id != self._context.node_id:
            raise RetryLaterError(f"discarded the round: {base.state.collector_id} has begun to collect batches")
        if self._is_held(base.state):
            raise RetryLaterError("discarded the round: releases were paused, or another generation was published")
        if not (parent := base.find_lineage_heads().get(lineage)):
            raise RetryLaterError(f"discarded the round: the core no longer retains the weights of lineage {lineage}")
        await self._fold_round(base, base.manifests[parent], round_.batch_sum)

    async def _fold_round(self, base: Snapshot, parent: Manifest, batch_sum: BatchSum) -> None:
        assert base.head is not None and base.released is not None
        head, released, lineage = base.head, base.released, parent.lineage
        is_served, start_s = lineage == released.lineage, asyncio.get_running_loop().time()
        samples = await self._replica.read_samples(base)
        trusted_rows = rejection = None
        if self._fold and self._fold.parent != parent:
            self._fold = None
        parent_pair = self._fold.parent_pair if self._fold else await self._replica.blobs.load_pair(parent)
        try:
            if is_served:
                trusted_rows, base = await read_trusted_rows(self._replica, base, parent_pair.schema)
        except InputError as error:
            rejection = str(error)
        # A withheld parent has not been compared with what the towers serve.
        is_compared = is_served and not rejection and parent.content_hash != released.content_hash
        inputs = released.number, head.number, samples, trusted_rows, is_compared
        is_retry = self._fold is not None
        if self._fold is None or self._fold.inputs != inputs:
            self._fold = None
            candidate = await asyncio.to_thread(
                fold_batches,
                self._replica.blobs.local,
                parent_pair,
                await self._replica.blobs.load_pair(released) if is_compared else None,
                batch_sum,
                samples if is_served else None,
                self._context.fleet.learning,
                head.number,
                trusted_rows,
                is_served,  # The served round would wait for the training, and for each hub's copy of its result.
            )
            self._fold = _Fold(parent, parent_pair, inputs, candidate)
            duration_s = round(asyncio.get_running_loop().time() - start_s, 1)
            self._context.log.emit_event("round_folded", duration_s=duration_s, hub_row_count=candidate.hub_row_count)
            if candidate.hub_error is not None:
                self._context.log.emit_event("hub_training_failed", "warning", error=candidate.hub_error)
        if self._replica.snapshot.record.version != base.record.version:
            raise ConflictError(f"another commit replaced version {base.record.version} during the fold")
        candidate = self._fold.candidate
        rejection = rejection or candidate.rejection

        def release_generation(state: CoreState) -> CoreState:
            number = state.release.head
            if not is_served:  # Only the newest heads stay listed, and a group can have more folds.
                state = state.set_lineage_head(released.lineage, base.find_lineage_heads()[released.lineage])
            if candidate.parent_comparison:
                state = state.update_record(number, comparison=Comparison(parent.number, candidate.parent_comparison))
            if rejection:
                return state.update_record(number, verdict="rejected", reason=rejection)
            if is_served:
                return state
            reason = f"the towers serve lineage {released.lineage}"
            return state.update_record(number, verdict="withheld", reason=reason).set_lineage_head(lineage, number)

        successor = Successor(
            kind="learned",
            cause=f"{len(batch_sum.entries)} deltas folded into generation {parent.number}",
            lineage=lineage,
            pair=candidate.pair,
            ledger=await self._replica.read_ledger(base, parent),
            samples=candidate.state if is_served else samples,
            release_generation=release_generation,
            weights_parent=parent,
            tower_patch=candidate.tower_patch,
            hub_patch=candidate.hub_patch,
            receipt=candidate.receipt,
        )
        if is_served:
            base = self._releaser.close_record(base)
            scored = released if released.content_hash == parent.content_hash else parent
            self._status.hub_scores, self._status.hub_scores_generation = candidate.hub_scores, scored.number
            state = base.state.update_record(
                scored.number,
                hub_scores=merge_scores(candidate.hub_scores.values()),
                tower_only_scores=candidate.tower_only_scores,
                cascade_scores=candidate.cascade_scores,
                escalation_costs=candidate.escalation_costs,
            )
            base = base.replace_state(state)
        manifest = await self._replica.commit_generation(base, successor, MAX_COMMIT_ATTEMPT_COUNT if is_retry else 0)
        if rejection:
            self._context.log.emit_event("round_rejected", "warning", generation=manifest.number, reason=rejection)
