"""A tower's end of its link: owns the UDP socket and the timers, and keeps a session with each hub machine."""

import asyncio
import math
import socket
import time
from collections.abc import Callable

from cellcascade.link.budget.buckets import TrafficClass
from cellcascade.link.budget.tower_budget import MIN_TOWER_RATE_BYTES_PER_S
from cellcascade.link.call_status import unwrap_result
from cellcascade.link.datagram.call_scheduler import CallScheduler, ScheduledCall
from cellcascade.link.datagram.congestion import SyncWindow
from cellcascade.link.datagram.envelope import EXCHANGE_ID_BYTES, FIRST_WORKER_CHANNEL
from cellcascade.link.datagram.exchanges import ExchangeTable
from cellcascade.link.datagram.frames import CHUNK_BYTES, MAX_MESSAGE_BYTES, SLOT_COUNT, encode_message
from cellcascade.link.datagram.session_manager import SessionManager
from cellcascade.link.datagram.tower_session import TowerSession
from cellcascade.link.identity.credentials import Credentials
from cellcascade.link.rpc import CallError, Priority, RejectedError, Transport, UnreachableError
from cellcascade.link.sockets import MAX_DATAGRAM_BYTES, RECEIVE_BATCH_SIZE, bind_socket, measure_receive_delay_s
from cellcascade.node.context import NodeContext

MIN_TIMER_S = 0.001
"""uvloop rounds a shorter delay to zero, which would spin."""


class TowerLink(Transport):
    chunk_bytes = CHUNK_BYTES

    def __init__(self, context: NodeContext, credentials: Credentials) -> None:
        settings = context.fleet.links
        window = SyncWindow(settings)
        self._metrics = context.metrics
        self._exchanges = ExchangeTable(
            settings, MIN_TOWER_RATE_BYTES_PER_S, self._send_datagram, context.metrics, time.monotonic()
        )
        self._scheduler = CallScheduler(
            self._exchanges, window, context.random, lambda: measure_receive_delay_s(self._socket)
        )
        self._sessions = SessionManager(context, credentials, self._exchanges, window, self._send_frames)
        self._free_slots = {priority: asyncio.LifoQueue[int]() for priority in Priority}
        for slot in range(SLOT_COUNT):
            self._free_slots[Priority.CONTROL if slot % 2 else Priority.SYNC].put_nowait(slot)
        self._timer: asyncio.TimerHandle | None = None
        self._timer_s = math.inf
        self.max_payload_bytes = self._exchanges.max_payload_bytes
        self.exchange_overhead_bytes = 2 * self._exchanges.datagram_overhead_bytes
        """Wire bytes of an escalation and its response, beyond their payloads."""
        self.on_escalation_response: Callable[[bytes], None] = lambda payload: None
        """Receives the payload of each authentic response, at most once for each request."""

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        with bind_socket(socket.SOCK_DGRAM, "", 0) as self._socket:
            loop.add_reader(self._socket, self.receive_datagrams)
            try:
                await self._sessions.run()
            finally:
                loop.remove_reader(self._socket)

    def list_live_machines(self) -> tuple[str, ...]:
        """Return the hub machines that have a session. The caller detects a slow or silent one."""
        return tuple([machine_id for machine_id, machine in self._sessions.machines.items() if machine.is_live()])

    def is_unresponsive(self) -> bool:
        """Return whether every live machine has left a heartbeat unanswered. The count includes the one in flight."""
        machines = self._sessions.machines.values()
        return all(machine.missed_heartbeat_count > 1 for machine in machines if machine.is_live())

    def get_session(self, machine_id: str) -> TowerSession | None:
        """For load generators that seal requests in advance. Datagrams sealed this way bypass the budget."""
        return self._sessions.machines[machine_id].session

    def get_escalation_credit_bytes(self) -> int | None:
        """Return the wire bytes, of requests and responses together, that escalations may use now.

        Return None while escalations are suspended because recent ones timed out, whether on the link or in the hub.
        """
        now_s = time.monotonic()
        if not self._exchanges.escalation_window.is_open(now_s):
            return None
        self._exchanges.expire_exchanges(now_s)
        return self._exchanges.budget.get_available_bytes(TrafficClass.ESCALATION, now_s)

    def send_escalation(
        self, machine_id: str, worker_index: int, payload: bytes, response_bytes: int, lifetime_s: float
    ) -> bool:
        """Send `payload` once, allowing a response payload of `response_bytes`. False: no budget or no session.

        The worker drops the request if its response could not arrive within `lifetime_s`.
        """
        machine = self._sessions.machines.get(machine_id)
        if machine is None or machine.session is None:
            return False
        channel, now_s = FIRST_WORKER_CHANNEL + worker_index, time.monotonic()
        is_sent = self._exchanges.send_request(
            machine,
            channel,
            TrafficClass.ESCALATION,
            payload,
            response_bytes,
            self._deliver_escalation,
            now_s,
            lifetime_s,
        )
        self._sessions.demand.escalation_bytes += len(payload) + response_bytes + self.exchange_overhead_bytes
        return is_sent

    async def send_request(self, peer_id: str, name: str, body: bytes, priority: Priority, timeout_s: float) -> bytes:
        message = encode_message(name, body)
        if len(message) > MAX_MESSAGE_BYTES:
            raise RejectedError(f"the {name} request has {len(message)} bytes; the limit is {MAX_MESSAGE_BYTES}")
        machine = self._sessions.get_machine(peer_id)
        if machine is None:
            raise UnreachableError(f"{peer_id} is not a machine of this tower's hub")
        traffic_class = TrafficClass.CONTROL if priority is Priority.CONTROL else TrafficClass.SYNC
        results = asyncio.Queue[tuple[int, bytes] | CallError](1)
        slot = await self._free_slots[priority].get()
        call = ScheduledCall(machine, traffic_class, slot, message, timeout_s, results.put_nowait)
        self._scheduler.calls.append(call)
        self._sessions.demand.sync_call_count += priority is Priority.SYNC
        try:
            self._send_frames()
            result = await results.get()
        finally:
            self._sessions.demand.sync_call_count -= priority is Priority.SYNC
            self._free_slots[priority].put_nowait(slot)
            if call in self._scheduler.calls:
                self._scheduler.calls.remove(call)
                self._schedule_timer(0.0, time.monotonic())  # The cancelled call's part of the window is free.
        if isinstance(result, CallError):
            raise result
        return unwrap_result(*result)

    def _deliver_escalation(self, payload: bytes, sent_s: float, now_s: float) -> None:
        self.on_escalation_response(payload)

    def _send_datagram(self, datagram: bytes, address: tuple[str, int]) -> None:
        try:
            self._socket.sendto(datagram, address)
        except OSError:
            self._metrics["datagrams_dropped_total"] += 1

    def receive_datagrams(self) -> None:
        """Drain the socket, so that responses that queued during a long callback are not delayed again."""
        for _ in range(RECEIVE_BATCH_SIZE):
            try:
                datagram = self._socket.recv(MAX_DATAGRAM_BYTES)
            except OSError:
                break
            self._exchanges.handle_datagram(datagram, time.monotonic())
            if len(datagram) == EXCHANGE_ID_BYTES:
                self._sessions.request_check()
        if self._scheduler.is_run_needed:
            self._send_frames()

    def _send_frames(self) -> None:
        now_s = time.monotonic()
        self._schedule_timer(self._scheduler.send_frames(now_s), now_s)

    def _schedule_timer(self, deadline_s: float, now_s: float) -> None:
        if deadline_s < self._timer_s:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_s = deadline_s
            delay_s = max(deadline_s - now_s, 0) + MIN_TIMER_S
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer, self._timer_s = None, math.inf
        self._send_frames()
