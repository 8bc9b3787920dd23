"""Every core disk is lost or restored."""

import asyncio

import pytest

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.delta.messages import Overlap
from cellcascade.errors import InputError
from cellcascade.generation.epochs import BLOCK_SIZE
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.link.rpc import UnreachableError
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    TOPOLOGIES,
    commit_unconfirmed,
    copy_disks,
    destroy_machines,
    disconnect_machines,
    restore_disks,
    upload_delta,
)
from tests.core.support import CORE_IDS, MACHINE_IDS, build_batch, build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core, run_stub_hub


@TOPOLOGIES
@pytest.mark.parametrize("is_excluded", [False, True])
def test_restored_core_waits_for_the_most_advanced_hub_or_its_exclusion(core_ids, is_excluded):
    @run_on_core(run_simulated_hub, core_ids=core_ids, hub_ids=("hub", "other"))
    async def run_test(core):
        await asyncio.sleep(5)
        disks = copy_disks(core)
        disconnect_machines(core, OTHER_MACHINE_IDS)
        await upload_delta(core, build_delta(0))
        await wait_until(lambda: not core.nodes["m0"].disk.list_files("deltas"))
        lost = core.get_snapshot().head
        disconnect_machines(core, MACHINE_IDS)
        await upload_delta(core, build_delta(1))
        restore_disks(core, disks)

        with pytest.raises(UnreachableError, match="waiting for hub:"):
            await core.client.publish_models(build_pair(1))
        assert "cellcascade exclude" in (await core.client.get_status()).suspension
        if is_excluded:
            await core.client.call_leader(EXCLUDE_HUBS, Exclusion(["hub"]))
            await core.get_leader_id()
        disconnect_machines(core, [])
        await wait_until(lambda: build_delta(1).id in core.get_snapshot().ledger)

        snapshot = core.get_snapshot()
        recovered = snapshot.manifests[snapshot.state.min_generation]
        assert recovered.number > BLOCK_SIZE and build_delta(0).id in snapshot.ledger
        assert (recovered.content_hash == lost.content_hash) != is_excluded
        assert (await core.client.fetch_models(lost.number)).gates == lost.gates
        assert (snapshot.state.get_verdict(lost.number) == "replaced") == is_excluded

    run_test()


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_repeated_restores_and_exclusions_issue_different_numbers(core):
    disks, numbers = copy_disks(core), []
    disconnect_machines(core, MACHINE_IDS)
    for _ in range(2):
        restore_disks(core, disks)
        await core.client.call_leader(EXCLUDE_HUBS, Exclusion(["hub"]))
        await core.get_leader_id()
        await commit_unconfirmed(core.client.publish_models(build_pair(1), True, True))
        numbers.append((await core.get_release()).head)
    assert len(set(numbers)) == 2 and min(numbers) > BLOCK_SIZE


@TOPOLOGIES
def test_empty_core_creates_no_second_generation_1(core_ids):
    @run_on_core(run_simulated_hub, core_ids=core_ids)
    async def run_test(core):
        disconnect_machines(core, MACHINE_IDS)
        restore_disks(core)
        with pytest.raises(UnreachableError, match="waiting for hub:"):
            await core.client.publish_models(build_pair(1))
        await core.client.call_leader(EXCLUDE_HUBS, Exclusion(["hub"]))
        await commit_unconfirmed(core.client.publish_models(build_pair(1)))
        assert (await core.get_release()).head > BLOCK_SIZE

    run_test()


@run_on_core(run_simulated_hub)
async def test_delta_is_folded_again_if_hubs_hold_only_the_manifest_of_its_generation(core):
    await asyncio.sleep(5)
    await upload_delta(core, build_delta(0))
    core.triggers["head_learned"] = lambda node: restore_disks(core)
    await wait_until(lambda: core.list_events("core_state_recovered"))
    assert core.list_events("core_state_recovered")[0]["recovered_head"] == 1
    await wait_until(lambda: build_delta(0).id in core.get_snapshot().ledger)
    assert [entry.id for entry in core.read_receipt(core.get_snapshot().head.number).entries] == [build_delta(0).id]


@run_on_core(run_simulated_hub)
async def test_trial_in_an_old_copy_of_the_disks_ends_with_the_recovery(core):
    await asyncio.sleep(5)
    await core.client.publish_models(build_pair(1))
    assert (state := core.get_snapshot().state).get_verdict(2) == "in_trial" and state.release.released == 1
    disks = copy_disks(core)
    await core.client.roll_back(1)
    await asyncio.sleep(5)
    restore_disks(core, disks)
    await wait_until(lambda: core.list_events("core_state_recovered"))
    await asyncio.sleep(1)
    assert core.get_snapshot().state.get_verdict(2) == "replaced"


@run_on_core(run_simulated_hub)
async def test_core_with_current_checkpoints_and_no_blobs_recovers_from_the_hubs(core):
    await asyncio.sleep(5)
    for node in map(core.nodes.get, CORE_IDS):
        node.restart()
        node.disk.restore_files({"checkpoint": node.disk.files["checkpoint"]})
    await wait_until(lambda: core.list_events("core_state_recovered"))
    assert (await core.client.fetch_models()).tower.spec == build_pair().tower.spec


@run_on_core(run_simulated_hub)
async def test_pending_delta_of_a_rolled_back_lineage_is_folded_into_the_weights_that_hubs_hold(core):
    await core.client.set_paused(True)
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)
    await upload_delta(core, delta := build_delta(0, lineage=2))
    await core.client.roll_back(1)
    await asyncio.sleep(5)
    restore_disks(core)
    await asyncio.sleep(20)
    assert (await core.client.fetch_models(2)).tower.spec == build_pair(1).tower.spec
    await core.client.set_paused(False)
    await wait_until(lambda: core.list_events("fold_finalized"))
    assert (await core.client.look_up_delta(delta.id)).state == "folded"


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_second_recovery_from_old_disks_does_not_return_a_void_fold(core):
    await asyncio.sleep(5)
    await upload_delta(core, delta := build_delta(0))
    core.triggers["commit_started"] = lambda node: disconnect_machines(core, MACHINE_IDS)
    await core.wait_for_commit(2)
    for disks in (None, copy_disks(core)):
        restore_disks(core, disks)
        disconnect_machines(core, [])
        await asyncio.sleep(60)
    first, second = (event["recovered_head"] for event in core.list_events("core_state_recovered"))
    assert first == 1 and second > BLOCK_SIZE
    snapshot = core.get_snapshot()
    assert delta.id in snapshot.ledger and 2 not in snapshot.state.retained
    assert snapshot.state.release.branch_tips == (snapshot.released.number,)


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_weights_whose_ledger_no_hub_holds_are_not_recovered(core):
    await asyncio.sleep(5)
    await core.fold_deltas(build_delta(0))
    await asyncio.sleep(5)
    for machine_id in MACHINE_IDS:
        del core.nodes[machine_id].disk.files[f"blobs/{core.get_snapshot().head.ledger.sha256}"]
    restore_disks(core)
    await wait_until(lambda: core.list_events("core_state_recovered"))
    assert core.list_events("core_state_recovered")[0]["recovered_head"] == 1


@run_on_core(run_simulated_hub, hub_ids=("hub", "other"))
async def test_hub_that_reaches_only_the_follower_site_has_its_deltas_folded(core):
    await asyncio.sleep(5)
    disconnect_machines(core, MACHINE_IDS, [leader_id := await core.get_leader_id()])
    await upload_delta(core, build_delta(0))
    await core.wait_for_head(2)
    assert core.list_folded_sequences() == [0] and await core.get_leader_id() == leader_id


@TOPOLOGIES
@pytest.mark.parametrize("run_hub", [run_stub_hub, run_simulated_hub])
def test_generations_of_a_backup_can_be_released_after_its_restore(core_ids, run_hub):
    @run_on_core(run_hub, core_ids=core_ids, retained_generations=3)
    async def run_test(core):
        await core.fold_deltas(build_delta(0))
        await core.client.publish_models(build_pair(1), True, True)
        assert (await write_backup(core.client, disk := VirtualDisk())).generations == [1, 2, 3]
        for _ in range(3):
            await core.client.publish_models(build_pair(2), True, True)
        await asyncio.sleep(5)
        restore_disks(core)
        if run_hub is run_stub_hub:  # The hub is lost too.
            destroy_machines(core, MACHINE_IDS)

        assert await restore_backup(core.client, disk) == await restore_backup(core.client, disk) == [1, 2, 3]
        expected = build_pair(1 if run_hub is run_stub_hub else 2)
        assert (await core.client.fetch_models()).tower.spec == expected.tower.spec
        assert await core.submit_batch(build_batch(build_delta(0))) == Overlap(folded=[build_delta(0).id])
        for number in (2, 1):
            assert await core.client.roll_back(number) > BLOCK_SIZE
        assert (await core.client.fetch_models()).tower.spec == build_pair().tower.spec

    run_test()


@run_on_core(core_ids=("east",))
async def test_damaged_backup_is_named_and_left_unchanged(core):
    await write_backup(core.client, disk := VirtualDisk())
    disk.corrupt_file(name := f"blobs/{build_pair().hub.spec.tensors[0].blob.sha256}", core.network.loop.random)
    restore_disks(core)
    with pytest.raises(InputError, match=f"{name} is missing or corrupt"):
        await restore_backup(core.client, disk)
    assert name in disk.files


@run_on_core()
async def test_restore_finishes_while_commits_outpace_its_transfer(core):
    await write_backup(core.client, disk := VirtualDisk())
    restore_disks(core)
    await core.client.publish_models(build_pair(2))
    for core_id in CORE_IDS:
        core.nodes[core_id].chunk_bytes = 8

    restore = asyncio.create_task(restore_backup(core.client, disk))
    while not restore.done():
        await core.client.set_paused(False)
        await asyncio.sleep(4)
    assert restore.result() == [1]
