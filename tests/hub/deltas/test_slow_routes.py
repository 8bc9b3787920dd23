"""Deltas on a slow tower link, and batches of a hub that reaches only the follower."""

import asyncio

from cellcascade.config.fleet import CoreNode
from cellcascade.core.relay import add_relay_handlers
from cellcascade.delta.upload import LIST_INCARNATIONS
from cellcascade.hub.deltas.peer_messages import READ_STATE, REPLICATE_DELTA
from cellcascade.link.rpc import Empty
from cellcascade.link.upload import UploadChunk
from tests.hub.deltas.delta_cluster import MACHINE_IDS, PERIOD_S, build_chunk, run_on_cluster


@run_on_cluster
async def test_another_machine_takes_over_submission_through_the_follower(cluster):
    cores = [CoreNode(id=name, host="unused", witness=name == "witness") for name in ("core", "follower", "witness")]
    cluster.set_fleet(cores=tuple(cores))

    async def run_follower(node):
        add_relay_handlers(node.context, node, node.router)

    cluster.network.add_node("follower", run_follower)
    await run_follower(cluster.nodes["core"])
    cluster.network.blocked_pairs.update([("a", "follower"), *((key, "core") for key in MACHINE_IDS)])
    await cluster.send_chunk("a", chunk := build_chunk(10))
    await asyncio.sleep(PERIOD_S)
    assert cluster.list_folded_ids() == [chunk.header.id]


@run_on_cluster
async def test_partial_upload_is_kept_only_while_the_tower_reports_a_transfer(cluster):
    chunk, loop = build_chunk(10), asyncio.get_running_loop()
    await cluster.send_chunk("a", UploadChunk(chunk.header, 0, chunk.data[:100]))
    for _ in range(40):
        await asyncio.sleep(4)
        cluster.nodes["a"].router.sync_times["t0"] = loop.time()
    assert (await cluster.send_header("a", chunk)).next_offset == 100
    await asyncio.sleep(21)
    assert (await cluster.send_header("a", chunk)).next_offset == 0


@run_on_cluster
async def test_an_acknowledgement_does_not_wait_for_a_slow_third_machine(cluster):
    cluster.nodes["c"].router.add_guard(REPLICATE_DELTA, lambda: asyncio.sleep(1.5))
    chunks = [build_chunk(10, sequence) for sequence in range(3)]
    for chunk in chunks:
        await asyncio.wait_for(cluster.send_chunk("a", chunk), 0.4)
        assert {"a", "b"} <= set(cluster.list_holders(chunk))
    await asyncio.sleep(3)
    assert [cluster.list_holders(chunk) for chunk in chunks] == 3 * [list(MACHINE_IDS)]


@run_on_cluster
async def test_a_recovered_hub_lists_its_incarnations_without_waiting_for_a_peer(cluster):
    cluster.nodes["c"].router.add_guard(READ_STATE, lambda: asyncio.sleep(1.5))
    response = await cluster.nodes["t0"].call_method("a", LIST_INCARNATIONS, Empty(), timeout_s=0.2)
    assert len(set(response.incarnations)) == 3
