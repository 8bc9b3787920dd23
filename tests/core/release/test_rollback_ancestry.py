"""Nothing that a rollback has discarded returns, unless an operator restores it."""

import copy
import dataclasses

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cellcascade.generation.chain import ManifestChain
from cellcascade.generation.signing import compute_manifest_hash, sign_record
from cellcascade.lab.simulation.daemons import KEYRING
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import RejectedError
from tests.core.release.scripted_fleet import ScriptedFleet
from tests.core.release.test_trials import scale_hub_logits, submit_samples, wait_for_verdict
from tests.core.support import build_batch, build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core


async def publish_healthy_pair(core, seed):
    number = await core.client.publish_models(build_pair(seed), skip_validation=True)
    assert (await wait_for_verdict(core, number)).verdict == "healthy"
    return number


@run_on_core()
async def test_rolled_back_hub_model_does_not_return_with_the_next_round(core):
    await core.client.set_paused(True)
    await core.submit_batch(build_batch(build_delta(0)))
    await core.client.publish_models(dataclasses.replace(build_pair(), hub=build_pair(1).hub), True, True)
    await core.client.publish_models(build_pair(2), True, True)
    await core.client.set_paused(False)
    await core.wait_for_head(5)

    manifests = core.get_snapshot().manifests
    assert (manifests[4].hub.patch_base or manifests[4].hub.spec) == manifests[1].hub.spec
    number = await core.client.roll_back(to=1)
    await core.fold_deltas(build_delta(1, core.get_snapshot().manifests[number].lineage, sample_row_count=0))

    released = core.get_snapshot().released
    assert (released.kind, released.hub.spec) == ("learned", manifests[1].hub.spec)
    assert released.tower.patch_base == manifests[1].tower.spec


@run_on_core(tower_count=25)
async def test_pending_delta_of_a_rolled_back_canary_is_folded_into_the_canary(core):
    await core.fold_deltas(build_delta(0))
    assert (await core.get_release()).canary == 2
    await core.client.roll_back()

    await core.fold_deltas(build_delta(1))

    snapshot = core.get_snapshot()
    assert snapshot.manifests[4].tower.patch_base == snapshot.manifests[2].tower.spec
    assert snapshot.state.get_verdict(4) == "withheld" and snapshot.state.release.canary is None


@run_on_core()
async def test_undone_rollback_discards_nothing(core):
    ScriptedFleet(core)
    await wait_for_verdict(core, 1)
    for seed in (1, 2):
        await publish_healthy_pair(core, seed)
    await core.client.roll_back()
    await core.client.roll_back(to=3)

    snapshot, chain = core.get_snapshot(), ManifestChain(copy.copy(KEYRING))
    for signed in snapshot.signed_manifests.values():
        chain.add_manifest(signed)
    assert [number for number in chain.manifests if chain.build_graph().is_rolled_back(number)] == [4]
    assert list(map(snapshot.state.get_verdict, (2, 3, 4, 5))) == ["healthy", "healthy", "rolled_back", "healthy"]
    for expected in (2, 1):
        await core.client.roll_back()
        assert core.get_snapshot().released.restores == expected


@run_on_core()
async def test_archived_generation_of_another_deployment_is_refused(core, monkeypatch):
    monkeypatch.setattr("cellcascade.core.store.replica.RECENT_MANIFEST_COUNT", 1)
    context = core.nodes[await core.get_leader_id()].context
    context.fleet = msgspec.structs.replace(
        context.fleet, release=msgspec.structs.replace(context.fleet.release, retained_generations=2)
    )
    await core.fold_deltas(build_delta(0))
    manifest = core.get_snapshot().head
    for sequence in range(1, 6):
        await core.fold_deltas(build_delta(sequence))
    assert manifest.number not in core.get_snapshot().manifests
    foreign = sign_record(manifest, Keyring.from_signing_key(Ed25519PrivateKey.from_private_bytes(bytes(range(32)))))
    name = f"manifests/2.{compute_manifest_hash(foreign)}"
    own = context.archive.read_file(name)
    context.archive.write_file(name, msgspec.msgpack.encode(foreign))

    with pytest.raises(RejectedError, match="signature does not match"):
        await core.client.roll_back(to=2)

    context.archive.write_file(name, own)
    assert await core.client.roll_back(to=2) == 8


@pytest.mark.parametrize("is_import_rolled_back", [True, False])
@run_on_core()
async def test_rollback_to_a_withheld_fold_discards_the_import_before_it(core, is_import_rolled_back):
    ScriptedFleet(core)
    await wait_for_verdict(core, 1)
    await publish_healthy_pair(core, 1)
    await core.fold_deltas(build_delta(0))
    await core.wait_for_head(4)
    if is_import_rolled_back:
        await core.client.roll_back()

    await core.client.roll_back(to=3)

    assert core.get_snapshot().state.get_verdict(2) == "rolled_back"
    await core.client.roll_back()
    assert core.get_snapshot().released.restores == 1


@run_on_core()
async def test_deferred_validation_returns_with_its_import(core):
    ScriptedFleet(core)
    await wait_for_verdict(core, 1)
    await wait_for_verdict(core, await core.client.publish_models(scale_hub_logits(-1), skip_validation=True))
    await core.client.roll_back()
    await core.client.roll_back(to=2)

    await submit_samples(core, 200)

    await wait_until(lambda: core.get_snapshot().state.get_verdict(2) == "unhealthy")
