"""The log loss during a hold: neither drift nor a difficult region rejects a good import, and a worse one fails."""

import asyncio

import pytest

from cellcascade.generation.operator_messages import RolloutPlan
from tests.core.release.scripted_fleet import Behavior, ScriptedFleet
from tests.core.support import SITE_IDS, build_pair, wait_until
from tests.core.virtual_core import run_on_core

WEST = {f"t{index}" for index in range(0, 12, 3)}
run_on_regions = run_on_core(tower_count=12, regions=("west", "east", "north"), canary_timeout_s=100)


def set_losses(fleet, west_loss, other_loss):
    fleet.get_behavior = lambda tower_id, content: Behavior(log_loss=west_loss if tower_id in WEST else other_loss)


async def hold_import(core, fleet, selector="region=west"):
    await asyncio.sleep(12)
    await core.client.publish_models(build_pair(1), plan=RolloutPlan(selector, is_held=True))
    await wait_until(lambda: core.get_snapshot().state.release.rollout.has_passed, timeout_s=100)


async def restart_sites(core):
    for site_id in SITE_IDS:
        core.nodes[site_id].restart()
        await asyncio.sleep(10)


async def get_later_record(core):
    await asyncio.sleep(20)
    return core.get_snapshot().state.get_record(2)


@run_on_regions
async def test_difficult_region_stays_held_after_a_restart_of_both_sites(core):
    set_losses(fleet := ScriptedFleet(core), 0.6, 0.3)
    await hold_import(core, fleet)
    await restart_sites(core)
    assert (await get_later_record(core)).verdict == "in_trial"


@pytest.mark.parametrize(("selector", "verdict"), [("region=east", "in_trial"), ("", "healthy")])
@run_on_regions
async def test_drift_during_a_hold_does_not_fail_the_next_wave(core, selector, verdict):
    await hold_import(core, fleet := ScriptedFleet(core))
    set_losses(fleet, 0.6, 0.6)
    await asyncio.sleep(30)
    await core.client.promote_import(selector)
    assert (await get_later_record(core)).verdict == verdict


@run_on_regions
async def test_drift_does_not_end_a_hold_without_control_towers(core):
    await hold_import(core, fleet := ScriptedFleet(core), "region=*")
    set_losses(fleet, 0.9, 0.9)
    assert (await get_later_record(core)).verdict == "in_trial"


@pytest.mark.parametrize("restarted_ids", [WEST, {f"t{index}" for index in range(12)} - WEST])
@run_on_regions
async def test_drift_does_not_end_a_hold_after_towers_restart(core, restarted_ids):
    await hold_import(core, fleet := ScriptedFleet(core))
    await asyncio.sleep(30)
    set_losses(fleet, 0.9, 0.9)
    await asyncio.sleep(10)
    fleet.restart_towers(restarted_ids)
    assert (await get_later_record(core)).verdict == "in_trial"


@pytest.mark.parametrize("event", ["none", "restart of the sites", "restart of the towers", "next wave"])
@run_on_regions
async def test_later_rise_on_the_held_towers_alone_rejects_the_import(core, event):
    await hold_import(core, fleet := ScriptedFleet(core))
    if event == "restart of the sites":
        await restart_sites(core)
    elif event == "restart of the towers":
        fleet.restart_towers(WEST)
    elif event == "next wave":
        await core.client.promote_import("region=east")
    await asyncio.sleep(12)
    set_losses(fleet, 0.9, 0.3)
    record = await get_later_record(core)
    assert record.verdict == "rejected" and " of 4 towers, the log loss" in record.reason


@run_on_regions
async def test_difficult_region_without_earlier_outcomes_is_not_compared_with_the_others(core):
    def get_behavior(tower_id, content):
        return Behavior(200 * (content == 2), log_loss=0.6) if tower_id in WEST else Behavior()

    await hold_import(core, ScriptedFleet(core, get_behavior))
    assert (await get_later_record(core)).verdict == "in_trial"


@run_on_regions
async def test_sampling_error_of_a_short_baseline_rejects_nothing(core):
    """The baseline has about 25 outcomes of each tower, so its loss of 0.17 is within the error of 0.3."""

    def get_behavior(tower_id, content):
        return Behavior(8, log_loss=0.17) if content == 1 else Behavior(log_loss=0.3)

    await hold_import(core, ScriptedFleet(core, get_behavior))
    assert (await get_later_record(core)).verdict == "in_trial"
