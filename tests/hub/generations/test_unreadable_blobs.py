import asyncio

import pytest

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


@pytest.mark.parametrize(
    "is_corrupt",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="any read error pauses the collection"))],
)
def test_damaged_blob_of_an_old_generation_does_not_stop_garbage_collection(is_corrupt):
    async def check_disk_usage(cluster):
        async def publish_imports(count):
            for _ in range(count):
                await cluster.wait_for_towers(cluster.core.publish_import(), 120)

        def count_bytes(node_id):
            return sum(map(len, cluster.nodes[node_id].disk.files.values()))

        disk = cluster.nodes["hub-a"].disk
        content = disk.files[name := max(disk.files, key=lambda name: len(disk.files[name]))]
        await publish_imports(5)
        disk.write_file(name, b"corrupt" if is_corrupt else bytes(content))
        if not is_corrupt:
            disk.unreadable_names.add(name)
        cluster.restart_node("hub-a")
        await publish_imports(6)
        await asyncio.sleep(30)
        assert count_bytes("hub-a") < 1.5 * count_bytes("hub-b")

    run_on_cluster(check_disk_usage)
