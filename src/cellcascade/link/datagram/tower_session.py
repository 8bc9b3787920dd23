"""What a tower knows about one hub machine: session keys, the machine's clock, liveness and credit."""

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from cellcascade.link.datagram.envelope import CALL_CHANNEL, HEADER, derive_ciphers
from cellcascade.link.datagram.flow import Flow
from cellcascade.link.datagram.key_exchange import KeyGrant
from cellcascade.link.identity.credentials import PeerCertificate

REKEY_MISSED_HEARTBEATS = 4
"""A restarted machine asks for a new key. No response means an outage, or that the clock estimate is wrong."""
SILENCE_TIMEOUT_S = 1.5
"""Exceeds the hold time of a long poll, and the interval after which a lost heartbeat is repeated."""
OUTAGE_TIMEOUT_S = 5.0
MAX_CLOCK_DRIFT = 0.0002
MAX_DEADLINE_MS = 2**32 - 1
"""After a suspension of 50 days, a request can precede the heartbeat that ends the expired session."""


class TowerSession:
    def __init__(
        self,
        grant: KeyGrant,
        certificate: PeerCertificate,
        address: tuple[str, int],
        now_s: float,
        renewal_s: float,
        get_raw_offset_s: Callable[[], float] = lambda: 0.0,
    ) -> None:
        """`get_raw_offset_s` converts the caller's times to the raw clock. A virtual clock needs no conversion."""
        self.certificate = certificate
        self.host, self.port = address
        self.created_s = now_s
        self.renewal_s = renewal_s
        self.call_count = 0
        self.session_id = grant.session_id
        self._secret = grant.secret
        self._ciphers: dict[int, tuple[AESGCM, AESGCM]] = {}
        self._counter = 0
        self._get_raw_offset_s = get_raw_offset_s
        self._epoch_s = now_s + get_raw_offset_s()
        """When the hub created the session, on the tower's raw clock, plus the shortest delay from the hub."""
        self.synchronized_s = now_s

    def seal_request(self, channel: int, payload: bytes, deadline_s: float) -> tuple[bytes, AESGCM]:
        """Return the datagram and the cipher of its response, which is useful if it arrives by `deadline_s`."""
        if channel not in self._ciphers:
            self._ciphers[channel] = derive_ciphers(self._secret, channel)
        request_cipher, response_cipher = self._ciphers[channel]
        self._counter += 1
        deadline_ms = math.floor((deadline_s + self._get_raw_offset_s() - self._epoch_s) * 1000)
        if not 0 <= deadline_ms <= MAX_DEADLINE_MS:
            deadline_ms = 0 if deadline_ms < 0 else MAX_DEADLINE_MS
        header = HEADER.pack(self.session_id, self._counter, deadline_ms)
        return header + request_cipher.encrypt(header, payload, None), response_cipher

    def synchronize_clock(self, hub_elapsed_s: float, sent_s: float, now_s: float) -> None:
        """The hub read `hub_elapsed_s` between `sent_s` and `now_s`. Keep the tightest bound, allowing for drift."""
        drifted_epoch_s = self._epoch_s + MAX_CLOCK_DRIFT * (now_s - self.synchronized_s)
        shift_s = self._get_raw_offset_s() - hub_elapsed_s
        self._epoch_s = min(max(drifted_epoch_s, sent_s + shift_s), now_s + shift_s)
        self.synchronized_s = now_s


@dataclass(eq=False, slots=True)
class MachineState:
    machine_id: str
    address: tuple[str, int]
    """The host and first port from the fleet file."""
    session: TowerSession | None = None
    is_reset: bool = False
    """The machine reported that it does not know the session. The report is unauthenticated, so the key is kept."""
    flows: defaultdict[int, Flow] = field(default_factory=lambda: defaultdict(Flow))
    """By channel."""
    sent_s: float = -math.inf
    answered_s: float = -math.inf
    heartbeat_sent_s: float = -math.inf
    heartbeat_round_trip_s: float = 0.0
    """Of the latest answered heartbeat, which outlives every other frame."""
    missed_heartbeat_count: int = 0
    address_index: int = 0
    """Which of the host's IP addresses the next key exchange uses."""
    outstanding_control_bytes: int = 0

    def is_live(self) -> bool:
        return self.session is not None and not self.is_reset

    def is_responsive(self, now_s: float) -> bool:
        """Return whether the machine has a session, and answers calls or heartbeats."""
        silent_since_s = self.flows[CALL_CHANNEL].silent_since_s
        return self.is_live() and now_s < silent_since_s + SILENCE_TIMEOUT_S + self.heartbeat_round_trip_s

    def is_in_outage(self, now_s: float) -> bool:
        """Return whether the machine has no session, or has long answered neither heartbeats nor probes."""
        if now_s < self.answered_s + OUTAGE_TIMEOUT_S or self.is_responsive(now_s):
            return False
        return not self.is_live() or self.has_unanswered_request()

    def has_unanswered_request(self) -> bool:
        """Return whether a request has left since the machine's latest response."""
        return self.sent_s > self.answered_s

    def needs_key(self, now_s: float) -> bool:
        if self.session is None or self.is_reset:
            return True
        return now_s > self.session.renewal_s or self.missed_heartbeat_count > REKEY_MISSED_HEARTBEATS
