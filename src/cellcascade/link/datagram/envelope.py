"""The encrypted datagram format of tower links, and the hub's table of session keys.

    request:  session_id u32 | counter u32 | expiry_ms u32 | AES-GCM ciphertext and tag
    response: session_id u32 | counter u32 | salt      u32 | AES-GCM ciphertext and tag

The 12-byte header is the nonce, so the tag authenticates it. The first byte of `session_id` is the format version.
`expiry_ms` is on the hub machine's monotonic clock, counted from the session's creation. Each UDP port of a machine
is a channel, with its own key for each direction.

If the highest bit of `salt` is set, the datagram answers several requests of the session, and `counter` is that of the
last one. Its plaintext is then a MessagePack array of [counter, payload] pairs.
"""

import hmac
import secrets
import struct
from array import array
from collections.abc import Sequence

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

FORMAT_VERSION = 2
HEADER = struct.Struct("!III")
SESSION_ID_BYTES = 4
_EXCHANGE_ID = struct.Struct("!II")
EXCHANGE_ID_BYTES = _EXCHANGE_ID.size
"""`session_id` and `counter`, which a response repeats."""
ENVELOPE_BYTES = HEADER.size + 16
IP_UDP_HEADER_BYTES = 28
CALL_CHANNEL = 0
FIRST_WORKER_CHANNEL = 1
REPLAY_WINDOW_SIZE = 512

_NONCE, _CIPHERTEXT = slice(HEADER.size), slice(HEADER.size, None)
_COALESCED_FLAG = 1 << 31
_MAX_ARRAY_PREFIX_BYTES = 3
_MAX_PAIR_PREFIX_BYTES = 9
_encode_pairs = msgspec.msgpack.Encoder().encode
_decode_pairs = msgspec.msgpack.Decoder(list[tuple[int, bytes]]).decode


def derive_ciphers(secret: bytes, channel: int) -> tuple[AESGCM, AESGCM]:
    """Return the AES-128-GCM ciphers for the requests and for the responses of `channel`."""
    keys = hmac.digest(secret, b"cellcascade link v%d channel %d" % (FORMAT_VERSION, channel), "sha256")
    return AESGCM(keys[:16]), AESGCM(keys[16:])


def open_responses(cipher: AESGCM, datagram: bytes) -> list[tuple[bytes, bytes]]:
    """Return the exchange ID and payload of each response in `datagram`, or none if it is not authentic."""
    try:
        session_id, _, salt = HEADER.unpack_from(datagram)
        plaintext = cipher.decrypt(datagram[_NONCE], datagram[_CIPHERTEXT], None)
        if not salt & _COALESCED_FLAG:
            return [(datagram[:EXCHANGE_ID_BYTES], plaintext)]
        return [(_EXCHANGE_ID.pack(session_id, counter), payload) for counter, payload in _decode_pairs(plaintext)]
    except (struct.error, InvalidTag, msgspec.DecodeError):
        return []


class SessionUpdate(msgspec.Struct, frozen=True, array_like=True):
    session_id: int
    tower_id: str
    secret: bytes | None
    """None removes the session."""
    created_s: float
    """The hub machine's `time.monotonic()`."""


class HubSession:
    """One channel of one session, with its replay window."""

    __slots__ = ("created_ms", "decrypt", "encrypt", "replay_window", "session_id", "tower_id")

    def __init__(self, update: SessionUpdate, channel: int) -> None:
        assert update.secret is not None
        request_cipher, response_cipher = derive_ciphers(update.secret, channel)
        self.session_id = update.session_id
        self.tower_id = update.tower_id
        self.created_ms = int(update.created_s * 1000)
        self.decrypt = request_cipher.decrypt
        self.encrypt = response_cipher.encrypt
        self.replay_window = array("I", [0]) * REPLAY_WINDOW_SIZE
        """The highest accepted counter with each remainder modulo the size. Only a higher one is accepted."""


ReplyState = tuple[HubSession, int, int]
"""The session, counter and datagram index of an accepted request. It determines a nonce: seal it at most once."""


class SessionTable:
    """Opens the requests and seals the responses of one channel. Worker i uses FIRST_WORKER_CHANNEL + i."""

    def __init__(self, channel: int) -> None:
        self._channel = channel
        self._sessions: dict[int, HubSession] = {}
        # A restarted worker has the old keys but no replay window. The salt keeps its response nonces unique.
        self._salt = secrets.randbelow(_COALESCED_FLAG)

    def apply_update(self, update: SessionUpdate) -> None:
        if update.secret is None:
            self._sessions.pop(update.session_id, None)
        elif update.session_id not in self._sessions:
            self._sessions[update.session_id] = HubSession(update, self._channel)

    def open_requests(
        self, datagrams: Sequence[bytes], now_s: float, first_index: int = 0, deadlines_ms: list[int] | None = None
    ) -> tuple[list[bytes], list[ReplyState]]:
        """Return the payload and reply state of each datagram that is authentic, new and not expired."""
        payloads, states = [], []
        sessions, unpack_header, now_ms = self._sessions, HEADER.unpack, int(now_s * 1000)
        for index, datagram in enumerate(datagrams, first_index):
            header = datagram[_NONCE]
            try:
                session_id, counter, expiry_ms = unpack_header(header)
                session, slot = sessions[session_id], counter % REPLAY_WINDOW_SIZE
                if session.created_ms + expiry_ms < now_ms or counter <= session.replay_window[slot]:
                    continue
                payloads.append(session.decrypt(header, datagram[_CIPHERTEXT], None))
            except (struct.error, KeyError, InvalidTag):
                continue
            session.replay_window[slot] = counter
            states.append((session, counter, index))
            if deadlines_ms is not None:
                deadlines_ms.append(session.created_ms + expiry_ms)
        return payloads, states

    def seal_response(self, state: ReplyState, payload: bytes) -> bytes:
        session, counter, _ = state
        return self._seal_pairs(session, [(counter, payload)])

    def seal_responses(
        self, states: Sequence[ReplyState], payloads: Sequence[bytes], max_datagram_bytes: int
    ) -> tuple[list[int], list[bytes]]:
        """Coalesce the `payloads` of each session, because sending a datagram costs more than computing a row.

        Return the index of a request from the recipient of each datagram, and the datagrams. They are never larger in
        total than separate ones, for which the tower has reserved budget.
        """
        groups: dict[HubSession, tuple[int, list[tuple[int, bytes]]]] = {}
        for (session, counter, index), payload in zip(states, payloads, strict=True):
            if session in groups:
                groups[session][1].append((counter, payload))
            else:
                groups[session] = (index, [(counter, payload)])
        pair_bytes = _MAX_PAIR_PREFIX_BYTES + max(map(len, payloads), default=0)
        max_pair_count = max(1, (max_datagram_bytes - ENVELOPE_BYTES - _MAX_ARRAY_PREFIX_BYTES) // pair_bytes)
        indices, datagrams = [], []
        for session, (index, pairs) in groups.items():
            while len(pairs) > max_pair_count:
                indices.append(index)
                datagrams.append(self._seal_pairs(session, pairs[:max_pair_count]))
                del pairs[:max_pair_count]
            indices.append(index)
            datagrams.append(self._seal_pairs(session, pairs))
        return indices, datagrams

    def _seal_pairs(self, session: HubSession, pairs: list[tuple[int, bytes]]) -> bytes:
        (counter, plaintext), salt = pairs[-1], self._salt
        if len(pairs) > 1:
            plaintext, salt = _encode_pairs(pairs), salt | _COALESCED_FLAG
        header = HEADER.pack(session.session_id, counter, salt)
        return header + session.encrypt(header, plaintext, None)
