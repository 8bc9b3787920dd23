"""Virtual sockets, joined by the lab's link model."""

import itertools
import math
import socket
import struct
import sys
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from heapq import heappop, heappush
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from cellcascade.config.fleet import Fleet
from cellcascade.hub.escalation.socket_backlog import BUFFER_BYTES_PER_DATAGRAM
from cellcascade.lab.history import TRAFFIC_BIN_NS, TRAFFIC_DTYPE
from cellcascade.lab.network.links import LinkTable, get_access_state_bytes
from cellcascade.lab.network.udp_relay import UDP_HEADER_BYTES
from cellcascade.lab.scenario.file import LinkConditions, NetworkSettings
from cellcascade.lab.virtual.process import Clock, Descriptor, Process

MAX_QUEUED_DATAGRAMS = 4096
STREAM_PORT_OFFSET = 1 << 16
"""Separates the TCP ports from the UDP ports."""
_FIRST_EPHEMERAL_PORT = 1 << 17
_TIMEVAL = struct.Struct("ll")
_BINS_PER_S = 1e9 / TRAFFIC_BIN_NS

Address = tuple[str, int]
"""A node ID and a port."""
Delivery = tuple[float, Address, Address, bytes]
"""The arrival time, the source, the destination and the datagram."""


class VirtualSocket(Descriptor):
    """Holds each message from the time of its sending, so that a polled socket needs no event for an arrival."""

    def __init__(self, process: Process) -> None:
        super().__init__(process)
        self.messages: list[tuple[float, int, Any, Any]] = []
        """A heap of the arrival time, a sequence number, the data and the sender."""
        self.epoll: VirtualEpoll | None = None
        self.is_open = True
        self._sequence = itertools.count()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: object) -> None:
        self.close()

    def __ge__(self, number: int) -> bool:
        """The descriptor number of a closed socket is negative."""
        return self.is_open

    def close(self) -> None:
        self.is_open, self.reader = False, None
        self.messages.clear()

    def setblocking(self, is_blocking: bool) -> None:
        assert not is_blocking, "a virtual socket cannot block"

    def get_readable_s(self) -> float:
        return self.messages[0][0] if self.messages else math.inf

    def add_message(self, arrival_s: float, data: Any, sender: Any) -> None:
        if self.is_open:
            heappush(self.messages, (arrival_s, next(self._sequence), data, sender))
            (self.epoll or self).wake_reader(arrival_s)


class DatagramSocket(VirtualSocket):
    def __init__(self, network: "VirtualNetwork", process: Process, port: int) -> None:
        super().__init__(process)
        self.address = process.node_id, port
        self.arrival_s = 0.0
        """Of the datagram that was read last."""
        self._network = network
        self._capacity, self._queued_count, self._dropped_count = MAX_QUEUED_DATAGRAMS, 0, 0

    def setsockopt(self, level: int, option: int, size_bytes: int) -> None:
        """The option is SO_RCVBUF. The datagrams that have arrived stay in a smaller buffer."""
        self._drop_excess()
        self._capacity = size_bytes // BUFFER_BYTES_PER_DATAGRAM

    def getsockopt(self, level: int, option: int, size_bytes: int) -> bytes:
        """The option is SO_MEMINFO, which ends with the number of dropped datagrams."""
        return self._dropped_count.to_bytes(4, sys.byteorder).rjust(size_bytes, b"\0")

    def _drop_excess(self) -> None:
        """Drop what has arrived at a full buffer since the last read."""
        self.messages.sort()
        arrived_count = bisect_right(self.messages, (self.process.clock.now_s, math.inf))
        self._queued_count = min(arrived_count, max(self._capacity, self._queued_count))
        self._dropped_count += arrived_count - self._queued_count
        del self.messages[self._queued_count : arrived_count]

    def sendto(self, datagram: bytes, address: Address) -> None:
        if self.process.is_alive:
            self.process.spend_cpu(self.process.datagram_s)
            self._network.send_datagram(self.address, address, datagram)

    def recvfrom(self, size_bytes: int) -> tuple[bytes, Address]:
        if not self.messages or self.messages[0][0] > self.process.clock.now_s:
            raise BlockingIOError
        if self._capacity < MAX_QUEUED_DATAGRAMS:
            self._drop_excess()
            self._queued_count -= 1
        self.arrival_s, _, datagram, address = heappop(self.messages)
        self.process.spend_cpu(self.process.datagram_s)
        return datagram, address

    def recv(self, size_bytes: int) -> bytes:
        return self.recvfrom(size_bytes)[0]

    def recvmsg(self, size_bytes: int, ancillary_bytes: int) -> tuple[bytes, list[Any], int, Address]:
        datagram, address = self.recvfrom(size_bytes)
        return datagram, [(0, 0, _TIMEVAL.pack(0, int(self.arrival_s * 1e6)))], 0, address


class VirtualEpoll(Descriptor):
    def __init__(self, process: Process) -> None:
        super().__init__(process)
        self._sockets: list[VirtualSocket] = []

    def register(self, member: VirtualSocket, events: int) -> None:
        member.epoll = self
        self._sockets.append(member)
        self.wake_reader(member.get_readable_s())

    def unregister(self, member: VirtualSocket) -> None:
        member.epoll = None
        self._sockets.remove(member)

    def close(self) -> None:
        self.reader = None

    def get_readable_s(self) -> float:
        return min([member.messages[0][0] for member in self._sockets if member.messages], default=math.inf)

    def poll(self, timeout_s: float, max_count: int = -1) -> list[tuple[VirtualSocket, int]]:
        now_s = self.process.clock.now_s
        return [(member, 1) for member in self._sockets if member.messages and member.messages[0][0] <= now_s]


class MemoryMeter:
    """Counts the wire bytes of each tower link and access link, in the time bins of the history."""

    def __init__(self) -> None:
        self._counters: dict[tuple[tuple[str, ...], bool], int] = {}
        self._bins: defaultdict[int, list[int]] = defaultdict(list)

    def create_counter(self, link_names: tuple[str, ...], is_upward: bool) -> int:
        return self._counters.setdefault((link_names, is_upward), len(self._counters))

    def add_bytes(self, counter: int, time_s: float, size_bytes: int) -> None:
        bins, index = self._bins[counter], int(time_s * _BINS_PER_S)
        if index >= len(bins):
            bins += [0] * (index - len(bins) + 100)
        bins[index] += size_bytes

    def list_traffic(self) -> Iterator[tuple[str, NDArray[np.void]]]:
        """Yield the name and the TRAFFIC_DTYPE records of each link."""
        bin_count, by_name = max(map(len, self._bins.values()), default=0), dict[str, NDArray[np.void]]()
        for (link_names, is_upward), counter in self._counters.items():
            for name in link_names:
                records, bins = by_name.setdefault(name, np.zeros(bin_count, TRAFFIC_DTYPE)), self._bins[counter]
                records["time_ns"] = np.arange(bin_count) * TRAFFIC_BIN_NS
                records["up_bytes" if is_upward else "down_bytes"][: len(bins)] += np.array(
                    bins, TRAFFIC_DTYPE["up_bytes"]
                )
        yield from sorted(by_name.items())


class VirtualNetwork:
    def __init__(
        self, clock: Clock, fleet: Fleet, settings: NetworkSettings, links: Mapping[str, LinkConditions], seed: int
    ) -> None:
        self.clock = clock
        self.meter = MemoryMeter()
        access_state = memoryview(bytearray(get_access_state_bytes(fleet)))
        self.links = LinkTable(fleet, settings, links, self.meter, seed, access_state)
        self.filter_datagram: Callable[[Address, Address, bytes], bool] | None = None
        """Sees the source, the destination and the bytes of each datagram, and returns False to drop it."""
        self.outgoing: list[Delivery] | None = None
        """If set, collects the datagrams for the process that runs the other ends of the links."""
        self._sockets: dict[Address, DatagramSocket] = {}
        self._ports: defaultdict[str, Iterator[int]] = defaultdict(lambda: itertools.count(_FIRST_EPHEMERAL_PORT))
        self._tower_ids = frozenset(fleet.towers_by_id)

    def bind_socket(self, kind: socket.SocketKind, host: str, port: int) -> DatagramSocket:
        process = self.clock.process
        port = (port or next(self._ports[process.node_id])) + STREAM_PORT_OFFSET * (kind == socket.SOCK_STREAM)
        bound = self._sockets[process.node_id, port] = DatagramSocket(self, process, port)
        return bound

    def send_datagram(self, source: Address, destination: Address, datagram: bytes) -> None:
        if self.filter_datagram and not self.filter_datagram(source, destination, datagram):
            return
        if source[0] in self._tower_ids:
            self._transmit_datagram(source, destination, datagram, destination[1])
        else:  # Several processes share a downlink, which must see their packets in time order.
            self.clock.schedule_event(
                self.clock.now_s, self._transmit_datagram, source, destination, datagram, source[1]
            )

    def _transmit_datagram(self, source: Address, destination: Address, datagram: bytes, hub_port: int) -> None:
        channel = self.links.get_channel(source[0], destination[0])
        for arrival_s in channel.send_packet(self.clock.now_s, len(datagram) + UDP_HEADER_BYTES, hub_port):
            if self.outgoing is None:
                self.deliver_datagram(arrival_s, source, destination, datagram)
            else:
                self.outgoing.append((arrival_s, source, destination, datagram))

    def deliver_datagram(self, arrival_s: float, source: Address, destination: Address, datagram: bytes) -> None:
        receiver = self._sockets.get(destination)
        if receiver and receiver.process.is_alive and len(receiver.messages) < MAX_QUEUED_DATAGRAMS:
            receiver.add_message(arrival_s, datagram, source)
