"""Home towers whose demand jumps while guests hold the credit of their access link, in virtual time."""

import pytest

from cellcascade.config.links import LinkSettings
from cellcascade.link.budget.buckets import BUDGET_WINDOW_S, TrafficClass
from cellcascade.link.budget.tower_budget import ESCALATION_SHARE, Entitlement, build_tower_limits, compute_class_limits
from tests.tower.escalation.standby_fleet import check_budgets, count_misses, create_two_hubs, describe_fault

JUMP_S, END_S = 6, 13
WIDE_ROWS = {
    "feature_count": 600,
    "decisions_per_s": 100,
    "busiest_share": 0.05,
    "burst_factor": 1,
    "rows_per_request": 1,
    "outcomes_per_s": 0,
}
"""A tower's budget carries about 250 of these rows a second."""


def create_jumping_fleet(access_budget_mbps, home_rows_per_s, has_guests, faults=()):
    """Two guests saturate their credit from the start, and two home towers begin to escalate at JUMP_S."""
    phases = [
        {"duration_s": duration_s, "groups": {"hub0": {"rate_factor": 2}, "hub1": {"rate_factor": rate / 100}}}
        for duration_s, rate in ((JUMP_S, 10), (END_S - JUMP_S, home_rows_per_s))
    ]
    return create_two_hubs(
        END_S,
        (0, 0),
        (2, 2),
        [describe_fault("kill", "hub-0-*", 1, 99), *faults],
        has_guests,
        phases=phases,
        load=WIDE_ROWS,
        fleet={"links": {"hub_access_budget_mbps": access_budget_mbps}},
        network={"tower": {"rate_mbps": 10, "round_trip_ms": 18}},
    )


@pytest.mark.parametrize(
    ("access_budget_mbps", "home_rows_per_s", "is_machine_down"), [(4, 220, False), (4, 220, True), (3, 160, False)]
)
def test_home_towers_miss_nothing_when_their_demand_jumps_to_what_they_could_send_without_guests(
    access_budget_mbps, home_rows_per_s, is_machine_down
):
    faults = [describe_fault("kill", "hub-1-c", 0.5, 99)] if is_machine_down else []
    with create_jumping_fleet(access_budget_mbps, home_rows_per_s, True, faults) as fleet:
        assert count_misses(fleet, JUMP_S, END_S, "hub1") == 0
        assert fleet.measure_interval(JUMP_S - 2, JUMP_S, "hub0").on_time_count > 80
        assert max(check_budgets(fleet).values()) <= 1


@pytest.mark.parametrize(("is_machine_down", "min_answer_ratio"), [(False, 0.99), (True, 0.98)])
def test_saturated_home_towers_get_as_many_answers_as_without_guests(is_machine_down, min_answer_ratio):
    faults, answer_counts = [describe_fault("kill", "hub-1-c", 0.5, 99)] if is_machine_down else [], []
    for has_guests in (False, True):
        with create_jumping_fleet(4, 400, has_guests, faults) as fleet:
            answer_counts.append(fleet.measure_interval(JUMP_S, END_S, "hub1").on_time_count)
            assert count_misses(fleet, JUMP_S, END_S, "hub1") > 1000
            assert max(check_budgets(fleet).values()) <= 1
    assert answer_counts[1] > min_answer_ratio * answer_counts[0]


def compute_window_bytes(limits, nominal_rate):
    return sum(
        (limit.rate_share * BUDGET_WINDOW_S + limit.burst_s) * nominal_rate + limit.fixed_bytes
        for limit in limits.values()
    )


@pytest.mark.parametrize("entitled_rate", [6000, 60_000, 247_000])
@pytest.mark.parametrize("rate_share", [0.4, 0.73, 0.86, 0.9, 1.0, 1.5])
def test_shifted_shares_add_nothing_to_a_window_and_leave_control_traffic_a_rate(entitled_rate, rate_share):
    settings, rate = LinkSettings(), rate_share * entitled_rate
    limits, nominal_rate = compute_class_limits(settings, rate, Entitlement(entitled_rate, int(0.3 * entitled_rate)))
    assert compute_window_bytes(limits, nominal_rate) <= 1.001 * compute_window_bytes(
        build_tower_limits(settings), rate
    )
    assert limits[TrafficClass.ESCALATION].rate_share == pytest.approx(ESCALATION_SHARE)
    assert limits[TrafficClass.CONTROL].rate_share * nominal_rate > min(0.04 * rate, 2500)
    assert nominal_rate <= max(rate, entitled_rate) + 1
