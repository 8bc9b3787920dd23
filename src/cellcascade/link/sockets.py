"""Non-blocking IPv4 and IPv6 sockets."""

import asyncio
import contextlib
import socket
import struct
import time
from typing import Any

from cellcascade.config.links import MIN_IP_PACKET_BYTES
from cellcascade.errors import InputError

MAX_DATAGRAM_BYTES = 9000
RECEIVE_BUFFER_BYTES = SEND_BUFFER_BYTES = 4 << 20
RECEIVE_BATCH_SIZE = 64
LISTEN_BACKLOG = 1024
MAX_RECEIVE_DELAY_S = 1.0
MAX_SEGMENT_BYTES = MIN_IP_PACKET_BYTES - 60
"""Less the IPv6 and TCP headers. It includes the TCP options."""

_SO_TIMESTAMP = 29
_TIMEVAL = struct.Struct("ll")
_ANCILLARY_BYTES = socket.CMSG_SPACE(_TIMEVAL.size)

Arrival = tuple[bytes, Any, float]
"""A datagram, its sender's address, and the `time.monotonic()` at which it reached the machine."""


def bind_socket(kind: socket.SocketKind, host: str, port: int) -> socket.socket:
    """Return a bound UDP socket or a listening TCP socket; raise InputError that names the address.

    The lookup of a host name blocks, so daemons pass an IP address. A name with both IP versions gets IPv4.
    """
    try:
        family = min(entry[0] for entry in socket.getaddrinfo(host or "0.0.0.0", port, type=kind))
        with contextlib.ExitStack() as ownership:
            bound = ownership.enter_context(socket.socket(family, kind))
            bound.setblocking(False)
            if kind == socket.SOCK_STREAM:
                bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                bound.bind((host, port))
                bound.listen(LISTEN_BACKLOG)
            else:
                bound.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
                bound.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BUFFER_BYTES)
                bound.bind((host, port))
                bound.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)
            ownership.pop_all()
    except OSError as error:
        address = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
        raise InputError(f"cannot listen on {address}: {error.strerror}") from error
    return bound


def limit_segment_size(tcp_socket: socket.socket) -> socket.socket:
    """Make later connections of `tcp_socket` pass an MTU black hole. The peer keeps to the announced size too."""
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, MAX_SEGMENT_BYTES)
    return tcp_socket


async def wait_until_readable(bound: socket.socket) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(bound, is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(bound)


def receive_datagrams(udp_socket: socket.socket, max_count: int = RECEIVE_BATCH_SIZE) -> list[Arrival]:
    """Return up to `max_count` datagrams from a socket of `bind_socket`, without blocking.

    The kernel's timestamps are on the wall clock, so a value that a clock step made implausible is discarded.
    """
    arrivals, receive, unpack_time = [], udp_socket.recvmsg, _TIMEVAL.unpack
    wall_s, now_s = time.time(), time.monotonic()  # In this order, a stall between the two makes an arrival later.
    try:
        for _ in range(max_count):
            datagram, ancillary, _, address = receive(MAX_DATAGRAM_BYTES, _ANCILLARY_BYTES)
            seconds, microseconds = unpack_time(ancillary[0][2])
            age_s = wall_s - seconds - microseconds / 1e6
            arrival_s = now_s - age_s if 0 < age_s < MAX_RECEIVE_DELAY_S else time.monotonic()
            arrivals.append((datagram, address, arrival_s))
    except OSError:
        pass
    return arrivals


def is_closed_tls_error(details: dict[str, Any]) -> bool:
    """Return whether an event loop error report only says that a TLS peer has disconnected.

    If the peer resets the connection while a TLS record is pending, uvloop reports a RuntimeError instead of the usual
    OSError. It has closed the connection by then, and the connection's user sees an ordinary disconnection.
    """
    return details["message"] == "Fatal error on SSL protocol" and "handler is closed" in str(details.get("exception"))
