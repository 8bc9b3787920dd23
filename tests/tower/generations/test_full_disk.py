"""A tower that runs generation 2, and whose disk is full, gets a rollback to generation 1."""

import asyncio

import pytest

from cellcascade.generation.model_store import has_model
from cellcascade.storage.blob_store import BlobStore
from tests.generation.sync_cluster import MODEL_BYTES, run_on_cluster, use_cluster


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


@pytest.mark.xfail(strict=True, raises=RollbackNotActivatedError, reason="only a release that it saw is a target")
def test_rollback_that_an_absent_tower_missed_is_activated_if_its_successor_does_not_fit():
    async def run_scenario(cluster):
        await cluster.advance_generations(1)
        cluster.nodes["tower-0"].disk.is_full = True
        cluster.partition_nodes(["tower-0"])
        await cluster.wait_for_towers(number := cluster.core.roll_back(1), 60, ["tower-1"])
        await cluster.wait_for_towers(cluster.core.publish_import(), 600, ["tower-1"])
        cluster.heal_partitions()
        await asyncio.sleep(60)
        if cluster.active["tower-0"] != number:
            raise RollbackNotActivatedError(f"expected generation {number}; the tower runs {cluster.active['tower-0']}")

    run_on_cluster(run_scenario)


@pytest.mark.xfail(strict=True, raises=RollbackNotActivatedError, reason="the disk refused the rollback's activation")
def test_reboot_resumes_a_rollback_whose_successor_does_not_fit():
    async def run_scenario(cluster):
        await cluster.advance_generations(1)
        cluster.nodes["tower-0"].disk.is_full = True
        await cluster.wait_for_towers(number := cluster.core.roll_back(1), 60)
        await cluster.wait_for_towers(cluster.core.publish_import(), 600, ["tower-1"])
        cluster.restart_node("tower-0", keep_watermark=False)
        await asyncio.sleep(60)
        if (active := cluster.active.get("tower-0")) != number:
            raise RollbackNotActivatedError(f"expected generation {number}; the tower runs {active}")

    run_on_cluster(run_scenario)
