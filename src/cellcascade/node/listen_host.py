"""Chooses the address on which a hub machine or a core node listens."""

import ipaddress

from cellcascade.errors import InputError
from cellcascade.node.context import NodeContext
from cellcascade.node.resolver import get_address_family, resolve_host


async def select_listen_host(context: NodeContext) -> str:
    """Return the IP address of the node's `host`, or the wildcard address if that is loopback and its peers are remote.

    Debian maps a machine's own name to 127.0.1.1 in /etc/hosts, while other machines resolve it to its real address.
    """
    fleet, node_id = context.fleet, context.node_id
    host, _ = fleet.get_address(None, node_id)
    try:
        address = await _resolve_preferring_ipv4(host)
    except OSError as error:
        raise InputError(f"cannot listen on {host}: {error.strerror}") from error
    if not address.is_loopback or host in (str(address), "localhost"):
        return str(address)
    for peer_id in (*fleet.cores_by_id, *fleet.machines_by_id):
        try:
            peer_address = await _resolve_preferring_ipv4(fleet.get_address(node_id, peer_id)[0])
        except OSError:
            return "0.0.0.0"
        if not peer_address.is_loopback:
            return "::" if peer_address.version == 6 else "0.0.0.0"
    return str(address)


async def _resolve_preferring_ipv4(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    return ipaddress.ip_address(min(await resolve_host(host), key=get_address_family))
