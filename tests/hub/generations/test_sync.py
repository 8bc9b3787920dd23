import asyncio
import math

import msgspec
import pytest

from cellcascade.config.fleet import Role
from cellcascade.generation.messages import POLL_MACHINE, READ_MANIFESTS, MachinePoll
from cellcascade.generation.model_store import list_model_blobs
from cellcascade.hub.generations import installer
from cellcascade.link.rpc import Peer, RejectedError
from cellcascade.storage.blob_store import BlobStore
from tests.generation.sync_cluster import MACHINE_IDS, MODEL_BYTES, TOWER_IDS, run_on_cluster, use_cluster


def list_uplink_bytes(cluster):
    return [cluster.downloaded_bytes[machine_id] for machine_id in MACHINE_IDS]


@use_cluster
async def test_a_hub_fetches_each_chunk_once_over_all_three_uplink_shares(cluster):
    await cluster.wait_for_machines(cluster.core.publish_import(), 10)
    assert list_uplink_bytes(cluster) == pytest.approx([2 * MODEL_BYTES / 3] * 3, rel=0.12)


@use_cluster
async def test_a_stored_generation_that_cannot_be_loaded_is_deleted_after_a_restart(cluster):
    number = cluster.core.publish_import()
    cluster.unloadable.add(("hub-a", number))
    await asyncio.sleep(20)
    cluster.restart_node("hub-a")
    await cluster.wait_for_machines(cluster.core.roll_back(1), 10)
    await asyncio.sleep(20)
    assert cluster.core.chain.manifests[number].hub.spec.sha256 not in cluster.nodes["hub-a"].disk.list_files("blobs")


@use_cluster
async def test_a_download_continues_when_a_machine_dies(cluster):
    number = cluster.core.publish_import()
    await cluster.wait_until(lambda: sum(list_uplink_bytes(cluster)) > MODEL_BYTES / 2, 10)
    cluster.nodes["hub-a"].process.kill()
    await cluster.wait_for_towers(number, 70)
    assert sum(list_uplink_bytes(cluster)) < 2.3 * MODEL_BYTES


@use_cluster
async def test_a_machine_without_a_core_link_follows_its_peers(cluster):
    cluster.partition_nodes(["hub-a"], ["core"])
    await asyncio.sleep(5)
    await cluster.wait_for_machines(cluster.core.publish_import(), 15)
    assert cluster.nodes["hub-a"].view.get_core_contact_age_s() < 3


@use_cluster
async def test_a_rollback_interrupts_the_download_of_a_hub(cluster):
    cluster.core.publish_import()
    await cluster.wait_until(lambda: sum(list_uplink_bytes(cluster)) > 5000, 10)
    await cluster.wait_for_towers(cluster.core.roll_back(1), 5)
    assert sum(list_uplink_bytes(cluster)) < MODEL_BYTES


@use_cluster
async def test_one_machine_of_a_large_fleet_fetches_a_rollback_and_another_replaces_it(cluster):
    async def list_readers(machine_ids, timeout_s):
        """Return the machines that read the manifest of a new rollback from the core."""
        reader_ids = set()
        cluster.nodes["core"].router.check_caller = lambda peer, name: (
            name == READ_MANIFESTS.name and reader_ids.add(peer.node_id)
        )
        number = cluster.core.roll_back(1)
        await cluster.wait_until(lambda: all(number in cluster.loaded[key] for key in machine_ids), timeout_s)
        return reader_ids

    cluster.core.max_poll_interval_s = 10
    await asyncio.sleep(15)
    assert await list_readers(MACHINE_IDS, 0.5) == {"hub-a"}
    await asyncio.sleep(2)
    cluster.nodes["hub-a"].power_off()
    assert await list_readers(MACHINE_IDS[1:], 1.5) <= {"hub-b", "hub-c"}


@use_cluster
async def test_a_machine_with_an_old_or_empty_disk_recovers_over_the_lan(cluster):
    old_files = dict(cluster.nodes["hub-a"].disk.files)
    await cluster.advance_generations(3)
    cluster.partition_nodes(["core"])
    for files in (old_files, {}):
        cluster.restart_node("hub-a", files)
        await cluster.wait_for_machines(4, 5)
        view = cluster.nodes["hub-a"].view
        assert (view.is_caught_up(), view.get_head()) == (True, 4)


@use_cluster
async def test_an_isolated_machine_serves_its_stored_generations_but_is_not_caught_up(cluster):
    cluster.partition_nodes(["hub-a"])
    cluster.restart_node("hub-a")
    await asyncio.sleep(10)
    view = cluster.nodes["hub-a"].view
    assert cluster.loaded["hub-a"] == {1}
    assert (view.is_caught_up(), view.get_core_contact_age_s()) == (False, math.inf)


@use_cluster
async def test_peer_polls_do_not_lower_the_core_contact_age_during_an_outage(cluster):
    cluster.partition_nodes(["core"])
    await asyncio.sleep(100)
    for machine_id in MACHINE_IDS:
        assert 100 <= cluster.nodes[machine_id].view.get_core_contact_age_s() < 102


@use_cluster
async def test_machines_repair_blobs_that_are_damaged_while_they_run(cluster):
    for machine_id in MACHINE_IDS:
        disk = cluster.nodes[machine_id].disk
        for name in disk.list_files("blobs"):
            disk.corrupt_file(f"blobs/{name}", cluster.loop.random)
    cluster.restart_node("tower-0", files={})
    await cluster.wait_for_towers(1, 90)


@use_cluster
async def test_the_scrub_unloads_a_damaged_hub_model_before_it_is_repaired(cluster):
    disk = cluster.nodes["hub-a"].disk
    ref = list_model_blobs(cluster.core.blobs, cluster.core.chain.manifests[1].hub.spec)[-2]  # The table.
    disk.corrupt_file(f"blobs/{ref.sha256}", cluster.loop.random)
    await cluster.wait_until(lambda: cluster.loaded["hub-a"] == set(), 125)
    await cluster.wait_for_machines(1, 5)


@use_cluster
async def test_a_corrupt_partial_file_does_not_circulate_between_machines(cluster):
    number = cluster.core.publish_import()
    await cluster.wait_until(lambda: sum(list_uplink_bytes(cluster)) > MODEL_BYTES / 2, 10)
    for machine_id in MACHINE_IDS:
        disk = cluster.nodes[machine_id].disk
        (name,) = disk.list_files("partial")
        disk.files[f"partial/{name}"] = b"damage" + disk.files[f"partial/{name}"][6:]
    await cluster.wait_for_machines(number, 30)


@use_cluster
async def test_a_generation_stays_resident_while_a_tower_runs_or_downloads_it(cluster):
    await cluster.nodes["tower-0"].link_lock.acquire()
    await cluster.advance_generations(10, ["tower-1"])
    assert all(loaded == {1, 2, 8, 9, 10, 11} for loaded in cluster.loaded.values()), cluster.loaded


@use_cluster
async def test_disk_use_is_bounded(cluster):
    file_counts = []
    for generation_count in (40, 20):
        await cluster.advance_generations(generation_count)
        await asyncio.sleep(5)
        file_counts.append({node_id: len(node.disk.files) for node_id, node in cluster.nodes.items()})
    assert file_counts[0] == file_counts[1]


@use_cluster
async def test_a_machine_of_another_hub_is_rejected(cluster):
    body = msgspec.msgpack.encode(MachinePoll(has_changed=True))
    with pytest.raises(RejectedError, match="does not belong to hub"):
        await cluster.nodes["hub-a"].router.dispatch_request(Peer("other", Role.HUB), POLL_MACHINE.name, body)


async def inject_random_faults(cluster):
    random, core = cluster.loop.random, cluster.core
    snapshots = {node_id: [{}] for node_id in (*MACHINE_IDS, *TOWER_IDS)}
    cluster.network.fault_probability = 0.02
    for _ in range(80):
        node_id = random.choice(list(snapshots))
        node = cluster.nodes[node_id]
        snapshots[node_id].append(dict(node.disk.files))
        match random.choice(["learn"] * 4 + ["release", "restart", "restore", "corrupt", "fill", "partition", "heal"]):
            case "learn":
                core.publish_learned()
            case "release" if random.random() < 0.3:
                core.publish_import()
            case "release":
                core.roll_back(random.randint(max(1, core.release.head - 8), core.release.head))
            case "restart":
                cluster.restart_node(node_id, keep_watermark=random.random() < 0.5)
            case "restore":
                cluster.restart_node(node_id, random.choice(snapshots[node_id]), random.random() < 0.5)
            case "corrupt" if node.disk.files:
                node.disk.corrupt_file(random.choice(sorted(node.disk.files)), random)
            case "fill":
                node.disk.is_full = not node.disk.is_full
            case "partition":
                cluster.partition_nodes([node_id], random.sample(sorted(cluster.nodes), 3))
            case "heal":
                cluster.heal_partitions()
        await asyncio.sleep(random.expovariate(0.5))
    cluster.heal_partitions()
    cluster.network.fault_probability = 0
    for node in cluster.nodes.values():
        node.disk.is_full = False
    await cluster.wait_for_machines(core.release.head, 60)
    await cluster.wait_for_towers(core.release.head, 120)


@pytest.mark.parametrize("seed", range(10))
def test_sites_stay_monotonic_under_random_faults_and_converge_after_them(seed):
    run_on_cluster(inject_random_faults, seed)


@use_cluster
async def test_machines_without_memory_evict_their_least_urgent_generations(cluster):
    cluster.max_loaded_count = 3
    await cluster.advance_generations(5, ["tower-0", "tower-1"])
    assert all(loaded == {4, 5, 6} for loaded in cluster.loaded.values()), cluster.loaded
    await cluster.wait_for_towers(cluster.core.roll_back(5), 30)


@use_cluster
async def test_each_scrub_hashes_only_its_budget_and_all_blobs_get_their_turn(cluster):
    hashes, verify_blob, manifest = [], BlobStore.verify_blob, cluster.core.chain.manifests[1]
    refs = {ref for model in (manifest.tower, manifest.hub) for ref in list_model_blobs(cluster.core.blobs, model.spec)}

    def record_hash(blobs, sha256):
        hashes.extend([sha256] * (blobs.disk is cluster.nodes["hub-a"].context.disk))
        return verify_blob(blobs, sha256)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(installer, "SCRUB_BYTES_PER_INTERVAL", sum(ref.size_bytes for ref in refs) // 10)
        patch.setattr(BlobStore, "verify_blob", record_hash)
        await asyncio.sleep(12 * 120)
    assert all(1 <= hashes.count(ref.sha256) <= 2 for ref in refs)
