"""No hub knows the newest epoch, because every hub site is destroyed together with the core's newest state."""

import asyncio

import pytest

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.generation.epochs import BLOCK_SIZE
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from tests.core.recovery.support import TOPOLOGIES, copy_disks, destroy_machines, restore_disks
from tests.core.support import MACHINE_IDS, build_delta, build_pair
from tests.core.virtual_core import run_on_core


@TOPOLOGIES
@pytest.mark.parametrize("source", ["image", "backup"])
def test_state_from_before_a_reboot_issues_no_number_again(core_ids, source):
    @run_on_core(run_simulated_hub, core_ids=core_ids)
    async def run_test(core):
        await asyncio.sleep(5)
        disks = copy_disks(core)
        await write_backup(core.client, backup := VirtualDisk())
        restore_disks(core, disks)
        lost_number = await core.client.publish_models(build_pair(1), True, True)

        destroy_machines(core, MACHINE_IDS)
        restore_disks(core, disks if source == "image" else None)
        if source == "backup":
            await restore_backup(core.client, backup)
        await core.client.publish_models(build_pair(2), True, True)

        assert core.get_snapshot().state.min_generation > lost_number

    run_test()


@TOPOLOGIES
@pytest.mark.parametrize("stopped_ids", [(), ("m2",)])
def test_empty_core_of_a_used_fleet_skips_the_numbers_that_absent_towers_have(core_ids, stopped_ids):
    @run_on_core(run_simulated_hub, core_ids=core_ids)
    async def run_test(core):
        await asyncio.sleep(5)
        restore_disks(core)
        await core.client.skip_lost_numbers()
        lost_number = await core.client.publish_models(build_pair(1), True, True)
        assert lost_number == BLOCK_SIZE + 2  # The hub has returned a generation, so nothing is skipped.
        await asyncio.sleep(5)  # A write in flight would reach the empty machines.

        destroy_machines(core, MACHINE_IDS)
        destroy_machines(core, stopped_ids, is_replaced=False)
        restore_disks(core)
        await core.client.skip_lost_numbers()

        number = await core.client.publish_models(build_pair(2))
        assert number > lost_number
        await core.fold_deltas(build_delta(0, lineage=number))

    run_test()
