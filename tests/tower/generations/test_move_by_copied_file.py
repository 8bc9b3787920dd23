"""A tower moves by a copied fleet file. Its former hub and the core keep the old one."""

import asyncio

import pytest

from cellcascade.hub.generations.registry_client import READ_INTERVAL_S
from tests.generation.second_hub import (
    NEW_MACHINE_IDS,
    add_second_hub,
    disconnect_second_hub,
    move_tower,
    move_tower_and_advance,
)
from tests.generation.sync_cluster import MACHINE_IDS, run_on_cluster, use_cluster


@pytest.mark.parametrize("has_standby", [True, False])
@pytest.mark.parametrize("absent_ids", [(), MACHINE_IDS], ids=["running", "down"])
def test_former_hub_does_not_let_the_restored_tower_go_back(absent_ids, has_standby):
    """The cluster fails a test in which a tower's generation decreases."""

    async def check_restore(cluster):
        files = await move_tower_and_advance(cluster, absent_ids, has_standby)
        cluster.restart_node("tower-0", files, keep_watermark=False)
        for node_id in absent_ids:
            cluster.restart_node(node_id)
        await cluster.wait_for_towers(2, 100, ["tower-0"])

    run_on_cluster(check_restore)


@pytest.mark.parametrize("has_standby", [True, False])
def test_former_hub_remembers_the_move_after_a_restart_without_the_core(has_standby):
    """Without a standby, only the former hub's deletion of the record keeps the tower from resuming."""

    async def check_restore(cluster):
        files = await move_tower_and_advance(cluster, has_standby=has_standby)
        await asyncio.sleep(READ_INTERVAL_S + 2)  # The core learns of the move at the activation.
        cluster.partition_nodes(["core"], (*MACHINE_IDS, *NEW_MACHINE_IDS))
        for node_id in (*MACHINE_IDS, *NEW_MACHINE_IDS):
            cluster.restart_node(node_id)
        cluster.restart_node("tower-0", files, keep_watermark=False)
        await asyncio.sleep(60)
        assert "tower-0" not in cluster.active

    run_on_cluster(check_restore)


@use_cluster
async def test_core_that_has_restarted_without_the_new_hub_does_not_rule_out_a_move(cluster):
    files = await move_tower_and_advance(cluster, MACHINE_IDS)
    cluster.partition_nodes(["core"], NEW_MACHINE_IDS)
    for node_id in ("core", *MACHINE_IDS):
        cluster.restart_node(node_id)
    cluster.restart_node("tower-0", files, keep_watermark=False)
    await cluster.wait_for_towers(2, 100, ["tower-0"])


@use_cluster
async def test_new_hub_that_cannot_report_the_move_waits_until_its_last_report_has_expired(cluster):
    await add_second_hub(cluster)
    cluster.partition_nodes(["tower-0"])
    cluster.core.publish_learned()
    await asyncio.sleep(20)
    cluster.partition_nodes(["core"], NEW_MACHINE_IDS)
    files = move_tower(cluster)
    await cluster.wait_for_towers(2, 60, ["tower-0"])
    cluster.heal_partitions()
    cluster.partition_nodes(["core"], NEW_MACHINE_IDS)
    cluster.restart_node("tower-0", files, keep_watermark=False)
    await cluster.wait_for_towers(2, 30, ["tower-0"])


@use_cluster
async def test_tower_that_has_not_moved_resumes_during_a_download(cluster):
    await move_tower_and_advance(cluster)
    await cluster.wait_for_towers(2, 60)
    cluster.core.publish_import()
    await asyncio.sleep(20)
    cluster.restart_node("tower-1", keep_watermark=False)
    await cluster.wait_for_towers(2, 2, ["tower-1"])


@pytest.mark.parametrize("is_trial", [False, True])
def test_absent_hub_does_not_delay_a_tower_that_holds_its_target(is_trial):
    async def check_reboot(cluster):
        await disconnect_second_hub(cluster)
        if is_trial:
            cluster.core.publish_import(canary_rank_limit=1)
            await asyncio.sleep(5)
        cluster.restart_node("tower-0", keep_watermark=False)
        await cluster.wait_for_towers(1, 3, ["tower-0"])

    run_on_cluster(check_reboot)


@use_cluster
async def test_absent_hub_does_not_delay_a_tower_whose_target_cannot_be_loaded(cluster):
    await disconnect_second_hub(cluster)
    cluster.unloadable.add(("tower-0", cluster.core.publish_learned()))
    await asyncio.sleep(10)
    cluster.restart_node("tower-0", keep_watermark=False)
    await cluster.wait_for_towers(1, 3, ["tower-0"])
    await cluster.wait_for_towers(cluster.core.roll_back(1), 10, ["tower-0"])


@use_cluster
async def test_report_of_a_dead_machine_does_not_outlast_a_reverted_move(cluster):
    await add_second_hub(cluster)
    move_tower(cluster)
    await asyncio.sleep(30)
    cluster.nodes["new-a"].lose_power()
    for node_id in (*NEW_MACHINE_IDS[1:], "tower-0"):
        cluster.nodes[node_id].context.set_fleet(cluster.network.fleet)
    await asyncio.sleep(60)
    cluster.partition_nodes(["core"])
    cluster.restart_node("tower-0", keep_watermark=False)
    await cluster.wait_for_towers(1, 10, ["tower-0"])
