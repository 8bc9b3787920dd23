"""A trial bounds the damage of a generation, and takes no silence as evidence."""

import asyncio

import pytest

from cellcascade.core import fleet_status
from cellcascade.core.release.selection import rank_towers
from tests.core.release.scripted_fleet import Behavior, ScriptedFleet
from tests.core.release.test_trials import (
    HEALTHY,
    SLOWER_LOAD,
    WEAK,
    list_stages,
    start_fleet,
    wait_for_canaries,
    wait_for_verdict,
)
from tests.core.support import MACHINE_IDS, SITE_IDS, build_batch, build_delta, build_pair, wait_until
from tests.core.virtual_core import PERIOD_S, run_on_core


@run_on_core(tower_count=25)
async def test_canary_admits_at_most_three_towers_if_only_the_last_in_its_order_reports(core):
    await core.client.publish_models(build_pair(1))
    await wait_for_canaries(core)
    ranks = rank_towers(core.network.fleet, 2 + core.get_snapshot().state.release.canary_salt)

    ScriptedFleet(core).disconnected_ids = {tower_id for _, tower_id in ranks[:-1]}
    await asyncio.sleep(20)

    assert len(await wait_for_canaries(core)) <= 3


@pytest.mark.parametrize(
    ("busy_count", "worker_percent", "expected"), [(2, 10, "rejected"), (1, 90, "rejected"), (1, 10, "healthy")]
)
@run_on_core(tower_count=10)
async def test_hub_model_that_misses_only_on_the_busy_towers_is_rejected(core, busy_count, worker_percent, expected):
    def get_behavior(tower_id, content):
        is_busy = int(tower_id[1:]) < busy_count
        return Behavior(4000, fallback_share=0.5 * (content == 2), miss_cause="hub_queue") if is_busy else HEALTHY

    ScriptedFleet(core, get_behavior).worker_percent = worker_percent
    await asyncio.sleep(7)
    await core.client.publish_models(build_pair(1))

    assert (await wait_for_verdict(core)).verdict == expected


@run_on_core()
async def test_rise_of_escalations_that_the_generation_causes_does_not_excuse_its_misses(core):
    await start_fleet(core, Behavior(4000, 0.13, fallback_share=0.5, miss_cause="hub_queue"))
    await core.client.publish_models(build_pair(1))

    assert "hub_queue" in (await wait_for_verdict(core)).reason


@run_on_core()
async def test_decision_count_of_one_tower_does_not_fail_the_hub_stage(core):
    fleet = await start_fleet(core, new_load=SLOWER_LOAD)
    fleet.get_behavior = lambda tower_id, content: Behavior(10**7) if tower_id == "t0" else HEALTHY
    await asyncio.sleep(4)
    await core.client.publish_models(build_pair(1))

    assert (await wait_for_verdict(core)).verdict == "healthy"


@run_on_core(tower_count=4, canary_timeout_s=200)
async def test_towers_that_cannot_activate_do_not_outvote_a_failure(core):
    fleet = await start_fleet(core, WEAK)
    fleet.stuck_ids = {"t2", "t3"}
    await core.client.publish_models(build_pair(1))

    record = await wait_for_verdict(core)

    assert record.verdict == "rejected" and "on 2 of 2 towers" in record.reason


@run_on_core(canary_timeout_s=30)
async def test_outage_of_all_hubs_neither_ends_a_trial_nor_releases_the_next_round(core):
    fleet = await start_fleet(core, WEAK)
    await core.submit_batch(build_batch(build_delta(0)))
    await core.client.publish_models(build_pair(1))
    await wait_until(lambda: fleet.towers_by_generation[2])
    fleet.disconnected_ids = set(MACHINE_IDS)
    await asyncio.sleep(3 * PERIOD_S)
    status = await core.client.get_status()
    assert (status.release.head, status.trial.awaited) == (2, "reports from the hubs")

    fleet.disconnected_ids = set()

    assert (await wait_for_verdict(core)).verdict == "rejected"


@run_on_core(tower_count=25, canary_timeout_s=30)
async def test_outage_of_all_hubs_does_not_time_out_a_canary(core):
    fleet = await start_fleet(core)
    await core.client.publish_models(build_pair(1))
    await wait_for_canaries(core)
    fleet.disconnected_ids = set(MACHINE_IDS)
    await asyncio.sleep(60)
    fleet.disconnected_ids = set()

    assert (await wait_for_verdict(core)).verdict == "healthy"


@pytest.mark.parametrize("restarts_core", [False, True])
@run_on_core(tower_count=25, canary_timeout_s=30)
async def test_paused_canary_that_has_passed_stays_passed(core, restarts_core):
    fleet = await start_fleet(core)
    await core.client.set_paused(True)
    await core.client.publish_models(build_pair(1))
    await asyncio.sleep(45)
    canary_ids = await wait_for_canaries(core)
    fleet.disconnected_ids = set(core.network.fleet.towers_by_id)
    for site_id in SITE_IDS if restarts_core else ():
        core.nodes[site_id].restart()
    await asyncio.sleep(50)
    assert await wait_for_canaries(core) == canary_ids

    await core.client.set_paused(False)

    await wait_until(lambda: (2, "all") in list_stages(core))


@run_on_core(tower_count=25, canary_timeout_s=30)
async def test_pause_stops_the_timeout_of_a_canary_without_traffic(core):
    fleet = ScriptedFleet(core, lambda tower_id, content: Behavior(requests_per_s=0))
    await core.client.set_paused(True)
    await core.client.publish_models(build_pair(1))
    await asyncio.sleep(60)
    fleet.get_behavior = lambda tower_id, content: HEALTHY
    await core.client.set_paused(False)

    assert (await wait_for_verdict(core)).verdict == "healthy"


@pytest.mark.parametrize("seed", range(4))
@run_on_core(tower_count=2)
async def test_hub_model_that_answers_a_few_of_few_escalations_does_not_pass(core, seed):
    ScriptedFleet(core, lambda _, content: Behavior(100, fallback_share=0.92 * (content == 2)), seed)
    await asyncio.sleep(7)
    await core.client.publish_models(build_pair(1))

    assert "unanswered" in (await wait_for_verdict(core)).reason


@pytest.mark.parametrize(
    ("behavior", "expected"), [(HEALTHY, "healthy"), (WEAK, "rejected"), (Behavior(shed_share=0.08), "rejected")]
)
def test_trial_in_a_large_fleet_does_not_wait_for_the_refresh_of_its_towers(monkeypatch, behavior, expected):
    tower_count, refresh_interval_s = 250, 600
    monkeypatch.setattr(fleet_status, "MAX_ON_DEMAND_TOWER_COUNT", 0)
    monkeypatch.setattr(fleet_status, "REFRESHED_TOWERS_PER_S", tower_count / refresh_interval_s)

    @run_on_core(tower_count=tower_count)
    async def run_trial(core):
        await start_fleet(core, behavior)
        async with asyncio.timeout(refresh_interval_s / 10):
            await core.client.publish_models(build_pair(1))
            assert (await wait_for_verdict(core)).verdict == expected

    run_trial()
