"""The [links] table of the fleet file."""

from typing import Annotated

import msgspec

from cellcascade.config.section import Count, Positive, Section
from cellcascade.errors import InputError

MIN_IP_PACKET_BYTES = 1100
"""Fits the hub's answer to one row with the largest number of classes."""


class LinkSettings(Section, frozen=True):
    tower_budget_mbps: Positive = 2.0
    """Wire traffic allowed between a tower and its hub, unless the tower sets `budget_mbps`."""
    hub_access_budget_mbps: Positive = 300.0
    """Wire traffic allowed for all towers of a hub together, unless the hub sets `access_budget_mbps`."""
    hub_core_budget_mbps: Positive = 100.0
    """Wire traffic allowed between a hub and all core nodes, unless the hub sets `core_budget_mbps`."""
    core_core_budget_mbps: Positive = 1000.0
    """Wire traffic allowed between each pair of core nodes."""
    budget_per_direction: bool = False
    """Apply each budget to each direction instead of to their sum. Read at start-up."""
    tunnel_overhead_bytes: Annotated[int, msgspec.Meta(ge=0, le=256)] = 0
    """Bytes that the backhaul's tunnel (IPsec, GTP) adds to each packet. They count toward the budgets."""
    mtu_bytes: Annotated[int, msgspec.Meta(ge=1200, le=9000)] = 1500
    """Largest packet on the backhaul, tunnel overhead included. Read at start-up."""
    max_concurrent_handshakes: Count = 64
    """Key exchanges that one hub machine runs at a time. Further towers wait in the listen queue."""
    max_handshakes_per_s: Positive = 250.0
    """Key exchanges that one hub machine starts per second, which bounds the CPU time that they take."""

    def __post_init__(self) -> None:
        if self.max_ip_packet_bytes < MIN_IP_PACKET_BYTES:
            raise InputError(f"mtu_bytes must exceed tunnel_overhead_bytes by at least {MIN_IP_PACKET_BYTES}")

    @property
    def max_ip_packet_bytes(self) -> int:
        return self.mtu_bytes - self.tunnel_overhead_bytes
