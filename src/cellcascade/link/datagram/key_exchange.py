"""Session keys over mutual TLS: the hub writes one message to the authenticated tower and closes the connection."""

import asyncio
import contextlib
import math
import socket
import ssl
from collections import Counter
from collections.abc import Callable
from typing import Annotated

import msgspec

from cellcascade.errors import DECODE_ERRORS
from cellcascade.link.datagram.envelope import FORMAT_VERSION
from cellcascade.link.identity.credentials import Credentials, PeerCertificate, format_server_name
from cellcascade.link.rpc import RejectedError, UnreachableError
from cellcascade.link.sockets import limit_segment_size, wait_until_readable
from cellcascade.node.context import NodeContext
from cellcascade.node.notifier import Notifier
from cellcascade.node.resolver import get_address_family

FIRST_BYTE_TIMEOUT_S = 2.0
HANDSHAKE_TIMEOUT_S = 5.0
SESSION_LIFETIME_S = 6 * 3600.0
"""The hub discards a session at this age. The tower replaces it earlier."""
_BURST_S = 1.0
"""A machine may start this much of its handshake rate at once."""
_ACCEPT_BATCH_SIZE, _MIN_ACCEPT_PAUSE_S = 16, 0.001
"""The pause also bounds the retries of an `accept` that fails, such as without free descriptors."""
_ALPN_PROTOCOL = f"cellcascade-link/{FORMAT_VERSION}"


class KeyGrant(msgspec.Struct, frozen=True, array_like=True, tag=f"grant.v{FORMAT_VERSION}"):
    session_id: Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)]
    secret: Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]


class KeyRefusal(msgspec.Struct, frozen=True, array_like=True, tag="refusal"):
    reason: str


def _offer_protocol(context: ssl.SSLContext) -> ssl.SSLContext:
    context.set_alpn_protocols([_ALPN_PROTOCOL])
    return context


def _check_version(connection: ssl.SSLObject | None, peer_id: str) -> None:
    if connection is not None and connection.selected_alpn_protocol() != _ALPN_PROTOCOL:
        raise RejectedError(
            f"tower link version mismatch: {peer_id} does not speak version {FORMAT_VERSION}; "
            "install the same release on the tower and its hub"
        )


async def _connect_socket(ip_address: str, port: int) -> socket.socket:
    with contextlib.ExitStack() as ownership:
        connection = ownership.enter_context(socket.socket(get_address_family(ip_address)))
        connection.setblocking(False)
        limit_segment_size(connection)
        await asyncio.get_running_loop().sock_connect(connection, (ip_address, port))
        ownership.pop_all()
    return connection


async def request_key(
    credentials: Credentials, machine_id: str, ip_address: str, port: int
) -> tuple[KeyGrant, PeerCertificate]:
    """Return the grant and the machine's certificate, or raise CallError."""
    try:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(
                sock=await _connect_socket(ip_address, port),
                ssl=_offer_protocol(credentials.get_client_context()),
                server_hostname=format_server_name(machine_id),
            )
            try:
                fields = writer.get_extra_info("peercert")
                _check_version(writer.get_extra_info("ssl_object"), machine_id)
                message = await reader.readexactly((await reader.readexactly(1))[0])
            finally:
                writer.transport.abort()
    except (OSError, asyncio.IncompleteReadError) as error:
        raise UnreachableError(f"key exchange with {machine_id} at {ip_address}:{port} failed: {error!r}") from error
    if not fields:
        raise UnreachableError(f"{machine_id} closed the connection during the key exchange")
    try:
        response: KeyGrant | KeyRefusal = msgspec.msgpack.decode(message, type=KeyGrant | KeyRefusal)
    except DECODE_ERRORS as error:
        raise RejectedError(f"{machine_id} sent a malformed key grant: {error}") from error
    if isinstance(response, KeyRefusal):
        raise RejectedError(f"{machine_id} refused the key exchange: {response.reason}")
    return response, PeerCertificate.parse_fields(fields)


class KeyServer:
    """Accepts connections no faster than the admission limits allow. The others wait in the kernel's listen queue."""

    def __init__(
        self, context: NodeContext, credentials: Credentials, create_session: Callable[[PeerCertificate], KeyGrant]
    ) -> None:
        self._context = context
        self._credentials = credentials
        self._create_session = create_session
        self._slot_counts: Counter[str] = Counter()
        """The running handshakes by source address."""
        self._slot_released = Notifier()

    async def run(self, listener: socket.socket) -> None:
        """Accept in batches. One connection per iteration of a busy event loop would let the queued ones time out."""
        loop, next_accept_s = asyncio.get_running_loop(), -math.inf
        async with asyncio.TaskGroup() as tasks:
            while True:
                await wait_until_readable(listener)
                await self._wait_for_slot()
                next_accept_s = max(next_accept_s, loop.time() - _BURST_S)
                with contextlib.suppress(OSError):
                    for _ in range(min(self._count_free_slots(), _ACCEPT_BATCH_SIZE)):
                        connection, address = listener.accept()
                        next_accept_s += 1 / self._context.fleet.links.max_handshakes_per_s
                        connection.setblocking(False)
                        tasks.create_task(self._admit_connection(connection, address[0]))
                        if next_accept_s > loop.time():
                            break
                await asyncio.sleep(max(next_accept_s - loop.time(), _MIN_ACCEPT_PAUSE_S))

    def _count_free_slots(self) -> int:
        return self._context.fleet.links.max_concurrent_handshakes - self._slot_counts.total()

    async def _wait_for_slot(self) -> None:
        while self._count_free_slots() <= 0:
            await self._slot_released.wait_until(lambda: self._count_free_slots() > 0, HANDSHAKE_TIMEOUT_S)

    async def _admit_connection(self, connection: socket.socket, host: str) -> None:
        """A connection takes a slot only once it has sent data, so idle connections cannot lock towers out.

        Nor can one host's unfinished handshakes: `host` gets a slot only while it holds fewer than are free.
        """
        with contextlib.ExitStack() as ownership:
            ownership.enter_context(connection)
            try:
                async with asyncio.timeout(FIRST_BYTE_TIMEOUT_S):
                    await wait_until_readable(connection)
                async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                    await self._wait_for_slot()
                    if self._slot_counts[host] >= self._count_free_slots():
                        raise ConnectionRefusedError
                    ownership.pop_all()  # The TLS transport closes the socket from here on.
                    self._slot_counts[host] += 1
                    try:
                        await self._serve_connection(connection)
                    finally:
                        self._slot_counts -= Counter([host])
                        self._slot_released.notify_waiters()
            except OSError:
                self._context.metrics["handshakes_total:failed"] += 1

    async def _serve_connection(self, connection: socket.socket) -> None:
        reader = asyncio.StreamReader()
        transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
            lambda: asyncio.StreamReaderProtocol(reader),
            connection,
            ssl=_offer_protocol(self._credentials.get_server_context()),
        )
        try:
            if not transport.is_closing():
                transport.write(self._encode_response(transport))
            with contextlib.suppress(OSError):
                await reader.read(1)  # The tower closes the connection once it has the response.
        finally:
            transport.abort()

    def _encode_response(self, transport: asyncio.BaseTransport) -> bytes:
        response: KeyGrant | KeyRefusal
        try:
            certificate = PeerCertificate.parse_fields(transport.get_extra_info("peercert"))
            _check_version(transport.get_extra_info("ssl_object"), certificate.peer.node_id)
            response = self._create_session(certificate)
            self._context.metrics["handshakes_total:granted"] += 1
        except RejectedError as error:
            response = KeyRefusal(str(error).encode("ascii", "replace")[:200].decode())
            self._context.metrics["handshakes_total:refused"] += 1
        message = msgspec.msgpack.encode(response)
        return bytes([len(message)]) + message
