"""The payload of escalation datagrams. Each structure is a MessagePack array of its fields.

An empty payload is a ping, and its response is empty too. A request without messages is a probe.
"""

from functools import partial
from typing import Annotated

import msgspec

FIRST, COPY, BACKUP = range(3)
"""The kinds of message. A worker computes a BACKUP only in idle time, because another worker has it too."""
MAX_PART_COUNT = 255
MESSAGE_ID_COUNT = 1 << 32
REQUEST_OVERHEAD_BYTES, MESSAGE_OVERHEAD_BYTES = 13, 16
RESPONSE_OVERHEAD_BYTES, ANSWER_OVERHEAD_BYTES = 17, 3
"""Upper bounds on the bytes around the rows and the probabilities. The sum of the first two includes a checksum."""
MAX_RATE_LIMIT = 0xFFFF
NO_GUEST_ROWS = 1
"""A guest that gets this rate limit sends the worker no rows."""
PROBE_INTERVAL_S = 0.8
"""A tower probes each machine of its hub at least this often."""
DRAIN_TIME_S = 3 * PROBE_INTERVAL_S
"""A machine that stops keeps answering for this long, so that every tower learns of it."""


class Message(msgspec.Struct, array_like=True, gc=False):
    """A batch of rows. A worker computes the messages of a session that have one `message_id` once."""

    message_id: int
    kind: int
    row_count: Annotated[int, msgspec.Meta(ge=0, le=255)]
    body: bytes
    """The rows in order of priority, in the format of `model/format/row_encoding.py`."""


class Request(msgspec.Struct, array_like=True, gc=False):
    generation: int
    messages: list[Message]
    part_index: Annotated[int, msgspec.Meta(ge=0, lt=MAX_PART_COUNT)] = 0
    part_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_PART_COUNT)] = 1
    """A message that exceeds a datagram is sent alone, in this many parts. Parts of its copies are interchangeable."""


class CheckedRequest(Request):
    """Sent until the worker has accepted `checksum` in this session. A total loss can repeat a generation number."""

    checksum: int = 0


class Advice(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """What a worker asks of all its towers."""

    utilization_percent: Annotated[int, msgspec.Meta(ge=0, le=100)] = 0
    send_interval_ms: Annotated[int, msgspec.Meta(ge=0, le=100)] = 0
    """The time between a tower's datagrams, if it has the slack."""
    accepts_backups: bool = True
    rate_limit: Annotated[int, msgspec.Meta(ge=0, le=MAX_RATE_LIMIT)] = 0
    """The rows per second that each tower may send to this worker, or 0 for no limit."""


class Response(msgspec.Struct, array_like=True, gc=False):
    generation: int
    reason: int
    """The FallbackReason of the rows without an answer."""
    advice: Advice | None
    """None while the machine is stopping. It still answers, and towers move to the other machines."""
    answers: list[bytes | None]
    """For each message, little-endian float32 probabilities of a prefix of its rows. A failed row has NaN.

    None stands for a backup that was not computed, and for a copy whose first transmission is still queued.
    """


encode_payload = msgspec.msgpack.Encoder().encode
decode_request = msgspec.msgpack.Decoder(CheckedRequest).decode
decode_response = msgspec.msgpack.Decoder(Response).decode


def count_parts(body_bytes: int, max_payload_bytes: int) -> int:
    return -(-body_bytes // (max_payload_bytes - REQUEST_OVERHEAD_BYTES - MESSAGE_OVERHEAD_BYTES))


def encode_requests(generation: int, messages: list[Message], max_payload_bytes: int, checksum: int = 0) -> list[bytes]:
    """Return the payload of each datagram. Several `messages` must fit one datagram."""
    create_request = partial(CheckedRequest, checksum=checksum) if checksum else Request
    if len(payload := encode_payload(create_request(generation, messages))) <= max_payload_bytes:
        return [payload]
    (message,) = messages
    size, count = len(message.body), count_parts(len(message.body), max_payload_bytes)
    bodies = [message.body[index * size // count : (index + 1) * size // count] for index in range(count)]
    return [
        encode_payload(create_request(generation, [msgspec.structs.replace(message, body=body)], index, count))
        for index, body in enumerate(bodies)
    ]
