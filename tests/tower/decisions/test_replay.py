import asyncio
import dataclasses
from unittest import mock

import msgspec
import numpy as np
import pytest

from cellcascade.background.jobs import run_to_completion
from cellcascade.client import DecisionType
from cellcascade.model.schema import InputSpec, Schema
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.storage.blob_store import MissingBlobError
from cellcascade.tower.decisions.replay import _is_row_prefix
from cellcascade.tower.deltas.scoring import evaluate_rows
from tests.cascade import HEADS, create_manifest, create_pair, draw_features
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


def count_low_confidence(pair, features):
    model = ServedModel(0, features.shape[1], pair.gates, pair.tower, for_hub=False)
    return run_to_completion(evaluate_rows(model, np.zeros(len(features), np.uint8), features))[2].sum()


@pytest.mark.parametrize("threshold", [0.2, 0.6])
@pytest.mark.parametrize("is_restarted", [False, True])
async def test_tower_runs_the_baseline_on_new_requests_if_it_did_not_run_it_last(
    tower, client, threshold, is_restarted
):
    metrics, pair, replay = tower.context.metrics, create_pair(1, threshold), tower.service.replay
    is_released, calls = asyncio.Event(), []

    async def load_baseline(*numbers):
        calls.append(numbers)
        await is_released.wait()
        return create_manifest(7, create_pair(1)), create_pair(1).tower

    await tower.activate_generation(1, threshold=0.1)
    await client.request_decisions(DecisionType.HANDOFF, FEATURES[:20])
    if is_restarted:
        replay._active = None
    (await tower.service.prepare_generation(create_manifest(2, pair), pair.tower))()
    replay.load_baseline = load_baseline
    task = asyncio.create_task(replay.run())
    await client.request_decisions(DecisionType.HANDOFF, FEATURES)
    await wait_until(lambda: metrics["baseline_loading"])
    is_released.set()
    await wait_until(lambda: metrics["replayed_rows"] == len(FEATURES))

    task.cancel()
    increase = metrics["generation_low_confidence"] - count_low_confidence(create_pair(1), FEATURES)
    assert metrics["replayed_low_confidence_increase"] == increase and (increase > 0) == (threshold > 0.2)
    assert (calls, metrics["replayed_baseline"], metrics["baseline_loading"]) == ([(2, 0 if is_restarted else 1)], 7, 0)


async def test_missing_baseline_leaves_the_replay_of_the_previous_generation(tower, client):
    metrics = tower.context.metrics
    await client.request_decisions(DecisionType.HANDOFF, FEATURES)
    await tower.activate_generation(2)
    tower.service.replay.load_baseline = mock.AsyncMock(side_effect=MissingBlobError)
    task = asyncio.create_task(tower.service.replay.run())

    await wait_until(lambda: metrics["replayed_rows"] == len(FEATURES))

    task.cancel()
    assert not (metrics["replayed_baseline"] or metrics["baseline_loading"])


@pytest.mark.parametrize("threshold", [0.2, 0.6])
@pytest.mark.parametrize("feature_count", [6, 10])
async def test_replay_spans_values_that_are_added_or_removed_at_the_end(tower, client, threshold, feature_count):
    metrics, pair = tower.context.metrics, create_pair(1, threshold)
    await client.request_decisions(DecisionType.HANDOFF, FEATURES)
    task = asyncio.create_task(tower.service.replay.run())

    manifest = msgspec.structs.replace(create_manifest(2, pair), feature_count=feature_count)
    (await tower.service.prepare_generation(manifest, pair.tower))()
    await tower.service.request_decisions(DecisionType.HANDOFF, np.tile(FEATURES, 2)[:, :feature_count].copy(), 10**9)
    await wait_until(lambda: metrics["replayed_rows"] == len(FEATURES))

    task.cancel()
    increase = count_low_confidence(pair, FEATURES) - count_low_confidence(create_pair(1), FEATURES)
    assert metrics["replayed_low_confidence_increase"] == increase and (increase > 0) == (threshold > 0.2)


def create_schema(*inputs):
    return Schema(tuple(InputSpec(name, "float32", (size,), *rest) for name, size, *rest in inputs), ())


@pytest.mark.parametrize(
    ("inputs", "expected"),
    [
        ([("a", 2, (), ("x", "y")), ("b", 2, (1,))], True),
        ([("a", 2), ("b", 3, (1, 5)), ("c", 1)], True),
        ([("a", 2), ("b", 2, (2,))], False),
        ([("a", 2, (), ("y", "x")), ("b", 2, (1,))], False),
        ([("a", 3), ("b", 2, (1,))], False),
        ([("b", 2, (1,)), ("a", 2)], False),
        ([("a", 4)], False),
    ],
)
def test_rows_are_not_compared_across_moved_values_or_changed_defaults(inputs, expected):
    schema = create_schema(("a", 2, (), ("x", "y")), ("b", 2, (1,)))
    assert _is_row_prefix(schema, create_schema(*inputs)) == expected


async def test_replay_reports_that_a_much_larger_model_is_slower(tower, client):
    metrics, pair = (
        tower.context.metrics,
        dataclasses.replace(create_pair(1), tower=create_mlp((4, 2048, 2048), HEADS, 1)),
    )
    await client.request_decisions(DecisionType.HANDOFF, FEATURES)
    task = asyncio.create_task(tower.service.replay.run())

    (await tower.service.prepare_generation(create_manifest(2, pair), pair.tower))()

    await wait_until(lambda: metrics["replayed_time_percent"])
    task.cancel()
    assert metrics["replayed_time_percent"] > 150
