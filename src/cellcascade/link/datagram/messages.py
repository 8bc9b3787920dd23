"""Escalation messages that span several datagrams, or that a tower sends more than once.

    fragment: message_id u32 | fragment index u8 | fragment count u8 | data

Each fragment is an exchange of its own. Fragments of different copies of a message are interchangeable.
"""

import struct
from dataclasses import dataclass, field
from typing import Generic, TypeVar

FRAGMENT_HEADER = struct.Struct("!IBB")
CACHED_MESSAGE_COUNT = 64
"""For each session. A copy of an evicted message is computed again."""

ReplyT = TypeVar("ReplyT")


def split_message(message: bytes, message_id: int, max_payload_bytes: int) -> list[bytes]:
    size_bytes = max_payload_bytes - FRAGMENT_HEADER.size
    offsets = range(0, len(message), size_bytes)
    return [
        FRAGMENT_HEADER.pack(message_id, index, len(offsets)) + message[offset : offset + size_bytes]
        for index, offset in enumerate(offsets)
    ]


@dataclass(slots=True)
class IncomingMessage(Generic[ReplyT]):
    fragments: dict[int, bytes] | None = field(default_factory=dict)
    """None once the message is complete."""
    response: bytes | None = None
    waiting_copies: list[ReplyT] = field(default_factory=list)
    """The copies that arrived while the response was being computed."""

    def add_fragment(self, index: int, count: int, data: bytes) -> bytes | None:
        """Return the message if this fragment completes it."""
        if self.fragments is None:
            return None
        self.fragments[index] = data
        if len(self.fragments) < count:
            return None
        fragments, self.fragments = self.fragments, None
        return data if count == 1 else b"".join([fragments[index] for index in sorted(fragments)])
