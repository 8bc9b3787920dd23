"""Decides which frame of a tower's concurrent calls is sent next, and when."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random

from cellcascade.link.budget.buckets import TrafficClass
from cellcascade.link.datagram.congestion import SyncWindow
from cellcascade.link.datagram.envelope import CALL_CHANNEL
from cellcascade.link.datagram.exchanges import EXPIRY_INTERVAL_S, ExchangeTable
from cellcascade.link.datagram.frames import DATA_HEADER, SLOT_COUNT, RequestKind
from cellcascade.link.datagram.outgoing_call import OutgoingCall
from cellcascade.link.datagram.tower_session import MachineState, TowerSession
from cellcascade.link.rpc import CallError, UnreachableError

MIN_BUDGET_WAIT_S = 0.005
CLOCK_MARGIN_S = 0.1


@dataclass(eq=False, slots=True)
class ScheduledCall:
    machine: MachineState
    traffic_class: TrafficClass
    slot: int
    message: bytes
    timeout_s: float
    on_finished: Callable[[tuple[int, bytes] | CallError], None]
    session: TowerSession | None = None
    attempt: OutgoingCall | None = None
    """The call's progress in `session`. A new session starts the call again."""
    disconnected_since_s: float = math.inf


class CallScheduler:
    """Serves calls in arrival order. Only the data frames of sync calls wait for the pacer and the window."""

    def __init__(
        self, exchanges: ExchangeTable, window: SyncWindow, random: Random, measure_receive_delay_s: Callable[[], float]
    ) -> None:
        self.calls: list[ScheduledCall] = []
        self.is_run_needed = False
        """A response has made `send_frames` due before the time that it returned."""
        self._measure_receive_delay_s = measure_receive_delay_s
        self._is_window_full = False
        self._exchanges = exchanges
        self._window = window
        self._random = random
        self._sync_in_flight_count = 0

    def send_frames(self, now_s: float) -> float:
        """Finish calls, retransmit and send. Return when to run again, unless a response arrives earlier."""
        next_run_s = math.inf
        self.is_run_needed = self._is_window_full = False
        self._sync_in_flight_count = 0
        active = []
        for call in self.calls.copy():
            attempt = self._update_call(call, now_s)
            if attempt is None:
                next_run_s = min(next_run_s, call.disconnected_since_s + call.timeout_s)
            else:
                active.append((call, attempt))
        # INVOKE goes first, so that the hub prepares the next chunk while the previous one is in transit.
        active.sort(key=lambda entry: entry[1].is_transferring)
        blocked_classes: set[TrafficClass] = set()
        for call, attempt in active:
            if attempt.queued_offsets and call.traffic_class not in blocked_classes:
                next_run_s = min(next_run_s, self._send_queued_frames(call, attempt, blocked_classes, now_s))
            for _, retransmit_s in attempt.in_flight.values():
                next_run_s = min(next_run_s, retransmit_s, attempt.unanswered_since_s + call.timeout_s)
        return next_run_s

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
        if attempt is None or call.session is not machine.session:
            call.session = machine.session
            call.session.call_count += 1
            call_id = call.session.call_count * SLOT_COUNT + call.slot
            attempt = call.attempt = OutgoingCall(call_id, call.message, self._exchanges.max_payload_bytes)
        if attempt.in_flight and self._check_timeout(call, attempt.unanswered_since_s, "did not respond", now_s):
            return None
        lost_send_times = attempt.requeue_lost_frames(now_s)
        if _is_sync_data(call, attempt):
            self._sync_in_flight_count += len(attempt.in_flight)
            for sent_s in lost_send_times:
                self._window.record_congestion(sent_s, now_s)
        return attempt

    def _check_timeout(self, call: ScheduledCall, since_s: float, reason: str, now_s: float) -> bool:
        is_expired = now_s >= since_s + call.timeout_s
        if is_expired:
            self._finish_call(call, UnreachableError(f"{call.machine.machine_id} {reason} after {call.timeout_s} s"))
        return is_expired

    def _finish_call(self, call: ScheduledCall, result: tuple[int, bytes] | CallError) -> None:
        self.calls.remove(call)
        call.disconnected_since_s = math.inf
        call.on_finished(result)

    def _send_queued_frames(
        self, call: ScheduledCall, attempt: OutgoingCall, blocked_classes: set[TrafficClass], now_s: float
    ) -> float:
        """Send until a limit is reached, and return when that limit may be lifted."""
        exchanges, machine, traffic_class = self._exchanges, call.machine, call.traffic_class
        is_sync_data, is_stalled = _is_sync_data(call, attempt), attempt.is_stalled()
        while attempt.queued_offsets and not (is_stalled and attempt.in_flight):
            frame, response_bytes = attempt.encode_next_frame()
            if is_sync_data and now_s < exchanges.pacer.next_sync_s:
                blocked_classes.add(traffic_class)
                budget_wait_s = exchanges.compute_wait_s(traffic_class, len(frame), response_bytes, now_s)
                return max(exchanges.pacer.next_sync_s, now_s + budget_wait_s)
            if is_sync_data and self._sync_in_flight_count + 1 > self._window.get_packet_count():
                blocked_classes.add(traffic_class)
                self._is_window_full = True
                return math.inf
            is_control = traffic_class is TrafficClass.CONTROL
            if is_control and not exchanges.has_control_capacity(machine, len(frame) + response_bytes, now_s):
                return now_s + EXPIRY_INTERVAL_S
            callback = partial(self._handle_response, attempt, attempt.kind, attempt.queued_offsets[0], is_sync_data)
            timeout_s = attempt.compute_frame_timeout_s(self._window.get_retransmit_timeout_s())
            lifetime_s = timeout_s + CLOCK_MARGIN_S
            if not exchanges.send_request(
                machine, CALL_CHANNEL, traffic_class, frame, response_bytes, callback, now_s, lifetime_s
            ):
                blocked_classes.add(traffic_class)
                budget_wait_s = exchanges.compute_wait_s(traffic_class, len(frame), response_bytes, now_s)
                return now_s + budget_wait_s + MIN_BUDGET_WAIT_S
            attempt.record_send(timeout_s * self._random.uniform(1, 1.25), now_s)
            self._sync_in_flight_count += is_sync_data
        return math.inf

    def _handle_response(
        self,
        attempt: OutgoingCall,
        kind: RequestKind,
        offset: int,
        is_sync_data: bool,
        frame: bytes,
        sent_s: float,
        now_s: float,
    ) -> None:
        self.is_run_needed |= attempt.is_stalled() or self._is_window_full or not is_sync_data
        attempt.handle_response(kind, offset, frame)
        self.is_run_needed |= attempt.result is not None or attempt.kind is not kind
        if is_sync_data and len(frame) >= DATA_HEADER.size:
            host_delay_s = DATA_HEADER.unpack_from(frame)[1] / 1000 + self._measure_receive_delay_s()
            self._window.record_delivery(sent_s, now_s, host_delay_s, self._exchanges.pacer.rate_bytes_per_s)


def _is_sync_data(call: ScheduledCall, attempt: OutgoingCall) -> bool:
    """A stalled call probes with one frame outside the window, so a dead machine does not slow the other calls."""
    return call.traffic_class is TrafficClass.SYNC and attempt.is_transferring and not attempt.is_stalled()
