"""A file that cannot be read is neither deleted nor trusted."""

import asyncio

import pytest

from cellcascade.link.upload import UploadProgress
from tests.hub.deltas.delta_cluster import MACHINE_IDS, PERIOD_S, build_chunk, run_on_cluster


async def save_unsubmitted_delta(cluster):
    cluster.network.blocked_pairs.update((machine_id, "core") for machine_id in MACHINE_IDS)
    chunk = build_chunk(10)
    assert await cluster.send_chunk("a", chunk) == UploadProgress()
    await asyncio.sleep(10)
    return chunk, [cluster.nodes[machine_id] for machine_id in MACHINE_IDS]


@pytest.mark.parametrize("is_restarted", [False, True])
@run_on_cluster
async def test_delta_whose_three_copies_were_unreadable_is_folded(cluster, is_restarted):
    cluster.set_settings(verdict_retention_generations=4)
    chunk, nodes = await save_unsubmitted_delta(cluster)
    for node in nodes:
        node.disk.unreadable_names.add(f"deltas/{chunk.header.id}")
        if is_restarted:
            node.restart()
    await asyncio.sleep(10)
    cluster.network.blocked_pairs.clear()
    cluster.set_head(30)
    await asyncio.sleep(3 * PERIOD_S)
    assert all("deltas_unreadable" in node.context.conditions for node in nodes)

    for node in nodes:
        node.disk.unreadable_names.clear()
    await asyncio.sleep(3 * PERIOD_S)
    assert set(cluster.list_folded_ids()) == {chunk.header.id}  # The stub core accepts each machine's batch.
    assert not any(node.context.conditions for node in nodes)


@run_on_cluster
async def test_peers_replace_a_permanently_unreadable_table_and_copy(cluster):
    chunk, (node, *_) = await save_unsubmitted_delta(cluster)
    node.disk.unreadable_names.update(node.disk.files)
    node.restart()
    await asyncio.sleep(20)
    assert not node.disk.unreadable_names and not node.context.conditions
    assert cluster.list_holders(chunk) == list(MACHINE_IDS)


@pytest.mark.parametrize("are_peers_empty", [False, True])
@run_on_cluster
async def test_unreadable_table_is_kept_while_the_peers_cannot_restore_it(cluster, are_peers_empty):
    chunk, nodes = await save_unsubmitted_delta(cluster)
    for node in nodes:
        node.disk.is_unreadable = True
        if are_peers_empty and node is not nodes[0]:
            node.disk.restore_files({})
        node.restart()
    await asyncio.sleep(PERIOD_S)
    for node in nodes:
        node.disk.is_unreadable = False
    cluster.network.blocked_pairs.clear()
    await asyncio.sleep(3 * PERIOD_S)
    assert cluster.list_folded_ids() == [chunk.header.id]
