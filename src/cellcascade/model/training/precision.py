"""Measures what reduced precision costs, and selects the encoding of escalated rows."""

from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellcascade.model.format.answer_encoding import compute_class_bytes
from cellcascade.model.format.row_encoding import (
    EXACT_PRIORITY,
    PRIORITY_PER_BIT,
    RowCodec,
    compute_bit_counts,
    fit_row_encoding,
    get_coarse_encoding,
)
from cellcascade.model.format.rows import select_rows
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.runtime import Runtime, compute_all_logits, load_runtime
from cellcascade.model.spec import CoarseEncoding, DecisionType, Floats, Gate, LabelledRows, ModelPair

MAX_LOSS_INCREASE = 0.005
MAX_CHANGED_ACTION_SHARE = 0.02
LIMITS_TEXT = f"the limits are {MAX_CHANGED_ACTION_SHARE:.0%} and {MAX_LOSS_INCREASE:.1%}"

_BIT_COUNTS = (6, 8, 9, 10, 12, 16)
COARSE_BIT_SHARES = (6 / 8, 5 / 8, 4 / 8, 3 / 8, 2 / 8)
"""The size of each coarse level, as a share of the compact row."""
_MANY_CLASS_BIT_SHARES = (1, 6 / 8, 1, 6 / 8, 4 / 8)
"""The same where the shorter answers of levels 1 and 3 save more than a whole row."""
MIN_COARSE_EXCHANGE_BYTES = 64
"""With a smaller compact row and answer, headers take most of a full link, and coarse levels would gain little."""
_MAX_FALLBACK_LOSS_SHARE = 0.5
"""A coarse level may lose this share of what the tower's own answer loses against the hub's."""
_SENSITIVITY_ROW_COUNT, _SENSITIVITY_BATCH_ROWS, _MAX_SAMPLES_PER_COLUMN = 4096, 256, 24
_MIN_ROWS = 100
_MAX_ROWS = 20_000
_MAX_COMPARED_ROWS = 1000
_NEAR_TIE_SHARE = 0.25
_MIN_PROBABILITY = 1e-7


class PrecisionLoss(NamedTuple):
    loss_increase: float
    """Relative to the log loss at full precision."""
    changed_action_share: float

    @property
    def limit_ratio(self) -> float:
        """At most 1 if both figures are within their limits. NaN if the reduced precision failed on a row."""
        return float(np.max(np.divide(self, (MAX_LOSS_INCREASE, MAX_CHANGED_ACTION_SHARE))))

    def __str__(self) -> str:
        return f"changes {self.changed_action_share:.2%} of the actions and adds {self.loss_increase:.3%} of log loss"


class ReferenceAnswers:
    """The answers of `runtime`, which runs one model of `pair` at full precision, to the `rows` that it would serve."""

    def __init__(self, pair: ModelPair, rows: LabelledRows, runtime: Runtime, for_hub: bool) -> None:
        self._pair = pair
        self._for_hub = for_hub
        self._gate = ConfidenceGate(pair.hub.spec.heads, pair.gates)
        rows = select_rows(rows, np.concatenate([*self._iterate_served_indices(rows)]))
        probabilities = self._compute_probabilities(runtime.compute_logits(rows.features), rows)
        is_finite = np.isfinite(probabilities.sum(axis=1))
        self.rows, self._probabilities = select_rows(rows, is_finite), probabilities[is_finite]

    def compare_logits(self, logits: Floats, codec: RowCodec | None = None) -> PrecisionLoss:
        """Return the worst decision type's loss, given the reduced-precision `logits` of `self.rows`.

        It is NaN without rows. A type with under _MIN_ROWS rows counts only in the mean.
        The answers pass through `codec`, if there is one.
        """
        if not self.rows:
            return PrecisionLoss(np.nan, np.nan)
        losses = self.compare_by_type(logits, codec)
        measured = (loss for item, loss in losses.items() if (self.rows.decision_types == item).sum() >= _MIN_ROWS)
        return PrecisionLoss(*np.max([self.average_losses(losses), *measured], axis=0).tolist())

    def average_losses(self, losses: dict[DecisionType, PrecisionLoss]) -> PrecisionLoss:
        shares = [(self.rows.decision_types == decision_type).mean() for decision_type in losses]
        return PrecisionLoss(*np.dot(shares, list(losses.values())).tolist())

    def compare_by_type(self, logits: Floats, codec: RowCodec | None = None) -> dict[DecisionType, PrecisionLoss]:
        """Like `compare_logits`, for each decision type that has rows."""
        reduced, losses = self._compute_probabilities(logits, self.rows), {}
        if codec:
            reduced = codec.round_answers(reduced, self._pair.hub.spec.list_class_counts(self.rows.decision_types))
        for head in self._pair.hub.spec.heads:
            if (mask := self.rows.decision_types == head.decision_type).any():
                costs = self._pair.schema.get_output(head.decision_type.label).action_costs or -np.eye(head.class_count)
                index = mask, slice(head.class_count)
                loss = estimate_precision_loss(self._probabilities[index], reduced[index], np.array(costs))
                losses[head.decision_type] = loss
        return losses

    def measure_sensitivities(self, runtime: Runtime, other_features: Floats) -> NDArray[np.float64]:
        """Return for each column the mean squared change of the answers if it has the value of `other_features`."""
        column_count = other_features.shape[1]
        sample_count = min(max(_SENSITIVITY_ROW_COUNT // column_count, 2), _MAX_SAMPLES_PER_COLUMN)
        columns = np.arange(sample_count * column_count) % column_count
        row_indices, changes = np.random.default_rng(0).integers(len(self.rows), size=len(columns)), []
        for start in range(0, len(columns), _SENSITIVITY_BATCH_ROWS):
            indices, changed = (values[start : start + _SENSITIVITY_BATCH_ROWS] for values in (row_indices, columns))
            rows = select_rows(self.rows, indices)
            rows.features[np.arange(len(rows)), changed] = other_features[indices, changed]
            probabilities = self._compute_probabilities(runtime.compute_logits(rows.features), rows)
            changes.append(np.square(probabilities - self._probabilities[indices]).sum(axis=1))
        return np.bincount(columns, np.nan_to_num(np.concatenate(changes), nan=1.0)) / np.bincount(columns)

    def _iterate_served_indices(self, rows: LabelledRows) -> Iterator[NDArray[np.intp]]:
        for gate in self._pair.gates:
            indices = np.flatnonzero(rows.decision_types == gate.decision_type)[:_MAX_ROWS]
            if self._for_hub:
                types, features = rows.decision_types[indices], rows.features[indices]
                logits = compute_all_logits(self._pair.tower, features)
                _, confidence, is_low = self._gate.evaluate_tower(logits, types, features)
                indices = indices[np.argsort(confidence, kind="stable")[: max(int(is_low.sum()), _MIN_ROWS)]]
            yield indices[:: 1 + len(indices) // (_MAX_COMPARED_ROWS + 1)]

    def _compute_probabilities(self, logits: Floats, rows: LabelledRows) -> Floats:
        if self._for_hub:
            return self._gate.compute_hub_probabilities(logits, rows.decision_types)
        return self._gate.evaluate_tower(logits, rows.decision_types, rows.features)[0]


def estimate_precision_loss(exact: Floats, reduced: Floats, action_costs: NDArray[np.float64]) -> PrecisionLoss:
    """Compare two sets of probabilities. A few hundred rows are too few for labels or for a count of changed actions.

    The loss increase is therefore the expectation under `exact`. The rows nearest to a tie are taken to have uniformly
    distributed margins, so each contributes the probability that its error changes the action.
    """
    log_exact, log_reduced = (np.log(values.astype(np.float64) + _MIN_PROBABILITY) for values in (exact, reduced))
    entropy = max(-float((exact * log_exact).sum()), _MIN_PROBABILITY)
    costs, reduced_costs = exact @ action_costs, reduced @ action_costs
    best_actions = np.argsort(costs, axis=1, kind="stable")[:, :2]
    margins, reduced_margins = np.diff([np.take_along_axis(item, best_actions, 1) for item in (costs, reduced_costs)])
    window = max(float(np.quantile(margins, _NEAR_TIE_SHARE)), _MIN_PROBABILITY)
    window = min(window, _NEAR_TIE_SHARE * float(np.ptp(action_costs)) + _MIN_PROBABILITY)
    change_probabilities = np.minimum(np.abs(reduced_margins - margins) / (2 * window), 1)
    has_changed = reduced_costs.argmin(axis=1, keepdims=True) != best_actions[:, :1]
    changed_share = float(np.where(margins < window, change_probabilities, has_changed).mean())
    # Margins that cluster at a tie, as those of trees can, show in the count beyond its sampling error.
    minimum_share = float(has_changed.sum() - 2 * np.sqrt(has_changed.sum())) / len(exact)
    return PrecisionLoss(float((exact * (log_exact - log_reduced)).sum()) / entropy, max(changed_share, minimum_share))


def fit_row_encodings(pair: ModelPair, rows: LabelledRows) -> tuple[Gate, ...]:
    """Return the gates of `pair` with the smallest encoding that keeps the hub's answers to `rows` within the limits.

    A decision type with fewer than _MIN_ROWS rows keeps its encoding. If no encoding passes, rows travel exactly.
    """
    features = {gate: rows.features[rows.decision_types == gate.decision_type][:_MAX_ROWS] for gate in pair.gates}
    features = {gate: values for gate, values in features.items() if len(values) >= _MIN_ROWS}
    if not features:
        return pair.gates

    def replace_encodings(bit_count: int | None) -> tuple[Gate, ...]:
        return tuple(
            msgspec.structs.replace(
                gate,
                row_encoding=fit_row_encoding(features[gate], bit_count) if bit_count else None,
                coarse_encoding=None,
            )
            if gate in features
            else gate
            for gate in pair.gates
        )

    runtime, previous = load_runtime(pair.hub, for_hub=True), get_coarse_encoding(pair.gates)
    rows = select_rows(rows, np.isin(rows.decision_types, [gate.decision_type for gate in features]))
    reference = ReferenceAnswers(pair, rows, runtime, for_hub=True)
    for bit_count in _BIT_COUNTS:
        codec = RowCodec(gates := replace_encodings(bit_count), pair.hub.spec.feature_count)
        rounded = codec.round_features(reference.rows.decision_types, reference.rows.features)
        loss = reference.compare_logits(runtime.compute_logits(rounded))
        # Fewer than 8 bits cost CPU time, and must not pass through sampling error. Labels can show a higher loss.
        if loss.limit_ratio <= (1 if bit_count >= 8 else 0.5) and loss.loss_increase <= MAX_LOSS_INCREASE / 2:
            is_integer = np.any([(values == np.rint(values)).all(axis=0) for values in features.values()], axis=0)
            pair = ModelPair(pair.tower, pair.hub, gates)
            coarse = _fit_coarse_encoding(pair, previous, reference, runtime, is_integer)
            return _attach_coarse_encoding(gates, coarse)
    return replace_encodings(None)


def _fit_coarse_encoding(
    pair: ModelPair,
    previous: CoarseEncoding | None,
    reference: ReferenceAnswers,
    runtime: Runtime,
    is_integer: NDArray[np.bool_],
) -> CoarseEncoding | None:
    """Return the levels whose answers are much nearer to the exact ones than a fallback is.

    Each doubling of a column's effect gets it one more bit, which minimizes the squared error of the answers.
    That takes many calls of the hub model, so the `previous` encoding stays while its coarsest level passes.
    The levels apply to all decision types, so new ones need rows of each.
    """
    types, features = reference.rows.decision_types, reference.rows.features
    compact = RowCodec(pair.gates, column_count := features.shape[1])
    row_bytes, class_count = compact.compact_row_bytes, max(head.class_count for head in pair.hub.spec.heads)
    if not all(gate.row_encoding for gate in pair.gates) or row_bytes + 4 * class_count < MIN_COARSE_EXCHANGE_BYTES:
        return None

    def create_codec(priorities: NDArray[np.uint8], *thresholds: int) -> RowCodec:
        """Return the codec of the last level. Its number decides the form of the answers."""
        encoding = CoarseEncoding(priorities.tobytes(), thresholds, ())
        return RowCodec(_attach_coarse_encoding(pair.gates, encoding), column_count, len(thresholds))

    fallback_losses = reference.compare_by_type(compute_all_logits(pair.tower, features))
    max_loss = _MAX_FALLBACK_LOSS_SHARE * np.array(reference.average_losses(fallback_losses))

    def measure_changed_share(codec: RowCodec) -> float | None:
        """Return None for a level that loses too much."""
        losses = reference.compare_by_type(runtime.compute_logits(codec.round_features(types, features)), codec)
        loss = reference.average_losses(losses)
        comparisons = [(loss, max_loss), *zip(losses.values(), fallback_losses.values(), strict=True)]
        is_useful = all(item.limit_ratio <= 1 or np.less(item, limit).all() for item, limit in comparisons)
        return round(loss.changed_action_share, 4) if is_useful else None

    unmeasured = [gate.row_encoding for gate in pair.gates if gate.decision_type not in fallback_losses]
    # More bits in another gate would widen the range of an unmeasured grid, and with it each coarse step.
    if previous and all(item and item.bit_count == compact.bit_count for item in unmeasured):
        priorities = np.frombuffer(previous.priorities, np.uint8)
        is_exact = priorities == EXACT_PRIORITY
        has_same_integers = np.array_equal(is_exact & is_integer if unmeasured else is_exact, is_integer)
        if has_same_integers and measure_changed_share(create_codec(priorities, *previous.thresholds)) is not None:
            return previous
    if unmeasured:
        return None
    uniform = create_codec(np.where(is_integer, EXACT_PRIORITY, 3 * PRIORITY_PER_BIT).astype(np.uint8), 0)
    sensitivities = reference.measure_sensitivities(runtime, uniform.round_features(types, features))
    relative_bits = np.log2(np.maximum(sensitivities / (sensitivities.max() or 1), 2.0**-32)) / 2
    priorities = np.where(is_integer, EXACT_PRIORITY, PRIORITY_PER_BIT * (relative_bits + 16)).astype(np.uint8)
    candidates = range(-16 * PRIORITY_PER_BIT, 16 * PRIORITY_PER_BIT)
    mean_bits = {item: compute_bit_counts(priorities, item, compact.bit_count).mean() for item in candidates}
    thresholds: list[int] = []
    shares: list[float] = []
    are_answers_larger = compute_class_bytes(class_count, level=1) < 4 and class_count > row_bytes
    for bit_share in _MANY_CLASS_BIT_SHARES if are_answers_larger else COARSE_BIT_SHARES:
        max_bits = max(bit_share * compact.bit_count, mean_bits[candidates[-1]])
        threshold = next(item for item in candidates if mean_bits[item] <= max_bits)
        if (share := measure_changed_share(create_codec(priorities, *thresholds, threshold))) is None:
            break
        thresholds.append(threshold)
        shares.append(share)
    return CoarseEncoding(priorities.tobytes(), tuple(thresholds), tuple(shares)) if shares else None


def _attach_coarse_encoding(gates: tuple[Gate, ...], encoding: CoarseEncoding | None) -> tuple[Gate, ...]:
    return tuple(msgspec.structs.replace(gate, coarse_encoding=encoding) for gate in gates)
