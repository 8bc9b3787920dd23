"""Fits a new MLP to labelled rows with AdamW. The constants come from journal/first-model-training.md."""

import math
from collections.abc import Callable, Iterator

import numpy as np

from cellcascade.model.format.tensors import build_model
from cellcascade.model.serving.mlp import INPUT_OFFSET_NAME, INPUT_SCALE_NAME
from cellcascade.model.spec import Floats, LabelledRows, Model
from cellcascade.model.training.columns import compute_input_scaling
from cellcascade.model.training.mlp import backpropagate_batches
from cellcascade.model.training.update import draw_batches

_BATCH_ROWS = 128
_MAX_LEARNING_RATE = 0.01
_LEARNING_RATE_TIMES_INPUT_COUNT = 0.6
_WARMUP_SHARE = 0.02
_WEIGHT_DECAY = 0.07
_HUB_WEIGHT_DECAY = 0.2
_L1_PENALTY = 5e-5
_REFERENCE_ROW_COUNT = 160_000
"""The penalties apply to this many rows. They grow with the square root of the ratio for fewer rows."""
_MAX_EPOCH_COUNT = 100
_MIN_KNOT_COUNT = 4
_MAX_QUANTILE_ROWS = 32768


def fit_mlp(
    model: Model,
    rows: LabelledRows,
    step_count: int,
    seed: int,
    for_hub: bool = False,
    on_step: Callable[[], None] = lambda: None,
) -> Model:
    """Return `model` with the input scaling of the shuffled `rows`, after at most `step_count` gradient steps."""
    spec, features = model.spec, rows.features[:, : model.spec.feature_count]
    offset, scale = compute_input_scaling(features)
    tensors = {name: array.copy() if name.startswith("layer") else array for name, array in model.tensors.items()}
    tensors |= {INPUT_OFFSET_NAME: offset, INPUT_SCALE_NAME: scale}
    trainable_names = [tensor.name for tensor in spec.tensors if tensor.trainable]
    if for_hub and "layer2.weight" in tensors and len(tensors["layer0.bias"]) >= _MIN_KNOT_COUNT * spec.feature_count:
        _initialize_hinges(
            tensors["layer0.weight"], tensors["layer0.bias"], (features[:_MAX_QUANTILE_ROWS] - offset) * scale
        )
        trainable_names = trainable_names[2:]
    spec = build_model("mlp", spec.feature_count, spec.heads, tensors, trainable_names).spec

    step_count = min(step_count, _MAX_EPOCH_COUNT * math.ceil(len(rows) / _BATCH_ROWS))
    penalty_scale = math.sqrt(_REFERENCE_ROW_COUNT / len(rows))
    weight_decay = (_HUB_WEIGHT_DECAY if for_hub else _WEIGHT_DECAY) * penalty_scale
    l1_penalties = {trainable_names[0]: _L1_PENALTY * penalty_scale}
    optimizer = AdamW(tensors, step_count, weight_decay, l1_penalties)

    def iterate_batches() -> Iterator[LabelledRows]:
        for batch in draw_batches(rows, _BATCH_ROWS, step_count, seed):
            optimizer.step += 1
            yield batch
            on_step()

    for _ in backpropagate_batches(spec, tensors, iterate_batches(), optimizer.apply_gradient):
        pass
    return build_model("mlp", spec.feature_count, spec.heads, tensors, trainable_names)


def _initialize_hinges(weight: Floats, bias: Floats, features: Floats) -> None:
    """Make each unit a hinge at a quantile of one feature, so that the next layer can learn thresholds as trees do."""
    weight[:] = 0
    for column, values in enumerate(features.T):
        units = np.arange(column, len(bias), len(weight))
        knots = np.quantile(values, (np.arange(len(units)) + 0.5) / len(units))
        slopes = np.resize([2.0, -2.0], len(units)) * (np.ptp(values) > 0)
        weight[column, units], bias[units] = slopes, -slopes * knots


class AdamW:
    """Updates `tensors` in place. The learning rate rises during a short warmup and then falls linearly to zero."""

    def __init__(
        self,
        tensors: dict[str, Floats],
        step_count: int,
        weight_decay: float,
        l1_penalties: dict[str, float],
        learning_rate: float = _MAX_LEARNING_RATE,
    ) -> None:
        """A layer with many inputs gets a fraction of `learning_rate`."""
        self._rate_factor = learning_rate / _MAX_LEARNING_RATE
        self.step = 0
        self._tensors = tensors
        self._step_count = step_count
        self._weight_decay = weight_decay
        self._l1_penalties = l1_penalties
        self._moments: dict[str, Floats] = {}

    def apply_gradient(self, layer_name: str, inputs: Floats, output_gradient: Floats) -> Iterator[None]:
        progress = self.step / (self._step_count + 1)
        rate = min(_MAX_LEARNING_RATE, _LEARNING_RATE_TIMES_INPUT_COUNT / inputs.shape[1])
        rate *= self._rate_factor * min(progress / _WARMUP_SHARE, 1 - progress)
        self._tensors[f"{layer_name}.weight"] *= 1 - rate * self._weight_decay
        self._update_tensor(f"{layer_name}.weight", inputs.T @ output_gradient, rate)
        self._update_tensor(f"{layer_name}.bias", output_gradient.sum(axis=0), rate)
        yield

    def _update_tensor(self, name: str, gradient: Floats, rate: float) -> None:
        if name not in self._moments:
            self._moments[name] = np.zeros((2, *gradient.shape), np.float32)
        mean, mean_square = self._moments[name]
        if name in self._l1_penalties:
            gradient += np.copysign(self._l1_penalties[name], self._tensors[name])
        gradient += 1e-15  # The moments of an inactive unit would decay to subnormal numbers, which are slow.
        mean += max(0.1, 1 / self.step) * (gradient - mean)
        mean_square += max(0.01, 1 / self.step) * (gradient * gradient - mean_square)
        self._tensors[name] -= rate * mean / (np.sqrt(mean_square) + 1e-6)
