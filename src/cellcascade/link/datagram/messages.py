"""Escalation messages that span several datagrams, or that a tower sends more than once.

    request:  MessagePack array of fragments: [message_id, fragment index, fragment count, data]
    response: MessagePack array with the response to each fragment's message; empty while that is incomplete

Fragments of different copies of a message are interchangeable.
"""

from dataclasses import dataclass, field
from typing import Generic, NamedTuple, TypeVar

import msgspec

FRAGMENT_OVERHEAD_BYTES, RESPONSE_OVERHEAD_BYTES = 12, 4
"""Upper bounds for each fragment."""
CACHED_MESSAGE_COUNT = 64
"""For each session. A copy of an evicted message is computed again."""

ReplyT = TypeVar("ReplyT")


class OutgoingMessage(NamedTuple):
    message_id: int
    """Below 2**32, and unique within a session."""
    data: bytes
    max_response_bytes: int


encode_array = msgspec.msgpack.Encoder().encode
decode_fragments = msgspec.msgpack.Decoder(list[tuple[int, int, int, bytes]]).decode
decode_responses = msgspec.msgpack.Decoder(list[bytes]).decode


def encode_fragments(messages: list[OutgoingMessage], max_payload_bytes: int) -> list[bytes]:
    """Return the payload of each datagram. Several `messages` must fit one datagram."""
    size_bytes, (message_id, data, _) = max_payload_bytes - FRAGMENT_OVERHEAD_BYTES, messages[0]
    if len(data) <= size_bytes:
        return [encode_array([(message.message_id, 0, 1, message.data) for message in messages])]
    offsets = range(0, len(data), size_bytes)
    return [
        encode_array([(message_id, index, len(offsets), data[offset : offset + size_bytes])])
        for index, offset in enumerate(offsets)
    ]


@dataclass(slots=True)
class IncomingMessage(Generic[ReplyT]):
    fragments: dict[int, bytes] | None = field(default_factory=dict)
    """None once the message is complete."""
    response: bytes | None = b""
    """None while it is being computed."""
    waiting_replies: list[ReplyT] = field(default_factory=list)

    def add_fragment(self, index: int, count: int, data: bytes) -> bytes | None:
        """Return the message if this fragment completes it."""
        if self.fragments is None:
            return None
        self.fragments[index] = data
        if len(self.fragments) < count:
            return None
        fragments, self.fragments, self.response = self.fragments, None, None
        return data if count == 1 else b"".join([fragments[index] for index in sorted(fragments)])
