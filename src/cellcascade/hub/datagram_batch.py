"""Receives UDP datagrams, and replies to their senders, with one Linux system call for many datagrams."""

import ctypes
import errno
import os
import select
import socket
import sys
from collections.abc import Sequence
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from cellcascade.link.byte_table import ByteTable

MAX_BATCH_DATAGRAMS = 1024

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
    """An array of MAX_BATCH_DATAGRAMS struct mmsghdr, each with one iovec."""

    def __init__(self) -> None:
        messages, iovecs = np.zeros(MAX_BATCH_DATAGRAMS, _MMSGHDR), np.zeros(MAX_BATCH_DATAGRAMS, _IOVEC)
        self.pointer: int = messages.ctypes.data
        self.data_pointers, self.data_sizes = iovecs["base"], iovecs["size"]
        self.address_pointers, self.transferred_sizes = messages["header"]["name"], messages["size"]
        messages["header"]["name_size"] = _ADDRESS_BYTES
        messages["header"]["iovecs"] = _compute_row_pointers(iovecs)
        messages["header"]["iovec_count"] = 1


class DatagramBatchSocket:
    def __init__(self, udp_socket: socket.socket, max_datagram_bytes: int) -> None:
        assert udp_socket.family == socket.AF_INET
        self._socket = udp_socket
        self._addresses = np.zeros((MAX_BATCH_DATAGRAMS, _ADDRESS_BYTES), np.uint8)
        self._received_data = np.zeros((MAX_BATCH_DATAGRAMS, max_datagram_bytes), np.uint8)
        self._requests, self._replies = _MessageVector(), _MessageVector()
        self._requests.address_pointers[:] = _compute_row_pointers(self._addresses)
        self._requests.data_pointers[:] = _compute_row_pointers(self._received_data)
        self._requests.data_sizes[:] = max_datagram_bytes

    def wait_until_readable(self) -> None:
        select.select([self._socket], [], [])

    def receive_batch(self) -> ByteTable:
        """Return the queued datagrams without blocking. A long one is truncated, and the next call overwrites all."""
        requests = self._requests
        count = _libc.recvmmsg(self._socket.fileno(), requests.pointer, MAX_BATCH_DATAGRAMS, socket.MSG_DONTWAIT, None)
        if count < 0:
            if (code := ctypes.get_errno()) != errno.EAGAIN:
                raise OSError(code, f"recvmmsg failed: {os.strerror(code)}")
            count = 0
        return ByteTable(self._received_data[:count], requests.transferred_sizes[:count].astype(np.intp))

    def send_replies(self, indices: NDArray[np.intp], datagrams: Sequence[bytes]) -> None:
        """Send each of `datagrams` to the sender at its index in the last received batch. Drop those that fail."""
        replies, count = self._replies, len(datagrams)
        data, sizes = ctypes.c_char_p(b"".join(datagrams)), list(map(len, datagrams))
        replies.data_sizes[:count] = sizes
        replies.data_pointers[:count] = list(accumulate(sizes, initial=int.from_bytes(data, sys.byteorder)))[:count]
        replies.address_pointers[:count] = self._requests.address_pointers[indices]
        sent_count = 0
        while sent_count < count:
            pointer = replies.pointer + sent_count * _MMSGHDR.itemsize
            sent_count += max(
                1, _libc.sendmmsg(self._socket.fileno(), pointer, count - sent_count, socket.MSG_DONTWAIT)
            )


def _compute_row_pointers(array: NDArray[np.generic]) -> NDArray[np.uintp]:
    return array.ctypes.data + array.strides[0] * np.arange(len(array), dtype=np.uintp)
