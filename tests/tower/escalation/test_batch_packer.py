"""The size estimate of compact rows."""

from cellcascade.lab.virtual import client
from tests.link.virtual_link import VirtualLink


def test_usual_rows_escalate_again_after_rows_outside_the_compact_grid(monkeypatch):
    link = VirtualLink(feature_count=1024, round_trip_ms=36)
    assert link.measure_on_time_share(link.apply_load(20, 4)) > 0.9
    outlying_requests = client.draw_requests(1024).copy()
    outlying_requests["features"] *= 30
    with monkeypatch.context() as patch:
        patch.setattr(client, "draw_requests", lambda _: outlying_requests)
        link.apply_load(20, 4)
    link.apply_load(20, 3)
    indices = link.apply_load(20, 4)
    link.advance_time(0.06)
    assert (client.label_reasons(link.tower.client.list_outcomes()[indices]) == 0).mean() > 0.9
