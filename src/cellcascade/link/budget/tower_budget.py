"""How the budgets of a tower's link and of its hub's access link are divided."""

from dataclasses import dataclass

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
MIN_TOWER_RATE_BYTES_PER_S = 5000
CREDIT_LEASE_S = 3.5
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


@dataclass(frozen=True)
class AccessPlan:
    """The rates of one hub's towers in bytes per second. Each node computes the same plan from the fleet file."""

    link_rates: dict[str, float]
    """What each tower's own link allows."""
    guaranteed_rates: dict[str, float]
    """What each tower may use without credit."""
    pool_rate: float
    """What the hub's machines grant as credit, in equal static shares. Zero unless the link is oversubscribed."""


def plan_access_link(fleet: Fleet, hub: Hub) -> AccessPlan:
    """Raise InputError if a budget is too small to carry a tower's control traffic."""
    settings = fleet.links
    limits = build_tower_limits(settings)
    link_rates = {
        tower.id: compute_link_rate(fleet.get_tower_budget_mbps(tower.id), limits)
        for tower in fleet.towers_by_hub_id[hub.id]
    }
    for tower_id, rate in link_rates.items():
        if rate < MIN_TOWER_RATE_BYTES_PER_S:
            raise InputError(f"the link budget of tower {tower_id!r} is too small for its control traffic")
    access_mbps = fleet.get_access_budget_mbps(hub.id)
    access_rate = compute_link_rate(access_mbps, limits, len(link_rates))
    if round(sum(link_rates.values())) <= round(access_rate):
        return AccessPlan(link_rates, link_rates, 0.0)
    equal_rate = access_rate / len(link_rates)
    if equal_rate < MIN_TOWER_RATE_BYTES_PER_S:
        raise InputError(
            f"the {access_mbps} Mbps access budget of {hub.id!r} is too small for {len(link_rates)} towers"
        )
    guaranteed = {tower_id: min(rate, GUARANTEED_ACCESS_SHARE * equal_rate) for tower_id, rate in link_rates.items()}
    return AccessPlan(link_rates, guaranteed, access_rate - sum(guaranteed.values()))
