"""A delta is in one retained generation, also after the loss of the core's disks."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.core.policy.state import STATE_FORMAT_VERSION
from cellcascade.core.recovery.archived_ledgers import MARKER_FILE
from cellcascade.core.store.ledger import decode_ledger
from cellcascade.generation.signing import sign_record
from cellcascade.lab.simulation.daemons import KEYRING, run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.link.rpc import CallError
from cellcascade.storage.blob_ref import compute_blob_ref
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    TWO_HUBS,
    commit_unconfirmed,
    copy_disks,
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
from tests.core.support import CORE_IDS, MACHINE_IDS, build_batch, build_delta, build_pair, wait_until
from tests.core.virtual_core import PERIOD_S, run_on_core


def list_folding_generations(core, delta):
    numbers = core.get_snapshot().state.retained
    return [number for number in numbers if delta.id in {entry.id for entry in core.read_receipt(number).entries}]


def list_containing_tips(core, delta):
    snapshot = core.get_snapshot()
    return [
        tip
        for tip in snapshot.state.branch_tips
        if delta.id in decode_ledger(core.read_blob(snapshot.manifests[tip].ledger), tip)
    ]


def list_containing_weights(core, delta):
    """A rollback's lineage has a tip of its own, which repeats the weights of its target."""
    return {core.get_snapshot().manifests[tip].weights_source for tip in list_containing_tips(core, delta)}


def check_single_fold(core, delta):
    assert len(list_containing_tips(core, delta)) == 1 and len(list_folding_generations(core, delta)) <= 1


async def fold_without_hub(core, delta):
    """Commit `delta` in generation 2, of which its hub learns nothing."""
    await asyncio.sleep(5)
    await upload_delta(core, delta)
    core.triggers["commit_started"] = lambda node: disconnect_machines(core, MACHINE_IDS)
    await core.wait_for_commit(2)


async def lose_and_refold(core, delta):
    """Return the generation into which a core with empty disks folds `delta`."""
    restore_disks(core)
    disconnect_machines(core, [])
    await wait_until(lambda: not has_deltas(core), timeout_s=200)
    return await find_generation(core, delta)


@pytest.mark.parametrize("source", ["backup", "old_disks"])
@run_on_core(run_simulated_hub)
async def test_generation_whose_delta_was_folded_again_does_not_return(core, source):
    await fold_without_hub(core, delta := build_delta(0))
    await write_backup(core.client, backup := VirtualDisk())
    disks = copy_disks(core)
    number = await lose_and_refold(core, delta)

    if source == "backup":
        assert await restore_backup(core.client, backup) == [1]
    else:
        restore_disks(core, disks)
        await core.get_leader_id()
        await asyncio.sleep(30)

    assert list_folding_generations(core, delta) == [number]


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_old_disk_loses_its_pending_fold_when_an_excluded_hub_returns_the_final_one(core):
    await fold_without_hub(core, delta := build_delta(0))
    disks = copy_disks(core)
    await upload_delta(core, build_delta(1))
    number = await lose_and_refold(core, delta)
    disconnect_machines(core, MACHINE_IDS)
    restore_disks(core, disks)
    await exclude_hub(core, "hub")
    await asyncio.sleep(3 * PERIOD_S)
    assert core.get_snapshot().released.tower.spec == core.get_snapshot().manifests[1].tower.spec

    disconnect_machines(core, [])
    await asyncio.sleep(60)

    assert list_folding_generations(core, delta) == [number]
    check_single_fold(core, delta)


async def lose_core_and_other_hub(core, remedy="removal"):
    """The hub `other` is removed after its exclusion, or is rebuilt before or after the recovery."""
    destroy_machines(core, OTHER_MACHINE_IDS, is_replaced=remedy == "early rebuild")
    restore_disks(core)
    disconnect_machines(core, [])
    await (core.client.get_current_status() if remedy == "early rebuild" else exclude_hub(core, "other"))
    if remedy == "late rebuild":
        destroy_machines(core, OTHER_MACHINE_IDS)
    elif remedy == "removal":
        core.network.fleet = replace(core.network.fleet, hubs=core.network.fleet.hubs[:1])
        for core_id in CORE_IDS:
            core.nodes[core_id].context.fleet = core.network.fleet


def erase_archives(core):
    for core_id in CORE_IDS:
        core.nodes[core_id].archive = VirtualDisk()


async def accept_loss_of_archives(core):
    set_expiry(core, True)
    await wait_until(lambda: not core.get_snapshot().state.get_read_back(), timeout_s=200)
    set_expiry(core, False)


async def refold_without_other_hub(core, delta, has_archives=False):
    """Lose the core and the hub `other`, and return the generation that then contains `delta`."""
    if not has_archives:
        erase_archives(core)
    await lose_core_and_other_hub(core)
    if not has_archives:
        await accept_loss_of_archives(core)
    await wait_until(lambda: not has_deltas(core), timeout_s=200)
    return await find_generation(core, delta)


async def fold_at_other_hub(core):
    """Return a delta that the hub `hub` still holds, and one of `other`, which alone stores their fold."""
    await core.submit_batch(build_batch(only_copy := build_delta(1), hub_id="other"), machine_id="m3")
    await fold_without_hub(core, delta := build_delta(0))
    await core.wait_for_head(2)
    await asyncio.sleep(10)
    return delta, only_copy


async def check_delta_is_held(core, delta):
    await asyncio.sleep(3 * PERIOD_S)
    assert has_deltas(core) and delta.id not in core.get_snapshot().ledger
    assert "no reachable site has an archive from before" in await get_condition(core, "hubs_unread")


@pytest.mark.parametrize("source", ["backup", "pinned backup", "old disks"])
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_source_with_the_only_copy_of_a_delta_duplicates_no_other(core, source):
    """Only the destroyed hub stored generation 2, so its other delta is folded again."""
    await core.submit_batch(build_batch(build_delta(1), hub_id="other"), machine_id="m3")
    await fold_without_hub(core, delta := build_delta(0))
    await core.wait_for_head(2)
    if source == "pinned backup":
        await core.client.set_pinned(2, True)
    await write_backup(core.client, backup := VirtualDisk())
    disks, omitted = copy_disks(core), {}
    number = await refold_without_other_hub(core, delta)

    if source == "old disks":
        restore_disks(core, disks)
        await asyncio.sleep(60)
    else:
        await restore_backup(core.client, backup, on_omitted=omitted.update)
        assert "keep the backup" in omitted[2]

    check_single_fold(core, delta)
    assert list_folding_generations(core, delta) == [number]
    assert await count_folds(core, delta, build_pair(), number) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the operator has permitted the second fold")
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_restored_rollback_to_a_fold_that_was_repeated_duplicates_no_delta(core):
    await fold_without_hub(core, delta := build_delta(0))
    await core.wait_for_head(2)
    await core.client.roll_back(1)
    await core.client.roll_back(2)
    await write_backup(core.client, backup := VirtualDisk())
    await refold_without_other_hub(core, delta)

    await restore_backup(core.client, backup)

    assert len(list_containing_weights(core, delta)) == 1


@pytest.mark.parametrize(
    "source",
    ["archive", pytest.param("backup", marks=pytest.mark.xfail(strict=True, reason="a fold cannot be split"))],
)
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_only_copy_of_a_delta_of_a_destroyed_hub_returns(core, source):
    await core.submit_batch(build_batch(only_copy := build_delta(1), hub_id="other"), machine_id="m3")
    await fold_without_hub(core, delta := build_delta(0))
    await core.wait_for_head(2)
    await write_backup(core.client, backup := VirtualDisk())

    await refold_without_other_hub(core, delta, has_archives=source == "archive")
    if source == "backup":
        await restore_backup(core.client, backup)

    check_single_fold(core, delta)
    assert list_folding_generations(core, only_copy) == [2]


@pytest.mark.parametrize("has_rollback", [False, True])
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_fold_of_a_removed_hub_waits_for_its_backup_after_the_loss_of_the_archives(core, has_rollback):
    delta, only_copy = await fold_at_other_hub(core)
    if has_rollback:
        await core.client.roll_back(1)
        await core.client.roll_back(2)
    await write_backup(core.client, backup := VirtualDisk())
    erase_archives(core)
    await lose_core_and_other_hub(core)
    await check_delta_is_held(core, delta)

    await restore_backup(core.client, backup)
    await accept_loss_of_archives(core)

    await wait_until(lambda: not has_deltas(core), timeout_s=200)
    assert list_containing_weights(core, delta) == {2}
    assert list_folding_generations(core, delta) == list_folding_generations(core, only_copy) == [2]


@pytest.mark.parametrize("is_archive_lost", [False, True])
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_upgrade_during_a_read_back_waits_only_for_a_lost_archive(core, is_archive_lost):
    delta, only_copy = await fold_at_other_hub(core)
    for site_id in core.network.fleet.site_ids:
        del core.nodes[site_id].archive.files[MARKER_FILE]  # Release 0.5.0 does not write it.
    await lose_core_and_other_hub(core)
    await check_delta_is_held(core, delta)
    for site_id in core.network.fleet.site_ids:
        core.nodes[site_id].process.kill()
    if is_archive_lost:
        erase_archives(core)

    with mock.patch("cellcascade.core.store.archiver.STATE_FORMAT_VERSION", STATE_FORMAT_VERSION + 1):
        for site_id in core.network.fleet.site_ids:
            core.nodes[site_id].restart()
        await asyncio.sleep(60)

    if is_archive_lost:
        await check_delta_is_held(core, delta)
    else:
        await wait_until(lambda: not has_deltas(core), timeout_s=200)
        assert list_folding_generations(core, delta) == list_folding_generations(core, only_copy) == [2]


@pytest.mark.parametrize(
    ("empty_ids", "remedy"),
    [
        (("east",), "removal"),
        (("west",), "removal"),
        (("east", "west"), "removal"),
        (("east", "west"), "early rebuild"),
        (("east", "west"), "late rebuild"),
        ((), "early rebuild"),
    ],
)
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_fold_of_a_lost_hub_is_not_repeated_while_archives_are_unmounted(core, empty_ids, remedy):
    delta, only_copy = await fold_at_other_hub(core)
    for site_id in empty_ids:
        core.nodes[site_id].archive.is_mounted = False

    await lose_core_and_other_hub(core, remedy)
    if len(empty_ids) == 2:
        await check_delta_is_held(core, delta)
        restore_disks(core)  # Only the hubs' release then records the loss.
        await check_delta_is_held(core, delta)
        core.nodes["west"].archive.is_mounted = True

    await wait_until(lambda: not has_deltas(core), timeout_s=200)
    assert list_folding_generations(core, delta) == list_folding_generations(core, only_copy) == [2]


@pytest.mark.parametrize("later_fold_count", [0, 20])
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS, retained_generations=4)
async def test_backup_does_not_return_a_fold_that_was_repeated_after_the_removal_of_its_only_hub(
    core, later_fold_count
):
    await fold_without_hub(core, delta := build_delta(0))
    await core.wait_for_head(2)
    await write_backup(core.client, backup := VirtualDisk())
    await refold_without_other_hub(core, delta)
    for sequence in range(later_fold_count):  # The core then no longer has the receipt of the second fold.
        await core.fold_deltas(build_delta(1 + sequence, sample_row_count=0))
    omitted = {}

    assert await restore_backup(core.client, backup, on_omitted=omitted.update) == [1]

    assert "has since folded deltas of it again" in omitted[2]
    check_single_fold(core, delta)


@pytest.mark.parametrize("command", ["pin", "rollback"])
@run_on_core(run_simulated_hub)
async def test_no_command_keeps_a_fold_that_no_quorum_stores(core, monkeypatch, command):
    await fold_without_hub(core, delta := build_delta(0))
    for machine_id in MACHINE_IDS:  # They receive the release, but cannot download its generation.
        monkeypatch.setattr(core.nodes[machine_id].disk, "append_file", mock.Mock(side_effect=OSError("I/O error")))
    disconnect_machines(core, [])
    await core.client.roll_back(1)
    with pytest.raises(CallError, match="generation 2 is not final"):
        await (core.client.set_pinned(2, True) if command == "pin" else core.client.roll_back(2))
    await write_backup(core.client, backup := VirtualDisk())
    disconnect_machines(core, MACHINE_IDS)
    monkeypatch.undo()
    await lose_and_refold(core, delta)

    await restore_backup(core.client, backup)

    check_single_fold(core, delta)


@pytest.mark.parametrize("is_removed", [False, True])
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_delta_that_an_excluded_hub_may_have_folded_is_held(core, is_removed):
    await fold_without_hub(core, delta := build_delta(0))
    await asyncio.sleep(10)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    restore_disks(core)
    await exclude_hub(core, "other")
    await asyncio.sleep(3 * PERIOD_S)
    assert has_deltas(core) and delta.id not in core.get_snapshot().ledger
    assert "generations of other" in await get_condition(core, "hubs_unread")

    if is_removed:
        for context in (core.nodes[core_id].context for core_id in CORE_IDS):
            context.fleet = replace(context.fleet, hubs=context.fleet.hubs[:1])
    else:
        disconnect_machines(core, [])
    await wait_until(lambda: not has_deltas(core))

    (number,) = list_folding_generations(core, delta)
    assert number == 2 and await get_condition(core, "hubs_unread") is None


@pytest.mark.parametrize("is_recovered", [True, False])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_hubs_need_no_tip_of_an_earlier_release_whose_ledger_is_gone(core, is_recovered):
    """Without a recovery, the state is one in which release 0.3 has made that generation a tip."""
    await asyncio.sleep(5)
    core.triggers["commit_started"] = lambda node: disconnect_machines(core, MACHINE_IDS)
    await core.submit_batch(build_batch(build_delta(0)))
    await core.wait_for_commit(2)
    replica = core.services["east"].replica
    base = await replica.read_snapshot()
    old = replace(base.head, ledger=compute_blob_ref(b"collected"), has_exact_ledger=False)
    base.manifests[2], base.signed_manifests[2] = old, sign_record(old, KEYRING)
    base = base.replace_state(base.state.update_release(pending_folds=()).release_head(1))
    await replica.commit_snapshot(base.retain_branch(2))
    await commit_unconfirmed(core.client.publish_models(build_pair(1), True, True))
    if is_recovered:
        restore_disks(core, copy_disks(core))
    disconnect_machines(core, [])
    await asyncio.sleep(10)

    released = core.get_snapshot().released
    delta = build_delta(1, released.lineage)
    await upload_delta(core, replace(delta, content=replace(delta.content, base_generation=released.number)))

    await wait_until(lambda: not has_deltas(core))
    assert 2 in core.get_snapshot().state.branch_tips


@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_held_deltas_do_not_stop_learning(core):
    for context in (core.nodes[machine_id].context for machine_id in MACHINE_IDS):
        context.fleet = replace(context.fleet, deltas=replace(context.fleet.deltas, max_unfolded_per_tower=1))
    await fold_without_hub(core, held := build_delta(0))
    disconnect_machines(core, OTHER_MACHINE_IDS)
    restore_disks(core)
    await exclude_hub(core, "other")
    await asyncio.sleep(PERIOD_S)

    delta, base = build_delta(1), core.get_snapshot().released.number
    await upload_delta(core, replace(delta, content=replace(delta.content, base_generation=base)))

    assert await find_generation(core, delta) and held.id not in core.get_snapshot().ledger


@run_on_core(core_ids=("east",))
async def test_restored_models_do_not_claim_the_deltas_of_another_generation(core):
    await core.fold_deltas(delta := build_delta(0))
    await core.client.roll_back(1)
    await write_backup(core.client, backup := VirtualDisk())
    restore_disks(core)
    await exclude_hub(core, "hub")

    await restore_backup(core.client, backup)

    snapshot = core.get_snapshot()
    assert delta.id in snapshot.ledger and snapshot.released.ledger == snapshot.manifests[1].ledger


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_backup_keeps_its_generations_although_hubs_lack_the_manifests_since(core):
    for sequence in range(44):
        await core.fold_deltas(build_delta(sequence, sample_row_count=0))
        if sequence == 1:
            await write_backup(core.client, backup := VirtualDisk())
    await asyncio.sleep(10)
    restore_disks(core)
    await asyncio.sleep(30)

    await restore_backup(core.client, backup)
    await asyncio.sleep(30)

    snapshot = core.get_snapshot()
    assert 4 not in snapshot.manifests and {2, 3} <= set(snapshot.state.retained)
