"""The weight and the parent of a delta that a hub holds across a recovery of the core."""

import asyncio

import pytest

from cellcascade.delta.merge import compute_weight
from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.support import copy_disks, find_generation, restore_disks, upload_delta
from tests.core.recovery.test_duplicates import check_single_fold
from tests.core.support import MACHINE_IDS, build_delta, build_pair
from tests.core.virtual_core import run_on_core


@pytest.mark.parametrize("is_hub_restarted", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_jump_of_a_recovery_counts_as_one_generation_after_a_later_jump(core, is_hub_restarted):
    await asyncio.sleep(5)
    await core.client.set_paused(True)
    await upload_delta(core, delta := build_delta(0))
    restore_disks(core)
    await asyncio.sleep(60)
    for machine_id in MACHINE_IDS * is_hub_restarted:
        core.nodes[machine_id].power_off()
        core.nodes[machine_id].restart()
    restore_disks(core, copy_disks(core))
    await asyncio.sleep(60)
    assert core.list_events("core_state_recovered") and core.list_events("jump_confirmed")
    await core.client.set_paused(False)

    (entry,) = core.read_receipt(await find_generation(core, delta)).entries
    assert entry.weight == compute_weight(delta.content.row_count, 1, core.network.fleet.learning)


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_late_delta_is_not_folded_into_a_returned_generation_without_a_verdict(core):
    await core.client.set_pinned(1, True)
    await core.fold_deltas(first := build_delta(0))
    await asyncio.sleep(5)
    await core.client.set_paused(True)
    await upload_delta(core, late := build_delta(1))
    for seed in (1, 2):  # The recovery reads only the pinned generation of lineage 1. Hubs offer generation 2 later.
        await core.client.publish_models(build_pair(seed), True, True)
    restore_disks(core)
    await core.get_leader_id()
    await core.client.set_paused(False)

    number = await find_generation(core, late)

    assert core.get_snapshot().state.get_verdict(2) == "replaced"
    assert core.get_snapshot().manifests[number].tower.patch_base == core.get_snapshot().manifests[1].tower.spec
    check_single_fold(core, first)
    check_single_fold(core, late)
