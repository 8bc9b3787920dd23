"""Predicts link load and the time that models need to travel down the tree, and enforces the recovery limit.

Both directions are charged to one budget, so the predictions are conservative with `budget_per_direction`.
"""

import math
from collections.abc import Iterable

from cellcascade.config.capacity import CapacitySettings
from cellcascade.config.fleet import Fleet, Hub, Tower
from cellcascade.errors import InputError
from cellcascade.link.budget.buckets import BYTES_PER_S_PER_MBPS, TrafficClass
from cellcascade.link.budget.http_budget import compute_chunk_bytes, compute_share_mbps, estimate_wire_bytes
from cellcascade.link.budget.tower_budget import build_tower_limits, plan_access_link
from cellcascade.link.datagram.envelope import ENVELOPE_BYTES, IP_UDP_HEADER_BYTES
from cellcascade.model.spec import ModelSpec
from cellcascade.protocol.escalation import REQUEST_OVERHEAD_BYTES, RESPONSE_OVERHEAD_BYTES

MAX_RECOVERY_S = 1800
BATCH_INTERVAL_S = 0.009
"""A tower's client poll and batch window on a short link."""
CONTROL_BYTES_PER_S = 2500
"""A tower's polls, keepalives, latency probes and reports at the default intervals."""
FRAGMENT_FRAMING_BYTES = 40
"""Link frame headers in a request for one fragment and in its response."""
CORE_LINK_USABLE_SHARE = 0.85
"""What the pacer admits of a hub's core budget after its allowance for bursts and retransmissions."""


class HubLinks:
    """The links of one hub while every tower is at its peak rate and escalates the normal share."""

    def __init__(self, fleet: Fleet, hub: Hub, capacity: CapacitySettings) -> None:
        self._fleet = fleet
        self._hub = hub
        self._capacity = capacity
        self._access_plan = plan_access_link(fleet, hub)
        self._machine_share_mbps = compute_share_mbps(fleet, hub.machines[0].id)
        self._packet_overhead_bytes = IP_UDP_HEADER_BYTES + ENVELOPE_BYTES + fleet.links.tunnel_overhead_bytes

    def compute_load_bytes_per_s(self, tower: Tower, escalation_share: float, is_compact: bool = False) -> float:
        """Return the wire rate of the escalations and control messages of `tower`, before any shedding."""
        rows_per_s = tower.peak_decisions_per_s * escalation_share
        rows_per_window = rows_per_s * BATCH_INTERVAL_S
        request_row_bytes = 1 + (1 if is_compact else 4) * self._capacity.feature_count
        # With Poisson arrivals, a window in which no row arrives is followed by a batch of one row.
        batch_rows = rows_per_window + math.exp(-rows_per_window)
        datagram_rows = min(batch_rows, max(1, self._compute_payload_bytes() // request_row_bytes))
        exchange_bytes = 2 * self._packet_overhead_bytes + REQUEST_OVERHEAD_BYTES + RESPONSE_OVERHEAD_BYTES
        row_bytes = request_row_bytes + 4 * self._capacity.class_count + exchange_bytes / datagram_rows
        return rows_per_s * row_bytes + CONTROL_BYTES_PER_S

    def compute_wire_bytes(self, size_bytes: float) -> float:
        """Return the bytes that a transfer of `size_bytes` puts on a tower's link."""
        return size_bytes * (
            1 + (2 * self._packet_overhead_bytes + FRAGMENT_FRAMING_BYTES) / self._compute_payload_bytes()
        )

    def compute_core_transfer_s(self, size_bytes: float) -> float:
        chunk_bytes = compute_chunk_bytes(self._machine_share_mbps)
        wire_bytes = size_bytes * estimate_wire_bytes(chunk_bytes, self._fleet.links) / chunk_bytes
        budget_bytes_per_s = self._fleet.get_core_budget_mbps(self._hub.id) * BYTES_PER_S_PER_MBPS
        return wire_bytes / (CORE_LINK_USABLE_SHARE * budget_bytes_per_s)

    def compute_tower_transfer_s(self, size_bytes: float) -> float:
        """Return the time until the last tower has `size_bytes`, when all start at once."""
        plan, limits = self._access_plan, build_tower_limits(self._fleet.links)
        loads = {
            tower.id: self.compute_load_bytes_per_s(tower, self._fleet.learning.escalation_share)
            for tower in self._fleet.towers_by_hub_id[self._hub.id]
        }
        if not loads:
            return 0.0
        usable_share = sum(limit.rate_share for limit in limits.values())

        def compute_spare_rate(link_rate: float, load: float) -> float:
            return max(usable_share * link_rate - load, limits[TrafficClass.SYNC].rate_share * link_rate)

        access_rate = compute_spare_rate(sum(plan.guaranteed_rates.values()) + plan.pool_rate, sum(loads.values()))
        tower_rates = (compute_spare_rate(plan.link_rates[tower_id], load) for tower_id, load in loads.items())
        return self.compute_wire_bytes(size_bytes) / min(access_rate / len(loads), *tower_rates)

    def compute_rollout_s(self, tower_bytes: float, hub_bytes: float) -> float:
        """The hub fetches the tower model first, and towers download it while the hub fetches its own model."""
        concurrent_s = max(self.compute_core_transfer_s(hub_bytes), self.compute_tower_transfer_s(tower_bytes))
        polling_s = 2 * self._fleet.distribution.poll_interval_s
        return polling_s + self.compute_core_transfer_s(tower_bytes) + concurrent_s

    def compute_recovery_s(self) -> float:
        """Return the time for a hub and its towers to fill empty disks, if no tower starts before the hub finishes."""
        tower_bytes, hub_bytes = self._capacity.tower_model_mb * 1e6, self._capacity.hub_model_mb * 1e6
        return self.compute_core_transfer_s(tower_bytes + hub_bytes) + self.compute_tower_transfer_s(tower_bytes)

    def _compute_payload_bytes(self) -> int:
        return self._fleet.links.max_ip_packet_bytes - IP_UDP_HEADER_BYTES - ENVELOPE_BYTES


def check_recovery_time(fleet: Fleet, capacity: CapacitySettings | None, hubs: Iterable[Hub]) -> None:
    """Raise InputError if a budget of `hubs` cannot carry its control traffic, or the models of `capacity` in time."""
    for hub in hubs:
        links = HubLinks(fleet, hub, capacity or CapacitySettings())
        if capacity and (recovery_s := links.compute_recovery_s()) > MAX_RECOVERY_S:
            raise InputError(
                f"hub {hub.id!r} needs {recovery_s / 60:.1f} minutes to recover a {capacity.hub_model_mb:g} MB "
                f"hub model and a {capacity.tower_model_mb:g} MB tower model; the limit is {MAX_RECOVERY_S // 60}. "
                "Raise its link budgets or use smaller models"
            )


def check_model_sizes(fleet: Fleet, tower: ModelSpec, hub: ModelSpec) -> None:
    """Raise InputError if the fleet could not recover these models in time."""
    check_recovery_time(fleet, describe_capacity(tower, hub), fleet.hubs)


def describe_capacity(tower: ModelSpec, hub: ModelSpec) -> CapacitySettings:
    return CapacitySettings(
        tower_model_mb=tower.size_bytes / 1e6,
        hub_model_mb=hub.size_bytes / 1e6,
        hub_trainable_share=4 * hub.parameter_count / hub.size_bytes,
        feature_count=hub.feature_count,
        class_count=max(head.class_count for head in hub.heads),
    )
