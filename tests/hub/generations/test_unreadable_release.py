import asyncio

import pytest

from cellcascade.generation.messages import POLL_CORE, READ_MANIFESTS, ManifestList
from tests.generation.sync_cluster import MACHINE_IDS, run_on_cluster


def remove_manifests(node):
    async def read_no_manifests(peer, request):
        return ManifestList([])

    node.router._routes[READ_MANIFESTS.name] = node.router._routes[READ_MANIFESTS.name][0], read_no_manifests


@pytest.mark.parametrize("name", ["release", "manifests/1"])
def test_hub_with_unreadable_releases_does_not_tell_the_core_that_it_has_none(name):
    run_on_cluster(lambda cluster: check_unreadable_file(cluster, name))


async def check_unreadable_file(cluster, name):
    await asyncio.sleep(5)
    routes, releases = cluster.nodes["core"].router._routes, []
    method, handle_poll = routes[POLL_CORE.name]

    async def record_poll(peer, poll):
        releases.append(poll.release)
        return await handle_poll(peer, poll)

    routes[POLL_CORE.name] = method, record_poll
    if name != "release":
        remove_manifests(cluster.nodes["core"])
    for machine_id in MACHINE_IDS:
        cluster.nodes[machine_id].disk.unreadable_names.add(name)
        cluster.restart_node(machine_id)
    await asyncio.sleep(30)
    assert all("release_unreadable" in cluster.nodes[machine_id].context.conditions for machine_id in MACHINE_IDS)

    for machine_id in MACHINE_IDS[1:]:  # The peers' release replaces the file of the first machine.
        cluster.nodes[machine_id].disk.unreadable_names.clear()
    await cluster.wait_for_machines(1, 30)
    assert releases and None not in releases


@pytest.mark.parametrize("source_id", ["hub-c", "core"])
def test_unreadable_manifest_is_replaced_from_a_single_source(source_id):
    async def check_restart(cluster):
        await asyncio.sleep(5)
        cluster.partition_nodes(["hub-a"], {"hub-b", "hub-c", "core"} - {source_id})
        cluster.nodes["hub-a"].disk.unreadable_names.add("manifests/1")
        cluster.restart_node("hub-a")
        await cluster.wait_for_machines(1, 20)
        assert "release_unreadable" not in cluster.nodes["hub-a"].context.conditions

    run_on_cluster(check_restart)


@pytest.mark.parametrize("is_peer_newer", [True, False])
def test_release_with_an_unavailable_manifest_is_replaced_only_by_a_newer_release(is_peer_newer):
    async def check_restart(cluster):
        await asyncio.sleep(5)
        cluster.partition_nodes(["hub-a", "hub-b"] if is_peer_newer else ["hub-b", "hub-c"])
        for _ in range(2 if is_peer_newer else 1):  # After two, the release no longer names generation 1.
            cluster.core.publish_learned()
        await asyncio.sleep(20)
        cluster.heal_partitions()
        cluster.partition_nodes(["core", "hub-b"])
        if is_peer_newer:
            cluster.nodes["hub-c"].view._store.remove_manifest(1)
        cluster.nodes["hub-a"].disk.unreadable_names.add("manifests/1" if is_peer_newer else "manifests/2")
        cluster.restart_node("hub-a")
        await asyncio.sleep(40)
        assert cluster.nodes["hub-a"].view.get_head() == (3 if is_peer_newer else 0)

    run_on_cluster(check_restart)


@pytest.mark.parametrize("is_error_permanent", [False, True])
@pytest.mark.parametrize("name", ["release", "manifests/2"])
def test_unreadable_release_is_not_replaced_by_those_of_an_old_disk_and_a_lagging_peer(name, is_error_permanent):
    async def check_restart(cluster):
        await asyncio.sleep(5)
        disk, old_files = cluster.nodes["hub-a"].disk, dict(cluster.nodes["hub-b"].disk.files)
        cluster.partition_nodes(["hub-c"])
        cluster.core.publish_learned()
        await asyncio.sleep(20)
        newest_release = disk.files["release"]
        assert newest_release == cluster.nodes["hub-b"].disk.files["release"] != old_files["release"]

        disk.unreadable_names.add(name)
        cluster.restart_node("hub-a")
        cluster.restart_node("hub-b", old_files, keep_watermark=False)
        cluster.heal_partitions()
        cluster.partition_nodes(["core"])
        await asyncio.sleep(60)
        assert disk.files["release"] == newest_release

        cluster.heal_partitions() if is_error_permanent else disk.unreadable_names.clear()
        await cluster.wait_for_machines(2, 60)

    run_on_cluster(check_restart)


@pytest.mark.parametrize("prefix", ["blobs/", "manifests/1"])
def test_generation_with_unreadable_files_is_not_collected(prefix):
    async def check_files(cluster):
        await cluster.advance_generations(5)
        cluster.core.min_generation = 7  # The core may have lost generation 1, so no other generation replaces it.
        cluster.core.publish_learned()
        node = cluster.nodes["hub-a"]
        await asyncio.sleep(5)
        names = set(node.disk.files)
        node.disk.unreadable_names.update(name for name in names if name.startswith(prefix))
        node.disk.is_full = True  # No copy replaces the files.
        cluster.restart_node("hub-a")
        for _ in range(12):
            cluster.core.publish_learned()
            await asyncio.sleep(5)
        assert names <= node.disk.files.keys()

        node.disk.unreadable_names.clear()
        node.disk.is_full = False
        await cluster.wait_until(lambda: not names <= node.disk.files.keys(), 60)

    run_on_cluster(check_files)
