"""The messages between two processes of a tower, and the Unix stream that carries them with their descriptors.

The processes may be of different releases. Add only fields with defaults; any other change raises PROTOCOL_VERSION.
"""

import asyncio
import contextlib
import itertools
import os
import signal
import socket
import struct
from collections import deque

import msgspec

from cellcascade.errors import DECODE_ERRORS, InputError
from cellcascade.generation.manifest import Signed
from cellcascade.link.datagram.tower_link import PathEstimates
from cellcascade.link.sockets import wait_until_readable
from cellcascade.node.loop_share import LoopShare
from cellcascade.node.takeover import get_peer_credentials
from cellcascade.tower.daemon import TowerState

PROTOCOL_VERSION = 1
_HEADER = struct.Struct("<BBI")
"""The version, the number of descriptors that accompany its first byte, and the size of the MessagePack body."""
_READ_BYTES = 64 << 10
_READS_PER_ITERATION = 16
"""A read returns one connection. With one in each iteration of a busy event loop, the last would miss its deadline."""


class Status(msgspec.Struct, tag=True):
    """The successor's only message. Each gets an Offer, a Grant, a Commit or a Refusal. The keys are tower IDs."""

    generations: dict[str, int]
    ready_workers: dict[str, list[tuple[str, int]]]
    data_inodes: dict[str, tuple[int, int]]


class Offer(msgspec.Struct, tag=True):
    """The successor must load these generations."""

    manifests: dict[str, Signed]


class Grant(msgspec.Struct, tag=True):
    """The successor may use the BORROWED part of the budget."""

    estimates: dict[str, list[PathEstimates]]


class Commit(msgspec.Struct, tag=True):
    """The successor serves from now on. The listeners and locks precede this message, and the connections follow it."""

    has_arrival_clock: dict[str, bool]


class Refusal(msgspec.Struct, tag=True):
    reason: str


class DataLock(msgspec.Struct, tag=True):
    """The descriptor holds the lock on the data directory, so no third process can get it in between."""


class Transfer(msgspec.Struct, tag=True):
    tower_id: str
    state: TowerState | DataLock


Message = Status | Offer | Grant | Commit | Refusal | Transfer
_DECODER = msgspec.msgpack.Decoder(Message)


class InvalidMessageError(InputError):
    """The channel has skipped one message, and can read the next."""


class Channel:
    def __init__(self, connection: socket.socket) -> None:
        connection.setblocking(False)
        self.socket = connection
        self.peer_pid, self.peer_user_id = get_peer_credentials(connection)
        self.is_broken = False
        """Whether a message could not be sent, because the peer has ended."""
        self._unsent = deque[tuple[memoryview, list[int]]]()
        self._data, self._descriptors = bytearray(), deque[int]()
        self._read_indices = itertools.count(1)
        self._share = LoopShare()

    def send_message(self, message: Message, descriptor: int | None = None) -> None:
        """Queue `message` with a duplicate of `descriptor`, and send what the socket takes."""
        body, descriptors = msgspec.msgpack.encode(message), [] if descriptor is None else [os.dup(descriptor)]
        self._unsent.append(
            (memoryview(_HEADER.pack(PROTOCOL_VERSION, len(descriptors), len(body)) + body), descriptors)
        )
        self._send_queued()

    def has_unsent_messages(self) -> bool:
        return bool(self._unsent)

    async def receive_message(self) -> tuple[Message, int | None]:
        """Return a message and its descriptor. Raise EOFError once the peer has ended, or InputError."""
        await self._read_bytes(_HEADER.size)
        version, descriptor_count, size_bytes = _HEADER.unpack_from(self._data)
        if version != PROTOCOL_VERSION:
            raise InputError(f"the other process has handover protocol {version}; expected {PROTOCOL_VERSION}")
        await self._read_bytes(end := _HEADER.size + size_bytes)
        body = self._data[_HEADER.size : end]
        del self._data[:end]
        try:
            descriptor = self._descriptors.popleft() if descriptor_count else None
            return _DECODER.decode(body), descriptor
        except (*DECODE_ERRORS, IndexError) as error:
            raise InvalidMessageError(f"the other process sent an invalid handover message: {error}") from error

    def kill_peer(self) -> bool:
        """Return whether the signal was sent. The peer must not have closed the channel, or its ID could be reused."""
        if self.peer_pid not in (0, os.getpid()):
            with contextlib.suppress(OSError):
                os.kill(self.peer_pid, signal.SIGKILL)
                return True
        return False

    def close(self) -> None:
        self._discard_unsent()
        while self._descriptors:  # Of a message that the sender's exit has truncated.
            os.close(self._descriptors.pop())
        self.socket.close()

    async def _read_bytes(self, size_bytes: int) -> None:
        while len(self._data) < size_bytes:
            if next(self._read_indices) % _READS_PER_ITERATION == 0:
                # A large message also causes work after its last read.
                await (asyncio.sleep(0) if size_bytes > _READ_BYTES else self._share.pause_if_due())
            try:
                data, descriptors, _, _ = socket.recv_fds(self.socket, _READ_BYTES, 1)
            except (BlockingIOError, ConnectionResetError):  # The peer's last messages follow a reset.
                await wait_until_readable(self.socket)
                continue
            for descriptor in descriptors:
                os.set_inheritable(descriptor, False)
            if not data:
                raise EOFError("the other process has ended")
            self._data += data
            self._descriptors += descriptors

    def _send_queued(self) -> None:
        loop = asyncio.get_running_loop()
        try:
            while self._unsent:
                data, descriptors = self._unsent[0]
                sent_bytes = socket.send_fds(self.socket, [data], descriptors)
                while descriptors:
                    os.close(descriptors.pop())
                self._unsent[0] = data[sent_bytes:], descriptors
                if sent_bytes == len(data):
                    self._unsent.popleft()
            loop.remove_writer(self.socket.fileno())
        except BlockingIOError:
            loop.add_writer(self.socket.fileno(), self._send_queued)
        except OSError:
            self.is_broken = True
            self._discard_unsent()

    def _discard_unsent(self) -> None:
        asyncio.get_running_loop().remove_writer(self.socket.fileno())
        while self._unsent:
            for descriptor in self._unsent.pop()[1]:
                os.close(descriptor)
