"""Paths that fail without a signal, in virtual time."""

import pytest

from tests.link.virtual_link import TOWER_ID, VirtualLink


@pytest.mark.parametrize("affects_calls", [True, False])
def test_source_ports_with_a_dead_mapping_are_replaced_within_10_s(affects_calls):
    link, dead_sources = VirtualLink(), set()
    network, call_port = link.fleet.network, link.context.fleet.machines_by_id["hub-0-a"].port
    network.filter_datagram = lambda source, *_: source[0] != TOWER_ID or not dead_sources.add(source)
    link.apply_load(100, 2)
    network.filter_datagram = lambda source, target, _: (
        source not in dead_sources or (target[1] == call_port and not affects_calls)
    )
    assert link.measure_on_time_share(link.apply_load(100, 1)) == 0
    link.apply_load(100, 8)
    assert link.measure_on_time_share(link.apply_load(100, 2)) == 1


@pytest.mark.parametrize("has_download", [True, False])
@pytest.mark.parametrize("row_count", [8, 16])
def test_mtu_black_hole_is_avoided_within_10_s_and_reported_until_it_ends(has_download, row_count):
    link = VirtualLink(feature_count=43, path_mtu_bytes=1400)
    if has_download:
        link.start_download()
    link.apply_load(0 if has_download else 75, 10, rows_per_request=row_count)
    assert link.synced_bytes >= has_download
    assert link.measure_on_time_share(link.apply_load(75, 5, rows_per_request=row_count)) == 1
    assert link.context.metrics["link_mtu_bytes"] < 1400
    link.change_link(path_mtu_bytes=1500)
    link.advance_time(32)
    assert link.context.metrics["link_mtu_bytes"] == link.scheduler.mtu.size_bytes == 1500


def test_random_loss_is_not_reported_as_a_lower_mtu_or_kept_as_a_policer():
    link = VirtualLink(loss=0.1)
    link.start_download()
    link.advance_time(20)
    assert link.context.metrics["link_mtu_bytes"] == 1500
    assert link.synced_bytes / 20 > 140_000


def test_random_loss_on_a_fast_link_never_lowers_the_mtu():
    link = VirtualLink(links={"tower_budget_mbps": 20}, rate_mbps=20, loss=0.05)
    link.start_download()
    for _ in range(50):
        link.advance_time(0.1)
        assert link.scheduler.mtu.size_bytes == 1500
    assert link.synced_bytes > 3_000_000


@pytest.mark.parametrize("has_download", [True, False])
def test_policer_is_treated_as_congestion(has_download):
    link = VirtualLink(policer_mbps=0.5, round_trip_ms=25)
    if has_download:
        link.start_download()
    link.apply_load(300, 20)
    assert link.measure_on_time_share() > 0.97
    assert link.synced_bytes >= has_download * 20 * 15_000


@pytest.mark.parametrize("has_download", [True, False])
def test_calls_and_escalations_may_take_paths_of_different_length(has_download):
    link = VirtualLink(escalation_round_trip_ms=35)
    if has_download:
        link.start_download()
    link.apply_load(200, 10)
    assert link.measure_on_time_share() >= 0.999
    assert link.synced_bytes >= has_download * 10 * 80_000


@pytest.mark.parametrize(("loss", "duration_s", "expected"), [(0, 3, 0), (0.05, 30, 1 - 0.95**2)])
def test_reported_loss_is_the_measured_one(loss, duration_s, expected):
    link = VirtualLink(loss=loss)
    link.apply_load(2 if not loss else 50, duration_s)
    assert link.context.metrics["link_loss_ratio"] == pytest.approx(expected, rel=0.25)
