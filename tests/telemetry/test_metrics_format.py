import math
from unittest import mock

from prometheus_client import Metric, generate_latest

from cellcascade.telemetry.metrics import Sample, format_samples


def test_text_equals_that_of_the_prometheus_client():
    values, labels = [0, 0.25, 12345678, math.nan, -math.inf] * 150, {"reason": 'a\\b"c\nd\u00e9{}', "hub": ""}
    counter, gauge = Metric("x_link_bytes", "Link bytes total.", "counter"), Metric("x_towers", "Towers.", "gauge")
    gauge.add_sample("x_towers", {}, 3)
    for value in values:
        counter.add_sample("x_link_bytes_total", labels | {"direction": "up"}, value)

    samples = [Sample("towers", 3), *(Sample("link_bytes_total:up", value, labels) for value in values)]

    assert b"".join(format_samples("x_", samples)) == generate_latest(mock.Mock(collect=lambda: [counter, gauge]))
