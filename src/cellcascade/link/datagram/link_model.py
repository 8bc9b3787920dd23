"""Estimates a tower link's rate, round trip, jitter and loss, and predicts when an exchange returns.

The model is a FIFO queue for each direction, both drained at the estimated rate, followed by the minimum round trip.
A response that arrives outside the predicted range corrects the queues, and the rate integrates those corrections.
Random loss and jitter therefore never lower the rate (journal/link-scheduler.md). This module performs no I/O.
"""

import math
from collections import deque
from dataclasses import dataclass

RATE_TIME_CONSTANT_S = 0.1
"""Queue corrections that add up to this much change the rate by a factor of e."""
RATE_DRIFT_GAIN, TARGET_RESIDUAL_SHARE = 0.15, 0.6
"""Within the jitter bound, the rate drifts until responses are this share of it late. That finds the end of a fade."""
MIN_RATE_SHARE, MAX_RATE_SHARE = 1 / 32, 16
DRAIN_INTERVAL_S = 1.0
"""Traffic that saturates the link pauses this often, so that the minimum round trip excludes a standing queue."""
MIN_FILTER_DURATION_S, MIN_FILTER_SAMPLE_COUNT = 0.15, 8
JITTER_GAIN = 1 / 64
MIN_JITTER_BOUND_S = 0.0015
LOSS_SAMPLE_COUNT = 2000
MAX_PENDING_COUNT = 1024


@dataclass(slots=True, eq=False)
class Transmission:
    """The wire sizes of a request and of its largest response."""

    sent_s: float
    request_bytes: int
    response_bytes: int
    finish_s: float = 0.0
    """When the response arrives according to the model, less the minimum round trip and the time at the hub."""
    is_pending: bool = True
    """False once it or a later transmission has been answered."""


class LinkModel:
    def __init__(self, budget_bytes_per_s: float) -> None:
        self.budget_bytes_per_s = self.rate_bytes_per_s = budget_bytes_per_s
        self.min_round_trip_s = math.inf
        """For the smallest exchange. Infinity until the first response."""
        self.jitter_bound_s = 0.005
        """How much later than predicted a response may be without implying a queue."""
        self.uplink_idle_s = self.downlink_idle_s = -math.inf
        self._pending: deque[Transmission] = deque(maxlen=MAX_PENDING_COUNT)
        self._residual_s = self._round_trip_s = self._growth_s = 0.0
        """Of the previous response. The growth is that of its round trip."""
        self._min_exchange_bytes = self._previous_minimum_s = math.inf
        self._interval_minimum = (math.inf, 0)
        """The lowest round trip of the current filter interval, and the wire bytes of that exchange."""
        self._interval_start_s, self._interval_sample_count = -math.inf, 0
        self._drained_s = self._quiet_s = -math.inf
        """When a request last followed a pause, and from when the next one would."""
        self._lost_count, self._exchange_count = 0.0, 20.0

    def set_budget(self, budget_bytes_per_s: float) -> None:
        if budget_bytes_per_s != self.budget_bytes_per_s:
            self.budget_bytes_per_s = self.rate_bytes_per_s = budget_bytes_per_s

    def get_loss_rate(self) -> float:
        """Return the share of exchanges that get no response. Few samples give a high estimate."""
        return (self._lost_count + 1) / self._exchange_count

    def get_drain_end_s(self, now_s: float) -> float:
        """Return the time before which traffic that saturates the link must not send."""
        return self.downlink_idle_s + self.jitter_bound_s if now_s > self._drained_s + DRAIN_INTERVAL_S else -math.inf

    def predict_arrival_s(self, request_bytes: int, response_bytes: int, now_s: float) -> float:
        """Return the earliest time at which the response to a request that is sent at `now_s` can arrive."""
        rate = self.rate_bytes_per_s
        uplink_end_s = max(now_s, self.uplink_idle_s) + request_bytes / rate
        return max(uplink_end_s, self.downlink_idle_s) + response_bytes / rate + self.min_round_trip_s

    def record_request(self, request_bytes: int, response_bytes: int, now_s: float) -> Transmission:
        if now_s >= self._quiet_s + self.jitter_bound_s or now_s > self._drained_s + 1.5 * DRAIN_INTERVAL_S:
            self._drained_s = now_s
        self._quiet_s = max(self._quiet_s, now_s) + max(request_bytes, response_bytes) / self.rate_bytes_per_s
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
        self._filter_minimum(round_trip_s, transmission.request_bytes + response_bytes, transmission.sent_s)
        if not transmission.is_pending:
            return
        while self._pending and transmission.is_pending:
            self._pending.popleft().is_pending = False
        rate = self.rate_bytes_per_s
        transmission.finish_s += (response_bytes - transmission.response_bytes) / rate
        finish_s = transmission.sent_s + round_trip_s - self.min_round_trip_s + self._min_exchange_bytes / rate
        residual_s, bound_s = finish_s - transmission.finish_s, self.jitter_bound_s
        jitter_s = min(abs(residual_s - self._residual_s), bound_s)
        self.jitter_bound_s += JITTER_GAIN * (MIN_JITTER_BOUND_S + 3 * jitter_s - bound_s)
        self._residual_s = min(max(residual_s, -bound_s / 4), bound_s)
        correction_s = residual_s - self._residual_s
        self._adjust_rate(correction_s, round_trip_s, max(transmission.request_bytes, response_bytes) / rate)
        if correction_s:
            self.downlink_idle_s = transmission.finish_s = transmission.finish_s + correction_s
            self.uplink_idle_s = self.downlink_idle_s - response_bytes / rate
            for later in self._pending:
                self._enqueue_transmission(later)

    def _enqueue_transmission(self, transmission: Transmission) -> None:
        rate = self.rate_bytes_per_s
        self.uplink_idle_s = max(transmission.sent_s, self.uplink_idle_s) + transmission.request_bytes / rate
        self.downlink_idle_s = max(self.uplink_idle_s, self.downlink_idle_s) + transmission.response_bytes / rate
        transmission.finish_s = self.downlink_idle_s

    def _adjust_rate(self, correction_s: float, round_trip_s: float, packet_time_s: float) -> None:
        budget, rate = self.budget_bytes_per_s, self.rate_bytes_per_s
        growth_s = min(self._growth_s, round_trip_s - self._round_trip_s, correction_s)
        self._growth_s, self._round_trip_s = round_trip_s - self._round_trip_s, round_trip_s
        if growth_s > self.jitter_bound_s / 2:  # A stall or a longer route lengthens the round trip once, a fade again.
            rate /= math.sqrt(1 + growth_s / packet_time_s)
        else:
            drift = RATE_DRIFT_GAIN * (self._residual_s / self.jitter_bound_s - TARGET_RESIDUAL_SHARE)
            error = min(max(correction_s / packet_time_s, -2), 2) + (drift if rate < budget else max(drift, 0))
            rate *= math.exp(-error * packet_time_s / (RATE_TIME_CONSTANT_S + 2 * packet_time_s))
        self.rate_bytes_per_s = min(max(rate, MIN_RATE_SHARE * budget), MAX_RATE_SHARE * budget)

    def _filter_minimum(self, round_trip_s: float, exchange_bytes: int, sent_s: float) -> None:
        """The minimum falls at once. It rises only if two intervals agree, and each of them has covered a pause."""
        self._min_exchange_bytes = min(self._min_exchange_bytes, exchange_bytes)
        self._interval_minimum = min(self._interval_minimum, (round_trip_s, exchange_bytes))
        self._interval_sample_count += 1
        age_s = sent_s - self._interval_start_s
        has_samples = self._interval_sample_count >= MIN_FILTER_SAMPLE_COUNT or age_s > 2 * DRAIN_INTERVAL_S
        if age_s > MIN_FILTER_DURATION_S and has_samples and self._drained_s > self._interval_start_s:
            minimum_s, minimum_bytes = self._interval_minimum
            minimum_s -= (minimum_bytes - self._min_exchange_bytes) / self.rate_bytes_per_s
            if abs(minimum_s - self._previous_minimum_s) < self.jitter_bound_s:
                self.min_round_trip_s = max(self.min_round_trip_s, min(self._previous_minimum_s, minimum_s))
            self._previous_minimum_s, self._interval_minimum = minimum_s, (math.inf, 0)
            self._interval_start_s, self._interval_sample_count = max(sent_s, self._drained_s), 0
        self.min_round_trip_s = min(self.min_round_trip_s, round_trip_s)
