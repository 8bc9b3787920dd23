"""A tower's exchanges with one UDP port of a hub machine, and their delay. This module performs no I/O."""

import math
from dataclasses import dataclass, field

import msgspec

from cellcascade.link.budget.buckets import TrafficClass


@dataclass(slots=True)
class DelayEstimator:
    """The smoothed mean and mean deviation of RFC 6298."""

    gain: float = 1 / 8
    mean_s: float = 0.003
    deviation_s: float = 0.001

    def add_sample(self, delay_s: float) -> None:
        error_s = delay_s - self.mean_s
        self.mean_s += self.gain * error_s
        self.deviation_s += self.gain * ((error_s if error_s > 0.0 else -error_s) - self.deviation_s)

    def get_bound_s(self) -> float:
        """Return a delay that few samples exceed."""
        return self.mean_s + 3 * self.deviation_s


@dataclass(slots=True, eq=False)
class Flow:
    """Routers choose a path by address and port, so each flow has its own round trip."""

    min_round_trip_s: float = math.inf
    """For the smallest exchange, without the time in both hosts. Infinity until the first response."""
    delay: DelayEstimator = field(default_factory=DelayEstimator)
    """How much later the responses arrive than the link model predicts, mostly because the hub holds them."""
    unanswered_since_s: float = math.inf
    """The send time of the first request after the latest response."""
    silent_since_s: float = math.inf
    """The same, but a change of the source port does not reset it."""
    sent_s: float = -math.inf
    loss_run_length: int = 1 << 30
    """The consecutive exchanges that were lost. The time before the first response counts as an outage."""
    delivery_times_s: tuple[dict[int, float], dict[int, float]] = field(default_factory=lambda: ({}, {}))
    """For requests and for responses above the minimum MTU, by wire size: when the last answered exchange was sent."""


class Exchange(msgspec.Struct, eq=False, gc=False):
    """A request and its response, if any."""

    flow: Flow
    traffic_class: TrafficClass
    sent_s: float
    request_bytes: int
    response_bytes: int
    """The wire sizes of the request and of its largest response."""
    deadline_s: float
    finish_s: float = 0.0
    """When the response arrives according to the link model, less the flow's round trip and the time at the hub."""
    is_pending: bool = True
    """False once it or a later exchange has been answered."""
    arrival_s: float = math.inf
    """When the response reached the tower's socket."""
    hold_s: float = 0.0
    """How long the hub machine held the request."""
    is_worker_backlogged: bool = False
    """Whether the response shows that its worker may have dropped the requests before it."""

    def get_round_trip_s(self) -> float:
        return self.arrival_s - self.sent_s - self.hold_s

    def record_delay(self) -> None:
        """Add the response to the flow's delay. The caller omits those that the hub holds on purpose."""
        delay_s = self.arrival_s - self.finish_s - self.flow.min_round_trip_s
        self.flow.delay.add_sample(delay_s if delay_s > 0.0 else 0.0)
