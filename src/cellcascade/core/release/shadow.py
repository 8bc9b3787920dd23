"""Sums the reports of the towers of a shadow run. This module does no I/O."""

import math
from collections.abc import Iterable

from cellcascade.generation.comparison import Estimate
from cellcascade.generation.history import ShadowResult, ShadowTypeResult
from cellcascade.generation.rollout import Rollout
from cellcascade.model.training.action_costs import merge_comparisons
from cellcascade.telemetry.node_reports import NodeReports


def summarize_shadow(rollout: Rollout, towers: Iterable[NodeReports]) -> ShadowResult:
    """`towers` are the reports of those of `rollout`."""
    reported = (tower.newest.shadow for tower in towers)
    parts = [part for part in reported if part and part.generation == rollout.generation and part.row_counts]
    comparisons = merge_comparisons(part.comparisons for part in parts)
    by_type = {item.decision_type: item for item in comparisons if item.row_count and not item.uses_reference_costs}
    types = []
    for decision_type in sorted({key for part in parts for key in part.row_counts}):
        row_count = sum(part.row_counts.get(decision_type, 0) for part in parts)
        changed_share = sum(part.changed_counts.get(decision_type, 0) for part in parts) / max(row_count, 1)
        result = ShadowTypeResult(decision_type.label, row_count, changed_share)
        if item := by_type.get(decision_type):
            difference = (item.cost_sum - item.reference_sum) / item.row_count
            interval = Estimate(difference, math.sqrt(item.variance) / item.row_count).compute_interval()
            costs = item.reference_sum / item.row_count, difference, interval
            result = ShadowTypeResult(decision_type.label, row_count, changed_share, item.row_count, *costs)
        types.append(result)
    return ShadowResult(rollout.waves[0].selector, rollout.waves[0].tower_count, len(parts), tuple(types))
