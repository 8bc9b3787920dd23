"""Continues from the release that has the operator's newest command, whether a hub, a backup or an old disk held it."""

from collections.abc import Iterable

from msgspec.structs import replace

from cellcascade.core.policy.state import RELEASED_HISTORY_COUNT, CoreState
from cellcascade.core.recovery.adoption import build_returned_record
from cellcascade.core.release.rollback import commit_rollback
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.generation.graph import GenerationGraph
from cellcascade.generation.history import Verdict
from cellcascade.generation.manifest import Release
from cellcascade.generation.recovery_record import RecoveryRecord
from cellcascade.node.context import NodeContext

_LOST_REASON = "the core lost its state, and with it the result of the trial"


def find_interrupted_import(base: Snapshot, newest: Release, released: int) -> int | None:
    """Return the newest import that `newest` has in force and that generation `released` does not follow."""
    if released:
        for number in (newest.staged, newest.canary, newest.released):
            if number and number > released and (manifest := base.manifests.get(number)) and manifest.kind == "import":
                return number
    return newest.recovery.interrupted_import if newest.recovery else None


def list_lost_generations(newest: CoreState, released: int, interrupted: int | None) -> tuple[int, ...]:
    """Return the generations that would continue `newest` better than `released` does, preferred first."""
    numbers = {newest.release.released, *(newest.release.recovery or RecoveryRecord()).released_generations}
    if newest.trial_baseline:  # Its trial starts again instead.
        numbers.discard(interrupted)
    later = sorted((key for key in numbers if key > released), reverse=True)
    return tuple(dict.fromkeys((*newest.lost_generations, *later)))[: 2 * RELEASED_HISTORY_COUNT]


def list_served_generations(graph: GenerationGraph, released: Iterable[int | None]) -> set[int]:
    """Return the `released` generations and their ancestors by folds. Any other one may never have passed a trial."""
    manifests, served = graph.manifests, set()
    for manifest in (manifests[number] for number in released if number in manifests and number):
        ancestors = graph.list_contained(manifest.number)
        served |= {manifest.number, *(key for key in ancestors if manifests[key].lineage == manifest.lineage)}
    return served


def find_lost_rollback(base: Snapshot, own_released: int, released: int) -> tuple[int, int] | None:
    """If a rollback may separate `own_released` from `released`, return the generations for `roll_back_samples`.

    The samples of `base` were collected up to `own_released`. Missing manifests or an import can hide a rollback.
    """
    manifests, graph = base.manifests, base.build_graph()
    ancestors = graph.trace_served_history(released).numbers
    common = ancestors & graph.trace_served_history(own_released).numbers
    missed = [key for key in (ancestors - common) & manifests.keys() if manifests[key].kind == "rollback"]
    if not own_released:  # The core has no samples, but the towers may still send those from before a rollback.
        by_operator = [key for key in missed if manifests[key].lineage == key]
        return (0, max(by_operator)) if by_operator else None
    return (max(common, default=0), base.state.next_generation) if missed or not common else None


async def continue_release(
    context: NodeContext, replica: Replica, base: Snapshot, newest: CoreState, released: int, own: Release, cause: str
) -> None:
    """Commit a rollback to `released`, with the open trials of `newest`. The state of `base` is merged with it.

    `released` is that of `newest`, an earlier generation if no node stores that one, or 0 to release nothing.
    `own` is the release that `base` had before the merge.
    """
    state = _restore_records(context, base, newest, released, newest.release.head if newest.history else own.head)
    interrupted = find_interrupted_import(base, newest.release, released)
    is_stage_open = interrupted != newest.interrupted_import or released == newest.interrupted_baseline
    shadow = newest.release.get_shadow()
    rollout = newest.release.get_rollout(shadow if shadow in state.retained else interrupted)
    state = replace(
        state,
        # The rollback then ends no stage, and continues the trial of `released`.
        release=replace(state.release, released=released, staged=None, canary=None, rollout=rollout),
        trial_baseline=newest.trial_baseline if released == newest.release.released else None,
        unvalidated_imports=newest.unvalidated_imports,
        interrupted_import=interrupted,
        interrupted_baseline=state.next_generation if released and is_stage_open else None,
        lost_generations=list_lost_generations(newest, released, interrupted),
    )
    if released == newest.release.released and interrupted in (None, *state.retained):  # Their effects are in force.
        state = replace(state, requests=tuple(dict((*state.requests, *newest.requests)).items()))
    if released:
        lost_rollback = find_lost_rollback(base, own.released, released)
        await commit_rollback(replica, base.replace_state(state), released, cause, lost_rollback=lost_rollback)
    else:
        await replica.commit_snapshot(base.replace_state(replace(state, samples=None)))


def _restore_records(
    context: NodeContext, base: Snapshot, newest: CoreState, released: int, known_head: int
) -> CoreState:
    """Give each manifest of `base` a record, so that the rollback to `released` finds what is rolled back.

    The records of `base` are complete up to the generation `known_head`.
    """
    state, recovery, manifests = base.state, newest.release.recovery or RecoveryRecord(), base.manifests
    named = manifests.keys() & {released, newest.release.rollback_target, newest.trial_baseline}
    earlier = set((newest if newest.history else state).released_generations)
    graph = base.build_graph()
    served = list_served_generations(graph, named)
    records = {record.generation: record for record in state.history}
    for number, manifest in manifests.items():
        verdict: Verdict = "unverified" if number in served or number in earlier else "replaced"
        record = records.get(number) or build_returned_record(context, state, manifest)
        is_outdated = number in named and record.verdict not in ("healthy", "unhealthy", "unverified", "rolled_back")
        if number in recovery.healthy:
            record = replace(record, verdict="healthy", reason=record.reason if record.verdict == "healthy" else "")
        elif record.verdict == "in_trial" or is_outdated or (record.verdict == "replaced" and number in served):
            record = replace(record, verdict=verdict, reason=_LOST_REASON)
        records[number] = record
    ancestry = graph.trace_served_history(released)
    for number, ancestor in sorted(recovery.failed_ancestors, key=lambda item: item[0] not in named):
        if ancestor in records and records[ancestor].verdict not in ("unhealthy", "rejected"):
            reason = "it had failed before the core lost its state"
            is_discarded = number not in named and ancestor > ancestry.end and ancestor not in ancestry.numbers
            verdict = "rejected" if is_discarded else "unhealthy"
            records[ancestor] = replace(records[ancestor], verdict=verdict, reason=reason)
    if (end := ancestry.end) > known_head:
        # A rollback whose manifest no node holds may have discarded the generations before the gap.
        for number in [number for number in earlier - named if number < end]:
            earlier.remove(number)
            if number in records and records[number].verdict == "healthy":
                records[number] = replace(records[number], verdict="unverified", reason="it may have been rolled back")
    return replace(
        state,
        history=tuple(records[number] for number in sorted(records)),
        released_generations=tuple(number for number in state.retained if number in earlier or number in named),
    )
