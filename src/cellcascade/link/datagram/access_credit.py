"""A tower's demand for one hub's access link, and the rate that the hub's leases give it. It performs no I/O."""

import math
from typing import NamedTuple

from cellcascade.link.budget.buckets import BUDGET_WINDOW_S, TrafficClass
from cellcascade.link.budget.credit import ESCALATION_HEADROOM
from cellcascade.link.budget.tower_budget import (
    CREDIT_LEASE_S,
    ESCALATION_SHARE,
    GUEST_LEASE_S,
    GUEST_RATE_BYTES_PER_S,
    AccessPlan,
    BudgetPart,
    Entitlement,
    compute_class_limits,
    select_budget_part,
)
from cellcascade.link.datagram.frames import Demand
from cellcascade.link.datagram.link_scheduler import LinkScheduler

HEARTBEAT_INTERVAL_S = 1.0
RENEWAL_INTERVAL_S = 0.25
"""Replaces HEARTBEAT_INTERVAL_S for a guest's short leases, and for a home tower that needs lent credit back."""
_DEMAND_JUMP_FACTOR = 1.5
"""Over RENEWAL_INTERVAL_S, a smaller rise above the peak demand is noise."""


class Lease(NamedTuple):
    start_s: float
    """When the heartbeat was sent. The hub counts from a later instant."""
    rate: int
    lasting_rate: int
    """The part of `rate` that is valid for CREDIT_LEASE_S. A guest has the remainder for GUEST_LEASE_S."""


class AccessCredit:
    def __init__(self, scheduler: LinkScheduler, home: "AccessCredit | None" = None) -> None:
        """The credit with the standby hub gets that with the `home` hub."""
        self.leases: dict[str, Lease] = {}
        """The latest one of each machine."""
        self.link_rate = self._guaranteed_rate = self._access_rate = scheduler.budget.rate_bytes_per_s
        self._scheduler = scheduler
        self._home = home
        self._standby: AccessCredit | None = None
        self._entitlement = Entitlement()
        self._is_lending = self._has_burst = False
        self._limit_inputs: tuple[object, ...] = ()
        """The values from which the budget's limits were last computed."""
        self.budget_part = BudgetPart.WHOLE
        self.mean_demand = self.peak_demand = 0.0
        self._sampled_bytes, self._sampled_s = 0, -math.inf
        if home:
            home._standby, self.link_rate = self, home.link_rate

    def set_plan(self, plan: AccessPlan, tower_id: str) -> None:
        """`plan` is that of the home hub."""
        self._guaranteed_rate, self.link_rate = plan.guaranteed_rates[tower_id], plan.link_rates[tower_id]
        self._entitlement = plan.entitlements.get(tower_id, Entitlement())
        self._scheduler.demand_sample_s = -math.inf if self._entitlement.rate else math.inf
        if self._standby:
            self._standby.link_rate = self.link_rate

    def get_demand(self, now_s: float) -> Demand:
        """A guest that needs credit reports a positive peak, which gives it the credit for its control traffic."""
        peak_demand = max(int(self.peak_demand), 1 if self._home and self.is_needed(now_s) else 0)
        return Demand(int(self.mean_demand), peak_demand, self._scheduler.sync_call_count > 0)

    def is_needed(self, now_s: float) -> bool:
        if self._home:
            return self._scheduler.is_active(now_s) or not self._home._scheduler.is_hub_reachable(now_s)
        return self._guaranteed_rate < self.link_rate and (self._is_busy() or not self._entitlement.is_guaranteed)

    def is_lease_due(self, machine_id: str, now_s: float) -> bool:
        """A quiet home tower holds credit only for bursts. It skips every second renewal, which leaves no gap."""
        if not self.is_needed(now_s):
            return False
        lease = self.leases.get(machine_id)
        if self._home or self._is_busy() or not (lease and lease.rate):
            return True
        return lease.start_s + CREDIT_LEASE_S <= now_s + 2 * HEARTBEAT_INTERVAL_S

    def _is_busy(self) -> bool:
        return self._scheduler.sync_call_count > 0 or self._is_near_limit(self._guaranteed_rate)

    def _is_near_limit(self, rate: float) -> bool:
        return ESCALATION_HEADROOM * self.peak_demand > ESCALATION_SHARE * rate

    def adopt_home_demand(self) -> None:
        """A standby that becomes active will get about the rows that the home hub has had."""
        assert self._home
        self.peak_demand = max(self.peak_demand, self._home.peak_demand)

    def update_demand(self) -> None:
        """The caller runs this once in HEARTBEAT_INTERVAL_S."""
        demand_bytes, self._scheduler.escalation_demand_bytes = self._scheduler.escalation_demand_bytes, 0
        self._sampled_bytes -= demand_bytes
        if self._home:  # The home hub keeps the credit with which these rows can return.
            self._home._scheduler.escalation_demand_bytes += demand_bytes
            self._home._sampled_bytes += demand_bytes
        self.mean_demand += 0.1 * (demand_bytes / HEARTBEAT_INTERVAL_S - self.mean_demand)
        self.peak_demand = max(demand_bytes / HEARTBEAT_INTERVAL_S, 0.9 * self.peak_demand)

    def sample_demand(self, now_s: float) -> bool:
        """Follow a jump of a home tower's demand. Return whether it should ask for the credit that it has lent."""
        demand_bytes = self._scheduler.escalation_demand_bytes
        demand = (demand_bytes - self._sampled_bytes) / max(now_s - self._sampled_s, RENEWAL_INTERVAL_S)
        self._sampled_bytes, self._sampled_s = demand_bytes, now_s
        self._scheduler.demand_sample_s = now_s + RENEWAL_INTERVAL_S
        if demand > _DEMAND_JUMP_FACTOR * self.peak_demand:
            self.peak_demand = demand
        return self._is_lending and self._is_near_limit(self._scheduler.budget.rate_bytes_per_s)

    def update_rate(self, now_s: float) -> bool:
        """Use the leases that stay valid until the next call. Return whether it is due after RENEWAL_INTERVAL_S.

        The home hub's budget also pays for the standby's exchanges, so the standby's rate replaces a lost hub's credit.
        """
        scheduler, rate, needs_renewal = self._scheduler, self._guaranteed_rate, False
        for lease in filter(None, map(self.leases.get, scheduler.machines)):
            if lease.rate > lease.lasting_rate and lease.start_s + GUEST_LEASE_S > now_s + RENEWAL_INTERVAL_S:
                rate, needs_renewal = rate + lease.rate, True
            elif lease.start_s + CREDIT_LEASE_S > now_s + HEARTBEAT_INTERVAL_S:
                rate += lease.lasting_rate
        self._access_rate = rate
        needs_renewal |= bool(self._home) and ESCALATION_SHARE * min(rate, self.link_rate) < self.peak_demand
        standby = self._standby
        if standby and standby._access_rate > rate and standby._scheduler.machines:
            rate = rate if scheduler.is_hub_reachable(now_s) else standby._access_rate
        rate = min(self.link_rate, rate)
        entitled_rate = 0.0 if scheduler.sync_call_count or not self._home else self.link_rate
        inputs = rate, entitled_rate, self._entitlement, self.budget_part, scheduler.settings
        if inputs != self._limit_inputs or self._has_burst != self._is_lending:
            self._limit_inputs = inputs
            self._set_limits(rate, entitled_rate, now_s)
        return needs_renewal

    def _set_limits(self, rate: float, entitled_rate: float, now_s: float) -> None:
        """`entitled_rate` applies to a guest, whose escalations may use the idle share of transfers."""
        scheduler, entitlement = self._scheduler, self._entitlement
        if self._home:
            entitlement = Entitlement(entitled_rate, control_rate=min(GUEST_RATE_BYTES_PER_S, rate / 3))
        limits, nominal_rate = compute_class_limits(scheduler.settings, rate, entitlement._replace(burst_bytes=0))
        self._is_lending = round(nominal_rate) < round(self._entitlement.rate)
        # A window may have begun with the burst, so the tower pays for it until a full bucket has given it back.
        self._has_burst = self._is_lending or (
            self._has_burst and not scheduler.budget.is_full(TrafficClass.ESCALATION, now_s)
        )
        if self._has_burst:
            limits, nominal_rate = compute_class_limits(scheduler.settings, rate, entitlement)
        if self.budget_part in (BudgetPart.SHARED, BudgetPart.BORROWED, BudgetPart.DRAINING):
            # Both processes need the same shares, and either may have begun a window with the burst.
            paid_rate = rate - entitlement.burst_bytes / BUDGET_WINDOW_S
            limits, nominal_rate = compute_class_limits(scheduler.settings, paid_rate, Entitlement())
        scheduler.budget.set_limits(select_budget_part(limits, self.budget_part), nominal_rate, now_s)
