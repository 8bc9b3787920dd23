"""Keeps a tower's sessions, clock estimates and access-link credit with one hub current, and replaces dead paths."""

import asyncio
import math
import time
from collections.abc import Callable
from functools import partial
from operator import attrgetter

from cellcascade.config.fleet import Fleet
from cellcascade.link.budget.buckets import LinkBudget, TrafficClass
from cellcascade.link.budget.tower_budget import (
    CONTROL_SHARE,
    compute_handshake_bytes,
    plan_access_link,
)
from cellcascade.link.datagram.access_credit import HEARTBEAT_INTERVAL_S, RENEWAL_INTERVAL_S, AccessCredit, Lease
from cellcascade.link.datagram.envelope import CALL_CHANNEL, IPV6_UDP_HEADER_BYTES
from cellcascade.link.datagram.flow import Exchange
from cellcascade.link.datagram.frames import (
    GUEST_HEARTBEAT_RESPONSE,
    HEARTBEAT_REQUEST,
    HEARTBEAT_RESPONSE,
    RequestKind,
)
from cellcascade.link.datagram.key_exchange import HANDSHAKE_TIMEOUT_S, SESSION_LIFETIME_S, request_key
from cellcascade.link.datagram.link_scheduler import LinkScheduler
from cellcascade.link.datagram.path_monitor import PathMonitor
from cellcascade.link.datagram.raw_clock import measure_raw_offset_s
from cellcascade.link.datagram.tower_session import REKEY_MISSED_HEARTBEATS, MachineState, TowerSession
from cellcascade.link.identity.credentials import Credentials
from cellcascade.link.rpc import CallError, RejectedError, RetryLaterError, UnreachableError
from cellcascade.node.context import NodeContext
from cellcascade.node.resolver import resolve_host
from cellcascade.node.timer import Timer

MAX_CLOCK_SAMPLE_INTERVAL_S, MAX_STANDBY_CLOCK_SAMPLE_INTERVAL_S = 4.0, 12.0
"""An idle standby's clock is sampled again when its first rows leave."""
HEARTBEAT_LIFETIME_S = HANDSHAKE_TIMEOUT_S
"""The first estimate of the hub's clock lags by up to the duration of the handshake."""
FIRST_HANDSHAKE_BACKOFF_S = 0.2
MAX_HANDSHAKE_BACKOFF_S = 8.0
FURTHER_SESSION_DELAY_RANGE_S = 0.3, 0.9
HANDSHAKE_BUDGET_WAIT_S, REPLACEMENT_BUDGET_WAIT_S = 0.05, 0.5
"""The second applies to a machine that has a session."""
LINK_OUTAGE_HEARTBEAT_COUNT = 5
"""While neither hub answers, this many further heartbeats precede the next attempt to replace a standby's session."""
TIMER_RESOLUTION_S = 0.002
_get_heartbeat_sent_s = attrgetter("heartbeat_sent_s")


class SessionManager:
    def __init__(
        self,
        context: NodeContext,
        credentials: Credentials,
        scheduler: LinkScheduler,
        paths: PathMonitor,
        on_session: Callable[[], None],
        home: "SessionManager | None" = None,
    ) -> None:
        """The manager of the standby hub's sessions gets that of the `home` hub."""
        self._home = home
        self._standby: SessionManager | None = None
        self._known_machines: dict[str, MachineState] = home._known_machines if home else {}
        """Of both hubs, so that a hub keeps its sessions when it changes from standby to home hub, or back."""
        self._context = context
        self._credentials = credentials
        self._tls_context = credentials.get_client_context()
        self._scheduler = scheduler
        self.credit: AccessCredit = AccessCredit(scheduler, home.credit if home else None)
        self._renewal_timer = Timer(self._renew_credit)
        self._is_renewal_scheduled = False
        self._heartbeat_response = GUEST_HEARTBEAT_RESPONSE if home else HEARTBEAT_RESPONSE
        self._paths = paths
        self._on_session = on_session
        self._heartbeat_allowance_bytes = 0.0
        self._connecting: list[MachineState] = []
        self._is_check_requested: asyncio.Event = home._is_check_requested if home else asyncio.Event()
        self._fleet: Fleet | None = None
        self._budget_waiter_count = 0
        if home:
            home._standby, scheduler.on_activation = self, self._request_credit
        scheduler.on_demand_sample = self._reclaim_credit
        self._apply_fleet()

    async def run(self) -> None:
        """Run the home hub's manager. It also drives the standby's, so that one wake-up serves both."""
        managers = [self, self._standby] if self._standby else [self]
        next_heartbeat_s = time.monotonic() + self._context.random.uniform(0, HEARTBEAT_INTERVAL_S)
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._apply_fleet()
                self._is_check_requested.clear()
                now_s = time.monotonic()
                if is_heartbeat_due := now_s >= next_heartbeat_s:
                    next_heartbeat_s = now_s + HEARTBEAT_INTERVAL_S
                for manager in managers:
                    manager._check_machines(tasks, is_heartbeat_due, now_s)
                timer = asyncio.get_running_loop().call_later(
                    next_heartbeat_s - now_s + TIMER_RESOLUTION_S, self.request_check
                )
                try:
                    await self._is_check_requested.wait()
                except asyncio.CancelledError:
                    for manager in managers:
                        manager._renewal_timer.set_time(math.inf)
                    raise
                finally:
                    timer.cancel()

    def request_check(self) -> None:
        """Make `run` look for machines that need a key now, instead of at the next heartbeat."""
        self._is_check_requested.set()

    def get_machine(self, machine_id: str) -> MachineState | None:
        self._apply_fleet()
        return self._scheduler.machines.get(machine_id)

    def _check_machines(self, tasks: asyncio.TaskGroup, is_heartbeat_due: bool, now_s: float) -> None:
        if is_heartbeat_due:
            self._update_rate(now_s)
            self.credit.update_demand()
            self._paths.check_paths(now_s)
            self._send_due_heartbeats(now_s)
        for machine in self._scheduler.machines.values():
            if machine.needs_key(now_s) and machine not in self._connecting:
                self._connecting.append(machine)
                tasks.create_task(self._connect_machine(machine))

    def _request_credit(self) -> None:
        """An idle standby has no lease, so ask for one when it becomes active."""
        self.credit.adopt_home_demand()
        for machine in self._scheduler.list_live_machines():
            self._send_heartbeat(machine, time.monotonic())

    def _renew_credit(self) -> None:
        now_s, self._is_renewal_scheduled = time.monotonic(), False
        self._update_rate(now_s)
        if self._scheduler.is_active(now_s):
            self._send_extra_heartbeats(now_s)

    def _reclaim_credit(self, now_s: float) -> None:
        if self.credit.sample_demand(now_s):
            self._send_extra_heartbeats(now_s)

    def _send_extra_heartbeats(self, now_s: float) -> None:
        """They give way to the calls that wait for control budget."""
        if now_s > self._scheduler.control_blocked_s + HEARTBEAT_INTERVAL_S:
            for machine in self._scheduler.machines.values():
                is_due = now_s > machine.heartbeat_sent_s + RENEWAL_INTERVAL_S / 2
                if is_due and machine.is_responsive(now_s) and machine.missed_heartbeat_count < REKEY_MISSED_HEARTBEATS:
                    self._send_heartbeat(machine, now_s)

    def _apply_fleet(self) -> None:
        """Follow a changed fleet file: budgets, re-homing, replaced machines, revoked and renewed certificates."""
        fleet, tower_id = self._context.fleet, self._context.node_id
        if fleet is self._fleet:
            return
        self._fleet = fleet
        self._scheduler.set_tunnel_overhead(fleet.links.tunnel_overhead_bytes)
        if (tls_context := self._credentials.get_client_context()) is not self._tls_context:
            self._tls_context = tls_context
            for machine in self._scheduler.machines.values():
                if machine.session is not None:
                    machine.session.renewal_s = 0.0
        home_hub = fleet.get_hub(tower_id) if tower_id in fleet.towers_by_id else None
        standby_hub = fleet.get_standby_hub(tower_id)
        if self._home:
            self._home._apply_fleet()
        elif home_hub:
            self.credit.set_plan(plan_access_link(fleet, home_hub), tower_id)
        self._scheduler.model.set_budget(self.credit.link_rate)
        kept_ids = {entry.id for hub in (home_hub, standby_hub) if hub for entry in hub.machines}
        for machine_id in self._known_machines.keys() - kept_ids:
            self._known_machines.pop(machine_id).session = None
        hub, self._scheduler.machines = standby_hub if self._home else home_hub, {}
        for entry in hub.machines if hub else ():
            address = fleet.get_address(tower_id, entry.id)
            machine = self._known_machines.setdefault(entry.id, MachineState(entry.id, address))
            self._scheduler.machines[entry.id] = machine
            if not _is_current(machine, address, fleet):
                machine.address, machine.session = address, None
        if self._standby:
            self._standby._apply_fleet()
        self._update_rate(time.monotonic())
        self.request_check()

    def _update_rate(self, now_s: float) -> None:
        if self.credit.update_rate(now_s) and not self._is_renewal_scheduled:
            self._is_renewal_scheduled = True
            self._renewal_timer.set_time(now_s + RENEWAL_INTERVAL_S)

    def _send_due_heartbeats(self, now_s: float) -> None:
        """While a control call waits for budget, heartbeats get half of the control share, and take turns.

        They are the smallest exchanges, so they would otherwise take each byte before a poll has enough.
        A silent hub gets a tenth while the other hub's calls wait. While neither hub answers, the standby's
        machines take turns.
        """
        scheduler = self._scheduler
        size_bytes = HEARTBEAT_REQUEST.size + self._heartbeat_response.size + 2 * scheduler.datagram_overhead_bytes
        must_yield = scheduler.must_yield_control(now_s)
        rate_bytes_per_s = self.credit.link_rate / 10 if must_yield else scheduler.budget.rate_bytes_per_s / 2
        refill_bytes = CONTROL_SHARE * rate_bytes_per_s * HEARTBEAT_INTERVAL_S
        self._heartbeat_allowance_bytes = min(self._heartbeat_allowance_bytes, size_bytes) + refill_bytes
        machines = [machine for machine in scheduler.machines.values() if self._is_heartbeat_due(machine, now_s)]
        if must_yield or now_s < scheduler.control_blocked_s + HEARTBEAT_INTERVAL_S:
            machines = [machine for machine in machines if machine.session]
            machines.sort(key=_get_heartbeat_sent_s)
            del machines[int(self._heartbeat_allowance_bytes // size_bytes) :]
            self._heartbeat_allowance_bytes -= len(machines) * size_bytes
        if self._home and self._home._scheduler.is_in_outage(now_s) and scheduler.is_in_outage(now_s):
            machines = sorted(filter(MachineState.is_live, machines), key=_get_heartbeat_sent_s)[:1]
        for machine in machines:
            self._send_heartbeat(machine, now_s)

    def _is_heartbeat_due(self, machine: MachineState, now_s: float) -> bool:
        """Without credit to renew, heartbeats only track the clock, so they slow down as the session ages."""
        session = machine.session
        is_silent = now_s > machine.answered_s + HEARTBEAT_INTERVAL_S and machine.has_unanswered_request()
        if session is None or is_silent or self.credit.is_lease_due(machine.machine_id, now_s):
            return True
        max_interval_s = MAX_STANDBY_CLOCK_SAMPLE_INTERVAL_S if self._home else MAX_CLOCK_SAMPLE_INTERVAL_S
        return now_s >= session.synchronized_s + min((now_s - session.created_s) / 4, max_interval_s)

    def _send_heartbeat(self, machine: MachineState, now_s: float) -> None:
        if machine.session is None or now_s > machine.session.created_s + SESSION_LIFETIME_S:
            machine.session = None
            return
        kind = RequestKind.GUEST_HEARTBEAT if self._home else RequestKind.HEARTBEAT
        exchange = self._scheduler.send_request(
            machine,
            CALL_CHANNEL,
            TrafficClass.CONTROL,
            HEARTBEAT_REQUEST.pack(kind, *self.credit.get_demand(now_s)),
            self._heartbeat_response.size,
            partial(self._handle_heartbeat, machine, machine.session),
            now_s,
            now_s + HEARTBEAT_LIFETIME_S,
        )
        if exchange is not None:
            machine.missed_heartbeat_count += 1
            machine.heartbeat_sent_s = now_s

    def _handle_heartbeat(
        self, machine: MachineState, session: TowerSession, frame: bytes, exchange: Exchange, now_s: float
    ) -> None:
        if len(frame) != self._heartbeat_response.size:
            return
        hub_elapsed_ms, *rates = self._heartbeat_response.unpack(frame)
        machine.heartbeat_round_trip_s = max(exchange.get_round_trip_s(), 0.0)
        self.credit.leases[machine.machine_id] = Lease(exchange.sent_s, rates[0], rates[-1])
        session.synchronize_clock(hub_elapsed_ms / 1000, exchange.sent_s, now_s)
        self._update_rate(now_s)

    async def _connect_machine(self, machine: MachineState) -> None:
        """Exchange keys, with jittered backoff, until the machine needs none or leaves the tower's hub."""
        backoff_s, logged_reason = FIRST_HANDSHAKE_BACKOFF_S, ""
        if machine.is_reset and self._has_other_session(machine):  # The towers that have no session go first.
            await asyncio.sleep(self._context.random.uniform(*FURTHER_SESSION_DELAY_RANGE_S))
        while machine in self._scheduler.machines.values() and machine.needs_key(time.monotonic()):
            await asyncio.sleep(self._context.random.uniform(0, backoff_s))
            backoff_s = min(1.4 * backoff_s, MAX_HANDSHAKE_BACKOFF_S)
            machine.address_index += machine.missed_heartbeat_count > REKEY_MISSED_HEARTBEATS
            try:
                await self._create_session(machine)
            except CallError as error:
                machine.address_index += machine.missed_heartbeat_count <= REKEY_MISSED_HEARTBEATS
                # The session may outlast an outage, so its next attempt can wait.
                is_link_down = self._home and not self._home._scheduler.is_hub_reachable(time.monotonic())
                machine.missed_heartbeat_count = -LINK_OUTAGE_HEARTBEAT_COUNT if is_link_down else 0
                if str(error) != logged_reason:
                    logged_reason = str(error)
                    self._context.log.emit_event("key_exchange_failed", "warning", reason=logged_reason)
        self._connecting.remove(machine)

    def _has_other_session(self, machine: MachineState) -> bool:
        """Return whether another machine of the hub responds, or has restarted too and is being connected first."""
        others, now_s = [other for other in self._scheduler.machines.values() if other is not machine], time.monotonic()
        earlier = self._connecting[: self._connecting.index(machine)]
        return any(other.is_responsive(now_s) or (other.is_reset and other in earlier) for other in others)

    def _reserve_handshake(self, budget: LinkBudget, size_bytes: int) -> TrafficClass | None:
        """Return the class that has paid for a key exchange, if any. The home hub's key exchanges go first.

        Those with a silent hub hold their bytes until they time out. The home hub's therefore prefer the sync class,
        which leaves the handshake class to the standby's.
        """
        has_standby = self._standby and self._standby._scheduler.machines
        if self._home and self._home._budget_waiter_count:
            return None
        for traffic_class in [TrafficClass.SYNC, TrafficClass.HANDSHAKE] if has_standby else [TrafficClass.HANDSHAKE]:
            if budget.reserve_bytes(traffic_class, size_bytes, size_bytes, time.monotonic()):
                return traffic_class
        return None

    async def _wait_for_handshake_budget(
        self, machine: MachineState, budget: LinkBudget, size_bytes: int
    ) -> TrafficClass | None:
        """Return the class that has paid for a key exchange, or None if the old session answers again first."""
        traffic_class = None
        self._budget_waiter_count += 1
        while machine.needs_key(time.monotonic()):
            if (traffic_class := self._reserve_handshake(budget, size_bytes)) is not None:
                break
            await asyncio.sleep(REPLACEMENT_BUDGET_WAIT_S if machine.is_live() else HANDSHAKE_BUDGET_WAIT_S)
        self._budget_waiter_count -= 1
        return traffic_class

    async def _create_session(self, machine: MachineState) -> None:
        host, port = machine.address
        try:  # A slow lookup must not hold the handshake budget, which the other machines share.
            addresses = await resolve_host(host)
        except OSError as error:
            raise UnreachableError(f"key exchange with {machine.machine_id} failed: {error.strerror}") from error
        ip_address = addresses[machine.address_index % len(addresses)]
        # A guest's low rate would let failed attempts with one machine delay the others. Backoff bounds them.
        budget, size_bytes = (self._home or self)._scheduler.budget, compute_handshake_bytes(self._scheduler.settings)
        if (traffic_class := await self._wait_for_handshake_budget(machine, budget, size_bytes)) is None:
            return
        try:
            grant, certificate = await request_key(self._credentials, machine.machine_id, ip_address, port + 1)
        finally:
            budget.release_bytes(traffic_class, size_bytes, size_bytes, 0, time.monotonic())
        self._context.metrics["link_bytes_total:up"] += size_bytes
        self._context.metrics["link_bytes_total:down"] += size_bytes
        certificate.check_membership(self._context.fleet)
        # A response names only its session ID and counter, so the IDs of a tower's sessions must differ.
        if any(
            other.session and other.session.session_id == grant.session_id for other in self._known_machines.values()
        ):
            raise RetryLaterError(f"{machine.machine_id} chose a session ID that is in use")
        if ":" in ip_address:
            self._scheduler.require_header_bytes(IPV6_UDP_HEADER_BYTES)
        now_s = time.monotonic()
        renewal_s = now_s + SESSION_LIFETIME_S * self._context.random.uniform(0.5, 0.75)
        machine.session = TowerSession(grant, certificate, (ip_address, port), now_s, renewal_s, measure_raw_offset_s)
        machine.is_reset, machine.missed_heartbeat_count = False, 0
        machine.flows[CALL_CHANNEL].silent_since_s = math.inf
        self._context.log.emit_event("session_established", machine=machine.machine_id)
        self._send_heartbeat(machine, now_s)
        self._on_session()


def _is_current(machine: MachineState, address: tuple[str, int], fleet: Fleet) -> bool:
    try:
        if machine.session is not None:
            machine.session.certificate.check_membership(fleet)
    except RejectedError:
        return False
    return machine.address == address
