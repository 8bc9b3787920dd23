"""The calling node's static share of a hub-to-core or core-to-core budget."""

import asyncio
import math
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass

from cellcascade.config.fleet import Fleet
from cellcascade.config.links import LinkSettings
from cellcascade.errors import InputError
from cellcascade.link.budget.buckets import (
    BYTES_PER_S_PER_MBPS,
    IP_TCP_HEADER_BYTES,
    ClassLimit,
    LinkBudget,
    TrafficClass,
    compute_link_rate,
)
from cellcascade.link.budget.tower_budget import IPV6_TCP_HEADER_BYTES
from cellcascade.link.http.protocol import MAX_CHUNK_BYTES
from cellcascade.link.rpc import Priority
from cellcascade.link.sockets import MAX_SEGMENT_BYTES

CORE_CALLER_SHARE = 0.4
"""The share of each end of a core-to-core link. The remainder is left to etcd."""
MIN_SHARE_MBPS = 1.0
MIN_CHUNK_BYTES = 64 << 10
CHUNK_DURATION_S = 0.05
MAX_CONTROL_EXCHANGE_BYTES = 64 << 10
MESSAGE_OVERHEAD_BYTES = 400
"""HTTP headers and TLS framing of one request or response."""
SEGMENT_PAYLOAD_BYTES = MAX_SEGMENT_BYTES - 12
"""Less the TCP timestamp option."""
MIN_BUDGET_WAIT_S = 0.002


def compute_share_mbps(fleet: Fleet, node_id: str) -> float:
    """Return the budget of a hub machine's calls to all cores, or of a core's calls to one other core."""
    if node_id in fleet.cores_by_id:
        share_mbps = fleet.links.core_core_budget_mbps * CORE_CALLER_SHARE
    else:
        hub = fleet.get_hub(node_id)
        share_mbps = fleet.get_core_budget_mbps(hub.id) / len(hub.machines)
    if share_mbps < MIN_SHARE_MBPS:
        raise InputError(f"{node_id} gets {share_mbps:.2f} Mbps of its core link budget; it needs {MIN_SHARE_MBPS}")
    return share_mbps


def compute_chunk_bytes(share_mbps: float) -> int:
    return max(MIN_CHUNK_BYTES, min(MAX_CHUNK_BYTES, int(share_mbps * BYTES_PER_S_PER_MBPS * CHUNK_DURATION_S)))


def estimate_wire_bytes(body_bytes: int, settings: LinkSettings, is_ipv6: bool = False) -> int:
    """Return the size of a message with its TLS records, TCP segments and one acknowledgement for each segment."""
    stream_bytes = MESSAGE_OVERHEAD_BYTES + body_bytes + body_bytes // 512
    segment_count = math.ceil(stream_bytes / SEGMENT_PAYLOAD_BYTES)
    return stream_bytes + segment_count * (estimate_segment_bytes(settings, is_ipv6) - SEGMENT_PAYLOAD_BYTES)


def estimate_segment_bytes(settings: LinkSettings, is_ipv6: bool) -> int:
    """Return the size of a full TCP segment and its acknowledgement."""
    header_bytes = IPV6_TCP_HEADER_BYTES if is_ipv6 else IP_TCP_HEADER_BYTES
    return SEGMENT_PAYLOAD_BYTES + 2 * (header_bytes + settings.tunnel_overhead_bytes)


@dataclass
class Reservation:
    refund_bytes: int = 0


class HttpBudget:
    """Admits exchanges in arrival order for each class. A tenth of the budget covers unreported retransmissions.

    A control call uses the tokens of transfers if its own do not suffice, because reports grow with a hub's towers.
    """

    def __init__(self, settings: LinkSettings, share_mbps: float, chunk_bytes: int) -> None:
        self.max_exchange_bytes = estimate_wire_bytes(6 * chunk_bytes, settings)
        self._limits = {
            TrafficClass.CONTROL: ClassLimit(0.1, 0.1, 2 * MAX_CONTROL_EXCHANGE_BYTES),
            TrafficClass.SYNC: ClassLimit(0.78, 0.1, self.max_exchange_bytes),
        }
        rate = compute_link_rate(share_mbps, self._limits)
        self._budget = LinkBudget(self._limits, settings.budget_per_direction, rate, time.monotonic())
        self._queues = {traffic_class: asyncio.Lock() for traffic_class in self._limits}

    def charge_retransmissions(self, up_bytes: int, down_bytes: int) -> None:
        """Transfers pay for those of both classes, so that they delay no control call."""
        self._budget.charge_bytes(TrafficClass.SYNC, up_bytes, down_bytes, time.monotonic())

    @asynccontextmanager
    async def reserve_bytes(
        self, priority: Priority, request_bytes: int, response_bytes: int
    ) -> AsyncIterator[Reservation]:
        """Wait until the wire bytes are paid for. They stay outstanding until the block ends."""
        assert request_bytes + response_bytes <= self.max_exchange_bytes
        is_control = priority is Priority.CONTROL and request_bytes + response_bytes <= MAX_CONTROL_EXCHANGE_BYTES
        classes = list(self._limits) if is_control else [TrafficClass.SYNC]
        budget, reservation = self._budget, Reservation()
        async with self._queues[classes[0]]:
            traffic_class = await self._reserve_from_any(classes, request_bytes, response_bytes)
        try:
            yield reservation
        finally:
            budget.release_bytes(
                traffic_class, request_bytes, response_bytes, reservation.refund_bytes, time.monotonic()
            )

    async def _reserve_from_any(
        self, classes: list[TrafficClass], request_bytes: int, response_bytes: int
    ) -> TrafficClass:
        """Wait until one of `classes` has paid for the exchange, and return it."""
        while True:
            exchange = request_bytes, response_bytes, time.monotonic()
            for traffic_class in classes:
                if self._budget.reserve_bytes(traffic_class, *exchange):
                    return traffic_class
            wait_s = min(self._budget.compute_wait_s(traffic_class, *exchange) for traffic_class in classes)
            await asyncio.sleep(wait_s + MIN_BUDGET_WAIT_S)
