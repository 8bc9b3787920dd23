"""A hub machine that may have lost its release does not count among the two for which a recovery waits."""

import asyncio

import pytest

from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import UnreachableError
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    TWO_HUBS,
    copy_disks,
    disconnect_machines,
    exclude_hub,
    get_condition,
    restore_disks,
)
from tests.core.support import CORE_IDS, MACHINE_IDS, build_pair, wait_until
from tests.core.virtual_core import run_on_core


async def lose_copy_of_pause(core, is_machine_empty, is_core_empty):
    """Confirm a pause on m0 and m2. Then stop m2, and replace the disks of m0 and of the core."""
    await asyncio.sleep(5)
    first, second, third = map(core.nodes.get, MACHINE_IDS)
    core_disks, files = copy_disks(core), dict(first.disk.files)
    second.power_off()
    await core.client.set_paused(True)
    for node in (first, third):
        node.power_off()
    first.disk.restore_files({} if is_machine_empty else files)
    for node in map(core.nodes.get, ("m0", *CORE_IDS)):  # The documented restore empties the watermark.
        node.power_off()
        node.watermark.restore_files({})
    restore_disks(core, None if is_core_empty else core_disks)
    for node in (first, second):
        node.restart()


@pytest.mark.parametrize("has_watermarks", [False, True])
@pytest.mark.parametrize("is_core_empty", [False, True])
@pytest.mark.parametrize("is_machine_empty", [False, True])
@run_on_core(run_simulated_hub)
async def test_command_returns_with_the_third_machine(core, is_machine_empty, is_core_empty, has_watermarks):
    for node in core.nodes.values():
        node.has_persistent_watermark = node.context.has_persistent_watermark = has_watermarks
    await lose_copy_of_pause(core, is_machine_empty, is_core_empty)
    await asyncio.sleep(60)

    core.nodes["m2"].restart()

    await asyncio.sleep(60)
    await core.get_leader_id()
    assert (await core.client.get_status()).paused


@run_on_core(run_simulated_hub)
async def test_exclusion_ends_the_wait_for_the_third_machine(core):
    await lose_copy_of_pause(core, True, True)
    await asyncio.sleep(60)
    assert "waiting for hub:" in (await core.client.get_status()).suspension

    await exclude_hub(core, "hub")

    number = await core.client.publish_models(build_pair(1), True, True)
    await wait_until(lambda: core.nodes["m0"].context.metrics["generation"] == number)


@run_on_core(run_simulated_hub)
async def test_command_returns_after_the_exclusion_of_a_hub_with_two_running_machines(core):
    await lose_copy_of_pause(core, True, True)
    await asyncio.sleep(60)
    await exclude_hub(core, "hub")
    await asyncio.sleep(20)

    core.nodes["m2"].restart()

    await asyncio.sleep(60)
    assert (await core.client.get_status()).paused


@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_excluded_hub_returns_its_command_with_the_third_machine(core):
    await asyncio.sleep(5)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    await lose_copy_of_pause(core, True, True)
    disconnect_machines(core, MACHINE_IDS)
    await exclude_hub(core, "hub")
    disconnect_machines(core, [])
    await asyncio.sleep(60)
    explanation = await get_condition(core, "hubs_unread")
    assert "generations of hub;" in explanation and "all three machines" in explanation

    core.nodes["m2"].restart()

    await wait_until(lambda: core.get_snapshot().state.paused, timeout_s=120)


@pytest.mark.parametrize("remedy", ["third_machine", "exclude"])
@pytest.mark.parametrize("has_release", [False, True])
@run_on_core(run_simulated_hub)
async def test_rebooted_core_with_two_rebooted_or_new_machines_needs_the_third_or_exclude(core, has_release, remedy):
    """The third machine may hold the only copy of a confirmed command."""
    await asyncio.sleep(5)
    for node in map(core.nodes.get, MACHINE_IDS):
        node.power_off()
        node.disk.restore_files(dict(node.disk.files) if has_release else {})
    restore_disks(core, copy_disks(core))
    for machine_id in MACHINE_IDS[:2]:
        core.nodes[machine_id].restart()
    with pytest.raises(UnreachableError, match="waiting for hub:"):
        await core.client.set_paused(True)

    if remedy == "exclude":
        await exclude_hub(core, "hub")
    else:
        core.nodes["m2"].restart()
    await core.client.set_paused(True)

    assert not (await core.client.get_status()).suspension
