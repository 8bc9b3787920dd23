import asyncio
from unittest import mock

import numpy as np
import pytest

from cellcascade.background.jobs import run_to_completion
from cellcascade.client import DecisionType
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import LabelledRows
from cellcascade.tower.decisions import shadow
from cellcascade.tower.deltas.scoring import choose_actions
from tests.cascade import create_manifest, create_pair, draw_features
from tests.waiting import wait_until

FEATURES = draw_features(200)
ROWS = LabelledRows(np.zeros(200, np.uint8), FEATURES, (FEATURES[:, 0] > 0).astype(np.uint8))
CANDIDATE = create_pair(2)


@pytest.fixture
async def scorer(tower, monkeypatch):
    monkeypatch.setattr(shadow, "_INTERVAL_S", 0.01)
    get_shadow = mock.Mock(return_value=create_manifest(7, CANDIDATE))
    read_model, service = mock.AsyncMock(return_value=CANDIDATE.tower), tower.service
    scorer = shadow.ShadowScorer(
        tower.context, service.replay.recent_rows, lambda: service.active, get_shadow, read_model
    )
    scorer.get_shadow, scorer.read_model = get_shadow, read_model
    task = asyncio.create_task(scorer.run())
    yield scorer
    task.cancel()


async def test_scores_count_each_live_row_once_and_end_with_the_run(tower, client, scorer):
    models = ServedModel(7, FEATURES.shape[1], CANDIDATE.gates, CANDIDATE.tower, for_hub=False), tower.service.active
    new, old = (run_to_completion(choose_actions(model, ROWS))[1].indices for model in models)

    decisions = await client.request_decisions(DecisionType.HANDOFF, FEATURES)
    await wait_until(lambda: scorer.scores and scorer.scores.row_counts.get(DecisionType.HANDOFF) == 200)
    scorer.set_outcomes(ROWS)
    await wait_until(lambda: scorer.scores.comparisons)

    (costs,) = scorer.scores.comparisons
    assert {decision.generation for decision in decisions} == {1} and (new != old).any()
    assert (scorer.scores.row_counts, scorer.scores.changed_counts) == ({0: 200}, {0: (new != old).sum()})
    assert (costs.cost_sum, costs.reference_sum) == ((new != ROWS.labels).sum(), (old != ROWS.labels).sum())
    scorer.get_shadow.return_value = None
    await wait_until(lambda: scorer.scores is None)


async def test_candidate_that_does_not_load_raises_a_condition_and_stops_no_decision(tower, client, scorer):
    scorer.read_model.side_effect = RuntimeError("unsupported operator")
    scorer.get_shadow.return_value = create_manifest(8, CANDIDATE)
    await wait_until(lambda: "shadow_failed" in tower.context.conditions)

    assert len(await client.request_decisions(DecisionType.HANDOFF, FEATURES)) == 200
    assert tower.context.conditions["shadow_failed"] == "cannot score generation 8: unsupported operator"
