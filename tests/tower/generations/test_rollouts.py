"""What hubs and towers do with a release that has a rollout."""

import asyncio
from unittest import mock

from msgspec.structs import replace

from cellcascade.generation.manifest import ModelRef
from cellcascade.generation.messages import POLL_HUB
from cellcascade.generation.model_store import load_model
from cellcascade.generation.rollout import Rollout, Wave, build_tower_set
from cellcascade.generation.signing import sign_record
from cellcascade.link.rpc import Priority
from cellcascade.storage.blob_store import BlobStore
from tests.generation.sync_cluster import (
    KEYRING,
    MACHINE_IDS,
    MODEL_BYTES,
    TOWER_IDS,
    RateLimitedTransport,
    use_cluster,
)
from tests.generation.test_packages import MODEL, publish_model


def start_rollout(core, number, other_ids=(), is_shadow=False):
    """Change the release that `core` has just made, so that only tower-0 and `other_ids` get generation `number`."""
    towers = build_tower_set({"tower-0", *other_ids}, TOWER_IDS)
    rollout = Rollout(
        generation=number, first_generation=number, waves=(Wave("", 1),), towers=towers, is_shadow=is_shadow
    )
    core.release = replace(core.release, canary=None if is_shadow else number, canary_rank_limit=0, rollout=rollout)
    core.signed_release = sign_record(core.release, KEYRING)


@use_cluster
async def test_shadow_is_downloaded_once_by_its_towers_and_loaded_by_no_node(cluster):
    core, released = cluster.core, cluster.core.release.released
    cluster.downloaded_bytes.clear()
    start_rollout(core, shadow := core.publish_import(canary_rank_limit=1), is_shadow=True)
    await asyncio.sleep(120)
    assert cluster.downloaded_bytes["tower-0"] > MODEL_BYTES and not cluster.downloaded_bytes["tower-1"]
    assert set(cluster.active.values()) == {released} and all(shadow not in cluster.loaded[key] for key in MACHINE_IDS)

    rollout = core.release.rollout
    for _ in range(10):  # Each activation collects garbage.
        number = core.roll_back(released)
        core.release = replace(core.release, rollout=rollout)
        core.signed_release = sign_record(core.release, KEYRING)
        await cluster.wait_for_towers(number, 10)
    refs = [ModelRef(model.spec) for model in (core.chain.manifests[shadow].tower, core.chain.manifests[shadow].hub)]
    await cluster.wait_for_towers(core._commit("import", refs, 0), 10, ["tower-0"])
    assert cluster.downloaded_bytes["tower-0"] < 1.1 * MODEL_BYTES


@use_cluster
async def test_release_with_thousands_of_towers_travels_in_the_sync_class(cluster):
    send_request, priorities = RateLimitedTransport.send_request, []

    async def record_large_response(transport, peer_id, name, body, priority, timeout_s):
        response = await send_request(transport, peer_id, name, body, priority, timeout_s)
        if name == POLL_HUB.name and len(response) > 2000:
            priorities.append(priority)
        return response

    released = cluster.core.release.released
    number = cluster.core.publish_learned(canary_rank_limit=1)
    start_rollout(cluster.core, number, [f"other-{index}" for index in range(10_000)])

    with mock.patch.object(RateLimitedTransport, "send_request", record_large_response):
        await cluster.wait_for_towers(number, 10, ["tower-0"])
        await asyncio.sleep(10)

    assert cluster.active["tower-1"] == released and priorities == [Priority.SYNC] * 2


@use_cluster
async def test_towers_with_empty_disks_return_to_their_own_generations_during_a_hold(cluster):
    released = cluster.core.release.released
    start_rollout(cluster.core, number := cluster.core.publish_learned(canary_rank_limit=1))
    await cluster.wait_for_towers(number, 10, ["tower-0"])

    for tower_id in TOWER_IDS:
        cluster.restart_node(tower_id, files={}, keep_watermark=False)

    await cluster.wait_until(lambda: cluster.active == {"tower-0": number, "tower-1": released}, 100)


@use_cluster
async def test_activations_do_not_restart_the_download_of_a_shadow(cluster):
    core, released = cluster.core, cluster.core.release.released
    shadow, (size_bytes,) = publish_model(cluster)
    core.release = replace(core.release, released=released)
    start_rollout(core, shadow, is_shadow=True)
    rollout = core.release.rollout

    for _ in range(15):
        core.roll_back(released)
        core.release = replace(core.release, rollout=rollout)
        core.signed_release = sign_record(core.release, KEYRING)
        await asyncio.sleep(10)  # The download takes 70 s. Each activation cancels the read of one chunk.

    assert cluster.downloaded_bytes["tower-0"] < 1.5 * size_bytes
    store = BlobStore(cluster.nodes["tower-0"].disk)
    assert load_model(store, core.chain.manifests[shadow].tower.spec).spec.parameter_count == MODEL.spec.parameter_count
