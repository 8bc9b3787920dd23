"""A replay across changed defaults explains an avalanche, and does not hide a default that makes a model weak."""

import asyncio
import dataclasses

import numpy as np

from cellcascade.client import DecisionType
from cellcascade.model.format.tensors import attach_schema
from cellcascade.model.schema import InputSpec, Schema
from cellcascade.model.spec import LabelledRows
from cellcascade.model.training.evaluation import PairAnswers
from tests.cascade import FEATURE_COUNT, create_manifest, create_pair
from tests.tower.decisions.test_replay import FEATURES
from tests.waiting import wait_until

SENT_COUNT = 2
CONFIDENT_VALUE = 3
PAIR = create_pair(1)


async def activate_default(tower, generation, default, pair=PAIR):
    inputs = (InputSpec("features", "float32", (FEATURE_COUNT,), defaults=(default,) * (FEATURE_COUNT - SENT_COUNT)),)
    pair = dataclasses.replace(pair, tower=attach_schema(pair.tower, Schema(inputs, PAIR.schema.outputs)))
    (await tower.service.prepare_generation(create_manifest(generation, pair), pair.tower))()


async def replay_rows(tower, client, defaults, features):
    """Return the rise of low-confidence rows that the tower reports after a change of the default."""
    for generation, default in enumerate(defaults, 1):
        await activate_default(tower, generation, default)
    task = asyncio.create_task(tower.service.replay.run())
    await client.request_decisions(DecisionType.HANDOFF, features)
    await wait_until(lambda: tower.context.metrics["replayed_rows"] == len(features))
    task.cancel()
    return tower.context.metrics["replayed_low_confidence_increase"]


def fill_columns(value):
    return np.where(np.arange(FEATURE_COUNT) < SENT_COUNT, FEATURES, np.float32(value))


def mark_low_confidence(pair, value):
    labels = np.zeros(len(FEATURES), np.uint8)
    return PairAnswers(pair, LabelledRows(labels, fill_columns(value), labels)).is_escalated


async def test_avalanche_of_complete_rows_is_not_attributed_to_a_new_default(tower, client):
    assert await replay_rows(tower, client, (CONFIDENT_VALUE, 0), FEATURES) == 0
    assert tower.context.metrics["generation_low_confidence"] > 20


async def test_default_that_lowers_the_confidence_is_attributed_to_the_new_generation(tower, client):
    is_low, was_low = mark_low_confidence(PAIR, 0), mark_low_confidence(PAIR, CONFIDENT_VALUE)

    increase = await replay_rows(tower, client, (CONFIDENT_VALUE, 0), FEATURES[:, :SENT_COUNT])

    assert increase == (is_low & ~was_low).sum() > 20


async def test_weak_earlier_default_explains_no_row_that_sends_the_new_one(tower, client):
    await activate_default(tower, 1, 0)
    await activate_default(tower, 2, CONFIDENT_VALUE, weak := create_pair(1, threshold=0.6))
    was_low = mark_low_confidence(PAIR, 0) & mark_low_confidence(PAIR, CONFIDENT_VALUE)

    increase = await replay_rows(tower, client, (), fill_columns(CONFIDENT_VALUE))

    assert increase == mark_low_confidence(weak, CONFIDENT_VALUE).sum() - was_low.sum() > 0
