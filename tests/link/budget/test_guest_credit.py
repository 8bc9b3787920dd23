"""How a hub's access link is divided between its home towers and its guests."""

import pytest

from cellcascade.config.links import LinkSettings
from cellcascade.errors import InputError
from cellcascade.link.budget.buckets import BYTES_PER_S_PER_MBPS
from cellcascade.link.budget.credit import CreditAllocator, allocate_rates
from cellcascade.link.budget.tower_budget import GUEST_RATE_BYTES_PER_S, plan_access_link
from cellcascade.link.datagram.frames import Demand
from tests.telemetry.support import build_fleet

IDLE, SYNCING = Demand(0, 0, False), Demand(0, 0, True)
LIGHT = Demand(15_000, 20_000, False)
NORMAL, SATURATED = Demand(20_000, 25_000, False), Demand(200_000, 200_000, False)


def create_plan(access_budget_mbps, home_count=10, guest_count=10):
    fleet = build_fleet([home_count, guest_count], links=LinkSettings(hub_access_budget_mbps=access_budget_mbps))
    return plan_access_link(fleet, fleet.hubs[0])


def allocate_credit(plan, home_demand, guest_demand):
    """Return the credit of one home tower and of one guest."""
    demands = {tower_id: guest_demand if plan.is_guest(tower_id) else home_demand for tower_id in plan.link_rates}
    rates = allocate_rates(plan, demands).total_rates
    assert sum(rates.values()) <= plan.pool_rate
    return rates["tower-0-0"], rates["tower-1-0"]


@pytest.mark.parametrize("access_budget_mbps", [5, 20, 25, 39])
def test_saturated_guests_take_nothing_from_saturated_home_towers(access_budget_mbps):
    plan = create_plan(access_budget_mbps)
    static_rate = sum(plan.guaranteed_rates.values()) + 10 * GUEST_RATE_BYTES_PER_S
    assert static_rate + plan.pool_rate < access_budget_mbps * BYTES_PER_S_PER_MBPS
    assert allocate_credit(plan, SATURATED, SATURATED)[0] == pytest.approx(allocate_credit(plan, SATURATED, IDLE)[0])


def test_escalations_of_guests_precede_the_transfers_of_home_towers_which_precede_those_of_guests():
    plan = create_plan(20)
    assert allocate_credit(plan, SYNCING, LIGHT)[1] + GUEST_RATE_BYTES_PER_S == pytest.approx(56_000, rel=1e-3)
    assert allocate_credit(plan, SYNCING, NORMAL) == pytest.approx((0, plan.guest_pool_rate / 10), abs=1)
    assert allocate_credit(plan, SYNCING, NORMAL)[1] + GUEST_RATE_BYTES_PER_S >= 62_500
    assert allocate_credit(plan, SYNCING, SYNCING)[1] == pytest.approx(0, abs=1)
    assert allocate_credit(plan, IDLE, SYNCING)[1] > 50_000


def test_guest_that_fails_over_gets_credit_at_once_although_home_towers_lease_the_surplus():
    plan = create_plan(20)
    allocator = CreditAllocator(plan, 3, 0)
    for now_s in range(10):
        for tower_id in plan.link_rates:
            allocator.grant_credit(tower_id, IDLE if plan.is_guest(tower_id) else NORMAL, now_s)
    rates = [3 * allocator.grant_credit(f"tower-1-{index}", SATURATED, 9.01) for index in range(10)]
    assert min(rates) == pytest.approx(0.95 * plan.guest_pool_rate / 10, rel=0.01)


def test_guests_share_a_full_pool_in_proportion_although_leases_of_home_towers_outlast_their_demand():
    plan = create_plan(20)
    allocator, peaks = CreditAllocator(plan, 3, 0), [8000, 16_000, 32_000, 64_000] * 2
    for step in range(40):
        for index in range(10):
            peak = 90_000 if (step + 4 * index) % 12 == 0 else 20_000
            allocator.grant_credit(f"tower-0-{index}", Demand(20_000, peak, False), step / 4)
        rates = [
            3 * allocator.grant_guest_credit(f"tower-1-{index}", Demand(peak, peak, False), step / 4)[0]
            for index, peak in enumerate(peaks)
        ]
    assert all(rate + GUEST_RATE_BYTES_PER_S > peak for rate, peak in zip(rates, peaks, strict=True))


def test_credit_that_home_towers_can_spare_outlasts_the_short_lease():
    plan = create_plan(20)
    allocator = CreditAllocator(plan, 3, 0)
    for now_s in range(10):
        for index in range(10):
            allocator.grant_credit(f"tower-0-{index}", NORMAL, now_s)
        grants = [allocator.grant_guest_credit(f"tower-1-{index}", SATURATED, now_s) for index in range(10)]
    rates, lasting_rates = (3 * sum(values) for values in zip(*grants, strict=True))
    assert 0.2 * rates < lasting_rates < 0.3 * rates


def test_access_link_that_carries_all_towers_gives_each_guest_its_link_rate():
    plan = create_plan(40)
    assert plan.pool_rate == 0
    assert CreditAllocator(plan, 3, 0).grant_credit("tower-1-0", IDLE, 0) == int(plan.link_rates["tower-1-0"])


def test_hub_without_home_towers_lends_its_access_link_to_guests():
    plan = create_plan(10, home_count=0)
    assert allocate_rates(plan, {"tower-1-0": SATURATED}).total_rates["tower-1-0"] > 200_000


def test_access_link_that_cannot_carry_the_heartbeats_of_its_guests_is_refused():
    with pytest.raises(InputError, match="too small for 2 towers and 100 guests"):
        create_plan(4, home_count=2, guest_count=100)
