"""The core issues numbers without knowing an earlier epoch, because its hubs are excluded or destroyed.

No such core can order its numbers (docs/guarantees.md). It continues above them once any witness is connected.
"""

import asyncio
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from cellcascade.generation import epochs
from cellcascade.generation.manifest import Signed
from cellcascade.generation.messages import POLL_HUB, HubPoll
from cellcascade.lab.simulation.daemons import SimulatedTower, run_simulated_hub
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    TWO_HUBS,
    copy_disks,
    destroy_core_and_hub,
    destroy_machines,
    disconnect_machines,
    exclude_hub,
    restore_disks,
)
from tests.core.support import MACHINE_IDS, build_pair, wait_until
from tests.core.virtual_core import run_idle_node, run_on_core


def start_tower(core):
    return core.network.add_node("t0", lambda node: SimulatedTower(node, mock.Mock(), 0).run())


def list_activations(core):
    return [event["generation"] for event in core.list_events("generation_activated")]


async def wait_for_released_generation(core):
    def is_activated():
        released, events = core.get_snapshot().released, core.list_events("generation_activated")
        return (
            released
            and events
            and events[-1]["content_hash"] == released.content_hash
            and (events[-1]["generation"] == released.number)
        )

    await wait_until(is_activated)


def force_epoch(monkeypatch, epoch):
    """Only the next draw has this result."""
    draws, draw_epoch = [epoch], epochs.draw_forced_epoch
    monkeypatch.setattr(epochs, "draw_forced_epoch", lambda *items: draws.pop() if draws else draw_epoch(*items))


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("is_hub_destroyed", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_tower_of_a_higher_forced_epoch_does_not_go_back_and_takes_the_next_release(
    core, monkeypatch, is_hub_destroyed, is_rebooted
):
    tower = start_tower(core)
    await wait_for_released_generation(core)
    disks = copy_disks(core)
    for epoch in (40_000_001, 2_000_001):
        disconnect_machines(core, MACHINE_IDS)
        restore_disks(core, disks)
        force_epoch(monkeypatch, epoch)
        await exclude_hub(core, "hub")
        assert (await core.get_release()).released == epoch
        if epoch == 2_000_001:
            destroy_machines(core, MACHINE_IDS if is_hub_destroyed else [])
            if is_rebooted:
                tower.power_off()
                tower.restart()
        disconnect_machines(core, [])
        await wait_for_released_generation(core)

    number = await core.client.publish_models(build_pair(1), True, True)

    await wait_until(lambda: list_activations(core)[-1] == number)
    assert list_activations(core) == sorted(list_activations(core)) and 40_000_001 in list_activations(core)


@pytest.mark.parametrize("seed", range(4))
@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_tower_orders_two_forced_recoveries_that_share_no_hub(core, monkeypatch, seed):
    """It shows its generation to its standby hub, and then loses its disk and its home hub."""
    tower = start_tower(core)
    await wait_for_released_generation(core)
    disks = copy_disks(core)
    disconnect_machines(core, OTHER_MACHINE_IDS)
    restore_disks(core, disks)
    force_epoch(monkeypatch, 60_000_001)
    await exclude_hub(core, "other")
    await wait_for_released_generation(core)
    await asyncio.sleep(30)

    destroy_machines(core, [*MACHINE_IDS, "t0"], is_replaced=False)
    disconnect_machines(core, [])
    restore_disks(core, disks)
    await exclude_hub(core, "hub")
    tower.restart()

    await wait_for_released_generation(core)
    assert list_activations(core)[-1] > list_activations(core)[-2] == 60_000_001


@pytest.mark.parametrize(("old_head", "new_head"), [(1, 1), (3, 1), (2, 2)])
@pytest.mark.parametrize("is_core_rebooted", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_late_tower_ends_the_numbers_that_a_fleet_without_any_record_has_repeated(
    core, old_head, new_head, is_core_rebooted
):
    """The core and its hub see what they see in a new fleet, so they start at generation 1."""
    tower = start_tower(core)
    for seed in range(1, old_head):
        await core.client.publish_models(build_pair(seed), True, True)
    await wait_for_released_generation(core)
    tower.process.kill()
    await destroy_core_and_hub(core)
    for number in range(1, new_head + 1):
        assert await core.client.publish_models(build_pair(3 + number), True, True) == number
    if is_core_rebooted:
        await asyncio.sleep(5)
        restore_disks(core, copy_disks(core))
        await core.get_leader_id()

    tower.restart()

    await wait_for_released_generation(core)
    assert list_activations(core)[-1] > old_head
    assert core.get_snapshot().released.hub.spec == core.get_snapshot().manifests[new_head].hub.spec


@pytest.mark.parametrize("is_forged", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_false_number_of_a_tower_starts_no_recovery(core, is_forged):
    await asyncio.sleep(5)
    signed = core.get_snapshot().signed_manifests[1]
    body = msgspec.msgpack.encode(replace(core.get_snapshot().head, number=1 << 30))
    manifest = Signed(body, signed.signature) if is_forged else signed
    poll = HubPoll(1 << 40, (), active=1 << 30, newest_number=1 << 30, newest_manifest=manifest)

    await core.network.add_node("t0", run_idle_node).call_method("m0", POLL_HUB, poll)

    await asyncio.sleep(30)
    assert (await core.get_release()).min_generation == 1
