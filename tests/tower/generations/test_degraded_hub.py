"""What a tower activates while its hub lacks the newest hub model or two of its machines."""

import asyncio

import pytest

from tests.generation.sync_cluster import MACHINE_IDS, run_on_cluster, use_cluster


async def publish_without_loading(cluster, publish_generation):
    for machine_id in MACHINE_IDS:
        cluster.load_delays_s[machine_id] = 1000
    publish_generation()
    await asyncio.sleep(20)


@pytest.mark.parametrize("keep_watermark", [True, False])
@pytest.mark.parametrize("release_count", [1, 3])
def test_empty_tower_serves_its_last_generation_while_the_hub_lacks_the_release(keep_watermark, release_count):
    async def run_scenario(cluster):
        for _ in range(release_count):
            await publish_without_loading(cluster, cluster.core.publish_import)
        cluster.partition_nodes(["core"])
        cluster.restart_node("tower-0", {}, keep_watermark)
        await cluster.wait_for_towers(1, 120)

    run_on_cluster(run_scenario)


@use_cluster
async def test_empty_tower_does_not_return_to_a_generation_that_was_rolled_back(cluster):
    await cluster.advance_generations(1)
    await publish_without_loading(cluster, lambda: cluster.core.roll_back(1))
    cluster.core.publish_learned()
    cluster.restart_node("tower-0", {})
    await asyncio.sleep(200)
    assert "tower-0" not in cluster.active


async def roll_back_through_one_machine(cluster, has_persistent_watermark):
    cluster.nodes["tower-0"].has_persistent_watermark = has_persistent_watermark
    cluster.restart_node("tower-0")
    await cluster.advance_generations(1)
    await asyncio.sleep(5)
    cluster.partition_nodes(["hub-a", "hub-b"])
    cluster.restart_node("tower-0")
    await cluster.wait_for_towers(cluster.core.roll_back(1), 30, ["tower-0"])


@pytest.mark.parametrize("is_persistent_after_loss", [True, False])
def test_rollback_through_one_machine_is_not_undone_after_the_loss_of_the_watermark(is_persistent_after_loss):
    async def run_scenario(cluster):
        old_files = dict(cluster.nodes["tower-0"].disk.files)
        await roll_back_through_one_machine(cluster, has_persistent_watermark=True)
        cluster.heal_partitions()
        cluster.partition_nodes(["core", "hub-c"])
        cluster.nodes["tower-0"].has_persistent_watermark = is_persistent_after_loss
        cluster.restart_node("tower-0", old_files, keep_watermark=False)
        await asyncio.sleep(100)
        assert "tower-0" not in cluster.active
        cluster.heal_partitions()
        await cluster.wait_for_towers(3, 60)

    run_on_cluster(run_scenario)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a tower with a volatile watermark needs two machines to record an activation",
)
def test_tower_with_a_volatile_watermark_rolls_back_through_one_machine():
    run_on_cluster(lambda cluster: roll_back_through_one_machine(cluster, has_persistent_watermark=False))


@use_cluster
async def test_two_machines_that_missed_a_rollback_let_a_restored_tower_serve_without_going_back(cluster):
    """The counterpart of the expected failure above. No protocol passes both, because A and B see the same in each."""
    await cluster.advance_generations(1)
    await asyncio.sleep(5)
    old_files = dict(cluster.nodes["tower-0"].disk.files)
    cluster.partition_nodes(["hub-a", "hub-b"], ["core", "hub-c", "tower-0", "tower-1"])
    cluster.core.roll_back(1)
    await asyncio.sleep(30)
    cluster.heal_partitions()
    cluster.partition_nodes(["core", "hub-c"])
    cluster.restart_node("tower-0", old_files, keep_watermark=False)
    await cluster.wait_until(lambda: "tower-0" in cluster.active, 10)
