"""Which hubs count, also while their set changes and after one has lost its records."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from cellcascade.core.quorum.writer import REMOVAL_TIMEOUT_S
from cellcascade.generation.quorum import STORE_RECORDS
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import CallError
from tests.core.recovery.support import (
    commit_unconfirmed,
    copy_disks,
    destroy_machines,
    disconnect_machines,
    exclude_hub,
    get_condition,
    restore_disks,
)
from tests.core.support import build_delta, build_fleet, build_pair, wait_until
from tests.core.virtual_core import PERIOD_S, run_on_core

HUB_IDS = ("hub", "hub1", "hub2", "hub3", "hub4")


def list_machines(*hub_indices):
    return [f"m{3 * hub_index + index}" for hub_index in hub_indices for index in range(3)]


def push_hubs(core, *hub_indices):
    """Give every node a fleet file with these hubs, and start the new machines."""
    hubs = build_fleet(hub_ids=HUB_IDS).hubs
    core.network.fleet = fleet = replace(core.network.fleet, hubs=tuple(hubs[index] for index in hub_indices))
    for node_id, node in core.nodes.items():
        if node_id.startswith("m") and node_id not in fleet.machines_by_id:
            node.power_off()
        else:
            node.context.set_fleet(fleet)
    for machine_id in sorted(fleet.machines_by_id.keys() - core.nodes.keys()):
        core.network.add_node(machine_id, run_simulated_hub)


async def wait_for_hub_set(core, *hub_indices):
    expected = (tuple(HUB_IDS[index] for index in hub_indices),)
    await wait_until(lambda: core.get_snapshot().state.release.hub_sets == expected)
    await asyncio.sleep(2)


async def get_suspension(core):
    await asyncio.sleep(30)
    return (await core.client.get_status()).suspension


@pytest.mark.parametrize(
    ("hub_count", "write_count", "recovery_count"), [(1, 1, 1), (2, 1, 2), (3, 2, 2), (4, 2, 3), (5, 3, 3)]
)
def test_quorum_sizes(hub_count, write_count, recovery_count):
    @run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=HUB_IDS[:hub_count])
    async def run_test(core):
        disconnect_machines(core, list_machines(*range(write_count - 1, hub_count)))
        await commit_unconfirmed(core.client.set_paused(False))
        disconnect_machines(core, list_machines(*range(write_count, hub_count)))
        await core.fold_deltas(build_delta(0))
        await core.client.set_paused(True)

        disconnect_machines(core, list_machines(*range(hub_count - recovery_count + 1)))
        restore_disks(core)
        assert "waiting for hub" in await get_suspension(core)
        disconnect_machines(core, list_machines(*range(hub_count - recovery_count)))

        assert await get_suspension(core) is None
        assert (await core.client.get_status()).paused and build_delta(0).id in core.get_snapshot().ledger

    run_test()


@run_on_core(run_simulated_hub, hub_ids=HUB_IDS[:3])
async def test_replaced_hub_counts_in_no_recovery_before_its_refill(core):
    disconnect_machines(core, list_machines(2))
    await core.client.set_paused(True)
    disconnect_machines(core, list_machines(0))
    destroy_machines(core, list_machines(1))
    restore_disks(core)
    assert "waiting for hub:" in await get_suspension(core)

    disconnect_machines(core, [])
    assert await get_suspension(core) is None

    disconnect_machines(core, list_machines(0, 2))
    destroy_machines(core, list_machines(0), is_replaced=False)
    restore_disks(core)
    disconnect_machines(core, [])
    assert await get_suspension(core) is None and (await core.client.get_status()).paused


@run_on_core(run_simulated_hub, hub_ids=HUB_IDS[:3])
async def test_running_core_refills_a_replaced_hub_without_a_new_release(core):
    await core.client.set_paused(True)
    await asyncio.sleep(5)
    destroy_machines(core, list_machines(1))
    await asyncio.sleep(10)

    destroy_machines(core, list_machines(0), is_replaced=False)
    restore_disks(core)

    assert await get_suspension(core) is None and (await core.client.get_status()).paused


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_recovery_from_an_old_disk_follows_the_newest_set_of_hubs(core):
    disks = copy_disks(core)
    push_hubs(core, 0, 1, 2)
    await wait_for_hub_set(core, 0, 1, 2)
    disconnect_machines(core, list_machines(0))
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(5)

    disconnect_machines(core, list_machines(1, 2))
    restore_disks(core, disks)

    assert "waiting for hub1, hub2:" in await get_suspension(core)
    disconnect_machines(core, list_machines(1))
    assert (await core.client.fetch_models()).tower.spec == build_pair(1).tower.spec


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=HUB_IDS[:2])
async def test_hub_leaves_the_set_only_after_the_others_store_the_generations(core, monkeypatch):
    disconnect_machines(core, list_machines(0))
    await core.client.publish_models(build_pair(1), True, True)
    for machine_id in list_machines(0):  # They store releases, but no weights.
        monkeypatch.setattr(core.nodes[machine_id].disk, "append_file", mock.Mock(side_effect=OSError("I/O error")))
    disconnect_machines(core, [])
    push_hubs(core, 0)
    await asyncio.sleep(PERIOD_S)
    assert core.get_snapshot().state.release.hub_sets == (HUB_IDS[:2], HUB_IDS[:1])

    monkeypatch.undo()

    await wait_for_hub_set(core, 0)
    restore_disks(core)
    assert (await core.client.fetch_models()).tower.spec == build_pair(1).tower.spec


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=HUB_IDS[:2])
async def test_removal_is_confirmed_once_the_other_hubs_can_replace_the_core(core):
    disconnect_machines(core, list_machines(1))
    await core.fold_deltas(delta := build_delta(0))
    with pytest.raises(CallError, match="too few hubs have stored"):
        await core.client.confirm_removal(["hub"])
    disconnect_machines(core, [])

    await core.client.confirm_removal(["hub"])

    destroy_machines(core, list_machines(0), is_replaced=False)
    restore_disks(core)
    await exclude_hub(core, "hub")
    await wait_until(lambda: delta.id in core.get_snapshot().ledger)


@pytest.mark.parametrize("is_down_before", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=HUB_IDS[:3])
async def test_removal_keeps_the_quorum_while_another_hub_is_down(core, is_down_before):
    disconnect_machines(core, list_machines(2) if is_down_before else [])
    await core.client.confirm_removal(["hub1"])
    disconnect_machines(core, list_machines(2))
    await asyncio.sleep(PERIOD_S)
    push_hubs(core, 0, 2)

    await core.client.set_paused(True)
    assert core.get_snapshot().state.release.hub_sets == (("hub", "hub2"),)


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=HUB_IDS[:2])
async def test_hub_joins_again_if_no_push_follows_its_removal(core):
    await core.client.confirm_removal(["hub1"])
    assert core.get_snapshot().state.release.hub_sets == (("hub",),)

    await asyncio.sleep(REMOVAL_TIMEOUT_S)

    await wait_for_hub_set(core, 0, 1)


@pytest.mark.parametrize("hub_count", [2, 3])
def test_removed_hub_does_not_delay_the_refill_of_a_rebuilt_one(hub_count):
    """The case of simulation seed 6694."""

    @run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=HUB_IDS[:hub_count])
    async def run_test(core):
        destroy_machines(core, list_machines(hub_count - 1), is_replaced=False)
        destroy_machines(core, list_machines(0))
        await commit_unconfirmed(core.client.set_paused(False))

        push_hubs(core, *range(hub_count - 1))

        await wait_for_hub_set(core, *range(hub_count - 1))
        await core.client.set_paused(True)
        restore_disks(core)
        assert await get_suspension(core) is None and (await core.client.get_status()).paused

    run_test()


@run_on_core(run_simulated_hub, hub_ids=HUB_IDS[:3])
async def test_idle_core_reports_a_lost_quorum_and_accepts_an_exclusion(core):
    await core.client.set_paused(True)
    await asyncio.sleep(PERIOD_S)
    destroy_machines(core, list_machines(1, 2), is_replaced=False)
    await asyncio.sleep(30)

    assert "waiting for hub1, hub2:" in await get_condition(core, "no_hub_quorum")
    await core.client.call_leader(EXCLUDE_HUBS, Exclusion(list(HUB_IDS[1:3])))
    await wait_for_hub_set(core, 0)


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_hubs_that_are_not_installed_yet_raise_no_quorum(core):
    disconnect_machines(core, list_machines(1, 2, 3))
    push_hubs(core, 0, 1, 2, 3)

    await core.fold_deltas(build_delta(0))
    restore_disks(core)

    assert await get_suspension(core) is None


@pytest.mark.parametrize("is_joined", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=HUB_IDS[:2])
async def test_empty_hub_that_joins_while_another_is_destroyed_blocks_no_write(core, is_joined):
    destroy_machines(core, list_machines(0), is_replaced=False)
    await core.client.set_paused(True)
    if is_joined:  # It loses its disks between the two steps of the change.
        core.triggers["hub_set_changed"] = lambda node: destroy_machines(core, list_machines(2))
    push_hubs(core, 0, 1, 2)

    await wait_for_hub_set(core, 0, 1, 2)
    await core.client.set_paused(False)


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=HUB_IDS[:3])
async def test_removal_of_most_hubs_at_once_needs_their_exclusion(core):
    push_hubs(core, 0)
    await commit_unconfirmed(core.client.set_paused(True))

    await core.client.call_leader(EXCLUDE_HUBS, Exclusion(list(HUB_IDS[1:3])))

    await wait_for_hub_set(core, 0)
    await core.client.set_paused(False)


@run_on_core(run_simulated_hub, hub_ids=HUB_IDS[:3])
async def test_idle_core_calls_only_the_absent_machines(core, monkeypatch):
    core.nodes["m8"].power_off()
    await core.client.set_paused(True)
    await asyncio.sleep(PERIOD_S)
    called_ids, node = set(), core.nodes[await core.get_leader_id()]
    send_request = node.send_request

    async def record_request(peer_id, name, *arguments):
        if name == STORE_RECORDS.name:
            called_ids.add(peer_id)
        return await send_request(peer_id, name, *arguments)

    monkeypatch.setattr(node, "send_request", record_request)
    await asyncio.sleep(5 * PERIOD_S)

    assert called_ids == {"m8"}


@run_on_core(run_simulated_hub, hub_ids=HUB_IDS[:2])
async def test_recovery_uses_hubs_that_each_reach_only_one_site(core):
    await core.client.set_paused(True)
    for site_id, hub_index in (("east", 0), ("west", 1)):
        for machine_id in list_machines(hub_index):
            core.network.blocked_pairs.update([(site_id, machine_id), (machine_id, site_id)])

    restore_disks(core, copy_disks(core))

    assert await get_suspension(core) is None
    await core.client.set_paused(False)
