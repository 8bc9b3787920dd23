"""Power losses without damage to any disk, while another hub is down."""

import asyncio
from unittest import mock

from cellcascade.core.recovery.numbering import MIN_SKIPPED_GENERATIONS
from cellcascade.lab.simulation.daemons import SimulatedTower, run_simulated_hub
from tests.core.recovery.test_core_loss import OTHER_MACHINE_IDS
from tests.core.support import CORE_IDS, build_pair, wait_until
from tests.core.virtual_core import run_on_core


def cut_power(core, restarted_ids, stopped_ids):
    for node_id in (*restarted_ids, *stopped_ids):
        core.nodes[node_id].power_off()
    for node_id in restarted_ids:
        core.nodes[node_id].restart()


@run_on_core(run_simulated_hub, hub_ids=("hub", "other"))
async def test_core_with_persistent_watermarks_waits_for_no_absent_hub(core):
    await core.client.publish_models(build_pair(1), True, True)
    for core_id in CORE_IDS:
        core.nodes[core_id].has_persistent_watermark = True
    cut_power(core, CORE_IDS, ("m2", *OTHER_MACHINE_IDS))

    assert await core.client.roll_back() > MIN_SKIPPED_GENERATIONS
    snapshot = core.get_snapshot()
    assert snapshot.head.restores == 1 and not snapshot.state.unread_hub_ids
    assert not core.list_events("core_state_recovered")


@run_on_core(run_simulated_hub)
async def test_core_nodes_that_reboot_in_turn_skip_no_number(core):
    for core_id in CORE_IDS:
        core.nodes[core_id].has_persistent_watermark = True
        cut_power(core, [core_id], [])
        await asyncio.sleep(20)
    for core_id in CORE_IDS:
        core.nodes[core_id].restart()

    assert await core.client.publish_models(build_pair(1), True, True) == 2


@run_on_core(run_simulated_hub, hub_ids=("hub", "other"))
async def test_tower_serves_from_the_watermarks_of_its_hub_while_the_core_waits_for_another_hub(core):
    for machine_id in ("m0", "m1"):
        core.nodes[machine_id].has_persistent_watermark = True
    core.network.add_node("t0", lambda node: SimulatedTower(node, mock.Mock(), 0).run())
    await core.client.publish_models(build_pair(1), True, True)
    await asyncio.sleep(10)
    core.events.clear()
    cut_power(core, (*CORE_IDS, "m0", "m1", "t0"), ("m2", *OTHER_MACHINE_IDS))

    await wait_until(lambda: core.list_events("generation_activated"), timeout_s=20)
    assert core.list_events("generation_activated")[0]["generation"] == 2
    await wait_until(lambda: "waiting for other" in core.nodes["east"].context.conditions.get("awaiting_hubs", ""))
