"""Adds a second hub to a SyncCluster. It is the default standby of the first hub's towers."""

import asyncio

from msgspec.structs import replace

from cellcascade.config.fleet import Hub, HubMachine

NEW_MACHINE_IDS = ("new-a", "new-b", "new-c")


async def add_second_hub(cluster, has_standby=True):
    network = cluster.network
    hub = Hub("new", tuple(HubMachine(id=node_id, host=node_id) for node_id in NEW_MACHINE_IDS))
    towers = tuple(replace(tower, standby_hub=has_standby) for tower in network.fleet.towers)
    network.fleet = replace(network.fleet, hubs=(*network.fleet.hubs, hub), towers=towers)
    for node in cluster.nodes.values():
        node.context.set_fleet(network.fleet)
    for node_id in NEW_MACHINE_IDS:
        network.add_node(node_id, cluster._run_machine)
    await asyncio.sleep(60)


def move_tower(cluster):
    """Return the tower's files from before the move."""
    fleet, files = cluster.network.fleet, dict(cluster.nodes["tower-0"].disk.files)
    moved = replace(fleet, towers=(replace(fleet.towers[0], hub="new", rehome_count=1), *fleet.towers[1:]))
    for node_id in (*NEW_MACHINE_IDS, "tower-0"):
        cluster.nodes[node_id].context.set_fleet(moved)
    return files


async def move_tower_and_advance(cluster, absent_ids=(), has_standby=True):
    await add_second_hub(cluster, has_standby)
    for node_id in absent_ids:
        cluster.nodes[node_id].lose_power()
    files = move_tower(cluster)
    await cluster.wait_for_towers(cluster.core.publish_import(), 100, ["tower-0"])
    return files


async def disconnect_second_hub(cluster):
    await add_second_hub(cluster)
    cluster.partition_nodes(["core"], NEW_MACHINE_IDS)
    await asyncio.sleep(60)
