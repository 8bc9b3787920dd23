"""Compares a trainer with the numerical gradient."""

import numpy as np

from cellcascade.background.jobs import run_to_completion
from cellcascade.model.format.tensors import get_trainable_vector, replace_trainable_vector
from cellcascade.model.serving.heads import HeadSoftmax, compute_row_losses
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.training.update import compute_update


def compute_loss(model, rows, update=0):
    logits = compute_all_logits(replace_trainable_vector(model, get_trainable_vector(model) + update), rows.features)
    probabilities = HeadSoftmax(model.spec.heads).compute_probabilities(logits, rows.decision_types)
    return compute_row_losses(probabilities, rows.labels).mean(dtype=np.float64)


def assert_step_follows_gradient(model, trainer, rows):
    learning_rate = 0.01
    without_step, with_step = (
        run_to_completion(compute_update(model, trainer, batches, learning_rate)) for batches in ([], [rows])
    )
    gradient = (without_step - with_step) / learning_rate
    assert np.linalg.norm(gradient) > 0.01
    for direction in np.random.default_rng(0).standard_normal((5, len(gradient)), np.float32):
        # A ReLU whose input is nearly 0 has its kink on one side.
        slopes = [
            (compute_loss(model, rows, step * direction) - compute_loss(model, rows)) / step for step in (1e-4, -1e-4)
        ]
        assert np.abs(gradient @ direction - slopes).min() <= 0.03 * np.linalg.norm(gradient)
