"""Measures a link's rate from the responses that leave a growing queue. This module performs no I/O."""

import math

from cellcascade.link.datagram.flow import Exchange

FADE_GROWTH_COUNT = 3
"""A stall or a longer route lengthens the round trip at most once per direction, and a fade with every packet."""
MIN_QUEUE_S = 0.03
"""A sudden rise of the jitter looks like a shorter queue that grows."""


class DeliveryRateMeter:
    """Starts at the first of a run of responses that have all waited in a queue, so that the link was never idle."""

    def __init__(self, arrival_s: float, queue_s: float) -> None:
        self._start_s, self._max_queue_s = arrival_s, queue_s
        self._growth_count = 1
        self._request_bytes = self._response_bytes = 0

    def measure_rate(self, exchange: Exchange, response_bytes: int, queue_s: float, jitter_s: float) -> float:
        """Return the bytes per second of the busier direction if `queue_s` shows a fade, and otherwise infinity."""
        self._request_bytes += exchange.request_bytes
        self._response_bytes += response_bytes
        if queue_s < self._max_queue_s + jitter_s:
            return math.inf
        self._max_queue_s = queue_s
        self._growth_count += 1
        if queue_s < MIN_QUEUE_S or self._growth_count < FADE_GROWTH_COUNT or exchange.arrival_s <= self._start_s:
            return math.inf
        return max(self._request_bytes, self._response_bytes) / (exchange.arrival_s - self._start_s)
