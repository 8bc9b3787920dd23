"""A tower reserves the bytes of a response before it sends the request, so the hub must not exceed them."""

import pytest

from cellcascade.protocol.escalation import MAX_RATE_LIMIT
from tests.link.virtual_link import VirtualLink


@pytest.mark.parametrize("mtu_bytes", [1200, 1500])
@pytest.mark.parametrize("feature_count", [1, 32, 1024])
def test_each_response_fits_the_mtu_and_its_reserved_bytes(feature_count, mtu_bytes):
    links = {"tower_budget_mbps": 20, "mtu_bytes": mtu_bytes, "tunnel_overhead_bytes": 100}
    link = VirtualLink(feature_count, links=links, rate_mbps=20, round_trip_ms=30, loss=0.05)
    send_request, sizes_bytes = link.scheduler.send_request, []

    def send_measured_request(machine, channel, traffic_class, payload, reserved_bytes, on_response, *times_s):
        def handle_response(response, *arguments):
            sizes_bytes.append((len(response), reserved_bytes))
            on_response(response, *arguments)

        return send_request(machine, channel, traffic_class, payload, reserved_bytes, handle_response, *times_s)

    link.scheduler.send_request = send_measured_request
    link.fix_advice("a", rate_limit=MAX_RATE_LIMIT, accepts_backups=False)
    link.start_download()
    link.apply_load(200, 1)
    link.apply_load(1000, 1, rows_per_request=100)
    assert link.measure_on_time_share() > 0
    assert [sizes for sizes in sizes_bytes if sizes[0] > sizes[1]] == []
    assert 0.9 < max(sizes_bytes)[0] / (mtu_bytes - link.scheduler.datagram_overhead_bytes) <= 1
