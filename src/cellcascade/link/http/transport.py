"""Calls from hubs, cores and operators over HTTP with mutual TLS."""

import asyncio
import io
import socket
import struct
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Self

import aiohttp
from aiohttp.connector import Connection

from cellcascade.config.fleet import Fleet
from cellcascade.config.hosts import format_endpoint
from cellcascade.link.budget.http_budget import HttpBudget, compute_chunk_bytes, compute_share_mbps, estimate_wire_bytes
from cellcascade.link.budget.tower_budget import compute_handshake_bytes
from cellcascade.link.call_status import unwrap_result
from cellcascade.link.http.protocol import (
    CALL_PATH_PREFIX,
    HTTP_STATUSES,
    MAX_BODY_BYTES,
    MAX_CHUNK_BYTES,
    RESPONSE_LIMIT_HEADER,
    RESPONSE_SIZE_HEADER,
    RESPONSE_TOO_LARGE_STATUS,
)
from cellcascade.link.identity.credentials import Credentials, PeerCertificate, format_server_name
from cellcascade.link.rpc import Priority, RejectedError, Transport, UnreachableError
from cellcascade.node.context import NodeContext

OPERATOR_CHUNK_BYTES = 512 << 10
SMALL_RESPONSE_BYTES = 8 << 10
MAX_UNBUDGETED_RESPONSE_BYTES = 64 << 20
KEEPALIVE_TIMEOUT_S = 60.0

_CALL_STATUSES = {code: status for status, code in HTTP_STATUSES.items()}


@dataclass
class _OperatorContext:
    fleet: Fleet
    node_id: None = None
    metrics: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))


@dataclass(frozen=True)
class _Response:
    status: int
    body: bytes
    required_bytes: int
    """The size of the response that was withheld because of the caller's limit, or zero."""


class _VerifyingConnector(aiohttp.TCPConnector):
    """Checks the server's certificate against the fleet file before each request, on reused connections too."""

    def __init__(self, get_fleet: Callable[[], Fleet]) -> None:
        super().__init__(limit=0, keepalive_timeout=KEEPALIVE_TIMEOUT_S, socket_factory=self._create_socket)
        self.connection_count = 0
        self._get_fleet = get_fleet

    async def connect(self, *arguments: Any, **keywords: Any) -> Connection:
        connection = await super().connect(*arguments, **keywords)
        try:
            fields = connection.transport and connection.transport.get_extra_info("peercert")
            if not fields:
                raise RejectedError("the connection is closed")
            PeerCertificate.parse_fields(fields).check_membership(self._get_fleet())
        except RejectedError as error:
            connection.close()
            raise aiohttp.ClientConnectionError(str(error)) from error
        return connection

    def _create_socket(self, address_info: aiohttp.AddrInfoType) -> socket.socket:
        """Closing the socket discards unsent data, so an abandoned call sends nothing into a later budget window."""
        self.connection_count += 1
        created = socket.socket(*address_info[:3])
        created.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        return created


class HttpTransport(Transport):
    """A node's calls to cores are budgeted. Calls over a hub's LAN and an operator's calls are not."""

    def __init__(self, context: NodeContext | _OperatorContext, credentials: Credentials) -> None:
        self._context = context
        self._credentials = credentials
        self._session: aiohttp.ClientSession | None = None
        self._budgets: dict[str, HttpBudget] = {}
        self._share_mbps = 0.0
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
            await session.close()

    async def send_request(self, peer_id: str, name: str, body: bytes, priority: Priority, timeout_s: float) -> bytes:
        fleet = self._apply_fleet()
        if peer_id not in fleet.cores_by_id and peer_id not in fleet.machines_by_id:
            raise UnreachableError(f"{peer_id} is not a core or hub machine in the fleet file")
        if len(body) > MAX_BODY_BYTES:
            raise RejectedError(f"the {name} request has {len(body)} bytes; the limit is {MAX_BODY_BYTES}")
        host, port = fleet.get_address(self._context.node_id, peer_id)
        url = f"https://{format_endpoint(host, port)}{CALL_PATH_PREFIX}{name}"
        if self._context.node_id is None or peer_id not in fleet.cores_by_id:
            response = await self._post_request(peer_id, url, body, MAX_UNBUDGETED_RESPONSE_BYTES, timeout_s)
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

    def _apply_fleet(self) -> Fleet:
        """Return the current fleet. A changed budget starts with empty buckets."""
        fleet, node_id = self._context.fleet, self._context.node_id
        if fleet is not self._fleet and node_id is not None:
            self._fleet = fleet
            share_mbps = compute_share_mbps(fleet, node_id)
            if share_mbps != self._share_mbps:
                self._share_mbps, self.chunk_bytes, self._budgets = share_mbps, compute_chunk_bytes(share_mbps), {}
        return fleet

    async def _post_within_budget(
        self, peer_id: str, url: str, body: bytes, priority: Priority, limit_bytes: int, timeout_s: float
    ) -> _Response:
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
            response = await self._post_request(peer_id, url, body, limit_bytes, timeout_s)
            received_bytes = estimate_wire_bytes(len(response.body), settings, is_ipv6)
            received_bytes += handshake_bytes * (self._connector.connection_count != connection_count)
            metrics["link_bytes_total:down"] += received_bytes
            reservation.refund_bytes = response_bytes - received_bytes
        return response

    async def _post_request(self, peer_id: str, url: str, body: bytes, limit_bytes: int, timeout_s: float) -> _Response:
        """Progress of an upload is invisible behind socket buffers, so each chunk of `body` adds 1 s to the timeout."""
        try:
            async with (
                asyncio.timeout(timeout_s + len(body) / self.chunk_bytes) as timeout,
                self._get_session().post(
                    url,
                    data=io.BytesIO(body) if len(body) > MAX_CHUNK_BYTES else body,
                    headers={RESPONSE_LIMIT_HEADER: str(limit_bytes)},
                    ssl=self._credentials.get_client_context(),
                    server_hostname=format_server_name(peer_id),
                    allow_redirects=False,
                ) as response,
            ):
                if response.content_length is None or response.content_length > limit_bytes:
                    raise RejectedError(f"{url} returned more than the limit of {limit_bytes} bytes")
                parts = []
                async for part in response.content.iter_any():
                    parts.append(part)
                    if not timeout.expired():
                        timeout.reschedule(asyncio.get_running_loop().time() + timeout_s)
                is_withheld = response.status == RESPONSE_TOO_LARGE_STATUS
                required_bytes = int(response.headers.get(RESPONSE_SIZE_HEADER, 0)) if is_withheld else 0
                return _Response(response.status, b"".join(parts), required_bytes)
        except TimeoutError as error:
            raise UnreachableError(f"{peer_id} did not respond to {url} after {timeout_s} s") from error
        except (aiohttp.ClientError, OSError, ValueError) as error:
            raise UnreachableError(f"cannot reach {peer_id}: {error}") from error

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
