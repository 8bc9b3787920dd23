"""The clock in which a tower and a hub machine exchange deadlines.

A time daemon changes the rate of CLOCK_MONOTONIC, chrony by up to 8.3%, which consumes an escalation's slack long
before the next heartbeat. CLOCK_MONOTONIC_RAW keeps the hardware's rate, so sessions count in that clock.
"""

import time

_MAX_READ_TIME_S = 1e-4
_MAX_READ_COUNT = 4


def measure_raw_offset_s() -> float:
    """Return CLOCK_MONOTONIC_RAW minus CLOCK_MONOTONIC. A reading that was preempted is repeated."""
    for _ in range(_MAX_READ_COUNT):
        start_s, raw_s, end_s = time.monotonic(), time.clock_gettime(time.CLOCK_MONOTONIC_RAW), time.monotonic()
        if end_s - start_s < _MAX_READ_TIME_S:
            break
    return raw_s - end_s
