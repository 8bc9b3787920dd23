"""Two hub machines continue without the third, and old verdicts expire."""

import asyncio

import pytest

from cellcascade.delta.records import RefusalReason
from cellcascade.link.rpc import RetryLaterError
from cellcascade.link.upload import UploadProgress
from cellcascade.storage.record_file import encode_record
from tests.hub.deltas.delta_cluster import MACHINE_IDS, PERIOD_S, build_chunk, build_content, run_on_cluster

ACKNOWLEDGED = UploadProgress()


@pytest.mark.parametrize("is_reboot", [False, True])
@pytest.mark.parametrize("restarted_ids", ["b", "bc"])
@run_on_cluster
async def test_two_machines_acknowledge_within_15_s_and_submit_earlier_deltas(cluster, restarted_ids, is_reboot):
    cluster.isolate_machine("c")
    assert await cluster.send_chunk("a", build_chunk(10)) == ACKNOWLEDGED
    cluster.nodes["a"].power_off()
    nodes = [cluster.nodes[machine_id] for machine_id in restarted_ids]
    for node in nodes:
        node.power_off() if is_reboot else node.process.kill()
    cluster.network.blocked_pairs.clear()
    for sender in cluster.senders.values():
        await sender.seal_delta(build_content(10))
    await asyncio.sleep(60)
    for node in nodes:
        node.restart()

    await asyncio.sleep(15)
    assert len(cluster.list_events("delta_acknowledged")) == 3
    assert ("waiting for a" in nodes[0].context.conditions.get("awaiting_hub_peers", "")) == is_reboot
    await asyncio.sleep(PERIOD_S)
    assert len(cluster.list_folded_ids()) == len(set(cluster.list_folded_ids())) == 4
    assert nodes[0].disk.list_files("deltas") == []


@run_on_cluster
async def test_rebooted_machine_with_an_old_disk_does_not_contradict_its_refusal(cluster):
    chunk, old_files = build_chunk(9), dict(cluster.nodes["b"].disk.files)
    cluster.views["a"].rolled_back = {9}
    cluster.isolate_machine("c")
    assert (await cluster.send_header("a", chunk)).result is RefusalReason.ROLLED_BACK
    for machine_id in "ab":
        cluster.nodes[machine_id].power_off()
    cluster.nodes["b"].disk.restore_files(old_files)
    cluster.nodes["b"].restart()
    cluster.network.blocked_pairs.clear()
    await asyncio.sleep(10)

    for machine_id in "bc":
        with pytest.raises(RetryLaterError):
            await cluster.send_chunk(machine_id, chunk)
    await asyncio.sleep(PERIOD_S)
    cluster.nodes["a"].restart()
    await asyncio.sleep(PERIOD_S)
    assert (await cluster.send_header("c", chunk)).result is RefusalReason.ROLLED_BACK
    assert cluster.list_folded_ids() == []


@run_on_cluster
async def test_verdicts_expire_only_below_every_unfolded_or_arriving_delta(cluster):
    cluster.set_settings(verdict_retention_generations=4, upload_idle_timeout_s=10 * PERIOD_S)
    folded, arriving = build_chunk(8), build_chunk(9, tower_id="t1")
    await cluster.send_chunk("a", folded)
    old_disks = {machine_id: dict(cluster.nodes[machine_id].disk.files) for machine_id in MACHINE_IDS}
    await cluster.send_header("b", arriving)
    cluster.set_head(30)
    await asyncio.sleep(PERIOD_S)
    assert (await cluster.send_header("c", folded)).result is RefusalReason.EXPIRED
    assert await cluster.send_chunk("b", arriving) == ACKNOWLEDGED
    await asyncio.sleep(PERIOD_S)

    for machine_id, files in old_disks.items():
        cluster.nodes[machine_id].power_off()
        cluster.nodes[machine_id].disk.restore_files(files)
        cluster.nodes[machine_id].restart()
    await asyncio.sleep(PERIOD_S)
    assert cluster.list_folded_ids() == [folded.header.id, arriving.header.id]
    assert all(b"f" * 16 not in cluster.nodes[machine_id].disk.files["verdicts"] for machine_id in MACHINE_IDS)


@run_on_cluster
async def test_verdicts_of_format_version_1_are_kept(cluster):
    folded, refused, accepted = (build_chunk(10, sequence) for sequence in range(3))
    key, header = f"t0.{'f' * 16}", accepted.header
    table = {"format_version": 1, "revision": 5, "open_entries": {header.id: [4, header.payload, None]}}
    table |= {"refused": {"stale": [{key: [[1, 2]]}]}, "folded": [{key: [[0, 1]]}]}
    for node in map(cluster.nodes.get, MACHINE_IDS):
        node.power_off()
        node.disk.restore_files({"delta_ledger": encode_record(table), f"deltas/{header.id}": accepted.data})
        node.restart()
    await asyncio.sleep(PERIOD_S)
    assert cluster.list_folded_ids() == [header.id]
    assert await cluster.send_header("a", folded) == ACKNOWLEDGED
    assert (await cluster.send_header("a", refused)).result is RefusalReason.STALE


@run_on_cluster
async def test_abandoned_upload_does_not_hold_back_the_horizon(cluster):
    cluster.set_settings(verdict_retention_generations=4)
    await cluster.send_header("a", build_chunk(10))
    cluster.set_head(30)
    await asyncio.sleep(3 * PERIOD_S)
    assert cluster.core_horizon == 26
