"""An `exclude` holds until its recovery has finished, and no longer."""

import asyncio
from unittest import mock

import pytest

from cellcascade.core.recovery.hub_recovery import HubRecovery
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import RetryLaterError
from tests.core.recovery.test_core_loss import OTHER_MACHINE_IDS, copy_disks, disconnect_machines, restore_disks
from tests.core.recovery.test_delta_survival import TWO_HUBS, exclude_hub
from tests.core.recovery.test_numbering import copy_images, restore_images
from tests.core.support import CORE_IDS, MACHINE_IDS, build_pair, wait_until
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


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_exclusion_outlasts_a_restart_of_a_restored_machine_image(core, monkeypatch):
    await asyncio.sleep(5)
    images = copy_images(core)
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    monkeypatch.setattr(HubRecovery, "recover_state", mock.AsyncMock(side_effect=RetryLaterError("slow link")))
    restore_images(core, images)
    await wait_until(lambda: core.list_events("core_state_lost"))
    await core.client.call_leader(EXCLUDE_HUBS, Exclusion(["other"]))
    disconnect_machines(core, (*MACHINE_IDS, *OTHER_MACHINE_IDS))
    core.nodes["east"].restart()
    monkeypatch.undo()
    await asyncio.sleep(5)

    disconnect_machines(core, OTHER_MACHINE_IDS)

    await wait_until(lambda: core.list_events("core_state_recovered"))


@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_exclusion_on_a_site_that_missed_the_end_of_its_recovery_applies_to_no_later_one(core, monkeypatch):
    await asyncio.sleep(5)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    monkeypatch.setattr(HubRecovery, "recover_state", mock.AsyncMock(side_effect=RetryLaterError("slow link")))
    restore_disks(core)
    await core.client.call_leader(EXCLUDE_HUBS, Exclusion(["other"]))
    await asyncio.sleep(2)
    absent_id = (await core.client.get_status()).leader_id
    core.nodes[absent_id].process.kill()
    monkeypatch.undo()
    await wait_until(lambda: core.list_events("core_state_recovered"))
    await asyncio.sleep(5)

    for node_id in CORE_IDS:
        core.nodes[node_id].power_off()
        if node_id != absent_id:
            core.nodes[node_id].disk.restore_files({})
    for node_id in CORE_IDS:
        core.nodes[node_id].restart()
    await asyncio.sleep(30)

    assert len(core.list_events("core_state_recovered")) == 1


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_exclusion_on_a_disk_that_was_copied_during_its_recovery_applies_to_no_later_one(core, monkeypatch):
    await asyncio.sleep(5)
    core.nodes["east"].has_persistent_watermark = True
    disconnect_machines(core, OTHER_MACHINE_IDS)
    monkeypatch.setattr(HubRecovery, "recover_state", mock.AsyncMock(side_effect=RetryLaterError("slow link")))
    restore_disks(core)
    await core.client.call_leader(EXCLUDE_HUBS, Exclusion(["other"]))
    disks = copy_disks(core)
    monkeypatch.undo()
    await wait_until(lambda: core.list_events("core_state_recovered"))
    await asyncio.sleep(5)

    restore_disks(core, disks)
    await asyncio.sleep(30)

    assert len(core.list_events("core_state_recovered")) == 1


@pytest.mark.parametrize("lost_ids", [(), ("witness",)])
@run_on_core(run_simulated_hub, hub_ids=TWO_HUBS)
async def test_exclusion_that_both_sites_hold_outlasts_a_reboot_of_all_nodes(core, monkeypatch, lost_ids):
    await asyncio.sleep(5)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    monkeypatch.setattr(HubRecovery, "recover_state", mock.AsyncMock(side_effect=RetryLaterError("slow link")))
    restore_disks(core)
    await core.client.call_leader(EXCLUDE_HUBS, Exclusion(["other"]))
    await asyncio.sleep(2)

    restore_disks(core, copy_disks(core) | {core_id: {} for core_id in lost_ids})
    monkeypatch.undo()

    await wait_until(lambda: core.list_events("core_state_recovered"))


@run_on_core(run_simulated_hub)
async def test_earlier_exclude_does_not_end_the_wait_after_a_later_reboot(core):
    await asyncio.sleep(5)
    leader_id = await core.get_leader_id()
    await exclude_hub(core, "hub")
    disconnect_machines(core, MACHINE_IDS)

    core.nodes["west" if leader_id == "east" else "east"].power_off()
    core.nodes["witness"].has_persistent_watermark = True
    core.nodes["witness"].power_off()
    core.nodes["witness"].restart()
    await asyncio.sleep(60)

    assert await core.get_leader_id() == leader_id
    assert core.get_snapshot().state.is_skip_pending
