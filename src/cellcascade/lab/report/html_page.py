"""`report.html`: one page without scripts or outside assets."""

from collections.abc import Iterable, Mapping, Sequence
from html import escape

import msgspec

from cellcascade.lab.report.fields import FaultRow, Report, TowerRow
from cellcascade.lab.report.intervals import describe_interval, describe_steal_classes, format_counts, format_share
from cellcascade.lab.report.svg_chart import Series, render_chart, render_fault_chart
from cellcascade.telemetry.escalations import BUCKET_BOUNDS_MS

LISTED_TOWER_COUNT = 10
LISTED_ITEM_COUNT = 4
MAX_UNWRAPPED_LENGTH = 12
"""Longer values wrap, so that a table with many columns fits the page."""

STYLE = """
body { max-width: 1200px; margin: 24px auto; padding: 0 16px; color: #18212e; font: 14px/1.4 system-ui, sans-serif; }
table { width: 100%; border-collapse: collapse; font-variant-numeric: tabular-nums; }
th, td { padding: 3px 10px 3px 0; border-bottom: 1px solid #dce1e8; text-align: left; vertical-align: top; }
td:last-child { min-width: 4em; overflow-wrap: break-word; }
section { overflow-x: auto; }
h1, td:only-child { overflow-wrap: anywhere; }
td.short { white-space: nowrap; }
figure { margin: 0 0 14px; }
figcaption span { display: inline-block; margin-left: 10px; }
figure > svg { width: calc(100% - 94px); margin-left: 74px; font-size: 12px; }
svg { overflow: visible; }
.passed { color: #1c7c70; }
.failed { color: #d63a3a; }
"""


def render_report(report: Report, summary: Mapping[str, str]) -> str:
    """Return the page. `summary` holds the headline figures by label."""
    verdict = "passed" if report.has_passed else "failed"
    promises = [(name, count, report.violation_examples.get(name, [])) for name, count in report.violations.items()]
    worst_towers = sorted(report.towers, key=_compute_on_time_share)[:LISTED_TOWER_COUNT]
    sections = {
        "Why it failed": _render_table((), [(failure,) for failure in report.list_failures()]),
        "Overrides": _render_table((), [(f"--set {override}",) for override in report.overrides]),
        "Summary": _render_table((), [("Run", f"seed {report.seed}, {report.link_mode} links"), *summary.items()]),
        "Expectations": _render_records(report.expectations),
        "Timeline": "\n".join(_render_charts(report)),
        "Escalations by tower group and time": _render_rows(list(map(describe_interval, report.intervals))),
        "Escalations by steal time": _render_rows(describe_steal_classes(report.hosts)),
        "Time of answered escalations, % of rows": _render_histograms(report),
        "Promises": _render_table(("promise", "violations", "examples"), promises),
        "Generations": _render_records(report.generations),
        "Faults and operator actions": _render_records(report.faults),
        "Towers with the lowest on-time share": _render_rows(list(map(_describe_tower, worst_towers))),
        "Machines, with their connected towers": _render_hosts(report),
    }
    name = escape(report.scenario_name)
    return (
        f'<!doctype html>\n<html lang="en">\n<meta charset="utf-8">\n<title>{name}: {verdict}</title>\n'
        '<meta name="viewport" content="width=device-width, initial-scale=1">\n'
        f'<style>{STYLE}</style>\n<h1>{name}: <span class="{verdict}">{verdict}</span></h1>\n'
    ) + "".join(f"<h2>{title}</h2>\n<section>{content}</section>\n" for title, content in sections.items() if content)


def _render_charts(report: Report) -> list[str]:
    timeline = report.timeline
    on_time_percent = {name: _convert_to_percent(shares) for name, shares in timeline.on_time_share.items()}
    budget_percent = {name: _convert_to_percent(ratios) for name, ratios in timeline.link_budget_ratio.items()}
    latencies_ms = {"local": timeline.local_p999_ms, "escalated": timeline.escalated_p999_ms}
    misses = {"fallbacks": timeline.fallback_count, "unanswered": timeline.unavailable_count}
    decisions = {"all": timeline.decision_count, "low confidence": timeline.low_confidence_count}
    charts: list[tuple[str, Mapping[str, Series], Mapping[float, str]]] = [
        ("On-time escalations, %", on_time_percent, {99.0: "", 100: ""}),
        ("Misses per second", misses, {0: ""}),
        ("Missed escalations per second, by the towers' causes", timeline.miss_causes, {0: ""}),
        ("Steal time, %", {"the towers' hosts": _convert_to_percent(timeline.steal_share)}, {0: "", 1.0: ""}),
        ("Latency p99.9, ms", latencies_ms, {0: "", 20: "local deadline", 60: "escalated deadline"}),
        ("Budget use of the fullest link over 10 s, %", budget_percent, {0: "", 100: "budget"}),
        ("Generation in use", {"newest": timeline.max_generation, "oldest": timeline.min_generation}, {}),
        ("Decisions per second", decisions, {0: ""}),
        ("Accuracy, %", {"cascade": _convert_to_percent(timeline.accuracy)}, {}),
    ]
    faults = report.faults + [FaultRow("drift", [], item.time_s, item.time_s, "") for item in report.drift_recovery]
    events = [fault for fault in faults if fault.kind in ("drift", "publish", "rollback")]
    figures = [render_chart(title, series, limits, events) for title, series, limits in charts if series]
    if faults:
        figures.insert(1, render_fault_chart("Faults and events", faults, len(timeline.decision_count)))
    return figures


def _render_histograms(report: Report) -> str:
    rows = [
        (row.group, stage, *(round(100 * count / sum(time.row_counts), 2) for count in time.row_counts))
        for row in report.intervals
        if row.end_s - row.start_s == len(report.timeline.decision_count)
        for stage, time in row.stage_times.items()
    ]
    return _render_table(["towers", "stage", *(f"≤{bound:g} ms" for bound in BUCKET_BOUNDS_MS[:-1]), "more"], rows)


def _render_hosts(report: Report) -> str:
    rows = [
        {
            "host": index,
            "towers": host.tower_count,
            "on time, %": 100 * host.on_time_count / host.low_confidence_count if host.low_confidence_count else None,
            "deadline violations": host.deadline_violation_count,
            "peak CPU, %": round(100 * usage.peak_busy_share),
            "steal time, %": 100 * usage.steal_share,
            "miss causes": format_counts(host.miss_causes),
            "network p50/p99, ms": "/".join(f"{value:.1f}" for value in host.network_round_trip_ms or ()),
            "stalls": [f"{stall_ms:g} ms at {time_s:.1f} s" for time_s, stall_ms in usage.stalls],
        }
        for index, host in enumerate(report.hosts)
        if (usage := host.usage)
    ]
    return _render_rows(rows)


def _convert_to_percent(shares: Series) -> Series:
    return [None if share is None else 100 * share for share in shares]


def _compute_on_time_share(tower: TowerRow) -> float:
    return tower.on_time_count / tower.low_confidence_count if tower.low_confidence_count else 1.0


def _describe_tower(tower: TowerRow) -> dict[str, object]:
    return {
        "tower": tower.tower_id,
        "on-time share": format_share(tower.on_time_count, tower.low_confidence_count),
        "on time": tower.on_time_count,
        "low confidence": tower.low_confidence_count,
        "decisions": tower.decision_count,
    }


def _render_records(records: Sequence[msgspec.Struct]) -> str:
    columns = [name.replace("_", " ") for name in records[0].__struct_fields__] if records else []
    return _render_table(columns, [msgspec.structs.astuple(record) for record in records])


def _render_rows(rows: Sequence[Mapping[str, object]]) -> str:
    return _render_table(list(rows[0]) if rows else [], [row.values() for row in rows])


def _render_table(columns: Sequence[str], rows: Sequence[Iterable[object]]) -> str:
    header = "".join(f"<th>{escape(column)}</th>" for column in columns)
    lines = ["".join(_render_cell(_format_value(value)) for value in row) for row in rows]
    return "<table>" + "".join(f"<tr>{line}</tr>\n" for line in (header, *lines) if line) + "</table>" if rows else ""


def _render_cell(text: str) -> str:
    start = "<td>" if len(text) > MAX_UNWRAPPED_LENGTH else '<td class="short">'
    return f"{start}{escape(text)}</td>"


def _format_value(value: object) -> str:
    if isinstance(value, list):
        omitted_count = len(value) - LISTED_ITEM_COUNT
        return "; ".join(value[:LISTED_ITEM_COUNT]) + (f" and {omitted_count:,} more" if omitted_count > 0 else "")
    if isinstance(value, bool):
        return "yes" if value else "no"
    if isinstance(value, int | float):
        return f"{round(value, 5 if abs(value) < 1 else 3):,}"
    return "-" if value is None else str(value)
