"""Waves, holds and the votes of regions, with scripted towers."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from cellcascade.core.release.releaser import TRIAL_FILE
from cellcascade.errors import InputError
from cellcascade.generation.history import RolloutProgress, WaveProgress, WaveRecord
from cellcascade.generation.operator_messages import GET_STATUS, RolloutPlan
from cellcascade.link.rpc import RejectedError
from cellcascade.model.spec import DecisionType
from cellcascade.model.training.action_costs import CostComparison
from tests.core.release.scripted_fleet import Behavior, ScriptedFleet
from tests.core.support import SITE_IDS, build_batch, build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core

REGIONS = ("west", "east", "north")
WEST, EAST, NORTH = ({f"t{index}" for index in range(start, 30, 3)} for start in range(3))
HEALTHY, WEAK = Behavior(), Behavior(low_confidence_share=0.4)
HELD_IN_WEST = RolloutPlan("region=west", is_held=True)
run_on_regions = run_on_core(tower_count=30, regions=REGIONS, canary_timeout_s=40)


async def publish_import(core, plan, weak_ids=()):
    fleet = ScriptedFleet(core, lambda tower_id, content: WEAK if content == 2 and tower_id in weak_ids else HEALTHY)
    await asyncio.sleep(7)
    assert await core.client.publish_models(build_pair(1), plan=plan) == 2
    return fleet


async def wait_for_hold(core):
    await wait_until(lambda: (rollout := core.get_snapshot().state.release.rollout) and rollout.has_passed)


async def wait_for_verdict(core):
    await wait_until(lambda: core.get_snapshot().state.get_verdict(2) != "in_trial", timeout_s=120)
    return core.get_snapshot().state.get_record(2)


@run_on_regions
async def test_each_wave_waits_for_promote_and_reaches_only_its_towers(core):
    fleet = await publish_import(core, HELD_IN_WEST)
    await asyncio.sleep(50)
    status = await core.client.get_status()
    assert status.rollout == RolloutProgress(2, "held", True, (WaveProgress("region=west", 10, True),))
    assert status.trial.awaited == "`cellcascade promote`" and fleet.towers_by_generation[2] == WEST

    assert await core.client.promote_import("region=west,east") == 2
    assert (await core.client.get_status()).rollout.waves[1] == WaveProgress("region=west,east", 10, False)
    await wait_for_hold(core)
    assert fleet.towers_by_generation[2] == WEST | EAST

    await core.client.promote_import()
    assert (await core.client.get_status()).rollout.waves[2] == WaveProgress("*", 10, False)
    assert (await wait_for_verdict(core)).verdict == "healthy"
    assert len(fleet.towers_by_generation[2]) == 30 and (await core.client.get_status()).rollout is None


@run_on_regions
async def test_first_wave_without_a_hold_is_followed_by_all_towers(core):
    fleet = await publish_import(core, RolloutPlan("region=west"))
    await wait_until(lambda: fleet.towers_by_generation[2])
    assert fleet.towers_by_generation[2] == WEST
    with pytest.raises(RejectedError, match="generation 2 is not held"):
        await core.client.promote_import()
    assert (await wait_for_verdict(core)).verdict == "healthy" and len(fleet.towers_by_generation[2]) == 30


@run_on_core(tower_count=100, regions=REGIONS)
async def test_hold_without_a_selector_stops_at_the_canaries(core):
    fleet = await publish_import(core, RolloutPlan("", is_held=True))
    await wait_for_hold(core)
    await asyncio.sleep(30)
    assert len(fleet.towers_by_generation[2]) == 4


@run_on_regions
async def test_promote_waits_for_the_last_wave_and_fails_with_it(core):
    fleet = await publish_import(core, HELD_IN_WEST, weak_ids=WEST)
    with pytest.raises(RejectedError, match="has ended; generation 2 is rejected: on 10 of 10 towers, the low-conf"):
        await core.client.promote_import("region=east")
    assert fleet.towers_by_generation[2] == WEST


@run_on_regions
async def test_small_wave_is_not_outvoted_by_the_earlier_ones(core):
    fleet = await publish_import(core, RolloutPlan("region=west,east", is_held=True), weak_ids={"t2", "t5"})
    await core.client.promote_import("id=t2,t5")
    assert (await wait_for_verdict(core)).verdict == "rejected"
    await wait_until(lambda: len(fleet.towers_by_generation[3]) == 30)
    assert fleet.towers_by_generation[2] == WEST | EAST | {"t2", "t5"}


@run_on_core(tower_count=100, regions=REGIONS)
async def test_small_wave_is_not_outvoted_by_held_canaries(core):
    fleet = await publish_import(core, RolloutPlan("", is_held=True))
    await wait_for_hold(core)
    weak_ids = [min(region - fleet.towers_by_generation[2]) for region in (WEST, EAST, NORTH)]
    fleet.get_behavior = lambda tower_id, content: WEAK if content == 2 and tower_id in weak_ids else HEALTHY
    await core.client.promote_import(f"id={','.join(weak_ids)}")
    assert (await wait_for_verdict(core)).reason.startswith("on 3 of 3 towers, the low-confidence share")


@run_on_regions
async def test_earlier_wave_is_still_checked_during_a_later_hold(core):
    fleet = await publish_import(core, RolloutPlan("id=t0,t1,t2", is_held=True))
    await core.client.promote_import("region=*")
    await wait_for_hold(core)
    failing = Behavior(error_share=0.5)
    fleet.get_behavior = lambda tower_id, content: failing if content == 2 and tower_id in ("t0", "t1") else HEALTHY
    assert (await wait_for_verdict(core)).reason.startswith("in the wave id=t0,t1,t2, on 2 of 3 towers")


@pytest.mark.parametrize("plan", [None, RolloutPlan("region=west"), RolloutPlan("region=*", is_held=True)])
@run_on_regions
async def test_import_that_fails_in_one_region_is_rejected(core, plan):
    await publish_import(core, plan, weak_ids=NORTH)
    record = await wait_for_verdict(core)
    assert record.verdict == "rejected" and "the low-confidence share" in record.reason


@run_on_regions
async def test_cost_that_only_a_whole_region_shows_rejects_an_import(core):
    fleet = await publish_import(core, RolloutPlan("region=*"))
    worse, better = (CostComparison(DecisionType.HANDOFF, False, 200, 20 + change, 20, 8) for change in (8, -4))
    fleet.get_report_changes = lambda tower_id, content: {"cost_comparisons": (worse if tower_id in NORTH else better,)}
    assert (await wait_for_verdict(core)).reason.startswith("in region=north, on 9 towers, the handoff actions cost")


@pytest.mark.parametrize(("north_increase", "verdict"), [(0.08, "healthy"), (0.25, "rejected")])
@run_on_regions
async def test_region_may_cost_as_much_more_as_equally_good_models_differ(core, north_increase, verdict):
    fleet = await publish_import(core, None)
    north, other = (
        CostComparison(DecisionType.HANDOFF, False, 4096, 800 * (1 + increase), 800, 200)
        for increase in (north_increase, -north_increase / 2)
    )
    fleet.get_report_changes = lambda tower_id, content: {"cost_comparisons": (north if tower_id in NORTH else other,)}
    assert (await wait_for_verdict(core)).verdict == verdict


@run_on_regions
async def test_stage_waits_for_a_region_that_is_still_downloading(core):
    fleet = await publish_import(core, RolloutPlan("id=t0,t1"), weak_ids=NORTH)
    fleet.stuck_ids = NORTH
    fleet.get_report_changes = lambda tower_id, content: {"transfer_size_bytes": int(tower_id in fleet.stuck_ids)}
    await wait_until(lambda: fleet.towers_by_generation[2] == WEST | EAST)
    await asyncio.sleep(30)
    assert "in region=north, 0 of 9 towers" in (await core.client.get_status()).trial.awaited
    fleet.stuck_ids = set()
    assert (await wait_for_verdict(core)).verdict == "rejected"


@run_on_regions
async def test_import_that_crashes_one_region_is_rejected_at_the_timeout(core):
    fleet = await publish_import(core, RolloutPlan("region=west,east"))
    await wait_until(lambda: fleet.towers_by_generation[2] >= NORTH)
    fleet.disconnected_ids = NORTH
    record = await wait_for_verdict(core)
    assert record.verdict == "rejected" and "timeout" in record.reason


@run_on_regions
async def test_minority_of_each_region_rejects_nothing(core):
    await publish_import(core, RolloutPlan("region=*"), weak_ids={f"t{index}" for index in range(9)})
    assert (await wait_for_verdict(core)).verdict == "healthy"


@run_on_regions
async def test_hold_outlasts_the_timeout_without_traffic_and_a_restart_without_the_trial_file(core):
    fleet = await publish_import(core, HELD_IN_WEST)
    await wait_for_hold(core)
    fleet.get_behavior = lambda tower_id, content: Behavior(requests_per_s=0)
    for site_id in SITE_IDS:
        core.nodes[site_id].disk.delete_file(TRIAL_FILE)
        core.nodes[site_id].restart()
    await asyncio.sleep(50)
    assert (await core.client.get_status()).rollout.state == "held" and fleet.towers_by_generation[2] == WEST
    assert await core.client.promote_import() == (await core.get_release()).released == 2


@pytest.mark.parametrize("command", ["promote_import", "roll_back"])
@run_on_regions
async def test_deltas_of_both_models_wait_for_the_end_of_a_hold_and_are_then_folded(core, command):
    await publish_import(core, HELD_IN_WEST)
    await wait_for_hold(core)
    for sequence, lineage in ((1, 1), (2, 2)):
        await core.submit_batch(build_batch(build_delta(sequence, lineage)))
    await asyncio.sleep(50)
    assert (await core.get_release()).head == 2

    await getattr(core.client, command)()

    await wait_until(lambda: core.list_folded_sequences() == [1, 2], timeout_s=120, interval_s=1)


@run_on_regions
async def test_refused_commands_name_the_cause_and_leave_the_hold(core):
    with pytest.raises(InputError, match="no import is held"):
        await core.client.promote_import()
    with pytest.raises(RejectedError, match="no tower has region=south"):
        await core.client.publish_models(build_pair(1), plan=RolloutPlan("region=south"))
    fleet = await publish_import(core, HELD_IN_WEST)
    for selector, message in (("id=t0", "in an earlier wave"), ("id=t0,region=east", "no tower meets every")):
        with pytest.raises(RejectedError, match=message):
            await core.client.promote_import(selector)
    with pytest.raises(RejectedError, match="generation 2 is held"):
        await core.client.publish_models(build_pair(2))
    await core.client.set_paused(True)
    with pytest.raises(RejectedError, match="releases are paused"):
        await core.client.promote_import()
    await wait_for_hold(core)
    assert fleet.towers_by_generation[2] == WEST


@run_on_core(tower_count=30, regions=REGIONS, is_published=False)
async def test_first_generation_cannot_be_held(core):
    with pytest.raises(RejectedError, match="need a released generation"):
        await core.client.publish_models(build_pair(), plan=HELD_IN_WEST)


@pytest.mark.parametrize("plan", [HELD_IN_WEST, RolloutPlan("region=west", is_shadow=True)])
@run_on_regions
async def test_fleet_with_a_tower_of_the_previous_release_refuses_a_rollout(core, plan):
    ScriptedFleet(core).get_report_changes = lambda tower_id, content: {"fleet_format": 1} if tower_id == "t7" else {}
    await asyncio.sleep(5)
    with pytest.raises(RejectedError, match=r"upgrade the nodes of an earlier release, such as t7"):
        await core.client.publish_models(build_pair(1), plan=plan)


@run_on_regions
async def test_plan_is_not_sent_to_a_core_that_would_ignore_it(core):
    await core.get_leader_id()
    status = await core.client.get_status()
    old_status = replace(status, release=replace(status.release, fleet_format=1))
    with (
        mock.patch.object(core.client.transport, "call_method", return_value=old_status) as call_method,
        pytest.raises(InputError, match="need an upgraded fleet"),
    ):
        await core.client.publish_models(build_pair(1), plan=HELD_IN_WEST)
    assert {call.args[1] for call in call_method.call_args_list} == {GET_STATUS}


@run_on_regions
async def test_wave_that_repeats_a_selector_has_only_the_towers_that_it_added(core):
    await publish_import(core, HELD_IN_WEST, weak_ids={"t1", "t4"})
    await wait_for_hold(core)
    fleet = core.network.fleet
    towers = tuple(
        replace(item, labels={"region": "west"}) if item.id in ("t1", "t4") else item for item in fleet.towers
    )
    for site_id in SITE_IDS:
        core.nodes[site_id].context.fleet = replace(fleet, towers=towers)

    await core.client.promote_import("region=west")

    record = await wait_for_verdict(core)
    assert record.waves == (WaveRecord("region=west", 10, "passed"), WaveRecord("region=west", 2, "failed"))


@pytest.mark.parametrize("fault", ["wrong labels", "death"])
@pytest.mark.parametrize("selector", ["", "id=t29"])
@run_on_regions
async def test_only_tower_of_the_last_wave_decides_nothing(core, selector, fault):
    fleet = await publish_import(core, RolloutPlan("id!=t29", is_held=True))
    await wait_for_hold(core)
    if fault == "death":
        fleet.disconnected_ids = {"t29"}
    fleet.get_behavior = lambda tower_id, content: (
        Behavior(log_loss=2) if (tower_id, content) == ("t29", 2) else HEALTHY
    )

    await core.client.promote_import(selector)
    if selector:
        await core.client.promote_import()

    assert (await wait_for_verdict(core)).verdict == "healthy"


@pytest.mark.parametrize(
    ("weak_ids", "results", "reason"),
    [
        (EAST, ["passed", "failed"], "(in the wave region=east)"),
        (NORTH, ["passed", "passed", "failed"], "(in the wave of all other towers)"),
    ],
)
@run_on_regions
async def test_record_keeps_every_wave_and_names_the_failed_one(core, weak_ids, results, reason):
    await publish_import(core, HELD_IN_WEST, weak_ids)
    for selector in ("region=east", "")[: len(results) - 1]:
        await core.client.promote_import(selector)

    record = await wait_for_verdict(core)

    assert [wave.result for wave in record.waves] == results and record.reason.endswith(reason)


@run_on_regions
async def test_late_failure_of_an_earlier_wave_is_recorded_for_that_wave(core):
    fleet = await publish_import(core, HELD_IN_WEST)
    await core.client.promote_import("region=east")
    await wait_for_hold(core)
    failing = Behavior(error_share=0.5)
    fleet.get_behavior = lambda tower_id, content: failing if content == 2 and tower_id in WEST else HEALTHY
    assert [wave.result for wave in (await wait_for_verdict(core)).waves] == ["failed", "passed"]


@run_on_regions
async def test_hold_that_has_served_clients_is_rolled_back_and_not_withheld(core):
    await publish_import(core, HELD_IN_WEST)
    await wait_for_hold(core)
    await core.client.roll_back()
    record = await wait_for_verdict(core)
    assert (record.verdict, record.waves) == ("rolled_back", (WaveRecord("region=west", 10, "passed"),))


@run_on_regions
async def test_rollout_has_sixteen_further_waves(core):
    await publish_import(core, RolloutPlan("id=t0", is_held=True))
    for index in range(1, 17):
        await core.client.promote_import(f"id=t{index}")
    with pytest.raises(RejectedError, match="at most 16"):
        await core.client.promote_import("id=t17")
