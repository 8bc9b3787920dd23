import asyncio

import msgspec
import pytest

from cellcascade.config.fleet import Role
from cellcascade.config.release import ReleaseSettings
from cellcascade.delta.records import RefusalReason
from cellcascade.hub.deltas.peer_messages import READ_STATE, StateRequest
from cellcascade.link.rpc import Peer, RejectedError, RetryLaterError
from cellcascade.link.upload import UploadProgress
from tests.hub.deltas.delta_cluster import MACHINE_IDS, PERIOD_S, build_chunk, run_on_cluster

ACKNOWLEDGED = UploadProgress()
STALE = UploadProgress(result=RefusalReason.STALE)


@run_on_cluster
async def test_delta_is_folded_once_and_its_verdict_outlives_its_copies(cluster):
    chunk = build_chunk(10)
    assert await cluster.send_chunk("b", chunk) == ACKNOWLEDGED
    assert cluster.list_holders(chunk) == ["a", "b", "c"]
    await asyncio.sleep(PERIOD_S)
    assert cluster.list_folded_ids() == [chunk.header.id]
    assert cluster.list_holders(chunk) == []
    cluster.set_head(20)
    assert await cluster.send_header("c", chunk) == ACKNOWLEDGED


@run_on_cluster
async def test_power_loss_of_all_machines_after_the_acknowledgement_loses_nothing(cluster):
    chunk = build_chunk(10)
    await cluster.send_chunk("a", chunk)
    cluster.set_head(500)
    for machine_id in MACHINE_IDS:
        cluster.nodes[machine_id].lose_power()
        cluster.nodes[machine_id].restart()
    await asyncio.sleep(PERIOD_S)
    assert cluster.list_folded_ids() == [chunk.header.id]


@run_on_cluster
async def test_delta_is_submitted_again_if_the_core_loses_a_generation_that_no_hub_holds(cluster):
    cluster.core_head = 11
    await cluster.send_chunk("a", chunk := build_chunk(10))
    await asyncio.sleep(PERIOD_S)
    cluster.batches.pop()
    await asyncio.sleep(PERIOD_S)
    assert cluster.list_folded_ids() == [chunk.header.id]


@run_on_cluster
async def test_two_machines_acknowledge_and_submit(cluster):
    cluster.nodes["a"].lose_power()
    chunk = build_chunk(10)
    assert await cluster.send_chunk("c", chunk) == ACKNOWLEDGED
    await asyncio.sleep(PERIOD_S)
    assert [sorted(entry.machine_ids) for batch in cluster.batches for entry in batch.entries] == [["b", "c"]]


@run_on_cluster
async def test_another_machine_submits_if_the_first_cannot_reach_the_core(cluster):
    cluster.network.blocked_pairs["a", "core"] = 1
    await cluster.send_chunk("a", chunk := build_chunk(10))
    await asyncio.sleep(PERIOD_S)
    assert cluster.list_folded_ids() == [chunk.header.id]


@run_on_cluster
async def test_delta_of_a_replaced_lineage_is_submitted_with_its_sum(cluster):
    await cluster.send_chunk("a", build_chunk(10))
    cluster.set_head(11)
    cluster.views["a"].imports = [1, 11]
    await asyncio.sleep(PERIOD_S)
    assert [(batch.lineage, any(batch.total[1:])) for batch in cluster.batches] == [(1, True)]


@pytest.mark.parametrize("full_ids", ["a", "bc"])
@run_on_cluster
async def test_full_disks_give_no_acknowledgement(cluster, full_ids):
    chunk = build_chunk(10)
    for machine_id in full_ids:
        cluster.nodes[machine_id].disk.is_full = True
    for _ in range(2):
        with pytest.raises(RetryLaterError):
            await cluster.send_chunk("a", chunk)
        await asyncio.sleep(PERIOD_S)
    assert cluster.list_folded_ids() == []
    cluster.nodes[full_ids[0]].disk.is_full = False
    assert await cluster.send_chunk("a", chunk) == ACKNOWLEDGED


@pytest.mark.parametrize("fault", ["wipe", "restore", "corrupt"])
@run_on_cluster
async def test_recovery_restores_copies_and_verdicts(cluster, fault):
    node = cluster.nodes["a"]
    old_files = dict(node.disk.files)
    fresh, rolled_back = build_chunk(10), build_chunk(9, sequence=1)
    cluster.views["b"].rolled_back = {9}
    await cluster.send_chunk("a", fresh)
    await cluster.send_header("b", rolled_back)
    node.lose_power()
    if fault == "corrupt":
        for name in node.disk.files:
            node.disk.corrupt_file(name, cluster.network.loop.random)
    else:
        node.disk.restore_files(old_files if fault == "restore" else {})
    node.restart()
    await asyncio.sleep(1)
    assert cluster.list_holders(fresh) == ["a", "b", "c"]
    assert (await cluster.send_header("a", rolled_back)).result is RefusalReason.ROLLED_BACK


@run_on_cluster
async def test_restarted_machine_does_not_vote_until_it_has_read_both_peers(cluster):
    cluster.isolate_machine("c")
    chunk = build_chunk(10)
    assert await cluster.send_chunk("a", chunk) == ACKNOWLEDGED
    cluster.set_head(20)
    cluster.nodes["b"].lose_power()
    cluster.nodes["a"].restart()
    cluster.nodes["a"].disk.restore_files({})
    cluster.network.blocked_pairs.clear()
    await asyncio.sleep(30)
    for machine_id in "ac":
        with pytest.raises(RetryLaterError):
            await cluster.send_header(machine_id, chunk)
    cluster.nodes["b"].restart()
    await asyncio.sleep(10)
    assert await cluster.send_header("c", chunk) == ACKNOWLEDGED


@run_on_cluster
async def test_single_vote_to_accept_is_overruled_and_never_merged(cluster):
    chunk = build_chunk(7)
    await cluster.send_header("a", chunk)
    cluster.isolate_machine("a")
    with pytest.raises(RetryLaterError):
        await cluster.send_chunk("a", chunk)
    assert cluster.list_holders(chunk) == ["a"]
    cluster.set_head(11)
    assert await cluster.send_header("b", chunk) == STALE
    await asyncio.sleep(PERIOD_S)
    cluster.network.blocked_pairs.clear()
    await asyncio.sleep(PERIOD_S)
    assert await cluster.send_header("a", chunk) == STALE
    assert cluster.list_folded_ids() == cluster.list_holders(chunk) == []


@run_on_cluster
async def test_payload_is_requested_again_if_its_only_copy_is_corrupt(cluster):
    node, chunk = cluster.nodes["a"], build_chunk(10)
    await cluster.send_header("a", chunk)
    cluster.isolate_machine("a")
    with pytest.raises(RetryLaterError):
        await cluster.send_chunk("a", chunk)
    # Serving a peer's read makes the vote durable. The response is lost.
    await node.router.dispatch_request(Peer("b", Role.HUB), READ_STATE.name, msgspec.msgpack.encode(StateRequest()))
    node.restart()
    node.disk.corrupt_file(f"deltas/{chunk.header.id}", cluster.network.loop.random)
    cluster.network.blocked_pairs.clear()
    cluster.set_head(20)
    await asyncio.sleep(10)
    assert node.disk.list_files("deltas") == []
    assert await cluster.send_header("b", chunk) == UploadProgress(next_offset=0)
    assert await cluster.send_chunk("b", chunk) == ACKNOWLEDGED


@run_on_cluster
async def test_copy_that_is_corrupted_on_a_running_machine_is_repaired(cluster):
    await cluster.send_chunk("a", chunk := build_chunk(10))
    cluster.nodes["b"].disk.corrupt_file(f"deltas/{chunk.header.id}", cluster.network.loop.random)
    assert cluster.list_holders(chunk) == ["a", "c"]
    await asyncio.sleep(5)
    assert cluster.list_holders(chunk) == ["a", "b", "c"]


@run_on_cluster
async def test_machine_of_another_hub_cannot_read_the_ledger(cluster):
    body = msgspec.msgpack.encode(StateRequest())
    with pytest.raises(RejectedError, match="x does not belong to hub"):
        await cluster.nodes["a"].router.dispatch_request(Peer("x", Role.HUB), READ_STATE.name, body)


@run_on_cluster
async def test_vote_in_flight_from_an_earlier_incarnation_is_discarded(cluster):
    """`c` votes to accept, `a` to refuse. `b` seconds the refusal, loses its disk, and recovers as accepting."""
    network, node, chunk = cluster.network, cluster.nodes["b"], build_chunk(7)
    cluster.set_settings(repair_interval_s=PERIOD_S)
    await asyncio.sleep(2)
    await cluster.send_header("c", chunk)
    cluster.isolate_machine("c")
    with pytest.raises(RetryLaterError):
        await cluster.send_chunk("c", chunk)
    cluster.set_head(11)
    send_message, files_before_vote, delayed_deliveries = network.send_message, dict(node.disk.files), asyncio.Queue()

    def delay_vote(source_id, destination_id, deliver):
        if source_id == "b" and node.disk.files != files_before_vote:
            delayed_deliveries.put_nowait(deliver)
        else:
            send_message(source_id, destination_id, deliver)

    network.send_message = delay_vote
    offer = asyncio.create_task(cluster.send_header("a", chunk))
    deliver_vote = await delayed_deliveries.get()
    network.send_message = send_message
    network.blocked_pairs.clear()
    node.restart()
    node.disk.restore_files({})
    await asyncio.sleep(1)
    deliver_vote()
    with pytest.raises(RetryLaterError):
        await offer
    assert await cluster.send_header("a", chunk) == ACKNOWLEDGED


@run_on_cluster
async def test_delta_is_not_offered_again_at_every_interval(cluster):
    cluster.core_head = 11  # The hub keeps the delta until it has learned this generation.
    chunk = build_chunk(10)
    await cluster.send_chunk("a", chunk)
    await asyncio.sleep(PERIOD_S)
    assert cluster.list_folded_ids() == [chunk.header.id]
    assert len(cluster.offered_ids) <= 18, "three machines that offer it every second would send 300"
    cluster.set_head(11)
    await asyncio.sleep(4)
    assert cluster.nodes["a"].disk.list_files("deltas") == []


@run_on_cluster
async def test_only_one_machine_submits_after_a_core_outage(cluster):
    await cluster.send_chunk("a", chunk := build_chunk(10))
    await asyncio.sleep(2)  # Every machine offers the delta.
    cluster.nodes["core"].process.pause()
    await asyncio.sleep(2 * PERIOD_S)
    cluster.upload_duration_s = 10
    cluster.nodes["core"].process.resume()
    await asyncio.sleep(PERIOD_S)
    assert cluster.list_folded_ids() == [chunk.header.id]


@run_on_cluster
async def test_default_takeover_delay_exceeds_the_upload_time_of_a_full_size_batch(cluster):
    cluster.set_fleet(release=ReleaseSettings())
    cluster.upload_duration_s = 25
    await cluster.send_chunk("a", chunk := build_chunk(10))
    await asyncio.sleep(ReleaseSettings().generation_period_s / 2)
    assert cluster.list_folded_ids() == [chunk.header.id]
