"""A recovery keeps a pending fold if nothing has replaced it, and never beside the fold that has."""

import asyncio

import pytest
from msgspec.structs import replace

from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.support import (
    commit_unconfirmed,
    copy_disks,
    destroy_machines,
    disconnect_machines,
    exclude_hub,
    find_generation,
    get_condition,
    has_deltas,
    restore_disks,
    upload_delta,
)
from tests.core.support import MACHINE_IDS, build_batch, build_delta, build_pair, wait_until
from tests.core.virtual_core import PERIOD_S, run_on_core

THREE_HUBS = ("hub", "other", "third")
THIRD_MACHINE_IDS = ("m6", "m7", "m8")
OTHER_MACHINE_IDS = tuple(f"m{index}" for index in range(6))


def build_late_delta(core):
    """Return a delta of tower t1, which the third hub now serves."""
    fleet = core.network.fleet
    core.network.fleet = replace(fleet, towers=(*fleet.towers[:1], replace(fleet.towers[0], id="t1", hub="third")))
    for node in core.nodes.values():
        node.context.set_fleet(core.network.fleet)
    return replace(delta := build_delta(1), id=replace(delta.id, tower_id="t1"))


def list_folds(core, delta):
    numbers = core.get_snapshot().state.retained
    return [number for number in numbers if delta.id in {entry.id for entry in core.read_receipt(number).entries}]


@pytest.mark.parametrize("is_refolded", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=("hub", "other", "third"))
async def test_fold_that_only_the_remaining_hub_stores_is_read_back_unless_excluded_hubs_have_its_refold(
    core, is_refolded
):
    await asyncio.sleep(5)
    await upload_delta(core, delta := build_delta(0))
    core.triggers["commit_started"] = lambda node: disconnect_machines(core, OTHER_MACHINE_IDS)
    await core.wait_for_commit(2)
    await asyncio.sleep(10)
    expected_number = 2
    if is_refolded:
        disconnect_machines(core, THIRD_MACHINE_IDS)
        restore_disks(core)
        await asyncio.sleep(10)
        base = core.get_snapshot().released.number
        await upload_delta(core, replace(other := build_delta(1), content=replace(other.content, base_generation=base)))
        await wait_until(lambda: not has_deltas(core), timeout_s=200)
        expected_number = await find_generation(core, delta)

    disconnect_machines(core, OTHER_MACHINE_IDS)
    restore_disks(core)
    await core.client.call_leader(EXCLUDE_HUBS, Exclusion(["hub", "other"]))
    await asyncio.sleep(2 * PERIOD_S)
    assert "generations of hub, other;" in await get_condition(core, "hubs_unread")
    disconnect_machines(core, [])

    await wait_until(lambda: not core.get_snapshot().state.get_read_back())
    await asyncio.sleep(2 * PERIOD_S)
    assert list_folds(core, delta) == [expected_number] and not has_deltas(core)


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_running_core_keeps_its_pending_fold_when_its_only_hub_is_destroyed(core):
    await asyncio.sleep(5)
    await upload_delta(core, delta := build_delta(0))
    core.triggers["commit_started"] = lambda node: destroy_machines(core, MACHINE_IDS, is_replaced=False)
    await core.wait_for_commit(2)

    await asyncio.sleep(10)
    await exclude_hub(core, "hub")
    await wait_until(lambda: core.list_events("core_state_recovered"))
    assert 2 not in core.get_snapshot().state.branch_tips
    destroy_machines(core, MACHINE_IDS)

    assert await find_generation(core, delta) == 2
    assert 2 in core.get_snapshot().state.branch_tips


@run_on_core(core_ids=("east",), retained_generations=2)
async def test_deltas_of_a_void_fold_keep_the_base_of_their_replaced_lineage(core):
    await core.client.publish_models(build_pair(1), skip_validation=True, skip_canary=True)
    await core.client.roll_back(1)
    await core.submit_batch(batch := build_batch(delta := build_delta(0, lineage=2)))
    core.triggers["commit_started"] = lambda node: disconnect_machines(core, MACHINE_IDS)
    await core.wait_for_commit(5)
    await commit_unconfirmed(core.client.roll_back(3))
    assert core.get_snapshot().state.release.pending_folds == (4,)

    restore_disks(core, copy_disks(core))
    await asyncio.sleep(5)
    await exclude_hub(core, "hub")

    assert not list_folds(core, delta)
    disconnect_machines(core, ())
    await core.submit_batch(batch)
    await wait_until(lambda: list_folds(core, delta), interval_s=1)


@run_on_core(
    run_simulated_hub,
    core_ids=("east",),
    hub_ids=("hub", "other", "third"),
    retained_generations=2,
    retained_branches=1,
)
async def test_void_fold_does_not_return_as_the_base_of_a_late_delta(core):
    await core.client.set_paused(True)
    await upload_delta(core, delta := build_delta(0))
    await upload_delta(core, late_delta := build_late_delta(core), "m6")
    await asyncio.sleep(2 * PERIOD_S)
    core.triggers["commit_started"] = lambda node: disconnect_machines(core, OTHER_MACHINE_IDS)
    await core.client.set_paused(False)
    await core.wait_for_commit(2)
    await asyncio.sleep(10)
    assert list_folds(core, delta) == list_folds(core, late_delta) == [2]
    disconnect_machines(core, THIRD_MACHINE_IDS)
    restore_disks(core, copy_disks(core))
    await wait_until(lambda: not has_deltas(core), timeout_s=200)
    for seed in range(1, 5):
        await core.client.publish_models(build_pair(seed), True, True)
        await asyncio.sleep(10)
    assert (await core.client.look_up_delta(delta.id)).state == "archived"

    disconnect_machines(core, [])

    await wait_until(lambda: late_delta.id in core.get_snapshot().ledger, timeout_s=200)
    assert 2 not in [event["generation"] for event in core.list_events("generation_adopted")]
