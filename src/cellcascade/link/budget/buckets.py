"""Token buckets that hold a link's wire bytes within its budget in every sliding window.

The calling side pays for a request and for its largest response before it sends. The bytes stay outstanding until
the response arrives or can no longer be sent, and tokens plus outstanding bytes never exceed a bucket's capacity.
So a window of any length carries at most the capacities plus the refill during that window.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from enum import IntEnum
from typing import NamedTuple

BUDGET_WINDOW_S = 10.0
BYTES_PER_S_PER_MBPS = 125_000
IP_TCP_HEADER_BYTES = 52


class TrafficClass(IntEnum):
    ESCALATION = 0
    CONTROL = 1
    HANDSHAKE = 2
    SYNC = 3


class ClassLimit(NamedTuple):
    """A class is refilled at `rate_share` of the link's rate, up to `burst_s` of the link's rate plus `fixed_bytes`."""

    rate_share: float
    burst_s: float
    fixed_bytes: int


ClassLimits = Mapping[TrafficClass, ClassLimit]
"""A full bucket overflows into the next one in this mapping, so the first class never exceeds its share."""


def compute_link_rate(budget_mbps: float, limits: ClassLimits, sender_count: int = 1) -> float:
    """Return the bytes per second that `sender_count` LinkBudgets may have in total; not positive if none fit."""
    assert sum(limit.rate_share + limit.burst_s / BUDGET_WINDOW_S for limit in limits.values()) <= 1
    fixed_bytes = sender_count * sum(limit.fixed_bytes for limit in limits.values())
    return budget_mbps * BYTES_PER_S_PER_MBPS - fixed_bytes / BUDGET_WINDOW_S


@dataclass(slots=True)
class _Bucket:
    rate: float = 0.0
    capacity: float = 0.0
    tokens: float = 0.0
    outstanding: int = 0


class LinkBudget:
    """One bucket per traffic class, shared by both directions or one for each. All buckets start empty."""

    def __init__(self, limits: ClassLimits, per_direction: bool, rate_bytes_per_s: float, now_s: float) -> None:
        self._limits = limits
        self._up = {traffic_class: _Bucket() for traffic_class in limits}
        self._down = {traffic_class: _Bucket() for traffic_class in limits} if per_direction else self._up
        self._chains = [list(self._up.values()), list(self._down.values())][: 1 + per_direction]
        self._refilled_s = now_s
        self.set_rate(rate_bytes_per_s, now_s)

    def set_limits(self, limits: ClassLimits, rate_bytes_per_s: float, now_s: float) -> None:
        """`limits` must have the same classes in the same order."""
        self._limits = limits
        self.set_rate(rate_bytes_per_s, now_s)

    def set_rate(self, rate_bytes_per_s: float, now_s: float) -> None:
        assert rate_bytes_per_s > 0
        self._refill_buckets(now_s)
        self.rate_bytes_per_s = rate_bytes_per_s
        for chain in self._chains:
            for bucket, limit in zip(chain, self._limits.values(), strict=True):
                bucket.rate = limit.rate_share * rate_bytes_per_s
                bucket.capacity = limit.burst_s * rate_bytes_per_s + limit.fixed_bytes
                bucket.tokens = min(bucket.tokens, bucket.capacity - bucket.outstanding)

    def is_over_capacity(self) -> bool:
        """Return whether exchanges from before `set_limits` still exceed the capacity of a bucket."""
        return any(bucket.outstanding > bucket.capacity for chain in self._chains for bucket in chain)

    def get_available_bytes(self, traffic_class: TrafficClass, now_s: float) -> int:
        """Return a size of request plus response that `reserve_bytes` accepts now."""
        self._refill_buckets(now_s)
        up_tokens, down_tokens = self._up[traffic_class].tokens, self._down[traffic_class].tokens
        tokens = up_tokens if up_tokens < down_tokens else down_tokens
        return int(tokens) if tokens > 0.0 else 0

    def is_full(self, traffic_class: TrafficClass, now_s: float) -> bool:
        self._refill_buckets(now_s)
        buckets = self._up[traffic_class], self._down[traffic_class]
        return all(bucket.tokens >= bucket.capacity - bucket.outstanding for bucket in buckets)

    def reserve_bytes(self, traffic_class: TrafficClass, request_bytes: int, response_bytes: int, now_s: float) -> bool:
        """Pay for one exchange, or return False. The caller passes the same sizes to `release_bytes` later."""
        self._refill_buckets(now_s)
        if self._compute_deficit(traffic_class, request_bytes, response_bytes) > 0:
            return False
        up, down = self._up[traffic_class], self._down[traffic_class]
        up.tokens -= request_bytes
        up.outstanding += request_bytes
        down.tokens -= response_bytes
        down.outstanding += response_bytes
        return True

    def release_bytes(
        self, traffic_class: TrafficClass, request_bytes: int, response_bytes: int, refund_bytes: int, now_s: float
    ) -> None:
        """End an exchange. `refund_bytes` is the part of `response_bytes` that is known to be unused."""
        self._refill_buckets(now_s)
        self._up[traffic_class].outstanding -= request_bytes
        down = self._down[traffic_class]
        down.outstanding -= response_bytes
        down.tokens += refund_bytes

    def charge_bytes(self, traffic_class: TrafficClass, up_bytes: int, down_bytes: int, now_s: float) -> None:
        """Pay for bytes that were sent without a reservation. The tokens can become negative."""
        self._refill_buckets(now_s)
        self._up[traffic_class].tokens -= up_bytes
        self._down[traffic_class].tokens -= down_bytes

    def compute_wait_s(
        self, traffic_class: TrafficClass, request_bytes: int, response_bytes: int, now_s: float
    ) -> float:
        """Return a lower bound on the time until `reserve_bytes` accepts this exchange."""
        self._refill_buckets(now_s)
        return self._compute_deficit(traffic_class, request_bytes, response_bytes) / self.rate_bytes_per_s

    def _compute_deficit(self, traffic_class: TrafficClass, request_bytes: int, response_bytes: int) -> float:
        up, down = self._up[traffic_class], self._down[traffic_class]
        if up is down:
            return request_bytes + response_bytes - up.tokens
        return max(request_bytes - up.tokens, response_bytes - down.tokens)

    def _refill_buckets(self, now_s: float) -> None:
        elapsed_s = now_s - self._refilled_s
        if elapsed_s <= 0:
            return
        self._refilled_s = now_s
        for chain in self._chains:
            overflow = 0.0
            for bucket in chain:
                tokens = bucket.tokens + bucket.rate * elapsed_s + overflow
                room = bucket.capacity - bucket.outstanding
                bucket.tokens = room if tokens > room else tokens
                overflow = tokens - bucket.tokens


class NestedBudget(LinkBudget):
    """A further limit on a part of the traffic of `link_budget`. Each exchange is paid from both.

    Its buckets start full, because those of `link_budget` start empty.
    """

    def __init__(
        self, limits: ClassLimits, per_direction: bool, rate_bytes_per_s: float, link_budget: LinkBudget, now_s: float
    ) -> None:
        super().__init__(limits, per_direction, rate_bytes_per_s, now_s)
        self._link_budget = link_budget
        for chain in self._chains:
            for bucket in chain:
                bucket.tokens = bucket.capacity

    def get_available_bytes(self, traffic_class: TrafficClass, now_s: float) -> int:
        link_bytes = self._link_budget.get_available_bytes(traffic_class, now_s)
        return min(super().get_available_bytes(traffic_class, now_s), link_bytes)

    def reserve_bytes(self, traffic_class: TrafficClass, request_bytes: int, response_bytes: int, now_s: float) -> bool:
        exchange = traffic_class, request_bytes, response_bytes, now_s
        return (
            super().compute_wait_s(*exchange) <= 0
            and self._link_budget.reserve_bytes(*exchange)
            and super().reserve_bytes(*exchange)
        )

    def release_bytes(
        self, traffic_class: TrafficClass, request_bytes: int, response_bytes: int, refund_bytes: int, now_s: float
    ) -> None:
        super().release_bytes(traffic_class, request_bytes, response_bytes, refund_bytes, now_s)
        self._link_budget.release_bytes(traffic_class, request_bytes, response_bytes, refund_bytes, now_s)

    def compute_wait_s(
        self, traffic_class: TrafficClass, request_bytes: int, response_bytes: int, now_s: float
    ) -> float:
        exchange = traffic_class, request_bytes, response_bytes, now_s
        # Credit can raise a low rate at any time, so a long wait for these buckets is no lower bound.
        wait_s = super().compute_wait_s(*exchange) * self.rate_bytes_per_s / self._link_budget.rate_bytes_per_s
        return max(wait_s, self._link_budget.compute_wait_s(*exchange))
