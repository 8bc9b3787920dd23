"""A restored core's set of hubs is outdated, and the member that has recorded the change is destroyed."""

import asyncio

import pytest
from msgspec.structs import replace

from cellcascade.core.recovery.coordinator import UNLISTED_CALL_TIMEOUT_S
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    copy_disks,
    destroy_machines,
    disconnect_machines,
    restore_disks,
)
from tests.core.support import MACHINE_IDS, wait_until
from tests.core.virtual_core import run_on_core


async def set_hubs(core, hubs):
    core.network.fleet = replace(core.network.fleet, hubs=hubs)
    for node_id in core.services:
        core.nodes[node_id].reload_fleet()
    await wait_until(lambda: core.get_snapshot().state.release.hub_sets == (tuple(hub.id for hub in hubs),))
    await asyncio.sleep(10)


@pytest.mark.parametrize("remedy", ["connect", "exclude"])
@pytest.mark.parametrize("old_hub_count", [1, 2])
@run_on_core(run_simulated_hub, hub_ids=("hub", "other", "third"))
async def test_recovery_from_an_emptied_hub_awaits_the_hubs_outside_the_set(core, old_hub_count, remedy):
    hubs = core.network.fleet.hubs
    await set_hubs(core, hubs[:2])
    await set_hubs(core, hubs[:old_hub_count])
    disks = copy_disks(core)
    if old_hub_count == 2:  # The second member answers the recovery, and has missed the change.
        disconnect_machines(core, OTHER_MACHINE_IDS)
    await set_hubs(core, hubs)
    await core.client.set_paused(True)
    absent_hubs = hubs[old_hub_count:]
    disconnect_machines(core, [machine.id for hub in absent_hubs for machine in hub.machines])
    destroy_machines(core, MACHINE_IDS)
    restore_disks(core, disks)

    await asyncio.sleep(60)

    assert f"waiting for {', '.join(hub.id for hub in absent_hubs)}:" in (await core.client.get_status()).suspension
    if remedy == "exclude":
        await core.client.call_leader(EXCLUDE_HUBS, Exclusion([hub.id for hub in absent_hubs]))
        await core.get_leader_id()
        assert not (await core.client.get_status()).paused
    disconnect_machines(core, [])
    await wait_until(lambda: core.get_snapshot().state.paused, timeout_s=120)


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_recovery_from_an_emptied_hub_waits_while_a_hub_outside_the_fleet_file_calls(core):
    await asyncio.sleep(10)
    disks = copy_disks(core)
    destroy_machines(core, MACHINE_IDS)
    restore_disks(core, disks)
    for _ in range(30):
        await asyncio.sleep(1)
        core.nodes["east"].context.unlisted_call_times_s["added-a"] = asyncio.get_running_loop().time()

    assert "the core's settings lack added-a" in (await core.client.get_status()).suspension

    await asyncio.sleep(UNLISTED_CALL_TIMEOUT_S + 10)
    assert not (await core.client.get_status()).suspension
