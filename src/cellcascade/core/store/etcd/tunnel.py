"""Carries etcd's peer traffic between core nodes over mutual TLS.

etcd dials a Unix socket for each peer, and never a network address. Its traffic therefore follows the fleet's routes,
certificate roles, revocations and link budget, like all other traffic.
"""

import asyncio
import contextlib
import functools
import socket
from collections import defaultdict
from collections.abc import Callable, Coroutine

from cellcascade.config.fleet import Fleet, Role
from cellcascade.core.store.etcd.process import format_socket_name
from cellcascade.core.store.replicated_blobs import list_peer_ids
from cellcascade.generation.waiting import cancel_tasks
from cellcascade.link.budget.buckets import BYTES_PER_S_PER_MBPS
from cellcascade.link.budget.http_budget import CORE_CALLER_SHARE
from cellcascade.link.identity.credentials import Credentials, PeerCertificate, format_server_name
from cellcascade.link.rpc import RejectedError
from cellcascade.link.sockets import bind_socket, limit_segment_size
from cellcascade.node.context import NodeContext
from cellcascade.node.listen_host import select_listen_host
from cellcascade.node.resolver import resolve_host

BUDGET_SHARE = 0.7 * (0.5 - CORE_CALLER_SHARE)
"""Each end's etcd payload, as a share of a core-to-core budget: what calls leave, less headers and retransmissions."""
MAX_CONNECTIONS = 128
CONNECT_TIMEOUT_S = 3.0
IDLE_TIMEOUT_S = 60.0
_READ_BYTES = 16 << 10

Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]


def compute_transfer_time_s(fleet: Fleet, size_bytes: int) -> float:
    """Return how long etcd's share of a core-to-core budget takes to carry `size_bytes`."""
    return size_bytes / (fleet.links.core_core_budget_mbps * BYTES_PER_S_PER_MBPS * BUDGET_SHARE)


def compute_swap_time_s(fleet: Fleet, state_bytes: int) -> float:
    """Return how long a swap delays other requests. Its two states travel to etcd's leader, and then to the others."""
    return 2 * compute_transfer_time_s(fleet, 2 * state_bytes)


class PeerTunnel:
    def __init__(self, context: NodeContext, credentials: Credentials, socket_directory: str) -> None:
        self._context = context
        self._credentials = credentials
        self._socket_directory = socket_directory
        self._tasks: set[asyncio.Task[None]] = set()
        self._next_send_s: defaultdict[str, float] = defaultdict(float)

    async def run(self) -> None:
        node, host = self._context.fleet.cores_by_id[self._context.node_id], await select_listen_host(self._context)
        servers: list[asyncio.Server] = []
        try:
            for peer_id in list_peer_ids(self._context):
                accept = functools.partial(self._accept_stream, functools.partial(self._forward_outbound, peer_id))
                servers.append(await asyncio.start_unix_server(accept, self._get_socket_path(peer_id)))
            listener = await asyncio.start_server(
                functools.partial(self._accept_stream, self._forward_inbound),
                sock=limit_segment_size(bind_socket(socket.SOCK_STREAM, host, node.port + 1)),
                ssl=self._credentials.get_server_context(),
                ssl_handshake_timeout=CONNECT_TIMEOUT_S,
            )
            servers.append(listener)
            await asyncio.Event().wait()
        finally:
            for server in servers:
                server.close()
            await cancel_tasks(list(self._tasks))

    def _get_socket_path(self, node_id: str) -> str:
        return f"{self._socket_directory}/{format_socket_name(node_id)}"

    def _accept_stream(
        self,
        forward: Callable[[Stream], Coroutine[None, None, None]],
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        if len(self._tasks) >= MAX_CONNECTIONS:
            writer.transport.abort()
            return
        task = asyncio.create_task(forward((reader, writer)))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(lambda _: writer.transport.abort())

    async def _forward_outbound(self, peer_id: str, local: Stream) -> None:
        with contextlib.suppress(OSError, RejectedError):  # etcd reconnects.
            remote = await self._connect_peer(peer_id)
            try:
                await self._splice_streams(local, remote, self._authorize_peer(remote))
            finally:
                remote[1].transport.abort()

    async def _connect_peer(self, peer_id: str) -> Stream:
        """Try each address of the peer's host in turn, or raise OSError."""
        host, port = self._context.fleet.get_address(self._context.node_id, peer_id)
        for address in await resolve_host(host):
            with contextlib.suppress(OSError):
                async with asyncio.timeout(CONNECT_TIMEOUT_S):
                    return await asyncio.open_connection(
                        address,
                        port + 1,
                        ssl=self._credentials.get_client_context(),
                        server_hostname=format_server_name(peer_id),
                    )
        raise ConnectionError(f"no address of {host} accepts connections on port {port + 1}")

    async def _forward_inbound(self, remote: Stream) -> None:
        with contextlib.suppress(OSError, RejectedError):
            certificate = self._authorize_peer(remote)
            local = await asyncio.open_unix_connection(self._get_socket_path(self._context.node_id))
            try:
                await self._splice_streams(local, remote, certificate)
            finally:
                local[1].transport.abort()

    def _authorize_peer(self, remote: Stream) -> PeerCertificate:
        if not (fields := remote[1].get_extra_info("peercert")):
            raise ConnectionResetError("the connection closed after its handshake")
        certificate = PeerCertificate.parse_fields(fields)
        certificate.check_membership(self._context.fleet)
        if certificate.peer.role is not Role.CORE:
            raise RejectedError(f"{certificate.peer.node_id} is not a core node")
        return certificate

    async def _splice_streams(self, local: Stream, remote: Stream, certificate: PeerCertificate) -> None:
        """Copy in both directions until either stream ends, or both are idle for IDLE_TIMEOUT_S."""
        loop = asyncio.get_running_loop()

        async def copy_bytes(source: Stream, destination: Stream) -> None:
            destination[1].transport.set_write_buffer_limits(1)  # So that the final abort discards no bytes.
            while data := await source[0].read(_READ_BYTES):
                certificate.check_membership(self._context.fleet)
                idle_timeout.reschedule(loop.time() + IDLE_TIMEOUT_S)
                if destination is remote:
                    await self._wait_for_budget(certificate.peer.node_id, len(data))
                destination[1].write(data)
                await destination[1].drain()

        async with asyncio.timeout(IDLE_TIMEOUT_S) as idle_timeout:
            tasks = [asyncio.create_task(copy_bytes(local, remote)), asyncio.create_task(copy_bytes(remote, local))]
            try:
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            finally:
                await cancel_tasks(tasks)

    async def _wait_for_budget(self, peer_id: str, size_bytes: int) -> None:
        now_s = asyncio.get_running_loop().time()
        send_s = max(now_s, self._next_send_s[peer_id])
        self._next_send_s[peer_id] = send_s + compute_transfer_time_s(self._context.fleet, size_bytes)
        await asyncio.sleep(send_s - now_s)
