"""Line charts over the seconds of a run, as standalone SVG."""

import itertools
import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from html import escape

from cellcascade.lab.report.fields import FaultRow

WIDTH, HEIGHT = 1000, 210
LEFT, RIGHT, TOP, BOTTOM = 70, 980, 46, 186
CHARACTER_WIDTH = 7
SERIES_COLOURS = ("#3273dc", "#e07b00", "#2a9d8f", "#7b55e0")
FAULT_COLOUR = "#d63a3a"

Series = Sequence[float | None]
"""One value per second; None leaves a gap."""


@dataclass(frozen=True)
class Axes:
    duration_s: float
    minimum: float
    maximum: float

    def compute_x(self, time_s: float) -> float:
        return round(LEFT + (RIGHT - LEFT) * min(max(time_s / self.duration_s, 0), 1), 1)

    def compute_y(self, value: float) -> float:
        return round(BOTTOM - (BOTTOM - TOP) * (value - self.minimum) / (self.maximum - self.minimum), 1)


def render_chart(
    title: str, series: Mapping[str, Series], faults: Sequence[FaultRow] = (), limits: Sequence[float] = (0,)
) -> str:
    """Plot `series` over a band for each fault. The vertical axis includes `limits`, drawn as dashed lines."""
    values = [value for value in itertools.chain(limits, *series.values()) if value is not None] or [0]
    ticks = _compute_ticks(min(values), max(values), tick_count=4)
    axes = Axes(max([1, *map(len, series.values())]), ticks[0], ticks[-1])
    elements = [
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="#fff"/>',
        f'<text x="{LEFT}" y="20" font-size="14" font-weight="bold">{escape(title)}</text>',
        *_render_faults(axes, faults),
        *_render_grid(axes, ticks),
        *(
            f'<path d="M{LEFT} {axes.compute_y(limit)}H{RIGHT}" stroke="#666" stroke-dasharray="5 4"/>'
            for limit in limits
            if limit
        ),
        *_render_series(axes, series),
    ]
    return (
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" role="img" '
        f'aria-label="{escape(title)}" font-family="sans-serif" font-size="12">{"".join(elements)}</svg>'
    )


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


def _render_grid(axes: Axes, ticks: list[float]) -> Iterator[str]:
    for tick in ticks:
        y = axes.compute_y(tick)
        yield f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#ddd"/>'
        yield f'<text x="{LEFT - 6}" y="{y}" dy="4" text-anchor="end">{tick:,.10g}</text>'
    for time_s in _compute_ticks(0, axes.duration_s, tick_count=12):
        if time_s <= axes.duration_s:
            yield f'<text x="{axes.compute_x(time_s)}" y="{BOTTOM + 17}" text-anchor="middle">{time_s:g} s</text>'


def _render_faults(axes: Axes, faults: Sequence[FaultRow]) -> Iterator[str]:
    """A label that would overlap the previous one is omitted; each band has a tooltip."""
    label_end_x = 0.0
    for fault in sorted(faults, key=lambda fault: fault.start_s):
        x = axes.compute_x(fault.start_s)
        tooltip = escape(f"{fault.kind} {', '.join(fault.node_ids[:4])} {fault.detail}")
        yield (
            f'<rect x="{x}" y="{TOP}" width="{max(axes.compute_x(fault.end_s) - x, 2):.1f}" height="{BOTTOM - TOP}" '
            f'fill="{FAULT_COLOUR}" opacity="0.1"><title>{tooltip}</title></rect>'
        )
        if x >= label_end_x:
            yield f'<text x="{x}" y="{TOP - 5}" fill="{FAULT_COLOUR}" font-size="11">{escape(fault.kind)}</text>'
            label_end_x = x + CHARACTER_WIDTH * (len(fault.kind) + 1)


def _render_series(axes: Axes, series: Mapping[str, Series]) -> Iterator[str]:
    legend = ""
    for (name, values), colour in zip(series.items(), itertools.cycle(SERIES_COLOURS)):
        legend += f'<tspan dx="14" fill="{colour}">■ {escape(name)}</tspan>'
        commands, previous = [], None
        for second, value in enumerate(values):
            if value is not None:
                point = f"{axes.compute_x(second + 0.5)} {axes.compute_y(value)}"
                commands.append(f"M{point}h0" if previous is None else f"L{point}")  # h0 draws an isolated point.
            previous = value
        yield f'<path d="{"".join(commands)}" fill="none" stroke="{colour}" stroke-width="1.6" stroke-linecap="round"/>'
    yield f'<text x="{RIGHT}" y="20" text-anchor="end">{legend}</text>'
