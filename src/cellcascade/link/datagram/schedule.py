"""Divides the slack of an escalation among a tower's batching, its precision and its transfers.

The slack is the time that a row can wait and still be answered. What this schedule leaves of it separates the row's
first transmission from its last copy (journal/escalation-schedule.md). This module performs no I/O.
"""

import math
from typing import NamedTuple

import msgspec

MAX_TICK_S = 0.007
"""A wake-up and a model call cost more than ten rows. The rest of the local deadline must absorb a stall."""
_POLL_INTERVAL_S, _MAX_CHEAP_CALL_S, _AVALANCHE_SHARE = 0.004, 0.0003, 0.2
HOST_TIME_S = 0.001
"""The least time that the tower and the hub need for a row."""
_BATCHING_SHARE, _MAX_BATCHING_SHARE, _FRAGMENT_SHARE = 1 / 6, 0.4, 1 / 3
_LOSSY_TICK_SHARE = 2 / 3
"""A shorter tick leaves more time between the first and the last attempt, so that fewer bursts cover both."""
_COPY_SLACK_S, _MAX_COPY_SLACK_S = 0.014, 0.028
"""Copies against independent loss need only the first, and the jitter. From the second on, a retry can replace them."""
_RETRY_SLACK_S = 0.032
"""Enough for a retry on a short link. Batching may use all slack beyond it."""
_MIN_FRAGMENT_TIME_S = 0.004
_TARGET_MISS_RATE, _MAX_ATTEMPT_COUNT = 2e-5, 4


class Schedule(msgspec.Struct, frozen=True):
    slack_s: float = math.inf
    tick_s: float = MAX_TICK_S
    """A busy tower does all its I/O at this interval."""
    send_interval_s: float = MAX_TICK_S
    """The shortest time between the first transmissions of two batches, unless the first one is full."""
    exact_time_s: float = math.inf
    """How much longer a batch of exact rows may occupy the link than a compact one."""
    fragment_time_s: float = math.inf
    """How long a fragment of a transfer may occupy the link."""
    attempt_count: int = 1


class PathState(NamedTuple):
    slack_s: float
    loss_rate: float
    has_random_loss: bool
    host_delay_s: float
    """What a row usually waits beyond this schedule: for both models, and behind other work of both hosts."""
    hub_interval_s: float
    """The time between datagrams that the hub asks for."""
    is_rate_limited: bool
    is_link_busy: bool
    link_interval_s: float
    """The time between datagrams that leaves enough of a busy link to their rows."""
    has_independent_loss: bool = False
    jitter_s: float = 0.0


def plan_schedule(path: PathState) -> Schedule:
    if path.slack_s <= 0:
        return Schedule(path.slack_s)
    # Less slack means more wake-ups. Without the bound, a delay from a busy CPU would reinforce itself.
    slack_s = max(path.slack_s - path.host_delay_s, 0.7 * path.slack_s)
    batching_s = _compute_batching_time_s(slack_s)
    link_interval_s = min(path.link_interval_s, _MAX_BATCHING_SHARE * (path.slack_s - 2 * path.host_delay_s))
    attempt_count = min(math.ceil(math.log(_TARGET_MISS_RATE, min(path.loss_rate, 0.5))), _MAX_ATTEMPT_COUNT)
    min_tick_s = batching_s
    if path.has_independent_loss and slack_s < _MAX_COPY_SLACK_S:
        min_tick_s = max(batching_s, slack_s - _COPY_SLACK_S - path.jitter_s)
    elif path.has_random_loss and attempt_count > 2 and not path.has_independent_loss:
        min_tick_s = max(_LOSSY_TICK_SHARE * batching_s, HOST_TIME_S)
    tick_s = min(max(min_tick_s, link_interval_s), MAX_TICK_S)
    max_interval_s = max(_compute_batching_time_s(path.slack_s), path.is_rate_limited * _MAX_BATCHING_SHARE * slack_s)
    send_interval_s = max(tick_s, link_interval_s, min(path.hub_interval_s, max_interval_s))
    exact_time_s = max(slack_s - _RETRY_SLACK_S, batching_s / 2)
    fragment_time_s = max(_FRAGMENT_SHARE * slack_s, _MIN_FRAGMENT_TIME_S)
    if path.is_link_busy:  # A transfer is slow then anyway, and many rows wait behind each of its fragments.
        fragment_time_s = min(batching_s, fragment_time_s)
    return Schedule(path.slack_s, tick_s, send_interval_s, exact_time_s, fragment_time_s, attempt_count)


def compute_poll_interval_s(tick_s: float, call_time_s: float, escalation_share: float) -> float:
    """Return how often a busy tower reads its clients. A row waits for the poll, and then for the model's call.

    Only a costly call or an avalanche of escalations justifies a longer wait (journal/tower-latency.md).
    """
    is_costly = call_time_s > _MAX_CHEAP_CALL_S or escalation_share > _AVALANCHE_SHARE
    can_wait = is_costly and MAX_TICK_S - call_time_s > _POLL_INTERVAL_S
    interval_s = MAX_TICK_S - call_time_s if can_wait else _POLL_INTERVAL_S
    return interval_s if interval_s < tick_s else tick_s


def _compute_batching_time_s(slack_s: float) -> float:
    return max(_BATCHING_SHARE * slack_s, slack_s - _RETRY_SLACK_S, HOST_TIME_S)
