"""A tower's end of its link: owns the UDP sockets and the timers, and keeps a session with each hub machine."""

import asyncio
import math
import socket
import time

from cellcascade.errors import InputError
from cellcascade.link.budget.buckets import TrafficClass
from cellcascade.link.budget.tower_budget import MIN_TOWER_RATE_BYTES_PER_S
from cellcascade.link.call_status import unwrap_result
from cellcascade.link.datagram.call_scheduler import CallScheduler, ScheduledCall
from cellcascade.link.datagram.envelope import EXCHANGE_ID_BYTES
from cellcascade.link.datagram.frames import CHUNK_BYTES, MAX_MESSAGE_BYTES, SLOT_COUNT, encode_message
from cellcascade.link.datagram.link_scheduler import LinkScheduler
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
        self.scheduler = LinkScheduler(
            context.fleet.links, MIN_TOWER_RATE_BYTES_PER_S, self._send_datagram, context.metrics, time.monotonic()
        )
        self._metrics = context.metrics
        self._calls = CallScheduler(self.scheduler, context.random)
        self._sessions = SessionManager(context, credentials, self.scheduler, self._send_frames)
        self._free_slots = {kind: asyncio.LifoQueue[int]() for kind in (TrafficClass.CONTROL, TrafficClass.SYNC)}
        for slot in range(SLOT_COUNT):
            self._free_slots[TrafficClass.CONTROL if slot % 2 else TrafficClass.SYNC].put_nowait(slot)
        self._sockets: dict[str, socket.socket] = {}
        """By wildcard address: one for each IP version in use."""
        self._timer: asyncio.TimerHandle | None = None
        self._timer_s = math.inf

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        try:
            await self._sessions.run()
        finally:
            for udp_socket in self._sockets.values():
                loop.remove_reader(udp_socket)
                udp_socket.close()

    def list_live_machines(self) -> tuple[str, ...]:
        return tuple(machine.machine_id for machine in self.scheduler.list_live_machines())

    def get_session(self, machine_id: str) -> TowerSession | None:
        """For load generators that seal requests in advance. Datagrams sealed this way bypass the budget."""
        return self.scheduler.machines[machine_id].session

    async def send_request(self, peer_id: str, name: str, body: bytes, priority: Priority, timeout_s: float) -> bytes:
        message = encode_message(name, body)
        if len(message) > MAX_MESSAGE_BYTES:
            raise RejectedError(f"the {name} request has {len(message)} bytes; the limit is {MAX_MESSAGE_BYTES}")
        machine = self._sessions.get_machine(peer_id)
        if machine is None:
            raise UnreachableError(f"{peer_id} is not a machine of this tower's hub")
        is_sync = priority is Priority.SYNC
        traffic_class = TrafficClass.SYNC if is_sync else TrafficClass.CONTROL
        results = asyncio.Queue[tuple[int, bytes] | CallError](1)
        slot = await self._free_slots[traffic_class].get()
        is_long_poll = priority is Priority.LONG_POLL
        call = ScheduledCall(machine, traffic_class, slot, message, timeout_s, results.put_nowait, is_long_poll)
        self._calls.calls.append(call)
        self.scheduler.sync_call_count += is_sync
        try:
            self._send_frames()
            result = await results.get()
        finally:
            self.scheduler.sync_call_count -= is_sync
            self._free_slots[traffic_class].put_nowait(slot)
            if call in self._calls.calls:
                self._calls.calls.remove(call)
        if isinstance(result, CallError):
            raise result
        return unwrap_result(*result)

    def receive_datagrams(self) -> None:
        """Drain the sockets, so that responses that queued during a long callback are not delayed again."""
        for udp_socket in list(self._sockets.values()):
            for _ in range(RECEIVE_BATCH_SIZE):
                try:
                    datagram = udp_socket.recv(MAX_DATAGRAM_BYTES)
                except OSError:
                    break
                # In this order, a stall between the two clock readings lengthens the measured round trip.
                receive_delay_s = measure_receive_delay_s(udp_socket)
                self.scheduler.handle_datagram(datagram, time.monotonic(), receive_delay_s)
                if len(datagram) == EXCHANGE_ID_BYTES:
                    self._sessions.request_check()
        if self._calls.is_run_needed:
            self._send_frames()

    def _send_datagram(self, datagram: bytes, address: tuple[str, int]) -> None:
        wildcard = "::" if ":" in address[0] else ""
        try:
            if wildcard not in self._sockets:
                self._sockets[wildcard] = bind_socket(socket.SOCK_DGRAM, wildcard, 0)
                asyncio.get_running_loop().add_reader(self._sockets[wildcard], self.receive_datagrams)
            self._sockets[wildcard].sendto(datagram, address)
        except (OSError, InputError):
            self._metrics["datagrams_dropped_total"] += 1

    def _send_frames(self) -> None:
        now_s = time.monotonic()
        self._schedule_timer(self._calls.send_frames(now_s), now_s)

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
