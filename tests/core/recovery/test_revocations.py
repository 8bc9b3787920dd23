"""A restored core accepts no command before it has the revocations that its hubs hold."""

import asyncio

import pytest

from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import UnreachableError
from tests.core.recovery.test_core_loss import disconnect_machines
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


@run_on_core(run_simulated_hub)
async def test_the_reports_of_a_hub_let_an_operator_without_the_authority_exclude(core):
    await core.client.publish_models(build_pair(1), skip_canary=True)
    for node_id in (*CORE_IDS, *MACHINE_IDS):
        core.nodes[node_id].power_off()
    for core_id in CORE_IDS:
        core.nodes[core_id].restart()
        core.nodes[core_id].context.may_lack_revocations = True
    await asyncio.sleep(15)
    with pytest.raises(UnreachableError, match="may lack revocations"):
        await core.client.call_leader(EXCLUDE_HUBS, Exclusion([], 0.0))
    for machine_id in MACHINE_IDS[:2]:
        core.nodes[machine_id].restart()
    assert (await core.client.call_leader(EXCLUDE_HUBS, Exclusion([], 0.0))).is_recovering


@pytest.mark.parametrize("is_hub_connected", [False, True])
@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_a_restored_image_with_its_watermark_accepts_no_command_without_the_revocations(core, is_hub_connected):
    await asyncio.sleep(5)
    for machine_id in MACHINE_IDS:
        core.nodes[machine_id].context.revocations_version = 3
    disconnect_machines(core, () if is_hub_connected else MACHINE_IDS)
    restore_images(core, copy_images(core))
    context, core.client.requires_hub = core.nodes["east"].context, is_hub_connected
    context.may_lack_revocations = True
    for run_command in (
        lambda: core.client.set_paused(True),
        lambda: core.client.set_pinned(1, True),
        lambda: core.client.set_validation_rows(None),
        lambda: core.client.roll_back(1),
        lambda: core.client.publish_models(build_pair(1), True, True),
        lambda: core.client.call_leader(EXCLUDE_HUBS, Exclusion([], 0.0)),
    ):
        with pytest.raises(UnreachableError, match="may lack revocations"):
            await run_command()
    if is_hub_connected:
        context.revocations_version = 3
    else:
        context.may_lack_revocations = False
    await core.client.set_paused(True)


@run_on_core(run_simulated_hub, core_ids=("east",))
async def test_a_recovery_waits_while_the_settings_lack_a_hub_of_the_fleet(core):
    core.nodes["east"].power_off()
    core.nodes["east"].restart()
    core.nodes["east"].context.unlisted_hub_ids = frozenset(["added"])
    with pytest.raises(UnreachableError, match="settings lack added"):
        await core.client.set_paused(True)
    core.nodes["east"].context.unlisted_hub_ids = frozenset()
    await core.client.set_paused(True)
