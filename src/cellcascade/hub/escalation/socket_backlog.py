"""Sheds the datagrams that a worker has no time to read (journal/hub-load-control.md).

A refusal costs nearly as much as an answer. Discarding a datagram unread costs a twentieth, and a drop in the kernel
costs the worker nothing.
"""

import contextlib
import math
import socket
import struct

from cellcascade.link.sockets import RECEIVE_BUFFER_BYTES

_SO_MEMINFO, _DROP_COUNT = 55, struct.Struct("32xI")
BUFFER_BYTES_PER_DATAGRAM = 512
"""The kernel doubles the size of a buffer, and charges about 1 kB for a small datagram."""
_LIMIT_DURATION_S, _MAX_LIMIT_DURATION_S = 0.2, 0.5
"""Drops extend a limit up to the maximum. One that dates from a slowdown causes drops at any normal load."""


class SocketBacklog:
    def __init__(self, udp_socket: socket.socket) -> None:
        self._socket = udp_socket
        self._limit_end_s = self._max_limit_end_s = math.inf
        self._dropped_count = 0
        self._set_buffer_size(RECEIVE_BUFFER_BYTES)  # The socket outlasts a worker that has limited it.

    def discard_datagrams(self, max_count: int) -> int:
        """Remove up to `max_count` of the oldest datagrams, and return their number."""
        count, receive = 0, self._socket.recv
        with contextlib.suppress(OSError):
            while count < max_count:
                receive(1)
                count += 1
        return count

    def limit_buffer(self, datagram_count: int, now_s: float) -> None:
        """Make the kernel drop arrivals beyond `datagram_count`, until the drops end or the limit expires."""
        if self._limit_end_s == math.inf:
            self._dropped_count = self._read_drop_count()
        self._limit_end_s, self._max_limit_end_s = now_s + _LIMIT_DURATION_S, now_s + _MAX_LIMIT_DURATION_S
        self._set_buffer_size(datagram_count * BUFFER_BYTES_PER_DATAGRAM)

    def take_drop_count(self, now_s: float) -> int:
        """Return how many datagrams the limit has dropped since the last call."""
        if self._limit_end_s == math.inf:
            return 0
        previous_count, self._dropped_count = self._dropped_count, self._read_drop_count()
        if self._dropped_count != previous_count:
            self._limit_end_s = min(now_s + _LIMIT_DURATION_S, self._max_limit_end_s)
        if now_s > self._limit_end_s:
            self._limit_end_s = math.inf
            self._set_buffer_size(RECEIVE_BUFFER_BYTES)
        return (self._dropped_count - previous_count) % 2**32

    def _set_buffer_size(self, size_bytes: int) -> None:
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, size_bytes)

    def _read_drop_count(self) -> int:
        try:
            return int(_DROP_COUNT.unpack(self._socket.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _DROP_COUNT.size))[0])
        except OSError:  # Some sandboxes lack the option.
            return 0
