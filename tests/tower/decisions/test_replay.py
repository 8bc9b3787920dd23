import asyncio

import pytest

from cellcascade.client import DecisionType
from tests.cascade import create_manifest, create_pair, draw_features
from tests.waiting import wait_until

FEATURES = draw_features(200)


@pytest.mark.parametrize("threshold", [0.2, 0.6])
async def test_replay_counts_the_rows_that_only_the_new_generation_escalates(tower, client, threshold):
    metrics, pair = tower.context.metrics, create_pair(1, threshold)
    await client.request_decisions(DecisionType.HANDOFF, FEATURES)
    previous_count = metrics["generation_low_confidence"]
    task = asyncio.create_task(tower.service.replay.run())

    (await tower.service.prepare_generation(create_manifest(2, pair), pair.tower))()
    await wait_until(lambda: metrics["replayed_rows"] == len(FEATURES))

    task.cancel()
    await client.request_decisions(DecisionType.HANDOFF, FEATURES)
    increase = metrics["generation_low_confidence"] - previous_count
    assert metrics["replayed_low_confidence_increase"] == increase and (increase > 0) == (threshold > 0.2)
