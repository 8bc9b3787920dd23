"""An `exclude` holds until its recovery has finished, and no longer."""

import asyncio
from unittest import mock

import pytest

from cellcascade.cli.recovery import recover_without_hubs
from cellcascade.core.recovery.hub_recovery import HubRecovery
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import RetryLaterError
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    TWO_HUBS,
    commit_unconfirmed,
    copy_disks,
    disconnect_machines,
    exclude_hub,
    restore_disks,
)
from tests.core.support import CORE_IDS, MACHINE_IDS, wait_until
from tests.core.virtual_core import run_on_core


async def rejoin_and_disconnect_other_hub(core):
    """Only an exclusion that has outlasted its recovery can then let the next one proceed."""
    disconnect_machines(core, [])
    await wait_until(lambda: core.get_snapshot().state.release.hub_sets == (TWO_HUBS,))
    await asyncio.sleep(10)
    disconnect_machines(core, OTHER_MACHINE_IDS)


def count_recoveries(core):
    return len(core.list_events("core_state_recovered") + core.list_events("core_state_confirmed"))


@pytest.mark.parametrize("core_ids", [("east",), CORE_IDS], ids=["restart", "failover"])
def test_exclusion_ends_with_the_process_that_received_it_and_with_its_recovery(core_ids, monkeypatch):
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
        await asyncio.sleep(30)
        assert "waiting for other" in (await core.client.get_status()).suspension

        await exclude_hub(core, "other")

        await rejoin_and_disconnect_other_hub(core)
        restore_disks(core, copy_disks(core))
        await asyncio.sleep(30)
        assert "waiting for other:" in (await core.client.get_status()).suspension

    run_test()


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=("hub", "other", "third"))
async def test_exclusion_lets_a_running_core_without_a_write_quorum_confirm_commands(core):
    disconnect_machines(core, [f"m{index}" for index in range(3, 9)])
    await commit_unconfirmed(core.client.set_paused(True))
    await asyncio.sleep(2)
    assert "waiting for other, third" in core.nodes["east"].context.conditions["no_hub_quorum"]

    await core.client.call_leader(EXCLUDE_HUBS, Exclusion(["other", "third"]))

    await wait_until(lambda: core.get_snapshot().state.release.hub_sets == (("hub",),))
    await core.client.set_paused(False)
    disconnect_machines(core, [])
    await wait_until(lambda: core.get_snapshot().state.release.hub_sets == (("hub", "other", "third"),))
    await wait_until(lambda: not core.nodes["east"].context.conditions)


@pytest.mark.parametrize("core_ids", [("east",), CORE_IDS], ids=["restart", "failover"])
def test_command_repeats_an_exclusion_that_its_leader_has_lost(core_ids):
    @run_on_core(run_simulated_hub, core_ids=core_ids, hub_ids=("hub", "other", "third"))
    async def run_test(core):
        disconnect_machines(core, [f"m{index}" for index in range(3, 9)])
        await commit_unconfirmed(core.client.set_paused(True))
        leader = core.nodes[await core.get_leader_id()]
        command = asyncio.create_task(recover_without_hubs(core.client, ["other", "third"]))
        await wait_until(lambda: any(item["command"] == "exclude" for item in core.list_events("operator_command")))
        assert core.get_snapshot().state.min_generation == 1
        leader.restart() if len(core_ids) == 1 else leader.process.kill()

        assert not (await command).is_recovering

        assert (await core.get_release()).hub_sets == (("hub",),)
        await core.client.set_paused(False)

    run_test()


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_exclusion_is_refused_while_the_core_has_its_quorum(core):
    disconnect_machines(core, OTHER_MACHINE_IDS)
    await core.client.set_paused(True)

    assert not (await core.client.call_leader(EXCLUDE_HUBS, Exclusion(["other"]))).is_recovering

    await asyncio.sleep(10)
    assert core.get_snapshot().state.min_generation == 1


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
    await rejoin_and_disconnect_other_hub(core)
    recovery_count = count_recoveries(core)

    restore_disks(core, disks)
    await asyncio.sleep(30)

    assert count_recoveries(core) == recovery_count
    assert "waiting for other:" in (await core.client.get_status()).suspension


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

    status = await core.client.get_status()
    assert status.leader_id == leader_id and "waiting for hub:" in status.suspension
