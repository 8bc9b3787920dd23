"""What a tower process passes to its successor with the sockets of the native protocol."""

import msgspec

from cellcascade.model.client_schema import ClientSchema
from cellcascade.model.schema import Schema


class NativeListenerState(msgspec.Struct, tag=True):
    empty_ns: int = 0
    """The connections that wait on the listener were opened after this time."""


class NativeConnectionState(msgspec.Struct, tag=True):
    connection_id: int
    partial_frame: bytes
    unsent: bytes
    client_schema: ClientSchema
    schema: Schema | None
    empty_ns: int
    poll_credit: int
    is_readable: bool = True


class LateFrames(msgspec.Struct, tag=True):
    """Responses to requests that the predecessor has read. Two writers could interleave their partial frames."""

    connection_id: int
    data: bytes
