"""Two core nodes continue without the third."""

import asyncio

import pytest

from cellcascade.generation.epochs import BLOCK_SIZE
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import UnreachableError
from tests.core.recovery.support import commit_unconfirmed
from tests.core.support import CORE_IDS, MACHINE_IDS, build_pair
from tests.core.virtual_core import run_on_core


@pytest.mark.parametrize("is_reboot", [False, True])
@pytest.mark.parametrize(("lost_id", "restarted_ids"), [("east", ["witness"]), ("witness", ["east", "west"])])
@run_on_core(run_simulated_hub)
async def test_rollback_succeeds_within_15_s_of_a_restart(core, lost_id, restarted_ids, is_reboot):
    await core.client.publish_models(build_pair(1), skip_canary=True)
    core.nodes[lost_id].power_off()
    for node in map(core.nodes.get, restarted_ids):
        node.power_off() if is_reboot else node.process.kill()
        node.restart()
    async with asyncio.timeout(15):
        number = await core.client.roll_back()
    assert number > BLOCK_SIZE if is_reboot else number == 3
    assert core.get_snapshot().released.restores == 1


@run_on_core()
async def test_node_with_an_old_disk_waits_for_the_third_and_names_it(core):
    old_files = dict(core.nodes["witness"].disk.files)
    core.nodes["west"].process.kill()
    await core.client.set_paused(True)
    for core_id in CORE_IDS:
        core.nodes[core_id].process.kill()
    core.nodes["witness"].disk.restore_files(old_files)
    core.nodes["witness"].restart()
    core.nodes["west"].restart()

    with pytest.raises(UnreachableError):
        await core.client.get_status()
    assert "waiting for east; the disk of witness" in core.nodes["west"].context.conditions["awaiting_core_nodes"]
    core.nodes["east"].restart()
    assert (await core.client.get_status()).paused


@run_on_core(run_simulated_hub)
async def test_confirmed_commands_survive_in_the_hubs_when_both_of_their_core_copies_are_gone(core):
    await core.client.publish_models(build_pair(1), skip_canary=True)
    await asyncio.sleep(5)
    old_files = dict(core.nodes["witness"].disk.files)
    core.nodes["west"].process.kill()
    await core.client.roll_back()
    await core.client.set_paused(True)
    core.nodes["east"].power_off()
    core.nodes["witness"].power_off()
    core.nodes["witness"].disk.restore_files(old_files)
    core.nodes["witness"].restart()
    core.nodes["west"].restart()
    await asyncio.sleep(30)
    assert "waiting for east:" in (await core.client.get_status()).suspension

    core.nodes["east"].disk.restore_files({})
    core.nodes["east"].restart()

    await core.get_leader_id()
    status = await core.client.get_status()
    assert status.paused and status.release.head > 3
    assert (await core.client.fetch_models()).tower.spec == build_pair().tower.spec


@run_on_core(run_simulated_hub)
async def test_third_node_that_has_not_rebooted_ends_the_wait_for_a_recovery(core):
    await asyncio.sleep(5)
    core.network.blocked_pairs.update((machine_id, core_id) for machine_id in MACHINE_IDS for core_id in CORE_IDS)
    core.nodes["east"].process.kill()
    core.nodes["witness"].power_off()
    core.nodes["witness"].restart()
    with pytest.raises(UnreachableError, match="waiting for hub"):
        await core.client.publish_models(build_pair(1))
    core.nodes["east"].restart()
    await commit_unconfirmed(core.client.publish_models(build_pair(1)))
    assert core.get_snapshot().head.number == 2


@pytest.mark.parametrize("seed", [0, 3])
@pytest.mark.parametrize("rebooted_ids", [("east", "witness"), ("west", "witness")])
@run_on_core(run_simulated_hub)
async def test_rebooted_nodes_form_one_cluster_with_a_third_node_on_a_slow_link(core, rebooted_ids, seed):
    await asyncio.sleep(5)
    random = core.network.loop.random
    core.network.draw_delay_s = lambda: 0.3 * random.random()
    core.events.clear()
    for core_id in rebooted_ids:
        core.nodes[core_id].power_off()
    await asyncio.sleep(random.random())
    for core_id in rebooted_ids:
        core.nodes[core_id].restart()

    await core.client.set_paused(True)

    assert sorted(event["node"] for event in core.list_events("etcd_started")) == sorted(CORE_IDS)


@run_on_core(run_simulated_hub)
async def test_rebooted_nodes_continue_without_a_third_node_that_answers_but_has_a_full_disk(core):
    await asyncio.sleep(5)
    core.nodes["east"].disk.is_full = True
    for node in map(core.nodes.get, CORE_IDS):
        node.power_off()
        node.restart()

    async with asyncio.timeout(15):
        await core.client.set_paused(True)
