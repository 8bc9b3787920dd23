"""Moves each generation through its trial: a few hub machines, the canary towers, then all towers."""

import asyncio
import copy
import math
import statistics
import time
from dataclasses import dataclass

from msgspec.structs import replace

from cellcascade.core.fleet_status import FleetStatus
from cellcascade.core.policy.state import CoreState, Trial
from cellcascade.core.polling import repeat_step
from cellcascade.core.release import selection
from cellcascade.core.release.baseline import find_verified_generation
from cellcascade.core.release.controls import Reports
from cellcascade.core.release.released_trial import ReleasedTrial, find_released_trial
from cellcascade.core.release.rollback import commit_rollback, interrupt_later_import
from cellcascade.core.release.shadow import summarize_shadow
from cellcascade.core.release.trial import (
    STALL_TIMEOUT_SHARE,
    Evidence,
    TrialEvaluator,
    TrialHistory,
    is_unanswered_guest,
)
from cellcascade.core.release.waves import list_members, record_failed_wave
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica, Transition
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.errors import InputError
from cellcascade.generation.history import TrialProgress, Verdict
from cellcascade.generation.manifest import FLEET_FORMAT, Release
from cellcascade.generation.operator_messages import UPGRADE_INCOMPLETE
from cellcascade.generation.rollout import Rollout, TowerSet
from cellcascade.node.context import NodeContext
from cellcascade.storage.record_file import read_dispensable_record, write_record

TRIAL_FILE = "trial"
REJECTION_CONDITION_S = 3600.0
MAX_INLINE_RANK_COUNT = 2000
"""Ranking 60,000 towers would stall the event loop for up to 1 s, just when the hubs ask for the new release."""
MAX_CONTINUOUS_TOWER_COUNT = 400
"""A trial that watches more towers, as one with dozens of regions does, is evaluated once per report interval."""
MIN_OBSERVED_INTERVAL_COUNT = 2
"""After its start or an outage of all hubs, a site needs this many report intervals to learn which nodes report."""


@dataclass
class _TrialClock:
    """Counts only the time in which the site receives reports."""

    updated_s: float
    observed_s: float = 0.0
    age_s: float = 0.0
    """The part of `observed_s` that counts toward the timeouts."""

    def advance_time(self, now_s: float, is_blind: bool, is_paused: bool) -> None:
        elapsed_s, self.updated_s = 0.0 if is_blind else now_s - self.updated_s, now_s
        self.observed_s += elapsed_s
        self.age_s += 0.0 if is_paused else elapsed_s


class Releaser:
    """Both sites follow the trial, and save it, so a failover or restart loses no evidence. Only the leader acts."""

    def __init__(self, context: NodeContext, replica: Replica, leadership: Leadership, status: FleetStatus) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        self._status = status
        self._evaluator: TrialEvaluator | None = None
        self._released_trial: ReleasedTrial | None = None
        self._evidence = Evidence("pending", "")
        self._passed_since_s = math.inf
        """In `_TrialClock.observed_s`."""
        self._start_s = asyncio.get_running_loop().time()
        self._clock = _TrialClock(self._start_s)
        self._shadow_members = TowerSet(), set[str]()
        self._has_seen_hub = False
        self._blind_until_s = -math.inf
        status.is_generation_healthy = lambda number: replica.snapshot.state.get_verdict(number) == "healthy"
        status.list_served_generations = lambda: _list_served_generations(replica.snapshot.state)
        self._saved_history = read_dispensable_record(context.disk, TRIAL_FILE, TrialHistory)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(repeat_step(self._context, self._save_history, "trial_not_saved"))
            await repeat_step(self._context, self._advance_trial, "trial_step_failed")

    async def _save_history(self) -> None:
        saved, history = self._saved_history, self._evaluator and self._evaluator.history
        if history and not (saved and (saved.trial, saved.count_entries()) == (history.trial, history.count_entries())):
            history = copy.deepcopy(history)
            await asyncio.to_thread(write_record, self._context.disk, TRIAL_FILE, history)
            self._saved_history = history

    def get_progress(self) -> TrialProgress | None:
        state, evidence = self._replica.snapshot.state, self._evidence
        if self._evaluator is None or (trial := self._evaluator.trial) != state.get_trial():
            return None
        if state.paused and trial.stage == "canary":
            awaited = "`cellcascade resume`"
        elif (rollout := state.release.get_rollout(trial.generation)) and rollout.has_passed:
            awaited = "`cellcascade promote`"
        elif self._is_blind():
            awaited = "reports from the hubs"
        elif math.isfinite(self._passed_since_s):
            awaited = "the end of release.canary_duration_s"
        else:
            awaited = f"more evidence: {evidence.description}"
        counts = evidence.node_count, evidence.passed_count, evidence.failed_count
        return TrialProgress(trial.generation, trial.stage, self._clock.age_s, *counts, awaited)

    def check_rollouts_supported(self, state: CoreState) -> None:
        """Raise InputError while a node of release 0.4.3, which would ignore a rollout, is in the fleet."""
        older_ids = [
            key for key, node in self._status.get_connected_nodes().items() if node.fleet_format < FLEET_FORMAT
        ]
        if older_ids or state.release.fleet_format < FLEET_FORMAT:
            raise InputError(UPGRADE_INCOMPLETE + (f", such as {min(older_ids)}" if older_ids else ""))

    def is_holding_rounds(self, state: CoreState) -> bool:
        """Return whether the next learned generation must wait for the current trial."""
        trial = state.get_trial()
        if trial is None or not trial.is_enforced:
            return False
        is_evaluated = self._evaluator is not None and self._evaluator.trial == trial
        if trial.stage != "fleet" or not is_evaluated or self._is_blind():
            return True
        evidence = self._evidence
        is_undecidable = evidence.result == "split" and not evidence.unreachable_count and self._is_overdue()
        return not (is_undecidable or self._is_idle() or self._has_timed_out())

    def close_record(self, base: Snapshot) -> Snapshot:
        """Return `base` with the scores and the verdict of the released generation, which a commit will replace."""
        state = self.add_current_scores(base.state)
        if (evaluator := self._evaluate_trial(base)) and evaluator.trial.stage == "fleet":
            state = self._record_verdict(base, state, evaluator, self._evidence)
        return base.replace_state(state)

    def add_current_scores(self, state: CoreState) -> CoreState:
        """Return `state` with the towers' scores in the records of the generations that they serve or shadow."""
        for generation in _list_served_generations(state):
            if scores := self._status.sum_tower_scores(generation):
                state = state.update_record(generation, tower_scores=scores)
        if rollout := state.release.get_rollout(state.release.get_shadow()):
            if self._shadow_members[0] != rollout.towers:
                self._shadow_members = rollout.towers, list_members(rollout.towers, self._context.fleet)
            known = self._status.get_known_nodes()
            result = summarize_shadow(rollout, [known[key] for key in self._shadow_members[1] if key in known])
            if result.types or not ((record := state.get_record(rollout.generation)) and record.shadow):
                state = state.update_record(rollout.generation, shadow=result)
        return state

    async def wait_for_reports(self) -> None:
        """Until then, this site cannot tell an idle fleet from one whose nodes have yet to report."""
        observed_s = self._start_s + MIN_OBSERVED_INTERVAL_COUNT * self._context.fleet.telemetry.report_interval_s
        await asyncio.sleep(observed_s - asyncio.get_running_loop().time())

    def plan_trial(self, lineage: int, has_new_hub_model: bool) -> Transition:
        """Return the transition that starts the first stage for which the fleet has nodes."""
        fleet, serving_ids = self._context.fleet, self.list_busy_towers()
        machine_ids = self._select_machines() if has_new_hub_model else ()

        def start_stage(state: CoreState) -> CoreState:
            if machine_ids:
                return state.update_release(staged=state.release.head, staged_machine_ids=machine_ids)
            if state.release.get_rollout(state.release.head):
                return state.update_release(staged=None, staged_machine_ids=(), canary=state.release.head)
            if selection.count_canaries(fleet):
                return selection.start_canary_stage(state, fleet, serving_ids)
            return state.release_head(lineage, is_trial_enforced=True)

        return start_stage

    async def _advance_trial(self) -> None:
        if len(self._status.watched_ids) > MAX_CONTINUOUS_TOWER_COUNT:
            await asyncio.sleep(self._context.fleet.telemetry.report_interval_s)
        base = self._replica.snapshot
        trial = base.state.get_trial()
        if trial and base.state.release.get_rollout(trial.generation) and not self._get_evaluator(trial):
            # Dividing 30,000 towers into waves takes half a second.
            self._start_evaluation(await asyncio.to_thread(self._build_evaluator, base, trial))
            base = self._replica.snapshot
        elif trial and len(self._context.fleet.towers) > MAX_INLINE_RANK_COUNT and not self._get_evaluator(trial):
            seed = trial.generation + base.state.release.canary_salt
            await asyncio.to_thread(selection.rank_towers, self._context.fleet, seed)  # This fills its cache.
            base = self._replica.snapshot
        self._update_conditions(base.state)
        released_evidence = self._evaluate_released_trial(base)
        evaluator = self._evaluate_trial(base)
        uptime_s = asyncio.get_running_loop().time() - self._start_s
        interval_s = self._context.fleet.telemetry.report_interval_s
        if (
            evaluator is None
            or not self._leadership.can_commit()
            or uptime_s < MIN_OBSERVED_INTERVAL_COUNT * interval_s
        ):
            return
        trial, evidence = evaluator.trial, self._evidence
        if self._released_trial and released_evidence:
            await self._finish_released_trial(base, self._released_trial.evaluator, released_evidence)
            return
        if self._is_blind() and evidence.result != "failed" and not evaluator.history.passed_description:
            return
        if trial.stage != "fleet" and (wider_state := self._add_nodes(base.state, evaluator)):
            if self._clock.observed_s >= MIN_OBSERVED_INTERVAL_COUNT * interval_s:
                await self._replica.commit_state(base, wider_state)
        elif evidence.result == "failed" and trial.is_enforced:
            await self._roll_back(base, evaluator, "rejected", evidence)
        elif evidence.result == "failed" or self._has_passed(evaluator):
            if (
                trial.stage == "canary"
                and (rollout := base.state.release.get_rollout(trial.generation))
                and rollout.is_held
            ):
                await self._hold_wave(base, evaluator, rollout)
            elif trial.stage != "canary" or not base.state.paused:
                await self._finish_stage(base, evaluator)
        elif trial.stage == "canary" and evaluator.manifest.kind == "learned":
            if self._is_idle() or self._has_timed_out():
                await self._roll_back(base, evaluator, "withheld", evidence, "too little evidence: ")
        elif self._has_timed_out() and trial.is_enforced and (trial.stage != "fleet" or evidence.is_rollout_stuck):
            await self._roll_back(base, evaluator, "rejected", evidence, "at the trial's timeout, ")

    def _evaluate_released_trial(self, base: Snapshot) -> Evidence | None:
        fleet, released = self._context.fleet, self._released_trial
        if (trial := find_released_trial(base)) is None:
            self._released_trial = None
            return None
        if released is None or (released.evaluator.trial, released.evaluator.tower_count) != (trial, len(fleet.towers)):
            released = self._released_trial = ReleasedTrial(base, trial, fleet)
        return released.find_verdict(fleet, self._status.get_connected_nodes(), asyncio.get_running_loop().time())

    async def _finish_released_trial(self, base: Snapshot, evaluator: TrialEvaluator, evidence: Evidence) -> None:
        if evidence.result == "failed" and evaluator.trial.is_enforced:
            await self._roll_back(base, evaluator, "rejected", evidence)
        else:
            state, number = self._record_verdict(base, base.state, evaluator, evidence), evaluator.trial.generation
            if state.get_verdict(number) == "healthy":  # A later import that fails its validation now restores it.
                later = {key: number for key, old in state.unvalidated_imports.items() if key > number and old}
                state = replace(state, unvalidated_imports=state.unvalidated_imports | later)
            await self._replica.commit_state(base, state)
            self._log_verdict(evaluator, evidence.result, evidence.description)

    def _evaluate_trial(self, base: Snapshot) -> TrialEvaluator | None:
        trial, fleet, now_s = base.state.get_trial(), self._context.fleet, asyncio.get_running_loop().time()
        reports = self._status.get_connected_nodes()
        has_connected_hub = any(machine_id in reports for machine_id in fleet.machines_by_id)
        self._has_seen_hub |= has_connected_hub or bool(self._saved_history and self._saved_history.member_ids)
        # Only reports make a generation healthy, so a site that starts during an outage knows of the hubs too.
        self._has_seen_hub = self._has_seen_hub or any(item.verdict == "healthy" for item in base.state.history)
        if self._has_seen_hub and not has_connected_hub:
            self._blind_until_s = now_s + MIN_OBSERVED_INTERVAL_COUNT * fleet.telemetry.report_interval_s
        if trial is None:
            self._status.watched_ids = frozenset()
            return None
        evaluator = self._get_evaluator(trial) or self._start_evaluation(self._build_evaluator(base, trial))
        clock = self._clock
        if (rollout := base.state.release.get_rollout(trial.generation)) and rollout.has_passed:
            evaluator.history.passed_description = evaluator.history.passed_description or "the wave has passed"
        evidence = self._evidence = evaluator.evaluate_reports(fleet, base.state.release, reports, now_s, clock.age_s)
        released_ids = self._released_trial.evaluator.watched_ids if self._released_trial else ()
        self._status.watched_ids = evaluator.watched_ids.union(released_ids)
        # A pause does not stop the timeout of a generation that may have crashed its canaries.
        is_paused = trial.stage == "canary" and base.state.paused and not evidence.lost_count
        clock.advance_time(now_s, self._is_blind(), is_paused)
        if evidence.result == "passed" and evidence.decision_count >= fleet.release.canary_min_decisions:
            self._passed_since_s = min(self._passed_since_s, clock.observed_s)
        if evaluator.history.passed_description and evidence.result != "failed":
            self._evidence = evidence._replace(result="passed", description=evaluator.history.passed_description)
        elif trial.stage == "canary" and self._has_passed(evaluator):
            evaluator.history.passed_description = evidence.description
        return evaluator

    def _get_evaluator(self, trial: Trial) -> TrialEvaluator | None:
        evaluator, tower_count = self._evaluator, len(self._context.fleet.towers)
        return evaluator if evaluator and (evaluator.trial, evaluator.tower_count) == (trial, tower_count) else None

    def _build_evaluator(self, base: Snapshot, trial: Trial) -> TrialEvaluator:
        saved = self._saved_history
        history = copy.deepcopy(saved) if saved and saved.trial == trial else TrialHistory(trial)
        if saved and saved.trial.generation == trial.generation:  # The earlier waves are still checked.
            history.usual_rates = dict(saved.usual_rates)
        baseline = trial.baseline if trial.is_enforced else find_verified_generation(base, trial) or trial.baseline
        return TrialEvaluator(history, base, self._context.fleet, baseline)

    def _start_evaluation(self, evaluator: TrialEvaluator) -> TrialEvaluator:
        self._evaluator = evaluator
        self._passed_since_s, self._clock = math.inf, _TrialClock(asyncio.get_running_loop().time())
        return evaluator

    def _is_blind(self) -> bool:
        """Return whether the hubs have stopped reporting. A fleet that has never reported counts as idle."""
        return asyncio.get_running_loop().time() < self._blind_until_s

    def _is_overdue(self) -> bool:
        return self._clock.age_s >= self._context.fleet.release.generation_period_s / 2

    def _is_idle(self) -> bool:
        return self._is_overdue() and not (self._evidence.has_traffic or self._evidence.unreachable_count)

    def _has_timed_out(self) -> bool:
        """A download over a slow link doubles the timeout."""
        return self._clock.age_s >= self._context.fleet.release.canary_timeout_s * (1 + self._evidence.is_transferring)

    def _has_passed(self, evaluator: TrialEvaluator) -> bool:
        return self._evidence.result == "passed" and (
            evaluator.trial.stage == "hubs"
            or evaluator.history.passed_description is not None
            or self._clock.observed_s >= self._passed_since_s + self._context.fleet.release.trial_duration_s
            # A learned generation is a small validated step, so fewer decisions suffice. An import can be anything.
            or (evaluator.baseline.is_learned_step and (self._is_overdue() or self._has_timed_out()))
        )

    def _add_nodes(self, state: CoreState, evaluator: TrialEvaluator) -> CoreState | None:
        """Return `state` with other machines or one more tower if the trial's nodes cannot decide it."""
        fleet, evidence, release = self._context.fleet, self._evidence, state.release
        if release.staged:
            machine_ids = self._select_machines() if evidence.result == "split" else ()
            is_changed = machine_ids not in ((), release.staged_machine_ids)
            return state.update_release(staged_machine_ids=machine_ids) if is_changed else None
        if evaluator.history.passed_description or evaluator.trial.wave_count:
            return None
        is_stalled = (
            evidence.result == "pending"
            and not evidence.is_transferring
            and self._clock.observed_s >= STALL_TIMEOUT_SHARE * fleet.release.canary_timeout_s
        )
        lacks_decisions = (
            evidence.result == "passed"
            and evidence.decision_count < fleet.release.canary_min_decisions
            and self._clock.observed_s >= fleet.release.trial_duration_s
        )
        lacks_towers = evidence.node_count < min(2, selection.count_canaries(fleet))
        if evidence.can_add_tower and (evidence.result == "split" or is_stalled or lacks_decisions or lacks_towers):
            guest_ids = {key for key, node in self._status.get_connected_nodes().items() if is_unanswered_guest(node)}
            rank_limit = selection.find_wider_rank_limit(release, fleet, self.list_busy_towers(), guest_ids)
            return state.update_release(canary_rank_limit=rank_limit) if rank_limit else None
        return None

    async def _hold_wave(self, base: Snapshot, evaluator: TrialEvaluator, rollout: Rollout) -> None:
        """Commit that the wave has passed. It then has no timeout, but its checks continue."""
        if not rollout.has_passed:
            state = base.state.update_record(rollout.generation, reason=self._evidence.description)
            await self._replica.commit_state(base, state.update_release(rollout=replace(rollout, has_passed=True)))
            self._log_verdict(evaluator, "passed", self._evidence.description)

    async def _finish_stage(self, base: Snapshot, evaluator: TrialEvaluator) -> None:
        manifest, stage, state = evaluator.manifest, evaluator.trial.stage, base.state
        if stage == "hubs":
            state = await asyncio.to_thread(self.plan_trial(manifest.lineage, has_new_hub_model=False), state)
        elif stage == "canary":
            state = state.release_head(manifest.lineage, is_trial_enforced=True)
        # The cost of an import may show only under the load of all towers. Learning does not change the cost.
        if stage == "fleet" or (evaluator.baseline.is_learned_step and not _has_open_import(base, manifest.lineage)):
            state = self._record_verdict(base, state, evaluator, self._evidence)
        await self._replica.commit_release(base, state)
        self._log_verdict(evaluator, self._evidence.result, self._evidence.description)

    async def _roll_back(
        self, base: Snapshot, evaluator: TrialEvaluator, verdict: Verdict, evidence: Evidence, reason_prefix: str = ""
    ) -> None:
        generation, baseline = evaluator.trial.generation, evaluator.trial.baseline
        assert baseline is not None, f"the enforced trial of generation {generation} has no baseline"
        reason = reason_prefix + evidence.description
        state = self.add_current_scores(base.state).update_record(generation, verdict=verdict, reason=reason)
        if verdict == "rejected":
            state = record_failed_wave(
                _fail_open_import(state, evaluator, verdict, reason), evaluator.manifest.lineage, evidence.wave_index
            )
        if verdict == "withheld":  # The next round builds on it, so its updates reach the towers after the next trial.
            state = state.set_lineage_head(evaluator.manifest.lineage, generation)
        base, cause = base.replace_state(state), f"generation {generation} was {verdict}"
        if evaluator.trial.stage == "fleet":
            base = interrupt_later_import(base, baseline)
        discard_samples = verdict == "rejected" and evaluator.manifest.kind == "learned"
        with self._leadership.resign_on_disk_error():
            await commit_rollback(self._replica, base, baseline, cause, discard_samples=discard_samples)
        self._log_verdict(evaluator, verdict, reason)

    def _record_verdict(
        self, base: Snapshot, state: CoreState, evaluator: TrialEvaluator, evidence: Evidence
    ) -> CoreState:
        """The commit extends a failure to the generation's copies and descendants."""
        manifest = evaluator.manifest
        if evidence.result == "passed" or evaluator.baseline.is_learned_step:
            state = replace(state, trial_baseline=None)
        if evidence.result == "passed" and manifest.number not in state.failed_ancestors:
            evaluator, evidence = self._compare_with_verified(base, evaluator, evidence)
        verdict = {"passed": "healthy", "failed": "unhealthy"}.get(evidence.result, "unverified")
        if verdict == "unhealthy":
            state = _fail_open_import(state, evaluator, "unhealthy", evidence.description)
        return state.update_record(manifest.number, verdict=verdict, reason=evidence.description)

    def _compare_with_verified(
        self, base: Snapshot, evaluator: TrialEvaluator, evidence: Evidence
    ) -> tuple[TrialEvaluator, Evidence]:
        """Repeat the evaluation against the newest healthy generation if the baseline is of an unverified lineage."""
        verified, baseline = find_verified_generation(base, evaluator.trial), evaluator.baseline.manifest
        if verified is None or baseline is None or base.manifests[verified].lineage == baseline.lineage:
            return evaluator, evidence
        fleet, (release, reports) = self._context.fleet, self._select_trial_inputs(base, evaluator)
        traffic_start_s = evaluator.traffic_start_s
        evaluator = TrialEvaluator(copy.deepcopy(evaluator.history), base, fleet, verified)
        evaluator.traffic_start_s = traffic_start_s
        times_s = asyncio.get_running_loop().time(), self._clock.age_s
        return evaluator, evaluator.evaluate_reports(fleet, release, reports, *times_s)

    def _select_trial_inputs(self, base: Snapshot, evaluator: TrialEvaluator) -> tuple[Release, Reports]:
        if (released := self._released_trial) and released.evaluator is evaluator:
            return released.release, released.reports
        return base.state.release, self._status.get_connected_nodes()

    def _log_verdict(self, evaluator: TrialEvaluator, result: str, reason: str) -> None:
        trial = evaluator.trial
        if action := {"passed": "release", "rejected": "roll_back"}.get(result):
            self._context.metrics[f"canary_verdicts_total:{action}"] += 1
        self._context.log.emit_event(
            "trial_stage_finished",
            "info" if result == "passed" else "warning",
            generation=trial.generation,
            stage=trial.stage,
            result=result,
            reason=reason,
        )

    def _select_machines(self) -> tuple[str, ...]:
        fleet = self._context.fleet
        machine_ids = selection.select_staged_machines(fleet, self._status.get_connected_nodes())
        if self._has_seen_hub and not machine_ids:  # An outage of the hubs must not skip the stage.
            return selection.select_staged_machines(fleet, fleet.machines_by_id)
        return machine_ids

    def list_busy_towers(self) -> set[str]:
        """Return the busier half of the towers with traffic. The others may take minutes to supply enough evidence."""
        nodes = self._status.get_connected_nodes().items()
        rates = {key: node.requests_per_s for key, node in nodes if node.is_serving and not is_unanswered_guest(node)}
        median_rate = statistics.median_low([rate for rate in rates.values() if rate] or [0])
        return {tower_id for tower_id, rate in rates.items() if rate >= median_rate}

    def _update_conditions(self, state: CoreState) -> None:
        conditions = self._context.conditions
        conditions.pop("generation_rejected", None)
        conditions.pop("generation_unhealthy", None)
        if self._leadership.get_leader_id() != self._context.node_id:
            return
        if item := state.get_record(state.failed_ancestors.get(state.release.released, 0)):
            conditions["generation_unhealthy"] = f"generation {item.generation} is {item.verdict}: {item.reason}"
        for record in reversed(state.history):
            if record.verdict == "rejected" and time.time() - record.timestamp_seconds < REJECTION_CONDITION_S:
                conditions["generation_rejected"] = f"generation {record.generation} was rejected: {record.reason}"
            if record.verdict == "rejected" or (record.verdict == "healthy" and record.kind != "rollback"):
                break


def _list_served_generations(state: CoreState) -> list[int]:
    return [number for number in (state.release.released, state.release.canary) if number]


def _fail_open_import(state: CoreState, evaluator: TrialEvaluator, verdict: Verdict, reason: str) -> CoreState:
    """An import without a verdict fails with the copy or the descendant that has continued its trial."""
    manifest = evaluator.manifest
    if evaluator.baseline.is_learned_step or state.get_verdict(manifest.lineage) != "unverified":
        return state
    return state.update_record(manifest.lineage, verdict=verdict, reason=f"as generation {manifest.number}, {reason}")


def _has_open_import(base: Snapshot, lineage: int) -> bool:
    """Return whether the released `lineage` has replaced another one, and has neither passed nor failed against it."""
    state, trial = base.state, base.state.get_trial()
    if trial is None or state.release.released in state.failed_ancestors:
        return False
    baseline = base.manifests.get(state.trial_baseline or find_verified_generation(base, trial) or 0)
    return baseline is not None and baseline.lineage != lineage
