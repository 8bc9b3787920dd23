"""The tables that explain a run's misses: by tower group and interval, and by the hosts' steal time."""

from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import pairwise

from cellcascade.lab.report.fields import HostRow, IntervalRow

_STEAL_SHARE_EDGES = (0, 0.001, 0.003, 0.01, 0.03, 1)


def describe_interval(row: IntervalRow) -> dict[str, object]:
    times = [f"{stage} {time.mean_ms:.1f}/{time.p99_ms or 'max'}" for stage, time in row.stage_times.items()]
    gauges = {
        "steal": (row.steal_share, "{:.2%}"),
        "round trip": (row.round_trip_s and 1000 * row.round_trip_s, "{:.0f} ms"),
        "loss": (row.loss_ratio, "{:.2%}"),
        "worker": (row.worker_utilization, "{:.0%}"),
    }
    texts = {name: None if value is None else template.format(value) for name, (value, template) in gauges.items()}
    return {
        "towers": row.group,
        "seconds": f"{row.start_s}-{row.end_s}",
        "rows": f"{row.low_confidence_count:,}",
        "on time": format_share(row.on_time_count, row.low_confidence_count),
        "p99.9 ms": row.escalated_p999_ms,
        **({} if row.steal_share is None else texts),
        "mean/p99 ms": ", ".join(times),
        "fallbacks": format_counts(row.fallback_counts),
        "miss causes": format_counts(row.miss_causes),
    }


def describe_steal_classes(hosts: Sequence[HostRow]) -> list[dict[str, object]]:
    """Return the figures of the connected towers, for each range of their hosts' steal time."""
    rows: list[dict[str, object]] = []
    for low, high in pairwise(_STEAL_SHARE_EDGES):
        if members := [
            host for host in hosts if host.tower_count and host.usage and low <= host.usage.steal_share < high
        ]:
            row_count = sum(host.low_confidence_count for host in members)
            rows.append(
                {
                    "steal": f"{low:.1%}-{high:.1%}",
                    "hosts": len(members),
                    "rows": f"{row_count:,}",
                    "on time": format_share(sum(host.on_time_count for host in members), row_count),
                    "miss causes": format_counts(sum((Counter(host.miss_causes) for host in members), Counter())),
                }
            )
    return rows


def format_counts(counts: Mapping[str, int]) -> str:
    return ", ".join(f"{name} {count:,}" for name, count in Counter(counts).most_common() if count)


def format_share(part: int, whole: int) -> str | None:
    return f"{part / whole:.3%}" if whole else None
