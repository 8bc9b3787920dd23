"""The request times of the hub benchmark's towers."""

import numpy as np
from numpy.typing import NDArray

TOWER_COUNT = 300
BATCH_WINDOW_S = 0.004
"""A tower sends at most one request in this time, so a worker can rarely answer two in one datagram."""
MAX_REQUESTS_PER_S = 200.0 * TOWER_COUNT
"""At 4 rows per request, every tower then escalates 40% of 2,000 decisions/s."""


def draw_request_times(
    random: np.random.Generator, tower_count: int, requests_per_s: float, duration_s: float
) -> tuple[NDArray[np.float64], NDArray[np.intp]]:
    """Return the sorted times and the tower indices of the requests of `tower_count` towers.

    The rates are log-normal, so that 5% of the towers carry 25% of the traffic until they reach their peak rate.
    """
    max_rate, rates = MAX_REQUESTS_PER_S / TOWER_COUNT, random.lognormal(size=tower_count)
    total_rate = min(requests_per_s, max_rate * tower_count)
    while abs(rates.sum() / total_rate - 1) > 1e-4:
        rates = np.minimum(rates * total_rate / rates.sum(), max_rate)
    is_sent = random.random((round(duration_s / BATCH_WINDOW_S), tower_count)) < rates * BATCH_WINDOW_S
    window_indices, tower_indices = np.nonzero(is_sent)
    times_s = BATCH_WINDOW_S * (window_indices + random.random(tower_count)[tower_indices])
    order = times_s.argsort()
    return times_s[order], tower_indices[order]
