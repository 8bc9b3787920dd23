"""Rebuilds the core's state from the hubs, after every copy of the newest commits was lost."""

import asyncio
import dataclasses
from collections.abc import Sequence

import msgspec

from cellcascade.config.fleet import Fleet
from cellcascade.core.recovery.hub_source import HubSource
from cellcascade.core.release.rollback import commit_rollback
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.state import CoreState
from cellcascade.delta.id_set import DeltaIdSet
from cellcascade.errors import InputError
from cellcascade.generation.chain import ManifestChain
from cellcascade.generation.manifest import Release
from cellcascade.generation.messages import READ_MANIFESTS, ManifestRequest
from cellcascade.generation.model_store import list_model_blobs
from cellcascade.generation.transfer import download_blob
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import CallError, RetryLaterError, Transport

_PIN_ID = "hub-recovery"
_RECOVERED_MANIFEST_COUNT = 64


async def recover_from_hubs(
    fleet: Fleet,
    replica: Replica,
    transport: Transport,
    keyring: Keyring,
    release: Release,
    machine_ids: Sequence[str],
) -> None:
    """Continue the chain from `release`, which the hub machines `machine_ids` hold; raise CallError or OSError.

    The head's ledger keeps folding exactly-once. The new generation is a rollback to the released weights, which
    replicates them in the core and ends a canary whose evidence is lost.
    """
    stale, blobs = await replica.read_snapshot(), replica.blobs
    if stale.state.release.sequence >= release.sequence:
        return
    chain = await _fetch_manifests(transport, keyring, release, machine_ids)
    released, ledger_ref = chain.manifests[release.released], chain.manifests[release.head].ledger
    assert ledger_ref is not None, f"the manifest of generation {release.head} names no ledger"
    source = HubSource(fleet, transport, machine_ids)
    while True:  # The first pass fetches the specs, and the second the tensors that they name.
        refs = [ledger_ref]
        for model in (released.tower, released.hub):
            refs += await asyncio.to_thread(list_model_blobs, blobs.local, model.spec)
        await blobs.pin_import(_PIN_ID, refs)
        if not (missing := await blobs.list_missing(refs)):
            break
        for ref in missing:
            await download_blob(blobs.local, source, ref)
    base = dataclasses.replace(
        stale,
        state=CoreState(release=release, paused=stale.state.paused),
        manifests=chain.manifests,
        signed_manifests=dict(sorted(chain.signed_manifests.items())),
        ledger=msgspec.msgpack.decode(await blobs.read_blob(ledger_ref), type=DeltaIdSet),
    )
    await commit_rollback(replica, base, release.released, "recovery from the hubs")
    blobs.unpin_import(_PIN_ID)


async def _fetch_manifests(
    transport: Transport, keyring: Keyring, release: Release, machine_ids: Sequence[str]
) -> ManifestChain:
    chain, errors = ManifestChain(keyring), []
    request = ManifestRequest(max(1, release.head + 1 - _RECOVERED_MANIFEST_COUNT), _RECOVERED_MANIFEST_COUNT)
    for machine_id in machine_ids:
        try:
            for signed in (await transport.call_method(machine_id, READ_MANIFESTS, request)).manifests:
                if chain.add_manifest(signed).number > release.head:
                    raise InputError(f"received a manifest above the requested generation {release.head}")
        except (CallError, InputError) as error:
            chain = ManifestChain(keyring)
            errors.append(f"{machine_id}: {error}")
        if release.head in chain.manifests and release.released in chain.manifests:
            return chain
    raise RetryLaterError(
        f"no hub returned the manifests of generations {release.released} and {release.head}: {errors}"
    )
