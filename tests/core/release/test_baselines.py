"""Content becomes healthy only against verified content, and a failure reaches all copies and descendants."""

import asyncio

import pytest

from tests.core.release.scripted_fleet import Behavior, ScriptedFleet
from tests.core.release.test_trials import (
    HEALTHY,
    IDLE,
    WEAK,
    scale_hub_logits,
    start_fleet,
    submit_samples,
    wait_for_verdict,
)
from tests.core.support import SITE_IDS, build_batch, build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core

WRONG = Behavior(log_loss=1.5)


async def start_verified_fleet(core, later_behavior=HEALTHY):
    fleet = ScriptedFleet(core, lambda tower_id, content: later_behavior if content > 1 else HEALTHY)
    assert (await wait_for_verdict(core, 1)).verdict == "healthy"
    return fleet


async def publish_and_serve(core, pair, **options):
    """Return once the towers have reported requests under `pair`, before they can have passed."""
    number = await core.client.publish_models(pair, **options)
    await wait_until(lambda: core.get_snapshot().released.number >= number)
    await asyncio.sleep(2.4)
    return number


@pytest.mark.parametrize(("behavior", "expected"), [(WEAK, "rejected"), (WRONG, "rejected"), (HEALTHY, "healthy")])
@pytest.mark.parametrize("restarts_core", [False, True])
@run_on_core()
async def test_copy_of_an_import_without_a_verdict_is_compared_with_the_baseline(
    core, behavior, expected, restarts_core
):
    fleet = await start_verified_fleet(core)
    fleet.get_behavior = lambda tower_id, content: IDLE
    await core.submit_batch(build_batch(build_delta(0)))
    await core.client.publish_models(build_pair(1))
    await core.wait_for_head(4)  # The withheld round, and the rollback that repeats the import.
    await asyncio.sleep(3)
    for site_id in SITE_IDS if restarts_core else ():
        core.nodes[site_id].restart()

    fleet.get_behavior = lambda tower_id, content: behavior if content == 2 else HEALTHY

    assert (await wait_for_verdict(core, 4)).verdict == expected


@pytest.mark.parametrize("behavior", [WEAK, WRONG])
@pytest.mark.parametrize("second_seed", [1, 2])
@run_on_core()
async def test_second_weak_import_is_not_compared_with_the_first(core, behavior, second_seed):
    fleet = await start_verified_fleet(core, behavior)
    fleet.stuck_ids = {"t1", "t2"}  # One tower cannot decide the first trial.
    await publish_and_serve(core, build_pair(1))
    await asyncio.sleep(4)

    await core.client.publish_models(build_pair(second_seed))
    await wait_until(lambda: core.get_snapshot().released.number == 3)
    fleet.stuck_ids = {"t2"}

    assert (await wait_for_verdict(core, 3)).verdict == "rejected"
    assert core.get_snapshot().released.restores == 1


@pytest.mark.parametrize(("behavior", "expected"), [(WEAK, "unhealthy"), (WRONG, "unhealthy"), (HEALTHY, "healthy")])
@pytest.mark.parametrize("skip_canary", [False, True])
@run_on_core()
async def test_import_after_an_unhealthy_one_is_healthy_only_against_the_verified_generation(
    core, behavior, expected, skip_canary
):
    fleet = await start_verified_fleet(core)
    first_behavior = WEAK if behavior is HEALTHY else behavior
    fleet.get_behavior = lambda tower_id, content: {2: first_behavior, 3: behavior}.get(content, HEALTHY)
    await core.client.publish_models(build_pair(1), skip_canary=True)
    assert (await wait_for_verdict(core)).verdict == "unhealthy"

    await core.client.publish_models(build_pair(2), skip_canary=skip_canary)

    assert (await wait_for_verdict(core, 3)).verdict == expected


@pytest.mark.parametrize("tower_count", [3, 25])
def test_learned_generation_does_not_verify_the_import_from_which_it_descends(tower_count):
    @run_on_core(tower_count=tower_count)
    async def run_trial(core):
        fleet = await start_verified_fleet(core)
        fleet.get_behavior = lambda tower_id, content: IDLE
        await asyncio.sleep(3)
        await core.client.publish_models(build_pair(1), skip_canary=True)
        await asyncio.sleep(3)
        await core.fold_deltas(build_delta(0, lineage=2))

        fleet.get_behavior = lambda tower_id, content: WRONG if content > 1 else HEALTHY
        fleet.replayed_row_count = 0

        assert (await wait_for_verdict(core, 3)).verdict in ("unhealthy", "rejected")
        assert core.get_snapshot().state.release.rollback_target == 1

    run_trial()


@pytest.mark.parametrize(("sample_row_count", "expected"), [(10, "rejected"), (100, "healthy")])
@run_on_core()
async def test_loss_of_a_learned_generation_is_checked_unless_the_core_has_compared_it(
    core, sample_row_count, expected
):
    await start_verified_fleet(core, WRONG)

    await core.fold_deltas(build_delta(0, sample_row_count=sample_row_count))

    assert (await wait_for_verdict(core)).verdict == expected


@run_on_core()
async def test_late_failure_of_an_import_reaches_its_copies_and_descendants(core):
    fleet = await start_verified_fleet(core)
    fleet.get_behavior = lambda tower_id, content: WEAK if content == 3 else HEALTHY
    await core.client.publish_models(scale_hub_logits(-1), skip_validation=True, skip_canary=True)
    assert (await wait_for_verdict(core)).verdict == "healthy"
    assert (await wait_for_verdict(core, await core.client.publish_models(build_pair(1)))).verdict == "rejected"
    lineage = core.get_snapshot().released.lineage
    await core.fold_deltas(build_delta(0, lineage))
    assert [(await wait_for_verdict(core, number)).verdict for number in (4, 5)] == ["healthy", "healthy"]
    await core.client.set_paused(True)

    await submit_samples(core, 200)
    await wait_until(lambda: core.get_snapshot().state.get_verdict(2) == "unhealthy")

    assert list(map(core.get_snapshot().state.get_verdict, (4, 5))) == ["unhealthy", "unverified"]
    await core.client.roll_back()
    assert core.get_snapshot().released.restores == 1


@run_on_core(retained_generations=2, generation_period_s=4)
async def test_unhealthy_import_is_remembered_for_as_long_as_a_descendant_is_retained(core):
    await start_fleet(core, WEAK)
    await core.client.publish_models(build_pair(1), skip_canary=True)
    assert (await wait_for_verdict(core)).verdict == "unhealthy"
    for sequence in range(68):
        await core.fold_deltas(build_delta(sequence, lineage=2, sample_row_count=0))

    assert (await wait_for_verdict(core, 70)).verdict == "unverified"
    assert "generation 2" in core.nodes[await core.get_leader_id()].context.conditions["generation_unhealthy"]
    await core.client.roll_back()
    assert core.get_snapshot().released.restores == 1


@run_on_core()
async def test_failure_of_a_copy_marks_the_forced_import_that_it_repeats(core):
    fleet = await start_verified_fleet(core)
    fleet.get_behavior = lambda tower_id, content: IDLE
    await core.submit_batch(build_batch(build_delta(0)))
    await core.client.publish_models(build_pair(1), skip_canary=True)
    await core.wait_for_head(4)  # The withheld round, and the rollback that repeats the import.

    fleet.get_behavior = lambda tower_id, content: WRONG

    assert (await wait_for_verdict(core, 4)).verdict == core.get_snapshot().state.get_verdict(2) == "unhealthy"
    await core.fold_deltas(build_delta(1, lineage=2))
    assert (await wait_for_verdict(core, 5)).verdict == "unverified"
    assert core.get_snapshot().state.release.rollback_target == 1
