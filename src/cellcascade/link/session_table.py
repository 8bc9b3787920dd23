"""A hub's session keys and replay windows, with which it opens requests and seals responses (link/envelope.py)."""

import secrets
import struct
import threading
from collections.abc import Iterator
from itertools import compress, repeat
from typing import NamedTuple

import msgspec
import numpy as np
from cryptography.exceptions import InvalidTag
from numpy.typing import NDArray

from cellcascade.link.byte_table import ByteTable
from cellcascade.link.envelope import (
    COALESCED_FLAG,
    ENVELOPE_BYTES,
    HEADER,
    derive_ciphers,
)
from cellcascade.link.replay_windows import ReplayWindows

_UNKNOWN_SLOT = 0
"""The slot of all unknown session IDs. Its creation time is _EXPIRED_MS, so all its requests have expired."""
_EXPIRED_MS = -(1 << 62)
# MessagePack in its fixed-width forms, which NumPy can write: array 16, and fixarray [uint 32, bin 16].
_ARRAY_PREFIX = struct.Struct("!BH")
_ARRAY_MARKER = 0xDC
_PAIR_PREFIX = np.frombuffer(bytes.fromhex("92 ce00000000 c50000"), np.uint8)
_PAIR_COUNTER, _PAIR_SIZE, _PAIR_PREFIX_BYTES = slice(2, 6), slice(7, 9), len(_PAIR_PREFIX)


class SessionUpdate(msgspec.Struct, frozen=True, array_like=True):
    session_id: int
    tower_id: str
    secret: bytes | None
    """None removes the session."""
    created_s: float
    """The hub machine's `time.monotonic()`."""


class HubSession:
    """The keys of one channel of one session."""

    __slots__ = ("decrypt", "encrypt", "session_id", "tower_id")

    def __init__(self, update: SessionUpdate, channel: int) -> None:
        assert update.secret is not None
        request_cipher, response_cipher = derive_ciphers(update.secret, channel)
        self.session_id = update.session_id
        self.tower_id = update.tower_id
        self.decrypt = request_cipher.decrypt
        self.encrypt = response_cipher.encrypt

    def seal_datagram(self, counter: int, salt: int, plaintext: bytes) -> bytes:
        header = HEADER.pack(self.session_id, counter, salt)
        return header + self.encrypt(header, plaintext, None)


class OpenRequests(NamedTuple):
    """The accepted requests of a batch, in columns. Each determines a nonce: seal at most one response to it."""

    payloads: ByteTable
    datagram_indices: NDArray[np.intp]
    sessions: list[HubSession]
    slots: NDArray[np.intp]
    counters: NDArray[np.int64]

    def list_tower_ids(self) -> list[str]:
        return [session.tower_id for session in self.sessions]

    def select_requests(self, mask: NDArray[np.bool_]) -> "OpenRequests":
        payloads, sessions = self.payloads.select_strings(mask.nonzero()[0]), list(compress(self.sessions, mask))
        return OpenRequests(payloads, self.datagram_indices[mask], sessions, self.slots[mask], self.counters[mask])


class SessionTable:
    """Opens the requests and seals the responses of one channel. Worker i uses FIRST_WORKER_CHANNEL + i.

    Each session has a slot, which indexes the table's arrays. One thread may apply updates while another serves.
    """

    def __init__(self, channel: int) -> None:
        self._channel = channel
        self._lock = threading.Lock()
        self._slots_by_id: dict[int, int] = {}
        self._sessions = np.array([None])
        self._created_ms = np.array([_EXPIRED_MS])
        self._windows = ReplayWindows()
        # A restarted worker has the old keys but no replay window. The salt keeps its response nonces unique.
        self._salt = secrets.randbelow(COALESCED_FLAG)

    def apply_update(self, update: SessionUpdate) -> None:
        with self._lock:
            if update.secret is None:
                self._sessions[self._slots_by_id.pop(update.session_id, _UNKNOWN_SLOT)] = None
            elif update.session_id not in self._slots_by_id:
                slot = self._slots_by_id[update.session_id] = self._allocate_slot()
                self._sessions[slot] = HubSession(update, self._channel)
                self._created_ms[slot] = int(update.created_s * 1000)
                self._windows.reset_window(slot)

    def open_requests(self, datagrams: ByteTable, now_s: float, max_count: int | None = None) -> OpenRequests:
        """Return the requests that are authentic, new and not expired. At most `max_count` are decrypted."""
        session_ids, counters, expiries_ms = datagrams.data[:, : HEADER.size].view(">u4").astype(np.int64).T
        with self._lock:
            slots = np.fromiter(map(self._slots_by_id.get, session_ids.tolist(), repeat(_UNKNOWN_SLOT)), np.intp)
            is_alive = self._created_ms[slots] + expiries_ms >= int(now_s * 1000)
            indices = (is_alive & self._windows.check_counters(slots, counters)).nonzero()[0][:max_count]
            slots, counters = slots[indices], counters[indices]
            sessions = self._sessions[slots].tolist()
            payloads, forged_positions = _decrypt_datagrams(datagrams, indices, sessions)
            if forged_positions:
                counters[forged_positions] = -1
            is_accepted = self._windows.accept_counters(slots, counters)
        requests = OpenRequests(payloads, indices, sessions, slots, counters)
        return requests if np.count_nonzero(is_accepted) == len(indices) else requests.select_requests(is_accepted)

    def seal_response(self, session: HubSession, counter: int, payload: bytes) -> bytes:
        return session.seal_datagram(counter, self._salt, payload)

    def seal_responses(
        self, requests: OpenRequests, payloads: ByteTable, max_datagram_bytes: int
    ) -> tuple[NDArray[np.intp], list[bytes]]:
        """Coalesce the `payloads` of each session, because sending a datagram costs more than computing a row.

        Return the index of a received datagram from the recipient of each new one, and the new ones. They are never
        larger in total than separate ones, for which the tower has reserved budget.
        """
        order = requests.slots.astype(np.uint16).argsort(kind="stable")  # A radix sort, at this width.
        pairs = _encode_pairs(requests.counters, payloads).select_strings(order)
        data, offsets = pairs.join_strings(), [0, *pairs.sizes.cumsum().tolist()]
        max_pair_count = max(1, (max_datagram_bytes - ENVELOPE_BYTES - _ARRAY_PREFIX.size) // pairs.data.shape[1])
        positions, counters, stop, last_positions, datagrams = order.data, requests.counters.data, 0, [], []
        for remaining_count in filter(None, np.bincount(requests.slots).tolist()):
            while remaining_count:
                count = remaining_count if remaining_count < max_pair_count else max_pair_count
                start, stop, remaining_count = stop, stop + count, remaining_count - count
                if count == 1:
                    salt, plaintext = self._salt, data[offsets[start] + _PAIR_PREFIX_BYTES : offsets[stop]]
                else:
                    salt = self._salt | COALESCED_FLAG
                    plaintext = _ARRAY_PREFIX.pack(_ARRAY_MARKER, count) + data[offsets[start] : offsets[stop]]
                last_positions.append(last := positions[stop - 1])
                datagrams.append(requests.sessions[last].seal_datagram(counters[last], salt, plaintext))
        return requests.datagram_indices.take(last_positions), datagrams

    def _allocate_slot(self) -> int:
        if len(self._slots_by_id) + 1 == (size := len(self._sessions)):
            self._sessions = np.append(self._sessions, np.full(size, None))
            self._created_ms = np.resize(self._created_ms, 2 * size)
        slot: int = self._sessions.tolist().index(None, _UNKNOWN_SLOT + 1)
        assert slot <= np.iinfo(np.uint16).max
        return slot


def _decrypt_datagrams(
    datagrams: ByteTable, indices: NDArray[np.intp], sessions: list[HubSession]
) -> tuple[ByteTable, list[int]]:
    """Return the payloads of the datagrams at `indices`, and the positions among them of those that are forged."""
    data, sizes = datagrams.data, datagrams.sizes[indices]
    nonces = data[:, : HEADER.size].view(f"V{HEADER.size}")[:, 0][indices].tolist()
    buffer, starts, forged_positions = data.reshape(-1).data, indices * data.shape[1], []

    def iterate_payloads() -> Iterator[bytes]:
        for session, nonce, start, stop in zip(
            sessions, nonces, (starts + HEADER.size).tolist(), (starts + sizes).tolist(), strict=True
        ):
            try:
                yield session.decrypt(nonce, buffer[start:stop], None)
            except InvalidTag:
                forged_positions.append(int(starts.searchsorted(start - HEADER.size)))
                yield b""

    width = np.maximum.reduce(sizes, initial=ENVELOPE_BYTES)
    payloads = np.fromiter(iterate_payloads(), f"S{width}", len(sizes))
    return ByteTable(payloads[:, np.newaxis].view(np.uint8), sizes - ENVELOPE_BYTES), forged_positions


def _encode_pairs(counters: NDArray[np.int64], payloads: ByteTable) -> ByteTable:
    """Return each [counter, payload] in MessagePack."""
    data = np.empty((len(counters), _PAIR_PREFIX_BYTES + payloads.data.shape[1]), np.uint8)
    data[:, :_PAIR_PREFIX_BYTES] = _PAIR_PREFIX
    data[:, _PAIR_COUNTER].view(">u4")[:, 0] = counters
    data[:, _PAIR_SIZE].view(">u2")[:, 0] = payloads.sizes
    data[:, _PAIR_PREFIX_BYTES:] = payloads.data
    return ByteTable(data, _PAIR_PREFIX_BYTES + payloads.sizes)
