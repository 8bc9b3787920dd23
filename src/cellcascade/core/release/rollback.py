"""Commits a generation that repeats an earlier one, from the retained generations or from the archive."""

import asyncio
from typing import NamedTuple

import msgspec

from cellcascade.core.policy.state import CoreState
from cellcascade.core.release.part_sources import is_independent
from cellcascade.core.store.archive_reader import read_archived_manifest
from cellcascade.core.store.ledger import Ledger, decode_ledger
from cellcascade.core.store.replica import Replica, Successor
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.core.validation.recent_rows import roll_back_samples
from cellcascade.errors import InputError
from cellcascade.generation.manifest import Manifest, Signed
from cellcascade.generation.model_store import load_model
from cellcascade.link.identity.keyring import Keyring
from cellcascade.model.spec import ModelPair
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_store import BlobStore

_RECOVERY_CAUSES = ("the core recovered from the hubs", "an operator restored a backup")
"""As the releases up to 0.4.0 stored them."""


class StoredGeneration(NamedTuple):
    manifest: Manifest
    pair: ModelPair
    ledger: Ledger
    signed_manifest: Signed


def select_rollback_target(base: Snapshot, to: int | None) -> int:
    """Return the generation that an operator's rollback restores, also if an earlier release wrote the state."""
    if to is None and base.state.interrupted_baseline is None and _is_interrupted_stage_open(base):
        return base.state.release.released
    return base.state.select_rollback_target(to)


def interrupt_later_import(base: Snapshot, restores: int) -> Snapshot:
    """Prepare the rejection of the released generation. A later import in trial then starts again after the rollback.

    One that has kept a part of the rejected import may have kept the fault, so the rollback discards it.
    """
    state = base.state
    later = base.manifests.get(state.release.staged or state.release.canary or 0)
    if (
        later is None
        or (later.kind, state.get_verdict(later.number)) != ("import", "in_trial")
        or not is_independent(later, base.manifests[state.release.released], base.manifests[restores])
    ):
        return base
    changes = {"interrupted_import": later.number, "interrupted_baseline": state.next_generation}
    return base.replace_state(msgspec.structs.replace(state, **changes))


async def commit_rollback(
    replica: Replica,
    base: Snapshot,
    target: int | StoredGeneration,
    cause: str,
    *,
    request_id: str | None = None,
    discard_samples: bool = False,
    lost_rollback: tuple[int, int] | None = None,
) -> Manifest:
    """Release the content of `target` to all towers, as the next generation.

    An operator's call has a `request_id`. That, or `discard_samples`, also discards the samples since `target`.
    `lost_rollback` has the generations for `roll_back_samples` if this repeats a rollback that `base` had missed.
    """
    if isinstance(target, int):
        manifest = base.manifests[target]
        pair = await replica.blobs.load_pair(manifest)
        target = StoredGeneration(
            manifest, pair, await replica.read_ledger(base, manifest), base.signed_manifests[target]
        )
    restores = target.manifest.number
    lineage, lineage_head = target.manifest.lineage, _find_withheld_head(base, target.manifest)
    if request_id is not None:
        # The deltas that hubs still hold may share the cause of the rollback. They stay with the abandoned weights.
        lineage, lineage_head = base.state.next_generation, None
        if canary := base.manifests.get(base.state.release.canary or 0):
            base = base.replace_state(base.state.set_lineage_head(canary.lineage, canary.number))
    samples = await replica.read_samples(base)
    if request_id is not None or discard_samples:
        samples = await asyncio.to_thread(roll_back_samples, samples, restores, base.state.next_generation)
    elif lost_rollback:
        samples = await asyncio.to_thread(roll_back_samples, samples, *lost_rollback)

    if base.head and base.head.lineage == lineage and base.state.get_verdict(base.head.number) == "rejected":
        lineage_head = None  # The rejected generation was built on the withheld rounds, so they may be the cause.

    def release_generation(state: CoreState) -> CoreState:
        record = state.get_record(restores) or base.state.get_record(restores)
        state = state.release_head(lineage)
        if restores == base.state.release.released:  # The towers keep their content, so its trial continues.
            state = msgspec.structs.replace(state, trial_baseline=base.state.trial_baseline)
        if request_id is not None:  # No automatic rollback may override the operator's choice.
            state = msgspec.structs.replace(state, unvalidated_imports=dict.fromkeys(state.unvalidated_imports))
            state = state.update_release(rollout=None)
        if lineage_head is not None:
            state = state.set_lineage_head(lineage, lineage_head)
        if record and record.verdict in ("healthy", "unhealthy"):
            reason = f"it restores generation {restores}, which was {record.verdict}"
            return state.update_record(state.release.head, verdict=record.verdict, reason=reason)
        if record and record.verdict == "in_trial":
            return state.update_record(restores, verdict="unverified", reason=f"see generation {state.release.head}")
        return state

    successor = Successor(
        kind="rollback",
        cause=cause,
        lineage=lineage,
        pair=target.pair,
        ledger=target.ledger,
        samples=samples,
        release_generation=release_generation,
        weights_parent=target.manifest,
        restores=restores,
        provenance=target.manifest.provenance.add_rollback(
            target.manifest.lineage, restores, base.state.next_generation
        ),
        request_id=request_id,
    )
    state = base.state.prepare_rollback(base.build_graph(), restores)
    if (served := state.get_record(state.release.canary or 0)) and (served.kind, served.verdict) == (
        "import",
        "in_trial",
    ):
        reason = f"by generation {state.next_generation}"
        state = state.update_record(served.generation, verdict="rolled_back", reason=reason)
    return await replica.commit_generation(base.replace_state(state), successor)


async def load_archived_generation(
    context: NodeContext, keyring: Keyring, base: Snapshot, number: int
) -> StoredGeneration:
    """Return generation `number` from this site's archive, verified by its signature, or raise InputError."""
    archive, problem = context.archive, f"generation {number} is no longer retained"
    retained = f"the core holds {list(base.state.retained)}"
    if archive is None:
        raise InputError(f"{problem}, and {context.node_id} runs without --archive; {retained}")

    def read_generation() -> StoredGeneration:
        manifest, signed = read_archived_manifest(archive, keyring, base, number)
        blobs = BlobStore(archive, is_archive=True)
        tower, hub = load_model(blobs, manifest.tower.spec), load_model(blobs, manifest.hub.spec)
        ledger = decode_ledger(blobs.read_blob(manifest.exact_ledger), number) if manifest.exact_ledger else base.ledger
        return StoredGeneration(manifest, ModelPair(tower, hub, manifest.gates), ledger, signed)

    try:
        return await asyncio.to_thread(read_generation)
    except (InputError, OSError) as error:
        message = f"{problem}, and the archive of {context.node_id} cannot restore it: {error}; {retained}"
        raise InputError(message) from error


def _find_withheld_head(base: Snapshot, target: Manifest) -> int | None:
    """Return the head of `target`'s lineage if it adds withheld rounds, and no others, to `target`'s weights."""
    state, number = base.state, base.find_lineage_heads().get(target.lineage)
    if number is None or state.get_verdict(number) != "withheld":
        return None
    if target.number == state.release.released and number == state.lineage_heads.get(target.lineage):
        return number  # Each earlier rollback has checked the rounds before it, whose records may have expired.
    graph = base.build_graph()
    folds = graph.list_folds_since(graph.manifests.get(target.number, target), number)
    return number if folds is not None and all(state.get_verdict(fold) == "withheld" for fold in folds) else None


def _is_interrupted_stage_open(base: Snapshot) -> bool:
    """Return whether a recovery has interrupted an import, and has released the content from before that import.

    Release 0.4.0 stores no `interrupted_baseline`, and 0.3.0 no `interrupted_import` either.
    """
    state, recovered = base.state, base.state.recovered_release
    interrupted, number = state.interrupted_import, state.release.released
    if interrupted is None and recovered.recovery is None:
        in_trial = base.manifests.get(recovered.staged or recovered.canary or 0)
        interrupted = in_trial.number if in_trial and in_trial.kind == "import" else None
    record = state.get_record(number)
    if interrupted is None or record is None or record.cause not in _RECOVERY_CAUSES:
        return False
    while number > interrupted and (manifest := base.manifests.get(number)) and manifest.restores:
        number = manifest.restores
    return number < interrupted < state.release.released
