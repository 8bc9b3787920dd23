"""No hub knows the newest epoch, because every hub site is destroyed together with the core's newest state."""

import asyncio

import pytest

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from tests.core.recovery.support import TOPOLOGIES, copy_disks, destroy_machines, restore_disks
from tests.core.support import MACHINE_IDS, build_pair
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
