"""The encrypted datagram format of tower links.

    request:  session_id u32 | counter u32 | expiry_ms u32 | AES-GCM ciphertext and tag
    response: session_id u32 | counter u32 | salt      u32 | AES-GCM ciphertext and tag

The 12-byte header is the nonce, so the tag authenticates it. The first byte of `session_id` is the format version.
`expiry_ms` is on the hub machine's monotonic clock, counted from the session's creation. Each UDP port of a machine
is a channel, with its own key for each direction.

If the highest bit of `salt` is set, the datagram answers several requests of the session, and `counter` is that of the
last one. Its plaintext is then a MessagePack array of [counter, payload] pairs.
"""

import hmac
import struct

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

FORMAT_VERSION = 2
HEADER = struct.Struct("!III")
SESSION_ID_BYTES = 4
_EXCHANGE_ID = struct.Struct("!II")
EXCHANGE_ID_BYTES = _EXCHANGE_ID.size
"""`session_id` and `counter`, which a response repeats."""
TAG_BYTES = 16
ENVELOPE_BYTES = HEADER.size + TAG_BYTES
IP_UDP_HEADER_BYTES = 28
CALL_CHANNEL = 0
FIRST_WORKER_CHANNEL = 1
COALESCED_FLAG = 1 << 31

_NONCE, _CIPHERTEXT = slice(HEADER.size), slice(HEADER.size, None)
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
        if not salt & COALESCED_FLAG:
            return [(datagram[:EXCHANGE_ID_BYTES], plaintext)]
        return [(_EXCHANGE_ID.pack(session_id, counter), payload) for counter, payload in _decode_pairs(plaintext)]
    except (struct.error, InvalidTag, msgspec.DecodeError):
        return []
