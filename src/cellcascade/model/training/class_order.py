"""Detects a pair whose tower model and hub model order their classes differently."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.model.serving.heads import HeadSoftmax
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import Floats, Head, LabelledRows, ModelPair
from cellcascade.model.training.action_costs import map_classes
from cellcascade.model.training.evaluation import MIN_COMPARISON_ROWS, PairAnswers, compute_model_probabilities

MIN_LABELLED_ROWS = 100

_MIN_PROBABILITY = 1e-6
_MIN_SWAP_SCORE = 3.0
"""In standard errors."""
_MIN_SEPARATION_SCORE = 2.0
_MIN_MEAN_SWAP_GAIN = 0.5
_MIN_PAIR_CORRELATION, _MIN_MEAN_CORRELATION = 0.3, 0.5
_MIN_MINORITY_SHARE = 0.02
_MIN_PERMUTED_CORRELATION = 0.6
_MAX_UNRELATED_CORRELATION = 0.1
_PARTIAL_MATCH_THRESHOLDS = ((2, _MIN_PERMUTED_CORRELATION, 0.1), (1, 0.8, 0.25))
"""The number of displaced classes, their correlation, and the standard deviation of their probability, that suffice
if other classes have no match. A class with a low deviation can match another by chance.
"""


def check_class_order(pair: ModelPair, rows: LabelledRows, answers: PairAnswers) -> None:
    """Check, without labels, that the two models do not agree only after their classes are permuted."""
    is_answered = np.isfinite(answers.probabilities["tower"] + answers.probabilities["hub"]).all(axis=1)
    for head in pair.tower.spec.heads:
        if (mask := is_answered & (rows.decision_types == head.decision_type)).sum() < MIN_COMPARISON_ROWS:
            continue
        tower, hub = (answers.probabilities[name][mask, : head.class_count] for name in ("tower", "hub"))
        if indices := find_permuted_class(tower, hub):
            raise InputError(
                f"{head.decision_type.label} class {indices[0]} of the tower model matches class "
                f"{indices[1]} of the hub model; the two models must order their classes alike"
            )


def check_released_order(pair: ModelPair, released: ModelPair, features: Floats) -> None:
    """Check, without labels, that `pair` does not answer as `released` does with two classes swapped."""
    for head in sorted(
        set(pair.tower.spec.heads) & set(released.tower.spec.heads), key=lambda item: item.decision_type
    ):
        types = np.full(len(features), head.decision_type, np.uint8)
        rows, label = LabelledRows(types, features, np.zeros_like(types)), head.decision_type.label
        new, old = (compute_model_probabilities(item.tower, (), rows, for_hub=False) for item in (pair, released))
        indices = map_classes(released.schema.get_output(label), pair.schema.get_output(label))
        if (mask := np.isfinite(new[:, 0] + old[:, 0])).sum() < MIN_COMPARISON_ROWS or -1 in indices:
            continue
        new, old = new[mask][:, indices], old[mask, : head.class_count]
        if (swap := find_permuted_class(new, old)) and are_classes_correlated(new[:, swap], old[:, swap[::-1]]):
            raise InputError(
                f"{label} class {indices[swap[0]]} of the tower model matches class {swap[1]} of the released one on "
                "synthetic rows, so clients would get swapped actions. Check the encoding of the labels. "
                "--skip-validation omits this test"
            )


def find_permuted_class(tower: Floats, hub: Floats) -> tuple[int, int] | None:
    """Return the index of a column of the probabilities `tower` and the different index of its match in `hub`.

    If some class has no match, because a model cannot predict it, the others must give stronger evidence.
    """
    class_count = tower.shape[1]
    with np.errstate(invalid="ignore", divide="ignore"):
        correlations = np.nan_to_num(np.corrcoef(tower.T, hub.T))[:class_count, class_count:]
    matches, match_correlations = correlations.argmax(axis=1), correlations.max(axis=1)
    own_correlations = correlations.diagonal()
    # An unpredictable class follows a class that matches itself, and the sign of its own correlation is noise.
    indices = np.flatnonzero((own_correlations < 0) & (matches[matches] != matches))
    if len(indices) and match_correlations.min() > _MIN_PERMUTED_CORRELATION:
        return int(indices[0]), int(matches[indices[0]])
    is_mutual = correlations.argmax(axis=0)[matches] == np.arange(class_count)
    is_displaced = is_mutual & (own_correlations < _MAX_UNRELATED_CORRELATION)
    deviations = np.minimum(tower.std(axis=0), hub.std(axis=0)[matches])
    for min_count, min_correlation, min_deviation in _PARTIAL_MATCH_THRESHOLDS:
        indices = np.flatnonzero(is_displaced & (match_correlations > min_correlation) & (deviations > min_deviation))
        if len(indices) >= min_count:
            return int(indices[0]), int(matches[indices[0]])
    return None


def check_labelled_order(pair: ModelPair, head: Head, rows: LabelledRows) -> bool:
    """Raise InputError if only one model fits the labels of `rows`, which are for `head`, better with two classes
    swapped. Return whether the rows show that the two commonest classes have the same order in both.
    """
    if len(rows) < MIN_LABELLED_ROWS:
        return False
    answers = {
        role: compute_model_probabilities(model, (), rows, for_hub=role == "hub")[:, : head.class_count]
        for role, model in (("tower", pair.tower), ("hub", pair.hub))
    }
    if (mask := np.isfinite(answers["tower"] + answers["hub"]).all(axis=1)).sum() < MIN_LABELLED_ROWS:
        return False
    scores = {role: score_class_swaps(values[mask], rows.labels[mask]) for role, values in answers.items()}
    for role, other in (("tower", "hub"), ("hub", "tower")):
        if len(swaps := np.argwhere((scores[role] > _MIN_SWAP_SCORE) & (scores[other] <= 0))):
            raise InputError(
                f"the {role} model fits {mask.sum():,} labelled {head.decision_type.label} rows better with classes "
                f"{swaps[0][0]} and {swaps[0][1]} swapped, and the {other} model does not; the two models must order "
                "their classes alike"
            )
    commonest = tuple(np.bincount(rows.labels[mask], minlength=2).argsort(kind="stable")[-2:])
    tower_score, hub_score = (item[commonest] for item in scores.values())
    return bool(tower_score * hub_score > 0 and min(abs(tower_score), abs(hub_score)) > _MIN_SEPARATION_SCORE)


def score_class_swaps(probabilities: Floats, labels: NDArray[np.uint8]) -> NDArray[np.float64]:
    """Return, for each two classes, the evidence in standard errors that their columns are swapped.

    It is negative if the columns rank the rows of the two classes correctly, and positive if they rank them inversely.
    Class weights do not affect that. Where the ranking shows nothing, the log loss after a swap decides.
    """
    class_count, logs = probabilities.shape[1], np.log(probabilities.astype(np.float64) + _MIN_PROBABILITY)
    gains = logs - logs[np.arange(len(labels)), labels, np.newaxis]  # By row, of a swap of its label with each class.
    counts = np.bincount(labels, minlength=class_count)[:, np.newaxis]
    sums, squares = np.zeros((2, class_count, class_count))
    np.add.at(sums, labels, gains)
    np.add.at(squares, labels, gains**2)
    with np.errstate(invalid="ignore", divide="ignore"):
        pair_counts, means = counts + counts.T, sums / counts
        pooled_variances = ((squares + squares.T) - (sums - sums.T) ** 2 / pair_counts) / (pair_counts - 1)
        ranking = (means + means.T) / np.sqrt((pooled_variances + _MIN_PROBABILITY) * (1 / counts + 1 / counts.T))
        loss = (sums + sums.T) / np.sqrt(squares + squares.T)
        loss[np.abs(sums + sums.T) < _MIN_MEAN_SWAP_GAIN * pair_counts] = 0  # Balanced weights equalize the two.
    ranking, loss = np.nan_to_num(ranking), np.nan_to_num(loss)
    is_ranked = np.abs(ranking) > _MIN_SEPARATION_SCORE
    return np.where(is_ranked, np.where(ranking > 0, np.maximum(ranking, loss), ranking), loss)


def has_matching_answers(pair: ModelPair, head: Head, features: Floats) -> bool:
    """Return whether the models' answers to the unlabelled `features` show that they order the classes alike."""
    specs = pair.tower.spec, pair.hub.spec
    if len({(spec.graph, tuple(tensor.blob for tensor in spec.tensors)) for spec in specs}) == 1:
        return True
    columns = HeadSoftmax(specs[0].heads).column_slices[head.decision_type]
    with np.errstate(all="ignore"):
        logits = np.stack([compute_all_logits(pair.tower, features), compute_all_logits(pair.hub, features, True)])
        logits = logits[:, :, columns].astype(np.float64)
        logs = logits - np.logaddexp.reduce(logits, axis=2, keepdims=True)
    tower, hub = logs[:, ~np.isnan(logs).any(axis=(0, 2))]
    if len(tower) < MIN_COMPARISON_ROWS:
        return False
    if np.allclose(tower, hub, atol=1e-3) and not np.allclose(tower, tower[0], atol=0.1):
        return True
    return are_classes_correlated(np.exp(tower), np.exp(hub))


def are_classes_correlated(tower: NDArray[Any], hub: NDArray[Any]) -> bool:
    """Return whether the log odds of each two classes rise and fall together in the two sets of probabilities.

    Far from its training rows a model chooses one class everywhere, and the sign of a correlation is arbitrary.
    """
    count = tower.shape[1]
    if any(np.bincount(item.argmax(axis=1)).max() > (1 - _MIN_MINORITY_SHARE) * len(item) for item in (tower, hub)):
        return False
    covariances = np.cov(np.log(tower + _MIN_PROBABILITY).T, np.log(hub + _MIN_PROBABILITY).T)
    joint, first, second = (
        (block.diagonal()[:, np.newaxis] + block.diagonal() - block - block.T)[np.triu_indices(count, 1)]
        for block in (covariances[:count, count:], covariances[:count, :count], covariances[count:, count:])
    )
    correlations = joint / np.sqrt(np.maximum(first * second, _MIN_PROBABILITY**2))
    return bool(correlations.min() > _MIN_PAIR_CORRELATION and correlations.mean() > _MIN_MEAN_CORRELATION)
