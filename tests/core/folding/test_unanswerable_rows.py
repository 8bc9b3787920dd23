"""An outcome that a model cannot evaluate costs only itself, on its tower and in the core."""

import dataclasses

import msgspec
import numpy as np

from cellcascade.core.folding.candidate import build_candidate
from cellcascade.core.validation.recent_rows import LearningState, decode_state, weight_equally
from cellcascade.delta.content import build_delta_content
from cellcascade.delta.sample import decode_sample
from tests.core.folding.test_candidate import SETTINGS, sum_contents
from tests.model.onnx.test_training import FEATURES_NAME, create_model
from tests.model.synthetic import draw_rows, get_trained_pair
from tests.tower.deltas.test_training import activate_model, run_trainer

TABLE_ROW_COUNT = 8


def create_lookup_model():
    def add_lookup(add, values):
        ids = add("Cast", add("Gather", FEATURES_NAME, np.array(7), axis=1), to=7)
        return add("Add", values, add("Gather", np.ones((TABLE_ROW_COUNT, 12), np.float32), ids))

    return create_model(add_lookup)


def draw_rows_with_unknown_ids(row_count, seed):
    """One row in 10 has an ID beyond the table."""
    rows = draw_rows(row_count, seed)
    rows.features[::10, 7] = TABLE_ROW_COUNT
    return rows


async def test_tower_trains_on_the_other_outcomes():
    async with run_trainer() as (trainer, results):
        activate_model(trainer, create_lookup_model(), number=6, lineage=6)
        trainer.add_outcomes(draw_rows_with_unknown_ids(500, seed=1))
        content = await results.get()
    assert content.row_count + len(decode_sample(content.sample).rows) == 450


def test_core_trains_the_hub_model_on_the_other_new_and_stored_rows():
    pair, state = dataclasses.replace(get_trained_pair(), hub=create_lookup_model()), LearningState()
    state.add_round(1, weight_equally(draw_rows_with_unknown_ids(500, seed=1)), pair, 500)
    update = np.zeros(pair.tower.spec.parameter_count, np.float32)
    batch_sum = sum_contents(pair, [build_delta_content(1, 1, update, 100, draw_rows_with_unknown_ids(500, seed=2))])

    candidate = build_candidate(pair, batch_sum, msgspec.msgpack.encode(state), SETTINGS, 2)

    assert (candidate.hub_error, candidate.rejection) == (None, None) and candidate.hub_patch
    assert len(decode_state(candidate.state).get_rows(pair)) == 500 + 450
