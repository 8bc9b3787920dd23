"""The connections of one load process, for each system."""

import asyncio
import contextlib
import itertools
import socket
import time
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from cellcascade.config.fleet import Fleet
from cellcascade.lab.bench.hub.http2 import GrpcConnection, MosecConnection
from cellcascade.link.datagram.envelope import EXCHANGE_ID_BYTES, FIRST_WORKER_CHANNEL, open_response
from cellcascade.link.datagram.tower_link import TowerLink
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.link.sockets import MAX_DATAGRAM_BYTES
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.protocol.escalation import FIRST, Message, Request, decode_response, encode_payload
from cellcascade.storage.file_disk import FileDisk

REQUEST_LIFETIME_S = 0.04
"""What remains of the deadline of 60 ms after the tower's own work and a round trip of 10 ms."""
_MESSAGE_IDS = itertools.count()
"""A session lasts for all steps, and a worker answers a repeated message ID from its cache."""


@dataclass
class Requests:
    """The requests of one step. A request's ID is its index."""

    times_s: list[float]
    connection_indices: list[int]
    generations: list[int]
    bodies: list[bytes]
    rows_per_request: int
    responses: dict[int, tuple[float, bytes]] = field(default_factory=dict)
    """Arrival time and body."""

    def record_response(self, request_id: int, body: bytes) -> None:
        self.responses[request_id] = (time.monotonic(), body)


SendCalls = list[Callable[[], object]]
"""One call for each request, which sends it."""


@contextlib.asynccontextmanager
async def connect_peer(system: str, addresses: list[tuple[str, int]], requests: Requests) -> AsyncIterator[SendCalls]:
    create_connection = partial(GrpcConnection if system == "grpc" else MosecConnection, requests.record_response)
    loop = asyncio.get_running_loop()
    connections = [(await loop.create_connection(create_connection, *address))[1] for address in addresses]
    yield [
        partial(connections[index].send_request, request_id, body)
        for request_id, (index, body) in enumerate(zip(requests.connection_indices, requests.bodies, strict=True))
    ]
    for connection in connections:
        connection.transport.abort()


def create_link(plan_directory: Path, fleet: Fleet, tower_id: str) -> TowerLink:
    context = NodeContext(tower_id, fleet, FileDisk(plan_directory.parent / "data" / tower_id), EventLog(tower_id))
    return TowerLink(context, load_credentials(plan_directory / "credentials" / tower_id))


@contextlib.asynccontextmanager
async def connect_hub(links: list[TowerLink], machine_ids: list[str], requests: Requests) -> AsyncIterator[SendCalls]:
    """A connection is the session of one of `links` with the machine at the same index of `machine_ids`.

    Encrypt before the step and decrypt after it, so that few cores can load a hub.
    """
    loop = asyncio.get_running_loop()
    sessions = [session for session in map(TowerLink.get_session, links, machine_ids) if session]
    assert len(sessions) == len(links)
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in sessions]
    received: list[tuple[int, float, bytes]] = []

    def receive_datagram(index: int) -> None:
        received.append((index, time.monotonic(), sockets[index].recv(MAX_DATAGRAM_BYTES)))

    for index, session in enumerate(sessions):
        sockets[index].connect((session.host, session.port + FIRST_WORKER_CHANNEL))
        loop.add_reader(sockets[index].fileno(), receive_datagram, index)
    calls: SendCalls = []
    ciphers, request_ids = {}, {}
    for request_id, time_s in enumerate(requests.times_s):
        index = requests.connection_indices[request_id]
        message = Message(next(_MESSAGE_IDS), FIRST, requests.rows_per_request, requests.bodies[request_id])
        payload = encode_payload(Request(requests.generations[request_id], [message]))
        datagram, ciphers[index] = sessions[index].seal_request(
            FIRST_WORKER_CHANNEL, payload, time_s + REQUEST_LIFETIME_S
        )
        request_ids[index, datagram[:EXCHANGE_ID_BYTES]] = request_id
        calls.append(partial(socket.socket.send, sockets[index], datagram))
    yield calls
    for udp_socket in sockets:
        loop.remove_reader(udp_socket.fileno())
        udp_socket.close()
    for index, received_s, datagram in received:
        if response := open_response(ciphers[index], datagram):
            answer = b"".join(filter(None, decode_response(response[0]).answers))
            requests.responses[request_ids[index, datagram[:EXCHANGE_ID_BYTES]]] = (received_s, answer)
