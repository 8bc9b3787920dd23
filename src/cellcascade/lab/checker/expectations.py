"""Compares a run with its scenario's expectations."""

import math
from collections.abc import Collection

from cellcascade.lab.checker.figures import DecisionFigures
from cellcascade.lab.checker.generations import GenerationChecker, find_longest_rollout_s
from cellcascade.lab.checker.history import History
from cellcascade.lab.report.fields import ExpectationRow
from cellcascade.lab.scenario.expectation import Figure, ResolvedExpectation


def check_expectations(
    history: History, generations: GenerationChecker, folded_ids: Collection[str]
) -> list[ExpectationRow]:
    rows = []
    for item in history.expectations:
        value = _compute_figures(history, generations, folded_ids, item)[item.expectation.figure]
        rows.append(ExpectationRow(str(item.expectation), value, item.expectation.is_met_by(value)))
    return rows


def _compute_figures(
    history: History, generations: GenerationChecker, folded_ids: Collection[str], item: ResolvedExpectation
) -> dict[Figure, float | None]:
    """Return every figure for the towers and the interval of `item`."""
    seconds = slice(item.expectation.start_s, item.expectation.end_s)
    decisions = DecisionFigures(history.summaries, item.expectation.selection)
    rows = generations.list_generations(item.tower_ids)
    committed = [
        row
        for row in rows
        if row.committed_s is not None and seconds.start <= row.committed_s < (seconds.stop or math.inf)
    ]
    released = [row for row in committed if row.rollout_seconds is not None]
    # A round that no tower ran is also followed by a rollback generation, which withdraws nothing.
    rollback_count = sum(
        any(
            restored < other.number < row.number and other.tower_share > 0 and other.kind != "rollback"
            for other in rows
        )
        for row in released
        if (restored := history.archive.manifests[row.number].restores)
    )
    return {
        "on_time_share": decisions.compute_share("on_time", "low_confidence", seconds),
        "connected_on_time_share": decisions.compute_share("connected_on_time", "connected_low_confidence", seconds),
        "low_confidence_share": decisions.compute_share("low_confidence", "decided", seconds),
        "on_time_rows_per_s": decisions.compute_rate("on_time", seconds),
        "accuracy": decisions.compute_share("correct", "decided", seconds),
        "local_p999_ms": decisions.compute_p999_ms("local_latency", seconds),
        "escalated_p999_ms": decisions.compute_p999_ms("escalated_latency", seconds),
        "release_count": sum(row.kind != "rollback" for row in released),
        "rollback_count": rollback_count,
        "rollout_seconds": find_longest_rollout_s(released, is_rollback=False),
        "delivery_seconds": max(filter(None, (row.delivery_seconds for row in released)), default=None),
        "rollback_seconds": find_longest_rollout_s(released, is_rollback=True),
        "rejected_tower_share": max((row.tower_share for row in committed if row.released_s is None), default=0),
        "deltas_folded": sum(delta_id.partition(".")[0] in item.tower_ids for delta_id in folded_ids),
    }
