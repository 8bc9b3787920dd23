"""A restored core accepts no command before it has the revocations that its hubs hold."""

import asyncio

import pytest

from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import UnreachableError
from cellcascade.settings.messages import REVOCATIONS_LEASE_S
from tests.core.recovery.support import (
    OTHER_MACHINE_IDS,
    TWO_HUBS,
    commit_unconfirmed,
    disconnect_machines,
    restore_disks,
)
from tests.core.recovery.test_numbering import copy_images, restore_images
from tests.core.support import CORE_IDS, MACHINE_IDS, build_pair
from tests.core.virtual_core import run_on_core


@pytest.mark.parametrize("has_current_follower", [False, True])
@run_on_core(run_simulated_hub)
async def test_a_recovery_waits_for_the_revocations_of_the_hubs(core, has_current_follower):
    await core.client.publish_models(build_pair(1), skip_canary=True)
    for core_id in CORE_IDS:
        core.nodes[core_id].power_off()
    for machine_id in MACHINE_IDS:
        core.nodes[machine_id].context.revocations_version = 3
    for core_id in CORE_IDS:
        core.nodes[core_id].restart()
    await asyncio.sleep(15)
    follower_id = "east" if (await core.client.get_status()).leader_id == "west" else "west"
    core.nodes[follower_id].context.revocations_version = 3 * has_current_follower
    with pytest.raises(UnreachableError):
        await core.client.set_paused(True)
    for core_id in CORE_IDS:
        core.nodes[core_id].context.revocations_version = 3
    await core.client.set_paused(True)


def set_settings_version(core, node_ids, version):
    for node_id in node_ids:
        core.nodes[node_id].context.revocations_version = version


def list_serving_ids(core):
    """Return the core nodes that serve an operator who has not proved the authority's key."""
    return [core_id for core_id, service in core.services.items() if service.has_confirmed_revocations()]


@run_on_core(run_simulated_hub)
async def test_site_that_is_cut_off_from_the_other_core_nodes_stops_serving_operators(core):
    await asyncio.sleep(10)
    assert list_serving_ids(core) == list(CORE_IDS)
    core.network.blocked_pairs.update(("west", key) for key in CORE_IDS)
    await asyncio.sleep(REVOCATIONS_LEASE_S)
    assert "west" not in list_serving_ids(core)
    core.network.blocked_pairs.clear()
    await asyncio.sleep(20)
    assert list_serving_ids(core) == list(CORE_IDS)


@pytest.mark.parametrize("is_published", [False, True])
@pytest.mark.parametrize("has_image", [False, True])
def test_a_restored_core_serves_operators_only_with_the_settings_of_the_confirmed_revocation(has_image, is_published):
    @run_on_core(run_simulated_hub, is_published=is_published, hub_ids=TWO_HUBS)
    async def run_test(core):
        await asyncio.sleep(10)
        images = copy_images(core)
        assert list_serving_ids(core) == list(CORE_IDS)
        disconnect_machines(core, OTHER_MACHINE_IDS)
        set_settings_version(core, CORE_IDS, 3)
        await core.client.confirm_revocations(3)

        disconnect_machines(core, MACHINE_IDS)
        restore_images(core, images) if has_image else restore_disks(core)
        for _ in range(300):
            await asyncio.sleep(0.1)
            assert not list_serving_ids(core)
        disconnect_machines(core, [])
        await core.get_leader_id()
        await asyncio.sleep(5)
        assert not list_serving_ids(core)

        set_settings_version(core, ["west"], 3)
        assert list_serving_ids(core) == ["west"]

    run_test()


@run_on_core(run_simulated_hub)
async def test_a_revocation_needs_its_settings_on_the_leader_and_a_quorum_of_hubs(core):
    with pytest.raises(UnreachableError, match="has yet to receive settings 3"):
        await core.client.confirm_revocations(3)
    set_settings_version(core, CORE_IDS, 3)
    disconnect_machines(core, MACHINE_IDS)
    await commit_unconfirmed(core.client.confirm_revocations(3))
    disconnect_machines(core, [])
    await asyncio.sleep(5)
    await core.client.confirm_revocations(2)
    assert (await core.get_release()).revocations_version == 3


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_a_recovery_waits_while_the_settings_lack_a_hub_of_the_fleet(core):
    core.nodes["east"].power_off()
    core.nodes["east"].restart()
    core.nodes["east"].context.unlisted_hub_ids = frozenset(["added"])
    with pytest.raises(UnreachableError, match="settings lack added"):
        await core.client.set_paused(True)
    core.nodes["east"].context.unlisted_hub_ids = frozenset()
    await core.client.set_paused(True)
