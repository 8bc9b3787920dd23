"""Counts the towers' own accounts of their escalations. They explain misses; no check depends on them."""

import numpy as np

from cellcascade.lab.checker.decisions import Counts
from cellcascade.lab.checker.events import Event
from cellcascade.telemetry.escalations import BUCKET_BOUNDS_MS, MISS_CAUSES, STAGES

_EMPTY_HISTOGRAM = [0] * (len(BUCKET_BOUNDS_MS) + 1)
_GAUGE_NAMES = "gauge_weight", "round_trip", "loss", "worker_utilization"
"""Each gauge is multiplied by its weight, so that the ratio of their sums is its mean over towers and seconds."""


def count_accounts(accounts: list[Event], client_counts: Counts, start_ns: int) -> Counts:
    """Spread each account over its seconds, in proportion to the misses or the answers that the client saw in them."""
    on_time = client_counts["on_time"]
    causes = np.zeros((len(on_time), len(MISS_CAUSES)), np.int64)
    times = np.zeros((len(on_time), len(STAGES) * len(_EMPTY_HISTOGRAM)), np.int64)
    gauges = np.zeros((len(on_time), len(_GAUGE_NAMES)), np.int64)
    first = 0
    for account in accounts:
        last = min(max((account.monotonic_ns - start_ns) // 10**9, 0), len(on_time) - 1)
        misses = [account.misses.get(cause, 0) for cause in MISS_CAUSES]
        histograms = [value for stage in STAGES for value in account.times.get(stage, _EMPTY_HISTOGRAM)]
        for table, row, seen in (
            (causes, misses, client_counts["low_confidence"] - on_time),
            (times, histograms, on_time),
        ):
            weights = np.cumsum(seen[first : last + 1] + 1e-6)
            totals = np.outer(weights / weights[-1], row).round().astype(np.int64)
            table[first : last + 1] += np.diff(totals, axis=0, prepend=0)
        values = account.link_round_trip_seconds, account.link_loss_ratio, account.hub_utilization_ratio
        gauges[first : last + 1] = 0 if None in values else [round(1e6 * (value or 0)) for value in (1, *values)]
        first = last
    gauge_counts = dict(zip(_GAUGE_NAMES, gauges.T, strict=True))
    return {"miss_causes": causes.ravel(), "stage_times": times.ravel()} | gauge_counts
