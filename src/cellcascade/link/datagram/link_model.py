"""Estimates a tower link's rate, round trip, jitter and loss, and predicts when an exchange returns.

The model is a FIFO queue for each direction, both drained at the estimated rate, followed by the minimum round trip.
A response that arrives outside the predicted range corrects the queues, and the rate integrates those corrections.
Random loss and jitter are therefore no congestion (journal/link-scheduler.md). This module performs no I/O.
"""

import math
from collections import deque
from dataclasses import dataclass

RATE_TIME_CONSTANT_S = 0.1
"""Queue corrections that add up to this much change the rate by a factor of e."""
RATE_DRIFT_GAIN, TARGET_RESIDUAL_SHARE = 0.12, 0.85
"""Without corrections, the rate drifts until responses are as late as the mean jitter. So it rises after a fade."""
RATE_REGRESSION_GAIN = 0.05
"""The step of a least-squares filter: the residual is independent of the exchange's size only at the true rate."""
FADE_GROWTH_COUNT = 3
"""A stall or a longer route lengthens the round trip at most once per direction, and a fade with every packet."""
MIN_RATE_SHARE, MAX_RATE_SHARE = 1 / 32, 16
PING_INTERVAL_S, FAST_PING_INTERVAL_S = 1.0, 0.1
"""A longer route and a standing queue look alike. A ping on a drained link tells them apart, as BBR's ProbeRTT does."""
PING_COUNT = 3
JITTER_SAMPLE_COUNT = 64
MIN_JITTER_BOUND_S, INITIAL_JITTER_BOUND_S = 0.0015, 0.01
LOSS_SAMPLE_COUNT = 2000
MAX_PENDING_COUNT = 1024


@dataclass(slots=True, eq=False)
class Transmission:
    """The wire sizes of a request and of its largest response."""

    sent_s: float
    request_bytes: int
    response_bytes: int
    round_trip_s: float = math.inf
    """Without the time in both hosts. Infinity until it is measured."""
    finish_s: float = 0.0
    """When the response arrives according to the model, less the minimum round trip and the time at the hub."""
    is_pending: bool = True
    """False once it or a later transmission has been answered."""


@dataclass(slots=True)
class _Sample:
    round_trip_s: float
    growth_count: int
    """The consecutive responses whose round trip exceeded the previous one by more than jitter explains."""
    link_time_s: float
    """The time to transmit the request and the response."""
    residual_s: float
    """The part of the prediction's error that counts as jitter."""


class LinkModel:
    def __init__(self, budget_bytes_per_s: float) -> None:
        self.budget_bytes_per_s = self.rate_bytes_per_s = budget_bytes_per_s
        self.min_round_trip_s = math.inf
        """For the smallest exchange. Infinity until the first response."""
        self.jitter_bound_s = INITIAL_JITTER_BOUND_S
        """How much later than predicted a response may be without implying a queue."""
        self.uplink_idle_s = self.downlink_idle_s = -math.inf
        self._pending: deque[Transmission] = deque(maxlen=MAX_PENDING_COUNT)
        self._jitter_sample_count = 4
        self._previous = _Sample(0.0, 0, 0.0, 0.0)
        self._min_exchange_bytes = math.inf
        self._ping_round_trips_s: deque[float] = deque(maxlen=PING_COUNT)
        self._pinged_s, self._ping_due_s = -math.inf, math.inf
        self._sent_until_s = -math.inf
        """When the link would be idle without any correction."""
        self._lost_count, self._exchange_count = 0.0, 20.0

    def set_budget(self, budget_bytes_per_s: float) -> None:
        if budget_bytes_per_s != self.budget_bytes_per_s:
            self.budget_bytes_per_s = self.rate_bytes_per_s = budget_bytes_per_s

    def get_loss_rate(self) -> float:
        """Return the share of exchanges that get no response. Few samples give a high estimate."""
        return (self._lost_count + 1) / self._exchange_count

    def get_drain_end_s(self, now_s: float) -> float:
        """Return the time before which traffic that saturates the link must not send."""
        return self.downlink_idle_s + self._get_pause_s() if now_s >= self._ping_due_s else -math.inf

    def start_ping(self, now_s: float) -> bool:
        """Return whether a ping must precede the next request. Traffic that has not paused is not saturating."""
        is_drained = now_s >= min(self._sent_until_s, self.downlink_idle_s) + self._get_pause_s()
        if now_s >= self._ping_due_s + (0 if is_drained else PING_INTERVAL_S / 2):
            self._pinged_s, self._ping_due_s = now_s, math.inf
            return True
        return False

    def record_ping(self, round_trip_s: float) -> None:
        """Raise the minimum round trip if the last pings agree on a longer one."""
        self._ping_round_trips_s.append(round_trip_s)
        samples_s, bound_s = self._ping_round_trips_s, self.jitter_bound_s
        if len(samples_s) == PING_COUNT and max(samples_s) - min(samples_s) < bound_s:
            self.min_round_trip_s = min(samples_s)
        elif round_trip_s > self.min_round_trip_s + bound_s:
            self._ping_due_s = self._pinged_s + FAST_PING_INTERVAL_S

    def predict_arrival_s(self, request_bytes: int, response_bytes: int, now_s: float) -> float:
        """Return the earliest time at which the response to a request that is sent at `now_s` can arrive."""
        rate = self.rate_bytes_per_s
        uplink_end_s = max(now_s, self.uplink_idle_s) + request_bytes / rate
        return max(uplink_end_s, self.downlink_idle_s) + response_bytes / rate + self.min_round_trip_s

    def record_request(self, request_bytes: int, response_bytes: int, now_s: float) -> Transmission:
        self._sent_until_s = max(self._sent_until_s, now_s) + max(request_bytes, response_bytes) / self.rate_bytes_per_s
        transmission = Transmission(now_s, request_bytes, response_bytes)
        self._pending.append(transmission)
        self._enqueue_transmission(transmission)
        return transmission

    def record_losses(self, lost_count: int) -> None:
        """Count one answered exchange and `lost_count` unanswered ones."""
        decay = 1 - 1 / LOSS_SAMPLE_COUNT
        self._lost_count = decay * self._lost_count + lost_count
        self._exchange_count = decay * self._exchange_count + lost_count + 1

    def record_round_trip(self, transmission: Transmission, response_bytes: int, round_trip_s: float) -> None:
        """`round_trip_s` excludes the time that the exchange spent in both hosts."""
        transmission.round_trip_s = round_trip_s
        exchange_bytes = transmission.request_bytes + response_bytes
        self._min_exchange_bytes = min(self._min_exchange_bytes, exchange_bytes)
        self.min_round_trip_s = min(self.min_round_trip_s, round_trip_s)
        if not transmission.is_pending:
            return
        while self._pending and transmission.is_pending:
            self._pending.popleft().is_pending = False
        rate = self.rate_bytes_per_s
        transmission.finish_s += (response_bytes - transmission.response_bytes) / rate
        finish_s = transmission.sent_s + round_trip_s - self.min_round_trip_s + self._min_exchange_bytes / rate
        error_s, bound_s, previous = finish_s - transmission.finish_s, self.jitter_bound_s, self._previous
        jitter_s = min(abs(error_s - previous.residual_s), bound_s)
        self._jitter_sample_count = min(self._jitter_sample_count + 1, JITTER_SAMPLE_COUNT)
        self.jitter_bound_s += (MIN_JITTER_BOUND_S + 3 * jitter_s - bound_s) / self._jitter_sample_count
        residual_s = min(max(error_s, -bound_s / 4), bound_s)
        link_time_s, correction_s = exchange_bytes / rate, error_s - residual_s
        growth_count = previous.growth_count + 1 if round_trip_s > previous.round_trip_s + bound_s / 2 else 0
        sample = _Sample(round_trip_s, growth_count, link_time_s, residual_s)
        self._adjust_rate(sample, correction_s, max(transmission.request_bytes, response_bytes) / rate)
        self._previous = sample
        if correction_s > bound_s or rate < 0.9 * self.budget_bytes_per_s:
            interval_s = FAST_PING_INTERVAL_S if correction_s > bound_s else PING_INTERVAL_S
            self._ping_due_s = min(self._ping_due_s, max(self._pinged_s + interval_s, transmission.sent_s))
        if correction_s:
            self.downlink_idle_s = transmission.finish_s = transmission.finish_s + correction_s
            self.uplink_idle_s = self.downlink_idle_s - response_bytes / rate
            for later in self._pending:
                self._enqueue_transmission(later)

    def _get_pause_s(self) -> float:
        return 1.5 * self.jitter_bound_s

    def _enqueue_transmission(self, transmission: Transmission) -> None:
        rate = self.rate_bytes_per_s
        self.uplink_idle_s = max(transmission.sent_s, self.uplink_idle_s) + transmission.request_bytes / rate
        self.downlink_idle_s = max(self.uplink_idle_s, self.downlink_idle_s) + transmission.response_bytes / rate
        transmission.finish_s = self.downlink_idle_s

    def _adjust_rate(self, sample: _Sample, correction_s: float, packet_time_s: float) -> None:
        budget, rate = self.budget_bytes_per_s, self.rate_bytes_per_s
        bound_s, previous = self.jitter_bound_s, self._previous
        if sample.growth_count >= FADE_GROWTH_COUNT and correction_s > 0:
            rate /= math.sqrt(1 + min(sample.round_trip_s - previous.round_trip_s, correction_s) / packet_time_s)
        else:
            weight = packet_time_s / (RATE_TIME_CONSTANT_S + 2 * packet_time_s)
            level = (sample.residual_s - TARGET_RESIDUAL_SHARE * (bound_s - MIN_JITTER_BOUND_S)) / bound_s
            step_s = sample.link_time_s - previous.link_time_s
            slope = (sample.residual_s - previous.residual_s) * step_s / (step_s**2 + bound_s**2)
            drift = weight * RATE_DRIFT_GAIN * level + RATE_REGRESSION_GAIN * slope
            correction = weight * min(max(correction_s / packet_time_s, -2), 2)
            rate *= math.exp(-correction - (drift if rate < budget else max(drift, 0)))
        self.rate_bytes_per_s = min(max(rate, MIN_RATE_SHARE * budget), MAX_RATE_SHARE * budget)
