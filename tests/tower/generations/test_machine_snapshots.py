"""A machine boots from a snapshot that includes its persistent watermark."""

import asyncio
import tempfile
from pathlib import Path

import pytest

from cellcascade.config.fleet import Role
from cellcascade.node.context import NodeContext
from cellcascade.node.directories import NodeDirectories
from tests.generation.sync_cluster import MACHINE_IDS, use_cluster
from tests.settings.settings_fleet import build_fleet


def take_snapshot(node):
    return dict(node.disk.files), dict(node.watermark.files)


def boot_node(cluster, node_id, snapshot=None):
    node = cluster.nodes[node_id]
    node.power_off()
    if snapshot:
        node.watermark.restore_files(snapshot[1])
    cluster.restart_node(node_id, snapshot[0] if snapshot else None)


async def use_persistent_watermarks(cluster, node_ids):
    for node_id in node_ids:
        cluster.nodes[node_id].has_persistent_watermark = cluster.nodes[node_id].is_watermark_in_image = True
        cluster.restart_node(node_id)
    await cluster.wait_for_towers(1, 30)
    await asyncio.sleep(5)


@use_cluster
async def test_snapshot_of_a_hub_machine_and_a_stale_machine_give_no_bound(cluster):
    await use_persistent_watermarks(cluster, MACHINE_IDS)
    snapshots = {node_id: take_snapshot(cluster.nodes[node_id]) for node_id in ("hub-a", "tower-0")}
    cluster.nodes["hub-c"].power_off()
    await cluster.advance_generations(1)
    cluster.partition_nodes(["core"])
    cluster.nodes["hub-b"].power_off()
    boot_node(cluster, "hub-a", snapshots["hub-a"])
    boot_node(cluster, "hub-c")
    boot_node(cluster, "tower-0", (snapshots["tower-0"][0], {}))
    await asyncio.sleep(30)
    cluster.restart_node("hub-a")  # A restart of the process proves nothing either.
    cluster.restart_node("hub-c")
    await asyncio.sleep(30)
    assert "tower-0" not in cluster.active
    boot_node(cluster, "hub-b")
    await cluster.wait_for_towers(2, 120, ["tower-0"])


@use_cluster
async def test_three_rebooted_machines_or_two_that_the_tower_has_polled_since_give_a_bound(cluster):
    await use_persistent_watermarks(cluster, MACHINE_IDS)
    cluster.partition_nodes(["core"])
    for node_id in (*MACHINE_IDS, "tower-0"):
        boot_node(cluster, node_id)
    await cluster.wait_for_towers(1, 5, ["tower-0"])
    await asyncio.sleep(5)
    cluster.nodes["hub-c"].power_off()
    cluster.restart_node("hub-a")
    boot_node(cluster, "tower-0")
    await cluster.wait_for_towers(1, 10, ["tower-0"])


@use_cluster
async def test_tower_trusts_a_watermark_in_its_image_only_until_its_next_boot(cluster):
    await use_persistent_watermarks(cluster, ["tower-0"])
    snapshot = take_snapshot(cluster.nodes["tower-0"])
    await cluster.advance_generations(1)
    cluster.partition_nodes(["tower-0"])
    cluster.restart_node("tower-0")
    await cluster.wait_for_towers(2, 1, ["tower-0"])
    boot_node(cluster, "tower-0", snapshot)
    await asyncio.sleep(30)
    assert "tower-0" not in cluster.active
    cluster.heal_partitions()
    await cluster.wait_for_towers(2, 60, ["tower-0"])


@pytest.mark.parametrize("node_id", ["fixed", "east-a"])
@pytest.mark.parametrize("is_separate", [False, True])
def test_only_a_towers_watermark_on_a_separate_file_system_is_not_restorable(tmp_path, node_id, is_separate):
    context = NodeContext(node_id, build_fleet(trial_s=30), None, None, has_persistent_watermark=True)
    with tempfile.TemporaryDirectory(dir="/dev/shm" if is_separate else tmp_path) as watermark:
        directories = NodeDirectories(tmp_path / "data", Path(watermark), tmp_path, tmp_path / "run")
        directories.open_for_writing(context, "deployment")
    assert context.has_restorable_watermark == (context.fleet.get_role(node_id) is Role.HUB or not is_separate)
