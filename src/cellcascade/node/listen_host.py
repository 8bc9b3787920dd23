"""Chooses the address on which a hub machine or a core node listens."""

import ipaddress
import socket

from cellcascade.node.context import NodeContext


def select_listen_host(context: NodeContext) -> str:
    """Return the node's `host`, or the wildcard address if that name resolves to loopback and its peers are remote.

    Debian maps a machine's own name to 127.0.1.1 in /etc/hosts, while other machines resolve it to its real address.
    """
    fleet, node_id = context.fleet, context.node_id
    host, _ = fleet.get_address(None, node_id)
    address = _resolve_host(host)
    if address is None or not address.is_loopback or host in (str(address), "localhost"):
        return host
    for peer_id in (*fleet.cores_by_id, *fleet.machines_by_id):
        peer_address = _resolve_host(fleet.get_address(node_id, peer_id)[0])
        if peer_address is None or not peer_address.is_loopback:
            return "::" if peer_address and peer_address.version == 6 else "0.0.0.0"
    return host


def _resolve_host(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    """Prefer IPv4, as `bind_socket` does."""
    try:
        return ipaddress.ip_address(min(socket.getaddrinfo(host, None, type=socket.SOCK_STREAM))[4][0])
    except OSError:
        return None
