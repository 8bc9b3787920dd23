"""The suspicion of an import outlasts the core's disks."""

import asyncio

import pytest

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from tests.core.recovery.support import copy_disks
from tests.core.recovery.test_command_survival import RecoveryFleet, lose_state
from tests.core.release.test_suspect_imports import (
    fold_samples,
    get_suspicion,
    list_verdicts,
    select_contradicting_rows,
)
from tests.core.release.test_trials import scale_hub_logits, wait_for_verdict
from tests.core.support import build_delta, build_pair
from tests.core.virtual_core import run_on_core


@pytest.mark.parametrize("is_state_lost", [False, True])
@run_on_core(run_simulated_hub)
async def test_suspect_import_is_not_called_healthy(core, is_state_lost):
    RecoveryFleet(core)
    await wait_for_verdict(core, 1)
    await wait_for_verdict(core, await core.client.publish_models(scale_hub_logits(-1), skip_validation=True))
    await fold_samples(core, build_delta(0, 2, 500, "t0"))

    if is_state_lost:
        await lose_state(core)
    await asyncio.sleep(10)

    assert core.get_snapshot().released.lineage == 2
    assert (await list_verdicts(core))[-1] != "healthy"


async def publish_unvalidated(core, pair):
    RecoveryFleet(core)
    await wait_for_verdict(core, 1)
    await wait_for_verdict(core, await core.client.publish_models(pair, skip_validation=True))


async def save_state(core, medium):
    """Return a function that loses the state and returns the saved one, from old disks or from a backup."""
    disks, backup = copy_disks(core), VirtualDisk()
    if medium == "backup":
        await write_backup(core.client, backup)

    async def restore_state():
        await lose_state(core, disks if medium == "old_disk" else None)
        if medium == "backup":
            await restore_backup(core.client, backup)
        await asyncio.sleep(10)

    return restore_state


async def list_healthy_generations(core):
    return {record.generation for record in (await core.client.get_status()).history if record.verdict == "healthy"}


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("has_suspicion", [False, True])
@pytest.mark.parametrize("medium", ["old_disk", "backup"])
@run_on_core(run_simulated_hub)
async def test_returned_suspect_generations_are_no_rollback_target(core, medium, has_suspicion, is_replaced):
    await publish_unvalidated(core, scale_hub_logits(-1))
    await fold_samples(core, build_delta(0, 2, 500 * has_suspicion, "t0"))
    restore_state = await save_state(core, medium)
    await fold_samples(core, build_delta(1, 2, 500, "t0"))
    if is_replaced:
        await wait_for_verdict(core, await core.client.publish_models(build_pair(2), skip_validation=True))

    await restore_state()

    assert {2, 3} <= set(core.get_snapshot().state.retained)
    assert not {2, 3, 4} & await list_healthy_generations(core)
    assert bool(await get_suspicion(core)) != is_replaced
    await core.client.roll_back()
    assert core.get_snapshot().released.restores == 1


@pytest.mark.parametrize("medium", ["old_disk", "backup"])
@run_on_core(run_simulated_hub)
async def test_refuted_suspicion_does_not_return(core, medium):
    await publish_unvalidated(core, pair := build_pair(1))
    await fold_samples(core, build_delta(0, 2, tower_id="t0", rows=select_contradicting_rows(pair)))
    assert await get_suspicion(core)
    restore_state = await save_state(core, medium)
    await fold_samples(core, *(build_delta(index, 2, 200, f"t{index}") for index in (1, 2)))

    await restore_state()

    assert not await get_suspicion(core)
    assert {2, 3, core.get_snapshot().released.number} <= await list_healthy_generations(core)


async def refute_suspicion(core):
    await fold_samples(core, *(build_delta(index, 2, 200, f"t{index}") for index in (1, 2)))
    assert not await get_suspicion(core)


async def leave_import(core):
    """Publish until the release uses no generation of import 2."""
    for seed in (2, 3):
        await wait_for_verdict(core, await core.client.publish_models(build_pair(seed), skip_validation=True))


@pytest.mark.parametrize("is_rolled_back", [False, True])
@run_on_core(run_simulated_hub)
async def test_restore_keeps_the_refutation_of_the_running_core(core, is_rolled_back):
    await publish_unvalidated(core, pair := build_pair(1))
    await fold_samples(core, build_delta(0, 2, tower_id="t0", rows=select_contradicting_rows(pair)))
    assert await get_suspicion(core)
    await write_backup(core.client, backup := VirtualDisk())
    await refute_suspicion(core)
    if is_rolled_back:
        await core.client.roll_back(1)
    await leave_import(core)

    await restore_backup(core.client, backup)

    assert not core.get_snapshot().state.suspect_ancestors


@pytest.mark.parametrize("medium", ["old_disk", "backup"])
@run_on_core(run_simulated_hub)
async def test_towers_can_refute_a_suspicion_again_whose_result_is_lost(core, medium):
    await publish_unvalidated(core, pair := build_pair(1))
    await fold_samples(core, build_delta(0, 2, tower_id="t0", rows=select_contradicting_rows(pair)))
    restore_state = await save_state(core, medium)
    await refute_suspicion(core)
    await leave_import(core)
    await restore_state()

    await core.client.roll_back(2)
    number = core.get_snapshot().released.number
    await fold_samples(core, *(build_delta(index + 2, number, 200, f"t{index}") for index in (1, 2)))

    assert not core.get_snapshot().state.suspect_ancestors


@pytest.mark.parametrize("medium", ["old_disk", "backup"])
@run_on_core(run_simulated_hub)
async def test_refuted_suspicion_of_an_unused_import_does_not_return(core, medium):
    await publish_unvalidated(core, pair := build_pair(1))
    await fold_samples(core, build_delta(0, 2, tower_id="t0", rows=select_contradicting_rows(pair)))
    restore_state = await save_state(core, medium)
    await refute_suspicion(core)
    await leave_import(core)

    await restore_state()

    assert not core.get_snapshot().state.suspect_ancestors
