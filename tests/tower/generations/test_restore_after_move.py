"""A tower that is restored from before its move calls its former hub, which still lists it."""

import asyncio

import pytest
from msgspec.structs import replace

from cellcascade.config.fleet import Tower
from tests.generation.sync_cluster import MACHINE_IDS, run_on_cluster


@pytest.mark.parametrize("is_move_reverted", [False, True])
def test_records_of_the_former_hub_do_not_bound_a_restored_tower(is_move_reverted):
    async def check_restore(cluster):
        await asyncio.sleep(5)
        tower, towers = cluster.nodes["tower-0"], cluster.network.fleet.towers
        old_files = dict(tower.disk.files)
        cluster.update_towers(MACHINE_IDS, (Tower(id="tower-0", hub="hub", rehome_count=1), *towers[1:]))
        await asyncio.sleep(5)  # The tower polls with its old count until it has moved.
        tower.power_off()
        await asyncio.sleep(10)
        cluster.partition_nodes(["core"])
        cluster.update_towers(["tower-0", *MACHINE_IDS * is_move_reverted], towers)

        cluster.restart_node("tower-0", old_files, keep_watermark=False)

        await asyncio.sleep(60)
        assert not cluster.active.get("tower-0")
        cluster.heal_partitions()
        await cluster.wait_for_towers(1, 30, ["tower-0"])

    run_on_cluster(check_restore)


COPIED_MOVE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="after a move by a copied file, the former hub sees only a power loss"
)


@pytest.mark.parametrize("is_move_pushed", [True, pytest.param(False, marks=COPIED_MOVE)])
def test_restored_tower_serves_no_older_generation_than_it_did_at_its_new_hub(is_move_pushed):
    """The three machines act as the new hub, and then return to the files that they had as the former one."""

    async def check_restore(cluster):
        await asyncio.sleep(5)
        node_ids, towers = (*MACHINE_IDS, "tower-0"), cluster.network.fleet.towers
        cluster.nodes["tower-1"].power_off()
        images = {
            key: (dict(cluster.nodes[key].disk.files), dict(cluster.nodes[key].watermark.files)) for key in node_ids
        }
        cluster.update_towers(node_ids, (Tower(id="tower-0", hub="hub", rehome_count=1), *towers[1:]))
        await cluster.advance_generations(1, ["tower-0"])
        cluster.partition_nodes(["core"])
        for node_id in node_ids:
            cluster.nodes[node_id].lose_power()
        cluster.network.log_sink = lambda event: None  # Its check of the activations would end the tower.
        for node_id, (files, watermark_files) in images.items():
            if node_id == "tower-0" or not is_move_pushed:
                cluster.update_towers([node_id], towers)
            cluster.nodes[node_id].watermark.restore_files(watermark_files)
            cluster.restart_node(node_id, files, keep_watermark=node_id in MACHINE_IDS)

        await asyncio.sleep(60)
        assert cluster.active.get("tower-0") != 1

    run_on_cluster(check_restore)


@pytest.mark.parametrize(
    ("has_image_watermark", "keep_watermark"),
    [(True, True), (True, False), (False, False)],
    ids=["kept watermark", "lost watermark", "image without a watermark"],
)
def test_restored_tower_serves_no_older_generation_than_it_did_after_a_forced_move(has_image_watermark, keep_watermark):
    """The three machines act as the new hub, and then as the former one, which has not recorded the move."""

    async def check_restore(cluster):
        await asyncio.sleep(5)
        node_ids, towers = (*MACHINE_IDS, "tower-0"), cluster.network.fleet.towers
        cluster.nodes["tower-1"].power_off()
        tower = cluster.nodes["tower-0"]
        tower.has_persistent_watermark = has_image_watermark
        cluster.restart_node("tower-0", keep_watermark=False)
        await asyncio.sleep(30)
        tower_files = dict(tower.disk.files)
        towers = (replace(towers[0], watermark_directory="/nvram"), *towers[1:])
        cluster.update_towers(node_ids, towers)  # Only then does a push accept --force.
        images = {
            key: (dict(cluster.nodes[key].disk.files), dict(cluster.nodes[key].watermark.files)) for key in MACHINE_IDS
        }
        cluster.update_towers(node_ids, (replace(towers[0], rehome_count=1), *towers[1:]))
        tower.has_persistent_watermark = True  # A pushed watermark_directory applies only from the next start.
        cluster.restart_node("tower-0", keep_watermark=has_image_watermark)
        await cluster.wait_for_towers(1, 60, ["tower-0"])
        await cluster.advance_generations(1, ["tower-0"])
        cluster.partition_nodes(["core"])
        for node_id in node_ids:
            cluster.nodes[node_id].lose_power()
        cluster.network.log_sink = lambda event: None  # Its check of the activations would end the tower.
        cluster.update_towers(node_ids, towers)
        for node_id, (files, watermark_files) in images.items():
            cluster.nodes[node_id].watermark.restore_files(watermark_files)
            cluster.restart_node(node_id, files)
        tower.has_persistent_watermark = has_image_watermark

        cluster.restart_node("tower-0", tower_files, keep_watermark=keep_watermark)

        await asyncio.sleep(60)
        assert cluster.active.get("tower-0") != 1

    run_on_cluster(check_restore)
