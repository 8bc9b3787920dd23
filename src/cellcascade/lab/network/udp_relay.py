"""Relays the datagrams between one tower and the machines of its hubs, like a NAT device."""

import socket
import struct
import time
from functools import partial
from typing import NamedTuple

from cellcascade.lab.network.links import Channel, LinkTable
from cellcascade.lab.network.timer_wheel import TimerWheel
from cellcascade.lab.scenario.plan import list_hub_machines

MAX_DATAGRAM_BYTES = 16_384
UDP_HEADER_BYTES = 28
"""IPv4 and UDP headers."""
MAX_MAPPINGS = 32
RECEIVE_BUFFER_BYTES = 1 << 20

_SO_TIMESTAMPNS = 35
_TIMESPEC = struct.Struct("ll")
_ANCILLARY_BYTES = socket.CMSG_SPACE(_TIMESPEC.size)

Address = tuple[str, int]


class _Endpoint(NamedTuple):
    """One UDP port of a hub machine."""

    address: Address
    listener: socket.socket
    upward: Channel
    downward: Channel


class UdpRelay:
    def __init__(self, tower_id: str, relay_host: str, source_host: str, table: LinkTable, wheel: TimerWheel) -> None:
        self._source_host = source_host
        self._wheel = wheel
        self._endpoints: dict[Address, _Endpoint] = {}
        self._mappings: dict[Address, socket.socket] = {}
        """The outward socket for each socket of the tower, least recently used first."""
        for machine in list_hub_machines(table.fleet, tower_id):
            channels = table.get_channel(tower_id, machine.id), table.get_channel(machine.id, tower_id)
            for port in machine.udp_ports:
                address = socket.gethostbyname(machine.host), port
                endpoint = self._endpoints[address] = _Endpoint(address, self._open_socket(relay_host, port), *channels)
                wheel.add_reader(endpoint.listener.fileno(), partial(self._forward_upward, endpoint))

    def close(self) -> None:
        for udp_socket in (*self._mappings.values(), *(endpoint.listener for endpoint in self._endpoints.values())):
            self._close_socket(udp_socket)

    def _forward_upward(self, endpoint: _Endpoint) -> None:
        if (received := _receive_datagram(endpoint.listener)) is None:
            return
        data, tower_address, sent_s = received
        outward = self._mappings.pop(tower_address, None) or self._create_mapping(tower_address)
        self._mappings[tower_address] = outward
        for arrival_s in endpoint.upward.send_packet(sent_s, len(data) + UDP_HEADER_BYTES, endpoint.address[1]):
            self._wheel.schedule_send(arrival_s, outward.sendto, data, endpoint.address)

    def _forward_downward(self, outward: socket.socket, tower_address: Address) -> None:
        if (received := _receive_datagram(outward)) is None:
            return
        data, hub_address, sent_s = received
        if endpoint := self._endpoints.get(hub_address):
            for arrival_s in endpoint.downward.send_packet(sent_s, len(data) + UDP_HEADER_BYTES, endpoint.address[1]):
                self._wheel.schedule_send(arrival_s, endpoint.listener.sendto, data, tower_address)

    def _create_mapping(self, tower_address: Address) -> socket.socket:
        if len(self._mappings) >= MAX_MAPPINGS:
            self._close_socket(self._mappings.pop(next(iter(self._mappings))))
        outward = self._open_socket(self._source_host, 0)
        self._wheel.add_reader(outward.fileno(), partial(self._forward_downward, outward, tower_address))
        return outward

    def _open_socket(self, host: str, port: int) -> socket.socket:
        udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        udp_socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
        udp_socket.bind((host, port))
        return udp_socket

    def _close_socket(self, udp_socket: socket.socket) -> None:
        self._wheel.remove_reader(udp_socket.fileno())
        udp_socket.close()


def _receive_datagram(udp_socket: socket.socket) -> tuple[bytes, Address, float] | None:
    """Return a datagram, its source, and the CLOCK_MONOTONIC time at which the kernel received it.

    With the kernel's timestamp, a late wake-up of the relay neither adds delay nor moves bytes into a later window.
    """
    try:
        data, ancillary, _, address = udp_socket.recvmsg(MAX_DATAGRAM_BYTES, _ANCILLARY_BYTES)
    except BlockingIOError:
        return None
    seconds, nanoseconds = _TIMESPEC.unpack(ancillary[0][2])
    return data, address, time.monotonic() - max(0.0, time.time() - seconds - nanoseconds / 1e9)
