import asyncio

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cellcascade.generation.manifest import compute_canary_rank
from cellcascade.generation.messages import POLL_HUB
from cellcascade.generation.signing import sign_record
from cellcascade.link.identity.keyring import Keyring
from tests.generation.sync_cluster import MACHINE_IDS, MODEL_BYTES, TOWER_IDS, use_cluster


async def wait_for_half_download(cluster):
    await cluster.wait_until(lambda: cluster.downloaded_bytes["tower-0"] > MODEL_BYTES / 2, 60)


@use_cluster
async def test_a_learned_generation_travels_as_a_patch(cluster):
    await cluster.advance_generations(1)
    assert 0 < cluster.downloaded_bytes["tower-0"] < MODEL_BYTES / 15


@use_cluster
async def test_a_returning_tower_takes_the_smaller_of_patch_chain_and_snapshot(cluster):
    for missed_count, limit_bytes in ((5, MODEL_BYTES / 4), (31, 1.05 * MODEL_BYTES), (40, 1.05 * MODEL_BYTES)):
        cluster.partition_nodes(["tower-0"])
        await cluster.advance_generations(missed_count, ["tower-1"])
        cluster.downloaded_bytes.clear()
        cluster.heal_partitions()
        await cluster.wait_for_towers(cluster.core.release.head, 50)
        assert cluster.downloaded_bytes["tower-0"] < limit_bytes


@use_cluster
async def test_a_missing_patch_falls_back_to_the_snapshot(cluster):
    number = cluster.core.publish_learned()
    cluster.core.disk.delete_file(f"blobs/{cluster.core.chain.manifests[number].tower.patch.sha256}")
    await cluster.wait_for_towers(number, 60)


@use_cluster
async def test_a_download_resumes_after_an_outage_a_restart_and_a_newer_release(cluster):
    cluster.core.publish_import()
    await wait_for_half_download(cluster)
    cluster.partition_nodes(["tower-0"])
    await asyncio.sleep(10)
    number = cluster.core.publish_learned()
    await asyncio.sleep(10)
    cluster.nodes["tower-0"].restart()
    cluster.heal_partitions()
    await cluster.wait_for_towers(number, 30)
    assert cluster.downloaded_bytes["tower-0"] < 1.2 * MODEL_BYTES


@use_cluster
async def test_a_rollback_interrupts_a_download_while_a_machine_is_down(cluster):
    cluster.core.publish_import()
    await wait_for_half_download(cluster)
    cluster.nodes["hub-b"].process.kill()
    await cluster.wait_for_towers(cluster.core.roll_back(1), 5)
    await asyncio.sleep(1)
    assert cluster.nodes["tower-0"].disk.list_files("partial") == []


@use_cluster
async def test_a_rollback_needs_no_blob_and_no_disk_space(cluster):
    await cluster.advance_generations(2)
    cluster.downloaded_bytes.clear()
    for node_id in (*MACHINE_IDS, *TOWER_IDS):
        cluster.nodes[node_id].disk.is_full = True
    await cluster.wait_for_towers(cluster.core.roll_back(2), 5)
    assert cluster.downloaded_bytes["tower-0"] == 0


@use_cluster
async def test_releases_that_outpace_the_link_do_not_starve_a_tower(cluster):
    for _ in range(40):
        number = cluster.core.publish_import()
        await asyncio.sleep(3)
    assert cluster.active["tower-0"] > 2
    await cluster.wait_for_towers(number, 100)


@use_cluster
async def test_only_canary_towers_activate_a_canary_and_the_others_prefetch_it(cluster):
    canary_id, other_id = sorted(TOWER_IDS, key=lambda tower_id: compute_canary_rank(tower_id, 2))
    cluster.core.publish_import(canary_rank_limit=compute_canary_rank(other_id, 2))
    await asyncio.sleep(60)
    assert cluster.active == {canary_id: 2, other_id: 1}
    cluster.core.release_generation(2)
    await cluster.wait_for_towers(2, 3)


@use_cluster
async def test_prefetches_start_at_random_times_and_a_release_ends_the_delay(cluster):
    delays_s = {False: [], True: []}
    for number in range(2, 18):
        is_released = number % 2 == 1
        other_id = max(TOWER_IDS, key=lambda tower_id: compute_canary_rank(tower_id, number))
        cluster.downloaded_bytes.clear()
        cluster.core.publish_import(canary_rank_limit=compute_canary_rank(other_id, number))
        await cluster.wait_until(lambda: any(map(cluster.downloaded_bytes.get, TOWER_IDS)), 60)
        start_s = asyncio.get_running_loop().time()
        if is_released:
            cluster.core.release_generation(number)
        await cluster.wait_until(lambda: all(map(cluster.downloaded_bytes.get, TOWER_IDS)), 12)
        delays_s[is_released].append(asyncio.get_running_loop().time() - start_s)
        cluster.core.release_generation(number)
        await cluster.wait_for_towers(number, 60)
    assert max(delays_s[False]) - min(delays_s[False]) > 4
    assert max(delays_s[True]) < 2.5


@use_cluster
async def test_a_rollback_ends_long_polls_but_the_promotion_or_withdrawal_of_a_canary_does_not(cluster):
    async def measure_release_s(release, number):
        await asyncio.sleep(60)
        start_s = cluster.loop.time()
        release(number)
        await cluster.wait_for_towers(cluster.core.release.released, 2)
        return cluster.loop.time() - start_s

    promotions_s, repetitions_s, rollbacks_s = [], [], []
    for number in range(2, 82, 4):  # The rest of a long poll is uniform, so a few samples can all be short.
        rank_limit = max(compute_canary_rank(tower_id, number) for tower_id in TOWER_IDS)
        cluster.core.publish_import(canary_rank_limit=rank_limit)
        promotions_s.append(await measure_release_s(cluster.core.release_generation, number))
        rollbacks_s.append(await measure_release_s(cluster.core.roll_back, number - 1))
        cluster.core.publish_learned(canary_rank_limit=1)
        repetitions_s.append(await measure_release_s(cluster.core.roll_back, number + 1))
    assert max(rollbacks_s) + 0.5 < min(max(promotions_s), max(repetitions_s))


@use_cluster
async def test_activation_waits_for_a_slow_machine_until_the_load_timeout(cluster):
    cluster.load_delays_s["hub-c"] = 10
    await cluster.wait_for_towers(cluster.core.publish_learned(), 15, ["tower-0"])
    assert 2 in cluster.loaded["hub-c"]
    cluster.load_delays_s["hub-c"] = 1000
    await cluster.wait_for_towers(cluster.core.publish_learned(), 36)


@use_cluster
async def test_a_matching_watermark_serves_without_the_hub(cluster):
    await cluster.advance_generations(1)
    cluster.partition_nodes(["tower-0"])
    cluster.restart_node("tower-0")
    await cluster.wait_for_towers(2, 0.5)


@use_cluster
async def test_a_tower_with_an_old_or_empty_disk_serves_only_after_catching_up(cluster):
    old_files = dict(cluster.nodes["tower-0"].disk.files)
    await cluster.advance_generations(2)
    for files in (old_files, {}):
        for keep_watermark in (True, False):
            cluster.partition_nodes(["tower-0"])
            cluster.restart_node("tower-0", files, keep_watermark)
            await asyncio.sleep(10)
            assert "tower-0" not in cluster.active
            cluster.heal_partitions()
            await cluster.wait_for_towers(3, 50)


@use_cluster
async def test_a_tower_without_a_watermark_does_not_trust_an_isolated_machine(cluster):
    cluster.partition_nodes(["hub-a"], ["core", "hub-b", "hub-c"])
    await cluster.advance_generations(1)
    cluster.partition_nodes(["tower-0"], ["hub-b", "hub-c"])
    cluster.restart_node("tower-0", keep_watermark=False)
    await asyncio.sleep(30)
    assert "tower-0" not in cluster.active
    cluster.heal_partitions()
    await cluster.wait_for_towers(2, 5)


@use_cluster
async def test_a_tower_without_a_watermark_starts_during_a_core_outage(cluster):
    cluster.partition_nodes(["core"])
    await asyncio.sleep(10)
    cluster.restart_node("tower-0", keep_watermark=False)
    await cluster.wait_for_towers(1, 5)


@use_cluster
async def test_a_tower_recovers_from_the_corruption_of_each_file(cluster):
    await cluster.advance_generations(1)
    node = cluster.nodes["tower-0"]
    files = dict(node.disk.files)
    for disk, name in [(node.watermark, "activation"), *((node.disk, name) for name in files)]:
        node.disk.restore_files(files)
        disk.corrupt_file(name, cluster.loop.random)
        cluster.restart_node("tower-0")
        await cluster.wait_for_towers(2, 50)


@use_cluster
async def test_a_tower_with_a_full_disk_keeps_serving_and_then_converges(cluster):
    node = cluster.nodes["tower-0"]
    for disk in (node.disk, node.watermark):
        disk.is_full = True
        number = cluster.core.publish_learned()
        await asyncio.sleep(20)
        assert cluster.active["tower-0"] == number - 1
        disk.is_full = False
        await cluster.wait_for_towers(number, 10)


@use_cluster
async def test_a_release_with_another_signing_key_is_ignored(cluster):
    cluster.core.publish_learned()
    cluster.core.signed_release = sign_record(
        cluster.core.release, Keyring.from_signing_key(Ed25519PrivateKey.from_private_bytes(b"x" * 32))
    )
    await asyncio.sleep(20)
    assert set(cluster.active.values()) == {1}


@use_cluster
async def test_a_generation_that_a_tower_cannot_load_does_not_block_the_next(cluster):
    cluster.unloadable.add(("tower-0", cluster.core.publish_import()))
    await asyncio.sleep(60)
    assert cluster.active == {"tower-0": 1, "tower-1": 2}
    await cluster.wait_for_towers(cluster.core.publish_import(), 60)


@use_cluster
async def test_a_tower_reports_a_download_only_while_it_expects_bytes(cluster):
    sync = cluster.nodes["tower-0"].sync
    cluster.core.publish_import()
    await wait_for_half_download(cluster)
    assert sync.is_downloading()
    await cluster.wait_for_towers(cluster.core.roll_back(1), 5)
    assert not sync.is_downloading()


@use_cluster
async def test_a_model_that_does_not_fit_is_reported_and_does_not_block_the_next(cluster):
    node = cluster.nodes["tower-0"]
    node.disk.capacity_bytes = int(2.5 * MODEL_BYTES)
    cluster.core.model_bytes = 2 * MODEL_BYTES
    await cluster.wait_for_towers(cluster.core.publish_import(), 120, ["tower-1"])
    assert "more bytes; the disk has" in node.context.conditions["generation_install_failed"]
    assert cluster.downloaded_bytes["tower-0"] < MODEL_BYTES / 10
    cluster.core.model_bytes = MODEL_BYTES
    for _ in range(2):  # The second import fits only after the previous model is deleted.
        await cluster.wait_for_towers(cluster.core.publish_import(), 60)
    assert not node.context.conditions


@use_cluster
async def test_a_rollback_does_not_wait_for_a_poll_interval(cluster):
    cluster.nodes["hub-b"].process.kill()
    for _ in range(10):
        await asyncio.sleep(5 + cluster.loop.random.random())
        await cluster.wait_for_towers(cluster.core.roll_back(1), 0.5)


@use_cluster
async def test_an_idle_tower_polls_once_per_interval(cluster):
    node, names = cluster.nodes["tower-0"], []
    send_request = node.send_request
    node.send_request = lambda peer_id, name, *rest: names.append(name) or send_request(peer_id, name, *rest)
    await asyncio.sleep(100)
    assert set(names) == {POLL_HUB.name} and len(names) <= 102


@use_cluster
async def test_a_canary_tower_activates_the_released_generation_before_it_has_the_canary(cluster):
    cluster.load_delays_s["hub-c"] = 15
    released = cluster.core.publish_learned()
    canary = cluster.core.publish_import(canary_rank_limit=1 << 48)
    await cluster.wait_for_towers(released, 20)
    await cluster.wait_for_towers(canary, 50)
