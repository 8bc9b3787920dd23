import asyncio

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from cellcascade.generation.manifest import Manifest, Release
from cellcascade.generation.signing import verify_record
from cellcascade.link.identity.keyring import derive_verify_key
from tests.core.support import SITE_IDS, build_pair
from tests.core.virtual_core import run_on_core


@run_on_core()
async def test_site_with_a_retired_key_stops_leading_and_its_signatures_are_renewed(core):
    restored_id, release, new_key = await core.get_leader_id(), await core.get_release(), Ed25519PrivateKey.generate()
    (other_id,) = set(SITE_IDS) - {restored_id}
    restored, current = core.keyrings[restored_id], core.keyrings[other_id]
    retired_key = replace(current.verify_keys[0], last_generation=release.head, last_sequence=release.sequence)
    current.verify_keys, current.signing_key = [derive_verify_key(new_key), retired_key], new_key
    assert await core.client.publish_models(build_pair(1), skip_canary=True) == 2

    restored.verify_keys = current.verify_keys
    await asyncio.sleep(6)
    assert await core.get_leader_id() == other_id
    restored.signing_key = new_key
    await asyncio.sleep(2)

    for site_id in SITE_IDS:
        snapshot = core.services[site_id].replica.snapshot
        assert verify_record(snapshot.signed_release, Release, current).released == 2
        assert verify_record(snapshot.signed_manifests[2], Manifest, current).number == 2
