import re
from xml.etree import ElementTree

import pytest

from cellcascade.lab.report.fields import FaultRow
from cellcascade.lab.report.svg_chart import BOTTOM, LEFT, RIGHT, TOP, render_chart


def read_points(chart):
    path = chart.find("{*}path[@fill='none']").get("d")
    return [(command, float(x), float(y)) for command, x, y in re.findall(r"([ML])([\d.]+) ([\d.]+)", path)]


def test_chart_aligns_values_with_faults_and_leaves_gaps():
    fault = FaultRow("kill", ["hub-a"], start_s=3.5, end_s=99, detail="<script>&")
    chart = ElementTree.fromstring(render_chart('"Title"', {"a<b": [0, 100, None, 50]}, [fault]))
    points = read_points(chart)
    assert [(command, y) for command, _, y in points] == [("M", BOTTOM), ("L", TOP), ("M", (TOP + BOTTOM) / 2)]
    band = chart.find("{*}rect[{*}title]")
    assert (float(band.get("x")), float(band.get("x")) + float(band.get("width"))) == (points[2][1], RIGHT)
    assert band.findtext("{*}title") == "kill hub-a <script>&"


@pytest.mark.parametrize("values", [[], [None], [7], [0, 0], [99.95, 100.0], [1, 3_600_000]])
def test_every_value_is_inside_the_plot_area(values):
    points = read_points(ElementTree.fromstring(render_chart("Title", {"series": values}, limits=())))
    assert len(points) == len(values) - values.count(None)
    assert all(LEFT <= x <= RIGHT and TOP <= y <= BOTTOM for _, x, y in points)
