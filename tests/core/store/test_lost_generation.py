"""Every core node has lost a retained generation that the core does not need in order to continue."""

import asyncio

import pytest

from cellcascade.admin.backup import list_missing_content, restore_backup, write_backup
from cellcascade.generation.model_store import list_model_blobs
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.link.rpc import CallError
from tests.core.store.test_disk_faults import SINGLE_SITE, list_core_nodes
from tests.core.support import CORE_IDS, MACHINE_IDS, build_delta, wait_until
from tests.core.virtual_core import run_on_core


async def prepare_generations(core):
    """Leave generation 1 pinned and generation 2 as the rollback target, and return the blobs of their tower models."""
    await core.client.set_pinned(1, True)
    for sequence in (1, 2):
        await core.fold_deltas(build_delta(sequence))
        await asyncio.sleep(10)
    snapshot, blobs = core.get_snapshot(), core.services["east"].replica.blobs.local
    assert (snapshot.list_used_generations(), snapshot.state.release.rollback_target) == ([3], 2)
    return {number: list_model_blobs(blobs, snapshot.manifests[number].tower.spec) for number in (1, 2)}


def delete_blob(core, ref, nodes=None, is_archived=False):
    for node in nodes or list_core_nodes(core):
        node.disk.delete_file(f"blobs/{ref.sha256}")
        if not is_archived:
            node.archive.restore_files({})
            node.archive.is_full = True


@pytest.mark.parametrize("is_witness_down", [False, True])
@pytest.mark.parametrize("is_spec", [False, True])
@run_on_core()
async def test_backup_holds_the_rest_and_restore_returns_the_generation(core, is_spec, is_witness_down):
    spec_ref, *tensor_refs = (await prepare_generations(core))[1]
    await write_backup(core.client, complete := VirtualDisk())
    delete_blob(core, spec_ref if is_spec else max(tensor_refs, key=lambda ref: ref.size_bytes))
    if is_witness_down:
        core.nodes[CORE_IDS[2]].power_off()

    index = await write_backup(core.client, partial := VirtualDisk())

    assert list_missing_content(index) == ["generation 1"]
    assert await restore_backup(core.client, partial) == [2, 3]
    assert await restore_backup(core.client, complete) == [1, 2, 3]
    assert list_missing_content(await write_backup(core.client, VirtualDisk())) == []


@run_on_core()
async def test_backup_waits_for_a_blob_that_another_core_node_holds(core):
    spec_ref = (await prepare_generations(core))[1][0]
    delete_blob(core, spec_ref, list_core_nodes(core)[:2])
    assert list_missing_content(await write_backup(core.client, VirtualDisk())) == []


@pytest.mark.parametrize("core_ids", [SINGLE_SITE, CORE_IDS])
def test_lost_spec_keeps_its_tensors_and_does_not_stop_garbage_collection(core_ids):
    @run_on_core(core_ids=core_ids, retained_generations=2)
    async def run_test(core):
        spec_ref, *tensor_refs = (await prepare_generations(core))[1]
        delete_blob(core, spec_ref, is_archived=True)
        disk, counts = core.nodes["east"].disk, []
        for sequence in range(3, 15):
            await core.fold_deltas(build_delta(sequence))
            await asyncio.sleep(10)
            counts.append(len(disk.list_files("blobs")))
        assert counts[-1] - counts[-5] < 4  # Each generation has several blobs.
        assert all(f"blobs/{ref.sha256}" in disk.files for ref in tensor_refs)

    run_test()


@run_on_core(run_simulated_hub)
async def test_rollback_reads_its_target_from_the_hubs(core):
    delete_blob(core, (await prepare_generations(core))[2][0])
    await core.client.roll_back()
    assert core.get_snapshot().head.restores == 2


@pytest.mark.parametrize("core_ids", [SINGLE_SITE, CORE_IDS])
@pytest.mark.parametrize("is_archived", [False, True])
def test_rollback_reads_its_target_from_the_archive_or_names_the_loss(core_ids, is_archived):
    @run_on_core(run_simulated_hub, core_ids=core_ids)
    async def run_test(core):
        delete_blob(core, (await prepare_generations(core))[1][0], core.nodes.values(), is_archived)
        for machine_id in MACHINE_IDS:  # A machine's chunk cache can hold another copy.
            core.nodes[machine_id].restart()
        await asyncio.sleep(10)
        if is_archived:
            await core.client.roll_back(1)
            assert core.get_snapshot().head.restores == 1
        else:
            with pytest.raises(CallError, match="the core and the hubs lack generation 1"):
                await core.client.roll_back(1)

    run_test()


@run_on_core()
async def test_other_site_takes_over_folds_and_archives(core):
    delete_blob(core, (await prepare_generations(core))[1][0], is_archived=True)
    core.nodes[leader_id := await core.get_leader_id()].power_off()
    await core.fold_deltas(build_delta(0))
    archive = core.nodes[successor_id := await core.get_leader_id()].archive
    assert successor_id != leader_id
    await wait_until(lambda: any(name.startswith("4.") for name in archive.list_files("manifests")))
