"""Merges what the core's disks, the hubs and backups know into one state. This module does no I/O.

Each command's subject, each generation's verdict and each import's suspicion is one record. The newest state that has
the record decides it. Failures are final, so they are united.
"""

from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from cellcascade.core.policy.branches import MAX_ARCHIVED_TIP_COUNT
from cellcascade.core.policy.state import RELEASED_SUSPECT_COUNT, CoreState
from cellcascade.core.policy.verdicts import extend_suspects, select_refuted_imports
from cellcascade.core.recovery.field_rules import RELEASE_RULES, STATE_RULES, Rule, select_fields
from cellcascade.generation import commands
from cellcascade.generation.graph import GenerationGraph
from cellcascade.generation.history import ReleaseRecord, Verdict
from cellcascade.generation.manifest import Manifest, Release
from cellcascade.generation.recovery_record import RecoveryRecord

RETURNED_CAUSE = "returned by a hub or a backup"
"""Marks a record that the core has made up for a generation whose own record is lost."""
MAX_SKIPPED_RANGE_COUNT = 4
MAX_UNITED_COUNTS = {"archived_tips": MAX_ARCHIVED_TIP_COUNT, "skipped_ranges": MAX_SKIPPED_RANGE_COUNT}
"""A merge keeps this many of the last entries of all releases."""
_SHADOW_SUBJECTS = (commands.SHADOW, commands.MODELS)
"""A command on either can end a shadow run."""


def expand_release(release: Release) -> CoreState:
    """Return the part of a state that `release`, a hub's copy, preserves. It has no history."""
    recovery = release.recovery or RecoveryRecord()
    return CoreState(
        release=release,
        requests=release.requests,
        trial_baseline=recovery.trial_baseline,
        unvalidated_imports=dict(recovery.unvalidated_imports),
        inactive_validations=recovery.inactive_validations,
        failed_ancestors=dict(recovery.failed_ancestors),
        suspect_ancestors=dict(recovery.suspect_ancestors),
        interrupted_import=recovery.interrupted_import,
        interrupted_baseline=recovery.interrupted_baseline,
        lost_generations=recovery.lost_generations,
        refuted_imports=recovery.refuted_imports,
    )


def complete_release(state: CoreState) -> CoreState:
    """Return `state` with all that it implies in its release. The releases of earlier versions have fewer fields."""
    return replace(state, release=replace(state.update_release().release, sequence=state.release.sequence))


def merge_states(own: CoreState, others: Sequence[CoreState], newest: CoreState, graph: GenerationGraph) -> CoreState:
    """Return `own` with the commands, verdicts, failures, suspicions and open validations of all states.

    `newest` is the one of them from whose models the core continues. The order of `others` does not matter, and a
    second merge of any changes nothing. What `own` retains and releases stays, because weights must be read first.
    """
    earlier = [state for state in (*others, own) if state.history and state is not newest]  # Else it has only commands.
    earlier.sort(key=lambda state: state.release.sequence)
    release = commands.merge_commands(own.release, [state.release for state in others])
    suspects, failed, inactive = dict[int, int](), dict[int, int](), set(newest.inactive_validations)
    refuted = {number for state in (*earlier, newest) for number in state.refuted_imports}
    for state in earlier:
        suspects = _omit_refuted(suspects, state) | _omit_ended_suspicions(state, newest, graph.manifests)
        failed |= state.failed_ancestors
        unknown = _list_unknown_validations(state.unvalidated_imports, newest, graph.manifests)
        inactive |= {*state.inactive_validations, *unknown}.difference(newest.released_generations)
    suspects = extend_suspects(_omit_refuted(suspects, newest) | newest.suspect_ancestors, graph.manifests)
    fields = select_fields(release, RELEASE_RULES, Rule.COMMAND)
    for name, count in MAX_UNITED_COUNTS.items():
        items = {item for state in (own, *others) for item in getattr(state.release, name)}
        fields[name] = tuple(sorted(items)[-count:])
    return replace(
        own,
        release=replace(own.release, **fields),
        **select_fields(release, STATE_RULES, Rule.COMMAND),
        history=_merge_records(earlier, newest, graph),
        failed_ancestors=failed | newest.failed_ancestors,
        suspect_ancestors=suspects,
        refuted_imports=select_refuted_imports(refuted, suspects),
        inactive_validations=tuple(sorted(inactive)),
    )


def merge_shadow_runs(newest: CoreState, states: Iterable[CoreState]) -> CoreState:
    """Return `newest`, whose models the core continues, with any later start or end of a shadow run in `states`."""
    get_sequence, release = commands.get_command_sequence, newest.release
    last = max((state.release for state in states), key=lambda item: get_sequence(item, commands.SHADOW))
    is_later = all(get_sequence(last, commands.SHADOW) > get_sequence(release, key) for key in _SHADOW_SUBJECTS)
    has_open_waves = newest.interrupted_import or release.staged or release.canary
    if not is_later or has_open_waves or last.get_shadow() == release.get_shadow():
        return newest
    return replace(newest, release=replace(release, rollout=last.rollout if last.get_shadow() else None))


def _merge_records(
    earlier: Sequence[CoreState], newest: CoreState, graph: GenerationGraph
) -> tuple[ReleaseRecord, ...]:
    """A record that the core has made up yields to a real one, but keeps a verdict that the hubs have preserved."""
    records = {record.generation: record for record in newest.history}
    for state in reversed(earlier):
        for record in state.history:
            known = records.get(record.generation)
            if known is None or (known.cause == RETURNED_CAUSE != record.cause):
                # After a hub's release, the recovery's own rollback updates the verdicts.
                records[record.generation] = (
                    _update_record(record, known, state, newest, graph) if newest.history else record
                )
    return tuple(records[number] for number in sorted(records))


def _update_record(
    record: ReleaseRecord, known: ReleaseRecord | None, source: CoreState, newest: CoreState, graph: GenerationGraph
) -> ReleaseRecord:
    """Return `record`, of `source`, with what has become of its generation in `newest`, whose record is `known`."""
    number, known_verdict = record.generation, known.verdict if known else "replaced"
    if known and known_verdict in ("healthy", "unhealthy", "rejected"):
        return replace(record, verdict=known_verdict, reason=known.reason or record.reason)
    if record.verdict not in ("in_trial", "healthy", "unverified"):
        return record
    verdict: Verdict = "healthy" if record.verdict == "healthy" else "unverified"
    is_unreleased = number > source.release.released and known_verdict == "replaced"
    if is_unreleased or 0 < newest.recovered_release.released < number < newest.min_generation:
        return replace(
            record, verdict="replaced", reason=f"the core had continued with generation {newest.min_generation}"
        )
    if known_verdict == "rolled_back" or graph.is_rolled_back(number):
        return replace(record, verdict="rolled_back", earlier_verdict=verdict, reason="after the backup")
    return replace(record, verdict=verdict)


def _omit_refuted(suspects: Mapping[int, int], later: CoreState) -> dict[int, int]:
    """While the validation of an import is open in `later`, its refutation may precede the entries of `suspects`."""
    refuted = set(later.refuted_imports).difference(later.unvalidated_imports)
    return {number: ancestor for number, ancestor in suspects.items() if ancestor not in refuted}


def _omit_ended_suspicions(state: CoreState, newest: CoreState, manifests: Mapping[int, Manifest]) -> dict[int, int]:
    """Return the suspects of `state`, except those of an import that `newest` uses and has finished validating."""
    is_same_epoch = newest.release.hub_sets and newest.release.min_generation == state.min_generation
    listed = set(newest.suspect_ancestors.values())
    if is_same_epoch and state.release.sequence < newest.release.sequence and len(listed) < RELEASED_SUSPECT_COUNT:
        # One core wrote both, and `newest` omits no suspect import.
        return {number: ancestor for number, ancestor in state.suspect_ancestors.items() if ancestor in listed}
    suspects = extend_suspects(state.suspect_ancestors, manifests)
    kept = {*newest.released_generations, *(number for number in newest.retained if number >= newest.min_generation)}
    ended = set(map(suspects.get, kept)).difference(newest.inactive_validations)
    ended.update(map(suspects.get, newest.list_named_generations() if newest.release.recovery else ()))
    ended.difference_update(listed, newest.unvalidated_imports)
    return {number: ancestor for number, ancestor in suspects.items() if ancestor not in ended}


def _list_unknown_validations(imports: Iterable[int], newest: CoreState, manifests: Mapping[int, Manifest]) -> set[int]:
    """Return the unvalidated `imports` of an earlier state about whose validation `newest` says nothing."""
    origins = extend_suspects({number: number for number in imports}, manifests)
    known = {*map(origins.get, newest.list_named_generations()), *newest.unvalidated_imports}
    return set(imports) - known - set(newest.failed_ancestors.values())
