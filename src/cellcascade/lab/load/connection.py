"""A non-blocking connection to a tower's client socket, which labels and timestamps each decision."""

import bisect
import contextlib
import select
import socket
import time
from collections import defaultdict
from collections.abc import Callable, Generator

import numpy as np
from numpy.typing import NDArray

from cellcascade.lab.ticker import Ticker
from cellcascade.protocol.client import FrameDecoder, FrameKind, Records, Source, get_decision_dtype
from cellcascade.protocol.labelling import FALLBACK_AGE_NS, MAX_LOCAL_AGE_NS, label_record, split_records

RECEIVE_BYTES = 65_536
MAX_UNSENT_BYTES = 16 << 20
ITEMS_PER_STEP = 64
MAX_POLL_TIMES = 1 << 17

Times = NDArray[np.int64]


class Poller(Ticker):
    """Remembers when it polled, because those are the times at which a client could return a fallback."""

    def __init__(self) -> None:
        super().__init__()
        self._poll_times_ns: list[int] = []

    def poll_connections(self) -> int:
        """Read the ready connections, and return the time afterwards."""
        self.poll_readers()
        if len(self._poll_times_ns) == MAX_POLL_TIMES:
            del self._poll_times_ns[: MAX_POLL_TIMES // 16]
        self._poll_times_ns.append(now_ns := time.monotonic_ns())
        return now_ns

    def find_poll_ns(self, due_ns: int) -> int | None:
        """Return the end of the first poll from `due_ns` on, or None if there has been none."""
        index = bisect.bisect_left(self._poll_times_ns, due_ns)
        return self._poll_times_ns[index] if index < len(self._poll_times_ns) else None


class Connection:
    """Connects on demand. Frames that cannot be delivered are discarded, and their rows stay without a response.

    A label depends only on the times of reads and polls, so those are recorded, and the labels are set in batches.
    """

    def __init__(
        self, socket_path: str, poller: Poller, timeout_s: float, get_issued_ns: Callable[[Records], Times]
    ) -> None:
        self._socket_path = socket_path
        self._poller = poller
        self._timeout_ns = int(timeout_s * 1e9)
        self._get_issued_ns = get_issued_ns
        self._socket: socket.socket | None = None
        self._decoder = FrameDecoder()
        self._unsent = bytearray()
        self._waiting_since_ns: int | None = None
        self._reads: list[tuple[FrameDecoder, bytes, int]] = []
        self._labelled: defaultdict[int, list[tuple[bytes, int]]] = defaultdict(list)
        """Decision records and the time at which they were returned, by frame width."""
        self._provisional_records: dict[int, tuple[int, bytes, int]] = {}
        """The frame width, the record and the fallback's due time of each row that awaits its final record."""
        self._fallback_ids: set[int] = set()
        """The rows whose provisional record was returned. Only their first final record is discarded."""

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

    def take_decisions(self) -> Generator[None, None, list[tuple[Records, Times]]]:
        """Return the labelled records since the last call, and when each was returned. Yield between short steps."""
        reads, self._reads, end_ns = self._reads, [], time.monotonic_ns() + 1
        frames, batches = defaultdict(list), {}
        for index, (decoder, data, received_ns) in enumerate(reads):
            if index % ITEMS_PER_STEP == 0:
                yield
            for kind, width, payloads in decoder.decode_runs(data):
                if kind == FrameKind.DECISIONS:
                    frames[width].append((b"".join(payloads), received_ns))
        for width, items in frames.items():
            yield
            batches[width] = yield from self._label_records(width, *join_records(width, items))
        for request_id in list(self._provisional_records):
            self._return_due_fallback(request_id, end_ns)
        yield
        for width, items in self._labelled.items():
            records, times_ns = join_records(width, items)
            if width in batches:
                records = np.frombuffer(batches[width][0].tobytes() + records.tobytes(), records.dtype)
                times_ns = np.concatenate([batches[width][1], times_ns])
            order = np.lexsort([records["request_id"], times_ns])
            batches[width] = records.take(order), times_ns[order]
        self._labelled.clear()
        return list(batches.values())

    def close(self) -> None:
        if self._socket is not None:
            self._poller.remove_reader(self._socket.fileno())
            self._socket.close()
        self._socket, self._decoder, self._waiting_since_ns = None, FrameDecoder(), None
        self._unsent.clear()

    def _handle_events(self) -> None:
        assert self._socket is not None
        try:
            if data := self._socket.recv(RECEIVE_BYTES):
                self._reads.append((self._decoder, data, time.monotonic_ns()))
                self._waiting_since_ns = None
            else:
                self.close()
        except BlockingIOError:
            pass
        except OSError:
            self.close()
        if self._unsent:
            with contextlib.suppress(OSError):
                del self._unsent[: self._socket.send(self._unsent)]
            if not self._unsent:
                self._poller.epoll.modify(self._socket, select.EPOLLIN)

    def _label_records(
        self, width: int, records: Records, received_ns: Times
    ) -> Generator[None, None, tuple[Records, Times]]:
        """Return the timely local answers, which need no work for each row, and add the others to `_labelled`."""
        issued_ns = self._get_issued_ns(records)
        is_final = (records["source"] == Source.LOCAL.value) & (received_ns - issued_ns <= MAX_LOCAL_AGE_NS)
        indices = np.flatnonzero(~is_final)
        for start in range(0, len(indices), ITEMS_PER_STEP):
            yield
            part = indices[start : start + ITEMS_PER_STEP]
            self._label_rows(width, records.take(part).tobytes(), issued_ns[part].tolist(), received_ns[part].tolist())
        return records.compress(is_final), received_ns[is_final]

    def _label_rows(self, width: int, payload: bytes, issued_ns: list[int], received_ns: list[int]) -> None:
        rows = zip(split_records(width, payload), issued_ns, received_ns, strict=True)
        for (request_id, is_provisional, record), start_ns, end_ns in rows:
            if is_provisional:
                self._provisional_records[request_id] = width, record, max(end_ns, start_ns + FALLBACK_AGE_NS)
                continue
            if end_ns - start_ns >= FALLBACK_AGE_NS and request_id in self._provisional_records:
                self._return_due_fallback(request_id, end_ns)
            if request_id in self._fallback_ids:
                self._fallback_ids.remove(request_id)
            else:
                _, provisional_record, _ = self._provisional_records.pop(request_id, (0, None, 0))
                self._labelled[width].append((label_record(record, provisional_record, end_ns - start_ns), end_ns))

    def _return_due_fallback(self, request_id: int, before_ns: float) -> None:
        width, record, due_ns = self._provisional_records[request_id]
        if (returned_ns := self._poller.find_poll_ns(due_ns)) and returned_ns < before_ns:
            del self._provisional_records[request_id]
            self._fallback_ids.add(request_id)
            self._labelled[width].append((record, returned_ns))

    def _connect(self) -> socket.socket | None:
        stream = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        if stream.connect_ex(self._socket_path):
            stream.close()
            return None
        self._poller.add_reader(stream.fileno(), self._handle_events)
        self._socket = stream
        return stream


def join_records(width: int, frames: list[tuple[bytes, int]]) -> tuple[Records, Times]:
    """Return the records of `frames`, which are payloads with their times, and the time of each record."""
    payloads, times_ns = zip(*frames, strict=True)
    dtype = get_decision_dtype(width)
    row_counts = np.fromiter(map(len, payloads), np.int64) // dtype.itemsize
    return np.frombuffer(b"".join(payloads), dtype), np.repeat(times_ns, row_counts)
