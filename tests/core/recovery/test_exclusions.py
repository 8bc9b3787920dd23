"""An `exclude` holds until its recovery has finished, and no longer."""

import asyncio
from unittest import mock

import pytest

from cellcascade.core.recovery.hub_recovery import HubRecovery
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import RetryLaterError
from tests.core.recovery.test_core_loss import OTHER_MACHINE_IDS, copy_disks, disconnect_machines, restore_disks
from tests.core.recovery.test_delta_survival import TWO_HUBS
from tests.core.support import CORE_IDS, wait_until
from tests.core.virtual_core import run_on_core


@pytest.mark.parametrize("core_ids", [("east",), CORE_IDS], ids=["restart", "failover"])
def test_exclusion_outlasts_the_process_that_received_it(core_ids, monkeypatch):
    @run_on_core(run_simulated_hub, core_ids=core_ids, hub_ids=TWO_HUBS)
    async def run_test(core):
        await asyncio.sleep(5)
        disks = copy_disks(core)
        disconnect_machines(core, OTHER_MACHINE_IDS)
        monkeypatch.setattr(HubRecovery, "recover_state", mock.AsyncMock(side_effect=RetryLaterError("slow link")))
        restore_disks(core, disks)
        await core.client.call_leader(EXCLUDE_HUBS, Exclusion(["other"]))
        await asyncio.sleep(2)
        leader = core.nodes[(await core.client.get_status()).leader_id]
        leader.restart() if len(core_ids) == 1 else leader.process.kill()
        monkeypatch.undo()

        await wait_until(lambda: core.list_events("core_state_recovered"))

        await asyncio.sleep(2)
        restore_disks(core, copy_disks(core))
        await asyncio.sleep(20)
        assert "waiting for other" in (await core.client.get_status()).suspension

    run_test()
