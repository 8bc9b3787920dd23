"""Trials in which some towers report through a standby hub that answers none of their rows."""

import asyncio

import pytest

from cellcascade.core.release.selection import rank_towers
from tests.core.release.scripted_fleet import Behavior, ScriptedFleet
from tests.core.support import build_pair, wait_until
from tests.core.virtual_core import run_on_core

UNANSWERED = Behavior(fallback="hub_unreachable", fallback_share=1)


async def publish_and_await_verdict(core):
    await core.client.publish_models(build_pair(1), skip_validation=True)
    await wait_until(lambda: core.get_snapshot().state.get_verdict(2) != "in_trial")
    return core.get_snapshot().state.get_verdict(2)


@pytest.mark.parametrize(
    ("tower_count", "guest_count", "first_unanswered_content", "is_model_faulty"),
    [(4, 3, 1, False), (4, 3, 2, False), (4, 3, 1, True), (4, 3, 2, True), (25, 12, 1, False), (25, 1, 2, False)],
)
def test_towers_with_a_home_hub_decide_the_trial_of_a_hub_model(
    tower_count, guest_count, first_unanswered_content, is_model_faulty
):
    """The hub is lost before the import if `first_unanswered_content` is 1, and otherwise at its activation."""

    @run_on_core(tower_count=tower_count)
    async def run_trial(core):
        guest_ids = [key for _, key in rank_towers(core.network.fleet, 2)[:guest_count]]  # They include the canary.

        def is_on_standby(tower_id, content):
            return tower_id in guest_ids and content >= first_unanswered_content

        def get_behavior(tower_id, content):
            return UNANSWERED if is_on_standby(tower_id, content) or (is_model_faulty and content == 2) else Behavior()

        fleet = ScriptedFleet(core, get_behavior)
        fleet.get_report_changes = lambda *arguments: {"is_parent_standby": is_on_standby(*arguments)}
        await asyncio.sleep(7)

        assert await publish_and_await_verdict(core) == ("rejected" if is_model_faulty else "healthy")

    run_trial()


@pytest.mark.parametrize("guest_count", [1, 2, 6])
@run_on_core(tower_count=25)
async def test_healthy_hub_model_passes_although_canary_candidates_lose_their_hub_during_the_trial(core, guest_count):
    """The stage starts with one canary, and `compute_canary_limit` is 3."""
    guest_ids = set()
    fleet = ScriptedFleet(core, lambda tower_id, content: UNANSWERED if tower_id in guest_ids else Behavior())
    fleet.get_report_changes = lambda tower_id, content: {"is_parent_standby": tower_id in guest_ids}
    await asyncio.sleep(7)
    await core.client.publish_models(build_pair(1), skip_validation=True)
    await wait_until(lambda: fleet.towers_by_generation[2])

    guest_ids.update(key for _, key in rank_towers(core.network.fleet, 2)[:guest_count])

    await asyncio.sleep(2 * core.network.fleet.release.canary_duration_s)
    assert core.get_snapshot().state.get_verdict(2) == "healthy"


@run_on_core(tower_count=4)
async def test_faulty_hub_model_is_rejected_if_every_tower_is_a_guest(core):
    fleet = ScriptedFleet(core, lambda tower_id, content: UNANSWERED if content == 2 else Behavior())
    fleet.get_report_changes = lambda tower_id, content: {"is_parent_standby": True}
    await asyncio.sleep(7)

    assert await publish_and_await_verdict(core) == "rejected"
