"""Continues the `fleet` stage of the released generation while a later one is in trial. This module does no I/O."""

import math

from msgspec.structs import replace

from cellcascade.config.fleet import Fleet
from cellcascade.core.policy.state import Trial
from cellcascade.core.release.baseline import find_verified_generation
from cellcascade.core.release.controls import Reports
from cellcascade.core.release.trial import Evidence, TrialEvaluator, TrialHistory
from cellcascade.core.store.snapshot import Snapshot


def find_released_trial(base: Snapshot) -> Trial | None:
    """Return the `fleet` stage of a released import that a later generation's stage hides from `get_trial`."""
    state, release = base.state, base.state.release
    if not (base.released and (later := base.manifests.get(release.staged or release.canary or 0))):
        return None
    trial, verdict = Trial(release.released, "fleet", state.trial_baseline, True), state.get_verdict(release.released)
    if trial.baseline not in state.retained:  # A learned generation continues an unenforced trial by itself.
        if later.kind != "import" or verdict != "unverified" or release.released in state.failed_ancestors:
            return None
        baseline = find_verified_generation(base, trial) or max(state.released_generations[:-1], default=None)
        trial = trial._replace(baseline=baseline, is_enforced=False)
    is_import = trial.baseline and base.manifests[trial.baseline].lineage != base.released.lineage
    return trial if is_import and verdict != "healthy" else None


class ReleasedTrial:
    """It has no timeout, because the later stage ends with a release or a rollback, which both continue the trial."""

    def __init__(self, base: Snapshot, trial: Trial, fleet: Fleet) -> None:
        self.evaluator = TrialEvaluator(TrialHistory(trial), base, fleet, trial.baseline)
        self.release = replace(base.state.release, staged=None, staged_machine_ids=(), canary=None)
        self.reports: Reports = {}
        """Without the towers that run the later generation."""
        self._passed_since_s = math.inf

    def find_verdict(self, fleet: Fleet, reports: Reports, now_s: float) -> Evidence | None:
        """Return the evidence once the generation has passed or failed."""
        history, number = self.evaluator.history, self.release.released
        later_ids = {key for key, node in reports.items() if node.generation > number and key in fleet.towers_by_id}
        history.member_ids -= later_ids
        history.group_member_ids -= later_ids
        self.reports = {key: node for key, node in reports.items() if key not in later_ids}
        evidence = self.evaluator.evaluate_reports(fleet, self.release, self.reports, now_s, 0.0)
        if evidence.node_count < min(2, len(fleet.towers)):
            return None
        if evidence.result == "passed" and evidence.decision_count >= fleet.release.canary_min_decisions:
            self._passed_since_s = min(self._passed_since_s, now_s)
        has_passed = evidence.result == "passed" and now_s >= self._passed_since_s + fleet.release.trial_duration_s
        return evidence if has_passed or evidence.result == "failed" else None
