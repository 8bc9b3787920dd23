import asyncio

import pytest

from cellcascade.generation.operator_messages import RolloutPlan
from cellcascade.link.rpc import RejectedError
from cellcascade.model.spec import DecisionType
from cellcascade.model.training.action_costs import CostComparison
from cellcascade.telemetry.messages import ShadowScores
from tests.core.release.scripted_fleet import ScriptedFleet
from tests.core.support import build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core

HANDOFF = DecisionType.HANDOFF
SCORES = ShadowScores(2, {HANDOFF: 1000}, {HANDOFF: 50}, (CostComparison(HANDOFF, False, 200, 30, 40, 8),))
SHADOW_IN_WEST = RolloutPlan("region=west", is_shadow=True)
run_on_regions = run_on_core(tower_count=6, regions=("west", "east", "north"))


async def start_shadow_run(core):
    fleet = ScriptedFleet(core)
    fleet.get_report_changes = lambda tower_id, content: {"shadow": SCORES}
    await asyncio.sleep(15)
    assert await core.client.publish_models(build_pair(1), plan=SHADOW_IN_WEST) == 2
    await core.wait_for_head(3)
    return fleet


@run_on_regions
async def test_result_sums_only_the_selected_towers_and_outlasts_the_run(core):
    await start_shadow_run(core)
    result = (await core.client.get_status()).rollout.shadow
    assert (result.selector, result.tower_count, result.reporting_count) == ("region=west", 2, 2)
    assert result.describe() == [
        "handoff: 5.0% of 2,000 actions change; "
        "the cost per outcome changes by -0.0500 from 0.2000 (95% interval -0.0696 to -0.0304; 400 outcomes)"
    ]

    await core.client.end_shadow_run()

    status = await core.client.get_status()
    assert status.rollout is None and status.release.released == 3 and status.history[1].shadow == result
    with pytest.raises(RejectedError, match="no shadow run"):
        await core.client.end_shadow_run()


@run_on_core(tower_count=6, regions=("west", "east", "north"), retained_generations=2, generation_period_s=8)
async def test_learning_continues_and_promote_releases_the_models_under_a_new_number(core):
    fleet = await start_shadow_run(core)
    for sequence in range(3):
        await core.fold_deltas(build_delta(sequence))
    await wait_until(lambda: core.get_snapshot().state.release.released == 6)

    number = await core.client.promote_import()

    await wait_until(lambda: core.get_snapshot().state.get_verdict(number) == "healthy")
    snapshot = core.get_snapshot()
    assert snapshot.released.tower.spec == snapshot.manifests[2].tower.spec and not fleet.towers_by_generation[2]
    assert snapshot.state.release.rollout is None and snapshot.state.get_record(2).shadow.types


@pytest.mark.parametrize("is_ended", [False, True])
@run_on_core(tower_count=30, regions=("west", "east", "north"), generation_period_s=40)
async def test_promote_that_is_interrupted_behind_a_canary_commits_unless_the_run_is_ended(core, is_ended):
    await start_shadow_run(core)
    await core.fold_deltas(build_delta(0))
    wait_arguments = []
    task = asyncio.create_task(core.client.promote_import(on_wait=wait_arguments.append))
    await wait_until(lambda: wait_arguments and core.get_snapshot().state.queued_import)
    task.cancel()
    if is_ended:
        await core.client.end_shadow_run()

    await asyncio.sleep(45)

    snapshot = core.get_snapshot()
    assert wait_arguments[0] is True and snapshot.state.queued_import is None
    assert (snapshot.released.tower.spec == snapshot.manifests[2].tower.spec) != is_ended


@pytest.mark.parametrize("command", ["publish", "rollback"])
@run_on_regions
async def test_later_command_on_the_models_ends_the_run(core, command):
    await start_shadow_run(core)
    await (core.client.publish_models(build_pair(2)) if command == "publish" else core.client.roll_back(1))
    assert (await core.get_release()).rollout is None


@run_on_regions
async def test_pair_with_other_inputs_is_refused(core):
    with pytest.raises(RejectedError, match="--shadow needs the inputs and the classes"):
        await core.client.publish_models(build_pair(1, feature_count=3), plan=SHADOW_IN_WEST)


@run_on_regions
async def test_folds_become_final_while_the_hubs_download_the_shadow(core, monkeypatch):
    monkeypatch.setattr("cellcascade.lab.stub_hub.list_generations_in_force", lambda release: [release.released])
    command = asyncio.create_task(core.client.publish_models(build_pair(1), plan=SHADOW_IN_WEST))
    await core.wait_for_head(3)

    for sequence in range(2):
        await core.fold_deltas(build_delta(sequence))

    assert core.get_snapshot().released.kind == "learned" and not command.done()
    command.cancel()
