import asyncio
import dataclasses
import time

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from cellcascade.core.policy.state import CoreState
from cellcascade.core.release.releaser import TRIAL_FILE
from cellcascade.core.release.selection import find_wider_rank_limit, start_canary_stage
from cellcascade.generation.load_report import LoadReport
from cellcascade.generation.manifest import Release
from cellcascade.model.format.rows import select_rows
from cellcascade.model.format.tensors import build_model
from cellcascade.model.spec import DecisionType
from tests.core.release.scripted_fleet import FAST_LOAD, Behavior, ScriptedFleet
from tests.core.support import SITE_IDS, build_batch, build_delta, build_fleet, build_pair, build_rows, wait_until
from tests.core.virtual_core import PERIOD_S, run_on_core

HEALTHY, WEAK, IDLE = Behavior(), Behavior(low_confidence_share=0.4), Behavior(requests_per_s=0)
SLOWER_LOAD = LoadReport(None, 8.0, 5000)


async def start_fleet(core, new_behavior=HEALTHY, new_load=FAST_LOAD):
    """Generation 2 behaves as the arguments state, and every other generation is healthy."""
    fleet = ScriptedFleet(core, lambda tower_id, content: new_behavior if content == 2 else HEALTHY)
    fleet.get_load = lambda machine_id, content: new_load if content == 2 else FAST_LOAD
    await asyncio.sleep(7)
    return fleet


async def wait_for_verdict(core, generation=2):
    await core.wait_for_head(generation)
    await wait_until(lambda: core.get_snapshot().state.get_verdict(generation) != "in_trial")
    return core.get_snapshot().state.get_record(generation)


async def wait_for_canaries(core):
    await wait_until(lambda: core.get_snapshot().state.release.canary)
    release = core.get_snapshot().state.release
    return [tower_id for tower_id in core.network.fleet.towers_by_id if release.get_target(tower_id) == release.canary]


def list_stages(core):
    return [(event["generation"], event["stage"]) for event in core.list_events("generation_released")]


@given(st.integers(100, 400), st.integers(2, 10**6), st.floats(0.01, 0.05))
def test_canaries_are_the_share_rounded_down_and_half_of_them_serve(tower_count, generation, share):
    fleet = build_fleet(tower_count=tower_count, canary_share=share)
    serving_ids = set(list(fleet.towers_by_id)[::2])
    state = CoreState(release=Release(sequence=1, head=generation, released=1))

    release = start_canary_stage(state, fleet, serving_ids).release

    canary_ids = {tower_id for tower_id in fleet.towers_by_id if release.get_target(tower_id) == generation}
    assert len(canary_ids) == int(tower_count * share) <= 2 * len(canary_ids & serving_ids)


@pytest.mark.parametrize("generation", range(2, 12))
def test_canary_set_grows_by_one_tower_at_a_time(generation):
    fleet = build_fleet(tower_count=27, canary_share=0.04)
    serving_ids = set(list(fleet.towers_by_id)[::2])
    state = start_canary_stage(CoreState(release=Release(sequence=1, head=generation, released=1)), fleet, serving_ids)
    for expected_count in (2, 3):
        state = state.update_release(canary_rank_limit=find_wider_rank_limit(state.release, fleet, serving_ids, ()))
        assert [state.release.get_target(key) for key in fleet.towers_by_id].count(generation) == expected_count


@run_on_core(tower_count=25)
async def test_import_passes_every_stage_and_a_learned_generation_skips_the_hub_stage(core):
    await start_fleet(core)
    await core.client.publish_models(build_pair(1))
    assert (await wait_for_verdict(core)).verdict == "healthy"
    await core.fold_deltas(build_delta(0, lineage=2))

    assert (await wait_for_verdict(core, 3)).verdict == "healthy"
    await asyncio.sleep(1)  # Another core node may read a commit before the leader logs it.
    assert list_stages(core)[1:] == [(2, "hubs"), (2, "canary"), (2, "all"), (3, "canary"), (3, "all")]
    history = (await core.client.get_status()).history
    assert [record.cause for record in history[:2]] == ["1 deltas folded into generation 2", "publish by admin"]
    assert history[1].tower_scores and abs(history[1].timestamp_seconds - time.time()) < 600


@pytest.mark.parametrize("tower_count", [3, 25])
@pytest.mark.parametrize(
    ("pair_options", "behavior", "load", "expected"),
    [
        ({}, WEAK, FAST_LOAD, "low-confidence share"),
        ({}, Behavior(error_share=1), FAST_LOAD, "non_finite"),
        ({"feature_count": 3}, Behavior(error="wrong_feature_count", error_share=1), FAST_LOAD, "wrong_feature_count"),
        (
            {"decision_type": DecisionType.INTERFERENCE},
            Behavior(error="unknown_decision_type", error_share=0.3),
            FAST_LOAD,
            "unknown_decision_type",
        ),
        ({}, Behavior(log_loss=1.5), FAST_LOAD, "log loss"),
        ({}, Behavior(shed_share=0.08), FAST_LOAD, "share of shed rows"),
        ({}, Behavior(fallback="hub_error", fallback_share=1), FAST_LOAD, "missed escalations"),
        ({}, Behavior(fallback="hub_overloaded", fallback_share=0.4), SLOWER_LOAD, "missed escalations"),
        ({}, Behavior(fallback_share=1), FAST_LOAD, "unanswered escalations"),
        ({}, Behavior(fallback_share=0.4, miss_cause="hub_queue"), FAST_LOAD, "hub_queue"),
        ({}, Behavior(overflow_share=0.4), FAST_LOAD, "hub_queue"),
    ],
)
def test_generation_that_fails_on_towers_is_rolled_back(tower_count, pair_options, behavior, load, expected):
    @run_on_core(tower_count=tower_count)
    async def run_trial(core):
        fleet = await start_fleet(core, behavior, load)
        await core.client.publish_models(build_pair(1, **pair_options), skip_validation=True)

        record = await wait_for_verdict(core)

        assert record.verdict == "rejected" and expected in record.reason
        assert core.get_snapshot().released.restores == 1
        assert len(fleet.towers_by_generation[2]) == {3: 3, 25: 1}[tower_count]
        await asyncio.sleep(1)
        assert record.reason in core.nodes[await core.get_leader_id()].context.conditions["generation_rejected"]

    run_trial()


@pytest.mark.parametrize(
    ("load", "expected"),
    [
        (LoadReport("loading ended the process"), "does not load: loading ended the process"),
        (LoadReport(None, 225, 0), "takes 225 ms"),
        (LoadReport(None, 5, 10), "computes 10 rows/s"),
        (LoadReport(None, 13, 222, 1.5), "the links of 3 of 3 towers leave at most 35 ms"),
    ],
)
@run_on_core()
async def test_generation_that_fails_on_hub_machines_reaches_no_tower(core, load, expected):
    fleet = await start_fleet(core, new_load=load)
    await core.client.publish_models(build_pair(1))

    assert expected in (await wait_for_verdict(core)).reason
    await wait_until(lambda: len(list_stages(core)) >= 3)  # The follower may load the commit before the leader logs it.
    assert list_stages(core) == [(1, "all"), (2, "hubs"), (3, "all")] and not fleet.towers_by_generation[2]


@pytest.mark.parametrize("is_lost", [False, True])
@run_on_core()
async def test_one_lost_or_failing_hub_machine_rejects_nothing(core, is_lost):
    fleet = await start_fleet(core)
    fleet.get_load = lambda machine_id, content: LoadReport("no memory") if machine_id == "m1" else FAST_LOAD
    await core.client.publish_models(build_pair(1))
    fleet.disconnected_ids = {"m1"} if is_lost else set()

    assert (await wait_for_verdict(core)).verdict == "healthy"


@pytest.mark.parametrize(("tower_count", "delay_s"), [(3, 0), (3, 2), (3, 4), (25, 0), (25, 1), (25, 4)])
@pytest.mark.parametrize(
    ("behavior", "load", "lost_ids"),
    [
        pytest.param(
            Behavior(200, 0.4, fallback="hub_overloaded", fallback_share=0.6), SLOWER_LOAD, (), id="avalanche"
        ),
        pytest.param(Behavior(fallback="hub_overloaded", fallback_share=0.4), SLOWER_LOAD, ("m1",), id="lost machine"),
        pytest.param(Behavior(fallback_share=0.7), FAST_LOAD, (), id="all links fade"),
        pytest.param(Behavior(error="wrong_feature_count", error_share=0.5), FAST_LOAD, (), id="faulty clients"),
        pytest.param(Behavior(error_share=0.5, has_valid_rows=False), FAST_LOAD, (), id="clients send NaN"),
    ],
)
def test_event_during_the_trial_does_not_reject_a_healthy_generation(tower_count, delay_s, behavior, load, lost_ids):
    @run_on_core(tower_count=tower_count)
    async def run_trial(core):
        fleet = await start_fleet(core, new_load=load)
        fleet.replayed_row_count = 0  # As after inputs have moved.
        await core.client.publish_models(build_pair(1))
        await wait_until(lambda: not core.get_snapshot().state.release.staged)
        await asyncio.sleep(delay_s)
        fleet.get_behavior, fleet.disconnected_ids = lambda tower_id, content: behavior, set(lost_ids)

        record = await wait_for_verdict(core)

        assert record.verdict == "healthy", record.reason

    run_trial()


@pytest.mark.parametrize("is_canary", [False, True])
@pytest.mark.parametrize(("behavior", "expected"), [(HEALTHY, "healthy"), (WEAK, "rejected")])
@run_on_core(tower_count=50)
async def test_no_single_tower_decides_a_trial(core, behavior, expected, is_canary):
    fleet = await start_fleet(core, behavior)
    await core.client.publish_models(build_pair(1))
    canary_ids, get_behavior = await wait_for_canaries(core), fleet.get_behavior
    outlier_id = next(key for key in core.network.fleet.towers_by_id if (key in canary_ids) == is_canary)
    outlier = Behavior(10**7, float(is_canary == (expected == "healthy")))
    fleet.get_behavior = lambda key, content: outlier if key == outlier_id else get_behavior(key, content)

    assert (await wait_for_verdict(core)).verdict == expected
    assert len(canary_ids) == 2 and (expected == "healthy" or len(fleet.towers_by_generation[2]) <= 3)


@run_on_core(tower_count=25)
async def test_weak_generation_is_detected_during_an_avalanche_and_across_a_failover(core):
    fleet = await start_fleet(core)
    fleet.get_behavior = lambda tower_id, content: Behavior(low_confidence_share=0.7) if content == 2 else WEAK
    await core.client.publish_models(build_pair(1))
    await wait_for_canaries(core)
    core.nodes[await core.get_leader_id()].process.kill()

    assert (await wait_for_verdict(core)).verdict == "rejected"
    assert len(fleet.towers_by_generation[2]) == 1


@run_on_core(tower_count=25)
async def test_canary_with_few_requests_is_joined_by_other_towers(core):
    fleet = await start_fleet(core)
    await core.client.publish_models(build_pair(1))
    canary_ids = await wait_for_canaries(core)
    fleet.get_behavior = lambda tower_id, content: Behavior(requests_per_s=4) if tower_id in canary_ids else HEALTHY

    assert (await wait_for_verdict(core)).verdict == "healthy"


@pytest.mark.parametrize("parity", [0, 1])
@run_on_core(tower_count=26)
async def test_only_canary_is_one_of_the_busier_towers(core, parity):
    busy_ids = {f"t{index}" for index in (0, 1, *range(parity, 26, 2))}
    ScriptedFleet(core, lambda tower_id, content: HEALTHY if tower_id in busy_ids else Behavior(requests_per_s=4))
    await asyncio.sleep(7)
    await core.client.publish_models(build_pair(1))

    assert set(await wait_for_canaries(core)) < busy_ids


@run_on_core(tower_count=25)
async def test_lost_canary_tower_is_replaced(core):
    fleet = await start_fleet(core)
    await core.client.publish_models(build_pair(1))
    fleet.disconnected_ids = set(await wait_for_canaries(core))

    assert (await wait_for_verdict(core)).verdict == "healthy"


@pytest.mark.parametrize("fault", ["disconnected", "idle"])
@run_on_core(tower_count=100)
async def test_canaries_that_cannot_vote_are_replaced_long_before_the_timeout(core, fault):
    fleet, loop = await start_fleet(core), asyncio.get_running_loop()
    await core.client.publish_models(build_pair(1))
    faulty_ids, start_s = set((await wait_for_canaries(core))[:3]), loop.time()
    if fault == "disconnected":
        fleet.disconnected_ids = faulty_ids
    else:
        fleet.get_behavior = lambda key, _: Behavior(4 * (loop.time() < start_s + 2)) if key in faulty_ids else HEALTHY

    await wait_until(lambda: core.get_snapshot().released.number > 1)

    assert core.get_snapshot().released.number == 2 and loop.time() - start_s < 60


@pytest.mark.parametrize(
    ("behavior", "is_history_lost", "expected"),
    [
        (WEAK, False, "rejected"),
        (WEAK, True, "rejected"),
        (Behavior(log_loss=1.5), True, "rejected"),
        (HEALTHY, True, "healthy"),
    ],
)
@run_on_core()
async def test_restart_of_both_sites_does_not_change_a_verdict(core, behavior, is_history_lost, expected):
    await start_fleet(core, behavior)
    publication = asyncio.create_task(core.client.publish_models(build_pair(1)))
    await wait_until(lambda: core.get_snapshot().released.number == 2)
    await asyncio.sleep(0.2)
    for site_id in SITE_IDS:
        core.nodes[site_id].process.kill()
        if is_history_lost:
            core.nodes[site_id].disk.delete_file(TRIAL_FILE)
    assert core.get_snapshot().state.get_verdict(2) == "in_trial"
    await asyncio.sleep(5)
    for site_id in SITE_IDS:
        core.nodes[site_id].restart()
    await asyncio.sleep(0.1)

    assert (await wait_for_verdict(core, await publication)).verdict == expected


@run_on_core(tower_count=200, canary_timeout_s=30)
async def test_restart_of_both_sites_does_not_forget_crashed_canaries(core):
    fleet = await start_fleet(core)
    await core.client.publish_models(build_pair(1))
    healthy_ids = (await wait_for_canaries(core))[:3]

    def crash_tower(tower_id, content):
        if content == 2 and tower_id not in healthy_ids:
            fleet.disconnected_ids.add(tower_id)
        return HEALTHY

    fleet.get_behavior = crash_tower
    await asyncio.sleep(3)
    for site_id in SITE_IDS:
        core.nodes[site_id].restart()
    await asyncio.sleep(5)

    assert (await wait_for_verdict(core)).verdict == "rejected"


@run_on_core()
async def test_rollback_without_connected_towers_keeps_the_scores_and_names_the_origin_of_its_verdict(core):
    fleet = await start_fleet(core)
    await wait_for_verdict(core, 1)
    await wait_for_verdict(core, await core.client.publish_models(build_pair(1)))
    fleet.disconnected_ids = set(core.network.fleet.towers_by_id)
    await asyncio.sleep(20)

    await core.client.roll_back()

    rollback, discarded, _ = (await core.client.get_status()).history
    assert discarded.tower_scores and rollback.reason == "it restores generation 1, which was healthy"


@pytest.mark.parametrize("tower_count", [3, 200])
def test_generation_that_crashes_most_of_its_towers_is_rejected(tower_count):
    @run_on_core(tower_count=tower_count, canary_timeout_s=30)
    async def run_trial(core):
        def crash_tower(tower_id, content):
            if content == 2 and tower_id not in sorted(fleet.towers_by_generation[2])[7:]:
                fleet.disconnected_ids.add(tower_id)
            return HEALTHY

        fleet = await start_fleet(core)
        fleet.get_behavior = crash_tower
        await core.client.publish_models(build_pair(1))

        assert "timeout" in (await wait_for_verdict(core)).reason
        assert len(fleet.disconnected_ids) <= 10

    run_trial()


@run_on_core(tower_count=25, canary_timeout_s=40)
async def test_import_without_evidence_holds_later_generations_and_is_rejected(core):
    await core.client.publish_models(build_pair(1))
    await core.submit_batch(build_batch(build_delta(0)))
    second_import = asyncio.create_task(core.client.publish_models(build_pair(2)))
    await asyncio.sleep(35)
    status = await core.client.get_status()
    assert (status.release.head, status.trial.stage) == (2, "canary") and "0 of 0 towers" in status.trial.awaited

    assert await second_import == 4
    assert "timeout" in (await wait_for_verdict(core)).reason and (2, "all") not in list_stages(core)


@run_on_core(tower_count=25)
async def test_learned_generation_without_evidence_is_withheld_and_the_next_round_builds_on_it(core):
    await core.fold_deltas(build_delta(0))
    assert (await wait_for_verdict(core)).verdict == "withheld"
    await start_fleet(core)
    await core.fold_deltas(build_delta(1))

    assert (await wait_for_verdict(core, 4)).verdict == "healthy"
    manifests = core.get_snapshot().manifests
    assert manifests[3].restores == 1 and manifests[4].tower.patch_base == manifests[2].tower.spec


@run_on_core(tower_count=25)
async def test_paused_canary_is_not_released_but_is_still_rolled_back(core):
    fleet = await start_fleet(core)
    await core.client.publish_models(build_pair(1))
    await core.client.set_paused(True)
    await asyncio.sleep(PERIOD_S)
    assert "resume" in (await core.client.get_status()).trial.awaited

    fleet.get_behavior = lambda tower_id, content: Behavior(error_share=content == 2)

    assert (await wait_for_verdict(core)).verdict == "rejected"


@run_on_core(retained_generations=2, generation_period_s=8)
async def test_learning_continues_after_ten_rejected_rounds(core):
    ScriptedFleet(core, lambda tower_id, content: Behavior(error_share=1 < content <= 20))
    for sequence in range(10):
        await core.fold_deltas(build_delta(sequence))
        assert (await wait_for_verdict(core, 2 + 2 * sequence)).verdict == "rejected"
    await core.fold_deltas(build_delta(10))

    assert (await wait_for_verdict(core, 22)).verdict == "healthy"
    snapshot = core.get_snapshot()
    assert (snapshot.released.lineage, snapshot.released.tower.patch_base) == (1, snapshot.manifests[1].tower.spec)
    await asyncio.sleep(1)
    assert "generation_rejected" not in core.nodes[await core.get_leader_id()].context.conditions


@run_on_core(retained_generations=2)
async def test_default_rollback_skips_a_forced_unhealthy_import_and_its_descendants(core):
    await start_fleet(core, WEAK)
    await core.client.publish_models(build_pair(1), skip_canary=True)
    assert (await wait_for_verdict(core)).verdict == "unhealthy"
    await asyncio.sleep(1)
    assert "low-confidence" in core.nodes[await core.get_leader_id()].context.conditions["generation_unhealthy"]
    for sequence in range(3):
        await core.fold_deltas(build_delta(sequence, lineage=2))

    assert await core.client.roll_back() == 6
    assert core.get_snapshot().head.restores == 1


@run_on_core()
async def test_import_of_an_idle_fleet_is_checked_when_requests_begin(core):
    fleet = ScriptedFleet(core, lambda tower_id, content: IDLE)
    await core.submit_batch(build_batch(build_delta(0)))
    await core.client.publish_models(build_pair(1))
    await core.wait_for_head(4)  # The withheld round, and the rollback that repeats the import.

    fleet.get_behavior = lambda tower_id, content: Behavior(error_share=content == 2)

    assert (await wait_for_verdict(core, 4)).verdict == "rejected"
    assert core.get_snapshot().released.restores == 1


@pytest.mark.parametrize("late_ids", [(), ("t1", "t2")])
@run_on_core()
async def test_first_tower_that_reports_traffic_in_an_idle_fleet_does_not_decide_a_trial(core, late_ids):
    fleet = await start_fleet(core)
    fleet.get_behavior = lambda tower_id, content: IDLE
    await core.client.publish_models(build_pair(1))
    await asyncio.sleep(10)

    fleet.get_behavior = lambda tower_id, content: Behavior(error_share=(tower_id, content) == ("t0", 2))
    fleet.disconnected_ids = set(late_ids)
    await asyncio.sleep(core.network.fleet.telemetry.report_interval_s)
    fleet.disconnected_ids = set()

    record = await wait_for_verdict(core)
    assert record.verdict == "healthy", record.reason


@pytest.mark.parametrize(("busy_count", "expected"), [(10, "healthy"), (2, "rejected"), (1, "rejected")])
@run_on_core(tower_count=10)
async def test_first_towers_with_traffic_decide_a_trial_only_if_the_others_stay_idle(core, busy_count, expected):
    fleet = await start_fleet(core)
    fleet.get_behavior = lambda tower_id, content: IDLE
    await core.client.publish_models(build_pair(1))
    await asyncio.sleep(10)
    tower_ids, interval_s = [f"t{index}" for index in range(10)], core.network.fleet.telemetry.report_interval_s

    fleet.get_behavior = lambda tower_id, content: (
        Behavior(error_share=tower_id in tower_ids[:2] and content == 2) if tower_id in tower_ids[:busy_count] else IDLE
    )
    fleet.disconnected_ids = set(tower_ids[2:])
    await asyncio.sleep(interval_s)
    fleet.disconnected_ids = set()

    async with asyncio.timeout(4 * interval_s if expected == "rejected" else None):
        assert (await wait_for_verdict(core)).verdict == expected


@run_on_core()
async def test_second_bad_import_is_compared_with_the_generation_before_the_first(core):
    fleet = await start_fleet(core)
    fleet.get_behavior = lambda tower_id, content: Behavior(error="wrong_feature_count", error_share=content > 1)
    for seed in (1, 2):
        await core.client.publish_models(build_pair(seed, feature_count=3), skip_validation=True)

    assert [(await wait_for_verdict(core, number)).verdict for number in (2, 3)] == ["unverified", "rejected"]
    assert core.get_snapshot().released.restores == 1


@run_on_core()
async def test_forced_import_that_is_too_slow_is_reported_and_stays_released(core):
    await start_fleet(core, new_load=LoadReport(None, 225, 0))
    await core.client.publish_models(build_pair(1), skip_canary=True)

    assert (await wait_for_verdict(core)).verdict == "unhealthy" and core.get_snapshot().released.number == 2


@run_on_core()
async def test_avalanche_that_starts_at_the_activation_rejects_nothing(core):
    fleet = await start_fleet(core)
    fleet.get_behavior = lambda tower_id, content: WEAK if tower_id in fleet.towers_by_generation[2] else HEALTHY
    await core.client.publish_models(build_pair(1))

    assert (await wait_for_verdict(core)).verdict == "healthy"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without a replay, it looks like a weak generation")
@run_on_core()
async def test_avalanche_that_starts_at_the_activation_rejects_nothing_without_a_replay(core):
    fleet = await start_fleet(core)
    fleet.replayed_row_count = 0  # As after inputs have moved, or the towers have lost their disks.
    fleet.get_behavior = lambda tower_id, content: WEAK if tower_id in fleet.towers_by_generation[2] else HEALTHY
    await core.client.publish_models(build_pair(1))

    assert (await wait_for_verdict(core)).verdict == "healthy"


@pytest.mark.parametrize(
    ("round_trips_ms", "expected"), [((45,), "healthy"), ((45, 45), "rejected"), ((55, 55), "healthy")]
)
@run_on_core(tower_count=10)
async def test_hub_model_must_fit_the_links_on_which_the_released_one_is_on_time(core, round_trips_ms, expected):
    fleet = await start_fleet(core, new_load=SLOWER_LOAD)
    fleet.round_trips_ms = {f"t{index}": value for index, value in enumerate(round_trips_ms)}
    await core.client.publish_models(build_pair(1))

    assert (await wait_for_verdict(core)).verdict == expected


async def submit_samples(core, row_count, first_sequence=10):
    """Submit a sample of `row_count` rows from each of two towers."""
    lineage = core.get_snapshot().released.lineage
    await core.submit_batch(
        build_batch(*(build_delta(first_sequence + index, lineage, row_count, f"t{index}") for index in (0, 1)))
    )


def scale_hub_logits(factor):
    hub = build_pair().hub
    tensors = {name: factor * array if 2 in array.shape else array for name, array in hub.tensors.items()}
    return dataclasses.replace(build_pair(), hub=build_model("mlp", 4, hub.spec.heads, tensors, trainable_names=()))


@pytest.mark.parametrize(("skip_canary", "retained_count"), [(False, 2), (True, 32)])
def test_outcomes_expose_an_inverted_hub_model_without_waiting_for_a_round(skip_canary, retained_count):
    run_on_core(retained_generations=retained_count)(check_inverted_import)(skip_canary=skip_canary)


async def check_inverted_import(core, skip_canary):
    await start_fleet(core)
    await core.client.publish_models(scale_hub_logits(-1), skip_validation=True, skip_canary=skip_canary)
    assert (await wait_for_verdict(core)).verdict == "healthy"
    for sequence in range(4):
        await core.fold_deltas(build_delta(sequence, lineage=2))
    await core.client.set_paused(True)

    await submit_samples(core, 32)
    await asyncio.sleep(2)

    snapshot = core.get_snapshot()
    record = snapshot.state.get_record(2)
    assert (record.verdict, snapshot.released.restores) == (("unhealthy", None) if skip_canary else ("rejected", 1))
    assert "of 104 reported handoff outcomes" in record.reason
    assert record.reason in core.nodes[await core.get_leader_id()].context.conditions[f"generation_{record.verdict}"]
    await core.client.set_paused(False)
    await core.wait_for_head(snapshot.head.number + 1)
    assert len(core.read_receipt(snapshot.head.number + 1).entries) == 2


@pytest.mark.parametrize(("behavior", "expected"), [(HEALTHY, "unhealthy"), (WEAK, "rejected")])
@run_on_core()
async def test_inverted_hub_model_is_rolled_back_only_if_no_later_import_replaces_it(core, behavior, expected):
    fleet = await start_fleet(core)
    fleet.get_behavior = lambda tower_id, content: behavior if content == 3 else HEALTHY
    for pair in (scale_hub_logits(-1), build_pair(1)):
        await wait_for_verdict(core, await core.client.publish_models(pair, skip_validation=True))

    await submit_samples(core, 200)
    await wait_until(lambda: core.get_snapshot().state.unvalidated_imports.keys().isdisjoint({2, 3}))

    snapshot = core.get_snapshot()
    assert snapshot.state.get_verdict(2) == expected
    assert (snapshot.released.lineage == 3) == (behavior is HEALTHY) and snapshot.state.release.rollback_target != 2


@pytest.mark.parametrize("second_factor", [-1, -2])
@run_on_core()
async def test_two_inverted_hub_models_are_rolled_back_to_what_preceded_both(core, second_factor):
    await start_fleet(core)
    for factor in (-1, second_factor):
        await wait_for_verdict(core, await core.client.publish_models(scale_hub_logits(factor), skip_validation=True))
    await asyncio.sleep(5)

    await submit_samples(core, 200)
    await wait_until(lambda: core.get_snapshot().state.unvalidated_imports.keys().isdisjoint({2, 3}))

    snapshot = core.get_snapshot()
    assert (snapshot.released.number, snapshot.released.restores) == (4, 1)
    assert [snapshot.state.get_verdict(number) for number in (2, 3)] == ["unhealthy", "rejected"]


def shift_logits(shift):
    def shift_model(model):
        tensors = model.tensors | {"layer1.bias": model.tensors["layer1.bias"] + np.float32([0, shift])}
        return build_model(
            "mlp", 4, model.spec.heads, tensors, [item.name for item in model.spec.tensors if item.trainable]
        )

    return dataclasses.replace(build_pair(), tower=shift_model(build_pair().tower), hub=shift_model(build_pair().hub))


@pytest.mark.parametrize(("shift", "expected"), [(0, ["healthy", "healthy"]), (3, ["unhealthy", "rejected"])])
@run_on_core()
async def test_import_that_equals_an_unvalidated_one_does_not_end_its_comparison(core, shift, expected):
    await start_fleet(core)
    await submit_samples(core, 300)
    await wait_for_verdict(core)
    numbers = []
    for skip_validation in (True, False):
        numbers.append(await core.client.publish_models(shift_logits(shift), skip_validation=skip_validation))
        await wait_for_verdict(core, numbers[-1])
    rows = build_rows(300, seed=5)
    samples = {"t0": rows, "t1": select_rows(rows, rows.labels == 1)}  # Only the rows of t0 show the shift.
    deltas = (build_delta(15 + int(key[1]), numbers[-1], tower_id=key, rows=item) for key, item in samples.items())
    await core.submit_batch(build_batch(*deltas))
    await asyncio.sleep(5)
    assert bool(core.get_snapshot().state.unvalidated_imports) == bool(shift)

    await submit_samples(core, 300, first_sequence=20)
    await wait_until(lambda: core.get_snapshot().state.unvalidated_imports.keys().isdisjoint(numbers))

    assert [core.get_snapshot().state.get_verdict(number) for number in numbers] == expected
    assert core.get_snapshot().released.restores == (2 if shift else None)


@run_on_core()
async def test_import_with_the_actions_of_a_suspect_one_is_not_healthy(core):
    await start_fleet(core)
    for shift in (3, 3.01):
        await wait_for_verdict(core, await core.client.publish_models(shift_logits(shift)))

    await core.submit_batch(build_batch(build_delta(10, 3, 500, "t0")))
    await wait_until(lambda: 2 in core.get_snapshot().state.suspect_ancestors)
    await asyncio.sleep(5)

    assert "import_suspect" in core.nodes[await core.get_leader_id()].context.conditions


@run_on_core()
async def test_rollback_of_an_operator_to_an_inverted_hub_model_is_only_reported(core):
    await start_fleet(core)
    await wait_for_verdict(core, await core.client.publish_models(scale_hub_logits(-1), skip_validation=True))
    await core.fold_deltas(build_delta(0))
    await core.client.roll_back(2)

    await submit_samples(core, 200)
    await wait_until(lambda: core.get_snapshot().state.get_verdict(2) == "unhealthy")

    assert core.get_snapshot().released.restores == 2
    await asyncio.sleep(1)
    assert "generation 2" in core.nodes[await core.get_leader_id()].context.conditions["generation_unhealthy"]


@run_on_core(tower_count=2)
async def test_tied_vote_of_the_whole_fleet_does_not_delay_learning(core):
    fleet = await start_fleet(core)
    fleet.get_behavior = lambda tower_id, content: Behavior(error_share=(tower_id, content) == ("t0", 2))
    for sequence in range(2):
        await core.fold_deltas(build_delta(sequence))

    assert core.get_snapshot().state.get_verdict(2) == "unverified"


@run_on_core(tower_count=25)
async def test_lagging_hub_model_does_not_reject_a_round_that_builds_on_a_withheld_one(core):
    await core.client.publish_models(scale_hub_logits(0), skip_canary=True)
    await core.fold_deltas(build_delta(0, lineage=2, sample_row_count=500))
    assert (await wait_for_verdict(core, 3)).verdict == "withheld"
    await start_fleet(core)

    await core.fold_deltas(build_delta(1, lineage=2))

    assert (await wait_for_verdict(core, 5)).verdict == "healthy"
