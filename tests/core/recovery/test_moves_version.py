"""Every core knows the settings version of each move that a hub has passed to a tower."""

import asyncio

import pytest
from msgspec.structs import replace

from cellcascade.generation.registry_messages import READ_REGISTRY
from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.core.recovery.support import OTHER_MACHINE_IDS, TWO_HUBS, disconnect_machines, restore_disks
from tests.core.recovery.test_numbering import copy_images, restore_images
from tests.core.support import CORE_IDS, MACHINE_IDS
from tests.core.virtual_core import run_on_core


def set_settings_version(core, node_ids, version):
    for node_id in node_ids:
        core.nodes[node_id].context.set_fleet(replace(core.network.fleet, settings_version=version))


def list_outdated_ids(core):
    return tuple(key for key, node in core.nodes.items() if "settings_outdated" in node.context.conditions)


@pytest.mark.parametrize("is_published", [False, True])
@pytest.mark.parametrize("has_image", [False, True])
def test_a_restored_core_tells_the_hubs_that_have_missed_a_move(has_image, is_published):
    @run_on_core(run_simulated_hub, is_published=is_published, hub_ids=TWO_HUBS)
    async def run_test(core):
        await asyncio.sleep(10)
        images = copy_images(core)
        disconnect_machines(core, OTHER_MACHINE_IDS)
        set_settings_version(core, (*CORE_IDS, *MACHINE_IDS), 3)
        assert await core.nodes["m0"].context.commit_moves(3)

        restore_images(core, images) if has_image else restore_disks(core)
        disconnect_machines(core, [])
        await asyncio.sleep(60)

        leader_id = await core.get_leader_id()
        assert core.nodes[leader_id].context.fleet.settings_version == 0
        assert (await core.nodes["m3"].call_method(leader_id, READ_REGISTRY, {})).moves_version == 3
        assert list_outdated_ids(core) == OTHER_MACHINE_IDS
        set_settings_version(core, OTHER_MACHINE_IDS, 4)
        await asyncio.sleep(1)
        assert not list_outdated_ids(core)

    run_test()


@run_on_core(run_simulated_hub, hub_ids=(*TWO_HUBS, "third"))
async def test_a_move_needs_its_settings_on_the_leader_and_a_write_quorum_of_hubs(core):
    commit_moves = core.nodes["m0"].context.commit_moves
    assert not await commit_moves(3)
    assert (await core.get_release()).moves_version == 0

    set_settings_version(core, CORE_IDS, 3)
    disconnect_machines(core, core.network.fleet.machines_by_id.keys() - set(MACHINE_IDS))
    for _ in range(10):
        assert not await commit_moves(3)
    disconnect_machines(core, [])
    await asyncio.sleep(10)
    assert await commit_moves(3) and await core.nodes["m1"].context.commit_moves(2)
    assert (await core.get_release()).moves_version == 3
