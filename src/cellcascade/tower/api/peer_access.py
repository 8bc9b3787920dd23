"""Applies the file permissions of the client socket to a TCP peer on the same machine. The functions block."""

import contextlib
import ipaddress
import os
import pwd
import socket
import stat
import struct
from pathlib import Path
from typing import Any

SocketAddress = tuple[Any, ...]

# See sock_diag(7).
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, _TCP_LISTEN = 4, 20, 1, 10
_ALL_STATES, _NO_COOKIE = 2**32 - 1, 2**64 - 1
_REQUEST = struct.Struct("=IHH8x BB2xI 2s2s16s16s4xQ")  # struct nlmsghdr and struct inet_diag_req_v2.
_RESPONSE = struct.Struct("=4xH10x xB2x 48x 12xII")  # The type in nlmsghdr; state, user and inode in inet_diag_msg.


def is_peer_permitted(peer: SocketAddress | None, local: SocketAddress | None, socket_path: Path) -> bool:
    """Return whether the user at `peer` may connect to `socket_path`. A peer on another machine has no user to test."""
    if peer is None or local is None:
        return False
    if (user_id := _find_user_id(peer, local)) is not None:
        return has_write_access(user_id, socket_path.stat())
    return not (_parse_host(peer).is_loopback or _parse_host(peer) == _parse_host(local))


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
    family = socket.AF_INET if hosts[0].version == 4 else socket.AF_INET6
    ports = (address[1].to_bytes(2, "big") for address in (source, destination))
    header = _REQUEST.size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, family, socket.IPPROTO_TCP, _ALL_STATES
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(_REQUEST.pack(*header, *ports, *(host.packed for host in hosts), _NO_COOKIE))
        message_type, state, user_id, inode = _RESPONSE.unpack_from(netlink.recv(8192).ljust(_RESPONSE.size, b"\0"))
    # Without the connection, the kernel returns a listener on its port. A closed socket has inode 0, and shows user 0.
    return int(user_id) if message_type == _SOCK_DIAG_BY_FAMILY and state != _TCP_LISTEN and inode else None


def _parse_host(address: SocketAddress) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    host = ipaddress.ip_address(address[0])
    return getattr(host, "ipv4_mapped", None) or host
