"""Power losses without damage to any disk, while another hub is down."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.core.folding.batch_intake import BatchIntake
from cellcascade.generation.epochs import BLOCK_SIZE
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.lab.simulation.daemons import SimulatedTower, run_simulated_hub
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.link.rpc import RetryLaterError
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    commit_unconfirmed,
    copy_disks,
    disconnect_machines,
    find_generation,
    restore_disks,
    upload_delta,
)
from tests.core.support import CORE_IDS, MACHINE_IDS, build_batch, build_delta, build_pair, wait_until
from tests.core.virtual_core import PERIOD_S, run_on_core


def cut_power(core, restarted_ids, stopped_ids):
    for node_id in (*restarted_ids, *stopped_ids):
        core.nodes[node_id].power_off()
    for node_id in restarted_ids:
        core.nodes[node_id].restart()


@run_on_core(run_simulated_hub, hub_ids=("hub", "other", "third"))
async def test_rebooted_core_rolls_back_without_one_of_three_hubs_and_one_machine(core):
    await core.client.publish_models(build_pair(1), True, True)
    cut_power(core, CORE_IDS, ("m2", *OTHER_MACHINE_IDS))

    assert await core.client.roll_back() == BLOCK_SIZE + 2


@run_on_core(run_simulated_hub)
async def test_core_nodes_that_reboot_in_turn_need_no_hub(core):
    disconnect_machines(core, MACHINE_IDS)
    for core_id in CORE_IDS:
        core.nodes[core_id].has_persistent_watermark = True
        cut_power(core, [core_id], [])
        await asyncio.sleep(20)
    for core_id in CORE_IDS:
        core.nodes[core_id].restart()

    await commit_unconfirmed(core.client.publish_models(build_pair(1), True, True))
    assert (await core.get_release()).head == 2


@run_on_core(run_simulated_hub, hub_ids=("hub", "other"))
async def test_tower_serves_from_the_watermarks_of_its_hub_while_the_core_waits_for_another_hub(core):
    """The other hub is not the tower's standby, whose records it would need too."""
    towers = tuple(replace(tower, standby_hub=False) for tower in core.network.fleet.towers)
    core.network.fleet = replace(core.network.fleet, towers=towers)
    for node in core.nodes.values():
        node.reload_fleet()
    for machine_id in ("m0", "m1", "m2"):
        core.nodes[machine_id].has_persistent_watermark = True
    core.network.add_node("t0", lambda node: SimulatedTower(node, mock.Mock(), 0).run())
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(10)
    core.events.clear()
    cut_power(core, (*CORE_IDS, "m0", "m1", "t0"), ("m2", *OTHER_MACHINE_IDS))
    await asyncio.sleep(20)
    assert not core.list_events("generation_activated")  # One of the two machines may have booted from a snapshot.
    core.nodes["m2"].restart()

    await wait_until(lambda: core.list_events("generation_activated"), timeout_s=20)
    assert core.list_events("generation_activated")[0]["generation"] == 2
    await wait_until(lambda: any("waiting for other" in str(core.nodes[key].context.conditions) for key in CORE_IDS))


async def reboot_core(core):
    count = len(core.list_events("core_state_confirmed"))
    cut_power(core, ["east"], [])
    await wait_until(lambda: len(core.list_events("core_state_confirmed")) > count)


@run_on_core(run_simulated_hub, core_ids=("east",), retained_generations=3)
async def test_restored_generations_outlast_a_reboot(core):
    await core.client.publish_models(build_pair(7), True, True)
    await write_backup(core.client, backup := VirtualDisk())
    for seed in range(1, 6):
        await core.client.publish_models(build_pair(seed), True, True)
        await asyncio.sleep(3)
    restore_disks(core)
    await restore_backup(core.client, backup)

    await reboot_core(core)

    for seed in (8, 9):
        await core.client.publish_models(build_pair(seed), True, True)
    assert {1, 2} <= set(core.get_snapshot().state.retained)


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_skipped_numbers_do_not_lower_the_weight_of_a_saved_delta(core, monkeypatch):
    await asyncio.sleep(5)
    monkeypatch.setattr(BatchIntake, "_add_batch", mock.AsyncMock(side_effect=RetryLaterError("busy")))
    await upload_delta(core, delta := build_delta(0))
    await reboot_core(core)
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(10)
    monkeypatch.undo()

    (entry,) = core.read_receipt(await find_generation(core, delta)).entries

    assert entry.weight == build_batch(delta).entries[0].weight // 2


@run_on_core(run_simulated_hub, core_ids=("east",), tower_count=25)
async def test_canary_at_a_reboot_is_not_on_a_lost_branch(core):
    await asyncio.sleep(5)
    await upload_delta(core, build_delta(0))
    await wait_until(lambda: core.get_snapshot().state.release.canary == 2)

    await reboot_core(core)

    state = core.get_snapshot().state
    assert state.min_generation > 2 and not state.recovered_release.released < 2 < state.min_generation


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_tower_can_replace_a_lost_payload_just_after_a_jump_of_numbers(core):
    await asyncio.sleep(5)
    await core.client.set_paused(True)
    await upload_delta(core, delta := build_delta(0))
    for node in map(core.nodes.get, MACHINE_IDS):
        node.process.kill()
        node.disk.delete_file(f"deltas/{delta.id}")
        node.restart()
    await reboot_core(core)
    assert await core.client.publish_models(build_pair(1), True, True) > 2
    await asyncio.sleep(10)

    await upload_delta(core, delta)

    await core.client.set_paused(False)
    assert await find_generation(core, delta)


@run_on_core(run_simulated_hub, core_ids=("east",), tower_count=25)
async def test_delta_on_the_released_generation_is_admitted_during_the_first_trial_after_a_jump(core):
    await asyncio.sleep(5)
    await reboot_core(core)
    await upload_delta(core, build_delta(0))
    await wait_until(lambda: (core.get_snapshot().state.release.canary or 0) > 2, timeout_s=300)
    await asyncio.sleep(5)

    await upload_delta(core, build_delta(1))

    assert core.get_snapshot().state.release.released == 1


@pytest.mark.parametrize("excluded_ids", [(), ("hub", "other")])
@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=("hub", "other", "third"))
async def test_restored_core_releases_a_number_above_those_that_an_absent_hub_has_served(core, excluded_ids):
    await asyncio.sleep(5)
    disks = copy_disks(core)
    disconnect_machines(core, [f"m{index}" for index in range(3, 9)])
    await commit_unconfirmed(core.client.publish_models(build_pair(1), True, True))
    assert core.nodes["m0"].context.metrics["generation"] == 2
    disconnect_machines(core, (*MACHINE_IDS, *(OTHER_MACHINE_IDS if excluded_ids else ())))

    restore_disks(core, disks)

    for hub_id in excluded_ids:
        await core.client.call_leader(EXCLUDE_HUBS, Exclusion([hub_id]))
    await core.get_leader_id()
    assert (await core.get_release()).released > 2


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=("hub", "other"))
async def test_generations_that_an_excluded_hub_returns_do_not_age_later_deltas(core):
    await asyncio.sleep(5)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    for sequence in range(5):
        await core.fold_deltas(build_delta(sequence))
        await asyncio.sleep(PERIOD_S)
    disconnect_machines(core, MACHINE_IDS)
    restore_disks(core)
    await core.client.call_leader(EXCLUDE_HUBS, Exclusion(["hub"]))
    await core.get_leader_id()
    disconnect_machines(core, [])
    await wait_until(lambda: core.list_events("read_back_finished"))
    base = core.get_snapshot().head
    assert core.get_snapshot().build_graph().get_max_height() > base.height

    await core.client.publish_models(build_pair(1), True, True)

    assert core.get_snapshot().head.height == base.height + 1
