"""A delta is in one retained generation, also after the loss of the core's disks."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.core.store.ledger import decode_ledger
from cellcascade.generation.signing import sign_record
from cellcascade.lab.simulation.daemons import KEYRING, run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.storage.blob_ref import compute_blob_ref
from tests.core.recovery.test_core_loss import (
    OTHER_MACHINE_IDS,
    copy_disks,
    disconnect_machines,
    restore_disks,
    upload_delta,
)
from tests.core.recovery.test_delta_survival import TWO_HUBS, exclude_hub, find_generation, get_condition, has_deltas
from tests.core.support import CORE_IDS, MACHINE_IDS, build_batch, build_delta, build_pair, wait_until
from tests.core.virtual_core import PERIOD_S, run_on_core


def list_folding_generations(core, delta):
    numbers = core.get_snapshot().state.retained
    return [number for number in numbers if delta.id in {entry.id for entry in core.read_receipt(number).entries}]


class DuplicateError(AssertionError):
    """Distinguishes an expected failure from a failure of the test's preparation."""


def check_single_fold(core, delta):
    snapshot = core.get_snapshot()
    tips = [
        tip
        for tip in snapshot.state.branch_tips
        if delta.id in decode_ledger(core.read_blob(snapshot.manifests[tip].ledger), tip)
    ]
    assert tips
    if len(tips) > 1 or len(list_folding_generations(core, delta)) > 1:
        raise DuplicateError(f"{delta.id} is in the tips {tips} and the folds {list_folding_generations(core, delta)}")


async def fold_without_hub(core, delta):
    """Fold `delta` into generation 2, of which its hub learns nothing."""
    await asyncio.sleep(5)
    await upload_delta(core, delta)
    core.triggers["commit_started"] = lambda node: disconnect_machines(core, MACHINE_IDS)
    await core.wait_for_head(2)


@pytest.mark.parametrize("source", ["backup", "old_disks"])
@run_on_core(run_simulated_hub)
async def test_generation_whose_delta_was_folded_again_does_not_return(core, source):
    await fold_without_hub(core, delta := build_delta(0))
    await write_backup(core.client, backup := VirtualDisk())
    disks, omitted = copy_disks(core), {}
    restore_disks(core)
    disconnect_machines(core, [])
    await wait_until(lambda: not has_deltas(core), timeout_s=200)
    number = await find_generation(core, delta)

    if source == "backup":
        assert await restore_backup(core.client, backup, on_omitted=omitted.update) == [1]
        assert f"folded again, and generation {number} contains them" in omitted[2]
    else:
        restore_disks(core, disks)
        await core.get_leader_id()

    assert list_folding_generations(core, delta) == [number]


async def refold_and_restore_old_disk(core, delta):
    """Lose generation 2, and return the number of the larger second fold that only the excluded hub then held."""
    disks = copy_disks(core)
    await upload_delta(core, build_delta(1))
    restore_disks(core)
    disconnect_machines(core, [])
    await wait_until(lambda: not has_deltas(core), timeout_s=200)
    number = await find_generation(core, delta)
    disconnect_machines(core, MACHINE_IDS)
    restore_disks(core, disks)
    await exclude_hub(core, "hub")
    assert list_folding_generations(core, delta) == [2]
    disconnect_machines(core, [])
    await asyncio.sleep(30)
    return number


@pytest.mark.parametrize("has_only_copy", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",), tower_count=25)
async def test_old_disk_loses_its_fold_when_an_excluded_hub_returns_a_larger_one(core, has_only_copy):
    """With 25 towers, generation 2 is a canary, and is not released."""
    if has_only_copy:
        await core.submit_batch(build_batch(build_delta(5)))
    await fold_without_hub(core, delta := build_delta(0))

    number = await refold_and_restore_old_disk(core, delta)

    assert list_folding_generations(core, delta) == [2] * has_only_copy + [number]


async def restore_only_copy(core):
    """Restore a generation with two deltas, and return them: one of a removed hub, and one that was folded again."""
    await core.submit_batch(build_batch(only_copy := build_delta(1), hub_id="other"), machine_id="m3")
    await fold_without_hub(core, delta := build_delta(0))
    assert len(core.read_receipt(2).entries) == 2
    await write_backup(core.client, backup := VirtualDisk())
    core.network.fleet = replace(core.network.fleet, hubs=core.network.fleet.hubs[:1])
    for core_id in CORE_IDS:
        core.nodes[core_id].context.fleet = core.network.fleet
    for machine_id in OTHER_MACHINE_IDS:
        core.nodes[machine_id].process.kill()
    restore_disks(core)
    disconnect_machines(core, [])
    await wait_until(lambda: not has_deltas(core), timeout_s=200)
    assert await find_generation(core, delta) > 2

    await restore_backup(core.client, backup)
    return only_copy, delta


@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_backup_with_the_only_copy_of_a_delta_is_restored_whole(core):
    only_copy, _ = await restore_only_copy(core)
    assert list_folding_generations(core, only_copy) == [2]


@pytest.mark.xfail(strict=True, raises=DuplicateError, reason="one delta cannot be subtracted from a fold")
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_backup_with_the_only_copy_of_a_delta_duplicates_no_other(core):
    _, delta = await restore_only_copy(core)
    check_single_fold(core, delta)


@pytest.mark.xfail(strict=True, raises=DuplicateError, reason="the core cannot know that a backup has such a command")
@pytest.mark.parametrize("command", ["pin", "rollback"])
@run_on_core(run_simulated_hub)
async def test_command_that_only_a_backup_holds_duplicates_no_delta(core, command):
    await fold_without_hub(core, delta := build_delta(0))
    core.client.requires_hub = False
    await asyncio.sleep(5)
    await core.client.roll_back(1)
    await (core.client.set_pinned(2, True) if command == "pin" else core.client.roll_back(2))
    await write_backup(core.client, backup := VirtualDisk())
    restore_disks(core)
    disconnect_machines(core, [])
    await wait_until(lambda: not has_deltas(core), timeout_s=200)

    await restore_backup(core.client, backup)

    check_single_fold(core, delta)


@pytest.mark.parametrize("is_restored", [True, False])
@run_on_core(run_simulated_hub)
async def test_delta_that_a_lost_pinned_generation_may_contain_is_held(core, monkeypatch, is_restored):
    await fold_without_hub(core, delta := build_delta(0))
    for machine_id in MACHINE_IDS:  # They receive the release, but cannot download its generation.
        monkeypatch.setattr(core.nodes[machine_id].disk, "append_file", mock.Mock(side_effect=OSError("I/O error")))
    disconnect_machines(core, [])
    await core.client.set_pinned(2, True)
    await write_backup(core.client, backup := VirtualDisk())
    restore_disks(core)
    monkeypatch.undo()
    await asyncio.sleep(3 * PERIOD_S)
    assert has_deltas(core) and delta.id not in core.get_snapshot().ledger
    assert "lost the pinned generations [2]" in await get_condition(core, "hubs_unread")

    await (restore_backup(core.client, backup) if is_restored else core.client.set_pinned(2, False))
    await wait_until(lambda: not has_deltas(core))

    (number,) = list_folding_generations(core, delta)
    assert (number == 2) == is_restored and await get_condition(core, "hubs_unread") is None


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
    assert (number == 2) != is_removed and await get_condition(core, "hubs_unread") is None


@pytest.mark.parametrize("is_recovered", [True, False])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_hubs_need_no_tip_of_an_earlier_release_whose_ledger_is_gone(core, is_recovered):
    """Without a recovery, the state is one in which release 0.3 has made that generation a tip."""
    await asyncio.sleep(5)
    core.triggers["commit_started"] = lambda node: disconnect_machines(core, MACHINE_IDS)
    await core.fold_deltas(build_delta(0))
    replica = core.services["east"].replica
    base = await replica.read_snapshot()
    old = replace(base.head, ledger=compute_blob_ref(b"collected"), has_exact_ledger=False)
    base.manifests[2], base.signed_manifests[2] = old, sign_record(old, KEYRING)
    await replica.commit_snapshot(base)
    await core.client.publish_models(build_pair(1), True, True)
    if is_recovered:
        restore_disks(core, copy_disks(core))
        disconnect_machines(core, MACHINE_IDS[2:])
        await core.get_leader_id()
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
async def test_duplicate_fold_is_dropped_although_its_parent_has_the_only_copy_of_a_delta(core):
    await core.fold_deltas(only_copy := build_delta(0))
    await core.fold_deltas(build_delta(1))
    await core.client.publish_models(build_pair(1), True, True)
    await core.client.publish_models(build_pair(2), True, True)
    await write_backup(core.client, backup := VirtualDisk())
    restore_disks(core)
    await exclude_hub(core, "hub")
    lineage = await core.client.publish_models(build_pair(3), True, True)
    await core.fold_deltas(repeated := build_delta(1, lineage))

    await restore_backup(core.client, backup)
    await asyncio.sleep(10)

    check_single_fold(core, repeated)
    check_single_fold(core, only_copy)
    assert list_folding_generations(core, only_copy) == [2]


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


@pytest.mark.xfail(
    strict=True, raises=DuplicateError, reason="the towers serve one fold, and the other has more deltas"
)
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_released_fold_of_an_old_disk_is_not_duplicated_by_an_excluded_hub(core):
    await fold_without_hub(core, delta := build_delta(0))
    await refold_and_restore_old_disk(core, delta)
    check_single_fold(core, delta)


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


@pytest.mark.parametrize("command", ["rollback", "publish"])
@run_on_core(core_ids=("east",))
async def test_ledger_that_descends_from_an_inexact_one_proves_no_second_fold(core, command):
    replica = core.services["east"].replica
    base = await replica.read_snapshot()
    old = replace(base.head, has_exact_ledger=False)
    base.manifests[1], base.signed_manifests[1] = old, sign_record(old, KEYRING)
    await replica.commit_snapshot(base)
    pair = await core.client.fetch_models()
    await core.fold_deltas(delta := build_delta(0))
    lineage = await (
        core.client.roll_back(1) if command == "rollback" else core.client.publish_models(pair, True, True)
    )
    await core.fold_deltas(build_delta(1, lineage))
    await core.client.publish_models(build_pair(1), True, True)
    base = await replica.read_snapshot()
    tip = base.manifests[lineage + 1]
    assert delta.id in await replica.read_ledger(base, tip)
    recovered = replace(base.state, min_generation=100)
    lost = replace(recovered, retained=(tip.number,)).update_release(branch_tips=(tip.number,))

    assert await drop_duplicate_branch(replica, base.replace_state(recovered)) is None
    assert not await find_duplicate_generations(replica, base.replace_state(lost), [2])
