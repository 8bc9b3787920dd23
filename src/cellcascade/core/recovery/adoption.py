"""Adds generations from a hub, a backup or an old disk to the core's state, always together with their ledgers."""

import asyncio
import dataclasses
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from cellcascade.core.store.ledger import Ledger
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.state import CoreState, Snapshot
from cellcascade.core.store.suspicion import extend_suspects, list_unknown_validations, merge_suspects
from cellcascade.errors import InputError
from cellcascade.generation.chain import ManifestChain
from cellcascade.generation.history import ReleaseRecord, Verdict
from cellcascade.generation.manifest import Manifest
from cellcascade.node.context import NodeContext

_RETURNED_CAUSE = "returned by a hub or a backup"


def extend_chain(chain: ManifestChain, other: Snapshot) -> list[int]:
    """Add the manifests of `other` up to the first that contradicts `chain`, and return its retained ones among them.

    The number of a lost commit that no hub has seen can have been issued again.
    """
    for number, signed in other.signed_manifests.items():
        try:
            chain.add_manifest(signed)
        except InputError:
            return [retained for retained in other.state.retained if retained < number]
    return list(other.state.retained)


async def adopt_generations(context: NodeContext, replica: Replica, base: Snapshot, numbers: Iterable[int]) -> Snapshot:
    """Return a base that also retains `numbers`. `base` must list their manifests, and the core hold their blobs."""
    for number in numbers:
        ref = base.manifests[number].ledger
        ledger = await replica.load_ledger(ref, number) if ref else Ledger()
        base = await asyncio.to_thread(_retain_generations, context, base, [number], ledger)
    return base


async def adopt_state(
    context: NodeContext, replica: Replica, base: Snapshot, other: Snapshot, numbers: Collection[int]
) -> Snapshot:
    """Like `adopt_generations`, for those generations of the earlier state `other` that are still complete."""
    tips = other.state.branch_tips
    numbers = [*(number for number in numbers if number not in tips), *(tip for tip in tips if tip in numbers)]
    if {other.state.release.head, *tips} <= set(numbers):  # Its ledger then also covers those without an exact one.
        return await asyncio.to_thread(_retain_generations, context, base, numbers, other.ledger)
    exact = [number for number in numbers if other.manifests[number].has_exact_ledger]
    return await adopt_generations(context, replica, base, exact)


def adopt_records(state: CoreState, other: CoreState, chain: ManifestChain, numbers: Collection[int]) -> CoreState:
    """Return `state` with the records that it has lost of the generations `numbers` of the earlier state `other`."""
    failed_ancestors = {key: value for key, value in other.failed_ancestors.items() if key in numbers}
    records, graph = {record.generation: record for record in state.history}, chain.build_graph()
    for record in filter(None, map(other.get_record, {*numbers, *failed_ancestors.values()})):
        number, own = record.generation, records.get(record.generation)
        if own and own.cause != _RETURNED_CAUSE:
            continue
        if own and own.verdict in ("healthy", "unhealthy", "rejected"):
            record = replace(record, verdict=own.verdict, reason=own.reason or record.reason)
        elif record.verdict in ("in_trial", "healthy", "unverified"):
            verdict: Verdict = "healthy" if record.verdict == "healthy" else "unverified"
            is_unreleased = number > other.release.released and not (own and own.verdict != "replaced")
            if is_unreleased or 0 < state.recovered_release.released < number < state.loss_min_generation:
                reason = f"the core had continued with generation {state.min_generation}"
                record = replace(record, verdict="replaced", reason=reason)
            elif (own and own.verdict == "rolled_back") or graph.is_rolled_back(number):
                record = replace(record, verdict="rolled_back", earlier_verdict=verdict, reason="after the backup")
            else:
                record = replace(record, verdict=verdict)
        records[number] = record
    history = tuple(records[number] for number in sorted(records))
    release = state.update_release().release
    suspects = merge_suspects(_omit_ended_suspicions(state, other, chain), release, chain.manifests)
    unknown = list_unknown_validations(other.unvalidated_imports, release, chain.manifests)
    lost = {*other.inactive_validations, *unknown}.difference(state.released_generations)
    return replace(
        state,
        history=history,
        failed_ancestors=failed_ancestors | state.failed_ancestors,
        suspect_ancestors=suspects | state.suspect_ancestors,
        inactive_validations=tuple(sorted({*state.inactive_validations, *lost})),
    )


def _omit_ended_suspicions(state: CoreState, other: CoreState, chain: ManifestChain) -> dict[int, int]:
    """Return the suspects of `other`, except those of an import that `state` has kept and has finished validating."""
    suspects = extend_suspects(other.suspect_ancestors, chain.manifests)
    kept = (key for key in state.retained if key >= state.loss_min_generation or key in state.released_generations)
    undecided = {*state.suspect_ancestors.values(), *state.unvalidated_imports, *state.inactive_validations}
    ended = set(map(suspects.get, kept)) - undecided
    return {key: ancestor for key, ancestor in suspects.items() if ancestor not in ended}


def build_returned_record(context: NodeContext, state: CoreState, manifest: Manifest) -> ReleaseRecord:
    return ReleaseRecord(
        generation=manifest.number,
        timestamp_seconds=context.get_unix_time_s(),
        kind=manifest.kind,
        cause=_RETURNED_CAUSE,
        restores=manifest.restores,
        verdict="replaced",
        reason=f"the core had continued with generation {state.min_generation}",
    )


def _retain_generations(context: NodeContext, base: Snapshot, numbers: Collection[int], ledger: Ledger) -> Snapshot:
    settings, records = context.fleet.release, []
    for manifest in map(base.manifests.__getitem__, numbers):
        if not base.state.has_retained(manifest.number):
            base = base.retain_branch(manifest.number)
        if not base.state.get_record(manifest.number):
            records.append(build_returned_record(context, base.state, manifest))
    state = replace(
        base.state,
        ledger=None,  # It no longer names the merged ledger, for which `read_ledger` would take a generation's.
        retained=tuple(sorted({*base.state.retained, *numbers})),
        recovered=tuple(sorted({*base.state.recovered, *numbers})),
        recovered_until=base.state.next_generation + settings.retained_generations,
        history=tuple(sorted([*base.state.history, *records], key=lambda record: record.generation)),
    )
    return dataclasses.replace(base, state=state.update_release(), ledger=base.ledger.merge_ledger(ledger))
