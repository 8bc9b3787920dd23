"""A rollout that release 0.5.0 has begun, without the fields that it lacks, keeps all its checks."""

import pytest
from msgspec.structs import replace

from cellcascade.generation.operator_messages import RolloutPlan
from cellcascade.generation.rollout import Rollout, TowerSet
from cellcascade.link.rpc import RejectedError
from tests.core.release.scripted_fleet import Behavior
from tests.core.release.test_admission import set_failing_rows, start_fleet
from tests.core.release.test_shadow_runs import SHADOW_IN_WEST
from tests.core.release.test_waves import (
    HEALTHY,
    HELD_IN_WEST,
    REGIONS,
    publish_import,
    wait_for_hold,
    wait_for_verdict,
)
from tests.core.support import build_pair
from tests.core.virtual_core import run_on_core

FAILING = Behavior(error_share=0.5)


@pytest.mark.parametrize("failed_index", [0, 1])
@pytest.mark.parametrize("earlier_release_wave_count", [1, 2])
@run_on_core(tower_count=30)
async def test_each_wave_votes_alone(core, monkeypatch, earlier_release_wave_count, failed_index):
    waves = [["t0", "t1"], [f"t{index}" for index in range(2, 20)]][:: -1 if failed_index else 1]
    add_wave = Rollout.add_wave
    monkeypatch.setattr("cellcascade.core.release.waves.MAX_CANDIDATE_COUNT", 0)
    monkeypatch.setattr(Rollout, "add_wave", lambda *values: replace(add_wave(*values), earlier_towers=TowerSet()))
    fleet = await publish_import(core, RolloutPlan("id=" + ",".join(waves[0]), is_held=True))
    if earlier_release_wave_count == 1:
        monkeypatch.undo()
    await core.client.promote_import("id=" + ",".join(waves[1]))
    await wait_for_hold(core)

    fleet.get_behavior = lambda tower_id, content: FAILING if content == 2 and tower_id in ("t0", "t1") else HEALTHY

    record = await wait_for_verdict(core)
    assert (record.verdict, record.waves[failed_index].result) == ("rejected", "failed")


@pytest.mark.parametrize("skip_validation", [False, True])
@pytest.mark.parametrize("plan", [HELD_IN_WEST, SHADOW_IN_WEST])
@run_on_core(tower_count=6, regions=REGIONS)
async def test_promotion_checks_the_trusted_rows(core, monkeypatch, plan, skip_validation):
    await start_fleet(core)
    with monkeypatch.context() as patches:
        patches.setattr("cellcascade.core.release.importer.get_trusted_rows_hash", lambda state: None)
        await core.client.publish_models(build_pair(1), skip_validation, plan=plan)
    await (wait_for_hold(core) if plan.is_held else core.wait_for_head(3))
    await set_failing_rows(core)

    if skip_validation:
        assert await core.client.promote_import()
    else:
        with pytest.raises(RejectedError, match="trusted rows"):
            await core.client.promote_import()
