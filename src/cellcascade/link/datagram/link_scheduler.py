"""Owns a tower's path to a hub: every datagram is one request with at most one response, and both are paid in advance.

The budget says whether bytes may be sent, and the link model says when they would return. The paths to the home hub and
to the standby share the budget, but each has its own model, so that a fault of one path does not slow the other.
This module performs no I/O.
"""

import math
from collections import defaultdict
from collections.abc import Callable

from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import replace

from cellcascade.config.links import MIN_IP_PACKET_BYTES, LinkSettings
from cellcascade.link.budget.buckets import LinkBudget, NestedBudget, TrafficClass
from cellcascade.link.budget.tower_budget import (
    GUEST_RATE_BYTES_PER_S,
    build_tower_limits,
    compute_control_bytes_per_machine,
)
from cellcascade.link.datagram.envelope import (
    ENVELOPE_BYTES,
    EXCHANGE_ID_BYTES,
    IP_UDP_HEADER_BYTES,
    MAX_HOLD_TIME_S,
    MAX_LATENESS_S,
    open_response,
)
from cellcascade.link.datagram.flow import Exchange
from cellcascade.link.datagram.frames import MAX_BACKLOG_LIMIT
from cellcascade.link.datagram.link_model import LinkModel
from cellcascade.link.datagram.loss_monitor import LossMonitor, PathMtu
from cellcascade.link.datagram.tower_session import MachineState

RESPONSE_GRACE_S = MAX_LATENESS_S + 0.15
"""The hub drops a request that is too late, so this long after its deadline no bytes are reserved for a response."""
EXPIRY_INTERVAL_S = 0.05
CONTROL_YIELD_S = 5.0
MIN_TRANSFER_SHARE = 0.1
"""The share of the link's time that transfers get even if escalations leave it no idle time."""
MIN_TRANSFER_PAYLOAD_BYTES = 400
ESCALATION_IDLE_TIMEOUT_S, TRANSFER_PAUSE_S = 10.0, 1.0
IDLE_BACKLOG_FRAGMENT_COUNT = 3
"""The hub's backlog for a tower without recent escalations, in fragment times. That is the slack of its next row."""
BURST_JITTER_BOUND_S, BURST_TIMEOUT_S = 0.03, 10.0
"""With this much jitter, the link itself delivers requests in bursts. That suspends the hub's backlog limit."""

_CONTROL = TrafficClass.CONTROL

ResponseCallback = Callable[[bytes, Exchange, float], None]
"""Receives the response's payload, its exchange and the current time."""


class LinkScheduler:
    def __init__(
        self,
        settings: LinkSettings,
        rate_bytes_per_s: float,
        send_datagram: Callable[[MachineState, bytes, tuple[str, int]], None],
        metrics: defaultdict[str, float],
        now_s: float,
    ) -> None:
        self.budget = LinkBudget(build_tower_limits(settings), settings.budget_per_direction, rate_bytes_per_s, now_s)
        self.model = LinkModel(rate_bytes_per_s)
        self.losses = LossMonitor()
        self.mtu = PathMtu(MIN_IP_PACKET_BYTES + settings.tunnel_overhead_bytes, settings.mtu_bytes)
        self.machines: dict[str, MachineState] = {}
        self.sibling: LinkScheduler | None = None
        """The scheduler of the tower's other hub. It has no machines while the tower has no standby."""
        self.on_activation: Callable[[], None] = lambda: None
        """Called when rows or a transfer start on this path after a pause."""
        self.on_demand_sample: Callable[[float], None] = lambda now_s: None
        self.demand_sample_s = math.inf
        """The first rows after this time call `on_demand_sample`, which therefore costs no wake-up."""
        self.fragment_time_s = math.inf
        """How long a fragment of a call may occupy the link. It is part of the escalator's schedule."""
        self.escalation_demand_bytes = 0
        """The wire bytes of first transmissions since the last heartbeat, which the escalator adds."""
        self.sync_call_count = 0
        self.transfer_due_s = now_s
        """When the next fragment may leave even on a busy link. It is in the future while a transfer advances."""
        self.transfer_pause_end_s = -math.inf
        """The escalator sets it, to keep fragments from delaying an answer that has no slack."""
        self.control_blocked_s = -math.inf
        """When a control call last had to wait for budget."""
        self.settings = settings
        """`mtu_bytes` and `budget_per_direction` keep their first values, on which the calls in progress depend."""
        self._send_datagram = send_datagram
        self._metrics = metrics
        self._exchanges: dict[bytes, tuple[Exchange, MachineState, AESGCM, ResponseCallback]] = {}
        self._next_expiry_s = now_s
        self._escalating_until_s = self._bursty_until_s = -math.inf
        self.datagram_overhead_bytes = 0
        self.require_header_bytes(IP_UDP_HEADER_BYTES)

    def create_standby(self, now_s: float) -> "LinkScheduler":
        """Return the scheduler of the path to the standby hub, which pays for its exchanges from this budget too."""
        settings, rate_bytes_per_s = self.settings, self.budget.rate_bytes_per_s
        standby = self.sibling = LinkScheduler(settings, rate_bytes_per_s, self._send_datagram, self._metrics, now_s)
        limits, standby.sibling = build_tower_limits(settings), self
        standby.budget = NestedBudget(limits, settings.budget_per_direction, GUEST_RATE_BYTES_PER_S, self.budget, now_s)
        return standby

    def is_escalating(self, now_s: float) -> bool:
        return now_s < self._escalating_until_s

    def is_active(self, now_s: float) -> bool:
        """Return whether the path has recently carried rows, or carries a transfer."""
        return now_s < self._escalating_until_s or self.sync_call_count > 0

    def is_hub_reachable(self, now_s: float) -> bool:
        return any(machine.is_responsive(now_s) for machine in self.machines.values())

    def is_in_outage(self, now_s: float) -> bool:
        return all(machine.is_in_outage(now_s) for machine in self.machines.values())

    def has_transfer(self) -> bool:
        """Return whether the link carries a transfer with either hub."""
        return self.sync_call_count > 0 or (self.sibling is not None and self.sibling.sync_call_count > 0)

    @property
    def max_payload_bytes(self) -> int:
        return self.mtu.size_bytes - self.datagram_overhead_bytes

    def require_header_bytes(self, ip_udp_header_bytes: int) -> None:
        """Count at least `ip_udp_header_bytes` for every later datagram."""
        overhead_bytes = ip_udp_header_bytes + ENVELOPE_BYTES + self.settings.tunnel_overhead_bytes
        self.datagram_overhead_bytes = max(self.datagram_overhead_bytes, overhead_bytes)

    def set_tunnel_overhead(self, overhead_bytes: int) -> None:
        """Count `overhead_bytes` for every later datagram, as far as the MTU of the start-up leaves room for it."""
        overhead_bytes = min(overhead_bytes, self.settings.mtu_bytes - MIN_IP_PACKET_BYTES)
        if change_bytes := overhead_bytes - self.settings.tunnel_overhead_bytes:
            self.settings = replace(self.settings, tunnel_overhead_bytes=overhead_bytes)
            self.datagram_overhead_bytes += change_bytes
            self.mtu = PathMtu(MIN_IP_PACKET_BYTES + overhead_bytes, self.settings.mtu_bytes)

    def list_live_machines(self) -> list[MachineState]:
        """Return the hub machines that have a session. The caller detects a slow or unresponsive one."""
        return [machine for machine in self.machines.values() if machine.is_live()]

    def get_escalation_credit_bytes(self, now_s: float) -> int:
        """Return the wire bytes, of requests and responses together, that escalations may use now."""
        self.expire_exchanges(now_s)
        return self.budget.get_available_bytes(TrafficClass.ESCALATION, now_s)

    def get_transfer_time_s(self, now_s: float, ahead_s: float) -> float:
        """Return when the next fragment of a call may be sent: `ahead_s` before the link is idle."""
        idle_s = max(self.model.downlink_idle_s, self.losses.policed_until_s, self.transfer_pause_end_s + ahead_s)
        if idle_s - ahead_s <= now_s and self.model.is_stalled(self._has_recent_rows(now_s), now_s):
            idle_s = now_s + 2 * ahead_s
        return max(min(idle_s - ahead_s, self.transfer_due_s), self.model.get_drain_end_s(now_s))

    def get_transfer_payload_bytes(self) -> int:
        size_bytes = self.fragment_time_s * self.model.rate_bytes_per_s - self.datagram_overhead_bytes
        return int(min(max(size_bytes, MIN_TRANSFER_PAYLOAD_BYTES), self.max_payload_bytes))

    def get_transfer_ahead_s(self) -> float:
        """Return how long a queue a transfer may build, in addition to one fragment."""
        return self.fragment_time_s - self.mtu.size_bytes / self.model.rate_bytes_per_s

    def get_max_backlog_bytes(self, now_s: float) -> int:
        """Return how many bytes of fragments the hub may have queued before it refuses another, or 0 for any number."""
        if now_s < self._bursty_until_s:
            return 0
        fragment_count = 1 if self._has_recent_rows(now_s) else IDLE_BACKLOG_FRAGMENT_COUNT
        size_bytes = fragment_count * self.fragment_time_s * self.model.rate_bytes_per_s
        return math.ceil(size_bytes) if size_bytes <= MAX_BACKLOG_LIMIT else 0

    def _has_recent_rows(self, now_s: float) -> bool:
        return now_s < self._escalating_until_s or (self.sibling is not None and self.sibling.is_escalating(now_s))

    def record_escalation_demand(self, wire_bytes: int, now_s: float) -> None:
        if now_s >= self._escalating_until_s:
            self.on_activation()
        self.escalation_demand_bytes += wire_bytes
        self._escalating_until_s = now_s + ESCALATION_IDLE_TIMEOUT_S
        if now_s >= self.demand_sample_s:
            self.on_demand_sample(now_s)

    def start_transfer(self, now_s: float) -> None:
        """Count a sync call. The caller decrements `sync_call_count` when it ends."""
        self.sync_call_count += 1
        if self.sync_call_count == 1 and now_s > self.transfer_due_s + TRANSFER_PAUSE_S:
            self.on_activation()

    def record_transfer(self, exchange: Exchange) -> None:
        size_bytes = max(exchange.request_bytes, exchange.response_bytes)
        rate_bytes_per_s = min(self.model.rate_bytes_per_s, self.model.budget_bytes_per_s)
        self.transfer_due_s = exchange.sent_s + size_bytes / (MIN_TRANSFER_SHARE * rate_bytes_per_s)

    def send_request(
        self,
        machine: MachineState,
        channel: int,
        traffic_class: TrafficClass,
        payload: bytes,
        response_payload_bytes: int,
        on_response: ResponseCallback,
        now_s: float,
        deadline_s: float,
    ) -> Exchange | None:
        """Send `payload`, or return None if the machine has no session or the budget does not allow it now."""
        self.expire_exchanges(now_s)
        session, flow, model = machine.session, machine.flows[channel], self.model
        request_bytes = len(payload) + self.datagram_overhead_bytes
        response_bytes = response_payload_bytes + self.datagram_overhead_bytes
        if session is None or not self.budget.reserve_bytes(traffic_class, request_bytes, response_bytes, now_s):
            return None
        if now_s >= model.ping_due_s and model.start_ping(flow, now_s):  # It cannot take this request's bytes.
            self.send_request(machine, channel, _CONTROL, b"", 0, self._handle_ping, now_s, deadline_s)
        datagram, response_cipher = session.seal_request(channel, payload, deadline_s)
        self._send_datagram(machine, datagram, (session.host, session.port + channel))
        exchange = Exchange(flow, traffic_class, now_s, request_bytes, response_bytes, deadline_s)
        self._exchanges[datagram[:EXCHANGE_ID_BYTES]] = exchange, machine, response_cipher, on_response
        model.record_request(exchange)
        if self.sibling and self.sibling.is_active(now_s):  # As control traffic, it is never overdue there.
            self.sibling.model.record_request(replace(exchange, traffic_class=_CONTROL))
        if traffic_class is _CONTROL:
            machine.outstanding_control_bytes += request_bytes + response_bytes
        else:
            self.losses.record_request(exchange)
        flow.sent_s = machine.sent_s = now_s
        if now_s < flow.unanswered_since_s:
            flow.unanswered_since_s = now_s
        if now_s < flow.silent_since_s:
            flow.silent_since_s = now_s
        self._metrics["link_bytes_total:up"] += request_bytes
        return exchange

    def compute_wait_s(
        self, traffic_class: TrafficClass, payload_bytes: int, response_payload_bytes: int, now_s: float
    ) -> float:
        overhead = self.datagram_overhead_bytes
        return self.budget.compute_wait_s(
            traffic_class, payload_bytes + overhead, response_payload_bytes + overhead, now_s
        )

    def must_yield_control(self, now_s: float) -> bool:
        """Return whether this hub is silent, while calls to the tower's other hub have recently waited for budget."""
        other = self.sibling
        if other is None or now_s >= other.control_blocked_s + CONTROL_YIELD_S:
            return False
        return other.is_hub_reachable(now_s) and not self.is_hub_reachable(now_s)

    def has_control_capacity(self, machine: MachineState, payload_bytes: int, now_s: float) -> bool:
        """Return whether a request and response of `payload_bytes` fit the machine's part of the control reserve.

        The machines of an unreachable hub share one part, which leaves the others to the tower's second hub.
        """
        self.expire_exchanges(now_s)
        exchange_bytes = payload_bytes + 2 * self.datagram_overhead_bytes
        used_bytes = machine.outstanding_control_bytes
        if self.sibling and self.sibling.machines and not self.is_hub_reachable(now_s):
            used_bytes = sum(other.outstanding_control_bytes for other in self.machines.values())
        limit_bytes = 0 if self.must_yield_control(now_s) else compute_control_bytes_per_machine(self.settings)
        return used_bytes + exchange_bytes <= limit_bytes

    def handle_datagram(self, datagram: bytes, arrival_s: float, now_s: float) -> None:
        """Pass each authentic response to its request's callback, once. Ignore all else but a session reset."""
        exchange_id = datagram[:EXCHANGE_ID_BYTES]
        if (entry := self._exchanges.get(exchange_id)) is None:
            return
        exchange, machine, cipher, on_response = entry
        if (response := open_response(cipher, datagram)) is None:
            if datagram == exchange_id and machine.session and exchange.sent_s >= machine.session.created_s:
                machine.is_reset = True
            return
        payload, exchange.hold_s = response
        wire_bytes = len(payload) + self.datagram_overhead_bytes
        self._release_exchange(exchange_id, exchange.response_bytes - wire_bytes, now_s)
        self._metrics["link_bytes_total:down"] += wire_bytes
        exchange.arrival_s = machine.answered_s = arrival_s
        exchange.flow.unanswered_since_s = exchange.flow.silent_since_s = math.inf
        machine.is_reset, machine.missed_heartbeat_count = False, 0
        self.mtu.record_delivery(exchange, wire_bytes)
        if exchange.hold_s < MAX_HOLD_TIME_S:
            self.model.record_response(exchange, wire_bytes)
            if self.model.jitter_bound_s > BURST_JITTER_BOUND_S:
                self._bursty_until_s = now_s + BURST_TIMEOUT_S
        on_response(payload, exchange, now_s)

    def expire_exchanges(self, now_s: float) -> None:
        """Forget unanswered requests. Nothing is refunded, because the response may have been sent and lost."""
        if now_s >= self._next_expiry_s:
            self._next_expiry_s = now_s + EXPIRY_INTERVAL_S
            self.losses.settle_exchanges(now_s)
            for exchange_id, (exchange, machine, _, _) in list(self._exchanges.items()):
                if now_s > exchange.deadline_s + RESPONSE_GRACE_S:
                    self._release_exchange(exchange_id, 0, now_s)
                    if machine.answered_s > exchange.sent_s + EXPIRY_INTERVAL_S:
                        self.mtu.record_loss(exchange)

    def _handle_ping(self, payload: bytes, exchange: Exchange, now_s: float) -> None:
        flows = [flow for machine in self.machines.values() for flow in machine.flows.values()]
        self.model.record_ping(exchange, flows)

    def _release_exchange(self, exchange_id: bytes, refund_bytes: int, now_s: float) -> None:
        exchange, machine, _, _ = self._exchanges.pop(exchange_id)
        request_bytes, response_bytes = exchange.request_bytes, exchange.response_bytes
        self.budget.release_bytes(exchange.traffic_class, request_bytes, response_bytes, refund_bytes, now_s)
        if exchange.traffic_class is _CONTROL:
            machine.outstanding_control_bytes -= request_bytes + response_bytes
