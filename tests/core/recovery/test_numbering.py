"""One generation number has one content, also after the restore of a machine image and under a wrong clock."""

import asyncio
import itertools
from random import Random

import msgspec
import pytest

from cellcascade.core.store.checkpoint import CHECKPOINT_NAME, EPOCH_ORIGIN_UNIX_S, Checkpoint, CheckpointFile
from cellcascade.core.store.state import CoreState
from cellcascade.generation.epochs import BLOCK_SIZE
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import UnreachableError
from cellcascade.storage.watermarked_file import WatermarkedFile
from tests.core.recovery.test_command_survival import assert_served
from tests.core.recovery.test_core_loss import (
    OTHER_MACHINE_IDS,
    TOPOLOGIES,
    copy_disks,
    disconnect_machines,
    restore_disks,
)
from tests.core.recovery.test_delta_survival import TWO_HUBS, exclude_hub, get_condition, set_clock_after_refusal
from tests.core.support import MACHINE_IDS, build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core

YEAR_S = 365 * 86_400
UNSEEN_COMMIT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no connected hub has seen the commit")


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
    return await core.client.publish_models(build_pair(seed), True, True)


@TOPOLOGIES
@pytest.mark.parametrize("is_hub_connected", [False, pytest.param(True, marks=UNSEEN_COMMIT)])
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
        assert numbers == sorted(set(numbers))

    run_test()


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_rebooted_core_creates_no_generation_before_a_hub_reports(core):
    await asyncio.sleep(5)
    disconnect_machines(core, MACHINE_IDS)
    restore_images(core, copy_images(core))
    assert "the core has rebooted" in await get_condition(core, "awaiting_hubs")
    core.nodes["east"].restart()
    with pytest.raises(UnreachableError, match="the core has rebooted"):
        await core.client.publish_models(build_pair(1), True, True)
    await assert_served(core, build_pair())

    disconnect_machines(core, MACHINE_IDS[1:])

    assert await core.client.publish_models(build_pair(1), True, True) == 2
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
    await exclude_hub(core, "hub")
    await wait_until(lambda: core.get_snapshot().state.min_generation > 1)
    core.client.requires_hub = False
    for is_paused in (True, False) * 3:  # Each raises the release's sequence.
        await core.client.set_paused(is_paused)

    disconnect_machines(core, [])

    await wait_until(lambda: core.list_events("core_state_recovered"))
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
async def test_checkpoint_without_a_boot_id_causes_no_skip(core):
    node = core.nodes["east"]
    node.process.kill()
    fields = msgspec.structs.asdict(CheckpointFile(node.context).checkpoint)
    del fields["boot_id"], fields["has_rebooted"]
    WatermarkedFile(node.disk, node.watermark, CHECKPOINT_NAME, Checkpoint, node.context.random).write_record(
        fields, True
    )
    node.restart()

    assert await core.client.publish_models(build_pair(1), True, True) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without a reboot, it equals a restart of the process")
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_watermark_that_is_restored_without_a_reboot_issues_no_number_again(core):
    await asyncio.sleep(5)
    images, number = copy_images(core), await publish_unseen(core, 1)
    restore_images(core, images, is_reboot=False)
    assert await publish_unseen(core, 2) != number


@pytest.mark.parametrize("clock_error_s", [-YEAR_S, YEAR_S])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_core_with_a_wrong_clock_skips_by_the_clocks_of_the_hub(core, clock_error_s):
    await asyncio.sleep(5)
    core.nodes["east"].clock_error_s = clock_error_s
    restore_disks(core)

    number = await core.client.publish_models(build_pair(1), True, True)

    assert 0 < number - BLOCK_SIZE < asyncio.get_running_loop().time() + 5


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_core_without_a_hub_skips_only_when_its_clock_agrees_with_the_operator(core):
    disconnect_machines(core, MACHINE_IDS)
    core.nodes["east"].clock_error_s = YEAR_S
    restore_disks(core)
    await core.client.call_leader(EXCLUDE_HUBS, Exclusion(["hub"]))
    with pytest.raises(UnreachableError, match="needs a second clock"):
        await core.client.publish_models(build_pair(1))

    core.nodes["east"].clock_error_s = 0

    assert await core.client.publish_models(build_pair(1)) > BLOCK_SIZE


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_recovery_without_the_hub_continues_above_one_in_which_no_two_clocks_agreed(core):
    await asyncio.sleep(5)
    disks, nodes = copy_disks(core), [core.nodes[node_id] for node_id in ("east", *MACHINE_IDS)]
    for index, node in enumerate(nodes, 1):
        node.clock_error_s = index * 100
    restore_disks(core)
    await asyncio.sleep(30)
    for node in nodes:
        node.clock_error_s = 0
    number = await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)

    disconnect_machines(core, MACHINE_IDS)
    restore_disks(core, disks)
    await exclude_hub(core, "hub")

    assert core.get_snapshot().state.min_generation > number


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_exclude_that_supplies_the_second_clock_cuts_off_no_connected_hub(core):
    await asyncio.sleep(5)
    for index, machine_id in enumerate(MACHINE_IDS, 1):
        core.nodes[machine_id].clock_error_s = index * 100
    restore_disks(core)
    await asyncio.sleep(30)
    assert "needs a second clock" in core.nodes["east"].context.conditions["awaiting_hubs"]

    await exclude_hub(core, "hub")

    assert not core.get_snapshot().state.excluded_hub_ids
    await assert_served(core, build_pair())


@pytest.mark.parametrize(
    "offset_s",
    [
        100,
        pytest.param(
            0, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="both recoveries have equal inputs")
        ),
    ],
)
@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_all_clocks_that_repeat_at_each_boot_issue_no_number_twice(core, offset_s):
    """Each recovery hears one hub. The clocks of its machines differ by multiples of `offset_s` from the core's."""
    await asyncio.sleep(5)
    disks = copy_disks(core)
    for seed, hub_id, machine_ids in ((1, "other", OTHER_MACHINE_IDS), (2, "hub", MACHINE_IDS)):
        disconnect_machines(core, machine_ids)
        for index, node in enumerate(core.nodes.values()):
            node.clock_error_s += 1_800_000_000 + index * offset_s - node.get_unix_time_s()
        restore_disks(core, disks)
        if offset_s:
            await set_clock_after_refusal(core, hub_id)
        await exclude_hub(core, hub_id)
        for _ in range(3):
            await core.client.publish_models(build_pair(seed), True, True)
    loads = {(event["generation"], event["content_hash"]) for event in core.list_events("generation_loaded")}
    assert len(dict(loads)) == len(loads) >= 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither recovery knows the other's random count")
def test_two_random_skips_from_one_state_issue_no_number_twice():
    """Of 100 recoveries whose confirmed clock is behind the numbers, no two may overlap within a year's generations."""
    generation_count = YEAR_S // 900
    state = CoreState(min_generation=50_000_000)
    first_numbers = sorted(
        skip_issued_numbers(state, [], EPOCH_ORIGIN_UNIX_S, Random(seed)).next_generation for seed in range(100)
    )
    assert all(second - first >= generation_count for first, second in itertools.pairwise(first_numbers))


@pytest.mark.parametrize("is_offset_kept", [True, False])
def test_many_skips_after_a_random_one_stay_within_32_bits(is_offset_kept):
    random = Random(0)
    state = skip_issued_numbers(CoreState(min_generation=50_000_000), [], EPOCH_ORIGIN_UNIX_S, random)
    for day in range(1, 501):
        lowest, time_s = state.next_generation, EPOCH_ORIGIN_UNIX_S + day * 86_400
        state = state if is_offset_kept else msgspec.structs.replace(state, skip_offset=0)
        state = skip_issued_numbers(state, [], time_s, random)
        assert lowest + 10_000 < state.next_generation < 1 << (28 if is_offset_kept else 32)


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
@pytest.mark.parametrize("is_hub_absent", [False, True])
def test_generation_1_that_no_hub_holds_is_not_issued_again(core_ids, is_hub_absent):
    @run_on_core(run_simulated_hub, core_ids=core_ids, hub_ids=TWO_HUBS)
    async def run_test(core):
        nodes = [core.nodes[key] for key in (*MACHINE_IDS, *OTHER_MACHINE_IDS)]
        for node in nodes:
            node.power_off()
            node.disk.restore_files({})
            node.restart()
        restore_disks(core)
        await wait_until(lambda: len(core.list_events("core_state_confirmed")) == 2)
        if is_hub_absent:
            disconnect_machines(core, OTHER_MACHINE_IDS)
            for core_id in core_ids:
                core.nodes[core_id].restart()
            await asyncio.sleep(10)

        number = await core.client.publish_models(build_pair(1))

        assert number > BLOCK_SIZE
        assert core.get_snapshot().state.excluded_hub_ids == ("other",) * is_hub_absent
        disconnect_machines(core, [])
        await wait_until(lambda: all(node.context.metrics["generation"] == number for node in nodes))
        await wait_until(lambda: not core.get_snapshot().state.unread_hub_ids)
        await core.fold_deltas(build_delta(0, lineage=number))
        assert not any(core.nodes[core_id].context.conditions for core_id in core_ids)

    run_test()
