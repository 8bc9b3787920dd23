"""Receives UDP datagrams, and replies to their senders, with one Linux system call for many datagrams."""

import ctypes
import errno
import mmap
import os
import select
import socket
from collections.abc import Iterator, Sequence
from itertools import accumulate

import numpy as np

MAX_BATCH_DATAGRAMS = 1024

_CHUNK_DATAGRAMS = 64
"""The datagrams of one system call. Their buffers stay in the CPU cache, which those of a whole batch would not."""
_ADDRESS_COUNT = 64 * MAX_BATCH_DATAGRAMS
"""Addresses are kept in a ring, for longer than any request is queued."""
_ADDRESS_BYTES = 16  # struct sockaddr_in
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


class _MessageVector:
    """An array of struct mmsghdr, each with one iovec."""

    def __init__(self, count: int) -> None:
        messages, iovecs = np.zeros(count, _MMSGHDR), np.zeros(count, _IOVEC)
        self.pointer: int = messages.ctypes.data
        self.data_pointers, self.data_sizes = iovecs["base"], iovecs["size"]
        self.address_pointers, self.transferred_sizes = messages["header"]["name"], messages["size"]
        messages["header"]["name_size"] = _ADDRESS_BYTES
        messages["header"]["iovecs"] = iovecs.ctypes.data + _IOVEC.itemsize * np.arange(count)
        messages["header"]["iovec_count"] = 1


class DatagramBatchSocket:
    def __init__(self, udp_socket: socket.socket, max_datagram_bytes: int) -> None:
        assert udp_socket.family == socket.AF_INET
        self._socket = udp_socket
        self._addresses = np.zeros(_ADDRESS_COUNT * _ADDRESS_BYTES, np.uint8)
        self._address_pointers = self._addresses.ctypes.data + _ADDRESS_BYTES * np.arange(
            _ADDRESS_COUNT, dtype=np.uintp
        )
        # A slice of an mmap is a bytes object, which saves a conversion for each datagram.
        self._buffer = mmap.mmap(-1, _CHUNK_DATAGRAMS * max_datagram_bytes, mmap.MAP_PRIVATE)
        self._offsets = list(range(0, len(self._buffer), max_datagram_bytes))
        self._requests, self._replies = _MessageVector(_CHUNK_DATAGRAMS), _MessageVector(_ADDRESS_COUNT)
        self._requests.data_pointers[:] = np.frombuffer(self._buffer, np.uint8).ctypes.data + np.array(self._offsets)
        self._requests.data_sizes[:] = max_datagram_bytes
        self.batch_fill_ratio = 0.0
        """The datagram count of the last batch, divided by MAX_BATCH_DATAGRAMS."""
        self.first_index = 0
        """The index of the first datagram of the last batch."""

    def wait_until_readable(self) -> None:
        select.select([self._socket], [], [])

    def receive_batch(self) -> Iterator[list[bytes]]:
        """Yield the queued datagrams in chunks, without blocking. A long datagram is truncated."""
        requests, buffer, descriptor = self._requests, self._buffer, self._socket.fileno()
        self.first_index += int(self.batch_fill_ratio * MAX_BATCH_DATAGRAMS)
        self.first_index %= _ADDRESS_COUNT - MAX_BATCH_DATAGRAMS
        self.batch_fill_ratio = 0.0
        for start in range(0, MAX_BATCH_DATAGRAMS, _CHUNK_DATAGRAMS):
            requests.address_pointers[:] = self._address_pointers[self.first_index + start :][:_CHUNK_DATAGRAMS]
            count = _libc.recvmmsg(descriptor, requests.pointer, _CHUNK_DATAGRAMS, socket.MSG_DONTWAIT, None)
            if count < 0:
                if (code := ctypes.get_errno()) != errno.EAGAIN:
                    raise OSError(code, f"recvmmsg failed: {os.strerror(code)}")
                return
            self.batch_fill_ratio = (start + count) / MAX_BATCH_DATAGRAMS
            sizes = requests.transferred_sizes[:count].tolist()
            yield [buffer[offset : offset + size] for offset, size in zip(self._offsets, sizes, strict=False)]
            if count < _CHUNK_DATAGRAMS:
                return

    def send_replies(self, indices: Sequence[int], datagrams: Sequence[bytes]) -> None:
        """Send each of `datagrams` to the sender at its index. Drop those that fail."""
        replies, count = self._replies, len(datagrams)
        data, sizes = b"".join(datagrams), list(map(len, datagrams))
        data_pointer = ctypes.cast(ctypes.c_char_p(data), ctypes.c_void_p).value
        replies.data_sizes[:count] = sizes
        replies.data_pointers[:count] = list(accumulate(sizes, initial=data_pointer))[:count]
        replies.address_pointers[:count] = self._address_pointers.take(indices)
        sent_count = 0
        while sent_count < count:
            pointer = replies.pointer + sent_count * _MMSGHDR.itemsize
            sent_count += max(
                1, _libc.sendmmsg(self._socket.fileno(), pointer, count - sent_count, socket.MSG_DONTWAIT)
            )
