"""Fits a gate's choice of the rows that escalate: those on which the hub would change the action.

The target is the regret: what the tower's action costs beyond the hub's, if the hub's probabilities are right. It needs
no labels, and is far less noisy than the realized cost (journal/learned-gate.md).
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.schema import OutputSpec, Schema
from cellcascade.model.serving.gate import ACTION_RAMP_MARGIN, split_scorers
from cellcascade.model.spec import DeferralRule, Floats, Gate
from cellcascade.model.training.columns import compute_input_scaling, mark_narrow_columns
from cellcascade.model.training.evaluation import compare_losses

# These three limit the size of a manifest. Only ties justify a wider scorer.
_MAX_COST_CLASS_COUNT = 16
_MAX_SCORER_FEATURE_COUNT = 256
_MAX_ACTION_SCORER_WEIGHT_COUNT = 400

_MAX_RELATIVE_SHARE_ERROR = 0.2
_MIN_SCORER_GAIN_RATIO = 1.1
_TIE_TOLERANCE = 0.005
_REGRET_EXPONENT = 4
"""The expected regret is modelled as this power of 1 - confidence."""
_PRIOR_REGRET_SHARE = 0.2
"""Few rows have any regret. This share of it is added in proportion to what the margin alone predicts."""
_SCORER_RIDGE = 100.0
_SCORER_ITERATION_COUNT = 10
_NO_RULE = DeferralRule((), b"", 0.0)


class DeferralRows(NamedTuple):
    """The rows of one decision type, with each model's probabilities."""

    features: Floats
    weights: Floats
    tower: Floats
    hub: Floats
    compute_confidence: Callable[[Gate], Floats]


def check_selection(gate: Gate, feature_count: int, class_count: int) -> None:
    """Raise InputError unless the scorers and the DeferralRule of `gate` fit a model of these sizes."""
    rule, name = gate.deferral or _NO_RULE, f"the {gate.decision_type.label} gate's"
    action_count = len(rule.margin_costs) or class_count
    if len(rule.action_scorer) not in (0, action_count * len(gate.scorer)):
        raise InputError(f"{name} action_scorer needs the size of {action_count} scorers")
    if len(gate.scorer) not in (0, 4 * (feature_count + 1)) or not np.isfinite(split_scorers(gate)).all():
        raise InputError(f"{name} scorer needs {feature_count + 1} finite values")
    has_valid_costs = all(len(row) == class_count and min(row) >= 0 and sum(row) < np.inf for row in rule.margin_costs)
    if not (has_valid_costs and 2 <= action_count <= class_count and rule.plain_threshold >= 0):
        raise InputError(
            f"{name} deferral rule needs a plain_threshold of at least 0, and margin_costs that are empty or have "
            f"{class_count} finite, non-negative values for each of 2 to {class_count} actions"
        )


def fit_deferral(gate: Gate, schema: Schema, rows: DeferralRows, escalation_share: float, can_learn: bool) -> Gate:
    """Return `gate` with the rule, the scorers and the threshold that escalate `escalation_share` of `rows`.

    Scorers cost the tower CPU time, and new ones change which rows escalate, so they must be clearly better on rows
    that they were not fitted to. Without `can_learn`, no new one is tried.
    """
    output, weights = schema.get_output(gate.decision_type.label), rows.weights
    margin_costs, class_count = _list_margin_costs(output), len(output.class_names)
    plain_margins = rows.compute_confidence(replace(gate, scorer=b"", deferral=None))
    rule = DeferralRule(margin_costs, b"", _find_threshold(plain_margins, weights, escalation_share))

    def attach_scorers(scorer: bytes = b"", action_scorer: bytes = b"") -> Gate:
        deferral = replace(rule, action_scorer=action_scorer) if margin_costs or action_scorer else None
        return replace(gate, scorer=scorer, deferral=deferral)

    costs = np.transpose(margin_costs) if margin_costs else 1 - np.eye(class_count)
    actions, hub_costs = (rows.tower[:, :class_count] @ costs).argmin(axis=1), rows.hub[:, :class_count] @ costs
    regrets = hub_costs[np.arange(len(actions)), actions] - hub_costs.min(axis=1)
    margins = rows.compute_confidence(attach_scorers())
    is_held_out = np.arange(len(margins)) % 3 == 0

    def evaluate_candidate(candidate: Gate) -> _Selection:
        confidence = rows.compute_confidence(candidate)
        is_low = confidence < (threshold := _find_threshold(confidence, weights, escalation_share))
        misses_share = _misses_share(np.average(is_low, weights=weights), escalation_share)
        gains = (regrets * is_low)[is_held_out].astype(np.float32)
        return _Selection(replace(candidate, threshold=threshold), misses_share, gains)

    best = evaluate_candidate(attach_scorers())

    def try_scorers(*scorers: bytes) -> None:
        nonlocal best
        if (candidate := evaluate_candidate(attach_scorers(*scorers))).is_better(best, weights[is_held_out]):
            best = candidate

    def fit_scorers(features: Floats, by_action: bool) -> tuple[bytes, bytes]:
        ramps = np.eye(costs.shape[1])[actions] * np.minimum(margins / ACTION_RAMP_MARGIN, 1)[:, np.newaxis]
        exposures, targets = (1.001 - margins) ** _REGRET_EXPONENT * weights, (regrets + 1e-12) * weights
        targets = targets / targets.mean() + _PRIOR_REGRET_SHARE * exposures / exposures.mean()
        arrays = features, ramps if by_action else ramps[:, :0], targets, exposures
        scorers = (_fit_scorers(*(array[~is_held_out] for array in arrays)) / _REGRET_EXPONENT).astype("<f4")
        return scorers[0].tobytes(), scorers[1:].tobytes()

    previous = gate.deferral or _NO_RULE
    if gate.scorer and previous.margin_costs == margin_costs:
        kept = evaluate_candidate(attach_scorers(gate.scorer, previous.action_scorer))
        best = best if best.is_better(kept, weights[is_held_out]) else kept
    if can_learn:
        is_integer_column, feature_count = schema.is_integer_column, rows.features.shape[1]
        by_action = costs.shape[1] * (feature_count + 1) <= _MAX_ACTION_SCORER_WEIGHT_COUNT
        # Only a scorer separates equal margins, as those of a tree.
        if feature_count <= _MAX_SCORER_FEATURE_COUNT or best.misses_share:
            try_scorers(*fit_scorers(rows.features * ~is_integer_column, by_action))
        if best.misses_share and is_integer_column.any():
            try_scorers(_restrict_to_ties(fit_scorers(rows.features, False)[0], rows, margins, escalation_share))
    return best.gate


class _Selection(NamedTuple):
    gate: Gate
    misses_share: bool
    gains: Floats
    """The regret of each held-out row, or 0 if it does not escalate."""

    def is_better(self, other: "_Selection", weights: Floats) -> bool:
        if self.misses_share != other.misses_share:
            return other.misses_share
        comparison = compare_losses(self.gains, other.gains, weights)
        min_increase = (_MIN_SCORER_GAIN_RATIO - 1) * float(np.average(other.gains, weights=weights))
        return comparison.increase > max(min_increase, comparison.standard_error)


def _list_margin_costs(output: OutputSpec) -> tuple[tuple[float, ...], ...]:
    """Return the cost of each distinct action beyond the cheapest one, by label. Equal actions would always tie."""
    if not output.action_costs or len(output.class_names) > _MAX_COST_CLASS_COUNT:
        return ()
    costs = np.array(output.action_costs, np.float64)
    by_action = tuple(dict.fromkeys(map(tuple, (costs.T - costs.min(axis=1)).tolist())))
    return by_action if len(by_action) > 1 else ()


def _restrict_to_ties(scorer: bytes, rows: DeferralRows, margins: Floats, escalation_share: float) -> bytes:
    """Return `scorer` with the bias at which the threshold is just above the tied margin.

    An unseen ID can have any score, but no score takes a row's confidence below its margin.
    """
    tied_margin = np.quantile(margins, escalation_share, weights=rows.weights, method="inverted_cdf")
    if not (limit := (1 - float(tied_margin)) * (1 - _TIE_TOLERANCE)) > 0:
        return b""
    weights, is_eligible = np.frombuffer(scorer, "<f4")[:-1], 1 - margins > limit
    # A row escalates if the bias exceeds this value.
    biases = -(rows.features[is_eligible] @ weights) - np.log((1 - margins[is_eligible]) / limit)
    quantile = min(escalation_share / float(np.average(is_eligible, weights=rows.weights)), 1)
    bias = np.quantile(biases, quantile, weights=rows.weights[is_eligible], method="inverted_cdf")
    return np.append(weights, bias).astype("<f4").tobytes()


def _find_threshold(confidence: Floats, weights: Floats, escalation_share: float) -> float:
    """Rows of equal confidence escalate together, if that is nearer to `escalation_share` than none of them."""
    quantile = np.float32(np.quantile(confidence, escalation_share, weights=weights, method="inverted_cdf"))
    lower, upper = (np.average(mask, weights=weights) for mask in (confidence < quantile, confidence <= quantile))
    includes_ties = _misses_share(lower, escalation_share) and upper - escalation_share < escalation_share - lower
    return float(np.nextafter(quantile, np.float32(2)) if includes_ties else quantile)


def _misses_share(share: float, escalation_share: float) -> bool:
    return bool(abs(share - escalation_share) > _MAX_RELATIVE_SHARE_ERROR * escalation_share)


def _fit_scorers(features: Floats, ramps: Floats, targets: Floats, exposures: Floats) -> NDArray[np.float64]:
    """Fit `targets = exposures * exp(score)`, up to a factor, as a ridge Poisson regression with Newton's method.

    Return the shared scorer, and then one for each column of `ramps`, which multiplies its score.
    """
    offset, scale = compute_input_scaling(features)
    scale[mark_narrow_columns(features) & (features != np.rint(features)).any(axis=0)] = 0  # IDs may separate ties.
    ones = np.ones(len(features))
    factors, scaled = np.column_stack([ones, ramps]), np.column_stack([(features - offset) * scale, ones])
    inputs = (factors[:, :, np.newaxis] * scaled[:, np.newaxis]).reshape(len(features), -1)
    coefficients: NDArray[np.float64] = np.zeros(inputs.shape[1])
    for _ in range(_SCORER_ITERATION_COUNT):
        predictions = exposures * np.exp(inputs @ coefficients)
        predictions /= predictions.mean()
        gradient = inputs.T @ (targets / targets.mean() - predictions) - _SCORER_RIDGE * coefficients
        step = np.linalg.solve((inputs.T * predictions) @ inputs + _SCORER_RIDGE * np.eye(len(gradient)), gradient)
        coefficients += step / max(1.0, float(np.abs(inputs @ step).max()) / 2)
    scorers = coefficients.reshape(factors.shape[1], -1).copy()
    scorers[:, :-1] *= scale
    scorers[:, -1] -= scorers[:, :-1] @ offset
    scorers[0, -1] -= (inputs @ coefficients).max()  # The gate clips positive scores.
    return scorers
