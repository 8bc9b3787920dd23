"""A trial compares the actions of a generation with those of its baseline, on the towers' outcomes."""

import asyncio

import pytest

from cellcascade.generation.operator_messages import ActionChanges
from cellcascade.link.rpc import RejectedError
from cellcascade.model.format.rows import encode_rows
from cellcascade.model.format.tensors import attach_schema
from cellcascade.model.schema import OutputSpec, Schema
from cellcascade.model.spec import DecisionType, ModelPair
from cellcascade.model.training.action_costs import CostComparison
from cellcascade.model.training.evaluation import PairAnswers
from tests.core.release.scripted_fleet import ScriptedFleet
from tests.core.support import build_pair, build_rows, wait_until
from tests.core.virtual_core import run_on_core


def compare_errors(added_count, uses_reference_costs=False):
    return (CostComparison(DecisionType.HANDOFF, uses_reference_costs, 200, 20 + added_count, 20, abs(added_count)),)


async def wait_for_verdict(core, generation):
    await wait_until(lambda: core.get_snapshot().state.get_verdict(generation) not in (None, "in_trial"))
    return core.get_snapshot().state.get_record(generation)


async def publish_with_comparisons(core, get_comparisons, **report_changes):
    fleet = ScriptedFleet(core)
    assert (await wait_for_verdict(core, 1)).verdict == "healthy"
    fleet.get_report_changes = lambda tower_id, content: (
        {"cost_comparisons": get_comparisons(tower_id), **report_changes} if content == 2 else {}
    )
    return await core.client.publish_models(build_pair(1))


@pytest.mark.parametrize(
    ("get_comparisons", "expected"),
    [
        pytest.param(lambda tower_id: compare_errors(40), "rejected", id="worse on each tower"),
        pytest.param(lambda tower_id: compare_errors(8), "rejected", id="significant only together"),
        pytest.param(lambda tower_id: compare_errors(2), "healthy", id="within the sampling error"),
        pytest.param(lambda tower_id: compare_errors(150 * (tower_id == "t0")), "healthy", id="worse on one tower"),
        pytest.param(lambda tower_id: compare_errors(-9) + compare_errors(40, True), "healthy", id="better new costs"),
        pytest.param(lambda tower_id: compare_errors(40) + compare_errors(40, True), "rejected", id="both costs"),
        pytest.param(lambda tower_id: None, "healthy", id="towers of release 0.4"),
    ],
)
@run_on_core()
async def test_import_with_the_baselines_log_loss_is_judged_by_its_cost(core, get_comparisons, expected):
    record = await wait_for_verdict(core, await publish_with_comparisons(core, get_comparisons))
    assert record.verdict == expected and ("handoff actions" in record.reason) == (expected == "rejected")


@run_on_core()
async def test_comparison_with_another_generation_than_the_baseline_does_not_count(core):
    number = await publish_with_comparisons(
        core, lambda tower_id: compare_errors(40), replayed_baseline=7, replayed_rows=256
    )
    assert (await wait_for_verdict(core, number)).verdict == "healthy"


@pytest.mark.parametrize(("later", "expected"), [(compare_errors(40), "rejected"), ((), "healthy")])
@run_on_core()
async def test_import_waits_a_limited_time_for_the_comparison_of_towers_that_have_outcomes(core, later, expected):
    comparisons = ()
    number = await publish_with_comparisons(core, lambda tower_id: comparisons)
    await asyncio.sleep(25)
    assert core.get_snapshot().state.get_verdict(number) == "in_trial"
    comparisons = later
    assert (await wait_for_verdict(core, number)).verdict == expected


@run_on_core()
async def test_core_refuses_inverted_costs_even_without_validation(core):
    pair = build_pair(1)
    schema = Schema(pair.schema.inputs, (OutputSpec("handoff", ("0", "1"), ((1, 0), (0, 1))),))
    pair = ModelPair(attach_schema(pair.tower, schema), attach_schema(pair.hub, schema), pair.gates)
    with pytest.raises(RejectedError, match="wrong action cheaper"):
        await core.client.publish_models(pair, skip_validation=True, skip_canary=True)


@run_on_core()
async def test_core_returns_the_actions_that_an_import_changes_on_the_trusted_rows(core):
    rows, changes = build_rows(2000, seed=5), []
    old, new = (PairAnswers(build_pair(seed), rows).choose_actions().indices for seed in (0, 1))
    await core.client.set_validation_rows(encode_rows(rows, build_pair().schema))

    await core.client.publish_models(build_pair(1), on_action_changes=changes.append)

    assert changes == [ActionChanges("trusted", {"handoff": ((old != new).sum(), 2000)})] and (old != new).any()


@pytest.mark.parametrize(("added_count", "expected_stage"), [(80, "canary"), (8, "fleet")])
@run_on_core(tower_count=50)
async def test_increase_within_the_differences_between_towers_is_left_to_the_fleet_stage(
    core, added_count, expected_stage
):
    comparisons = (CostComparison(DecisionType.HANDOFF, False, 4000, 100 + added_count, 100, 1),)
    record = await wait_for_verdict(core, await publish_with_comparisons(core, lambda tower_id: comparisons))
    await asyncio.sleep(1)
    assert record.verdict == "rejected" and core.list_events("trial_stage_finished")[-1]["stage"] == expected_stage
