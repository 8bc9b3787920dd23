"""Checks `generation_match` by recomputing sampled decisions, and scores those decisions against their labels."""

from collections import defaultdict
from functools import lru_cache, partial
from operator import attrgetter

import numpy as np
from numpy.typing import NDArray

from cellcascade.errors import InputError
from cellcascade.lab.checker.decisions import Counts, Sample, add_counts
from cellcascade.lab.checker.history import History
from cellcascade.lab.report.fields import LogLoss, Quality
from cellcascade.lab.scenario.expectation import ALL_TOWERS
from cellcascade.model.format.answer_encoding import compute_answer_step
from cellcascade.model.format.row_encoding import RowCodec
from cellcascade.model.serving.fallback import FallbackModel
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.heads import compute_row_losses
from cellcascade.model.serving.hub_answers import EXACT_LEVEL, compute_hub_answers
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import DecisionType, Floats

PROBABILITY_TOLERANCE = 2e-4
"""Covers float32 rounding, which depends on the batch size and the CPU."""

_SHED_BATCH_ROWS = 1024
_SCORE_DTYPE = np.dtype(
    [("decision_type", "u1"), ("is_positive", "?"), ("is_escalated", "?"), ("has_changed_action", "?")]
    + [(f"{system}_{figure}", "f8") for system in ("tower_only", "cascade") for figure in ("loss", "score")]
)


def recompute_decisions(history: History) -> NDArray[np.void]:
    """Compute each sampled decision with the generation in its tag, and return the scores of all samples."""
    samples_by_generation = defaultdict(list)
    for summary in history.summaries:
        for sample in summary.samples:
            samples_by_generation[sample.generation].append(sample)
    scores = [np.empty(0, _SCORE_DTYPE)]
    for number, samples in sorted(samples_by_generation.items()):
        try:
            scores.append(_recompute_generation(history, number, samples))
        except InputError as error:
            history.violations.add_violation("generation_match", f"generation {number}: {error}", len(samples))
    return np.concatenate(scores)


def count_shed_escalations(history: History) -> None:
    """Add the shed rows that are below their generation's threshold to the low-confidence counts, as misses."""

    @lru_cache(maxsize=2)
    def load_tower_model(number: int) -> ServedModel:
        manifest = history.archive.manifests[number]
        tower = history.archive.load_model(manifest.tower.spec)
        return ServedModel(number, manifest.feature_count, manifest.gates, tower, for_hub=False)

    for summary in history.summaries:
        towers, totals = {tower.tower_id: tower for tower in summary.towers}, defaultdict[str, Counts](dict)
        second_count = len(summary.get_counts(ALL_TOWERS).get("decided", ()))
        for item in sorted(summary.shed_rows, key=attrgetter("generation")):
            table = np.frombuffer(item.distinct_rows, "<f4").reshape(item.distinct_count, -1)
            types, features = table[:, 0].astype(np.uint8), np.ascontiguousarray(table[:, 1:])
            try:
                model = load_tower_model(item.generation)
            except (InputError, KeyError) as error:
                message = f"the rows that generation {item.generation} shed cannot be recomputed: {error!r}"
                history.violations.add_violation("generation_match", message)
                continue
            parts = np.array_split(features, len(features) // _SHED_BATCH_ROWS + 1)
            logits = np.concatenate([model.compute_logits(part) for part in parts])
            indices, seconds, is_connected = np.frombuffer(item.occurrences, "<i4").reshape(3, -1)
            is_low = model.gate.evaluate_tower(logits, types, features)[2][indices]
            masks = {"low_confidence": is_low, "connected_low_confidence": is_low & (is_connected > 0)}
            counts = {name: np.bincount(seconds[mask], minlength=second_count) for name, mask in masks.items()}
            towers[item.tower_id].low_confidence_count += int(is_low.sum())
            for selection in item.selections:
                add_counts(totals[selection], counts)
        for selection, counts in totals.items():
            summary.add_counts(selection, counts)


def compute_log_loss(scores: NDArray[np.void]) -> LogLoss:
    if not len(scores):
        return LogLoss(None, None)
    return LogLoss(float(scores["tower_only_loss"].mean()), float(scores["cascade_loss"].mean()))


def compute_changed_action_share(scores: NDArray[np.void]) -> float | None:
    """Return the share of the escalated samples whose action differs from that for the exact row."""
    has_changed = scores["has_changed_action"][scores["is_escalated"]]
    return float(has_changed.mean()) if len(has_changed) else None


def compute_quality(scores: NDArray[np.void]) -> dict[str, Quality]:
    return {
        decision_type.name.lower(): Quality(
            len(rows),
            float(rows["is_positive"].mean()),
            float(rows["tower_only_loss"].mean()),
            float(rows["cascade_loss"].mean()),
            compute_pr_auc(rows["tower_only_score"], rows["is_positive"]),
            compute_pr_auc(rows["cascade_score"], rows["is_positive"]),
        )
        for decision_type in DecisionType
        if len(rows := scores[scores["decision_type"] == decision_type])
    }


def compute_pr_auc(scores: NDArray[np.float64], is_positive: NDArray[np.bool_]) -> float | None:
    """Return the average precision; rows with equal scores share one threshold."""
    if not is_positive.any():
        return None
    ranks = np.unique(-scores, return_inverse=True)[1]
    positive_counts = np.bincount(ranks, is_positive)
    precision = np.cumsum(positive_counts) / np.cumsum(np.bincount(ranks))
    return float(precision @ positive_counts / positive_counts.sum())


def _recompute_generation(history: History, number: int, samples: list[Sample]) -> NDArray[np.void]:
    if (manifest := history.archive.manifests.get(number)) is None:
        raise InputError("decisions carry its tag, but the core never committed it")
    tower, hub = history.archive.load_model(manifest.tower.spec), history.archive.load_model(manifest.hub.spec)
    gate = ConfidenceGate(tower.spec.heads, manifest.gates, tower.resolve_schema(manifest.feature_count))
    features = np.frombuffer(b"".join(sample.features for sample in samples), np.float32).reshape(len(samples), -1)
    columns = [(sample.decision_type, sample.label, sample.action, sample.is_escalated) for sample in samples]
    types, labels, actions, is_escalated = np.array(columns, np.uint8).T
    escalated = np.flatnonzero(is_escalated)
    tower_only, confidence, _ = gate.evaluate_tower(compute_all_logits(tower, features), types, features)
    expected, actual = tower_only.copy(), np.zeros_like(tower_only)
    levels = np.array([sample.coarse_level if sample.is_reduced_precision else EXACT_LEVEL for sample in samples])
    reduced = np.flatnonzero(levels != EXACT_LEVEL)
    codec = RowCodec(manifest.gates if len(reduced) else (), manifest.feature_count)

    def compute_escalated(indices: NDArray[np.intp], row_levels: NDArray[np.intp]) -> Floats:
        compute_logits = partial(compute_all_logits, hub, for_hub=True)
        hub_only = compute_hub_answers(
            hub.spec, compute_logits, gate, codec, types[indices], features[indices], row_levels
        )
        return gate.blend_probabilities(tower_only[indices], hub_only, types[indices])

    expected[escalated] = compute_escalated(escalated, levels[escalated])
    has_changed_action = np.zeros(len(samples), bool)
    if len(reduced):
        exact = compute_escalated(reduced, np.full(len(reduced), EXACT_LEVEL))
        has_changed_action[reduced] = gate.choose_actions(exact, types[reduced]) != actions[reduced]
    if shed := [index for index, sample in enumerate(samples) if sample.is_fallback_model]:
        fallback = FallbackModel(tower.spec.heads, manifest.gates, tower.resolve_schema(manifest.feature_count))
        if not fallback.decision_types.issuperset(types[shed].tolist()):
            raise InputError("decisions are marked as the fallback model's, but the core signed no such model")
        expected[shed], confidence[shed], _ = fallback.answer_rows(types[shed], features[shed])
    for row, sample in zip(actual, samples, strict=True):
        row[: len(sample.probabilities)] = sample.probabilities
    errors = np.maximum.reduce(
        [
            np.abs(actual - expected).max(axis=1),
            np.abs(confidence - [sample.tower_confidence for sample in samples]),
            actions != gate.choose_actions(actual, types),
        ]
    )
    steps = [compute_answer_step(gate.class_count, sample.coarse_level) for sample in samples]
    if len(wrong := np.flatnonzero(~(errors <= PROBABILITY_TOLERANCE + np.array(steps)))):
        first = samples[wrong[0]]
        message = (
            f"generation {number}: {len(wrong)} of {len(samples)} decisions differ; {first.tower_id} returned action "
            f"{first.action} with {actual[wrong[0]]} (escalated: {first.is_escalated}); expected {expected[wrong[0]]}"
        )
        history.violations.add_violation("generation_match", message, len(wrong))
    scores = np.empty(len(samples), _SCORE_DTYPE)
    scores["decision_type"], scores["is_positive"] = types, labels != 0
    scores["is_escalated"], scores["has_changed_action"] = is_escalated, has_changed_action
    for system, probabilities in (("tower_only", tower_only), ("cascade", actual)):
        scores[f"{system}_loss"] = compute_row_losses(probabilities, labels)
        scores[f"{system}_score"] = 1 - probabilities[:, 0]
    return scores
