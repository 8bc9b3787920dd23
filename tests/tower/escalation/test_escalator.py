"""Which rows are sent, in which encoding, and why the others fall back."""

import numpy as np
import pytest

from cellcascade.link.budget.buckets import TrafficClass
from cellcascade.protocol.client import FallbackReason
from tests.link.virtual_link import VirtualLink


def test_every_row_gets_one_timely_answer_from_its_own_generation_on_a_faulty_link():
    link, random = VirtualLink(loss=0.3, duplication=0.3, reordering=0.3, jitter_ms=15), np.random.default_rng(1)
    for _ in range(1500):
        if random.random() < 0.2:
            link.tower.activate_generation(int(random.choice([1, 2, 2, 3])))
        link.add_rows(1, random.choice([0, 0, 0.005, 0.05]))
        link.advance_time(random.uniform(0, 0.004))
    assert {FallbackReason.NONE, FallbackReason.TIMEOUT, FallbackReason.LOCAL_DEADLINE} <= set(link.count_reasons())


def test_row_in_flight_keeps_the_generation_that_was_active_on_arrival():
    link = VirtualLink(round_trip_ms=40)
    link.add_rows(1)
    link.advance_time(0.002)
    link.tower.activate_generation(2)
    link.advance_time(0.03)
    link.add_rows(1)
    assert link.measure_on_time_share() == 1
    assert link.tower.client.list_outcomes()["generation"].tolist() == [1, 2]


@pytest.mark.parametrize(("rows_per_s", "is_reduced"), [(100, False), (800, True)])
def test_rows_lose_precision_only_when_exact_ones_would_not_fit(rows_per_s, is_reduced):
    link = VirtualLink(feature_count=96)
    link.apply_load(rows_per_s, 2)
    assert link.measure_on_time_share() == 1
    reduced_share = link.context.metrics["reduced_precision_total"] / link.row_count
    assert reduced_share > 0.5 if is_reduced else reduced_share == 0


def test_row_larger_than_the_mtu_is_fragmented_and_survives_loss():
    links = {"tower_budget_mbps": 20, "mtu_bytes": 1200, "tunnel_overhead_bytes": 100}
    link = VirtualLink(feature_count=1024, links=links, rate_mbps=20, round_trip_ms=30, loss=0.02)
    link.apply_load(20, 10)
    assert link.measure_on_time_share() == 1
    assert link.context.metrics["reduced_precision_total"] < 0.1 * link.row_count


def test_short_credit_escalates_the_least_confident_rows_and_marks_the_rest_at_once():
    link = VirtualLink()
    spent_bytes = link.scheduler.get_escalation_credit_bytes(link.now_s) - 280
    link.scheduler.budget.reserve_bytes(TrafficClass.ESCALATION, spent_bytes, 0, link.now_s)
    order = np.argsort(link.get_confidences(link.add_rows(4))).tolist()
    assert link.count_reasons(order[:2]) == {FallbackReason.NONE: 2}
    assert link.count_reasons(order[2:]) == {FallbackReason.LINK_BUDGET: 2}
    assert link.get_latencies_s(order[2:]).max() < 0.002


def test_burst_is_split_into_datagrams_and_not_retried():
    link = VirtualLink()
    link.apply_load(100, 5)
    link.add_rows(200)
    assert link.measure_on_time_share() == 1
    assert link.context.metrics["hedges_total"] == 0


@pytest.mark.parametrize(("round_trip_ms", "rate_mbps", "demand_factor"), [(10, 0.5, 8), (25, 0.5, 1.2), (35, 1, 3)])
def test_goodput_follows_a_sudden_fade_within_a_second(round_trip_ms, rate_mbps, demand_factor):
    link = VirtualLink(feature_count=128, round_trip_ms=round_trip_ms, jitter_ms=1)
    limit_rows_per_s = rate_mbps * 125_000 / (129 + 62 / 5)
    link.apply_load(demand_factor * limit_rows_per_s, 0.5)
    link.change_link(rate_mbps=rate_mbps)
    link.apply_load(demand_factor * limit_rows_per_s, 1)
    reasons = link.count_reasons(link.apply_load(demand_factor * limit_rows_per_s, 3))
    assert reasons[FallbackReason.NONE] > 0.85 * 3 * limit_rows_per_s
    assert reasons[FallbackReason.TIMEOUT] < 0.02 * reasons[FallbackReason.NONE]
    link.change_link(rate_mbps=2)
    link.apply_load(800, 1)
    assert link.measure_on_time_share(link.apply_load(800, 1)) == 1


def test_copies_fragments_and_sync_stay_within_the_budget_in_every_window():
    link = VirtualLink(feature_count=500, round_trip_ms=25, loss=0.03)
    link.start_download()
    for rows_per_s in (5, 600, 40, 600):
        link.apply_load(rows_per_s, 3)
    times_s, sizes_bytes = np.array(link.traffic).T
    totals_bytes = np.concatenate([[0], np.cumsum(sizes_bytes)])
    window_bytes = totals_bytes[np.searchsorted(times_s, times_s + 10, "right")] - totals_bytes[:-1]
    assert 0.85 < window_bytes.max() / 2.5e6 <= 1


@pytest.mark.parametrize("change", [{"round_trip_ms": 70}, {"rate_mbps": 0.1}])
def test_link_that_cannot_meet_the_deadline_falls_back_at_once_until_it_recovers(change):
    link = VirtualLink(feature_count=600, round_trip_ms=20)
    link.change_link(**change)
    link.apply_load(100, 3)
    indices = link.apply_load(100, 1)
    assert link.count_reasons(indices) == {FallbackReason.LINK_LATENCY: len(indices)}
    assert link.get_latencies_s(indices).max() < 0.006
    assert "link_latency" in link.context.conditions
    link.change_link(round_trip_ms=20, rate_mbps=2)
    link.apply_load(100, 3)
    assert link.measure_on_time_share(link.apply_load(100, 1)) == 1
    assert not link.context.conditions


def test_partitioned_tower_falls_back_at_once_and_resumes_promptly():
    link = VirtualLink()
    link.change_link(loss=1)
    link.apply_load(500, 0.4)
    partitioned = link.apply_load(500, 0.6)
    link.change_link(loss=0)
    link.apply_load(500, 0.06)
    assert link.measure_on_time_share(link.apply_load(500, 0.2)) == 1
    assert set(link.count_reasons(partitioned)) == {FallbackReason.HUB_UNREACHABLE}


def test_past_partition_does_not_cost_a_row():
    link = VirtualLink()
    link.change_link(loss=1)
    link.apply_load(500, 1)
    link.advance_time(1.5)
    link.change_link(loss=0)
    assert link.measure_on_time_share(link.add_rows(1)) == 1


def test_rows_fall_back_at_once_without_a_session():
    link = VirtualLink(loss=1)
    assert link.count_reasons(link.add_rows(1)) == {FallbackReason.HUB_UNREACHABLE: 1}
    assert link.get_latencies_s([0]) < 0.002


@pytest.mark.parametrize("rows_per_s", [100, 800])
def test_stalls_of_the_tower_are_not_mistaken_for_a_full_link(rows_per_s):
    link = VirtualLink(round_trip_ms=30, loss=0.01, rate_mbps=100)
    link.stall_periodically(0.02, 0.07)
    link.apply_load(rows_per_s, 8)
    assert link.count_reasons()[FallbackReason.LINK_BUDGET] < 0.01 * link.row_count


@pytest.mark.parametrize(("feature_count", "class_count"), [(256, 4), (32, 64), (256, 64)])
def test_rows_become_coarse_instead_of_falling_back_and_only_then(coarse_rows, feature_count, class_count):
    link = VirtualLink(feature_count, class_count=class_count, round_trip_ms=20)
    link.apply_load(100, 1)
    assert link.context.metrics["coarse_rows_total"] == 0
    indices = link.apply_load(800, 2)
    assert link.context.metrics["coarse_rows_total"] > 0.8 * len(indices)
    link.apply_load(100, 0.5)
    coarse_count = link.context.metrics["coarse_rows_total"]
    link.apply_load(100, 1)
    assert link.measure_on_time_share() == 1
    assert link.context.metrics["coarse_rows_total"] == coarse_count
