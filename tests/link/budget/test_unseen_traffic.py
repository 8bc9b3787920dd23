"""Bytes on a tower's link that its scheduler does not count, in virtual time."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.link.budget.test_budget import compute_max_window_ratio
from tests.link.virtual_link import VirtualLink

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a request has crossed the link before a hub can drop it")
def test_tower_that_ignores_its_budget_is_held_to_it():
    link = VirtualLink(feature_count=500, rate_mbps=20)
    fleet = link.context.fleet
    link.context.set_fleet(replace(fleet, links=replace(fleet.links, tower_budget_mbps=20)))  # Only on the tower.
    link.apply_load(1000, 5)
    assert compute_max_window_ratio(*np.array(link.traffic).T) <= 1
