"""Decides which frame of a tower's concurrent calls is sent next, and when."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random

from cellcascade.link.budget.buckets import TrafficClass
from cellcascade.link.datagram.envelope import CALL_CHANNEL
from cellcascade.link.datagram.flow import Exchange, Flow
from cellcascade.link.datagram.frames import SLOT_COUNT, RequestKind
from cellcascade.link.datagram.link_scheduler import EXPIRY_INTERVAL_S, LinkScheduler
from cellcascade.link.datagram.outgoing_call import OutgoingCall
from cellcascade.link.datagram.tower_session import MachineState, TowerSession
from cellcascade.link.rpc import CallError, UnreachableError

SEND_AHEAD_S = 0.002
"""A sender that waits for the link may start this long before it is idle, because timers are late."""
MIN_RETRANSMIT_TIMEOUT_S = 0.06


@dataclass(eq=False, slots=True)
class ScheduledCall:
    machine: MachineState
    traffic_class: TrafficClass
    slot: int
    message: bytes
    timeout_s: float
    on_finished: Callable[[tuple[int, bytes] | CallError], None]
    is_long_poll: bool = False
    session: TowerSession | None = None
    attempt: OutgoingCall | None = None
    """The call's progress in `session`. A new session or a lower path MTU starts the call again."""
    disconnected_since_s: float = math.inf
    blocked_since_s: float = math.inf
    """Since when it has waited for the control reserve of an unreachable hub, with no frame in flight."""

    @property
    def is_sync(self) -> bool:
        return self.traffic_class is TrafficClass.SYNC

    def get_expiry_s(self, since_s: float) -> float:
        """Return when a silence from `since_s` fails the call. `timeout_s` excludes the link's round trip."""
        return since_s + self.timeout_s + self.machine.heartbeat_round_trip_s


class CallScheduler:
    """Serves calls in arrival order. Data frames wait until the link is idle, and loss does not slow them."""

    def __init__(self, scheduler: LinkScheduler, random: Random) -> None:
        self.calls: list[ScheduledCall] = []
        self.is_run_needed = False
        """A response or a change of `calls` has made `send_frames` due before the time that it returned."""
        self._scheduler = scheduler
        self._random = random
        self._transfer: tuple[ScheduledCall, OutgoingCall] | None = None
        self._review_s = -math.inf
        """Until then, only `_transfer` has frames to send, unless `is_run_needed` is set."""

    def send_frames(self, now_s: float, ahead_s: float = SEND_AHEAD_S) -> float:
        """Finish calls, retransmit and send. Return when to run again, unless a response arrives earlier.

        Data frames keep the link busy until `ahead_s` after `now_s`.
        """
        if self._transfer and now_s < self._review_s and not self.is_run_needed:
            send_s = self._send_queued_frames(*self._transfer, set(), now_s, ahead_s)
            if send_s < math.inf:
                return min(send_s, self._review_s)
        next_run_s = transfer_s = math.inf
        self.is_run_needed, self._transfer = False, None
        active = []
        for call in self.calls.copy():
            attempt = self._update_call(call, now_s)
            if attempt is None:
                next_run_s = min(next_run_s, call.get_expiry_s(call.disconnected_since_s))
            else:
                active.append((call, attempt))
        # INVOKE goes first, so that the hub prepares the next chunk while the previous one is in transit.
        # Control calls stay in order, or on a small budget the new ones would starve the response to an older one.
        active.sort(key=lambda entry: (entry[0].traffic_class, entry[0].is_sync and entry[1].is_transferring))
        blocked_classes: set[TrafficClass] = set()
        for call, attempt in active:
            if attempt.queued_offsets and call.traffic_class not in blocked_classes:
                send_s = self._send_queued_frames(call, attempt, blocked_classes, now_s, ahead_s)
                if call.is_sync and attempt.is_transferring and send_s < math.inf:
                    self._transfer, transfer_s = (call, attempt), send_s
                else:
                    next_run_s = min(next_run_s, send_s)
            for _, retransmit_s in attempt.in_flight.values():
                next_run_s = min(next_run_s, retransmit_s, call.get_expiry_s(attempt.unanswered_since_s))
        self._review_s = min(next_run_s, now_s + MIN_RETRANSMIT_TIMEOUT_S)
        return min(next_run_s, transfer_s)

    def _update_call(self, call: ScheduledCall, now_s: float) -> OutgoingCall | None:
        """Apply results, timeouts and session changes. Return the call's attempt if it can send."""
        attempt, machine = call.attempt, call.machine
        if attempt is not None and attempt.result is not None:
            self._finish_call(call, attempt.result)
            return None
        if machine.session is None or machine.is_reset:
            call.disconnected_since_s = min(call.disconnected_since_s, now_s)
            self._check_timeout(call, call.disconnected_since_s, "has no session", now_s)
            return None
        call.disconnected_since_s = math.inf
        max_payload_bytes = self._scheduler.max_payload_bytes
        if attempt is None or call.session is not machine.session:
            call.session = machine.session
            attempt = _start_attempt(call, _allocate_call_id(machine.session, call.slot), max_payload_bytes)
        elif attempt.exceeds_payload_limit(max_payload_bytes):
            # The hub runs an ID once. Only an incomplete request needs a new one, because its fragments would overlap.
            is_incomplete = attempt.kind is RequestKind.PUSH
            call_id = _allocate_call_id(machine.session, call.slot) if is_incomplete else attempt.call_id
            attempt = _start_attempt(call, call_id, max_payload_bytes)
        if attempt.in_flight and self._check_timeout(call, attempt.unanswered_since_s, "did not respond", now_s):
            return None
        attempt.requeue_lost_frames(now_s)
        return attempt

    def _check_timeout(self, call: ScheduledCall, since_s: float, reason: str, now_s: float) -> bool:
        is_expired = now_s >= call.get_expiry_s(since_s)
        if is_expired:
            self._finish_call(call, UnreachableError(f"{call.machine.machine_id} {reason} after {call.timeout_s} s"))
        return is_expired

    def _finish_call(self, call: ScheduledCall, result: tuple[int, bytes] | CallError) -> None:
        self.calls.remove(call)
        call.disconnected_since_s = math.inf
        call.on_finished(result)

    def _send_queued_frames(
        self,
        call: ScheduledCall,
        attempt: OutgoingCall,
        blocked_classes: set[TrafficClass],
        now_s: float,
        ahead_s: float,
    ) -> float:
        """Send until a limit is reached, and return when that limit may be lifted."""
        scheduler, machine, traffic_class = self._scheduler, call.machine, call.traffic_class
        # A stalled call probes with one frame, so a dead machine does not slow the other calls.
        while attempt.queued_offsets and not (attempt.is_stalled() and attempt.in_flight):
            send_s = scheduler.get_transfer_time_s(now_s, ahead_s) if attempt.is_transferring else now_s
            if send_s <= now_s:
                frame, response_bytes = attempt.encode_next_frame(
                    scheduler.get_transfer_payload_bytes(), scheduler.get_max_backlog_bytes(now_s)
                )
                is_control = call.traffic_class is TrafficClass.CONTROL
                if is_control and not scheduler.has_control_capacity(machine, len(frame) + response_bytes, now_s):
                    is_blocked = not (attempt.in_flight or scheduler.is_hub_reachable(now_s))
                    call.blocked_since_s = min(call.blocked_since_s, now_s) if is_blocked else math.inf
                    self._check_timeout(call, call.blocked_since_s, "is still silent", now_s)
                    return now_s + EXPIRY_INTERVAL_S
                waits_s = {
                    key: max(scheduler.compute_wait_s(key, len(frame), response_bytes, now_s), 0.0)
                    for key in _list_paying_classes(call, attempt)
                }
                traffic_class = min(waits_s, key=waits_s.__getitem__)
                if (budget_wait_s := waits_s[traffic_class]) > 0:
                    send_s = now_s + max(budget_wait_s, SEND_AHEAD_S / 2)
                    if is_control:
                        scheduler.control_blocked_s = now_s
                        blocked_classes.update(waits_s)
            if send_s > now_s:
                if call.is_sync:
                    blocked_classes.add(traffic_class)
                return send_s
            callback = partial(self._handle_response, attempt, attempt.kind, attempt.queued_offsets[0], is_control)
            base_timeout_s = _compute_retransmit_timeout_s(machine.flows[CALL_CHANNEL])
            timeout_s = attempt.compute_frame_timeout_s(base_timeout_s, machine.heartbeat_round_trip_s)
            exchange = scheduler.send_request(
                machine, CALL_CHANNEL, traffic_class, frame, response_bytes, callback, now_s, now_s + timeout_s
            )
            assert exchange is not None
            call.blocked_since_s = math.inf
            if attempt.is_transferring:
                scheduler.record_transfer(exchange)
            attempt.record_send(timeout_s + self._random.uniform(0, MIN_RETRANSMIT_TIMEOUT_S / 4), now_s)
        return math.inf

    def _handle_response(
        self,
        attempt: OutgoingCall,
        kind: RequestKind,
        offset: int,
        is_control: bool,
        frame: bytes,
        exchange: Exchange,
        now_s: float,
    ) -> None:
        self.is_run_needed |= attempt.is_stalled() or is_control
        attempt.handle_response(kind, offset, frame)
        self.is_run_needed |= attempt.result is not None or attempt.kind is not kind
        if kind in (RequestKind.PUSH, RequestKind.PULL):
            exchange.record_delay()


def _list_paying_classes(call: ScheduledCall, attempt: OutgoingCall) -> tuple[TrafficClass, ...]:
    """The long response to a control call, such as a rollback's manifest, may also use the share of transfers."""
    is_borrowing = not call.is_sync and attempt.kind is RequestKind.PULL
    return (call.traffic_class, TrafficClass.SYNC) if is_borrowing else (call.traffic_class,)


def _allocate_call_id(session: TowerSession, slot: int) -> int:
    session.call_count += 1
    return session.call_count * SLOT_COUNT + slot


def _start_attempt(call: ScheduledCall, call_id: int, max_payload_bytes: int) -> OutgoingCall:
    call.attempt = OutgoingCall(call_id, call.message, max_payload_bytes, call.is_long_poll)
    return call.attempt


def _compute_retransmit_timeout_s(flow: Flow) -> float:
    round_trip_s = flow.min_round_trip_s if flow.min_round_trip_s < math.inf else 0.1
    return max(MIN_RETRANSMIT_TIMEOUT_S, 2 * (round_trip_s + flow.delay.get_bound_s()))
