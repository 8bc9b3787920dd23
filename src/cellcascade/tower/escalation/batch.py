"""A batch of escalated rows and its attempts, and the cause of its miss. This module performs no I/O."""

import math

import msgspec

from cellcascade.link.datagram.flow import Exchange
from cellcascade.protocol.client import FallbackReason
from cellcascade.telemetry.escalations import MissCause
from cellcascade.tower.escalation.worker_selector import HubWorker
from cellcascade.tower.row import UncertainRow


class Batch(msgspec.Struct, eq=False):
    rows: list[UncertainRow]
    """They share one model, and are in order of priority."""
    body: bytes
    flags: int
    """The DecisionFlag and the coarse level of its answers."""
    answer_bytes: int
    request_bytes: int
    response_bytes: int
    """Both on the wire, if the batch travels alone."""
    expiry_s: float
    """The earliest deadline of the rows that have no decision yet, or infinity if there is none."""
    message_id: int = 0
    workers: list[HubWorker] = []
    """The worker that must compute it, and then those that have had it before or have it as a backup."""
    attempts: list[tuple[HubWorker, Exchange]] = []
    remaining_attempt_count: int = 0
    overdue_s: float = math.inf
    """When the latest attempt counts as lost."""
    last_attempt_s: float = math.inf
    """The latest time at which an attempt is likely to be answered in time."""
    earliest_attempt_s: float = math.inf
    next_attempt_s: float = math.inf
    """The next attempt may join another datagram from the first of these times, and needs its own at the second."""
    is_timed: bool = False
    """Whether the next attempt waits for `next_attempt_s`. Otherwise it leaves on the tower's last tick before then."""
    refusal: FallbackReason = FallbackReason.NONE


def find_miss_cause(
    batch: Batch, row: UncertainRow, fallback_s: float, tick_s: float, hub_answered_s: float
) -> MissCause:
    """Return why `row` had no answer at `fallback_s`, once late responses have had time to arrive.

    `hub_answered_s` is the time of the latest response from any of the hub's machines.
    """
    worker, first = batch.attempts[0]
    if batch.refusal == FallbackReason.GENERATION_UNAVAILABLE:
        return MissCause.GENERATION_UNAVAILABLE
    if first.arrival_s < math.inf:
        read_delay_s = fallback_s - first.arrival_s if first.arrival_s < row.deadline_s and not batch.refusal else 0
        delays_s = {
            MissCause.TOWER_STALL: first.sent_s - row.issued_s - tick_s + read_delay_s,
            MissCause.LINK_DELAY: first.get_round_trip_s() - worker.round_trip_s,
            MissCause.HUB_QUEUE: first.hold_s + max(row.deadline_s - first.arrival_s, 0),
        }
        return max(delays_s, key=delays_s.__getitem__)
    if worker.unanswered and worker.unanswered[0][0] <= row.deadline_s:
        return MissCause.FAILOVER if hub_answered_s > row.deadline_s else MissCause.HUB_UNREACHABLE
    if worker.advice.rate_limit:
        return MissCause.HUB_QUEUE
    was_late = first.sent_s - row.issued_s > max(row.deadline_s - first.sent_s - worker.round_trip_s, 2 * tick_s)
    return MissCause.TOWER_STALL if was_late else MissCause.LINK_LOSS
