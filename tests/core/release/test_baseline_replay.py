"""A replay against the baseline tells an avalanche from a weak import, also if the towers did not run that last."""

import asyncio

import pytest

from tests.core.release.test_baselines import start_verified_fleet
from tests.core.release.test_trials import HEALTHY, IDLE, WEAK, wait_for_verdict
from tests.core.support import build_pair, wait_until
from tests.core.virtual_core import run_on_core


def report_replay(baseline, increase):
    return {"replayed_baseline": baseline, "replayed_rows": 256, "replayed_low_confidence_increase": increase}


@pytest.mark.parametrize(
    ("replay", "expected"),
    [(report_replay(1, 0), "healthy"), (report_replay(1, 90), "rejected"), (report_replay(2, 0), "rejected")],
)
@run_on_core()
async def test_import_after_one_without_a_verdict_is_cleared_only_by_a_replay_of_the_baseline(core, replay, expected):
    fleet = await start_verified_fleet(core)
    fleet.get_behavior = lambda tower_id, content: {2: IDLE, 3: WEAK}.get(content, HEALTHY)
    fleet.get_report_changes = lambda tower_id, content: replay if content == 3 else {}
    await core.client.publish_models(build_pair(1))
    await wait_until(lambda: len(fleet.towers_by_generation[2]) == 3)
    await asyncio.sleep(3)

    await core.client.publish_models(build_pair(2))

    assert (await wait_for_verdict(core, 3)).verdict == expected


@pytest.mark.parametrize("pending", [{"is_baseline_loading": True}, {"replayed_baseline": 1}])
@pytest.mark.parametrize(
    ("replay", "expected"), [(report_replay(1, 0), "healthy"), (report_replay(1, 90), "rejected"), (None, "rejected")]
)
@run_on_core()
async def test_trial_waits_a_limited_time_for_towers_that_load_the_baseline(core, pending, replay, expected):
    fleet = await start_verified_fleet(core, WEAK)
    fleet.replayed_row_count = 0
    fleet.get_report_changes = lambda tower_id, content: pending if content == 2 else {}
    await core.client.publish_models(build_pair(1))
    await asyncio.sleep(25)
    assert core.get_snapshot().state.get_verdict(2) == "in_trial"

    fleet.get_report_changes = lambda tower_id, content: (replay or pending) if content == 2 else {}

    assert (await wait_for_verdict(core)).verdict == expected
