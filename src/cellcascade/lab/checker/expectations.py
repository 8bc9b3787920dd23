"""Compares a run with its scenario's expectations."""

import math
from collections.abc import Collection

from cellcascade.lab.checker.figures import DECISION_FIGURES, DecisionFigures
from cellcascade.lab.checker.generations import GenerationChecker, find_longest_rollout_s
from cellcascade.lab.checker.history import History
from cellcascade.lab.report.fields import ExpectationRow
from cellcascade.lab.scenario.expectation import Figure, ResolvedExpectation


def check_expectations(
    history: History, figures: dict[str, DecisionFigures], generations: GenerationChecker, folded_ids: Collection[str]
) -> list[ExpectationRow]:
    rows = []
    for item in history.expectations:
        if item.expectation.figure in DECISION_FIGURES:
            rows.append(figures[item.expectation.selection].check_expectation(item.expectation))
            continue
        value = _compute_figures(history, generations, folded_ids, item)[item.expectation.figure]
        rows.append(ExpectationRow(str(item.expectation), value, item.expectation.is_met_by(value)))
    return rows


def _compute_figures(
    history: History, generations: GenerationChecker, folded_ids: Collection[str], item: ResolvedExpectation
) -> dict[Figure, float | None]:
    """Return the figures on generations and deltas for the towers and the interval of `item`."""
    seconds = slice(item.expectation.start_s, item.expectation.end_s)
    rows = generations.list_generations(item.tower_ids)
    committed = [
        row
        for row in rows
        if row.committed_s is not None and seconds.start <= row.committed_s < (seconds.stop or math.inf)
    ]
    released = [row for row in committed if row.rollout_seconds is not None]
    # A round that no tower ran is also followed by a rollback generation, which withdraws nothing.
    manifests = history.archive.manifests
    rollback_count = sum(
        any(
            restored < other.number < row.number
            and other.tower_share > 0
            and (other.kind != "rollback" or manifests[other.number].content_hash != manifests[restored].content_hash)
            for other in rows
        )
        for row in released
        if (restored := manifests[row.number].restores)
    )
    return {
        "release_count": sum(row.kind != "rollback" for row in released),
        "rollback_count": rollback_count,
        "rollout_seconds": find_longest_rollout_s(released, is_rollback=False),
        "delivery_seconds": max(filter(None, (row.delivery_seconds for row in released)), default=None),
        "rollback_seconds": find_longest_rollout_s(released, is_rollback=True),
        "rejected_tower_share": max((row.tower_share for row in committed if row.released_s is None), default=0),
        "deltas_folded": sum(delta_id.partition(".")[0] in item.tower_ids for delta_id in folded_ids),
    }
