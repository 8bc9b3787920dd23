"""Derives `CoreState.suspect_ancestors` from any of its entries. This module does no I/O."""

from collections.abc import Iterable, Mapping

from cellcascade.generation.manifest import Manifest, Release
from cellcascade.generation.recovery_record import RecoveryRecord


def extend_suspects(suspects: Mapping[int, int], manifests: Mapping[int, Manifest]) -> dict[int, int]:
    """Return `suspects` with each suspect import of `manifests`, its copies and its descendants."""
    extended, by_lineage = dict(suspects), {ancestor: ancestor for ancestor in suspects.values()}
    by_lineage |= {manifests[key].lineage: ancestor for key, ancestor in suspects.items() if key in manifests}
    for number, manifest in sorted(manifests.items()):
        if ancestor := by_lineage.get(manifest.lineage) or extended.get(manifest.restores or 0):
            extended[number] = by_lineage[manifest.lineage] = ancestor
    return extended


def merge_suspects(earlier: Mapping[int, int], release: Release, manifests: Mapping[int, Manifest]) -> dict[int, int]:
    """Return the suspects of `release`, and those of an old disk or a backup whose suspicion it has not ended.

    A suspicion has ended if `release` uses a generation of the import, which it lists as neither suspect nor
    unvalidated.
    """
    if (recovery := release.recovery) is None:
        return extend_suspects(earlier, manifests)
    earlier, current = extend_suspects(earlier, manifests), dict(recovery.suspect_ancestors)
    used = {earlier.get(number or 0) for number in (release.released, release.rollback_target, recovery.trial_baseline)}
    ended = used - {*current.values(), *dict(recovery.unvalidated_imports)}
    return extend_suspects({key: value for key, value in earlier.items() if value not in ended} | current, manifests)


def list_unknown_validations(imports: Iterable[int], release: Release, manifests: Mapping[int, Manifest]) -> list[int]:
    """Return the unvalidated `imports` of an old disk or a backup about whose validation `release` says nothing."""
    origins = extend_suspects(own_origins := {number: number for number in imports}, manifests)
    recovery = release.recovery or RecoveryRecord()
    known = {origins.get(key or 0) for key in (release.released, release.rollback_target, recovery.trial_baseline)}
    known.update(dict(recovery.unvalidated_imports), dict(recovery.failed_ancestors).values())
    return [number for number in own_origins if number not in known]
