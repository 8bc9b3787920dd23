import asyncio

import pytest
from msgspec.structs import replace

from cellcascade.config.distribution import DistributionSettings
from cellcascade.generation.model_store import list_model_blobs
from tests.generation.sync_cluster import run_on_cluster


@pytest.mark.parametrize("is_corrupt", [False, True])
def test_only_a_corrupt_blob_is_logged_as_deleted(is_corrupt, monkeypatch):
    async def check_events(cluster):
        await cluster.advance_generations(1)
        await asyncio.sleep(5)
        node, names = cluster.nodes["hub-a"], []
        for name in [name for name in node.disk.files if name.startswith("blobs/")]:
            if is_corrupt:
                node.disk.write_file(name, b"corrupt")
            else:
                node.disk.unreadable_names.add(name)
        node.disk.is_full = True  # No copy replaces the files.
        cluster.restart_node("hub-a")
        await asyncio.sleep(0)
        monkeypatch.setattr(node.context.log, "emit_event", lambda name, *arguments, **fields: names.append(name))
        await asyncio.sleep(30)
        assert ("damaged_blobs_deleted" in names) == is_corrupt
        assert ("blobs_unreadable" in node.context.conditions) != is_corrupt

        node.disk.unreadable_names.clear()
        node.disk.is_full = False
        await cluster.wait_until(lambda: "blobs_unreadable" not in node.context.conditions, 60)

    run_on_cluster(check_events)


async def publish_imports(cluster, count):
    for _ in range(count):
        await cluster.wait_for_towers(cluster.core.publish_import(), 120)


async def damage_first_manifest(cluster):
    """Leave an unreadable file that is so old that no node replaces it."""
    disk = cluster.nodes["hub-a"].disk
    cluster.network.fleet = replace(cluster.network.fleet, distribution=DistributionSettings(retained_patch_count=8))
    for node in cluster.nodes.values():
        node.context.fleet = cluster.network.fleet
    while "manifests/1" in disk.files:
        await publish_imports(cluster, 1)
    disk.write_file("manifests/1", b"unreadable")
    disk.unreadable_names.add("manifests/1")


def count_bytes(cluster, node_id):
    return sum(map(len, cluster.nodes[node_id].disk.files.values()))


@pytest.mark.parametrize("damage", ["corrupt blob", "unreadable blob", "unreadable manifest"])
def test_damaged_file_of_an_old_generation_does_not_stop_garbage_collection(damage):
    async def check_disk_usage(cluster):
        disk = cluster.nodes["hub-a"].disk
        content = disk.files[name := max(disk.files, key=lambda name: len(disk.files[name]))]
        await publish_imports(cluster, 5)
        disk.write_file(name, b"corrupt" if damage == "corrupt blob" else bytes(content))
        if damage == "unreadable blob":
            disk.unreadable_names.add(name)
        elif damage == "unreadable manifest":
            await damage_first_manifest(cluster)
        cluster.restart_node("hub-a")
        await publish_imports(cluster, 6)
        await asyncio.sleep(30)
        assert count_bytes(cluster, "hub-a") < 1.5 * count_bytes(cluster, "hub-b")

    run_on_cluster(check_disk_usage)


def test_generation_that_the_core_may_lack_protects_only_the_earlier_blobs():
    async def check_disk_usage(cluster):
        await damage_first_manifest(cluster)
        cluster.core.min_generation = 2
        await publish_imports(cluster, 1)
        await asyncio.sleep(30)
        disk = cluster.nodes["hub-a"].disk
        names = set(disk.list_files("blobs"))
        cluster.restart_node("hub-a")
        await publish_imports(cluster, 8)
        size_bytes = count_bytes(cluster, "hub-a")
        await publish_imports(cluster, 4)
        await asyncio.sleep(30)
        assert names <= set(disk.list_files("blobs"))
        assert count_bytes(cluster, "hub-a") < 1.05 * size_bytes

    run_on_cluster(check_disk_usage)


@pytest.mark.parametrize("is_spec", [False, True])
def test_only_copy_of_a_generation_that_the_core_has_lost_survives_a_read_error(is_spec):
    async def check_files(cluster):
        await cluster.advance_generations(1)
        await asyncio.sleep(5)
        node, spec_ref = cluster.nodes["hub-a"], cluster.core.chain.manifests[2].hub.spec
        refs = list_model_blobs(cluster.core.blobs, spec_ref)
        name = f"blobs/{(spec_ref if is_spec else cluster.core.chain.manifests[2].ledger).sha256}"
        cluster.core.disk.delete_file(name)
        cluster.partition_nodes(["hub-a"], ["hub-b", "hub-c"])
        node.disk.unreadable_names.add(name)
        cluster.restart_node("hub-a")
        cluster.core.min_generation = 3
        for _ in range(10):
            cluster.core.publish_import()
            await asyncio.sleep(30)
        assert 2 not in node.view.stored.get_lineages()
        assert all(f"blobs/{ref.sha256}" in node.disk.files for ref in refs)

        node.disk.unreadable_names.clear()
        await cluster.wait_until(lambda: 2 in node.view.stored.list_offers(), 30)

    run_on_cluster(check_files)
