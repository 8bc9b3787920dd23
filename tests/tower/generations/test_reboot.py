"""A tower that lost its watermark. The cluster fails any test in which a tower's generation decreases."""

import asyncio
import itertools

import pytest

from cellcascade.config.fleet import Tower
from cellcascade.generation.messages import POLL_HUB, RECORD_ACTIVATION, Activation, HubPoll
from cellcascade.link.rpc import RetryLaterError
from tests.generation.sync_cluster import MACHINE_IDS, run_on_cluster, use_cluster


async def move_tower_to_a_stale_hub(cluster, rehome_count):
    """Leave tower-0 on generation 4, below a hub that is cut off from the core and has seen only generation 1."""
    await asyncio.sleep(5)
    copies = {node_id: (dict(node.disk.files), dict(node.watermark.files)) for node_id, node in cluster.nodes.items()}
    await cluster.advance_generations(3)
    cluster.partition_nodes(["core", "tower-0", "tower-1"])
    cluster.update_towers(["tower-0"], (Tower(id="tower-0", hub="hub", rehome_count=rehome_count),))
    for machine_id in MACHINE_IDS:
        cluster.nodes[machine_id].watermark.restore_files(copies[machine_id][1])
        cluster.restart_node(machine_id, copies[machine_id][0])
    cluster.heal_partitions()
    cluster.partition_nodes(["core"])
    return copies["tower-0"][0]


@use_cluster
async def test_a_rehomed_tower_resumes_the_generation_on_its_disk(cluster):
    await move_tower_to_a_stale_hub(cluster, rehome_count=0)
    cluster.restart_node("tower-0", keep_watermark=False)
    await cluster.wait_for_towers(4, 5, ["tower-0"])


@use_cluster
async def test_a_rehomed_tower_resumes_once_its_new_hub_has_recorded_it(cluster):
    old_files = await move_tower_to_a_stale_hub(cluster, rehome_count=2)
    await asyncio.sleep(5)
    cluster.restart_node("tower-0", keep_watermark=False)
    await cluster.wait_for_towers(4, 5, ["tower-0"])
    cluster.restart_node("tower-0", old_files, keep_watermark=False)
    await asyncio.sleep(60)
    assert "ran generation 4" in cluster.nodes["tower-0"].context.conditions["awaiting_generation"]


@use_cluster
async def test_a_rehomed_tower_with_an_old_disk_ignores_the_records_from_before_its_move(cluster):
    cluster.restart_node("tower-0", await move_tower_to_a_stale_hub(cluster, rehome_count=2), keep_watermark=False)
    await asyncio.sleep(60)
    assert "no watermark" in cluster.nodes["tower-0"].context.conditions["awaiting_generation"]
    cluster.heal_partitions()
    await cluster.wait_for_towers(4, 30, ["tower-0"])
    assert not cluster.nodes["tower-0"].context.conditions


@use_cluster
async def test_a_tower_serves_after_its_hub_restarted_without_the_core(cluster):
    await cluster.advance_generations(2)
    cluster.partition_nodes(["core"])
    for machine_id in MACHINE_IDS:
        cluster.restart_node(machine_id)
    cluster.restart_node("tower-0", keep_watermark=False)
    await cluster.wait_for_towers(3, 5)


@use_cluster
async def test_a_tower_waits_for_the_core_if_it_and_its_hub_have_old_disks_and_no_watermarks(cluster):
    await asyncio.sleep(5)
    old_files = {node_id: dict(cluster.nodes[node_id].disk.files) for node_id in (*MACHINE_IDS, "tower-0")}
    await cluster.advance_generations(2)
    cluster.partition_nodes(["core"])
    for node_id, files in old_files.items():
        cluster.restart_node(node_id, files, keep_watermark=False)
    await asyncio.sleep(60)
    assert "no watermark" in cluster.nodes["tower-0"].context.conditions["awaiting_generation"]
    cluster.heal_partitions()
    await cluster.wait_for_towers(3, 30)


@use_cluster
async def test_a_tower_serves_without_the_core_and_one_machine_even_with_an_empty_disk(cluster):
    await cluster.advance_generations(2)
    cluster.partition_nodes(["core", "hub-c"])
    await asyncio.sleep(5)
    for files, timeout_s in ((None, 5), ({}, 50)):
        cluster.restart_node("tower-0", files, keep_watermark=False)
        await cluster.wait_for_towers(3, timeout_s)


@use_cluster
async def test_a_tower_that_reboots_during_a_download_serves_its_previous_generation(cluster):
    cluster.core.publish_import()
    await asyncio.sleep(20)
    cluster.restart_node("tower-0", keep_watermark=False)
    await cluster.wait_for_towers(1, 2)


@use_cluster
async def test_a_restored_machine_and_a_stale_one_are_not_a_quorum(cluster):
    await asyncio.sleep(5)
    old_files = {node_id: dict(node.disk.files) for node_id, node in cluster.nodes.items()}
    cluster.partition_nodes(["hub-a"])
    await cluster.advance_generations(1)
    cluster.heal_partitions()
    cluster.partition_nodes(["core", "hub-c"])
    for node_id in ("hub-b", "tower-0"):
        cluster.restart_node(node_id, old_files[node_id], keep_watermark=False)
    await asyncio.sleep(30)
    assert "tower-0" not in cluster.active
    cluster.heal_partitions()
    cluster.partition_nodes(["core"])
    await cluster.wait_for_towers(2, 15)


@use_cluster
async def test_an_activation_needs_two_machines_but_a_link_to_only_one(cluster):
    cluster.partition_nodes(["hub-b", "hub-c"])
    cluster.core.publish_learned()
    await asyncio.sleep(40)
    assert cluster.active["tower-0"] == 1
    assert "awaiting hub-b, hub-c" in cluster.nodes["tower-0"].context.conditions["generation_install_failed"]
    cluster.heal_partitions()
    cluster.partition_nodes(["hub-b", "hub-c"], ["tower-0"])
    await cluster.wait_for_towers(2, 20)


@use_cluster
async def test_towers_of_a_hub_that_was_restored_whole_take_their_bound_from_the_core(cluster):
    await cluster.advance_generations(1)
    await asyncio.sleep(5)
    old_files = {node_id: dict(node.disk.files) for node_id, node in cluster.nodes.items() if node_id != "core"}
    await cluster.advance_generations(2)
    cluster.nodes["core"].process.pause()  # The towers reach the machines before the core answers.
    for node_id, files in old_files.items():
        cluster.restart_node(node_id, files, keep_watermark=False)
    await asyncio.sleep(0.5)
    cluster.nodes["core"].process.resume()
    await cluster.wait_for_towers(4, 30)


async def lose_regional_power(cluster, watermark_ids):
    cluster.partition_nodes(["core"])
    for node_id in (*MACHINE_IDS, "tower-0", "tower-1"):
        cluster.restart_node(node_id, keep_watermark=node_id in watermark_ids)
    await cluster.wait_for_towers(1, 5)


@pytest.mark.parametrize("watermark_ids", [MACHINE_IDS, *itertools.combinations(MACHINE_IDS, 2)], ids="+".join)
def test_towers_serve_generation_1_after_a_regional_power_loss(watermark_ids):
    run_on_cluster(lambda cluster: lose_regional_power(cluster, watermark_ids))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="without any watermark, a power loss looks like a restore of all disks"
)
def test_towers_serve_generation_1_after_a_regional_power_loss_without_watermarks():
    run_on_cluster(lambda cluster: lose_regional_power(cluster, ()))


@use_cluster
async def test_one_current_record_and_two_old_disks_give_no_bound(cluster):
    await asyncio.sleep(5)
    old_files = {node_id: dict(node.disk.files) for node_id, node in cluster.nodes.items()}
    cluster.nodes["hub-a"].power_off()
    await cluster.advance_generations(1)
    cluster.nodes["hub-c"].power_off()
    cluster.partition_nodes(["core"])
    for node_id in ("hub-a", "hub-b", "tower-0"):
        cluster.restart_node(node_id, old_files[node_id], keep_watermark=False)
    await asyncio.sleep(10)
    cluster.restart_node("hub-c")
    cluster.restart_node("tower-0", keep_watermark=False)
    await asyncio.sleep(30)
    assert "tower-0" not in cluster.active
    cluster.heal_partitions()
    await cluster.wait_for_towers(2, 15)


@use_cluster
async def test_a_record_of_a_generation_that_does_not_exist_does_not_disable_the_tower(cluster):
    transport = cluster.nodes["tower-0"]
    for machine_id in MACHINE_IDS:
        with pytest.raises(RetryLaterError, match="above the machine's head"):
            await transport.call_method(machine_id, RECORD_ACTIVATION, Activation(2**62, 0))
        await transport.call_method(machine_id, POLL_HUB, HubPoll(None, (), active=2**62))
    await asyncio.sleep(10)
    cluster.restart_node("tower-0", keep_watermark=False)
    await cluster.wait_for_towers(1, 15)
