"""A confirmed command is undone only by a later one, and a repeated request has one effect."""

import asyncio

import pytest

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.generation import operator_messages as messages
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    TWO_HUBS,
    commit_unconfirmed,
    copy_disks,
    destroy_machines,
    disconnect_machines,
    exclude_hub,
    restore_disks,
)
from tests.core.support import MACHINE_IDS, build_pair, wait_until
from tests.core.virtual_core import run_on_core

THREE_HUBS = ("hub", "other", "third")
LAST_MACHINE_IDS = (*OTHER_MACHINE_IDS, "m6", "m7", "m8")
YEAR_S = 365 * 86400


def is_released(core, number):
    released = core.get_snapshot().released
    return released.hub.spec == core.get_snapshot().manifests[number].hub.spec


def step_clock(core, offset_s):
    core.nodes["east"].clock_error_s = offset_s


UNRELATED_EPOCHS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no message passes between the two epochs, so only a clock orders them"
)


@pytest.mark.parametrize(
    ("fault", "clock_step_s"),
    [("reboot", 0), ("disk loss", 0), pytest.param("reboot", -YEAR_S, marks=UNRELATED_EPOCHS)],
)
@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=THREE_HUBS)
async def test_command_of_an_excluded_epoch_does_not_undo_a_later_one_with_a_lower_sequence(core, fault, clock_step_s):
    await core.client.publish_models(build_pair(1), True, True)
    disconnect_machines(core, LAST_MACHINE_IDS)
    await commit_unconfirmed(core.client.set_paused(False))
    await core.client.call_leader(EXCLUDE_HUBS, Exclusion(["other", "third"]))
    await asyncio.sleep(10)
    older_number = await core.client.publish_models(build_pair(2), True, True)
    await core.client.set_paused(False)
    disconnect_machines(core, MACHINE_IDS)
    step_clock(core, clock_step_s)
    restore_disks(core)
    await core.client.roll_back(1)
    await core.client.set_paused(True)
    restore_disks(core, copy_disks(core) if fault == "reboot" else None)
    await asyncio.sleep(30)

    disconnect_machines(core, [])

    await wait_until(lambda: core.get_snapshot().state.min_generation > older_number)
    await asyncio.sleep(10)
    assert core.get_snapshot().state.paused and is_released(core, 1)


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=THREE_HUBS)
async def test_clock_does_not_order_the_commands_of_regular_epochs(core):
    step_clock(core, YEAR_S)
    disconnect_machines(core, LAST_MACHINE_IDS)
    await commit_unconfirmed(core.client.set_paused(False))
    disconnect_machines(core, MACHINE_IDS)
    step_clock(core, 0)
    restore_disks(core)
    await core.client.set_paused(True)
    disconnect_machines(core, [])

    restore_disks(core)

    assert (await core.client.get_current_status()).paused


@pytest.mark.parametrize("fault", ["clock step", "reboot"])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_backup_of_a_lost_fleet_does_not_undo_the_pause_of_the_rebuilt_one(core, fault):
    restore_disks(core, copy_disks(core))
    await core.client.set_paused(False)
    restore_disks(core, copy_disks(core))
    await core.client.set_paused(False)
    await write_backup(core.client, backup := VirtualDisk())
    core.nodes["east"].power_off()
    await asyncio.sleep(1)
    destroy_machines(core, MACHINE_IDS)
    step_clock(core, -YEAR_S if fault == "clock step" else 0)
    restore_disks(core)
    await core.client.set_paused(True)
    if fault == "reboot":
        restore_disks(core, copy_disks(core))

    await restore_backup(core.client, backup)

    assert core.get_snapshot().state.paused


@pytest.mark.parametrize("has_later_command", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_backup_overrides_only_the_older_commands_of_a_fleet_that_boots_from_images(core, has_later_command):
    await core.client.publish_models(build_pair(1), True, True)
    await core.client.set_paused(False)
    await asyncio.sleep(10)
    nodes = [core.nodes[key] for key in ("east", *MACHINE_IDS)]
    images = [(disk, dict(disk.files)) for node in nodes for disk in (node.disk, node.watermark, node.volatile)]
    await core.client.roll_back(1)
    await core.client.set_paused(True)
    await write_backup(core.client, backup := VirtualDisk())
    for node in nodes:
        node.lose_power()
    for disk, files in images:
        disk.restore_files(files)
    for node in nodes:
        node.restart()
    assert not (await core.client.get_current_status()).paused and core.get_snapshot().state.min_generation == 1
    if has_later_command:
        await core.client.set_paused(False)

    await restore_backup(core.client, backup)

    assert is_released(core, 1) and core.get_snapshot().state.paused != has_later_command


@pytest.mark.parametrize("has_image_generation", [True, False])
@run_on_core(run_simulated_hub, is_published=False, core_ids=("east",))
async def test_pause_of_a_backup_overrides_the_older_command_of_an_image(core, has_image_generation):
    if has_image_generation:
        await core.client.publish_models(build_pair())
    await core.client.set_paused(False)
    await asyncio.sleep(10)
    nodes = [core.nodes[key] for key in ("east", *MACHINE_IDS)]
    images = [(disk, dict(disk.files)) for node in nodes for disk in (node.disk, node.watermark, node.volatile)]
    await core.client.publish_models(build_pair(1), True, True)
    await core.client.set_paused(True)
    await write_backup(core.client, backup := VirtualDisk())
    for node in nodes:
        node.lose_power()
    for disk, files in images:
        disk.restore_files(files)
    for node in nodes:
        node.restart()

    await restore_backup(core.client, backup)

    assert core.get_snapshot().state.paused


@pytest.mark.parametrize("is_ended", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_shadow_run_and_the_rollback_of_an_excluded_hub_both_apply(core, is_ended):
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(10)
    disconnect_machines(core, MACHINE_IDS)
    await core.client.roll_back(1)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    restore_disks(core)
    await exclude_hub(core, "other")
    number = await core.client.publish_models(build_pair(2), True, plan=messages.RolloutPlan("id=t0", is_shadow=True))
    if is_ended:
        await core.client.end_shadow_run()

    disconnect_machines(core, [])

    await wait_until(lambda: is_released(core, 1))
    assert core.get_snapshot().state.release.get_shadow() == (None if is_ended else number)


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_rollback_that_is_repeated_after_a_core_loss_has_one_effect(core):
    for seed in (1, 2):
        await core.client.publish_models(build_pair(seed), True, True)
    result = await core.client.call_leader(messages.ROLL_BACK, request := messages.RollbackRequest("repeated", None))
    await asyncio.sleep(5)
    expected_hash = core.get_snapshot().released.content_hash
    restore_disks(core)

    assert await core.client.call_leader(messages.ROLL_BACK, request) == result

    assert core.get_snapshot().released.content_hash == expected_hash
