"""Imports travel to a hub and its towers as packages, and canaries get them first."""

import asyncio

from cellcascade.generation.manifest import compute_canary_rank
from cellcascade.generation.model_store import load_model
from tests.generation.sync_cluster import MACHINE_IDS, TOWER_IDS, use_cluster
from tests.model.reduced_models import create_reduced_model, tune_model

MODEL = create_reduced_model(widths=(4, 256, 256))
TOWER_ID = TOWER_IDS[0]


def publish_model(cluster, model=MODEL):
    """Return the new generation, and the sizes of its tower model's packages."""
    cluster.downloaded_bytes.clear()
    number = cluster.core.publish_packed_import(model)
    return number, [package.blob.size_bytes for package in cluster.core.chain.manifests[number].tower.packages]


def get_package_path(cluster, number):
    return f"blobs/{cluster.core.chain.manifests[number].tower.packages[0].blob.sha256}"


@use_cluster
async def test_towers_take_the_package_and_then_the_difference_from_a_learned_model(cluster):
    number, (size_bytes,) = publish_model(cluster)
    await cluster.wait_for_towers(number, 90)
    assert size_bytes < cluster.downloaded_bytes[TOWER_ID] < size_bytes + 2000 < MODEL.spec.size_bytes / 3
    assert sum(cluster.downloaded_bytes[key] for key in MACHINE_IDS) < 1.1 * size_bytes
    await cluster.wait_for_towers(learned := cluster.core.publish_learned(), 30)
    base = load_model(cluster.core.blobs, cluster.core.chain.manifests[learned].tower.spec)
    number, (size_bytes, difference_bytes) = publish_model(cluster, tune_model(base, relative_deviation=0.02))
    await cluster.wait_for_towers(number, 60)
    assert difference_bytes < cluster.downloaded_bytes[TOWER_ID] < difference_bytes + 2000 < size_bytes / 2
    cluster.downloaded_bytes.clear()
    cluster.restart_node(TOWER_ID, files={})
    await cluster.wait_for_towers(number, 90)
    assert size_bytes < cluster.downloaded_bytes[TOWER_ID] < size_bytes + 2000


@use_cluster
async def test_a_returning_tower_takes_the_package_and_the_later_patches(cluster):
    cluster.partition_nodes([TOWER_ID])
    await cluster.wait_for_towers(publish_model(cluster)[0], 90, TOWER_IDS[1:])
    for _ in range(2):
        await cluster.wait_for_towers(number := cluster.core.publish_learned(), 30, TOWER_IDS[1:])
    cluster.heal_partitions()
    await cluster.wait_for_towers(number, 120)
    assert cluster.downloaded_bytes[TOWER_ID] < 0.4 * MODEL.spec.size_bytes


@use_cluster
async def test_a_package_resumes_after_a_restart_and_its_damage_is_repaired(cluster):
    number, (size_bytes,) = publish_model(cluster)
    await cluster.wait_until(lambda: cluster.downloaded_bytes[TOWER_ID] > 68_000, 90)
    files, path = (
        dict(cluster.nodes[TOWER_ID].disk.files),
        get_package_path(cluster, number).replace("blobs", "partial"),
    )
    files[path] = files[path][:66_000] + b"damage" + files[path][66_006:]
    cluster.restart_node(TOWER_ID, files=files)
    await cluster.wait_for_towers(number, 30)
    assert cluster.downloaded_bytes[TOWER_ID] < size_bytes + 15_000


@use_cluster
async def test_an_activation_during_the_download_keeps_the_partial_package(cluster):
    cluster.load_delays_s[MACHINE_IDS[0]] = 28
    learned = cluster.core.publish_learned()
    await asyncio.sleep(5)
    number, (size_bytes,) = publish_model(cluster)
    await cluster.wait_for_towers(learned, 40)
    assert 5000 < cluster.downloaded_bytes[TOWER_ID] < size_bytes
    await cluster.wait_for_towers(number, 90)
    assert cluster.downloaded_bytes[TOWER_ID] < size_bytes + 5000


@use_cluster
async def test_sites_take_the_snapshot_if_the_core_has_lost_the_package(cluster):
    number, _ = publish_model(cluster)
    cluster.core.disk.delete_file(get_package_path(cluster, number))
    await cluster.wait_for_towers(number, 400)
    assert cluster.downloaded_bytes[TOWER_ID] > 0.95 * MODEL.spec.size_bytes


@use_cluster
async def test_sites_take_the_snapshot_if_the_package_gives_other_bytes(cluster):
    number = cluster.core.publish_packed_import(MODEL, lambda data: data[:-3000] + bytes(2000) + data[-1000:])
    await cluster.wait_for_towers(number, 500)


@use_cluster
async def test_an_empty_machine_copies_from_its_peers_without_the_package_or_the_core(cluster):
    await cluster.wait_for_towers(number := publish_model(cluster)[0], 90)
    await asyncio.sleep(5)
    for machine_id in MACHINE_IDS:
        cluster.nodes[machine_id].disk.delete_file(get_package_path(cluster, number))
    cluster.partition_nodes(["core"])
    cluster.restart_node(MACHINE_IDS[0], files={})
    await cluster.wait_for_machines(number, 60)


@use_cluster
async def test_a_tower_with_room_only_for_the_model_takes_the_snapshot(cluster):
    disk = cluster.nodes[TOWER_ID].disk
    capacity_bytes = sum(map(len, disk.files.values())) + MODEL.spec.size_bytes + 20_000
    disk.get_free_bytes = lambda: capacity_bytes - sum(map(len, disk.files.values()))
    await cluster.wait_for_towers(publish_model(cluster)[0], 400)
    assert cluster.downloaded_bytes[TOWER_ID] > 0.95 * MODEL.spec.size_bytes


@use_cluster
async def test_polls_tell_each_machine_what_remains_and_whether_it_is_a_prefetch(cluster):
    ranks = {tower_id: compute_canary_rank(tower_id, 2) for tower_id in TOWER_IDS}
    canary_id, other_id = sorted(ranks, key=ranks.get)
    cluster.core.publish_import(canary_rank_limit=ranks[canary_id] + 1)
    await cluster.wait_until(lambda: cluster.downloaded_bytes[other_id] > 10_000, 60)
    for machine_id in MACHINE_IDS:
        downloads = cluster.nodes[machine_id].router.downloads
        assert (downloads[canary_id].is_prefetch, downloads[other_id].is_prefetch) == (False, True)
        assert downloads[canary_id].remaining_bytes > 0 and 25_000 < downloads[other_id].remaining_bytes < 35_000
