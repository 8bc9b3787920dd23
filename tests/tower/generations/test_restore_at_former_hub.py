"""A tower is restored from before its move, and later from after it. Its former hub has missed the move's settings."""

import asyncio

import pytest
from msgspec.structs import replace

from cellcascade.config.fleet import Hub, HubMachine
from tests.generation.second_hub import NEW_MACHINE_IDS as STANDBY_IDS
from tests.generation.second_hub import add_second_hub
from tests.generation.sync_cluster import MACHINE_IDS as FORMER_IDS
from tests.generation.sync_cluster import run_on_cluster

THIRD_IDS = ("third-a", "third-b", "third-c")


@pytest.mark.parametrize("keeps_first_watermark", [False, True])
@pytest.mark.parametrize("outdated_count", [1, 2, 3])
def test_tower_does_not_go_back_after_a_second_restore(outdated_count, keeps_first_watermark):
    check_two_restores(FORMER_IDS[:outdated_count], keeps_first_watermark)


@pytest.mark.parametrize("outdated_count", [0, 1])
def test_former_hub_that_is_now_the_standby_does_not_rely_on_a_core_with_older_settings(outdated_count):
    check_two_restores(("core", *FORMER_IDS[:outdated_count]), new_standby_id="hub")


def test_former_standby_suffices_although_the_core_and_the_former_hub_have_older_settings():
    check_two_restores(("core", *FORMER_IDS), recorder_id=STANDBY_IDS[0])


def test_former_hub_suffices_although_the_core_and_the_former_standby_have_older_settings():
    check_two_restores(("core", *STANDBY_IDS), recorder_id=FORMER_IDS[0])


def check_two_restores(outdated_ids, keeps_first_watermark=False, new_standby_id="new", recorder_id=None):
    """`recorder_id` commits the move, as a machine does before it passes one on. Without it, the move is forced."""

    async def check_restores(cluster):
        def set_fleet(node_ids, fleet):
            for node_id in node_ids:
                cluster.nodes[node_id].context.set_fleet(fleet)

        await add_second_hub(cluster)
        tower, fleet = cluster.nodes["tower-0"], cluster.network.fleet
        third = Hub("third", tuple(HubMachine(id=node_id, host=node_id) for node_id in THIRD_IDS))
        entry, other = (replace(entry, standby_hub="new") for entry in fleet.towers)
        old_fleet = cluster.network.fleet = replace(fleet, hubs=(*fleet.hubs, third), towers=(entry, other))
        set_fleet(cluster.nodes, old_fleet)
        for node_id in THIRD_IDS:
            cluster.network.add_node(node_id, cluster._run_machine)
        await asyncio.sleep(60)
        old_files = dict(tower.disk.files)
        moved = replace(entry, hub="third", standby_hub=new_standby_id, rehome_count=1)
        new_fleet = replace(old_fleet, towers=(moved, other), settings_version=1)
        node_ids = "core", "tower-0", *STANDBY_IDS, *THIRD_IDS, *FORMER_IDS
        set_fleet([key for key in node_ids if key not in outdated_ids], new_fleet)
        if recorder_id:
            assert await cluster.nodes[recorder_id].context.commit_moves(1)
        await cluster.advance_generations(1, ["tower-0"])
        await asyncio.sleep(5)
        new_files = dict(tower.disk.files)

        def restore_tower(files, fleet, keep_watermark):
            cluster.network.fleet = fleet
            cluster.restart_node("tower-0", files, keep_watermark)

        cluster.network.log_sink = cluster.events.append  # The default check of the activations would end the tower.
        tower.power_off()
        number = cluster.core.publish_learned()
        await asyncio.sleep(5)
        restore_tower(old_files, old_fleet, keeps_first_watermark)
        await asyncio.sleep(60)
        restore_tower(new_files, new_fleet, keep_watermark=False)
        await cluster.wait_for_towers(number, 60, ["tower-0"])

        events = cluster.list_events("generation_activated")
        numbers = [event["generation"] for event in events if event["node"] == "tower-0"]
        assert numbers == sorted(numbers)
        reporting_ids = {key for key in node_ids if "settings_outdated" in cluster.nodes[key].context.conditions}
        assert reporting_ids == (set(outdated_ids) - {"core"} if recorder_id else set())

    run_on_cluster(check_restores)
