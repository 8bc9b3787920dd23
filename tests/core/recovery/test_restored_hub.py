"""All machines of a hub boot from images of one earlier instant, so their peers confirm their old records."""

import asyncio

from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    copy_disks,
    disconnect_machines,
    find_generation,
    restore_disks,
)
from tests.core.support import MACHINE_IDS, build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core

THREE_HUBS = ("hub", "other", "third")
THIRD_MACHINE_IDS = ("m6", "m7", "m8")


def list_logging_machines(core, event_name):
    return {event["node"] for event in core.list_events(event_name)}.intersection(MACHINE_IDS)


def restore_images(core, images):
    for machine_id, files in images.items():
        core.nodes[machine_id].power_off()
        core.nodes[machine_id].disk.restore_files(files)
        core.nodes[machine_id].watermark.restore_files({})
    for machine_id in images:
        core.nodes[machine_id].restart()


async def restore_hub_after_rollback(core):
    """Confirm a rollback without the third hub, and restore the first one. Return the core's earlier disks."""
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(10)
    core_disks, images = copy_disks(core), {key: dict(core.nodes[key].disk.files) for key in MACHINE_IDS}
    disconnect_machines(core, THIRD_MACHINE_IDS)
    await core.client.roll_back(1)
    disconnect_machines(core, MACHINE_IDS + THIRD_MACHINE_IDS)
    core.events.clear()
    restore_images(core, images)
    await asyncio.sleep(30)
    assert list_logging_machines(core, "register_refilled") == set(MACHINE_IDS)
    return core_disks


@run_on_core(run_simulated_hub, hub_ids=THREE_HUBS)
async def test_hub_logs_generations_stored_only_once_it_can_replace_the_core(core):
    core_disks = await restore_hub_after_rollback(core)
    assert not list_logging_machines(core, "generations_stored")

    disconnect_machines(core, THIRD_MACHINE_IDS)
    await wait_until(lambda: list_logging_machines(core, "generations_stored") == set(MACHINE_IDS))
    disconnect_machines(core, OTHER_MACHINE_IDS)
    restore_disks(core, core_disks)
    await core.get_leader_id()

    assert core.get_snapshot().released.content_hash == core.get_snapshot().manifests[1].content_hash


@run_on_core(run_simulated_hub, hub_ids=THREE_HUBS)
async def test_rollback_that_a_recovery_has_missed_returns_with_the_other_hub(core):
    core_disks = await restore_hub_after_rollback(core)
    expected_hash = core.get_snapshot().released.content_hash
    disconnect_machines(core, OTHER_MACHINE_IDS)
    restore_disks(core, core_disks)
    await core.get_leader_id()
    assert core.get_snapshot().released.content_hash != expected_hash

    disconnect_machines(core, [])

    await wait_until(lambda: core.get_snapshot().released.content_hash == expected_hash, timeout_s=120)


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=THREE_HUBS)
async def test_final_fold_that_a_recovery_has_missed_returns_with_the_other_hub(core):
    await asyncio.sleep(10)
    core_disks, images = copy_disks(core), {key: dict(core.nodes[key].disk.files) for key in MACHINE_IDS}
    disconnect_machines(core, THIRD_MACHINE_IDS)
    await core.fold_deltas(delta := build_delta(0))
    await asyncio.sleep(10)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    core.nodes["east"].power_off()
    restore_images(core, images)
    restore_disks(core, core_disks)
    await asyncio.sleep(60)
    assert delta.id not in core.get_snapshot().ledger and not core.get_snapshot().state.get_read_back()

    disconnect_machines(core, [])

    assert await find_generation(core, delta) == 2
