"""An operator's query of a tower's decision log, and its answer (docs/decision-log.md).

A query travels down in the responses to reports. The tower uploads the answer, and its hub forwards each chunk.
"""

from typing import Annotated, Any

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from cellcascade.config.fleet import NodeId, Role
from cellcascade.errors import InputError
from cellcascade.link.rpc import Method, Priority
from cellcascade.link.upload import UploadChunk, UploadProgress
from cellcascade.model.schema import Name, Schema
from cellcascade.protocol.client import Source, get_decision_dtype
from cellcascade.storage.blob_ref import BlobRef

MAX_RECORD_COUNT = 20_000
MAX_ANSWER_BYTES = 8 << 20
"""Of the records and inputs of one answer, before compression."""
MAX_TIME_MS = 1 << 53
CRASH = "crash"
"""A key of `DecisionCounts.counts`, with the value 0: the tower may have crashed before it wrote further decisions."""
DAMAGED = "damaged"
"""Like CRASH: a part of the index is unreadable."""
_MAX_UNPACKED_BYTES = 1 << 30


class DecisionQuery(msgspec.Struct, frozen=True, array_like=True):
    id: int
    """Random. A repeated call with this ID continues the query."""
    tower_id: NodeId
    since_ms: int = -MAX_TIME_MS
    until_ms: int = MAX_TIME_MS
    """Unix times by the tower's clock. `until_ms` is excluded."""
    request_id: Annotated[int, msgspec.Meta(ge=0)] | None = None
    decision_type: int | None = None
    source: Source | None = None
    action_name: Name | None = None
    limit: Annotated[int, msgspec.Meta(ge=1, le=MAX_RECORD_COUNT)] = 1000
    includes_inputs: bool = False
    skip_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    """The first matches at `since_ms` to leave out, in the log's order, because earlier answers had them."""
    signature: Annotated[bytes, msgspec.Meta(max_length=64)] = b""
    """Set by the core site (`query_signature.py`)."""


class PendingQueries(msgspec.Struct, frozen=True, omit_defaults=True):
    """The response to a report. Release 0.4.3 sends and reads it as a response without fields."""

    queries: Annotated[list[DecisionQuery], msgspec.Meta(max_length=64)] = []


class DecisionCounts(msgspec.Struct, frozen=True):
    """Numbers of decisions, by priority class, that were all made from `first_ms` to `last_ms`."""

    first_ms: int
    last_ms: int
    counts: dict[str, int]

    def merge(self, other: "DecisionCounts | None") -> "DecisionCounts":
        if other is None:
            return self
        counts = {key: self.counts.get(key, 0) + other.counts.get(key, 0) for key in self.counts | other.counts}
        return DecisionCounts(min(self.first_ms, other.first_ms), max(self.last_ms, other.last_ms), counts)


class RecordGroup(msgspec.Struct, frozen=True):
    schema: Schema
    records: bytes
    inputs: bytes | None
    """Both are results of `pack_rows`."""


class DecisionAnswer(msgspec.Struct, kw_only=True):
    groups: list[RecordGroup] = []
    dropped: DecisionCounts | None = None
    """The decisions that the log lacks, in the batches that could have held a match."""
    next_ms: int | None = None
    """If a limit ended the search, the time from which matches may be missing."""
    next_skip_count: int = 0
    """The `skip_count` with which a query continues at `next_ms`."""
    oldest_ms: int | None = None
    """When the log begins. It knows nothing about earlier decisions."""
    tower_time_ms: int = 0
    problem: str = ""
    """Why the tower is not logging now."""
    error: str = ""
    """Why the tower could not search its log."""


class AnswerHeader(msgspec.Struct, frozen=True, array_like=True):
    query_id: int
    tower_id: NodeId
    content: BlobRef


def get_record_dtype(schema: Schema) -> np.dtype[np.void]:
    """`model_probabilities` has the tower model's and the hub model's, or NaN if the hub did not answer."""
    width = max(len(output.class_names) for output in schema.outputs)
    fields = [("time_ms", "<i8"), ("decision_type", "u1"), ("model_probabilities", "<f4", (2, width))]
    return np.dtype([("decision", get_decision_dtype(width)), *fields])


def get_input_dtype(schema: Schema) -> np.dtype[np.void]:
    return np.dtype(("<f4", (schema.column_count,)))


def pack_rows(rows: NDArray[Any]) -> bytes:
    """Return a Zstandard frame with a checksum. It holds the first byte of every row, then the second, and so on."""
    table = np.ascontiguousarray(rows).view(np.uint8).reshape(len(rows), -1)
    return zstandard.ZstdCompressor(1, write_checksum=True).compress(table.T.tobytes())


def unpack_rows(data: bytes, dtype: np.dtype[np.void]) -> NDArray[Any]:
    try:
        if zstandard.frame_content_size(data) > _MAX_UNPACKED_BYTES:
            raise ValueError(f"they exceed {_MAX_UNPACKED_BYTES} bytes")
        table = np.frombuffer(zstandard.decompress(data), np.uint8).reshape(dtype.itemsize, -1)
    except (zstandard.ZstdError, ValueError) as error:
        raise InputError(f"the decision records are damaged: {error}") from error
    return np.frombuffer(table.T.tobytes(), dtype)


AnswerChunk = UploadChunk[AnswerHeader]
AnswerProgress = UploadProgress[bool]

QUERY_DECISIONS = Method("decisions.query.v1", DecisionQuery, bytes, (Role.OPERATOR,))
"""Returns the encoded DecisionAnswer, or no bytes if it has not arrived within a second. The caller then repeats it."""
UPLOAD_ANSWER = Method("decisions.answer.v1", AnswerChunk, AnswerProgress, (Role.TOWER,), Priority.SYNC)
FORWARD_ANSWER = Method("decisions.forward.v1", AnswerChunk, AnswerProgress, (Role.HUB,), Priority.SYNC)
