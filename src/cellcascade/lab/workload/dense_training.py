"""Trains every weight matrix of the dense model with AdamW, because random weights compress differently."""

import numpy as np

from cellcascade.lab.workload.dense_model import LAYER_COUNT
from cellcascade.model.format.tensors import replace_tensors
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.spec import Floats, LabelledRows, Model
from cellcascade.model.training.fitting import AdamW
from cellcascade.model.training.update import draw_batches

_BATCH_ROWS = 128
_INITIAL_DEVIATION = 0.01
_WEIGHT_DECAY = 0.05
_LEARNING_RATE, _TUNING_LEARNING_RATE = 0.01, 0.005
"""`AdamW` gives a layer of 576 inputs a tenth of these."""
_GELU_SLOPE = 1.702
"""GELU(x) is about x * sigmoid(_GELU_SLOPE * x)."""


def train_dense_model(model: Model, rows: LabelledRows, step_count: int, seed: int, *, is_tuning: bool) -> Model:
    """Start from small random weights, or from those of `model`. The LayerNorm scales stay 1, and the offsets 0."""
    names, generator = [*(f"block{index}" for index in range(LAYER_COUNT)), "output"], np.random.default_rng(seed)
    tensors = {name: array.copy() for name, array in model.tensors.items()}
    for weight in () if is_tuning else (tensors[f"{name}.weight"] for name in names):
        weight[:] = _INITIAL_DEVIATION * generator.standard_normal(weight.shape, np.float32)
    optimizer = AdamW(tensors, step_count, _WEIGHT_DECAY, {}, _TUNING_LEARNING_RATE if is_tuning else _LEARNING_RATE)
    for batch in draw_batches(rows, _BATCH_ROWS, step_count, seed):
        optimizer.step += 1
        features = batch.features[:, : model.spec.feature_count]
        values, layers = features @ tensors["input.weight"] + tensors["input.bias"], []
        for name in names:
            deviations = np.sqrt(values.var(axis=1, keepdims=True) + 1e-5)
            inputs = (values - values.mean(axis=1, keepdims=True)) / deviations
            product = inputs @ tensors[f"{name}.weight"] + tensors[f"{name}.bias"]
            factors = 0.5 + 0.5 * np.tanh(_GELU_SLOPE / 2 * product)
            layers.append((name, inputs, deviations, factors * (1 + _GELU_SLOPE * product * (1 - factors))))
            values = product if name == "output" else values + product * factors
        gradient = np.zeros_like(inputs)
        for name, inputs, deviations, slopes in reversed(layers):
            is_output = name == "output"
            errors = (
                HeadSoftmax(model.spec.heads).compute_logit_gradient(values, batch) if is_output else gradient * slopes
            )
            gradient = gradient + _backpropagate_norm(errors @ tensors[f"{name}.weight"].T, inputs) / deviations
            next(optimizer.apply_gradient(name, inputs, errors))
        next(optimizer.apply_gradient("input", features, gradient))
    return replace_tensors(model, tensors)


def _backpropagate_norm(gradient: Floats, normalized: Floats) -> Floats:
    projections = (gradient * normalized).mean(axis=1, keepdims=True)
    result: Floats = gradient - gradient.mean(axis=1, keepdims=True) - normalized * projections
    return result
