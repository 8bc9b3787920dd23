"""A later import, hold or shadow run suspends neither the trial nor the validation of the released import."""

import asyncio

import pytest

from cellcascade.generation.operator_messages import RolloutPlan
from tests.core.release.scripted_fleet import Behavior, ScriptedFleet
from tests.core.release.test_part_sources import mix_pair
from tests.core.release.test_shadow_runs import SHADOW_IN_WEST
from tests.core.release.test_trials import HEALTHY, IDLE, scale_hub_logits, submit_samples, wait_for_verdict
from tests.core.release.test_waves import HELD_IN_WEST, REGIONS, wait_for_hold
from tests.core.support import SITE_IDS, build_pair, wait_until
from tests.core.virtual_core import run_on_core

FAILING = Behavior(error_share=0.5)
WEST = ("t0", "t3")
run_on_regions = run_on_core(tower_count=6, regions=REGIONS)


async def start_later_import(core, pair, plan, skip_validation=False, skips_first_canary=False):
    """Generation 2 is released, and has had no request."""
    fleet = ScriptedFleet(core, lambda tower_id, content: IDLE if content == 2 else HEALTHY)
    await asyncio.sleep(15)
    await core.client.publish_models(build_pair(1), skip_canary=skips_first_canary)
    await wait_until(lambda: len(fleet.towers_by_generation[2]) == 6)
    await asyncio.sleep(5)
    await core.client.publish_models(pair, skip_validation, plan=plan)
    return fleet


def list_tower_specs(core):
    snapshot = core.get_snapshot()
    targets = map(snapshot.state.release.get_target, core.network.fleet.towers_by_id)
    return [snapshot.manifests[number].tower.spec for number in targets]


@pytest.mark.parametrize("restarts_core", [False, True])
@pytest.mark.parametrize("keeps_hub_model", [False, True])
@run_on_regions
async def test_import_that_fails_during_a_hold_is_rolled_back(core, keeps_hub_model, restarts_core):
    fleet = await start_later_import(core, mix_pair(2, 1 if keeps_hub_model else 2), HELD_IN_WEST)
    await wait_for_hold(core)
    for site_id in SITE_IDS if restarts_core else ():
        core.nodes[site_id].restart()

    fleet.get_behavior = lambda tower_id, content: FAILING if content == 2 else HEALTHY

    await wait_until(lambda: core.get_snapshot().state.get_verdict(2) == "rejected")
    await asyncio.sleep(30)
    first, held = (core.get_snapshot().manifests[number].tower.spec for number in (1, 3))
    assert list_tower_specs(core) == [first if keeps_hub_model else held, first, first] * 2
    rollout = (await core.client.get_status()).rollout
    assert rollout is None if keeps_hub_model else rollout.state == "held"


@run_on_regions
async def test_import_that_passes_during_a_hold_is_healthy(core):
    fleet = await start_later_import(core, build_pair(2), HELD_IN_WEST)
    await wait_for_hold(core)
    assert core.get_snapshot().state.get_verdict(2) == "unverified"
    fleet.get_behavior = lambda tower_id, content: HEALTHY
    await wait_until(lambda: core.get_snapshot().state.get_verdict(2) == "healthy")
    assert (await core.client.get_status()).rollout.state == "held"


@run_on_regions
async def test_only_tower_outside_a_hold_rejects_nothing(core):
    fleet = await start_later_import(core, build_pair(2), RolloutPlan("id!=t5", is_held=True))
    await wait_for_hold(core)
    fleet.get_behavior = lambda tower_id, content: FAILING if content == 2 else HEALTHY
    await asyncio.sleep(40)
    assert core.get_snapshot().state.get_verdict(2) == "unverified"


@run_on_regions
async def test_import_fails_with_the_copy_that_a_shadow_run_has_caused(core):
    fleet = await start_later_import(core, build_pair(2), SHADOW_IN_WEST)
    await core.wait_for_head(4)
    fleet.get_behavior = lambda tower_id, content: FAILING if content == 2 else HEALTHY
    assert (await wait_for_verdict(core, 4)).verdict == core.get_snapshot().state.get_verdict(2) == "rejected"


@run_on_regions
async def test_deferred_validation_rolls_back_during_a_hold_which_then_starts_again(core):
    ScriptedFleet(core)
    await wait_for_verdict(core, await core.client.publish_models(scale_hub_logits(-1), skip_validation=True))
    await core.client.publish_models(build_pair(2), plan=HELD_IN_WEST)
    await wait_for_hold(core)

    await submit_samples(core, 200)

    await wait_until(lambda: core.get_snapshot().state.release.canary == 5)
    snapshot = core.get_snapshot()
    assert (snapshot.state.get_verdict(2), snapshot.released.restores) == ("rejected", 1)
    assert snapshot.head.tower.spec == snapshot.manifests[3].tower.spec
    assert tuple(key for key in core.network.fleet.towers_by_id if snapshot.state.release.get_target(key) == 5) == WEST


@pytest.mark.parametrize("released_behavior", [HEALTHY, IDLE])
@run_on_regions
async def test_held_import_that_fails_its_validation_ends_and_restores_the_released_one(core, released_behavior):
    fleet = await start_later_import(core, scale_hub_logits(-1), HELD_IN_WEST, skip_validation=True)
    await wait_for_hold(core)
    fleet.get_behavior = lambda tower_id, content: released_behavior if content == 2 else HEALTHY
    await asyncio.sleep(30)

    await submit_samples(core, 200)

    await wait_until(lambda: core.get_snapshot().state.get_verdict(3) == "rejected")
    await asyncio.sleep(30)
    snapshot = core.get_snapshot()
    assert [item.generation for item in snapshot.state.history if item.kind == "import"] == [1, 2, 3]
    assert snapshot.manifests[4].restores == 2


@run_on_regions
async def test_promoted_import_that_fails_its_validation_restores_the_one_that_passed_during_its_hold(core):
    fleet = await start_later_import(core, scale_hub_logits(-1), HELD_IN_WEST, skip_validation=True)
    await wait_for_hold(core)
    fleet.get_behavior = lambda tower_id, content: HEALTHY
    await wait_until(lambda: core.get_snapshot().state.get_verdict(2) == "healthy")
    await core.client.promote_import()

    await submit_samples(core, 200)

    await wait_until(lambda: core.get_snapshot().state.get_verdict(3) == "rejected")
    assert core.get_snapshot().manifests[4].restores == 2


@pytest.mark.parametrize(("behavior", "expected"), [(HEALTHY, "healthy"), (FAILING, "unhealthy")])
@run_on_regions
async def test_import_with_skip_canary_gets_its_verdict_during_a_hold(core, behavior, expected):
    fleet = await start_later_import(core, build_pair(2), HELD_IN_WEST, skips_first_canary=True)
    await wait_for_hold(core)

    fleet.get_behavior = lambda tower_id, content: behavior if content == 2 else HEALTHY

    await wait_until(lambda: core.get_snapshot().state.get_verdict(2) == expected)
    assert core.get_snapshot().released.number == 2 and (await core.client.get_status()).rollout.state == "held"
