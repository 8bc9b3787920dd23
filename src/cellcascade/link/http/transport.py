"""Calls from hubs, cores and operators over HTTP with mutual TLS."""

import asyncio
import io
import math
import re
import socket
import ssl
import struct
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Self

import aiohttp
from aiohttp.abc import AbstractResolver, ResolveResult
from aiohttp.client_proto import ResponseHandler
from aiohttp.client_reqrep import ConnectionKey
from aiohttp.connector import Connection

from cellcascade.config.fleet import Fleet
from cellcascade.config.hosts import format_endpoint
from cellcascade.link.budget.http_budget import (
    HttpBudget,
    compute_chunk_bytes,
    compute_share_mbps,
    estimate_segment_bytes,
    estimate_wire_bytes,
)
from cellcascade.link.budget.tower_budget import compute_handshake_bytes
from cellcascade.link.call_status import CallStatus, unwrap_result
from cellcascade.link.http.channel import Channel
from cellcascade.link.http.protocol import (
    CALL_PATH_PREFIX,
    CHANNEL_PATH,
    HTTP_STATUSES,
    MAX_BODY_BYTES,
    MAX_CHANNEL_BODY_BYTES,
    MAX_CHUNK_BYTES,
    MAX_OPERATOR_BODY_BYTES,
    MAX_UNBUDGETED_RESPONSE_BYTES,
    RESPONSE_LIMIT_HEADER,
    RESPONSE_SIZE_HEADER,
    RESPONSE_TOO_LARGE_STATUS,
    RETRANSMISSIONS_HEADER,
    Response,
)
from cellcascade.link.http.retransmissions import RetransmissionCounter
from cellcascade.link.identity.credentials import Credentials, PeerCertificate, format_server_name
from cellcascade.link.rpc import Priority, RejectedError, Transport, UnreachableError
from cellcascade.link.sockets import limit_segment_size
from cellcascade.node.context import NodeContext
from cellcascade.node.resolver import get_address_family, resolve_host

OPERATOR_CHUNK_BYTES = 512 << 10
SMALL_RESPONSE_BYTES = 8 << 10
KEEPALIVE_TIMEOUT_S = 60.0
CONNECT_TIMEOUT_S = 5.0
BUSY_SITE_EXTENSION_S = 5.0
MAX_BUSY_SITE_WAIT_S = 20.0
CREDENTIALS_CHECK_INTERVAL_S = 1.0
"""An open channel notices a renewed certificate within this time, or after a refusal. Each check reads two files."""

_CALL_STATUSES = {code: status for status, code in HTTP_STATUSES.items()}


@dataclass
class _OperatorContext:
    fleet: Fleet
    node_id: None = None
    metrics: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))


def _get_connected_protocol(attempt: asyncio.Task[ResponseHandler]) -> ResponseHandler | None:
    has_result = not attempt.cancelled() and attempt.exception() is None
    return attempt.result() if has_result and attempt.result().is_connected() else None


class _SharedResolver(AbstractResolver):
    """Lets aiohttp use the process's cache of addresses."""

    async def resolve(self, host: str, port: int = 0, family: int = socket.AF_INET) -> list[ResolveResult]:
        flags = socket.AI_NUMERICHOST | socket.AI_NUMERICSERV
        return [
            ResolveResult(hostname=host, host=item, port=port, family=get_address_family(item), proto=0, flags=flags)
            for item in await resolve_host(host)
        ]

    async def close(self) -> None:
        """The cache outlives the connector."""


class _VerifyingConnector(aiohttp.TCPConnector):
    """Checks the server's certificate against the fleet file before each request, on reused connections too."""

    def __init__(self, get_fleet: Callable[[], Fleet]) -> None:
        super().__init__(
            limit=0,
            keepalive_timeout=KEEPALIVE_TIMEOUT_S,
            socket_factory=self._create_socket,
            resolver=_SharedResolver(),
            use_dns_cache=False,
        )
        self.connection_count = 0
        self.retransmission_counts = Counter[str | None]()
        """By server name, the segments of earlier requests that were sent again, and are not paid for yet."""
        self.channel_transports: dict[object, asyncio.Transport] = {}
        """By the task that opens the channel. aiohttp's WebSocket does not expose its transport."""
        self._retransmissions = RetransmissionCounter()
        self._get_fleet = get_fleet
        self._attempts: dict[ConnectionKey, asyncio.Task[ResponseHandler]] = {}
        self._attempt_locks: defaultdict[ConnectionKey, asyncio.Lock] = defaultdict(asyncio.Lock)

    def discard_attempts(self) -> None:
        for attempt in self._attempts.values():
            if not attempt.cancel() and (protocol := _get_connected_protocol(attempt)):
                protocol.close()

    async def _create_connection(self, req: aiohttp.ClientRequest, *arguments: Any, **keywords: Any) -> ResponseHandler:
        """Run one handshake per peer at a time. If its caller times out, the next caller takes it over.

        Otherwise each timeout costs a busy site another handshake, which causes more timeouts (journal/core-load.md).
        """
        async with self._attempt_locks[key := req.connection_key]:
            attempt = self._attempts.get(key)
            if attempt is None or (attempt.done() and not _get_connected_protocol(attempt)):
                connecting = asyncio.wait_for(
                    super()._create_connection(req, *arguments, **keywords), CONNECT_TIMEOUT_S
                )
                attempt = self._attempts[key] = asyncio.create_task(connecting)
                attempt.add_done_callback(_get_connected_protocol)  # Retrieves the error of an abandoned attempt.
            await asyncio.wait([attempt])
            del self._attempts[key]
            if attempt.cancelled():
                raise aiohttp.ClientConnectionError("the transport is closed")
            return attempt.result()

    async def connect(self, req: aiohttp.ClientRequest, *arguments: Any, **keywords: Any) -> Connection:
        connection = await super().connect(req, *arguments, **keywords)
        try:
            self.check_transport(req.server_hostname, connection.transport)
        except aiohttp.ClientError:
            connection.close()
            raise
        if connection.transport and req.url.path == CHANNEL_PATH:
            self.channel_transports[asyncio.current_task()] = connection.transport
        return connection

    def check_transport(self, server_name: str | None, transport: asyncio.Transport | None) -> None:
        self.retransmission_counts[server_name] += self._retransmissions.count_new_segments(transport)
        try:
            if not (fields := transport and not transport.is_closing() and transport.get_extra_info("peercert")):
                raise RejectedError("the connection is closed")
            PeerCertificate.parse_fields(fields).check_membership(self._get_fleet())
        except RejectedError as error:
            raise aiohttp.ClientConnectionError(str(error)) from error

    def _create_socket(self, address_info: aiohttp.AddrInfoType) -> socket.socket:
        """Closing the socket discards unsent data, so an abandoned call sends nothing into a later budget window."""
        self.connection_count += 1
        created = socket.socket(*address_info[:3])
        created.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        return limit_segment_size(created)


async def _open_websocket(
    session: aiohttp.ClientSession, connector: _VerifyingConnector, peer_id: str, origin: str, context: ssl.SSLContext
) -> tuple[aiohttp.ClientWebSocketResponse, asyncio.Transport]:
    try:
        async with asyncio.timeout(MAX_BUSY_SITE_WAIT_S):
            websocket = await session.ws_connect(
                origin + CHANNEL_PATH,
                ssl=context,
                server_hostname=format_server_name(peer_id),
                max_msg_size=2 * MAX_CHANNEL_BODY_BYTES,
            )
        return websocket, connector.channel_transports[asyncio.current_task()]
    finally:
        connector.channel_transports.pop(asyncio.current_task(), None)


class HttpTransport(Transport):
    """A node's calls to cores are budgeted. Calls over a hub's LAN and an operator's calls are not."""

    def __init__(self, context: NodeContext | _OperatorContext, credentials: Credentials) -> None:
        self._context = context
        self._credentials = credentials
        self._session: aiohttp.ClientSession | None = None
        self._budgets: dict[str, HttpBudget] = {}
        self._channels: dict[tuple[str, str, ssl.SSLContext], Channel] = {}
        self._channel_context: ssl.SSLContext | None = None
        self._context_read_s = -math.inf
        self._site_timeouts: defaultdict[str, dict[asyncio.Timeout, float]] = defaultdict(dict)
        """By core ID, the timeouts of a hub machine's pending calls, and the time up to which they can be extended."""
        self._extension_ends_s: defaultdict[str, float] = defaultdict(float)
        self._share_mbps = 0.0
        self._links = context.fleet.links
        self._fleet: Fleet | None = None
        self.chunk_bytes = OPERATOR_CHUNK_BYTES
        self._apply_fleet()

    @classmethod
    def for_operator(cls, fleet: Fleet, credentials: Credentials) -> Self:
        return cls(_OperatorContext(fleet), credentials)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        session, self._session = self._session, None
        if session is not None:
            self._connector.discard_attempts()
            tasks = [channel.task for channel in self._channels.values()]
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            await session.close()

    async def send_request(self, peer_id: str, name: str, body: bytes, priority: Priority, timeout_s: float) -> bytes:
        fleet = self._apply_fleet()
        if peer_id not in fleet.cores_by_id and peer_id not in fleet.machines_by_id:
            raise UnreachableError(f"{peer_id} is not a core or hub machine in the fleet file")
        if len(body) > (max_bytes := MAX_OPERATOR_BODY_BYTES if self._context.node_id is None else MAX_BODY_BYTES):
            raise RejectedError(f"the {name} request has {len(body)} bytes; the limit is {max_bytes}")
        host, port = fleet.get_address(self._context.node_id, peer_id)
        try:  # A node retries its calls. An operator's command may not, so its lookup is outside `timeout_s`.
            async with asyncio.timeout(None if self._context.node_id is None else timeout_s):
                await resolve_host(host)
        except OSError as error:
            reason = error.strerror or f"the lookup of {host} is still pending after {timeout_s} s"
            raise UnreachableError(f"cannot reach {peer_id}: {reason}") from error
        url = f"https://{format_endpoint(host, port)}{CALL_PATH_PREFIX}{name}"
        if self._context.node_id is None or peer_id not in fleet.cores_by_id:
            response = await self._send_call(peer_id, url, body, priority, MAX_UNBUDGETED_RESPONSE_BYTES, timeout_s)
        else:
            is_download = priority is Priority.SYNC and len(body) < SMALL_RESPONSE_BYTES
            limit_bytes = SMALL_RESPONSE_BYTES + is_download * self.chunk_bytes
            response = await self._post_within_budget(peer_id, url, body, priority, limit_bytes, timeout_s)
            while response.required_bytes > limit_bytes:
                limit_bytes = response.required_bytes + SMALL_RESPONSE_BYTES
                response = await self._post_within_budget(peer_id, url, body, priority, limit_bytes, timeout_s)
        if response.status not in _CALL_STATUSES:
            raise RejectedError(f"{peer_id} answered {name} with HTTP status {response.status}")
        return unwrap_result(_CALL_STATUSES[response.status], response.body)

    async def ping_channel(self, machine_id: str) -> None:
        """Open this site's channel to a hub machine, or keep it open. This waits for no answer."""
        host, port = self._context.fleet.get_address(self._context.node_id, machine_id)
        await self._open_channel(machine_id, f"https://{format_endpoint(host, port)}").send_ping()

    def get_answer_time_s(self, site_id: str) -> float:
        return self._extension_ends_s.get(site_id, -math.inf) - BUSY_SITE_EXTENSION_S

    def _apply_fleet(self) -> Fleet:
        """Return the current fleet. A changed budget starts with empty buckets."""
        fleet, node_id = self._context.fleet, self._context.node_id
        if fleet is not self._fleet and node_id is not None:
            self._fleet = fleet
            share_mbps = compute_share_mbps(fleet, node_id)
            if (share_mbps, fleet.links) != (self._share_mbps, self._links):
                self._links = fleet.links
                self._share_mbps, self.chunk_bytes, self._budgets = share_mbps, compute_chunk_bytes(share_mbps), {}
        return fleet

    async def _post_within_budget(
        self, peer_id: str, url: str, body: bytes, priority: Priority, limit_bytes: int, timeout_s: float
    ) -> Response:
        fleet, metrics = self._context.fleet, self._context.metrics
        settings = fleet.links
        link_id = peer_id if self._context.node_id in fleet.cores_by_id else "all cores"
        if link_id not in self._budgets:
            self._budgets[link_id] = HttpBudget(settings, self._share_mbps, self.chunk_bytes)
        budget = self._budgets[link_id]
        handshake_bytes = 2 * compute_handshake_bytes(settings)
        host, _ = fleet.get_address(self._context.node_id, peer_id)
        is_ipv6 = not host.replace(".", "").isdigit()  # A DNS name may resolve to an IPv6 address.
        request_bytes = estimate_wire_bytes(len(body), settings, is_ipv6)
        response_bytes = estimate_wire_bytes(limit_bytes, settings, is_ipv6) + handshake_bytes
        if request_bytes + response_bytes > budget.max_exchange_bytes:
            raise RejectedError(
                f"{url} needs {request_bytes + response_bytes} bytes; "
                f"the link budget allows {budget.max_exchange_bytes} for one call"
            )
        async with budget.reserve_bytes(priority, request_bytes, response_bytes) as reservation:
            metrics["link_bytes_total:up"] += request_bytes
            self._get_session()
            connection_count = self._connector.connection_count
            response = await self._send_call(peer_id, url, body, priority, limit_bytes, timeout_s)
            received_bytes = estimate_wire_bytes(len(response.body), settings, is_ipv6)
            received_bytes += handshake_bytes * (self._connector.connection_count != connection_count)
            metrics["link_bytes_total:down"] += received_bytes
            reservation.refund_bytes = response_bytes - received_bytes
        segment_bytes = estimate_segment_bytes(settings, is_ipv6)
        up_bytes = segment_bytes * self._connector.retransmission_counts.pop(format_server_name(peer_id), 0)
        down_bytes = segment_bytes * response.retransmission_count
        budget.charge_retransmissions(up_bytes, down_bytes)
        metrics["link_bytes_total:up"] += up_bytes
        metrics["link_bytes_total:down"] += down_bytes
        return response

    async def _send_call(
        self, peer_id: str, url: str, body: bytes, priority: Priority, limit_bytes: int, timeout_s: float
    ) -> Response:
        """Progress of an upload is invisible behind socket buffers, so each chunk of `body` adds 1 s to the timeout."""
        loop, fleet = asyncio.get_running_loop(), self._context.fleet
        deadline_s = loop.time() + timeout_s + len(body) / self.chunk_bytes
        timeout = asyncio.timeout_at(max(deadline_s, self._extension_ends_s[peer_id]))
        if is_extensible := peer_id in fleet.cores_by_id and self._context.node_id in fleet.machines_by_id:
            self._site_timeouts[peer_id][timeout] = deadline_s + MAX_BUSY_SITE_WAIT_S

        def handle_progress() -> None:
            if not timeout.expired():
                timeout.reschedule(max(loop.time() + timeout_s, self._extension_ends_s[peer_id]))

        try:
            async with timeout:
                response = await self._try_channel(peer_id, url, body, priority, limit_bytes)
                response = response or await self._post_request(peer_id, url, body, limit_bytes, handle_progress)
                if is_extensible:
                    self._extend_timeouts(peer_id)
            return response
        except TimeoutError as error:
            raise UnreachableError(f"{peer_id} did not respond to {url} after {timeout_s} s") from error
        except (aiohttp.ClientError, OSError, ValueError) as error:
            reason = re.sub(r" ssl:<[^>]*>", "", str(error))  # aiohttp includes the repr of the SSL context.
            raise UnreachableError(f"cannot reach {peer_id}: {reason}") from error
        finally:
            self._site_timeouts[peer_id].pop(timeout, None)

    async def _try_channel(
        self, peer_id: str, url: str, body: bytes, priority: Priority, limit_bytes: int
    ) -> Response | None:
        """Return None if the call must be posted. Only the small calls between hubs and the core use channels."""
        fleet, node_id = self._context.fleet, self._context.node_id
        if node_id is None or (node_id in fleet.cores_by_id) == (peer_id in fleet.cores_by_id):
            return None
        is_large_download = node_id not in fleet.cores_by_id and limit_bytes > MAX_CHANNEL_BODY_BYTES
        if priority is Priority.SYNC or len(body) > MAX_CHANNEL_BODY_BYTES or is_large_download:
            return None
        origin, _, name = url.partition(CALL_PATH_PREFIX)
        channel = self._open_channel(peer_id, origin)
        response = await channel.send_call(name, body, min(limit_bytes, MAX_CHANNEL_BODY_BYTES))
        if response and response.status != HTTP_STATUSES[CallStatus.OK]:  # The certificate may have been replaced.
            self._context_read_s = -math.inf
        return None if response and 0 < response.required_bytes <= limit_bytes else response

    def _open_channel(self, peer_id: str, origin: str) -> Channel:
        """Return the open channel, or a new one that connects in the background."""
        now_s, context = asyncio.get_running_loop().time(), self._channel_context
        channel = context and self._channels.get((peer_id, origin, context))
        if channel and not channel.is_closed() and now_s < self._context_read_s + CREDENTIALS_CHECK_INTERVAL_S:
            return channel
        self._channel_context, self._context_read_s = self._credentials.get_client_context(), now_s
        key = peer_id, origin, self._channel_context
        if key not in self._channels or self._channels[key].is_closed():
            session = self._get_session()
            check_transport = partial(self._connector.check_transport, format_server_name(peer_id))
            self._channels[key] = Channel(partial(_open_websocket, session, self._connector, *key), check_transport)
            self._channels[key].task.add_done_callback(lambda _: self._delete_closed_channel(key))
        return self._channels[key]

    def _delete_closed_channel(self, key: tuple[str, str, ssl.SSLContext]) -> None:
        if key in self._channels and self._channels[key].task.done():
            del self._channels[key]

    async def _post_request(
        self, peer_id: str, url: str, body: bytes, limit_bytes: int, handle_progress: Callable[[], None]
    ) -> Response:
        async with self._get_session().post(
            url,
            data=io.BytesIO(body) if len(body) > MAX_CHUNK_BYTES else body,
            headers={RESPONSE_LIMIT_HEADER: str(limit_bytes)},
            ssl=self._credentials.get_client_context(),
            server_hostname=format_server_name(peer_id),
            allow_redirects=False,
        ) as response:
            if response.content_length is None or response.content_length > limit_bytes:
                raise RejectedError(f"{url} returned more than the limit of {limit_bytes} bytes")
            parts = []
            async for part in response.content.iter_any():
                parts.append(part)
                handle_progress()
            is_withheld = response.status == RESPONSE_TOO_LARGE_STATUS
            required_bytes = int(response.headers.get(RESPONSE_SIZE_HEADER, 0)) if is_withheld else 0
            retransmission_count = int(response.headers.get(RETRANSMISSIONS_HEADER, 0))
            return Response(response.status, b"".join(parts), required_bytes, retransmission_count)

    def _extend_timeouts(self, peer_id: str) -> None:
        """A site that answers other calls is only busy. A timeout would close the connection, and cost a handshake."""
        deadline_s = self._extension_ends_s[peer_id] = asyncio.get_running_loop().time() + BUSY_SITE_EXTENSION_S
        for timeout, latest_s in self._site_timeouts[peer_id].items():
            if not timeout.expired() and (timeout.when() or 0) < deadline_s <= latest_s:
                timeout.reschedule(deadline_s)

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._connector = _VerifyingConnector(lambda: self._context.fleet)
            self._session = aiohttp.ClientSession(
                connector=self._connector,
                timeout=aiohttp.ClientTimeout(),
                cookie_jar=aiohttp.DummyCookieJar(),
                auto_decompress=False,
                skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
            )
        return self._session
