"""A non-blocking connection to a tower's client socket, which labels and timestamps each decision."""

import heapq
import select
import socket
import time
from collections import defaultdict
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from cellcascade.protocol.client import FrameDecoder, FrameKind, Records, get_decision_dtype
from cellcascade.protocol.labelling import FALLBACK_AGE_NS, label_record, split_records

RECEIVE_BYTES = 65_536
MAX_UNSENT_BYTES = 16 << 20


class Poller:
    """Waits for the sockets and the fallback timers of many connections."""

    def __init__(self) -> None:
        self.epoll = select.epoll()
        self.connections: dict[int, Connection] = {}
        self._timers: list[tuple[int, int, int, Connection]] = []

    def schedule_fallback(self, due_ns: int, connection: "Connection", request_id: int) -> None:
        heapq.heappush(self._timers, (due_ns, id(connection), request_id, connection))

    def handle_events(self, timeout_ns: int) -> None:
        """Handle the ready sockets and the expired timers, after waiting up to `timeout_ns` for one."""
        timers = self._timers
        while timers and not timers[0][3].is_pending(timers[0][2]):
            heapq.heappop(timers)
        if timers:
            timeout_ns = min(timeout_ns, timers[0][0] - time.monotonic_ns())
        # select() has a timeout in microseconds. epoll rounds up to a millisecond, which would delay every send.
        if timeout_ns <= 0 or select.select([self.epoll], [], [], timeout_ns / 1e9)[0]:
            for descriptor, events in self.epoll.poll(0):
                self.connections[descriptor].handle_events(events)
        while timers and timers[0][0] <= time.monotonic_ns():
            _, _, request_id, connection = heapq.heappop(timers)
            connection.return_fallback(request_id)


class Connection:
    """Connects on demand. Frames that cannot be delivered are discarded, and their rows stay without a response."""

    def __init__(self, socket_path: str, poller: Poller, timeout_s: float, get_issued_ns: Callable[[int], int]) -> None:
        self._socket_path = socket_path
        self._poller = poller
        self._timeout_ns = int(timeout_s * 1e9)
        self._get_issued_ns = get_issued_ns
        self._socket: socket.socket | None = None
        self._decoder = FrameDecoder()
        self._unsent = bytearray()
        self._waiting_since_ns: int | None = None
        self._received: defaultdict[int, list[tuple[bytes, int]]] = defaultdict(list)
        """Labelled decision records and the time at which they were returned, by frame width."""
        self._provisional_records: dict[int, tuple[int, bytes]] = {}
        """The frame width and the record of each row that awaits its final record."""
        self._fallback_ids: set[int] = set()
        """The rows whose provisional record was returned. Only their first final record is discarded."""

    def is_pending(self, request_id: int) -> bool:
        return request_id in self._provisional_records

    def return_fallback(self, request_id: int) -> None:
        if self.is_pending(request_id):
            width, record = self._provisional_records.pop(request_id)
            self._fallback_ids.add(request_id)
            self._received[width].append((record, time.monotonic_ns()))

    def send_frame(self, frame: bytes, now_ns: int) -> None:
        is_timed_out = self._waiting_since_ns is not None and now_ns - self._waiting_since_ns > self._timeout_ns
        if is_timed_out or len(self._unsent) > MAX_UNSENT_BYTES:
            self.close()
        if (stream := self._socket or self._connect()) is None:
            return
        self._waiting_since_ns = self._waiting_since_ns or now_ns
        if self._unsent:
            self._unsent += frame
            return
        try:
            sent_bytes = stream.send(frame)
        except BlockingIOError:
            sent_bytes = 0
        except OSError:
            return  # The poller reads the tower's last responses, and then closes the socket.
        if sent_bytes < len(frame):
            self._unsent += frame[sent_bytes:]
            self._poller.epoll.modify(stream, select.EPOLLIN | select.EPOLLOUT)

    def handle_events(self, events: int) -> None:
        assert self._socket is not None
        try:
            if events == select.EPOLLOUT:
                del self._unsent[: self._socket.send(self._unsent)]
                if not self._unsent:
                    self._poller.epoll.modify(self._socket, select.EPOLLIN)
            elif data := self._socket.recv(RECEIVE_BYTES):
                received_ns = time.monotonic_ns()
                self._waiting_since_ns = None
                for kind, width, payload in self._decoder.decode_frames(data):
                    if kind == FrameKind.DECISIONS:
                        self._label_records(width, payload, received_ns)
            else:
                self.close()
        except BlockingIOError:
            pass
        except OSError:
            self.close()

    def take_decisions(self) -> list[tuple[Records, NDArray[np.int64]]]:
        """Return the decision records since the last call, with the arrival time of each."""
        batches = []
        for width, frames in self._received.items():
            payloads, times_ns = zip(*frames, strict=True)
            dtype = get_decision_dtype(width)
            row_counts = np.fromiter(map(len, payloads), np.int64) // dtype.itemsize
            batches.append((np.frombuffer(b"".join(payloads), dtype), np.repeat(times_ns, row_counts)))
        self._received.clear()
        return batches

    def close(self) -> None:
        if self._socket is not None:
            del self._poller.connections[self._socket.fileno()]
            self._socket.close()
        self._socket, self._decoder, self._waiting_since_ns = None, FrameDecoder(), None
        self._unsent.clear()

    def _label_records(self, width: int, payload: bytes, received_ns: int) -> None:
        records = []
        for request_id, is_provisional, record in split_records(width, payload):
            issued_ns = self._get_issued_ns(request_id)
            if is_provisional:
                self._provisional_records[request_id] = width, record
                self._poller.schedule_fallback(issued_ns + FALLBACK_AGE_NS, self, request_id)
            elif request_id in self._fallback_ids:
                self._fallback_ids.remove(request_id)
            else:
                _, provisional_record = self._provisional_records.pop(request_id, (0, None))
                records.append(label_record(record, provisional_record, received_ns - issued_ns))
        if records:
            self._received[width].append((b"".join(records), received_ns))

    def _connect(self) -> socket.socket | None:
        stream = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        if stream.connect_ex(self._socket_path):
            stream.close()
            return None
        self._poller.epoll.register(stream, select.EPOLLIN)
        self._poller.connections[stream.fileno()] = self
        self._socket = stream
        return stream
