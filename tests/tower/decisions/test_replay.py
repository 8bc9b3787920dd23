import asyncio

import numpy as np
import pytest

from cellcascade.background.jobs import run_to_completion
from cellcascade.client import DecisionType
from cellcascade.tower.deltas.scoring import evaluate_rows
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


@pytest.mark.parametrize("threshold", [0.2, 0.6])
async def test_tower_without_earlier_requests_runs_the_previous_generation_on_new_ones(tower, client, threshold):
    metrics, pair, types = tower.context.metrics, create_pair(1, threshold), np.zeros(len(FEATURES), np.uint8)
    _, _, was_low = run_to_completion(evaluate_rows(tower.service.active, types, FEATURES))
    task = asyncio.create_task(tower.service.replay.run())

    (await tower.service.prepare_generation(create_manifest(2, pair), pair.tower))()
    await client.request_decisions(DecisionType.HANDOFF, FEATURES)
    await wait_until(lambda: metrics["replayed_rows"] == len(FEATURES))

    task.cancel()
    increase = metrics["generation_low_confidence"] - was_low.sum()
    assert metrics["replayed_low_confidence_increase"] == increase and (increase > 0) == (threshold > 0.2)
