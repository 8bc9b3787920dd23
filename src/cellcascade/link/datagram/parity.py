"""A sliding-window XOR code over escalation requests and over their responses.

request:  fragment header with index = message count and count = 0 | (message_id u32, size u16)[] | XOR of messages
response: XOR of (size u16 | response)
"""

import struct
from collections.abc import Sequence

PARITY_ENTRY = struct.Struct("!IH")
MAX_PARITY_MESSAGE_COUNT = 4


def xor_blocks(blocks: Sequence[bytes]) -> bytes:
    value = 0
    for block in blocks:
        value ^= int.from_bytes(block, "little")
    return value.to_bytes(max(map(len, blocks)), "little")


def add_size_prefix(response: bytes) -> bytes:
    return len(response).to_bytes(2) + response
