import asyncio
from unittest import mock

import pytest

from cellcascade.core.store.interface import StoreUnavailableError
from cellcascade.delta.messages import Overlap
from cellcascade.generation.epochs import BLOCK_SIZE
from cellcascade.generation.messages import POLL_CORE, READ_MANIFESTS, CorePoll, ManifestRequest
from cellcascade.generation.signing import compute_manifest_hash
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import RejectedError, RetryLaterError, UnreachableError
from cellcascade.storage.blob_store import RESERVE_BYTES
from cellcascade.telemetry.messages import REPORT_HUB, HubReport, NodeReport
from tests.core.support import CORE_IDS, MACHINE_IDS, SITE_IDS, build_batch, build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core


@run_on_core()
async def test_generation_survives_the_loss_of_the_leader_at_its_commit(core):
    def destroy_leader(leader):
        for core_id in CORE_IDS:
            core.nodes[core_id].lose_power()
        leader.disk.restore_files({})

    core.triggers["generation_committed"] = destroy_leader
    await core.submit_batch(build_batch(build_delta(0)))
    await core.wait_for_commit(2)
    expected = core.get_snapshot().head
    for core_id in CORE_IDS:
        core.nodes[core_id].restart()
    await wait_until(lambda: len(core.list_events("recovery_finished")) == 6)
    await core.wait_for_head(2)

    assert (await core.client.fetch_models(2)).gates == expected.gates
    assert await core.offer_deltas(build_delta(0)) == Overlap(folded=[build_delta(0).id])
    assert len({tuple(core.nodes[core_id].disk.list_files("blobs")) for core_id in CORE_IDS}) == 1


@run_on_core()
async def test_nothing_is_committed_or_served_before_a_second_node_holds_it(core, monkeypatch):
    leader_id = await core.get_leader_id()
    for core_id in set(CORE_IDS) - {leader_id}:
        monkeypatch.setattr(core.nodes[core_id].disk, "append_file", mock.Mock(side_effect=OSError("disk full")))

    with pytest.raises(UnreachableError, match="no other core node stored the generation"):
        await core.client.publish_models(build_pair(1))

    assert (await core.nodes["m0"].call_method(leader_id, READ_MANIFESTS, ManifestRequest(2, 1))).manifests == []
    monkeypatch.undo()
    assert await core.client.publish_models(build_pair(1)) == 2


@run_on_core()
async def test_leader_with_a_full_disk_is_replaced(core):
    leader_id = await core.get_leader_id()
    core.nodes[leader_id].disk.is_full = True

    with pytest.raises(RetryLaterError):
        await core.submit_batch(build_batch(build_delta(0)), leader_id)

    assert core.list_events("leadership_resigned")[0]["node"] == leader_id
    assert await core.client.publish_models(build_pair(1)) == 2


async def send_tower_reports(core, site_id, uptimes_s):
    for uptime_s in uptimes_s:
        report = NodeReport(1, 1000 * uptime_s, ())
        await core.nodes["m0"].call_method(site_id, REPORT_HUB, HubReport(report, {"t0": report}))
        await asyncio.sleep(1)


@pytest.mark.parametrize(
    "fault",
    [
        "nearly_full",
        "read_only",
        pytest.param(
            "no_reserve",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="only this site can judge a trial"),
        ),
    ],
)
@run_on_core()
async def test_site_that_cannot_write_does_not_replace_an_isolated_leader(core, monkeypatch, fault):
    (follower_id,) = set(SITE_IDS) - {await core.get_leader_id()}
    name, value = {
        "nearly_full": ("get_free_bytes", lambda: 8192),
        "no_reserve": ("get_free_bytes", lambda: 4 << 20),
        "read_only": ("write_file", mock.Mock(side_effect=OSError("read-only file system"))),
    }[fault]
    monkeypatch.setattr(core.nodes[follower_id].disk, name, value)
    await send_tower_reports(core, follower_id, range(30))
    assert len(core.list_events("leadership_acquired")) == 1

    monkeypatch.undo()
    await send_tower_reports(core, follower_id, range(30, 60))
    assert [event["node"] for event in core.list_events("leadership_acquired")][1:] == [follower_id]


@pytest.mark.parametrize("is_other_site_isolated", [False, True])
@run_on_core()
async def test_site_without_space_leads_only_while_the_other_is_down_or_isolated(core, is_other_site_isolated):
    leader = core.nodes[leader_id := await core.get_leader_id()]
    (follower_id,) = set(SITE_IDS) - {leader_id}
    core.nodes[follower_id].disk.capacity_bytes = 4 << 20
    leader.process.kill()
    assert await core.get_leader_id() == follower_id

    leader.restart()
    await asyncio.sleep(1)
    site_ids = [follower_id] if is_other_site_isolated else SITE_IDS
    await asyncio.gather(*(send_tower_reports(core, site_id, range(60)) for site_id in site_ids))

    expected_ids = [leader_id, follower_id] + [leader_id] * (not is_other_site_isolated)
    assert [event["node"] for event in core.list_events("leadership_acquired")] == expected_ids


@run_on_core()
async def test_import_that_fills_the_leader_first_causes_no_takeover(core, monkeypatch):
    for site_id in SITE_IDS:
        free_bytes = RESERVE_BYTES + (-1 if site_id == await core.get_leader_id() else 1) * (1 << 20)
        monkeypatch.setattr(core.nodes[site_id].disk, "get_free_bytes", mock.Mock(return_value=free_bytes))
    await asyncio.sleep(60)
    assert len(core.list_events("leadership_acquired")) == 1


@pytest.mark.parametrize("capacity_bytes", [1 << 40, 4 << 20])
@run_on_core()
async def test_leader_with_a_quorum_but_no_hubs_is_replaced(core, capacity_bytes):
    for site_id in SITE_IDS:
        core.nodes[site_id].disk.capacity_bytes = capacity_bytes
    (follower_id,) = set(SITE_IDS) - {await core.get_leader_id()}
    await send_tower_reports(core, follower_id, range(30))

    assert [event["node"] for event in core.list_events("leadership_acquired")][1:] == [follower_id]


@run_on_core()
async def test_isolated_site_serves_no_release(core):
    core.network.blocked_pairs.update([("east", "west"), ("east", "witness")])
    with pytest.raises(RetryLaterError):
        await core.nodes["m0"].call_method("east", POLL_CORE, CorePoll(None))
    assert (await core.nodes["m0"].call_method("west", POLL_CORE, CorePoll(None))).release is not None


@run_on_core()
async def test_node_outside_the_quorum_accepts_no_blobs(core):
    async def fail_read(key):
        raise StoreUnavailableError("no quorum")

    await asyncio.sleep(5)
    core.services["witness"].replica._store.read_record = fail_read

    await core.client.publish_models(build_pair(1))
    await core.client.publish_models(build_pair(2))

    assert f"blobs/{core.get_snapshot().head.hub.spec.sha256}" not in core.nodes["witness"].disk.files


@run_on_core()
async def test_forged_hub_report_does_not_suspend_the_core(core):
    signed = core.get_snapshot().signed_release
    forged = type(signed)(signed.body.replace(b"\x01\x01", b"\x01\x63", 1), signed.signature)
    with pytest.raises(RejectedError, match="signature"):
        await core.nodes["m0"].call_method(await core.get_leader_id(), POLL_CORE, CorePoll(forged))
    assert await core.client.publish_models(build_pair(1)) == 2


@run_on_core()
async def test_corrupt_files_are_fetched_from_the_other_nodes(core):
    await core.fold_deltas(build_delta(0))
    await asyncio.sleep(5)
    leader = core.nodes[await core.get_leader_id()]
    expected = dict(leader.disk.files)
    for name in expected:
        leader.disk.corrupt_file(name, core.network.loop.random)

    leader.restart()
    await wait_until(lambda: len(core.list_events("recovery_finished")) == 4)

    assert leader.disk.files == expected | {"checkpoint": mock.ANY, "trial": mock.ANY}  # No peer holds these two.


@run_on_core(generation_period_s=1, retained_generations=3)
async def test_disk_use_is_bounded_and_the_archive_is_complete(core):
    file_counts = []
    for sequence in range(20):
        await core.fold_deltas(build_delta(sequence))
        await asyncio.sleep(3)
        file_counts.append(max(len(core.nodes[core_id].disk.files) for core_id in CORE_IDS))

    assert max(file_counts[10:]) <= max(file_counts[:10])
    assert [len(core.nodes[core_id].archive.list_files("manifests")) for core_id in CORE_IDS] == [21, 21, 0]
    assert (await core.client.look_up_delta(build_delta(0).id)).state == "folded"


@pytest.mark.parametrize("damage", ["old", "empty", "corrupt"])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_single_site_recovers_from_the_hubs(core, damage):
    site = core.nodes["east"]
    old_files = dict(site.disk.files)
    await core.fold_deltas(build_delta(0))
    await asyncio.sleep(10)
    lost = core.get_snapshot()
    site.process.kill()
    for machine_id in MACHINE_IDS if damage == "old" else MACHINE_IDS[1:]:
        core.network.blocked_pairs[machine_id, "east"] = 1
    await asyncio.sleep(1)
    if damage == "corrupt":
        for name in site.disk.files:
            site.disk.corrupt_file(name, core.network.loop.random)
    else:
        site.disk.restore_files(old_files if damage == "old" else {})
    site.restart()

    with pytest.raises(UnreachableError, match="waiting for hub:"):
        await core.client.publish_models(build_pair(1))
    core.network.blocked_pairs.clear()
    await core.wait_for_head(3)

    head = (await core.client.list_generations())[0].manifest
    assert head.number > BLOCK_SIZE and head.content_hash == lost.head.content_hash
    assert head.parent_hash == compute_manifest_hash(lost.signed_manifests[2])
    assert await core.submit_batch(build_batch(build_delta(0))) == Overlap(folded=[build_delta(0).id])
    await core.fold_deltas(build_delta(1))
    await wait_until(lambda: core.list_events("generation_loaded")[-1]["generation"] == head.number + 1)


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_single_site_reads_a_corrupt_tensor_back_from_a_hub(core):
    await asyncio.sleep(10)
    name = f"blobs/{build_pair().hub.spec.tensors[0].blob.sha256}"
    core.nodes["east"].disk.corrupt_file(name, core.network.loop.random)
    core.nodes["east"].restart()

    await core.fold_deltas(build_delta(0))

    assert core.get_snapshot().manifests[2].kind == "learned"
