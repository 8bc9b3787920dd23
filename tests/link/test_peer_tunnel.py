import socket

from cellcascade.config.links import MIN_IP_PACKET_BYTES
from cellcascade.core.store.etcd.tunnel import PeerTunnel


async def test_peer_tunnel_uses_no_packet_above_the_minimum_mtu(network):
    await network.start_component("core", PeerTunnel(*network.create_node("core"), str(network.directory)))
    node = network.fleet.cores_by_id["core"]
    with socket.create_connection((node.host, node.port + 1), timeout=20) as connection:
        assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) + 60 <= MIN_IP_PACKET_BYTES
