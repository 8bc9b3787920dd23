"""The plaintext frames of the call channel. Each request frame gets at most one response frame.

An empty frame is a ping, and its response is empty too.

A call's message is `name length u8 | name | body`. The tower sends it inside INVOKE if it fits, and otherwise in
PUSH frames first. RESULT carries the start of the response, and the tower fetches the remainder with PULL frames.
"""

import struct
from enum import IntEnum
from typing import NamedTuple

from cellcascade.link.rpc import MAX_LONG_POLL_S

CHUNK_BYTES = 64 << 10
MAX_MESSAGE_BYTES = 4 * CHUNK_BYTES + 256
SLOT_COUNT = 16
"""A call occupies slot `call_id` % SLOT_COUNT of its session. A higher `call_id` frees the slot's previous call."""

REQUEST_HEADER = struct.Struct("!BIIH")
"""Kind, call_id, offset (for INVOKE, the bytes pushed), and the most data bytes that the response may carry."""
BACKLOG_LIMIT_BYTES, MAX_BACKLOG_LIMIT = 2, 0xFFFF
"""A PULL frame ends with this limit, or 0 for none. If more bytes of fragments are queued, the response is PENDING."""
RESULT_HEADER = struct.Struct("!BBI")
"""Kind, CallStatus, and the size of the whole response."""
HEARTBEAT_REQUEST = struct.Struct("!BII?")
"""Kind and a Demand."""
HEARTBEAT_RESPONSE = struct.Struct("!II")
"""The session's age in milliseconds, and credit in bytes per second."""
GUEST_HEARTBEAT_RESPONSE = struct.Struct("!III")
"""The same, and the part of the credit that outlasts the short lease of a guest."""


class RequestKind(IntEnum):
    HEARTBEAT = 0
    PUSH = 1
    INVOKE = 2
    POLL = 3
    PULL = 4
    LONG_INVOKE = 5
    ECHO = 6
    """The response is the same frame. It tests the path MTU."""
    GUEST_HEARTBEAT = 7
    """A HEARTBEAT to the standby hub. The tower counts on no guaranteed rate there, whatever the hub's settings say."""


class ResponseKind(IntEnum):
    DATA = 0
    """Answers PULL, and without data, PUSH."""
    RESULT = 1
    PENDING = 2
    UNKNOWN_CALL = 3


DATA_HEADER = bytes([ResponseKind.DATA])
HOLD_TIMES_S = {RequestKind.INVOKE: 0.1, RequestKind.POLL: 0.5, RequestKind.LONG_INVOKE: MAX_LONG_POLL_S + 0.05}
"""How long the hub waits for the handler before it answers with PENDING."""


class Demand(NamedTuple):
    mean_escalation_bytes_per_s: int
    peak_escalation_bytes_per_s: int
    is_syncing: bool


def encode_message(name: str, body: bytes) -> bytes:
    return bytes([len(name)]) + name.encode("ascii") + body


def decode_message(message: bytes) -> tuple[str, bytes]:
    body_offset = 1 + int.from_bytes(message[:1])
    return message[1:body_offset].decode("ascii", "replace"), message[body_offset:]
