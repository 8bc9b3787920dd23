"""A hub machine's end of its tower links: sessions, calls and access-link credit."""

import asyncio
import math
import secrets
import socket
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

import msgspec

from cellcascade.config.fleet import Role
from cellcascade.link.budget.credit import CreditAllocator
from cellcascade.link.budget.tower_budget import plan_access_link
from cellcascade.link.call_status import run_handler
from cellcascade.link.datagram.call_server import CallServer
from cellcascade.link.datagram.envelope import (
    CALL_CHANNEL,
    ENVELOPE_BYTES,
    EXCHANGE_ID_BYTES,
    FORMAT_VERSION,
    MAX_LATENESS_S,
    IncomingRequest,
    SessionTable,
    SessionUpdate,
)
from cellcascade.link.datagram.frames import (
    GUEST_HEARTBEAT_RESPONSE,
    HEARTBEAT_REQUEST,
    HEARTBEAT_RESPONSE,
    Demand,
    RequestKind,
)
from cellcascade.link.datagram.key_exchange import SESSION_LIFETIME_S, KeyGrant, KeyServer
from cellcascade.link.datagram.raw_clock import measure_raw_offset_s
from cellcascade.link.identity.credentials import Credentials, PeerCertificate
from cellcascade.link.rpc import RejectedError, Router
from cellcascade.link.sockets import RECEIVE_BATCH_SIZE, bind_socket, receive_datagrams, wait_until_readable
from cellcascade.node.context import NodeContext
from cellcascade.node.listen_host import select_listen_host

SESSIONS_PER_TOWER = 3
"""Requests in flight survive a key renewal, and a tower has two processes during a handover.

A further session replaces the least recently used one, so that failed successors do not end the serving one's.
"""
SESSION_CHECK_INTERVAL_S = 0.5
CONTROL_POLL_INTERVAL_S = 0.025
TRANSFER_POLL_INTERVAL_S = 0.004
TRANSFER_IDLE_TIMEOUT_S = 0.05
_HEARTBEAT_KINDS = RequestKind.HEARTBEAT, RequestKind.GUEST_HEARTBEAT


@dataclass(slots=True)
class _Session:
    update: SessionUpdate
    certificate: PeerCertificate
    calls: CallServer
    used_s: float
    is_referral: bool
    """The session of an unlisted tower, which only fetches its settings. Workers do not learn of it."""


class HubLink:
    def __init__(self, context: NodeContext, credentials: Credentials, router: Router) -> None:
        self._context = context
        self._router = router
        self._key_server = KeyServer(context, credentials, self._create_session)
        self._table = SessionTable(CALL_CHANNEL)
        self._sessions: dict[int, _Session] = {}
        self._subscribers: list[Callable[[SessionUpdate], None]] = []
        self._tasks = asyncio.TaskGroup()
        self._transfer_seen_s = -math.inf
        self._planned_fleet = context.fleet
        hub = context.fleet.get_hub(context.node_id)
        self._hub_id = hub.id
        self._credit = CreditAllocator(plan_access_link(context.fleet, hub), len(hub.machines), time.monotonic())
        self._credit.downloads = router.downloads

    def subscribe_sessions(self, callback: Callable[[SessionUpdate], None]) -> None:
        """Call `callback` for each session that is created or removed from now on."""
        self._subscribers.append(callback)

    def list_sessions(self) -> list[SessionUpdate]:
        return [session.update for session in self._sessions.values() if not session.is_referral]

    async def run(self) -> None:
        machine = self._context.fleet.machines_by_id[self._context.node_id]
        host = await select_listen_host(self._context)
        with (
            bind_socket(socket.SOCK_DGRAM, host, machine.port) as self._socket,
            bind_socket(socket.SOCK_STREAM, host, machine.port + 1) as listener,
        ):
            async with self._tasks:
                self._tasks.create_task(self._key_server.run(listener))
                self._tasks.create_task(self._check_sessions())
                await self._serve_socket()

    def _create_session(self, certificate: PeerCertificate) -> KeyGrant:
        is_referral = self._is_referred(certificate)
        is_guest = is_referral or self._check_tower(certificate)
        tower_id = certificate.peer.node_id
        existing = [session for session in self._sessions.values() if session.update.tower_id == tower_id]
        if len(existing) >= SESSIONS_PER_TOWER:
            self._remove_session(min(existing, key=lambda session: session.used_s))
        while (session_id := FORMAT_VERSION << 24 | secrets.randbits(24)) in self._sessions:
            pass
        grant = KeyGrant(session_id, secrets.token_bytes(32))
        update = SessionUpdate(session_id, tower_id, grant.secret, time.monotonic() + measure_raw_offset_s(), is_guest)
        calls = CallServer(self._tasks, partial(run_handler, self._router, self._context.log, certificate.peer))
        self._sessions[session_id] = session = _Session(update, certificate, calls, time.monotonic(), is_referral)
        self._publish_update(session)
        return grant

    def _remove_session(self, session: _Session) -> None:
        del self._sessions[session.update.session_id]
        session.update = msgspec.structs.replace(session.update, secret=None)
        self._publish_update(session)

    def _publish_update(self, session: _Session) -> None:
        self._table.apply_update(session.update)
        for callback in () if session.is_referral else self._subscribers:
            callback(session.update)

    def _is_referred(self, certificate: PeerCertificate) -> bool:
        """Raise RejectedError for a certificate that is revoked or has expired."""
        fleet, peer = self._context.fleet, certificate.peer
        certificate.check_validity(fleet)
        is_unlisted = peer.role is Role.TOWER and fleet.get_role(peer.node_id) is None
        return is_unlisted and self._context.request_referral(peer.node_id)

    def _check_tower(self, certificate: PeerCertificate) -> bool:
        """Return whether the tower is a guest, or raise RejectedError if it may have no session."""
        fleet, peer = self._context.fleet, certificate.peer
        certificate.check_membership(fleet)
        is_guest = fleet.is_guest_of_hub(peer.node_id, self._hub_id)
        if not (is_guest or fleet.is_tower_of_hub(peer.node_id, self._hub_id)):
            raise RejectedError(f"{peer.node_id} is not a tower of {self._hub_id}")
        return is_guest

    async def _check_sessions(self) -> None:
        """Apply fleet file changes to live sessions, and discard old sessions and calls."""
        while True:
            await asyncio.sleep(SESSION_CHECK_INTERVAL_S)
            fleet, now_s, raw_offset_s = self._context.fleet, time.monotonic(), measure_raw_offset_s()
            if fleet is not self._planned_fleet and self._hub_id in fleet.hubs_by_id:
                self._credit.plan = plan_access_link(fleet, fleet.hubs_by_id[self._hub_id])
                self._planned_fleet = fleet
            for session in list(self._sessions.values()):
                session.calls.discard_idle_calls(now_s)
                link_rates = self._credit.plan.link_rates
                session.calls.link_rate_bytes_per_s = link_rates.get(session.update.tower_id, math.inf)
                try:
                    if session.is_referral and not self._is_referred(session.certificate):
                        raise RejectedError("its referral has ended")
                    is_guest = session.is_referral or self._check_tower(session.certificate)
                except RejectedError as error:
                    self._context.log.emit_event("session_closed", tower=session.update.tower_id, reason=str(error))
                    self._remove_session(session)
                    continue
                if now_s + raw_offset_s > session.update.created_s + SESSION_LIFETIME_S:
                    self._remove_session(session)
                elif is_guest != session.update.is_guest:
                    session.update = msgspec.structs.replace(session.update, is_guest=is_guest)
                    self._publish_update(session)

    async def _serve_socket(self) -> None:
        """Read in batches while traffic flows, because one wake-up costs as much as ten or more datagrams."""
        while True:
            datagram_count = self._serve_datagrams()
            if datagram_count == RECEIVE_BATCH_SIZE:
                await asyncio.sleep(0)
            elif time.monotonic() < self._transfer_seen_s + TRANSFER_IDLE_TIMEOUT_S:
                await asyncio.sleep(TRANSFER_POLL_INTERVAL_S)
            elif datagram_count:
                await asyncio.sleep(CONTROL_POLL_INTERVAL_S)
            else:
                await wait_until_readable(self._socket)

    def _serve_datagrams(self) -> int:
        """Return the number of datagrams that were read."""
        arrivals, now_s = receive_datagrams(self._socket), time.monotonic()
        requests = self._table.open_requests(arrivals, now_s - MAX_LATENESS_S, measure_raw_offset_s())
        for request in requests:
            session, frame = self._sessions[request.session.session_id], request.payload
            session.used_s = now_s
            if not frame or frame[0] == RequestKind.ECHO:
                self._send_response(request, frame)
            elif len(frame) == HEARTBEAT_REQUEST.size and frame[0] in _HEARTBEAT_KINDS:
                self._send_response(request, self._answer_heartbeat(session.update, frame, now_s))
            else:
                session.calls.handle_frame(frame, partial(self._send_response, request), now_s)
                if frame[0] in (RequestKind.PUSH, RequestKind.PULL):
                    self._transfer_seen_s = now_s
        if len(requests) < len(arrivals):
            self._context.metrics["datagrams_dropped_total"] += len(arrivals) - len(requests)
            for datagram, address, _ in arrivals:
                self._reset_unknown_session(datagram, address)
        return len(arrivals)

    def _answer_heartbeat(self, update: SessionUpdate, frame: bytes, now_s: float) -> bytes:
        demand = Demand(*HEARTBEAT_REQUEST.unpack(frame)[1:])
        if demand.is_syncing:  # On a slow link, a call can wait for minutes behind the tower's other calls.
            self._router.sync_times[update.tower_id] = asyncio.get_running_loop().time()
            self._sessions[update.session_id].calls.syncing_s = now_s
        age_ms = int((now_s + measure_raw_offset_s() - update.created_s) * 1000)
        if frame[0] == RequestKind.HEARTBEAT:
            return HEARTBEAT_RESPONSE.pack(age_ms, self._credit.grant_credit(update.tower_id, demand, now_s))
        return GUEST_HEARTBEAT_RESPONSE.pack(age_ms, *self._credit.grant_guest_credit(update.tower_id, demand, now_s))

    def _reset_unknown_session(self, datagram: bytes, address: Any) -> None:
        """Echo the exchange ID, which tells a tower that this machine restarted and that it needs a new key."""
        is_well_formed = len(datagram) >= ENVELOPE_BYTES and datagram[0] == FORMAT_VERSION
        if is_well_formed and int.from_bytes(datagram[:4]) not in self._sessions:
            self._send_datagram(datagram[:EXCHANGE_ID_BYTES], address)

    def _send_response(self, request: IncomingRequest, frame: bytes) -> None:
        """Drop a response for which the tower may no longer reserve budget."""
        if (now_s := time.monotonic()) <= request.deadline_s + MAX_LATENESS_S:
            self._send_datagram(request.seal_response(frame, now_s), request.address)

    def _send_datagram(self, datagram: bytes, address: Any) -> None:
        try:
            self._socket.sendto(datagram, address)
        except OSError:
            self._context.metrics["datagrams_dropped_total"] += 1
