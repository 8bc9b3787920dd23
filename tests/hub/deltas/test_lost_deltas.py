"""A hub that may have lost a delta or its verdict calls none folded, and contradicts no verdict that the core knows."""

import asyncio
import contextlib
from unittest import mock

import msgspec
import pytest

from cellcascade.delta.records import Refusal, RefusalReason
from cellcascade.delta.upload import LIST_INCARNATIONS, RESUBMIT_DELTA, UPLOAD_DELTA
from cellcascade.hub.deltas.screening import HubScreening
from cellcascade.link.rpc import CallError, Empty, RetryLaterError
from cellcascade.link.upload import UploadChunk
from tests.hub.deltas.delta_cluster import MACHINE_IDS, PERIOD_S, build_chunk, run_on_cluster


def set_uplink(cluster, is_connected):
    for machine_id in MACHINE_IDS:
        cluster.network.blocked_pairs[machine_id, "core"] = not is_connected


def erase_machines(cluster, machine_ids):
    for machine_id in machine_ids:
        cluster.nodes[machine_id].power_off()
        cluster.nodes[machine_id].disk.restore_files({})
        cluster.nodes[machine_id].watermark.restore_files({})


async def acknowledge_delta(cluster):
    """Return a chunk with the acknowledgement of a delta that only its tower and the running machines hold."""
    set_uplink(cluster, False)
    chunk = build_chunk(10)
    progress = await cluster.nodes["t0"].call_method("a", UPLOAD_DELTA, chunk, timeout_s=10)
    await asyncio.sleep(10)
    cluster.retaining_tower_ids = ["t0"]
    return UploadChunk(msgspec.structs.replace(chunk.header, acknowledgement=progress.acknowledgement), 0, chunk.data)


async def restart_hub_and_advance_head(cluster):
    for machine_id in MACHINE_IDS:
        cluster.nodes[machine_id].restart()
    set_uplink(cluster, True)
    await asyncio.sleep(PERIOD_S)
    cluster.set_settings(verdict_retention_generations=4)
    cluster.set_head(30)
    await asyncio.sleep(3 * PERIOD_S)


async def check_late_tower_gets_its_fold(cluster, chunk):
    await restart_hub_and_advance_head(cluster)
    assert "t0" in cluster.nodes["a"].context.conditions["horizon_held"]
    progress = await cluster.nodes["t0"].call_method("a", RESUBMIT_DELTA, chunk, timeout_s=10)
    assert progress.acknowledgement, "the tower would delete the last copy"
    await asyncio.sleep(3 * PERIOD_S)
    assert cluster.list_folded_ids() == [chunk.header.id]
    cluster.retaining_tower_ids = []
    await asyncio.sleep(3 * PERIOD_S)
    assert cluster.core_horizon == 26


async def lose_all_copies(cluster):
    chunk = await acknowledge_delta(cluster)
    for machine_id in MACHINE_IDS:
        cluster.nodes[machine_id].process.kill()
        cluster.nodes[machine_id].disk.write_file(f"deltas/{chunk.header.id}", bytes(len(chunk.data)))
    return chunk


@run_on_cluster
async def test_surviving_machine_that_missed_a_delta_does_not_end_the_wait_for_its_tower(cluster):
    await asyncio.sleep(PERIOD_S)
    cluster.nodes["c"].process.kill()
    chunk = await acknowledge_delta(cluster)
    erase_machines(cluster, "ab")
    await check_late_tower_gets_its_fold(cluster, chunk)


@run_on_cluster
async def test_horizon_waits_for_the_tower_of_a_delta_whose_copies_are_all_corrupt(cluster):
    await asyncio.sleep(PERIOD_S)
    await check_late_tower_gets_its_fold(cluster, await lose_all_copies(cluster))


@run_on_cluster
async def test_horizon_passes_a_lost_delta_that_no_tower_retains(cluster):
    await lose_all_copies(cluster)
    cluster.retaining_tower_ids = []
    await restart_hub_and_advance_head(cluster)
    assert (cluster.list_folded_ids(), cluster.core_horizon) == ([], 26)


async def offer_refused_delta_to_rebuilt_hub(cluster, is_known_to_core):
    chunk = build_chunk(10)
    cluster.refusals += [Refusal(chunk.header.id, RefusalReason.OUTLIER)] * is_known_to_core
    cluster.retaining_tower_ids = ["t0"]
    erase_machines(cluster, MACHINE_IDS)
    for machine_id in MACHINE_IDS:
        cluster.nodes[machine_id].restart()
    await asyncio.sleep(PERIOD_S)
    return (await cluster.send_chunk("a", chunk)).result


@run_on_cluster
async def test_rebuilt_hub_repeats_a_refusal_that_the_core_knows(cluster):
    assert await offer_refused_delta_to_rebuilt_hub(cluster, True) is RefusalReason.OUTLIER


@pytest.mark.parametrize("has_core", [False, True])
@run_on_cluster
async def test_rebuilt_hub_contradicts_no_refusal_of_an_outlier(cluster, has_core):
    await asyncio.sleep(PERIOD_S)
    set_uplink(cluster, has_core)
    incarnations = (await cluster.nodes["t0"].call_method("a", LIST_INCARNATIONS, Empty())).incarnations
    chunk, results = build_chunk(10), []
    chunk = UploadChunk(msgspec.structs.replace(chunk.header, incarnations=incarnations), 0, chunk.data)
    with mock.patch.object(HubScreening, "screen_delta", return_value="its labels"), contextlib.suppress(CallError):
        results.append((await cluster.send_chunk("a", chunk)).result)
    erase_machines(cluster, MACHINE_IDS)
    set_uplink(cluster, True)

    results.append(await offer_refused_delta_to_rebuilt_hub(cluster, False))

    assert results == ([RefusalReason.OUTLIER] * 2 if has_core else [None])


@run_on_cluster
async def test_surviving_machine_repeats_a_refusal_that_only_its_lost_peers_had(cluster):
    await asyncio.sleep(PERIOD_S)
    chunk = build_chunk(10)
    cluster.refusals.append(Refusal(chunk.header.id, RefusalReason.OUTLIER))
    cluster.retaining_tower_ids = ["t0"]
    erase_machines(cluster, "ab")
    for machine_id in "ab":
        cluster.nodes[machine_id].restart()
    await asyncio.sleep(PERIOD_S)
    assert (await cluster.send_chunk("c", chunk)).result is RefusalReason.OUTLIER


@run_on_cluster
async def test_repeated_offer_to_a_rebuilt_hub_waits_for_the_core(cluster):
    set_uplink(cluster, False)
    with pytest.raises(CallError):
        await offer_refused_delta_to_rebuilt_hub(cluster, False)
    assert cluster.list_holders(chunk := build_chunk(10)) == []
    set_uplink(cluster, True)
    await asyncio.sleep(PERIOD_S)
    assert (await cluster.send_chunk("a", chunk)).result is None
    assert len(cluster.list_holders(chunk)) >= 2


@pytest.mark.parametrize("informed_id", ["a", "b"])
@run_on_cluster
async def test_delta_that_becomes_stale_during_the_lookup_is_not_admitted(cluster, informed_id):
    cluster.offer_duration_s = 2
    asyncio.get_running_loop().call_later(PERIOD_S + 1, setattr, cluster.views[informed_id], "head", 14)
    with contextlib.suppress(RetryLaterError):  # Only the peer knows whether the numbers jumped.
        assert await offer_refused_delta_to_rebuilt_hub(cluster, False) is RefusalReason.EXPIRED
    assert cluster.list_events("delta_admitted") == []


@run_on_cluster
async def test_snapshot_of_one_machine_contradicts_no_acknowledgement(cluster):
    node = cluster.nodes["a"]
    node.has_persistent_watermark = node.is_watermark_in_image = True
    node.restart()
    await asyncio.sleep(PERIOD_S)
    disk_files, watermark_files = dict(node.disk.files), dict(node.watermark.files)
    cluster.nodes["c"].process.kill()
    set_uplink(cluster, False)
    assert (await cluster.send_chunk("a", chunk := build_chunk(10))).result is None
    for machine_id in "ab":
        cluster.nodes[machine_id].power_off()
    node.disk.restore_files(disk_files)
    node.watermark.restore_files(watermark_files)
    set_uplink(cluster, True)
    cluster.set_head(20)
    for machine_id in "ac":
        cluster.nodes[machine_id].restart()
    await asyncio.sleep(PERIOD_S)
    with contextlib.suppress(RetryLaterError):  # Only the absent machine has the verdict.
        assert (await cluster.send_chunk("a", chunk)).result is None
    cluster.set_settings(verdict_retention_generations=4)
    await asyncio.sleep(3 * PERIOD_S)
    assert cluster.core_horizon <= 10, "the absent machine would delete the only copy"

    cluster.nodes["b"].restart()
    await asyncio.sleep(3 * PERIOD_S)
    assert cluster.list_folded_ids() == [chunk.header.id]


@run_on_cluster
async def test_backlog_leaves_room_for_its_fold(cluster):
    set_uplink(cluster, False)
    for machine_id, capacity_bytes in zip(MACHINE_IDS, (200_000, 200_000, 170_000), strict=True):
        cluster.views[machine_id].generation_bytes = 100_000
        cluster.nodes[machine_id].disk.capacity_bytes = capacity_bytes
    chunks = []
    with pytest.raises(RetryLaterError, match="new deltas wait"):
        for sequence in range(60):
            await cluster.send_chunk("a", chunk := build_chunk(10, sequence))
            chunks.append(chunk)
    await asyncio.sleep(10)
    assert chunks and min(cluster.nodes[key].disk.get_free_bytes() for key in MACHINE_IDS) > 140_000
    assert "deltas_deferred" in cluster.nodes["a"].context.conditions

    set_uplink(cluster, True)
    await asyncio.sleep(3 * PERIOD_S)
    assert set(cluster.list_folded_ids()) == {item.header.id for item in chunks}
    assert not any("deltas_deferred" in cluster.nodes[key].context.conditions for key in MACHINE_IDS)
    assert (await cluster.send_chunk("a", chunk)).result is None
