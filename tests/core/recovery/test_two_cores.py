"""A second core starts from a copy of the first one's disk, or from an empty disk, while the first still runs."""

import asyncio
from unittest import mock

import pytest

from cellcascade.admin.core_client import CoreClient
from cellcascade.core.recovery.hub_recovery import HubRecovery
from cellcascade.generation.epochs import BLOCK_SIZE
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.network import VirtualNode
from cellcascade.link.rpc import CallError, RetryLaterError
from tests.core.recovery.support import OTHER_MACHINE_IDS, TWO_HUBS, copy_disks, disconnect_machines, restore_disks
from tests.core.support import CORE_IDS, MACHINE_IDS, wait_until
from tests.core.virtual_core import run_idle_node, run_on_core


async def start_second_core(core, has_copy):
    """Return the first core and a client of it. The hub `other` keeps polling that core."""
    await asyncio.sleep(5)
    first, files = core.nodes["east"], copy_disks(core)
    admin = VirtualNode(core.network, "admin", run_idle_node)
    for node in (admin, *map(core.nodes.get, OTHER_MACHINE_IDS)):
        node.peers = dict(core.nodes)
    core.network.add_node("east", core._run_core)
    restore_disks(core, files if has_copy else None)
    await asyncio.sleep(30)
    return first, CoreClient(core.network.fleet, admin)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("has_copy", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_older_core_stops_with_a_condition(core, has_copy, is_restarted):
    first, first_client = await start_second_core(core, has_copy)
    if is_restarted:
        first.restart()

    await core.client.set_pinned(1, True)
    with pytest.raises(CallError, match="another core has recovered"):
        await first_client.set_paused(True)
    await asyncio.sleep(300)

    release = await core.get_release()
    assert (release.min_generation, release.pinned, release.paused) == (BLOCK_SIZE + 1, (1,), False)
    assert "another core has recovered" in first.context.conditions["core_replaced"]
    assert "another core has recovered" in (await first_client.get_status()).suspension
    assert "core_replaced" not in core.nodes["east"].context.conditions


@run_on_core(run_simulated_hub, core_ids=("east",), hub_ids=TWO_HUBS)
async def test_exclude_continues_the_older_core_with_the_commands_of_the_newer_one(core):
    first, first_client = await start_second_core(core, has_copy=True)
    await core.client.set_pinned(1, True)
    second = core.nodes["east"]

    await first_client.call_leader(EXCLUDE_HUBS, Exclusion(["hub"]))
    await first_client.set_paused(True)
    await asyncio.sleep(30)

    assert (await first_client.get_status()).release.pinned == (1,)
    assert "core_replaced" in second.context.conditions and "core_replaced" not in first.context.conditions


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_promise_of_an_earlier_core_on_an_excluded_hub_stops_no_core(core):
    await asyncio.sleep(5)
    disks = copy_disks(core)
    for _ in range(3):
        restore_disks(core, copy_disks(core))
        await core.client.set_paused(True)
    disconnect_machines(core, MACHINE_IDS)
    restore_disks(core, disks)
    await core.client.call_leader(EXCLUDE_HUBS, Exclusion(["hub"]))
    await core.get_leader_id()

    disconnect_machines(core, [])
    await asyncio.sleep(30)

    await core.client.set_pinned(1, True)
    assert (await core.get_release()).paused


@pytest.mark.parametrize("rebooted_id", ["west", "witness"])
@run_on_core(run_simulated_hub)
async def test_core_does_not_take_its_own_abandoned_recovery_for_another_core(core, monkeypatch, rebooted_id):
    """Two nodes fence the hubs. The third returns before their commit, and proves that the state is current."""
    await asyncio.sleep(5)
    recover_state = mock.AsyncMock(side_effect=RetryLaterError("the download is slow"))
    monkeypatch.setattr(HubRecovery, "recover_state", recover_state)
    core.nodes["east"].process.kill()
    core.nodes[rebooted_id].power_off()
    core.nodes[rebooted_id].restart()
    await wait_until(lambda: recover_state.called)

    core.nodes["east"].restart()
    await wait_until(lambda: core.get_snapshot().is_current)
    monkeypatch.undo()

    await asyncio.sleep(30)
    await core.client.set_paused(True)
    assert not any("core_replaced" in core.nodes[core_id].context.conditions for core_id in CORE_IDS)
