"""Calls over HTTP: `POST /call/<method name>` with a MessagePack body, or a message on the WebSocket `/channel`."""

import msgspec

from cellcascade.link.call_status import CallStatus

CALL_PATH_PREFIX = "/call/"
CHANNEL_PATH = "/channel"
MAX_CHANNEL_BODY_BYTES = 128 << 10
"""A larger message would delay the other calls on a channel."""
MAX_CHUNK_BYTES = 1 << 20
MAX_BODY_BYTES = 4 * MAX_CHUNK_BYTES
MAX_UNBUDGETED_RESPONSE_BYTES = 64 << 20
MAX_OPERATOR_BODY_BYTES = MAX_UNBUDGETED_RESPONSE_BYTES
"""`restore` sends the index that `backup` has received, which lists every blob."""

RESPONSE_LIMIT_HEADER = "Response-Limit"
"""The largest response body that the caller has paid for."""
RESPONSE_SIZE_HEADER = "Response-Size"
RESPONSE_TOO_LARGE_STATUS = 406
"""The response has RESPONSE_SIZE_HEADER bytes, which exceeds the limit. The caller may pay more and call again."""
RETRANSMISSIONS_HEADER = "Retransmitted-Segments"
"""Optional: the TCP segments that the server has sent again on this connection since its previous response."""

HTTP_STATUSES = {CallStatus.OK: 200, CallStatus.REJECTED: 400, CallStatus.RETRY_LATER: 503}


class ChannelRequest(msgspec.Struct, frozen=True, array_like=True):
    """The answer is the pair of `call_id` and a Response."""

    call_id: int
    name: str
    body: bytes
    limit_bytes: int
    abandoned_ids: list[int]
    """Earlier calls whose callers no longer wait."""


class Response(msgspec.Struct, frozen=True, array_like=True):
    status: int
    body: bytes
    required_bytes: int
    """The size of the response that was withheld because of the caller's limit, or zero."""
    retransmission_count: int
    """The segments of earlier responses that the server has sent again."""
