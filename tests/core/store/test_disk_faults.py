"""Read errors, full disks and a failing archive lose nothing, and the core continues after them."""

import asyncio
import contextlib

import pytest

from cellcascade.admin.backup import list_missing_content, restore_backup, write_backup
from cellcascade.core.store import replica
from cellcascade.core.store.replicated_blobs import IMPORT_IDLE_TIMEOUT_S
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.generation.messages import READ_BLOB, BlobRequest
from cellcascade.generation.operator_messages import SET_VALIDATION_ROWS, ValidationRowsRequest
from cellcascade.generation.upload import UPLOAD_BLOB
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.lab.simulation.store import VirtualMember
from cellcascade.link.rpc import RejectedError, UnreachableError
from cellcascade.link.upload import UploadChunk
from cellcascade.storage.blob_ref import compute_blob_ref
from tests.core.support import CORE_IDS, SITE_IDS, build_pair, wait_until
from tests.core.virtual_core import run_on_core

SINGLE_SITE = ("east",)


async def publish_pair(core, seed):
    return await core.client.publish_models(build_pair(seed), skip_validation=True, skip_canary=True)


def list_core_nodes(core):
    return [core.nodes[core_id] for core_id in core.network.fleet.cores_by_id]


async def check_interrupted_reads(core, is_restarted, prefix):
    await publish_pair(core, 1)
    await asyncio.sleep(5)
    state, nodes = core.get_snapshot().state, list_core_nodes(core)
    names = [node.disk.list_files("blobs") for node in nodes]
    for node in nodes:
        node.disk.unreadable_names.update(name for name in node.disk.files if name.startswith(prefix))
        if is_restarted:
            node.restart()
    with pytest.raises(UnreachableError):
        await write_backup(core.client, VirtualDisk())
    assert any(name.endswith("_unreadable") for node in nodes for name in node.context.conditions)

    for node in nodes:
        node.disk.unreadable_names.clear()
    index = await write_backup(core.client, VirtualDisk())
    assert (index.generations, list_missing_content(index)) == ([1, 2], [])
    await asyncio.sleep(5)
    assert core.get_snapshot().state.history == state.history
    assert [node.disk.list_files("blobs") for node in nodes] == names
    assert not any(name.endswith("_unreadable") for node in nodes for name in node.context.conditions)


READ_FAULTS = pytest.mark.parametrize(("is_restarted", "prefix"), [(False, "blobs"), (True, "blobs"), (True, "")])


@READ_FAULTS
@run_on_core(core_ids=SINGLE_SITE)
async def test_single_site_loses_nothing_to_read_errors(core, is_restarted, prefix):
    await check_interrupted_reads(core, is_restarted, prefix)


@READ_FAULTS
@run_on_core()
async def test_three_nodes_lose_nothing_to_simultaneous_read_errors(core, is_restarted, prefix):
    await check_interrupted_reads(core, is_restarted, prefix)


@run_on_core(core_ids=SINGLE_SITE)
async def test_pinned_generation_with_a_lost_blob_is_reported(core):
    node, spec_ref = core.nodes["east"], core.get_snapshot().head.hub.spec
    await core.client.set_pinned(1, True)
    await publish_pair(core, 1)
    await asyncio.sleep(5)
    for disk in (node.disk, node.archive):
        disk.delete_file(f"blobs/{spec_ref.sha256}")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Snapshot, "list_used_generations", lambda snapshot: [2])  # Otherwise the hubs are asked.
        node.restart()
        await wait_until(lambda: "[1] are lost" in node.context.conditions.get("commands_lost", ""))


@run_on_core()
async def test_peers_replace_permanently_unreadable_files(core):
    await asyncio.sleep(5)
    node = core.nodes["west"]
    node.disk.unreadable_names.update(name for name in node.disk.files if name.startswith(("blobs", "checkpoint")))
    node.restart()
    await wait_until(lambda: not node.disk.unreadable_names and not node.context.conditions)


@pytest.mark.parametrize("is_queue_unreadable", [False, True])
@run_on_core(core_ids=SINGLE_SITE, retained_generations=2, retained_branches=1, expire_branches=True)
async def test_generations_stay_until_the_archive_has_them(core, is_queue_unreadable):
    node = core.nodes["east"]
    node.archive.is_full = True
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(replica, "RECENT_MANIFEST_COUNT", 2)
        for seed in range(1, 8):
            await publish_pair(core, seed)
            await asyncio.sleep(2)
        assert 2 not in core.get_snapshot().manifests
        if is_queue_unreadable:
            node.disk.unreadable_names.update(name for name in node.disk.files if name.startswith("unarchived/2."))
        core.events.clear()
        node.restart()
        await wait_until(lambda: "No space" in node.context.conditions.get("archive_failed", ""))
    blob_count = len(node.disk.list_files("blobs"))

    await wait_until(lambda: core.list_events("recovery_finished"))

    node.archive.is_full = False
    if is_queue_unreadable:
        await wait_until(lambda: "unarchived/2." in node.context.conditions["archive_failed"])
        await asyncio.sleep(30)
        assert len(node.archive.list_files("manifests")) == 7
        node.disk.unreadable_names.clear()
    await wait_until(lambda: "archive_failed" not in node.context.conditions)
    await wait_until(lambda: len(node.disk.list_files("blobs")) < blob_count)
    assert len(node.archive.list_files("manifests")) == 8 and not node.disk.list_files("unarchived")
    await core.client.roll_back(2)
    assert core.get_snapshot().head.restores == 2


@run_on_core()
async def test_failing_archive_does_not_stop_repair(core):
    await publish_pair(core, 1)
    node = core.nodes["west"]
    node.process.kill()
    for disk in (node.disk, node.archive):
        disk.restore_files({})
    node.archive.is_full = True
    node.restart()
    await wait_until(lambda: node.disk.list_files("blobs") == core.nodes["east"].disk.list_files("blobs"))


@run_on_core(core_ids=SINGLE_SITE)
async def test_import_that_would_leave_no_reserve_is_refused(core):
    disk = core.nodes["east"].disk
    size_bytes = sum(ref.size_bytes for ref in build_pair(1).hub.spec.list_blobs())
    disk.capacity_bytes -= disk.get_free_bytes() - 2 * size_bytes
    names = disk.list_files("blobs")
    with pytest.raises(RejectedError, match=r"No space left for .* and a reserve"):
        await publish_pair(core, 1)
    await wait_until(lambda: disk.list_files("blobs") == names)


@run_on_core(core_ids=SINGLE_SITE)
async def test_abandoned_upload_is_deleted_and_a_slow_one_is_not(core):
    disk, admin, ref = core.nodes["east"].disk, core.nodes["admin"], compute_blob_ref(bytes(100))
    await admin.call_method("east", SET_VALIDATION_ROWS, ValidationRowsRequest("0" * 32, ref))
    for offset in range(4):
        assert (await admin.call_method("east", UPLOAD_BLOB, UploadChunk(ref, offset, bytes(1)))).next_offset > offset
        await asyncio.sleep(0.9 * IMPORT_IDLE_TIMEOUT_S)
    await asyncio.sleep(1.2 * IMPORT_IDLE_TIMEOUT_S)
    assert disk.list_files("partial") == []


@run_on_core(core_ids=SINGLE_SITE)
async def test_site_that_starts_on_a_full_disk_collects_garbage(core):
    node, name = core.nodes["east"], f"blobs/{compute_blob_ref(b'garbage').sha256}"
    node.disk.write_file(name, b"garbage")
    node.disk.is_full = True
    node.restart()
    await wait_until(lambda: name not in node.disk.files)


@run_on_core()
async def test_sites_without_a_quorum_delete_partial_uploads_from_full_disks(core):
    nodes = [core.nodes[site_id] for site_id in SITE_IDS]
    for node in nodes:
        node.disk.append_file(f"partial/{'0' * 64}", b"data")
        node.disk.is_full = True
        node.restart()
    await wait_until(lambda: not any(node.disk.list_files("partial") for node in nodes))


@pytest.mark.parametrize("seed", range(5))
@run_on_core()
async def test_sites_form_a_quorum_although_the_member_of_the_witness_cannot_start(core, seed):
    run_member = VirtualMember.run_member

    @contextlib.asynccontextmanager
    async def fail_on_witness(member, bootstrap):
        if member._node_id == "witness":
            await asyncio.sleep(0.5)
            yield lambda: "no space left on device"
        else:
            async with run_member(member, bootstrap) as get_exit_reason:
                yield get_exit_reason

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(VirtualMember, "run_member", fail_on_witness)
        core.nodes["witness"].restart()
        core.events.clear()
        start_s = core.network.loop.time()
        for site_ids in (["east"], ["west"], SITE_IDS):
            await asyncio.sleep(10)
            for site_id in site_ids:
                core.nodes[site_id].restart()
            await core.get_leader_id()
        start_count = sum(event["node"] == "witness" for event in core.list_events("etcd_started"))
        assert start_count <= 2 + (core.network.loop.time() - start_s) / 20  # Each start can draw in one site.
        assert "no space" in core.nodes["witness"].context.conditions["etcd_failed"]
    await wait_until(lambda: not core.nodes["witness"].context.conditions)


@run_on_core()
async def test_witness_serves_blobs_only_to_core_nodes(core):
    request = BlobRequest(core.get_snapshot().head.tower.spec.sha256, 0, 1)
    await asyncio.sleep(5)
    assert (await core.nodes["east"].call_method("witness", READ_BLOB, request)).data
    for node_id in ("m0", "admin"):
        with pytest.raises(RejectedError):
            await core.nodes[node_id].call_method("witness", READ_BLOB, request)


@run_on_core(core_ids=SINGLE_SITE)
async def test_export_continues_after_a_restart_of_the_core(core):
    node = core.nodes["east"]
    method, read_blob = node.router._routes[READ_BLOB.name]

    async def restart_during_read(peer, request):
        node.restart()
        return await read_blob(peer, request)

    node.router._routes[READ_BLOB.name] = method, restart_during_read
    assert (await core.client.fetch_models(1)).hub.spec == build_pair().hub.spec


@run_on_core()
async def test_restore_waits_for_a_recovering_core(core):
    await write_backup(core.client, backup := VirtualDisk())
    for machine_id in core.network.fleet.machines_by_id:
        core.nodes[machine_id].power_off()
    for core_id in CORE_IDS:
        core.nodes[core_id].power_off()
        core.nodes[core_id].disk.restore_files({})
        core.nodes[core_id].restart()
    reasons = []
    with pytest.raises(TimeoutError):  # The hub never answers.
        async with asyncio.timeout(300):
            await restore_backup(core.client, backup, reasons.append)
    assert "hub" in reasons[-1]


@pytest.mark.parametrize("is_restarted", [False, True])
@run_on_core(core_ids=SINGLE_SITE)
async def test_single_site_reports_its_full_disk(core, is_restarted):
    node = core.nodes["east"]
    node.disk.is_full = True
    if is_restarted:
        node.restart()
    await asyncio.sleep(5)
    assert "disk_full" in node.context.conditions

    node.disk.is_full = False
    await asyncio.sleep(5)
    assert "disk_full" not in node.context.conditions
