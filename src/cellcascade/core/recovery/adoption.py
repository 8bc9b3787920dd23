"""Adds generations from a hub, a backup or an old disk to the core's state, always together with their ledgers."""

import asyncio
import dataclasses
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from cellcascade.core.policy.state import CoreState
from cellcascade.core.recovery.merge import RETURNED_CAUSE
from cellcascade.core.store.ledger import Ledger
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.errors import InputError
from cellcascade.generation.chain import ManifestChain
from cellcascade.generation.history import ReleaseRecord
from cellcascade.generation.manifest import Manifest
from cellcascade.node.context import NodeContext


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
    # Its ledger then also covers those without an exact one.
    if {other.state.release.head, *tips, *other.state.release.pending_folds} <= set(numbers):
        base = await asyncio.to_thread(_retain_generations, context, base, numbers, other.ledger)
        covered = tuple(sorted({*base.state.covered_archived_tips, *other.state.covered_archived_tips}))
        base = base.replace_state(replace(base.state, covered_archived_tips=covered))
    else:
        exact = [number for number in numbers if other.manifests[number].has_exact_ledger]
        base = await adopt_generations(context, replica, base, exact)
    return base.retain_lineages(tip for tip in tips if tip in numbers)


def build_returned_record(context: NodeContext, state: CoreState, manifest: Manifest) -> ReleaseRecord:
    return ReleaseRecord(
        generation=manifest.number,
        timestamp_seconds=context.get_unix_time_s(),
        kind=manifest.kind,
        cause=RETURNED_CAUSE,
        restores=manifest.restores,
        verdict="replaced",
        reason=f"the core had continued with generation {state.min_generation}",
    )


def _retain_generations(context: NodeContext, base: Snapshot, numbers: Collection[int], ledger: Ledger) -> Snapshot:
    settings, records = context.fleet.release, []
    for manifest in map(base.manifests.__getitem__, numbers):
        if not (base.state.has_retained(manifest.number) or manifest.number in base.state.release.pending_folds):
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
    base = dataclasses.replace(base, state=state.update_release(), ledger=base.ledger.merge_ledger(ledger))
    return base.retain_lineages(number for number in numbers if base.lacks_lineage_tip(number))
