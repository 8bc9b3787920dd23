"""Counts the TCP segments that this end of a TLS connection has sent again."""

import asyncio
import socket
import struct
from weakref import WeakKeyDictionary

_TCP_INFO = struct.Struct("100xI")  # struct tcp_info, up to tcpi_total_retrans.


class RetransmissionCounter:
    def __init__(self) -> None:
        self._totals: WeakKeyDictionary[object, int] = WeakKeyDictionary()

    def count_new_segments(self, transport: asyncio.BaseTransport | None) -> int:
        """Return the retransmissions since the last call for `transport`, or 0 if it is closed."""
        if transport is None or transport.is_closing():
            return 0
        connection, session = transport.get_extra_info("socket"), transport.get_extra_info("ssl_object")
        if connection is None or session is None:
            return 0
        try:
            (total,) = _TCP_INFO.unpack(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
        except OSError:
            return 0
        previous, self._totals[session] = self._totals.get(session, 0), total
        return int(total - previous) % (1 << 32)
