"""Nothing uses a fold before a write quorum stores it, and a recovery keeps exactly the folds that may be final."""

import asyncio

import pytest

from cellcascade.admin.backup import list_missing_content, restore_backup, write_backup
from cellcascade.core.release.rollback import commit_rollback
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.link.rpc import RejectedError, UnreachableError
from tests.core.recovery.support import (
    commit_unconfirmed,
    copy_disks,
    count_folds,
    destroy_machines,
    disconnect_machines,
    find_generation,
    get_condition,
    has_deltas,
    restore_disks,
    upload_delta,
)
from tests.core.support import build_delta, build_pair, wait_until
from tests.core.virtual_core import PERIOD_S, run_on_core

HUB_IDS = ("hub", "other", "third")
FIRST, SECOND, THIRD = ([f"m{3 * hub_index + index}" for index in range(3)] for hub_index in range(3))


async def commit_fold(core, absent_ids):
    """Commit generation 2 with a delta of the first hub, while `absent_ids` are cut off. Return the delta."""
    await asyncio.sleep(5)
    await upload_delta(core, delta := build_delta(0))
    core.triggers["commit_started"] = lambda node: disconnect_machines(core, absent_ids)
    await core.wait_for_commit(2)
    await asyncio.sleep(PERIOD_S)
    return delta


def list_folds(core, delta):
    snapshot = core.get_snapshot()
    folds = [number for number in snapshot.state.retained if snapshot.manifests[number].kind == "learned"]
    return [number for number in folds if delta.id in {entry.id for entry in core.read_receipt(number).entries}]


@run_on_core(run_simulated_hub, hub_ids=HUB_IDS)
async def test_fold_that_one_of_three_hubs_stores_is_not_used(core):
    delta = await commit_fold(core, SECOND + THIRD)
    await asyncio.sleep(3 * PERIOD_S)

    release = await core.get_release()
    assert (release.head, release.released, release.pending_folds, release.branch_tips) == (2, 1, (2,), (1,))
    assert "generations [2]" in await get_condition(core, "fold_not_final")
    assert has_deltas(core) and (await core.client.look_up_delta(delta.id)).state == "queued"
    index = await write_backup(core.client, VirtualDisk())
    assert index.generations == [1] and not list_missing_content(index)
    with pytest.raises(UnreachableError, match="generation 2 is not final"):
        await core.client.set_pinned(2, True)

    disconnect_machines(core, THIRD)

    await wait_until(lambda: not has_deltas(core))
    assert (await core.get_release()).released == await find_generation(core, delta) == 2
    assert await get_condition(core, "fold_not_final") is None


@run_on_core(run_simulated_hub, hub_ids=HUB_IDS)
async def test_rollback_reaches_the_connected_hub_without_a_quorum_and_while_a_fold_is_pending(core):
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)
    await upload_delta(core, delta := build_delta(0, lineage=2))
    core.triggers["commit_started"] = lambda node: disconnect_machines(core, SECOND + THIRD)
    await core.wait_for_commit(3)

    command = asyncio.create_task(commit_unconfirmed(core.client.roll_back()))

    await wait_until(lambda: core.nodes["m0"].context.metrics["generation"] == 4, timeout_s=1)
    await command
    with pytest.raises(UnreachableError, match="generation 3 is not final"):
        await core.client.roll_back(3)
    disconnect_machines(core, [])
    assert await find_generation(core, delta) == 3
    state = core.get_snapshot().state
    assert (state.release.released, state.get_verdict(3), state.release.branch_tips) == (4, "withheld", (1, 3, 4))


@run_on_core(run_simulated_hub)
async def test_pause_before_a_fold_is_final_withholds_it(core):
    delta = await commit_fold(core, FIRST)
    await commit_unconfirmed(core.client.set_paused(True))

    disconnect_machines(core, [])

    await find_generation(core, delta)
    await asyncio.sleep(PERIOD_S)
    assert await count_folds(core, delta, build_pair()) == 0
    await core.client.set_paused(False)
    await core.fold_deltas(build_delta(1))
    await wait_until(lambda: core.get_snapshot().released.kind == "learned")
    assert len(core.get_snapshot().state.release.branch_tips) == 1  # The next round builds on it.


@pytest.mark.parametrize("source", ["hub", "backup", "old disks"])
@run_on_core(run_simulated_hub, hub_ids=HUB_IDS)
async def test_void_fold_does_not_return_after_its_delta_is_folded_again(core, source):
    """Only the third hub has generation 2, and the recovery does not hear it."""
    delta = await commit_fold(core, FIRST + SECOND)
    disks, _ = copy_disks(core), await write_backup(core.client, backup := VirtualDisk())
    disconnect_machines(core, THIRD)
    restore_disks(core)
    await wait_until(lambda: not has_deltas(core), timeout_s=200)

    disconnect_machines(core, SECOND)
    if source == "backup":
        await restore_backup(core.client, backup)
    elif source == "old disks":
        restore_disks(core, disks)
    await asyncio.sleep(3 * PERIOD_S)

    assert len(folds := list_folds(core, delta)) == 1 and folds != [2]
    assert len(core.get_snapshot().state.release.branch_tips) == 1
    assert await count_folds(core, delta, build_pair()) == 1


@pytest.mark.parametrize("has_old_disks", [False, True])
@run_on_core(run_simulated_hub, hub_ids=HUB_IDS)
async def test_rollback_restores_no_void_fold_from_the_archive(core, has_old_disks):
    delta = await commit_fold(core, FIRST + SECOND)
    disconnect_machines(core, [] if has_old_disks else THIRD)
    restore_disks(core, copy_disks(core) if has_old_disks else None)
    await wait_until(lambda: not has_deltas(core), timeout_s=200)
    (final_number,) = list_folds(core, delta)
    archive = core.nodes[await core.get_leader_id()].archive

    if final_number != 2:
        with pytest.raises(RejectedError, match="it has 0 manifests with that number"):
            await core.client.roll_back(2)

    assert final_number == 2 if has_old_disks else final_number > 2
    assert any(name.startswith("2.") for name in archive.list_files("pending-manifests"))
    assert any(name.startswith(f"{final_number}.") for name in archive.list_files("manifests"))


@pytest.mark.parametrize("event", ["fold_finalized", "deltas deleted"])
@run_on_core(run_simulated_hub, hub_ids=HUB_IDS)
async def test_final_fold_survives_the_core_and_the_hub_of_its_delta(core, event):
    """The third hub never has generation 2. At `fold_finalized`, no hub knows that it is final."""

    def destroy_sites(node=None):
        destroy_machines(core, FIRST, is_replaced=False)
        disconnect_machines(core, [])
        restore_disks(core)

    if event == "fold_finalized":
        core.triggers[event] = destroy_sites
    delta = await commit_fold(core, THIRD)
    if event != "fold_finalized":
        await wait_until(lambda: not has_deltas(core))
        destroy_sites()

    await wait_until(lambda: core.list_events("read_back_finished"))
    assert await find_generation(core, delta) == 2 and list_folds(core, delta) == [2]
    assert await count_folds(core, delta, build_pair(), 2) == 1


@run_on_core(run_simulated_hub, hub_ids=HUB_IDS)
async def test_other_hub_returns_the_base_of_a_replaced_lineage_without_folds(core):
    """The first hub has the delta without its base, as after a tower has offered it to a replacement."""
    await core.client.set_paused(True)
    await core.client.publish_models(pair := build_pair(1), True, True)
    await asyncio.sleep(5)
    await upload_delta(core, delta := build_delta(0, lineage=2))
    await core.client.roll_back(1)
    for _ in range(6):  # The hubs unload generation 2.
        await asyncio.sleep(5)
        replica = core.services[await core.get_leader_id()].replica
        await commit_rollback(replica, await replica.read_snapshot(), 3, "test")
    await asyncio.sleep(PERIOD_S)
    for node in map(core.nodes.get, FIRST):
        node.process.kill()
        node.disk.delete_file(f"blobs/{pair.hub.spec.tensors[0].blob.sha256}")
        node.restart()
    restore_disks(core)

    await core.client.set_paused(False)

    assert await count_folds(core, delta, pair, await find_generation(core, delta)) == 1
