"""A branch tip can leave for the archive although no node has its patches or its receipt any more."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from cellcascade.admin.backup import list_missing_content, restore_backup, write_backup
from cellcascade.core.recovery.archived_ledgers import MARKER_FILE
from cellcascade.core.store.ledger import Ledger
from cellcascade.generation.signing import compute_manifest_hash, sign_record
from cellcascade.lab.simulation.daemons import KEYRING, run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.storage.blob_store import BlobStore
from tests.core.recovery.support import (
    TOPOLOGIES,
    commit_unconfirmed,
    count_folds,
    destroy_machines,
    disconnect_machines,
    exclude_hub,
    find_generation,
    get_condition,
    has_deltas,
    restore_disks,
    set_expiry,
    upload_delta,
)
from tests.core.support import MACHINE_IDS, build_batch, build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core


async def fold_into_new_lineage(core, sequence):
    """Return the new delta, the imported pair and the generation that has folded the delta into it."""
    lineage = await core.client.publish_models(pair := build_pair(sequence), True, True)
    await asyncio.sleep(10)
    await upload_delta(core, delta := build_delta(sequence, lineage))
    number = await find_generation(core, delta)
    await wait_until(lambda: not has_deltas(core))
    return delta, pair, number


def delete_blob(core, ref):
    """Delete `ref` everywhere, and restart the core nodes with empty archives."""
    for node_id, node in core.nodes.items():
        node.disk.delete_file(f"blobs/{ref.sha256}")
        if node_id in core.services:
            node.archive = VirtualDisk()
            node.restart()


@TOPOLOGIES
@pytest.mark.parametrize("is_core_lost", [True, False])
@pytest.mark.parametrize("lost_blob", ["patch", "receipt"])
def test_tip_without_an_audit_blob_is_archived_and_holds_no_round(core_ids, is_core_lost, lost_blob):
    @run_on_core(run_simulated_hub, core_ids=core_ids, retained_generations=2, retained_branches=1)
    async def run_test(core):
        delta, pair, number = await fold_into_new_lineage(core, 1)
        manifest = core.get_snapshot().manifests[number]
        await fold_into_new_lineage(core, 2)
        delete_blob(core, manifest.tower.patch if lost_blob == "patch" else manifest.receipt)
        if is_core_lost:
            restore_disks(core)
        await core.get_leader_id()
        await asyncio.sleep(30)
        assert number in core.get_snapshot().state.branch_tips

        await fold_into_new_lineage(core, 3)

        assert [event["generation"] for event in core.list_events("branch_archived")] == [1, number]
        await core.client.roll_back(to=number)
        assert await count_folds(core, delta, pair) == 1

    run_test()


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_patch_that_returns_later_joins_its_generation_in_the_archive(core):
    *_, number = await fold_into_new_lineage(core, 1)
    data = core.read_blob(patch := core.get_snapshot().manifests[number].tower.patch)
    delete_blob(core, patch)
    node = core.nodes["east"]
    await wait_until(lambda: any(name.startswith(f"{number}.") for name in node.archive.list_files("manifests")))

    node.disk.write_file(name := f"blobs/{patch.sha256}", data)

    await wait_until(lambda: node.archive.files.get(name) == data)


@pytest.mark.parametrize("lost_blob", ["patch", "receipt"])
@run_on_core(run_simulated_hub, core_ids=("east",), retained_generations=2)
async def test_generation_without_an_audit_blob_outlasts_an_archive_outage(core, lost_blob):
    node = core.nodes["east"]
    node.archive.is_full = True
    delta, pair, number = await fold_into_new_lineage(core, 1)
    manifest = core.get_snapshot().manifests[number]
    node.disk.delete_file(f"blobs/{(manifest.tower.patch if lost_blob == 'patch' else manifest.receipt).sha256}")
    await upload_delta(core, later_delta := build_delta(2, manifest.lineage))
    await find_generation(core, later_delta)  # Generation `number` is now no branch tip.
    for seed in range(2, 6):
        await core.client.publish_models(build_pair(seed), True, True)
        await asyncio.sleep(10)
    await asyncio.sleep(30)
    assert number not in core.get_snapshot().state.retained

    node.archive.is_full = False
    await wait_until(lambda: "archive_failed" not in node.context.conditions)

    assert any(name.startswith(f"{number}.") for name in node.archive.list_files("manifests"))
    await core.client.roll_back(to=number)
    assert await count_folds(core, delta, pair) == 1


async def archive_fold(core):
    """Return a delta, its imported pair, and its fold, which has left the core."""
    delta, pair, number = await fold_into_new_lineage(core, 1)
    for sequence in (2, 3, 4):
        await fold_into_new_lineage(core, sequence)
    assert number not in core.get_snapshot().state.retained
    destroy_machines(core, MACHINE_IDS)  # Their workers still had the tip.
    await asyncio.sleep(30)
    return delta, pair, number


@pytest.mark.parametrize(
    ("fault", "later_limit"),
    [
        ("", 1),
        ("replaced leader", 1),
        ("unreadable leader", 1),
        ("unreadable", 1),
        ("unreadable", 32),
        ("unmounted", 1),
    ],
)
@run_on_core(run_simulated_hub, retained_generations=2, retained_branches=1)
async def test_delta_of_an_archived_tip_is_not_folded_again_after_a_core_loss(core, fault, later_limit):
    delta, *_ = await archive_fold(core)
    archives = {key: core.nodes[key].archive for key in core.network.fleet.site_ids}
    files = {key: dict(archive.files) for key, archive in archives.items()}
    for site_id, archive in archives.items():
        is_leader = site_id == await core.get_leader_id()
        archive.is_unreadable = fault == "unreadable" or (fault == "unreadable leader" and is_leader)
        if fault == "unmounted" or (fault == "replaced leader" and is_leader):
            archive.restore_files({})
    fleet = core.network.fleet
    core.network.fleet = replace(fleet, release=replace(fleet.release, retained_branches=later_limit))
    count = len(core.list_events("read_back_finished"))
    restore_disks(core)
    await asyncio.sleep(60)
    if fault in ("unreadable", "unmounted"):
        assert "cannot read the branches in the archive" in await get_condition(core, "hubs_unread")
        assert len(core.list_events("read_back_finished")) == count
        for site_id, archive in archives.items():
            archive.is_unreadable = False
            archive.restore_files(files[site_id])

    await wait_until(lambda: len(core.list_events("read_back_finished")) > count)
    assert delta.id in core.get_snapshot().ledger


@pytest.mark.parametrize("remedy", ["restore", "expire_branches"])
@run_on_core(run_simulated_hub, core_ids=("east",), retained_generations=2, retained_branches=1)
async def test_recovery_without_the_archive_waits_for_a_backup_or_for_the_operator(core, remedy):
    delta, pair, number = await archive_fold(core)
    index = await write_backup(core.client, backup := VirtualDisk())
    assert not list_missing_content(index)
    core.nodes["east"].archive = VirtualDisk()
    assert f"the archived generation {number}" in await list_missing_after_restart(core)
    restore_disks(core)
    await asyncio.sleep(60)
    assert core.get_snapshot().state.get_read_back()

    if remedy == "restore":
        await restore_backup(core.client, backup)
    else:
        context = core.nodes["east"].context
        context.fleet = replace(context.fleet, release=replace(context.fleet.release, expire_branches=True))

    await wait_until(lambda: not core.get_snapshot().state.get_read_back())
    if remedy == "restore":
        assert (await core.client.look_up_delta(delta.id)).state == "archived"
        await core.client.roll_back(to=number)
        assert await count_folds(core, delta, pair) == 1


async def list_missing_after_restart(core):
    core.nodes["east"].restart()
    return list_missing_content(await write_backup(core.client, VirtualDisk()))


@run_on_core(run_simulated_hub, core_ids=("east",), is_published=False)
async def test_recovery_reads_the_unmarked_tips_of_release_0_4_3(core):
    """Its manifests state no height, and precede all later ones."""
    await core.client.skip_lost_numbers()
    await core.client.publish_models(build_pair())
    ledger = Ledger().add_generation(50, build_batch(delta := build_delta(0)).entries, {}, [])
    archive = core.nodes["east"].archive
    ledger_ref = BlobStore(archive).write_blob(msgspec.msgpack.encode(ledger))
    fold = replace(core.get_snapshot().head, number=50, kind="learned", height=0, ledger=ledger_ref)
    signed = sign_record(fold, KEYRING)
    archive.write_file(f"manifests/50.{compute_manifest_hash(signed)}", msgspec.msgpack.encode(signed))

    restore_disks(core)

    await wait_until(lambda: delta.id in core.get_snapshot().ledger)


@run_on_core(run_simulated_hub, core_ids=("east",), retained_generations=2, retained_branches=1)
async def test_tip_is_read_although_an_import_after_exclude_has_drawn_another_fleet_token(core):
    delta, *_ = await archive_fold(core)
    disconnect_machines(core, MACHINE_IDS)
    restore_disks(core)
    await exclude_hub(core, "hub")
    await commit_unconfirmed(core.client.publish_models(build_pair(9), True, True))

    disconnect_machines(core, [])

    await wait_until(lambda: delta.id in core.get_snapshot().ledger and not core.get_snapshot().state.get_read_back())


async def convert_to_release_0_5_0(core):
    """It named no archived tip in the release, and marked each only at the leading site. Return that site."""
    leader_id = await core.get_leader_id()
    replica = core.services[leader_id].replica
    base = await replica.read_snapshot()
    await replica.commit_state(base, base.state.update_release(archived_tips=(), has_archived_tips=True))
    await asyncio.sleep(5)
    for site_id in set(core.network.fleet.site_ids) - {leader_id}:
        node = core.nodes[site_id]
        node.archive.restore_files({key: data for key, data in node.archive.files.items() if "tips/" not in key})
        node.restart()
    await asyncio.sleep(30)
    return leader_id


@TOPOLOGIES
def test_backup_has_or_names_the_tips_of_release_0_5_0_without_the_archive_that_marked_them(core_ids):
    @run_on_core(run_simulated_hub, core_ids=core_ids, retained_generations=2, retained_branches=1)
    async def run_test(core):
        *_, number = await archive_fold(core)
        core.nodes[await convert_to_release_0_5_0(core)].archive.restore_files({})

        index = await write_backup(core.client, VirtualDisk())

        has_other_site = len(core_ids) > 1
        assert (number in index.branches, not list_missing_content(index)) == (has_other_site, has_other_site)

    run_test()


@run_on_core(run_simulated_hub, core_ids=("east",), retained_generations=2, retained_branches=1)
async def test_tip_of_release_0_5_0_whose_mark_was_lost_before_the_upgrade_is_marked_again(core):
    delta, _, number = await archive_fold(core)
    node = core.nodes[await convert_to_release_0_5_0(core)]
    expected_names = node.archive.list_files("tips")
    for name in (MARKER_FILE, *(f"tips/{name}" for name in expected_names if name.startswith(f"{number}."))):
        del node.archive.files[name]
    node.restart()
    await asyncio.sleep(30)

    restore_disks(core)
    await asyncio.sleep(60)

    assert delta.id in core.get_snapshot().ledger and node.archive.list_files("tips") == expected_names


@pytest.mark.parametrize("loss", ["archive", "model", "receipt"])
@run_on_core(run_simulated_hub, retained_generations=2, retained_branches=1)
async def test_backup_is_written_while_only_a_stopped_site_has_an_archived_branch(core, loss):
    *_, number = await archive_fold(core)
    leader_id, manifest = await core.get_leader_id(), core.get_snapshot().manifests[number]
    for site_id in set(core.network.fleet.site_ids) - {leader_id}:
        core.nodes[site_id].power_off()
    if loss == "archive":
        core.nodes[leader_id].archive.restore_files({})
    else:
        ref = manifest.receipt if loss == "receipt" else manifest.tower.spec
        core.nodes[leader_id].archive.delete_file(f"blobs/{ref.sha256}")
    start_s = asyncio.get_running_loop().time()

    index = await write_backup(core.client, backup := VirtualDisk())

    assert loss != "archive" or asyncio.get_running_loop().time() < start_s + 30
    assert (number in index.branches) == (loss == "receipt")
    assert (f"the archived generation {number}" in list_missing_content(index)) == (loss != "receipt")
    assert await restore_backup(core.client, backup) == index.generations


@pytest.mark.parametrize("is_from_release_0_5_0", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",), retained_generations=2, retained_branches=1)
async def test_accepted_loss_of_the_archive_delays_no_later_backup_or_recovery(core, is_from_release_0_5_0):
    await archive_fold(core)
    if is_from_release_0_5_0:
        await convert_to_release_0_5_0(core)
    core.nodes["east"].archive = VirtualDisk()
    restore_disks(core)
    await asyncio.sleep(60)
    set_expiry(core, True)
    await wait_until(lambda: not core.get_snapshot().state.get_read_back())
    await asyncio.sleep(5)
    set_expiry(core, False)

    assert not list_missing_content(await write_backup(core.client, VirtualDisk()))
    restore_disks(core)
    await core.client.get_current_status()
    await wait_until(lambda: not core.get_snapshot().state.get_read_back())
