"""Finds the generations of a lost branch whose deltas the core has since folded again."""

import asyncio
import itertools
from collections.abc import Collection, Container, Iterable, Mapping

import msgspec
from msgspec.structs import replace

from cellcascade.core.store.branches import is_import_without_deltas
from cellcascade.core.store.ledger import Ledger
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.state import Snapshot
from cellcascade.delta.records import DeltaId, Receipt
from cellcascade.generation.manifest import EMPTY_LEDGER, Manifest
from cellcascade.storage.blob_ref import BlobRef


async def find_duplicate_generations(
    replica: Replica, base: Snapshot, numbers: Collection[int], holder_ids: Container[str] = ()
) -> dict[int, int]:
    """Return those of `numbers` that must not be retained, each with a tip of `base` that has one of its deltas too.

    A generation that has the only copy of another delta is never returned. The hubs `holder_ids` still have each
    of their deltas that `base` lacks. `base` must list the manifests, and the core hold the ledgers.
    """
    graph = base.build_graph()
    manifests, tips = graph.manifests, base.state.release.branch_tips
    candidates = [key for key in sorted(numbers) if not base.state.has_retained(key) and manifests[key].exact_ledger]
    if not candidates:
        return {}
    ancestors = {key: graph.list_contained(key) for key in (*tips, *candidates)}
    ledgers = {tip: await replica.read_ledger(base, manifests[tip]) for tip in tips}

    state = base.state
    recovered = (manifests[key] for key in state.retained if key < state.min_generation)
    contained = {key for manifest in recovered for key in graph.list_contained(manifest.number)}

    def is_on_other_branch(number: int, tip: int) -> bool:
        """A second fold can give equal weights, and missing manifests can hide that `tip` descends from `number`."""
        if state.recovered_release.released < number < state.loss_min_generation <= tip and number not in contained:
            return True
        if _has_equal_tower(manifests, (tip, *ancestors[tip]), number):
            return manifests[number].kind == "learned"
        if manifests[tip].tower.spec == manifests[number].tower.spec:  # Folds in between may have left it unchanged.
            return False
        return _is_traced_past(manifests, (tip, *ancestors[tip]), number) and number not in (tip, *ancestors[tip])

    refolded: dict[int, int] = {}
    for number in candidates:
        delta_ids = await _read_delta_ids(replica, base, number)
        for tip in tips:
            is_exact = _is_ledger_exact(manifests, (tip, *ancestors[tip]), number)
            if is_exact and is_on_other_branch(number, tip) and any(delta_id in ledgers[tip] for delta_id in delta_ids):
                refolded[number] = tip
        if inherited := sorted(ancestors[number] & refolded.keys()):
            refolded.setdefault(number, refolded[inherited[0]])
    duplicates = {}
    for number, tip in refolded.items():
        ledger = await replica.read_ledger(base, manifests[number])
        if all(hub_id in holder_ids for hub_id in base.ledger.list_hubs_with_other_deltas(ledger)):
            duplicates[number] = tip
    return duplicates


async def drop_duplicate_branch(replica: Replica, base: Snapshot) -> Snapshot | None:
    """Return `base` without the last folds of one unused branch from before the last skip, if other tips repeat them.

    The core adopts the folds from an old disk before it has seen those of an excluded hub. This reads receipts,
    because a ledger forgets old IDs.
    """
    graph = base.build_graph()
    state, release, manifests = base.state, base.state.release, graph.manifests
    used = {release.head, release.released, release.rollback_target, state.trial_baseline, *release.pinned}
    used.update(state.unvalidated_imports.values())
    tips = release.branch_tips
    ancestors = {key: {key, *graph.list_contained(key)} for key in manifests.keys() & {*used, *state.branch_tips}}
    ledgers: dict[int, Ledger] = {}
    for tip in (tip for tip in tips if tip < state.min_generation and len(tips) > 1):
        shared = {key for other in state.branch_tips if other != tip for key in ancestors[other]}
        branch = sorted(ancestors[tip] - shared)
        folds = [manifests[key] for key in branch if manifests[key].kind == "learned"]
        sources = [manifests[key] for key in shared.union(branch) if manifests[key].kind != "rollback"]
        is_traced = all(
            any(
                other.number < item.number and other.tower.spec == (item.tower.patch_base or item.tower.spec)
                for other in sources
            )
            for item in map(manifests.__getitem__, branch)
            if item.kind != "import"
        )
        if not (folds and is_traced):
            continue
        if any(manifests[key].kind == "import" and manifests[key].ledger != EMPTY_LEDGER for key in branch):
            continue  # It repeats the weights of a fold whose manifest may be missing.
        reduced = None
        for index, fold in reversed(list(enumerate(folds))):
            dropped = {key for key in branch if key >= fold.number}
            if any(dropped & ancestors[key] for key in ancestors.keys() & used):
                break
            ledgers = ledgers or {key: await replica.read_ledger(base, manifests[key]) for key in tips}
            others = [
                ledgers[key]
                for key in tips
                if key != tip
                and (
                    manifests[key].tower.spec != fold.tower.spec
                    or _has_equal_tower(manifests, ancestors[key], fold.number)
                )
                and _is_traced_past(manifests, ancestors[key], fold.number)
                and _is_ledger_exact(manifests, ancestors[key], fold.number)
            ]
            delta_ids = await _read_delta_ids(replica, base, fold.number)
            if not (delta_ids and all(any(delta_id in ledger for ledger in others) for delta_id in delta_ids)):
                break
            new_tips = [key for key in tips if key != tip]
            if index:  # The earlier folds stay, so their last one becomes the tip.
                parent = folds[index - 1]
                is_complete = parent.number in state.retained and parent.exact_ledger
                if not is_complete or parent.tower.spec != fold.tower.patch_base:
                    continue
                new_tips.insert(tips.index(tip), parent.number)
            reduced = replace(
                state,
                retained=tuple(key for key in state.retained if key not in dropped),
                released_generations=tuple(key for key in state.released_generations if key not in dropped),
                lineage_heads={lineage: key for lineage, key in state.lineage_heads.items() if key not in dropped},
                recovered=tuple(sorted({*state.recovered, *dropped})),  # Hubs need not offer them again.
            ).update_release(branch_tips=tuple(new_tips))
        if reduced:
            return base.replace_state(reduced)
    return None


def _has_equal_tower(manifests: Mapping[int, Manifest], ancestors: Iterable[int], number: int) -> bool:
    """Return whether a later one of `ancestors` repeats the tower reference of `number`, unless it changes nothing."""
    tower = manifests[number].tower
    return tower.patch_base != tower.spec and any(key > number and manifests[key].tower == tower for key in ancestors)


def _is_traced_past(manifests: Mapping[int, Manifest], ancestors: Iterable[int], number: int) -> bool:
    """Return whether `ancestors` reach back so far that they would include `number`, if it were one of them."""
    keys = sorted(ancestors)
    # An import after the first fold only repeats a tower model. Its ancestry does not start there.
    before_folds = itertools.takewhile(lambda key: manifests[key].kind != "learned", keys)
    return keys[0] < number or any(is_import_without_deltas(manifests[key]) for key in before_folds)


def _is_ledger_exact(manifests: Mapping[int, Manifest], ancestors: Iterable[int], number: int) -> bool:
    """Return whether the ledger of the last of `ancestors` lists a delta of `number` only if its weights contain it.

    A successor of a generation without an exact ledger inherits the core's, which lists the deltas of all branches.
    A fold may be such a successor if only other lineages list the weights of its parent.
    """
    ledger_refs: set[BlobRef | None] = {EMPTY_LEDGER}
    lineages: set[int] = set()
    for manifest in map(manifests.__getitem__, sorted(ancestors)):
        is_later_copy = manifest.kind != "learned" and manifest.number > number
        if manifest.has_superset_ledger or (is_later_copy and manifest.ledger not in ledger_refs):
            return False
        if manifest.kind == "learned" and manifest.number > number and lineages and manifest.lineage not in lineages:
            return False
        ledger_refs.add(manifest.ledger)
        lineages.add(manifest.lineage)
    return True


async def _read_delta_ids(replica: Replica, base: Snapshot, number: int) -> list[DeltaId]:
    """A generation that was recovered from the hubs may lack its receipt."""
    if await replica.blobs.list_missing([ref := base.manifests[number].receipt]):
        return []
    receipt = await asyncio.to_thread(msgspec.msgpack.Decoder(Receipt).decode, await replica.blobs.read_blob(ref))
    return [entry.id for entry in receipt.entries]
