"""Completes a state for its commit: derives verdicts and the release. This module does no I/O."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from cellcascade.core.policy.state import RELEASED_SUSPECT_COUNT, STATE_FORMAT_VERSION, CoreState
from cellcascade.generation.graph import GenerationGraph
from cellcascade.generation.history import WaveRecord
from cellcascade.generation.manifest import Manifest


def derive_verdicts(state: CoreState, graph: GenerationGraph) -> CoreState:
    """Return `state` with the suspects, failed ancestors, verdicts and rollback target that follow from `graph`."""
    state = replace(state, suspect_ancestors=extend_suspects(state.suspect_ancestors, graph.manifests))
    state = _record_waves(_extend_failed_verdicts(state, graph))
    if state.release.rollback_target in state.suspect_ancestors:
        target = state.select_healthiest(state.released_generations[:-1])
        if target is not None and target not in state.suspect_ancestors and target not in state.failed_ancestors:
            state = state.update_release(rollback_target=target)
    if state.release.head and state.release.recovery != state.build_recovery_record(state.release):
        state = state.update_release()
    return replace(state, format_version=STATE_FORMAT_VERSION)


def select_refuted_imports(imports: Iterable[int], suspects: Mapping[int, int]) -> tuple[int, ...]:
    """Return the newest of `imports` that are not among the values of `suspects`."""
    return tuple(sorted(set(imports).difference(suspects.values()))[-RELEASED_SUSPECT_COUNT:])


def extend_suspects(suspects: Mapping[int, int], manifests: Mapping[int, Manifest]) -> dict[int, int]:
    """Return `suspects` with each suspect import of `manifests`, its copies and its descendants."""
    extended, by_lineage = dict(suspects), {ancestor: ancestor for ancestor in suspects.values()}
    by_lineage |= {manifests[key].lineage: ancestor for key, ancestor in suspects.items() if key in manifests}
    for number, manifest in sorted(manifests.items()):
        if ancestor := by_lineage.get(manifest.lineage) or extended.get(manifest.restores or 0):
            extended[number] = by_lineage[manifest.lineage] = ancestor
    return extended


def _record_waves(state: CoreState) -> CoreState:
    """Copy the waves to the import's record, because the next generation removes them from the release."""
    rollout = state.release.rollout
    if rollout is None or rollout.is_shadow or (verdict := state.get_verdict(rollout.generation)) == "rejected":
        return state
    passed_count = len(rollout.waves) - (not rollout.has_passed and verdict != "healthy")
    waves = tuple(
        WaveRecord(wave.selector, wave.tower_count or None, "passed" if index < passed_count else "started")
        for index, wave in enumerate(rollout.waves)
    )
    return state.update_record(rollout.generation, waves=waves)


def _extend_failed_verdicts(state: CoreState, graph: GenerationGraph) -> CoreState:
    manifests, ancestors = graph.manifests, _find_failed_ancestors(state, graph)
    retained = {key: value for key, value in ancestors.items() if key in state.retained}
    state = replace(state, failed_ancestors=state.select_failed_imports(ancestors) | retained)
    for record in state.history:
        number, ancestor = record.generation, ancestors.get(record.generation)
        if ancestor == number and record.verdict in ("healthy", "unverified"):
            state = state.update_record(number, verdict="unhealthy", reason="it failed after this record was saved")
        elif ancestor is not None and record.verdict == "healthy":
            if (
                manifests.keys() >= {ancestor, number}
                and manifests[ancestor].content_hash == manifests[number].content_hash
            ):
                reason = f"it restores generation {ancestor}, which was {state.get_verdict(ancestor)}"
                state = state.update_record(number, verdict="unhealthy", reason=reason)
            else:
                reason = f"it descends from the {state.get_verdict(ancestor)} generation {ancestor}"
                state = state.update_record(number, verdict="unverified", reason=reason)
    if state.release.rollback_target in ancestors:
        target = state.select_healthiest(state.released_generations[:-1])
        if target is not None and target not in ancestors:
            state = state.update_release(rollback_target=target)
    return state


def _find_failed_ancestors(state: CoreState, graph: GenerationGraph) -> dict[int, int]:
    """The entries of `state` stay valid after the manifests that connect them to their ancestors have expired."""
    verdicts = {record.generation: record.verdict for record in state.history}
    ancestors = dict(state.failed_ancestors)
    for number, manifest in graph.manifests.items():
        parent = graph.find_verdict_source(number)
        if parent is not None and parent in ancestors:
            ancestors[number] = ancestors[parent]
        elif verdicts.get(number) == "unhealthy" or (manifest.kind, verdicts.get(number)) == ("import", "rejected"):
            ancestors.setdefault(number, number)
    return ancestors
