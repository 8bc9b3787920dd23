"""Max-min fair credit for an oversubscribed access link, granted by one hub machine from its static share."""

import math
from collections.abc import Mapping
from itertools import chain
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellcascade.link.budget.tower_budget import (
    CREDIT_LEASE_S,
    ESCALATION_SHARE,
    GUEST_CONTROL_BYTES_PER_S,
    GUEST_LEASE_S,
    GUEST_RATE_BYTES_PER_S,
    AccessPlan,
    Entitlement,
)
from cellcascade.link.datagram.frames import Demand
from cellcascade.link.rpc import Download

ESCALATION_HEADROOM = 2.0
"""A tower reports the escalations that it sent, so one that is limited by its credit doubles it with each report."""
_HEADROOM_STEPS = 1.0, 1.3, 1.6, ESCALATION_HEADROOM
_MAX_GUEST_SHARE = 0.95
"""Of the credit that home towers do not hold. The remainder is for a guest whose first rows come later."""
SYNC_RESERVE_SHARE = 0.1
"""The part of `AccessPlan.guest_pool_rate` that even transfers leave unleased."""
_SUFFICIENT_SHARE = 0.915
"""With this share of its entitlement, a home tower escalates at the full rate, because its transfers give way."""
_DEFICIT_FACTOR = 2.0
"""A lease gives way to others' escalations by this multiple of its share, because some leases cannot give way."""
ALLOCATION_INTERVAL_S = 0.25
MAX_LEASES_PER_TOWER = 32
_MIN_SYNC_WEIGHT = 0.25

Rates = NDArray[np.float64]


class Allocation(NamedTuple):
    total_rates: dict[str, float]
    escalation_rates: dict[str, float]
    """The part of `total_rates` that escalations need, for the towers whose guaranteed rate does not cover them."""


def allocate_rates(
    plan: AccessPlan, demands: Mapping[str, Demand], downloads: Mapping[str, Download] | None = None
) -> Allocation:
    """Divide the pool among `demands`: escalations first, then transfers, then prefetches, then the surplus for bursts.

    Sync rates are proportional to what remains of `downloads`, so that all end together. Guests get what the home
    towers leave of the escalations' rates, of the sync rates and of the surplus.
    """
    guaranteed = np.array([plan.guaranteed_rates.get(tower_id, GUEST_RATE_BYTES_PER_S) for tower_id in demands], float)
    limits = np.array([plan.link_rates[tower_id] for tower_id in demands])
    is_guest = np.array(list(map(plan.is_guest, demands)))
    mean, peak, is_syncing = np.fromiter(chain(*demands.values()), np.float64).reshape(-1, 3).T
    total = guaranteed.sum() + plan.pool_rate

    def raise_rates(
        lower: Rates, upper: Rates, offsets: Rates | float, reserved_rate: float, weights: Rates | float = 1.0
    ) -> Rates:
        lower = _equalize_rates(lower, np.where(is_guest, lower, upper), offsets, weights, total - reserved_rate)
        if is_guest.any():
            max_total = np.where(is_guest, guaranteed, lower).sum() + plan.guest_pool_rate
            upper = np.where(is_guest, upper, lower)
            return _equalize_rates(lower, upper, offsets, weights, min(total - reserved_rate, max_total))
        return lower

    control_rates = np.where(is_guest & (peak > 0), GUEST_CONTROL_BYTES_PER_S, 0)
    escalation_rates = np.clip(peak * ESCALATION_HEADROOM / ESCALATION_SHARE + control_rates, guaranteed, limits)
    no_entitlement = Entitlement()
    entitled_rates = np.array([plan.entitlements.get(tower_id, no_entitlement).rate for tower_id in demands])
    spare_rates = (1 - _SUFFICIENT_SHARE) * entitled_rates  # Near its limit, a tower keeps them.
    shifted_rates = np.maximum(_HEADROOM_STEPS[1] * peak / ESCALATION_SHARE, escalation_rates - spare_rates)
    rates = guaranteed  # Guests get their headroom in steps, so that a busy one has about as much as a quiet one.
    for headroom in _HEADROOM_STEPS:
        upper = np.where(is_guest, headroom * peak / ESCALATION_SHARE + control_rates, shifted_rates)
        rates = raise_rates(rates, np.clip(upper, guaranteed, escalation_rates), 0.0, 0.0)
    rates = raise_rates(rates, escalation_rates, 0.0, 0.0)
    escalation_credit = zip(demands, (rates - guaranteed).tolist(), strict=True)
    guest_rate = (rates - guaranteed)[is_guest].sum()
    sync_rates = np.where(is_syncing, limits, rates)
    weights, is_prefetch = _weigh_transfers([downloads.get(tower_id) if downloads else None for tower_id in demands])
    offsets = np.minimum(mean, rates) - np.where(is_prefetch, weights * limits.max() / _MIN_SYNC_WEIGHT, 0.0)
    reserved_rate = max(SYNC_RESERVE_SHARE * plan.guest_pool_rate - guest_rate, 0.0)
    rates = raise_rates(rates, sync_rates, offsets, reserved_rate, weights)
    reserved_rate = max(plan.guest_pool_rate - guest_rate, 0.0)
    is_idle_guest = is_guest & (peak == 0)
    rates = raise_rates(rates, np.where(is_idle_guest, rates, limits), escalation_rates - limits.max(), reserved_rate)
    total_rates = dict(zip(demands, (rates - guaranteed).tolist(), strict=True))
    return Allocation(total_rates, {tower_id: rate for tower_id, rate in escalation_credit if rate})


def _weigh_transfers(downloads: list[Download | None]) -> tuple[Rates, list[bool]]:
    """An upload, or the download of a tower of release 0.4.3, has the highest weight and is no prefetch."""
    sizes = np.array([item.remaining_bytes if item else 0 for item in downloads], float)
    weights = np.where(sizes > 0, np.maximum(sizes / max(sizes.max(), 1), _MIN_SYNC_WEIGHT), 1.0)
    return weights, [bool(item and item.remaining_bytes and item.is_prefetch) for item in downloads]


def _compute_spare_rate(plan: AccessPlan) -> float:
    """Return the rate that the escalations of home towers never need."""
    entitled_rate = sum(entitlement.rate for entitlement in plan.entitlements.values())
    return max(sum(plan.guaranteed_rates.values()) + plan.pool_rate - _SUFFICIENT_SHARE * entitled_rate, 0.0)


def _equalize_rates(lower: Rates, upper: Rates, offsets: Rates | float, weights: Rates | float, total: float) -> Rates:
    """Return clip(level * `weights` + `offsets`, `lower`, `upper`) for the highest level with a sum within `total`."""
    if upper.sum() <= total:
        return upper
    low_level, high_level = 0.0, float(((upper - offsets) / weights).max())
    for _ in range(24):
        level = (low_level + high_level) / 2
        if np.minimum(np.maximum(level * weights + offsets, lower), upper).sum() <= total:  # Twice as fast as clip.
            low_level = level
        else:
            high_level = level
    return np.clip(low_level * weights + offsets, lower, upper)


class CreditAllocator:
    """A tower may hold any unexpired lease, because responses get lost, so its largest one counts against the share."""

    def __init__(self, plan: AccessPlan, machine_count: int, now_s: float) -> None:
        self.plan = plan
        self.downloads: Mapping[str, Download] = {}
        self._machine_count = machine_count
        self._first_grant_s = now_s + CREDIT_LEASE_S  # Leases from before a restart have expired by then.
        self._demands: dict[str, tuple[float, Demand]] = {}
        self._leases: dict[str, list[tuple[float, int]]] = {}
        self._committed_rates: dict[str, int] = {}
        self._allocation = Allocation({}, {})
        self._deficit_rates = [0.0, 0.0]
        """The sums of `_get_deficit` over the home towers and over the guests."""
        self._guest_scale = self._home_scale = 1.0
        """The share of its allocation that each group can hold beside the unexpired leases of the other."""
        self._allocated_s = -math.inf

    def grant_guest_credit(self, tower_id: str, demand: Demand, now_s: float) -> tuple[int, int]:
        """Return the credit for GUEST_LEASE_S, and the part of it for CREDIT_LEASE_S, of a self-declared guest.

        That part comes from the home towers' transfers, so they need not get it back quickly. If the hub has learned of
        the tower's move first, both include the guaranteed rate of a home tower.
        """
        plan, is_failing_over = self.plan, self._is_failing_over(tower_id, demand)
        rate = lasting_rate = self.grant_credit(tower_id, demand, now_s, GUEST_LEASE_S)
        if rate and plan.pool_rate:
            guest_ids = plan.link_rates if is_failing_over else self._allocation.escalation_rates.keys() | {tower_id}
            guest_count = max(sum(map(plan.is_guest, guest_ids)), 1)
            lasting_rate = min(rate, int(_compute_spare_rate(plan) / guest_count / self._machine_count))
            self._leases[tower_id].append((now_s + CREDIT_LEASE_S, lasting_rate))
        unused_rate = plan.guaranteed_rates.get(tower_id, GUEST_RATE_BYTES_PER_S) - GUEST_RATE_BYTES_PER_S
        return rate + (share := int(unused_rate / self._machine_count)), lasting_rate + share

    def grant_credit(self, tower_id: str, demand: Demand, now_s: float, lease_s: float = CREDIT_LEASE_S) -> int:
        """Return the bytes per second that `tower_id` may add to its guaranteed rate for `lease_s`."""
        if tower_id not in self.plan.link_rates:
            return 0
        if not self.plan.pool_rate:
            return int(self.plan.link_rates[tower_id])
        if is_failing_over := self._is_failing_over(tower_id, demand):
            self._allocated_s = -math.inf  # A guest that fails over cannot wait for its next report.
        self._demands[tower_id] = (now_s + CREDIT_LEASE_S, demand)
        if now_s < self._first_grant_s:
            return 0
        if now_s >= self._allocated_s + ALLOCATION_INTERVAL_S:
            self._update_allocation(now_s)
        committed_rate = self._committed_rates.get(tower_id, 0)
        free_rate = self.plan.pool_rate / self._machine_count - sum(self._committed_rates.values())
        target_rate = self._allocation.total_rates.get(tower_id, 0.0) / self._machine_count
        escalation_rate = self._allocation.escalation_rates.get(tower_id, 0.0) / self._machine_count
        if self.plan.is_guest(tower_id):
            target_rate *= self._guest_scale
        else:
            escalation_rate = max(self._home_scale * escalation_rate, min(escalation_rate, committed_rate))
        if is_failing_over:  # The other towers of its hub are about to ask too.
            guest_rates = [self._committed_rates.get(key, 0) for key in self.plan.link_rates if self.plan.is_guest(key)]
            free_rate = min(free_rate, (free_rate + sum(guest_rates)) / len(guest_rates))
        available_rate = committed_rate + free_rate
        # Without this limit, towers that sync once per lease would renew the whole pool and starve escalations.
        if (spare_rate := free_rate - self._compute_escalation_deficit(tower_id)) < 0:
            spare_rate *= min(_DEFICIT_FACTOR * committed_rate / max(sum(self._committed_rates.values()), 1), 1)
        priority_limit = max(escalation_rate, committed_rate + spare_rate)
        if self.plan.is_guest(tower_id):  # Its target already leaves room for home towers, so it may always renew that.
            available_rate -= min(self._compute_escalation_deficit(tower_id, includes_guests=False), max(free_rate, 0))
        rate = max(0, int(min(target_rate, available_rate, priority_limit)))
        leases = self._leases.setdefault(tower_id, [])
        if len(leases) >= MAX_LEASES_PER_TOWER:
            return 0
        leases.append((now_s + lease_s, rate))
        previous_deficit = self._get_deficit(tower_id)
        self._committed_rates[tower_id] = max(committed_rate, rate)
        self._deficit_rates[self.plan.is_guest(tower_id)] -= previous_deficit - self._get_deficit(tower_id)
        return rate

    def _is_failing_over(self, tower_id: str, demand: Demand) -> bool:
        _, previous = self._demands.get(tower_id, (0.0, Demand(0, 0, False)))
        has_jumped = demand.peak_escalation_bytes_per_s > 4 * previous.peak_escalation_bytes_per_s
        return has_jumped and self.plan.is_guest(tower_id)

    def _compute_escalation_deficit(self, excluded_id: str, includes_guests: bool = True) -> float:
        """Return the rate that towers other than `excluded_id` need for escalations and do not hold yet."""
        home_rate, guest_rate = self._deficit_rates
        is_counted = includes_guests or not self.plan.is_guest(excluded_id)
        return max(home_rate + includes_guests * guest_rate - is_counted * self._get_deficit(excluded_id), 0.0)

    def _get_deficit(self, tower_id: str) -> float:
        rate = self._allocation.escalation_rates.get(tower_id, 0.0) / self._machine_count
        return max(0.0, rate - self._committed_rates.get(tower_id, 0))

    def _update_allocation(self, now_s: float) -> None:
        for leases in self._leases.values():
            leases[:] = [(expiry_s, rate) for expiry_s, rate in leases if expiry_s > now_s]
        self._leases = {tower_id: leases for tower_id, leases in self._leases.items() if leases}
        self._committed_rates = {tower_id: max(rate for _, rate in leases) for tower_id, leases in self._leases.items()}
        self._demands = {
            tower_id: (expiry_s, demand)
            for tower_id, (expiry_s, demand) in self._demands.items()
            if expiry_s > now_s and tower_id in self.plan.link_rates
        }
        demands = {tower_id: entry[1] for tower_id, entry in self._demands.items()}
        self._allocation = allocate_rates(self.plan, demands, self.downloads)
        self._allocated_s, pool_rate = now_s, self.plan.pool_rate
        deficits = {tower_id: self._get_deficit(tower_id) for tower_id in self._allocation.escalation_rates}
        self._deficit_rates = list(self._sum_groups(deficits))
        home_held, guest_held = (self._machine_count * rate for rate in self._sum_groups(self._committed_rates))
        home_target = self._sum_groups(self._allocation.escalation_rates)[0]
        guest_target = self._sum_groups(self._allocation.total_rates)[1]
        self._home_scale = min((pool_rate - guest_held) / max(home_target, 1), 1) if guest_held else 1
        self._guest_scale = min(_MAX_GUEST_SHARE * (pool_rate - home_held) / max(guest_target, 1), 1)

    def _sum_groups(self, rates: Mapping[str, float]) -> tuple[float, float]:
        """Return the sum of `rates` over the home towers, and over the guests."""
        guest_rate = sum(rate for tower_id, rate in rates.items() if self.plan.is_guest(tower_id))
        return sum(rates.values()) - guest_rate, guest_rate
