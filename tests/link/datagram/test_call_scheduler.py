"""Transfers beside escalations, in virtual time."""

import pytest

from tests.link.virtual_link import VirtualLink


@pytest.mark.parametrize(
    ("conditions", "min_bytes_per_s"),
    [
        ({}, 208_000),
        ({"round_trip_ms": 100}, 200_000),
        ({"rate_mbps": 1}, 95_000),
        ({"rate_mbps": 0.3}, 24_000),
    ],
)
def test_download_fills_the_link_without_making_escalations_late(conditions, min_bytes_per_s):
    link = VirtualLink(**conditions)
    link.start_download()
    link.apply_load(10, 1)
    indices = link.apply_load(10, 14)
    assert link.synced_bytes / 15 > min_bytes_per_s
    assert link.measure_on_time_share(indices) == (link.conditions.round_trip_ms < 60)


def test_loss_and_jitter_do_not_slow_a_download_or_make_escalations_late():
    link = VirtualLink(round_trip_ms=30, jitter_ms=8, loss=0.03)
    link.start_download()
    link.apply_load(20, 150)
    assert link.synced_bytes / 150 > 170_000
    assert link.measure_on_time_share() >= 0.998


def test_busy_hub_is_not_mistaken_for_a_slow_link():
    link = VirtualLink()
    link.hold_requests(lambda arrival_s: 0.04 - arrival_s % 0.004)
    link.start_download()
    link.advance_time(10)
    assert link.synced_bytes / 10 > 205_000


def test_hub_that_runs_for_2_ms_in_40_is_not_mistaken_for_a_slow_link():
    link = VirtualLink()
    link.delay_machines(0.038)
    link.start_download()
    link.advance_time(20)
    assert link.synced_bytes / 20 > 205_000


def test_download_from_a_stalling_control_process_does_not_delay_escalations():
    link = VirtualLink(feature_count=64, round_trip_ms=36)
    link.start_download()
    link.apply_load(80, 2)
    link.synced_bytes = 0
    for machine in link.machines.values():
        starts_s = [link.now_s + 0.3 * index for index in range(33)]
        machine.main_process.pauses += [(start_s, start_s + 0.06) for start_s in starts_s]
    assert link.measure_on_time_share(link.apply_load(80, 10)) >= 0.99
    assert link.synced_bytes / 10 > 100_000


def test_download_from_a_stalling_control_process_does_not_delay_the_first_row_after_an_idle_period(monkeypatch):
    monkeypatch.setattr("cellcascade.link.datagram.link_scheduler.ESCALATION_IDLE_TIMEOUT_S", 0)
    link = VirtualLink(feature_count=64, round_trip_ms=26)
    link.start_download()
    link.advance_time(2)
    for machine in link.machines.values():
        starts_s = [link.now_s + 0.3 * index for index in range(200)]
        machine.main_process.pauses += [(start_s, start_s + 0.06) for start_s in starts_s]
    for _ in range(200):  # Each row meets another phase of the stalls.
        link.add_rows(1)
        link.advance_time(0.2985)
    assert link.measure_on_time_share() >= 0.99
    assert link.synced_bytes / 62 > 160_000


def test_download_regains_its_rate_after_a_fade():
    link = VirtualLink(rate_mbps=0.3, jitter_ms=4)
    link.start_download()
    link.advance_time(3)
    link.change_link(rate_mbps=2)
    link.advance_time(2)
    link.synced_bytes = 0
    link.advance_time(5)
    assert link.synced_bytes / 5 > 190_000


def test_longer_route_is_not_mistaken_for_a_fade():
    link = VirtualLink()
    link.start_download()
    link.apply_load(100, 1)
    link.change_link(round_trip_ms=35)
    link.apply_load(100, 5)
    assert link.measure_on_time_share() == 1
    assert link.synced_bytes / 6 > 150_000


def test_download_advances_while_escalations_overload_a_slow_link():
    link = VirtualLink(rate_mbps=0.5, feature_count=128)
    link.start_download()
    link.apply_load(600, 15)
    assert link.synced_bytes > 0


@pytest.mark.parametrize("rate_mbps", [0.7, 1.0])
def test_fade_during_a_download_costs_only_the_rows_behind_the_fragments_in_flight(rate_mbps):
    miss_count = 0
    for seed in range(4):
        link = VirtualLink(round_trip_ms=22, jitter_ms=1, seed=seed)
        link.start_download()
        link.apply_load(50, 1.5)
        link.change_link(rate_mbps=rate_mbps)
        for _ in range(50):
            link.add_rows(1)
            link.advance_time(0.02)
        miss_count += round(link.row_count * (1 - link.measure_on_time_share()))
        assert link.scheduler.model.rate_bytes_per_s == pytest.approx(125_000 * rate_mbps, rel=0.2)
    assert miss_count <= 4 * 3
