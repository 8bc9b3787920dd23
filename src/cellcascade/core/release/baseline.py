"""Selects the measurements with which a generation in trial is compared. This module does no I/O.

The generation that a tower ran last may be an import without a verdict, or a copy of the generation in trial.
"""

from cellcascade.core.policy.state import Trial
from cellcascade.core.release.checks import MIN_SAMPLE_SIZE, TrialReports, sum_losses
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.model.training.evaluation import MIN_COMPARISON_ROWS
from cellcascade.telemetry.node_reports import NodeReports


class Baseline:
    def __init__(self, snapshot: Snapshot, trial: Trial, generation: int | None) -> None:
        """`generation` is the baseline. Its copies, and earlier generations without a fault, can replace it."""
        state, manifests, manifest = snapshot.state, snapshot.manifests, snapshot.manifests[trial.generation]
        self.manifest = baseline = manifests.get(generation or 0)
        self.is_learned_step = manifest.kind == "learned" and manifest.lineage == (baseline or manifest).lineage
        """Whether only learning separates the generation in trial from the baseline."""
        self._generations: set[int] = set()
        self._is_predecessor = True
        self.fleet_loss: float | None = None
        self.was_compared_by_core = False
        """Whether the round that followed the baseline had enough samples to compare the two on the same rows."""
        if baseline is None:
            return
        content_hash = baseline.content_hash
        for record in state.history:
            number, losses = record.generation, sum_losses(record.tower_scores)
            if number >= trial.generation:
                break
            is_copy = number in manifests and manifests[number].content_hash == content_hash
            is_sound = record.verdict in ("healthy", "unverified") and number not in state.failed_ancestors
            if is_copy or (number < baseline.number and is_sound):
                self._generations.add(number)
                if losses.size >= MIN_SAMPLE_SIZE and not self.is_learned_step:
                    self.fleet_loss = losses.mean
            elif number > baseline.number and number in state.released_generations:
                self._is_predecessor = False
            if is_copy and sum_losses(record.tower_only_scores).size >= MIN_COMPARISON_ROWS:
                self.was_compared_by_core = self.is_learned_step
        # A rollback removes the generation that it repeats from `released_generations`.
        self._is_predecessor &= manifest.restores is None or manifest.restores in self._generations

    def select_reports(self, tower: NodeReports) -> TrialReports:
        previous, verified = tower.previous_generation, tower.verified_generation
        is_usable = previous is not None and previous.generation in self._generations
        # The site may have received no report of a generation that the tower ran only briefly.
        follows_baseline = self._is_predecessor and (is_usable or not (previous and previous.generation))
        replayed = tower.newest.replayed_baseline
        flags = follows_baseline, replayed in self._generations if replayed else follows_baseline
        if previous and is_usable and (self.is_learned_step or previous.newest.generation_decisions >= MIN_SAMPLE_SIZE):
            return TrialReports(tower, previous, *flags)
        if verified and verified.generation in self._generations:
            return TrialReports(tower, verified, *flags)
        return TrialReports(tower, previous if is_usable else None, *flags)


def find_verified_generation(snapshot: Snapshot, trial: Trial) -> int | None:
    """Return the newest healthy generation that was released before that of `trial`."""
    state = snapshot.state
    earlier = (number for number in state.released_generations if number < trial.generation)
    return max((number for number in earlier if state.get_verdict(number) == "healthy"), default=None)
