"""Applies the file permissions of the client socket to a TCP peer on the same machine. The functions block."""

import contextlib
import ipaddress
import os
import pwd
import stat
import struct
from pathlib import Path
from typing import Any

SocketAddress = tuple[Any, ...]
_SOCKET_TABLES = (Path("/proc/net/tcp"), Path("/proc/net/tcp6"))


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
    for path, is_ipv6 in zip(_SOCKET_TABLES, (False, True), strict=True):
        endpoints = [_format_endpoint(address, is_ipv6) for address in (source, destination)]
        with contextlib.suppress(FileNotFoundError), path.open() as lines:
            for fields in (line.split() for line in lines if endpoints[0] in line):
                if fields[1:3] == endpoints and fields[9] != "0":  # A closed socket has inode 0, and shows user 0.
                    return int(fields[7])
    return None


def _parse_host(address: SocketAddress) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    host = ipaddress.ip_address(address[0])
    return getattr(host, "ipv4_mapped", None) or host


def _format_endpoint(address: SocketAddress, is_ipv6: bool) -> str:
    """The kernel prints each 32-bit word of an address in host byte order."""
    host = _parse_host(address)
    packed = ipaddress.IPv6Address(f"::ffff:{host}").packed if is_ipv6 and host.version == 4 else host.packed
    return "".join(f"{word:08X}" for (word,) in struct.iter_unpack("=I", packed)) + f":{address[1]:04X}"
