"""The relay of kernel links: it reads every IP packet between two nodes from a TUN device, and writes it back."""

import fcntl
import os
import socket
import struct
import time
from collections.abc import Mapping

from cellcascade.lab.network.links import LinkTable
from cellcascade.lab.network.timer_wheel import TimerWheel

CAPTURE_DEVICE = "capture"
MAX_PACKET_BYTES = 65_535

_TUNSETIFF = 0x400454CA
_TUN_FLAGS = 0x0001 | 0x0100 | 0x1000  # IFF_TUN, IFF_MULTI_QUEUE, IFF_NO_PI
_IPV4_FLOW = struct.Struct("!12x4s4sHH")


class PacketCapture:
    """One queue of the device. The kernel spreads the flows over the queues of all relay processes."""

    def __init__(self, addresses: Mapping[str, str], table: LinkTable, wheel: TimerWheel) -> None:
        self._node_ids = {socket.inet_aton(address): node_id for node_id, address in addresses.items()}
        self._table = table
        self._wheel = wheel
        self._descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self._descriptor, _TUNSETIFF, struct.pack("16sH22x", CAPTURE_DEVICE.encode(), _TUN_FLAGS))
        wheel.add_reader(self._descriptor, self._forward_packet)

    def close(self) -> None:
        self._wheel.remove_reader(self._descriptor)
        os.close(self._descriptor)

    def _forward_packet(self) -> None:
        packet = os.read(self._descriptor, MAX_PACKET_BYTES)
        source, destination, *ports = _IPV4_FLOW.unpack_from(packet.ljust(_IPV4_FLOW.size))
        if (sender_id := self._node_ids.get(source)) and (receiver_id := self._node_ids.get(destination)):
            channel = self._table.get_channel(sender_id, receiver_id)
            for arrival_s in channel.send_packet(time.monotonic(), len(packet), ports[channel.route.is_upward]):
                self._wheel.schedule_send(arrival_s, os.write, self._descriptor, packet)
