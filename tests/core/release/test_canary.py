import asyncio
import contextlib
from unittest import mock

import pytest
from hypothesis import given
from hypothesis import strategies as st

from cellcascade.config.release import ReleaseSettings
from cellcascade.core.release.canary_trial import CanaryTrial
from cellcascade.core.store.state import select_canaries
from cellcascade.generation.manifest import Release
from cellcascade.link.rpc import CallError
from cellcascade.telemetry.messages import REPORT_HUB, HubReport, NodeReport
from tests.core.support import SITE_IDS, build_batch, build_delta, build_pair
from tests.core.virtual_core import PERIOD_S, run_on_core

SETTINGS = ReleaseSettings()


def build_report(generation, decision_count, low_confidence_count):
    return NodeReport(
        1, int(asyncio.get_event_loop().time() * 1000), (), generation, decision_count, low_confidence_count
    )


async def report_share(core, canary_share):
    release = await core.get_release()
    towers = {}
    for tower_id in core.network.fleet.towers_by_id:
        generation = release.get_target(tower_id)
        towers[tower_id] = build_report(
            generation, 1000, int(1000 * canary_share) if generation == release.canary else 50
        )
    for site_id in SITE_IDS:
        with contextlib.suppress(CallError):
            await core.nodes["m0"].call_method(site_id, REPORT_HUB, HubReport(build_report(0, 0, 0), towers))


@given(st.integers(0, 400), st.integers(2, 10**6), st.floats(0, 0.05))
def test_canaries_are_the_share_rounded_down_and_half_of_them_serve(tower_count, generation, share):
    tower_ids = [f"t{index}" for index in range(tower_count)]
    serving_ids = set(tower_ids[::2])

    salt, limit = select_canaries(tower_ids, serving_ids, generation, ReleaseSettings(canary_share=share)) or (0, 0)

    release = Release(
        sequence=1, head=generation, released=1, canary=generation, canary_rank_limit=limit, canary_salt=salt
    )
    canary_ids = {tower_id for tower_id in tower_ids if release.get_target(tower_id) == generation}
    assert len(canary_ids) == int(tower_count * share) <= 2 * len(canary_ids & serving_ids)


@pytest.mark.parametrize(
    ("canary_before", "canary_after", "control_after", "expected"),
    [
        pytest.param(50, 60, 50, "release", id="healthy"),
        pytest.param(50, 400, 50, "roll_back", id="weak generation"),
        pytest.param(50, 400, 400, "release", id="all towers drift"),
        pytest.param(50, 700, 400, "roll_back", id="weak generation during drift"),
        pytest.param(300, 320, 50, "release", id="canary tower was always uncertain"),
    ],
)
async def test_verdict_separates_the_generation_from_the_tower_and_from_drift(
    canary_before, canary_after, control_after, expected
):
    trial = CanaryTrial(2, False, 0.05, now_s=0)
    trial.add_reports({"canary": build_report(1, 1000, canary_before), "control": build_report(1, 1000, 50)})
    trial.add_reports(
        {"canary": build_report(2, 1000, canary_after), "control": build_report(1, 2000, 50 + control_after)}
    )

    assert trial.compute_verdict(SETTINGS, 1).action == ("wait" if expected == "release" else expected)
    assert trial.compute_verdict(SETTINGS, 1 + SETTINGS.canary_duration_s).action == expected


@pytest.mark.parametrize(("is_learned", "timeout_s", "expected"), [(True, 450, "release"), (False, 1200, "roll_back")])
async def test_only_a_learned_canary_is_released_without_enough_decisions(is_learned, timeout_s, expected):
    trial = CanaryTrial(2, is_learned, 0.05, now_s=0)
    trial.add_reports({"canary": build_report(2, 5, 1)})

    assert [trial.compute_verdict(SETTINGS, now_s).action for now_s in (timeout_s - 1, timeout_s)] == [
        "wait",
        expected,
    ]


async def test_clearly_weak_canary_is_not_released_at_its_timeout():
    trial = CanaryTrial(2, True, 0.05, now_s=0)
    trial.add_reports({"canary": build_report(2, 100, 40)})

    assert [trial.compute_verdict(SETTINGS, now_s).action for now_s in (449, 450)] == ["wait", "roll_back"]


@pytest.mark.parametrize("has_failover", [False, True])
@run_on_core(tower_count=100)
async def test_weak_canary_is_rolled_back_without_reaching_other_towers(core, has_failover):
    await core.client.publish_models(build_pair(1))
    release = await core.get_release()
    assert sum(release.get_target(tower_id) == 2 for tower_id in core.network.fleet.towers_by_id) == 4
    if has_failover:
        core.nodes[await core.get_leader_id()].process.kill()

    await report_share(core, 0.4)
    await core.wait_for_head(3)

    assert core.get_snapshot().head.restores == 1
    stages = [(event["generation"], event["stage"]) for event in core.list_events("generation_released")]
    assert stages == [(1, "all"), (2, "canary"), (3, "all")]


@run_on_core(tower_count=100)
async def test_verdict_interval_grows_with_the_tower_count(core, monkeypatch):
    monkeypatch.setattr("cellcascade.core.release.canary.MAX_EVALUATED_REPORTS_PER_S", 50)
    await core.client.publish_models(build_pair(1))
    await report_share(core, 0.05)
    with mock.patch.object(CanaryTrial, "add_reports", autospec=True, side_effect=CanaryTrial.add_reports) as spy:
        await asyncio.sleep(2.5)
    assert 0 < spy.call_count <= 2 * len(SITE_IDS)

    await report_share(core, 0.4)
    await asyncio.sleep(4)
    assert core.get_snapshot().head.restores == 1


@run_on_core(tower_count=100)
async def test_canary_holds_later_generations_until_it_is_released(core):
    await core.client.publish_models(build_pair(1))
    await core.submit_batch(build_batch(build_delta(0, lineage=2)))
    second_import = asyncio.create_task(core.client.publish_models(build_pair(2)))
    await asyncio.sleep(3 * PERIOD_S)
    assert (await core.get_release()).head == 2

    await report_share(core, 0.06)

    assert await second_import == 3
    release = await core.get_release()
    assert (release.released, release.canary, release.rollback_target) == (2, 3, 1)


@run_on_core(tower_count=100)
async def test_paused_canary_is_not_released_but_is_still_rolled_back(core):
    await core.client.publish_models(build_pair(1))
    await core.client.set_paused(True)
    await report_share(core, 0.05)
    await asyncio.sleep(3 * PERIOD_S)
    assert (await core.get_release()).canary == 2

    await report_share(core, 0.4)
    await core.wait_for_head(3)

    assert (await core.get_release()).released == 3
