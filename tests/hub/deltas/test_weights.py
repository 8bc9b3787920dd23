"""The weight that a hub gives a delta whose base precedes a jump of generation numbers."""

import asyncio

import pytest

from cellcascade.delta.merge import compute_weight
from cellcascade.delta.messages import InventoryStatus
from tests.hub.deltas import delta_cluster
from tests.hub.deltas.delta_cluster import PERIOD_S, build_chunk, run_on_cluster


@pytest.mark.parametrize(
    ("numbers", "jumps", "min_generation"),
    [
        pytest.param([100], ((10, 100),), 100, id="listed"),
        pytest.param([11, 100], (), 100, id="unlisted"),
        pytest.param([100], ((10, 100), (100, 200)), 200, id="listed_then_pending"),
        pytest.param([100, 101, 200], ((10, 100), (101, 200)), 200, id="both_listed"),
        pytest.param([100, 101, 200], ((10, 100),), 200, id="listed_then_unlisted"),
    ],
)
@run_on_cluster
async def test_skipped_numbers_do_not_lower_the_weight(cluster, monkeypatch, numbers, jumps, min_generation):
    def build_status(horizon, required):
        return InventoryStatus(horizon, required=required, min_generation=min_generation)

    await cluster.send_chunk("a", build_chunk(10))
    monkeypatch.setattr(delta_cluster, "InventoryStatus", build_status)
    for view in cluster.views.values():
        view.head, view.jumps, view.stored_generation = numbers[-1], jumps, 10
        view.missing_manifests = set(range(11, view.head)).difference(numbers)
    await asyncio.sleep(PERIOD_S)

    (entry,) = cluster.batches[0].entries
    assert entry.weight == compute_weight(200, len(numbers), cluster.network.fleet.learning)
