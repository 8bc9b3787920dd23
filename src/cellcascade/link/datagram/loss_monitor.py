"""Tells the causes of unanswered requests apart: random loss, a policer and a lower MTU. It performs no I/O."""

import math
from collections import deque

from cellcascade.link.datagram.flow import Exchange

_SETTLING_TIME_S = 0.3
"""An exchange without a response at this age is lost."""
_MAX_LOSS_RUN = 3
"""A longer run on one flow is an outage or a dead worker, against which redundancy is useless."""
_LOSS_SAMPLE_COUNT, _WINDOW_SAMPLE_COUNT = 2000, 100
_CONGESTION_LOSS = 0.2
"""A window that loses this much more than the link's random loss indicates a policer. Half as much confirms one."""
_MIN_LOST_COUNT, _MAX_LIGHT_LOSS = 0.1, 0.07
_POLICED_RATE_GROWTH = 1.02
_MAX_WINDOW_S = 100.0
"""A policed rate expires if it has not been tested for this long."""
_BLACK_HOLE_LOSS_COUNT = 8
_BURST_TIME_S, _MIN_BURST_SHARE, _BURST_SAMPLE_COUNT = 0.005, 0.25, 100
"""A link has bursts unless it repeats fewer than that share of the losses that bursts of that mean length would."""


class LossMonitor:
    """Lowers the rate after heavy loss, and keeps it there only if the loss then falls."""

    def __init__(self) -> None:
        self.policed_bytes_per_s = math.inf
        """The limit on the sum of each exchange's larger datagram."""
        self.policed_until_s = -math.inf
        """When the exchanges so far have passed at that rate."""
        self._unsettled: deque[Exchange] = deque()
        self.lost_count, self.exchange_count = 0.0, 20.0
        self._random_loss = self._loss_before_reduction = 0.0
        self._repeated_count = self._expected_repeated_count = 0.0
        """The losses that directly followed a first loss, and the number that bursts would have caused."""
        self._first_loss_s: float | None = None
        self._is_previous_lost = False
        self._start_window(-math.inf)

    def get_loss_rate(self) -> float:
        """Return the share of exchanges that get no response. Few samples give a high estimate."""
        return (self.lost_count + 1) / self.exchange_count

    def get_measured_loss_rate(self) -> float:
        """Like `get_loss_rate`, but without its assumed loss, which would show a new link as lossy."""
        return self.lost_count / self.exchange_count

    def is_lossless(self) -> bool:
        return self.lost_count < _MIN_LOST_COUNT and self.exchange_count > _WINDOW_SAMPLE_COUNT

    def has_random_loss(self) -> bool:
        return self.lost_count > 1 and self.policed_bytes_per_s == math.inf

    def has_light_loss(self) -> bool:
        """Return whether the link has random loss that is too light to come from a policer that is still undetected."""
        is_light = _MIN_LOST_COUNT <= self.lost_count < _MAX_LIGHT_LOSS * self.exchange_count
        return is_light and self.policed_bytes_per_s == math.inf

    def has_independent_loss(self) -> bool:
        """Return whether the link has light loss, and enough of it has shown that it does not come in bursts."""
        return self._repeated_count + 1 < _MIN_BURST_SHARE * self._expected_repeated_count and self.has_light_loss()

    def record_request(self, exchange: Exchange) -> None:
        self._unsettled.append(exchange)
        if self.policed_bytes_per_s < math.inf:
            duration_s = max(exchange.request_bytes, exchange.response_bytes) / self.policed_bytes_per_s
            backlog_s = min(max(self.policed_until_s - exchange.sent_s, 0), _SETTLING_TIME_S)
            self.policed_until_s = exchange.sent_s + backlog_s + duration_s

    def settle_exchanges(self, now_s: float) -> None:
        if now_s > self._window_start_s + _MAX_WINDOW_S and self.policed_bytes_per_s < math.inf:
            self.policed_bytes_per_s, self.policed_until_s, self._loss_before_reduction = math.inf, -math.inf, 0.0
            self._start_window(now_s)
        unsettled, decay = self._unsettled, 1 - 1 / _LOSS_SAMPLE_COUNT
        while unsettled and unsettled[0].sent_s < now_s - _SETTLING_TIME_S:
            exchange = unsettled.popleft()
            flow = exchange.flow
            if (is_lost := exchange.arrival_s == math.inf) or self._is_previous_lost:
                self._record_loss_pair(exchange.sent_s, is_lost)
            if is_lost:
                flow.loss_run_length += 1
                continue
            lost_count: float = flow.loss_run_length * (flow.loss_run_length <= _MAX_LOSS_RUN)
            flow.loss_run_length = 0
            if exchange.is_worker_backlogged:  # Copies against its drops would sustain the backlog, so keep the ratio.
                lost_count = self.lost_count / max(self.exchange_count - self.lost_count, 1)
            self.lost_count = decay * self.lost_count + lost_count
            self.exchange_count = decay * self.exchange_count + lost_count + 1
            if self._window_start_s == -math.inf:
                self._start_window(exchange.sent_s)
            elif exchange.sent_s > self._window_start_s:
                self._window_bytes += max(exchange.request_bytes, exchange.response_bytes)
                self._window_lost_count += lost_count
                self._window_count += lost_count + 1
                if self._window_count >= _WINDOW_SAMPLE_COUNT:
                    self._finish_window(exchange.sent_s, now_s)

    def _record_loss_pair(self, sent_s: float, is_lost: bool) -> None:
        """Only the second exchange of a run counts, so that an outage is one sample."""
        if self._first_loss_s is not None:
            decay, burst_probability = (
                1 - 1 / _BURST_SAMPLE_COUNT,
                math.exp((self._first_loss_s - sent_s) / _BURST_TIME_S),
            )
            if burst_probability > _MIN_BURST_SHARE / 2:
                self._repeated_count = decay * self._repeated_count + (1 if is_lost else 0)
                self._expected_repeated_count = decay * self._expected_repeated_count + burst_probability
        self._first_loss_s, self._is_previous_lost = None if self._is_previous_lost else sent_s, is_lost

    def _start_window(self, start_s: float) -> None:
        self._window_start_s = start_s
        self._window_count = self._window_lost_count = self._window_bytes = 0.0

    def _finish_window(self, end_s: float, now_s: float) -> None:
        loss = self._window_lost_count / self._window_count
        previous_loss, self._loss_before_reduction = self._loss_before_reduction, 0.0
        if previous_loss and loss > 0.7 * previous_loss:
            self._random_loss, self.policed_bytes_per_s = loss, math.inf
        elif loss > self._random_loss + _CONGESTION_LOSS / (1 if self.policed_bytes_per_s == math.inf else 2):
            self.policed_bytes_per_s = self._window_bytes / (end_s - self._window_start_s)
            self._loss_before_reduction, end_s = loss, now_s
        elif self.policed_bytes_per_s == math.inf:
            self._random_loss += (min(loss, _CONGESTION_LOSS / 2) - self._random_loss) / 4
        else:
            self.policed_bytes_per_s *= _POLICED_RATE_GROWTH ** min(max(end_s - self._window_start_s, 1), _MAX_WINDOW_S)
        self._start_window(end_s)


class PathMtu:
    """Falls back to `min_bytes` when only large packets vanish, until a probe of `max_bytes` returns (RFC 8899)."""

    def __init__(self, min_bytes: int, max_bytes: int) -> None:
        self.min_bytes = min_bytes
        self.max_bytes = self.size_bytes = max_bytes
        self._losses: list[Exchange] = []

    def is_suspect(self) -> bool:
        """Return whether a probe should confirm `size_bytes`."""
        return len(self._losses) > 1

    def record_loss(self, exchange: Exchange) -> None:
        """`exchange` has been lost, although its machine answers other requests."""
        if self.min_bytes < _get_packet_bytes(exchange) <= self.size_bytes:
            self._losses.append(exchange)
            if len(self._losses) == _BLACK_HOLE_LOSS_COUNT:  # Losses expire in groups, with no delivery between them.
                self._losses = list(filter(self._may_be_too_large, self._losses))
            if len(self._losses) == _BLACK_HOLE_LOSS_COUNT:
                self.size_bytes, self._losses = self.min_bytes, []

    def _may_be_too_large(self, exchange: Exchange) -> bool:
        """Return whether, in one direction, the flow of `exchange` has since carried no packet as large."""
        sizes = exchange.request_bytes, exchange.response_bytes
        return any(
            lost_bytes > max([self.min_bytes, *(size for size, sent_s in times_s.items() if sent_s >= exchange.sent_s)])
            for lost_bytes, times_s in zip(sizes, exchange.flow.delivery_times_s, strict=True)
        )

    def record_delivery(self, exchange: Exchange, response_bytes: int) -> None:
        if (request_bytes := exchange.request_bytes) > self.min_bytes:
            exchange.flow.delivery_times_s[0][request_bytes] = exchange.sent_s
        if response_bytes > self.min_bytes:
            exchange.flow.delivery_times_s[1][response_bytes] = exchange.sent_s
        if self._losses:
            delivered_bytes = max(request_bytes, response_bytes)
            self._losses = [lost for lost in self._losses if _get_packet_bytes(lost) > delivered_bytes]
        if request_bytes == response_bytes == self.max_bytes:
            self.size_bytes = self.max_bytes


def _get_packet_bytes(exchange: Exchange) -> int:
    return max(exchange.request_bytes, exchange.response_bytes)
