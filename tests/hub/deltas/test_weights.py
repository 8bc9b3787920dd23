"""The weight that a hub gives a delta whose base precedes a jump of generation numbers."""

import asyncio

import pytest

from cellcascade.delta.merge import compute_weight
from tests.hub.deltas.delta_cluster import PERIOD_S, build_chunk, run_on_cluster


@pytest.mark.parametrize(
    ("numbers", "jumps", "unlisted_jumps"),
    [
        pytest.param([100], ((10, 100),), (), id="listed"),
        pytest.param([11, 100], (), ((11, 100),), id="unlisted"),
        pytest.param([100], ((10, 100), (100, 200)), (), id="listed_then_pending"),
        pytest.param([100, 101, 200], ((10, 100), (101, 200)), (), id="both_listed"),
        pytest.param([100, 101, 200], ((10, 100),), ((101, 200),), id="listed_then_unlisted"),
    ],
)
@pytest.mark.parametrize("has_base_manifest", [True, False])
@run_on_cluster
async def test_skipped_numbers_do_not_lower_the_weight(cluster, numbers, jumps, unlisted_jumps, has_base_manifest):
    await cluster.send_chunk("a", build_chunk(10))
    for view in cluster.views.values():
        view.head, view.jumps, view.unlisted_jumps = numbers[-1], jumps, unlisted_jumps
        view.stored_generation = 10 if has_base_manifest else 9
        view.missing_manifests = set(range(10 + has_base_manifest, view.head)).difference(numbers)
    await asyncio.sleep(PERIOD_S)

    (entry,) = cluster.batches[0].entries
    assert entry.weight == compute_weight(200, len(numbers), cluster.network.fleet.learning)
