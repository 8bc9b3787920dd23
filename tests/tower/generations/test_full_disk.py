"""A tower that runs generation 2, and whose disk is full, gets a rollback to generation 1."""

import asyncio
import errno

import pytest

from cellcascade.generation.model_store import has_model
from cellcascade.storage.blob_store import BlobStore
from tests.generation.sync_cluster import MACHINE_IDS, MODEL_BYTES, run_on_cluster, use_cluster


class RollbackNotActivatedError(Exception):
    pass


def is_model_stored(cluster, number):
    return has_model(BlobStore(cluster.nodes["tower-0"].disk), cluster.core.chain.manifests[number].tower.spec)


async def evict_previous_model(cluster, generation_count=1):
    await cluster.advance_generations(1)
    cluster.nodes["tower-0"].disk.is_full = True
    for _ in range(generation_count):
        await cluster.advance_generations(1, ["tower-1"])
    await asyncio.sleep(5)
    assert cluster.active["tower-0"] == 2


@pytest.mark.parametrize("generation_count", [1, 40])
def test_rollback_restores_the_previous_model_after_a_failed_download(generation_count):
    async def run_scenario(cluster):
        await evict_previous_model(cluster, generation_count)
        await cluster.wait_for_towers(cluster.core.roll_back(1), 60, ["tower-0"])
        cluster.nodes["tower-0"].disk.is_full = False
        await cluster.wait_for_towers(cluster.core.publish_learned(), 60)

    run_on_cluster(run_scenario)


@use_cluster
async def test_rollback_to_an_evicted_model_needs_no_download_and_survives_a_restart(cluster):
    await cluster.advance_generations(1)
    cluster.nodes["tower-0"].disk.capacity_bytes = int(2.5 * MODEL_BYTES)
    cluster.core.publish_import()
    await cluster.wait_until(lambda: not is_model_stored(cluster, 1), 60)
    number = cluster.core.roll_back(1)
    await cluster.wait_for_towers(number, 5, ["tower-0"])
    await asyncio.sleep(1)
    cluster.partition_nodes(["tower-0"])
    cluster.restart_node("tower-0")
    await cluster.wait_for_towers(number, 5, ["tower-0"])


@use_cluster
async def test_reboot_without_a_watermark_keeps_the_previous_model(cluster):
    await cluster.advance_generations(1)
    cluster.nodes["tower-0"].disk.is_full = True
    await cluster.wait_for_towers(cluster.core.roll_back(1), 5)
    cluster.restart_node("tower-0", keep_watermark=False)
    await cluster.wait_for_towers(3, 10)
    await asyncio.sleep(5)
    await cluster.wait_for_towers(cluster.core.roll_back(2), 5)


@pytest.mark.xfail(strict=True, raises=RollbackNotActivatedError, reason="the evicted model was only in memory")
def test_rollback_restores_an_evicted_model_after_a_restart():
    async def run_scenario(cluster):
        await evict_previous_model(cluster)
        cluster.restart_node("tower-0")
        await cluster.wait_for_towers(2, 10, ["tower-0"])
        number = cluster.core.roll_back(1)
        await asyncio.sleep(60)
        if cluster.active["tower-0"] != number:
            raise RollbackNotActivatedError(f"expected generation {number}; the tower runs {cluster.active['tower-0']}")

    run_on_cluster(run_scenario)


def limit_disk(cluster, capacity_bytes):
    """Make each write beyond `capacity_bytes` fail. Return the list to which the sizes of blob writes are appended."""
    disk, sizes = cluster.nodes["tower-0"].disk, []
    disk.is_full, disk.capacity_bytes, write_file = False, int(capacity_bytes), disk.write_file

    def write_limited_file(name, data):
        if name.startswith("blobs/"):
            sizes.append(len(data))
        if len(data) > disk.get_free_bytes():
            raise OSError(errno.ENOSPC, "No space left on device")
        write_file(name, data)

    disk.write_file = write_limited_file
    return sizes


@use_cluster
async def test_rollback_to_an_evicted_model_evicts_the_replaced_one_and_survives_a_restart(cluster):
    await evict_previous_model(cluster)
    limit_disk(cluster, 1.5 * MODEL_BYTES)
    await cluster.wait_for_towers(cluster.core.roll_back(1), 5, ["tower-0"])
    await asyncio.sleep(5)
    assert is_model_stored(cluster, 1)
    await cluster.wait_for_towers(number := cluster.core.roll_back(2), 5, ["tower-0"])
    await asyncio.sleep(5)
    cluster.partition_nodes(["tower-0"])
    cluster.restart_node("tower-0")
    await cluster.wait_for_towers(number, 5, ["tower-0"])


@use_cluster
async def test_active_model_that_does_not_fit_is_not_written_until_it_does(cluster):
    await evict_previous_model(cluster)
    sizes = limit_disk(cluster, 0.9 * MODEL_BYTES)
    await cluster.wait_for_towers(cluster.core.roll_back(1), 5, ["tower-0"])
    await cluster.wait_for_towers(cluster.core.publish_import(), 120, ["tower-1"])
    await asyncio.sleep(60)
    assert max(sizes) < MODEL_BYTES / 2
    cluster.nodes["tower-0"].disk.capacity_bytes = int(1.5 * MODEL_BYTES)
    await cluster.wait_until(lambda: is_model_stored(cluster, 1), 5)


@use_cluster
async def test_interrupted_snapshot_of_an_ancestor_is_discarded_if_only_the_target_fits(cluster):
    limit_disk(cluster, 2.5 * MODEL_BYTES)
    cluster.core.publish_import()
    await cluster.wait_until(lambda: cluster.downloaded_bytes["tower-0"] > MODEL_BYTES / 4, 60)
    cluster.nodes["tower-0"].power_off()
    await cluster.wait_for_towers(number := cluster.core.publish_learned(), 60, ["tower-1"])
    cluster.restart_node("tower-0")
    await cluster.wait_for_towers(number, 60)


@use_cluster
async def test_patch_is_downloaded_once_if_a_quota_refuses_its_result(cluster):
    disk, append_file = cluster.nodes["tower-0"].disk, cluster.nodes["tower-0"].disk.append_file
    number = cluster.core.publish_learned()
    patch = cluster.core.chain.manifests[number].tower.patch

    def append_only_patch(name, data):
        if patch.sha256 not in name:
            raise OSError(errno.EDQUOT, "Disk quota exceeded")
        append_file(name, data)

    disk.append_file = append_only_patch
    await asyncio.sleep(60)
    assert cluster.active["tower-0"] == 1
    assert cluster.downloaded_bytes["tower-0"] < MODEL_BYTES / 5


async def miss_rollback(cluster):
    """Cut tower-0 off with a full disk, while generation 3 restores 1 and the import 4 follows."""
    await cluster.advance_generations(1)
    cluster.nodes["tower-0"].disk.is_full = True
    cluster.partition_nodes(["tower-0"])
    await cluster.wait_for_towers(cluster.core.roll_back(1), 60, ["tower-1"])
    await cluster.wait_for_towers(cluster.core.publish_import(), 600, ["tower-1"])


@pytest.mark.parametrize("keep_watermark", [None, False, True], ids=["running", "rebooted", "restarted"])
@pytest.mark.parametrize("has_later_rollback", [False, True])
def test_rollback_that_an_absent_tower_missed_is_activated_if_its_successor_does_not_fit(
    keep_watermark, has_later_rollback
):
    async def run_scenario(cluster):
        await miss_rollback(cluster)
        if has_later_rollback:  # It withdraws only a round that followed generation 4.
            await cluster.advance_generations(1, ["tower-1"])
            await cluster.wait_for_towers(cluster.core.roll_back(4), 60, ["tower-1"])
        if keep_watermark is not None:
            cluster.restart_node("tower-0", keep_watermark=keep_watermark)
        cluster.heal_partitions()
        await cluster.wait_for_towers(3, 10, ["tower-0"])
        await asyncio.sleep(5)
        assert "generation_install_failed" in cluster.nodes["tower-0"].context.conditions
        cluster.nodes["tower-0"].disk.is_full = False
        await cluster.wait_for_towers(cluster.core.release.head, 60)

    run_on_cluster(run_scenario)


@use_cluster
async def test_missed_rollback_is_skipped_if_its_successor_fits(cluster):
    await miss_rollback(cluster)
    cluster.nodes["tower-0"].disk.is_full = False
    cluster.heal_partitions()
    await cluster.wait_until(lambda: cluster.active["tower-0"] != 2, 60)
    assert cluster.active["tower-0"] == 4


@use_cluster
async def test_missed_rollback_is_skipped_if_a_later_one_has_undone_it(cluster):
    await miss_rollback(cluster)
    await cluster.wait_for_towers(cluster.core.roll_back(2), 60, ["tower-1"])
    await cluster.advance_generations(1, ["tower-1"])
    for machine_id in MACHINE_IDS:
        cluster.unloadable.add((machine_id, 5))
        cluster.restart_node(machine_id)
    await cluster.wait_for_machines(3, 10)
    cluster.heal_partitions()
    await asyncio.sleep(60)
    assert cluster.active["tower-0"] == 2


@use_cluster
async def test_missed_rollback_is_skipped_if_the_hub_has_unloaded_it(cluster):
    await miss_rollback(cluster)
    await cluster.advance_generations(8, ["tower-1"])
    assert not any(3 in cluster.loaded[machine_id] for machine_id in MACHINE_IDS)
    cluster.heal_partitions()
    await asyncio.sleep(60)
    assert cluster.active["tower-0"] == 2


MANIFEST_GAP = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a missing manifest may be a rollback")


@pytest.mark.parametrize(
    ("generation_count", "restarted_ids"),
    [(0, ()), (3, ()), pytest.param(40, (), marks=MANIFEST_GAP), (3, MACHINE_IDS)],
)
def test_reboot_resumes_a_rollback_whose_successor_does_not_fit(generation_count, restarted_ids):
    async def run_scenario(cluster):
        await cluster.advance_generations(1)
        cluster.nodes["tower-0"].disk.is_full = True
        await cluster.wait_for_towers(number := cluster.core.roll_back(1), 60)
        await cluster.wait_for_towers(cluster.core.publish_import(), 600, ["tower-1"])
        await cluster.advance_generations(generation_count, ["tower-1"])
        for machine_id in restarted_ids:
            cluster.load_delays_s[machine_id] = 5
            cluster.restart_node(machine_id)
        for _ in range(2):
            cluster.restart_node("tower-0", keep_watermark=False)
            await cluster.wait_for_towers(number, 15, ["tower-0"])
            await asyncio.sleep(5)

    run_on_cluster(run_scenario)


@use_cluster
async def test_rebooted_tower_without_a_lower_bound_keeps_its_only_model(cluster):
    await cluster.advance_generations(1)
    cluster.nodes["tower-0"].disk.is_full = True
    await cluster.wait_for_towers(number := cluster.core.roll_back(1), 60)
    await cluster.wait_for_towers(cluster.core.publish_import(), 600, ["tower-1"])
    assert is_model_stored(cluster, number) and not is_model_stored(cluster, 2)
    cluster.partition_nodes(["core", *MACHINE_IDS[1:]])
    await asyncio.sleep(5)
    cluster.restart_node("tower-0", keep_watermark=False)
    await asyncio.sleep(30)
    assert "tower-0" not in cluster.active and is_model_stored(cluster, number)


@use_cluster
async def test_reboot_resumes_a_prefetched_generation_whose_activation_the_disk_refused(cluster):
    number = cluster.core.publish_learned(canary_rank_limit=1)
    await cluster.wait_until(lambda: is_model_stored(cluster, number), 60)
    cluster.nodes["tower-0"].disk.is_full = True
    cluster.core.release_generation(number)
    await cluster.wait_for_towers(number, 10)
    await cluster.advance_generations(2, ["tower-1"])
    cluster.restart_node("tower-0", keep_watermark=False)
    await cluster.wait_for_towers(number, 10, ["tower-0"])


@use_cluster
async def test_reboot_resumes_the_stored_generation_if_the_hub_has_unloaded_a_missed_rollback(cluster):
    await miss_rollback(cluster)
    await cluster.advance_generations(8, ["tower-1"])
    cluster.heal_partitions()
    cluster.partition_nodes(["tower-0"], MACHINE_IDS[1:])  # With one record, the tower's bound is its target.
    cluster.restart_node("tower-0", keep_watermark=False)
    await asyncio.sleep(30)
    assert "tower-0" not in cluster.active
    cluster.heal_partitions()
    await cluster.wait_for_towers(2, 35, ["tower-0"])


@pytest.mark.parametrize("keep_watermark", [False, True])
@pytest.mark.parametrize("is_disk_full", [False, True])
def test_resumed_tower_keeps_its_previous_model_during_the_next_download(keep_watermark, is_disk_full):
    async def run_scenario(cluster):
        await cluster.wait_for_towers(cluster.core.publish_import(), 120)
        cluster.nodes["tower-0"].power_off()
        await cluster.wait_for_towers(cluster.core.publish_import(), 120, ["tower-1"])
        cluster.nodes["tower-0"].disk.is_full = is_disk_full
        cluster.restart_node("tower-0", keep_watermark=keep_watermark)
        await asyncio.sleep(10)
        assert cluster.active["tower-0"] == 2
        await cluster.wait_for_towers(cluster.core.roll_back(1), 25, ["tower-0"])

    run_on_cluster(run_scenario)


@pytest.mark.parametrize("has_failed_before", [False, True])
def test_missed_rollback_is_skipped_if_its_successor_fits_after_an_eviction(has_failed_before):
    async def run_scenario(cluster):
        cluster.core.model_bytes = 2 * MODEL_BYTES
        await cluster.wait_for_towers(large_number := cluster.core.publish_import(), 300)
        cluster.core.model_bytes = MODEL_BYTES // 2
        await cluster.wait_for_towers(cluster.core.publish_import(), 120)
        await asyncio.sleep(5)
        limit_disk(cluster, 2.9 * MODEL_BYTES)
        if has_failed_before:
            cluster.core.model_bytes = 3 * MODEL_BYTES
            await cluster.wait_for_towers(cluster.core.publish_import(), 600, ["tower-1"])
        cluster.partition_nodes(["tower-0"])
        await cluster.wait_for_towers(cluster.core.roll_back(large_number), 300, ["tower-1"])
        cluster.core.model_bytes = MODEL_BYTES
        await cluster.wait_for_towers(number := cluster.core.publish_import(), 120, ["tower-1"])
        cluster.heal_partitions()
        await cluster.wait_for_towers(number, 120)

    run_on_cluster(run_scenario)


@use_cluster
async def test_tower_that_awaits_its_records_keeps_the_model_of_its_stored_activation(cluster):
    number = cluster.core.publish_learned(canary_rank_limit=1)
    await cluster.wait_until(lambda: is_model_stored(cluster, number), 60)
    cluster.nodes["tower-0"].power_off()
    cluster.nodes["tower-0"].disk.is_full = True
    cluster.core.release_generation(number)
    await cluster.wait_for_towers(cluster.core.publish_import(), 120, ["tower-1"])
    cluster.partition_nodes(["tower-0"], MACHINE_IDS[1:])
    cluster.restart_node("tower-0", keep_watermark=False)
    await asyncio.sleep(30)
    assert is_model_stored(cluster, 1)
    cluster.heal_partitions()
    cluster.restart_node("tower-0", keep_watermark=False)
    await cluster.wait_for_towers(1, 10, ["tower-0"])


@pytest.mark.parametrize("is_manifest_missing", [False, True])
def test_reboot_does_not_activate_a_recorded_generation_that_is_rolled_back(is_manifest_missing):
    async def run_scenario(cluster):
        await cluster.advance_generations(2)
        cluster.partition_nodes(["tower-0", MACHINE_IDS[0]], MACHINE_IDS[1:])  # One record permits no activation.
        number = cluster.core.publish_learned()
        await cluster.wait_until(lambda: is_model_stored(cluster, number), 60)
        await asyncio.sleep(30)
        assert cluster.active["tower-0"] == 3
        cluster.nodes["tower-0"].power_off()
        cluster.nodes["tower-0"].disk.is_full = True
        cluster.heal_partitions()
        await cluster.wait_for_towers(number, 30, ["tower-1"])
        if is_manifest_missing:  # The hub keeps `number` loaded for tower-1, which then has no room either.
            cluster.nodes["tower-1"].disk.is_full = True
        await cluster.wait_for_machines(cluster.core.roll_back(1), 60)
        for _ in range(40 if is_manifest_missing else 0):
            await cluster.wait_for_machines(cluster.core.publish_learned(), 60)
        cluster.restart_node("tower-0", keep_watermark=False)
        await asyncio.sleep(60)
        assert cluster.active.get("tower-0") != number
        cluster.nodes["tower-0"].disk.is_full = False
        await cluster.wait_for_towers(cluster.core.release.head, 120, ["tower-0"])

    run_on_cluster(run_scenario)
