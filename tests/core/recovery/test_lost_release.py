"""A forced recovery reads a release from a hub that lacks its weights. Only the excluded hub has them."""

import asyncio

import pytest

from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    TWO_HUBS,
    commit_unconfirmed,
    disconnect_machines,
    exclude_hub,
    restore_disks,
)
from tests.core.support import MACHINE_IDS, build_batch, build_delta, build_pair
from tests.core.virtual_core import PERIOD_S, run_on_core


async def block_downloads(core):
    """The hub `hub` still answers the core's writes, but fetches no manifest."""
    await asyncio.sleep(5)
    site = core.nodes["east"]
    dispatch_request = site.router.dispatch_request

    async def dispatch_unless_blocked(peer, *arguments):
        if peer.node_id in MACHINE_IDS:
            await asyncio.Event().wait()
        return await dispatch_request(peer, *arguments)

    site.router.dispatch_request = dispatch_unless_blocked


async def recover_without_other_hub(core):
    await asyncio.sleep(5)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    restore_disks(core)
    await exclude_hub(core, "other")


async def get_spec_after_return(core):
    disconnect_machines(core, [])
    await asyncio.sleep(2 * PERIOD_S)
    return core.get_snapshot().released.tower.spec


@pytest.mark.parametrize("recovery_count", [1, 2])
@pytest.mark.parametrize("command", ["publish", "publish_and_fold", "rollback"])
@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_confirmed_models_are_released_when_the_excluded_hub_returns(core, command, recovery_count):
    if command == "rollback":
        await core.client.publish_models(build_pair(1), True, True)
    await block_downloads(core)
    number = await (
        core.client.roll_back(1) if command == "rollback" else core.client.publish_models(build_pair(1), True, True)
    )
    if command == "publish_and_fold":
        batch = build_batch(build_delta(0, lineage=number), hub_id="other")
        await core.submit_batch(batch, machine_id="m3")
        await core.wait_for_head(number + 1)
        await asyncio.sleep(PERIOD_S)
    expected = core.get_snapshot().released.tower.spec
    for _ in range(recovery_count):
        await recover_without_other_hub(core)
    assert core.get_snapshot().released.tower.spec != expected

    assert await get_spec_after_return(core) == expected


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_confirmed_models_return_although_a_later_unconfirmed_import_is_lost(core):
    await block_downloads(core)
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)
    expected = core.get_snapshot().released.tower.spec
    disconnect_machines(core, OTHER_MACHINE_IDS)
    await commit_unconfirmed(core.client.publish_models(build_pair(2), True, True))
    await recover_without_other_hub(core)

    assert await get_spec_after_return(core) == expected


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_returned_models_replace_no_later_command(core):
    await block_downloads(core)
    await core.client.publish_models(build_pair(1), True, True)
    await recover_without_other_hub(core)
    await core.client.publish_models(build_pair(2), True, True)
    expected = core.get_snapshot().released.tower.spec

    assert await get_spec_after_return(core) == expected
