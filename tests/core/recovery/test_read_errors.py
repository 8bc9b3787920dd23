"""A recovering core does not take a file that it cannot read for a lost one."""

import asyncio

import pytest

from cellcascade.generation.model_store import list_model_blobs
from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.support import copy_disks, count_folds, restore_disks
from tests.core.support import MACHINE_IDS, build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core


async def recover_with_unreadable_pin(core, part="ledger"):
    """Start a recovery while a blob of the pinned generation 2, which hubs lack, is unreadable. Return its name."""
    await core.fold_deltas(build_delta(0))
    await core.client.set_pinned(2, True)
    for sequence in range(1, 12):
        await core.fold_deltas(build_delta(sequence, sample_row_count=0))
    await asyncio.sleep(30)
    manifest, blobs = core.get_snapshot().manifests[2], core.services["east"].replica.blobs.local
    ref = manifest.ledger if part == "ledger" else list_model_blobs(blobs, manifest.tower.spec)[1]
    name = f"blobs/{ref.sha256}"
    assert not any(name in core.nodes[machine_id].disk.files for machine_id in MACHINE_IDS)
    disks = copy_disks(core)
    await core.client.set_paused(True)
    restore_disks(core, disks)
    core.nodes["east"].disk.unreadable_names.add(name)
    await asyncio.sleep(60)
    return name


@pytest.mark.parametrize("part", ["ledger", "tensor"])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_pinned_generation_survives_a_read_error_during_a_recovery(core, part):
    await recover_with_unreadable_pin(core, part)

    core.nodes["east"].disk.unreadable_names.clear()
    await asyncio.sleep(60)

    assert core.list_events("core_state_recovered") and 2 in core.get_snapshot().state.retained
    assert await count_folds(core, build_delta(0), build_pair(), await core.client.roll_back(2)) == 1


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_recovery_names_an_unreadable_file_and_continues_once_it_is_deleted(core):
    name, node = await recover_with_unreadable_pin(core), core.nodes["east"]
    assert not core.list_events("core_state_recovered")
    await wait_until(lambda: name in node.context.conditions["awaiting_hubs"])

    node.disk.delete_file(name)
    await asyncio.sleep(60)

    assert core.list_events("core_state_recovered") and "[2] are lost" in node.context.conditions["commands_lost"]
