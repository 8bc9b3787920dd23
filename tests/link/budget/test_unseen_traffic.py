"""Bytes on a tower's link that its scheduler does not count, in virtual time."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellcascade.lab.virtual.fleet import create_fleet
from cellcascade.link.datagram.envelope import IP_UDP_HEADER_BYTES
from cellcascade.protocol.client import FallbackReason
from tests.link.budget.test_budget import compute_max_window_ratio
from tests.link.virtual_link import FAST_TOWER_COSTS, VirtualLink

IP_HEADER_BYTES = 20


def measure_budget_share(link, path_mtu_bytes=1500, tunnel_bytes=0):
    """Return the fullest window's share of the budget, on a path that fragments packets and wraps each fragment."""
    link.start_download()
    link.advance_time(12)
    link.apply_load(2000, 1)  # The escalations' burst ends a full window.
    times_s, sizes_bytes = np.array(link.traffic).T
    counts = np.ceil((sizes_bytes - IP_HEADER_BYTES) / (path_mtu_bytes - tunnel_bytes - IP_HEADER_BYTES))
    return compute_max_window_ratio(times_s, sizes_bytes + (counts - 1) * IP_HEADER_BYTES + counts * tunnel_bytes)


def test_fragments_of_a_router_fit_the_headroom_of_the_budget():
    assert 0.9 < measure_budget_share(VirtualLink(feature_count=128, rate_mbps=20), path_mtu_bytes=1100) <= 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither end of a link can see the headers of a tunnel")
def test_undeclared_tunnel_stays_within_the_budget():
    assert measure_budget_share(VirtualLink(feature_count=128, rate_mbps=20), tunnel_bytes=60) <= 1


def test_tower_that_ignores_its_budget_exceeds_it_only_on_its_own_link():
    def record_datagram(source, destination, datagram):
        tower_id = source[0] if source[0] in traffic else destination[0]
        traffic[tower_id].append((fleet.now_s, len(datagram) + IP_UDP_HEADER_BYTES))
        return True

    traffic = {"tower-0-0": [], "tower-0-1": []}
    fleet = create_fleet(
        phases=[{"duration_s": 5}],
        topology={"towers_per_hub": [2]},
        quotas={"tower_cores": 1},
        load={"decisions_per_s": 0, "outcomes_per_s": 0, "feature_count": 500},
        network={"tower": {"rate_mbps": 20, "round_trip_ms": 10}},
        costs=FAST_TOWER_COSTS,
    )
    fleet.network.filter_datagram = record_datagram
    with fleet:
        context = fleet.towers["tower-0-0"].context
        context.set_fleet(replace(context.fleet, links=replace(context.fleet.links, tower_budget_mbps=20)))
        for _ in range(250):
            fleet.send_rows("tower-0-0", 20)
            request_ids = fleet.send_rows("tower-0-1", 1)
            fleet.advance_time(0.02)
        reasons = fleet.count_reasons("tower-0-1", range(request_ids.stop))

    ratios = [compute_max_window_ratio(*np.array(datagrams).T) for datagrams in traffic.values()]
    assert ratios[0] > 1 >= ratios[1]
    assert reasons == {FallbackReason.NONE: 250}
