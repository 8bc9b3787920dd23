"""Towers with a standby hub. The cluster fails any test in which a tower's generation decreases."""

import asyncio
import contextlib
from collections import Counter

import pytest
from msgspec.structs import replace

from cellcascade.config.distribution import DistributionSettings
from cellcascade.config.fleet import Hub, HubMachine
from cellcascade.core.policy.tower_registry import TowerRegistry
from cellcascade.generation.messages import POLL_HUB, HubPoll
from tests.generation.second_hub import NEW_MACHINE_IDS as STANDBY_IDS
from tests.generation.second_hub import add_second_hub, move_tower
from tests.generation.sync_cluster import MACHINE_IDS as HOME_IDS
from tests.generation.sync_cluster import TOWER_IDS, RateLimitedTransport, run_on_cluster

THIRD_IDS = ("third-a", "third-b", "third-c")
ALL_IDS = ("core", *HOME_IDS, *STANDBY_IDS, *THIRD_IDS, *TOWER_IDS)


def run_with_standby(scenario, seed=1):
    async def run_scenario(cluster):
        await add_second_hub(cluster)
        await scenario(cluster)

    run_on_cluster(run_scenario, seed)


def use_standby(scenario):
    return lambda: run_with_standby(scenario)


def isolate_nodes(cluster, node_ids):
    """The nodes still reach each other."""
    cluster.partition_nodes(node_ids, sorted(set(ALL_IDS) - set(node_ids)))


def set_fleet(cluster, node_ids=ALL_IDS, **changes):
    fleet = replace(cluster.network.fleet, **changes)
    for node_id in cluster.nodes.keys() & node_ids:
        cluster.nodes[node_id].context.set_fleet(fleet)
    return fleet


async def add_third_hub(cluster):
    """The second hub stays the standby."""
    fleet = cluster.network.fleet
    hub = Hub("third", tuple(HubMachine(id=node_id, host=node_id) for node_id in THIRD_IDS))
    towers = tuple(replace(tower, standby_hub="new") for tower in fleet.towers)
    cluster.network.fleet = set_fleet(cluster, hubs=(*fleet.hubs, hub), towers=towers)
    for node_id in THIRD_IDS:
        cluster.network.add_node(node_id, cluster._run_machine)
    await asyncio.sleep(60)


def list_parents(cluster):
    return [event["hub"] for event in cluster.list_events("parent_changed") if event["node"] == "tower-0"]


async def activate_through_standby(cluster):
    """Return the files of tower-0 with generation 1. It then runs generation 2, of which its home hub knows nothing."""
    old_files = dict(cluster.nodes["tower-0"].disk.files)
    isolate_nodes(cluster, HOME_IDS)
    await cluster.wait_for_towers(cluster.core.publish_learned(), 15)
    cluster.nodes["tower-0"].power_off()
    cluster.heal_partitions()
    return old_files


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("lost_ids", [HOME_IDS, HOME_IDS[:2]], ids=["three", "two"])
def test_rollback_at_the_moment_of_a_loss_arrives_within_5_s(lost_ids, seed):
    async def check_rollback(cluster):
        await cluster.advance_generations(1)
        await asyncio.sleep(10)
        for node_id in lost_ids:
            cluster.nodes[node_id].power_off()
        await cluster.wait_for_towers(cluster.core.roll_back(1), 5)
        await cluster.advance_generations(2)
        assert list_parents(cluster) == ["new"]

        for node_id in lost_ids:
            cluster.restart_node(node_id)
        await asyncio.sleep(30)
        assert list_parents(cluster) == ["new", "hub"]
        isolate_nodes(cluster, STANDBY_IDS)
        await cluster.advance_generations(1)

    run_with_standby(check_rollback, seed)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("load_delay_s", "expected_parents"), [(2.5, []), (60, ["new"])])
def test_home_hub_that_has_the_core_gets_three_polls_for_a_rollback(load_delay_s, expected_parents, seed):
    async def check_rollback(cluster):
        await cluster.advance_generations(1)
        await asyncio.sleep(10)
        cluster.load_delays_s.update(dict.fromkeys(HOME_IDS, load_delay_s))
        await cluster.wait_for_towers(cluster.core.roll_back(1), 10)
        assert list_parents(cluster) == expected_parents

    run_with_standby(check_rollback, seed)


@use_standby
async def test_home_hub_that_has_lost_the_core_stays_the_parent_except_for_a_rollback(cluster):
    await cluster.advance_generations(1)
    cluster.partition_nodes(["core"], HOME_IDS)
    cluster.core.publish_learned()
    await asyncio.sleep(60)
    assert (cluster.active["tower-0"], list_parents(cluster)) == (2, [])
    await cluster.wait_for_towers(cluster.core.roll_back(1), 5)
    await asyncio.sleep(30)
    assert list_parents(cluster) == ["new", "hub"]


@use_standby
async def test_healthy_fleet_never_uses_the_standby_and_polls_it_once_in_3_s(cluster):
    node, call_counts = cluster.nodes["tower-0"], Counter()
    send_request = node.send_request

    async def count_request(peer_id, *arguments):
        call_counts[peer_id in STANDBY_IDS] += 1
        return await send_request(peer_id, *arguments)

    node.send_request = count_request
    await asyncio.sleep(60)
    assert 18 <= call_counts[True] <= 24
    await cluster.advance_generations(3)
    await cluster.wait_for_towers(cluster.core.roll_back(3), 2)
    cluster.restart_node("tower-0", keep_watermark=False)
    await cluster.advance_generations(1)
    assert (list_parents(cluster), cluster.core.tower_registry) == ([], TowerRegistry())


@use_standby
async def test_download_completes_while_the_home_hub_flaps(cluster):
    number = cluster.core.publish_import()
    for _ in range(4):
        await asyncio.sleep(15)
        cluster.partition_nodes(HOME_IDS, TOWER_IDS)
        await asyncio.sleep(6)
        cluster.heal_partitions()
    assert cluster.active["tower-0"] == number and len(list_parents(cluster)) >= 4


@use_standby
async def test_guest_activates_nothing_that_the_core_has_not_registered(cluster):
    isolate_nodes(cluster, [*HOME_IDS, *TOWER_IDS])
    cluster.partition_nodes(HOME_IDS, TOWER_IDS)
    number = cluster.core.publish_learned()
    await asyncio.sleep(10)
    cluster.heal_partitions()
    isolate_nodes(cluster, HOME_IDS)
    cluster.partition_nodes(["core"], STANDBY_IDS)
    await asyncio.sleep(60)
    assert "the core has not registered" in cluster.nodes["tower-0"].context.conditions["generation_install_failed"]
    cluster.heal_partitions()
    isolate_nodes(cluster, HOME_IDS)
    await cluster.wait_for_towers(number, 15)


@pytest.mark.parametrize("lost_ids", [HOME_IDS, STANDBY_IDS, ("core",), THIRD_IDS], ids=lambda ids: ids[0])
def test_rebooted_tower_with_its_target_decides_within_5_s(lost_ids):
    async def check_reboot(cluster):
        await add_third_hub(cluster)
        await cluster.advance_generations(1)
        await asyncio.sleep(10)
        for node_id in lost_ids:
            cluster.nodes[node_id].power_off()
        cluster.restart_node("tower-0", keep_watermark=False)
        await cluster.wait_for_towers(2, 5)

    run_with_standby(check_reboot)


@pytest.mark.parametrize("lost_ids", [STANDBY_IDS, THIRD_IDS], ids=["standby", "unrelated"])
def test_rebooted_tower_that_missed_an_import_resumes_while_another_hub_is_down(lost_ids):
    async def check_reboot(cluster):
        await add_third_hub(cluster)
        for node_id in (*lost_ids, "tower-0"):
            cluster.nodes[node_id].power_off()
        await cluster.wait_for_towers(cluster.core.publish_import(), 90, ["tower-1"])
        cluster.restart_node("core")
        await asyncio.sleep(5)
        cluster.restart_node("tower-0", keep_watermark=False)
        await cluster.wait_for_towers(1, 2, ["tower-0"])

    run_with_standby(check_reboot)


@pytest.mark.parametrize("lost_ids", [HOME_IDS, STANDBY_IDS], ids=["home", "standby"])
def test_rebooted_tower_that_reaches_neither_the_core_nor_both_hubs_is_not_ready(lost_ids):
    async def check_reboot(cluster):
        isolate_nodes(cluster, lost_ids)
        isolate_nodes(cluster, ["core"])
        cluster.restart_node("tower-0", keep_watermark=False)
        cluster.restart_node("tower-1", keep_watermark=True)
        await asyncio.sleep(120)
        assert cluster.active == {"tower-1": 1}
        assert (
            "from the core or from each of its hubs"
            in cluster.nodes["tower-0"].context.conditions["awaiting_generation"]
        )
        cluster.heal_partitions()
        isolate_nodes(cluster, ["core"])
        await cluster.wait_for_towers(1, 5)

    run_with_standby(check_reboot)


@pytest.mark.parametrize("lost_ids", [(), HOME_IDS, STANDBY_IDS, ("core",)], ids=lambda ids: "".join(ids[:1]))
@pytest.mark.parametrize("is_registry_lost", [False, True])
def test_restored_tower_does_not_go_back_after_an_activation_through_its_standby(lost_ids, is_registry_lost):
    async def check_restore(cluster):
        old_files = await activate_through_standby(cluster)
        if is_registry_lost:
            cluster.core.tower_registry, cluster.core.min_generation = TowerRegistry(), 3
        isolate_nodes(cluster, lost_ids)
        cluster.restart_node("tower-0", old_files, keep_watermark=False)
        await asyncio.sleep(30)
        cluster.heal_partitions()
        await cluster.wait_for_towers(2, 15)

    run_with_standby(check_restore)


@pytest.mark.parametrize("has_core", [False, True])
@pytest.mark.parametrize("former_standby", ["third", False])
def test_tower_that_is_restored_with_its_former_standby_does_not_go_back(former_standby, has_core):
    async def check_restore(cluster):
        await add_third_hub(cluster)
        towers = cluster.network.fleet.towers
        former = set_fleet(cluster, towers=tuple(replace(tower, standby_hub=former_standby) for tower in towers))
        await asyncio.sleep(20)
        set_fleet(cluster, set(ALL_IDS) - set(THIRD_IDS))  # The former standby misses the change.
        await asyncio.sleep(20)
        old_files = await activate_through_standby(cluster)
        isolate_nodes(cluster, STANDBY_IDS if has_core else [*STANDBY_IDS, "core"])
        cluster.network.fleet = former
        cluster.restart_node("tower-0", old_files, keep_watermark=False)
        await asyncio.sleep(60)
        assert cluster.active.get("tower-0") == (2 if has_core else None)

    run_with_standby(check_restore)


@use_standby
async def test_move_that_only_the_standby_has_recorded_keeps_a_restored_tower_from_going_back(cluster):
    await add_third_hub(cluster)
    old_files, (tower, other) = dict(cluster.nodes["tower-0"].disk.files), cluster.network.fleet.towers
    isolate_nodes(cluster, HOME_IDS)
    set_fleet(cluster, set(ALL_IDS) - set(HOME_IDS), towers=(replace(tower, hub="third", rehome_count=1), other))
    await cluster.wait_for_towers(cluster.core.publish_learned(), 15)
    cluster.nodes["tower-0"].power_off()
    cluster.heal_partitions()
    isolate_nodes(cluster, ["core"])
    cluster.restart_node("tower-0", old_files, keep_watermark=False)
    await asyncio.sleep(60)
    assert "tower-0" not in cluster.active


@pytest.mark.parametrize("hub_id", ["new", "third"])
def test_tower_does_not_go_back_after_a_reverted_move_that_it_never_learned(hub_id):
    async def check_restore(cluster):
        await add_third_hub(cluster)
        old_files, (tower, other) = dict(cluster.nodes["tower-0"].disk.files), cluster.network.fleet.towers
        moved = replace(tower, hub=hub_id, standby_hub="new" if hub_id == "third" else "third", rehome_count=1)
        isolate_nodes(cluster, HOME_IDS)
        cluster.nodes["tower-1"].power_off()
        set_fleet(cluster, ("core", *STANDBY_IDS, *THIRD_IDS), towers=(moved, other))
        number = cluster.core.publish_learned()
        await asyncio.sleep(30)
        cluster.nodes["tower-0"].power_off()
        set_fleet(cluster)
        cluster.heal_partitions()
        isolate_nodes(cluster, STANDBY_IDS)
        cluster.restart_node("tower-0", old_files, keep_watermark=False)
        await cluster.wait_for_towers(number, 30, ["tower-0"])

    run_with_standby(check_restore)


@use_standby
async def test_moved_tower_needs_the_core_only_for_its_first_activation_and_after_a_recovery(cluster):
    move_tower(cluster)
    await cluster.advance_generations(1)
    cluster.core.tower_registry, cluster.core.min_generation = TowerRegistry(), 3
    cluster.partition_nodes(["tower-0"], ALL_IDS)
    number = cluster.core.publish_learned()
    await asyncio.sleep(10)
    assert cluster.core.tower_registry.rehome_counts == {"tower-0": 1}
    cluster.heal_partitions()
    isolate_nodes(cluster, ["core"])
    await cluster.wait_for_towers(number, 10)


@use_standby
async def test_standby_keeps_its_guests_generation_without_evicting_that_of_a_home_tower(cluster):
    set_fleet(cluster, distribution=DistributionSettings(resident_generation_limit=4))
    cluster.partition_nodes(["core"], HOME_IDS)
    for _ in range(6):
        cluster.core.publish_learned()
        await asyncio.sleep(5)
    assert all(cluster.loaded[node_id] == {1, 5, 6, 7} for node_id in STANDBY_IDS)

    home_towers = tuple(replace(cluster.network.fleet.towers[0], id=f"own-{number}", hub="new") for number in (5, 6))
    cluster.network.fleet = set_fleet(
        cluster,
        towers=(*cluster.network.fleet.towers, *home_towers),
        distribution=DistributionSettings(resident_generation_limit=4),
    )
    for tower, number in zip(home_towers, (5, 6), strict=True):
        node = cluster.network.add_node(tower.id, lambda node: asyncio.Event().wait())
        for machine_id in STANDBY_IDS:
            await node.call_method(machine_id, POLL_HUB, HubPoll(None, (number,), number))
    cluster.core.publish_learned()
    await asyncio.sleep(5)
    assert all(cluster.loaded[node_id] == {5, 6, 7, 8} for node_id in STANDBY_IDS)


def test_cut_off_tower_polls_rarely_while_its_transport_knows_of_the_outage_and_at_once_after_it(monkeypatch):
    async def check_polls(cluster):
        node, outage_ended, peer_ids = cluster.nodes["tower-0"], asyncio.Event(), []
        send_request = node.send_request

        async def wait_during_outage(self, peer_id, timeout_s):
            if self._node is not node or outage_ended.is_set():
                return False
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(outage_ended.wait(), timeout_s)
            return True

        async def count_request(peer_id, *arguments):
            peer_ids.append(peer_id)
            return await send_request(peer_id, *arguments)

        monkeypatch.setattr(RateLimitedTransport, "wait_during_outage", wait_during_outage)
        isolate_nodes(cluster, ["tower-0"])
        await asyncio.sleep(10)
        node.send_request = count_request
        await asyncio.sleep(60)
        assert 0 < len(peer_ids) <= 6 * 60 / 5
        cluster.heal_partitions()
        peer_ids.clear()
        outage_ended.set()
        await asyncio.sleep(0.01)
        assert set(peer_ids) == {*HOME_IDS, *STANDBY_IDS}

    run_with_standby(check_polls)
