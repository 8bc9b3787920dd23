"""Estimates a tower link's rate, round trips and jitter, and predicts when an exchange returns.

The model is a FIFO queue for each direction, each drained at its estimated rate, followed by the flow's round trip.
A response that arrives outside the predicted range corrects the queues, and the rate integrates those corrections.
Random loss and jitter are therefore no congestion (journal/link-scheduler.md). This module performs no I/O.
"""

import math
from collections import deque

from cellcascade.link.budget.buckets import TrafficClass
from cellcascade.link.datagram.delivery_rate import DeliveryRateMeter
from cellcascade.link.datagram.flow import Exchange, Flow

RATE_TIME_CONSTANT_S = 0.1
"""Queue corrections that add up to this much change the rate by a factor of e."""
RATE_DRIFT_GAIN, TARGET_RESIDUAL_SHARE = 0.12, 0.85
"""Without corrections, the rate drifts until responses are as late as the mean jitter. So it rises after a fade."""
RATE_REGRESSION_GAIN = 0.05
"""The step of a least-squares filter: the residual is independent of the exchange's size only at the true rate."""
MIN_RATE_SHARE, MAX_RATE_SHARE = 1 / 32, 16
PING_INTERVAL_S, FAST_PING_INTERVAL_S = 1.0, 0.1
"""A longer route and a standing queue look alike. A ping on a drained link tells them apart, as BBR's ProbeRTT does."""
PING_COUNT = 3
JITTER_SAMPLE_COUNT = 64
MIN_JITTER_BOUND_S, INITIAL_JITTER_BOUND_S = 0.0015, 0.01
MAX_PENDING_COUNT = 1024
UPLINK_RECOVERY_FACTOR = 1.002
"""Per row exchange during a download. A downlink queue hides an uplink estimate that is too low, so it must rise."""
DIRECTION_TIMEOUT_S = 1.0
"""A direction that has had no traffic of its own for this long takes the rate of the other."""

_CONTROL, _SYNC = TrafficClass.CONTROL, TrafficClass.SYNC


class LinkModel:
    def __init__(self, budget_bytes_per_s: float) -> None:
        self.budget_bytes_per_s = self.rate_bytes_per_s = self.uplink_bytes_per_s = budget_bytes_per_s
        self._downloaded_s = self._uploaded_s = -math.inf
        """When the last answered fragment of a download was sent, and the last answered row or uploaded fragment."""
        self.jitter_bound_s = INITIAL_JITTER_BOUND_S
        """How much later than predicted a response may be without implying a queue."""
        self.uplink_idle_s = self.downlink_idle_s = -math.inf
        self.ping_due_s = math.inf
        self._pending: deque[Exchange] = deque(maxlen=MAX_PENDING_COUNT)
        self._jitter_sample_count = 4
        self._link_time_s = self._request_time_s = self._residual_s = 0.0
        """Of the previous response: the transmission time of its exchange and of its request, and its jitter."""
        self._is_late = False
        """Whether the previous response was later than jitter explains. A row alone may have waited on the uplink."""
        self._meter: DeliveryRateMeter | None = None
        """Set while every response has waited in a queue."""
        self._min_exchange_bytes = math.inf
        self._ping_excesses_s: deque[float] = deque(maxlen=PING_COUNT)
        self._pinged_s = -math.inf
        self._late_flow: Flow | None = None
        """The flow whose late response has made the next ping due."""
        self._sent_until_s = -math.inf
        """When the link would be idle without any correction."""

    def set_budget(self, budget_bytes_per_s: float) -> None:
        if budget_bytes_per_s != self.budget_bytes_per_s:
            self.budget_bytes_per_s = self.rate_bytes_per_s = self.uplink_bytes_per_s = budget_bytes_per_s

    def copy_rates(self, source: "LinkModel") -> None:
        self.rate_bytes_per_s, self.uplink_bytes_per_s = source.rate_bytes_per_s, source.uplink_bytes_per_s

    def get_drain_end_s(self, now_s: float) -> float:
        """Return the time before which traffic that saturates the link must not send."""
        return self.downlink_idle_s + self._get_pause_s() if now_s >= self.ping_due_s else -math.inf

    def is_stalled(self, has_rows: bool, now_s: float) -> bool:
        """Return whether the next fragment is overdue, or follows a late response. Either is the first sign of a fade.

        Without rows to protect, the delays of the hub and of the link may add up.
        """
        for exchange in self._pending:
            if exchange.traffic_class is _SYNC:
                bounds_s = exchange.flow.delay.get_bound_s(), self.jitter_bound_s
                margin_s = max(bounds_s) if has_rows else sum(bounds_s)
                return self._is_late or now_s >= exchange.finish_s + exchange.flow.min_round_trip_s + margin_s
        return False

    def start_ping(self, flow: Flow, now_s: float) -> bool:
        """Return whether a ping must precede the next request of `flow`. Traffic without a pause is not saturating."""
        is_drained = now_s >= min(self._sent_until_s, self.downlink_idle_s) + self._get_pause_s()
        path_difference_s = abs((self._late_flow or flow).min_round_trip_s - flow.min_round_trip_s)
        is_suitable = is_drained and path_difference_s < self.jitter_bound_s
        if now_s >= self.ping_due_s + (0 if is_suitable else PING_INTERVAL_S / 2):
            self._pinged_s, self.ping_due_s, self._late_flow = now_s, math.inf, None
            return True
        return False

    def record_ping(self, ping: Exchange, flows: list[Flow]) -> None:
        """Raise the minimum round trip if the last pings agree on a longer one.

        A new route probably applies to all `flows`. The next response lowers the minimum of any other again.
        """
        excesses_s, bound_s = self._ping_excesses_s, self.jitter_bound_s
        excesses_s.append(max(ping.get_round_trip_s() - ping.flow.min_round_trip_s, 0.0))
        if len(excesses_s) == PING_COUNT and max(excesses_s) - (step_s := min(excesses_s)) < bound_s:
            self._ping_excesses_s = deque([excess_s - step_s for excess_s in excesses_s], PING_COUNT)
            for flow in flows if step_s > bound_s else [ping.flow]:
                flow.min_round_trip_s += step_s
            if step_s > bound_s:  # The errors of the old minimum have counted as jitter, which would hide a queue.
                self.jitter_bound_s = max(bound_s / 2, MIN_JITTER_BOUND_S)
        elif excesses_s[-1] > bound_s:
            self.ping_due_s, self._late_flow = self._pinged_s + FAST_PING_INTERVAL_S, ping.flow

    def predict_finish_s(self, request_bytes: int, response_bytes: int, now_s: float) -> float:
        """Return when the response to a request that is sent at `now_s` can arrive, less its flow's round trip."""
        rate, uplink_idle_s, downlink_idle_s = self.rate_bytes_per_s, self.uplink_idle_s, self.downlink_idle_s
        uplink_end_s = (now_s if now_s > uplink_idle_s else uplink_idle_s) + request_bytes / self.uplink_bytes_per_s
        return (uplink_end_s if uplink_end_s > downlink_idle_s else downlink_idle_s) + response_bytes / rate

    def record_request(self, exchange: Exchange) -> None:
        request_bytes, response_bytes, sent_s = exchange.request_bytes, exchange.response_bytes, exchange.sent_s
        duration_s = (request_bytes if request_bytes > response_bytes else response_bytes) / self.rate_bytes_per_s
        self._sent_until_s = (sent_s if sent_s > self._sent_until_s else self._sent_until_s) + duration_s
        self._pending.append(exchange)
        self._enqueue_exchange(exchange)

    def record_response(self, exchange: Exchange, response_bytes: int) -> None:
        flow, round_trip_s = exchange.flow, exchange.get_round_trip_s()
        if (exchange_bytes := exchange.request_bytes + response_bytes) < self._min_exchange_bytes:
            self._min_exchange_bytes = exchange_bytes
        if round_trip_s < flow.min_round_trip_s:
            flow.min_round_trip_s = max(round_trip_s, 0.0)
        if not exchange.is_pending:
            return
        while self._pending and exchange.is_pending:
            self._pending.popleft().is_pending = False
        rate, bound_s, excess_s = self.rate_bytes_per_s, self.jitter_bound_s, round_trip_s - flow.min_round_trip_s
        predicted_s = exchange.finish_s + (response_bytes - exchange.response_bytes) / rate
        uplink_rate = self.uplink_bytes_per_s
        min_time_s = self._min_exchange_bytes * (1 / uplink_rate + 1 / rate) / 2
        error_s = exchange.sent_s + excess_s + min_time_s - predicted_s
        jitter_s = abs(error_s - self._residual_s)
        jitter_s = jitter_s if jitter_s < bound_s else bound_s
        self._jitter_sample_count += self._jitter_sample_count < JITTER_SAMPLE_COUNT
        self.jitter_bound_s += (MIN_JITTER_BOUND_S + 3 * jitter_s - bound_s) / self._jitter_sample_count
        residual_s = bound_s if error_s > bound_s else error_s if error_s > -bound_s / 4 else -bound_s / 4
        request_time_s, response_time_s = exchange.request_bytes / uplink_rate, response_bytes / rate
        link_time_s, correction_s = request_time_s + response_time_s, error_s - residual_s
        packet_time_s = request_time_s if request_time_s > response_time_s else response_time_s
        is_uplink, budget = self._record_direction(exchange), self.budget_bytes_per_s
        own_rate, step_s = uplink_rate if is_uplink else rate, link_time_s - self._link_time_s
        if self._has_two_rates(exchange.sent_s):  # Only the time in its own direction depends on `own_rate`.
            request_step_s = request_time_s - self._request_time_s
            step_s = request_step_s if is_uplink else step_s - request_step_s
        self._request_time_s = request_time_s
        own_rate *= self._compute_rate_factor(residual_s, correction_s, step_s, packet_time_s, own_rate)
        if (queue_s := excess_s + min_time_s - link_time_s) < bound_s:
            self._meter = None
        elif self._meter is None:
            self._meter = DeliveryRateMeter(exchange.arrival_s, queue_s)
        else:
            own_rate = min(own_rate, self._meter.measure_rate(exchange, response_bytes, queue_s, bound_s / 2))
        if not MIN_RATE_SHARE * budget < own_rate < MAX_RATE_SHARE * budget:
            own_rate = min(max(own_rate, MIN_RATE_SHARE * budget), MAX_RATE_SHARE * budget)
        self._set_rate(own_rate, is_uplink, exchange.sent_s)
        self._is_late = correction_s > (0 if self._is_late or exchange.traffic_class is _SYNC else bound_s)
        self._link_time_s, self._residual_s = link_time_s, residual_s
        if correction_s > bound_s or rate < 0.9 * budget:
            interval_s = FAST_PING_INTERVAL_S if correction_s > bound_s else PING_INTERVAL_S
            self.ping_due_s = min(self.ping_due_s, max(self._pinged_s + interval_s, exchange.sent_s))
            self._late_flow = flow if correction_s > bound_s else self._late_flow
        if correction_s:
            self.downlink_idle_s = exchange.finish_s = predicted_s + correction_s
            self.uplink_idle_s = self.downlink_idle_s - response_bytes / rate
            for later in self._pending:
                self._enqueue_exchange(later)

    def _record_direction(self, exchange: Exchange) -> bool:
        """Return whether `exchange` measures the uplink."""
        if exchange.traffic_class is _CONTROL:
            return False
        if exchange.traffic_class is _SYNC and exchange.response_bytes > exchange.request_bytes:
            self._downloaded_s = exchange.sent_s
            return False
        self._uploaded_s = exchange.sent_s
        return True

    def _has_two_rates(self, sent_s: float) -> bool:
        return sent_s <= self._downloaded_s + DIRECTION_TIMEOUT_S and sent_s <= self._uploaded_s + DIRECTION_TIMEOUT_S

    def _set_rate(self, rate: float, is_uplink: bool, sent_s: float) -> None:
        """While rows and a download share the link, each measures its own direction. The uplink is never faster."""
        if not self._has_two_rates(sent_s):
            self.rate_bytes_per_s = self.uplink_bytes_per_s = rate
        elif is_uplink:
            self.uplink_bytes_per_s = min(UPLINK_RECOVERY_FACTOR * rate, self.rate_bytes_per_s)
            self.rate_bytes_per_s = max(self.rate_bytes_per_s, rate)
        else:
            self.rate_bytes_per_s, self.uplink_bytes_per_s = rate, min(self.uplink_bytes_per_s, rate)

    def _get_pause_s(self) -> float:
        return 1.5 * self.jitter_bound_s

    def _enqueue_exchange(self, exchange: Exchange) -> None:
        finish_s = self.predict_finish_s(exchange.request_bytes, exchange.response_bytes, exchange.sent_s)
        start_s = exchange.sent_s if exchange.sent_s > self.uplink_idle_s else self.uplink_idle_s
        self.uplink_idle_s = start_s + exchange.request_bytes / self.uplink_bytes_per_s
        self.downlink_idle_s = exchange.finish_s = finish_s

    def _compute_rate_factor(
        self, residual_s: float, correction_s: float, step_s: float, packet_time_s: float, rate: float
    ) -> float:
        bound_s = self.jitter_bound_s
        weight = packet_time_s / (RATE_TIME_CONSTANT_S + 2 * packet_time_s)
        level = (residual_s - TARGET_RESIDUAL_SHARE * (bound_s - MIN_JITTER_BOUND_S)) / bound_s
        slope = (residual_s - self._residual_s) * step_s / (step_s * step_s + bound_s * bound_s)
        drift = weight * RATE_DRIFT_GAIN * level + RATE_REGRESSION_GAIN * slope
        if drift < 0 and rate >= self.budget_bytes_per_s:
            drift = 0.0
        correction = correction_s and weight * min(max(correction_s / packet_time_s, -2), 2)
        return math.exp(-correction - drift)
