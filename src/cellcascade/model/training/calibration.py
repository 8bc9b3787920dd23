"""Fits a model pair's gates to labelled rows (journal/learned-gate.md)."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.format.rows import select_rows
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import Floats, Gate, LabelledRows, Model, ModelPair
from cellcascade.model.training.class_weights import compute_losses
from cellcascade.model.training.columns import compute_input_scaling, mark_narrow_columns
from cellcascade.model.training.distillation import attach_fallback_models
from cellcascade.model.training.evaluation import MIN_COMPARISON_ROWS, compare_losses
from cellcascade.model.training.precision import fit_row_encodings
from cellcascade.model.training.row_filter import mark_answered_rows

MIN_CALIBRATION_ROWS = 400
"""For each decision type. With 400 rows, a 5% escalation share has a standard error of 1.1 points."""
HUB_WEIGHTS = (1 / 32, 1 / 8, 1 / 4, 1 / 2, 3 / 4)
"""At the lowest, no hub model can add more than 0.0016 to the log loss while 5% of the rows escalate.
The highest leaves the tower enough weight to limit the harm of drift that the core has not seen yet."""

_TEMPERATURES: list[float] = np.geomspace(0.25, 8, 81).tolist()
_MIN_BLEND_ROWS = 64
_MAX_ESCALATED_LOSS_INCREASE = 0.01
_MAX_SCORER_FEATURE_COUNT = 256  # The scorer is part of every manifest. Only ties justify a wider one.
_MAX_RELATIVE_SHARE_ERROR = 0.2
_MIN_SCORER_GAIN_RATIO = 1.1
_TIE_TOLERANCE = 0.005
_SCORER_RIDGE = 30.0
_SCORER_ITERATION_COUNT = 10


def create_initial_gates(tower: Model) -> list[Gate]:
    """Return gates that never escalate, for models without class weights."""
    return [Gate(head.decision_type, 0.0, 1.0, 1.0, has_provisional_weights=False) for head in tower.spec.heads]


def calibrate_gates(
    tower: Model,
    hub: Model,
    rows: LabelledRows,
    escalation_share: float,
    weights: Floats | None = None,
    previous_gates: Sequence[Gate] = (),
    min_row_count: int = 0,
) -> tuple[Gate, ...]:
    """Return gates that minimize log loss and escalate `escalation_share` of each decision type's weighted rows.

    With fewer than MIN_CALIBRATION_ROWS rows, a previous gate keeps its temperatures and selection. A decision type
    with neither rows nor a previous gate never escalates. Raise InputError if both models answer fewer than
    `min_row_count` rows of a decision type that has rows. Without `previous_gates`, the gates get fallback models.
    """
    fitters, gates = (
        _create_fitters(tower, hub, rows, np.ones(len(rows), np.float32) if weights is None else weights),
        [],
    )
    for gate in previous_gates or create_initial_gates(tower):
        fitter = fitters.get(gate.decision_type)
        if (
            row_count := fitter.row_count if fitter else 0
        ) < min_row_count and gate.decision_type in rows.decision_types:
            raise InputError(
                f"calibration needs {min_row_count} {gate.decision_type.label} rows, but the models answer only "
                f"{row_count}; the others give NaN or infinite outputs, or have an unknown index or category"
            )
        if fitter:
            if not previous_gates or fitter.row_count >= MIN_CALIBRATION_ROWS:
                gate = fitter.fit_selection(fitter.fit_temperatures(gate), escalation_share)
            if increases := fitter.estimate_loss_increases(gate):
                gate = replace(gate, hub_weight=min(increases, key=increases.__getitem__))
        gates.append(gate)
    pair = ModelPair(tower, hub, fit_row_encodings(ModelPair(tower, hub, tuple(gates)), rows))
    return pair.gates if previous_gates else attach_fallback_models(pair, rows).gates


def limit_hub_weights(pair: ModelPair, rows: LabelledRows, weights: Floats) -> tuple[Gate, ...]:
    """Return the gates of `pair`, with each hub weight lowered until escalation does no harm on `rows`."""
    fitters, gates = _create_fitters(pair.tower, pair.hub, rows, weights), []
    for gate in pair.gates:
        if (fitter := fitters.get(gate.decision_type)) and (increases := fitter.estimate_loss_increases(gate)):
            safe_weights = [
                weight for weight, increase in increases.items() if increase <= _MAX_ESCALATED_LOSS_INCREASE
            ]
            gate = replace(gate, hub_weight=min(gate.hub_weight, max(safe_weights, default=HUB_WEIGHTS[0])))
        gates.append(gate)
    return tuple(gates)


def _create_fitters(tower: Model, hub: Model, rows: LabelledRows, weights: Floats) -> dict[int, "_GateFitter"]:
    """Return a fitter for each decision type that has a row which both models answer."""
    tower_logits = compute_all_logits(tower, rows.features)
    hub_logits = compute_all_logits(hub, rows.features, for_hub=True)
    is_answered = mark_answered_rows(hub.spec.heads, tower_logits, rows.decision_types)
    is_answered &= mark_answered_rows(hub.spec.heads, hub_logits, rows.decision_types)
    return {
        head.decision_type: _GateFitter(
            hub, select_rows(rows, mask), weights[mask], tower_logits[mask], hub_logits[mask]
        )
        for head in hub.spec.heads
        if (mask := is_answered & (rows.decision_types == head.decision_type)).any()
    }


class _GateFitter:
    """Holds both models' logits for the rows of one decision type."""

    def __init__(
        self, hub: Model, rows: LabelledRows, weights: Floats, tower_logits: Floats, hub_logits: Floats
    ) -> None:
        self.row_count = len(rows)
        self._heads = hub.spec.heads
        self._is_integer_column = hub.resolve_schema(rows.features.shape[1]).is_integer_column
        self._rows = rows
        self._weights = weights / weights.mean()
        self._tower_logits = tower_logits
        self._hub_logits = hub_logits

    def fit_temperatures(self, gate: Gate) -> Gate:
        return replace(
            gate,
            tower_temperature=self._fit_temperature(gate, for_hub=False),
            hub_temperature=self._fit_temperature(gate, for_hub=True),
        )

    def fit_selection(self, gate: Gate, escalation_share: float) -> Gate:
        """Set the scorer and the threshold to escalate the rows on which the hub's answer differs most.

        The Kullback-Leibler divergence is the expected gain if the hub is right, and is far less noisy than the gain
        on the labels. A scorer costs the tower CPU time, and a new one changes which rows escalate, so each must
        be clearly better on rows that it was not fitted to.
        """
        tower, hub, margins = self._evaluate_gate(replace(gate, scorer=b""))
        divergences = np.maximum((hub * np.log((hub + 1e-6) / (tower + 1e-6))).sum(axis=1), 1e-9) * self._weights
        is_held_out = np.arange(len(margins)) % 3 == 0
        highest_gain, share = -1.0, 0.0

        def try_scorer(scorer: bytes) -> None:
            nonlocal gate, highest_gain, share
            confidence = self._evaluate_gate(replace(gate, scorer=scorer))[2]
            threshold = _find_threshold(confidence, self._weights, escalation_share)
            scorer_share = float(np.average(confidence < threshold, weights=self._weights))
            gain = float(divergences[is_held_out & (confidence < threshold)].sum())
            misses, missed = (_misses_share(value, escalation_share) for value in (scorer_share, share))
            if highest_gain < 0 or (gain > highest_gain * _MIN_SCORER_GAIN_RATIO if misses == missed else missed):
                gate, highest_gain, share = replace(gate, scorer=scorer, threshold=threshold), gain, scorer_share

        def fit_scorer(features: Floats) -> bytes:
            arrays = features, divergences, (1.001 - margins) * self._weights
            return _fit_scorer(*(array[~is_held_out] for array in arrays))

        for scorer in dict.fromkeys([b"", gate.scorer]):
            try_scorer(scorer)
        if len(margins) >= MIN_CALIBRATION_ROWS:
            # Only a scorer separates equal margins, as those of a tree.
            if len(self._is_integer_column) <= _MAX_SCORER_FEATURE_COUNT or _misses_share(share, escalation_share):
                try_scorer(fit_scorer(self._rows.features * ~self._is_integer_column))
            if _misses_share(share, escalation_share) and self._is_integer_column.any():
                try_scorer(self._restrict_to_ties(fit_scorer(self._rows.features), margins, escalation_share))
        return gate

    def _restrict_to_ties(self, scorer: bytes, margins: Floats, escalation_share: float) -> bytes:
        """Return `scorer` with the bias at which the threshold is just above the tied margin.

        An unseen ID can have any score, but no score takes a row's confidence below its margin.
        """
        tied_margin = np.quantile(margins, escalation_share, weights=self._weights, method="inverted_cdf")
        if not (limit := (1 - float(tied_margin)) * (1 - _TIE_TOLERANCE)) > 0:
            return b""
        weights, is_eligible = np.frombuffer(scorer, "<f4")[:-1], 1 - margins > limit
        # A row escalates if the bias exceeds this value.
        biases = -(self._rows.features[is_eligible] @ weights) - np.log((1 - margins[is_eligible]) / limit)
        quantile = min(escalation_share / float(np.average(is_eligible, weights=self._weights)), 1)
        bias = np.quantile(biases, quantile, weights=self._weights[is_eligible], method="inverted_cdf")
        return np.append(weights, bias).astype("<f4").tobytes()

    def estimate_loss_increases(self, gate: Gate) -> dict[float, float]:
        """Return, by hub weight, a pessimistic estimate of what escalation adds to the least confident rows' loss."""
        if self.row_count < MIN_COMPARISON_ROWS:
            return {}
        tower, hub, confidence = self._evaluate_gate(gate)
        indices = confidence.argsort(kind="stable")[: max(int((confidence < gate.threshold).sum()), _MIN_BLEND_ROWS)]
        rows, tower, hub = select_rows(self._rows, indices), tower[indices], hub[indices]
        tower_losses, increases = compute_losses(tower, rows, [gate]), {}
        for weight in HUB_WEIGHTS:
            applied_gate = ConfidenceGate(self._heads, [replace(gate, hub_weight=weight)])
            losses = compute_losses(applied_gate.blend_probabilities(tower, hub, rows.decision_types), rows, [gate])
            increases[weight] = compare_losses(losses, tower_losses, self._weights[indices]).upper_estimate
        return increases

    def _fit_temperature(self, gate: Gate, for_hub: bool) -> float:
        """Return the best temperature, unless sampling noise can explain its gain over that of `gate`."""
        softmax, logits = HeadSoftmax(self._heads), self._hub_logits if for_hub else self._tower_logits
        previous = gate.hub_temperature if for_hub else gate.tower_temperature

        def evaluate_temperature(temperature: float) -> Floats:
            probabilities = softmax.compute_probabilities(logits / np.float32(temperature), self._rows.decision_types)
            return compute_losses(probabilities, self._rows, [gate], for_hub)

        best = min(_TEMPERATURES, key=lambda temperature: float(evaluate_temperature(temperature) @ self._weights))
        comparison = compare_losses(evaluate_temperature(previous), evaluate_temperature(best), self._weights)
        return best if comparison.is_significant else previous

    def _evaluate_gate(self, gate: Gate) -> tuple[Floats, Floats, Floats]:
        """Return the tower's probabilities, the hub's probabilities and the confidence."""
        applied_gate, decision_types = ConfidenceGate(self._heads, [gate]), self._rows.decision_types
        tower, confidence, _ = applied_gate.evaluate_tower(self._tower_logits, decision_types, self._rows.features)
        return tower, applied_gate.compute_hub_probabilities(self._hub_logits, decision_types), confidence


def _find_threshold(confidence: Floats, weights: Floats, escalation_share: float) -> float:
    """Rows of equal confidence escalate together, if that is nearer to `escalation_share` than none of them."""
    quantile = np.float32(np.quantile(confidence, escalation_share, weights=weights, method="inverted_cdf"))
    lower, upper = (np.average(mask, weights=weights) for mask in (confidence < quantile, confidence <= quantile))
    includes_ties = _misses_share(lower, escalation_share) and upper - escalation_share < escalation_share - lower
    return float(np.nextafter(quantile, np.float32(2)) if includes_ties else quantile)


def _misses_share(share: float, escalation_share: float) -> bool:
    return abs(share - escalation_share) > _MAX_RELATIVE_SHARE_ERROR * escalation_share


def _fit_scorer(features: Floats, targets: Floats, exposures: Floats) -> bytes:
    """Fit `targets = exposures * exp(score)`, up to a factor, as a ridge Poisson regression with Newton's method."""
    offset, scale = compute_input_scaling(features)
    scale[mark_narrow_columns(features) & (features != np.rint(features)).any(axis=0)] = 0  # IDs may separate ties.
    inputs = ((features - offset) * scale).astype(np.float64)
    coefficients: NDArray[np.float64] = np.zeros(inputs.shape[1])
    for _ in range(_SCORER_ITERATION_COUNT):
        predictions = exposures * np.exp(inputs @ coefficients)
        predictions /= predictions.mean()
        gradient = inputs.T @ (targets / targets.mean() - predictions) - _SCORER_RIDGE * coefficients
        step = np.linalg.solve((inputs.T * predictions) @ inputs + _SCORER_RIDGE * np.eye(len(gradient)), gradient)
        coefficients += step / max(1.0, float(np.abs(inputs @ step).max()) / 2)
    weights = coefficients * scale
    bias = -(inputs @ coefficients).max() - weights @ offset  # The gate clips positive scores.
    return np.append(weights, bias).astype("<f4").tobytes()
