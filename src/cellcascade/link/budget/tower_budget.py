"""How the budgets of a tower's link and of its hub's access link are divided."""

from dataclasses import dataclass
from enum import Enum, auto

from cellcascade.config.fleet import Fleet, Hub
from cellcascade.config.links import LinkSettings
from cellcascade.errors import InputError
from cellcascade.link.budget.buckets import (
    ClassLimit,
    ClassLimits,
    TrafficClass,
    compute_link_rate,
)

ESCALATION_SHARE = 0.8
CONTROL_SHARE = 0.05
GUARANTEED_ACCESS_SHARE = 0.4
"""The part of an oversubscribed access link that is divided equally, and that towers use without credit."""
GUEST_ACCESS_SHARE = 1 / 3
"""The credit pool of an access link that only guests oversubscribe. A lost hub's towers are spread over three hubs."""
FAILOVER_ACCESS_SHARE = 0.1
GUEST_RATE_BYTES_PER_S = 3000
"""What a tower may exchange with its standby hub without credit: heartbeats, probes, polls and reports."""
MIN_TOWER_RATE_BYTES_PER_S = 5000
CREDIT_LEASE_S = 3.5
IPV6_TCP_HEADER_BYTES = 72


def compute_control_bytes_per_machine(settings: LinkSettings) -> int:
    """Return the limit on outstanding control bytes, which keeps two dead machines from blocking the third."""
    return 2 * (settings.mtu_bytes + settings.tunnel_overhead_bytes + 150)


def compute_handshake_bytes(settings: LinkSettings) -> int:
    """Return an upper bound on the wire bytes of one key exchange in each direction."""
    return 1678 + 9 * (IPV6_TCP_HEADER_BYTES + settings.tunnel_overhead_bytes)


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


def build_tower_limits(settings: LinkSettings, part: BudgetPart = BudgetPart.WHOLE) -> ClassLimits:
    limits = {
        TrafficClass.ESCALATION: ClassLimit(ESCALATION_SHARE, 0.25, 2 * settings.mtu_bytes),
        TrafficClass.CONTROL: ClassLimit(CONTROL_SHARE, 0.0, 3 * compute_control_bytes_per_machine(settings)),
        TrafficClass.HANDSHAKE: ClassLimit(0.01, 0.0, 3 * 2 * compute_handshake_bytes(settings)),
        TrafficClass.SYNC: ClassLimit(0.10, 0.12, 2 * settings.mtu_bytes),
    }
    (escalation, _, handshake, sync), empty = limits.values(), ClassLimit(0.0, 0.0, 0)
    match part:
        case BudgetPart.SHARED:
            limits |= {TrafficClass.HANDSHAKE: empty, TrafficClass.SYNC: empty}
        case BudgetPart.BORROWED:
            limits = {
                TrafficClass.ESCALATION: ClassLimit(0.04, sync.burst_s, settings.mtu_bytes),
                TrafficClass.CONTROL: ClassLimit(0.02, 0.0, settings.mtu_bytes),
                TrafficClass.HANDSHAKE: handshake._replace(rate_share=0.05),
                TrafficClass.SYNC: empty,
            }
        case BudgetPart.DRAINING:
            limits = dict.fromkeys(limits, empty)
            limits[TrafficClass.ESCALATION] = escalation._replace(rate_share=0.0, burst_s=sync.burst_s)
        case BudgetPart.RESTARTED:
            limits[TrafficClass.SYNC] = sync._replace(rate_share=sync.rate_share / 2)
    return limits


@dataclass(frozen=True)
class AccessPlan:
    """The rates of one hub's towers in bytes per second. The hub and its home towers compute the same plan."""

    link_rates: dict[str, float]
    """What the own link of each home tower and guest allows."""
    guaranteed_rates: dict[str, float]
    """What each home tower may use without credit. A guest may use GUEST_RATE_BYTES_PER_S."""
    pool_rate: float
    """What the hub's machines grant as credit, in equal static shares. Zero unless the link is oversubscribed."""
    failover_rate: float = 0.0
    """The part of the pool that is not leased as surplus, so that guests get credit as soon as they fail over."""

    def is_guest(self, tower_id: str) -> bool:
        return tower_id not in self.guaranteed_rates


def plan_access_link(fleet: Fleet, hub: Hub) -> AccessPlan:
    """Raise InputError if a budget is too small to carry a tower's control traffic."""
    limits = build_tower_limits(fleet.links)
    home_rates, guest_rates = (
        {tower.id: compute_link_rate(fleet.get_tower_budget_mbps(tower.id), limits) for tower in towers}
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
    home_rate = sum(home_rates.values())
    if round(home_rate) <= round(compute_link_rate(access_mbps, limits, len(home_rates))):
        share = min((1 - GUEST_ACCESS_SHARE) * access_rate / max(home_rate, 1), 1)
        guaranteed = {tower_id: share * rate for tower_id, rate in home_rates.items()}
    else:
        limit = GUARANTEED_ACCESS_SHARE * equal_rate
        guaranteed = {tower_id: min(rate, limit) for tower_id, rate in home_rates.items()}
    failover_rate = min(FAILOVER_ACCESS_SHARE * access_rate, sum(guest_rates.values()))
    return AccessPlan(link_rates, guaranteed, access_rate - sum(guaranteed.values()), failover_rate)
