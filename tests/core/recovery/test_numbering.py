"""One generation number has one content, also after the restore of a machine image and under a wrong clock."""

import asyncio
import itertools
from random import Random
from unittest import mock

import pytest

from cellcascade.core.recovery.generation_fetcher import GenerationFetcher
from cellcascade.core.store.replica import Replica
from cellcascade.generation import epochs
from cellcascade.generation.epochs import BLOCK_SIZE
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.lab.simulation.daemons import SimulatedTower, run_simulated_hub
from cellcascade.link.rpc import RetryLaterError, UnreachableError
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    TOPOLOGIES,
    TWO_HUBS,
    commit_unconfirmed,
    destroy_machines,
    disconnect_machines,
    exclude_hub,
    get_condition,
    restore_disks,
)
from tests.core.recovery.test_command_survival import assert_served
from tests.core.support import MACHINE_IDS, build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core

YEAR_S = 365 * 86_400


def copy_images(core):
    return {key: (dict(core.nodes[key].disk.files), dict(core.nodes[key].watermark.files)) for key in core.services}


def restore_images(core, images, is_reboot=True):
    for core_id, (files, watermark_files) in images.items():
        node = core.nodes[core_id]
        node.power_off() if is_reboot else node.process.kill()
        node.disk.restore_files(files)
        node.watermark.restore_files(watermark_files)
        node.restart()


async def publish_unseen(core, seed):
    disconnect_machines(core, MACHINE_IDS)
    await asyncio.sleep(5)
    await commit_unconfirmed(core.client.publish_models(build_pair(seed), True, True))
    return (await core.get_release()).head


@TOPOLOGIES
@pytest.mark.parametrize("is_hub_connected", [False, True])
def test_machine_image_with_its_watermark_issues_no_number_again(core_ids, is_hub_connected):
    @run_on_core(run_simulated_hub, core_ids=core_ids)
    async def run_test(core):
        await asyncio.sleep(5)
        images, numbers = copy_images(core), [await publish_unseen(core, 1)]
        for seed in (2, 3):
            restore_images(core, images)
            if is_hub_connected:
                disconnect_machines(core, [])
                await asyncio.sleep(20)
            else:
                await exclude_hub(core, "hub")
            numbers.append(await publish_unseen(core, seed))
        assert len(set(numbers)) == 3 and (numbers == sorted(numbers) or not is_hub_connected)

    run_test()


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_rebooted_core_creates_no_generation_before_two_machines_answer(core):
    await asyncio.sleep(5)
    disconnect_machines(core, MACHINE_IDS[1:])
    restore_images(core, copy_images(core))
    await asyncio.sleep(5)
    core.nodes["east"].restart()
    with pytest.raises(UnreachableError, match="waiting for hub:"):
        await core.client.publish_models(build_pair(1), True, True)

    disconnect_machines(core, MACHINE_IDS[2:])

    assert await core.client.publish_models(build_pair(1), True, True) == BLOCK_SIZE + 2
    assert await get_condition(core, "awaiting_hubs") is None


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_hub_that_returns_after_the_skip_restores_the_commands_that_the_image_lacks(core):
    await asyncio.sleep(5)
    images = copy_images(core)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)
    disconnect_machines(core, (*MACHINE_IDS, *OTHER_MACHINE_IDS))
    restore_images(core, images)
    await core.client.call_leader(EXCLUDE_HUBS, Exclusion(list(TWO_HUBS)))
    await wait_until(lambda: core.get_snapshot().state.min_generation > 1)
    for is_paused in (True, False) * 3:  # Each raises the release's sequence.
        await commit_unconfirmed(core.client.set_paused(is_paused))

    disconnect_machines(core, [])

    await wait_until(lambda: len(core.list_events("core_state_recovered")) == 2)
    await assert_served(core, build_pair(1))


@pytest.mark.parametrize("is_hub_connected", [False, True])
@run_on_core(run_simulated_hub)
async def test_two_restored_images_continue_from_the_intact_third_node(core, is_hub_connected):
    await asyncio.sleep(5)
    images = copy_images(core)
    pinned = await core.client.publish_models(build_pair(1), True, True)
    await core.client.set_pinned(pinned, True)
    for seed in range(2, 9):
        await core.client.publish_models(build_pair(seed), True, True)
        await asyncio.sleep(3)
    retained = core.get_snapshot().state.retained
    core.nodes["west"].process.kill()
    del images["west"]
    disconnect_machines(core, [] if is_hub_connected else MACHINE_IDS)
    restore_images(core, images)
    await asyncio.sleep(30)

    core.nodes["west"].restart()
    await asyncio.sleep(30)
    disconnect_machines(core, [])
    await asyncio.sleep(30)

    assert await get_condition(core, "commands_lost") is None
    assert set(retained) <= set(core.get_snapshot().state.retained)
    assert (await core.client.fetch_models(pinned)).hub.spec == build_pair(1).hub.spec


@run_on_core(core_ids=("east",))
async def test_restart_of_the_process_keeps_the_epoch_and_needs_no_hub(core):
    disconnect_machines(core, MACHINE_IDS)
    core.nodes["east"].restart()

    assert await publish_unseen(core, 1) == 2


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_watermark_that_is_restored_without_a_reboot_issues_no_number_again(core):
    await asyncio.sleep(5)
    images, number = copy_images(core), await publish_unseen(core, 1)
    restore_images(core, images, is_reboot=False)
    disconnect_machines(core, [])
    assert await core.client.publish_models(build_pair(2), True, True) > number


@pytest.mark.parametrize("clock_error_s", [-YEAR_S, 0, YEAR_S])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_each_recovery_takes_the_next_block_whatever_the_clocks_show(core, clock_error_s):
    await asyncio.sleep(5)
    for block_index in (1, 2):
        for index, node in enumerate(core.nodes.values()):
            node.clock_error_s += 1_800_000_000 + index * clock_error_s - node.get_unix_time_s()
        restore_disks(core)
        await core.get_leader_id()

        assert core.get_snapshot().released.number == block_index * BLOCK_SIZE + 1
        await asyncio.sleep(5)


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_failed_attempts_and_restarts_during_a_recovery_use_one_block(core, monkeypatch):
    await asyncio.sleep(5)
    monkeypatch.setattr(GenerationFetcher, "fetch_generation", mock.AsyncMock(side_effect=RetryLaterError("slow link")))
    restore_disks(core)
    for _ in range(5):
        await asyncio.sleep(5)
        core.nodes["east"].restart()
    monkeypatch.undo()
    monkeypatch.setattr(Replica, "commit_state", mock.AsyncMock(side_effect=RetryLaterError("no quorum")))
    await asyncio.sleep(30)
    monkeypatch.undo()

    await core.get_leader_id()

    assert core.get_snapshot().state.min_generation == BLOCK_SIZE + 1


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_core_issues_no_number_beyond_its_block(core, monkeypatch):
    monkeypatch.setattr(epochs, "BLOCK_SIZE", 8)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    for number in range(2, 9):
        assert await core.client.publish_models(build_pair(number % 2), True, True) == number
    with pytest.raises(UnreachableError, match="epoch 1 has used its numbers"):
        await core.client.roll_back()

    disconnect_machines(core, [])

    assert await core.client.roll_back() == core.get_snapshot().state.min_generation > 8


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_needless_exclusion_leaves_the_hub_in_the_quorum_and_takes_the_next_block(core):
    await asyncio.sleep(5)
    restore_disks(core)

    await exclude_hub(core, "hub")

    assert core.get_snapshot().state.min_generation == BLOCK_SIZE + 1
    await assert_served(core, build_pair())


def test_forced_epochs_from_one_state_differ_and_leave_room_for_unseen_ones():
    numbers = sorted(epochs.draw_forced_epoch(50_000_000, Random(seed)) for seed in range(100))
    assert numbers[0] > 50_000_000 + epochs.UNSEEN_BLOCK_COUNT * BLOCK_SIZE
    assert all(second - first > 100 for first, second in itertools.pairwise(numbers))
    assert all(epochs.count_remaining_numbers(number, number) >= BLOCK_SIZE // 2 for number in numbers)


def test_many_forced_epochs_stay_within_32_bits():
    random, number = Random(0), 50_000_000
    for _ in range(500):
        previous, number = number, epochs.draw_forced_epoch(number, random)
        assert epochs.select_epoch(previous) < number < (1 << 32) - BLOCK_SIZE


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_command_just_after_the_boot_of_an_image_waits_for_the_hub_that_has_newer_numbers(core):
    await asyncio.sleep(5)
    images, number = copy_images(core), await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)
    disconnect_machines(core, MACHINE_IDS)
    restore_images(core, images)
    asyncio.get_running_loop().call_later(10, disconnect_machines, core, [])

    assert await core.client.publish_models(build_pair(2), True, True) > number


@TOPOLOGIES
def test_generation_1_that_only_a_tower_holds_is_not_issued_again(core_ids):
    @run_on_core(run_simulated_hub, core_ids=core_ids)
    async def run_test(core):
        core.network.add_node("t0", lambda node: SimulatedTower(node, mock.Mock(), 0).run())
        await wait_until(lambda: core.list_events("generation_activated"))
        destroy_machines(core, MACHINE_IDS)
        restore_disks(core)
        await asyncio.sleep(10)

        number = await core.client.publish_models(build_pair(1))

        assert number > BLOCK_SIZE
        await wait_until(lambda: core.list_events("generation_activated")[-1]["generation"] == number)

    run_test()


@run_on_core(run_simulated_hub, is_published=False, hub_ids=("hub", "other", "third"))
async def test_empty_hubs_start_no_fleet_while_one_is_absent(core):
    disconnect_machines(core, OTHER_MACHINE_IDS)
    with pytest.raises(UnreachableError, match="waiting for other:"):
        await core.client.publish_models(build_pair())

    disconnect_machines(core, [])

    assert await core.client.publish_models(build_pair()) == 1


@run_on_core(run_simulated_hub, is_published=False)
async def test_new_fleet_starts_with_one_machine_down_but_not_at_generation_1(core):
    core.nodes["m2"].power_off()

    number = await core.client.publish_models(build_pair())

    assert number > BLOCK_SIZE
    await core.fold_deltas(build_delta(0, lineage=number))
