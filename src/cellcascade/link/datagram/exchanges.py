"""Every datagram that a tower sends or receives: one request, at most one response, both paid for in advance."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from cellcascade.config.links import LinkSettings
from cellcascade.link.budget.buckets import LinkBudget, TrafficClass
from cellcascade.link.budget.tower_budget import build_tower_limits, compute_control_bytes_per_machine
from cellcascade.link.datagram.congestion import EscalationWindow, Pacer
from cellcascade.link.datagram.envelope import (
    ENVELOPE_BYTES,
    EXCHANGE_ID_BYTES,
    IP_UDP_HEADER_BYTES,
    SESSION_ID_BYTES,
    open_responses,
)
from cellcascade.link.datagram.tower_session import MachineState

RESPONSE_GRACE_S = 0.15
"""The hub drops an expired request, so this long after the expiry the tower stops reserving bytes for a response."""
EXPIRY_INTERVAL_S = 0.05

ResponseCallback = Callable[[bytes, float, float], None]
"""Receives the response's payload, the time of the request and the current time."""


@dataclass(slots=True)
class _Exchange:
    machine: MachineState
    cipher: AESGCM
    traffic_class: TrafficClass
    request_bytes: int
    response_bytes: int
    sent_s: float
    release_s: float
    on_response: ResponseCallback


class ExchangeTable:
    def __init__(
        self,
        settings: LinkSettings,
        rate_bytes_per_s: float,
        send_datagram: Callable[[bytes, tuple[str, int]], None],
        metrics: defaultdict[str, float],
        now_s: float,
    ) -> None:
        self.budget = LinkBudget(build_tower_limits(settings), settings.budget_per_direction, rate_bytes_per_s, now_s)
        self.pacer = Pacer(settings, rate_bytes_per_s)
        self.escalation_window = EscalationWindow(settings)
        self.max_payload_bytes = settings.max_ip_packet_bytes - IP_UDP_HEADER_BYTES - ENVELOPE_BYTES
        self.datagram_overhead_bytes = IP_UDP_HEADER_BYTES + ENVELOPE_BYTES + settings.tunnel_overhead_bytes
        self._max_control_bytes = compute_control_bytes_per_machine(settings)
        self._send_datagram = send_datagram
        self._metrics = metrics
        self._exchanges: dict[bytes, _Exchange] = {}
        self._next_expiry_s = now_s

    def send_request(
        self,
        machine: MachineState,
        channel: int,
        traffic_class: TrafficClass,
        payload: bytes,
        response_payload_bytes: int,
        on_response: ResponseCallback,
        now_s: float,
        lifetime_s: float,
    ) -> bool:
        """Send `payload` in the machine's session, or return False if the budget does not allow it now."""
        session = machine.session
        assert session is not None and max(len(payload), response_payload_bytes) <= self.max_payload_bytes
        self.expire_exchanges(now_s)
        request_bytes = len(payload) + self.datagram_overhead_bytes
        response_bytes = response_payload_bytes + self.datagram_overhead_bytes
        if not self.budget.reserve_bytes(traffic_class, request_bytes, response_bytes, now_s):
            return False
        if traffic_class is TrafficClass.CONTROL:
            machine.outstanding_control_bytes += request_bytes + response_bytes
        elif traffic_class is TrafficClass.ESCALATION:
            self.escalation_window.record_request(request_bytes, now_s)
        expiry_s = now_s + max(lifetime_s, 0.0)
        datagram, cipher = session.seal_request(channel, payload, expiry_s)
        self._exchanges[datagram[:EXCHANGE_ID_BYTES]] = _Exchange(
            machine,
            cipher,
            traffic_class,
            request_bytes,
            response_bytes,
            now_s,
            expiry_s + RESPONSE_GRACE_S,
            on_response,
        )
        self._send_datagram(datagram, (session.host, session.port + channel))
        self.pacer.record_exchange(request_bytes, response_bytes, now_s)
        self._metrics["link_bytes_total:up"] += request_bytes
        return True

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

    def handle_datagram(self, datagram: bytes, now_s: float) -> None:
        """Pass each authentic response to its request's callback, once. Ignore all else but a session reset."""
        exchange_id = datagram[:EXCHANGE_ID_BYTES]
        exchange = self._exchanges.get(exchange_id)
        if exchange is None:
            # The header names only the last exchange of a coalesced datagram, and the others may still be pending.
            for cipher in self._list_pending_ciphers(datagram[:SESSION_ID_BYTES]):
                self._deliver_responses(cipher, datagram, now_s)
        elif datagram != exchange_id:
            self._deliver_responses(exchange.cipher, datagram, now_s)
        elif exchange.machine.session is not None and exchange.sent_s >= exchange.machine.session.created_s:
            exchange.machine.is_reset = True

    def expire_exchanges(self, now_s: float) -> None:
        """Forget unanswered requests. Nothing is refunded, because the response may have been sent and lost."""
        if now_s >= self._next_expiry_s:
            self._next_expiry_s = now_s + EXPIRY_INTERVAL_S
            for exchange_id, exchange in list(self._exchanges.items()):
                if now_s > exchange.release_s:
                    self._release_exchange(exchange_id, 0, now_s)

    def _list_pending_ciphers(self, session_id: bytes) -> set[AESGCM]:
        """Return the response cipher of each channel on which the session awaits a response."""
        return {
            exchange.cipher
            for exchange_id, exchange in self._exchanges.items()
            if exchange_id[:SESSION_ID_BYTES] == session_id
        }

    def _deliver_responses(self, cipher: AESGCM, datagram: bytes, now_s: float) -> None:
        machine = None
        for exchange_id, payload in open_responses(cipher, datagram):
            if exchange := self._exchanges.get(exchange_id):
                machine = exchange.machine
                refund_bytes = exchange.response_bytes - len(payload) - self.datagram_overhead_bytes
                self._release_exchange(exchange_id, refund_bytes, now_s)
                self.escalation_window.record_response(exchange.sent_s)
                exchange.on_response(payload, exchange.sent_s, now_s)
        if machine is not None:
            machine.is_reset, machine.missed_heartbeat_count = False, 0
            self._metrics["link_bytes_total:down"] += len(datagram) - ENVELOPE_BYTES + self.datagram_overhead_bytes

    def _release_exchange(self, exchange_id: bytes, refund_bytes: int, now_s: float) -> None:
        exchange = self._exchanges.pop(exchange_id)
        request_bytes, response_bytes = exchange.request_bytes, exchange.response_bytes
        self.budget.release_bytes(exchange.traffic_class, request_bytes, response_bytes, refund_bytes, now_s)
        if exchange.traffic_class is TrafficClass.CONTROL:
            exchange.machine.outstanding_control_bytes -= request_bytes + response_bytes
