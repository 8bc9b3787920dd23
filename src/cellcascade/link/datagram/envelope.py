"""The encrypted datagram format of tower links, and the hub's table of session keys.

    request:  session_id u32 | counter u32 | deadline_ms u32         | AES-GCM ciphertext and tag
    response: session_id u32 | counter u32 | salt u24 | hold_time u8 | AES-GCM ciphertext and tag

The 12-byte header is the nonce, so the tag authenticates it. The first byte of `session_id` is the format version.
Each UDP port of a machine is a channel, with its own key for each direction.

`deadline_ms` is the latest time at which a useful response can leave the hub machine, on its raw clock and
counted from the session's creation. `hold_time` is how long the request was in the machine, socket included.
"""

import hmac
import secrets
import struct
from array import array
from collections.abc import Iterable
from typing import Any

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from cellcascade.link.sockets import Arrival

FORMAT_VERSION = 4
HEADER = struct.Struct("!III")
EXCHANGE_ID_BYTES = 8
"""`session_id` and `counter`, which a response repeats."""
ENVELOPE_BYTES = HEADER.size + 16
IP_UDP_HEADER_BYTES = 28
IPV6_UDP_HEADER_BYTES = 48
CALL_CHANNEL = 0
FIRST_WORKER_CHANNEL = 1
REPLAY_WINDOW_SIZE = 512
MAX_LATENESS_S = 0.15
"""A request is still answered this long after its deadline, so that the tower can tell a queue from packet loss."""
MAX_HOLD_TIME_S = 255 / 2000
"""Stands for all longer times too."""

_NONCE, _CIPHERTEXT = slice(HEADER.size), slice(HEADER.size, None)


def derive_ciphers(secret: bytes, channel: int) -> tuple[AESGCM, AESGCM]:
    """Return the AES-128-GCM ciphers for the requests and for the responses of `channel`."""
    keys = hmac.digest(secret, b"cellcascade link v%d channel %d" % (FORMAT_VERSION, channel), "sha256")
    return AESGCM(keys[:16]), AESGCM(keys[16:])


def open_response(cipher: AESGCM, datagram: bytes) -> tuple[bytes, float] | None:
    """Return the payload and the hold time in seconds, or None if `datagram` is not authentic."""
    try:
        return cipher.decrypt(datagram[_NONCE], datagram[_CIPHERTEXT], None), datagram[11] / 255 * MAX_HOLD_TIME_S
    except (ValueError, InvalidTag):
        return None


class SessionUpdate(msgspec.Struct, frozen=True, array_like=True):
    session_id: int
    tower_id: str
    secret: bytes | None
    """None removes the session."""
    created_s: float
    """On the hub machine's raw clock."""
    is_guest: bool = False
    """Whether this hub is the tower's standby. A later update of the session can change it."""


class HubSession:
    """One channel of one session, with its replay window."""

    __slots__ = ("created_s", "decrypt", "encrypt", "is_guest", "replay_window", "salt", "session_id")

    def __init__(self, update: SessionUpdate, channel: int) -> None:
        assert update.secret is not None
        request_cipher, response_cipher = derive_ciphers(update.secret, channel)
        self.session_id = update.session_id
        self.created_s = update.created_s
        self.is_guest = update.is_guest
        self.decrypt = request_cipher.decrypt
        self.encrypt = response_cipher.encrypt
        self.replay_window = array("I", [0]) * REPLAY_WINDOW_SIZE
        """The highest accepted counter with each remainder modulo the size. Only a higher one is accepted."""
        self.salt = secrets.randbits(24) << 8
        """A restarted worker has the old keys but no replay window. The salt keeps its response nonces unique."""


class IncomingRequest(msgspec.Struct, gc=False):
    """An authentic request. Its times are on the hub machine's monotonic clock."""

    session: HubSession
    counter: int
    address: Any
    arrival_s: float
    deadline_s: float
    payload: bytes

    def seal_response(self, payload: bytes, now_s: float) -> bytes:
        """The request determines the nonce, so call this at most once."""
        session, hold_units = self.session, round((now_s - self.arrival_s) * 255 / MAX_HOLD_TIME_S)
        if not 0 <= hold_units <= 255:
            hold_units = 255
        header = HEADER.pack(session.session_id, self.counter, session.salt | hold_units)
        return header + session.encrypt(header, payload, None)


class SessionTable:
    """Opens the requests of one channel. Worker i uses FIRST_WORKER_CHANNEL + i."""

    def __init__(self, channel: int) -> None:
        self._channel = channel
        self._sessions: dict[int, HubSession] = {}

    def apply_update(self, update: SessionUpdate) -> None:
        if update.secret is None:
            self._sessions.pop(update.session_id, None)
        elif update.session_id not in self._sessions:
            self._sessions[update.session_id] = HubSession(update, self._channel)
        else:
            self._sessions[update.session_id].is_guest = update.is_guest

    def open_requests(
        self, arrivals: Iterable[Arrival], min_deadline_s: float, raw_offset_s: float = 0.0
    ) -> list[IncomingRequest]:
        """Return each request that is authentic and new. One with a deadline before `min_deadline_s` is not read.

        `raw_offset_s` is the raw clock minus the caller's clock.
        """
        requests = []
        sessions, unpack_header = self._sessions, HEADER.unpack
        for datagram, address, arrival_s in arrivals:
            header = datagram[_NONCE]
            try:
                session_id, counter, deadline_ms = unpack_header(header)
                session, slot = sessions[session_id], counter % REPLAY_WINDOW_SIZE
                deadline_s = session.created_s + deadline_ms / 1000 - raw_offset_s
                if deadline_s >= min_deadline_s and counter > session.replay_window[slot]:
                    payload = session.decrypt(header, datagram[_CIPHERTEXT], None)
                    session.replay_window[slot] = counter
                    requests.append(IncomingRequest(session, counter, address, arrival_s, deadline_s, payload))
            except (struct.error, KeyError, InvalidTag):
                continue
        return requests
