"""Charts over the seconds of a run. Horizontal positions are percentages, so text keeps its size at any page width."""

import itertools
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from html import escape

from cellcascade.lab.report.fields import FaultRow

TOP, BOTTOM = 26, 166
TIME_AXIS_HEIGHT = 24
LANE_HEIGHT = 18
CHARACTER_PERCENT = 2.4
"""The width of a character in a plot on a page of 400 px."""
SERIES_COLOURS = ("#3273dc", "#c96a00", "#1c7c70", "#7b55e0", "#d63a3a", "#6b7a00", "#c2379b", "#6b4a2f", "#555f6b")
FAULT_COLOUR = "#d63a3a"
EVENT_COLOUR = "#7b55e0"

Series = Sequence[float | None]
"""One value per second; None leaves a gap."""


@dataclass(frozen=True)
class Axes:
    duration_s: float
    minimum: float = 0
    maximum: float = 1

    def compute_x(self, time_s: float) -> float:
        return round(100 * min(max(time_s / self.duration_s, 0), 1), 2)

    def compute_y(self, value: float) -> float:
        return round(BOTTOM - (BOTTOM - TOP) * (value - self.minimum) / (self.maximum - self.minimum), 1)


def render_chart(
    title: str, series: Mapping[str, Series], limits: Mapping[float, str], events: Sequence[FaultRow] = ()
) -> str:
    """Plot `series`, with a vertical line at each event. The axis includes `limits`; one with a label gets a line."""
    values = [value for value in itertools.chain(limits, *series.values()) if value is not None] or [0]
    ticks = _compute_ticks(min(values), max(values), tick_count=4)
    axes = Axes(max([1, *map(len, series.values())]), ticks[0], ticks[-1])
    elements = [_render_grid_line(axes.compute_y(tick), f"{tick:,.10g}") for tick in ticks]
    elements += _render_events(axes, events)
    legend = ""
    for (name, points), colour in zip(series.items(), itertools.cycle(SERIES_COLOURS)):
        legend += f' <span style="color: {colour}">■ {escape(name)}</span>'
        elements.append(_render_series(axes, points, colour))
    for limit, label in (item for item in limits.items() if item[1]):
        y = axes.compute_y(limit)
        elements.append(f'<line x2="100%" y1="{y}" y2="{y}" stroke="#666" stroke-dasharray="5 4"/>')
        legend += f' <span style="color: #444">- - {escape(label)}, {limit:g}</span>'
    return _render_figure(title, legend, axes, BOTTOM, elements)


def render_fault_chart(title: str, faults: Sequence[FaultRow], duration_s: float) -> str:
    """Plot each fault as a bar with a tooltip, in one lane for each kind."""
    axes, kinds = Axes(duration_s), sorted({fault.kind for fault in faults})
    elements = [_render_grid_line((index + 0.5) * LANE_HEIGHT, kind) for index, kind in enumerate(kinds)]
    for fault in faults:
        x, y = axes.compute_x(fault.start_s), kinds.index(fault.kind) * LANE_HEIGHT + 3
        tooltip = escape(f"{fault.kind} {', '.join(fault.node_ids[:4])} {fault.detail}")
        elements.append(
            f'<rect x="{x}%" y="{y}" width="{max(axes.compute_x(fault.end_s) - x, 0.6):g}%" height="{LANE_HEIGHT - 6}" '
            f'fill="{FAULT_COLOUR if fault.node_ids else EVENT_COLOUR}" opacity="0.55"><title>{tooltip}</title></rect>'
        )
    return _render_figure(title, "", axes, len(kinds) * LANE_HEIGHT, elements)


def _compute_ticks(minimum: float, maximum: float, tick_count: int) -> list[float]:
    """Return at least two round values that enclose the range. Integer bounds get integer ticks."""
    least_step = (maximum - minimum) / tick_count or 1
    if isinstance(minimum, int) and isinstance(maximum, int):
        least_step = max(least_step, 1)
    magnitude = 10.0 ** math.floor(math.log10(least_step))
    step = next(
        factor * magnitude for factor in (1, 2, 2.5 if magnitude > 1 else 5, 5, 10) if factor * magnitude >= least_step
    )
    first_index = math.floor(minimum / step + 1e-9)
    return [index * step for index in range(first_index, max(math.ceil(maximum / step - 1e-9), first_index + 1) + 1)]


def _render_figure(title: str, legend: str, axes: Axes, bottom: int, elements: Iterable[str]) -> str:
    time_labels = (
        f'<text x="{axes.compute_x(time_s)}%" y="{bottom + 17}" text-anchor="middle">{time_s:g} s</text>'
        for time_s in _compute_ticks(0, axes.duration_s, tick_count=5)
        if time_s <= axes.duration_s
    )
    return (
        f"<figure><figcaption><b>{escape(title)}</b>{legend}</figcaption>"
        f'<svg height="{bottom + TIME_AXIS_HEIGHT}" role="img" aria-label="{escape(title)}">'
        f"{''.join(elements)}{''.join(time_labels)}</svg></figure>"
    )


def _render_grid_line(y: float, label: str) -> str:
    return (
        f'<line x2="100%" y1="{y}" y2="{y}" stroke="#ddd"/>'
        f'<text x="-6" y="{y}" dy="4" text-anchor="end">{escape(label)}</text>'
    )


def _render_events(axes: Axes, events: Sequence[FaultRow]) -> Iterator[str]:
    """A label that would overlap the previous one on a narrow page is omitted."""
    label_end_x = -math.inf
    for event in sorted(events, key=lambda event: event.start_s):
        x, half_width = axes.compute_x(event.start_s), CHARACTER_PERCENT * len(event.kind) / 2
        yield f'<line x1="{x}%" x2="{x}%" y1="{TOP}" y2="{BOTTOM}" stroke="{EVENT_COLOUR}" opacity="0.5"/>'
        if x - half_width >= label_end_x:
            y = TOP - 12  # Above the label of the highest tick.
            yield f'<text x="{x}%" y="{y}" text-anchor="middle" fill="{EVENT_COLOUR}">{escape(event.kind)}</text>'
            label_end_x = x + half_width


def _render_series(axes: Axes, values: Series, colour: str) -> str:
    commands, previous = [], None
    for second, value in enumerate(values):
        if value is not None:
            point = f"{axes.compute_x(second + 0.5)} {axes.compute_y(value)}"
            commands.append(f"M{point}h0" if previous is None else f"L{point}")  # h0 draws an isolated point.
        previous = value
    return (
        f'<svg height="{BOTTOM}" viewBox="0 0 100 {BOTTOM}" preserveAspectRatio="none">'
        f'<path d="{"".join(commands)}" fill="none" stroke="{colour}" stroke-width="1.6" stroke-linecap="round" '
        'vector-effect="non-scaling-stroke"/></svg>'
    )
