import asyncio

import pytest

from cellcascade.config.fleet import Tower
from cellcascade.tower.deltas import outbox
from tests.hub.deltas.delta_cluster import MACHINE_IDS, PERIOD_S, build_content, run_on_cluster


async def seal_while_disconnected(cluster, base_generations):
    cluster.network.blocked_pairs.update(("t0", machine_id) for machine_id in MACHINE_IDS)
    for base_generation in base_generations:
        await cluster.senders["t0"].seal_delta(build_content(base_generation))


async def reconnect_tower(cluster):
    cluster.network.blocked_pairs.clear()
    await asyncio.sleep(PERIOD_S)
    assert cluster.nodes["t0"].disk.list_files("outbox") == []


def list_bases(cluster, event_name):
    return sorted(event["base_generation"] for event in cluster.list_events(event_name))


@run_on_cluster
async def test_outbox_survives_power_loss_and_stale_payloads_are_not_sent(cluster):
    await seal_while_disconnected(cluster, range(2, 11))
    cluster.nodes["t0"].lose_power()
    cluster.nodes["t0"].restart()
    await reconnect_tower(cluster)
    assert list_bases(cluster, "delta_acknowledged") == [7, 8, 9, 10]
    assert [(event["reason"], event["payload_bytes_sent"]) for event in cluster.list_events("delta_refused")] == [
        ("stale", 0)
    ] * 5


@run_on_cluster
async def test_full_outbox_discards_the_oldest_delta(cluster):
    cluster.set_settings(outbox_capacity=2)
    await seal_while_disconnected(cluster, [8, 9, 10])
    await reconnect_tower(cluster)
    assert list_bases(cluster, "delta_discarded") == [8]
    assert list_bases(cluster, "delta_acknowledged") == [9, 10]


@pytest.mark.parametrize("is_restarted", [False, True])
@run_on_cluster
async def test_corrupt_outbox_file_does_not_block_later_deltas(cluster, is_restarted):
    await seal_while_disconnected(cluster, [9, 10])
    node = cluster.nodes["t0"]
    node.disk.corrupt_file(min(node.disk.files), cluster.network.loop.random)
    if is_restarted:
        node.restart()
    await reconnect_tower(cluster)
    assert list_bases(cluster, "delta_acknowledged") == [10]
    assert [event["reason"] for event in cluster.list_events("delta_discarded")] == ["unreadable"]


@pytest.mark.parametrize("is_restarted", [False, True])
@run_on_cluster
async def test_unreadable_outbox_file_blocks_no_delta_and_is_sent_later(cluster, is_restarted):
    await seal_while_disconnected(cluster, [9, 10])
    node = cluster.nodes["t0"]
    node.disk.unreadable_names.add(min(node.disk.files))
    if is_restarted:
        node.restart()
    cluster.network.blocked_pairs.clear()
    await asyncio.sleep(PERIOD_S)
    assert list_bases(cluster, "delta_acknowledged") == [10]
    assert "Input/output error" in node.context.conditions["deltas_unreadable"]

    node.disk.unreadable_names.clear()
    await reconnect_tower(cluster)
    assert list_bases(cluster, "delta_acknowledged") == [9, 10]
    assert not node.context.conditions


@run_on_cluster
async def test_stalled_write_is_reported_until_it_ends(cluster):
    conditions = cluster.nodes["t0"].context.conditions

    async def run_job_slowly(function, *arguments):
        await asyncio.sleep(2 * outbox.STALL_TIMEOUT_S)
        assert "disk_stalled" in conditions
        return function(*arguments)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(outbox, "run_job", run_job_slowly)
        await cluster.senders["t0"].seal_delta(build_content(10))
    assert not conditions


@run_on_cluster
async def test_failing_archive_is_reported_and_stops_no_delta(cluster):
    node = cluster.nodes["t0"]
    node.archive.is_full = True
    await cluster.senders["t0"].seal_delta(build_content(10))
    await reconnect_tower(cluster)
    assert list_bases(cluster, "delta_acknowledged") == [10]
    assert "No space" in node.context.conditions["archive_failed"]


@run_on_cluster
async def test_retry_after_a_lost_acknowledgement_sends_no_payload(cluster):
    def block_acknowledgement(event):
        cluster.events.append(event)
        if event["event"] == "delta_saved" and not cluster.network.blocked_pairs:
            cluster.network.blocked_pairs[event["node"], "t0"] = 1
            cluster.set_head(20)

    cluster.network.log_sink = block_acknowledgement
    await cluster.senders["t0"].seal_delta(build_content(10))
    await asyncio.sleep(PERIOD_S)
    [sealed], [acknowledged] = cluster.list_events("delta_sealed"), cluster.list_events("delta_acknowledged")
    assert len({event["node"] for event in cluster.list_events("delta_saved")}) == 2
    assert acknowledged["payload_bytes_sent"] == sealed["size_bytes"]
    assert list(map(str, cluster.list_folded_ids())) == [sealed["delta_id"]]


@run_on_cluster
async def test_rehomed_tower_does_not_offer_old_deltas_to_its_new_hub(cluster):
    await seal_while_disconnected(cluster, [10])
    cluster.set_fleet(towers=(Tower(id="t0", hub="other-hub"),))
    await reconnect_tower(cluster)
    assert [event["reason"] for event in cluster.list_events("delta_discarded")] == ["rehomed"]


@run_on_cluster
async def test_sealing_on_a_full_disk_raises(cluster):
    cluster.nodes["t0"].disk.is_full = True
    with pytest.raises(OSError, match="No space"):
        await cluster.senders["t0"].seal_delta(build_content(10))
    assert cluster.list_events("delta_sealed") == []


@run_on_cluster
async def test_upload_yields_to_a_download_without_starving(cluster):
    cluster.is_downloading = True
    await cluster.senders["t0"].seal_delta(build_content(10))
    await asyncio.sleep(5)
    assert not cluster.list_events("delta_acknowledged")
    await asyncio.sleep(120)
    (sealed,), (acknowledged,) = cluster.list_events("delta_sealed"), cluster.list_events("delta_acknowledged")
    assert acknowledged["payload_bytes_sent"] == sealed["size_bytes"]
