"""Owns a tower's link: every datagram is one request with at most one response, and both are paid for in advance.

The budget says whether bytes may be sent, and the link model says when they would return. This module performs no I/O.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

import msgspec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from cellcascade.config.links import LinkSettings
from cellcascade.link.budget.buckets import LinkBudget, TrafficClass
from cellcascade.link.budget.tower_budget import build_tower_limits, compute_control_bytes_per_machine
from cellcascade.link.datagram.envelope import (
    CALL_CHANNEL,
    ENVELOPE_BYTES,
    EXCHANGE_ID_BYTES,
    IP_UDP_HEADER_BYTES,
    MAX_LATENESS_MS,
    SESSION_ID_BYTES,
    get_hold_time_s,
    open_responses,
)
from cellcascade.link.datagram.link_model import LinkModel, Transmission
from cellcascade.link.datagram.messages import (
    FRAGMENT_OVERHEAD_BYTES,
    RESPONSE_OVERHEAD_BYTES,
    OutgoingMessage,
    decode_responses,
    encode_fragments,
)
from cellcascade.link.datagram.tower_session import MachineState, TowerChannel

RESPONSE_GRACE_S = MAX_LATENESS_MS / 1000 + 0.15
"""The hub drops a request that is too late, so this long after its deadline no bytes are reserved for a response."""
EXPIRY_INTERVAL_S = 0.05
SEND_AHEAD_S = 0.002
"""A sender that waits for the link may start this long before it is idle, because timers are late."""
MIN_TRANSFER_SHARE = 0.1
"""The share of the link's time that transfers get even if escalations leave it no idle time."""
MIN_TRANSFER_DURATION_S, MIN_TRANSFER_PAYLOAD_BYTES = 0.004, 400
MAX_COUNTED_LOSS_RUN = 3
"""A longer run of unanswered requests is an outage or a dead worker, against which redundancy is useless."""

ResponseCallback = Callable[[bytes, Transmission, float], None]
"""Receives the response's payload, the request's transmission and the current time."""
MessageCallback = Callable[[list[bytes], float, float], None]
"""Receives the response to each message, which is empty for an incomplete one, the send time and the current time."""


@dataclass(slots=True)
class _Exchange:
    machine: MachineState
    channel: TowerChannel
    traffic_class: TrafficClass
    transmission: Transmission
    release_s: float
    on_response: ResponseCallback


class LinkScheduler:
    def __init__(
        self,
        settings: LinkSettings,
        rate_bytes_per_s: float,
        send_datagram: Callable[[bytes, tuple[str, int]], None],
        metrics: defaultdict[str, float],
        now_s: float,
    ) -> None:
        self.budget = LinkBudget(build_tower_limits(settings), settings.budget_per_direction, rate_bytes_per_s, now_s)
        self.model = LinkModel(rate_bytes_per_s)
        self.machines: dict[str, MachineState] = {}
        self.escalation_slack_s = math.inf
        """How long an escalation can wait and still be on time. The escalator keeps it current."""
        self.escalation_demand_bytes = 0
        """The wire bytes of first transmissions since the last heartbeat, which the escalator adds."""
        self.sync_call_count = 0
        self.mtu_bytes, self._tunnel_overhead_bytes = settings.mtu_bytes, settings.tunnel_overhead_bytes
        self._max_control_bytes = compute_control_bytes_per_machine(settings)
        self._send_datagram = send_datagram
        self._metrics = metrics
        self._exchanges: dict[bytes, _Exchange] = {}
        self._next_expiry_s = self._transfer_due_s = now_s
        self.datagram_overhead_bytes = 0
        self.require_header_bytes(IP_UDP_HEADER_BYTES)

    def require_header_bytes(self, ip_udp_header_bytes: int) -> None:
        """Count at least `ip_udp_header_bytes` for every later datagram."""
        overhead_bytes = ip_udp_header_bytes + ENVELOPE_BYTES + self._tunnel_overhead_bytes
        self.datagram_overhead_bytes = max(self.datagram_overhead_bytes, overhead_bytes)
        self.max_payload_bytes = self.mtu_bytes - self.datagram_overhead_bytes

    def list_live_machines(self) -> list[MachineState]:
        """Return the hub machines that have a session. The caller detects a slow or unresponsive one."""
        return [machine for machine in self.machines.values() if machine.is_live()]

    def compute_wire_bytes(self, message_bytes: int, response_payload_bytes: int) -> tuple[int, int]:
        """Return the most that `send_escalation` reserves for the requests and for the responses of one message."""
        fragment_count = -(-message_bytes // (self.max_payload_bytes - FRAGMENT_OVERHEAD_BYTES))
        request_bytes = message_bytes + fragment_count * (FRAGMENT_OVERHEAD_BYTES + self.datagram_overhead_bytes)
        response_bytes = response_payload_bytes + RESPONSE_OVERHEAD_BYTES + self.datagram_overhead_bytes
        return request_bytes, fragment_count * response_bytes

    def get_escalation_credit_bytes(self, now_s: float) -> int:
        """Return the wire bytes, of requests and responses together, that escalations may use now."""
        self.expire_exchanges(now_s)
        return self.budget.get_available_bytes(TrafficClass.ESCALATION, now_s)

    def get_transfer_time_s(self, now_s: float) -> float:
        """Return when the next fragment of a call may be sent: once the link has finished all earlier traffic."""
        model = self.model
        return max(min(model.downlink_idle_s - SEND_AHEAD_S, self._transfer_due_s), model.get_drain_end_s(now_s))

    def get_transfer_payload_bytes(self) -> int:
        """Return the size of a call's fragment that takes at most a third of the slack of an escalation behind it."""
        duration_s = max(self.escalation_slack_s / 3, MIN_TRANSFER_DURATION_S)
        size_bytes = duration_s * self.model.rate_bytes_per_s - self.datagram_overhead_bytes
        return int(min(max(size_bytes, MIN_TRANSFER_PAYLOAD_BYTES), self.max_payload_bytes))

    def record_transfer(self, transmission: Transmission) -> None:
        size_bytes = max(transmission.request_bytes, transmission.response_bytes)
        self._transfer_due_s = transmission.sent_s + size_bytes / (MIN_TRANSFER_SHARE * self.model.rate_bytes_per_s)

    def send_request(
        self,
        machine: MachineState,
        channel_index: int,
        traffic_class: TrafficClass,
        payload: bytes,
        response_payload_bytes: int,
        on_response: ResponseCallback,
        now_s: float,
        deadline_s: float,
        has_fragments: bool = False,
    ) -> Transmission | None:
        """Send `payload`, or return None if the machine has no session or the budget does not allow it now."""
        self.expire_exchanges(now_s)
        session = machine.session
        request_bytes = len(payload) + self.datagram_overhead_bytes
        response_bytes = response_payload_bytes + self.datagram_overhead_bytes
        if session is None or not self.budget.reserve_bytes(traffic_class, request_bytes, response_bytes, now_s):
            return None
        if self.model.start_ping(now_s):  # After the reservation, so that it cannot take the bytes of this request.
            self.send_request(machine, CALL_CHANNEL, TrafficClass.CONTROL, b"", 0, self._handle_ping, now_s, deadline_s)
        if traffic_class is TrafficClass.CONTROL:
            machine.outstanding_control_bytes += request_bytes + response_bytes
        datagram, _ = session.seal_request(channel_index, payload, deadline_s, has_fragments)
        self._send_datagram(datagram, (session.host, session.port + channel_index))
        transmission = self.model.record_request(request_bytes, response_bytes, now_s)
        release_s = deadline_s + RESPONSE_GRACE_S
        self._exchanges[datagram[:EXCHANGE_ID_BYTES]] = _Exchange(
            machine, session.channels[channel_index], traffic_class, transmission, release_s, on_response
        )
        self._metrics["link_bytes_total:up"] += request_bytes
        return transmission

    def send_escalation(
        self,
        machine: MachineState,
        channel_index: int,
        messages: list[OutgoingMessage],
        is_repeatable: bool,
        on_responses: MessageCallback,
        now_s: float,
        deadline_s: float,
    ) -> None:
        """Send `messages` in one datagram, or one message in several. The caller has checked the credit.

        A worker computes the repeatable messages that have one `message_id` once.
        """
        has_fragments = is_repeatable or len(messages) > 1 or len(messages[0].data) > self.max_payload_bytes

        def handle_response(payload: bytes, transmission: Transmission, received_s: float) -> None:
            try:
                responses = decode_responses(payload) if has_fragments else [payload]
            except msgspec.DecodeError:
                return
            on_responses(responses, now_s, received_s)

        route = (machine, channel_index, TrafficClass.ESCALATION)
        response_bytes = sum([message.max_response_bytes + RESPONSE_OVERHEAD_BYTES for message in messages])
        for payload in encode_fragments(messages, self.max_payload_bytes) if has_fragments else (messages[0].data,):
            self.send_request(*route, payload, response_bytes, handle_response, now_s, deadline_s, has_fragments)

    def compute_wait_s(
        self, traffic_class: TrafficClass, payload_bytes: int, response_payload_bytes: int, now_s: float
    ) -> float:
        overhead = self.datagram_overhead_bytes
        return self.budget.compute_wait_s(
            traffic_class, payload_bytes + overhead, response_payload_bytes + overhead, now_s
        )

    def has_control_capacity(self, machine: MachineState, payload_bytes: int, now_s: float) -> bool:
        """Return whether a request and response of `payload_bytes` fit the machine's part of the control reserve."""
        self.expire_exchanges(now_s)
        exchange_bytes = payload_bytes + 2 * self.datagram_overhead_bytes
        return machine.outstanding_control_bytes + exchange_bytes <= self._max_control_bytes

    def handle_datagram(self, datagram: bytes, now_s: float, receive_delay_s: float = 0.0) -> None:
        """Pass each authentic response to its request's callback, once. Ignore all else but a session reset.

        `receive_delay_s` is the time for which `datagram` waited in the tower's socket.
        """
        exchange_id = datagram[:EXCHANGE_ID_BYTES]
        exchange = self._exchanges.get(exchange_id)
        if exchange is None:
            # The header names only the last exchange of a coalesced datagram, and the others may still be pending.
            for cipher in self._list_pending_ciphers(datagram[:SESSION_ID_BYTES]):
                self._deliver_responses(cipher, datagram, now_s, receive_delay_s)
        elif datagram != exchange_id:
            self._deliver_responses(exchange.channel.response_cipher, datagram, now_s, receive_delay_s)
        elif (session := exchange.machine.session) and exchange.transmission.sent_s >= session.created_s:
            exchange.machine.is_reset = True

    def expire_exchanges(self, now_s: float) -> None:
        """Forget unanswered requests. Nothing is refunded, because the response may have been sent and lost."""
        if now_s >= self._next_expiry_s:
            self._next_expiry_s = now_s + EXPIRY_INTERVAL_S
            for exchange_id, exchange in list(self._exchanges.items()):
                if now_s > exchange.release_s:
                    exchange.channel.unanswered_count += 1
                    self._release_exchange(exchange_id, 0, now_s)

    def _handle_ping(self, payload: bytes, transmission: Transmission, now_s: float) -> None:
        self.model.record_ping(transmission.round_trip_s)

    def _list_pending_ciphers(self, session_id: bytes) -> set[AESGCM]:
        """Return the response cipher of each channel on which the session awaits a response."""
        return {
            exchange.channel.response_cipher
            for exchange_id, exchange in self._exchanges.items()
            if exchange_id[:SESSION_ID_BYTES] == session_id
        }

    def _deliver_responses(self, cipher: AESGCM, datagram: bytes, now_s: float, receive_delay_s: float) -> None:
        machine = None
        wire_bytes = len(datagram) - ENVELOPE_BYTES + self.datagram_overhead_bytes
        for exchange_id, payload in open_responses(cipher, datagram):
            if exchange := self._exchanges.get(exchange_id):
                machine, channel, transmission = exchange.machine, exchange.channel, exchange.transmission
                refund_bytes = transmission.response_bytes - len(payload) - self.datagram_overhead_bytes
                self._release_exchange(exchange_id, refund_bytes, now_s)
                self.model.record_losses(min(channel.unanswered_count, MAX_COUNTED_LOSS_RUN))
                channel.unanswered_count = 0
                round_trip_s = now_s - receive_delay_s - get_hold_time_s(datagram) - transmission.sent_s
                if round_trip_s >= 0 and datagram.startswith(exchange_id):
                    self.model.record_round_trip(transmission, wire_bytes, round_trip_s)
                exchange.on_response(payload, transmission, now_s)
        if machine is not None:
            machine.is_reset, machine.missed_heartbeat_count = False, 0
            self._metrics["link_bytes_total:down"] += wire_bytes

    def _release_exchange(self, exchange_id: bytes, refund_bytes: int, now_s: float) -> None:
        exchange = self._exchanges.pop(exchange_id)
        request_bytes, response_bytes = exchange.transmission.request_bytes, exchange.transmission.response_bytes
        self.budget.release_bytes(exchange.traffic_class, request_bytes, response_bytes, refund_bytes, now_s)
        if exchange.traffic_class is TrafficClass.CONTROL:
            exchange.machine.outstanding_control_bytes -= request_bytes + response_bytes
