"""A canary keeps its escalations through the loss of its home hub only if its standby has the generation."""

import asyncio

import pytest
from msgspec.structs import replace

from cellcascade.core.release.selection import rank_towers
from tests.core.release.scripted_fleet import ScriptedFleet
from tests.core.release.test_trials import wait_for_canaries
from tests.core.support import CORE_IDS, SITE_IDS, build_pair
from tests.core.virtual_core import run_on_core


async def send_hub_reports(core, scripted_fleet, hub_id):
    while True:
        for machine in core.network.fleet.hubs_by_id[hub_id].machines:
            report = scripted_fleet._build_machine_report(machine.id, core.get_snapshot().state.release)
            for site_id in SITE_IDS:
                await scripted_fleet._send_report(machine.id, site_id, report, {})
        await asyncio.sleep(2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the selection of canaries ignores their standby hubs")
@run_on_core(tower_count=26, hub_ids=("hub", "isolated", "connected"))
async def test_canary_has_a_standby_that_reaches_the_core(core):
    fleet = core.network.fleet
    exposed_ids = {tower_id for _, tower_id in rank_towers(fleet, 2)[:13]}
    towers = (replace(item, standby_hub="isolated" if item.id in exposed_ids else "connected") for item in fleet.towers)
    core.network.fleet = replace(fleet, towers=tuple(towers))
    for node in core.nodes.values():
        node.reload_fleet()
    for machine in fleet.hubs_by_id["isolated"].machines:
        for core_id in CORE_IDS:
            core.network.blocked_pairs.update([(machine.id, core_id), (core_id, machine.id)])
    core.nodes["admin"].process.spawn_task(send_hub_reports(core, ScriptedFleet(core), "connected"))
    await asyncio.sleep(30)

    await core.client.publish_models(build_pair(1))

    assert exposed_ids.isdisjoint(await wait_for_canaries(core))
