"""Open limits of rollouts and provenance. The README's known issues describe them."""

import asyncio

import pytest

from cellcascade.core.release.part_sources import derive_provenance
from cellcascade.generation.operator_messages import PublishRequest
from cellcascade.generation.rollout import build_tower_set
from cellcascade.lab.simulation.daemons import run_simulated_hub
from tests.cascade import create_manifest, create_pair
from tests.core.release.test_waves import HELD_IN_WEST, publish_import, run_on_regions, wait_for_hold
from tests.core.support import build_batch, build_delta
from tests.core.virtual_core import PERIOD_S, run_on_core


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("a Bloom filter is exact only for the towers that the fleet had at the command")
def test_tower_that_is_added_during_a_hold_is_in_no_wave():
    tower_ids = {f"t{index}" for index in range(20_000)}
    towers = build_tower_set(tower_ids, tower_ids)
    assert not any(f"new-{index}" in towers for index in range(200))


@expect_failure("a token that changed would make the fleet's own earlier exports and archives look foreign")
def test_fleets_that_began_without_a_token_get_different_ones():
    replaced = create_manifest(1, create_pair(1))
    requests = [PublishRequest(key * 16, replaced.tower.spec, replaced.hub.spec, (), False, False) for key in "ab"]
    assert len({derive_provenance(item, replaced, 2, has_same_schema=True).fleet_token for item in requests}) == 2


@expect_failure("a generation for the other towers would have a higher number than the held one")
@run_on_regions
async def test_deltas_are_folded_during_a_hold(core):
    await publish_import(core, HELD_IN_WEST)
    await wait_for_hold(core)
    await core.submit_batch(build_batch(build_delta(1)))
    await asyncio.sleep(3 * PERIOD_S)
    assert core.list_folded_sequences() == [1]
