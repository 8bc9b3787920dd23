"""Calls over HTTP: `POST /call/<method name>` with a MessagePack body."""

from cellcascade.link.call_status import CallStatus

CALL_PATH_PREFIX = "/call/"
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
