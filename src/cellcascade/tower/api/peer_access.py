"""Applies the file permissions of the client socket to a TCP peer on the same machine. The functions block."""

import contextlib
import ipaddress
import os
import pwd
import socket
import stat
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any

SocketAddress = tuple[Any, ...]

# See sock_diag(7).
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, _TCP_LISTEN = 4, 20, 1, 10
_ALL_STATES, _NO_COOKIE = 2**32 - 1, 2**64 - 1
_REQUEST = struct.Struct("=IHH8x BB2xI 2s2s16s16sIQ")  # struct nlmsghdr and struct inet_diag_req_v2.
_RESPONSE = struct.Struct("=4xH10x xB2x 48x 12xII")  # The type in nlmsghdr; state, user and inode in inet_diag_msg.
# See rtnetlink(7).
_RTM_NEWROUTE, _RTM_GETROUTE, _RTA_DST, _RTN_LOCAL = 24, 26, 1, 2
_ROUTE_REQUEST = struct.Struct("=IHH8x BB10x HH")  # struct nlmsghdr, struct rtmsg and struct rtattr.
_ROUTE_RESPONSE = struct.Struct("=4xH10x 7xB")  # The type in nlmsghdr, and the type in rtmsg.
_FAMILIES = {4: socket.AF_INET, 6: socket.AF_INET6}


class PeerLookupError(Exception):
    """The kernel or the process's sandbox lacks socket diagnostics."""


def is_peer_permitted(peer: SocketAddress | None, local: SocketAddress | None, socket_path: Path) -> bool:
    """Return whether the user at `peer` may connect to `socket_path`. A peer on another machine has no user to test.

    Raise PeerLookupError if the kernel cannot answer that.
    """
    if peer is None or local is None:
        return False
    user_id, problem = None, None
    try:
        user_id = _find_user_id(peer, local)
    except OSError as error:
        problem = str(error)
    if user_id is not None:
        return has_write_access(user_id, socket_path.stat())
    try:
        # A closed socket has no user either, so only the addresses can show that the peer is on another machine.
        if not (_parse_host(local).is_loopback or _parse_host(peer) == _parse_host(local) or _is_local_address(peer)):
            return True
        if problem is None and _can_find_own_socket():
            return False
    except OSError as error:
        problem = str(error)
    raise PeerLookupError(
        "the tower cannot identify local users, which needs netlink sockets and the kernel module tcp_diag: "
        + (problem or "the kernel does not report the tower's own socket")
    )


def _can_find_own_socket() -> bool:
    """A kernel without tcp_diag returns ENOENT, as it does for a connection that does not exist."""
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as client:
        return _find_user_id(client.getsockname(), client.getpeername()) is not None


def has_write_access(user_id: int, status: os.stat_result) -> bool:
    if user_id in (0, status.st_uid):
        return True
    is_member = False
    with contextlib.suppress(KeyError):
        user = pwd.getpwuid(user_id)
        is_member = status.st_gid in os.getgrouplist(user.pw_name, user.pw_gid)
    return bool(status.st_mode & (stat.S_IWGRP if is_member else stat.S_IWOTH))


def _find_user_id(source: SocketAddress, destination: SocketAddress) -> int | None:
    """Return the owner of the open socket that is connected from `source` to `destination`."""
    hosts = [_parse_host(address) for address in (source, destination)]
    family = _FAMILIES[hosts[0].version]
    ports = (address[1].to_bytes(2, "big") for address in (source, destination))
    header = _REQUEST.size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, family, socket.IPPROTO_TCP, _ALL_STATES
    fields = *header, *ports, *(host.packed for host in hosts)
    for interface_index in _iterate_interface_indexes():
        request = _REQUEST.pack(*fields, interface_index, _NO_COOKIE)
        message_type, state, user_id, inode = _query_kernel(_NETLINK_SOCK_DIAG, request, _RESPONSE)
        # Without the connection, the kernel returns a listener on its port. A closed socket has inode 0 and user 0.
        if message_type == _SOCK_DIAG_BY_FAMILY and state != _TCP_LISTEN:
            return user_id if inode else None
    return None


def _iterate_interface_indexes() -> Iterator[int]:
    """Index 0 finds only a socket that is bound to no interface. A link-local address binds its socket to one."""
    yield 0
    yield from (index for index, _ in socket.if_nameindex())


def _is_local_address(address: SocketAddress) -> bool:
    """Return whether the kernel routes `address` to this machine. Without a route, it responds with an error."""
    host = _parse_host(address)
    size_bytes = len(host.packed)
    header = _ROUTE_REQUEST.size + size_bytes, _RTM_GETROUTE, _NLM_F_REQUEST
    request = _ROUTE_REQUEST.pack(*header, _FAMILIES[host.version], host.max_prefixlen, 4 + size_bytes, _RTA_DST)
    return _query_kernel(socket.NETLINK_ROUTE, request + host.packed, _ROUTE_RESPONSE) == (_RTM_NEWROUTE, _RTN_LOCAL)


def _query_kernel(protocol: int, request: bytes, response: struct.Struct) -> tuple[int, ...]:
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, protocol) as netlink:
        netlink.send(request)
        return response.unpack_from(netlink.recv(8192).ljust(response.size, b"\0"))


def _parse_host(address: SocketAddress) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    host = ipaddress.ip_address(address[0])
    return getattr(host, "ipv4_mapped", None) or host
