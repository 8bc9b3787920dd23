"""A standby hub's workers and access link under the load of its guests, in virtual time."""

from collections import Counter

import numpy as np
import pytest

from tests.tower.escalation.standby_fleet import (
    SLOW_HUB_COSTS,
    check_budgets,
    count_misses,
    create_two_hubs,
    describe_fault,
    sum_metric,
)

LOST_HUB = describe_fault("kill", "hub-0-*", 1, 99)
SHORT_LINKS = {"tower": {"rate_mbps": 2, "round_trip_ms": 10}}


def keep_machines(fleet, *machine_ids):
    for machine_id in fleet.machines.keys() - set(machine_ids):
        del fleet.nodes[machine_id]
    return fleet


def get_totals(fleet, machine_id):
    return fleet.machines[machine_id].workers[0].loop.get_totals()


@pytest.mark.parametrize(
    ("costs", "home_rows_per_s", "min_guest_rows_per_s"),
    [({}, 1500, 1400), ({}, 2700, 300), ({"hub_call_us": 4000, "hub_row_us": 150}, 2000, 1800)],
)
def test_guests_get_the_time_that_home_towers_leave_in_equal_shares(costs, home_rows_per_s, min_guest_rows_per_s):
    rates = 900, home_rows_per_s / 8
    fleet = create_two_hubs(6, rates, (8, 8), [LOST_HUB], costs=SLOW_HUB_COSTS | costs, network=SHORT_LINKS)
    with keep_machines(fleet, "hub-0-a", "hub-0-b", "hub-0-c", "hub-1-a"):
        assert count_misses(fleet, towers="hub1") == 0
        counts = [fleet.measure_interval(3, 6, f"tower-0-{index}").on_time_count for index in range(8)]
        assert sum(counts) / 3 > min_guest_rows_per_s and min(counts) > 0.7 * np.mean(counts)
        assert get_totals(fleet, "hub-1-a")["guest_rows_answered_total"] >= sum(counts)


def test_overloaded_standby_keeps_the_goodput_of_its_home_towers():
    goodputs = []
    for standby_hubs in (False, True):
        fleet = create_two_hubs(5, (500, 700), (8, 8), [LOST_HUB], standby_hubs, costs=SLOW_HUB_COSTS)
        with keep_machines(fleet, "hub-1-a"):
            goodputs.append(fleet.measure_interval(1, 5, "hub1").on_time_count)
            assert fleet.measure_interval(1, 5, "hub0").on_time_count == 0
    assert goodputs[1] > 0.99 * goodputs[0]


def test_standby_answers_the_rows_that_an_overloaded_hub_sheds_and_the_tower_counts_them():
    fleet = create_two_hubs(5, (700, 100), (8, 2), costs=SLOW_HUB_COSTS, network=SHORT_LINKS)
    with keep_machines(fleet, "hub-0-a", "hub-1-a", "hub-1-b", "hub-1-c"):
        assert fleet.measure_interval(2, 5, "hub0").on_time_share > 0.995
        assert count_misses(fleet, towers="hub1") == sum_metric(fleet, "escalation_failovers_total") == 0
        assert get_totals(fleet, "hub-0-a")["escalations_answered_total"] > 5 * 3300
        assert sum_metric(fleet, "overflow_rows_total") == sum_metric(fleet, "standby_escalated_total") > 5 * 1500


def test_overflow_that_no_hub_answers_is_a_miss_of_the_home_hub():
    fleet = create_two_hubs(4, (700, 700), (8, 8), costs=SLOW_HUB_COSTS, network=SHORT_LINKS)
    with keep_machines(fleet, "hub-0-a", "hub-1-a"):
        interval = fleet.measure_interval(1, 4)
        assert interval.on_time_count > 3 * 2 * 3300
        assert Counter(interval.miss_causes).most_common(1)[0] == (
            "hub_queue",
            pytest.approx(sum(interval.miss_causes.values()), rel=0.01),
        )


def test_stall_of_the_whole_standby_costs_guests_only_its_duration():
    faults = [LOST_HUB, describe_fault("pause", "hub-1-*", 3, 0.15)]
    with create_two_hubs(6, (100, 100), (4, 4), faults) as fleet:
        assert count_misses(fleet, 2) < 0.25 * 400


@pytest.mark.parametrize("is_downloading", [False, True])
def test_guests_fail_over_within_a_second_on_an_access_link_that_home_towers_can_fill(is_downloading):
    faults = [describe_fault("kill", "hub-0-*", 4, 99)]
    with create_two_hubs(16, (100, 100), (2, 6), faults, fleet={"links": {"hub_access_budget_mbps": 12}}) as fleet:
        for tower_id in ("tower-1-0", "tower-1-1", "tower-1-2", "tower-1-3", "tower-1-4", "tower-1-5") * is_downloading:
            tower = fleet.towers[tower_id]
            tower.main_process.call_soon(tower.sync.add_transfer, "download", 10**9)
        assert count_misses(fleet, 5) == count_misses(fleet, towers="hub1") == 0
        ratios = check_budgets(fleet)
        assert max(ratios.values()) <= 1 and (ratios["access"] > 0.85 or not is_downloading)


def test_saturated_guests_keep_to_the_access_budget_and_leave_it_to_home_towers():
    goodputs = []
    for faults in ([], [LOST_HUB]):
        with create_two_hubs(13, (2000, 2000), (3, 3), faults, fleet={"links": {"hub_access_budget_mbps": 3}}) as fleet:
            goodputs.append(fleet.measure_interval(6, 13, "hub1").on_time_count)
            assert 0.6 < max(check_budgets(fleet).values()) <= 1
    assert goodputs[1] > 0.99 * goodputs[0]


@pytest.mark.parametrize(("budget_mbps", "row_us"), [(0.5, 5000), (1, 2000)])
def test_traffic_with_both_hubs_shares_the_budget_of_the_tower(budget_mbps, row_us):
    network = {"tower": {"rate_mbps": 100, "round_trip_ms": 10}}
    costs, links = SLOW_HUB_COSTS | {"hub_row_us": row_us}, {"links": {"tower_budget_mbps": budget_mbps}}
    fleet = create_two_hubs(12, (2000, 0), (1, 1), costs=costs, network=network, fleet=links)
    with keep_machines(fleet, "hub-0-a", "hub-1-a", "hub-1-b", "hub-1-c"):
        tower = fleet.towers["tower-0-0"]
        tower.main_process.call_soon(tower.sync.add_transfer, "download", 10**9)
        fleet.run_load()
        assert sum_metric(fleet, "overflow_rows_total") > 1000
        assert 0.9 < check_budgets(fleet)["tower"] <= 1
