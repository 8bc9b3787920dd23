"""Finds the generations that a rollback discards or brings back. This module does no I/O."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from cellcascade.generation.chain import is_parent
from cellcascade.generation.history import ReleaseRecord
from cellcascade.generation.manifest import Manifest, Signed

RELEASED_VERDICTS = ("healthy", "unverified", "unhealthy")


class Ancestry(NamedTuple):
    """The generations that precede a rollback, without those that earlier rollbacks had discarded by then."""

    numbers: set[int]
    repeated: set[int]
    """Those of `numbers` that a later one, or the rollback itself, repeats."""
    end: int
    """The first generation on the way back that has no manifest. Nothing is known about those below it."""


def trace_ancestry(manifests: Mapping[int, Manifest], signed: Mapping[int, Signed], restores: int) -> Ancestry:
    number, numbers, repeated = restores, {restores}, {restores}
    while manifest := manifests.get(number):
        numbers.add(number := manifest.restores or _find_predecessor(manifests, signed, manifest))
        if manifest.restores:
            repeated.add(number)
    return Ancestry(numbers, repeated, number)


def _find_predecessor(manifests: Mapping[int, Manifest], signed: Mapping[int, Signed], manifest: Manifest) -> int:
    """A fold follows its own lineage, and an import the one that was served. Other folds can lie in between."""
    earlier = _list_linked_manifests(manifests, signed, manifest)
    lineages = (
        [manifest.lineage]
        if manifest.kind == "learned"
        else [item.lineage for item in earlier if item.kind != "learned"]
    )
    numbers = (item.number for item in earlier if not lineages or item.lineage == lineages[0])
    return next(numbers, (manifest, *earlier)[-1].number - 1)


def _list_linked_manifests(
    manifests: Mapping[int, Manifest], signed: Mapping[int, Signed], manifest: Manifest
) -> list[Manifest]:
    """Return the manifests before `manifest`, newest first, up to a missing one."""
    linked = [manifest]
    for number in sorted((number for number in manifests if number < manifest.number), reverse=True):
        if not is_parent(number, signed[number], linked[-1]):
            break
        linked.append(manifests[number])
    return linked[1:]


def apply_rollback(
    history: Sequence[ReleaseRecord], released: Sequence[int], ancestry: Ancestry, generation: int
) -> tuple[tuple[ReleaseRecord, ...], list[int]]:
    """Return `history` and the earlier `released` generations after the rollback `generation`, with `ancestry`."""
    records = []
    remaining = {number for number in released if number < ancestry.end or number in ancestry.numbers}
    for record in history:
        number, verdict = record.generation, record.verdict
        is_in_fleet_trial = verdict == "in_trial" and number in released
        if number in ancestry.numbers:
            if verdict == "rolled_back":
                reason = f"generation {generation} undid its rollback"
                record = replace(record, verdict=record.earlier_verdict, reason=reason)
            if record.verdict in RELEASED_VERDICTS:
                remaining.add(number)
        elif number > ancestry.end and (verdict in ("healthy", "unverified") or is_in_fleet_trial):
            earlier, reason = "unverified" if verdict == "in_trial" else verdict, f"by generation {generation}"
            record = replace(record, verdict="rolled_back", earlier_verdict=earlier, reason=reason)
        records.append(record)
    return tuple(records), sorted(remaining - ancestry.repeated)
