"""What a tower measures about its actions."""

import asyncio
import dataclasses
from collections import Counter

import numpy as np

from cellcascade.client import DecisionType, Source
from cellcascade.model.spec import LabelledRows
from cellcascade.model.training.evaluation import PairAnswers
from cellcascade.telemetry.actions import read_action_counts
from cellcascade.telemetry.metrics import format_samples, list_node_samples
from cellcascade.tower.deltas.scoring import OutcomeScorer
from tests.cascade import create_pair, draw_features
from tests.waiting import wait_until

FEATURES = draw_features(200)
TYPES = np.arange(len(FEATURES), dtype=np.uint8) % 2


async def test_each_final_action_is_counted_once(tower, client):
    decisions = await client.request_decisions(TYPES, FEATURES)

    expected = Counter(zip(TYPES.tolist(), (item.action for item in decisions), strict=True))
    counts = read_action_counts(tower.context.metrics)
    assert {item.source for item in decisions} == {Source.LOCAL, Source.ESCALATED}
    assert (
        Counter({(key, action): count for key in DecisionType for action, count in enumerate(counts[key])}) == expected
    )
    text = b"".join(format_samples("", list_node_samples(tower.context))).decode()
    assert f'actions_total{{action="1",decision_type="handoff"}} {expected[0, 1]}.0' in text


async def test_last_requests_are_listed_by_decision_type(tower, client):
    await client.request_decisions(TYPES, FEATURES)
    np.testing.assert_array_equal(tower.service.replay.recent_rows.list_features()[1], FEATURES[1::2])


async def test_outcomes_compare_the_active_generation_with_the_previous_one(tower):
    scorer, rows = OutcomeScorer(tower.context), LabelledRows(TYPES, FEATURES, TYPES * 0)
    previous, active = (PairAnswers(create_pair(seed), rows).choose_actions("tower").indices for seed in (1, 2))
    tower.service.replay.on_earlier_model = scorer.set_baseline
    await tower.activate_generation(2)
    scorer.set_model(tower.service.active)
    task = asyncio.create_task(scorer.run())

    scorer.add_outcomes(dataclasses.replace(rows, labels=previous))
    await wait_until(lambda: scorer.comparisons)

    task.cancel()
    expected = [(100, (active != previous)[item == TYPES].sum(), 0) for item in DecisionType]
    assert [(item.row_count, item.cost_sum, item.reference_sum) for item in scorer.comparisons] == expected
    await tower.activate_generation(3)
    assert scorer.comparisons == ()
