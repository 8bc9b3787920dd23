"""A tower's end of its link: owns the UDP sockets and the timers, and keeps sessions with both its hubs."""

import asyncio
import math
import time
from collections.abc import Callable

import msgspec

from cellcascade.link.budget.buckets import BUDGET_WINDOW_S, TrafficClass
from cellcascade.link.budget.tower_budget import MIN_TOWER_RATE_BYTES_PER_S, BudgetPart
from cellcascade.link.call_status import unwrap_result
from cellcascade.link.datagram.call_scheduler import SEND_AHEAD_S, CallScheduler, ScheduledCall
from cellcascade.link.datagram.envelope import EXCHANGE_ID_BYTES
from cellcascade.link.datagram.frames import CHUNK_BYTES, MAX_MESSAGE_BYTES, SLOT_COUNT, encode_message
from cellcascade.link.datagram.link_scheduler import LinkScheduler
from cellcascade.link.datagram.path_monitor import PathMonitor
from cellcascade.link.datagram.session_manager import SessionManager
from cellcascade.link.datagram.tower_session import TowerSession
from cellcascade.link.datagram.tower_sockets import TowerSockets
from cellcascade.link.identity.credentials import Credentials
from cellcascade.link.rpc import CallError, Priority, RejectedError, Transport, UnreachableError
from cellcascade.node.context import NodeContext
from cellcascade.node.timer import Timer

RESTARTED_TIME_S = 2 * BUDGET_WINDOW_S
"""Covers each window that can contain bytes of the previous process, whose exchanges last up to 5.3 s."""


class PathEstimates(msgspec.Struct, frozen=True):
    """What a process has learned about the path to one hub, and its successor would need many rows to learn again."""

    rates_bytes_per_s: tuple[float, float, float]
    """Of the downlink, the uplink and a policer."""
    loss_counts: tuple[float, float]
    mtu_bytes: int
    demands_bytes_per_s: tuple[float, float]
    """A hub keeps one demand for each tower, so a successor that reported none would lower the serving one's credit."""


class _HubConnection:
    """The sessions and calls with one hub. Calls to a dead hub therefore never hold up those to the other."""

    def __init__(
        self,
        context: NodeContext,
        credentials: Credentials,
        scheduler: LinkScheduler,
        sockets: TowerSockets,
        on_session: Callable[[], None],
        home: "_HubConnection | None" = None,
    ) -> None:
        self.scheduler = scheduler
        self.calls = CallScheduler(scheduler, context.random)
        paths = PathMonitor(context, scheduler, sockets.replace_socket, is_standby=home is not None)
        self.sessions: SessionManager = SessionManager(
            context, credentials, scheduler, paths, on_session, home.sessions if home else None
        )
        self.free_slots = {kind: asyncio.LifoQueue[int]() for kind in (TrafficClass.CONTROL, TrafficClass.SYNC)}
        for slot in range(SLOT_COUNT):
            self.free_slots[TrafficClass.CONTROL if slot % 2 else TrafficClass.SYNC].put_nowait(slot)
        self.outage_ended = asyncio.Event()
        self.waiting_call_count = 0

    async def wait_for_outage_end(self, timeout_s: float) -> bool:
        """Return False if no machine answers a heartbeat or a probe within `timeout_s`."""
        self.outage_ended.clear()
        self.waiting_call_count += 1
        try:
            async with asyncio.timeout(timeout_s):
                return await self.outage_ended.wait()
        except TimeoutError:
            return False
        finally:
            self.waiting_call_count -= 1

    def get_estimates(self) -> PathEstimates:
        model, losses, credit = self.scheduler.model, self.scheduler.losses, self.sessions.credit
        return PathEstimates(
            (model.rate_bytes_per_s, model.uplink_bytes_per_s, losses.policed_bytes_per_s),
            (losses.lost_count, losses.exchange_count),
            self.scheduler.mtu.size_bytes,
            (credit.mean_demand, credit.peak_demand),
        )

    def set_estimates(self, estimates: PathEstimates) -> None:
        model, losses, credit, mtu = (
            self.scheduler.model,
            self.scheduler.losses,
            self.sessions.credit,
            self.scheduler.mtu,
        )
        model.rate_bytes_per_s, model.uplink_bytes_per_s, losses.policed_bytes_per_s = estimates.rates_bytes_per_s
        losses.lost_count, losses.exchange_count = estimates.loss_counts
        mtu.size_bytes = min(max(estimates.mtu_bytes, mtu.min_bytes), mtu.max_bytes)
        credit.mean_demand, credit.peak_demand = estimates.demands_bytes_per_s


class TowerLink(Transport):
    chunk_bytes = CHUNK_BYTES

    def __init__(self, context: NodeContext, credentials: Credentials) -> None:
        self._sockets = TowerSockets(context.metrics)
        self.scheduler = LinkScheduler(
            context.fleet.links,
            MIN_TOWER_RATE_BYTES_PER_S,
            self._sockets.send_datagram,
            context.metrics,
            time.monotonic(),
        )
        self._home = _HubConnection(context, credentials, self.scheduler, self._sockets, self._handle_session)
        standby = self.scheduler.create_standby(time.monotonic())
        self._standby = _HubConnection(context, credentials, standby, self._sockets, self._handle_session, self._home)
        self._hubs = self._home, self._standby
        self._timer = Timer(self._send_frames)
        self._budget_timer = Timer(lambda: self.set_budget_part(BudgetPart.WHOLE))
        self._send_s = math.inf
        self._polls_sending = self._has_reader = self._is_running = False

    async def run(self) -> None:
        self._is_running = True
        self.set_polled(False, False)
        try:
            await self._home.sessions.run()
        finally:
            self._is_running = False
            self.set_polled(True, True)
            self._sockets.close()

    def set_budget_part(self, part: BudgetPart) -> None:
        """RESTARTED becomes WHOLE after RESTARTED_TIME_S."""
        credit, now_s = self._home.sessions.credit, time.monotonic()
        credit.budget_part = part
        credit.update_rate(now_s)
        self._budget_timer.set_time(now_s + RESTARTED_TIME_S if part is BudgetPart.RESTARTED else math.inf)

    def is_within_budget_part(self) -> bool:
        for hub in self._hubs:
            hub.scheduler.expire_exchanges(time.monotonic())
        return not self.scheduler.budget.is_over_capacity()

    def list_estimates(self) -> list[PathEstimates]:
        return [hub.get_estimates() for hub in self._hubs]

    def set_estimates(self, estimates: list[PathEstimates]) -> None:
        for hub, item in zip(self._hubs, estimates, strict=True):
            hub.set_estimates(item)

    def list_live_machines(self) -> tuple[str, ...]:
        return tuple(machine.machine_id for hub in self._hubs for machine in hub.scheduler.list_live_machines())

    def get_session(self, machine_id: str) -> TowerSession | None:
        """For load generators that seal requests in advance. Datagrams sealed this way bypass the budget."""
        return self.scheduler.machines[machine_id].session

    async def wait_during_outage(self, peer_id: str, timeout_s: float) -> bool:
        if (hub := self._find_hub(peer_id)) is None or not hub.scheduler.is_in_outage(time.monotonic()):
            return False
        await hub.wait_for_outage_end(timeout_s)
        return True

    def _find_hub(self, machine_id: str) -> _HubConnection | None:
        return next((hub for hub in self._hubs if hub.sessions.get_machine(machine_id)), None)

    async def send_request(self, peer_id: str, name: str, body: bytes, priority: Priority, timeout_s: float) -> bytes:
        message = encode_message(name, body)
        if len(message) > MAX_MESSAGE_BYTES:
            raise RejectedError(f"the {name} request has {len(message)} bytes; the limit is {MAX_MESSAGE_BYTES}")
        if (hub := self._find_hub(peer_id)) is None:
            raise UnreachableError(f"{peer_id} is not a machine of this tower's hub or of its standby")
        scheduler, calls, machine = hub.scheduler, hub.calls, hub.scheduler.machines[peer_id]
        if (
            machine.is_live()
            and scheduler.is_in_outage(time.monotonic())
            and not await hub.wait_for_outage_end(timeout_s)
        ):
            raise UnreachableError(f"{peer_id} did not respond after {timeout_s} s")
        is_sync = priority is Priority.SYNC
        traffic_class = TrafficClass.SYNC if is_sync else TrafficClass.CONTROL
        future: asyncio.Future[tuple[int, bytes] | CallError] = asyncio.get_running_loop().create_future()

        def set_result(result: tuple[int, bytes] | CallError) -> None:
            if not future.cancelled():
                future.set_result(result)

        slot = await hub.free_slots[traffic_class].get()
        is_long_poll = priority is Priority.LONG_POLL
        call = ScheduledCall(machine, traffic_class, slot, message, timeout_s, set_result, is_long_poll)
        calls.calls.append(call)
        if is_sync:
            scheduler.start_transfer(time.monotonic())
        try:
            self._send_frames()
            result = await future
        finally:
            scheduler.sync_call_count -= is_sync
            hub.free_slots[traffic_class].put_nowait(slot)
            if call in calls.calls:
                calls.calls.remove(call)
                calls.is_run_needed = True
        if isinstance(result, CallError):
            raise result
        return unwrap_result(*result)

    def set_polled(self, polls_sending: bool, polls_receiving: bool) -> None:
        """The caller runs `send_frames` or `receive_datagrams` at every step, which saves the link's own wake-ups."""
        if polls_sending != self._polls_sending:
            self._polls_sending = polls_sending
            self._timer.set_time(math.inf if polls_sending else self._send_s)
        if self._has_reader != (self._is_running and not polls_receiving):
            self._has_reader = not self._has_reader
            if self._has_reader:
                asyncio.get_running_loop().add_reader(self._sockets.fileno(), self.receive_datagrams)
            else:
                asyncio.get_running_loop().remove_reader(self._sockets.fileno())

    def receive_datagrams(self) -> None:
        if arrivals := self._sockets.receive_datagrams():
            now_s = time.monotonic()
            for datagram, _, arrival_s in arrivals:
                self.scheduler.handle_datagram(datagram, arrival_s, now_s)
                self._standby.scheduler.handle_datagram(datagram, arrival_s, now_s)
                if len(datagram) == EXCHANGE_ID_BYTES:
                    self._home.sessions.request_check()
            if self._home.calls.is_run_needed or self._standby.calls.is_run_needed:
                self._send_frames()
            if self._home.waiting_call_count or self._standby.waiting_call_count:
                self._release_waiting_calls(now_s)

    def send_frames(self, now_s: float, ahead_s: float) -> float:
        """Keep the link busy for `ahead_s`, and return when the next frame can be sent."""
        if now_s >= self._send_s:
            self._run_calls(now_s, ahead_s)
        return self._send_s

    def _handle_session(self) -> None:
        self._send_frames()
        self._release_waiting_calls(time.monotonic())

    def _release_waiting_calls(self, now_s: float) -> None:
        for hub in self._hubs:
            if hub.waiting_call_count and not hub.scheduler.is_in_outage(now_s):
                hub.outage_ended.set()

    def _run_calls(self, now_s: float, ahead_s: float) -> None:
        self._send_s = self._home.calls.send_frames(now_s, ahead_s)
        if self._standby.calls.calls or self._standby.calls.is_run_needed:
            self._send_s = min(self._send_s, self._standby.calls.send_frames(now_s, ahead_s))

    def _send_frames(self) -> None:
        self._home.calls.is_run_needed = self._standby.calls.is_run_needed = True
        if self._polls_sending:
            self._send_s = -math.inf
        else:
            self._run_calls(time.monotonic(), SEND_AHEAD_S)
            self._timer.set_time(self._send_s)
