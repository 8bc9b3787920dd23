"""`report.html`: one page without scripts or outside assets."""

from collections.abc import Iterable, Mapping, Sequence
from html import escape

import msgspec

from cellcascade.lab.report.fields import Report, TowerRow
from cellcascade.lab.report.svg_chart import Series, render_chart

LISTED_TOWER_COUNT = 10
LISTED_ITEM_COUNT = 4

STYLE = """
body { max-width: 1000px; margin: 24px auto; padding: 0 16px; color: #18212e; font: 14px/1.4 system-ui, sans-serif; }
table { width: 100%; border-collapse: collapse; font-variant-numeric: tabular-nums; }
th, td { padding: 3px 14px 3px 0; border-bottom: 1px solid #dce1e8; text-align: left; vertical-align: top; }
td:first-child { white-space: nowrap; }
td:nth-child(2) { min-width: 7em; }
td:last-child { overflow-wrap: anywhere; }
.passed { color: #1c7c70; }
.failed { color: #d63a3a; }
"""


def render_report(report: Report, summary: Mapping[str, str]) -> str:
    """Return the page. `summary` holds the headline figures by label."""
    verdict = "passed" if report.has_passed else "failed"
    promises = [(name, count, report.violation_examples.get(name, [])) for name, count in report.violations.items()]
    worst_towers = sorted(report.towers, key=_compute_on_time_share)[:LISTED_TOWER_COUNT]
    sections = {
        "Summary": _render_table((), [("Run", f"seed {report.seed}, {report.link_mode} links"), *summary.items()]),
        "Errors": _render_table((), [(error,) for error in report.errors]),
        "Expectations": _render_records(report.expectations),
        "Timeline": "\n".join(_render_charts(report)),
        "Promises": _render_table(("promise", "violations", "examples"), promises),
        "Generations": _render_records(report.generations),
        "Faults and operator actions": _render_records(report.faults),
        "Towers with the lowest on-time share": _render_records(worst_towers),
    }
    name = escape(report.scenario_name)
    return (
        f'<!doctype html>\n<html lang="en">\n<meta charset="utf-8">\n<title>{name}: {verdict}</title>\n'
        f'<style>{STYLE}</style>\n<h1>{name}: <span class="{verdict}">{verdict}</span></h1>\n'
    ) + "".join(f"<h2>{title}</h2>\n{content}\n" for title, content in sections.items() if content)


def _render_charts(report: Report) -> list[str]:
    timeline = report.timeline
    counts = zip(timeline.on_time_count, timeline.low_confidence_count, strict=True)
    on_time_percent = _convert_to_percent([on_time / total if total else None for on_time, total in counts])
    budget_percent = {name: _convert_to_percent(ratios) for name, ratios in timeline.link_budget_ratio.items()}
    charts: list[tuple[str, Mapping[str, Series], Sequence[float]]] = [
        ("On-time escalations, %", {"all towers": on_time_percent}, (99.0, 100)),
        ("Latency p99.9, ms", {"local": timeline.local_p999_ms, "escalated": timeline.escalated_p999_ms}, (0, 20, 60)),
        ("Budget use of the fullest link over 10 s, %", budget_percent, (0, 100)),
        ("Generation in use", {"newest": timeline.max_generation, "oldest": timeline.min_generation}, ()),
        (
            "Decisions per second",
            {"all": timeline.decision_count, "low confidence": timeline.low_confidence_count},
            (0,),
        ),
        ("Accuracy, %", {"cascade": _convert_to_percent(timeline.accuracy)}, ()),
    ]
    return [render_chart(title, series, report.faults, limits) for title, series, limits in charts]


def _convert_to_percent(shares: Series) -> Series:
    return [None if share is None else 100 * share for share in shares]


def _compute_on_time_share(tower: TowerRow) -> float:
    return tower.on_time_count / tower.low_confidence_count if tower.low_confidence_count else 1.0


def _render_records(records: Sequence[msgspec.Struct]) -> str:
    columns = [name.replace("_", " ") for name in records[0].__struct_fields__] if records else []
    return _render_table(columns, [msgspec.structs.astuple(record) for record in records])


def _render_table(columns: Sequence[str], rows: Sequence[Iterable[object]]) -> str:
    header = "".join(f"<th>{escape(column)}</th>" for column in columns)
    lines = ["".join(f"<td>{escape(_format_value(value))}</td>" for value in row) for row in rows]
    return "<table>" + "".join(f"<tr>{line}</tr>\n" for line in (header, *lines) if line) + "</table>" if rows else ""


def _format_value(value: object) -> str:
    if isinstance(value, list):
        omitted_count = len(value) - LISTED_ITEM_COUNT
        return "; ".join(value[:LISTED_ITEM_COUNT]) + (f" and {omitted_count:,} more" if omitted_count > 0 else "")
    if isinstance(value, int | float):
        return f"{round(value, 3):,}"
    return "-" if value is None else str(value)
