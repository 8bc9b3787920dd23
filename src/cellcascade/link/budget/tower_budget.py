"""How the budgets of a tower's link and of its hub's access link are divided."""

import functools
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import NamedTuple

from cellcascade.config.fleet import Fleet, Hub
from cellcascade.config.links import LinkSettings
from cellcascade.errors import InputError
from cellcascade.link.budget.buckets import (
    BUDGET_WINDOW_S,
    ClassLimit,
    ClassLimits,
    TrafficClass,
    compute_link_rate,
)

ESCALATION_SHARE = 0.8
CONTROL_SHARE = 0.05
GUARANTEED_ACCESS_SHARE = 0.4
"""The part of an oversubscribed access link that is divided equally, and that towers use without credit."""
GUEST_ACCESS_SHARE = 0.25
"""The part of the home towers' entitlements that a hub lends. With more, a lost machine would cost escalations."""
MAX_ENTITLEMENT_RATIO = 1.03
"""Of the entitlements to what idle guests leave. Transfers pay for the excess, and so keep 7.6% of a full link."""
LENDING_BURST_S = 1.4
"""A home tower's further burst, as time at the rate that it lends. It lasts until the guests' leases have ended."""
GUEST_RATE_BYTES_PER_S = 3000
"""What a tower may exchange with its standby hub without credit: heartbeats, probes, polls and reports."""
GUEST_CONTROL_BYTES_PER_S = 6000
"""What an active guest gets besides the credit for its rows. Its standby then carries all of its control traffic."""
MIN_TOWER_RATE_BYTES_PER_S = 5000
MAX_TOWER_RATE_BYTES_PER_S = 1e9
"""A larger budget is used only up to this rate, so that every credit fits the 32 bits of a heartbeat's response."""
MAX_BURST_COST_SHARE = 0.25
"""The part of its guaranteed rate that a home tower pays at most for its lending burst."""
CREDIT_LEASE_S, GUEST_LEASE_S = 3.5, 1.1
IPV6_TCP_HEADER_BYTES = 72


def compute_control_bytes_per_machine(settings: LinkSettings) -> int:
    """Return the limit on outstanding control bytes, which keeps two dead machines from blocking the third."""
    return 2 * (settings.mtu_bytes + settings.tunnel_overhead_bytes + 150)


def compute_handshake_bytes(settings: LinkSettings) -> int:
    """Return an upper bound on the wire bytes of one key exchange in each direction."""
    return 1678 + 9 * (IPV6_TCP_HEADER_BYTES + settings.tunnel_overhead_bytes)


def build_tower_limits(settings: LinkSettings) -> ClassLimits:
    return {
        TrafficClass.ESCALATION: ClassLimit(ESCALATION_SHARE, 0.25, 2 * settings.mtu_bytes),
        TrafficClass.CONTROL: ClassLimit(CONTROL_SHARE, 0.0, 3 * compute_control_bytes_per_machine(settings)),
        TrafficClass.HANDSHAKE: ClassLimit(0.01, 0.0, 3 * 2 * compute_handshake_bytes(settings)),
        TrafficClass.SYNC: ClassLimit(0.10, 0.12, 2 * settings.mtu_bytes),
    }


class BudgetPart(Enum):
    """The part of a tower's budget that one process uses (journal/handover.md).

    The rates and the capacities of SHARED and BORROWED add up to those of WHOLE.
    """

    WHOLE = auto()
    SHARED = auto()
    """The serving process has lent its transfers and key exchanges to a successor."""
    BORROWED = auto()
    """The successor opens its sessions and probes the workers."""
    DRAINING = auto()
    """The successor has taken over. Nothing is refilled, and the last rows use what is left."""
    RESTARTED = auto()
    """A lower sync rate leaves room for a DRAINING process, and for the late responses to one that has ended."""


def select_budget_part(limits: ClassLimits, part: BudgetPart) -> ClassLimits:
    if part is BudgetPart.WHOLE:
        return limits
    (escalation, control, handshake, sync), empty = limits.values(), ClassLimit(0.0, 0.0, 0)
    lent_share, lent_bytes = handshake.rate_share + sync.rate_share, sync.fixed_bytes // 2
    parts = {
        BudgetPart.SHARED: (escalation, control, empty, empty),
        BudgetPart.BORROWED: (
            ClassLimit(0.35 * lent_share, sync.burst_s, lent_bytes),
            ClassLimit(0.2 * lent_share, 0.0, lent_bytes),
            handshake._replace(rate_share=0.45 * lent_share),
            empty,
        ),
        BudgetPart.DRAINING: (sync._replace(rate_share=0.0), empty, empty, empty),
        BudgetPart.RESTARTED: (escalation, control, handshake, sync._replace(rate_share=sync.rate_share / 2)),
    }
    return dict(zip(limits, parts[part], strict=True))


class Entitlement(NamedTuple):
    """The rate that a home tower would have without guests, in bytes per second, and its burst for lending it."""

    rate: float = 0.0
    burst_bytes: int = 0
    is_guaranteed: bool = False
    """Whether the tower has all but the lent part without credit. It then needs none while it is quiet."""
    control_rate: float = 0.0
    """Control traffic takes this much from escalations, if its share is less."""


@functools.lru_cache(maxsize=64)
def compute_class_limits(settings: LinkSettings, rate: float, entitlement: Entitlement) -> tuple[ClassLimits, float]:
    """Return the limits and the nominal rate of a LinkBudget that carries `rate` in total.

    Below `entitlement.rate`, transfers and then control traffic give up their shares, so that escalations keep theirs.
    The burst of `entitlement` is paid from `rate`.
    """
    rate -= entitlement.burst_bytes / BUDGET_WINDOW_S
    limits = dict(build_tower_limits(settings))
    escalation, control, handshake, sync = [limit.rate_share * rate for limit in limits.values()]
    min_control_rate = max(MIN_TOWER_RATE_BYTES_PER_S - handshake, MIN_TOWER_RATE_BYTES_PER_S / 2)
    spare_rate = sync + max(control - min_control_rate, 0.0)
    shifted_rate = min(max(ESCALATION_SHARE * entitlement.rate - escalation, 0.0), spare_rate)
    control -= max(shifted_rate - sync, 0.0)
    escalation += shifted_rate - max(entitlement.control_rate - control, 0.0)
    rates = escalation, max(control, entitlement.control_rate), handshake, max(sync - shifted_rate, 0.0)
    nominal_rate = escalation / ESCALATION_SHARE
    for (traffic_class, limit), class_rate in zip(limits.items(), rates, strict=True):
        burst_bytes = entitlement.burst_bytes if traffic_class is TrafficClass.ESCALATION else 0
        limits[traffic_class] = ClassLimit(
            class_rate / nominal_rate, limit.burst_s * rate / nominal_rate, limit.fixed_bytes + burst_bytes
        )
    return limits, nominal_rate


@dataclass(frozen=True)
class AccessPlan:
    """The rates of one hub's towers in bytes per second. The hub and its home towers compute the same plan."""

    link_rates: dict[str, float]
    """What the own link of each home tower and guest allows."""
    guaranteed_rates: dict[str, float]
    """What each home tower may use without credit. A guest may use GUEST_RATE_BYTES_PER_S, and no tower has less."""
    pool_rate: float
    """What the hub's machines grant as credit, in equal static shares. Zero unless the link is oversubscribed."""
    guest_pool_rate: float = 0.0
    """The part of the pool that guests may hold together. It is not leased as surplus, so a failover finds it free."""
    entitlements: dict[str, Entitlement] = field(default_factory=dict)
    """Of the home towers, if guests share the pool with them."""

    def is_guest(self, tower_id: str) -> bool:
        return tower_id not in self.guaranteed_rates


def plan_access_link(fleet: Fleet, hub: Hub) -> AccessPlan:
    """Raise InputError if a budget is too small to carry a tower's control traffic."""
    limits = build_tower_limits(fleet.links)

    def compute_tower_rate(tower_id: str) -> float:
        return min(compute_link_rate(fleet.get_tower_budget_mbps(tower_id), limits), MAX_TOWER_RATE_BYTES_PER_S)

    home_rates, guest_rates = (
        {tower.id: compute_tower_rate(tower.id) for tower in towers}
        for towers in (fleet.towers_by_hub_id[hub.id], fleet.guests_by_hub_id[hub.id])
    )
    link_rates = home_rates | guest_rates
    for tower_id, rate in link_rates.items():
        if rate < MIN_TOWER_RATE_BYTES_PER_S:
            raise InputError(f"the link budget of tower {tower_id!r} is too small for its control traffic")
    access_mbps = fleet.get_access_budget_mbps(hub.id)
    access_rate = compute_link_rate(access_mbps, limits, len(link_rates))
    if round(sum(link_rates.values())) <= round(access_rate):
        return AccessPlan(link_rates, home_rates, 0.0)
    access_rate -= len(guest_rates) * GUEST_RATE_BYTES_PER_S
    equal_rate = access_rate / max(len(home_rates), 1)
    if equal_rate < MIN_TOWER_RATE_BYTES_PER_S:
        message = f"the {access_mbps} Mbps access budget of {hub.id!r} is too small for {len(home_rates)} towers"
        guests = f" and {len(guest_rates)} guests; raise it, or change the guests' standby_hub"
        raise InputError(message + guests if guest_rates else message)
    exclusive_rate = compute_link_rate(access_mbps, limits, len(home_rates))
    is_oversubscribed = round(sum(home_rates.values())) > round(exclusive_rate)
    max_rate = exclusive_rate / len(home_rates) if is_oversubscribed else exclusive_rate
    exclusive_rates = {tower_id: min(rate, max_rate) for tower_id, rate in home_rates.items()}
    entitled_rates = _scale_rates(exclusive_rates, MAX_ENTITLEMENT_RATIO * access_rate)
    guaranteed = _scale_rates(entitled_rates, (1 - GUEST_ACCESS_SHARE) * access_rate)
    lent_rates = {tower_id: rate - guaranteed[tower_id] for tower_id, rate in entitled_rates.items()}
    guest_pool_rate = min(access_rate - sum(guaranteed.values()), sum(guest_rates.values()))
    if is_oversubscribed:
        max_rate = max(GUARANTEED_ACCESS_SHARE * equal_rate, GUEST_RATE_BYTES_PER_S)
        guaranteed = {tower_id: min(rate, max_rate) for tower_id, rate in home_rates.items()}

    def compute_burst_bytes(tower_id: str) -> int:
        max_bytes = MAX_BURST_COST_SHARE * guaranteed[tower_id] * BUDGET_WINDOW_S
        return int(min(LENDING_BURST_S * lent_rates[tower_id], max_bytes))

    entitlements = {
        tower_id: Entitlement(rate, compute_burst_bytes(tower_id), not is_oversubscribed)
        for tower_id, rate in entitled_rates.items()
        if guest_rates
    }
    return AccessPlan(link_rates, guaranteed, access_rate - sum(guaranteed.values()), guest_pool_rate, entitlements)


def _scale_rates(rates: dict[str, float], max_total_rate: float) -> dict[str, float]:
    """Reduce the part of each rate above GUEST_RATE_BYTES_PER_S by one factor, until the sum fits `max_total_rate`."""
    min_total_rate = len(rates) * GUEST_RATE_BYTES_PER_S
    factor = min((max_total_rate - min_total_rate) / max(sum(rates.values()) - min_total_rate, 1), 1)
    return {key: rate - (1 - factor) * (rate - GUEST_RATE_BYTES_PER_S) for key, rate in rates.items()}
