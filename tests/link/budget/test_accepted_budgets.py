"""Every access plan that a daemon accepts is usable, and reports fit the smallest core budget."""

import asyncio
import time

import pytest
from hypothesis import example, given, reject, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from cellcascade.config.links import LinkSettings
from cellcascade.errors import InputError
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.budget.buckets import BYTES_PER_S_PER_MBPS, TrafficClass
from cellcascade.link.budget.credit import CreditAllocator
from cellcascade.link.budget.http_budget import MIN_CHUNK_BYTES, MIN_SHARE_MBPS, HttpBudget
from cellcascade.link.budget.tower_budget import (
    CREDIT_LEASE_S,
    GUEST_RATE_BYTES_PER_S,
    Entitlement,
    compute_class_limits,
    plan_access_link,
)
from cellcascade.link.datagram.frames import GUEST_HEARTBEAT_RESPONSE, HEARTBEAT_RESPONSE, Demand
from cellcascade.link.rpc import Priority
from tests.telemetry.support import build_fleet

SATURATED = Demand(200_000, 200_000, True)
BUDGETS_MBPS = st.floats(-1.2, 5).map(lambda exponent: 10**exponent)


def create_plan(home_count, guest_count, access_mbps, tower_mbps=2.0, first_tower_mbps=None):
    links = LinkSettings(tower_budget_mbps=tower_mbps, hub_access_budget_mbps=access_mbps)
    fleet = build_fleet([home_count, guest_count], links=links)
    fleet = replace(fleet, towers=(replace(fleet.towers[0], budget_mbps=first_tower_mbps), *fleet.towers[1:]))
    return plan_access_link(fleet, fleet.hubs[0])


@settings(derandomize=True, deadline=None, max_examples=150)
@given(st.integers(1, 600), st.integers(0, 600), st.floats(0.066, 4), BUDGETS_MBPS, st.none() | BUDGETS_MBPS)
@example(5, 150, 9.8 / 155, 2.0, None)
@example(150, 150, 18 / 300, 2.0, None)
@example(1, 0, 100_000, 40_000, None)
@example(600, 600, 0.0575, 0.07, 2.0)
def test_accepted_plan_has_positive_rates_that_fit_their_fields(
    home_count, guest_count, access_mbps_per_tower, tower_mbps, first_tower_mbps
):
    access_mbps = access_mbps_per_tower * (home_count + guest_count)
    try:
        plan = create_plan(home_count, guest_count, access_mbps, tower_mbps, first_tower_mbps)
    except InputError:
        reject()
    static_rate = sum(plan.guaranteed_rates.values()) + guest_count * GUEST_RATE_BYTES_PER_S
    assert plan.pool_rate >= 0 and plan.guest_pool_rate >= 0
    assert static_rate + plan.pool_rate < access_mbps * BYTES_PER_S_PER_MBPS
    allocator, tower_ids = CreditAllocator(plan, 3, -CREDIT_LEASE_S), list(plan.link_rates)
    for tower_id in dict.fromkeys([*tower_ids[:2], tower_ids[-1]]):
        HEARTBEAT_RESPONSE.pack(0, allocator.grant_credit(tower_id, SATURATED, 0))
        # During a move, a home tower may still call as a guest.
        GUEST_HEARTBEAT_RESPONSE.pack(0, *allocator.grant_guest_credit(tower_id, SATURATED, 0))
        if not plan.is_guest(tower_id):  # With no machine up, it has only its guaranteed rate.
            entitlement = plan.entitlements.get(tower_id, Entitlement())
            limits, rate = compute_class_limits(LinkSettings(), plan.guaranteed_rates[tower_id], entitlement)
            assert rate > 0 and all(limit.rate_share >= 0 for limit in limits.values())
            assert limits[TrafficClass.CONTROL].rate_share * rate > 100


def compute_sync_share(plan):
    """Return the share of transfers at a home tower of a full access link, with idle guests and all machines up."""
    rate = (sum(plan.guaranteed_rates.values()) + plan.pool_rate) / len(plan.guaranteed_rates)
    entitlement = plan.entitlements["tower-0-0"]._replace(burst_bytes=0)
    limits, nominal_rate = compute_class_limits(LinkSettings(), rate, entitlement)
    return limits[TrafficClass.SYNC].rate_share * nominal_rate / rate


@pytest.mark.parametrize("sizes", [(1, 5, 1.2), (50, 150, 60), (5, 150, 12), (150, 150, 300), (600, 600, 100)])
def test_idle_guests_do_not_starve_transfers(sizes):
    assert compute_sync_share(create_plan(*sizes)) > 0.075


@pytest.mark.xfail(strict=True, reason="the fixed part of idle guests is paid by transfers first")
def test_transfers_keep_their_whole_share_beside_idle_guests():
    assert compute_sync_share(create_plan(150, 150, 300)) > 0.099


@pytest.mark.parametrize("is_downloading", [False, True])
def test_reports_of_a_large_hub_fit_the_smallest_core_budget(monkeypatch, is_downloading):
    loop = VirtualLoop(1)
    monkeypatch.setattr(time, "monotonic", loop.time)

    async def measure_round():
        budget = HttpBudget(LinkSettings(), MIN_SHARE_MBPS, MIN_CHUNK_BYTES)
        chunk_times_s = []

        async def download_chunks():
            while is_downloading:
                async with budget.reserve_bytes(Priority.SYNC, 1000, MIN_CHUNK_BYTES):
                    chunk_times_s.append(loop.time())

        download, start_s = asyncio.create_task(download_chunks()), loop.time()
        for _ in range(10):
            for _site_index in range(2):
                async with budget.reserve_bytes(Priority.CONTROL, 40_000, 8000):
                    pass
            await asyncio.sleep(2)
        download.cancel()
        assert (loop.time() - start_s) / 10 < 4
        assert not is_downloading or len(chunk_times_s) >= 10

    loop.run_coroutine(measure_round())
