"""The encrypted datagram format of tower links, and the hub's table of session keys.

    request:  session_id u32 | counter u32 | has_fragments u1, deadline_ms u31    | AES-GCM ciphertext and tag
    response: session_id u32 | counter u32 | is_coalesced u1, salt u23, hold_time u8 | AES-GCM ciphertext and tag

The 12-byte header is the nonce, so the tag authenticates it. The first byte of `session_id` is the format version.
Each UDP port of a machine is a channel, with its own key for each direction.

`deadline_ms` is the latest time at which a useful response can leave the hub machine, on its monotonic clock and
counted from the session's creation. `hold_time` is how long the request was in the machine, socket included.

A coalesced datagram answers several requests of the session, and its header describes the last one. Its plaintext is a
MessagePack array of [counter, payload] pairs.
"""

import hmac
import math
import secrets
import struct
from array import array
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from cellcascade.link.datagram.messages import CACHED_MESSAGE_COUNT, IncomingMessage, decode_fragments, encode_array

FORMAT_VERSION = 3
HEADER = struct.Struct("!III")
SESSION_ID_BYTES = 4
_EXCHANGE_ID = struct.Struct("!II")
EXCHANGE_ID_BYTES = _EXCHANGE_ID.size
"""`session_id` and `counter`, which a response repeats."""
ENVELOPE_BYTES = HEADER.size + 16
IP_UDP_HEADER_BYTES = 28
IPV6_UDP_HEADER_BYTES = 48
CALL_CHANNEL = 0
FIRST_WORKER_CHANNEL = 1
REPLAY_WINDOW_SIZE = 512
FRAGMENT_FLAG = 1 << 31
MAX_LATENESS_MS = 150
"""A request is still answered this long after its deadline, so that the tower can tell a queue from packet loss."""

_NONCE, _CIPHERTEXT = slice(HEADER.size), slice(HEADER.size, None)
_COALESCED_FLAG = 1 << 31
_HOLD_UNITS_PER_S = 2000
_MAX_HOLD_UNITS = 255
_MAX_ARRAY_PREFIX_BYTES = 3
_MAX_PAIR_PREFIX_BYTES = 9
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


def get_hold_time_s(response: bytes) -> float:
    """Return infinity if the time exceeds the range of the header's field."""
    hold_units = response[HEADER.size - 1]
    return hold_units / _HOLD_UNITS_PER_S if hold_units < _MAX_HOLD_UNITS else math.inf


class SessionUpdate(msgspec.Struct, frozen=True, array_like=True):
    session_id: int
    tower_id: str
    secret: bytes | None
    """None removes the session."""
    created_s: float
    """The hub machine's `time.monotonic()`."""


class HubSession:
    """One channel of one session, with its replay window."""

    __slots__ = ("created_ms", "decrypt", "encrypt", "messages", "replay_window", "session_id", "tower_id")

    def __init__(self, update: SessionUpdate, channel: int) -> None:
        assert update.secret is not None
        request_cipher, response_cipher = derive_ciphers(update.secret, channel)
        self.session_id = update.session_id
        self.tower_id = update.tower_id
        self.created_ms = int(update.created_s * 1000)
        self.decrypt = request_cipher.decrypt
        self.encrypt = response_cipher.encrypt
        self.messages: dict[int, IncomingMessage[_FragmentsReply]] = {}
        self.replay_window = array("I", [0]) * REPLAY_WINDOW_SIZE
        """The highest accepted counter with each remainder modulo the size. Only a higher one is accepted."""


Arrival = tuple[bytes, Any, float]
"""A datagram, its sender's address, and the `time.monotonic()` at which it reached the machine."""
ReplyState = tuple[HubSession, int, int, Any, float, IncomingMessage[Any] | None]
"""The session, counter, deadline in milliseconds, address, arrival time and cached message of an accepted request.

It determines a nonce: seal it at most once. It is a plain tuple, because a worker creates one for each datagram.
"""
_FragmentsReply = tuple[ReplyState, list[IncomingMessage[Any]]]


class SessionTable:
    """Opens the requests and seals the responses of one channel. Worker i uses FIRST_WORKER_CHANNEL + i."""

    def __init__(self, channel: int) -> None:
        self.rejected_count = 0
        self._channel = channel
        self._ready_replies: list[tuple[ReplyState, bytes]] = []
        self._sessions: dict[int, HubSession] = {}
        # A restarted worker has the old keys but no replay window. The salt keeps its response nonces unique.
        self._salt = secrets.randbits(23) << 8

    def apply_update(self, update: SessionUpdate) -> None:
        if update.secret is None:
            self._sessions.pop(update.session_id, None)
        elif update.session_id not in self._sessions:
            self._sessions[update.session_id] = HubSession(update, self._channel)

    def open_requests(self, arrivals: Iterable[Arrival], now_s: float) -> tuple[list[bytes], list[ReplyState]]:
        """Return the payload and reply state of each request that is authentic, new, complete and not expired.

        The next `seal_responses` also answers the copies of earlier requests and the fragments of incomplete ones.
        """
        payloads: list[bytes] = []
        states: list[ReplyState] = []
        sessions, unpack_header, expired_ms = self._sessions, HEADER.unpack, int(now_s * 1000) - MAX_LATENESS_MS
        for datagram, address, arrival_s in arrivals:
            header = datagram[_NONCE]
            try:
                session_id, counter, deadline_field = unpack_header(header)
                session, slot = sessions[session_id], counter % REPLAY_WINDOW_SIZE
                deadline_ms = session.created_ms + deadline_field % FRAGMENT_FLAG
                if deadline_ms < expired_ms or counter <= session.replay_window[slot]:
                    self.rejected_count += 1
                    continue
                payload = session.decrypt(header, datagram[_CIPHERTEXT], None)
                session.replay_window[slot] = counter
                state = (session, counter, deadline_ms, address, arrival_s, None)
                if deadline_field < FRAGMENT_FLAG:
                    payloads.append(payload)
                    states.append(state)
                elif self._channel != CALL_CHANNEL:
                    self._open_fragments(payload, state, payloads, states)
            except (struct.error, KeyError, InvalidTag, msgspec.DecodeError):
                self.rejected_count += 1
        return payloads, states

    def has_ready_replies(self) -> bool:
        return bool(self._ready_replies)

    def seal_response(self, state: ReplyState, payload: bytes, now_s: float, flags: int = 0) -> bytes:
        session, counter, _, _, arrival_s, _ = state
        hold_units = int((now_s - arrival_s) * _HOLD_UNITS_PER_S)
        if not 0 <= hold_units <= _MAX_HOLD_UNITS:
            hold_units = _MAX_HOLD_UNITS
        header = HEADER.pack(session.session_id, counter, flags | self._salt | hold_units)
        return header + session.encrypt(header, payload, None)

    def seal_responses(
        self, states: Sequence[ReplyState], payloads: Sequence[bytes], max_datagram_bytes: int, now_s: float
    ) -> tuple[list[Any], list[bytes]]:
        """Coalesce the `payloads` of each session, because sending a datagram costs more than computing a row.

        Return the address of each datagram, and the datagrams. They are never larger in total than separate ones, for
        which the tower has reserved budget. Responses to fragments stay separate, as they may be copies.
        """
        groups: dict[HubSession, list[tuple[ReplyState, bytes]]] = {}
        for reply in zip(states, payloads, strict=True):
            session, _, _, _, _, message = reply[0]
            if message is None:
                groups.setdefault(session, []).append(reply)
            else:
                message.response = reply[1]
                while message.waiting_replies:
                    self._complete_reply(message.waiting_replies.pop(0))
        pair_bytes = _MAX_PAIR_PREFIX_BYTES + max(map(len, payloads), default=0)
        max_pair_count = max(1, (max_datagram_bytes - ENVELOPE_BYTES - _MAX_ARRAY_PREFIX_BYTES) // pair_bytes)
        addresses, datagrams = [], []
        for replies in (*groups.values(), *([reply] for reply in self._ready_replies)):
            while replies:
                coalesced, replies = replies[:max_pair_count], replies[max_pair_count:]
                (state, plaintext), flags = coalesced[-1], 0
                if len(coalesced) > 1:
                    plaintext = encode_array([(state[1], payload) for state, payload in coalesced])
                    flags = _COALESCED_FLAG
                addresses.append(state[3])
                datagrams.append(self.seal_response(state, plaintext, now_s, flags))
        self._ready_replies.clear()
        return addresses, datagrams

    def _open_fragments(self, data: bytes, state: ReplyState, payloads: list[bytes], states: list[ReplyState]) -> None:
        """Append each message that a fragment in `data` completes to `payloads` and `states`."""
        cache, messages = state[0].messages, []
        for message_id, index, count, fragment in decode_fragments(data):
            if (message := cache.get(message_id)) is None:
                if len(cache) >= CACHED_MESSAGE_COUNT:
                    del cache[next(iter(cache))]
                message = cache[message_id] = IncomingMessage()
            messages.append(message)
            if (payload := message.add_fragment(index, count, fragment)) is not None:
                payloads.append(payload)
                states.append((*state[:5], message))
        self._complete_reply((state, messages))

    def _complete_reply(self, reply: _FragmentsReply) -> None:
        """Make `reply` ready, or let it wait for a message that is being computed."""
        state, messages = reply
        for message in messages:
            if message.response is None:
                message.waiting_replies.append(reply)
                return
        self._ready_replies.append((state, encode_array([message.response for message in messages])))
