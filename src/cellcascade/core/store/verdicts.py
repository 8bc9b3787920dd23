"""Completes a state for its commit: derives verdicts and the release, and bounds its size. This module does no I/O."""

from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from cellcascade.config.fleet import Fleet
from cellcascade.core.store.etcd.tunnel import compute_transfer_time_s
from cellcascade.core.store.state import STATE_FORMAT_VERSION, CoreState
from cellcascade.generation.graph import GenerationGraph
from cellcascade.generation.history import SCORED_MODELS, ReleaseRecord
from cellcascade.generation.manifest import Manifest

MAX_DETAILED_HISTORY_BYTES = 128 << 10
"""Older records are shortened. A commit sends the old and the new state to etcd, whose limit is 1.5 MiB."""
MAX_DETAILED_TRANSFER_S = 0.5
"""A swap carries two states to etcd's leader and back, while the sites' heartbeats wait. etcd ends it after 8 s."""
MAX_SHORT_REASON_LENGTH = 160


def compute_max_detailed_bytes(fleet: Fleet) -> int:
    """Return the size of the newest history records that stay unshortened on the budget between the core nodes."""
    if len(fleet.cores) == 1:
        return MAX_DETAILED_HISTORY_BYTES
    return min(MAX_DETAILED_HISTORY_BYTES, int(MAX_DETAILED_TRANSFER_S / compute_transfer_time_s(fleet, 1)))


def derive_verdicts(
    state: CoreState, graph: GenerationGraph, max_detailed_bytes: int = MAX_DETAILED_HISTORY_BYTES
) -> CoreState:
    """Return `state` with the suspects, failed ancestors, verdicts and rollback target that follow from `graph`."""
    state = replace(state, suspect_ancestors=extend_suspects(state.suspect_ancestors, graph.manifests))
    state = _extend_failed_verdicts(state, graph)
    if state.release.rollback_target in state.suspect_ancestors:
        target = state.select_healthiest(state.released_generations[:-1])
        if target is not None and target not in state.suspect_ancestors and target not in state.failed_ancestors:
            state = state.update_release(rollback_target=target)
    if state.release.head and state.release.recovery != state.build_recovery_record(state.release):
        state = state.update_release()
    history = _limit_history(state.history, max_detailed_bytes)
    return replace(state, format_version=STATE_FORMAT_VERSION, history=history)


def extend_suspects(suspects: Mapping[int, int], manifests: Mapping[int, Manifest]) -> dict[int, int]:
    """Return `suspects` with each suspect import of `manifests`, its copies and its descendants."""
    extended, by_lineage = dict(suspects), {ancestor: ancestor for ancestor in suspects.values()}
    by_lineage |= {manifests[key].lineage: ancestor for key, ancestor in suspects.items() if key in manifests}
    for number, manifest in sorted(manifests.items()):
        if ancestor := by_lineage.get(manifest.lineage) or extended.get(manifest.restores or 0):
            extended[number] = by_lineage[manifest.lineage] = ancestor
    return extended


def _limit_history(history: tuple[ReleaseRecord, ...], max_detailed_bytes: int) -> tuple[ReleaseRecord, ...]:
    records, size_bytes = [], 0
    for record in reversed(history):
        size_bytes += len(msgspec.msgpack.encode(record))
        records.append(record if size_bytes <= max_detailed_bytes else _shorten_record(record))
    return tuple(reversed(records))


def _shorten_record(record: ReleaseRecord) -> ReleaseRecord:
    """Sum the counts of all classes. That keeps the log loss and the accuracy, but not the recall and the cost."""
    scores = {
        name: tuple(
            replace(
                score, label_counts=(sum(score.label_counts),), correct_counts=(sum(score.correct_counts),), costs=None
            )
            for score in getattr(record, name)
        )
        for name in (f"{model}_scores" for model in SCORED_MODELS)
    }
    return replace(record, reason=record.reason[:MAX_SHORT_REASON_LENGTH], **scores)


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
