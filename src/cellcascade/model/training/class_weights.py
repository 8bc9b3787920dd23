"""Measures the class weights with which a model was trained, so that learning keeps them (journal/class-weights.md).

Class weights and resampled classes multiply a model's probabilities by one factor per class. That moves its decision
thresholds as action costs would. Training on unweighted outcomes would move them back.
"""

import math
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.serving.heads import HeadSoftmax, compute_row_losses
from cellcascade.model.spec import DecisionType, Floats, Gate, Head, LabelledRows

MIN_FLEET_SLOPE = 0.5
"""A model whose logits must be scaled by less to fit outcomes is outdated, and its shift is no operating point."""

_MIN_EXPLAINED_LOSS_SHARE = 0.03
"""An untrained model would otherwise look like one with balanced classes."""
_MIN_WEIGHT_RATIO = 1.5
_MAX_LOG_WEIGHT = 12.0
_MIN_STANDARD_ERRORS = 3.5
_PRIOR_PRECISION = 0.1  # Keeps the fit finite for separable rows, and for a class without rows.
_MIN_LOGIT = -16.0
_SATURATED_LOGIT = -10.0
"""A class that a tree's leaf lacks has -13.8, plus what an adapter has learned."""
_MIN_OVERFITTED_SHARE = 0.1
"""Of saturated rows."""
_OVERFITTED_SLOPE_FACTOR = 0.5
_ITERATION_COUNT = 25

Doubles = NDArray[np.float64]


def check_class_weights(gate: Gate, class_count: int) -> None:
    for weights in filter(None, (gate.tower_class_weights, gate.hub_class_weights)):
        if len(weights) != class_count or not all(1e-12 <= weight <= 1e12 for weight in weights):
            raise InputError(f"the {gate.decision_type.label} gate needs {class_count} positive class weights")


def compute_row_weights(gates: Sequence[Gate], rows: LabelledRows, for_hub: bool) -> Floats:
    """Return the weight of each row's label."""
    weights = np.ones(len(rows), np.float32)
    for gate in gates:
        if class_weights := gate.get_class_weights(for_hub):
            mask = rows.decision_types == gate.decision_type
            weights[mask] = np.take(class_weights, rows.labels[mask])
    return weights


def compute_losses(probabilities: Floats, rows: LabelledRows, gates: Sequence[Gate], for_hub: bool = False) -> Floats:
    """Return each row's log loss without the class weights, so that models with different weights are comparable."""
    for gate in gates:
        if weights := gate.get_class_weights(for_hub):
            index = rows.decision_types == gate.decision_type, slice(len(weights))
            probabilities, unweighted = probabilities.copy(), probabilities[index] / weights
            probabilities[index] = unweighted / unweighted.sum(axis=1, keepdims=True)
    return compute_row_losses(probabilities, rows.labels)


def measure_class_weights(
    gate: Gate, heads: Sequence[Head], logits: Floats, rows: LabelledRows, for_hub: bool, min_slope: float
) -> tuple[float, ...]:
    """Return the class weights that a model's `logits` show, with a mean of 1 on `rows`, or () if they show none.

    The weights of `gate` stay if `rows` do not contradict them, unless `rows` measure them more precisely.
    """
    logits = logits[:, HeadSoftmax(heads).column_slices[gate.decision_type]].astype(np.float64)
    mask = (rows.decision_types == gate.decision_type) & np.isfinite(logits.max(axis=1))
    labels, class_count, expected = rows.labels[mask], logits.shape[1], gate.get_class_weights(for_hub)
    if not len(labels):
        return expected
    logits = np.maximum(logits[mask] - logits[mask].max(axis=1, keepdims=True), _MIN_LOGIT)
    min_slope /= gate.hub_temperature if for_hub else gate.tower_temperature
    for fitted_logits, fitted_labels, slope_factor in _iterate_row_sets(logits, labels):
        slope, shift, loss = _fit_shift(fitted_logits, fitted_labels, None)
        constant_loss = -np.log(np.bincount(fitted_labels)[fitted_labels] / len(fitted_labels)).sum()
        if slope >= slope_factor * min_slope and loss <= (1 - _MIN_EXPLAINED_LOSS_SHARE) * constant_loss:
            break
    else:
        return expected
    log_weights = _limit_shift(shift, logits, labels)

    def is_consistent(weights: Sequence[float]) -> bool:
        """A likelihood-ratio test. A steep slope magnifies a shift that hardly moves the model's thresholds."""
        logs = np.log(weights) - np.log(weights).mean() if weights else np.zeros(class_count)
        if np.ptp(log_weights - logs) < math.log(_MIN_WEIGHT_RATIO) * max(slope, 1):
            return True
        statistic = 2 * (_fit_shift(fitted_logits, fitted_labels, logs + shift - log_weights)[2] - loss)
        return statistic < (math.sqrt(class_count - 1) - 1 + _MIN_STANDARD_ERRORS) ** 2

    is_shifted = not is_consistent(())
    is_more_precise = is_shifted and count_minority_rows(rows, gate.decision_type) > gate.weight_row_count
    if expected and not is_more_precise and is_consistent(expected):
        return expected
    weights = np.exp(log_weights.clip(-_MAX_LOG_WEIGHT, _MAX_LOG_WEIGHT))
    return tuple(float(f"{weight:.3g}") for weight in weights / weights[labels].mean()) if is_shifted else ()


def count_minority_rows(rows: LabelledRows, decision_type: DecisionType) -> int:
    counts = np.bincount(rows.labels[rows.decision_types == decision_type], minlength=1)
    return int(counts.sum() - counts.max())


def _iterate_row_sets(logits: Doubles, labels: NDArray[np.uint8]) -> Iterator[tuple[Doubles, NDArray[np.uint8], float]]:
    """Yield all rows, and then those that are not saturated, each with a factor for the minimum slope.

    No class weight changes a pure leaf of a deep tree, but the errors of such leaves dominate a fit to all rows.
    The other leaves of that tree are overfitted too, so a lower slope does not show that it is outdated.
    """
    yield logits, labels, 1.0
    is_possible = logits > _SATURATED_LOGIT
    mask = is_possible[np.arange(len(labels)), labels] & (is_possible.sum(axis=1) > 1)
    if mask.any() and not mask.all():
        yield logits[mask], labels[mask], _OVERFITTED_SLOPE_FACTOR if mask.mean() < 1 - _MIN_OVERFITTED_SHARE else 1.0


def _limit_shift(shift: Doubles, logits: Doubles, labels: NDArray[np.uint8]) -> Doubles:
    """Return the part of `shift` that the model's own probabilities show too.

    An overconfident model of a rare class needs a shift beside its slope, although its mean probability is right.
    The weights under which training would leave the model's biases unchanged are 1 for such a model.
    """
    class_count, probabilities = logits.shape[1], np.exp(logits - np.logaddexp.reduce(logits, axis=1, keepdims=True))
    errors = np.full((class_count, class_count), _PRIOR_PRECISION / class_count)  # By label and predicted class.
    np.add.at(errors, labels, probabilities)
    equations = errors.T - np.diag(errors.sum(axis=1))  # Each class's bias has a weighted gradient of 0.
    commonest = np.bincount(labels).argmax()
    equations[commonest] = unit_vector = np.eye(class_count)[commonest]  # One equation is redundant.
    stationary = np.log(np.linalg.solve(equations, unit_vector))
    limited = np.median([np.zeros(class_count), shift - shift[commonest], stationary], axis=0)
    is_confirmed = np.ptp(shift - limited) < math.log(_MIN_WEIGHT_RATIO) <= np.ptp(limited)
    return shift if is_confirmed else np.asarray(limited - limited.mean())


def _fit_shift(logits: Doubles, labels: NDArray[np.uint8], fixed: Doubles | None) -> tuple[float, Doubles, float]:
    """Fit `softmax(slope * logits - log_weights)` to `labels` with Newton's method, and return both and the loss.

    With `fixed` log weights, only the slope is fitted. The slope keeps overconfidence from counting as a shift.
    """
    class_count, indices = logits.shape[1], np.arange(len(labels))
    prior = np.append(1.0, np.zeros(class_count) if fixed is None else fixed)
    free = slice(None if fixed is None else 1)

    def evaluate_parameters(values: Doubles) -> tuple[float, Doubles]:
        scores = values[0] * logits - values[1:]
        scores -= np.logaddexp.reduce(scores, axis=1, keepdims=True)
        penalty = _PRIOR_PRECISION / 2 * np.square(values - prior).sum()
        return float(penalty - scores[indices, labels].sum()), np.exp(scores)

    parameters = prior.copy()
    loss, probabilities = evaluate_parameters(parameters)
    for _ in range(_ITERATION_COUNT):
        centered = logits - (probabilities * logits).sum(axis=1, keepdims=True)
        class_sums, covariances = probabilities.sum(axis=0), probabilities * centered
        gradient = np.append(-centered[indices, labels].sum(), np.bincount(labels, minlength=class_count) - class_sums)
        gradient += _PRIOR_PRECISION * (parameters - prior)
        hessian = np.diag(np.append((covariances * centered).sum(), class_sums) + _PRIOR_PRECISION)
        hessian[1:, 1:] -= probabilities.T @ probabilities
        hessian[0, 1:] = hessian[1:, 0] = -covariances.sum(axis=0)
        step = np.zeros_like(parameters)
        step[free] = np.linalg.solve(hessian[free, free], gradient[free])
        if gradient @ step < 1e-3:
            break
        while (result := evaluate_parameters(parameters - step))[0] > loss:
            step /= 2
        parameters, (loss, probabilities) = parameters - step, result
    return float(parameters[0]), parameters[1:], loss
