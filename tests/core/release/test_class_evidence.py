"""The core commits a pair only if something shows that its two models order their classes alike."""

import numpy as np
import pytest

from cellcascade.link.rpc import RejectedError
from cellcascade.model.format.rows import encode_rows
from cellcascade.model.format.tensors import replace_tensors
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.spec import DecisionType, Gate, Head, LabelledRows, ModelPair
from tests.core.virtual_core import run_on_core

HANDOFF = DecisionType.HANDOFF


def build_linear_pair(tower_weights, hub_weights):
    models = (
        replace_tensors(
            create_mlp((4,), [Head(HANDOFF, 2)], 0), {"layer0.weight": np.outer(weights, [0, 1]).astype("f")}
        )
        for weights in (tower_weights, hub_weights)
    )
    return ModelPair(*models, (Gate(HANDOFF, 0.02, 1, 1),))


WEAK_PAIR = build_linear_pair([0.4, 1, 0, 0], [4, 0, 0, 0])
SWAPPED_PAIR = build_linear_pair([-0.4, -1, 0, 0], [4, 0, 0, 0])


async def publish_pair(core, pair):
    return await core.client.publish_models(pair, skip_canary=True, unproven_types=(HANDOFF,))


@run_on_core(is_published=False)
async def test_without_labelled_rows_the_answers_must_match(core):
    for pair in (SWAPPED_PAIR, WEAK_PAIR):
        with pytest.raises(RejectedError, match=r"handoff classes alike.*--calibration-rows"):
            await publish_pair(core, pair)
    assert await publish_pair(core, build_linear_pair([2, 1, 0, 0], [4, 0, 1, 0])) == 1


@run_on_core(is_published=False)
async def test_without_labelled_rows_both_models_must_keep_the_released_order(core):
    swapped = build_linear_pair([-2, -0.5, 0, 0], [-4, 0, 0, 0])
    await publish_pair(core, build_linear_pair([2, 1, 0, 0], [4, 0, 1, 0]))
    with pytest.raises(RejectedError, match="class 0 of the tower model matches class 1 of the released one"):
        await publish_pair(core, swapped)
    assert await publish_pair(core, build_linear_pair([0, 0, 0, 2], [0, 0, 0, 4])) == 2
    assert await publish_pair(core, build_linear_pair([2, 1, 0, 0], [4, 0, 1, 0])) == 3
    assert await core.client.publish_models(swapped, skip_validation=True, skip_canary=True) == 4


@run_on_core(is_published=False)
async def test_labelled_rows_decide_where_the_answers_do_not(core):
    generator = np.random.default_rng(0)
    features = generator.standard_normal((1000, 4), np.float32)
    labels = (4 * features[:, 0] + generator.logistic(size=1000) > 0).astype(np.uint8)
    await core.client.publish_models(WEAK_PAIR)
    await core.client.set_validation_rows(encode_rows(LabelledRows(np.zeros_like(labels), features, labels)))
    with pytest.raises(RejectedError, match="tower model fits 1,000 labelled handoff rows better with classes 0 and 1"):
        await publish_pair(core, SWAPPED_PAIR)
    assert await publish_pair(core, WEAK_PAIR) == 2
