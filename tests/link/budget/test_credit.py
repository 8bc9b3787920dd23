import cProfile
import pstats
from random import Random

import pytest

from cellcascade.config.fleet import CoreNode, Fleet, Hub, HubMachine, Tower
from cellcascade.errors import InputError
from cellcascade.link.budget.credit import CreditAllocator, allocate_rates
from cellcascade.link.budget.tower_budget import CREDIT_LEASE_S, AccessPlan, plan_access_link
from cellcascade.link.datagram.frames import Demand
from cellcascade.link.rpc import Download

IDLE, SYNCING = Demand(0, 0, False), Demand(0, 0, True)


def create_plan(tower_count, access_budget_mbps):
    hub = Hub("hub", tuple(HubMachine(id=name, host="localhost") for name in "abc"), access_budget_mbps)
    towers = tuple(Tower(id=f"t{index}", hub="hub") for index in range(tower_count))
    cores = (CoreNode(id="core", host="localhost"),)
    return plan_access_link(Fleet(format_version=1, cores=cores, hubs=(hub,), towers=towers), hub)


def compute_total_rates(plan, demands, downloads=()):
    credit = allocate_rates(
        plan, dict(zip(plan.link_rates, demands, strict=True)), dict(zip(plan.link_rates, downloads, strict=False))
    ).total_rates
    assert sum(credit.values()) == pytest.approx(plan.pool_rate, rel=1e-4)
    return [plan.guaranteed_rates[tower_id] + rate for tower_id, rate in credit.items()]


def test_link_that_fits_all_tower_budgets_needs_no_credit():
    plan = create_plan(150, 300.0)
    assert plan.pool_rate == 0 and plan.guaranteed_rates == plan.link_rates
    assert create_plan(151, 300.0).pool_rate > 0


def test_access_budget_that_cannot_carry_control_traffic_is_refused():
    with pytest.raises(InputError, match="too small for 300 towers"):
        create_plan(300, 5.0)


def test_syncing_towers_get_equal_rates_beyond_their_escalations():
    plan = create_plan(4, 4.0)
    rates = compute_total_rates(plan, [SYNCING, SYNCING, Demand(20_000, 30_000, True), IDLE])
    assert rates[0] == rates[1] == pytest.approx(rates[2] - 20_000)
    assert rates[3] == pytest.approx(plan.guaranteed_rates["t3"], abs=1)


def test_a_canary_and_an_upload_get_their_whole_links_before_prefetches_get_credit():
    plan, prefetch = create_plan(8, 8.0), Download(10**7, is_prefetch=True)
    rates = compute_total_rates(plan, [SYNCING] * 8, [Download(1000, False), Download(0, True), *[prefetch] * 6])
    assert rates[:2] == pytest.approx([plan.link_rates["t0"]] * 2)
    assert plan.guaranteed_rates["t2"] < min(rates[2:]) == max(rates[2:]) < rates[0] / 2


def test_downloads_get_rates_with_which_they_end_together():
    downloads = [Download(size_mb * 10**6, is_prefetch=False) for size_mb in (6, 4, 4, 3)]
    rates = compute_total_rates(create_plan(4, 4.0), [SYNCING] * 4, downloads)
    assert [6 / rates[0]] * 3 == pytest.approx([4 / rates[1], 4 / rates[2], 3 / rates[3]])


def test_escalations_are_served_max_min_fairly_before_sync():
    plan = create_plan(4, 4.0)
    heavy, light = Demand(150_000, 150_000, False), Demand(30_000, 30_000, False)
    rates = compute_total_rates(plan, [heavy, heavy, light, SYNCING])
    assert rates[0] == rates[1] > rates[2] == pytest.approx(2 * 30_000 / 0.8, abs=1)
    assert rates[3] == pytest.approx(plan.guaranteed_rates["t3"], abs=1)


def test_held_credit_never_exceeds_the_share_despite_lost_responses_and_restarts():
    random, plan = Random(0), create_plan(12, 8.0)
    allocator, leases, demands, max_held_rate = CreditAllocator(plan, 3, 0.0), {}, {}, 0
    for step in range(3000):
        now_s, tower_id = step / 12, f"t{random.randrange(12)}"
        if random.random() < 0.003:
            allocator = CreditAllocator(plan, 3, now_s)
        if tower_id not in demands or random.random() < 0.1:
            demands[tower_id] = random.choice([IDLE, IDLE, SYNCING, Demand(90_000, 200_000, False)])
        rate = allocator.grant_credit(tower_id, demands[tower_id], now_s)
        if random.random() < 0.7:
            leases[tower_id] = (now_s + CREDIT_LEASE_S, rate)
        max_held_rate = max(max_held_rate, sum(rate for expiry_s, rate in leases.values() if expiry_s > now_s))
    assert 0.95 < max_held_rate / (plan.pool_rate / 3) <= 1


@pytest.mark.parametrize("seed", range(8))
def test_periodic_sync_does_not_keep_credit_from_rising_escalations(seed):
    random, tower_ids = Random(seed), [f"t{index}" for index in range(20)]
    link_rate, guaranteed_rate = 247_110, 38_844
    plan = AccessPlan(dict.fromkeys(tower_ids, link_rate), dict.fromkeys(tower_ids, guaranteed_rate), 1_165_324)
    allocator = CreditAllocator(plan, 3, 0.0)
    phases = sorted((random.random(), tower_id, 3 * random.random()) for tower_id in tower_ids)
    for second in range(40):
        for heartbeat_phase_s, tower_id, sync_phase_s in phases:
            now_s = second + heartbeat_phase_s
            rates = (190_000, 190_000) if tower_id == "t0" and second >= 20 else (7000, random.randint(9000, 14_000))
            credit = allocator.grant_credit(tower_id, Demand(*rates, (now_s + sync_phase_s) % 3 < 0.8), now_s)
            if tower_id == "t0" and second >= 25:
                assert guaranteed_rate + 3 * credit == pytest.approx(link_rate, rel=0.01)


def test_a_grant_between_allocations_makes_no_call_for_each_tower():
    allocator, demand = CreditAllocator(create_plan(300, 300), 3, 0), Demand(30_000, 40_000, False)
    for now_s in (4, 5):
        for tower_id in allocator.plan.link_rates:
            allocator.grant_credit(tower_id, demand, now_s)
    with cProfile.Profile() as profile:
        assert allocator.grant_credit("t0", demand, 5.1) > 0
    assert pstats.Stats(profile).total_calls < 100
