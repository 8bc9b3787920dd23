import re
from xml.etree import ElementTree

import pytest

from cellcascade.lab.report.fields import FaultRow
from cellcascade.lab.report.svg_chart import BOTTOM, TOP, render_chart, render_fault_chart


def read_points(chart):
    path = chart.find(".//path").get("d")
    return [(command, float(x), float(y)) for command, x, y in re.findall(r"([ML])([\d.]+) ([\d.]+)", path)]


def test_chart_leaves_gaps_and_labels_limits_and_events():
    event = FaultRow("publish", [], start_s=3.5, end_s=4, detail="")
    chart = ElementTree.fromstring(render_chart('"Title"', {"a<b": [0, 100, None, 50]}, {50: "deadline"}, [event]))
    points = read_points(chart)
    assert [(command, y) for command, _, y in points] == [("M", BOTTOM), ("L", TOP), ("M", (TOP + BOTTOM) / 2)]
    assert float(chart.find(".//line[@stroke-dasharray]").get("y1")) == points[2][2]
    assert "deadline, 50" in "".join(chart.find("figcaption").itertext())
    assert chart.find(".//text[.='publish']").get("x") == f"{points[2][1]}%"


def test_each_kind_of_fault_has_a_lane():
    faults = [FaultRow("kill", ["hub-a"], 3.5, 99, "<script>&"), FaultRow("pause", ["hub-b"], 3.5, 4, "")]
    kill, pause = ElementTree.fromstring(render_fault_chart("Faults", faults, duration_s=4)).iter("rect")
    assert (kill.get("x"), kill.get("width"), kill.findtext("title")) == ("87.5%", "12.5%", "kill hub-a <script>&")
    assert int(pause.get("y")) > int(kill.get("y")) + int(kill.get("height"))


@pytest.mark.parametrize("values", [[], [None], [7], [0, 0], [99.95, 100.0], [1, 3_600_000]])
def test_every_value_is_inside_the_plot_area(values):
    points = read_points(ElementTree.fromstring(render_chart("Title", {"series": values}, limits={})))
    assert len(points) == len(values) - values.count(None)
    assert all(0 <= x <= 100 and TOP <= y <= BOTTOM for _, x, y in points)
