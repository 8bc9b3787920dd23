"""Keeps a tower's traffic from building a queue, also on a link that is slower than its budget."""

import math
from collections import deque

from cellcascade.config.links import LinkSettings

BASE_DELAY_SAMPLE_COUNT = 90
DELAY_FILTER_LENGTH = 3
WINDOW_GAIN_PER_ROUND_TRIP = 0.5
MIN_RETRANSMIT_TIMEOUT_S = 0.06
PACER_CATCH_UP_S = 0.003
"""A timer that is this late costs no throughput."""
ESCALATION_TIMEOUT_S = 0.06
MIN_WINDOW_ESCALATION_TIMEOUT_S = 0.2
ESCALATION_WINDOW_GAIN = 0.05
ESCALATION_WINDOW_RESET_S = 0.8


class Pacer:
    """Models the link as a queue that drains at the budget's rate. Sync sends only when that queue is empty."""

    def __init__(self, settings: LinkSettings, rate_bytes_per_s: float) -> None:
        self.rate_bytes_per_s = rate_bytes_per_s
        self.next_sync_s = 0.0
        self._settings = settings

    def record_exchange(self, request_bytes: int, response_bytes: int, now_s: float) -> None:
        settings = self._settings
        if not settings.sync_pacing:
            return
        size_bytes = request_bytes + response_bytes
        if settings.budget_per_direction:
            size_bytes = max(request_bytes, response_bytes)
        self.next_sync_s = max(self.next_sync_s, now_s - PACER_CATCH_UP_S) + size_bytes / self.rate_bytes_per_s


class SyncWindow:
    """The number of sync packets in flight: additive increase, halved on a loss or on delay above the target."""

    def __init__(self, settings: LinkSettings) -> None:
        self._packet_count = 2.0 if settings.sync_backoff else math.inf
        self._settings = settings
        self._base_round_trip_s = math.inf
        self._heartbeat_round_trips_s: deque[float] = deque(maxlen=BASE_DELAY_SAMPLE_COUNT)
        self._recent_round_trips_s: deque[float] = deque(maxlen=DELAY_FILTER_LENGTH)
        self._smoothed_round_trip_s = 0.1
        self._deviation_s = 0.0
        self._smoothed_host_delay_s = 0.0
        self._decreased_s = -math.inf
        self._is_late = False

    def get_packet_count(self) -> float:
        """One late packet halves the window until the next is on time, so a sudden slowdown adds no more packets."""
        return max(1.0, self._packet_count / 2) if self._is_late else self._packet_count

    def get_retransmit_timeout_s(self) -> float:
        return max(MIN_RETRANSMIT_TIMEOUT_S, 2 * self._smoothed_round_trip_s + 4 * self._deviation_s)

    def record_heartbeat(self, sent_s: float, now_s: float, host_delay_s: float) -> None:
        """Track the path's minimum round trip. The two lowest samples are ignored, as they may be mismeasured."""
        self._smooth_round_trip(now_s - sent_s)
        self._heartbeat_round_trips_s.append(now_s - sent_s - host_delay_s)
        round_trips_s = sorted(self._heartbeat_round_trips_s)
        self._base_round_trip_s = round_trips_s[min(2, len(round_trips_s) // 2)]

    def record_delivery(self, sent_s: float, now_s: float, host_delay_s: float, rate_bytes_per_s: float) -> None:
        """Adjust the window after a sync packet. `host_delay_s`, the time spent in both sockets, is not congestion."""
        self._smooth_round_trip(now_s - sent_s)
        if not self._settings.sync_backoff:
            return
        self._smoothed_host_delay_s += (host_delay_s - self._smoothed_host_delay_s) / 8
        self._recent_round_trips_s.append(now_s - sent_s - host_delay_s)
        target_s = self._base_round_trip_s + self._settings.sync_target_delay_ms / 1000
        self._is_late = self._recent_round_trips_s[-1] > target_s
        if min(self._recent_round_trips_s) > target_s:
            self.record_congestion(sent_s, now_s)
        elif self._is_late:
            self._packet_count = max(1.0, self._packet_count - WINDOW_GAIN_PER_ROUND_TRIP)
        else:
            # A window above the bandwidth-delay product would become a queue as soon as the link slowed down.
            max_packet_count = (
                0.5 + rate_bytes_per_s * (target_s + self._smoothed_host_delay_s) / self._settings.mtu_bytes
            )
            increased = self._packet_count + WINDOW_GAIN_PER_ROUND_TRIP / self._packet_count
            self._packet_count = min(increased, max(2.0, max_packet_count))

    def record_congestion(self, sent_s: float, now_s: float) -> None:
        """Halve the window, unless the packet was sent before the last decrease."""
        if sent_s >= self._decreased_s:
            self._decreased_s = now_s
            self._packet_count = max(1.0, self._packet_count / 2)

    def _smooth_round_trip(self, round_trip_s: float) -> None:
        self._deviation_s += (abs(round_trip_s - self._smoothed_round_trip_s) - self._deviation_s) / 4
        self._smoothed_round_trip_s += (round_trip_s - self._smoothed_round_trip_s) / 8


class EscalationWindow:
    """Limits escalations only after the link has answered nothing for a whole deadline.

    Escalations that exceed a slow link's rate would otherwise fill its queue, and then every request would be late,
    control calls included. Delay is not a signal here, because it includes the hub model's running time.
    """

    def __init__(self, settings: LinkSettings) -> None:
        self._settings = settings
        self._window_bytes = math.inf
        self._reset_s = math.inf
        self._queued: deque[tuple[float, int]] = deque()
        """The send time and size of each request that may still be in the link's queue."""
        self._queued_bytes = 0

    def record_request(self, size_bytes: int, now_s: float) -> None:
        self._apply_timeout(now_s)
        self._queued.append((now_s, size_bytes))
        self._queued_bytes += size_bytes

    def record_response(self, sent_s: float) -> None:
        """A response of any class, from any machine, shows that all requests up to `sent_s` have left the queue."""
        while self._queued and self._queued[0][0] <= sent_s:
            size_bytes = self._queued.popleft()[1]
            self._queued_bytes -= size_bytes
            self._window_bytes += ESCALATION_WINDOW_GAIN * size_bytes

    def is_open(self, now_s: float) -> bool:
        self._apply_timeout(now_s)
        return self._queued_bytes < self._window_bytes or not self._settings.escalation_backoff

    def _apply_timeout(self, now_s: float) -> None:
        if now_s >= self._reset_s:
            self._window_bytes = self._reset_s = math.inf
        min_bytes = self._settings.mtu_bytes / 2
        timeout_s = ESCALATION_TIMEOUT_S if self._window_bytes > min_bytes else MIN_WINDOW_ESCALATION_TIMEOUT_S
        if self._queued and now_s > self._queued[0][0] + timeout_s:
            if self._queued_bytes >= min(self._window_bytes, 2 * self._settings.mtu_bytes):
                self._window_bytes = max(min_bytes, min(self._window_bytes, self._queued_bytes) / 2)
                self._reset_s = now_s + ESCALATION_WINDOW_RESET_S
            self._queued.clear()
            self._queued_bytes = 0
