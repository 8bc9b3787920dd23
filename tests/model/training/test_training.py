import dataclasses

import numpy as np
import pytest

from cellcascade.background.jobs import run_to_completion
from cellcascade.model.format.tensors import get_trainable_vector, replace_trainable_vector
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.training.fitting import fit_mlp
from cellcascade.model.training.mlp import train_mlp
from cellcascade.model.training.update import compute_update, draw_batches
from tests.model.gradient_check import assert_step_follows_gradient, compute_loss
from tests.model.synthetic import HEADS, draw_rows


def test_mlp_step_follows_the_numerical_gradient():
    assert_step_follows_gradient(create_mlp((6, 16, 16), HEADS, seed=0), train_mlp, draw_rows(64))


def test_training_is_stable_on_features_that_are_not_normalized():
    model, rows = create_mlp((8,), HEADS, seed=0), draw_rows(2000)
    model = replace_trainable_vector(model, get_trainable_vector(model) * 0)
    rows = dataclasses.replace(rows, features=rows.features * 30 - 100)
    update = run_to_completion(compute_update(model, train_mlp, draw_batches(rows, 64, 200, seed=0), 0.05))
    assert compute_loss(model, rows, update) < 0.7 * compute_loss(model, rows)


def test_each_epoch_visits_every_row_once():
    rows = draw_rows(130)
    batches = list(draw_batches(rows, batch_rows=64, step_count=3, seed=0))
    assert [len(batch) for batch in batches] == [44, 43, 43]
    assert sorted(np.concatenate([batch.features[:, 0] for batch in batches])) == sorted(rows.features[:, 0])


@pytest.mark.parametrize("offset", [-90, 1e6])
def test_tower_and_hub_runtimes_apply_the_same_input_scaling(offset):
    rows = draw_rows(500)
    rows = dataclasses.replace(rows, features=rows.features * 10 + np.float32(offset))
    model = fit_mlp(create_mlp((8, 16), HEADS, seed=0), rows, step_count=200, seed=0)
    tower_logits, hub_logits = (compute_all_logits(model, rows.features, for_hub) for for_hub in (False, True))
    np.testing.assert_allclose(tower_logits, hub_logits, atol=1e-4)
    assert compute_loss(model, rows) < 0.4
