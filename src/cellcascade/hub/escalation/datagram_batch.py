"""Receives UDP datagrams, and replies to their senders, with one Linux system call for many datagrams."""

import ctypes
import errno
import mmap
import os
import select
import socket
import time
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cellcascade.link.datagram.envelope import Arrival
from cellcascade.link.sockets import MAX_RECEIVE_DELAY_S

MAX_BATCH_DATAGRAMS = 1024

_CHUNK_DATAGRAMS = 64
"""The datagrams of one system call. Their buffers stay in the CPU cache, which those of a whole batch would not."""
_ADDRESS_BYTES = {socket.AF_INET: 16, socket.AF_INET6: 28}  # struct sockaddr_in and sockaddr_in6
_SO_TIMESTAMP = 29
_TIMESTAMP_CMSG = np.dtype(
    [("size", np.uintp), ("level", np.int32), ("type", np.int32), ("seconds", np.intp), ("microseconds", np.intp)]
)
_IOVEC = np.dtype([("base", np.uintp), ("size", np.uintp)], align=True)
_MSGHDR = np.dtype(
    [
        ("name", np.uintp),
        ("name_size", np.uint32),
        ("iovecs", np.uintp),
        ("iovec_count", np.uintp),
        ("control", np.uintp),
        ("control_size", np.uintp),
        ("flags", np.int32),
    ],
    align=True,
)
_MMSGHDR = np.dtype([("header", _MSGHDR), ("size", np.uint32)], align=True)

_libc = ctypes.CDLL(None, use_errno=True)
_libc.recvmmsg.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_uint, ctypes.c_int, ctypes.c_void_p]
_libc.sendmmsg.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_uint, ctypes.c_int]


def _list_pointers(array: NDArray[Any]) -> NDArray[np.intp]:
    """Return the memory address of each element."""
    return array.ctypes.data + array.itemsize * np.arange(len(array), dtype=np.intp)


class _MessageVector:
    """An array of struct mmsghdr, each with one iovec."""

    def __init__(self, count: int, address_bytes: int) -> None:
        messages, iovecs = np.zeros(count, _MMSGHDR), np.zeros(count, _IOVEC)
        self.pointer: int = messages.ctypes.data
        self.data_pointers, self.data_sizes = iovecs["base"], iovecs["size"]
        self.address_pointers, self.transferred_sizes = messages["header"]["name"], messages["size"]
        self.headers = messages["header"]
        messages["header"]["name_size"] = address_bytes
        messages["header"]["iovecs"] = _list_pointers(iovecs)
        messages["header"]["iovec_count"] = 1


class DatagramBatchSocket:
    def __init__(self, udp_socket: socket.socket, max_datagram_bytes: int) -> None:
        self._socket = udp_socket
        udp_socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)
        address_bytes = _ADDRESS_BYTES[udp_socket.family]
        self._addresses = np.zeros(_CHUNK_DATAGRAMS, (np.void, address_bytes))
        self._timestamps = np.zeros(_CHUNK_DATAGRAMS, _TIMESTAMP_CMSG)
        self._seconds, self._microseconds = self._timestamps["seconds"], self._timestamps["microseconds"]
        self._reply_addresses = bytearray(MAX_BATCH_DATAGRAMS * address_bytes)
        # A slice of an mmap is a bytes object, which saves a conversion for each datagram.
        self._buffer = mmap.mmap(-1, _CHUNK_DATAGRAMS * max_datagram_bytes, mmap.MAP_PRIVATE)
        self._offsets = list(range(0, len(self._buffer), max_datagram_bytes))
        self._requests = _MessageVector(_CHUNK_DATAGRAMS, address_bytes)
        self._requests.address_pointers[:] = _list_pointers(self._addresses)
        self._requests.headers["control"] = _list_pointers(self._timestamps)
        self._requests.headers["control_size"] = _TIMESTAMP_CMSG.itemsize
        self._replies = _MessageVector(MAX_BATCH_DATAGRAMS, address_bytes)
        self._replies.address_pointers[:] = _list_pointers(np.frombuffer(self._reply_addresses, self._addresses.dtype))
        self._requests.data_pointers[:] = _list_pointers(np.frombuffer(self._buffer, (np.void, max_datagram_bytes)))
        self._requests.data_sizes[:] = max_datagram_bytes
        self.batch_fill_ratio = 0.0
        """The datagram count of the last batch, divided by MAX_BATCH_DATAGRAMS."""

    def wait_until_readable(self) -> None:
        select.select([self._socket], [], [])

    def receive_batch(self) -> Iterator[Iterable[Arrival]]:
        """Yield the queued datagrams in chunks, without blocking. A long datagram is truncated."""
        requests, buffer, descriptor = self._requests, self._buffer, self._socket.fileno()
        self.batch_fill_ratio = 0.0
        for start in range(0, MAX_BATCH_DATAGRAMS, _CHUNK_DATAGRAMS):
            count = _libc.recvmmsg(descriptor, requests.pointer, _CHUNK_DATAGRAMS, socket.MSG_DONTWAIT, None)
            if count < 0:
                if (code := ctypes.get_errno()) != errno.EAGAIN:
                    raise OSError(code, f"recvmmsg failed: {os.strerror(code)}")
                return
            self.batch_fill_ratio = (start + count) / MAX_BATCH_DATAGRAMS
            sizes = requests.transferred_sizes[:count].tolist()
            datagrams = [buffer[offset : offset + size] for offset, size in zip(self._offsets, sizes, strict=False)]
            yield zip(datagrams, self._addresses[:count].tolist(), self._list_arrival_times(count), strict=True)
            if count < _CHUNK_DATAGRAMS:
                return

    def send_replies(self, addresses: Sequence[bytes], datagrams: Sequence[bytes]) -> None:
        """Send each of `datagrams` to an address from `receive_batch`. Drop those that fail."""
        for start in range(0, len(datagrams), MAX_BATCH_DATAGRAMS):
            stop = start + MAX_BATCH_DATAGRAMS
            self._send_batch(b"".join(addresses[start:stop]), datagrams[start:stop])

    def _list_arrival_times(self, count: int) -> list[float]:
        """The kernel's timestamps are on the wall clock, so values that a clock step made implausible are discarded."""
        now_s = time.monotonic()
        offset_s = now_s - time.time()
        times_s = [
            offset_s + seconds + 1e-6 * microseconds
            for seconds, microseconds in zip(
                self._seconds[:count].tolist(), self._microseconds[:count].tolist(), strict=True
            )
        ]
        return times_s if abs(now_s - times_s[0]) < MAX_RECEIVE_DELAY_S else [now_s] * count

    def _send_batch(self, addresses: bytes, datagrams: Sequence[bytes]) -> None:
        replies, count = self._replies, len(datagrams)
        data, sizes = b"".join(datagrams), list(map(len, datagrams))
        data_pointer = ctypes.cast(ctypes.c_char_p(data), ctypes.c_void_p).value
        replies.data_sizes[:count] = sizes
        replies.data_pointers[:count] = list(accumulate(sizes, initial=data_pointer))[:count]
        self._reply_addresses[: len(addresses)] = addresses
        sent_count = 0
        while sent_count < count:
            pointer = replies.pointer + sent_count * _MMSGHDR.itemsize
            sent_count += max(
                1, _libc.sendmmsg(self._socket.fileno(), pointer, count - sent_count, socket.MSG_DONTWAIT)
            )
