"""A file that cannot be read is neither deleted nor trusted."""

import asyncio

import pytest

from cellcascade.delta.records import RefusalReason
from cellcascade.link.rpc import RetryLaterError
from cellcascade.link.upload import UploadProgress
from tests.hub.deltas.delta_cluster import MACHINE_IDS, PERIOD_S, build_chunk, build_content, run_on_cluster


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


async def save_delta_without_c(cluster):
    """Return the chunk of a delta that only a and b hold, the machines, and the earlier files of a."""
    cluster.network.blocked_pairs.update((machine_id, "core") for machine_id in MACHINE_IDS)
    a, b, c = (cluster.nodes[machine_id] for machine_id in MACHINE_IDS)
    old_files = dict(a.disk.files)
    c.process.kill()
    chunk = build_chunk(10)
    assert await cluster.send_chunk("a", chunk) == UploadProgress()
    return chunk, (a, b, c), old_files


def reboot_with_files(node, files):
    node.power_off()
    node.disk.restore_files(files)
    node.restart()


async def assert_delta_survives(cluster, chunk):
    await asyncio.sleep(PERIOD_S)
    cluster.nodes["b"].disk.is_unreadable = False
    cluster.set_head(20)
    cluster.network.blocked_pairs.clear()
    await asyncio.sleep(3 * PERIOD_S)
    assert set(cluster.list_folded_ids()) == {chunk.header.id}
    assert await cluster.send_chunk("c", chunk) == UploadProgress()
    assert not any(cluster.nodes[machine_id].context.conditions for machine_id in MACHINE_IDS)


@pytest.mark.parametrize("is_c_rebooted", [False, True])
@run_on_cluster
async def test_unreadable_table_is_kept_while_a_rebooted_peer_may_have_an_old_disk(cluster, is_c_rebooted):
    chunk, (a, b, c), old_files = await save_delta_without_c(cluster)
    b.disk.is_unreadable = True
    b.restart()
    reboot_with_files(a, old_files)
    if is_c_rebooted:
        c.power_off()
    c.restart()

    await assert_delta_survives(cluster, chunk)


async def hide_table_beside_old_disk(cluster, old_files):
    """Give a the disk `old_files`, make the table of b unreadable, and connect all nodes for 30 minutes."""
    a, b = cluster.nodes["a"], cluster.nodes["b"]
    b.disk.unreadable_names.add("verdicts")
    b.restart()
    reboot_with_files(a, old_files)
    cluster.network.blocked_pairs.clear()
    await asyncio.sleep(1800)


@run_on_cluster
async def test_folded_delta_that_only_an_unreadable_table_lists_is_not_refused(cluster):
    chunk, (_, b, c), old_files = await save_delta_without_c(cluster)
    cluster.network.blocked_pairs.clear()
    await asyncio.sleep(3 * PERIOD_S)
    assert cluster.list_folded_ids() == [chunk.header.id] and not cluster.list_holders(chunk)
    cluster.set_head(20)
    c.restart()

    await hide_table_beside_old_disk(cluster, old_files)

    with pytest.raises(RetryLaterError):
        await cluster.send_chunk("c", chunk)
    b.disk.unreadable_names.clear()
    await asyncio.sleep(PERIOD_S)
    assert await cluster.send_chunk("c", chunk) == UploadProgress()


@run_on_cluster
async def test_refused_delta_that_only_an_unreadable_table_lists_is_not_folded(cluster):
    old_files, chunk = dict(cluster.nodes["a"].disk.files), build_chunk(10)
    assert await cluster.send_header("c", chunk) == UploadProgress(0)
    cluster.isolate_machine("c")
    with pytest.raises(RetryLaterError):
        await cluster.send_chunk("c", chunk)
    assert cluster.list_holders(chunk) == ["c"]
    cluster.set_head(20)
    assert await cluster.send_chunk("a", chunk) == UploadProgress(result=RefusalReason.STALE)

    await hide_table_beside_old_disk(cluster, old_files)

    cluster.nodes["b"].disk.unreadable_names.clear()
    await asyncio.sleep(3 * PERIOD_S)
    assert cluster.list_folded_ids() == []
    assert await cluster.send_chunk("c", chunk) == UploadProgress(result=RefusalReason.STALE)


@run_on_cluster
async def test_delta_survives_the_loss_of_a_disk_just_after_an_unreadable_table_is_replaced(cluster):
    chunk, (a, b, c), _ = await save_delta_without_c(cluster)
    cluster.network.blocked_pairs.update([("a", "c"), ("c", "a")])
    b.disk.is_unreadable = True
    b.restart()
    c.restart()

    def empty_disk_at_replacement(event):
        if event["event"] == "verdicts_unreadable":
            cluster.network.loop.call_soon(reboot_with_files, a, {})
        cluster.events.append(event)

    cluster.network.log_sink = empty_disk_at_replacement
    await asyncio.sleep(10)
    assert cluster.list_events("verdicts_unreadable")
    cluster.network.blocked_pairs.subtract([("a", "c"), ("c", "a")])

    await assert_delta_survives(cluster, chunk)


@run_on_cluster
async def test_rebooted_hub_acknowledges_deltas_until_the_operator_deletes_an_unreadable_table(cluster):
    chunk, nodes = await save_unsubmitted_delta(cluster)
    nodes[0].disk.unreadable_names.add("verdicts")
    for node in nodes:
        reboot_with_files(node, node.disk.files)
    cluster.network.blocked_pairs.clear()
    await asyncio.sleep(10)
    await cluster.senders["t1"].seal_delta(build_content(10))
    await asyncio.sleep(3 * PERIOD_S)
    assert {delta_id.tower_id for delta_id in cluster.list_folded_ids()} == {chunk.header.id.tower_id, "t1"}
    assert "Input/output error: 'verdicts'" in nodes[0].context.conditions["awaiting_hub_peers"]

    nodes[0].disk.delete_file("verdicts")
    await asyncio.sleep(10)
    assert not any(node.context.conditions for node in nodes)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/unreadable-verdicts-replaced-by-old-disk.md"
)
@run_on_cluster
async def test_machines_recover_from_an_unreadable_table_while_a_peer_has_rebooted_without_a_watermark(cluster):
    _, (a, b, _) = await save_unsubmitted_delta(cluster)
    a.disk.unreadable_names.add("verdicts")
    a.restart()
    reboot_with_files(b, b.disk.files)
    cluster.network.blocked_pairs.clear()
    await asyncio.sleep(10 * PERIOD_S)
    assert [key for key in MACHINE_IDS if "awaiting_hub_peers" in cluster.nodes[key].context.conditions] == []


def list_recovered_ids(cluster):
    return [event["node"] for event in cluster.list_events("recovery_finished")]


@pytest.mark.parametrize("is_error_known", [False, True])
@run_on_cluster
async def test_delta_survives_successive_disk_losses_while_its_copies_are_unreadable(cluster, is_error_known):
    chunk, nodes = await save_unsubmitted_delta(cluster)
    for node in nodes:
        node.disk.unreadable_names.add(f"deltas/{chunk.header.id}")
    await asyncio.sleep(10 * is_error_known)
    cluster.events.clear()
    for node in nodes:
        node.disk.unreadable_names.clear()
        reboot_with_files(node, {})
        await asyncio.sleep(10)
        if node.context.node_id not in list_recovered_ids(cluster):
            break

    for node in nodes:
        node.disk.unreadable_names.clear()
    await asyncio.sleep(10)
    assert cluster.list_holders(chunk) == list(MACHINE_IDS)
    assert list_recovered_ids(cluster) == ["a"]
    assert not any(node.context.conditions for node in nodes)


@run_on_cluster
async def test_recovery_waits_for_an_unreadable_copy_until_the_operator_deletes_it(cluster):
    chunk, (a, b, c), _ = await save_delta_without_c(cluster)
    b.disk.unreadable_names.add(name := f"deltas/{chunk.header.id}")
    cluster.events.clear()
    reboot_with_files(a, {})
    c.restart()
    await asyncio.sleep(PERIOD_S)
    assert "a" not in list_recovered_ids(cluster)
    assert f"b has not supplied its copy of {chunk.header.id}" in a.context.conditions["awaiting_hub_peers"]
    assert await cluster.send_chunk("a", build_chunk(10, sequence=1)) == UploadProgress()

    b.disk.delete_file(name)
    await asyncio.sleep(10)
    assert "a" in list_recovered_ids(cluster)
    assert not any(node.context.conditions for node in (a, b, c))
