"""Open limits of rollouts and provenance. The README's known issues describe them."""

import asyncio

import pytest

from cellcascade.generation.rollout import build_tower_set
from tests.core.release.test_waves import HELD_IN_WEST, publish_import, run_on_regions, wait_for_hold
from tests.core.support import build_batch, build_delta
from tests.core.virtual_core import PERIOD_S


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("a Bloom filter is exact only for the towers that the fleet had at the command")
def test_tower_that_is_added_during_a_hold_is_in_no_wave():
    tower_ids = {f"t{index}" for index in range(20_000)}
    towers = build_tower_set(tower_ids, tower_ids)
    assert not any(f"new-{index}" in towers for index in range(200))


@expect_failure("a generation for the other towers would have a higher number than the held one")
@run_on_regions
async def test_deltas_are_folded_during_a_hold(core):
    await publish_import(core, HELD_IN_WEST)
    await wait_for_hold(core)
    await core.submit_batch(build_batch(build_delta(1)))
    await asyncio.sleep(3 * PERIOD_S)
    assert core.list_folded_sequences() == [1]
