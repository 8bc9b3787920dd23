"""The payload of escalation datagrams. All values are little-endian.

    request:  version u8 | generation u32 | rows, in the format of `model/format/row_encoding.py`
    response: version u8 | generation u32 | reason u8 | rate_limit u16 | rows of (probabilities f32[])

The generation determines the row sizes. A request lists its rows in order of priority, and the response answers a
prefix of them. `reason` is the FallbackReason of the other rows; it may also accompany a complete answer.
A row on which the model failed has NaN probabilities. A request without rows is a latency probe.
`rate_limit` is the rows per second that the tower may send to this worker, or 0 for no limit.
"""

import struct

FORMAT_VERSION = 3
REQUEST_HEADER = struct.Struct("<BI")
RESPONSE_HEADER = struct.Struct("<BIBH")
RESPONSE_STATUS = struct.Struct("<BH")
"""What a response appends to the header of its request."""
MAX_RATE_LIMIT = 0xFFFF
