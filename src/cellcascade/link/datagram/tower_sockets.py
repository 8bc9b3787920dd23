"""A tower's UDP sockets: one for each hub machine, so that one machine's source port can change."""

import select
import socket
from collections import defaultdict, deque
from operator import itemgetter

from cellcascade.errors import InputError
from cellcascade.link.datagram.tower_session import MachineState
from cellcascade.link.sockets import RECEIVE_BATCH_SIZE, Arrival, bind_socket, receive_datagrams

_RETIRED_SOCKET_COUNT = 6
"""A replaced socket stays open for the responses in flight."""


class TowerSockets:
    def __init__(self, metrics: defaultdict[str, float]) -> None:
        self._metrics = metrics
        self._epoll = select.epoll()
        self._by_descriptor: dict[int, socket.socket] = {}
        self._by_destination: dict[tuple[str, str], socket.socket] = {}
        """By machine ID and IP address."""
        self._retired: deque[socket.socket] = deque()

    def fileno(self) -> int:
        """Return a descriptor that is readable while any socket is."""
        return self._epoll.fileno()

    def close(self) -> None:
        self._epoll.close()
        while self._by_descriptor:
            self._by_descriptor.popitem()[1].close()

    def replace_socket(self, machine: MachineState) -> None:
        for key in [key for key in self._by_destination if key[0] == machine.machine_id]:
            self._retired.append(self._by_destination.pop(key))
        while len(self._retired) > _RETIRED_SOCKET_COUNT:
            self._epoll.unregister(descriptor := self._retired.popleft().fileno())
            self._by_descriptor.pop(descriptor).close()

    def send_datagram(self, machine: MachineState, datagram: bytes, address: tuple[str, int]) -> None:
        key = machine.machine_id, address[0]
        try:
            if (udp_socket := self._by_destination.get(key)) is None:
                self.replace_socket(machine)
                udp_socket = bind_socket(socket.SOCK_DGRAM, "::" if ":" in address[0] else "", 0)
                self._by_destination[key] = self._by_descriptor[udp_socket.fileno()] = udp_socket
                self._epoll.register(udp_socket, select.EPOLLIN)
            udp_socket.sendto(datagram, address)
        except (OSError, InputError):
            self._metrics["datagrams_dropped_total"] += 1

    def receive_datagrams(self) -> list[Arrival]:
        """Return the datagrams of all sockets in order of arrival, without blocking."""
        arrivals: list[Arrival] = []
        remaining_poll_count = RECEIVE_BATCH_SIZE if self._by_descriptor else 0
        while remaining_poll_count and (events := self._epoll.poll(0, 8)):
            remaining_poll_count -= 1
            for descriptor, _ in events:
                arrivals += receive_datagrams(self._by_descriptor[descriptor], 1)
        if len(arrivals) > 1:
            arrivals.sort(key=itemgetter(2))
        return arrivals
