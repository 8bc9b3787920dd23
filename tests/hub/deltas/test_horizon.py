"""Two machines raise the hub's horizon without the third, and pass no delta that can be acknowledged."""

import asyncio
import itertools

import msgspec
import pytest

from cellcascade.delta.records import RefusalReason
from cellcascade.hub.deltas.verdicts import DeltaState, VerdictEntry, VerdictTable
from cellcascade.link.rpc import RetryLaterError
from cellcascade.link.upload import UploadProgress
from tests.hub.deltas.delta_cluster import PERIOD_S, build_chunk, run_on_cluster

ACKNOWLEDGED = UploadProgress()


async def advance_head(cluster):
    cluster.set_settings(verdict_retention_generations=4)
    cluster.set_head(30)
    await asyncio.sleep(3 * PERIOD_S)


@run_on_cluster
async def test_horizon_advances_while_one_machine_is_down(cluster):
    cluster.nodes["c"].power_off()
    await advance_head(cluster)
    assert cluster.core_horizon == 26


@run_on_cluster
async def test_returning_machine_does_not_submit_a_forgotten_delta(cluster):
    chunk = build_chunk(10)
    assert await cluster.send_chunk("c", chunk) == ACKNOWLEDGED
    cluster.nodes["c"].process.kill()
    await advance_head(cluster)
    assert cluster.core_horizon == 26
    cluster.nodes["c"].restart()
    await asyncio.sleep(3 * PERIOD_S)
    assert cluster.list_folded_ids() == [chunk.header.id]
    assert cluster.nodes["c"].disk.list_files("deltas") == []


@run_on_cluster
async def test_single_vote_of_the_absent_machine_expires(cluster):
    await cluster.send_header("c", chunk := build_chunk(10))
    cluster.isolate_machine("c")
    with pytest.raises(RetryLaterError):
        await cluster.send_chunk("c", chunk)
    await advance_head(cluster)
    cluster.network.blocked_pairs.clear()
    await asyncio.sleep(PERIOD_S)
    assert (await cluster.send_header("c", chunk)).result is RefusalReason.EXPIRED
    assert cluster.list_folded_ids() == []


async def lose_second_copy(cluster):
    """Return an acknowledged chunk whose payload only the stopped machine c holds."""
    cluster.isolate_machine("a")
    chunk = build_chunk(10)
    assert await cluster.send_chunk("c", chunk) == ACKNOWLEDGED
    cluster.nodes["c"].process.kill()
    cluster.nodes["b"].disk.delete_file(f"deltas/{chunk.header.id}")
    cluster.network.blocked_pairs.clear()
    return chunk


@run_on_cluster
async def test_horizon_waits_for_a_delta_whose_other_copy_is_on_the_absent_machine(cluster):
    chunk = await lose_second_copy(cluster)
    await advance_head(cluster)
    assert cluster.core_horizon == 10
    cluster.nodes["c"].restart()
    await asyncio.sleep(3 * PERIOD_S)
    assert (cluster.list_folded_ids(), cluster.core_horizon) == ([chunk.header.id], 26)


@run_on_cluster
async def test_machine_with_an_old_disk_does_not_raise_the_horizon(cluster):
    old_files = dict(cluster.nodes["b"].disk.files)
    cluster.isolate_machine("a")
    chunk = build_chunk(10)
    assert await cluster.send_chunk("c", chunk) == ACKNOWLEDGED
    for machine_id in "bc":
        cluster.nodes[machine_id].power_off()
    cluster.nodes["b"].disk.restore_files(old_files)
    cluster.nodes["b"].restart()
    cluster.network.blocked_pairs.clear()
    await advance_head(cluster)
    assert cluster.core_horizon == 0
    cluster.nodes["c"].restart()
    await asyncio.sleep(3 * PERIOD_S)
    assert (cluster.list_folded_ids(), cluster.core_horizon) == ([chunk.header.id], 26)


@run_on_cluster
async def test_horizon_waits_for_a_peer_that_does_not_restrict_its_votes(cluster, monkeypatch):
    """An earlier release ignores the field, and can still second a vote of the third machine."""
    copy_entries = VerdictTable.copy_entries

    def omit_field(table, delta_ids=None):
        copied = copy_entries(table, delta_ids)
        copied.min_vote_base = 0
        return copied

    monkeypatch.setattr(VerdictTable, "copy_entries", omit_field)
    cluster.nodes["c"].power_off()
    await advance_head(cluster)
    assert cluster.core_horizon == 0


@pytest.mark.parametrize(("path", "base"), list(itertools.product(["vote", "merge", "recovery"], [9, 10])))
def test_no_new_vote_accepts_a_delta_below_the_minimum_base(path, base):
    header, restricted = build_chunk(base).header, VerdictTable()
    vote = VerdictEntry(DeltaState.PENDING, header.payload, base_generation=base)
    restricted.raise_min_vote_base(10)
    table = msgspec.msgpack.decode(msgspec.msgpack.encode(restricted.copy_entries()), type=VerdictTable)
    if path == "vote":
        table.cast_vote(header.id, vote)
    elif path == "merge":
        table.merge_peer(VerdictTable(open_entries={header.id: vote}))
    else:
        (table := VerdictTable()).recover_from_peers([VerdictTable(open_entries={header.id: vote}), restricted], ())
    assert (table.get_entry(header.id).state is DeltaState.REFUSING) == (base == 9)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the rebooted machine cannot prove that its disk is not an old copy"
)
@run_on_cluster
async def test_horizon_advances_after_a_reboot_without_a_watermark_while_one_machine_is_down(cluster):
    for machine_id in "bc":
        cluster.nodes[machine_id].power_off()
    cluster.nodes["b"].restart()
    await advance_head(cluster)
    assert cluster.core_horizon == 26


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the absent machine may hold the only copy of the delta")
@run_on_cluster
async def test_horizon_advances_while_the_only_copy_of_a_delta_is_on_the_absent_machine(cluster):
    await lose_second_copy(cluster)
    await advance_head(cluster)
    assert cluster.core_horizon == 26
